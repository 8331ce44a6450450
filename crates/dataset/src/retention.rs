//! Which checkpoints a run keeps. Pins and readers hold snapshots of their own, so no race with retention loses data.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::num::NonZeroU32;

use epochstore_client::run_settings::{KEEP_COUNT_AKEY, SETTINGS_DKEY};
use epochstore_client::{Error, ReadPosition, Result, Snapshot};
use epochstore_protocol::{CheckpointChange, RunMarker};

use crate::incremental::discard_arrays;
use crate::incremental::history::list_owned_arrays;
use crate::names::AttemptId;
use crate::read::remove_deferred_index;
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
        object.put(SETTINGS_DKEY, KEEP_COUNT_AKEY, encode_record(&keep_count)).await?;
        self.apply_retention(&[]).await.map_err(Error::mark_possibly_applied)
    }

    /// Returns the setting of [`Self::set_retention`].
    pub async fn get_retention(&self) -> Result<Option<NonZeroU32>> {
        self.check_background_commits()?;
        self.load_keep_count().await
    }

    pub(crate) async fn load_keep_count(&self) -> Result<Option<NonZeroU32>> {
        let object = open_run_object(self.get_container());
        let stored = object.get(SETTINGS_DKEY, KEEP_COUNT_AKEY, &ReadPosition::Latest).await?.value;
        stored.map_or(Ok(None), |stored| decode_record(&stored.value))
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
            remove_deferred_index(self.get_container(), attempt).await?;
        }
        self.remove_checkpoint(attempt, CheckpointChange::Delete).await
    }

    /// Deletes the superseded checkpoints that are not among `exempt_checkpoints`.
    pub(crate) async fn apply_retention(&self, exempt_checkpoints: &[AttemptId]) -> Result<()> {
        let Some(keep_count) = self.load_keep_count().await? else { return Ok(()) };
        let superseded = list_superseded(&self.get_container().list_snapshots().await?, keep_count);
        for attempt in superseded.into_iter().filter(|attempt| !exempt_checkpoints.contains(attempt)) {
            // A call that has changed the setting applies the new one.
            if self.load_keep_count().await? != Some(keep_count) {
                break;
            }
            self.remove_checkpoint(attempt, CheckpointChange::DeleteIfSuperseded { keep_count: keep_count.get() })
                .await?;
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

/// Returns the checkpoints among `snapshots` that retention deletes. Only complete checkpoints supersede others.
pub(crate) fn list_superseded(snapshots: &[Snapshot], keep_count: NonZeroU32) -> Vec<AttemptId> {
    let leased_epochs = Vec::from_iter(snapshots.iter().filter_map(Snapshot::get_leased_epochs));
    let has_reader = |checkpoint: &Snapshot| leased_epochs.iter().any(|epochs| epochs.contains(&checkpoint.epoch));
    // The highest `keep_count` steps of the newer checkpoints.
    let (mut highest_steps, mut superseded) = (BinaryHeap::new(), Vec::new());
    for (attempt, snapshot) in index_checkpoints(snapshots).into_iter().rev() {
        highest_steps.push(Reverse(attempt.step));
        let is_superseded =
            highest_steps.len() > keep_count.get() as usize && highest_steps.pop() == Some(Reverse(attempt.step));
        if is_superseded && !is_pin(&snapshot) && !has_reader(&snapshot) {
            superseded.push(attempt);
        }
    }
    superseded
}
