//! Who may create, renew and delete each kind of snapshot.
//!
//! A `caller` of `None` is a log entry from before disk format 3, to which no rule about kinds or owners applies.

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_protocol::{
    CheckpointChange, CheckpointId, ContainerId, Epoch, Error, LeaseKey, LeasePurpose, LeasedEpochs, Result, RunMarker,
    Snapshot, SnapshotKind, compute_epoch_limit,
};

use super::PoolState;
use super::caller::{Caller, Owner};
use super::capacity::{Allowance, compute_charge};

impl PoolState {
    pub(super) fn get_owner(&self, container: ContainerId, name: &str) -> Option<&Owner> {
        self.get_versioned_catalog().get_owners().get(&container)?.get(name)
    }

    pub(super) fn record_user_snapshot(
        &mut self,
        caller: Option<Caller>,
        container: ContainerId,
        snapshot: Snapshot,
    ) -> Result<Snapshot> {
        let Some(caller) = caller else {
            let admission = self.verify_unattributed_capacity(&snapshot.name);
            self.usage_bounds.0.clear();
            return self.containers.record_snapshot(container, snapshot, admission);
        };
        if SnapshotKind::parse_name(&snapshot.name) != SnapshotKind::User {
            let name = snapshot.name;
            return Err(Error::InvalidArgument(format!(
                "snapshot name {name:?} is reserved for checkpoints and their readers; choose another name"
            )));
        }
        // The log entries of earlier disk formats have no time, and a later entry may delete their snapshots.
        let is_protected =
            self.containers.request_time_seconds.is_some() && caller.is_administrator(self.get_catalog());
        let snapshot = Snapshot { is_protected, ..snapshot };
        self.add_snapshot(Owner { caller, lease_secret: None }, container, snapshot, Allowance::Regular)
    }

    /// It is idempotent without a retry token.
    pub(super) fn record_run_marker(
        &mut self,
        caller: Caller,
        container: ContainerId,
        snapshot: Snapshot,
    ) -> Result<Snapshot> {
        if snapshot.get_kind() == SnapshotKind::User {
            let name = snapshot.name;
            return Err(Error::InvalidArgument(format!("snapshot {name:?} cannot have a lifetime")));
        }
        match self.containers.get_snapshot(container, &snapshot.name) {
            // The name was taken before disk format 3 reserved it.
            Ok(existing) if existing.get_kind() == SnapshotKind::User => {
                self.usage_bounds.0.clear();
                self.containers.replace_snapshot(container, snapshot)
            }
            Ok(existing) if existing.epoch == snapshot.epoch => Ok(existing.clone()),
            _ => self.add_snapshot(Owner { caller, lease_secret: None }, container, snapshot, Allowance::Regular),
        }
    }

    pub(super) fn record_candidate(
        &mut self,
        caller: Caller,
        container: ContainerId,
        id: CheckpointId,
        epoch: Epoch,
    ) -> Result<Snapshot> {
        let name = RunMarker::Candidate.format_name(id);
        if let Ok(existing) = self.containers.get_snapshot(container, &name) {
            return Ok(existing.clone());
        }
        self.record_run_marker(caller, container, Snapshot::new(name, epoch, None))
    }

    /// One log entry decides between a commit and the deletion of its candidate.
    pub(super) fn promote_candidate(
        &mut self,
        caller: Caller,
        container: ContainerId,
        id: CheckpointId,
        epoch: Epoch,
    ) -> Result<Snapshot> {
        let [candidate_name, name] = [RunMarker::Candidate, RunMarker::Checkpoint].map(|marker| marker.format_name(id));
        let find_marker =
            |name| self.containers.get_snapshot(container, name).ok().filter(|found| found.epoch == epoch);
        if find_marker(&candidate_name).is_none() {
            // A repetition finds the checkpoint, even if its token has been evicted.
            let error = Error::NotFound(format!("snapshot {candidate_name:?} was deleted during its commit"));
            return find_marker(&name).cloned().ok_or(error);
        }
        let checkpoint = self.record_run_marker(caller, container, Snapshot::new(name, epoch, None))?;
        self.delete_snapshot(None, container, &candidate_name, false)?;
        Ok(checkpoint)
    }

    pub(super) fn promote_pinned_candidate(
        &mut self,
        caller: Caller,
        container: ContainerId,
        id: CheckpointId,
        epoch: Epoch,
    ) -> Result<Snapshot> {
        let was_complete = self.has_checkpoint(container, id);
        let checkpoint = self.promote_candidate(caller, container, id, epoch)?;
        if !was_complete {
            // The candidate has freed more of the catalog than the pin takes.
            self.change_checkpoint(caller, container, id, CheckpointChange::Pin)?;
        }
        Ok(checkpoint)
    }

    pub(super) fn has_checkpoint(&self, container: ContainerId, id: CheckpointId) -> bool {
        self.plan_checkpoint_change(container, id, CheckpointChange::Pin).is_ok()
    }

