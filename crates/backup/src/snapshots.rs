//! The snapshots of a backup set: that of the last backup, which is the base of the next, and those of a backup in progress.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochstore_client::{Container, Epoch, Error, Result, Snapshot};
use epochstore_dataset::Run;
use epochstore_protocol::{CheckpointId, draw_random_id};

use crate::BackupSet;
use crate::contents::Checkpoint;

/// The longest that a read-only credential may request.
const READ_ONLY_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

pub(crate) struct SetSnapshots<'a> {
    container: &'a Container,
    prefix: String,
}

impl<'a> SetSnapshots<'a> {
    pub(crate) fn new(container: &'a Container, set_id: u64) -> Self {
        Self { container, prefix: format!("backup-{set_id:016x}-") }
    }

    /// Lists them by epoch.
    pub(crate) async fn list_snapshots(&self) -> Result<BTreeMap<Epoch, Snapshot>> {
        Ok(self.list_own_snapshots().await?.map(|snapshot| (snapshot.epoch, snapshot)).collect())
    }

    pub(crate) async fn create_snapshot(&self) -> Result<Snapshot> {
        match self.get_lifetime() {
            Some(lifetime) => self.container.create_expiring_snapshot(&self.draw_name()?, lifetime).await,
            None => self.container.create_snapshot(&self.draw_name()?).await,
        }
    }

    /// Returns the checkpoints that are complete at one time during the call, and keeps the epochs of those that `set` lacks.
    pub(crate) async fn hold_checkpoints(&self, set: &BackupSet) -> Result<Vec<Checkpoint>> {
        let (run, mut kept_ids) = (Run::new_on_static_runtime(self.container.clone()), BTreeSet::new());
        'listing: loop {
            let mut checkpoints = Vec::new();
            for info in run.list_checkpoints().await? {
                let (Some(snapshot), id) = (info.snapshot, CheckpointId { serial: info.id, step: info.step }) else {
                    continue;
                };
                if !kept_ids.contains(&id) && !set.has_checkpoint(id).await? {
                    match self.container.copy_snapshot(&snapshot, &self.draw_name()?, self.get_lifetime()).await {
                        // It has been deleted since the listing, usually by the commit of a newer one.
                        Err(Error::EpochReclaimed { .. }) if !self.is_pinned(snapshot.epoch).await? => {
                            continue 'listing;
                        }
                        result => drop(result?),
                    }
                }
                kept_ids.insert(id);
                checkpoints.push(Checkpoint { id, epoch: snapshot.epoch, is_pinned: info.is_pinned });
            }
            return Ok(checkpoints);
        }
    }

    /// Deletes all but those at `needed_epochs`.
    pub(crate) async fn release_snapshots(&self, needed_epochs: &[Epoch]) -> Result<()> {
        for snapshot in self.list_own_snapshots().await?.filter(|snapshot| !needed_epochs.contains(&snapshot.epoch)) {
            self.release_snapshot(&snapshot.name).await?;
        }
        Ok(())
    }

    pub(crate) async fn release_snapshot(&self, name: &str) -> Result<()> {
        match self.container.delete_snapshot(name).await {
            // A credential with more rights has written to this set, and its next backup deletes the snapshot.
            Ok(()) | Err(Error::NotFound(_) | Error::PermissionDenied(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn list_own_snapshots(&self) -> Result<impl Iterator<Item = Snapshot>> {
        let snapshots = self.container.list_snapshots().await?;
        Ok(snapshots.into_iter().filter(|snapshot| snapshot.name.starts_with(&self.prefix)))
    }

    async fn is_pinned(&self, epoch: Epoch) -> Result<bool> {
        Ok(self.container.list_snapshots().await?.iter().any(|snapshot| snapshot.epoch == epoch))
    }

    /// The container's users cannot take a random name in advance.
    fn draw_name(&self) -> Result<String> {
        Ok(format!("{}{:016x}", self.prefix, draw_random_id()?))
    }

    fn get_lifetime(&self) -> Option<Duration> {
        self.container.get_pool().is_read_only().then_some(READ_ONLY_LIFETIME)
    }
}
