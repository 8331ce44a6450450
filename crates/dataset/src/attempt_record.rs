//! The stored state of attempts, and the removal of their data.

use std::time::Duration;

pub(crate) use epochstore_client::run_settings::AttemptStatus;
use epochstore_client::run_settings::{LAST_RECORD_AKEY, SETTINGS_DKEY};
use epochstore_client::{Epoch, Error, Object, ReadPosition, Result, RetryTimer};
use serde::{Deserialize, Serialize};

use crate::format::open_attempt_object;
use crate::incremental::discard_arrays;
use crate::names::{ATTEMPTS_DKEY, AttemptId, INCREMENTAL_PREFIX, WRITER_DKEY_COUNT};
use crate::record::{decode_record, encode_record, list_array_names, read_records};
use crate::write::WriterTable;

/// Exists among an attempt's values for as long as none of its data has been removed. A rollback changes its epoch.
/// Its value is the servers' wall time at the beginning. Before disk format 6 it was empty.
pub(crate) const INTACT_AKEY: &[u8] = b"intact";

/// Exists from the beginning of an attempt until its commit has been cleaned up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AttemptRecord {
    pub(crate) attempt: AttemptId,
    pub(crate) status: AttemptStatus,
}

/// Whether the removal of an attempt includes the incremental arrays.
#[derive(Clone, Copy)]
pub(crate) enum ArrayRemoval {
    Never,
    /// The attempt's own job aborts it, and raises the fence at its next beginning.
    Always,
    /// The attempt may commit meanwhile, after which the next one creates arrays without raising the fence.
    WhileOpen,
}

/// Returns the records in the order in which their attempts began.
pub(crate) async fn load_attempt_records(object: &Object) -> Result<Vec<AttemptRecord>> {
    let records = read_records(object, ATTEMPTS_DKEY, "", &ReadPosition::Latest).await?;
    Ok(records.into_iter().map(|(_, record)| record.value).collect())
}

/// Stores the first record of an attempt, and returns the epoch for [`is_attempt_intact`].
pub(crate) async fn create_record(object: &Object, record: AttemptRecord, has_predecessor: bool) -> Result<Epoch> {
    let (mut batch, attempt) = (object.get_container().begin_batch(), record.attempt);
    batch.put_value(object, ATTEMPTS_DKEY.as_bytes(), attempt.format_key().as_bytes(), encode_record(&record))?;
    let begin_time = object.get_container().get_pool().get_session().get_wall_time();
    batch.put_value(object, attempt.format_values_dkey().as_bytes(), INTACT_AKEY, encode_record(&begin_time))?;
    batch.put_value(object, SETTINGS_DKEY, LAST_RECORD_AKEY, "")?;
    if has_predecessor {
        WriterTable::new(open_attempt_object(object.get_container(), attempt)).add_markers(&mut batch)?;
    }
    batch.commit().await
}

/// Returns whether neither a removal nor a rollback has changed the attempt between `creation_epoch` and `position`.
pub(crate) async fn is_attempt_intact(
    object: &Object,
    attempt: AttemptId,
    creation_epoch: Epoch,
    position: &ReadPosition,
) -> Result<bool> {
    let stored = object.get(attempt.format_values_dkey().as_bytes(), INTACT_AKEY, position).await?.value;
    Ok(stored.is_some_and(|stored| stored.epoch == creation_epoch))
}

/// Returns when an attempt began, or `None` if its data has been removed at `position`.
pub(crate) async fn load_begin_time(
    object: &Object,
    attempt: AttemptId,
    position: &ReadPosition,
) -> Result<Option<Duration>> {
    match object.get(attempt.format_values_dkey().as_bytes(), INTACT_AKEY, position).await?.value {
        Some(stored) if !stored.value.is_empty() => decode_record(&stored.value).map(Some),
        None if matches!(position, ReadPosition::Latest) => Ok(None),
        _ => Ok(Some(Epoch(attempt.serial).to_unix_time())),
    }
}

pub(crate) async fn load_status(
    object: &Object,
    attempt: AttemptId,
    position: &ReadPosition,
) -> Result<Option<AttemptStatus>> {
    let stored = object.get(ATTEMPTS_DKEY.as_bytes(), attempt.format_key().as_bytes(), position).await?.value;
    stored.map(|stored| Ok(decode_record::<AttemptRecord>(&stored.value)?.status)).transpose()
}

