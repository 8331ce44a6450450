//! The rules for containers, snapshots, provisional pins and horizons.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{
    Compression, ContainerId, ContainerOptions, ContainerRecord, CredentialId, Epoch, Error, LeasedEpochs,
    NAME_BYTES_MAX, Quota, RequestToken, Result, Retention, RunMarker, Snapshot, SnapshotKind,
};
use serde::{Deserialize, Serialize};

use super::{Caller, CatalogDelta, VersionedCatalog};

/// How long a client that died between `BeginSnapshot` and `RecordSnapshot` freezes the horizon, unless an
/// advance is urgent.
pub(super) const PROVISIONAL_PIN_LIFETIME: Duration = Duration::from_secs(30);
/// Upper bound of one container's provisional pins.
const PROVISIONAL_PIN_COUNT_MAX: usize = 4096;
/// Upper bound of the pool's provisional pins.
const POOL_PROVISIONAL_PIN_COUNT_MAX: usize = 32_768;
/// Read-only credentials are refused at one in this many of either bound, so they cannot block a commit.
const READ_ONLY_PIN_DIVISOR: usize = 4;
/// An advance that stops short of its `limit` must be at least this long.
const HORIZON_STEP_MIN: Duration = Duration::from_secs(1);
const REVOKED_CREDENTIAL_COUNT_MAX: usize = 65_536;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ProvisionalPin {
    frozen_horizon: Epoch,
    expiry_time: Duration,
}

/// The snapshots that are being created in one container.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct HorizonFreeze {
    pins: BTreeMap<RequestToken, ProvisionalPin>,
    /// The horizon that the pins hold back. New pins freeze this one, so overlapping pins cannot starve an advance.
    deferred_horizon: Epoch,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ContainerTable {
    catalog: VersionedCatalog,
    /// Has an entry only while a container has provisional pins.
    freezes: BTreeMap<ContainerId, HorizonFreeze>,
    /// The wall time of the request in progress, if its log entry has one.
    #[serde(skip)]
    pub(super) request_time_seconds: Option<u64>,
    /// The highest epoch of any snapshot so far that every group had logged. Snapshots of the state store it separately.
    #[serde(skip)]
    pub(super) logged_epoch: Epoch,
}

impl ContainerTable {
    pub fn get_catalog(&self) -> &VersionedCatalog {
        &self.catalog
    }

    pub fn get_catalog_mut(&mut self) -> &mut VersionedCatalog {
        &mut self.catalog
    }

    pub fn replace_catalog(&mut self, catalog: VersionedCatalog) {
        self.catalog.replace_contents(catalog);
        self.freezes.clear();
    }

    pub fn recover_catalog(&mut self, cached: Option<CatalogDelta>) {
        if cached.is_some_and(|delta| self.catalog.apply_delta(delta)) {
            // Their containers may be deleted. A snapshot without its pin is refused if the horizon passes it.
            self.freezes.clear();
        }
        self.catalog.skip_lost_history();
    }

    pub fn create_container(
        &mut self,
        name: &str,
        options: ContainerOptions,
        admission: Result<()>,
    ) -> Result<Arc<ContainerRecord>> {
        validate_name("container", name)?;
        options.redundancy.validate()?;
        if self.catalog.find_record(name).is_some() {
            return Err(Error::AlreadyExists(format!("container {name:?}")));
        }
        admission?;
        let id = self.catalog.get_history().choose_container_id(self.catalog.get_catalog().last_container);
        let id = id.ok_or_else(|| Error::NoSpace("all container ids are used".into()))?;
        let retention = Retention::default();
        Ok(self.catalog.put_record(ContainerRecord { id, name: name.into(), options, snapshots: vec![], retention }))
    }

    pub fn delete_container(&mut self, container: ContainerId) -> Result<()> {
        if container == ContainerId::default() || !self.catalog.get_catalog().is_deleted(container) {
            self.catalog.get_record(container)?;
            self.catalog.remove_record(container);
            self.freezes.remove(&container);
        }
        Ok(())
    }

    /// The new name must not be longer, so it needs no capacity in the catalog.
    pub fn rename_container(&mut self, container: ContainerId, name: &str) -> Result<()> {
        validate_name("container", name)?;
        let record = self.clone_record(container)?;
        match self.catalog.find_record(name) {
            Some(other) if other.id == container => {}
            Some(_) => return Err(Error::AlreadyExists(format!("container {name:?}"))),
            None if name.len() > record.name.len() => {
                return Err(Error::InvalidArgument(format!("the name {name:?} is longer than {:?}", record.name)));
            }
            None => drop(self.catalog.put_record(ContainerRecord { name: name.into(), ..record })),
        }
        Ok(())
    }

