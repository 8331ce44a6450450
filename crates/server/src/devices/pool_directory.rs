//! Chooses the device with the pool service's files.
//!
//! They are on one device, and are written to another from memory when that fails. A server that starts without their
//! device does so as with an empty disk: it registers by its address, and a voter is added again under a new id. If the
//! device then returns, the files with the newer pool map are the current ones, because every registration creates a map. A
//! server that could not register meanwhile has stored none, so a pool that lost its quorum gets its voters back.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::time::Duration;

use epochstore_pool::{PoolNode, PoolNodeOptions, copy_node_files, has_node_files, remove_node_files};
use epochstore_protocol::describe_io_error;

use super::{Device, Devices, Failure};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns the index of the verified active device that has the current files, or that gets new ones.
pub(super) fn select_device(
    devices: &Devices,
    create_node_options: impl Fn(&Device) -> PoolNodeOptions,
) -> Result<usize, Failure> {
    let is_verified = |device: &Device| !device.target.is_read_only();
    let default_index = devices.active.iter().position(is_verified).expect("a start needs a verified active device");
    let mut candidates = Vec::new();
    for (index, device) in devices.iter_open().enumerate() {
        let version = create_node_options(device).read_file_version().map_err(|error| device.attribute_error(error))?;
        // Files with a map are this server's, on whichever device they are.
        if version.is_some() || is_verified(device) && has_node_files(&device.get_pool_directory()) {
            candidates.push((version, index, device));
        }
    }
    candidates.sort_by_key(|&(version, ..)| Reverse(version));
    let Some((&(version, index, current), others)) = candidates.split_first() else { return Ok(default_index) };
    // Superseded files would otherwise return as an old voter when the current device fails.
    for (.., device) in others.iter().filter(|_| version.is_some()) {
        remove_files(device)?;
    }
    if index < devices.active.len() && is_verified(current) {
        return Ok(index);
    }
    let destination = &devices.active[default_index];
    let path = destination.get_pool_directory();
    // The source was just read whole, so an error is the destination's.
    copy_node_files(&current.get_pool_directory(), &path)
        .map_err(|error| destination.attribute_error(describe_io_error("create", &path, error)))?;
    remove_files(current)?;
    Ok(default_index)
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
    remove_node_files(&path).map_err(|error| device.attribute_error(describe_io_error("delete", &path, error)))
}
