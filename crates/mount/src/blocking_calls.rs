//! Runs the system calls that can wait for a request to this mount: notifications, and accesses of a caller's memory.

use std::sync::Arc;

use tokio::sync::Semaphore;

/// Far below the 512 blocking threads of a runtime, because the awaited requests need such a thread too.
const CALL_COUNT_MAX: u32 = 128;

#[derive(Clone)]
pub(crate) struct BlockingCalls(Arc<Semaphore>);

impl Default for BlockingCalls {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(CALL_COUNT_MAX as usize)))
    }
}

impl BlockingCalls {
    /// Returns `None` if `call` panics.
    pub(crate) async fn run_call<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let permit = self.0.clone().acquire_owned().await.ok()?;
        let run_with_permit = move || {
            let _permit = permit;
            call()
        };
        tokio::task::spawn_blocking(run_with_permit).await.ok()
    }

    /// Waits for the running calls, and starts no later one. Their threads cannot exit once requests go unanswered.
    pub(crate) async fn stop_calls(&self) {
        if let Ok(permits) = self.0.acquire_many(CALL_COUNT_MAX).await {
            permits.forget();
        }
    }
}
