//! Runs the schedule of one direction for all network threads, none of which waits for another.
//!
//! A thread appends its update to a lock-free queue. If no other thread is applying updates, it applies all that are queued
//! and sends the grants that result. So the batches grow with the load, and the schedule stays in one core's cache meanwhile.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::drain_rate::DrainRate;
use super::probes::SAMPLE_INTERVAL;
use super::reports::{ReportSchedule, SCAN_INTERVAL};
use super::schedule::LinkSchedule;
use crate::frame::{EncodedFrame, FrameKind, GrantMessage};
use crate::responder::{Charge, ReplyChannel};

const TIMER_INTERVAL_MIN: Duration = Duration::from_millis(10);
/// Lets the grants of one batch expire in one wakeup.
const EXPIRY_MARGIN: Duration = Duration::from_millis(5);
/// Senders are sampled only for this long after a late grant. A payload that arrives in time is as good as an answer.
const SUSPICION_DURATION: Duration = Duration::from_millis(500);
/// Expiries can keep the queue empty, and the samples must then go on.
const TIMER_LINGER_DURATION: Duration = Duration::from_millis(500);
/// A thread applies at most this many batches in a row, because its own connection waits meanwhile.
const BATCH_COUNT_MAX: usize = 4;

type Update = Box<dyn FnOnce(&mut LinkSchedule<Waiter>, Duration) + Send>;
/// Tells a connection that its queue advances.
type Report = (Arc<ReplyChannel>, FrameKind);

pub(crate) struct Direction {
    state: Mutex<DirectionState>,
    updates: mpsc::Sender<(Duration, Update)>,
    /// The thread that raises this from zero must apply updates until it is zero again, or notify `handover`.
    posted_count: AtomicUsize,
    handover: Notify,
    start_time: Instant,
    expiry_needed: Notify,
    /// Copies of the schedule's state after the latest batch.
    has_shared_backlog: AtomicBool,
    delivered_count: AtomicU64,
    /// A copy that the timers update. The flag spares the replies of a calm link the lock.
    congested_hosts: RwLock<Vec<u64>>,
    has_congested_hosts: AtomicBool,
}

struct DirectionState {
    schedule: LinkSchedule<Waiter>,
    /// Each with the time at which it was posted.
    updates: mpsc::Receiver<(Duration, Update)>,
    /// Keeps the schedule's time from decreasing.
    update_time: Duration,
    /// The holder of the latest grant, unless it has been sampled.
    latest_grantee: Weak<ReplyChannel>,
    drain_rate: DrainRate,
}

/// An announced payload, or a `reply` to send.
pub(crate) struct Waiter {
    pub(crate) channel: Arc<ReplyChannel>,
    pub(crate) reply: Option<Box<(EncodedFrame, Charge)>>,
}

impl Direction {
    pub(super) fn new(schedule: LinkSchedule<Waiter>) -> Self {
        let (sender, updates) = mpsc::channel();
        let (latest_grantee, drain_rate) = (Weak::new(), DrainRate::default());
        let state = DirectionState { schedule, updates, update_time: Duration::ZERO, latest_grantee, drain_rate };
        Self {
            state: Mutex::new(state),
            updates: sender,
            posted_count: AtomicUsize::new(0),
            handover: Notify::new(),
            start_time: Instant::now(),
            expiry_needed: Notify::new(),
            has_shared_backlog: AtomicBool::new(false),
            delivered_count: AtomicU64::new(0),
            congested_hosts: RwLock::default(),
            has_congested_hosts: AtomicBool::new(false),
        }
    }

    /// Has some thread call `update` with the schedule and the present time, in the order of the calls.
    pub(crate) fn post_update(&self, update: impl FnOnce(&mut LinkSchedule<Waiter>, Duration) + Send + 'static) {
        self.updates.send((self.start_time.elapsed(), Box::new(update))).expect("`state` has the receiver");
        if self.posted_count.fetch_add(1, Ordering::AcqRel) == 0 {
            self.apply_batches();
        }
    }

