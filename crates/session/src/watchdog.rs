//! The session's only periodic timer.
//!
//! Requests have no timers of their own. While any operation is active, the watchdog ticks, looks for silent
//! connections, and wakes the operations that wait for replies. The ticks become rare while no new request starts, because
//! replies and maps wake their operations themselves. See `journal/waiting-ranks.md`.
//!
//! Timeouts are measured in *active time*, which stops soon after a missed tick. A process that was suspended for minutes
//! therefore resumes with its timeouts intact.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochstore_protocol::ServerId;
use epochstore_protocol::timeouts::{PROGRESS_INTERVAL_MAX, REPORT_TIMEOUT};
use epochstore_transport::KernelTimer;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::Session;
use crate::map_check::MapCheck;
use crate::pool_start::PoolStart;
use crate::session::Shared;
use crate::timeout::{ProgressTimer, QUEUE_WAIT_MIN, SessionTimes, compute_added_queue_time};

/// The interval of the ticks is half of the time since the last request, within these bounds.
const TICK_INTERVAL_MIN: Duration = Duration::from_millis(200);
const TICK_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// A short timeout lowers the upper bound, so that it lasts this many ticks.
const TIMEOUT_TICK_COUNT_MIN: u32 = 16;
/// A session that was idle may have an old map that lists failed servers. It fetches the map if a request is unanswered
/// for half of this time, this long after its activity began.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(50);
/// Active time stops once a tick is this late.
const TICK_DELAY_MAX: Duration = Duration::from_millis(300);
/// The time of the last progress is this exact, which keeps its cache line shared between threads.
const PROGRESS_RESOLUTION_MILLISECONDS: u64 = 16;
/// A server that has been silent for this long is lagging: stripes that wait only for it leave the in-flight budget.
/// It need not have failed. A leader that holds a commit for a paused backup is silent too.
pub(crate) const LAG_TIMEOUT: Duration = Duration::from_millis(150);
/// A server that has been silent for this long is suspected, or disconnected if the map says that it is unreachable and no
/// read requires it, or if the session may no longer fetch maps.
pub(crate) const SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
/// If more servers than this are suspected together, the cause is taken to be overload or this client's own network.
pub(crate) const SILENT_SERVER_COUNT_MAX: usize = 3;

/// In ascending order.
pub(crate) type LaggingServers = Arc<[ServerId]>;

/// The holders of a stripe that a read cannot decode without the down ones.
pub(crate) struct RequiredHolders(Vec<ServerId>);

/// Active time. Only the tick task changes it.
struct ActiveClock {
    origin: Instant,
    /// The time since `origin` for which the clock has been stopped.
    stopped_milliseconds: AtomicU64,
    /// The active time at which it stops next.
    limit_milliseconds: AtomicU64,
}

impl Default for ActiveClock {
    fn default() -> Self {
        Self { origin: Instant::now(), stopped_milliseconds: 0.into(), limit_milliseconds: 0.into() }
    }
}

impl ActiveClock {
    fn get_milliseconds(&self) -> u64 {
        // A raised limit implies the stop that preceded it, so the result never decreases.
        let limit = self.limit_milliseconds.load(Ordering::Acquire);
        let stopped = self.stopped_milliseconds.load(Ordering::Acquire);
        (self.origin.elapsed().as_millis() as u64).saturating_sub(stopped).min(limit)
    }

    /// Lets the clock run for at least `duration` from now.
    fn extend_limit(&self, duration: Duration) {
        let (elapsed, limit) =
            (self.origin.elapsed().as_millis() as u64, self.limit_milliseconds.load(Ordering::Relaxed));
        let now = elapsed.saturating_sub(self.stopped_milliseconds.load(Ordering::Relaxed)).min(limit);
        self.stopped_milliseconds.store(elapsed - now, Ordering::Release);
        self.limit_milliseconds.store(limit.max(now + duration.as_millis() as u64), Ordering::Release);
    }
}

