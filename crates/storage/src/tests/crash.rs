//! Power loss after any write or `fdatasync`, under random traffic with reclamation, checked against a model.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{Error, Generation, RecoveredReplica, ReplicaKey, ReplicaWrite, Result};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::DiskSimulation;
use super::fixture::*;
use crate::disk::Disk;
use crate::format::{BLOCK_BYTES, BatchDirectory, Entry, SegmentHeader};
use crate::{Priority, Target};

const FRAGMENT_COUNT: u32 = 48;

type Replicas = BTreeMap<ReplicaKey, RecoveredReplica>;

/// What recovery may find of a fragment.
#[derive(Default)]
struct FragmentModel {
    /// The highest acknowledged generation. `None` if the fragment may be absent.
    generation_min: Option<Generation>,
    /// The contents that are allowed.
    versions: Vec<Bytes>,
}

#[derive(Default)]
struct Model {
    fragments: BTreeMap<u32, FragmentModel>,
    /// The acknowledged state, then the state after each further write.
    replica_history: Vec<Replicas>,
}

/// The writes of one step, whose outcomes are not known yet.
struct Outstanding {
    store_sender: Sender<(u32, Generation, Bytes, Result<()>)>,
    replica_writes: Vec<Receiver<()>>,
}

impl Model {
    fn start_store(&mut self, target: &Target, random: &mut StdRng, outstanding: &mut Outstanding) {
        let (number, generation) = (random.random_range(0..FRAGMENT_COUNT), random.random_range(1..9));
        let length_max = if random.random() { 512 << 10 } else { 5000 };
        let bytes = generate_bytes(random.random(), random.random_range(1..length_max));
        let (sender, version) = (outstanding.store_sender.clone(), bytes.clone());
        let on_durable = move |result| sender.send((number, Generation(generation), version, result)).unwrap();
        let (scope, copy) = (get_scope(number), get_copy(number, generation));
        pollster::block_on(target.store_fragment(scope, copy, &bytes, Priority::Client, on_durable));
    }

    fn start_replica_write(&mut self, target: &Target, random: &mut StdRng, outstanding: &mut Outstanding) {
        let key = get_replica_key(random.random_range(0..4));
        let mut replicas = self.replica_history.last().unwrap().clone();
        let write = match (random.random_range(0..12), replicas.get_mut(&key)) {
            (0, _) => {
                replicas.remove(&key);
                ReplicaWrite::Remove
            }
            (3.., Some(replica)) => {
                replica.records.push(generate_payload(random, 300 << 10));
                ReplicaWrite::Append(replica.records.last().unwrap().clone())
            }
            (choice, _) => {
                let checkpoint =
                    if choice == 1 { generate_bytes(random.random(), 3 * MIB) } else { generate_payload(random, MIB) };
                replicas.insert(key, RecoveredReplica { key, checkpoint: checkpoint.clone(), records: Vec::new() });
                ReplicaWrite::Checkpoint(checkpoint.into())
            }
        };
        self.replica_history.push(replicas);
        let (sender, receiver) = mpsc::channel();
        target.write_replicas(vec![(key, write)], move || sender.send(()).unwrap());
        outstanding.replica_writes.push(receiver);
    }

    fn run_step(&mut self, target: &Target, random: &mut StdRng, write_count_end: u32) {
        let (store_sender, store_receiver) = mpsc::channel();
        let mut outstanding = Outstanding { store_sender, replica_writes: Vec::new() };
        let deleted_number = random.random_range(0..FRAGMENT_COUNT);
        delete_fragment(target, deleted_number);
        self.fragments.entry(deleted_number).or_default().generation_min = None;
        for _ in 0..random.random_range(1..write_count_end) {
            match random.random_range(0..3) {
                0 => self.start_replica_write(target, random, &mut outstanding),
                _ => self.start_store(target, random, &mut outstanding),
            }
        }
        drop(outstanding.store_sender);
        // Concurrent stores take effect in the order of their acknowledgments, which staging can make differ from that of
        // the calls. A failed one may be later in the log than all of those, even if it was reported first.
        let mut outcomes = Vec::from_iter(std::iter::from_fn(|| match store_receiver.recv_timeout(TIMEOUT) {
            Err(mpsc::RecvTimeoutError::Disconnected) => None,
            outcome => Some(outcome.unwrap()),
        }));
        outcomes.sort_by_key(|(.., result)| result.is_err());
        for (number, generation, bytes, result) in outcomes {
            let fragment = self.fragments.entry(number).or_default();
            if result.is_ok() {
                fragment.generation_min = fragment.generation_min.max(Some(generation));
                fragment.versions.clear();
            }
            fragment.versions.push(bytes);
        }
        let acknowledged_count =
            outstanding.replica_writes.iter().filter(|done| done.recv_timeout(TIMEOUT).is_ok()).count();
        self.replica_history.drain(..acknowledged_count);
    }

