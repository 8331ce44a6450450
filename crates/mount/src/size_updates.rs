//! Makes the kernel's size of a file current, without relying on a reply that the kernel may ignore.
//!
//! A notification raises that size. Nothing but a reply lowers it, so a thread of the mount calls `statx` on the file
//! until the kernel's cached size shows that one was applied.

use std::path::PathBuf;
use std::time::Duration;

use epochstore_files::Node;
use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, INodeNo};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::caller::find_descriptor_path;
use crate::inode::Inode;
use crate::state::{MountState, print_error};

/// Only a concurrent notification, write or change of the size makes an attempt fail.
const ATTEMPT_COUNT_MAX: usize = 32;
/// The lookup of a path can wait for a call that waits for the caller's lock of the inode.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// Outdated parents can form a cycle.
const PATH_DEPTH_MAX: usize = 2048;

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
            let paths = [find_descriptor_path(context).await, self.build_path(inode)];
            let size = reload_size(paths, inode.get_number()).await.filter(|_| attempt_index < ATTEMPT_COUNT_MAX);
            let Some(size) = size else {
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

    /// Returns the path under which `inode` was last found.
    fn build_path(&self, inode: &Inode) -> Option<PathBuf> {
        let (mut names, mut parent) = (vec![inode.name.lock().clone()], *inode.parent.lock());
        while parent != Node::ROOT && names.len() < PATH_DEPTH_MAX {
            let directory = self.get_inode(INodeNo(parent.get_inode_number())).ok()?;
            names.push(directory.name.lock().clone());
            parent = *directory.parent.lock();
        }
        Some(self.mount_directory.join(PathBuf::from_iter(names.iter().rev())))
    }
}

/// Makes the kernel request the attributes of the inode `number` through one of `paths`, and returns its cached size.
async fn reload_size(paths: [Option<PathBuf>; 2], number: INodeNo) -> Option<u64> {
    let read_size = move |path: PathBuf| {
        let descriptor = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let read_status = |flags| {
            rustix::fs::statx(&descriptor, "", AtFlags::EMPTY_PATH | flags, StatxFlags::SIZE | StatxFlags::INO).ok()
        };
        read_status(AtFlags::STATX_FORCE_SYNC).filter(|status| status.stx_ino == number.0)?;
        Some(read_status(AtFlags::STATX_DONT_SYNC)?.stx_size)
    };
    let (sender, receiver) = oneshot::channel();
    let run_thread = move || {
        // A thread that waits for its own process survives SIGKILL for as long as it has `/dev/fuse` open.
        // SAFETY: this empties only a private copy of the descriptor table, and this thread uses no other descriptor.
        unsafe { libc::syscall(libc::SYS_close_range, 0, libc::c_uint::MAX, libc::CLOSE_RANGE_UNSHARE) };
        paths.into_iter().flatten().find_map(read_size)
    };
    // Waking a task needs the runtime's descriptors, so another thread sends the result.
    let send_result = move || sender.send(std::thread::Builder::new().spawn(run_thread).ok()?.join().ok()??).ok();
    std::thread::Builder::new().spawn(send_result).ok()?;
    timeout(RELOAD_TIMEOUT, receiver).await.ok()?.ok()
}
