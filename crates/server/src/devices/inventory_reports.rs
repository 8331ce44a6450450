//! Reports each device whose fragments disappear or reappear to the groups' leaders, which then rebuild what is missing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochstore_maintenance::{LostCopies, Maintenance};
use epochstore_storage::Access;
use parking_lot::Mutex;

use super::TargetSelector;
use super::condition::DeviceCondition;

pub(crate) struct InventoryReporter {
    selector: Arc<TargetSelector>,
    /// The count of the changes that all leaders know of, and since when they do.
    last_report: Mutex<(u64, Option<Instant>)>,
}

impl InventoryReporter {
    /// Spawns the work on the current runtime.
    pub(crate) fn start(selector: Arc<TargetSelector>, maintenance: Maintenance) -> Arc<Self> {
        let reporter = Arc::new(Self { selector, last_report: Mutex::default() });
        tokio::spawn(reporter.clone().report_changes(maintenance));
        reporter
    }

    /// Returns `ServerStatus::inventory_report_age`. A suspended device counts as an unreported loss.
    pub(crate) fn get_report_age(&self, conditions: &[DeviceCondition]) -> Option<Duration> {
        let (reported_count, report_time) = *self.last_report.lock();
        let is_suspended = |condition: &DeviceCondition| condition.health.get_access() == Access::Suspended;
        if reported_count != count_changes(conditions) || conditions.iter().any(is_suspended) {
            return Some(Duration::ZERO);
        }
        report_time.map(|time| time.elapsed())
    }

    async fn report_changes(self: Arc<Self>, maintenance: Maintenance) {
        let mut receiver = self.selector.watch_conditions();
        loop {
            let conditions = self.selector.list_conditions();
            let change_count = count_changes(&conditions);
            let report_to_leaders = async {
                let (mut scopes, mut lost_devices) = (Vec::new(), Vec::<Box<dyn LostCopies>>::new());
                let devices = self.selector.get_targets().iter().zip(&conditions);
                for (target, condition) in devices.filter(|(_, condition)| condition.inventory_change_count > 0) {
                    let target = target.clone().include_detached_fragments();
                    scopes.extend(target.list_scopes());
                    if condition.health.get_access() == Access::Detached {
                        lost_devices.push(Box::new(target));
                    }
                }
                let groups = scopes.iter().map(|scope| scope.group).collect();
                let on_reported = || *self.last_report.lock() = (change_count, Some(Instant::now()));
                maintenance.report_inventory_change(&groups, &lost_devices, on_reported).await;
                std::future::pending().await
            };
            tokio::select! {
                () = report_to_leaders, if change_count > 0 => {}
                _ = receiver.wait_for(|conditions| count_changes(conditions) != change_count) => {}
            }
        }
    }
}

pub(super) fn count_changes(conditions: &[DeviceCondition]) -> u64 {
    conditions.iter().map(|condition| condition.inventory_change_count).sum()
}
