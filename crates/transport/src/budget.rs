//! A resource that a server's connections share, and that stalled peers cannot monopolize.
//!
//! A connection that holds part of the budget while it waits for its peer is *stalled*. When stalled connections hold
//! more than half of the budget, the one that has stalled longest is closed. The other half therefore stays available
//! to peers that make progress.
//!
//! A connection whose packets are *in transit* waits for the network instead, and a new one would only add to that load. It
//! counts as stalled once its host has probably failed: after a multiple of the longest recent wait that an acknowledgment ended.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use epochstore_protocol::timeouts::RECONNECT_TIMEOUT;
use epochstore_protocol::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

/// A shorter stall is normal on a busy host, and never closes a connection.
const EVICTABLE_STALL_DURATION: Duration = Duration::from_secs(1);
/// The timeout of packets in transit is this multiple of the longest wait in [`TRANSIT_WAIT_LIFETIME`], from the minimum to
/// [`RECONNECT_TIMEOUT`]. TCP's backoff doubles the wait with each loss.
const TRANSIT_TIMEOUT_FACTOR: u32 = 4;
const TRANSIT_TIMEOUT_MIN: Duration = Duration::from_secs(2);
const TRANSIT_WAIT_LIFETIME: Duration = Duration::from_secs(10);
/// Small permits have a reserve of the capacity divided by this.
const RESERVE_DIVISOR: usize = 16;

pub(crate) struct Budget {
    /// Names the resource in errors.
    name: &'static str,
    capacity: usize,
    permits: Arc<Semaphore>,
    reserve: Arc<Semaphore>,
    stalls: Mutex<StallTable>,
    excess_stalls: Notify,
    /// A timeout above [`TRANSIT_TIMEOUT_MIN`], and the time at which a wait last needed it.
    transit_timeout: Mutex<Option<(Duration, Instant)>>,
}

#[derive(Default)]
struct StallTable {
    by_id: BTreeMap<u64, Stall>,
    /// The stalls whose amount is not zero. Ids ascend with time, so the first has stalled longest.
    holding_ids: BTreeSet<u64>,
    next_id: u64,
    total_amount: usize,
}

impl StallTable {
    fn remove_stall(&mut self, stall_id: u64) {
        self.holding_ids.remove(&stall_id);
        self.total_amount -= self.by_id.remove(&stall_id).map_or(0, |stall| stall.amount);
    }
}

struct Stall {
    start_time: Instant,
    amount: usize,
    /// Dropping this evicts the connection.
    _eviction: oneshot::Sender<Infallible>,
}

impl Budget {
    pub(crate) fn new(name: &'static str, capacity: usize) -> Self {
        let [permits, reserve] = [capacity, capacity / RESERVE_DIVISOR].map(|amount| Arc::new(Semaphore::new(amount)));
        let (stalls, excess_stalls, transit_timeout) = Default::default();
        Self { name, capacity, permits, reserve, stalls, excess_stalls, transit_timeout }
    }

    /// Records that a peer has acknowledged packets that had been in transit for `duration`.
    pub(crate) fn record_transit_wait(&self, duration: Duration) {
        let timeout = duration.saturating_mul(TRANSIT_TIMEOUT_FACTOR).min(RECONNECT_TIMEOUT);
        if timeout > TRANSIT_TIMEOUT_MIN && timeout >= self.get_transit_timeout() {
            *self.transit_timeout.lock() = Some((timeout, Instant::now()));
        }
    }

    /// Returns for how long a connection with packets in transit must not count as stalled.
    pub(crate) fn get_transit_timeout(&self) -> Duration {
        let recent = self.transit_timeout.lock().filter(|(_, time)| time.elapsed() < TRANSIT_WAIT_LIFETIME);
        recent.map_or(TRANSIT_TIMEOUT_MIN, |(timeout, _)| timeout)
    }

    /// Waits in FIFO order for `amount`, which must not exceed half of the capacity.
    pub(crate) async fn acquire_permit(&self, amount: usize) -> OwnedSemaphorePermit {
        self.permits.clone().acquire_many_owned(amount as u32).await.expect("the semaphore is never closed")
    }

    /// Like [`Self::acquire_permit`], but also queues for the reserve, where it waits behind no large permit.
    pub(crate) async fn acquire_small_permit(&self, amount: usize) -> OwnedSemaphorePermit {
        tokio::select! {
            biased;
            permit = self.acquire_permit(amount) => permit,
            Ok(permit) = self.reserve.clone().acquire_many_owned(amount as u32) => permit,
        }
    }

