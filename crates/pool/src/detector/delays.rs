//! The detector's clock and timers, around its [`DelayTable`].

use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{DelaySamples, DelayTable, FailureUnits};
use epochstore_protocol::{PoolMap, ServerId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub(crate) struct Delays {
    origin: Instant,
    table: Mutex<DelayTable>,
}

impl Default for Delays {
    fn default() -> Self {
        Self { origin: Instant::now(), table: Mutex::default() }
    }
}

impl Delays {
    /// Returns the time for the `membership` crate.
    pub fn get_time(&self) -> Duration {
        self.origin.elapsed()
    }

    pub fn get_units(&self, map: &PoolMap) -> Arc<FailureUnits> {
        self.table.lock().get_units(map)
    }

    /// Calls `update` with the time and the table.
    pub(super) fn update_table<T>(&self, update: impl FnOnce(Duration, &mut DelayTable) -> T) -> T {
        update(self.get_time(), &mut self.table.lock())
    }

    pub fn list_samples(&self) -> DelaySamples {
        self.table.lock().list_samples(self.get_time())
    }

    pub fn merge_samples(&self, sender: Option<ServerId>, samples: DelaySamples) {
        self.table.lock().merge_samples(self.get_time(), sender, samples);
    }

    pub(super) fn get_response_timeout(&self, server: Option<ServerId>) -> Duration {
        self.table.lock().get_response_timeout(self.get_time(), server)
    }

    pub fn get_common_timeout(&self) -> Duration {
        self.table.lock().get_common_timeout(self.get_time())
    }

    pub fn is_pool_congested(&self) -> bool {
        self.table.lock().is_pool_congested(self.get_time())
    }

    pub(super) fn get_ping_interval(&self, server: Option<ServerId>) -> Duration {
        self.table.lock().get_ping_interval(self.get_time(), server)
    }

    /// Awaits `timer`, which is to end after `duration`, and records how late it ends.
    pub(super) async fn measure_sleep<T>(&self, duration: Duration, timer: impl Future<Output = T>) -> T {
        let deadline = Instant::now() + duration;
        let output = timer.await;
        self.table.lock().record_scheduling_delay(self.get_time(), deadline.elapsed());
        output
    }

    /// Sleeps for `compute_duration` of the response timeout of `server`, which can change meanwhile. Time in which this
    /// thread did not run is not counted.
    pub(super) async fn wait_for_timeout(
        &self,
        server: Option<ServerId>,
        compute_duration: impl Fn(Duration) -> Duration,
    ) {
        let mut elapsed = Duration::ZERO;
        loop {
            let duration = compute_duration(self.get_response_timeout(server));
            let step = duration.saturating_sub(elapsed).min(self.get_ping_interval(server));
            if step.is_zero() {
                return;
            }
            self.measure_sleep(step, sleep(step)).await;
            elapsed += step;
        }
    }
}
