//! The session's estimate of server time. The client's own wall clock is never read, because it may be wrong.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use epochstore_protocol::{Epoch, Generation};

/// After an `Expired` refusal, generations are at least this far above the fence, which keeps advancing.
const FENCE_MARGIN: Duration = Duration::from_secs(45);

/// The highest time that any server has shown, advanced by the local monotonic clock.
pub(crate) struct ServerClock {
    origin: Instant,
    /// Server time at `origin`, in microseconds since 1970.
    origin_time: AtomicU64,
    /// Like `origin_time`, but derived from expiry fences, and used only for generations.
    origin_generation_time: AtomicU64,
    seen_epoch: AtomicU64,
}

impl ServerClock {
    pub fn new() -> Self {
        let (origin_time, origin_generation_time, seen_epoch) = Default::default();
        Self { origin: Instant::now(), origin_time, origin_generation_time, seen_epoch }
    }

    pub fn get_time(&self) -> Duration {
        Duration::from_micros(self.origin_time.load(Ordering::Relaxed)) + self.origin.elapsed()
    }

    /// Returns the generation that will be current after `lead_time`.
    pub fn get_generation(&self, lead_time: Duration) -> Generation {
        let origin_time =
            self.origin_time.load(Ordering::Relaxed).max(self.origin_generation_time.load(Ordering::Relaxed));
        Epoch::from_unix_time(Duration::from_micros(origin_time) + self.origin.elapsed() + lead_time).to_generation()
    }

    pub fn get_seen_epoch(&self) -> Epoch {
        Epoch(self.seen_epoch.load(Ordering::SeqCst))
    }

    pub fn observe_time(&self, unix_time: Duration) {
        self.raise_origin(&self.origin_time, unix_time);
    }

    pub fn observe_epoch(&self, epoch: Epoch) {
        if self.seen_epoch.fetch_max(epoch.0, Ordering::SeqCst) < epoch.0 {
            self.observe_time(epoch.to_unix_time());
        }
    }

    pub fn observe_fence(&self, fence: Generation) {
        self.raise_origin(&self.origin_generation_time, Duration::from_secs(fence.0.into()) + FENCE_MARGIN);
    }

    fn raise_origin(&self, origin_time: &AtomicU64, unix_time: Duration) {
        origin_time.fetch_max(unix_time.saturating_sub(self.origin.elapsed()).as_micros() as u64, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slower_server_does_not_set_the_clock_back() {
        let clock = ServerClock::new();
        clock.observe_time(Duration::from_secs(7201));
        clock.observe_epoch(Epoch::from_unix_time(Duration::from_secs(3600)));
        assert!(clock.get_generation(Duration::ZERO) >= Generation(7200));
        assert_eq!(clock.get_seen_epoch().to_generation(), Generation(3600));
    }

    #[test]
    fn a_fence_raises_generations_but_not_the_time() {
        let clock = ServerClock::new();
        clock.observe_fence(Generation(1_000_000));
        assert!(clock.get_generation(Duration::ZERO) > Generation(1_000_000));
        assert!(clock.get_time() < Duration::from_secs(1_000_000));
    }
}
