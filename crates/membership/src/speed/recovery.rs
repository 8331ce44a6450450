//! When a slow server or device is tested, and which result shows that it has recovered.

use std::time::Duration;

use epochstore_protocol::SlowCause;

use super::comparator::{COMMIT_MICROSECONDS_MIN, DELAY_MICROSECONDS_MIN, LOSS_PERCENTAGE_MIN};

/// The delay before the first test doubles with each recurrence, from the minimum to the maximum.
pub const FIRST_DELAY_MIN: Duration = Duration::from_secs(4);
const FIRST_DELAY_MAX: Duration = Duration::from_secs(1024);
/// Each period of this length without slowness halves that delay.
const STABLE_PERIOD: Duration = Duration::from_secs(300);
/// A recovered rate is at least this percentage of the peers'. That is above every threshold of slowness.
const RECOVERED_RATE_PERCENTAGE: u64 = 75;

#[derive(Default)]
pub(super) struct FailureHistory {
    delay: Duration,
    recovery_time: Duration,
}

impl FailureHistory {
    /// Returns the delay before the first test.
    pub fn record_failure(&mut self, now: Duration) -> Duration {
        let stable_period_count = now.saturating_sub(self.recovery_time).div_duration_f64(STABLE_PERIOD).floor();
        self.delay =
            self.delay.mul_f64(2.0 * 0.5_f64.powf(stable_period_count)).clamp(FIRST_DELAY_MIN, FIRST_DELAY_MAX);
        self.delay
    }

    pub fn record_recovery(&mut self, now: Duration) {
        self.recovery_time = now;
    }
}

/// Returns whether `value`, measured by a test of `cause`, is close enough to `peer_value`.
pub fn is_recovered(cause: SlowCause, value: u64, peer_value: u64) -> bool {
    match cause {
        SlowCause::PacketLoss => value < LOSS_PERCENTAGE_MIN / 3 || value <= peer_value,
        SlowCause::ResponseDelay => value < DELAY_MICROSECONDS_MIN / 2 || value / 2 <= peer_value,
        SlowCause::CommitLatency => value < COMMIT_MICROSECONDS_MIN / 2 || value / 2 <= peer_value,
        _ => value >= peer_value / 100 * RECOVERED_RATE_PERCENTAGE,
    }
}
