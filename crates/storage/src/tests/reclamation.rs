//! Freeing, compaction, capacity limits and a full file system.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use epochstore_protocol::{Error, FRAGMENT_BYTES_MAX, Generation, ReplicaWrite, RetentionPressure, UsageLevel};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::fixture::*;
use crate::disk::{Disk, FileSystemSpace};
use crate::options::Tuning;
use crate::space::{Pressure, Space};
use crate::{Priority, Target};

const CAPACITY_BYTES: u64 = 64 << 20;
const FRAGMENT_BYTES: usize = 100_000;

fn create_small_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.options.capacity_bytes = Some(CAPACITY_BYTES);
    fixture
}

/// Stores fragments from `first_number` on until one gets `NoSpace`, and returns its number.
fn fill_target(target: &Target, first_number: u32, priority: Priority) -> u32 {
    let is_refused = |&number: &u32| {
        let outcome = start_store(target, number, 1, &generate_bytes(number.into(), FRAGMENT_BYTES), priority);
        outcome.recv_timeout(TIMEOUT).unwrap().inspect_err(|error| assert!(matches!(error, Error::NoSpace(_)))).is_err()
    };
    (first_number..2000).find(is_refused).unwrap()
}

#[test]
fn checkpoint_rotation_reuses_segments_without_copying() {
    let mut fixture = create_small_fixture();
    fixture.tuning.compaction_delay = 100 * TIMEOUT;
    let (target, _) = fixture.open_target();
    let get_numbers = |checkpoint: u32| checkpoint * 150..(checkpoint + 1) * 150;
    for checkpoint in 0..10 {
        store_fragments(&target, get_numbers(checkpoint), FRAGMENT_BYTES);
        if checkpoint >= 2 {
            get_numbers(checkpoint - 2).for_each(|number| delete_fragment(&target, number));
        }
    }
    let status = target.get_status();
    assert!(status.device_write_bytes < 1500 * FRAGMENT_BYTES as u64 * 107 / 100, "{status:?}");
    assert!(status.device_read_bytes < MIB as u64, "{status:?}");
    assert!(fixture.measure_file_bytes() <= CAPACITY_BYTES);
    drop(target);

    let (target, _) = fixture.open_target();
    verify_fragments(&target, 1200..1500, FRAGMENT_BYTES);
    assert!(target.get_status().fragment_count < 340, "freed segments came back");
}

#[test]
fn index_records_do_not_delay_the_reuse_of_a_deleted_checkpoints_segments() {
    let mut fixture = Fixture::new();
    fixture.tuning.compaction_delay = 2 * TIMEOUT;
    let (target, _) = fixture.open_target();
    let mut replica = create_replica(&target, 0, generate_bytes(0, 100));
    for first_number in (0..200).step_by(10) {
        store_fragments(&target, first_number..first_number + 10, FRAGMENT_BYTES);
        append_record(&target, &mut replica, generate_bytes(first_number.into(), 100));
    }
    let used_bytes = target.get_status().used_bytes;
    (0..200).for_each(|number| delete_fragment(&target, number));
    wait_until(|| target.get_status().used_bytes <= used_bytes / 2);
    drop(target);
    assert!(fixture.open_target().1 == [replica]);
}

#[test]
fn a_full_target_refuses_clients_first_and_recovers_after_scattered_deletes() {
    let fixture = create_small_fixture();
    let (target, _) = fixture.open_target();
    assert_eq!(target.get_retention_pressure(), RetentionPressure::None);
    let client_count = fill_target(&target, 0, Priority::Client);
    assert!(u64::from(client_count) * FRAGMENT_BYTES as u64 > CAPACITY_BYTES * 3 / 4, "client_count={client_count}");
    assert_eq!(target.get_retention_pressure(), RetentionPressure::Severe);
    assert_eq!(target.get_log_level(), UsageLevel::Available, "admitted fragments can be committed");
    let total_count = fill_target(&target, client_count, Priority::Maintenance);
    assert!(total_count > client_count);
    let replica = create_replica(&target, 0, generate_bytes(1, MIB));

    (0..total_count).step_by(2).for_each(|number| delete_fragment(&target, number));
    store_fragments(&target, 1000..1150, FRAGMENT_BYTES);
    drop(target);
    let (target, replicas) = fixture.open_target();
    verify_fragments(&target, (1..total_count).step_by(2).chain(1000..1150), FRAGMENT_BYTES);
    assert!(replicas == [replica]);
}

#[test]
fn a_refusal_is_not_final_while_compaction_has_work_left() {
    let mut fixture = create_small_fixture();
    // Even under critical pressure, no pass begins during the test.
    fixture.tuning.compaction_delay = 1000 * TIMEOUT;
    let (target, _) = fixture.open_target();
    let mut replica = create_replica(&target, 0, generate_bytes(0, 100));
    let (is_finished, bytes) = (AtomicBool::new(false), generate_bytes(0, FRAGMENT_BYTES));
    store_fragments(&target, 0..100, FRAGMENT_BYTES);
    (0..100).step_by(2).for_each(|number| delete_fragment(&target, number));
    let refusal = thread::scope(|scope| {
        // Each batch wakes the waiting store, as those of a slow compaction do.
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                append_record(&target, &mut replica, generate_bytes(1, 100));
                thread::sleep(Duration::from_millis(200));
            }
        });
        let refusal = (100..2000).find_map(|number| store_fragment(&target, number, 1, &bytes).err());
        is_finished.store(true, Ordering::Relaxed);
        refusal
    });
    assert!(matches!(refusal, Some(Error::ReclaimingSpace(_))), "{refusal:?}");
}

