//! Schedules the payloads on a server's link, so that the network's queues stay short whatever the count of peers.
//!
//! A sender announces a payload and sends it on a grant. A reply with a payload waits in the same way, until the peers
//! have acknowledged enough earlier ones. All other frames leave at once, and find the queues short.
//! `journal/receiver-grants.md` has the design and its measurements.

mod destinations;
mod headroom;
mod probes;
mod schedule;
#[cfg(test)]
mod simulation;
mod window;

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochstore_protocol::timeouts::{PROGRESS_INTERVAL, PROGRESS_INTERVAL_MAX};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

pub use self::destinations::TransferId;
use self::probes::{ProbePolicy, SAMPLE_INTERVAL};
pub use self::schedule::{LinkCounters, LinkSchedule, STANDING_WINDOW_LIFETIME};
use crate::frame::{EncodedFrame, FrameKind};
use crate::responder::{Charge, ReplyChannel};

/// A connection needs no grant while it has at most this much payload outstanding, in either direction.
pub(crate) const UNSCHEDULED_BYTES_MAX: usize = 12 << 10;
const PROGRESS_INTERVAL_PER_CONNECTION: Duration = Duration::from_millis(4);
/// For how long a reader believes a report of a write backlog. A server repeats it after half of this.
pub(crate) const WRITE_BACKLOG_LIFETIME: Duration = Duration::from_secs(1);
/// A sender renews a grant that has waited this long in its socket. The server has granted others meanwhile, and the senders
/// of a stalled host would all resume at once.
pub(crate) const GRANT_AGE_MAX: Duration = Duration::from_millis(60);
const EXPIRY_INTERVAL: Duration = Duration::from_millis(10);

/// Both directions of a server's link.
pub struct Link {
    pub(crate) ingress: Direction,
    pub(crate) egress: Direction,
    /// Makes every connection probe its peer.
    pub(crate) probe_requested: Notify,
    probe_policy: Mutex<ProbePolicy>,
    next_flow_id: AtomicU64,
}

/// A connection's share of each direction of a saturated link is proportional to its weight.
#[derive(Clone, Copy)]
pub(crate) struct LinkWeights {
    pub(crate) ingress: u64,
    pub(crate) egress: u64,
}

pub(crate) struct Direction {
    schedule: Mutex<LinkSchedule<Waiter>>,
    start_time: Instant,
    backlog_started: Notify,
    /// The holder of the latest grant, unless it has been sampled.
    latest_grantee: Mutex<Weak<ReplyChannel>>,
}

/// An announced payload, or a `reply` to send.
pub(crate) struct Waiter {
    pub(crate) channel: Arc<ReplyChannel>,
    pub(crate) reply: Option<Box<(EncodedFrame, Charge)>>,
}

impl Link {
    pub(crate) fn add_flow(&self, weights: LinkWeights) -> u64 {
        let flow_id = self.next_flow_id.fetch_add(1, Ordering::Relaxed);
        self.ingress.schedule.lock().add_flow(flow_id, weights.ingress);
        self.egress.schedule.lock().add_flow(flow_id, weights.egress);
        flow_id
    }

    pub(crate) fn remove_flow(&self, flow_id: u64) {
        for direction in [&self.ingress, &self.egress] {
            direction.update_schedule(|schedule, _| schedule.remove_flow(flow_id));
        }
    }

    pub(crate) fn set_suspended(&self, flow_id: u64, is_suspended: bool) {
        for direction in [&self.ingress, &self.egress] {
            direction.update_schedule(|schedule, _| schedule.set_suspended(flow_id, is_suspended));
        }
    }

    pub(crate) fn record_sample(&self, is_answered: bool) {
        let is_due = self.probe_policy.lock().record_sample(Instant::now(), is_answered);
        if is_due {
            self.probe_requested.notify_waiters();
        }
    }

    pub(crate) fn has_announcements(&self, flow_id: u64) -> bool {
        self.ingress.schedule.lock().has_transfers(flow_id)
    }

