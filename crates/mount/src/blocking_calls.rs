//! Runs the system calls that can wait for a request to this mount: notifications, and accesses of a caller's memory.
//!
//! Not even SIGKILL ends such a wait. The kernel fails the request only when the last descriptor of `/dev/fuse` is closed,
//! so a waiting thread that shares the process's descriptors must return before the process exits.

use std::sync::Arc;

use tokio::sync::Semaphore;

/// For each kind of call. Far below the 512 blocking threads of a runtime, because the awaited requests need such a thread too.
const CALL_COUNT_MAX: u32 = 128;

#[derive(Clone)]
pub(crate) struct BlockingCalls {
    call_permits: Arc<Semaphore>,
    memory_read_permits: Arc<Semaphore>,
}

impl Default for BlockingCalls {
    fn default() -> Self {
        let create_permits = || Arc::new(Semaphore::new(CALL_COUNT_MAX as usize));
        Self { call_permits: create_permits(), memory_read_permits: create_permits() }
    }
}

impl BlockingCalls {
    /// Runs a call that needs the process's descriptors. Returns `None` if `call` panics.
    pub(crate) async fn run_call<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        run_with_permit(&self.call_permits, call).await
    }

    /// Like [`Self::run_call`] for a `read` that blocks only in `read_memory`. The exit does not wait for it, because it
    /// can take one request for each page of 2 GiB.
    pub(crate) async fn run_memory_read<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let result = run_with_permit(&self.memory_read_permits, read).await;
        if self.memory_read_permits.is_closed() {
            // The exit may have failed the read, and a write would then commit only its first request.
            return std::future::pending().await;
        }
        result
    }

    /// Waits for the calls in [`Self::run_call`], and starts no later call of either kind.
    pub(crate) async fn stop_calls(&self) {
        self.memory_read_permits.close();
        if let Ok(permits) = self.call_permits.acquire_many(CALL_COUNT_MAX).await {
            permits.forget();
        }
    }
}

async fn run_with_permit<T: Send + 'static>(
    permits: &Arc<Semaphore>,
    call: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let permit = permits.clone().acquire_owned().await.ok()?;
    let run_call = move || {
        let _permit = permit;
        call()
    };
    tokio::task::spawn_blocking(run_call).await.ok()
}

/// Blocks while `call` runs on a new thread with an empty descriptor table, which cannot keep `/dev/fuse` open. Returns
/// `None` if the thread cannot start, or `call` panics.
///
/// # Safety
///
/// `call` must use only descriptors that it opens, and return none. Waking a task uses the runtime's descriptors.
pub(crate) unsafe fn run_without_descriptors<T: Send>(call: impl FnOnce() -> T + Send) -> Option<T> {
    let run_thread = || {
        // SAFETY: this empties only a private copy of the descriptor table, whose entries `call` does not use.
        unsafe {
            // `close_range` needs Linux 5.9.
            if libc::syscall(libc::SYS_close_range, 0, libc::c_uint::MAX, libc::CLOSE_RANGE_UNSHARE) != 0
                && libc::unshare(libc::CLONE_FILES) == 0
            {
                for descriptor in list_thread_descriptors() {
                    libc::close(descriptor);
                }
            }
        }
        call()
    };
    std::thread::scope(|scope| std::thread::Builder::new().spawn_scoped(scope, run_thread).ok()?.join().ok())
}

fn list_thread_descriptors() -> Vec<libc::c_int> {
    let entries = std::fs::read_dir("/proc/thread-self/fd").into_iter().flatten();
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).collect()
}