#[derive(Default)]
struct TickSchedule {
    /// `None` while the tick task does not run.
    next_time: Option<Instant>,
    /// The first request after the last tick that had any.
    request_time: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Watchdog {
    clock: ActiveClock,
    schedule: Mutex<TickSchedule>,
    /// Tells the tick task that `next_time` is earlier.
    tick_requested: Notify,
    /// Whether a request has started since the last tick.
    has_new_request: AtomicBool,
    /// The active time of the last successful reply from a holder or leader.
    progress_milliseconds: AtomicU64,
    /// The active time of the last verdict on a pool service update.
    pub pool_verdict_time: Mutex<Duration>,
    activity_count: AtomicUsize,
    is_running: AtomicBool,
    lagging_servers: RwLock<LaggingServers>,
    pub map_check: MapCheck,
    queue_milliseconds: AtomicU64,
    pool_start: Mutex<PoolStart>,
    /// Its `progress_time`, readable without the lock.
    pool_start_milliseconds: AtomicU64,
    required_holders: Mutex<Vec<Weak<RequiredHolders>>>,
}

impl Watchdog {
    pub fn get_active_time(&self) -> Duration {
        Duration::from_millis(self.clock.get_milliseconds())
    }

    /// Makes the next tick happen within `delay`. The caller must be active, and repeat the call after each tick.
    pub fn request_tick(&self, delay: Duration) {
        let (time, next_time) = (Instant::now() + delay, &mut self.schedule.lock().next_time);
        if next_time.is_none_or(|next_time| time < next_time) {
            *next_time = Some(time);
            self.tick_requested.notify_one();
        }
    }

    pub fn get_next_tick_time(&self) -> Instant {
        self.schedule.lock().next_time.unwrap_or_else(Instant::now)
    }

    /// Returns to frequent ticks, since the server of a new request may have failed.
    pub fn record_request(&self) {
        if !self.has_new_request.load(Ordering::Relaxed) && !self.has_new_request.swap(true, Ordering::Relaxed) {
            self.schedule.lock().request_time = Some(Instant::now());
            self.request_tick(TICK_INTERVAL_MIN);
        }
    }

    async fn wait_for_tick(&self, timer: &mut KernelTimer) {
        loop {
            tokio::select! {
                biased;
                () = self.tick_requested.notified() => {}
                () = timer.sleep_until(self.get_next_tick_time()) => return,
            }
        }
    }

    fn schedule_next_tick(&self, timeout: Duration) {
        let (now, schedule) = (Instant::now(), &mut *self.schedule.lock());
        self.has_new_request.store(false, Ordering::Relaxed);
        let wait_duration = now - *schedule.request_time.get_or_insert(now);
        let interval_max = TICK_INTERVAL_MAX.min(timeout / TIMEOUT_TICK_COUNT_MIN);
        let interval = (wait_duration / 2).min(interval_max).max(TICK_INTERVAL_MIN);
        schedule.next_time = Some(now + interval);
        self.clock.extend_limit(interval + TICK_DELAY_MAX);
    }

    pub fn record_progress(&self) {
        let now = self.clock.get_milliseconds();
        if now >= self.progress_milliseconds.load(Ordering::Relaxed) + PROGRESS_RESOLUTION_MILLISECONDS {
            self.progress_milliseconds.store(now, Ordering::Relaxed);
        }
    }

    /// Calls `update` with the active time.
    pub fn update_pool_start(&self, update: impl FnOnce(&mut PoolStart, Duration)) {
        let pool_start = &mut *self.pool_start.lock();
        update(pool_start, self.get_active_time());
        self.pool_start_milliseconds.store(pool_start.progress_time.as_millis() as u64, Ordering::Relaxed);
    }

    /// Returns whether any operation is under way.
    pub fn is_active(&self) -> bool {
        self.activity_count.load(Ordering::SeqCst) > 0
    }

    pub fn get_lagging_servers(&self) -> LaggingServers {
        self.lagging_servers.read().clone()
    }

    /// Keeps silent connections to `holders` open although they are down, until the result is dropped.
    pub fn require_holders(&self, holders: &[ServerId]) -> Arc<RequiredHolders> {
        let required = Arc::new(RequiredHolders(holders.to_vec()));
        let mut entries = self.required_holders.lock();
        entries.retain(|entry| entry.strong_count() > 0);
        entries.push(Arc::downgrade(&required));
        required
    }

