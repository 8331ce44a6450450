//! Bounds a batch's fragments by time while the device is also read, so that reads do not wait long behind them.
//!
//! Shorter batches help only where a batch's duration follows its size. On a device with few operations per second, or one
//! that many targets share, they take as long and write less. So the writer measures its rate with both sizes, and uses
//! short batches only while they lose little. `journal/slow-disks.md` has the measurements.

use std::time::Duration;

use crate::format::STORED_FRAGMENT_BYTES_MAX;

const SHORT_BATCH_DURATION: Duration = Duration::from_millis(40);
/// Has room for any fragment with its padding.
const SHORT_BATCH_BYTES_MIN: usize = STORED_FRAGMENT_BYTES_MAX + (64 << 10);
/// The fraction of the long batches' rate that short ones must reach.
const RATE_FRACTION_MIN: f64 = 0.75;
/// The size that is not in use is measured again after this many batches.
const PROBE_INTERVAL: u32 = 64;
/// The weight of the earlier samples of a rate, against a new one.
const RATE_DECAY: f64 = 0.75;

/// The writer thread's choice between short and long batches.
#[derive(Default)]
pub struct BatchLimit {
    short_rate: Rate,
    long_rate: Rate,
    /// Counts the batches since the last of the other size.
    run_length: u32,
    is_last_short: bool,
}

#[derive(Default)]
struct Rate {
    bytes: f64,
    seconds: f64,
}

impl Rate {
    fn get_bytes_per_second(&self) -> Option<f64> {
        (self.seconds > 0.0).then(|| self.bytes / self.seconds)
    }
}

/// A batch that has been committed.
pub struct BatchSample {
    pub written_bytes: usize,
    /// What the device has read meanwhile.
    pub read_bytes: usize,
    pub duration: Duration,
    /// Whether a limit of [`BatchLimit::choose_limit`] has left fragments waiting.
    pub is_short: bool,
}

impl BatchLimit {
    /// Returns the upper bound of the next batch's fragment bytes, if it is to be short.
    pub fn choose_limit(&self, has_recent_reads: bool) -> Option<usize> {
        let long_rate = self.long_rate.get_bytes_per_second().filter(|_| has_recent_reads)?;
        let is_short_efficient =
            self.short_rate.get_bytes_per_second().is_none_or(|rate| rate >= long_rate * RATE_FRACTION_MIN);
        let is_short = if self.run_length >= PROBE_INTERVAL { !self.is_last_short } else { is_short_efficient };
        is_short.then(|| self.compute_short_bytes())
    }

    pub fn record_batch(&mut self, BatchSample { written_bytes, read_bytes, duration, is_short }: BatchSample) {
        if !is_short && written_bytes < 2 * SHORT_BATCH_BYTES_MIN {
            return;
        }
        // A probe replaces the earlier samples, which are old.
        let decay = if self.run_length >= PROBE_INTERVAL && is_short != self.is_last_short { 0.0 } else { RATE_DECAY };
        let rate = if is_short { &mut self.short_rate } else { &mut self.long_rate };
        rate.bytes = rate.bytes * decay + (written_bytes + read_bytes) as f64;
        rate.seconds = rate.seconds * decay + duration.as_secs_f64();
        self.run_length = if is_short == self.is_last_short { self.run_length.saturating_add(1) } else { 1 };
        self.is_last_short = is_short;
    }

    /// Returns what the device transfers in [`SHORT_BATCH_DURATION`], but at least one fragment.
    pub fn compute_short_bytes(&self) -> usize {
        let rate = self.long_rate.get_bytes_per_second().unwrap_or_default();
        SHORT_BATCH_BYTES_MIN.max((rate * SHORT_BATCH_DURATION.as_secs_f64()) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG_BYTES: usize = 4 << 20;

    /// Returns the count of short batches among 640 on a saturated device.
    fn count_short_batches(limit: &mut BatchLimit, mib_per_second: f64, fixed_seconds: f64, has_reads: bool) -> usize {
        let commit_batch = |_: &u32| {
            let written_bytes = limit.choose_limit(has_reads).map_or(LONG_BYTES, |bytes| bytes.min(LONG_BYTES));
            let seconds = fixed_seconds + written_bytes as f64 / mib_per_second / f64::from(1 << 20);
            let (duration, is_short) = (Duration::from_secs_f64(seconds), written_bytes < LONG_BYTES);
            limit.record_batch(BatchSample { written_bytes, read_bytes: 0, duration, is_short });
            is_short
        };
        (0..640).filter(commit_batch).count()
    }

    #[test]
    fn batches_are_short_only_beside_reads_of_a_slow_device_where_that_loses_little() {
        let mut limit = BatchLimit::default();
        for (mib_per_second, fixed_seconds, has_reads, expected) in [
            (20.0, 0.001, true, 560..=640),
            (1000.0, 0.6, true, 0..=80),
            (20.0, 0.01, false, 0..=0),
            (20.0, 0.01, true, 560..=640),
            (2000.0, 0.001, true, 0..=80),
        ] {
            let short_count = count_short_batches(&mut limit, mib_per_second, fixed_seconds, has_reads);
            assert!(expected.contains(&short_count), "{short_count} at {mib_per_second} MiB/s and {fixed_seconds} s");
        }
    }
}
