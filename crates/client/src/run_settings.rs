//! The values that control a run. They are not part of its data, so a rollback must keep some of them.

use epochstore_protocol::{CheckpointId, Epoch, ObjectId, decode, encode};
use epochstore_session::WriteOperation;
use serde::{Deserialize, Serialize};

use crate::{Container, Error, ReadPosition, Result};

/// The object that holds a run's records: the highest id that applications may use.
pub const RUN_OBJECT: ObjectId = ObjectId((1 << 127) - 1);
/// The dkey of the settings.
pub const SETTINGS_DKEY: &[u8] = b"settings";
/// Holds the count of checkpoints that retention keeps.
pub const KEEP_COUNT_AKEY: &[u8] = b"keep_count";
/// Holds the id of the job that began an attempt last.
pub const LAST_BEGIN_AKEY: &[u8] = b"last_begin";
/// Is put together with the first record of each attempt, so that a rollback can require that it knows all of them.
pub const LAST_RECORD_AKEY: &[u8] = b"last_record";
/// The dkey of the records of attempts. Each is a format version, a [`CheckpointId`] and an [`AttemptStatus`].
pub const ATTEMPTS_DKEY: &str = "attempts";

/// The dkey of the last attempt of each imported archive. A rollback keeps it, as it keeps the checkpoints.
pub const IMPORTS_DKEY: &[u8] = b"imports";

/// The prefix of the arrays that incremental variables keep across attempts.
pub const INCREMENTAL_PREFIX: &str = "incremental/";

/// The prefix of the arrays of disk formats 1 and 2, each of which is a variable of one attempt.
pub const ATTEMPT_PREFIX: &str = "attempt/";

/// A container's first beginning raises the directory's fence to this before it searches for arrays with reserved names.
pub const RESERVED_NAMES_FENCE: u64 = 1;

/// Returns whether the array `name` belongs to an attempt or an incremental variable.
pub fn is_run_array(name: &[u8]) -> bool {
    match name.strip_prefix(ATTEMPT_PREFIX.as_bytes()).and_then(|rest| rest.split_first_chunk::<16>()) {
        Some((serial, [b'/', ..])) => serial.iter().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f')),
        _ => name.starts_with(INCREMENTAL_PREFIX.as_bytes()),
    }
}

impl Container {
    /// Refuses to change an array of a run's checkpoints, unless this handle has a fence token, as an attempt's does.
    /// No commit would notice such a change.
    pub(crate) async fn verify_not_run_array(&self, name: &str) -> Result<()> {
        if self.get_fence_token().is_some() || !is_run_array(name.as_bytes()) {
            return Ok(());
        }
        if self.has_beginning().await? { Err(self.build_run_array_error(name)) } else { Ok(()) }
    }

    /// Commits `operations`, which give `names` to arrays. A reserved name is either seen by the container's first beginning,
    /// which then fails, or refused.
    pub(crate) async fn commit_names(&self, names: &[&str], operations: Vec<WriteOperation>) -> Result<Epoch> {
        let reserved_name = names.iter().find(|name| self.get_fence_token().is_none() && is_run_array(name.as_bytes()));
        let container = reserved_name.map(|_| self.with_fence_token(RESERVED_NAMES_FENCE - 1));
        match (container.as_ref().unwrap_or(self).commit_operations(operations).await, reserved_name) {
            (Err(Error::Fenced { .. }), Some(name)) => Err(self.build_run_array_error(name)),
            (result, _) => result,
        }
    }

    /// Like [`Self::commit_names`], for an empty array. A run accepts that, because it refuses all writes to it.
    pub(crate) async fn commit_creation(&self, name: &str, operations: Vec<WriteOperation>) -> Result<Epoch> {
        let is_harmless =
            self.get_fence_token().is_some() || !is_run_array(name.as_bytes()) || self.has_beginning().await?;
        self.commit_names(if is_harmless { &[] } else { std::slice::from_ref(&name) }, operations).await
    }

    async fn has_beginning(&self) -> Result<bool> {
        let object = self.open_object(RUN_OBJECT)?;
        Ok(Box::pin(object.get(SETTINGS_DKEY, LAST_BEGIN_AKEY, &ReadPosition::Latest)).await?.value.is_some())
    }

    fn build_run_array_error(&self, name: &str) -> Error {
        Error::InvalidArgument(format!(
            "array {name:?} belongs to the checkpoints of run {:?}, and only an attempt may change it; to return to older \
             values, begin a checkpoint with an older base",
            self.get_name()
        ))
    }
}

/// How far an attempt has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptStatus {
    /// In progress, or its job has died.
    Open,
    /// Incomplete, and late writes may have to be removed.
    Abandoned,
    /// Incomplete, and without data.
    Reclaimed,
    /// Open, and begun while another attempt was open. The incremental arrays in its snapshot belong to that one.
    OpenOverlapping,
    /// Committed, deleted or rolled back, but late writes may have to be removed. Only a snapshot lists it.
    Unlisted,
}

/// Returns what a rollback to before an attempt keeps of its `record`. Without any, the next job would neither fence
/// the attempt's ranks nor remove what they write after the rollback.
pub(crate) fn unlist_record(record: &[u8]) -> Option<Vec<u8>> {
    let (format_version, id, status): (u8, CheckpointId, AttemptStatus) = decode(record).ok()?;
    (status != AttemptStatus::Reclaimed).then(|| encode(&(format_version, id, AttemptStatus::Unlisted)))
}
