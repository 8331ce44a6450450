//! How many bytes a server keeps in flight in one direction of its link. No I/O.
//!
//! The delay from a grant to the first byte consists of the round trip, the link's queue and the peer's scheduling. Some
//! peer is always prompt, so the *least* delay of a round shows the standing queue, as in CoDel. The window shrinks when
//! that queue is long or overflows, and otherwise grows while it keeps transfers waiting. So it also covers slow peers.
//!
//! A slow sender uses only a part of the link, so several must send at once to fill it. But a network that stalls and catches
//! up also empties its queue in every round. So the window stays at a few transfers while most take long from their first
//! byte to their last.

use std::ops::Range;
use std::time::Duration;

/// Sizes count in *transfers* of the recent mean length, within these bounds.
const TRANSFER_BYTES_MIN: usize = 256 << 10;
const TRANSFER_BYTES_MAX: usize = 1 << 20;
/// The bounds of the count of slow transfers that may overlap. The upper one keeps a link busy whose peers' links are as busy.
const OVERLAP_COUNTS: Range<usize> = 2..8;
/// Overlapping transfers can arrive together, and must then fit the queue of a switch.
const OVERLAP_BYTES_MAX: usize = 3 << 20;
/// A server that occupies more than one in this many of the waiting hosts mostly lengthens their queues.
const HOSTS_PER_OVERLAP: usize = 5;
/// A disk gets no grant while its charged bytes exceed the window by this many transfers.
const DISK_EXTRA_COUNT: usize = 8;
/// Each transfer spends some milliseconds in the queues of its two processes, whatever its length.
const WINDOW_COUNT_MAX: usize = 256;
const WINDOW_BYTES_MAX: usize = 128 << 20;
/// Unanswered grants grow the window only to this many transfers, because their peers may all resume at once.
const IDLE_GROWTH_COUNT_MAX: usize = 4;
const GROWTH_DIVISOR: usize = 4;
/// For the smallest transfers. It is proportional to their length, as is the queue that one of them causes.
const QUEUE_DELAY_TARGET: Duration = Duration::from_millis(5);
/// A transfer may take this long, besides the round trips of TCP's slow start.
const TRANSFER_DURATION_TARGET: Duration = Duration::from_millis(10);
const SLOW_START_ROUND_TRIP_COUNT: u32 = 6;
/// A round lasts for one window of bytes, and for at least this many transfers.
const ROUND_SAMPLE_COUNT_MIN: u32 = 4;
/// Fewer delayed transfers in a row may all be those of slow peers.
const QUEUE_SAMPLE_COUNT_MIN: u32 = 16;
/// The queue has overflowed if more than one in this many transfers of a round lost a packet.
const LOSS_DIVISOR: u32 = 4;
/// A window above `IDLE_GROWTH_COUNT_MAX` shrinks if more than one in this many grants of a round expire. Each expiry admits
/// further bytes beyond the window.
const LATE_DIVISOR: u32 = 4;
/// Means are taken over about this many transfers.
const MEAN_SAMPLE_COUNT: u32 = 8;
const GRANT_TIMEOUT_MIN: Duration = Duration::from_millis(25);
pub(super) const GRANT_TIMEOUT_MAX: Duration = Duration::from_secs(1);

pub(super) struct CongestionWindow {
    /// Applies if it exceeds the least window.
    window_bytes: usize,
    mean_transfer_bytes: usize,
    overlap_count_max: usize,
    /// The least recent delay, which stands for the round trip. `Duration::MAX` before the first sample.
    base_delay: Duration,
    mean_delay: Duration,
    round: Round,
}

#[derive(Default)]
struct Round {
    byte_count: usize,
    sample_count: u32,
    loss_count: u32,
    late_count: u32,
    /// The transfers that took long from their first byte to their last.
    slow_count: u32,
    least_delay: Option<Duration>,
    was_limiting: bool,
    /// Whether the previous round saw a queue with the smallest window.
    follows_queue_at_minimum: bool,
    were_destinations_full: bool,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self {
            overlap_count_max: OVERLAP_COUNTS.start,
            window_bytes: 0,
            mean_transfer_bytes: 0,
            base_delay: Duration::MAX,
            mean_delay: Duration::ZERO,
            round: Round::default(),
        }
    }
}

impl CongestionWindow {
    /// Lets more slow transfers overlap if `host_count` hosts wait to send.
    pub fn set_sending_host_count(&mut self, host_count: usize) {
        self.overlap_count_max = (host_count / HOSTS_PER_OVERLAP).clamp(OVERLAP_COUNTS.start, OVERLAP_COUNTS.end);
    }

    pub fn get_window_bytes(&self) -> usize {
        self.window_bytes.max(self.get_window_bytes_min())
    }

    /// Returns how many bytes may be granted for one disk and not yet handled.
    pub fn get_disk_bytes_max(&self) -> usize {
        self.get_window_bytes() + DISK_EXTRA_COUNT * self.get_transfer_bytes()
    }

    fn get_transfer_bytes(&self) -> usize {
        self.mean_transfer_bytes.clamp(TRANSFER_BYTES_MIN, TRANSFER_BYTES_MAX)
    }

