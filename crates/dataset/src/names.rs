//! The names of a run's arrays, keys and snapshots. All are part of the stored format.

use epochstore_client::{Error, Result};
use serde::{Deserialize, Serialize};

/// Upper bound of the length of a variable or attribute name.
const NAME_BYTES_MAX: usize = 512;
/// Ranks register under this many dkeys, so that one group does not take a commit from every rank.
pub(crate) const WRITER_DKEY_COUNT: u64 = 16;

/// The dkey of the records of attempts, by [`AttemptId::format_key`].
pub(crate) const ATTEMPTS_DKEY: &str = "attempts";
/// The prefix of the arrays that incremental variables keep across attempts.
pub(crate) const INCREMENTAL_PREFIX: &str = "incremental/";
/// The prefix of the expiring snapshots that protect open readers.
pub(crate) const READER_PREFIX: &str = "reader-";
/// The prefix of the expiring snapshot that a commit verifies.
pub(crate) const CANDIDATE_PREFIX: &str = "candidate-";
/// The prefix of the snapshot that marks a checkpoint as complete.
pub(crate) const CHECKPOINT_PREFIX: &str = "checkpoint-";
/// The prefix of the snapshot that exempts a checkpoint from retention.
pub(crate) const PINNED_PREFIX: &str = "pinned-";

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
        format!("attempt/{:016x}/", self.serial)
    }

    /// Returns the dkey of the attempt's attributes and strings.
    pub(crate) fn format_values_dkey(self) -> String {
        format!("values/{:016x}", self.serial)
    }

    /// Returns the dkey under which `writer` registers its unflushed puts.
    pub(crate) fn format_writer_dkey(self, writer: u64) -> String {
        format!("writers/{:016x}/{}", self.serial, writer % WRITER_DKEY_COUNT)
    }

    pub(crate) fn format_snapshot_name(self, prefix: &str) -> String {
        format!("{prefix}step{}-{:016x}", self.step, self.serial)
    }

    pub(crate) fn parse_snapshot_name(name: &str, prefix: &str) -> Option<Self> {
        let (step, serial) = name.strip_prefix(prefix)?.strip_prefix("step")?.rsplit_once('-')?;
        let attempt = Self { serial: u64::from_str_radix(serial, 16).ok()?, step: step.parse().ok()? };
        (attempt.format_snapshot_name(prefix) == name).then_some(attempt)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_names_round_trip_with_negative_steps() {
        let attempt = AttemptId { serial: 0xabc, step: -3 };
        let name = attempt.format_snapshot_name(CHECKPOINT_PREFIX);
        assert_eq!(AttemptId::parse_snapshot_name(&name, CHECKPOINT_PREFIX), Some(attempt));
        assert_eq!(AttemptId::parse_snapshot_name("checkpoint-step1-2", CHECKPOINT_PREFIX), None);
    }
}
