//! How many bytes the gets of one checkpoint handle may have requested and not yet delivered.
//!
//! The first touch of a buffer costs more than receiving its bytes, and a reader that shares the pool with many others gains
//! nothing from a long queue. So the limit starts low, and grows with the reader's rate and with time.
//! `journal/rank-processes.md` has the measurements.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

/// Two full batches.
const INITIAL_BYTES: u64 = 16 << 20;
/// The limit is what the reader receives in this time.
const QUEUE_DURATION: Duration = Duration::from_millis(500);
/// Added to the elapsed time, so that the first replies, which find no queues, do not count as a high rate.
const RATE_DURATION_MIN: Duration = Duration::from_millis(250);
/// A long read gets the whole buffer at any rate, because slow disks merge more reads from a long queue.
const GROWTH_BYTES_PER_SECOND: f64 = (4 << 20) as f64;

pub(super) struct BufferLimit {
    /// The option `get_buffer_bytes`.
    pub(super) bytes_max: u64,
    start_time: OnceLock<Instant>,
    delivered_bytes: AtomicU64,
}

impl BufferLimit {
    pub(super) fn new(bytes_max: u64) -> Self {
        Self { bytes_max, start_time: OnceLock::new(), delivered_bytes: AtomicU64::new(0) }
    }

    pub(super) fn record_delivery(&self, byte_count: u64) {
        self.delivered_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Returns the current limit. The time counts from the first call.
    pub(super) fn compute_bytes(&self) -> u64 {
        let elapsed = self.start_time.get_or_init(Instant::now).elapsed();
        let delivered_bytes = self.delivered_bytes.load(Ordering::Relaxed) as f64;
        let queue_bytes = delivered_bytes * QUEUE_DURATION.div_duration_f64(elapsed + RATE_DURATION_MIN);
        let grown_bytes = queue_bytes.max(elapsed.as_secs_f64() * GROWTH_BYTES_PER_SECOND);
        (grown_bytes as u64).max(INITIAL_BYTES).min(self.bytes_max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_limit_grows_with_the_rate_and_with_time_up_to_the_option() {
        let cases = [(64, 20, 2, 16), (64, 200, 1, 64), (64, 1, 8, 32), (64, 1, 100, 64), (1, 200, 1, 1)];
        for (mib_max, mib_per_second, seconds, expected_mib) in cases {
            let limit = BufferLimit::new(mib_max << 20);
            assert_eq!(limit.compute_bytes(), INITIAL_BYTES.min(mib_max << 20));
            tokio::time::advance(Duration::from_secs(seconds)).await;
            limit.record_delivery((mib_per_second * seconds) << 20);
            assert_eq!(limit.compute_bytes() >> 20, expected_mib, "mib_per_second={mib_per_second} seconds={seconds}");
        }
    }
}
