//! The text by which other programs recognize a mount in `/proc/self/mountinfo`.

use std::fmt;
use std::str::FromStr;

use epochstore_client::{Epoch, Pool};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use crate::error::reject_argument;
use crate::{BufferLimits, FileError, FileSystem, Result};

/// Includes every character that `mountinfo` would escape.
const ESCAPED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

/// The source of a mount: `POOL_ID/CONTAINER` or `POOL_ID/CONTAINER@SNAPSHOT:EPOCH`, with percent-encoded names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MountSource {
    pool_id: String,
    container: String,
    snapshot: Option<String>,
    /// Distinguishes the snapshots that have had the same name.
    snapshot_epoch: Option<Epoch>,
}

impl MountSource {
    /// Describes `file_system`, which was opened with the name `snapshot`.
    pub fn new(file_system: &FileSystem, snapshot: Option<&str>) -> Self {
        let (container, snapshot_epoch) = (file_system.get_container(), file_system.get_snapshot_epoch());
        let pool_id = container.get_pool().get_id().to_string();
        Self { pool_id, container: container.get_name().into(), snapshot: snapshot.map(Into::into), snapshot_epoch }
    }

    /// Opens the tree that the mount serves. Fails if it is not in `pool`, or if its snapshot has been replaced.
    pub async fn open_file_system(&self, pool: &Pool, limits: BufferLimits) -> Result<FileSystem> {
        if pool.get_id().to_string() != self.pool_id {
            return Err(reject_argument(format!("mount {self} does not belong to pool {}", pool.get_id())));
        }
        let container = pool.open_container(&self.container).await?;
        let file_system = FileSystem::open(container, self.snapshot.as_deref(), limits).await?;
        if self.snapshot_epoch.is_some() && file_system.get_snapshot_epoch() != self.snapshot_epoch {
            return Err(reject_argument(format!("the snapshot of mount {self} was deleted, and its name was reused")));
        }
        Ok(file_system)
    }
}

impl fmt::Display for MountSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.pool_id, utf8_percent_encode(&self.container, ESCAPED_CHARACTERS))?;
        self.snapshot
            .iter()
            .try_for_each(|name| write!(formatter, "@{}", utf8_percent_encode(name, ESCAPED_CHARACTERS)))?;
        self.snapshot_epoch.iter().try_for_each(|epoch| write!(formatter, ":{}", epoch.0))
    }
}

impl FromStr for MountSource {
    type Err = FileError;

    fn from_str(text: &str) -> Result<Self> {
        let reject = || reject_argument(format!("mount source {text:?} is not POOL_ID/CONTAINER[@SNAPSHOT:EPOCH]"));
        let decode_name = |name| percent_decode_str(name).decode_utf8().map(String::from).map_err(|_| reject());
        let (pool_id, names) = text.split_once('/').ok_or_else(reject)?;
        let (names, epoch) = names.split_once(':').map_or((names, None), |(left, right)| (left, Some(right)));
        let (container, snapshot) = names.split_once('@').map_or((names, None), |(left, right)| (left, Some(right)));
        Ok(Self {
            pool_id: pool_id.into(),
            container: decode_name(container)?,
            snapshot: snapshot.map(decode_name).transpose()?,
            snapshot_epoch: epoch.map(|epoch| epoch.parse().map(Epoch).map_err(|_| reject())).transpose()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_with_separators_survive_formatting() {
        let source = MountSource {
            pool_id: "7".into(),
            container: "a/b @c".into(),
            snapshot: Some("step-1%".into()),
            snapshot_epoch: Some(Epoch(9)),
        };
        assert_eq!(source.to_string(), "7/a%2Fb%20%40c@step-1%25:9");
        assert_eq!(source.to_string().parse(), Ok(source));
    }
}
