//! The one bound of all transfer buffers of a process. `journal/process-memory-bound.md` has the design.
//!
//! Each budget of a session or a handle charges the bound through an *account*. An account that holds no more than it can
//! release without further memory may always charge once more, so no budget waits for another, and there is no deadlock.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize, Ordering};

use epochstore_protocol::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Session;
use crate::budget::QueueHead;
use crate::memory_limits::{compute_default_bound, measure_headroom, read_requested_bound};

/// A call is refused with less than this below a resource limit. It covers the charges that never wait.
const AVAILABLE_BYTES_MIN: usize = 64 << 20;
/// The bound is at most one part in this many of the memory that a resource limit leaves. Charges precede their allocations,
/// and the allocator and the program need room too.
const AVAILABLE_BYTES_DIVISOR: usize = 3;
/// Calls of any size check the resource limits once per this many bytes.
const CHECK_INTERVAL_BYTES: usize = 1 << 20;
/// One part in this many of the bound is for the free buffers of the transport.
const TRANSPORT_DIVISOR: usize = 16;

/// What an account's buffers hold. The values are the quarters of the bound from which its charges wait, so that buffers
/// whose transfer has not started leave room for the transfers that will free them.
#[derive(Clone, Copy, Debug)]
pub enum MemoryUse {
    /// Bytes that may be read later.
    ReadAhead = 2,
    /// Copies of application data that wait to be written, and results of reads that wait to be copied.
    QueuedWrites = 3,
    /// Gathered and encoded data, parity, and fetched and decoded blocks.
    Transfers = 4,
}

#[derive(Debug, Default)]
pub(crate) struct MemoryBound {
    process_id: u32,
    /// The bound without resource limits.
    configured_bytes: usize,
    /// What the charges and the free buffers of `epochstore_stripe` may take.
    capacity: AtomicUsize,
    charged_bytes: AtomicUsize,
    has_resource_limit: AtomicBool,
    /// The bytes of the calls of `check_memory_for` since its last successful check.
    unchecked_bytes: AtomicUsize,
    has_waiters: AtomicBool,
    on_release: Notify,
}

/// The charges of one budget.
#[derive(Debug)]
pub struct MemoryAccount {
    bound: &'static MemoryBound,
    memory_use: MemoryUse,
    retained_bytes_max: usize,
    charged_bytes: Mutex<usize>,
    /// The callers of `charge_in_order`.
    queue: tokio::sync::Mutex<()>,
    has_queued_charge: AtomicBool,
}

/// A share of the process's bound. Drop it after the buffer that it stands for.
#[derive(Debug)]
pub struct MemoryCharge {
    account: Arc<MemoryAccount>,
    byte_count: usize,
}

