//! Deadline arithmetic.

use std::time::Duration;

/// Returns the earliest of the deadlines that are present.
pub(crate) fn find_earliest(deadlines: impl IntoIterator<Item = Option<Duration>>) -> Option<Duration> {
    deadlines.into_iter().flatten().min()
}

/// Clears `deadline` and returns true if it has passed.
pub(crate) fn take_if_due(deadline: &mut Option<Duration>, now: Duration) -> bool {
    deadline.take_if(|deadline| *deadline <= now).is_some()
}

/// A periodic timer whose interval doubles up to a bound.
pub(crate) struct Backoff {
    deadline: Duration,
    intervals: epochstore_protocol::Backoff,
}

impl Backoff {
    pub fn new(now: Duration, interval: Duration, interval_max: Duration) -> Self {
        let mut intervals = epochstore_protocol::Backoff::new(interval, interval_max);
        Self { deadline: now + intervals.take_mean_delay(), intervals }
    }

    pub fn get_deadline(&self) -> Duration {
        self.deadline
    }

    /// Starts the next interval and returns true if the current one has ended.
    pub fn advance_if_due(&mut self, now: Duration) -> bool {
        let is_due = self.deadline <= now;
        if is_due {
            self.deadline = now + self.intervals.take_mean_delay();
        }
        is_due
    }
}
