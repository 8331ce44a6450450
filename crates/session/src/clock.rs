//! The session's estimate of the pool time. The client's own wall clock is never read, because it may be wrong.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use epochstore_protocol::{Epoch, Generation, SharedClock, get_monotonic_time};
use parking_lot::Mutex;

/// After an `Expired` refusal, generations are at least this many seconds above the fence, which keeps advancing.
const FENCE_MARGIN: u32 = 45;
/// An epoch corrects the estimate by at most this much. Another client can have pushed it ahead of the pool time.
const EPOCH_CORRECTION_MAX: Duration = Duration::from_secs(5);
/// An older sample is replaced before it is used, because the local monotonic clock can drift or step.
const SAMPLE_AGE_MAX: Duration = Duration::from_secs(1800);

/// The times that a server last reported.
#[derive(Clone, Copy, Default)]
struct TimeSample {
    pool_time: Duration,
    /// The median of the servers' wall clocks.
    wall_time: Duration,
    monotonic: Duration,
    /// How far epochs have since shown the estimate to be behind.
    correction: Duration,
}

impl TimeSample {
    fn estimate_time(&self, monotonic: Duration) -> Duration {
        self.pool_time + self.correction + monotonic.saturating_sub(self.monotonic)
    }

    fn observe_epoch(&mut self, epoch: Epoch, monotonic: Duration) {
        let correction = self.correction + epoch.to_unix_time().saturating_sub(self.estimate_time(monotonic));
        if correction <= EPOCH_CORRECTION_MAX {
            self.correction = correction;
        }
    }

    fn is_stale(&self, monotonic: Duration) -> bool {
        monotonic.abs_diff(self.monotonic) > SAMPLE_AGE_MAX
    }
}

#[derive(Default)]
pub(crate) struct ServerClock {
    /// The clock of the server in which the session runs. It replaces `sample`.
    local_clock: Option<SharedClock>,
    sample: Mutex<TimeSample>,
    generation_min: AtomicU32,
    seen_epoch: AtomicU64,
}

impl ServerClock {
    pub fn new(local_clock: Option<SharedClock>) -> Self {
        Self { local_clock, ..Self::default() }
    }

    pub fn get_time(&self) -> Duration {
        match &self.local_clock {
            Some(clock) => clock.get_time(),
            None => self.sample.lock().estimate_time(get_monotonic_time()),
        }
    }

    pub fn get_wall_time(&self) -> Duration {
        self.local_clock.as_ref().and_then(SharedClock::estimate_wall_time).unwrap_or_else(|| {
            let sample = *self.sample.lock();
            sample.wall_time.saturating_add(get_monotonic_time().saturating_sub(sample.monotonic))
        })
    }

    pub fn is_stale(&self) -> bool {
        self.local_clock.is_none() && self.sample.lock().is_stale(get_monotonic_time())
    }

    /// Returns the generation that will be current after `lead_time`.
    pub fn get_generation(&self, lead_time: Duration) -> Generation {
        let time_min = Generation(self.generation_min.load(Ordering::Relaxed)).to_unix_time();
        Epoch::from_unix_time(self.get_time().max(time_min) + lead_time).to_generation()
    }

    pub fn get_seen_epoch(&self) -> Epoch {
        Epoch(self.seen_epoch.load(Ordering::SeqCst))
    }

    pub fn observe_time(&self, pool_time: Duration, wall_time: Duration) {
        *self.sample.lock() =
            TimeSample { pool_time, wall_time, monotonic: get_monotonic_time(), correction: Duration::ZERO };
    }

    pub fn observe_epoch(&self, epoch: Epoch) {
        if self.seen_epoch.fetch_max(epoch.0, Ordering::SeqCst) < epoch.0 {
            self.sample.lock().observe_epoch(epoch, get_monotonic_time());
        }
    }

    pub fn observe_fence(&self, fence: Generation) {
        self.raise_generation(Generation(fence.0.saturating_add(FENCE_MARGIN)));
    }

    pub fn raise_generation(&self, generation: Generation) {
        self.generation_min.fetch_max(generation.0, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn epochs_move_the_estimate_only_forward_and_by_a_bounded_total() {
        let mut sample = TimeSample { pool_time: 2 * HOUR, ..TimeSample::default() };
        for time in [HOUR, 9000 * HOUR] {
            sample.observe_epoch(Epoch::from_unix_time(time), Duration::ZERO);
            assert_eq!(sample.estimate_time(Duration::ZERO), 2 * HOUR);
        }
        for seconds in 1..100 {
            sample.observe_epoch(Epoch::from_unix_time(2 * HOUR + Duration::from_secs(seconds)), Duration::ZERO);
        }
        assert_eq!(sample.estimate_time(Duration::ZERO), 2 * HOUR + EPOCH_CORRECTION_MAX);
    }

    #[test]
    fn a_step_of_the_monotonic_clock_makes_the_sample_stale() {
        let sample = TimeSample { monotonic: 2 * HOUR, ..TimeSample::default() };
        assert_eq!([HOUR, 2 * HOUR, 3 * HOUR].map(|monotonic| sample.is_stale(monotonic)), [true, false, true]);
    }

    #[test]
    fn a_fence_raises_generations_but_not_the_time() {
        let clock = ServerClock::new(None);
        clock.observe_time(HOUR, HOUR);
        clock.observe_fence(Generation(1_000_000));
        assert!(clock.get_generation(Duration::ZERO) > Generation(1_000_000));
        assert!(clock.get_time() < Duration::from_secs(1_000_000));
    }
}
