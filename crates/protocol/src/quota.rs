//! The bound of a container's space, and the reports from which the pool service adds up its usage.

use serde::{Deserialize, Serialize};

use crate::{Catalog, CatalogVersion, ContainerId, Error, GroupId, Result, RetentionPressure, StripeShape};

/// See [`Quota::used_bytes`].
const PRECISION_DIVISOR: u64 = 8;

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

    /// Fails with `NoSpace` unless `byte_count` more bytes fit into this quota of `container`.
    pub fn check_write(self, catalog: &Catalog, container: ContainerId, byte_count: u64) -> Result<()> {
        if byte_count <= self.get_remaining_bytes() {
            return Ok(());
        }
        let name = catalog.containers.get(&container).map_or("", |record| &record.name);
        Err(Error::NoSpace(format!(
            "container {name:?} uses about {} bytes of its quota of {}, and the write needs {byte_count} more",
            self.used_bytes, self.limit_bytes
        )))
    }

    /// Returns by how much `used_bytes` can differ from the sum of the groups' reports.
    pub fn get_error_bytes_max(self) -> u64 {
        self.limit_bytes.abs_diff(self.used_bytes) / PRECISION_DIVISOR
    }

    /// Returns whether a write of `byte_count` bytes could fit if `used_bytes` were exact.
    pub fn may_fit_exact_usage(self, byte_count: u64) -> bool {
        byte_count <= self.limit_bytes.saturating_sub(self.used_bytes.saturating_sub(self.get_error_bytes_max()))
    }

    /// Returns whether a report of a refused write of `byte_count` bytes could let its retry succeed.
    pub fn is_refusal_worth_reporting(self, byte_count: u64) -> bool {
        self.may_fit_exact_usage(byte_count) || self.is_reclamation_useful(byte_count)
    }

    /// Returns whether a refused write of `byte_count` bytes could fit if the history window ended, which the usage
    /// alone may not bring about. Whether it would fit depends on what the groups retain.
    pub fn is_reclamation_useful(self, byte_count: u64) -> bool {
        byte_count <= self.limit_bytes && self.get_retention_pressure() < RetentionPressure::Severe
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

/// Returns what stripes of these shapes count towards a quota.
pub fn sum_stored_bytes(shapes: impl Iterator<Item = StripeShape>) -> u64 {
    let valid_shapes = shapes.filter(|shape| shape.validate().is_ok());
    valid_shapes.map(|shape| u64::from(shape.get_fragment_bytes()) * shape.get_width() as u64).sum()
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
