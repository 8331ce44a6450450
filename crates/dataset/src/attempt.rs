//! The beginning of an attempt, and the reclamation of those that cannot commit.
//!
//! An attempt's serial number is its fence token. A job's first attempt raises the container's write fence to it, which
//! refuses everything from earlier jobs, and a commit raises it past the attempt.

mod base;
mod import;
mod job_identity;
mod options;

use epochstore_client::{Epoch, Error, Object, ReadPosition, Result, Snapshot};
use epochstore_protocol::{RunMarker, SnapshotKind};

pub use self::base::CheckpointBase;
pub use self::import::RestoreGuard;
pub(crate) use self::import::{CopySource, ImportAttempt, ImportRequest, list_copies};
pub(crate) use self::job_identity::JobIdentity;
use self::job_identity::JobKind;
pub use self::options::BeginOptions;
use crate::attempt_record::{
    ArrayRemoval, AttemptRecord, AttemptStatus, create_record, load_attempt_records, remove_attempt,
};
use crate::commit::Ownership;
use crate::incremental::{ArraySources, InheritedVariables};
use crate::lifecycle::{FenceScope, Lifecycle};
use crate::names::{ATTEMPTS_DKEY, AttemptId, INCREMENTAL_PREFIX};
use crate::record::{list_array_names, open_run_object};
use crate::run::index_checkpoints;
use crate::write::measure_attempt_age;
use crate::{CheckpointWriter, Run};

/// This many of the latest abandoned attempts stay listed.
const ABANDONED_COUNT_MAX: usize = 64;

impl Run {
    /// Begins a checkpoint. Call it in one process, and give the others [`CheckpointWriter::export_handle`].
    ///
    /// The first call on a [`Run`] takes the container over: unfinished attempts of earlier jobs are reclaimed, and
    /// their writes fail with [`Error::Fenced`]. A step may repeat. Incremental variables continue from the base in `options`.
    pub async fn begin_checkpoint(&self, step: i64, options: impl Into<BeginOptions>) -> Result<CheckpointWriter> {
        self.begin_attempt(step, options.into().apply_environment()?, JobKind::Application).await
    }

    /// Like [`Self::begin_checkpoint`], for a tool that adds one checkpoint to a run. Its incremental variables inherit no
    /// values, so they need no base, and the tool must write every element.
    ///
    /// A job that computes between two checkpoints cannot be told from one that has ended. So without `may_take_over`,
    /// this fails with [`Error::ConditionFailed`] if the run's last job is another one, and not a finished import.
    pub async fn begin_import(&self, step: i64, may_take_over: bool) -> Result<CheckpointWriter> {
        self.begin_attempt(step, BeginOptions::default(), JobKind::Import { may_take_over }).await
    }

