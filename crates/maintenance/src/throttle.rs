//! Bounds the memory of a server's background I/O, and makes it yield to clients.
//!
//! While no client uses the server, operations run concurrently up to the memory bound.
//!
//! Rebuild keeps that bound until the clients' byte rate per target exceeds [`LIGHT_LOAD_BYTES_PER_SECOND`]. It then has
//! a smaller budget of bytes in flight per target. Devices and links serve their users in proportion to the bytes that
//! each has queued, so the budget is a share of any hardware's rate. `journal/rebuild.md` has the measurements.
//!
//! While clients wait for the link or a device, at any rate, rebuild also needs credit from its [`RebuildShare`].
//!
//! Scrub has a smaller budget of the same kind, and limits its own rate.
//!
//! Aggregation yields to any client request: it runs one operation at a time, each followed by a pause of its duration.
//!
//! The head of a queue waits at most [`ADMISSION_DELAY_MAX`] for other work, so no class starves.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochstore_protocol::TransferCounters;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::rebuild_share::RebuildShare;

/// Returns the totals of each direction of a server's link and devices. It must not block.
pub type ResourceLister = Box<dyn Fn() -> Vec<TransferCounters> + Send + Sync>;

/// Upper bound of the bytes in flight, per target. Holders merge more of the reads if more are queued.
const TARGET_BYTES_MAX: usize = 128 << 20;
/// How long after its last request a client counts as active.
const CLIENT_ACTIVITY_WINDOW: Duration = Duration::from_millis(300);
/// The client load per target up to which rebuild runs at full speed.
const LIGHT_LOAD_BYTES_PER_SECOND: u64 = 8 << 20;
/// For how long a heavy load counts after its end. That covers a checkpoint's slower servers and its commit.
const HEAVY_LOAD_HOLD_TIME: Duration = Duration::from_millis(1500);
/// For work that can wait, a load counts after its end for twice its duration, up to this. Slower servers are still busy then.
const LOAD_TAIL_DURATION_MAX: Duration = Duration::from_secs(30);
/// The least load of one client request, which also costs a device operation.
const REQUEST_BYTES_MIN: usize = 8 << 10;
/// Rebuild's bytes in flight per target under heavy client load: about one stripe of the largest size.
const REBUILD_BUDGET_BYTES: usize = 4 << 20;
/// The same for stripes without redundancy.
const CRITICAL_BUDGET_BYTES: usize = 16 << 20;
/// The same for scrub, which counts each fragment with the largest size.
const SCRUB_BUDGET_BYTES: usize = 2 << 20;
const ADMISSION_DELAY_MAX: Duration = Duration::from_secs(1);
/// Far below the timeouts of the session that waits for the reply.
const ORDER_ADMISSION_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the first operation in line checks whether it may start.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The urgency of an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WorkClass {
    /// Rebuild of a stripe that has no redundancy left. All other classes wait for it.
    Critical,
    /// Aggregation while space or memory is short. It does not yield, because clients depend on it.
    Reclamation,
    Aggregation,
    Rebuild,
    Scrub,
}

#[derive(Default)]
struct State {
    /// The end of the pause after the last aggregation.
    pause_end: Option<Instant>,
    /// The bytes that running operations hold, apart from scrub.
    running_bytes: usize,
    scrub_bytes: usize,
    /// Count of critical operations that are waiting or running.
    critical_count: usize,
}

impl State {
    fn get_running_bytes_mut(&mut self, class: WorkClass) -> &mut usize {
        if class == WorkClass::Scrub { &mut self.scrub_bytes } else { &mut self.running_bytes }
    }
}

