//! How many bytes the gets of one checkpoint handle may have requested and not yet delivered.
//!
//! The first touch of a buffer costs more than receiving its bytes, and a reader that shares the pool with many others gains
//! nothing from a long queue. So the limit starts low, and grows with the reader's rate and with time.
//! `journal/rank-processes.md` has the measurements.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Two full batches.
const INITIAL_BYTES: u64 = 16 << 20;
/// The limit is what the reader receives in this time.
const QUEUE_DURATION: Duration = Duration::from_millis(500);
/// Added to the elapsed time, so that the first replies, which find no queues, do not count as a high rate.
const RATE_DURATION_MIN: Duration = Duration::from_millis(250);
/// The rate raises the limit only to this many variables. Ranks with unequal parts then advance through the variables
/// together, so holders need not cache the fragments that they share for long.
const VARIABLE_COUNT_MAX: u64 = 18;
/// A long read gets the whole buffer at any rate, because slow disks merge more reads from a long queue.
const GROWTH_BYTES_PER_SECOND: f64 = (4 << 20) as f64;

pub(super) struct BufferLimit {
    /// The option `get_buffer_bytes`, within the process's memory bound.
    pub(super) bytes_max: u64,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    start_time: Option<Instant>,
    delivered_bytes: u64,
    /// The bytes of the recorded gets, and how often their variable has changed.
    selected_bytes: u64,
    variable_count: u64,
    last_variable: Option<u32>,
}

impl BufferLimit {
    pub(super) fn new(bytes_max: u64) -> Self {
        Self { bytes_max, progress: Mutex::default() }
    }

    pub(super) fn record_get(&self, variable: u32, byte_count: u64) {
        let mut progress = self.progress.lock();
        progress.selected_bytes += byte_count;
        progress.variable_count += u64::from(progress.last_variable.replace(variable) != Some(variable));
    }

    pub(super) fn record_delivery(&self, byte_count: u64) {
        self.progress.lock().delivered_bytes += byte_count;
    }

    /// Returns the current limit. The time counts from the first call.
    pub(super) fn compute_bytes(&self) -> u64 {
        let mut progress = self.progress.lock();
        let elapsed = progress.start_time.get_or_insert_with(Instant::now).elapsed();
        let queue_bytes =
            progress.delivered_bytes as f64 * QUEUE_DURATION.div_duration_f64(elapsed + RATE_DURATION_MIN);
        let lead_bytes = progress.selected_bytes / progress.variable_count.max(1) * VARIABLE_COUNT_MAX;
        let grown_bytes = (elapsed.as_secs_f64() * GROWTH_BYTES_PER_SECOND) as u64;
        (queue_bytes as u64).min(lead_bytes).max(grown_bytes).max(INITIAL_BYTES).min(self.bytes_max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit after a reader has received `variable_count` variables in two gets each. Sizes are in MiB.
    async fn read_variables(mib_max: u64, variable_count: u32, variable_mib: u64, seconds: u64) -> u64 {
        let limit = BufferLimit::new(mib_max << 20);
        assert_eq!(limit.compute_bytes(), INITIAL_BYTES.min(mib_max << 20));
        tokio::time::advance(Duration::from_secs(seconds)).await;
        for index in 0..2 * variable_count {
            limit.record_get(index / 2, variable_mib << 19);
            limit.record_delivery(variable_mib << 19);
        }
        limit.compute_bytes() >> 20
    }

    #[tokio::test(start_paused = true)]
    async fn the_limit_grows_with_the_rate_and_with_time_up_to_the_option() {
        assert_eq!(read_variables(64, 4, 10, 2).await, 16, "a low rate");
        assert_eq!(read_variables(64, 20, 10, 1).await, 64, "a high rate");
        assert_eq!(read_variables(64, 100, 2, 1).await, 2 * VARIABLE_COUNT_MAX, "small variables");
        assert_eq!(read_variables(64, 8, 1, 8).await, 32, "a long read");
        assert_eq!(read_variables(1, 20, 10, 100).await, 1, "a small option");
    }
}
