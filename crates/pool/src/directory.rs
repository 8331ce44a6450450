//! The directory of a node's files, which moves to another device when its own fails.
//!
//! A write that fails with its device, or hangs, is not reported to its caller. It is repeated in the next directory.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use epochstore_protocol::{Error, Result};
use tokio::sync::watch;

use crate::files::{
    PROBE_FILE_NAME, convert_io_error, encode_file, get_spare_path, is_out_of_space, probe_directory, read_records,
    remove_file, replace_file, run_in_background, sync_parent,
};

const MOVE_COUNT_FILE_NAME: &str = "move-count";
/// The files of a node, each of which can have a spare. Other entries are never read, copied or deleted. `identity` is
/// last, because a start prefers a directory that has it. Only disk format 5 wrote and read `run-marker`.
const FILE_NAMES: &[&str] =
    &["raft-log", "disk-probe", PROBE_FILE_NAME, MOVE_COUNT_FILE_NAME, "run-marker", "clean-stop", "identity"];

#[derive(Clone)]
pub(crate) struct DirectoryLocation {
    pub path: PathBuf,
    /// See [`PoolNodeOptions::directory_id`](crate::PoolNodeOptions::directory_id).
    pub directory_id: u64,
}

#[derive(Clone)]
pub(crate) struct NodeDirectory {
    pub location: watch::Sender<DirectoryLocation>,
    /// Each directory stores it, which tells the current files from those that a move has left behind with the same map.
    last_move_count: Arc<AtomicU64>,
    /// The directories whose device has failed.
    failures: watch::Sender<BTreeMap<PathBuf, Error>>,
}

impl NodeDirectory {
    pub fn open(path: &Path, directory_id: u64) -> Result<Self> {
        create_directory(path).map_err(|error| convert_io_error(path, error))?;
        let location = DirectoryLocation { path: path.to_owned(), directory_id };
        let last_move_count = Arc::new(read_move_count(path)?.into());
        Ok(Self { location: watch::Sender::new(location), last_move_count, failures: watch::Sender::default() })
    }

    pub fn get_path(&self) -> PathBuf {
        self.location.borrow().path.clone()
    }

    /// Call it after a write in `path` has failed. Returns whether the device is the cause, and reports that. It blocks.
    pub fn detect_device_failure(&self, path: &Path) -> bool {
        let Err(error) = probe_directory(path) else { return false };
        self.failures.send_modify(|failures| _ = failures.insert(path.to_owned(), error));
        true
    }

    pub async fn wait_for_device_failure(&self, path: &Path) -> Error {
        let mut receiver = self.failures.subscribe();
        let failures = receiver.wait_for(|failures| failures.contains_key(path)).await;
        failures.expect("the sender is a field of self")[path].clone()
    }

    /// Durably replaces the file `name` with the result of `encode_contents` for the directory's id.
    pub async fn replace_file(&self, name: &'static str, encode_contents: impl Fn(u64) -> Vec<u8>) -> Result<()> {
        debug_assert!(FILE_NAMES.contains(&name), "FILE_NAMES lacks {name}");
        let mut locations = self.location.subscribe();
        loop {
            let DirectoryLocation { path, directory_id } = locations.borrow_and_update().clone();
            let (directory, contents, file_path) = (self.clone(), encode_contents(directory_id), path.join(name));
            let write = run_in_background(&file_path, move |file_path| match replace_file(file_path, &contents, 0) {
                Err(_) if directory.detect_device_failure(&path) => Ok(None),
                result => result.map(Some),
            });
            tokio::select! {
                biased;
                _ = locations.changed() => {}
                result @ (Ok(Some(_)) | Err(_)) = write => return result.map(drop),
            }
        }
    }