    /// A read-only credential can name only an epoch that a group may have issued, so it cannot end retention.
    pub(super) fn raise_retention_fence(
        &mut self,
        now: Duration,
        caller: Caller,
        container: ContainerId,
        epoch: Epoch,
    ) -> Result<()> {
        if caller.is_read_only && epoch > compute_epoch_limit(now) {
            return Err(Error::PermissionDenied(format!(
                "a read-only credential cannot raise the retention fence to the future epoch {epoch}"
            )));
        }
        self.get_versioned_catalog().get_record(container)?;
        let fence = self.retention_fences.entry(container).or_default();
        *fence = epoch.max(*fence);
        Ok(())
    }

    /// Fails the commits in progress. One may have verified writes that a loss discards before its promotion arrives.
    pub(crate) fn delete_candidates(&mut self) {
        for (&container, record) in self.get_catalog().clone().containers.iter() {
            for snapshot in record.snapshots.iter() {
                if let SnapshotKind::Run(RunMarker::Candidate, _) = snapshot.get_kind() {
                    self.delete_snapshot(None, container, &snapshot.name, false).expect("the catalog lists it");
                }
            }
        }
    }

    pub(super) fn change_checkpoint(
        &mut self,
        caller: Caller,
        container: ContainerId,
        id: CheckpointId,
        change: CheckpointChange,
    ) -> Result<()> {
        let (added, removed) = self.plan_checkpoint_change(container, id, change)?;
        if let Some(snapshot) = added {
            if snapshot.get_kind() == SnapshotKind::Run(RunMarker::Deleted, id) {
                // A deletion works in a full catalog. Its marker replaces the checkpoint's, so their count is bounded.
                self.usage_bounds.0.clear();
                self.containers.record_snapshot(container, snapshot, Ok(()))?;
            } else {
                self.record_run_marker(caller, container, snapshot)?;
            }
        }
        removed.map_or(Ok(()), |marker| self.delete_snapshot(None, container, &marker.format_name(id), false))
    }

    /// Returns the marker that `change` adds, and the one that it removes.
    pub(super) fn plan_checkpoint_change(
        &self,
        container: ContainerId,
        id: CheckpointId,
        change: CheckpointChange,
    ) -> Result<(Option<Snapshot>, Option<RunMarker>)> {
        let [pin, checkpoint] = [RunMarker::Pin, RunMarker::Checkpoint].map(|marker| {
            let found = self.containers.get_snapshot(container, &marker.format_name(id)).ok();
            found.filter(|snapshot| snapshot.get_kind() != SnapshotKind::User)
        });
        let &Snapshot { epoch, .. } = pin.or(checkpoint).ok_or_else(|| make_deletion_error(id))?;
        let build_marker = |marker: RunMarker| Some(Snapshot::new(marker.format_name(id), epoch, None));
        let snapshots = &self.get_versioned_catalog().get_record(container)?.snapshots;
        let find_leases = || LeasedEpochs::from_snapshots(snapshots.iter().map(AsRef::as_ref));
        match change {
            CheckpointChange::Pin => Ok((build_marker(RunMarker::Pin), None)),
            // Up to disk format 4, a deletion could leave only the pin.
            CheckpointChange::Unpin => Ok((build_marker(RunMarker::Checkpoint), pin.and(Some(RunMarker::Pin)))),
            CheckpointChange::Delete | CheckpointChange::LegacyDelete if pin.is_some() => {
                Err(Error::InvalidArgument(format!("the checkpoint at step {} is pinned; unpin it first", id.step)))
            }
            CheckpointChange::DeleteIfUnused if pin.is_some() || find_leases().contains_epoch(epoch) => {
                Ok((None, None))
            }
            CheckpointChange::Delete if find_leases().has_enclosing_range(epoch) => {
                let has_marker = self.containers.get_snapshot(container, &RunMarker::Deleted.format_name(id)).is_ok();
                Ok((build_marker(RunMarker::Deleted).filter(|_| !has_marker), Some(RunMarker::Checkpoint)))
            }
            CheckpointChange::Delete | CheckpointChange::LegacyDelete | CheckpointChange::DeleteIfUnused => {
                Ok((None, Some(RunMarker::Checkpoint)))
            }
            CheckpointChange::ApplyRetention { keep_count, decision_epoch } => {
                if self.retention_fences.get(&container).is_some_and(|fence| decision_epoch < *fence) {
                    return Ok((None, None));
                }
                self.plan_checkpoint_change(container, id, CheckpointChange::DeleteIfSuperseded { keep_count })
            }
            CheckpointChange::DeleteIfSuperseded { keep_count } => {
                if self.count_superseding_checkpoints(container, id)? < keep_count as usize {
                    return Ok((None, None));
                }
                self.plan_checkpoint_change(container, id, CheckpointChange::DeleteIfUnused)
            }
        }
    }