    fn is_holder_required(&self, server: ServerId) -> bool {
        self.required_holders.lock().iter().filter_map(Weak::upgrade).any(|entry| entry.0.contains(&server))
    }

    /// Returns whether the tick task must exit, and if so lets the next activity start another.
    fn try_stop(&self) -> bool {
        if self.activity_count.load(Ordering::SeqCst) > 0 {
            return false;
        }
        *self.lagging_servers.write() = LaggingServers::default();
        *self.schedule.lock() = TickSchedule::default();
        self.is_running.store(false, Ordering::SeqCst);
        // An activity that began before the store did not start a task.
        self.activity_count.load(Ordering::SeqCst) == 0 || self.is_running.swap(true, Ordering::SeqCst)
    }
}

/// Keeps the watchdog ticking.
pub(crate) struct Activity<'a>(&'a Watchdog);

impl Drop for Activity<'_> {
    fn drop(&mut self) {
        self.0.activity_count.fetch_sub(1, Ordering::SeqCst);
    }
}

impl Session {
    /// Returns a clock that advances only while this process runs and an operation of this session is active.
    pub fn get_active_time(&self) -> Duration {
        self.shared.watchdog.get_active_time()
    }

    /// Reads the clocks of a [`ProgressTimer`].
    pub fn get_times(&self) -> SessionTimes {
        let Watchdog { queue_milliseconds, progress_milliseconds, pool_start_milliseconds, .. } = &self.shared.watchdog;
        SessionTimes {
            active_time: self.get_active_time(),
            queue_time: Duration::from_millis(queue_milliseconds.load(Ordering::Relaxed)),
            progress_time: Duration::from_millis(progress_milliseconds.load(Ordering::Relaxed)),
            pool_start_time: Duration::from_millis(pool_start_milliseconds.load(Ordering::Relaxed)),
        }
    }

    /// Starts a wait with this session's timeout.
    pub fn start_timer(&self) -> ProgressTimer {
        ProgressTimer::new(self.shared.options.timeout, self.get_times())
    }

    /// Sleeps for `delay`, during which the active time advances.
    pub async fn sleep_in_active_time(&self, delay: Duration) {
        let _activity = self.begin_activity();
        sleep(delay).await;
    }