    pub(crate) fn has_write_backlog(&self) -> bool {
        self.ingress.schedule.lock().has_shared_backlog()
    }

    /// Returns the totals of received payloads.
    pub fn get_ingress_counters(&self) -> LinkCounters {
        self.ingress.schedule.lock().get_counters()
    }

    /// Returns the totals of sent replies.
    pub fn get_egress_counters(&self) -> LinkCounters {
        self.egress.schedule.lock().get_counters()
    }
}

impl Default for Link {
    fn default() -> Self {
        let [ingress, egress] = [LinkSchedule::default(), LinkSchedule::for_hosts()].map(|schedule| Direction {
            schedule: Mutex::new(schedule),
            start_time: Instant::now(),
            backlog_started: Notify::new(),
            latest_grantee: Mutex::default(),
        });
        Self {
            ingress,
            egress,
            probe_requested: Notify::new(),
            probe_policy: Mutex::default(),
            next_flow_id: AtomicU64::new(0),
        }
    }
}

impl Direction {
    /// Calls `update` with the schedule and the time, then starts the transfers that may.
    pub(crate) fn update_schedule<T>(&self, update: impl FnOnce(&mut LinkSchedule<Waiter>, Duration) -> T) -> T {
        let mut schedule = self.schedule.lock();
        let (now, had_backlog) = (self.start_time.elapsed(), schedule.has_waiting_transfers());
        let output = update(&mut schedule, now);
        let grants = SmallVec::<[_; 4]>::from_iter(std::iter::from_fn(|| schedule.poll_grant(now)));
        let (standing_bytes, has_backlog) = (schedule.get_standing_window_bytes(now), schedule.has_waiting_transfers());
        drop(schedule);
        if has_backlog && !had_backlog {
            self.backlog_started.notify_one();
        }
        if let Some((_, waiter)) = grants.last().filter(|_| has_backlog) {
            *self.latest_grantee.lock() = Arc::downgrade(&waiter.channel);
        }
        for (id, Waiter { channel, reply }) in grants {
            match reply.map(|reply| *reply) {
                Some((frame, charge)) => channel.outbox.push_frame(frame, Some(charge)),
                None => channel.send_control_frame(FrameKind::Grant, id.request_id, &standing_bytes),
            }
        }
        output
    }

    /// Expires grants, samples peers and reports progress for as long as it is polled. It runs no timer while no transfer waits.
    pub(crate) async fn run_timers(&self) -> Infallible {
        loop {
            self.backlog_started.notified().await;
            let mut report_time = Instant::now() + PROGRESS_INTERVAL;
            let mut sample_time = Instant::now() + SAMPLE_INTERVAL;
            loop {
                sleep(EXPIRY_INTERVAL).await;
                self.update_schedule(|schedule, now| schedule.expire_grants(now));
                if !self.schedule.lock().has_waiting_transfers() {
                    break;
                }
                if Instant::now() >= sample_time {
                    sample_time = Instant::now() + SAMPLE_INTERVAL;
                    let grantee = std::mem::take(&mut *self.latest_grantee.lock());
                    grantee.upgrade().inspect(|channel| channel.sample_requested.notify_waiters());
                }
                if Instant::now() >= report_time {
                    let interval = PROGRESS_INTERVAL_PER_CONNECTION * self.report_progress();
                    report_time = Instant::now() + interval.clamp(PROGRESS_INTERVAL, PROGRESS_INTERVAL_MAX);
                }
            }
        }
    }

    /// Returns the count of connections that it has told.
    fn report_progress(&self) -> u32 {
        let get_channel = |waiter: &Waiter| waiter.channel.clone();
        let channels = Vec::from_iter(self.schedule.lock().list_advancing_items().into_iter().map(get_channel));
        channels.iter().for_each(|channel| channel.report_progress());
        channels.len() as u32
    }
}
