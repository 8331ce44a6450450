//! Which checkpoints a run keeps. Pins and readers hold snapshots of their own, so no race with retention loses data.
//!
//! A deletion can reach the pool service arbitrarily late. So it carries the epoch of the setting or the beginning that it
//! follows, and whatever decides to keep more raises the container's retention fence to its own, higher epoch. All these
//! epochs are of one dkey.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::num::NonZeroU32;

use epochstore_client::run_settings::{KEEP_COUNT_AKEY, SETTINGS_DKEY};
use epochstore_client::{Epoch, Error, ReadPosition, Result, Snapshot};
use epochstore_protocol::{CheckpointChange, LeasedEpochs, RunMarker};

use crate::incremental::history::list_owned_arrays;
use crate::incremental::{discard_arrays, discard_restored_arrays};
use crate::names::AttemptId;
use crate::read::remove_deferred_index;
use crate::readability::find_unreadable_checkpoints;
use crate::record::{decode_record, encode_record, open_run_object};
use crate::run::{index_checkpoints, is_pin};
use crate::{CheckpointReader, CheckpointSelector, Run};

impl Run {
    /// Deletes a checkpoint once `keep_count` newer ones have at least its step, unless it is pinned or has open readers.
    /// It applies now, when an attempt begins, and after each commit. `None`, the default, keeps all. A rollback does not
    /// change the setting.
    pub async fn set_retention(&self, keep_count: Option<NonZeroU32>) -> Result<()> {
        self.check_background_commits()?;
        let object = open_run_object(self.get_container());
        let epoch = object.put(SETTINGS_DKEY, KEEP_COUNT_AKEY, encode_record(&keep_count)).await?;
        self.get_container().raise_retention_fence(epoch).await.map_err(Error::mark_possibly_applied)?;
        self.apply_verified_retention(epoch, &[]).await.map_err(Error::mark_possibly_applied)
    }

    /// Returns the setting of [`Self::set_retention`]. It first stops all delayed deletions under an earlier setting.
    pub async fn get_retention(&self) -> Result<Option<NonZeroU32>> {
        self.check_background_commits()?;
        let object = open_run_object(self.get_container());
        let stored = object.get(SETTINGS_DKEY, KEEP_COUNT_AKEY, &ReadPosition::Latest).await?.value;
        let Some(stored) = stored else { return Ok(None) };
        // The process that stored the setting may have been killed before it raised the fence.
        match self.get_container().raise_retention_fence(stored.epoch).await {
            Ok(()) => decode_record(&stored.value),
            // The call is a read, and can be repeated.
            Err(Error::OutcomeUnknown(cause)) => Err(Error::Unavailable(cause)),
            Err(error) => Err(error),
        }
    }

    pub(crate) async fn load_keep_count(&self) -> Result<Option<NonZeroU32>> {
        Ok(self.load_setting().await?.map(|(keep_count, _)| keep_count))
    }

    /// Returns the count of checkpoints to keep, and the epoch at which it was stored.
    async fn load_setting(&self) -> Result<Option<(NonZeroU32, Epoch)>> {
        let object = open_run_object(self.get_container());
        let stored = object.get(SETTINGS_DKEY, KEEP_COUNT_AKEY, &ReadPosition::Latest).await?.value;
        let Some(stored) = stored else { return Ok(None) };
        Ok(decode_record::<Option<NonZeroU32>>(&stored.value)?.zip(Some(stored.epoch)))
    }

    /// Exempts a checkpoint from retention, or ends the exemption.
    pub async fn set_pinned(&self, selector: CheckpointSelector, is_pinned: bool) -> Result<()> {
        self.check_background_commits()?;
        let (attempt, _) = self.find_checkpoint(selector).await?;
        let change = if is_pinned { CheckpointChange::Pin } else { CheckpointChange::Unpin };
        self.get_container().change_checkpoint(attempt.into(), change).await
    }

    /// Deletes a checkpoint that is not pinned. Its open readers keep working. An id may also select an incomplete
    /// attempt, whose data is then freed and whose commit fails.
    pub async fn delete_checkpoint(&self, selector: CheckpointSelector) -> Result<()> {
        self.check_background_commits()?;
        let (attempt, snapshot) = match (self.find_checkpoint(selector).await, selector) {
            (Err(Error::NotFound(_)), CheckpointSelector::Id(id)) => {
                let is_deleted = self.delete_attempt(id).await?;
                // The attempt may have committed meanwhile.
                match self.find_checkpoint(selector).await {
                    Err(Error::NotFound(_)) if is_deleted => return Ok(()),
                    result => result.map_err(Error::mark_possibly_applied)?,
                }
            }
            (result, _) => result?,
        };
        if !is_pin(&snapshot) {
            // The latest state shares the incremental arrays of the last checkpoint. They go first, so that an interrupted
            // deletion can be repeated; an attempt that needs them restores them from the snapshot.
            match list_owned_arrays(&CheckpointReader::new(self.get_container(), attempt, snapshot)).await {
                Err(Error::EpochReclaimed { .. }) => {}
                names => discard_arrays(self.get_container(), attempt, &names?).await?,
            }
            Box::pin(discard_restored_arrays(self, attempt)).await?;
            remove_deferred_index(self.get_container(), attempt).await?;
        }
        self.remove_checkpoint(attempt, CheckpointChange::Delete).await
    }

