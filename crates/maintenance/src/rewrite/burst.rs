//! Detects the bursts of small writes or of client load during which a group postpones aggregation. No I/O.
//!
//! Rewriting a small extent costs more than writing it did, and a checkpoint is usually followed by idle time. Writes
//! that never pause are no burst, so the index of such a workload stays level. See `journal/aggregation-during-bursts.md`.

use std::time::Duration;

use tokio::time::Instant;

/// The write rate is measured over at least this time.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const BURST_WRITES_PER_SECOND_MIN: f64 = 250.0;
/// After its leader's load, a burst lasts while the group's writes are at most this far apart. Those are the stripes that
/// have waited for a slower server.
const TAIL_WRITE_INTERVAL_MAX: Duration = Duration::from_secs(2);
const BURST_DURATION_MAX: Duration = Duration::from_secs(60);

pub(super) struct BurstDetector {
    sample_time: Instant,
    write_count: u64,
    /// Since when the rate or the load has been high.
    start_time: Option<Instant>,
    /// Until when the pool counts as loaded.
    load_end: Instant,
}

impl BurstDetector {
    pub(super) fn new(now: Instant) -> Self {
        Self { sample_time: now, write_count: 0, start_time: None, load_end: now }
    }

    /// Records the group's cumulative `write_count`, and returns whether a burst is in progress. `is_under_load`
    /// tells whether clients keep this server busy.
    pub(super) fn detect_burst(&mut self, now: Instant, write_count: u64, is_under_load: bool) -> bool {
        let elapsed = now - self.sample_time;
        if elapsed >= SAMPLE_INTERVAL {
            let rate = write_count.saturating_sub(self.write_count) as f64 / elapsed.as_secs_f64();
            let is_extended = is_under_load || now < self.load_end && rate > 0.0;
            let load_end = if is_extended { now + TAIL_WRITE_INTERVAL_MAX } else { self.load_end };
            let is_burst = rate >= BURST_WRITES_PER_SECOND_MIN || now < load_end;
            let start_time = is_burst.then(|| self.start_time.unwrap_or(now));
            *self = Self { sample_time: now, write_count, start_time, load_end };
        }
        self.start_time.is_some_and(|start_time| now - start_time < BURST_DURATION_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_ends_with_its_writes_or_after_the_longest_duration() {
        let (mut now, mut write_count) = (Instant::now(), 0);
        let mut detector = BurstDetector::new(now);
        let mut count_burst_seconds = |second_count: usize, rate: u64, is_under_load: bool| {
            let is_burst = |_: &usize| {
                (now, write_count) = (now + Duration::from_secs(1), write_count + rate);
                detector.detect_burst(now, write_count, is_under_load)
            };
            (0..second_count).filter(is_burst).count()
        };
        let phases = [(10, 100), (10, 5000), (10, 0), (200, 5000), (1, 0), (5, 5000)];
        assert_eq!(
            phases.map(|(second_count, rate)| count_burst_seconds(second_count, rate, false)),
            [0, 10, 0, 60, 0, 5]
        );
        // A tail of slow writes continues a burst of load, but begins none.
        let phases = [(1, 0, false), (5, 1, false), (5, 1, true), (9, 1, false), (5, 0, false), (99, 0, true)];
        let actual =
            phases.map(|(second_count, rate, is_under_load)| count_burst_seconds(second_count, rate, is_under_load));
        assert_eq!(actual, [0, 0, 5, 9, 1, 60]);
    }
}
