//! The kinds of snapshots.
//!
//! A kind is stored as the form of the snapshot's name. Only the pool service forms such names, for the request of that
//! kind, and it refuses them in `RecordSnapshot`, so no choice of a name can produce or block one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::Snapshot;
use crate::{Epoch, Result, draw_random_id};

const LEASE_PREFIX: &str = "reader-";
/// The upper half of a range lease's id.
const RANGE_LEASE_TAG: u32 = 0xffff_ffff;
/// The upper half of the id of the lease at a range's first epoch. The lower half is that of the range lease.
const RANGE_START_TAG: u32 = 0xffff_fffe;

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
    /// It was deleted within the range of a lease. The pool service removes this marker once no lease covers it.
    Deleted,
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
            Self::Deleted => "deleted-leased-step",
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

    /// Draws the keys of the leases at the first and at the last epoch of a range. The second also protects the
    /// checkpoints between them, and all older ones while the first does not exist.
    pub fn draw_range_keys() -> Result<[Self; 2]> {
        let Self { id, secret } = Self::draw_key()?;
        Ok([RANGE_START_TAG, RANGE_LEASE_TAG].map(|tag| Self { id: u64::from(tag) << 32 | id >> 32, secret }))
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
        [RunMarker::Checkpoint, RunMarker::Pin, RunMarker::Candidate, RunMarker::Deleted]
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
    /// only some groups, and a candidate is recorded before its epoch is closed. A deleted checkpoint counts as a lease.
    pub fn has_closed_epoch(self) -> bool {
        !matches!(self, Self::Lease | Self::Run(RunMarker::Candidate | RunMarker::Deleted, _))
    }
}

impl Snapshot {
    /// Returns the kind.
    pub fn get_kind(&self) -> SnapshotKind {
        // Before disk format 3, a read-only credential could give an expiring snapshot a checkpoint's name.
        let kind = SnapshotKind::parse_name(&self.name);
        if kind.allows_expiry(self.expiry_time.is_some()) { kind } else { SnapshotKind::User }
    }
}

/// The epochs of the checkpoints that a container's leases protect.
pub struct LeasedEpochs(Vec<RangeInclusive<Epoch>>);

impl LeasedEpochs {
    /// Finds the leases among all `snapshots` of a container.
    pub fn from_snapshots<'a>(snapshots: impl IntoIterator<Item = &'a Snapshot>) -> Self {
        let parse_lease = |snapshot: &Snapshot| {
            let id = parse_hexadecimal(snapshot.name.strip_prefix(LEASE_PREFIX)?)?;
            snapshot.expiry_time.and(Some((((id >> 32) as u32, id as u32), snapshot.epoch)))
        };
        let leases = BTreeMap::from_iter(snapshots.into_iter().filter_map(parse_lease));
        let build_range = |(&(tag, suffix), &epoch): (&(u32, u32), &Epoch)| match tag {
            RANGE_LEASE_TAG => {
                leases.get(&(RANGE_START_TAG, suffix)).map_or(Epoch::ZERO, |first| epoch.min(*first))..=epoch
            }
            _ => epoch..=epoch,
        };
        Self(leases.iter().map(build_range).collect())
    }

    /// Returns whether a lease protects the checkpoint at `epoch`.
    pub fn contains_epoch(&self, epoch: Epoch) -> bool {
        self.0.iter().any(|epochs| epochs.contains(&epoch))
    }

    /// Like [`Self::contains_epoch`], but ignores the leases that are at `epoch` and so keep it readable themselves.
    pub fn has_enclosing_range(&self, epoch: Epoch) -> bool {
        self.0.iter().any(|epochs| epochs.contains(&epoch) && epoch != *epochs.end())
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
        for marker in [RunMarker::Candidate, RunMarker::Checkpoint, RunMarker::Pin, RunMarker::Deleted] {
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
