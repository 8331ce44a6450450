//! Decides when a server that has lost a device lacks the space for its share of the pool.
//!
//! Such a server asks to be marked slow, so that writers and rebuild use the others. Fullness alone is no reason: servers
//! with all their devices fill up together.

use std::convert::Infallible;
use std::time::Duration;

use epochstore_protocol::{SlowCause, SlowEvidence};
use epochstore_storage::Access;

use super::Devices;
use super::condition::DeviceCondition;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A shortage begins when the available bytes fall below the used ones divided by the first value. It ends at the second.
const USED_BYTES_DIVISORS: [u64; 2] = [8, 4];

impl Devices {
    /// Keeps `space_shortage` current.
    pub(crate) async fn monitor_space(&self) -> Infallible {
        let mut conditions = self.selector.watch_conditions();
        let is_detached = |condition: &DeviceCondition| condition.health.get_access() == Access::Detached;
        loop {
            let has_detached_device = conditions.borrow_and_update()[..self.active.len()].iter().any(is_detached);
            if !has_detached_device && self.failed.is_empty() {
                *self.space_shortage.lock() = None;
                conditions.changed().await.expect("the selector has the sender");
                continue;
            }
            let (mut available_bytes, mut used_bytes) = (0, 0);
            for device in self.active.iter().filter(|device| device.target.is_open()) {
                let status = device.target.get_status();
                available_bytes += status.available_bytes;
                used_bytes += status.used_bytes;
            }
            let required_bytes = used_bytes / USED_BYTES_DIVISORS[usize::from(self.space_shortage.lock().is_some())];
            let evidence =
                SlowEvidence { cause: SlowCause::AvailableSpace, value: available_bytes, peer_value: required_bytes };
            *self.space_shortage.lock() = (available_bytes < required_bytes).then_some(evidence);
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}