    /// Continues in an emptied `path` that has the `files`, given by name. A voter's log follows by itself. Returns
    /// false, and stays in the current directory, unless `are_files_current` once they are durable.
    ///
    /// A call has no effect if a later one has started, because its caller has given up on a hung device.
    pub async fn move_files(
        &self,
        path: &Path,
        directory_id: u64,
        files: Vec<(&'static str, Vec<u8>)>,
        are_files_current: impl FnOnce() -> bool,
    ) -> Result<bool> {
        let (directory, move_count) = (self.clone(), self.last_move_count.fetch_add(1, Ordering::Relaxed) + 1);
        let write_files = move |path: &Path| {
            remove_node_files(path)?;
            create_directory(path)?;
            sync_parent(path)?;
            replace_file(&path.join(MOVE_COUNT_FILE_NAME), &encode_file(&move_count), 0)?;
            files.iter().try_for_each(|(name, contents)| replace_file(&path.join(name), contents, 0).map(drop))
        };
        let detect_failure =
            move |path: &Path, error: &io::Error| !is_out_of_space(error) && directory.detect_device_failure(path);
        run_in_background(path, move |path| write_files(path).inspect_err(|error| _ = detect_failure(path, error)))
            .await?;
        if !are_files_current() {
            return Ok(false);
        }
        if self.last_move_count.load(Ordering::Relaxed) == move_count {
            self.location.send_replace(DirectoryLocation { path: path.to_owned(), directory_id });
        }
        Ok(true)
    }
}

pub(crate) fn read_move_count(path: &Path) -> Result<u64> {
    Ok(read_records(&path.join(MOVE_COUNT_FILE_NAME))?.pop().unwrap_or(0))
}

fn create_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Returns the paths of all files that a node can have in `directory`.
pub(crate) fn iter_file_paths(directory: &Path) -> impl Iterator<Item = PathBuf> {
    FILE_NAMES.iter().map(|name| directory.join(name)).flat_map(|path| [get_spare_path(&path), path])
}

/// Returns whether `directory` has a file of a pool node, other than a spare.
pub fn has_node_files(directory: &Path) -> bool {
    FILE_NAMES.iter().any(|name| directory.join(name).exists())
}

/// Returns an entry of `directory` that no pool node has created, or `directory` itself if it is a file.
pub fn find_foreign_entry(directory: &Path) -> Option<PathBuf> {
    if directory.is_file() {
        return Some(directory.to_owned());
    }
    let mut paths = fs::read_dir(directory).ok()?.map_while(Result::ok).map(|entry| entry.path());
    paths.find(|path| iter_file_paths(directory).all(|known_path| known_path != *path))
}

/// Deletes a pool node's files in `directory`, and then the directory if it exists and has no other entry.
pub fn remove_node_files(directory: &Path) -> io::Result<()> {
    iter_file_paths(directory).try_for_each(|path| remove_file(&path))?;
    // A directory without a node's files has no effect.
    let _ = fs::remove_dir(directory);
    Ok(())
}

/// Durably replaces a pool node's files in `destination` with those in `source`.
pub fn copy_node_files(source: &Path, destination: &Path) -> io::Result<()> {
    remove_node_files(destination)?;
    create_directory(destination)?;
    sync_parent(destination)?;
    FILE_NAMES.iter().try_for_each(|name| match fs::read(source.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        contents => replace_file(&destination.join(name), &contents?, 0).map(drop),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn foreign_entries_are_neither_copied_nor_deleted() {
        let root = tempfile::tempdir().unwrap();
        let [source, destination] = ["source", "destination"].map(|name| root.path().join(name));
        create_directory(&source).unwrap();
        replace_file(&source.join("identity"), b"contents", 0).unwrap();
        assert_eq!(find_foreign_entry(&source), None);
        fs::write(source.join("pool.toml"), "key").unwrap();
        copy_node_files(&source, &destination).unwrap();
        assert_eq!(fs::read(destination.join("identity")).unwrap(), b"contents");
        [&source, &destination].into_iter().for_each(|directory| remove_node_files(directory).unwrap());
        assert_eq!(find_foreign_entry(&source), Some(source.join("pool.toml")));
        assert!(!has_node_files(&source) && !destination.exists());
    }
}
