//! The order in which connections pass their large payloads to one destination, such as a disk.
//!
//! A payload stays in its socket until it is admitted here. So thousands of connections that wait for a full disk take
//! no memory of the process, and cannot exhaust the buffers that the other disks' payloads need.

use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{Semaphore, SemaphorePermit};

/// A first-in, first-out queue of connections. See [`Service::get_payload_queue`](crate::Service::get_payload_queue).
pub struct PayloadQueue {
    permits: Semaphore,
    handled_count: AtomicU64,
}

impl PayloadQueue {
    /// Returns a queue that admits `concurrent_count` payloads at a time.
    pub fn new(concurrent_count: usize) -> Self {
        Self { permits: Semaphore::new(concurrent_count), handled_count: AtomicU64::new(0) }
    }

    /// The holder of the permit must not wait for its peer.
    pub(crate) async fn acquire_permit(&self) -> SemaphorePermit<'_> {
        self.permits.acquire().await.expect("the semaphore is never closed")
    }

    pub(crate) fn record_handled_payload(&self) {
        self.handled_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn get_handled_count(&self) -> u64 {
        self.handled_count.load(Ordering::Relaxed)
    }
}
