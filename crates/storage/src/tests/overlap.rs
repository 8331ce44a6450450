//! Batches that are written together. A stalled disk keeps them pending until a test has arranged them.

use std::fs;
use std::sync::mpsc::{self, Receiver};

use epochstore_protocol::{Generation, ReplicaWrite, Result};

use super::fixture::*;
use crate::{Priority, Target};

/// A segment holds four such fragments.
const FRAGMENT_BYTES: usize = 500_000;

/// Returns a stalled target that has stored the fragments `0..fragment_count`.
fn open_stalled_target(fragment_count: u32) -> (Fixture, Target) {
    let mut fixture = Fixture::new();
    fixture.tuning.overlap_bytes_min = 0;
    let (target, _) = fixture.open_target();
    store_fragments(&target, 0..fragment_count, FRAGMENT_BYTES);
    // This is acknowledged only after every watermark, so that no write is left to stall.
    write_replica(&target, 0, ReplicaWrite::Remove);
    target.set_stalled(true);
    (fixture, target)
}

/// Stages the last fragment of the first segment and the first of the second, and waits until both have a batch.
fn start_stores_across_segments(target: &Target, copies: [(u32, u32); 2]) -> [Receiver<Result<()>>; 2] {
    let outcomes = copies.map(|(number, generation)| {
        start_store(target, number, generation, &generate_bytes(number.into(), FRAGMENT_BYTES), Priority::Client)
    });
    wait_until(|| target.shared.inventory.lock().segments.used.len() == 2);
    outcomes
}

fn finish_stores(target: &Target, outcomes: impl IntoIterator<Item = Receiver<Result<()>>>) {
    target.set_stalled(false);
    outcomes.into_iter().for_each(|outcome| outcome.recv_timeout(TIMEOUT).unwrap().unwrap());
}

#[test]
fn a_fragment_keeps_the_higher_generation_of_a_pending_copy_in_the_former_head() {
    let (fixture, target) = open_stalled_target(3);
    finish_stores(&target, start_stores_across_segments(&target, [(3, 8), (3, 2)]));
    (0..3).for_each(|number| delete_fragment(&target, number));
    drop(target);
    let copy = fixture.open_target().0.find_copy(get_scope(3), get_copy(3, 0).fragment);
    assert_eq!(copy.map(|copy| copy.generation), Some(Generation(8)));
}

#[test]
fn pending_batches_survive_the_removal_of_both_their_files() {
    let (fixture, target) = open_stalled_target(3);
    let outcomes = start_stores_across_segments(&target, [(3, 1), (4, 1)]);
    fixture.list_segments().iter().for_each(|path| fs::remove_file(path).unwrap());
    finish_stores(&target, outcomes);
    drop(target);
    verify_fragments(&fixture.open_target().0, 0..5, FRAGMENT_BYTES);
}

#[test]
fn a_relocation_does_not_follow_a_pending_copy_of_its_fragment() {
    let (fixture, target) = open_stalled_target(5);
    let outcome = start_store(&target, 0, 1, b"new", Priority::Client);
    let old_read_count = target.get_status().device_read_count;
    (1..4).for_each(|number| delete_fragment(&target, number));
    // Compaction reads the old copy again only after it has dropped its first relocation.
    wait_until(|| target.get_status().device_read_count >= old_read_count + 2);
    finish_stores(&target, [outcome]);
    drop(target);
    assert_eq!(read_fragment(&fixture.open_target().0, 0).unwrap(), &b"new"[..]);
}

#[test]
fn a_failed_write_or_sync_is_followed_by_no_acknowledgment_although_later_ones_succeed() {
    // The batch's write and sync, and the watermark's write and sync.
    for operation_count in 0..4 {
        let (_fixture, target) = open_stalled_target(1);
        let mut simulation = target.shared.disk.faults.simulation.lock();
        (simulation.remaining_operation_count, simulation.is_failure_transient) = (Some(operation_count), true);
        drop(simulation);
        let (sender, receiver) = mpsc::channel();
        let writes = vec![(get_replica_key(0), ReplicaWrite::Checkpoint(generate_bytes(0, 100).into()))];
        target.write_replicas(writes, move || sender.send(()).unwrap());
        target.set_stalled(false);
        assert_eq!(receiver.recv_timeout(TIMEOUT), Err(mpsc::RecvTimeoutError::Disconnected));
        wait_until(|| target.get_failure().is_some());
    }
}
