//! Evidence that the network is saturated. See `journal/overload.md`.
//!
//! A suspect that answers late was suspected wrongly. While that keeps happening, every investigation lasts longer and
//! sends less. The load factor bounds the effect, so that a pool with few clients detects failures as fast as ever.

use std::time::Duration;

use epochstore_protocol::LoadFactor;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::compute_decay_factor;

const HALF_LIFE: Duration = Duration::from_secs(10);
/// Bounds for how long the slowdown outlasts the congestion.
const LATE_ANSWER_COUNT_MAX: f64 = 16.0;
/// The load factor outlasts the clients by this long, because closing their connections saturates the network too.
const PEAK_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Congestion {
    /// A decaying count, with the time of its last change.
    late_answers: Mutex<Option<(f64, Instant)>>,
    peak_load: Mutex<Option<(LoadFactor, Instant)>>,
}

impl Congestion {
    pub fn record_load(&self, now: Instant, load_factor: LoadFactor) {
        let mut peak_load = self.peak_load.lock();
        if peak_load
            .is_none_or(|(peak, time)| load_factor.get_value() >= peak.get_value() || now >= time + PEAK_LIFETIME)
        {
            *peak_load = Some((load_factor, now));
        }
    }

    pub fn get_load_factor(&self) -> LoadFactor {
        self.peak_load.lock().map(|(peak, _)| peak).unwrap_or_default()
    }

    pub fn record_late_answer(&self, now: Instant) {
        let count = (self.count_late_answers(now) + 1.0).min(LATE_ANSWER_COUNT_MAX);
        *self.late_answers.lock() = Some((count, now));
    }

    /// Returns the factor by which investigations slow down.
    pub fn get_slowdown(&self, now: Instant) -> u32 {
        (1 + (2.0 * self.count_late_answers(now)) as u32).min(self.get_load_factor().get_value())
    }

    fn count_late_answers(&self, now: Instant) -> f64 {
        let decay = |(count, time): (f64, Instant)| count * compute_decay_factor(now - time, HALF_LIFE);
        self.late_answers.lock().map_or(0.0, decay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slowdown_needs_both_late_answers_and_many_clients_and_decays() {
        let (congestion, now) = (Congestion::default(), Instant::now());
        let [idle, busy] = [10, 2000].map(LoadFactor::from_connection_count);
        congestion.record_load(now, busy);
        assert_eq!(congestion.get_slowdown(now), 1);
        (0..100).for_each(|_| congestion.record_late_answer(now));
        assert_eq!([now, now + HALF_LIFE * 6].map(|time| congestion.get_slowdown(time)), [8, 1]);
        for (time, expected) in [(now + PEAK_LIFETIME / 2, 8), (now + PEAK_LIFETIME, 1)] {
            congestion.record_load(time, idle);
            assert_eq!(congestion.get_slowdown(time), expected);
        }
    }
}
