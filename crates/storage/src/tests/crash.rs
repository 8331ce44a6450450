//! Power loss after any write or `fdatasync`, under random traffic with reclamation, checked against a model.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};

use bytes::Bytes;
use epochstore_protocol::{Error, Generation, RecoveredReplica, ReplicaKey, ReplicaWrite, Result};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::fixture::*;
use crate::disk::Disk;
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
#[derive(Default)]
struct Outstanding {
    stores: Vec<(u32, Generation, Bytes, Receiver<Result<()>>)>,
    replica_writes: Vec<Receiver<()>>,
}

impl Model {
    fn start_store(&mut self, target: &Target, random: &mut StdRng, outstanding: &mut Outstanding) {
        let (number, generation) = (random.random_range(0..FRAGMENT_COUNT), random.random_range(1..9));
        let length_max = if random.random() { 512 << 10 } else { 5000 };
        let bytes = generate_bytes(random.random(), random.random_range(1..length_max));
        self.fragments.entry(number).or_default().versions.push(bytes.clone());
        let outcome = start_store(target, number, generation, &bytes, Priority::Client);
        outstanding.stores.push((number, Generation(generation), bytes, outcome));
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

    fn run_step(&mut self, target: &Target, random: &mut StdRng) {
        let mut outstanding = Outstanding::default();
        let deleted_number = random.random_range(0..FRAGMENT_COUNT);
        delete_fragment(target, deleted_number);
        self.fragments.entry(deleted_number).or_default().generation_min = None;
        for _ in 0..random.random_range(1..12) {
            match random.random_range(0..3) {
                0 => self.start_replica_write(target, random, &mut outstanding),
                _ => self.start_store(target, random, &mut outstanding),
            }
        }
        for (number, generation, bytes, outcome) in outstanding.stores {
            if outcome.recv_timeout(TIMEOUT).unwrap().is_ok() {
                let fragment = self.fragments.get_mut(&number).unwrap();
                fragment.generation_min = fragment.generation_min.max(Some(generation));
                let index = fragment.versions.iter().position(|version| version.as_ptr() == bytes.as_ptr()).unwrap();
                fragment.versions.drain(..index);
            }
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
        for (&number, fragment) in &self.fragments {
            let Some(generation_min) = fragment.generation_min else { continue };
            let copies = target.list_copies(get_scope(number));
            let copy = copies.iter().find(|copy| copy.fragment.stripe.sequence == number);
            if copy.is_none_or(|copy| copy.generation < generation_min) {
                return Err(format!("fragment {number} is {copy:?}, expected generation {generation_min} or higher"));
            }
            if !fragment.versions.contains(&read_fragment(target, number).unwrap()) {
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
            model.run_step(&target, &mut random);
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