    /// Checks what was recovered. A deleted fragment may reappear, so it is not checked.
    fn check_recovery(&mut self, target: &Target, recovered: Vec<RecoveredReplica>) -> std::result::Result<(), String> {
        let replicas: Replicas = recovered.into_iter().map(|replica| (replica.key, replica)).collect();
        if !self.replica_history.contains(&replicas) {
            return Err("the replicas are not a prefix of the writes that includes the acknowledged ones".to_owned());
        }
        self.replica_history = vec![replicas];
        for (&number, fragment) in &mut self.fragments {
            let Some(generation_min) = fragment.generation_min else { continue };
            let copies = target.list_copies(get_scope(number));
            let copy = copies.iter().find(|copy| copy.fragment.stripe.sequence == number);
            if copy.is_none_or(|copy| copy.generation < generation_min) {
                return Err(format!("fragment {number} is {copy:?}, expected generation {generation_min} or higher"));
            }
            // A later recovery must not choose another of the interrupted stores.
            let actual = read_fragment(target, number).unwrap();
            fragment.versions.retain(|version| *version == actual);
            if fragment.versions.is_empty() {
                return Err(format!("fragment {number} has wrong bytes"));
            }
        }
        Ok(())
    }
}

fn run_power_losses(seed: u64, is_sync_skipped: bool) -> std::result::Result<(), String> {
    let mut random = StdRng::seed_from_u64(seed);
    let fixture = Fixture::new();
    let mut model = Model { replica_history: vec![Replicas::new()], ..Model::default() };
    let (mut target, _) = fixture.open_target();
    for _ in 0..10 {
        target.set_sync_skipped(is_sync_skipped);
        let disk = target.shared.disk.clone();
        disk.faults.simulation.lock().remaining_operation_count = Some(random.random_range(0..40));
        while target.get_failure().is_none() {
            model.run_step(&target, &mut random, 12);
        }
        assert!(matches!(pollster::block_on(target.wait_for_failure()), Error::Io(_)));
        drop(target);
        mem::take(&mut *disk.faults.simulation.lock()).cut_power(&mut random);
        let recovered;
        (target, recovered) = fixture.open_target();
        model.check_recovery(&target, recovered)?;
    }
    Ok(())
}

#[test]
fn power_loss_keeps_acknowledged_writes() {
    for seed in 0..get_seed_count(8) {
        assert_eq!(run_power_losses(seed, false), Ok(()), "seed={seed}");
    }
}

/// How often the power losses of [`run_overlapped_power_losses`] have met each situation.
#[derive(Debug, Default)]
struct Coverage {
    several_batches: usize,
    several_segments: usize,
    interrupted_recoveries: usize,
}

/// Starts a target on a disk that continues `simulation`.
fn start_target(fixture: &Fixture, simulation: DiskSimulation) -> (Arc<Disk>, Result<(Target, Vec<RecoveredReplica>)>) {
    let disk = Arc::new(Disk::open(&fixture.options.directory).unwrap());
    *disk.faults.simulation.lock() = simulation;
    let result = Target::start(disk.clone(), &fixture.options, fixture.tuning).inspect_err(|_| disk.unlock());
    (disk, result)
}

