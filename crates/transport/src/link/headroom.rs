//! Evidence that a server's link is far faster than its traffic, so that grants would only cost messages. No I/O.
//!
//! A large payload on such a link has arrived whole by the time that the server reads its header. On a saturated link it
//! never has, however late the peers or the server run.

use std::time::Duration;

/// A smaller payload can arrive as one packet on any link.
const SAMPLE_BYTES_MIN: usize = 128 << 10;
const PROMPT_ARRIVAL_DURATION_MAX: Duration = Duration::from_micros(100);
/// One payload that was not prompt cancels this many that were.
const PENALTY_FACTOR: f64 = 3.0;
const TIME_CONSTANT: Duration = Duration::from_secs(2);
/// Bounds the unread payloads in the kernel.
const HEADROOM_BYTES_MAX: f64 = (128 << 20) as f64;

#[derive(Default)]
pub(super) struct Headroom {
    prompt_bytes: f64,
    update_time: Duration,
}

impl Headroom {
    /// Returns how many bytes all senders together may have unanswered without a grant.
    pub fn get_headroom_bytes(&self, now: Duration) -> f64 {
        self.prompt_bytes * (-now.saturating_sub(self.update_time).div_duration_f64(TIME_CONSTANT)).exp()
    }

    /// Records a payload whose last byte arrived `duration` after its header was read. Returns whether the link delayed it.
    pub fn record_arrival(&mut self, now: Duration, byte_count: usize, duration: Duration) -> bool {
        let is_delayed = duration > PROMPT_ARRIVAL_DURATION_MAX;
        if is_delayed || byte_count >= SAMPLE_BYTES_MIN {
            let change = byte_count as f64 * if is_delayed { -PENALTY_FACTOR } else { 1.0 };
            (self.prompt_bytes, self.update_time) =
                ((self.get_headroom_bytes(now) + change).clamp(0.0, HEADROOM_BYTES_MAX), now);
        }
        is_delayed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_payloads_that_are_mostly_prompt_show_headroom_and_it_decays() {
        for (byte_count, delayed_percent, expected) in
            [(256 << 10, 5, true), (256 << 10, 30, false), (64 << 10, 0, false)]
        {
            let mut headroom = Headroom::default();
            for index in 0..1000 {
                let is_delayed = index * 37 % 100 < delayed_percent;
                headroom.record_arrival(Duration::ZERO, byte_count, Duration::from_millis(is_delayed.into()));
            }
            assert_eq!(headroom.get_headroom_bytes(Duration::ZERO) > 4e6, expected, "{byte_count} {delayed_percent}");
            assert!(headroom.get_headroom_bytes(10 * TIME_CONSTANT) < 1e4);
        }
    }
}
