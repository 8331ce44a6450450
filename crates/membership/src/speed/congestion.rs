//! Whether the whole pool is congested: its network, its processors or its shared disks.
//!
//! Servers then differ for many seconds through no fault of theirs, and probes and changes of speed add to the load.

use std::time::Duration;

/// One sample of a few peers can look uniform by chance, so the samples of about this long decide together.
const TIME_CONSTANT: Duration = Duration::from_secs(3);
const CONGESTED_FRACTION_MIN: f64 = 1.0 / 3.0;
const EVIDENCE_DURATION_MAX: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct CongestionHistory {
    congested_fraction: f64,
}

impl CongestionHistory {
    pub fn add_sample(&mut self, interval: Duration, is_congested: bool) {
        let weight = 1.0 - (-interval.div_duration_f64(TIME_CONSTANT)).exp();
        self.congested_fraction += weight * (f64::from(is_congested) - self.congested_fraction);
    }

    pub fn is_congested(&self) -> bool {
        self.congested_fraction > CONGESTED_FRACTION_MIN
    }

    /// Returns for how long a suspicion must last at least. The uneven start of a job adds little.
    pub fn compute_evidence_duration(&self) -> Duration {
        EVIDENCE_DURATION_MAX.mul_f64((self.congested_fraction / CONGESTED_FRACTION_MIN).min(1.0).powi(3))
    }
}