    pub fn set_compression(&mut self, container: ContainerId, compression: Compression) -> Result<()> {
        let mut record = self.clone_record(container)?;
        if std::mem::replace(&mut record.options.compression, compression) != compression {
            self.catalog.put_record(record);
        }
        Ok(())
    }

    pub fn put_quota(&mut self, container: ContainerId, quota: Option<Quota>) -> Result<()> {
        let record = self.clone_record(container)?;
        if self.catalog.get_catalog().quotas.get(&container) != quota.as_ref() {
            self.catalog.put_record_and_quota(record, quota);
        }
        Ok(())
    }

    pub fn import_quotas(&mut self, quotas: BTreeMap<ContainerId, Quota>) {
        self.catalog.replace_quotas(Arc::new(quotas));
    }

    pub fn revoke_credential(&mut self, credential: CredentialId) -> Result<()> {
        let revoked = &self.catalog.get_catalog().revoked_credentials;
        if revoked.contains(&credential) {
            return Ok(());
        }
        if revoked.len() >= REVOKED_CREDENTIAL_COUNT_MAX {
            return Err(Error::NoSpace(format!("{REVOKED_CREDENTIAL_COUNT_MAX} credentials are already revoked")));
        }
        self.catalog.add_revocation(credential);
        Ok(())
    }

    pub fn begin_snapshot(
        &mut self,
        now: Duration,
        caller: Option<Caller>,
        token: RequestToken,
        container: ContainerId,
    ) -> Result<Epoch> {
        let horizon = self.catalog.get_record(container)?.retention.horizon;
        if !self.freezes.get(&container).is_some_and(|freeze| freeze.pins.contains_key(&token)) {
            self.verify_pin_capacity(caller, container)?;
        }
        let freeze = self.freezes.entry(container).or_default();
        let pin = freeze.pins.entry(token).or_insert(ProvisionalPin {
            frozen_horizon: horizon.max(freeze.deferred_horizon),
            expiry_time: now.saturating_add(PROVISIONAL_PIN_LIFETIME),
        });
        debug_assert!(pin.frozen_horizon >= horizon, "the horizon has passed a provisional pin");
        Ok(pin.frozen_horizon)
    }

    fn verify_pin_capacity(&self, caller: Option<Caller>, container: ContainerId) -> Result<()> {
        let divisor = if caller.is_some_and(|caller| caller.is_read_only) { READ_ONLY_PIN_DIVISOR } else { 1 };
        let container_count = self.freezes.get(&container).map_or(0, |freeze| freeze.pins.len());
        let pool_count: usize = self.freezes.values().map(|freeze| freeze.pins.len()).sum();
        if container_count >= PROVISIONAL_PIN_COUNT_MAX / divisor
            || caller.is_some() && pool_count >= POOL_PROVISIONAL_PIN_COUNT_MAX / divisor
        {
            return Err(Error::NoSpace(format!(
                "the pool service's table of unfinished snapshots is full, with {container_count} in container \
                 {container} and {pool_count} in the pool; each expires after {PROVISIONAL_PIN_LIFETIME:?}"
            )));
        }
        Ok(())
    }

    pub fn list_provisional_pins(&self, container: ContainerId) -> Vec<RequestToken> {
        self.freezes.get(&container).map(|freeze| freeze.pins.keys().copied().collect()).unwrap_or_default()
    }

    pub fn release_provisional_pin(&mut self, container: ContainerId, token: RequestToken) {
        if let Some(freeze) = self.freezes.get_mut(&container) {
            freeze.pins.remove(&token);
            self.raise_horizon(container, Epoch::ZERO);
        }
    }

    /// `admission` is the result of the capacity check, which is reported only for an otherwise valid request.
    pub fn record_snapshot(
        &mut self,
        container: ContainerId,
        snapshot: Snapshot,
        admission: Result<()>,
    ) -> Result<Snapshot> {
        validate_name("snapshot", &snapshot.name)?;
        let record = self.clone_record(container)?;
        if find_snapshot(&record, &snapshot.name).is_ok() {
            return Err(Error::AlreadyExists(describe_snapshot(&record, &snapshot.name)));
        }
        self.append_snapshot(record, snapshot, admission)
    }