impl MemoryBound {
    /// A forked child gets a new bound, because nothing releases its parent's charges.
    pub(crate) fn get_for_process() -> &'static Self {
        static BOUND: AtomicPtr<MemoryBound> = AtomicPtr::new(std::ptr::null_mut());
        loop {
            let pointer = BOUND.load(Ordering::Acquire);
            // SAFETY: the pointer is null or comes from the leaked box below.
            if let Some(bound) = unsafe { pointer.as_ref() }.filter(|bound| bound.process_id == std::process::id()) {
                return bound;
            }
            // Connecting reports an invalid variable.
            let byte_count = read_requested_bound().ok().flatten().unwrap_or_else(compute_default_bound);
            let bound = Box::leak(Box::new(Self::new(byte_count as usize)));
            bound.update_capacity();
            let _ = BOUND.compare_exchange(pointer, bound, Ordering::AcqRel, Ordering::Acquire);
        }
    }

    fn new(configured_bytes: usize) -> Self {
        let (process_id, capacity) = (std::process::id(), configured_bytes.into());
        Self { process_id, configured_bytes, capacity, ..Default::default() }
    }

    pub(crate) fn get_capacity(&self) -> usize {
        self.capacity.load(Ordering::Relaxed)
    }

    /// Fits the bound below the resource limits, and returns the bytes that the lowest of them leaves for buffers.
    pub(crate) fn update_capacity(&self) -> Option<(usize, &'static str)> {
        let own_bytes = self.charged_bytes.load(Ordering::Relaxed) + epochstore_stripe::count_free_buffer_bytes();
        let available =
            measure_headroom().map(|(headroom, name)| ((headroom as usize).saturating_add(own_bytes), name));
        self.has_resource_limit.store(available.is_some(), Ordering::Relaxed);
        let limited_bytes = available.map_or(usize::MAX, |(byte_count, _)| byte_count / AVAILABLE_BYTES_DIVISOR);
        let bound_bytes = self.configured_bytes.min(limited_bytes);
        epochstore_transport::limit_free_buffers(bound_bytes / TRANSPORT_DIVISOR);
        self.capacity.store(bound_bytes - bound_bytes / TRANSPORT_DIVISOR, Ordering::Relaxed);
        self.limit_free_buffers();
        available
    }

    /// Fails if a resource limit leaves too little memory for a transfer. Without such a limit it makes no system call.
    pub(crate) fn check_memory(&self) -> Result<()> {
        match self.has_resource_limit.load(Ordering::Relaxed).then(|| self.update_capacity()).flatten() {
            Some((byte_count, name)) if byte_count < AVAILABLE_BYTES_MIN => Err(Error::Io(format!(
                "{name} leaves this process {} MiB of memory for buffers, but a transfer needs {} MiB; raise the limit",
                byte_count >> 20,
                AVAILABLE_BYTES_MIN >> 20
            ))),
            _ => Ok(()),
        }
    }

    fn check_memory_for(&self, byte_count: usize) -> Result<()> {
        let byte_count = byte_count.min(CHECK_INTERVAL_BYTES);
        if self.has_resource_limit.load(Ordering::Relaxed)
            && self.unchecked_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count >= CHECK_INTERVAL_BYTES
        {
            self.check_memory()?;
            self.unchecked_bytes.store(0, Ordering::Relaxed);
        }
        Ok(())
    }

    fn limit_free_buffers(&self) {
        epochstore_stripe::limit_free_buffers(
            self.get_capacity().saturating_sub(self.charged_bytes.load(Ordering::Relaxed)),
        );
    }
}

impl Session {
    /// Like [`Self::check_memory`], before a transfer of `byte_count` bytes. It checks once per MiB, so small calls stay fast.
    pub fn check_memory_for(&self, byte_count: usize) -> Result<()> {
        self.shared.memory.map_or(Ok(()), |bound| bound.check_memory_for(byte_count))
    }
}

impl MemoryAccount {
    /// Creates an account that may hold up to `retained_bytes_max` while it waits for a further charge.
    pub fn new(memory_use: MemoryUse, retained_bytes_max: usize) -> Arc<Self> {
        let bound = MemoryBound::get_for_process();
        Self::for_bound(bound, memory_use, retained_bytes_max)
    }

    fn for_bound(bound: &'static MemoryBound, memory_use: MemoryUse, retained_bytes_max: usize) -> Arc<Self> {
        let (charged_bytes, queue, has_queued_charge) = Default::default();
        Arc::new(Self { bound, memory_use, retained_bytes_max, charged_bytes, queue, has_queued_charge })
    }

    /// Like [`Session::check_memory`], and returns how much the buffers of this process may take.
    pub fn measure_bound_bytes(&self) -> Result<usize> {
        self.bound.check_memory().map(|()| self.bound.get_capacity())
    }

    /// Like [`Self::charge_bytes`], for concurrent calls of `session`. They are admitted in order, and fail together if the
    /// pool makes no progress for the timeout.
    pub async fn charge_in_order(self: &Arc<Self>, session: &Session, byte_count: usize) -> Result<MemoryCharge> {
        if let Some(charge) = self.try_charge_bytes(byte_count) {
            return Ok(charge);
        }
        let wait = async {
            let head = QueueHead::wait_in_queue(session, &self.queue).await;
            self.has_queued_charge.store(true, Ordering::Relaxed);
            let result = head.wait_for_permit(self.charge_bytes(byte_count)).await;
            // After a cancellation, the next call takes this path and clears it.
            self.has_queued_charge.store(false, Ordering::Relaxed);
            result
        };
        Box::pin(wait).await
    }

