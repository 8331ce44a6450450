//! Estimates when a link will have granted the transfers that wait now. No I/O.

use std::time::Duration;

use super::schedule::LinkCounters;

/// The rate is the mean of the last one to two periods.
const PERIOD: Duration = Duration::from_secs(1);

/// Two earlier times since which transfers have been waiting, the older first, each with the delivered bytes until then.
#[derive(Default)]
pub(super) struct DrainRate(Option<[(Duration, u64); 2]>);

impl DrainRate {
    /// Records `counters`, and returns how long their waiting bytes will take. That is `Duration::MAX` without a rate.
    pub fn estimate_queue_duration(&mut self, now: Duration, counters: &LinkCounters) -> Duration {
        if counters.waiting_bytes == 0 {
            self.0 = None;
            return Duration::ZERO;
        }
        let current = (now, counters.delivered_bytes);
        let samples = self.0.get_or_insert([current; 2]);
        if now >= samples[1].0 + PERIOD {
            *samples = [samples[1], current];
        }
        let (start_time, start_bytes) = samples[0];
        let factor = counters.waiting_bytes as f64 / (counters.delivered_bytes - start_bytes) as f64;
        Duration::try_from_secs_f64(now.saturating_sub(start_time).as_secs_f64() * factor).unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_follows_the_recent_rate_and_ignores_idle_time() {
        let mut rate = DrainRate::default();
        let mut estimate_seconds = |seconds, delivered_bytes, waiting_bytes| {
            let counters = LinkCounters { delivered_bytes, waiting_bytes, ..LinkCounters::default() };
            rate.estimate_queue_duration(Duration::from_secs(seconds), &counters).as_secs()
        };
        assert_eq!(estimate_seconds(0, 0, 1000), u64::MAX);
        assert_eq!(estimate_seconds(1, 100, 900), 9);
        assert_eq!(estimate_seconds(2, 110, 890), 89);
        assert_eq!(estimate_seconds(3, 1000, 0), 0);
        assert_eq!(estimate_seconds(60, 1000, 1000), u64::MAX);
        assert_eq!(estimate_seconds(61, 1500, 500), 1);
    }
}
