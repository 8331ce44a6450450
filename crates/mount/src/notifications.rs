//! Messages to the kernel that answer no request.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;

use fuser::{Filesystem, INodeNo, Notifier, Session};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::blocking_calls::BlockingCalls;

const FUSE_NOTIFY_STORE: i32 = 4;

/// A `fuse_out_header` and a `fuse_notify_store_out`.
#[repr(C)]
struct StoreHeader {
    message_bytes: u32,
    code: i32,
    request_id: u64,
    inode_number: u64,
    offset: u64,
    data_bytes: u32,
    padding: u32,
}

#[derive(Clone)]
pub(crate) struct KernelNotifier {
    notifier: Notifier,
    device: Arc<OwnedFd>,
    pub(crate) blocking_calls: BlockingCalls,
}

impl KernelNotifier {
    pub(crate) fn new(session: &Session<impl Filesystem>, blocking_calls: BlockingCalls) -> io::Result<Self> {
        Ok(Self { notifier: session.notifier(), device: session.as_fd().try_clone_to_owned()?.into(), blocking_calls })
    }

    /// Returns whether the FUSE connection has ended, as after `umount -f`. The kernel reports that before any blocked
    /// caller returns.
    pub(crate) fn is_disconnected(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.device, PollFlags::empty())];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok() && descriptors[0].revents().contains(PollFlags::ERR)
    }

    /// Raises the kernel's size of a file to at least `size`, and makes it ignore the replies that are in flight.
    pub(crate) async fn raise_size(&self, number: INodeNo, size: u64) {
        let Some(offset) = size.checked_sub(1) else { return };
        let device = self.device.clone();
        self.send_notifications(move |notifier| {
            let _ = notifier.inval_inode(number, -1, 0);
            // Only storing the last byte raises the size, but that can leave a padded page for `sendfile`. The kernel
            // raises the size before it copies the byte, so a null pointer ends the store in time, with `EFAULT`.
            let mut header = StoreHeader {
                message_bytes: size_of::<StoreHeader>() as u32 + 1,
                code: FUSE_NOTIFY_STORE,
                request_id: 0,
                inode_number: number.0,
                offset,
                data_bytes: 1,
                padding: 0,
            };
            let vectors = [
                libc::iovec { iov_base: (&raw mut header).cast(), iov_len: size_of::<StoreHeader>() },
                libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
            ];
            // SAFETY: `writev` only reads, and the kernel checks each address.
            unsafe { libc::writev(device.as_raw_fd(), vectors.as_ptr(), vectors.len() as libc::c_int) };
        })
        .await;
    }

    /// Makes the kernel ignore the attributes in the replies to all requests that have begun.
    pub(crate) async fn invalidate_attributes(&self, number: INodeNo) {
        self.send_notifications(move |notifier| drop(notifier.inval_inode(number, -1, 0))).await;
    }

    /// A notification blocks its thread while a request holds the lock of one of its pages.
    pub(crate) async fn send_notifications(&self, send: impl FnOnce(Notifier) + Send + 'static) {
        let notifier = self.notifier.clone();
        self.blocking_calls.run_call(move || send(notifier)).await;
    }
}
