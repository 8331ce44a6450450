//! Admission of stripes within the session's byte budgets.
//!
//! A stripe waits in a first-in, first-out queue, and only the head of the queue waits for bytes. An operation queues
//! one stripe at a time, so a write of many GiB delays a small one by a single stripe.
//!
//! There is no deadlock because bytes are always taken in the order parity, in-flight, windows (or fetch, decode), an operation
//! that has the last of these waits only for servers, and a request above a budget's capacity is reduced to it.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use epochstore_protocol::Result;
use tokio::sync::{Mutex, MutexGuard, Semaphore, SemaphorePermit};

use crate::call::TimedOut;
use crate::write::{ServerWindows, SlowHolders, StoreRate};
use crate::{MemoryAccount, MemoryCharge, MemoryUse, ProgressTimer, Session, SessionOptions, SessionTimes};

pub(crate) struct Budgets {
    pub write_queue: Mutex<()>,
    /// Held while a stripe's fragments exist in memory.
    pub parity: ByteBudget,
    /// Held while a stripe waits for responsive servers. It limits the queues in the network and on the servers.
    pub in_flight: ByteBudget,
    /// Scales the charges in `in_flight`.
    pub store_rate: StoreRate,
    /// Held together with `in_flight`. It limits the queue at each server, whatever the count of senders.
    pub windows: ServerWindows,
    /// The servers that new stripes avoid, and whose `windows` they ignore.
    pub slow_holders: SlowHolders,
    pub read_queue: Mutex<()>,
    /// Held for the blocks that contain a read's result.
    pub fetch: ByteBudget,
    /// Held for the fetches that a read adds to decode around a holder that is down, has failed or is hedged.
    pub decode: ByteBudget,
}

impl Budgets {
    /// A server has memory bounds of its own, so its budgets do not charge that of a client process.
    pub fn new(options: &SessionOptions, is_server: bool) -> Self {
        let create_memory_budget = |divisor| ByteBudget {
            account: (!is_server).then(|| MemoryAccount::new(MemoryUse::Transfers, 0)),
            ..ByteBudget::new(options.memory_bytes_max / divisor)
        };
        Self {
            write_queue: Mutex::new(()),
            parity: create_memory_budget(4),
            in_flight: ByteBudget::new(options.compute_in_flight_bytes(0)),
            store_rate: StoreRate::new(),
            windows: ServerWindows::default(),
            slow_holders: SlowHolders::default(),
            read_queue: Mutex::new(()),
            fetch: create_memory_budget(2),
            decode: create_memory_budget(4),
        }
    }
}

pub(crate) struct ByteBudget {
    capacity: AtomicU32,
    semaphore: Semaphore,
    account: Option<Arc<MemoryAccount>>,
}

pub(crate) struct BytePermit<'a> {
    _charge: Option<MemoryCharge>,
    _permit: SemaphorePermit<'a>,
}

impl ByteBudget {
    fn new(capacity: usize) -> Self {
        let budget = Self { capacity: AtomicU32::new(0), semaphore: Semaphore::new(0), account: None };
        budget.raise_capacity(capacity);
        budget
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity.load(Ordering::Relaxed) as usize
    }

    /// Does nothing if the capacity is higher already.
    pub fn raise_capacity(&self, capacity: usize) {
        let capacity = capacity.clamp(1, Semaphore::MAX_PERMITS.min(u32::MAX as usize)) as u32;
        let old_capacity = self.capacity.fetch_max(capacity, Ordering::Relaxed);
        self.semaphore.add_permits(capacity.saturating_sub(old_capacity) as usize);
    }

    /// Waits without a timeout. The current holders have timeouts of their own.
    pub async fn acquire_bytes(&self, byte_count: u32) -> BytePermit<'_> {
        let permit_count = byte_count.min(self.capacity.load(Ordering::Relaxed));
        let _permit = self.semaphore.acquire_many(permit_count).await.expect("the semaphore is never closed");
        let _charge = match &self.account {
            Some(account) => Some(account.charge_bytes(byte_count as usize).await),
            None => None,
        };
        BytePermit { _charge, _permit }
    }
}

impl Session {
    /// Fails if the pool has made no progress for the timeout since a stripe was queued. It also applies after the stripe
    /// has been admitted, which may be only because those before it timed out.
    pub(crate) fn check_queued_timeout(&self, enqueue_time: Duration) -> Result<(), TimedOut> {
        let timeout = self.shared.options.timeout;
        let timer = ProgressTimer::new(timeout, SessionTimes { active_time: enqueue_time, ..SessionTimes::default() });
        if timer.is_expired(self.get_times(), Duration::ZERO) {
            return Err(TimedOut(format!(
                "the pool made no progress for timeout={timeout:?} after the request was queued"
            )));
        }
        Ok(())
    }
}

/// The head position of a queue. Dropping it lets the next stripe proceed.
pub(crate) struct QueueHead<'a> {
    session: &'a Session,
    pub enqueue_time: Duration,
    _guard: MutexGuard<'a, ()>,
}

impl<'a> QueueHead<'a> {
    pub async fn wait_in_queue(session: &'a Session, queue: &'a Mutex<()>) -> Self {
        let enqueue_time = session.shared.watchdog.get_active_time();
        Self { session, enqueue_time, _guard: queue.lock().await }
    }

    /// Waits for bytes of `budget`, for as long as the session makes progress. Since the queue is in arrival order,
    /// checking the timeout only at its head fails every stripe on time, without waking the others on each tick.
    pub async fn acquire_bytes(&self, budget: &'a ByteBudget, byte_count: u32) -> Result<BytePermit<'a>> {
        self.wait_for_permit(budget.acquire_bytes(byte_count)).await
    }

    /// Like [`Self::acquire_bytes`], for any kind of permit.
    pub async fn wait_for_permit<T>(&self, permit: impl Future<Output = T>) -> Result<T> {
        let shared = &*self.session.shared;
        let mut permit = pin!(permit);
        loop {
            self.session.check_queued_timeout(self.enqueue_time)?;
            tokio::select! {
                biased;
                permit = &mut permit => return Ok(permit),
                () = shared.events.notified() => {}
            }
        }
    }
}
