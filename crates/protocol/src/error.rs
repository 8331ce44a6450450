//! The errors of every operation, classified by what the caller can do next.

use std::fmt::Display;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{CatalogVersion, Epoch, Generation, GroupId, MapVersion};

/// The end of the message of [`Error::from_discarded_history`].
const DISCARDED_HISTORY_TEXT: &str =
    "which this client has seen; if the pool was restored or formatted again, restart the client";

/// The result of an epochstore operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failed operation. Variants with a string carry a message that names the parameters and values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request is wrong, and nothing was changed. Correct it.
    #[error("invalid argument: {0}")]
    InvalidArgument(String),
    /// A container, array, snapshot or key does not exist.
    #[error("not found: {0}")]
    NotFound(String),
    /// The name is taken. Open the existing item or choose another name.
    #[error("already exists: {0}")]
    AlreadyExists(String),
    /// The credential is wrong, expired, revoked or insufficient.
    #[error("permission denied: {0}")]
    PermissionDenied(String),
    /// Nothing was written. Delete data, or extend the pool or the quota that the message names, then retry.
    #[error("no space: {0}; delete snapshots or arrays, or ask for more space")]
    NoSpace(String),
    /// The pool cannot serve the call now, and nothing was changed. Retry later. A client whose update gets no verdict
    /// returns [`Error::OutcomeUnknown`] instead.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// Too few fragments are readable. The data becomes readable again if the named servers return.
    #[error("data is unreadable: {0}")]
    DataUnreadable(String),
    /// The write was applied once or not at all. Read to find out, or repeat it.
    #[error("outcome unknown: {0}")]
    OutcomeUnknown(String),
    /// Aggregation or a restore has dropped versions that this epoch needs. Read a snapshot or the latest state.
    #[error(
        "epoch {epoch} is below horizon {horizon} and no snapshot pins it, or a restore discarded it; read a snapshot or the latest state"
    )]
    EpochReclaimed {
        /// The requested epoch.
        epoch: Epoch,
        /// The container's horizon.
        horizon: Epoch,
    },
    /// No server has issued an epoch this high.
    #[error("epoch {epoch} is in the future; the latest known epoch is {last_epoch}")]
    EpochInFuture {
        /// The requested epoch.
        epoch: Epoch,
        /// The highest epoch that was seen.
        last_epoch: Epoch,
    },
    /// A conditional write found another state, and nothing was changed. Read the key again.
    #[error("condition failed: {0}")]
    ConditionFailed(String),
    /// A newer writer has taken over the container, and nothing was changed. Stop writing.
    #[error("write with fence_token={token} is refused: the container's write fence is {fence}")]
    Fenced {
        /// The write's token.
        token: u64,
        /// The container's fence.
        fence: u64,
    },
    /// Bytes failed verification.
    #[error("corrupt data: {0}")]
    Corrupt(String),
    /// A frame or record cannot be decoded.
    #[error("malformed input: {0}")]
    Malformed(String),
    /// A local file or device failed.
    #[error("I/O error: {0}")]
    Io(String),

    // The client library handles the variants up to `Disconnected`, so applications do not see them.
    /// The request's map, or a receipt in it, is out of date. Fetch the map, then retry.
    #[error("the request is based on a pool map older than map_version={current}")]
    StaleMap {
        /// The server's version.
        current: MapVersion,
    },
    /// The server does not serve the group now. Retry.
    #[error("group {group} is not being served: {reason}")]
    GroupNotReady {
        /// The group.
        group: GroupId,
        /// What the group waits for.
        reason: String,
    },
    /// The commit's id is unknown and below the expiry fence, or one of its stripes is below the fence.
    #[error("an id in the request is below expiry_fence={fence}")]
    Expired {
        /// The group's fence.
        fence: Generation,
    },
    /// The cross-group commit was aborted for good. Repeat it with new commit and stripe ids.
    #[error("the cross-group commit was aborted")]
    Aborted,
    /// Check that the array still exists at `minimum_epoch` or later, then repeat the write with new ids.
    #[error("the array handle must be validated at or above epoch {minimum_epoch}")]
    StaleHandle {
        /// The highest epoch of a dropped tombstone.
        minimum_epoch: Epoch,
    },
    /// Split the query.
    #[error("the query result exceeds the entry limit")]
    ResultTooLarge,
    /// The holder does not have the fragment. Decode around it, or repeat the lookup.
    #[error("the holder does not have the fragment")]
    FragmentNotFound,
    /// The connection failed.
    #[error("connection to {address} failed: {reason}")]
    Disconnected {
        /// The peer.
        address: String,
        /// The cause.
        reason: String,
        /// Whether the peer may have received the request.
        was_sent: bool,
    },

    // Applications see this variant. It comes here because stored results encode a variant by its index.
    /// The peer runs a release with another wire format, and nothing was changed. Install one release on both.
    #[error("version mismatch: {0}; install the same release on all clients and servers")]
    VersionMismatch(String),

    // Applications do not see this variant.
    /// Like [`Error::NoSpace`], from a holder that is about to delete fragments. Retry.
    #[error("space is being reclaimed: {0}")]
    ReclaimingSpace(String),
}

impl Error {
    /// Returns a server's refusal of a client that has seen a `catalog_version` which the server's history lacks.
    pub fn from_discarded_history(catalog_version: CatalogVersion) -> Self {
        Self::Unavailable(format!("the server lacks catalog_version={catalog_version}, {DISCARDED_HISTORY_TEXT}"))
    }

    /// Returns whether this is [`Self::from_discarded_history`], or a timeout that quotes it as the last failure.
    pub fn is_history_refusal(&self) -> bool {
        self.to_string().contains(DISCARDED_HISTORY_TEXT)
    }

    /// Returns the error for a call that may already have changed something when this error ended it.
    pub fn mark_possibly_applied(self) -> Self {
        match self {
            Self::Unavailable(message) => Self::OutcomeUnknown(message),
            // A credential can be revoked, or expire, between two steps of a call.
            Self::Disconnected { .. } | Self::PermissionDenied(_) => Self::OutcomeUnknown(self.to_string()),
            other => other,
        }
    }
}

/// Returns the [`Error::Io`] for a failure to perform `action`, such as "read", on `path`.
pub fn describe_io_error(action: &str, path: &Path, error: impl Display) -> Error {
    Error::Io(format!("cannot {action} {}: {error}", path.display()))
}

/// Replaces each run of hexadecimal digits in `message` that is longer than a pool id, as a credential's secret is.
pub fn redact_secrets(message: &str) -> String {
    const DIGIT_COUNT_MAX: usize = 32;
    let is_separator = |character: char| !character.is_ascii_hexdigit();
    let redact_part = |part| match str::trim_end_matches(part, is_separator).len() {
        ..=DIGIT_COUNT_MAX => ["", part],
        digit_count => ["<redacted>", &part[digit_count..]],
    };
    message.split_inclusive(is_separator).flat_map(redact_part).collect()
}
