//! What a session remembers of its reads: latencies, slow holders, and the bounds of decoding.
//!
//! The *budget* pays for hedges of holders that are merely late, and the *allowance* for decoding around those that are known
//! to be slow or backlogged.

use std::time::Duration;

use epochstore_protocol::ServerId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Stands in for the latency of recent reads until one has completed.
pub(super) const INITIAL_LATENCY: Duration = Duration::from_millis(50);
/// Hedges may add one byte per this many bytes read.
const BUDGET_DIVISOR: i64 = 20;
/// One hedge may exceed the budget by this much, which covers a read of a whole stripe or of 32 KiB. The first reads of a
/// restart all find queues, and each rank would otherwise add up to a stripe to them.
const DEBT_BYTES_MAX: i64 = 512 << 10;
/// The allowance is one byte per this many bytes that reads have requested. Decoding around one rack of 32 needs about that.
const ALLOWANCE_DIVISOR: i64 = 4;
const BUDGET_BYTES_MAX: i64 = 16 << 20;

/// What the reads of a session share.
#[derive(Default)]
pub(crate) struct HedgeHistory(pub(super) Mutex<History>);

#[derive(Default)]
pub(super) struct History {
    /// Follows a rise of the holders' latency at once, and a fall gradually.
    pub latency: Option<Duration>,
    lookup_latency: Duration,
    budget_bytes: i64,
    /// At least `-DEBT_BYTES_MAX`.
    allowance_bytes: i64,
    /// The holders that a hedge has shown to be slow, and when.
    pub slow_holders: Vec<(ServerId, Instant)>,
    /// The send time of the latest probe, and its price.
    pub probe: Option<(Instant, Option<Duration>)>,
    pub probe_count: usize,
}

impl HedgeHistory {
    pub fn get_lookup_latency(&self) -> Duration {
        self.0.lock().lookup_latency
    }

    /// A sample counts as at most a few times the estimate, so that one late leader does not delay the next hedges.
    pub fn record_lookup_latency(&self, sample: Duration) {
        let latency = &mut self.0.lock().lookup_latency;
        *latency = (*latency * 7 + sample.min(INITIAL_LATENCY.max(*latency) * 4)) / 8;
    }
}

impl History {
    pub fn record_latency(&mut self, sample: Duration) {
        self.latency = Some(self.latency.map_or(sample, |latency| sample.max((latency * 7 + sample) / 8)));
    }

    pub fn record_read(&mut self, byte_count: u32) {
        self.add_budget(i64::from(byte_count) / BUDGET_DIVISOR);
    }

    /// Returns whether a hedge may start, and if so charges its bytes.
    pub fn try_charge_hedge(&mut self, byte_count: u32, is_exempt: bool) -> bool {
        let is_allowed = is_exempt || self.budget_bytes >= (i64::from(byte_count) - DEBT_BYTES_MAX).max(0);
        if is_allowed {
            self.add_budget(-i64::from(byte_count));
        }
        is_allowed
    }

    /// Records the start of a read of `byte_count` bytes. A rank sends most of a restart's requests before the first ends.
    pub fn add_allowance(&mut self, byte_count: u32) {
        self.allowance_bytes = (self.allowance_bytes + i64::from(byte_count) / ALLOWANCE_DIVISOR).min(BUDGET_BYTES_MAX);
    }

    /// Returns whether the allowance covers `byte_count`, and if so charges it.
    pub fn try_charge_allowance(&mut self, byte_count: i64) -> bool {
        let is_allowed = self.allowance_bytes - byte_count >= -DEBT_BYTES_MAX;
        if is_allowed {
            self.allowance_bytes -= byte_count;
        }
        is_allowed
    }

    pub fn add_budget(&mut self, byte_count: i64) {
        self.budget_bytes = (self.budget_bytes + byte_count).clamp(-BUDGET_BYTES_MAX, BUDGET_BYTES_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_stay_within_five_percent_if_every_read_is_late() {
        let (mut history, mut hedge_count) = (History::default(), 0);
        for _ in 0..3300 {
            hedge_count += usize::from(history.try_charge_hedge(16 * 20_000, false));
            history.record_read(20_000);
        }
        assert_eq!(hedge_count, 1 + 3300 / 20 / 16);
        assert!(!history.try_charge_hedge(1, false) && history.try_charge_hedge(1, true));
    }

    #[test]
    fn the_latency_estimate_rises_at_once_and_falls_gradually() {
        let mut history = History::default();
        let estimates = [2, 800, 0].map(|milliseconds| {
            history.record_latency(Duration::from_millis(milliseconds));
            history.latency.unwrap().as_millis()
        });
        assert_eq!(estimates, [2, 800, 700]);
    }
}