    fn apply_batches(&self) {
        for _ in 0..BATCH_COUNT_MAX {
            let posted_count = self.posted_count.load(Ordering::Acquire);
            self.update_schedule(|_, _| ());
            if self.posted_count.fetch_sub(posted_count, Ordering::AcqRel) == posted_count {
                return;
            }
        }
        self.handover.notify_one();
    }

    /// Applies the posted updates and then `update`, and starts the transfers that may. It waits for other threads, so it
    /// is for rare events.
    pub(crate) fn update_schedule<T>(&self, update: impl FnOnce(&mut LinkSchedule<Waiter>, Duration) -> T) -> T {
        let mut state = self.state.lock();
        let DirectionState { schedule, updates, update_time, latest_grantee, drain_rate } = &mut *state;
        let was_expiry_needed = schedule.is_expiry_needed();
        for (post_time, posted_update) in updates.try_iter() {
            *update_time = post_time.max(*update_time);
            posted_update(schedule, *update_time);
        }
        let now = self.start_time.elapsed();
        let output = update(schedule, now);
        let grants = SmallVec::<[_; 4]>::from_iter(std::iter::from_fn(|| schedule.poll_grant(now)));
        let (counters, is_expiry_needed) = (schedule.get_counters(), schedule.is_expiry_needed());
        let queue_duration = drain_rate.estimate_queue_duration(now, &counters);
        let message = GrantMessage {
            standing_window_bytes: schedule.get_standing_window_bytes(now),
            queue_milliseconds: queue_duration.as_millis().try_into().unwrap_or(u32::MAX),
        };
        if let Some((_, waiter)) = grants.last() {
            *latest_grantee = Arc::downgrade(&waiter.channel);
        }
        self.has_shared_backlog.store(schedule.has_shared_backlog(), Ordering::Relaxed);
        self.delivered_count.store(counters.delivered_count, Ordering::Relaxed);
        drop(state);
        if is_expiry_needed && !was_expiry_needed {
            self.expiry_needed.notify_one();
        }
        for (id, Waiter { channel, reply }) in grants {
            match reply.map(|reply| *reply) {
                Some((frame, charge)) => channel.send_reply_frame(frame, charge),
                None => channel.send_control_frame(FrameKind::Grant, id.request_id, &message),
            }
        }
        output
    }

    /// See [`LinkSchedule::has_shared_backlog`].
    pub(crate) fn has_shared_backlog(&self) -> bool {
        self.has_shared_backlog.load(Ordering::Relaxed)
    }

    pub(crate) fn is_host_congested(&self, host_id: u64) -> bool {
        self.has_congested_hosts.load(Ordering::Relaxed) && self.congested_hosts.read().contains(&host_id)
    }

    fn set_congested_hosts(&self, host_ids: Vec<u64>) {
        self.has_congested_hosts.store(!host_ids.is_empty(), Ordering::Relaxed);
        *self.congested_hosts.write() = host_ids;
    }

    pub(crate) fn get_delivered_count(&self) -> u64 {
        self.delivered_count.load(Ordering::Relaxed)
    }

    /// Must be polled for as long as the schedule is used.
    pub(crate) async fn run_background_work(&self) -> Infallible {
        let apply_updates = async {
            loop {
                self.handover.notified().await;
                self.apply_batches();
                tokio::task::coop::consume_budget().await;
            }
        };
        tokio::select! { never = apply_updates => never, never = self.run_timers() => never }
    }

