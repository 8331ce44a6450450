//! Extends a session's timeout while answers arrive late.
//!
//! A saturated link loses packets at random, so of 100,000 connections a few stay silent for far longer than the others.
//! A failed server gives no late answers, so it extends nothing.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Session;

/// An answer is late if its connection has been silent for this long.
const LATE_ANSWER_DELAY_MIN: Duration = Duration::from_secs(1);
/// A late answer adds this many times its delay.
const DELAY_FACTOR: u32 = 12;
/// The extension is at most this many times the configured timeout.
const EXTENSION_TIMEOUT_COUNT_MAX: u32 = 2;

/// The extension, and the time of the answer that caused it.
#[derive(Default)]
pub(crate) struct TimeoutExtension(Mutex<Option<(Duration, Instant)>>);

impl TimeoutExtension {
    pub fn record_answer(&self, delay: Duration, timeout: Duration) {
        let extension = delay.saturating_mul(DELAY_FACTOR).min(timeout.saturating_mul(EXTENSION_TIMEOUT_COUNT_MAX));
        if delay >= LATE_ANSWER_DELAY_MIN && extension >= self.get_extension(timeout) {
            *self.0.lock() = Some((extension, Instant::now()));
        }
    }

    /// An extension is constant for one extended timeout, and then falls by one second per second.
    fn get_extension(&self, timeout: Duration) -> Duration {
        let Some((extension, answer_time)) = *self.0.lock() else { return Duration::ZERO };
        extension.saturating_sub(answer_time.elapsed().saturating_sub(timeout.saturating_add(extension)))
    }
}

impl Session {
    /// Returns for how long an operation may make no progress.
    pub(crate) fn get_extended_timeout(&self) -> Duration {
        let timeout = self.shared.options.timeout;
        timeout.saturating_add(self.shared.watchdog.timeout_extension.get_extension(timeout))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn late_answers_extend_the_timeout_within_a_bound_and_expire() {
        let (extension, timeout) = (TimeoutExtension::default(), Duration::from_secs(30));
        for (delay_milliseconds, elapsed_seconds, expected_seconds) in
            [(999, 0, 0), (2000, 0, 24), (1000, 54, 24), (0, 10, 14), (600_000, 90, 60), (0, 60, 0)]
        {
            extension.record_answer(Duration::from_millis(delay_milliseconds), timeout);
            tokio::time::advance(Duration::from_secs(elapsed_seconds)).await;
            assert_eq!(extension.get_extension(timeout).as_secs(), expected_seconds);
        }
    }
}
