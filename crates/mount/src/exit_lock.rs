//! Lets the exit refuse new operations, and wait for running ones for a limited time.

use std::time::Duration;

use fuser::Errno;
use fuser::asynchronous::Result;
use tokio::sync::watch;

/// The value is whether operations are refused.
#[derive(Default)]
pub(crate) struct ExitLock(watch::Sender<bool>);

/// [`ExitLock::stop_operations`] waits until each clone is dropped.
pub(crate) type ExitGuard = watch::Receiver<bool>;

impl ExitLock {
    /// Fails with `ENOTCONN` after [`Self::refuse_operations`].
    pub(crate) fn acquire_guard(&self) -> Result<ExitGuard> {
        let guard = self.0.subscribe();
        if *guard.borrow() { Err(Errno::ENOTCONN) } else { Ok(guard) }
    }

    pub(crate) fn refuse_operations(&self) {
        self.0.send_replace(true);
    }

    /// Refuses further guards, and waits at most `timeout` for the existing ones.
    pub(crate) async fn stop_operations(&self, timeout: Duration) {
        self.refuse_operations();
        let _ = tokio::time::timeout(timeout, self.0.closed()).await;
    }
}
