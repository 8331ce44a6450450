//! The kinds of snapshots.
//!
//! A kind is stored as the form of the snapshot's name. Only the pool service forms such names, for the request of that
//! kind, and it refuses them in `RecordSnapshot`, so no choice of a name can produce or block one.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::Snapshot;
use crate::{Epoch, Result, draw_random_id};

const LEASE_PREFIX: &str = "reader-";
/// The upper half of a range lease's id.
const RANGE_LEASE_TAG: u64 = 0xffff_ffff;

/// Identifies a checkpoint in its run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CheckpointId {
    /// Ascends with the beginning of the attempts.
    pub serial: u64,
    /// The step.
    pub step: i64,
}

/// What a snapshot states about a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunMarker {
    /// A commit is closing and verifying it. Deleting the snapshot fails that commit.
    Candidate,
    /// It is complete.
    Checkpoint,
    /// It is complete, and exempt from retention.
    Pin,
}

impl RunMarker {
    /// Returns the name of this marker's snapshot for `id`.
    pub fn format_name(self, id: CheckpointId) -> String {
        format!("{}{}-{:016x}", self.get_prefix(), id.step, id.serial)
    }

    fn get_prefix(self) -> &'static str {
        match self {
            Self::Candidate => "candidate-step",
            Self::Checkpoint => "checkpoint-step",
            Self::Pin => "pinned-step",
        }
    }
}

/// The right to renew and release a lease. Jobs often share a credential, so that cannot identify the holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseKey {
    /// Part of the snapshot's name.
    pub id: u64,
    /// Known only to the holder and the pool service.
    pub secret: u64,
}

impl LeaseKey {
    /// Draws a new key.
    pub fn draw_key() -> Result<Self> {
        Ok(Self { id: draw_random_id()?, secret: draw_random_id()? })
    }

    /// Draws the key of a range lease, which also keeps all older checkpoints from retention.
    pub fn draw_range_key() -> Result<Self> {
        Self::draw_key().map(|key| Self { id: RANGE_LEASE_TAG << 32 | key.id, ..key })
    }

    /// Returns the name of the lease's snapshot.
    pub fn format_name(self) -> String {
        format!("{LEASE_PREFIX}{:016x}", self.id)
    }
}

/// What created a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotKind {
    /// A user, who chose its name.
    User,
    /// A reader, for as long as it reads.
    Lease,
    /// A writer of checkpoints.
    Run(RunMarker, CheckpointId),
}

impl SnapshotKind {
    /// Returns the kind for which `name` is reserved, or `User`.
    pub fn parse_name(name: &str) -> Self {
        if name.strip_prefix(LEASE_PREFIX).and_then(parse_hexadecimal).is_some() {
            return Self::Lease;
        }
        let parse_marker = |marker: RunMarker| {
            let (step, serial) = name.strip_prefix(marker.get_prefix())?.rsplit_once('-')?;
            let is_canonical = step == "0" || !step.trim_start_matches('-').starts_with(['0', '+']);
            let id = CheckpointId { serial: parse_hexadecimal(serial)?, step: step.parse().ok()? };
            is_canonical.then_some(Self::Run(marker, id))
        };
        [RunMarker::Checkpoint, RunMarker::Pin, RunMarker::Candidate]
            .into_iter()
            .find_map(parse_marker)
            .unwrap_or(Self::User)
    }

    /// Returns whether a snapshot of this kind may expire, or be permanent, as `is_expiring` says.
    pub fn allows_expiry(self, is_expiring: bool) -> bool {
        match self {
            // The candidates of disk format 3 expire.
            Self::User | Self::Run(RunMarker::Candidate, _) => true,
            Self::Lease => is_expiring,
            Self::Run(..) => !is_expiring,
        }
    }

    /// Returns whether every group has logged the epoch of such a snapshot. A lease can be at the epoch of a read of
    /// only some groups, and a candidate is recorded before its epoch is closed.
    pub fn has_closed_epoch(self) -> bool {
        !matches!(self, Self::Lease | Self::Run(RunMarker::Candidate, _))
    }
}

impl Snapshot {
    /// Returns the kind.
    pub fn get_kind(&self) -> SnapshotKind {
        // Before disk format 3, a read-only credential could give an expiring snapshot a checkpoint's name.
        let kind = SnapshotKind::parse_name(&self.name);
        if kind.allows_expiry(self.expiry_time.is_some()) { kind } else { SnapshotKind::User }
    }

    /// Returns the epochs of the checkpoints that this snapshot keeps from retention, if it is a lease.
    pub fn get_leased_epochs(&self) -> Option<RangeInclusive<Epoch>> {
        let id = parse_hexadecimal(self.name.strip_prefix(LEASE_PREFIX)?)?;
        let first_epoch = if id >> 32 == RANGE_LEASE_TAG { Epoch::ZERO } else { self.epoch };
        SnapshotKind::Lease.allows_expiry(self.expiry_time.is_some()).then_some(first_epoch..=self.epoch)
    }
}

fn parse_hexadecimal(digits: &str) -> Option<u64> {
    let is_canonical = digits.len() == 16 && digits.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
    u64::from_str_radix(digits, 16).ok().filter(|_| is_canonical)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exactly_the_formatted_names_are_reserved() {
        for marker in [RunMarker::Candidate, RunMarker::Checkpoint, RunMarker::Pin] {
            for step in [i64::MIN, -3, 0, 10, i64::MAX] {
                let id = CheckpointId { serial: 0xabc, step };
                assert_eq!(SnapshotKind::parse_name(&marker.format_name(id)), SnapshotKind::Run(marker, id));
            }
        }
        assert_eq!(SnapshotKind::parse_name(&LeaseKey { id: 1, secret: 2 }.format_name()), SnapshotKind::Lease);
        let aliases = ["01", "+1", "-0", "--1", ""].map(|step| format!("checkpoint-step{step}-0000000000000abc"));
        let others = ["checkpoint-1", "checkpoint-step1-2", "pinned-step1-0000000000000ABC", "reader-1"];
        for name in aliases.iter().map(String::as_str).chain(others) {
            assert_eq!(SnapshotKind::parse_name(name), SnapshotKind::User, "{name}");
        }
    }
}
