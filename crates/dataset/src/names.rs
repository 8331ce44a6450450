//! The names of a run's arrays and keys. All are part of the stored format.

pub(crate) use epochstore_client::run_settings::{ATTEMPT_PREFIX, ATTEMPTS_DKEY, INCREMENTAL_PREFIX, is_run_array};
use epochstore_client::{Error, Result};
use epochstore_protocol::CheckpointId;
use serde::{Deserialize, Serialize};

/// Upper bound of the length of a variable or attribute name.
const NAME_BYTES_MAX: usize = 512;
/// Ranks register under this many dkeys, so that one group does not take a commit from every rank.
pub(crate) const WRITER_DKEY_COUNT: u64 = 16;

/// Identifies one attempt to write a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct AttemptId {
    /// An epoch, so it is unique and ascends across jobs and rollbacks. It is also the attempt's fence token.
    pub(crate) serial: u64,
    pub(crate) step: i64,
}

impl AttemptId {
    pub(crate) fn format_key(self) -> String {
        format!("{:016x}", self.serial)
    }

    pub(crate) fn format_array_prefix(self) -> String {
        format!("{ATTEMPT_PREFIX}{:016x}/", self.serial)
    }

    /// Returns the dkey of the attempt's attributes and strings.
    pub(crate) fn format_values_dkey(self) -> String {
        format!("values/{:016x}", self.serial)
    }

    /// Returns the dkey under which `writer` registers its unflushed puts.
    pub(crate) fn format_writer_dkey(self, writer: u64) -> String {
        format!("writers/{:016x}/{}", self.serial, writer % WRITER_DKEY_COUNT)
    }
}

impl From<AttemptId> for CheckpointId {
    fn from(AttemptId { serial, step }: AttemptId) -> Self {
        Self { serial, step }
    }
}

/// Checks the name of a variable or an attribute.
pub(crate) fn validate_name(kind: &str, name: &str) -> Result<()> {
    if (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.contains('\0') {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!(
        "a {kind} name needs 1 to {NAME_BYTES_MAX} bytes and no NUL, got {:.80} of {} bytes",
        format!("{name:?}"),
        name.len()
    )))
}
