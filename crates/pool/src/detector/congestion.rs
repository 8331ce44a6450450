//! Evidence that the network is saturated. See `journal/overload.md`.
//!
//! A suspect that answers late was suspected wrongly. While that keeps happening, every investigation lasts longer and
//! sends less. The load factor bounds the effect, so that a pool with few clients detects failures as fast as ever.

use std::time::Duration;

use epochstore_protocol::LoadFactor;
use parking_lot::Mutex;
use tokio::time::Instant;

const HALF_LIFE: Duration = Duration::from_secs(10);
/// Bounds for how long the slowdown outlasts the congestion.
const LATE_ANSWER_COUNT_MAX: f64 = 16.0;

/// The decaying count of late answers.
#[derive(Default)]
pub(super) struct Congestion(Mutex<Option<(f64, Instant)>>);

impl Congestion {
    pub fn record_late_answer(&self, now: Instant) {
        let count = (self.count_late_answers(now) + 1.0).min(LATE_ANSWER_COUNT_MAX);
        *self.0.lock() = Some((count, now));
    }

    /// Returns the factor by which investigations slow down.
    pub fn get_slowdown(&self, now: Instant, load_factor: LoadFactor) -> u32 {
        (1 + (2.0 * self.count_late_answers(now)) as u32).min(load_factor.get_value())
    }

    fn count_late_answers(&self, now: Instant) -> f64 {
        let decay = |(count, time): (f64, Instant)| count * 0.5_f64.powf((now - time).div_duration_f64(HALF_LIFE));
        self.0.lock().map_or(0.0, decay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slowdown_needs_both_late_answers_and_many_clients_and_decays() {
        let (congestion, now) = (Congestion::default(), Instant::now());
        let [idle, busy] = [10, 2000].map(LoadFactor::from_connection_count);
        assert_eq!(congestion.get_slowdown(now, busy), 1);
        (0..100).for_each(|_| congestion.record_late_answer(now));
        assert_eq!([idle, busy].map(|load_factor| congestion.get_slowdown(now, load_factor)), [1, 8]);
        assert_eq!(congestion.get_slowdown(now + HALF_LIFE * 6, busy), 1);
    }
}
