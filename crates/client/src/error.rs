//! The errors that applications see, classified by what they can do next.

use std::fmt;

use epochstore_protocol::{Epoch, Error as ProtocolError};
use serde::{Deserialize, Serialize};

/// The result of an epochstore operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failed operation. A string is a message for people, which names the parameters and values. Its wording can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Error {
    /// The request is wrong, and nothing was changed. Correct it.
    InvalidArgument(String),
    /// A container, array, snapshot or key does not exist.
    NotFound(String),
    /// The name is taken. Open the existing item or choose another name.
    AlreadyExists(String),
    /// The credential is wrong, expired, revoked or insufficient.
    PermissionDenied(String),
    /// Nothing was written. Delete data or extend the pool, then retry.
    NoSpace(String),
    /// The pool cannot serve the call now, and nothing was changed. Retry later. A client whose update gets no verdict
    /// returns [`Error::OutcomeUnknown`] instead.
    Unavailable(String),
    /// Too few fragments are readable. The data becomes readable again if the named servers return.
    DataUnreadable(String),
    /// The write was applied once or not at all. Read to find out, or repeat it.
    OutcomeUnknown(String),
    /// Aggregation has dropped versions that this epoch needs. Read a snapshot or the latest state.
    EpochReclaimed {
        /// The requested epoch.
        epoch: Epoch,
        /// The container's horizon.
        horizon: Epoch,
    },
    /// No server has issued an epoch this high.
    EpochInFuture {
        /// The requested epoch.
        epoch: Epoch,
        /// The highest epoch that was seen.
        last_epoch: Epoch,
    },
    /// A conditional write found another state, and nothing was changed. Read the key again.
    ConditionFailed(String),
    /// A newer writer has taken over the container, and nothing was changed. Stop writing.
    Fenced {
        /// The write's token.
        token: u64,
        /// The container's fence.
        fence: u64,
    },
    /// Bytes failed verification.
    Corrupt(String),
    /// A frame or record cannot be decoded.
    Malformed(String),
    /// A local file or device failed.
    Io(String),
    /// The peer runs a release with another wire format, and nothing was changed. Install one release on both.
    VersionMismatch(String),
    /// A reply that the library should have handled itself. This is a bug in epochstore.
    Internal(ProtocolError),
}

/// Converts between the variants that both enums have.
macro_rules! implement_conversions {
    ($($variant:ident $fields:tt),*) => {
        impl From<ProtocolError> for Error {
            fn from(error: ProtocolError) -> Self {
                match error {
                    $(ProtocolError::$variant $fields => Self::$variant $fields,)*
                    ProtocolError::Disconnected { .. } => Self::Unavailable(error.to_string()),
                    other => Self::Internal(other),
                }
            }
        }

        impl From<Error> for ProtocolError {
            fn from(error: Error) -> Self {
                match error {
                    $(Error::$variant $fields => Self::$variant $fields,)*
                    Error::Internal(error) => error,
                }
            }
        }
    };
}

implement_conversions!(
    InvalidArgument(message),
    NotFound(message),
    AlreadyExists(message),
    PermissionDenied(message),
    NoSpace(message),
    Unavailable(message),
    DataUnreadable(message),
    OutcomeUnknown(message),
    ConditionFailed(message),
    Corrupt(message),
    Malformed(message),
    Io(message),
    VersionMismatch(message),
    EpochReclaimed { epoch, horizon },
    EpochInFuture { epoch, last_epoch },
    Fenced { token, fence }
);

impl Error {
    /// Returns the error for a call that may already have changed something when this error ended it.
    pub fn mark_possibly_applied(self) -> Self {
        ProtocolError::from(self).mark_possibly_applied().into()
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        ProtocolError::from(self.clone()).fmt(formatter)
    }
}

impl std::error::Error for Error {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conversion_keeps_public_errors_and_wraps_those_of_the_protocol() {
        let fenced = ProtocolError::Fenced { token: 1, fence: 2 };
        assert_eq!(Error::from(fenced.clone()), Error::Fenced { token: 1, fence: 2 });
        assert_eq!(Error::from(fenced.clone()).to_string(), fenced.to_string());
        assert_eq!(Error::from(ProtocolError::Aborted), Error::Internal(ProtocolError::Aborted));
        let disconnected =
            ProtocolError::Disconnected { address: "a:1".into(), reason: "reset".into(), was_sent: true };
        let expected = Error::OutcomeUnknown("connection to a:1 failed: reset".into());
        assert_eq!(Error::from(disconnected).mark_possibly_applied(), expected);
    }
}