#[test]
fn the_largest_fragments_fill_over_70_percent_of_a_small_capacity() {
    // The checksums make a fragment longer than a power of two.
    const LENGTH: usize = FRAGMENT_BYTES_MAX as usize + 512;
    const CHECKPOINT_FRAGMENT_COUNT: u32 = 63;
    let mut fixture = Fixture::new();
    fixture.options.capacity_bytes = Some(128 << 20);
    fixture.tuning.segment_bytes_max = Tuning::default().segment_bytes_max;
    let (target, _) = fixture.open_target();
    let get_numbers = |step: u32| step * CHECKPOINT_FRAGMENT_COUNT..(step + 1) * CHECKPOINT_FRAGMENT_COUNT;
    for step in 0..5 {
        get_numbers(step).for_each(|number| store_fragments(&target, number..=number, LENGTH));
        if step >= 2 {
            get_numbers(step - 2).for_each(|number| delete_fragment(&target, number));
        }
    }
    verify_fragments(&target, get_numbers(3).chain(get_numbers(4)), LENGTH);
    assert!(fixture.measure_file_bytes() <= 128 << 20);
}

#[test]
fn random_overwrites_never_get_no_space_at_70_percent() {
    let fixture = create_small_fixture();
    let (target, _) = fixture.open_target();
    let fragment_count = (CAPACITY_BYTES * 7 / 10 / FRAGMENT_BYTES as u64) as u32;
    store_fragments(&target, 0..fragment_count, FRAGMENT_BYTES);
    let mut random = StdRng::seed_from_u64(1);
    store_fragments(&target, (0..1000).map(|_| random.random_range(0..fragment_count)), FRAGMENT_BYTES);
    verify_fragments(&target, 0..fragment_count, FRAGMENT_BYTES);
    assert!(fixture.measure_file_bytes() <= CAPACITY_BYTES);
}

#[test]
fn replica_records_do_not_pin_dead_segments_and_surplus_files_are_deleted() {
    let mut fixture = Fixture::new();
    fixture.tuning.free_segment_retention = Duration::from_millis(10);
    let (target, _) = fixture.open_target();
    let mut replica = create_replica(&target, 0, generate_bytes(0, 1000));
    for round in 0..30 {
        store_fragments(&target, round * 10..(round + 1) * 10, FRAGMENT_BYTES);
        append_record(&target, &mut replica, generate_bytes(round.into(), 200));
        create_replica(&target, 1, generate_bytes(1, FRAGMENT_BYTES));
    }
    write_replica(&target, 1, ReplicaWrite::Remove);
    (0..300).for_each(|number| delete_fragment(&target, number));
    wait_until(|| fixture.list_segments().len() <= 2);
    drop(target);
    assert!(fixture.open_target().1 == [replica]);
}

#[test]
fn reads_that_race_with_reuse_return_their_own_bytes() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    let (stored_count, is_done) = (AtomicU32::new(20), AtomicBool::new(false));
    store_fragments(&target, 0..20, FRAGMENT_BYTES);
    thread::scope(|scope| {
        let (target, stored_count, is_done) = (&target, &stored_count, &is_done);
        for seed in 0..3 {
            scope.spawn(move || {
                let mut random = StdRng::seed_from_u64(seed);
                while !is_done.load(Ordering::Relaxed) {
                    let number = stored_count.load(Ordering::Relaxed).saturating_sub(random.random_range(1..80));
                    match read_fragment(target, number) {
                        Ok(bytes) => assert!(bytes == generate_bytes(number.into(), FRAGMENT_BYTES)),
                        Err(error) => assert!(error == Error::FragmentNotFound && number % 10 != 0),
                    }
                }
            });
        }
        let writer = scope.spawn(|| {
            for first in (20..1500).step_by(20) {
                store_fragments(target, first..first + 20, FRAGMENT_BYTES);
                stored_count.store(first + 20, Ordering::Relaxed);
                (first - 20..first)
                    .filter(|number| number % 10 != 0)
                    .for_each(|number| delete_fragment(target, number));
            }
        });
        let result = writer.join();
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    wait_until(|| target.get_status().used_bytes < 50 * MIB as u64);
    verify_fragments(&target, (0..1500).step_by(10), FRAGMENT_BYTES);
}

#[test]
fn a_pinned_segment_is_not_reused() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    store_fragments(&target, 0..30, FRAGMENT_BYTES);
    let pinned = target
        .shared
        .inventory
        .lock()
        .pin_fragments(get_scope(0), &[Generation(1)..=Generation(1)], |_| true)
        .remove(0);
    (0..30).for_each(|number| delete_fragment(&target, number));
    store_fragments(&target, 30..130, FRAGMENT_BYTES);
    let results = pollster::block_on(target.shared.reader.read_spans([(pinned.pin, pinned.location.span)]));
    assert!(results == [Ok(generate_bytes(0, FRAGMENT_BYTES))]);
}

