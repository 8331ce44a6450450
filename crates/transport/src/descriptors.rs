//! Counts every socket of the process, so that connections never take the descriptors that files need.

use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Accepted or dialled, in any state.
pub(crate) static OPEN_SOCKETS: SocketCounter = SocketCounter(AtomicUsize::new(0));
/// Dialled, or accepted and admitted. The others are in a handshake or being refused, and close soon.
pub(crate) static LASTING_SOCKETS: SocketCounter = SocketCounter(AtomicUsize::new(0));

pub(crate) struct SocketCounter(AtomicUsize);

/// Counts one socket until it is dropped.
pub(crate) struct SocketPermit(&'static SocketCounter);

impl SocketCounter {
    pub(crate) fn add_socket(&'static self) -> SocketPermit {
        self.0.fetch_add(1, Ordering::Relaxed);
        SocketPermit(self)
    }

    /// Returns `None` if `count_max` sockets are counted already.
    pub(crate) fn try_add_socket(&'static self, count_max: usize) -> Option<SocketPermit> {
        let increment = |count: usize| (count < count_max).then_some(count + 1);
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment).ok().map(|_| SocketPermit(self))
    }
}

impl Drop for SocketPermit {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Raises this process's soft limit of open files to its hard limit. Each connection needs one descriptor.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, ?maximum, "cannot raise RLIMIT_NOFILE");
    }
}

pub(crate) fn get_open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 24) as usize
}