    /// Deletes the superseded checkpoints that are not among `exempt_checkpoints`. `caller_epoch` is that of the caller's
    /// last beginning or setting, which precedes the call. The caller has just verified that its own checkpoint is readable.
    pub(crate) async fn apply_retention(&self, caller_epoch: Epoch, exempt_checkpoints: &[AttemptId]) -> Result<()> {
        self.delete_superseded(caller_epoch, exempt_checkpoints, false).await
    }

    /// Like [`Self::apply_retention`] at any other time. Checkpoints that the pool knows to be unreadable supersede none.
    pub(crate) async fn apply_verified_retention(
        &self,
        caller_epoch: Epoch,
        exempt_checkpoints: &[AttemptId],
    ) -> Result<()> {
        self.delete_superseded(caller_epoch, exempt_checkpoints, true).await
    }

    async fn delete_superseded(
        &self,
        caller_epoch: Epoch,
        exempt_checkpoints: &[AttemptId],
        needs_verification: bool,
    ) -> Result<()> {
        let Some((keep_count, setting_epoch)) = self.load_setting().await? else { return Ok(()) };
        let snapshots = self.get_container().list_snapshots().await?;
        let (leases, decision_epoch) = (LeasedEpochs::from_snapshots(&snapshots), caller_epoch.max(setting_epoch));
        let list_deletions = |unreadable: &BTreeSet<AttemptId>| {
            let mut superseded = list_superseded(&snapshots, keep_count, unreadable);
            superseded
                .retain(|(attempt, epoch)| !leases.contains_epoch(*epoch) && !exempt_checkpoints.contains(attempt));
            superseded
        };
        let mut deletions = list_deletions(&BTreeSet::new());
        if let Some((oldest, _)) = deletions.last().filter(|_| needs_verification) {
            let mut successors = index_checkpoints(&snapshots);
            successors.retain(|attempt, _| attempt > oldest);
            deletions = list_deletions(&Box::pin(find_unreadable_checkpoints(self.get_container(), successors)).await?);
        }
        for (attempt, _) in deletions {
            let deletion = CheckpointChange::ApplyRetention { keep_count: keep_count.get(), decision_epoch };
            self.remove_checkpoint(attempt, deletion).await?;
        }
        Ok(())
    }

    /// The retention of the beginning of `attempt`, which has found `snapshots` and keeps `required_checkpoints`.
    pub(crate) async fn apply_initial_retention(
        &self,
        attempt: AttemptId,
        (snapshots, keep_count): (&[Snapshot], NonZeroU32),
        required_checkpoints: &[AttemptId],
    ) -> Result<()> {
        let (superseded, leases) =
            (list_superseded(snapshots, keep_count, &BTreeSet::new()), LeasedEpochs::from_snapshots(snapshots));
        let has_required = superseded.iter().any(|(checkpoint, _)| required_checkpoints.contains(checkpoint));
        if has_required {
            self.get_container().raise_retention_fence(Epoch(attempt.serial)).await?;
        }
        // A reader or a kill may have kept the last commit from deleting a checkpoint whose space this attempt needs.
        if has_required || superseded.iter().any(|(_, epoch)| !leases.contains_epoch(*epoch)) {
            self.apply_verified_retention(Epoch(attempt.serial), required_checkpoints).await?;
        }
        Ok(())
    }

    async fn remove_checkpoint(&self, attempt: AttemptId, deletion: CheckpointChange) -> Result<()> {
        match self.get_container().change_checkpoint(attempt.into(), deletion).await {
            Err(Error::NotFound(_)) => Ok(()),
            result => result,
        }
    }

    pub(crate) async fn remove_marker(&self, marker: RunMarker, attempt: AttemptId) -> Result<()> {
        match self.get_container().delete_snapshot(&marker.format_name(attempt.into())).await {
            Err(Error::NotFound(_)) => Ok(()),
            result => result,
        }
    }
}

/// Returns the checkpoints that retention deletes once they have no reader, with their epochs, newest first. Only
/// complete checkpoints that are not `unreadable` supersede others.
fn list_superseded(
    snapshots: &[Snapshot],
    keep_count: NonZeroU32,
    unreadable: &BTreeSet<AttemptId>,
) -> Vec<(AttemptId, Epoch)> {
    // The highest `keep_count` steps of the newer checkpoints.
    let (mut highest_steps, mut superseded) = (BinaryHeap::new(), Vec::new());
    for (attempt, snapshot) in index_checkpoints(snapshots).into_iter().rev() {
        let is_superseded = highest_steps.len() == keep_count.get() as usize
            && highest_steps.peek().is_some_and(|&Reverse(lowest_step)| lowest_step >= attempt.step);
        if !unreadable.contains(&attempt) {
            highest_steps.push(Reverse(attempt.step));
        }
        if highest_steps.len() > keep_count.get() as usize {
            highest_steps.pop();
        }
        if is_superseded && !is_pin(&snapshot) {
            superseded.push((attempt, snapshot.epoch));
        }
    }
    superseded
}
