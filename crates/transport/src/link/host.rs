//! The window of one peer host, whose own link may be congested. No I/O.
//!
//! A late transfer that waits for the network halves its host's window and keeps counting against it, and other transfers
//! enlarge it. Otherwise the expiry of grants would add load to a congested link without feedback.
//!
//! The kernel tells whether a reply waits for the network. A server cannot tell that of a payload that it has not received.
//! But it sees that a host is *congested*: all its transfers start late, and its connections lose packets. Slow processes
//! cause only the former, and a lossy link only the latter. Such a host has the least window, and all recent late transfers count against it.

use std::time::Duration;

/// A late transfer cuts an unused window down to this, so that one lost packet does not stop a host's other connections.
const UNUSED_WINDOW_BYTES: usize = 384 << 10;
/// A second small transfer fits, because a connection that loses packets is mostly idle.
const CONGESTED_WINDOW_BYTES: usize = 32 << 10;
const QUEUE_DELAY_MIN: Duration = Duration::from_millis(10);
const DELAYED_START_COUNT_MIN: u32 = 8;
/// A host counts as congested for this long after a loss behind a queue.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Host {
    pub flow_count: usize,
    /// Of the transfers that are in flight, or late because of the network.
    pub charged_bytes: usize,
    /// Of the other late transfers, until their timeout. Those of a paused process never end.
    pub uncharged_bytes: usize,
    window_bytes: usize,
    exempt_flow_id: Option<u64>,
    /// How many of the latest transfers in a row were delayed.
    delayed_start_count: u32,
    congestion_end_time: Duration,
}

impl Host {
    pub fn new(window_bytes: usize) -> Self {
        Self { window_bytes, ..Self::default() }
    }

    /// A host may always have one transfer.
    pub fn has_room(&self, now: Duration) -> bool {
        match self.is_congested(now) {
            true => self.charged_bytes + self.uncharged_bytes <= CONGESTED_WINDOW_BYTES,
            false => self.charged_bytes <= self.window_bytes,
        }
    }

    pub fn enlarge_window(&mut self, byte_count: usize) {
        self.window_bytes = self.window_bytes.saturating_add(byte_count);
    }

    pub fn halve_window(&mut self) {
        self.window_bytes = self.charged_bytes.max(UNUSED_WINDOW_BYTES).min(self.window_bytes / 2);
    }

    /// A grant that expires before its first byte counts with its timeout.
    pub fn record_start(&mut self, queue_delay: Duration) {
        self.delayed_start_count =
            if queue_delay > QUEUE_DELAY_MIN { self.delayed_start_count.saturating_add(1) } else { 0 };
    }

    pub fn record_loss(&mut self, now: Duration) {
        if self.delayed_start_count >= DELAYED_START_COUNT_MIN {
            self.congestion_end_time = now + CONGESTION_LIFETIME;
        }
    }

    pub fn is_congested(&self, now: Duration) -> bool {
        now < self.congestion_end_time
    }

    /// Returns whether `flow_id` is, or has now become, the host's one flow whose late transfers need not be charged.
    pub fn try_exempt_flow(&mut self, flow_id: u64, is_late: impl Fn(u64) -> bool) -> bool {
        *self.exempt_flow_id.insert(self.exempt_flow_id.filter(|&id| is_late(id)).unwrap_or(flow_id)) == flow_id
    }
}