#[test]
fn enospc_refuses_fragments_and_delays_replica_records() {
    let fixture = Fixture::new();
    let (target, _) = fixture.open_target();
    store_fragments(&target, 0..100, FRAGMENT_BYTES);
    target.shared.disk.faults.simulation.lock().is_full = true;
    let stored_count = fill_target(&target, 100, Priority::Client);

    // The fragments have left the spare file to replica records.
    create_replica(&target, 0, generate_bytes(0, MIB));
    let (sender, receiver) = mpsc::channel();
    let allocated_bytes = target.shared.get_space().free_bytes as usize;
    let write = ReplicaWrite::Checkpoint(generate_bytes(1, allocated_bytes + 3 * MIB).into());
    target.write_replicas(vec![(get_replica_key(0), write)], move || sender.send(()).unwrap());
    wait_until(|| target.get_stall_duration() > Duration::from_millis(150));
    assert!(receiver.try_recv().is_err());
    (0..80).for_each(|number| delete_fragment(&target, number));
    receiver.recv_timeout(TIMEOUT).unwrap();
    // The simulated file system does not notice that files were deleted.
    target.shared.disk.faults.simulation.lock().is_full = false;
    wait_until(|| target.get_status().available_bytes > 0);
    store_fragments(&target, stored_count..stored_count + 20, FRAGMENT_BYTES);
    verify_fragments(&target, 80..stored_count + 20, FRAGMENT_BYTES);
    assert_eq!(target.get_failure(), None);
}

#[test]
fn an_exhausted_log_has_room_for_new_images_and_recovers_after_a_checkpoint() {
    let fixture = create_small_fixture();
    let (target, _) = fixture.open_target();
    let mut replica = create_replica(&target, 0, generate_bytes(0, 100));
    while target.get_log_level() == UsageLevel::Available {
        append_record(&target, &mut replica, generate_bytes(1, FRAGMENT_BYTES));
    }
    let log_bytes = replica.records.len() * FRAGMENT_BYTES;
    assert!((16 * MIB..22 * MIB).contains(&log_bytes), "log_bytes={log_bytes}");
    assert_eq!(target.get_log_level(), UsageLevel::Exhausted);

    create_replica(&target, 1, generate_bytes(2, 2 * log_bytes));
    assert_eq!(target.get_log_level(), UsageLevel::ReserveExhausted);
    assert!(fixture.measure_file_bytes() <= CAPACITY_BYTES);

    write_replica(&target, 1, ReplicaWrite::Remove);
    create_replica(&target, 0, generate_bytes(0, 100));
    wait_until(|| target.get_log_level() == UsageLevel::Available);
    store_fragments(&target, 0..400, FRAGMENT_BYTES);
}

#[test]
fn a_target_that_restarts_on_a_full_file_system_logs_to_its_spare() {
    let fixture = Fixture::new();
    store_fragments(&fixture.open_target().0, 0..38, FRAGMENT_BYTES);
    let disk = Arc::new(Disk::open(&fixture.options.directory).unwrap());
    disk.faults.simulation.lock().is_full = true;
    let (target, _) = Target::start(disk, &fixture.options, fixture.tuning).unwrap();
    let replica = create_replica(&target, 0, generate_bytes(0, FRAGMENT_BYTES));
    drop(target);
    let (target, replicas) = fixture.open_target();
    assert!(replicas == [replica]);
    verify_fragments(&target, 0..38, FRAGMENT_BYTES);
}

#[test]
fn shared_file_system_space_is_short_before_it_refuses_clients() {
    let get_space = |available_mib: u64, used_mib: u64| Space {
        capacity_bytes: None,
        file_system: FileSystemSpace { available_bytes: available_mib << 20, total_bytes: 32 << 30 },
        used_bytes: used_mib << 20,
        queued_bytes: 0,
        reclaimable_bytes: 0,
        free_bytes: 0,
        replica_bytes: 0,
    };
    assert_eq!(get_space(20_000, 300).get_retention_pressure(), RetentionPressure::None);
    assert_eq!(
        get_space(10_000, 600).get_retention_pressure(),
        RetentionPressure::Moderate,
        "36 such targets fill 70%"
    );
    assert_eq!(get_space(10_000, 600).get_pressure(), Pressure::Low);
    assert_eq!(
        get_space(10_000, 4).get_retention_pressure(),
        RetentionPressure::None,
        "other data fills the file system"
    );
    assert_eq!(get_space(1000, 800).get_available_bytes(Priority::Client), 0);
    assert!(get_space(1000, 800).get_available_bytes(Priority::Maintenance) > 0);
}
