//! The values that control a run. They are not part of its data, so a rollback must keep some of them.

use epochstore_protocol::{CheckpointId, ObjectId, decode, encode};
use serde::{Deserialize, Serialize};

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
