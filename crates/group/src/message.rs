//! Messages between hosts. Each may be lost, duplicated, delayed or reordered.

use std::ops::Range;

use bytes::Bytes;
use epochstore_protocol::{
    CommitId, CommitPart, ConfigurationId, ContainerId, Epoch, GroupConfiguration, GroupId, MapVersion, Result,
    UsageLevels,
};
use serde::{Deserialize, Serialize};

use crate::adoption::LogEnd;
use crate::entry::{CommitHeader, LogPosition};
use crate::state::StateFingerprint;
use crate::transfer::ImageChunk;

/// A message between the hosts of one group, or, for `Transaction`, between the leaders of two groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// Leader to backup. A log record follows this header. Answered by `Acknowledge` once it is durable.
    /// `committed_epoch` is the last epoch of the leader's committed state, in little-endian bytes for a fixed length.
    Append { configuration: ConfigurationId, committed_epoch: [u8; 8], has_witness: bool },
    /// Leader to backup. Answered by `Acknowledge` at once, so that a slow disk is not mistaken for a lost message.
    Probe { configuration: ConfigurationId, round: u64, committed_position: LogPosition },
    /// Backup to leader, only while the configuration is open on that backup.
    Acknowledge { configuration: ConfigurationId, progress: BackupProgress },
    /// The sender accepts no configuration below `minimum_open`, and knows of `map_version`.
    Sealed { minimum_open: ConfigurationId, map_version: MapVersion },
    /// New leader to a replica of the recorded configuration. Answered by `SealReply`.
    Seal { configuration: ConfigurationId, map_version: MapVersion },
    /// The final end of the sender's log, or `None` if it has no such replica.
    SealReply { configuration: ConfigurationId, end: Option<LogEnd> },
    /// New leader to the sealed replica that it adopts. Answered by `FetchReply`.
    Fetch { configuration: ConfigurationId, offset: u64 },
    /// A part of a sealed replica's image.
    FetchReply { configuration: ConfigurationId, chunk: ImageChunk },
    /// New leader to a new backup. Answered by `InstallReply`, and by another once the whole image is durable.
    Install { configuration: GroupConfiguration, chunk: ImageChunk },
    /// The progress of an install.
    InstallReply { configuration: ConfigurationId, received_bytes: u64, is_durable: bool },
    /// From a serving leader: `configuration` is recorded, and the logs below `first_retained` can be removed.
    Recorded { configuration: GroupConfiguration, first_retained: ConfigurationId },
    /// Two-phase commit.
    Transaction(TransactionEnvelope),
    /// New leader, whose own log ends at `position`, to another survivor. Seals all below `configuration`. Answered by
    /// `CompareReply`. With `is_restart`, a log from a disk can be linked too.
    Compare { configuration: ConfigurationId, predecessor: ConfigurationId, position: LogPosition, is_restart: bool },
    /// The end of the sender's log with its records after the leader's, or `None` if it cannot be linked.
    CompareReply { configuration: ConfigurationId, tail: Option<LogTail> },
    /// New leader to a survivor, instead of `Install`. Answered like that, or by `Sealed` if it cannot be linked.
    Link(LinkRequest),
    /// Serving leader to its witness. Answered by `BackfillReply`.
    Backfill { configuration: ConfigurationId, chunk: ImageChunk },
    /// The progress of a backfill.
    BackfillReply { configuration: ConfigurationId, received_bytes: u64 },
    /// The leader has ended this attempt without asking for its swap, so it will never be recorded.
    Abandoned(ConfigurationId),
}

impl PeerMessage {
    /// Returns whether the message proves that its sender receives this host's messages.
    pub fn is_reply(&self) -> bool {
        matches!(
            self,
            Self::Acknowledge { .. }
                | Self::SealReply { .. }
                | Self::FetchReply { .. }
                | Self::InstallReply { .. }
                | Self::CompareReply { .. }
        )
    }

    /// Decodes a message, and returns it with the bytes that follow it.
    pub fn decode(bytes: &Bytes) -> Result<(Self, Bytes)> {
        let (message, rest) = crate::entry::decode_prefix(bytes)?;
        Ok((message, bytes.slice_ref(rest)))
    }
}

/// The `received_bytes` of a replica that has the whole image.
pub(crate) const ALL_BYTES_RECEIVED: u64 = u64::MAX;

/// The last records of a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogTail {
    pub end: LogPosition,
    /// Consecutive, up to `end`.
    pub records: Vec<Bytes>,
}

