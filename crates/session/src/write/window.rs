//! What a stripe is charged in the in-flight budget. `journal/write-tuning.md` has the measurements.
//!
//! The budget's capacity suits a process that shares the pool with many others, for which more would only lengthen the
//! servers' queues. A process that gets a high rate needs more to keep the disks busy, so its charges shrink until the
//! budget holds [`RATE_WINDOW`] of its traffic.

use std::time::Duration;

use epochstore_protocol::StripeShape;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::SessionOptions;

/// Each fragment counts as this many extra bytes, because its message costs as much processor time as they do.
const FRAGMENT_CHARGE_BYTES: u32 = 16 << 10;
/// Makes small writes queue, where they can be packed, before their messages saturate the servers.
const STRIPE_CHARGE_BYTES_MIN: u32 = 1 << 20;
/// The extra bytes of a fragment in a server's queue.
const FRAGMENT_WINDOW_BYTES: u32 = 512;
/// The time constant of the rate estimate, and so the queueing delay beyond which charges stop shrinking.
const RATE_WINDOW: Duration = Duration::from_millis(150);

/// Estimates the rate at which a session's stripes are stored.
pub(crate) struct StoreRate {
    /// The cost of the stored stripes, decayed exponentially, and the time of the last one.
    recent: Mutex<(f64, Instant)>,
}

impl StoreRate {
    pub fn new() -> Self {
        Self { recent: Mutex::new((0.0, Instant::now())) }
    }

    pub(super) fn record_stripe(&self, shape: StripeShape) {
        let mut recent = self.recent.lock();
        let now = Instant::now();
        *recent = (decay_bytes(*recent, now) + f64::from(compute_budget_cost(shape)), now);
    }

    /// Returns the charge of a stripe in a budget of `capacity` bytes.
    pub(super) fn compute_charge(&self, shape: StripeShape, capacity: usize, options: &SessionOptions) -> u32 {
        let recent_bytes = decay_bytes(*self.recent.lock(), Instant::now());
        let window_bytes = recent_bytes.min(options.in_flight_bytes_max as f64);
        let scale = capacity as f64 / window_bytes.max(capacity as f64);
        (f64::from(compute_budget_cost(shape).max(STRIPE_CHARGE_BYTES_MIN)) * scale).ceil() as u32
    }
}

fn decay_bytes((bytes, updated_at): (f64, Instant), now: Instant) -> f64 {
    bytes * (-now.saturating_duration_since(updated_at).div_duration_f64(RATE_WINDOW)).exp()
}

/// Returns the bytes that a stripe counts as in the windows that servers grant.
pub(super) fn compute_cost(shape: StripeShape) -> u32 {
    shape.get_width() as u32 * (shape.get_fragment_bytes() + FRAGMENT_WINDOW_BYTES)
}

fn compute_budget_cost(shape: StripeShape) -> u32 {
    shape.get_width() as u32 * (shape.get_fragment_bytes() + FRAGMENT_CHARGE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: usize = 64 << 20;
    const LARGE: StripeShape = StripeShape { payload_bytes: 4 << 20, data_count: 16, parity_count: 2 };

    #[tokio::test(start_paused = true)]
    async fn a_high_rate_shrinks_charges_until_the_upper_bound_and_only_while_it_lasts() {
        let (rate, options) =
            (StoreRate::new(), SessionOptions { in_flight_bytes_max: 4 * CAPACITY, ..Default::default() });
        let compute_charge = |shape| rate.compute_charge(shape, CAPACITY, &options);
        assert_eq!(compute_charge(LARGE), compute_budget_cost(LARGE));
        assert_eq!(
            compute_charge(StripeShape { payload_bytes: 100, data_count: 1, parity_count: 2 }),
            STRIPE_CHARGE_BYTES_MIN
        );
        (0..1000).for_each(|_| rate.record_stripe(LARGE));
        assert_eq!(compute_charge(LARGE), compute_budget_cost(LARGE) / 4);
        tokio::time::advance(10 * RATE_WINDOW).await;
        assert_eq!(compute_charge(LARGE), compute_budget_cost(LARGE));
    }
}
