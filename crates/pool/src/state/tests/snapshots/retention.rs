//! Tests the order of deletions, pins and leases of checkpoints.

use epochstore_protocol::{CheckpointChange, LeasePurpose};

use super::*;

/// Checkpoint `step` has that serial number and epoch too.
fn make_id(step: u64) -> CheckpointId {
    CheckpointId { serial: step, step: step as i64 }
}

fn create_run(checkpoint_count: u64) -> PoolState {
    let mut state = create_pool(6);
    for step in 1..=checkpoint_count {
        let (id, epoch) = (make_id(step), Epoch(step));
        let candidate = PoolRequest::RecordCandidate { token: 2 * step, container: CONTAINER, id, epoch };
        execute_as(&mut state, WRITER, candidate).unwrap();
        execute_as(&mut state, WRITER, make_promotion(2 * step + 1, id, epoch)).unwrap();
    }
    state
}

fn change_checkpoint(state: &mut PoolState, step: u64, change: CheckpointChange) {
    state.change_checkpoint(WRITER, CONTAINER, make_id(step), change).unwrap();
}

fn list_steps(state: &PoolState, marker: RunMarker) -> Vec<i64> {
    let select_step = |kind| match kind {
        SnapshotKind::Run(found, id) if found == marker => Some(id.step),
        _ => None,
    };
    list_kinds(state).into_iter().filter_map(select_step).collect()
}

fn hold_lease(state: &mut PoolState, id: u64, purpose: LeasePurpose) -> Result<PoolReply> {
    let (key, epoch) = (LeaseKey { id, secret: 0 }, Epoch(1));
    execute_as(
        state,
        READER,
        PoolRequest::HoldCheckpointLease { container: CONTAINER, key, epoch, lifetime: SECOND, purpose },
    )
}

#[test]
fn stored_retention_fence_skips_earlier_deletions() {
    let mut original = create_run(2);
    for epoch in [Epoch(20), Epoch(10)] {
        execute_as(&mut original, WRITER, PoolRequest::RaiseRetentionFence(CONTAINER, epoch)).unwrap();
    }
    let mut state: PoolState = decode(&encode(&original)).unwrap();
    state.import_history(original.export_history());
    for (decision_epoch, expected_steps) in [(Epoch(19), vec![1, 2]), (Epoch(20), vec![2])] {
        change_checkpoint(&mut state, 1, CheckpointChange::ApplyRetention { keep_count: 1, decision_epoch });
        assert_eq!(list_steps(&state, RunMarker::Checkpoint), expected_steps);
    }
}

#[test]
fn reader_cannot_raise_the_retention_fence_into_the_future() {
    let mut state = create_run(2);
    let result = execute_as(&mut state, READER, PoolRequest::RaiseRetentionFence(CONTAINER, Epoch::MAX));
    assert!(matches!(result, Err(Error::PermissionDenied(_))), "{result:?}");
    execute_as(&mut state, READER, PoolRequest::RaiseRetentionFence(CONTAINER, Epoch(20))).unwrap();
    for (decision_epoch, expected_steps) in [(Epoch(19), vec![1, 2]), (Epoch(20), vec![2])] {
        change_checkpoint(&mut state, 1, CheckpointChange::ApplyRetention { keep_count: 1, decision_epoch });
        assert_eq!(list_steps(&state, RunMarker::Checkpoint), expected_steps);
    }
}

#[test]
fn range_keeps_its_checkpoints_readable_until_its_release_or_expiry() {
    for is_released in [false, true] {
        let (mut state, keys) = (create_run(6), LeaseKey::draw_range_keys().unwrap());
        for (key, epoch) in keys.into_iter().zip([Epoch(2), Epoch(4)]) {
            let lease = PoolRequest::HoldLease { container: CONTAINER, key, epoch, lifetime: SECOND };
            execute_as(&mut state, READER, lease).unwrap();
        }
        for step in 1..=6 {
            let deletion = CheckpointChange::ApplyRetention { keep_count: 1, decision_epoch: Epoch(7) };
            change_checkpoint(&mut state, step, deletion);
        }
        assert_eq!(list_steps(&state, RunMarker::Checkpoint), [2, 3, 4, 6]);
        [3, 4, 6].into_iter().for_each(|step| change_checkpoint(&mut state, step, CheckpointChange::Delete));
        assert_eq!(list_steps(&state, RunMarker::Checkpoint), [2]);
        assert_eq!(get_retention(&state).pins, [2, 3, 4].map(Epoch));
        if is_released {
            keys.into_iter().rev().for_each(|key| state.release_lease(CONTAINER, key).unwrap());
        } else {
            state.expire_pins(NOW + SECOND);
        }
        assert_eq!(get_retention(&state).pins, [Epoch(2)]);
    }
}

#[test]
fn open_gets_no_lease_of_a_deleted_checkpoint() {
    let (mut state, purpose) = (create_run(1), LeasePurpose::Open(make_id(1)));
    hold_lease(&mut state, 1, purpose).unwrap();
    change_checkpoint(&mut state, 1, CheckpointChange::Delete);
    assert!(matches!(hold_lease(&mut state, 2, purpose), Err(Error::NotFound(_))));
    // A repetition of the first request finds its lease.
    hold_lease(&mut state, 1, purpose).unwrap();
}

#[test]
fn transfers_have_a_bounded_reserve_that_readers_cannot_fill() {
    let (mut state, mut ids) = (create_run(1), 0..2000);
    let [reader_count, transfer_count] = [LeasePurpose::Open(make_id(1)), LeasePurpose::Transfer]
        .map(|purpose| ids.position(|id| hold_lease(&mut state, id, purpose).is_err()).unwrap());
    assert_eq!((reader_count, transfer_count), (1191, 75));
}

#[test]
fn only_the_completing_promotion_pins() {
    let (mut state, container, id, epoch) = (create_pool(6), CONTAINER, make_id(1), Epoch(1));
    for (token, expected_pins) in [(10, vec![1]), (20, vec![])] {
        execute_as(&mut state, WRITER, PoolRequest::RecordCandidate { token, container, id, epoch }).unwrap();
        let promotion = PoolRequest::PromotePinnedCandidate { token: token + 1, container, id, epoch };
        execute_as(&mut state, WRITER, promotion).unwrap();
        assert_eq!(list_steps(&state, RunMarker::Pin), expected_pins);
        change_checkpoint(&mut state, 1, CheckpointChange::Unpin);
    }
}

#[test]
fn candidate_below_the_horizon_is_refused() {
    let mut state = create_pool(6);
    advance_horizon(&mut state, NOW, Epoch(9), true);
    let request = PoolRequest::RecordCandidate { token: 1, container: CONTAINER, id: ID, epoch: Epoch(8) };
    assert!(matches!(execute_as(&mut state, WRITER, request), Err(Error::EpochReclaimed { .. })));
}