    /// Replaces the snapshot of the same name.
    pub fn replace_snapshot(&mut self, container: ContainerId, snapshot: Snapshot) -> Result<Snapshot> {
        let mut record = self.clone_record(container)?;
        record.snapshots.remove(find_snapshot(&record, &snapshot.name)?);
        self.append_snapshot(record, snapshot, Ok(()))
    }

    fn append_snapshot(
        &mut self,
        mut record: ContainerRecord,
        snapshot: Snapshot,
        admission: Result<()>,
    ) -> Result<Snapshot> {
        // Below the horizon, groups may already have dropped versions that no other snapshot pins.
        if !record.retention.is_readable(snapshot.epoch) {
            return Err(Error::EpochReclaimed { epoch: snapshot.epoch, horizon: record.retention.horizon });
        }
        admission?;
        if snapshot.get_kind().has_closed_epoch() {
            self.logged_epoch = self.logged_epoch.max(snapshot.epoch);
        }
        let snapshot = Snapshot { creation_time_seconds: self.request_time_seconds, ..snapshot };
        record.snapshots.push(Arc::new(snapshot.clone()));
        self.catalog.put_record(record);
        Ok(snapshot)
    }

    pub fn get_snapshot(&self, container: ContainerId, name: &str) -> Result<&Snapshot> {
        let record = self.catalog.get_record(container)?;
        Ok(&record.snapshots[find_snapshot(record, name)?])
    }

    pub fn renew_snapshot(&mut self, container: ContainerId, name: &str, expiry_time: Duration) -> Result<Snapshot> {
        let mut record = self.clone_record(container)?;
        let index = find_snapshot(&record, name)?;
        let Some(recorded_time) = &mut Arc::make_mut(&mut record.snapshots[index]).expiry_time else {
            return Err(Error::InvalidArgument(format!("snapshot {name:?} does not expire, so it cannot be renewed")));
        };
        // Several readers can share a snapshot, and none may shorten the lifetime that another one relies on.
        *recorded_time = expiry_time.max(*recorded_time);
        Ok(Snapshot::clone(&self.catalog.put_record(record).snapshots[index]))
    }

    pub fn delete_snapshot(&mut self, container: ContainerId, name: &str, is_expiring_only: bool) -> Result<()> {
        let mut record = self.clone_record(container)?;
        let snapshot = record.snapshots.remove(find_snapshot(&record, name)?);
        if is_expiring_only && snapshot.expiry_time.is_none() {
            return Err(Error::PermissionDenied(format!(
                "snapshot {name:?} is permanent, and the request may delete only expiring snapshots"
            )));
        }
        if snapshot.get_kind() == SnapshotKind::Lease {
            remove_unleased_markers(&mut record);
        }
        self.catalog.put_record(record);
        Ok(())
    }

    /// Returns the horizon that an advance aims at, or `None` if the gain does not justify a log entry.
    pub fn compute_horizon_target(
        &self,
        now: Duration,
        container: ContainerId,
        limit: Epoch,
        is_urgent: bool,
    ) -> Option<Epoch> {
        let record = self.catalog.get_record(container).ok()?;
        let deferred_horizon = self.freezes.get(&container).map_or(Epoch::ZERO, |freeze| freeze.deferred_horizon);
        let current = record.retention.horizon.max(deferred_horizon);
        let window_start = Epoch::from_unix_time(now.saturating_sub(record.options.history_window));
        let target = if is_urgent { limit } else { limit.min(window_start) };
        let is_significant = target == limit || target.to_unix_time() >= current.to_unix_time() + HORIZON_STEP_MIN;
        (target > current && is_significant).then_some(target)
    }

    pub fn advance_horizon(&mut self, now: Duration, container: ContainerId, limit: Epoch, is_urgent: bool) {
        if let Some(target) = self.compute_horizon_target(now, container, limit, is_urgent) {
            self.raise_horizon(container, target);
        }
    }

    /// Raises the horizon towards `target` and any deferred horizon, as far as the provisional pins allow.
    fn raise_horizon(&mut self, container: ContainerId, mut target: Epoch) {
        if let Some(freeze) = self.freezes.get_mut(&container) {
            freeze.deferred_horizon = freeze.deferred_horizon.max(target);
            target = freeze.pins.values().map(|pin| pin.frozen_horizon).fold(freeze.deferred_horizon, Epoch::min);
            if freeze.pins.is_empty() {
                self.freezes.remove(&container);
            }
        }
        if let Ok(record) = self.catalog.get_record(container)
            && target > record.retention.horizon
        {
            let mut record = ContainerRecord::clone(record);
            record.retention.horizon = target;
            self.catalog.put_record(record);
        }
    }

