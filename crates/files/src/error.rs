//! The errors of file operations.

use std::ffi::c_int;

use epochstore_client::Error;

/// The result of a file operation.
pub type Result<T, E = FileError> = std::result::Result<T, E>;

/// A failed file operation. Each string describes the file or directory concerned.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    /// The name does not exist.
    #[error("{0} does not exist")]
    NotFound(String),
    /// The name exists.
    #[error("{0} already exists")]
    AlreadyExists(String),
    /// The operation needs a directory.
    #[error("{0} is not a directory")]
    NotDirectory(String),
    /// The operation does not apply to a directory.
    #[error("{0} is a directory")]
    IsDirectory(String),
    /// The operation would have to follow a symbolic link.
    #[error("{0} is a symbolic link, which only a mount follows")]
    IsSymbolicLink(String),
    /// The directory has entries.
    #[error("directory {0} is not empty")]
    NotEmpty(String),
    /// A name exceeds [`NAME_BYTES_MAX`](crate::NAME_BYTES_MAX).
    #[error("name {0} is longer than 255 bytes")]
    NameTooLong(String),
    /// The file system is a snapshot, or the credential permits only reads.
    #[error("{0} is read-only")]
    ReadOnly(String),
    /// An open file or a directory has been removed or replaced.
    #[error("{0} has been removed")]
    Removed(String),
    /// The pool refused or failed the operation, or an argument is wrong.
    #[error(transparent)]
    Store(#[from] Error),
}

impl From<epochstore_protocol::Error> for FileError {
    fn from(error: epochstore_protocol::Error) -> Self {
        Error::from(error).into()
    }
}

impl FileError {
    /// Returns the POSIX error number.
    pub fn get_errno(&self) -> c_int {
        match self {
            Self::NotFound(_) | Self::Store(Error::NotFound(_)) => libc::ENOENT,
            Self::AlreadyExists(_) => libc::EEXIST,
            Self::NotDirectory(_) => libc::ENOTDIR,
            Self::IsDirectory(_) => libc::EISDIR,
            Self::IsSymbolicLink(_) => libc::ELOOP,
            Self::NotEmpty(_) => libc::ENOTEMPTY,
            Self::NameTooLong(_) => libc::ENAMETOOLONG,
            Self::ReadOnly(_) => libc::EROFS,
            Self::Removed(_) | Self::Store(Error::EpochReclaimed { .. }) => libc::ESTALE,
            Self::Store(Error::InvalidArgument(_)) => libc::EINVAL,
            Self::Store(Error::PermissionDenied(_)) => libc::EACCES,
            Self::Store(Error::NoSpace(_)) => libc::ENOSPC,
            Self::Store(_) => libc::EIO,
        }
    }
}

pub(crate) fn reject_argument(message: String) -> FileError {
    Error::InvalidArgument(message).into()
}

pub(crate) fn quote_name(name: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(name))
}