    /// Waits until the bound has room for `byte_count` bytes, or this account has released what it can.
    pub async fn charge_bytes(self: &Arc<Self>, byte_count: usize) -> MemoryCharge {
        if let Some(charge) = self.try_add_charge(byte_count, true) {
            return charge;
        }
        loop {
            let release = self.bound.on_release.notified();
            self.bound.has_waiters.store(true, Ordering::SeqCst);
            match self.try_add_charge(byte_count, true) {
                Some(charge) => return charge,
                None => release.await,
            }
        }
    }

    /// Charges `byte_count` bytes only if the bound has room for them, and no call waits in [`Self::charge_in_order`].
    pub fn try_charge_bytes(self: &Arc<Self>, byte_count: usize) -> Option<MemoryCharge> {
        (!self.has_queued_charge.load(Ordering::Relaxed)).then(|| self.try_add_charge(byte_count, false))?
    }

    fn try_add_charge(self: &Arc<Self>, byte_count: usize, is_required: bool) -> Option<MemoryCharge> {
        let mut own_bytes = self.charged_bytes.lock();
        let is_guaranteed = is_required && *own_bytes <= self.retained_bytes_max;
        let bytes_max = self.bound.get_capacity() / 4 * self.memory_use as usize;
        let add_bytes =
            |total: usize| total.checked_add(byte_count).filter(|&total| is_guaranteed || total <= bytes_max);
        self.bound.charged_bytes.fetch_update(Ordering::SeqCst, Ordering::SeqCst, add_bytes).ok()?;
        *own_bytes += byte_count;
        drop(own_bytes);
        self.bound.limit_free_buffers();
        Some(MemoryCharge { account: self.clone(), byte_count })
    }
}

impl MemoryCharge {
    /// Releases all but `byte_count` bytes.
    pub fn shrink_to(&mut self, byte_count: usize) {
        let released = Self { account: self.account.clone(), byte_count: self.byte_count.saturating_sub(byte_count) };
        self.byte_count -= released.byte_count;
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        let bound = self.account.bound;
        *self.account.charged_bytes.lock() -= self.byte_count;
        bound.charged_bytes.fetch_sub(self.byte_count, Ordering::SeqCst);
        bound.limit_free_buffers();
        if bound.has_waiters.load(Ordering::SeqCst) && bound.has_waiters.swap(false, Ordering::SeqCst) {
            bound.on_release.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn accounts_share_the_bound_and_never_wait_for_each_other() {
        let bound = &*Box::leak(Box::new(MemoryBound::new(100)));
        let create_account =
            |memory_use, retained_bytes_max| MemoryAccount::for_bound(bound, memory_use, retained_bytes_max);
        let [first, second] = [0, 10].map(|retained_bytes| create_account(MemoryUse::QueuedWrites, retained_bytes));
        let (transfers, read_ahead) =
            (create_account(MemoryUse::Transfers, 0), create_account(MemoryUse::ReadAhead, 0));
        let queued = first.charge_bytes(75).await;
        assert!(first.charge_bytes(1).now_or_never().is_none() && read_ahead.try_charge_bytes(1).is_none());
        let sent = [transfers.charge_bytes(20).await, transfers.charge_bytes(5).await];
        assert!(transfers.charge_bytes(1).now_or_never().is_none());

        let guaranteed = [second.charge_bytes(10).await, second.charge_bytes(10).await];
        let waiter = tokio::spawn(async move { drop(second.charge_bytes(10).await) });
        tokio::task::yield_now().await;
        assert!(!waiter.is_finished());
        drop(queued);
        waiter.await.unwrap();
        drop((sent, guaranteed));
        assert_eq!(bound.charged_bytes.load(Ordering::Relaxed), 0);
    }
}
