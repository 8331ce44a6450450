//! Applies other hosts' renames of directories to the kernel's cache, from which it answers `..` and `getcwd`.
//!
//! The kernel moves a cached directory when a lookup finds it elsewhere, so a thread of the mount looks up the new path.

use std::convert::Infallible;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochstore_client::Epoch;
use epochstore_files::FileError;
use fuser::{Errno, FileAttr, INodeNo};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::inode::Inode;
use crate::own_lookups::reload_size;
use crate::state::{MountState, report_error};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The lookup can need a directory's lock, which the caller that waits for it may hold.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
const ENTRY_BATCH_COUNT_MAX: usize = 4096;
const MOVE_CONCURRENCY_MAX: usize = 16;

impl MountState {
    /// Costs one request per `POLL_INTERVAL` while the kernel has a subdirectory and no directory is renamed.
    pub(crate) async fn follow_directory_moves(&self) -> Infallible {
        let mut applied_versions = Vec::new();
        loop {
            sleep(POLL_INTERVAL).await;
            if self.has_subdirectories()
                && let Ok(versions) = self.file_system.read_move_versions().await
                && self.detect_moves(&applied_versions, &versions).await.is_ok()
            {
                applied_versions = versions;
                self.apply_moves().await;
            }
        }
    }

    /// Marks the directories that have a new move version, and are no longer at their location.
    async fn detect_moves(&self, old_versions: &[Option<Epoch>], versions: &[Option<Epoch>]) -> Result<(), FileError> {
        if versions == old_versions {
            return Ok(());
        }
        // A running lookup may still record a location from before `versions`.
        self.lookup_history.wait_for_running_lookups().await;
        let is_changed = |index| versions.get(index) != old_versions.get(index);
        let mut directories = self.list_subdirectories();
        directories.retain(|inode| is_changed(inode.node.get_move_index()));
        for batch in directories.chunks(ENTRY_BATCH_COUNT_MAX) {
            let locations = Vec::from_iter(batch.iter().map(|inode| inode.location.lock().clone()));
            let names = Vec::from_iter(locations.iter().map(|location| (location.parent, location.name.as_bytes())));
            for (inode, node) in batch.iter().zip(self.file_system.look_up_entries(&names).await?) {
                inode.location.lock().has_unconfirmed_move |= node != Some(inode.node);
            }
        }
        Ok(())
    }

    async fn apply_moves(&self) {
        let mut directories = self.list_subdirectories();
        directories.retain(|inode| inode.location.lock().has_unconfirmed_move);
        let moves = Vec::from_iter(directories.iter().map(|inode| self.apply_move(inode)));
        stream::iter(moves).buffer_unordered(MOVE_CONCURRENCY_MAX).collect::<()>().await;
    }

    /// After a failure the move stays unconfirmed, so the next poll repeats this.
    async fn apply_move(&self, inode: &Inode) {
        let location = inode.location.lock().clone();
        let names = match self.file_system.find_directory_path(inode.node).await {
            Ok(Some(names)) => names,
            // It has been removed, or a further rename has changed the move version.
            Ok(None) | Err(FileError::Removed(_)) => return inode.confirm_location(&location),
            Err(_) => return,
        };
        let path = self.mount_directory.join(PathBuf::from_iter(names.iter().map(|name| OsStr::from_bytes(name))));
        // The first lookup records the location that the second confirms.
        reload_size(Some(path.clone()), inode.get_number()).await;
        self.confirm_path(inode, &path).await;
    }

    /// Returns the attributes of a directory once the kernel has it below its current parent. The kernel requests them
    /// before each step from that directory, so `..` is right, or the call fails with `ESTALE`.
    pub(crate) async fn read_attributes_after_move(&self, inode: &Inode, id: INodeNo) -> Result<FileAttr, Errno> {
        let mut deadline = None;
        loop {
            let parent = match self.file_system.read_parent(inode.node).await {
                Err(FileError::Removed(_)) => return self.get_removed_directory_attributes(inode).ok_or(Errno::ESTALE),
                result => result.map_err(report_error)?,
            };
            if !inode.location.lock().record_parent(parent, id) {
                return self.get_cached_attributes(inode).await;
            }
            // After `ESTALE` the kernel releases the caller's locks, and repeats the call once.
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + CONFIRMATION_TIMEOUT);
            if Instant::now() >= deadline || timeout_at(deadline, self.apply_move(inode)).await.is_err() {
                return Err(Errno::ESTALE);
            }
        }
    }

    /// Returns the last attributes of a directory that this mount has removed. Its `..` stays usable.
    fn get_removed_directory_attributes(&self, inode: &Inode) -> Option<FileAttr> {
        let is_removed = inode.location.lock().is_removed;
        let observed = inode.observed_node.lock().clone().filter(|_| is_removed)?;
        Some(FileAttr { nlink: 0, ..self.record_observation(inode, observed) })
    }

    /// Precedes the next lookup of a thread that has found a moved directory. If that was in a rename, the kernel has
    /// failed to move it, and this is the call's only repetition.
    pub(crate) async fn confirm_found_move(&self, inode: &Inode) {
        if let Some(path) = self.build_path(inode) {
            let _ = timeout(CONFIRMATION_TIMEOUT, self.confirm_path(inode, &path)).await;
        }
    }

    /// Moves all of the kernel's inodes of a directory below the parent of `path`.
    async fn confirm_path(&self, inode: &Inode, path: &Path) {
        let location = inode.location.lock().clone();
        let mut is_confirmed = reload_size(Some(path.into()), inode.get_number()).await.is_some();
        if let (Some(current_id), Some(parent_path), true) = (location.replacement_id, path.parent(), is_confirmed) {
            // A process may still use a former id as its working directory.
            for id in self.list_ids(inode).into_iter().filter(|&id| id != current_id) {
                is_confirmed &= self.reload_size_through_alias(inode, parent_path, id).await.is_some();
            }
        }
        if is_confirmed {
            inode.confirm_location(&location);
        }
    }
}