pub(crate) struct Throttle {
    origin: Instant,
    /// Until when clients count as active, in milliseconds since `origin`.
    client_activity_end: AtomicU64,
    /// A leaky bucket: when the clients' bytes would be transferred at the light rate, in nanoseconds since `origin`.
    client_backlog_end: AtomicU64,
    client_bytes: AtomicU64,
    pub list_resources: OnceLock<ResourceLister>,
    rebuild_share: Mutex<RebuildShare>,
    /// When the last observed load began, and when its tail ends, since `origin`.
    load_period: Mutex<Range<Duration>>,
    target_count: usize,
    state: Mutex<State>,
    /// First-in, first-out queues, so that only one operation of each polls.
    critical_queue: tokio::sync::Mutex<()>,
    rebuild_queue: tokio::sync::Mutex<()>,
    aggregation_queue: tokio::sync::Mutex<()>,
    scrub_queue: tokio::sync::Mutex<()>,
    operation_ended: Notify,
    memory: Semaphore,
}

/// An operation that is waiting or running. Dropping it ends the operation.
pub(crate) struct WorkPermit<'a> {
    throttle: &'a Throttle,
    class: WorkClass,
    byte_count: usize,
    start: Option<Instant>,
    memory: Option<SemaphorePermit<'a>>,
}

impl Throttle {
    pub fn new(target_count: usize) -> Self {
        let target_count = target_count.max(1);
        Self {
            origin: Instant::now(),
            client_activity_end: AtomicU64::new(0),
            client_backlog_end: AtomicU64::new(0),
            client_bytes: AtomicU64::new(0),
            list_resources: OnceLock::new(),
            rebuild_share: Mutex::default(),
            load_period: Mutex::default(),
            target_count,
            state: Mutex::default(),
            critical_queue: tokio::sync::Mutex::new(()),
            rebuild_queue: tokio::sync::Mutex::new(()),
            aggregation_queue: tokio::sync::Mutex::new(()),
            scrub_queue: tokio::sync::Mutex::new(()),
            operation_ended: Notify::new(),
            memory: Semaphore::new(TARGET_BYTES_MAX * target_count),
        }
    }

