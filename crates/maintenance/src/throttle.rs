//! Bounds the memory of a server's background I/O, and makes it yield to clients.
//!
//! While no client uses the server, operations run concurrently up to the memory bound. While one does, they run one at
//! a time, and each is followed by a pause proportional to its duration. A loaded pool makes operations slow and so
//! makes the pauses long, without any configured rate. No operation waits longer than [`ADMISSION_DELAY_MAX`] for its
//! turn once it is first in line, so background work never starves.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

/// Upper bound of the bytes in flight, per target. Holders merge more of the reads if more are queued.
const TARGET_BYTES_MAX: usize = 128 << 20;
/// How long after its last request a client counts as active.
const CLIENT_ACTIVITY_WINDOW: Duration = Duration::from_millis(300);
const ADMISSION_DELAY_MAX: Duration = Duration::from_secs(1);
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

impl WorkClass {
    /// Returns the pause after an operation as a multiple of its duration, while clients are active.
    fn get_pause_factor(self) -> u32 {
        match self {
            Self::Critical | Self::Reclamation => 0,
            Self::Aggregation => 1,
            Self::Rebuild => 3,
            Self::Scrub => 9,
        }
    }
}

#[derive(Default)]
struct State {
    pause_end: Option<Instant>,
    running_count: usize,
    /// Count of critical operations that are waiting or running.
    critical_count: usize,
}

pub(crate) struct Throttle {
    origin: Instant,
    /// Until when clients count as active, in milliseconds since `origin`.
    client_activity_end: AtomicU64,
    state: Mutex<State>,
    /// First-in, first-out queues, so that only one operation of each polls.
    critical_queue: tokio::sync::Mutex<()>,
    normal_queue: tokio::sync::Mutex<()>,
    memory: Semaphore,
    memory_bytes: usize,
}

/// An operation that is waiting or running. Dropping it ends the operation.
pub(crate) struct WorkPermit<'a> {
    throttle: &'a Throttle,
    class: WorkClass,
    start: Option<Instant>,
    memory: Option<SemaphorePermit<'a>>,
}

impl Throttle {
    pub fn new(target_count: usize) -> Self {
        let memory_bytes = TARGET_BYTES_MAX * target_count.max(1);
        Self {
            origin: Instant::now(),
            client_activity_end: AtomicU64::new(0),
            state: Mutex::default(),
            critical_queue: tokio::sync::Mutex::new(()),
            normal_queue: tokio::sync::Mutex::new(()),
            memory: Semaphore::new(memory_bytes),
            memory_bytes,
        }
    }

    /// Writes to a shared cache line at most once per millisecond.
    pub fn record_client_request(&self) {
        let end = (self.origin.elapsed() + CLIENT_ACTIVITY_WINDOW).as_millis() as u64;
        if self.client_activity_end.load(Ordering::Relaxed) < end {
            self.client_activity_end.store(end, Ordering::Relaxed);
        }
    }

    /// Waits until an operation that holds `byte_count` bytes may start.
    pub async fn admit_work(&self, class: WorkClass, byte_count: usize) -> WorkPermit<'_> {
        self.state.lock().critical_count += usize::from(class == WorkClass::Critical);
        let mut permit = WorkPermit { throttle: self, class, start: None, memory: None };
        let _first_in_line = match class {
            WorkClass::Reclamation => None,
            WorkClass::Critical => Some(self.critical_queue.lock().await),
            _ => Some(self.normal_queue.lock().await),
        };
        let deadline = Instant::now() + ADMISSION_DELAY_MAX;
        while !self.may_start(class) && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
        let permit_count = u32::try_from(byte_count.min(self.memory_bytes)).unwrap_or(u32::MAX);
        permit.memory = self.memory.acquire_many(permit_count).await.ok();
        permit.start = Some(Instant::now());
        self.state.lock().running_count += 1;
        permit
    }

    fn may_start(&self, class: WorkClass) -> bool {
        let (state, now) = (self.state.lock(), Instant::now());
        let is_client_idle =
            now - self.origin >= Duration::from_millis(self.client_activity_end.load(Ordering::Relaxed));
        match class {
            WorkClass::Reclamation => true,
            WorkClass::Critical => is_client_idle || state.running_count == 0,
            _ if state.critical_count > 0 => false,
            _ => is_client_idle || state.running_count == 0 && state.pause_end.is_none_or(|end| end <= now),
        }
    }
}

impl Drop for WorkPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.throttle.state.lock();
        state.critical_count -= usize::from(self.class == WorkClass::Critical);
        if let Some(start) = self.start {
            state.running_count -= 1;
            state.pause_end = Some(Instant::now() + start.elapsed() * self.class.get_pause_factor());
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

    #[tokio::test(start_paused = true)]
    async fn rebuild_pauses_while_clients_are_active() {
        let (throttle, origin) = (Throttle::new(1), Instant::now());
        throttle.record_client_request();
        let admitted = join_all((0..3).map(|_| run_operation(&throttle, WorkClass::Rebuild, 1, origin))).await;
        assert_eq!(admitted, [0, 4, 8].map(|count| OPERATION_DURATION * count));
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_request_before_the_activity_window_delays_nothing() {
        let throttle = Throttle::new(1);
        throttle.record_client_request();
        sleep(CLIENT_ACTIVITY_WINDOW).await;
        let origin = Instant::now();
        let admitted = join_all((0..3).map(|_| run_operation(&throttle, WorkClass::Rebuild, 1, origin))).await;
        assert_eq!(admitted, [Duration::ZERO; 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn critical_work_goes_first_but_starves_nothing() {
        let (throttle, origin) = (Throttle::new(1), Instant::now());
        let critical = throttle.admit_work(WorkClass::Critical, 1).await;
        assert_eq!(run_operation(&throttle, WorkClass::Scrub, 1, origin).await, ADMISSION_DELAY_MAX);
        drop(critical);
        assert_eq!(run_operation(&throttle, WorkClass::Scrub, usize::MAX, Instant::now()).await, Duration::ZERO);
    }
}
