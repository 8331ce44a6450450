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
    interval: Duration,
    interval_max: Duration,
}

impl Backoff {
    pub fn new(now: Duration, interval: Duration, interval_max: Duration) -> Self {
        Self { deadline: now + interval, interval, interval_max }
    }

    pub fn get_deadline(&self) -> Duration {
        self.deadline
    }

    /// Starts the next interval and returns true if the current one has ended.
    pub fn advance_if_due(&mut self, now: Duration) -> bool {
        let is_due = self.deadline <= now;
        if is_due {
            self.interval = (self.interval * 2).min(self.interval_max);
            self.deadline = now + self.interval;
        }
        is_due
    }
}