/// Every batch may overlap the earlier ones. A failure is a power loss, one failed operation before a power loss, or the
/// end of the process, whose unsynchronized writes a power loss then meets during recovery or later.
fn run_overlapped_power_losses(seed: u64, coverage: &mut Coverage) -> std::result::Result<(), String> {
    let (mut random, mut fixture) = (StdRng::seed_from_u64(seed), Fixture::new());
    fixture.tuning.overlap_bytes_min = 0;
    let mut model = Model { replica_history: vec![Replicas::new()], ..Model::default() };
    let (mut target, _) = fixture.open_target();
    for _ in 0..8 {
        let disk = target.shared.disk.clone();
        let mut simulation = disk.faults.simulation.lock();
        simulation.remaining_operation_count = Some(random.random_range(0..50));
        simulation.is_failure_transient = random.random_bool(0.3);
        simulation.latency_random = Some(StdRng::seed_from_u64(random.random()));
        drop(simulation);
        while target.get_failure().is_none() {
            model.run_step(&target, &mut random, 60);
        }
        drop(target);
        let mut simulation = mem::take(&mut *disk.faults.simulation.lock());
        let (segment_count, batch_count) = simulation.count_unsynced_batches();
        coverage.several_batches += usize::from(batch_count > 1);
        coverage.several_segments += usize::from(segment_count > 1);
        let recovered;
        (target, recovered) = loop {
            if simulation.is_failure_transient || random.random_bool(0.8) {
                mem::take(&mut simulation).cut_power(&mut random);
            }
            simulation.remaining_operation_count = Some(random.random_range(0..12));
            match start_target(&fixture, simulation) {
                (_, Ok(started)) => break started,
                (disk, Err(error)) => {
                    assert!(error.to_string().contains("os error 5"), "seed={seed}: {error}");
                    coverage.interrupted_recoveries += 1;
                    simulation = mem::take(&mut *disk.faults.simulation.lock());
                }
            }
        };
        model.check_recovery(&target, recovered)?;
    }
    Ok(())
}

#[test]
fn power_losses_among_overlapping_batches_and_during_recovery_keep_acknowledged_writes() {
    let mut coverage = Coverage::default();
    // Which batches overlap depends on the scheduling of the target's threads, so a busy host can need further seeds.
    for seed in 0.. {
        assert_eq!(run_overlapped_power_losses(seed, &mut coverage), Ok(()), "seed={seed}");
        let Coverage { several_batches, several_segments, interrupted_recoveries } = coverage;
        let is_covered = several_batches > 0 && several_segments > 0 && interrupted_recoveries > 0;
        if is_covered && seed + 1 >= get_seed_count(16) {
            break;
        }
        assert!(seed < get_seed_count(16) + 200, "{coverage:?}");
    }
}

/// A start that finds no free segment continues in the head, behind the torn batches.
#[test]
fn power_losses_among_overlapping_batches_on_an_intermittently_full_file_system_keep_acknowledged_writes() {
    for seed in 0..get_seed_count(4) {
        let (mut random, mut fixture) = (StdRng::seed_from_u64(seed), Fixture::new());
        fixture.tuning.overlap_bytes_min = 0;
        let mut model = Model { replica_history: vec![Replicas::new()], ..Model::default() };
        drop(fixture.open_target());
        for _ in 0..8 {
            let _ = std::fs::remove_file(fixture.options.directory.join("spare"));
            let mut simulation = DiskSimulation::default();
            simulation.is_full = true;
            let (disk, result) = start_target(&fixture, simulation);
            let (target, recovered) = result.unwrap();
            assert_eq!(model.check_recovery(&target, recovered), Ok(()), "seed={seed}");
            let mut simulation = disk.faults.simulation.lock();
            simulation.remaining_operation_count = Some(random.random_range(0..40));
            simulation.latency_random = Some(StdRng::seed_from_u64(random.random()));
            drop(simulation);
            std::thread::scope(|scope| {
                let steps = scope.spawn(|| {
                    while target.get_failure().is_none() {
                        model.run_step(&target, &mut random, 60);
                    }
                });
                while !steps.is_finished() {
                    std::thread::sleep(Duration::from_millis(30));
                    disk.faults.simulation.lock().is_full ^= true;
                }
            });
            drop(target);
            mem::take(&mut *disk.faults.simulation.lock()).cut_power(&mut random);
        }
    }
}