    /// Expires grants, samples peers and reports progress for as long as it is polled. An idle link has no timer.
    async fn run_timers(&self) -> Infallible {
        loop {
            self.expiry_needed.notified().await;
            let (mut reports, mut scan_time) = (ReportSchedule::default(), Instant::now() + SCAN_INTERVAL);
            let (mut sample_time, mut end_time) = (Instant::now() + SAMPLE_INTERVAL, Instant::now());
            let (mut sampled_late_count, is_egress) =
                self.update_schedule(|schedule, _| (schedule.get_counters().late_count, schedule.is_egress()));
            let (mut delay, mut suspicion_end_time) = (TIMER_INTERVAL_MIN, Instant::now());
            loop {
                sleep(delay).await;
                let (is_expiry_needed, counters) = self.update_schedule(|schedule, now| {
                    let is_expiry_needed = schedule.is_expiry_needed();
                    schedule.expire_grants(now);
                    self.set_congested_hosts(schedule.list_congested_hosts(now));
                    delay =
                        (schedule.compute_expiry_delay(now) + EXPIRY_MARGIN).clamp(TIMER_INTERVAL_MIN, SAMPLE_INTERVAL);
                    (is_expiry_needed, schedule.get_counters())
                });
                let now = Instant::now();
                if is_expiry_needed {
                    end_time = now + TIMER_LINGER_DURATION;
                } else if now >= end_time {
                    self.set_congested_hosts(Vec::new());
                    break;
                }
                let has_late_grant = counters.late_count > sampled_late_count;
                if has_late_grant || is_egress || self.has_congested_hosts.load(Ordering::Relaxed) {
                    suspicion_end_time = now + SUSPICION_DURATION;
                }
                if has_late_grant || counters.waiting_bytes > 0 && now < suspicion_end_time {
                    if now >= sample_time {
                        (sample_time, sampled_late_count) = (now + SAMPLE_INTERVAL, counters.late_count);
                        self.take_sample().inspect(|channel| channel.sample_requested.notify_waiters());
                    }
                    delay = delay.min(sample_time - now);
                }
                send_reports(reports.take_reports(scan_time - now));
                if now >= scan_time {
                    scan_time = now + SCAN_INTERVAL;
                    self.scan_flows(&mut reports);
                }
            }
        }
    }

    /// Returns the latest grantee. A congested host gets few grants, but its samples must show whether it still is.
    fn take_sample(&self) -> Option<Arc<ReplyChannel>> {
        let state = &mut *self.state.lock();
        let grantee = std::mem::take(&mut state.latest_grantee).upgrade();
        grantee.or_else(|| Some(state.schedule.find_congested_item(self.start_time.elapsed())?.channel.clone()))
    }

    fn scan_flows(&self, reports: &mut ReportSchedule<Report>) {
        let (mut state, now) = (self.state.lock(), self.start_time.elapsed());
        let mut waiting = state.schedule.list_waiting_flows(now);
        let create_report = |(Waiter { channel, .. }, is_congested): (&Waiter, bool)| {
            (channel.flow_id, (channel.clone(), if is_congested { FrameKind::Congestion } else { FrameKind::Progress }))
        };
        let advancing = Vec::from_iter(state.schedule.list_advancing_items(now).into_iter().map(create_report));
        drop(state);
        // Each connection keeps its position among the reports, and so its interval.
        waiting.sort_unstable();
        reports.record_scan(&waiting, advancing);
    }
}

fn send_reports(reports: impl IntoIterator<Item = Report>) {
    reports.into_iter().for_each(|(channel, kind)| channel.send_report(kind));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nothing else touches the schedule, so a lost handover would leave updates in the queue.
    #[tokio::test]
    async fn the_updates_of_concurrent_threads_are_all_applied_in_order() {
        const UPDATE_COUNT: usize = 20_000;
        let direction = Arc::new(Direction::new(LinkSchedule::for_ingress()));
        let start_thread = |_| {
            let (direction, applied_count) = (direction.clone(), Arc::new(AtomicUsize::new(0)));
            let (sender, receiver) = tokio::sync::oneshot::channel();
            std::thread::spawn(move || {
                for index in 0..UPDATE_COUNT {
                    let count = applied_count.clone();
                    direction.post_update(move |_, _| assert_eq!(count.fetch_add(1, Ordering::Relaxed), index));
                }
                direction.post_update(move |_, _| sender.send(applied_count.load(Ordering::Relaxed)).unwrap());
            });
            receiver
        };
        let counts = futures::future::try_join_all((0..8).map(start_thread));
        tokio::select! {
            counts = tokio::time::timeout(Duration::from_secs(60), counts) => {
                assert_eq!(counts.unwrap().unwrap(), [UPDATE_COUNT; 8]);
            }
            never = direction.run_background_work() => match never {},
        }
    }
}
