//! Exponential delays between the attempts of a failing task.

use std::time::Duration;

use epochstore_protocol::draw_random_id;

const DELAY_MIN: Duration = Duration::from_millis(50);
const DELAY_MAX: Duration = Duration::from_secs(10);

/// The default has no failures.
pub(crate) struct Backoff(epochstore_protocol::Backoff);

impl Default for Backoff {
    fn default() -> Self {
        Self(epochstore_protocol::Backoff::new(DELAY_MIN, DELAY_MAX))
    }
}

impl Backoff {
    /// Sleeps about twice as long as after the previous failure.
    pub async fn wait_after_failure(&mut self) {
        tokio::time::sleep(self.0.take_delay(draw_random_id().unwrap_or_default())).await;
    }

    /// Logs a failure of `task`: as a warning once it has persisted, because a map change causes brief ones.
    pub fn log_failure(&self, task: std::fmt::Arguments<'_>, error: &epochstore_protocol::Error) {
        if self.0.get_mean_delay() >= Duration::from_secs(2) {
            tracing::warn!(%error, "{task} failed repeatedly and will be retried");
        } else {
            tracing::debug!(%error, "{task} failed and will be retried");
        }
    }
}