    pub(crate) fn get_used_amount(&self) -> usize {
        self.capacity - self.permits.available_permits()
    }

    /// Returns a permit only if half of the budget stays free.
    pub(crate) fn try_acquire_spare_permit(&self, amount: usize) -> Option<OwnedSemaphorePermit> {
        let is_spare = self.permits.available_permits() >= self.capacity / 2 + amount;
        is_spare.then(|| self.permits.clone().try_acquire_many_owned(amount as u32).ok())?
    }

    /// Awaits `progress`, which depends on the peer, while the connection holds `get_amount()` of the budget. Returns
    /// an error if the connection is evicted first.
    pub(crate) async fn wait_for_peer<T>(
        &self,
        get_amount: impl Fn() -> usize,
        progress: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut progress = pin!(progress);
        let mut registration = None;
        poll_fn(|context| {
            // Progress comes first: a peer is not at fault if this process was slow to poll its socket.
            if let Poll::Ready(result) = progress.as_mut().poll(context) {
                return Poll::Ready(result);
            }
            let registration = registration.get_or_insert_with(|| self.register_stall());
            self.set_stalled_amount(registration.stall_id, get_amount());
            Pin::new(&mut registration.eviction).poll(context).map(|_| {
                Err(Error::Unavailable(format!("the connection stalled longest while the {} was short", self.name)))
            })
        })
        .await
    }

    /// Evicts connections for as long as it is polled. It runs no timer while stalls are within their share.
    pub(crate) async fn evict_stalled_connections(&self) -> Infallible {
        loop {
            match self.evict_expired_stalls() {
                Some(deadline) => tokio::time::sleep_until(deadline).await,
                None => self.excess_stalls.notified().await,
            }
        }
    }

    /// Returns when the next stall becomes evictable, if stalls still exceed their share.
    fn evict_expired_stalls(&self) -> Option<Instant> {
        let stalls = &mut *self.stalls.lock();
        while stalls.total_amount > self.capacity / 2 {
            let oldest_id = *stalls.holding_ids.first()?;
            let deadline = stalls.by_id[&oldest_id].start_time + EVICTABLE_STALL_DURATION;
            if deadline > Instant::now() {
                return Some(deadline);
            }
            stalls.remove_stall(oldest_id);
        }
        None
    }

    fn register_stall(&self) -> StallRegistration<'_> {
        let (sender, eviction) = oneshot::channel();
        let mut stalls = self.stalls.lock();
        let stall_id = stalls.next_id;
        stalls.next_id += 1;
        stalls.by_id.insert(stall_id, Stall { start_time: Instant::now(), amount: 0, _eviction: sender });
        StallRegistration { budget: self, stall_id, eviction }
    }

    fn set_stalled_amount(&self, stall_id: u64, amount: usize) {
        let stalls = &mut *self.stalls.lock();
        if let Some(stall) = stalls.by_id.get_mut(&stall_id) {
            stalls.total_amount = stalls.total_amount - stall.amount + amount;
            stall.amount = amount;
            if amount == 0 {
                stalls.holding_ids.remove(&stall_id);
            } else {
                stalls.holding_ids.insert(stall_id);
            }
        }
        if stalls.total_amount > self.capacity / 2 {
            self.excess_stalls.notify_one();
        }
    }
}

struct StallRegistration<'a> {
    budget: &'a Budget,
    stall_id: u64,
    eviction: oneshot::Receiver<Infallible>,
}

impl Drop for StallRegistration<'_> {
    fn drop(&mut self) {
        // Otherwise removing the entry would wake this task.
        self.eviction.close();
        self.budget.stalls.lock().remove_stall(self.stall_id);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_older_stall_that_holds_nothing_is_not_evicted() {
        let budget = Budget::new("test budget", 100);
        let wait_for_peer = |amount| budget.wait_for_peer(move || amount, std::future::pending::<Result<()>>());
        let (mut empty, holding) = (pin!(wait_for_peer(0)), wait_for_peer(60));
        assert!(empty.as_mut().now_or_never().is_none());
        tokio::select! {
            result = holding => assert!(result.is_err()),
            never = budget.evict_stalled_connections() => match never {},
        }
        assert!(empty.now_or_never().is_none());
    }
}
