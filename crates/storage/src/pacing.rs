//! Decides when the next group commit starts.
//!
//! Every commit costs the device a fixed time. On a congested device, a small batch that starts at once only waits in
//! the device's queue, where it cannot grow. So it first waits here, briefly. `journal/commit-pacing.md` has the
//! measurements.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crate::shared::Shared;

/// With this many staged bytes, the fixed cost of a commit is too small to be worth a delay.
const DELAYED_BATCH_BYTES_MAX: u64 = 1 << 20;
/// A small batch waits for the expected duration of a commit divided by this, within the two bounds below.
const BATCH_DELAY_DIVISOR: u32 = 4;
const BATCH_DELAY_MIN: Duration = Duration::from_micros(300);
const BATCH_DELAY_MAX: Duration = Duration::from_millis(5);
/// Fewer callers per batch are limited by latency, so nothing is delayed to share work among them.
const CONCURRENT_CALLER_COUNT_MIN: usize = 3;
/// The commit latency is averaged over about this many batches.
const LATENCY_SAMPLE_COUNT: u64 = 8;

/// The writer thread's view of the device's load.
pub struct Pacer {
    shared: Arc<Shared>,
    pub last_commit_at: Instant,
    /// The expected duration of a commit that follows the last one, or zero if that one had few callers.
    expected_commit_duration: Duration,
}

impl Pacer {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, last_commit_at: Instant::now(), expected_commit_duration: Duration::ZERO }
    }

    /// Updates the estimates with a commit that has just ended.
    pub fn record_commit(&mut self, started_at: Instant, caller_count: usize) {
        self.last_commit_at = Instant::now();
        if let Some(record_duration) = self.shared.commit_observer.get() {
            record_duration(self.last_commit_at - started_at);
        }
        let sample = (self.last_commit_at - started_at).as_micros() as u64;
        let average = match self.shared.commit_latency_microseconds.load(Ordering::Relaxed) {
            0 => sample,
            average => (average * (LATENCY_SAMPLE_COUNT - 1) + sample) / LATENCY_SAMPLE_COUNT,
        };
        self.shared.commit_latency_microseconds.store(average, Ordering::Relaxed);
        // One slow commit does not raise the estimate, and one fast commit lowers it at once.
        let is_concurrent = caller_count >= CONCURRENT_CALLER_COUNT_MIN;
        self.expected_commit_duration = Duration::from_micros(if is_concurrent { average.min(sample) } else { 0 });
    }

    pub fn publish_expected_duration(&self, duration: Duration) {
        self.shared.expected_commit_microseconds.store(duration.as_micros() as u64, Ordering::Relaxed);
    }

    /// Lets the queued work grow into a larger batch while the device is congested. It only updates the
    /// published estimate unless `is_idle`.
    pub fn wait_for_batch(&mut self, is_idle: bool) {
        if self.last_commit_at.elapsed() > self.expected_commit_duration {
            self.expected_commit_duration = Duration::ZERO;
        }
        self.publish_expected_duration(self.expected_commit_duration);
        let delay = (self.expected_commit_duration / BATCH_DELAY_DIVISOR).min(BATCH_DELAY_MAX);
        let staged_bytes = self.shared.staged_bytes.load(Ordering::Relaxed);
        if is_idle
            && delay >= BATCH_DELAY_MIN
            && staged_bytes < DELAYED_BATCH_BYTES_MAX
            && (staged_bytes > 0 || !self.shared.queues.lock().replica_requests.is_empty())
        {
            std::thread::sleep(delay);
        }
    }
}