    async fn begin_attempt(&self, step: i64, options: BeginOptions, kind: JobKind) -> Result<CheckpointWriter> {
        let BeginOptions { base, all_ranks_define } = options;
        let lifecycle = self.get_lifecycle();
        let _begin_guard = lifecycle.start_beginning().await;
        // A checkpoint's snapshot would keep what this attempt writes before it, even if this attempt never commits.
        lifecycle.wait_until(|state| !state.has_pending_candidate()).await;
        // If this attempt fails, its repetition needs the same checkpoints.
        let mut required_checkpoints = Vec::new();
        if let Some(selector) = base.get_selector() {
            // The base may be a checkpoint whose commit is running.
            self.wait_for_commits().await?;
            // A mistyped base must not fence the job that is running.
            required_checkpoints.push(self.find_checkpoint(selector).await?.0);
        }
        let has_arrays =
            !list_array_names(self.get_container(), INCREMENTAL_PREFIX, &ReadPosition::Latest).await?.is_empty();
        if lifecycle.read_state(|state| state.depends_on_commits(step, base, has_arrays)) {
            lifecycle.wait_for_commits().await;
        }
        self.check_background_commits()?;
        let plan = lifecycle.read_state(|state| state.plan_beginning(step, base, has_arrays))?;
        // The draw fences other jobs, so no later error may claim that nothing has changed.
        let (identity, serial) = self.draw_serial(kind).await?;
        let attempt = AttemptId { serial, step };
        let restored_version = self.get_container().get_pool().get_session().get_restored_version();
        lifecycle.update_state(|state| state.record_attempt(attempt, identity, &plan, restored_version));
        let mut ownership = Ownership {
            run: self.clone_for_task(),
            attempt,
            access: plan.continuation.access,
            creation_epoch: Epoch::ZERO,
            begin_end_milliseconds: 0,
            restored_version,
            cold_start_branch: self.get_container().get_pool().get_session().get_cold_start_branch(),
            initial_map: self.get_container().get_pool().get_session().get_placement().get_map().clone(),
            all_ranks_define,
            is_shared: false.into(),
            writer_count: 1.into(),
            history_monitor: Default::default(),
            inherited_arrays: ArraySources::new(),
            inherited_variables: InheritedVariables::default(),
            history: plan.continuation.history.clone(),
        };

        let object = open_run_object(&self.get_container().with_fence_token(attempt.serial));
        let mut needs_fence = plan.fence_scope == FenceScope::AllGroups;
        if plan.fence_scope == FenceScope::Metadata {
            let mut batch = object.get_container().begin_batch();
            batch
                .raise_dkey_fence(&object, ATTEMPTS_DKEY.as_bytes(), attempt.serial)
                .raise_directory_fence(attempt.serial);
            self.raise_fence(attempt.serial, attempt.serial, |_| batch.commit())
                .await
                .map_err(Error::mark_possibly_applied)?;
        }
        let (records, snapshots, keep_count) = tokio::try_join!(
            load_attempt_records(&object),
            self.get_container().list_snapshots(),
            self.load_keep_count()
        )
        .map_err(Error::mark_possibly_applied)?;
        needs_fence |= records.iter().any(|record| self.is_abandoned(record))
            || !self.list_abandoned_candidates(&snapshots, attempt.serial).is_empty();
        if needs_fence {
            self.advance_fence(attempt.serial, attempt.serial).await.map_err(Error::mark_possibly_applied)?;
            // Read again, since the earlier job could add records until the fence was raised.
            self.reclaim_abandoned_attempts(&object, attempt.serial).await.map_err(Error::mark_possibly_applied)?;
        }
        // From here on a rollback fails the commit, so none can undo the restoration below unnoticed.
        let status = if ownership.access.is_exclusive() { AttemptStatus::Open } else { AttemptStatus::OpenOverlapping };
        ownership.creation_epoch =
            create_record(&object, AttemptRecord { attempt, status }, ownership.access.has_predecessor())
                .await
                .map_err(Error::mark_possibly_applied)?;
        if !plan.shares_history {
            let bases = self.inherit_variables(&object, &mut ownership, base, kind, has_arrays).await;
            required_checkpoints.extend(bases.map_err(Error::mark_possibly_applied)?);
            ownership.history.lock().add_predecessors(&plan.open_serials);
        }
        if let Some(keep_count) = keep_count {
            required_checkpoints.extend(ownership.inherited_arrays.values());
            let retention = self.apply_initial_retention(attempt, (&snapshots, keep_count), &required_checkpoints);
            retention.await.map_err(Error::mark_possibly_applied)?;
        }
        lifecycle.update_state(|state| state.record_ready(step, plan, !ownership.inherited_arrays.is_empty()));
        ownership.begin_end_milliseconds = measure_attempt_age(self.get_container(), serial);
        // The handshakes of the commit then overlap the ranks' writes.
        self.get_container().get_pool().get_session().open_connections();
        let writer = CheckpointWriter::from_ownership(ownership);
        Ok(CheckpointWriter { _commit_waiter: self.commit_waiter.clone(), ..writer })
    }

    /// Deletes the incomplete attempt with this serial number, and returns whether there is one.
    ///
    /// It leaves the fence as it is, so a job that is still alive loses only this attempt, whose commit fails. The
    /// record stays, unlisted, until the next beginning has removed any later writes.
    pub(crate) async fn delete_attempt(&self, serial: u64) -> Result<bool> {
        let object = open_run_object(self.get_container());
        let records = load_attempt_records(&object).await?;
        let is_selected =
            |record: &AttemptRecord| record.attempt.serial == serial && record.status != AttemptStatus::Unlisted;
        let Some(AttemptRecord { attempt, status }) = records.into_iter().find(is_selected) else { return Ok(false) };
        let final_status = (status != AttemptStatus::Reclaimed).then_some(AttemptStatus::Unlisted);
        // A job that died inside its commit has left this snapshot. It goes first, because it never expires and a repeated
        // deletion would not find an unlisted attempt.
        self.remove_marker(RunMarker::Candidate, attempt).await?;
        let is_read_only = self.get_container().get_pool().is_read_only();
        let array_removal = if status == AttemptStatus::Open { ArrayRemoval::WhileOpen } else { ArrayRemoval::Never };
        remove_attempt(&object, attempt, array_removal, final_status)
            .await
            .map_err(|error| if is_read_only { error } else { error.mark_possibly_applied() })?;
        // A running commit may have created it since, and found the attempt intact.
        self.remove_marker(RunMarker::Candidate, attempt).await.map_err(Error::mark_possibly_applied)?;
        Ok(true)
    }