    pub fn get_next_expiry(&self) -> Option<Duration> {
        let pin_times = self.freezes.values().flat_map(|freeze| freeze.pins.values()).map(|pin| pin.expiry_time);
        let snapshots = self.catalog.get_catalog().containers.values().flat_map(|record| &record.snapshots);
        pin_times.chain(snapshots.filter_map(|snapshot| snapshot.expiry_time)).min()
    }

    pub fn expire_pins(&mut self, now: Duration) {
        self.update_expiry_times(|time| (time > now).then_some(time));
    }

    pub fn rebase_clock(&mut self, old_time: Duration, new_time: Duration) {
        self.update_expiry_times(|time| Some(new_time.saturating_add(time.saturating_sub(old_time))));
    }

    /// Replaces the expiry time of every provisional pin and expiring snapshot. `None` removes it.
    fn update_expiry_times(&mut self, compute_time: impl Fn(Duration) -> Option<Duration>) {
        let update_time = |time: &mut Duration| compute_time(*time).map(|new_time| *time = new_time).is_some();
        for (container, previous) in self.catalog.get_catalog().clone().containers.iter() {
            let is_changed = |snapshot: &Snapshot| snapshot.expiry_time.and_then(&compute_time) != snapshot.expiry_time;
            if previous.snapshots.iter().any(|snapshot| is_changed(snapshot)) {
                let mut record = ContainerRecord::clone(previous);
                record.snapshots.retain_mut(|snapshot| {
                    !is_changed(snapshot) || Arc::make_mut(snapshot).expiry_time.as_mut().is_none_or(update_time)
                });
                remove_unleased_markers(&mut record);
                self.catalog.put_record(record);
            }
            if let Some(freeze) = self.freezes.get_mut(container) {
                freeze.pins.retain(|_, pin| update_time(&mut pin.expiry_time));
                self.raise_horizon(*container, Epoch::ZERO);
            }
        }
    }

    fn clone_record(&self, container: ContainerId) -> Result<ContainerRecord> {
        self.catalog.get_record(container).map(|record| ContainerRecord::clone(record))
    }
}

/// Removes the markers of the deleted checkpoints that no range lease covers any more.
fn remove_unleased_markers(record: &mut ContainerRecord) {
    let is_deleted = |snapshot: &Snapshot| matches!(snapshot.get_kind(), SnapshotKind::Run(RunMarker::Deleted, _));
    if record.snapshots.iter().any(|snapshot| is_deleted(snapshot)) {
        let leases = LeasedEpochs::from_snapshots(record.snapshots.iter().map(AsRef::as_ref));
        record.snapshots.retain(|snapshot| !is_deleted(snapshot) || leases.has_enclosing_range(snapshot.epoch));
    }
}

fn find_snapshot(record: &ContainerRecord, name: &str) -> Result<usize> {
    let index = record.snapshots.iter().position(|snapshot| snapshot.name == name);
    index.ok_or_else(|| Error::NotFound(describe_snapshot(record, name)))
}

fn describe_snapshot(record: &ContainerRecord, name: &str) -> String {
    format!("snapshot {} in container {}", quote_name(name), quote_name(&record.name))
}

/// Shortens `name` for an error message, because the token table stores those.
pub(super) fn quote_name(name: &str) -> String {
    format!("{:.120}", format!("{name:?}"))
}

pub(crate) fn validate_name(kind: &str, name: &str) -> Result<()> {
    if !(1..=NAME_BYTES_MAX).contains(&name.len()) {
        let length = name.len();
        return Err(Error::InvalidArgument(format!("{kind} name has {length} bytes; expected 1 to {NAME_BYTES_MAX}")));
    }
    if name.contains(char::is_control) {
        return Err(Error::InvalidArgument(format!("{kind} name {name:?} contains a control character")));
    }
    // `CONTAINER/ARRAY` paths are split at the first slash.
    if kind == "container" && name.contains('/') {
        return Err(Error::InvalidArgument(format!("container name {name:?} contains '/'")));
    }
    Ok(())
}