    pub(crate) fn begin_activity(&self) -> Activity<'_> {
        let watchdog = &self.shared.watchdog;
        watchdog.activity_count.fetch_add(1, Ordering::SeqCst);
        if !watchdog.is_running.load(Ordering::SeqCst) && !watchdog.is_running.swap(true, Ordering::SeqCst) {
            self.shared.runtime.spawn(self.clone().run_watchdog());
        }
        Activity(watchdog)
    }

    async fn run_watchdog(self) {
        tokio::select! {
            biased;
            () = self.run_ticks() => self.end_map_watch(),
            never = self.run_backup_polls() => match never {},
        }
        // This ends the map checks, which are no activity.
        self.shared.events.notify_waiters();
    }

    async fn run_ticks(&self) {
        let (watchdog, timeout) = (&self.shared.watchdog, self.shared.options.timeout);
        watchdog.clock.extend_limit(TICK_INTERVAL_MIN + TICK_DELAY_MAX);
        watchdog.request_tick(TICK_INTERVAL_MIN);
        let (mut queue_time, mut report_time) = (watchdog.get_active_time(), None);
        let mut timer = KernelTimer::create_timer();
        let mut first_check = pin!(sleep(FIRST_CHECK_DELAY).fuse());
        loop {
            tokio::select! {
                biased;
                () = &mut first_check => {
                    self.check_first_requests();
                    continue;
                }
                () = watchdog.wait_for_tick(&mut timer) => {}
            }
            let now = watchdog.get_active_time();
            let answer_delay = (self.shared.data_connections.take_longest_answer_delay())
                .max(self.shared.control_connector.take_longest_answer_delay());
            let is_reported = self.shared.data_connections.take_progress_report()
                || self.shared.control_connector.is_host_congested();
            let wait_duration = if is_reported { answer_delay.max(PROGRESS_INTERVAL_MAX) } else { answer_delay };
            if wait_duration >= QUEUE_WAIT_MIN {
                let added_time = compute_added_queue_time(wait_duration, now - std::mem::replace(&mut queue_time, now));
                watchdog.queue_milliseconds.fetch_add(added_time.as_millis() as u64, Ordering::Relaxed);
                watchdog.record_progress();
            }
            report_time = is_reported.then_some(now).or(report_time);
            if watchdog.try_stop() {
                return;
            }
            watchdog.schedule_next_tick(timeout);
            self.check_connections();
            self.check_map_version(report_time.is_some_and(|time| now < time + REPORT_TIMEOUT));
            self.shared.events.notify_waiters();
        }
    }

    fn check_first_requests(&self) {
        let Shared { data_connections, control_connector, watchdog, .. } = &*self.shared;
        let time_min = Some(FIRST_CHECK_DELAY / 2);
        let mut is_late = false;
        control_connector.visit_connections(|_, unresponsive_time| is_late |= unresponsive_time >= time_min);
        if watchdog.is_active()
            && !self.shared.maps.is_following_server()
            && (is_late || !data_connections.list_servers(self.get_placement().get_map(), time_min).is_empty())
        {
            self.watch_map();
        }
    }

    fn check_connections(&self) {
        let placement = self.get_placement();
        let map = placement.get_map();
        let mut lagging_servers = Vec::new();
        let mut suspects = Vec::new();
        for (server, unresponsive_time) in self.shared.data_connections.list_servers(map, Some(LAG_TIMEOUT)) {
            let Some((entry, unresponsive_time)) = map.get_server(server).zip(unresponsive_time) else { continue };
            lagging_servers.push(server);
            self.shared.data_connections.check_silence(&entry.address);
            if unresponsive_time < SUSPICION_TIMEOUT {
                continue;
            }
            let is_permitted = self.shared.maps.check_permission().is_ok();
            if is_permitted && entry.is_reachable() {
                suspects.extend(map.get_instance(server).map(|instance| (instance, unresponsive_time)));
            } else if !is_permitted || !self.shared.watchdog.is_holder_required(server) {
                self.shared.data_connections.close_connections(&entry.address);
            }
        }
        // Silence cannot tell a queue from a failure. The servers' probes can, and their verdict is a new map.
        if !lagging_servers.is_empty() && !self.shared.maps.is_following_server() {
            self.watch_map();
        }
        *self.shared.watchdog.lagging_servers.write() = lagging_servers.into();

        if suspects.len() <= SILENT_SERVER_COUNT_MAX {
            for (instance, unresponsive_time) in suspects {
                self.shared.watchdog.map_check.record_wait(unresponsive_time);
                if unresponsive_time >= REPORT_TIMEOUT {
                    self.report_unreachable(instance, false);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    /// Returns the milliseconds until the next tick, and runs it.
    async fn advance_to_tick(watchdog: &Watchdog) -> u128 {
        let interval = watchdog.get_next_tick_time() - Instant::now();
        advance(interval).await;
        watchdog.schedule_next_tick(TIMEOUT);
        interval.as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn ticks_become_rare_until_the_next_request() {
        let watchdog = Watchdog::default();
        for _ in 0..2 {
            watchdog.record_request();
            for expected in [200, 200, 200, 300, 450, 675, 1000, 1000] {
                assert_eq!(advance_to_tick(&watchdog).await, expected);
            }
        }
        watchdog.request_tick(Duration::from_millis(30));
        assert_eq!([advance_to_tick(&watchdog).await, advance_to_tick(&watchdog).await], [30, 1000]);
    }

    #[tokio::test(start_paused = true)]
    async fn active_time_advances_between_ticks_and_stops_during_a_suspension() {
        let watchdog = Watchdog::default();
        advance(TIMEOUT).await;
        for (delay, expected) in [(70, 70), (60_000, 570), (70, 640)] {
            watchdog.record_request();
            watchdog.schedule_next_tick(TIMEOUT);
            advance(Duration::from_millis(delay)).await;
            assert_eq!(watchdog.get_active_time(), Duration::from_millis(expected));
        }
    }
}
