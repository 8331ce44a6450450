//! Whether the whole pool's network is congested. No I/O.
//!
//! Links then differ for many seconds through no fault of theirs, and probes and changes of speed add to the load.

use std::time::Duration;

/// One sample of a few peers can look calm by chance, so the samples of about this long decide together.
const TIME_CONSTANT: Duration = Duration::from_secs(3);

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
        self.congested_fraction > 1.0 / 3.0
    }
}