    /// Lets a second transfer start while the first one ends.
    fn get_window_bytes_min(&self) -> usize {
        self.get_transfer_bytes() * 3 / 2
    }

    pub fn record_grant(&mut self, byte_count: usize) {
        let count = MEAN_SAMPLE_COUNT as usize;
        self.mean_transfer_bytes = (self.mean_transfer_bytes * (count - 1) + byte_count) / count;
    }

    /// Returns for how long a granted transfer without progress still counts as in flight.
    pub fn get_grant_timeout(&self) -> Duration {
        GRANT_TIMEOUT_MAX.min(GRANT_TIMEOUT_MIN + self.mean_delay * 2)
    }

    /// Records that the window has kept a transfer waiting.
    pub fn record_limit(&mut self) {
        self.round.was_limiting = true;
    }

    /// Records that all transfers waited for their destinations, which a larger window would not help.
    pub fn record_full_destinations(&mut self) {
        self.round.were_destinations_full = true;
    }

    /// Records a transfer that took `duration` from its first byte to its last.
    pub fn record_delivery(&mut self, duration: Duration, has_loss: bool) {
        // A stalled transfer may have started under an earlier window, so that this one has no `base_delay` yet.
        let duration_max =
            self.base_delay.saturating_mul(SLOW_START_ROUND_TRIP_COUNT).saturating_add(TRANSFER_DURATION_TARGET);
        self.round.slow_count += u32::from(duration > duration_max);
        self.round.loss_count += u32::from(has_loss);
    }

    /// Records that the first of `byte_count` bytes crossed the link `delay` after their grant. Returns the part of
    /// `delay` that exceeds the round trip.
    pub fn record_start(&mut self, byte_count: usize, delay: Duration) -> Duration {
        // The bound keeps a peer that resumes after a pause from lengthening the timeout of all others.
        let bounded_delay = delay.min(self.get_grant_timeout() * 2);
        self.mean_delay = (self.mean_delay * (MEAN_SAMPLE_COUNT - 1) + bounded_delay) / MEAN_SAMPLE_COUNT;
        self.base_delay = self.base_delay.min(delay);
        let queue_delay = delay - self.base_delay;
        self.record_sample(byte_count, queue_delay);
        queue_delay
    }

    pub fn record_late_grant(&mut self) {
        self.round.late_count += 1;
    }

    /// Records that the link carried nothing for the whole timeout of a grant.
    pub fn record_idle_grant(&mut self, byte_count: usize) {
        if self.get_window_bytes() < IDLE_GROWTH_COUNT_MAX * self.get_transfer_bytes() {
            self.record_sample(byte_count, Duration::ZERO);
        }
    }

    fn record_sample(&mut self, byte_count: usize, queue_delay: Duration) {
        let least_delay = self.round.least_delay.map_or(queue_delay, |least| least.min(queue_delay));
        self.round.least_delay = Some(least_delay);
        self.round.byte_count += byte_count;
        self.round.sample_count += 1;
        let delay_target = QUEUE_DELAY_TARGET.mul_f64(self.get_transfer_bytes() as f64 / TRANSFER_BYTES_MIN as f64);
        let has_queue = least_delay > delay_target;
        let sample_count_min = if has_queue { QUEUE_SAMPLE_COUNT_MIN } else { ROUND_SAMPLE_COUNT_MIN };
        let window_bytes = self.get_window_bytes();
        if self.round.byte_count < window_bytes || self.round.sample_count < sample_count_min {
            return;
        }
        let round = std::mem::take(&mut self.round);
        self.round.follows_queue_at_minimum = has_queue && window_bytes == self.get_window_bytes_min();
        if self.round.follows_queue_at_minimum && round.follows_queue_at_minimum {
            // This window is too small to cause the delay. The peers are farther away now, or the queue is foreign.
            self.base_delay += least_delay;
        }
        let are_transfers_slow = round.slow_count * 2 > round.sample_count;
        let window_bytes_max = if are_transfers_slow {
            OVERLAP_BYTES_MAX.min(self.overlap_count_max * self.get_transfer_bytes())
        } else {
            WINDOW_BYTES_MAX.min(WINDOW_COUNT_MAX * self.get_transfer_bytes())
        };
        let is_overcommitted = window_bytes > IDLE_GROWTH_COUNT_MAX * self.get_transfer_bytes()
            && round.late_count * LATE_DIVISOR > round.sample_count;
        if has_queue || is_overcommitted || round.loss_count * LOSS_DIVISOR > round.sample_count {
            let factor = delay_target.div_duration_f64(least_delay).clamp(0.5, 0.8);
            self.window_bytes = (window_bytes as f64 * factor) as usize;
        } else if window_bytes > window_bytes_max {
            self.window_bytes = window_bytes_max.max(window_bytes - window_bytes / GROWTH_DIVISOR);
        } else if round.was_limiting && !round.were_destinations_full {
            self.window_bytes = window_bytes_max.min(window_bytes + window_bytes / GROWTH_DIVISOR);
        }
    }
}