/// The damage is in one of the head's batches, which may be acknowledged, durable or torn.
#[test]
fn a_damaged_batch_after_a_power_loss_drops_a_replica_but_never_rolls_it_back() {
    let mut dropped_count = 0;
    for seed in 0..get_seed_count(32) {
        let (mut random, mut fixture) = (StdRng::seed_from_u64(seed), Fixture::new());
        fixture.tuning.overlap_bytes_min = 0;
        let mut model = Model { replica_history: vec![Replicas::new()], ..Model::default() };
        let (target, _) = fixture.open_target();
        let disk = target.shared.disk.clone();
        let mut simulation = disk.faults.simulation.lock();
        simulation.remaining_operation_count = Some(random.random_range(10..80));
        simulation.latency_random = Some(StdRng::seed_from_u64(random.random()));
        drop(simulation);
        while target.get_failure().is_none() {
            model.run_step(&target, &mut random, 8);
        }
        drop(target);
        mem::take(&mut *disk.faults.simulation.lock()).cut_power(&mut random);
        damage_batch_of_head(&fixture, &mut random);
        let recovered = fixture.open_target().1;
        for replica in &recovered {
            let is_allowed = model.replica_history.iter().any(|replicas| replicas.get(&replica.key) == Some(replica));
            assert!(is_allowed, "seed={seed}: replica {:?} lacks an acknowledged write", replica.key);
        }
        dropped_count += usize::from(model.replica_history.iter().all(|replicas| replicas.len() > recovered.len()));
    }
    assert!(dropped_count > 0);
}