/// Removes an attempt's data from the latest state, and the incremental arrays as `array_removal` says. Then sets its
/// record to `status`, or removes it. It works in a full pool, since it needs only deletions to succeed.
///
/// Fails if rollbacks keep restoring the record for the whole timeout. The attempt then stays a leftover.
pub(crate) async fn remove_attempt(
    object: &Object,
    attempt: AttemptId,
    array_removal: ArrayRemoval,
    status: Option<AttemptStatus>,
) -> Result<()> {
    let mut timer = RetryTimer::for_session(object.get_container().get_pool().get_session());
    loop {
        let record =
            object.get(ATTEMPTS_DKEY.as_bytes(), attempt.format_key().as_bytes(), &ReadPosition::Latest).await?;
        remove_data(object, attempt, array_removal).await?;
        if finish_record(object, attempt, record.value.map(|record| record.epoch), status).await? {
            return Ok(());
        }
        if !timer.wait_for_retry().await {
            return Err(Error::Unavailable(format!(
                "cannot remove the attempt of step {}: rollbacks or other removals changed its record until the timeout",
                attempt.step
            )));
        }
    }
}

async fn remove_data(object: &Object, attempt: AttemptId, array_removal: ArrayRemoval) -> Result<()> {
    let container = object.get_container();
    let mut batch = container.begin_batch();
    // Only attempts of disk formats 1 and 2 have these dkeys, and arrays of their own.
    let writer_dkeys = (0..WRITER_DKEY_COUNT).map(|index| attempt.format_writer_dkey(index));
    for dkey in writer_dkeys.chain([attempt.format_values_dkey()]) {
        batch.punch_dkey(object, dkey.as_bytes())?;
    }
    batch.punch_object(&open_attempt_object(container, attempt))?;
    // This removes `INTACT_AKEY` no later than any data, so a commit fails unless its snapshot has all the data.
    let prefix = attempt.format_array_prefix();
    let (_, names) = tokio::try_join!(batch.commit(), list_array_names(container, &prefix, &ReadPosition::Latest))?;
    container.delete_arrays(&Vec::from_iter(names)).await?;
    let list_names =
        || async { list_array_names(container, INCREMENTAL_PREFIX, &ReadPosition::Latest).await.map(Vec::from_iter) };
    match array_removal {
        ArrayRemoval::Never => Ok(()),
        ArrayRemoval::Always => discard_arrays(container, attempt, &list_names().await?).await,
        ArrayRemoval::WhileOpen => {
            match container.with_fence_token(attempt.serial).delete_arrays(&list_names().await?).await {
                // A commit or an abort has started, and the job may have died in it.
                Err(Error::Fenced { .. }) => {}
                result => return result.map(drop),
            }
            // The next beginning raises the fence if this attempt ends with arrays, or is still recorded as open.
            let names = list_names().await?;
            match load_status(object, attempt, &ReadPosition::Latest).await? {
                Some(AttemptStatus::Open) => discard_arrays(container, attempt, &names).await,
                _ => Ok(()),
            }
        }
    }
}

/// Removes the attempt's values from the run's object, and sets its record to `status` or removes it.
///
/// Returns false, and changes nothing, unless the record still has `record_epoch`, which it had before the removal of the
/// data. Otherwise a rollback may have restored that data, and nothing would lead to it any more.
pub(crate) async fn finish_record(
    object: &Object,
    attempt: AttemptId,
    record_epoch: Option<Epoch>,
    status: Option<AttemptStatus>,
) -> Result<bool> {
    let (dkey, akey) = (ATTEMPTS_DKEY.as_bytes(), attempt.format_key());
    let mut batch = object.get_container().begin_batch();
    batch.require_value(object, dkey, akey.as_bytes(), record_epoch)?;
    batch.punch_dkey(object, attempt.format_values_dkey().as_bytes())?;
    match status {
        Some(status) => {
            batch.put_value(object, dkey, akey.as_bytes(), encode_record(&AttemptRecord { attempt, status }))?
        }
        None => batch.punch_akey(object, dkey, akey.as_bytes())?,
    };
    match batch.commit().await {
        // With its earlier status the attempt is a leftover, whose record the next beginning updates.
        Ok(_) | Err(Error::NoSpace(_)) => Ok(true),
        Err(Error::ConditionFailed(_)) => Ok(false),
        Err(error) => Err(error),
    }
}
