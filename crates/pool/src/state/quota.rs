//! Adds up the groups' reports for each container with a quota, and publishes the sum in the catalog.
//!
//! Each publication is a catalog version that every server receives, so the sum is published only as precisely as its
//! distance from the limit requires. See `journal/container-quota.md`.

use std::collections::BTreeMap;

use epochstore_protocol::{ContainerId, Error, GroupId, Quota, Result, UsageReport};

use super::{PoolState, UNKNOWN_BRANCH};

/// Upper bound of the count of quotas times the count of groups, because the state must fit into one message.
const REPORT_COUNT_MAX: usize = 1 << 19;

/// The log position and the stored bytes in each group's latest report.
pub(crate) type UsageTable = BTreeMap<ContainerId, BTreeMap<GroupId, (u64, u64)>>;
/// The parts of a [`PoolState`] that its own encoding omits.
pub(crate) type StoredQuotas = (BTreeMap<ContainerId, Quota>, UsageTable);

impl PoolState {
    pub(super) fn set_quota(&mut self, container: ContainerId, limit_bytes: Option<u64>) -> Result<()> {
        let (catalog, group_count) = (self.get_catalog(), self.configurations.len());
        let (current, quota_count) = (catalog.quotas.get(&container).copied(), catalog.quotas.len());
        if current.is_none() && limit_bytes.is_some() && (quota_count + 1) * group_count > REPORT_COUNT_MAX {
            return Err(Error::InvalidArgument(format!(
                "{quota_count} containers have a quota, which is the limit for group_count={group_count}"
            )));
        }
        let accounting_version = current.map_or(catalog.version, |quota| quota.accounting_version);
        // The published sum is only as precise as the previous limit required.
        let used_bytes = self.sum_reported_bytes(container);
        let quota = limit_bytes.map(|limit_bytes| Quota { limit_bytes, used_bytes, accounting_version });
        if quota.is_none() {
            self.usages.remove(&container);
        }
        self.containers.put_quota(container, quota)
    }

    pub(super) fn record_usage(&mut self, report: UsageReport) -> Result<()> {
        let UsageReport { container, group, log_position, stored_bytes, .. } = report;
        let quota = self.get_catalog().quotas.get(&container).copied();
        let is_current = |quota: &Quota| quota.accounting_version == report.accounting_version;
        let Some(quota) = quota.filter(is_current).filter(|_| self.get_configuration(group).is_ok()) else {
            return Ok(());
        };
        let latest = self.usages.entry(container).or_default().entry(group).or_default();
        *latest = (log_position, stored_bytes).max(*latest);
        let used_bytes = self.sum_reported_bytes(container);
        if used_bytes.abs_diff(quota.used_bytes) > quota.get_error_bytes_max() {
            self.containers.put_quota(container, Some(Quota { used_bytes, ..quota }))?;
        }
        Ok(())
    }

    pub(super) fn publish_usage(&mut self, container: ContainerId) -> Result<()> {
        let used_bytes = self.sum_reported_bytes(container);
        let quota = self.get_catalog().quotas.get(&container).copied().filter(|quota| quota.used_bytes != used_bytes);
        quota.map_or(Ok(()), |quota| self.containers.put_quota(container, Some(Quota { used_bytes, ..quota })))
    }

    /// Lets the next report of `group` count even if its new leader has adopted a shorter log.
    pub(super) fn reset_usage_positions(&mut self, group: GroupId) {
        // Log entries of disk format 4 precede the first branch, and must give their original results.
        if self.get_versioned_catalog().get_history().get_last_branch().id != UNKNOWN_BRANCH {
            self.usages.values_mut().filter_map(|reports| reports.get_mut(&group)).for_each(|report| report.0 = 0);
        }
    }

    fn sum_reported_bytes(&self, container: ContainerId) -> u64 {
        let reports = self.usages.get(&container).into_iter().flat_map(BTreeMap::values);
        reports.map(|&(_, stored_bytes)| stored_bytes).fold(0, u64::saturating_add)
    }

    pub(crate) fn export_quotas(&self) -> StoredQuotas {
        (BTreeMap::clone(&self.get_catalog().quotas), self.usages.clone())
    }

    pub(crate) fn import_quotas(&mut self, (quotas, usages): StoredQuotas) {
        self.containers.import_quotas(quotas);
        self.usages = usages;
    }
}
