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
            store_marker(node).await;
            std::future::pending().await
        };
        tokio::select! {
            () = store => {}
            _ = locations.changed() => {}
        }
    }
}

/// After a failure the directory has no marker, which proves nothing.
async fn store_marker(node: &Node) {
    let write = move |path: &Path| write_marker(path).inspect_err(|_| _ = remove_file(path));
    if let Err(error) = run_in_background(&node.directory.get_path().join(MARKER_FILE_NAME), write).await {
        tracing::warn!(%error, "cannot store the run marker");
    }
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
