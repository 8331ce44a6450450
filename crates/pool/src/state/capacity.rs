//! The bounds of the catalog. Each class of entries has its own, so no class can take the space of another.

use std::collections::BTreeMap;

use epochstore_protocol::{
    CATALOG_ENTRY_OVERHEAD_BYTES, CatalogClass, CatalogUsage, ContainerId, ContainerRecord, Error, Result, Snapshot,
    SnapshotKind,
};

use super::PoolState;
use super::caller::Owner;

/// The only bound before disk format 3.
const UNATTRIBUTED_BYTES_MAX: u64 = 8 << 20;

/// For a container, or `None` for the pool, an upper bound of the bytes of each class, if one is known. Whatever adds a
/// snapshot without [`PoolState::reserve_capacity`] must clear it.
pub(super) type UsageBounds = BTreeMap<Option<ContainerId>, [Option<u64>; CatalogClass::ALL.len()]>;

/// The reserve of a class is one in this many of its bound.
const RESERVE_DIVISOR: u64 = 16;

/// How much of its class a new entry may fill.
#[derive(Clone, Copy)]
pub(super) enum Allowance {
    Regular,
    WithReserve,
}

impl Allowance {
    fn extend_limit(self, limit_bytes: u64) -> u64 {
        match self {
            Self::Regular => limit_bytes,
            Self::WithReserve => limit_bytes + limit_bytes / RESERVE_DIVISOR,
        }
    }
}

/// Returns the bound of `class` in the pool, and in one container.
///
/// The pool's bounds add up to 16 MiB, because the catalog must fit into one message with the rest of the state.
fn get_limits(class: CatalogClass) -> (u64, u64) {
    match class {
        CatalogClass::Containers => (1 << 20, 1 << 20),
        CatalogClass::Checkpoints => (8 << 20, 2 << 20),
        CatalogClass::Snapshots => (4 << 20, 1 << 20),
        CatalogClass::Leases | CatalogClass::ReadOnlyLeases => (1 << 20, 128 << 10),
        CatalogClass::ReadOnlySnapshots => (1 << 20, 64 << 10),
    }
}

fn compute_entry_bytes(name: &str) -> u64 {
    name.len() as u64 + CATALOG_ENTRY_OVERHEAD_BYTES
}

/// Returns the class of `snapshot`, and the bytes that it takes there.
pub(super) fn compute_charge(snapshot: &Snapshot, owner: Option<&Owner>) -> (CatalogClass, u64) {
    // An expiring snapshot from before disk format 3 has no owner, and may be a read-only credential's.
    let is_read_only = snapshot.expiry_time.is_some() && owner.is_none_or(|owner| owner.caller.is_read_only);
    let class = match (snapshot.get_kind(), is_read_only) {
        (SnapshotKind::Run(..), false) => CatalogClass::Checkpoints,
        (SnapshotKind::Lease, false) => CatalogClass::Leases,
        (SnapshotKind::Lease, true) => CatalogClass::ReadOnlyLeases,
        (SnapshotKind::User, false) => CatalogClass::Snapshots,
        (SnapshotKind::User | SnapshotKind::Run(..), true) => CatalogClass::ReadOnlySnapshots,
    };
    // The table of owners repeats the name.
    (class, compute_entry_bytes(&snapshot.name) + owner.map_or(0, |_| snapshot.name.len() as u64))
}

impl PoolState {
    /// Returns the usage of each class in the pool, and in the container that uses most of it.
    pub fn list_catalog_usage(&self) -> Vec<CatalogUsage> {
        let list_class_usage = |class| {
            let shares = self.list_shares(class);
            let largest = shares.iter().max_by_key(|(_, used_bytes)| *used_bytes);
            let largest = largest.filter(|(_, used_bytes)| *used_bytes > 0 && class != CatalogClass::Containers);
            summarize_usage(class, &shares, largest.map(|(record, _)| record.id))
        };
        CatalogClass::ALL.into_iter().flat_map(list_class_usage).collect()
    }

    pub(super) fn verify_container_capacity(&self, name: &str) -> Result<()> {
        self.verify_capacity(None, (CatalogClass::Containers, compute_entry_bytes(name)), Allowance::Regular)
    }