    /// Records a client request that transfers `byte_count` bytes.
    pub fn record_client_request(&self, byte_count: usize) {
        self.client_bytes.fetch_add(byte_count.min(TARGET_BYTES_MAX) as u64, Ordering::Relaxed);
        let now = self.origin.elapsed();
        let end = (now + CLIENT_ACTIVITY_WINDOW).as_millis() as u64;
        if self.client_activity_end.load(Ordering::Relaxed) < end {
            self.client_activity_end.store(end, Ordering::Relaxed);
        }
        let light_rate = LIGHT_LOAD_BYTES_PER_SECOND * self.target_count as u64;
        let cost_nanoseconds = (byte_count.max(REQUEST_BYTES_MIN) as u64).saturating_mul(1_000_000_000) / light_rate;
        // The bound makes the load light again `HEAVY_LOAD_HOLD_TIME` after a burst, however large that was.
        let backlog_end_max = (now + CLIENT_ACTIVITY_WINDOW + HEAVY_LOAD_HOLD_TIME).as_millis() as u64 * 1_000_000;
        _ = self.client_backlog_end.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |backlog_end| {
            let new_end = backlog_end.max(now.as_nanos() as u64) + cost_nanoseconds;
            (backlog_end < backlog_end_max).then_some(new_end.min(backlog_end_max))
        });
    }

    /// Waits until an operation that holds `byte_count` bytes may start.
    pub async fn admit_work(&self, class: WorkClass, byte_count: usize) -> WorkPermit<'_> {
        self.state.lock().critical_count += usize::from(class == WorkClass::Critical);
        let byte_count = byte_count.min(TARGET_BYTES_MAX * self.target_count);
        let mut permit = WorkPermit { throttle: self, class, byte_count, start: None, memory: None };
        let _queue_guard = match class {
            WorkClass::Reclamation => None,
            WorkClass::Critical => Some(self.critical_queue.lock().await),
            WorkClass::Rebuild => Some(self.rebuild_queue.lock().await),
            WorkClass::Aggregation => Some(self.aggregation_queue.lock().await),
            WorkClass::Scrub => Some(self.scrub_queue.lock().await),
        };
        let deadline = Instant::now() + ADMISSION_DELAY_MAX;
        while !self.may_start(class) && Instant::now() < deadline {
            _ = timeout(POLL_INTERVAL, self.operation_ended.notified()).await;
        }
        while matches!(class, WorkClass::Critical | WorkClass::Rebuild) && !self.try_charge_rebuild(class, byte_count) {
            sleep(POLL_INTERVAL).await;
        }
        let permit_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
        permit.memory = self.memory.acquire_many(permit_count).await.ok();
        permit.start = Some(Instant::now());
        *self.state.lock().get_running_bytes_mut(class) += byte_count;
        permit
    }

    /// Like [`Self::admit_work`], for an operation whose sender waits. Returns `None` instead of waiting for critical
    /// work, or for longer than [`ORDER_ADMISSION_TIMEOUT`].
    pub async fn admit_order(&self, class: WorkClass, byte_count: usize) -> Option<WorkPermit<'_>> {
        if class != WorkClass::Critical && self.state.lock().critical_count > 0 {
            return None;
        }
        timeout(ORDER_ADMISSION_TIMEOUT, self.admit_work(class, byte_count)).await.ok()
    }

    pub fn is_client_load_heavy(&self) -> bool {
        let backlog_end = Duration::from_nanos(self.client_backlog_end.load(Ordering::Relaxed));
        backlog_end > self.origin.elapsed() + CLIENT_ACTIVITY_WINDOW
    }

    /// Returns whether the clients' load is heavy, or samples show that they wait for the link or a device. The
    /// tail of such a load counts too.
    pub fn is_under_load(&self) -> bool {
        self.check_client_load(RebuildShare::has_measured_contention)
    }

    /// The opposite of [`Self::is_under_load`], but also false while clients are active and a second sample is missing.
    pub fn is_server_idle(&self) -> bool {
        !self.check_client_load(RebuildShare::has_contention)
    }

    fn check_client_load(&self, has_contention: fn(&RebuildShare, Duration) -> bool) -> bool {
        let (now, client_bytes) = (self.origin.elapsed(), self.client_bytes.load(Ordering::Relaxed));
        let activity_end = Duration::from_millis(self.client_activity_end.load(Ordering::Relaxed));
        let mut period = self.load_period.lock();
        if activity_end.is_zero() || now >= activity_end + HEAVY_LOAD_HOLD_TIME {
            return now < period.end;
        }
        let mut share = self.rebuild_share.lock();
        share.update_sample(now, client_bytes, || self.list_resource_counters());
        if share.has_measured_contention(now) || self.is_client_load_heavy() {
            let start = if now < period.end { period.start } else { now };
            *period = start..now + (2 * (now - start)).clamp(HEAVY_LOAD_HOLD_TIME, LOAD_TAIL_DURATION_MAX);
        }
        now < period.end || has_contention(&share, now)
    }

    fn list_resource_counters(&self) -> Vec<TransferCounters> {
        self.list_resources.get().map(|list_resources| list_resources()).unwrap_or_default()
    }

    /// Under contention, stripes without redundancy get the whole share.
    fn try_charge_rebuild(&self, class: WorkClass, byte_count: usize) -> bool {
        let is_preempted = class != WorkClass::Critical && self.state.lock().critical_count > 0;
        let mut share = self.rebuild_share.lock();
        let (now, client_bytes) = (self.origin.elapsed(), self.client_bytes.load(Ordering::Relaxed));
        !(is_preempted && share.has_contention(now))
            && share.try_admit(now, client_bytes, byte_count as u64, || self.list_resource_counters())
    }

    fn may_start(&self, class: WorkClass) -> bool {
        let (state, now) = (self.state.lock(), Instant::now());
        let is_client_idle =
            now - self.origin >= Duration::from_millis(self.client_activity_end.load(Ordering::Relaxed));
        let is_load_light = !self.is_client_load_heavy();
        let target_bytes = state.running_bytes / self.target_count;
        match class {
            WorkClass::Reclamation => true,
            WorkClass::Critical => is_load_light || target_bytes < CRITICAL_BUDGET_BYTES,
            _ if state.critical_count > 0 => false,
            WorkClass::Rebuild => is_load_light || target_bytes < REBUILD_BUDGET_BYTES,
            WorkClass::Scrub => is_load_light || state.scrub_bytes / self.target_count < SCRUB_BUDGET_BYTES,
            WorkClass::Aggregation => {
                is_client_idle || state.running_bytes == 0 && state.pause_end.is_none_or(|end| end <= now)
            }
        }
    }
}

