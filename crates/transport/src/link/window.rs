//! How many bytes a server keeps in flight in one direction of its link. No I/O.
//!
//! The delay from a grant to the first byte consists of the round trip, the link's queue and the peer's scheduling. Some
//! peer is always prompt, so the *least* delay of a round shows the standing queue, as in CoDel. The window shrinks when
//! that queue is long or overflows, and otherwise grows while it keeps transfers waiting. So it also covers slow peers.
//!
//! A network that stalls and catches up empties its queue in every round. There the time from a transfer's first byte to its
//! last shows that more grants would not help. It does not depend on the peer's scheduling, so the majority of a round decides.

use std::time::Duration;

/// Lets a second 256 KiB fragment start while the first one ends.
const WINDOW_BYTES_MIN: usize = 384 << 10;
const WINDOW_BYTES_MAX: usize = 64 << 20;
/// Unanswered grants grow the window only to this size, because their peers may all resume at once.
const IDLE_GROWTH_BYTES_MAX: usize = 1 << 20;
const GROWTH_DIVISOR: usize = 4;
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
/// A window above `IDLE_GROWTH_BYTES_MAX` shrinks if more than one in this many grants of a round expire. Each expiry admits
/// further bytes beyond the window.
const LATE_DIVISOR: u32 = 4;
/// The mean delay is taken over about this many transfers.
const DELAY_SAMPLE_COUNT: u32 = 8;
const GRANT_TIMEOUT_MIN: Duration = Duration::from_millis(25);
pub(super) const GRANT_TIMEOUT_MAX: Duration = Duration::from_secs(1);

pub(super) struct CongestionWindow {
    window_bytes: usize,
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
    /// The transfers that took long because they shared the link with others.
    contended_count: u32,
    least_delay: Option<Duration>,
    was_limiting: bool,
    /// Whether the previous round saw a queue with the smallest window.
    follows_queue_at_minimum: bool,
    were_destinations_full: bool,
}

impl Default for CongestionWindow {
    fn default() -> Self {
        Self {
            window_bytes: WINDOW_BYTES_MIN,
            base_delay: Duration::MAX,
            mean_delay: Duration::ZERO,
            round: Round::default(),
        }
    }
}

impl CongestionWindow {
    pub fn get_window_bytes(&self) -> usize {
        self.window_bytes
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

    /// Records a transfer that took `duration` from its first byte to its last. It is part of `started_bytes`.
    pub fn record_delivery(&mut self, duration: Duration, started_bytes: usize, has_loss: bool) {
        // A stalled transfer may have started under an earlier window, so that this one has no `base_delay` yet.
        let duration_max =
            self.base_delay.saturating_mul(SLOW_START_ROUND_TRIP_COUNT).saturating_add(TRANSFER_DURATION_TARGET);
        self.round.contended_count += u32::from(duration > duration_max && started_bytes > WINDOW_BYTES_MIN);
        self.round.loss_count += u32::from(has_loss);
    }

    /// Records that the first of `byte_count` bytes crossed the link `delay` after their grant.
    pub fn record_start(&mut self, byte_count: usize, delay: Duration) {
        // The bound keeps a peer that resumes after a pause from lengthening the timeout of all others.
        let bounded_delay = delay.min(self.get_grant_timeout() * 2);
        self.mean_delay = (self.mean_delay * (DELAY_SAMPLE_COUNT - 1) + bounded_delay) / DELAY_SAMPLE_COUNT;
        self.base_delay = self.base_delay.min(delay);
        self.record_sample(byte_count, delay - self.base_delay);
    }

    pub fn record_late_grant(&mut self) {
        self.round.late_count += 1;
    }

    /// Records that the link carried nothing for the whole timeout of a grant.
    pub fn record_idle_grant(&mut self, byte_count: usize) {
        if self.window_bytes < IDLE_GROWTH_BYTES_MAX {
            self.record_sample(byte_count, Duration::ZERO);
        }
    }

    fn record_sample(&mut self, byte_count: usize, queue_delay: Duration) {
        let least_delay = self.round.least_delay.map_or(queue_delay, |least| least.min(queue_delay));
        self.round.least_delay = Some(least_delay);
        self.round.byte_count += byte_count;
        self.round.sample_count += 1;
        let has_queue = least_delay > QUEUE_DELAY_TARGET;
        let sample_count_min = if has_queue { QUEUE_SAMPLE_COUNT_MIN } else { ROUND_SAMPLE_COUNT_MIN };
        if self.round.byte_count < self.window_bytes || self.round.sample_count < sample_count_min {
            return;
        }
        let round = std::mem::take(&mut self.round);
        self.round.follows_queue_at_minimum = has_queue && self.window_bytes == WINDOW_BYTES_MIN;
        if self.round.follows_queue_at_minimum && round.follows_queue_at_minimum {
            // This window is too small to cause the delay. The peers are farther away now, or the queue is foreign.
            self.base_delay += least_delay;
        }
        let is_contended = round.contended_count * 2 > round.sample_count;
        let is_overcommitted =
            self.window_bytes > IDLE_GROWTH_BYTES_MAX && round.late_count * LATE_DIVISOR > round.sample_count;
        if has_queue || is_contended || is_overcommitted || round.loss_count * LOSS_DIVISOR > round.sample_count {
            let factor = QUEUE_DELAY_TARGET.div_duration_f64(least_delay).clamp(0.5, 0.8);
            self.window_bytes = WINDOW_BYTES_MIN.max((self.window_bytes as f64 * factor) as usize);
        } else if round.was_limiting && !round.were_destinations_full {
            self.window_bytes = WINDOW_BYTES_MAX.min(self.window_bytes + self.window_bytes / GROWTH_DIVISOR);
        }
    }
}
