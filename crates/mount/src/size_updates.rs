//! Makes the kernel's size of a file current, without relying on a reply that the kernel may ignore.
//!
//! A notification raises that size. Nothing but a reply lowers it, so a thread of the mount calls `statx` on the file
//! until the kernel's cached size shows that one was applied. If a rename has outdated the file's path, the thread uses an
//! alias: the inode number, padded to a length that no stored name has.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use epochstore_files::{NAME_BYTES_MAX, Node};
use fuser::asynchronous::{RequestContext, Result};
use fuser::{Errno, INodeNo};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::process::geteuid;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::blocking_calls::run_without_descriptors;
use crate::caller::find_descriptor_path;
use crate::inode::Inode;
use crate::state::{MountState, print_error};

/// Only a concurrent notification, write or change of the size makes an attempt fail.
const ATTEMPT_COUNT_MAX: usize = 32;
/// The lookup of a path can wait for a call that waits for the caller's lock of the inode.
const RELOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// Outdated parents can form a cycle.
const PATH_DEPTH_MAX: usize = 2048;
const ALIAS_BYTES: usize = NAME_BYTES_MAX + 1;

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
            let reload = async {
                match reload_size(paths, inode.get_number()).await {
                    None => self.reload_size_through_alias(inode).await,
                    size => size,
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

    /// Returns the inode whose alias is `name`. An alias exists only during a reload, and only for the mount's user.
    pub(crate) fn resolve_alias(&self, context: &RequestContext, name: &OsStr) -> Option<Arc<Inode>> {
        let name = name.to_str().filter(|name| name.len() == ALIAS_BYTES)?;
        let inode = self.get_inode(INodeNo(name.parse().ok()?)).ok()?;
        (context.uid() == Some(geteuid().as_raw()) && Arc::strong_count(&inode.alias_token) > 1).then_some(inode)
    }

    async fn reload_size_through_alias(&self, inode: &Inode) -> Option<u64> {
        let number = inode.get_number();
        let paths = [Some(self.mount_directory.join(format!("{:0ALIAS_BYTES$}", number.0))), None];
        let token = inode.alias_token.clone();
        let size = reload_size(paths.clone(), number).await;
        drop(token);
        // This lookup fails, so the kernel drops the cached alias, which would delay its `forget` of a removed file.
        reload_size(paths, number).await;
        size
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
    let find_size = move || paths.into_iter().flatten().find_map(read_size);
    // SAFETY: `read_size` uses only the descriptor that it opens.
    let send_result = move || sender.send(unsafe { run_without_descriptors(find_size) }??).ok();
    std::thread::Builder::new().spawn(send_result).ok()?;
    receiver.await.ok()
}