impl Drop for WorkPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.throttle.state.lock();
        state.critical_count -= usize::from(self.class == WorkClass::Critical);
        if let Some(start) = self.start {
            *state.get_running_bytes_mut(self.class) -= self.byte_count;
            if self.class == WorkClass::Aggregation {
                state.pause_end = Some(Instant::now() + start.elapsed());
            }
            drop(state);
            self.throttle.operation_ended.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const OPERATION_DURATION: Duration = Duration::from_millis(20);

    /// Returns the simulated time at which an operation of `class` was admitted.
    async fn run_operation(throttle: &Throttle, class: WorkClass, byte_count: usize, origin: Instant) -> Duration {
        let _permit = throttle.admit_work(class, byte_count).await;
        let admitted = origin.elapsed();
        sleep(OPERATION_DURATION).await;
        admitted
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_server_runs_operations_concurrently_up_to_the_memory_bound() {
        let (throttle, origin) = (Throttle::new(1), Instant::now());
        let operations = (0..5).map(|_| run_operation(&throttle, WorkClass::Rebuild, TARGET_BYTES_MAX / 4, origin));
        let admitted = join_all(operations).await;
        assert_eq!(admitted[..4], [Duration::ZERO; 4]);
        assert_eq!(admitted[4], OPERATION_DURATION);
    }

    /// Returns how many of 100 operations of 1 MiB start without delay.
    async fn count_concurrent_operations(throttle: &Throttle, class: WorkClass) -> usize {
        let origin = Instant::now();
        let admitted = join_all((0..100).map(|_| run_operation(throttle, class, 1 << 20, origin))).await;
        admitted.iter().filter(|delay| delay.is_zero()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn concurrency_follows_the_client_byte_rate_per_target() {
        for (class, target_count, requests_per_second, request_bytes, expected_count) in [
            (WorkClass::Rebuild, 1, 7, 128 << 10, 100),
            (WorkClass::Critical, 1, 7, 128 << 10, 100),
            (WorkClass::Rebuild, 1, 100, 128 << 10, 4),
            (WorkClass::Critical, 1, 100, 128 << 10, 16),
            (WorkClass::Rebuild, 1, 2000, 1, 4),
            (WorkClass::Rebuild, 4, 100, 128 << 10, 100),
            (WorkClass::Rebuild, 4, 400, 128 << 10, 16),
            (WorkClass::Critical, 4, 400, 128 << 10, 64),
            (WorkClass::Scrub, 1, 7, 128 << 10, 100),
            (WorkClass::Scrub, 4, 400, 128 << 10, 8),
        ] {
            let (throttle, origin) = (Throttle::new(target_count), Instant::now());
            for index in 0..3 * requests_per_second {
                tokio::time::sleep_until(origin + Duration::from_millis(index * 1000 / requests_per_second)).await;
                throttle.record_client_request(request_bytes);
            }
            let count = count_concurrent_operations(&throttle, class).await;
            assert_eq!(count, expected_count, "{class:?}, {target_count} targets, {requests_per_second} requests/s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn aggregation_pauses_while_clients_are_active_and_does_not_delay_rebuild() {
        let (throttle, origin) = (Throttle::new(1), Instant::now());
        throttle.record_client_request(1);
        let admitted = join_all((0..2).map(|_| run_operation(&throttle, WorkClass::Aggregation, 1, origin))).await;
        assert_eq!(admitted, [0, 2].map(|count| OPERATION_DURATION * count));
        let origin = Instant::now();
        let operations =
            [WorkClass::Aggregation, WorkClass::Rebuild].map(|class| run_operation(&throttle, class, 1, origin));
        let admitted = join_all(operations).await;
        assert!(admitted[0] >= OPERATION_DURATION && admitted[1].is_zero(), "{admitted:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_is_idle_unless_the_load_is_heavy_or_clients_wait() {
        for (request_bytes, has_backlog, is_idle) in
            [(1 << 10, false, true), (1 << 10, true, false), (2 << 20, false, false)]
        {
            let (throttle, origin) = (Throttle::new(1), Instant::now());
            let list_resources = move || {
                vec![TransferCounters { backlog_duration: origin.elapsed() * has_backlog.into(), ..Default::default() }]
            };
            throttle.list_resources.get_or_init(|| Box::new(list_resources));
            assert!(throttle.is_server_idle());
            for index in 0..30 {
                throttle.record_client_request(request_bytes);
                sleep(Duration::from_millis(100)).await;
                assert!(throttle.is_server_idle() == is_idle || index < 5, "request_bytes={request_bytes}");
            }
            // The load has lasted for nearly 3 s.
            sleep(Duration::from_secs(4)).await;
            assert_eq!(throttle.is_server_idle(), is_idle);
            sleep(Duration::from_secs(2)).await;
            assert!(throttle.is_server_idle());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_burst_limits_work_only_for_the_hold_time() {
        for class in [WorkClass::Rebuild, WorkClass::Scrub] {
            let throttle = Throttle::new(1);
            throttle.record_client_request(usize::MAX);
            sleep(HEAVY_LOAD_HOLD_TIME - OPERATION_DURATION).await;
            assert!(throttle.is_client_load_heavy());
            sleep(OPERATION_DURATION).await;
            assert_eq!(count_concurrent_operations(&throttle, class).await, 100);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn critical_work_goes_first_but_starves_nothing() {
        let (throttle, origin) = (Throttle::new(1), Instant::now());
        let critical = throttle.admit_work(WorkClass::Critical, 1).await;
        assert!(throttle.admit_order(WorkClass::Rebuild, 1).await.is_none());
        assert!(throttle.admit_order(WorkClass::Critical, 1).await.is_some());
        assert_eq!(run_operation(&throttle, WorkClass::Scrub, 1, origin).await, ADMISSION_DELAY_MAX);
        drop(critical);
        assert_eq!(run_operation(&throttle, WorkClass::Scrub, usize::MAX, Instant::now()).await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn critical_work_gets_the_share_of_a_slow_saturated_link_first() {
        const MIB_PER_SECOND: u64 = 1;
        let (throttle, origin) = (Throttle::new(1), Instant::now());
        let list_resources = move || {
            let byte_count = origin.elapsed().as_millis() as u64 * (MIB_PER_SECOND << 20) / 1000;
            vec![TransferCounters { byte_count, backlog_duration: origin.elapsed(), ..Default::default() }]
        };
        assert!(throttle.list_resources.set(Box::new(list_resources)).is_ok());
        let load = async {
            loop {
                sleep(Duration::from_millis(125)).await;
                throttle.record_client_request((MIB_PER_SECOND << 20) as usize / 8);
            }
        };
        let classes = [WorkClass::Rebuild, WorkClass::Critical, WorkClass::Critical];
        tokio::select! {
            admitted = join_all(classes.map(|class| run_operation(&throttle, class, 1 << 19, origin))) => {
                assert_eq!(Vec::from_iter(admitted.iter().map(Duration::as_secs)), [13, 4, 9]);
            }
            _ = load => {}
        }
    }
}
