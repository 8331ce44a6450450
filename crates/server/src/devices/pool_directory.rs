//! Chooses the device with the pool service's files.
//!
//! They are on one device, and are written to another from memory when that fails. A server that starts without their
//! device does so as with an empty disk: it registers by its address, and a voter is added again under a new id. If the
//! device then returns, the files with the newer pool map are the current ones, because every registration creates a map. A
//! server that could not register meanwhile has stored none, so a pool that lost its quorum gets its voters back.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

use epochstore_pool::{PoolNode, PoolNodeOptions};
use epochstore_protocol::describe_io_error;

use super::{Device, Devices, Failure};

/// The name of the pool directory while it is incomplete.
const TEMPORARY_EXTENSION: &str = "partial";
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns the index of the active device that has the current files, or that gets new ones.
pub(super) fn select_device(
    devices: &Devices,
    create_node_options: impl Fn(&Device) -> PoolNodeOptions,
) -> Result<usize, Failure> {
    let mut candidates = Vec::new();
    for (index, device) in devices.iter_open().enumerate() {
        let version = create_node_options(device).read_file_version().map_err(|error| device.attribute_error(error))?;
        if device.get_pool_directory().exists() {
            candidates.push((version, index, device));
        }
    }
    candidates.sort_by_key(|&(version, ..)| Reverse(version));
    let Some((&(version, index, current), others)) = candidates.split_first() else { return Ok(0) };
    // Superseded files would otherwise return as an old voter when the current device fails.
    for (.., device) in others.iter().filter(|_| version.is_some()) {
        remove_files(device)?;
    }
    if index < devices.active.len() {
        return Ok(index);
    }
    let destination = &devices.active[0];
    remove_files(destination)?;
    let path = destination.get_pool_directory();
    // The source was just read whole, so an error is the destination's.
    copy_directory(&current.get_pool_directory(), &path)
        .and_then(|()| File::open(&destination.directory)?.sync_all())
        .map_err(|error| destination.attribute_error(describe_io_error("create", &path, error)))?;
    remove_files(current)?;
    Ok(0)
}

impl Devices {
    /// Moves the files of `node`, which are on the active device `current_index`, whenever another device is more suitable.
    pub(crate) async fn move_pool_files(&self, node: &PoolNode, mut current_index: usize) -> Infallible {
        let mut conditions = self.selector.watch_conditions();
        loop {
            conditions.mark_unchanged();
            let index = self.selector.choose_log_index(current_index, current_index);
            if index == current_index {
                conditions.changed().await.expect("the selector has the sender");
                continue;
            }
            let device = &self.active[index];
            let result = tokio::select! {
                result = node.move_files(device.get_pool_directory(), device.target.get_directory_id()) => result,
                _ = conditions.wait_for(|_| !device.target.is_open()) => continue,
            };
            match result {
                Ok(()) => current_index = index,
                Err(error) => {
                    tracing::warn!(%error, "cannot move the pool service's files");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}

fn remove_files(device: &Device) -> Result<(), Failure> {
    let path = device.get_pool_directory();
    remove_directory(&path).map_err(|error| device.attribute_error(describe_io_error("delete", &path, error)))
}

/// Deletes `path`, if it exists, in one step.
fn remove_directory(path: &Path) -> io::Result<()> {
    let temporary_path = path.with_extension(TEMPORARY_EXTENSION);
    if temporary_path.try_exists()? {
        fs::remove_dir_all(&temporary_path)?;
    }
    if path.try_exists()? {
        fs::rename(path, &temporary_path)?;
        fs::remove_dir_all(&temporary_path)?;
    }
    Ok(())
}

/// Creates `destination` in one step.
fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    let temporary_path = destination.with_extension(TEMPORARY_EXTENSION);
    DirBuilder::new().mode(0o700).create(&temporary_path)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let copy_path = temporary_path.join(entry.file_name());
        fs::copy(entry.path(), &copy_path)?;
        File::open(copy_path)?.sync_all()?;
    }
    File::open(&temporary_path)?.sync_all()?;
    fs::rename(temporary_path, destination)
}
