//! Whether the pool knows that a checkpoint has lost data.

use std::collections::{BTreeMap, BTreeSet};

use epochstore_client::{Container, Error, ObjectId, ReadPosition, Result, RetryTimer, Snapshot};
use epochstore_protocol::{CheckpointId, PoolMap};

use crate::Run;
use crate::format::open_attempt_object;
use crate::names::{AttemptId, INCREMENTAL_PREFIX};
use crate::record::open_run_object;

impl Run {
    /// Returns the objects, those of arrays included, that hold the checkpoint `id` in its `snapshot`.
    pub async fn list_checkpoint_objects(&self, id: CheckpointId, snapshot: &Snapshot) -> Result<BTreeSet<ObjectId>> {
        list_objects(self.get_container(), AttemptId { serial: id.serial, step: id.step }, snapshot).await
    }

    /// Returns the id of the attempt whose streams are in `object`, if it is such an object.
    pub fn identify_attempt(&self, object: ObjectId) -> Option<u64> {
        let first_object = open_attempt_object(self.get_container(), AttemptId { serial: 0, step: 0 }).get_id();
        object.0.checked_sub(first_object.0)?.try_into().ok()
    }
}

async fn list_objects(container: &Container, attempt: AttemptId, snapshot: &Snapshot) -> Result<BTreeSet<ObjectId>> {
    let mut objects =
        BTreeSet::from([open_attempt_object(container, attempt).get_id(), open_run_object(container).get_id()]);
    for prefix in [INCREMENTAL_PREFIX, &attempt.format_array_prefix()] {
        let arrays = container.list_arrays(prefix, &ReadPosition::Epoch(snapshot.epoch)).await?.value;
        objects.extend(arrays.iter().map(|array| array.get_object()));
    }
    Ok(objects)
}

/// Returns those of `checkpoints` that the pool knows to be unreadable now. It reads no data.
pub(crate) async fn find_unreadable_checkpoints(
    container: &Container,
    checkpoints: BTreeMap<AttemptId, Snapshot>,
) -> Result<BTreeSet<AttemptId>> {
    let mut checkpoints = Vec::from_iter(checkpoints);
    checkpoints.sort_by_key(|(_, snapshot)| snapshot.epoch);
    let epochs = Vec::from_iter(checkpoints.iter().map(|(_, snapshot)| snapshot.epoch));
    let mut unreadable = BTreeSet::new();
    for ((attempt, snapshot), objects) in checkpoints.iter().zip(container.find_unreadable_objects(&epochs).await?) {
        if objects.is_empty() {
            continue;
        }
        match list_objects(container, *attempt, snapshot).await {
            Ok(own_objects) if own_objects.is_disjoint(&objects) => {}
            // The latter means that it was deleted meanwhile.
            Ok(_) | Err(Error::EpochReclaimed { .. }) => _ = unreadable.insert(*attempt),
            Err(error) => return Err(error),
        }
    }
    Ok(unreadable)
}

/// Returns whether the pool knows of no unreadable part of the attempt in `candidate`. All of its data was stored under
/// `trusted_map` or later.
pub(crate) async fn check_readable(
    container: &Container,
    attempt: AttemptId,
    trusted_map: Option<&PoolMap>,
    candidate: &Snapshot,
) -> Result<bool> {
    let unreadable = container.find_unreadable_objects_since(&[candidate.epoch], trusted_map).await?.remove(0);
    Ok(unreadable.is_empty() || unreadable.is_disjoint(&list_objects(container, attempt, candidate).await?))
}

/// Fails if [`check_readable`] returns false for the session's timeout. Servers that return sooner, as after a restart or
/// a short partition, cost only time.
pub(crate) async fn verify_readable(
    container: &Container,
    attempt: AttemptId,
    trusted_map: Option<&PoolMap>,
    candidate: &Snapshot,
) -> Result<()> {
    let session = container.get_pool().get_session();
    let mut timer = RetryTimer::for_session(session);
    loop {
        if check_readable(container, attempt, trusted_map, candidate).await? {
            return Ok(());
        }
        if !timer.wait_for_retry().await {
            let placement = session.get_placement();
            let absent = placement.get_map().iter_servers().filter(|(_, entry)| !entry.is_reachable());
            return Err(Error::DataUnreadable(format!(
                "step {} cannot commit: some of its stripes have lost more fragments than they have parities, with \
                 absent_servers={:?}. Write the checkpoint again, with every element of its incremental variables",
                attempt.step,
                Vec::from_iter(absent.map(|(server, _)| server.0))
            )));
        }
    }
}
