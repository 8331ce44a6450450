//! The memory of queued writes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_session::{MemoryAccount, MemoryCharge, MemoryUse};
use epochstore_stripe::Buffer;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use super::first_touch::{PageCosts, WaitAccount};
use crate::STREAM_UNIT_BYTES;

/// Upper bound of the deferred copies that exist at once. They are made just before they are sent, so this needs to cover
/// only the time to their commit.
const DEFERRED_BYTES_MAX: usize = 44 << 20;
/// A smaller buffer has no huge page, and its first touch is too short to wait for another buffer instead.
const BLOCK_BYTES_MIN: usize = 2 << 20;

/// Bounds the copies of application data, also by the memory bound of the process, and provides their buffers.
pub struct WriteBudget {
    bytes_max: usize,
    retained_bytes: usize,
    copies: Arc<Semaphore>,
    /// Separate from `copies`, all of which may be held by writes that wait for this.
    deferred_copies: Arc<Semaphore>,
    copy_account: Arc<MemoryAccount>,
    deferred_account: Arc<MemoryAccount>,
    on_release: Notify,
    wait_account: Mutex<WaitAccount>,
    page_costs: PageCosts,
}

/// A share of a [`WriteBudget`]. Drop it after the buffer that it stands for.
pub struct Reservation {
    budget: Arc<WriteBudget>,
    _charge: MemoryCharge,
    _permit: OwnedSemaphorePermit,
}

impl WriteBudget {
    /// Creates a budget of `bytes_max`.
    pub fn new(bytes_max: usize) -> Arc<Self> {
        Self::with_retained_bytes(bytes_max, STREAM_UNIT_BYTES)
    }

    /// Like [`Self::new`], for a user that may hold `retained_bytes` until its next call, as a stream does its unfinished unit.
    pub fn with_retained_bytes(bytes_max: usize, retained_bytes: usize) -> Arc<Self> {
        let bytes_max = bytes_max.min(Semaphore::MAX_PERMITS);
        Arc::new(Self {
            bytes_max,
            retained_bytes,
            copies: Arc::new(Semaphore::new(bytes_max)),
            deferred_copies: Arc::new(Semaphore::new(bytes_max.min(DEFERRED_BYTES_MAX))),
            copy_account: MemoryAccount::new(MemoryUse::QueuedWrites, retained_bytes),
            deferred_account: MemoryAccount::new(MemoryUse::Transfers, 0),
            on_release: Notify::new(),
            wait_account: Mutex::default(),
            page_costs: PageCosts::default(),
        })
    }

    /// Returns the capacity.
    pub fn get_bytes_max(&self) -> usize {
        self.bytes_max
    }

    /// See [`Self::with_retained_bytes`].
    pub fn get_retained_bytes(&self) -> usize {
        self.retained_bytes
    }

    /// Waits until a call may copy `byte_count` bytes. More than the capacity takes all of it.
    pub async fn reserve_bytes(self: &Arc<Self>, byte_count: usize) -> Reservation {
        self.acquire_permits(&self.copies, &self.copy_account, byte_count).await
    }

    /// Like [`Self::reserve_bytes`], for a task that copies borrowed memory. It must then wait only for servers.
    pub async fn reserve_deferred_bytes(self: &Arc<Self>, byte_count: usize) -> Reservation {
        self.acquire_permits(&self.deferred_copies, &self.deferred_account, byte_count.min(DEFERRED_BYTES_MAX)).await
    }

    /// Returns a buffer of at least `length` bytes. It is that of a sent write, if one ends sooner than the kernel would
    /// provide new pages.
    pub async fn allocate_buffer(&self, length: usize) -> Buffer {
        if length < BLOCK_BYTES_MIN {
            return Buffer::allocate(length);
        }
        if let Some(buffer) = Buffer::try_reuse(length) {
            return buffer;
        }
        let wait_limit = self.wait_account.lock().get_wait_limit();
        // The caller's own reservation returns no buffer.
        if let Some(wait_limit) = wait_limit.filter(|_| self.count_reserved_bytes() > length)
            && let Some(buffer) = self.wait_for_buffer(length, wait_limit).await
        {
            return buffer;
        }
        let start_time = Instant::now();
        let (buffer, processor_time) = self.page_costs.allocate_buffer(length);
        self.wait_account.lock().record_allocation(start_time.elapsed(), processor_time);
        buffer
    }

    /// Returns `byte_count` bytes that `fill` has written.
    pub async fn create_copy(&self, byte_count: usize, fill: impl FnOnce(&mut [u8])) -> Bytes {
        let mut buffer = self.allocate_buffer(byte_count).await;
        fill(&mut buffer.as_mut()[..byte_count]);
        buffer.freeze().slice(..byte_count)
    }

    fn count_reserved_bytes(&self) -> usize {
        let capacity = self.bytes_max + self.bytes_max.min(DEFERRED_BYTES_MAX);
        capacity - self.copies.available_permits() - self.deferred_copies.available_permits()
    }

    async fn acquire_permits(
        self: &Arc<Self>,
        semaphore: &Arc<Semaphore>,
        account: &Arc<MemoryAccount>,
        byte_count: usize,
    ) -> Reservation {
        let permit_count = u32::try_from(byte_count.min(self.bytes_max)).unwrap_or(u32::MAX);
        let permit = semaphore.clone().acquire_many_owned(permit_count).await.expect("the budget is never closed");
        Reservation {
            budget: self.clone(),
            _charge: account.charge_bytes(permit_count as usize).await,
            _permit: permit,
        }
    }

    async fn wait_for_buffer(&self, length: usize, wait_limit: Duration) -> Option<Buffer> {
        let start_time = Instant::now();
        let reuse = async {
            loop {
                let release = self.on_release.notified();
                match Buffer::try_reuse(length) {
                    Some(buffer) => return buffer,
                    None => release.await,
                }
            }
        };
        let buffer = timeout(wait_limit, reuse).await.ok();
        self.wait_account.lock().record_wait(start_time.elapsed(), buffer.is_some());
        buffer
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.on_release.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_suspension_during_an_allocation_causes_no_long_wait() {
        // No other test leaves a buffer of this length in the pool.
        const LENGTH: usize = 7 << 20;
        let mut buffers = Vec::new();
        for (reservation_count, expected_seconds) in [(1, 0), (2, 1)] {
            let (budget, start_time) = (WriteBudget::new(2 * LENGTH), Instant::now());
            budget.wait_account.lock().record_allocation(Duration::from_secs(60), Duration::from_millis(1));
            let _reservation = budget.reserve_bytes(reservation_count * LENGTH).await;
            buffers.push(budget.allocate_buffer(LENGTH).await);
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        }
    }
}
