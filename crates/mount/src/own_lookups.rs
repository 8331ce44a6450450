//! Makes the kernel look up a node, from a thread of the mount.
//!
//! Where no path leads to the right inode, the thread uses an alias: its id, padded to a length that no stored name has.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use epochstore_files::{NAME_BYTES_MAX, Node};
use fuser::INodeNo;
use fuser::asynchronous::RequestContext;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use rustix::process::geteuid;
use tokio::sync::oneshot;

use crate::blocking_calls::run_without_descriptors;
use crate::inode::Inode;
use crate::lookups::LOOKUP_ATTEMPT_COUNT_MAX;
use crate::state::MountState;

/// Outdated parents can form a cycle.
const PATH_DEPTH_MAX: usize = 2048;
const ALIAS_BYTES: usize = NAME_BYTES_MAX + 1;

impl MountState {
    /// Returns the id and the inode whose alias is `name`. An alias exists only during a reload, and only for the mount's user.
    pub(crate) fn resolve_alias(&self, context: &RequestContext, name: &OsStr) -> Option<(INodeNo, Arc<Inode>)> {
        let name = name.to_str().filter(|name| name.len() == ALIAS_BYTES)?;
        let id = INodeNo(name.parse().ok()?);
        let inode = self.get_inode(id).ok()?;
        (context.uid() == Some(geteuid().as_raw()) && Arc::strong_count(&inode.alias_token) > 1).then_some((id, inode))
    }

    /// Like [`reload_size`] for the alias of `id` in `directory`.
    pub(crate) async fn reload_size_through_alias(&self, inode: &Inode, directory: &Path, id: INodeNo) -> Option<u64> {
        let number = inode.get_number();
        let path = Some(directory.join(format!("{:0ALIAS_BYTES$}", id.0)));
        let token = inode.alias_token.clone();
        let size = reload_size(path.clone(), number).await;
        drop(token);
        // This lookup fails, so the kernel drops the cached alias, which would delay its `forget` of a removed file.
        reload_size(path, number).await;
        size
    }

    /// Returns the path under which `inode` was last found.
    pub(crate) fn build_path(&self, inode: &Inode) -> Option<PathBuf> {
        let (mut names, mut node) = (Vec::new(), inode.node);
        while node != Node::ROOT && names.len() < PATH_DEPTH_MAX {
            let location = self.get_inode(INodeNo(node.get_inode_number())).ok()?.location.lock().clone();
            names.push(location.name);
            node = location.parent;
        }
        Some(self.mount_directory.join(PathBuf::from_iter(names.iter().rev())))
    }
}

/// Makes the kernel request the attributes of the inode `number` through `path`, and returns its cached size.
pub(crate) async fn reload_size(path: Option<PathBuf>, number: INodeNo) -> Option<u64> {
    let path = path?;
    let read_size = move || {
        // The kernel does not wait for the lock that it needs to move a directory, and returns `ESTALE` instead.
        let open_path = |_| rustix::fs::open(&path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let descriptor =
            (0..LOOKUP_ATTEMPT_COUNT_MAX).map(open_path).find(|result| !matches!(result, Err(Errno::STALE)))?.ok()?;
        let read_status = |flags| {
            rustix::fs::statx(&descriptor, "", AtFlags::EMPTY_PATH | flags, StatxFlags::SIZE | StatxFlags::INO).ok()
        };
        read_status(AtFlags::STATX_FORCE_SYNC).filter(|status| status.stx_ino == number.0)?;
        Some(read_status(AtFlags::STATX_DONT_SYNC)?.stx_size)
    };
    let (sender, receiver) = oneshot::channel();
    // SAFETY: `read_size` uses only the descriptor that it opens.
    let send_result = move || sender.send(unsafe { run_without_descriptors(read_size) }??).ok();
    std::thread::Builder::new().spawn(send_result).ok()?;
    receiver.await.ok()
}

/// Returns whether `thread_id` is a thread of this process.
pub(crate) fn is_own_thread(thread_id: u32) -> bool {
    // SAFETY: this passes no pointer, and signal 0 is not delivered.
    unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), thread_id, 0) == 0 }
}
