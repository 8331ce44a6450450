//! The transfer of the incremental arrays to an attempt that began while older commits were running.
//!
//! An open attempt keeps the fence from passing any later one. So a later attempt may have ended without being fenced, and
//! its ranks may still create and write arrays.

use std::time::Duration;

use epochstore_client::{Container, Error, ReadPosition, Result};
use epochstore_protocol::Backoff;

use crate::attempt_record::{AttemptRecord, AttemptStatus, load_attempt_records};
use crate::names::{AttemptId, INCREMENTAL_PREFIX};
use crate::read::run_loads;
use crate::record::open_run_object;
use crate::run::index_checkpoints;

/// The delay between two checks for the end of earlier commits doubles from the minimum to the maximum.
const POLL_DELAY_MIN: Duration = Duration::from_millis(5);
const POLL_DELAY_MAX: Duration = Duration::from_secs(1);
/// Exists among an attempt's values once one of its ranks has fenced all older attempts, and removed their arrays.
const ACQUIRED_AKEY: &[u8] = b"acquired_arrays";

/// Gives the incremental arrays to an `attempt` with [`super::IncrementalAccess::AfterCommits`], once no older one is open.
pub(crate) async fn acquire_arrays(container: &Container, attempt: AttemptId) -> Result<()> {
    let (object, dkey) = (open_run_object(container), attempt.format_values_dkey());
    let is_acquired = || async {
        object.get(dkey.as_bytes(), ACQUIRED_AKEY, &ReadPosition::Latest).await.map(|stored| stored.value.is_some())
    };
    let records = wait_for_predecessors(container, attempt).await?;
    if is_acquired().await? {
        return Ok(());
    }
    let may_be_unfenced = |status| matches!(status, AttemptStatus::Abandoned | AttemptStatus::Unlisted);
    if records.iter().any(|record| record.attempt < attempt && may_be_unfenced(record.status)) {
        container.raise_write_fence(attempt.serial).await?;
    } else {
        // Keeps a repeated abort or a deletion of an older attempt from discarding this one's arrays.
        let mut batch = container.begin_batch();
        batch.raise_directory_fence(attempt.serial);
        batch.commit().await?;
    }
    let arrays = container.list_arrays(INCREMENTAL_PREFIX, &ReadPosition::Latest).await?.value;
    // This attempt's ranks create arrays only after the marker. So without it, these are of ended attempts.
    if !arrays.is_empty() && is_acquired().await? {
        return Ok(());
    }
    // Another rank may have deleted one meanwhile, and created its own under that name.
    run_loads(arrays.iter().map(|array| container.delete_same_array(array)).collect()).await?;
    object.put(dkey.as_bytes(), ACQUIRED_AKEY, "").await.map(drop)
}

/// Returns the run's records once `attempt` is the oldest open one.
async fn wait_for_predecessors(container: &Container, attempt: AttemptId) -> Result<Vec<AttemptRecord>> {
    let timeout = container.get_pool().get_session().get_options().timeout;
    // The sum of the delays excludes any time for which the job is suspended.
    let (mut wait_duration, mut backoff) = (Duration::ZERO, Backoff::new(POLL_DELAY_MIN, POLL_DELAY_MAX));
    loop {
        let records = load_attempt_records(&open_run_object(container)).await?;
        let is_open =
            |record: &&AttemptRecord| matches!(record.status, AttemptStatus::Open | AttemptStatus::OpenOverlapping);
        let open_attempts = Vec::from_iter(records.iter().filter(is_open).map(|record| record.attempt));
        let Ok(index) = open_attempts.binary_search(&attempt) else {
            return Err(Error::Fenced { token: attempt.serial, fence: attempt.serial.saturating_add(1) });
        };
        let Some(older) = find_incomplete_attempt(container, &open_attempts[..index]).await? else {
            return Ok(records);
        };
        if wait_duration >= timeout {
            return Err(Error::Unavailable(format!(
                "an incremental variable of step {} waited for the commit of step {} for timeout={timeout:?}",
                attempt.step, older.step
            )));
        }
        let delay = backoff.take_mean_delay();
        tokio::time::sleep(delay).await;
        wait_duration += delay;
    }
}

/// The record of a complete checkpoint stays open if the cleanup after its commit has failed.
async fn find_incomplete_attempt(container: &Container, attempts: &[AttemptId]) -> Result<Option<AttemptId>> {
    if attempts.is_empty() {
        return Ok(None);
    }
    let checkpoints = index_checkpoints(&container.list_snapshots().await?);
    Ok(attempts.iter().copied().find(|attempt| !checkpoints.contains_key(attempt)))
}
