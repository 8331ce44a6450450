//! Log entries and the records that carry them.
//!
//! A record is one batch: its position, then its entries, each encoded once. The same bytes go to the disk and, behind
//! a short header, to the backups. This is a stored format: change it only by appending variants, with a new
//! `DISK_FORMAT_VERSION`.
//!
//! A marker is a record about one stored replica. It repeats the position before it, and has one entry.

use epochstore_index::{ArchiveStep, IndexUpdate, RetentionStep};
use epochstore_protocol::{
    CatalogVersion, CommitId, ConfigurationId, ContainerId, Epoch, Error, Generation, GroupConfiguration, GroupId,
    Result, ServerId, ServerInstance,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::MaintenanceCommand;
use crate::transfer::ImageChunk;

/// The count of records in a group's log, over all its configurations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition(pub u64);

impl LogPosition {
    pub fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// An earlier configuration, whose replicas keep their logs until the witnesses of a linked successor have the state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub configuration: ConfigurationId,
    pub servers: Vec<ServerId>,
    /// The position of the link. Its records beyond that were never committed, and others have replaced them.
    pub end: LogPosition,
}

/// The fields that all parts of a commit share.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CommitHeader {
    pub id: CommitId,
    pub completed_below: u32,
    /// Includes the leader's clock, so that applying the entry needs none.
    pub minimum_epoch: Epoch,
    pub fence_token: Option<u64>,
}

/// One group's share of a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LoggedPart {
    pub header: CommitHeader,
    pub update: IndexUpdate,
    /// Whether all receipts name the members of the last `Members` entry before this one. The leader evaluates that
    /// when it appends, so that incarnations need not be logged. A part that fails is logged nevertheless, because an
    /// earlier attempt may precede it in the log.
    pub are_receipts_valid: bool,
}

/// The catalog's knowledge of deleted containers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ContainerList {
    pub version: CatalogVersion,
    pub last_container: ContainerId,
    /// Ascending.
    pub existing: Vec<ContainerId>,
}

impl ContainerList {
    pub fn is_deleted(&self, container: ContainerId) -> bool {
        container <= self.last_container && self.existing.binary_search(&container).is_err()
    }
}

/// A request to change a group's state. It is validated when it is applied, and may then be refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// [`Entry::Commit`] up to format 4, which ignores `GroupIndex::find_array_conflicts`.
    LegacyCommit { part: LoggedPart, participants: Vec<GroupId> },
    /// The same for [`Entry::Prepare`].
    LegacyPrepare { part: LoggedPart, coordinator: GroupId },
    /// [`Entry::Resolve`] up to format 4. See `GroupIndex::set_legacy_replay`.
    LegacyResolve { id: CommitId, coordinator: GroupId, decision: Option<Epoch> },
    /// The coordinator refuses a commit for good, unless it has a result already.
    Abort { id: CommitId, error: Error },
    /// Every participant has applied these decisions.
    Forget(Vec<CommitId>),
    /// Later commits get a higher epoch.
    Close(Epoch),
    /// The instances whose receipts are valid from here on.
    Members(Vec<ServerInstance>),
    /// Raises the expiry fence, and drops the results below it that were recorded up to `position`.
    Expire { fence: Generation, position: LogPosition },
    /// Closes a container's horizon, adopts its pins, and does one bounded step of aggregation.
    Retain(RetentionStep),
    /// Drops the state of deleted containers.
    DropContainers(ContainerList),
    /// Relocations or swaps.
    Maintain(MaintenanceCommand),
    /// In a marker: this stored log is also the start of this configuration's log.
    Link(GroupConfiguration),
    /// In a marker: this stored log is a witness's, which lacks the state up to here.
    OmitState,
    /// Moves values to the index's archive.
    Archive(ArchiveStep),
    /// In a marker of a witness: the next chunk of the leader's image. The last one ends the witness.
    Backfill(ImageChunk),
    /// A single-group commit, or the coordinator's part and decision of a commit that all `participants` prepared.
    Commit { part: LoggedPart, participants: Vec<GroupId> },
    /// A participant's intent.
    Prepare { part: LoggedPart, coordinator: GroupId },
    /// Closes `epoch`, and makes the array handles stale that were validated below it.
    InvalidateHandles { container: ContainerId, epoch: Epoch },
    /// The coordinator's decision, at a participant. `None` is an abort.
    Resolve { id: CommitId, coordinator: GroupId, decision: Option<Epoch> },
    /// Raises the expiry fence of stripes and copies, but not that of commit ids.
    ExpireCopies(Generation),
    /// The first entry of a record: at most this many records before it were uncommitted when it was sent. Absent for 0.
    Uncommitted(u64),
    /// In a marker of a witness: its records continue any log of these, oldest first.
    Origins(Vec<Origin>),
    /// The first entry after a link of restarted replicas: records the restart gap up to this epoch.
    Restart(Epoch),
    /// In a marker of a witness: the next record begins with [`Entry::Restart`].
    AwaitRestart,
}

impl Entry {
    /// Returns the part of a commit or an intent of the current format.
    pub fn get_part(&self) -> Option<&LoggedPart> {
        match self {
            Self::Commit { part, .. } | Self::Prepare { part, .. } => Some(part),
            _ => None,
        }
    }
}

/// Decodes one value from the start of `bytes`, and returns it with the remaining bytes.
pub(crate) fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    postcard::take_from_bytes(bytes).map_err(|error| {
        Error::Malformed(format!("cannot decode {} from {} bytes: {error}", std::any::type_name::<T>(), bytes.len()))
    })
}

/// Returns a record's position and its encoded entries.
pub(crate) fn split_record(record: &[u8]) -> Result<(LogPosition, &[u8])> {
    decode_prefix(record)
}

/// Returns the position up to which `record` proves the log to be committed.
pub(crate) fn find_committed_position(record: &[u8]) -> Result<LogPosition> {
    let (position, entries) = split_record(record)?;
    // Any other first entry can be large, so only the variant's index is compared.
    let is_counted =
        entries.first() == postcard::to_slice(&Entry::Uncommitted(0), &mut [0; 2]).ok().and_then(|it| it.first());
    let uncommitted_count = match is_counted.then(|| decode_prefix(entries)).transpose()? {
        Some((Entry::Uncommitted(count), _)) => count,
        _ => 0,
    };
    Ok(LogPosition(position.0.saturating_sub(uncommitted_count).saturating_sub(1)))
}

/// Iterates over the entries of `record`, and ends after the first error.
pub(crate) fn iter_entries(record: &[u8]) -> impl Iterator<Item = Result<Entry>> {
    let mut remainder = Some(split_record(record).map(|(_, entries)| entries));
    std::iter::from_fn(move || {
        let entries = remainder.take().filter(|entries| !matches!(entries, Ok([])))?;
        Some(entries.and_then(decode_prefix).map(|(entry, rest)| {
            remainder = Some(Ok(rest));
            entry
        }))
    })
}
