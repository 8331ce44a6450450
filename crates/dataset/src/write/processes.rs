//! How a shared commit learns that a writer on its own host has died. The pool has the same records of a suspended writer.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;

use epochstore_protocol::{encode, is_system_simulated};

use super::timer::identify_process;
use crate::format::compute_digest;

/// Returns a value that is equal in the processes that share this one's process ids, or `None` without `/proc`.
pub(crate) fn identify_process_namespace() -> Option<u64> {
    // A simulation must send the same bytes on every host.
    if is_system_simulated() {
        return None;
    }
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let inode = std::fs::metadata("/proc/self/ns/pid").ok()?.ino();
    // Clones of a running virtual machine have one boot id.
    let digest = compute_digest(&encode(&(boot_id, inode, identify_process().host)));
    digest.first_chunk().copied().map(u64::from_le_bytes)
}

/// Returns whether no process of this namespace has `process_id`, or that process has ended and awaits its parent.
pub(super) fn has_process_ended(process_id: u32) -> bool {
    let Ok(process_id @ 1..) = libc::pid_t::try_from(process_id) else { return false };
    // SAFETY: the call takes no pointer.
    let descriptor = unsafe { libc::syscall(libc::SYS_pidfd_open, process_id, 0) };
    if descriptor < 0 {
        // SAFETY: signal 0 is not sent. Linux before 5.3 has only this check.
        let is_refused = unsafe { libc::kill(process_id, 0) } != 0;
        return is_refused && std::io::Error::last_os_error().raw_os_error() == Some(libc::ESRCH);
    }
    // SAFETY: the descriptor is new.
    let descriptor = unsafe { OwnedFd::from_raw_fd(descriptor as i32) };
    let mut request = libc::pollfd { fd: descriptor.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: the pointer is to one element.
    unsafe { libc::poll(&raw mut request, 1, 0) == 1 && request.revents & libc::POLLIN != 0 }
}
