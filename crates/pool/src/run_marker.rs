//! Tells a start whether the node's files are a copy.
//!
//! The contents of a restored backup equal those after a plain restart. So each process creates a new marker file that
//! contains its own creation time, which no copy of a file retains. A copy of a whole block device is not detected.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use epochstore_protocol::Result;
use serde::{Deserialize, Serialize};

use crate::files::{encode_file, get_spare_path, read_records, remove_file, run_in_background, sync_parent};
use crate::node::Node;

pub(crate) const MARKER_FILE_NAME: &str = "run-marker";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What the marker proves about a node's files at the start of a process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FileProvenance {
    #[default]
    Unknown,
    Copied,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum FileIdentity {
    CreationTime(Duration),
    /// For a file system without creation times.
    Inode(u64),
}

impl From<Metadata> for FileIdentity {
    fn from(metadata: Metadata) -> Self {
        let creation_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        creation_time.map_or(Self::Inode(metadata.ino()), Self::CreationTime)
    }
}

#[derive(Serialize, Deserialize)]
struct RunMarker {
    file: FileIdentity,
}

pub(crate) fn read_provenance(directory: &Path) -> FileProvenance {
    let path = directory.join(MARKER_FILE_NAME);
    let marker = read_records::<RunMarker>(&path).unwrap_or_default().pop();
    match marker.zip(fs::metadata(&path).ok().map(FileIdentity::from)) {
        Some((marker, file)) if marker.file != file => FileProvenance::Copied,
        _ => FileProvenance::Unknown,
    }
}

/// Writes the marker of a registered process, again after each move of its files. Never returns.
pub(crate) async fn maintain_marker(node: &Node) -> Result<()> {
    let mut locations = node.directory.location.subscribe();
    loop {
        let store = async {
            store_marker(&node.directory.get_path()).await;
            std::future::pending().await
        };
        tokio::select! {
            () = store => {}
            _ = locations.changed() => {}
        }
    }
}

/// Repeats a failed write until it succeeds, because a server also starts on a full file system.
async fn store_marker(directory: &Path) {
    let mut has_failed = false;
    while let Err(error) = run_in_background(directory, replace_marker).await {
        if !std::mem::replace(&mut has_failed, true) {
            tracing::warn!(%error, "cannot store the run marker");
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// A failure keeps an original marker, which still reveals a later copy. It removes a copied one, which would make the
/// next start report another restore.
fn replace_marker(directory: &Path) -> io::Result<()> {
    let path = directory.join(MARKER_FILE_NAME);
    write_marker(&path).inspect_err(|_| {
        if read_provenance(directory) == FileProvenance::Copied {
            _ = remove_file(&path);
        }
    })
}

/// The file is always a new one, so that an earlier marker that is restored in place does not match it.
fn write_marker(path: &Path) -> io::Result<()> {
    let new_path = get_spare_path(path);
    remove_file(&new_path)?;
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&new_path)?;
    file.write_all(&encode_file(&RunMarker { file: file.metadata()?.into() }))?;
    file.sync_all()?;
    fs::rename(&new_path, path)?;
    sync_parent(path)
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_failed_write_keeps_only_an_original_marker_and_is_repeated() {
        for is_copied in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join(MARKER_FILE_NAME);
            write_marker(&path).unwrap();
            if is_copied {
                fs::write(&path, encode_file(&RunMarker { file: FileIdentity::Inode(0) })).unwrap();
            }
            // A directory at the spare path fails every write.
            fs::create_dir(get_spare_path(&path)).unwrap();
            let mut store = std::pin::pin!(store_marker(directory.path()));
            assert!(timeout(RETRY_INTERVAL * 5 / 2, &mut store).await.is_err());
            assert_eq!(path.exists(), !is_copied);
            fs::remove_dir(get_spare_path(&path)).unwrap();
            store.await;
            assert!(path.exists());
            assert_eq!(read_provenance(directory.path()), FileProvenance::Unknown);
        }
    }
}