    /// Has the result of `verify_capacity`, but counts snapshots only once an upper bound of their usage reaches a limit.
    pub(super) fn reserve_capacity(
        &mut self,
        container: ContainerId,
        charge: (CatalogClass, u64),
        allowance: Allowance,
    ) -> Result<()> {
        let record = self.get_versioned_catalog().get_record(container)?.clone();
        let ((class, new_bytes), mut is_exceeded) = (charge, false);
        let (pool_limit, container_limit) = get_limits(class);
        for (scope, limit_bytes) in [(Some(container), container_limit), (None, pool_limit)] {
            let known_bound = self.usage_bounds.0.get(&scope).and_then(|bounds| bounds[class as usize]);
            let used_bytes =
                known_bound.filter(|bound| bound + new_bytes <= limit_bytes).unwrap_or_else(|| match scope {
                    Some(_) => self.compute_share(class, &record),
                    None => self.list_shares(class).iter().map(|share| share.1).sum(),
                });
            self.usage_bounds.0.entry(scope).or_default()[class as usize] = Some(used_bytes + new_bytes);
            is_exceeded |= used_bytes + new_bytes > limit_bytes;
        }
        // Only exact counts refuse, so voters with different cached bounds reach the same result.
        if is_exceeded { self.verify_capacity(Some(container), charge, allowance) } else { Ok(()) }
    }

    fn verify_capacity(
        &self,
        container: Option<ContainerId>,
        charge: (CatalogClass, u64),
        allowance: Allowance,
    ) -> Result<()> {
        let (class, new_bytes) = charge;
        let usages = summarize_usage(class, &self.list_shares(class), container);
        match usages.iter().find(|usage| usage.used_bytes + new_bytes > allowance.extend_limit(usage.limit_bytes)) {
            Some(usage) => Err(Error::NoSpace(format!("the pool service's catalog is full: {usage}"))),
            None => Ok(()),
        }
    }

    /// The rule for log entries from before disk format 3, which must replay with their original results.
    pub(super) fn verify_unattributed_capacity(&self, new_name: &str) -> Result<()> {
        let records = self.get_catalog().containers.values();
        let names = records.flat_map(|record| record.snapshots.iter().map(|entry| &entry.name).chain([&record.name]));
        let used_bytes: u64 = names.map(|name| compute_entry_bytes(name)).sum();
        if used_bytes + compute_entry_bytes(new_name) > UNATTRIBUTED_BYTES_MAX {
            return Err(Error::NoSpace(format!(
                "the catalog of containers and snapshots has reached its limit of {UNATTRIBUTED_BYTES_MAX} bytes"
            )));
        }
        Ok(())
    }

    fn list_shares(&self, class: CatalogClass) -> Vec<(&ContainerRecord, u64)> {
        self.get_catalog().containers.values().map(|record| (&**record, self.compute_share(class, record))).collect()
    }

    fn compute_share(&self, class: CatalogClass, record: &ContainerRecord) -> u64 {
        if class == CatalogClass::Containers {
            return compute_entry_bytes(&record.name);
        }
        let snapshots = record.snapshots.iter();
        let charges = snapshots.map(|snapshot| compute_charge(snapshot, self.get_owner(record.id, &snapshot.name)));
        charges.filter(|charge| charge.0 == class).map(|charge| charge.1).sum()
    }
}

/// Returns the usage in `container`, if there is one, and in the pool.
fn summarize_usage(
    class: CatalogClass,
    shares: &[(&ContainerRecord, u64)],
    container: Option<ContainerId>,
) -> Vec<CatalogUsage> {
    let (pool_limit, container_limit) = get_limits(class);
    let share = shares.iter().find(|(record, _)| Some(record.id) == container).map(|&(record, used_bytes)| {
        CatalogUsage { class, container: Some(record.name.clone()), used_bytes, limit_bytes: container_limit }
    });
    let used_bytes = shares.iter().map(|share| share.1).sum();
    share.into_iter().chain([CatalogUsage { class, container: None, used_bytes, limit_bytes: pool_limit }]).collect()
}
