//! Exponential delays between the attempts of a failing task.

use std::time::Duration;

const DELAY_MIN: Duration = Duration::from_millis(50);
const DELAY_MAX: Duration = Duration::from_secs(10);

/// The default has no failures.
#[derive(Default)]
pub(crate) struct Backoff {
    delay: Duration,
}

impl Backoff {
    /// Sleeps twice as long as after the previous failure.
    pub async fn wait_after_failure(&mut self) {
        self.delay = (self.delay * 2).clamp(DELAY_MIN, DELAY_MAX);
        tokio::time::sleep(self.delay).await;
    }

    /// Logs a failure of `task`: as a warning once it has persisted, because a map change causes brief ones.
    pub fn log_failure(&self, task: std::fmt::Arguments<'_>, error: &epochstore_protocol::Error) {
        if self.delay >= Duration::from_secs(1) {
            tracing::warn!(%error, "{task} failed repeatedly and will be retried");
        } else {
            tracing::debug!(%error, "{task} failed and will be retried");
        }
    }
}
