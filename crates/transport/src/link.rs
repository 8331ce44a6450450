//! Schedules the payloads on a server's link, so that the network's queues stay short whatever the count of peers.
//!
//! A sender announces a payload and sends it on a grant. A reply with a payload waits in the same way, until the peers
//! have acknowledged enough earlier ones. All other frames leave at once, and find the queues short.
//! `journal/receiver-grants.md` and `journal/link-hierarchy.md` have the design and its measurements.

mod direction;
mod disks;
mod drain_rate;
mod flow;
mod headroom;
mod hierarchy;
mod host;
mod probes;
mod reports;
mod schedule;
#[cfg(test)]
mod simulation;
mod transfer;
mod window;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use epochstore_protocol::timeouts::PROGRESS_INTERVAL_MAX;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::direction::Direction;
pub(crate) use self::direction::Waiter;
use self::probes::ProbePolicy;
pub use self::schedule::{LinkCounters, LinkSchedule, STANDING_WINDOW_LIFETIME};
pub use self::transfer::{TrafficClass, TransferAttributes, TransferId};

/// A connection needs no grant while it has at most this much payload outstanding, in either direction.
pub(crate) const UNSCHEDULED_BYTES_MAX: usize = 12 << 10;
/// For how long a reader believes a report of a write backlog. A server repeats it after half of this.
pub(crate) const WRITE_BACKLOG_LIFETIME: Duration = Duration::from_secs(1);
/// For how long a client believes that its host is congested. Servers repeat that while it is.
pub(crate) const CONGESTION_REPORT_LIFETIME: Duration = PROGRESS_INTERVAL_MAX;
/// A sender renews a grant that has waited this long in its socket. The server has granted others meanwhile, and the senders
/// of a stalled host would all resume at once.
pub(crate) const GRANT_AGE_MAX: Duration = Duration::from_millis(60);

/// Both directions of a server's link.
pub struct Link {
    pub(crate) ingress: Direction,
    pub(crate) egress: Direction,
    /// Makes every connection probe its peer.
    pub(crate) probe_requested: Notify,
    probe_policy: Mutex<ProbePolicy>,
    next_flow_id: AtomicU64,
}

impl Link {
    pub(crate) fn add_flow(&self, class: TrafficClass, host_id: u64) -> u64 {
        let flow_id = self.next_flow_id.fetch_add(1, Ordering::Relaxed);
        self.post_to_both(move |schedule| schedule.add_flow(flow_id, class, host_id));
        flow_id
    }

    pub(crate) fn remove_flow(&self, flow_id: u64) {
        // A posted update may never be applied once the server has stopped, and the waiters reference this link.
        for direction in [&self.ingress, &self.egress] {
            direction.update_schedule(|schedule, _| schedule.remove_flow(flow_id));
        }
    }

    pub(crate) fn set_suspended(&self, flow_id: u64, is_suspended: bool) {
        self.post_to_both(move |schedule| schedule.set_suspended(flow_id, is_suspended));
    }

    fn post_to_both(&self, update: impl Fn(&mut LinkSchedule<Waiter>) + Copy + Send + 'static) {
        for direction in [&self.ingress, &self.egress] {
            direction.post_update(move |schedule, _| update(schedule));
        }
    }

    pub(crate) fn record_sample(&self, is_answered: bool) {
        let is_due = self.probe_policy.lock().record_sample(Instant::now(), is_answered);
        if is_due {
            self.probe_requested.notify_waiters();
        }
    }

    pub(crate) fn record_late_answer(&self, delay: Duration) {
        self.probe_policy.lock().record_late_answer(Instant::now(), delay);
    }

    pub(crate) fn has_announcements(&self, flow_id: u64) -> bool {
        self.ingress.update_schedule(|schedule, _| schedule.has_transfers(flow_id))
    }

    /// Returns the totals of received payloads.
    pub fn get_ingress_counters(&self) -> LinkCounters {
        self.ingress.update_schedule(|schedule, _| schedule.get_counters())
    }

    /// Returns the totals of sent replies.
    pub fn get_egress_counters(&self) -> LinkCounters {
        self.egress.update_schedule(|schedule, _| schedule.get_counters())
    }
}

impl Default for Link {
    fn default() -> Self {
        Self {
            ingress: Direction::new(LinkSchedule::for_ingress()),
            egress: Direction::new(LinkSchedule::for_egress()),
            probe_requested: Notify::new(),
            probe_policy: Mutex::default(),
            next_flow_id: AtomicU64::new(0),
        }
    }
}