/// Makes a replica's log of `predecessor`, continued by `tail`, the start of that of `configuration`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LinkRequest {
    pub configuration: GroupConfiguration,
    pub predecessor: ConfigurationId,
    pub tail: LogTail,
    pub has_witness: bool,
    /// Present if the logs come from disks, which another release or another history may have written.
    pub restarted_state: Option<StateFingerprint>,
}

/// What a backup has.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct BackupProgress {
    /// The highest probe round that it received.
    pub round: u64,
    /// Its log has no gap up to here.
    pub received: LogPosition,
    /// Its log is durable up to here.
    pub durable: LogPosition,
    /// The state of its host's resources.
    pub usage_levels: UsageLevels,
}

/// A two-phase commit message with its origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TransactionEnvelope {
    /// The sending group.
    pub source: GroupId,
    /// The receiver holds the message until it has this map.
    pub map_version: MapVersion,
    pub message: TransactionMessage,
}

/// Every message but `Prepare` and the inquiries states a fact of the sender's committed log, so it stays true however
/// late it arrives and whichever leader receives it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TransactionMessage {
    /// Coordinator to participant. Answered by `Vote`.
    Prepare(PrepareRequest),
    /// The participant's proposed epoch, or its refusal of that attempt.
    Vote { attempt: u64, id: CommitId, proposal: Result<Epoch> },
    /// Coordinator to participant. `None` is an abort. A commit is answered by `Resolved`.
    Resolve { id: CommitId, decision: Option<Epoch> },
    /// The participant has applied the commit.
    Resolved(CommitId),
    /// Participant to coordinator. Answered by `Resolve`, or by `Undecided` if the demand allows it.
    Inquire { id: CommitId, demand: Demand, round: InquiryRound },
    /// The commit will be aborted or get an epoch above `closed`. It was undecided when the inquiry of `round` arrived.
    Undecided { id: CommitId, closed: Epoch, round: InquiryRound },
    /// One of the sender's restart gaps. Answered by `GapOverlaps`.
    InquireGap(Range<Epoch>),
    /// The parts of the inquirer's `gap` that are in restart gaps of the sender too.
    GapOverlaps { gap: Range<Epoch>, overlaps: Vec<Range<Epoch>> },
}

/// A participant's part of one attempt of a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PrepareRequest {
    pub attempt: u64,
    pub header: CommitHeader,
    pub container: ContainerId,
    pub part: CommitPart,
    /// Whether the whole commit mostly punches keys.
    pub is_bulk_removal: bool,
}

/// Tells a participant which of its reads arrived before an inquiry was sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct InquiryRound {
    /// That of the sending leader.
    pub configuration: ConfigurationId,
    pub number: u64,
}

/// What a participant needs from the coordinator of an undecided commit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Demand {
    /// A reader needs the commit to fall above this epoch.
    Close(Epoch),
    /// The intent must end.
    Abort,
    /// `Abort` if the commit waits for its client, and `Close` while the servers work on it.
    AbortIfIdle(Epoch),
}

/// Returns the size of the whole image if the peer message `message` has a chunk of one.
pub fn find_image_bytes(message: &Bytes) -> Option<u64> {
    match PeerMessage::decode(message).ok()?.0 {
        PeerMessage::Install { chunk, .. }
        | PeerMessage::FetchReply { chunk, .. }
        | PeerMessage::Backfill { chunk, .. } => Some(chunk.total_bytes),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use epochstore_fuzzing::{CHANGED_ENCODING_MESSAGE, compute_encoding_digest};
    use epochstore_protocol::{DISK_FORMAT_VERSION, WIRE_FORMAT_VERSION};

    use super::*;
    use crate::entry::Entry;

    #[test]
    fn messages_keep_their_encoding_within_a_wire_format_version() {
        let digests = [
            compute_encoding_digest::<PeerMessage>(),
            compute_encoding_digest::<TransactionMessage>(),
            compute_encoding_digest::<Entry>(),
        ];
        let expected = [3905466599, 1688349099, 2665749719];
        assert_eq!((WIRE_FORMAT_VERSION, digests), (7, expected), "{CHANGED_ENCODING_MESSAGE}");
    }

    #[test]
    fn log_entries_keep_their_encoding_within_a_disk_format_version() {
        assert_eq!(
            (DISK_FORMAT_VERSION, compute_encoding_digest::<Entry>()),
            (7, 2665749719),
            "the encoding of a log entry has changed: raise DISK_FORMAT_VERSION unless it is unreleased, and add a fixture"
        );
    }
}
