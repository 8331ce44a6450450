//! The bound of a container's space, and the reports from which the pool service adds up its usage.

use serde::{Deserialize, Serialize};

use crate::{CatalogVersion, ContainerId, GroupId, RetentionPressure};

/// A container's quota. Sizes count fragments, parity included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// A write that would exceed this is refused.
    pub limit_bytes: u64,
    /// Differs from the sum of the groups' reports by at most an eighth of its distance from `limit_bytes`.
    pub used_bytes: u64,
    /// The catalog version since which reports count. Each group reports again when it changes.
    pub accounting_version: CatalogVersion,
}

impl Quota {
    /// Returns the bytes that may still be stored.
    pub fn get_remaining_bytes(self) -> u64 {
        self.limit_bytes.saturating_sub(self.used_bytes)
    }

    /// Returns how urgently the container's old versions should be dropped, by the same rule as for a disk.
    pub fn get_retention_pressure(self) -> RetentionPressure {
        match u128::from(self.get_remaining_bytes()) * 100 / u128::from(self.limit_bytes.max(1)) {
            ..15 => RetentionPressure::Severe,
            15..40 => RetentionPressure::Moderate,
            _ => RetentionPressure::None,
        }
    }
}

/// What one group stores of a container that has a quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageReport {
    /// The container.
    pub container: ContainerId,
    /// See [`Quota::accounting_version`].
    pub accounting_version: CatalogVersion,
    /// The group.
    pub group: GroupId,
    /// The applied position of the group's log, which orders its reports across leaders.
    pub log_position: u64,
    /// Bytes of all fragments.
    pub stored_bytes: u64,
}
