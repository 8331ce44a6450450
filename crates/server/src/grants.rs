//! Divides a server's queue among its senders. Each receipt grants its sender an equal share as a window.
//!
//! A window bounds the fragments that its sender encodes and announces, and the transport decides when they are sent.
//! A window is advice that expires: nothing is reserved for it, and a sender that stops is forgotten after two periods.
//! `journal/flow-control.md` has the design.

use std::time::{Duration, Instant};

use foldhash::HashSet;

/// The bytes that all senders together may have outstanding for one target: its staging buffers, and as much again.
const TARGET_QUEUE_BYTES: usize = 32 << 20;
const PERIOD: Duration = Duration::from_millis(500);
/// With more senders than this, every window is below one fragment anyway.
const SENDER_COUNT_MAX: usize = 1 << 16;

pub(crate) struct WindowGrants {
    queue_bytes: usize,
    period_end: Instant,
    senders: HashSet<u64>,
    previous_sender_count: usize,
}

impl WindowGrants {
    pub(crate) fn new(target_count: usize, now: Instant) -> Self {
        let queue_bytes = target_count * TARGET_QUEUE_BYTES;
        Self { queue_bytes, period_end: now, senders: HashSet::default(), previous_sender_count: 0 }
    }

    /// Counts the session with the id `client` as a sender.
    pub(crate) fn record_sender(&mut self, client: u64, now: Instant) {
        if now >= self.period_end {
            let sender_count = std::mem::take(&mut self.senders).len();
            self.previous_sender_count = if now < self.period_end + PERIOD { sender_count } else { 0 };
            self.period_end = now + PERIOD;
        }
        if self.senders.len() < SENDER_COUNT_MAX {
            self.senders.insert(client);
        }
    }

    /// Returns the window for the receipt of a fragment that was announced `wait_duration` ago.
    pub(crate) fn get_window_bytes(&self, wait_duration: Duration) -> u32 {
        let sender_count = self.senders.len().max(self.previous_sender_count).max(1);
        // A long queue has more senders than the last periods have seen, and its stripe ids must not expire in it.
        ((self.queue_bytes / sender_count) as f64 * (2 * PERIOD).div_duration_f64(wait_duration).min(1.0)) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_share_the_queue_and_paused_ones_lose_their_share() {
        let start = Instant::now();
        let mut grants = WindowGrants::new(8, start);
        (0..80_000).for_each(|index| grants.record_sender(index % 40_000, start));
        let shared_bytes = (8 * TARGET_QUEUE_BYTES / 40_000) as u32;
        let windows = [0, 1, 2].map(|period_count| {
            grants.record_sender(7, start + period_count * PERIOD);
            grants.get_window_bytes(Duration::ZERO)
        });
        assert_eq!(windows, [shared_bytes, shared_bytes, 8 * TARGET_QUEUE_BYTES as u32]);
        assert_eq!(grants.get_window_bytes(16 * PERIOD), TARGET_QUEUE_BYTES as u32);
    }
}
