//! Makes the kernel's size of a file current, without relying on a reply that the kernel may ignore.
//!
//! A notification raises that size. Nothing but a reply lowers it, so a thread of the mount calls `statx` on the file
//! until the kernel's cached size shows that one was applied.

use std::time::Duration;

use fuser::Errno;
use fuser::asynchronous::{RequestContext, Result};
use tokio::time::timeout;

use crate::caller::find_descriptor_path;
use crate::inode::Inode;
use crate::own_lookups::reload_size;
use crate::state::{MountState, print_error};

/// Only a concurrent notification, write or change of the size makes an attempt fail.
const ATTEMPT_COUNT_MAX: usize = 32;
/// The lookup of a path can wait for a call that waits for the caller's lock of the inode.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(30);

impl MountState {
    /// Gives the kernel the size of the latest attributes, or a later one. `excludes_writes` returns whether no write of
    /// this host can be in progress.
    pub(crate) async fn synchronize_size(
        &self,
        context: &RequestContext,
        inode: &Inode,
        excludes_writes: impl Fn() -> bool,
    ) -> Result<()> {
        let Some(notifier) = &inode.notifier else { return Ok(()) };
        let initial_size = inode.kernel_size.lock().get_latest();
        let _guard = inode.size_reload_lock.lock().await;
        for attempt_index in 0.. {
            let Some(version) = inode.kernel_size.lock().begin_reload() else { break };
            // After this notification the kernel applies no reply with an earlier size.
            notifier.invalidate_attributes(inode.get_number()).await;
            let descriptor_path = find_descriptor_path(context).await;
            let reload = async {
                let number = inode.get_number();
                if let Some(size) = reload_size(descriptor_path, number).await {
                    return Some(size);
                }
                match reload_size(self.build_path(inode), number).await {
                    // With a replacement id, the path leads to another of the kernel's inodes.
                    Some(size) if inode.location.lock().replacement_id.is_none() => Some(size),
                    _ => self.reload_size_through_alias(inode, &self.mount_directory, number).await,
                }
            };
            let size = timeout(RELOAD_TIMEOUT, reload).await.ok().flatten();
            let Some(size) = size.filter(|_| attempt_index < ATTEMPT_COUNT_MAX) else {
                if !inode.kernel_size.lock().may_be_above() {
                    break;
                }
                print_error(format_args!(
                    "inode {} has been shortened, and the kernel's size of it cannot be updated; open the file again",
                    inode.get_number().0
                ));
                return Err(Errno::ESTALE);
            };
            if excludes_writes() {
                inode.kernel_size.lock().finish_reload(version, size);
            }
            if size == initial_size || size <= inode.kernel_size.lock().get_latest() {
                break;
            }
        }
        inode.store_size(excludes_writes).await;
        Ok(())
    }

    /// Raises the kernel's size if it may be below the `end` of a read. AIO reads end there without a request.
    pub(crate) async fn raise_size_after_read(&self, inode: &Inode, end: u64) {
        let is_required = {
            let size = inode.kernel_size.lock();
            size.may_be_below(end) && size.is_permitted(end.max(size.get_latest()))
        };
        if is_required {
            // The read has its bytes even if the file has been removed since.
            let _ = self.refresh_size(inode).await;
        }
    }
}
