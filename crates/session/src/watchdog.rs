//! The session's only periodic timer.
//!
//! Requests have no timers of their own. While any operation is active, the watchdog ticks, looks for silent
//! connections, and wakes the operations that wait for replies. Timeouts are measured in *active time*, which advances
//! only on ticks. A process that was suspended for minutes therefore resumes with its timeouts intact.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochstore_protocol::timeouts::{PROGRESS_INTERVAL_MAX, REPORT_TIMEOUT};
use epochstore_protocol::{MapVersion, ServerEntry, ServerId};
use parking_lot::RwLock;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Session;
use crate::map_check::MapCheck;
use crate::session::Shared;
use crate::timeout::{QUEUE_WAIT_MIN, compute_added_queue_time};

const TICK_INTERVAL: Duration = Duration::from_millis(200);
/// A session that was idle may have an old map that lists failed servers. It fetches the map if a request is unanswered
/// for half of this time, this long after its activity began.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(50);
/// A late tick advances active time by at most this.
const TICK_DURATION_MAX: Duration = Duration::from_millis(500);
/// A server that has been silent for this long is lagging: stripes that wait only for it leave the in-flight budget.
/// It need not have failed. A leader that holds a commit for a paused backup is silent too.
pub(crate) const LAG_TIMEOUT: Duration = Duration::from_millis(150);
/// A server that has been silent for this long is suspected, or disconnected if the map says that it is unreachable and no
/// read requires it, or if the session may no longer fetch maps.
pub(crate) const SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
/// If more servers than this are suspected together, the cause is taken to be overload or this client's own network.
const SILENT_SERVER_COUNT_MAX: usize = 3;

/// In ascending order.
pub(crate) type LaggingServers = Arc<[ServerId]>;

/// The holders of a stripe that a read cannot decode without the down ones.
pub(crate) struct RequiredHolders {
    holders: Vec<ServerId>,
    /// In active time.
    deadline: Duration,
}

#[derive(Default)]
pub(crate) struct Watchdog {
    active_milliseconds: AtomicU64,
    /// The active time of the last successful reply from a holder or leader.
    progress_milliseconds: AtomicU64,
    /// The active time of the last verdict on a pool service update.
    pub pool_verdict_time: parking_lot::Mutex<Duration>,
    activity_count: AtomicUsize,
    is_running: AtomicBool,
    lagging_servers: RwLock<LaggingServers>,
    pub map_check: MapCheck,
    queue_milliseconds: AtomicU64,
    required_holders: parking_lot::Mutex<Vec<Weak<RequiredHolders>>>,
}

impl Watchdog {
    pub fn get_active_time(&self) -> Duration {
        Duration::from_millis(self.active_milliseconds.load(Ordering::Relaxed))
    }

    /// See [`crate::timeout`].
    pub fn get_queue_time(&self) -> Duration {
        Duration::from_millis(self.queue_milliseconds.load(Ordering::Relaxed))
    }

    /// Returns for how long no holder or leader has served a request, counted from `start_time` at the earliest.
    pub fn get_stall_duration(&self, start_time: Duration) -> Duration {
        let progress_time = Duration::from_millis(self.progress_milliseconds.load(Ordering::Relaxed));
        self.get_active_time().saturating_sub(start_time.max(progress_time))
    }

    pub fn record_progress(&self) {
        let now = self.active_milliseconds.load(Ordering::Relaxed);
        // The test keeps the cache line shared between threads, since the value changes only once per tick.
        if self.progress_milliseconds.load(Ordering::Relaxed) != now {
            self.progress_milliseconds.store(now, Ordering::Relaxed);
        }
    }

    /// Returns whether any operation is under way.
    pub fn is_active(&self) -> bool {
        self.activity_count.load(Ordering::SeqCst) > 0
    }

    pub fn get_lagging_servers(&self) -> LaggingServers {
        self.lagging_servers.read().clone()
    }

    /// Keeps silent connections to `holders` open although they are down, until `deadline` or until the result is dropped.
    pub fn require_holders(&self, holders: &[ServerId], deadline: Duration) -> Arc<RequiredHolders> {
        let required = Arc::new(RequiredHolders { holders: holders.to_vec(), deadline });
        let mut entries = self.required_holders.lock();
        entries.retain(|entry| entry.strong_count() > 0);
        entries.push(Arc::downgrade(&required));
        required
    }

    fn is_holder_required(&self, server: ServerId) -> bool {
        let (now, entries) = (self.get_active_time(), self.required_holders.lock());
        entries.iter().filter_map(Weak::upgrade).any(|entry| now < entry.deadline && entry.holders.contains(&server))
    }

    /// Returns whether the tick task must exit, and if so lets the next activity start another.
    fn try_stop(&self) -> bool {
        if self.activity_count.load(Ordering::SeqCst) > 0 {
            return false;
        }
        *self.lagging_servers.write() = LaggingServers::default();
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
        let watchdog = &self.shared.watchdog;
        let (mut last_tick_time, mut queue_gap) = (Instant::now(), Duration::ZERO);
        sleep(FIRST_CHECK_DELAY).await;
        self.check_first_requests();
        loop {
            sleep_until(last_tick_time + TICK_INTERVAL).await;
            let now = Instant::now();
            let tick_duration = (now - std::mem::replace(&mut last_tick_time, now)).min(TICK_DURATION_MAX);
            watchdog.active_milliseconds.fetch_add(tick_duration.as_millis() as u64, Ordering::Relaxed);
            let answer_delay = self.shared.data_connections.take_longest_answer_delay();
            let is_reported = self.shared.data_connections.take_progress_report()
                || self.shared.control_connector.is_host_congested();
            let wait_duration = if is_reported { answer_delay.max(PROGRESS_INTERVAL_MAX) } else { answer_delay };
            queue_gap += tick_duration;
            if wait_duration >= QUEUE_WAIT_MIN {
                let added_time = compute_added_queue_time(wait_duration, std::mem::take(&mut queue_gap));
                watchdog.queue_milliseconds.fetch_add(added_time.as_millis() as u64, Ordering::Relaxed);
                watchdog.record_progress();
            }
            if watchdog.try_stop() {
                return;
            }
            self.check_connections();
            self.check_map_version();
            self.shared.events.notify_waiters();
        }
    }

    fn check_first_requests(&self) {
        let Shared { maps, data_connections, control_connector, watchdog, .. } = &*self.shared;
        let is_late = |entry: &ServerEntry| {
            let unresponsive_time = data_connections
                .get_unresponsive_time(&entry.address)
                .max(control_connector.get_unresponsive_time(&entry.address));
            unresponsive_time >= Some(FIRST_CHECK_DELAY / 2)
        };
        let is_active = watchdog.activity_count.load(Ordering::SeqCst) > 0;
        if is_active && !maps.is_following_server() && self.get_placement().get_map().servers.iter().any(is_late) {
            self.request_map(MapVersion(0));
        }
    }

    fn check_connections(&self) {
        let placement = self.get_placement();
        let map = placement.get_map();
        let mut lagging_servers = Vec::new();
        let mut suspects = Vec::new();
        for (server, entry) in map.iter_servers() {
            let unresponsive_time =
                self.shared.data_connections.get_unresponsive_time(&entry.address).unwrap_or_default();
            if unresponsive_time >= LAG_TIMEOUT {
                lagging_servers.push(server);
                self.shared.data_connections.check_silence(&entry.address);
            }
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
            self.request_map(MapVersion(0));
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