    /// Returns the attempts from before `serial` that have a candidate in `snapshots`, and are not open in this job.
    fn list_abandoned_candidates(&self, snapshots: &[Snapshot], serial: u64) -> Vec<AttemptId> {
        let is_open = |serial| self.get_lifecycle().read_state(|state| state.is_open(serial));
        let select_attempt = |snapshot: &Snapshot| match snapshot.get_kind() {
            SnapshotKind::Run(RunMarker::Candidate, id) if id.serial < serial && !is_open(id.serial) => {
                Some(AttemptId { serial: id.serial, step: id.step })
            }
            _ => None,
        };
        snapshots.iter().filter_map(select_attempt).collect()
    }

    fn is_abandoned(&self, record: &AttemptRecord) -> bool {
        record.status != AttemptStatus::Reclaimed
            && !self.get_lifecycle().read_state(|state| state.is_open(record.attempt.serial))
    }

    /// Raises the fence in all groups at once to `limit`, or to the oldest open attempt other than `serial` if that is lower.
    pub(crate) async fn advance_fence(&self, serial: u64, limit: u64) -> Result<()> {
        let container = self.get_container().with_fence_token(limit);
        self.raise_fence(serial, limit, |fence| container.raise_write_fence(fence)).await.map(drop)
    }

    /// Chooses the fence like [`Self::advance_fence`], and has `raise` store it.
    pub(crate) async fn raise_fence<T, F: Future<Output = Result<T>>>(
        &self,
        serial: u64,
        limit: u64,
        raise: impl FnOnce(u64) -> F,
    ) -> Result<T> {
        let fence = self.get_lifecycle().update_state(|state| state.choose_fence(serial, limit));
        let result = raise(fence).await?;
        self.get_lifecycle().update_state(|state| state.record_fence(fence));
        Ok(result)
    }

    async fn reclaim_abandoned_attempts(&self, object: &Object, serial: u64) -> Result<()> {
        let records = load_attempt_records(object).await?;
        let leftovers: Vec<_> = records.iter().filter(|record| self.is_abandoned(record)).collect();
        // Listed after the choice of leftovers, so that it includes those of this job that committed meanwhile.
        let snapshots = self.get_container().list_snapshots().await?;
        // Nothing is freed while its commit can still succeed. A commit that precedes the revocation is complete.
        let candidates = self.list_abandoned_candidates(&snapshots, serial);
        for &attempt in &candidates {
            self.remove_marker(RunMarker::Candidate, attempt).await?;
        }
        let complete =
            if candidates.is_empty() { index_checkpoints(&snapshots) } else { self.load_checkpoints().await? };
        for &AttemptRecord { attempt, status } in leftovers {
            let is_listed = status != AttemptStatus::Unlisted && !complete.contains_key(&attempt);
            // Until the fence passes a committed attempt, what remains of it refuses late writers.
            match self.choose_final_status(attempt, is_listed) {
                Some(AttemptStatus::Unlisted) if status == AttemptStatus::Unlisted => {}
                final_status => remove_attempt(object, attempt, ArrayRemoval::Never, final_status).await?,
            }
        }
        for record in records.iter().rev().skip(ABANDONED_COUNT_MAX) {
            if record.status == AttemptStatus::Reclaimed {
                remove_attempt(object, record.attempt, ArrayRemoval::Never, None).await?;
            }
        }
        Ok(())
    }

    /// Returns the status of an attempt whose data is about to be removed. While an older open attempt keeps the fence
    /// from refusing late writes, the attempt stays a leftover, so that a later beginning removes those too.
    pub(crate) fn choose_final_status(&self, attempt: AttemptId, is_listed: bool) -> Option<AttemptStatus> {
        let is_fenced =
            self.get_lifecycle().read_state(Lifecycle::get_fence).is_none_or(|fence| fence > attempt.serial);
        match (is_fenced, is_listed) {
            (false, true) => Some(AttemptStatus::Abandoned),
            (false, false) => Some(AttemptStatus::Unlisted),
            (true, true) => Some(AttemptStatus::Reclaimed),
            (true, false) => None,
        }
    }
}