/// Inverts a byte of the directory or of a payload in a random batch of the newest segment, if that has any.
fn damage_batch_of_head(fixture: &Fixture, random: &mut StdRng) {
    let segments = fixture.list_segments().into_iter().filter_map(|path| {
        let bytes = std::fs::read(&path).unwrap();
        Some((SegmentHeader::decode(&bytes)?, path, bytes))
    });
    let Some((header, path, mut bytes)) = segments.max_by_key(|(header, ..)| header.generation) else { return };
    let offsets = (0..bytes.len()).step_by(BLOCK_BYTES);
    let batches = offsets.filter_map(|offset| BatchDirectory::decode(&bytes, offset, header.salt));
    let Some(batch) = batches.choose(random) else { return };
    let payload = batch.entries.iter().filter_map(Entry::get_data).choose(random).filter(|_| random.random());
    bytes[payload.map_or(batch.span.start, |entry| entry.span.start) as usize] ^= 0xff;
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn model_detects_skipped_sync() {
    assert!(run_power_losses(0, true).is_err());
}

/// The meaning of the replica is the concatenation of its checkpoint and its records.
#[test]
fn power_loss_during_compactions_of_a_log_keeps_acknowledged_records() {
    let (mut random, fixture, key) = (StdRng::seed_from_u64(0), Fixture::new(), get_replica_key(0));
    let (mut target, mut compacted_count) = (fixture.open_target().0, 0);
    for _ in 0..get_seed_count(20) {
        let mut log = create_replica(&target, 0, generate_bytes(random.random(), 2 * MIB)).checkpoint.to_vec();
        let (disk, mut acknowledged_bytes) = (target.shared.disk.clone(), log.len());
        disk.faults.simulation.lock().remaining_operation_count = Some(random.random_range(0..60));
        while acknowledged_bytes == log.len() {
            let compaction = random.random_bool(0.3).then(|| ReplicaWrite::Compact(Bytes::from(log.clone()).into()));
            let (record, (sender, receiver)) = (generate_payload(&mut random, 300 << 10), mpsc::channel());
            log.extend_from_slice(&record);
            let writes = compaction.into_iter().chain([ReplicaWrite::Append(record)]);
            target.write_replicas(writes.map(|write| (key, write)).collect(), move || sender.send(()).unwrap());
            acknowledged_bytes = receiver.recv_timeout(TIMEOUT).map_or(acknowledged_bytes, |()| log.len());
        }
        drop(target);
        mem::take(&mut *disk.faults.simulation.lock()).cut_power(&mut random);
        let recovered;
        (target, recovered) = fixture.open_target();
        let actual = [&recovered[0].checkpoint[..], &recovered[0].records.concat()].concat();
        assert!(actual.len() >= acknowledged_bytes && log.starts_with(&actual));
        compacted_count += usize::from(recovered[0].checkpoint.len() > 2 * MIB);
    }
    assert!(compacted_count > 0);
}

#[test]
fn starts_without_a_free_segment_continue_the_head_across_power_losses() {
    for seed in 0..get_seed_count(20) {
        let (mut random, fixture) = (StdRng::seed_from_u64(seed), Fixture::new());
        let replica = create_replica(&fixture.open_target().0, 0, generate_bytes(0, 100));
        std::fs::remove_file(fixture.options.directory.join("spare")).unwrap();
        // The acknowledged state, then the state after the interrupted write.
        let mut history = vec![Replicas::from([(replica.key, replica)])];
        for _ in 0..12 {
            let disk = Arc::new(Disk::open(&fixture.options.directory).unwrap());
            disk.faults.simulation.lock().is_full = true;
            let (target, recovered) = Target::start(disk.clone(), &fixture.options, fixture.tuning).unwrap();
            let mut replicas: Replicas = recovered.into_iter().map(|replica| (replica.key, replica)).collect();
            assert!(history.contains(&replicas), "seed={seed}");
            disk.faults.simulation.lock().remaining_operation_count = Some(random.random_range(0..16));
            loop {
                history = vec![replicas.clone()];
                let key = get_replica_key(random.random_range(0..9));
                let (checkpoint, (sender, receiver)) = (generate_bytes(random.random(), 10_000), mpsc::channel());
                replicas.insert(key, RecoveredReplica { key, checkpoint: checkpoint.clone(), records: Vec::new() });
                history.push(replicas.clone());
                let writes = vec![(key, ReplicaWrite::Checkpoint(checkpoint.into()))];
                target.write_replicas(writes, move || sender.send(()).unwrap());
                if let Err(error) = receiver.recv_timeout(TIMEOUT) {
                    assert_eq!(error, mpsc::RecvTimeoutError::Disconnected, "seed={seed}");
                    break;
                }
            }
            drop(target);
            mem::take(&mut *disk.faults.simulation.lock()).cut_power(&mut random);
        }
        assert_eq!(fixture.list_segments().len(), 1);
    }
}

#[test]
fn a_checkpoint_or_a_removal_cancels_the_compaction_of_a_log() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    for number in 0..2 {
        create_replica(&target, number, Bytes::new());
        write_replica(&target, number, ReplicaWrite::Compact(generate_bytes(0, 16 * MIB).into()));
    }
    let expected = create_replica(&target, 0, generate_bytes(1, 100));
    write_replica(&target, 1, ReplicaWrite::Remove);
    assert_eq!(target.get_status().log_bytes, 100);
    drop(target);
    assert_eq!(fixture.open_target().1, [expected]);
}

#[test]
fn a_failure_completes_a_store_whose_buffer_another_store_is_filling() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    let make_writes = || vec![(get_replica_key(0), ReplicaWrite::Checkpoint(generate_bytes(0, 100).into()))];
    // The callback keeps the writer from taking the first fragment.
    let (sender, receiver) = mpsc::sync_channel(0);
    target.write_replicas(make_writes(), move || (0..2).for_each(|_| sender.send(()).unwrap()));
    receiver.recv().unwrap();
    let outcome = start_store(&target, 0, 1, &[1; 100], Priority::Client);
    let fill = |_: &mut [u8]| {
        target.shared.disk.faults.simulation.lock().remaining_operation_count = Some(0);
        target.write_replicas(make_writes(), || ());
        receiver.recv().unwrap();
        assert!(matches!(outcome.recv_timeout(TIMEOUT), Ok(Err(Error::Io(_)))));
        Ok(0)
    };
    let on_durable = |result: Result<()>| assert!(result.is_err());
    pollster::block_on(target.fill_fragment(get_scope(1), get_copy(1, 1), 100, Priority::Client, fill, on_durable));
}
