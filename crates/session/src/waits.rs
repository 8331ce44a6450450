//! Which servers a session's operations have waited for, so that a slow checkpoint can name its cause.

use std::collections::BTreeMap;
use std::time::Duration;

use epochstore_protocol::ServerId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Session;

/// Totals since the session began.
#[derive(Clone, Debug, Default)]
pub struct WaitTotals {
    /// The count of the failed attempts that were repeated.
    pub retry_count: u64,
    /// The time for which each server's reply was the last one that a stripe or a request to a leader lacked. Of concurrent
    /// waits, the first to end gets their common time, so the sum is at most the elapsed time.
    pub server_durations: BTreeMap<ServerId, Duration>,
}

impl WaitTotals {
    /// Returns what was added after `earlier`.
    pub fn subtract_totals(mut self, earlier: &Self) -> Self {
        self.retry_count -= earlier.retry_count;
        for (server, duration) in &earlier.server_durations {
            self.server_durations.entry(*server).and_modify(|total| *total -= *duration);
        }
        self
    }
}

/// The totals, and the end of the last wait.
#[derive(Default)]
pub(crate) struct WaitLog(Mutex<(WaitTotals, Option<Instant>)>);

impl WaitLog {
    /// Records a wait for `server` from `start_time` until now.
    pub fn record_wait(&self, server: ServerId, start_time: Instant) {
        let (totals, end_time) = &mut *self.0.lock();
        let now = Instant::now();
        let start_time = end_time.replace(now).map_or(start_time, |end_time| end_time.max(start_time));
        *totals.server_durations.entry(server).or_default() += now - start_time;
    }

    pub fn record_retry(&self) {
        self.0.lock().0.retry_count += 1;
    }
}

impl Session {
    /// Returns the retries of this session, and its waits for stores and leaders.
    pub fn get_wait_totals(&self) -> WaitTotals {
        self.shared.waits.0.lock().0.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn concurrent_waits_divide_the_elapsed_time() {
        let (log, start_time) = (WaitLog::default(), Instant::now());
        for (server, seconds) in [(4, 1), (7, 5), (4, 0)] {
            tokio::time::advance(Duration::from_secs(seconds)).await;
            log.record_wait(ServerId(server), start_time);
        }
        let expected = [(4, 1), (7, 5)].map(|(server, seconds)| (ServerId(server), Duration::from_secs(seconds)));
        assert_eq!(log.0.lock().0.server_durations, expected.into());
    }
}