    /// Counts the complete checkpoints that are newer than `id`, and have at least its step.
    fn count_superseding_checkpoints(&self, container: ContainerId, id: CheckpointId) -> Result<usize> {
        let snapshots = self.get_versioned_catalog().get_record(container)?.snapshots.iter();
        let checkpoints = snapshots.filter_map(|snapshot| match snapshot.get_kind() {
            SnapshotKind::Run(RunMarker::Checkpoint | RunMarker::Pin, other) => Some(other),
            _ => None,
        });
        Ok(BTreeSet::from_iter(checkpoints.filter(|other| other.serial > id.serial && other.step >= id.step)).len())
    }

    pub(super) fn hold_lease(
        &mut self,
        caller: Caller,
        container: ContainerId,
        key: LeaseKey,
        epoch: Epoch,
        expiry_time: Duration,
        purpose: Option<LeasePurpose>,
    ) -> Result<Snapshot> {
        let name = key.format_name();
        if self.is_lease_held(container, key)? {
            return self.containers.renew_snapshot(container, &name, expiry_time);
        }
        let allowance = match purpose {
            Some(LeasePurpose::Open(id)) if !self.has_checkpoint(container, id) => return Err(make_deletion_error(id)),
            Some(LeasePurpose::Open(_)) | None => Allowance::Regular,
            Some(LeasePurpose::Transfer) => Allowance::WithReserve,
        };
        let owner = Owner { caller, lease_secret: Some(key.secret) };
        self.add_snapshot(owner, container, Snapshot::new(name, epoch, Some(expiry_time)), allowance)
    }

    pub(super) fn release_lease(&mut self, container: ContainerId, key: LeaseKey) -> Result<()> {
        match self.is_lease_held(container, key)? {
            true => self.delete_snapshot(None, container, &key.format_name(), true),
            false => Ok(()),
        }
    }

    pub(super) fn renew_snapshot(
        &mut self,
        caller: Option<Caller>,
        container: ContainerId,
        name: &str,
        expiry_time: Duration,
    ) -> Result<Snapshot> {
        if let Some(caller) = caller {
            if self.containers.get_snapshot(container, name)?.get_kind() != SnapshotKind::User {
                return Err(Error::PermissionDenied(format!(
                    "snapshot {name:?} belongs to a checkpoint or a reader, so it cannot be renewed by name"
                )));
            }
            // Readers may share a snapshot, but may not keep a writer's part of the catalog occupied.
            if caller.is_read_only && self.get_owner(container, name).is_some_and(|owner| !owner.caller.is_read_only) {
                return Err(make_ownership_error(caller, "renew", name));
            }
        }
        self.containers.renew_snapshot(container, name, expiry_time)
    }

    pub(super) fn delete_snapshot(
        &mut self,
        caller: Option<Caller>,
        container: ContainerId,
        name: &str,
        is_expiring_only: bool,
    ) -> Result<()> {
        let is_protected = self.containers.get_snapshot(container, name)?.is_protected;
        if let Some(caller) = caller.filter(|caller| caller.is_read_only)
            && self.get_owner(container, name) != Some(&Owner { caller, lease_secret: None })
        {
            return Err(make_ownership_error(caller, "delete", name));
        }
        if let Some(caller) = caller.filter(|caller| is_protected && !caller.is_administrator(self.get_catalog())) {
            return Err(Error::PermissionDenied(format!(
                "credential {} cannot delete snapshot {}, which an administrator has created",
                caller.credential,
                super::containers::quote_name(name)
            )));
        }
        self.containers.delete_snapshot(container, name, is_expiring_only)
    }

    fn is_lease_held(&self, container: ContainerId, key: LeaseKey) -> Result<bool> {
        let name = key.format_name();
        match self.get_owner(container, &name) {
            None => Ok(false),
            Some(owner) if owner.lease_secret == Some(key.secret) => Ok(true),
            Some(_) => Err(Error::PermissionDenied(format!("lease {name:?} belongs to another reader"))),
        }
    }

    fn add_snapshot(
        &mut self,
        owner: Owner,
        container: ContainerId,
        snapshot: Snapshot,
        allowance: Allowance,
    ) -> Result<Snapshot> {
        let owner = snapshot.expiry_time.and(Some(owner));
        let admission = self.reserve_capacity(container, compute_charge(&snapshot, owner.as_ref()), allowance);
        let snapshot = self.containers.record_snapshot(container, snapshot, admission)?;
        if let Some(owner) = owner {
            self.containers.get_catalog_mut().set_last_owner(container, owner);
        }
        Ok(snapshot)
    }
}

fn make_deletion_error(id: CheckpointId) -> Error {
    Error::NotFound(format!("the checkpoint with step={} and id={} has been deleted", id.step, id.serial))
}

fn make_ownership_error(caller: Caller, action: &str, name: &str) -> Error {
    Error::PermissionDenied(format!(
        "credential {} is read-only, and cannot {action} snapshot {}, which it did not create by name",
        caller.credential,
        super::containers::quote_name(name)
    ))
}
