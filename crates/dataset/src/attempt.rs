//! The beginning of an attempt, and the reclamation of those that cannot commit.
//!
//! An attempt's serial number is its fence token. A job's first attempt raises the container's write fence to it, which
//! refuses everything from earlier jobs, and a commit raises it past the attempt.

mod job_identity;

use std::collections::BTreeSet;

use epochstore_client::{Epoch, Error, Object, ReadPosition, Result, Snapshot};
use epochstore_protocol::{CatalogVersion, RunMarker, SnapshotKind};

use self::job_identity::{JobIdentity, JobKind};
use crate::attempt_record::{
    ArrayRemoval, AttemptRecord, AttemptStatus, create_record, load_attempt_records, remove_attempt,
};
use crate::commit::Ownership;
use crate::format::Manifest;
use crate::incremental::history::SharedHistory;
use crate::incremental::{ArraySources, IncrementalAccess, InheritedVariables, Lineage, restore_arrays};
use crate::names::{ATTEMPTS_DKEY, AttemptId, INCREMENTAL_PREFIX};
use crate::record::{list_array_names, open_run_object};
use crate::retention::list_superseded;
use crate::run::index_checkpoints;
use crate::{CheckpointSelector, CheckpointWriter, Run};
use epochstore_client::run_settings::{LAST_BEGIN_AKEY, SETTINGS_DKEY};

/// This many of the latest abandoned attempts stay listed.
const ABANDONED_COUNT_MAX: usize = 64;
/// How often a beginning chooses its base again when a checkpoint that it needs is deleted in between.
const BASE_RETRY_COUNT_MAX: usize = 8;

/// What a [`Run`] knows about the attempts that it began.
#[derive(Default)]
pub(crate) struct JobState {
    /// The identity that this job stores with each beginning, and the epoch at which it last did.
    last_begin: Option<(JobIdentity, Epoch)>,
    /// The write fence that this job has raised. `None` before its first attempt.
    fence: Option<u64>,
    /// The serial numbers of the attempts that can still commit.
    pub(crate) open_serials: BTreeSet<u64>,
    /// Those of them whose commit has started.
    committing_serials: BTreeSet<u64>,
    /// The attempt that began last, unless the job has opened a checkpoint since.
    last_attempt: Option<LastAttempt>,
    /// The checkpoint that the incremental arrays equal, if that is known.
    incremental_base: Option<AttemptId>,
    /// The `restored_version` of that checkpoint's attempt.
    base_restored_version: Option<CatalogVersion>,
    /// Whether the last attempt inherited or committed incremental arrays. Its commit or abort may have removed them since.
    has_inherited_arrays: bool,
    lineage: Lineage,
}

#[derive(Clone)]
struct LastAttempt {
    attempt: AttemptId,
    access: IncrementalAccess,
    history: SharedHistory,
    lacks_predecessor: bool,
}

impl JobState {
    pub(crate) fn record_open(&mut self, checkpoint: AttemptId) {
        self.lineage.record_open(checkpoint);
        self.last_attempt = None;
    }

    pub(crate) fn record_commit_start(&mut self, attempt: AttemptId) {
        self.lineage.record_commit_start();
        self.committing_serials.insert(attempt.serial);
    }

    pub(crate) fn record_commit(&mut self, ownership: &Ownership, manifest: &Manifest) {
        let Ownership { attempt, access, ref history, lacks_predecessor, .. } = *ownership;
        let parents = history.lock().list_parents();
        history.lock().add_checkpoint(attempt, manifest);
        self.lineage.record_commit(attempt, &parents, access, (!lacks_predecessor).then_some(history));
        self.has_inherited_arrays |= manifest.variables.iter().any(|variable| variable.definition.is_incremental);
        // An attempt that has begun meanwhile may change the arrays.
        if access.is_exclusive() && self.last_begin.as_ref().is_some_and(|(_, epoch)| epoch.0 == attempt.serial) {
            self.incremental_base = Some(attempt);
            self.base_restored_version = ownership.restored_version;
        }
    }

    pub(crate) fn record_end(&mut self, attempt: AttemptId) {
        self.open_serials.remove(&attempt.serial);
        self.committing_serials.remove(&attempt.serial);
    }

    /// Returns the serial numbers of the open attempts that began before `attempt`.
    pub(crate) fn list_open_predecessors(&self, attempt: AttemptId) -> Vec<u64> {
        self.open_serials.range(..attempt.serial).copied().collect()
    }

    /// Returns the last attempt, if one with `step` and `base` is certain to continue from it.
    fn find_predecessor(&self, step: i64, base: CheckpointSelector) -> Option<&LastAttempt> {
        self.last_attempt.as_ref().filter(|last| base == CheckpointSelector::Latest && last.attempt.step <= step)
    }
}

impl Run {
    /// Begins a checkpoint. Call it in one process, and give the others [`CheckpointWriter::export_handle`].
    ///
    /// The first call on a [`Run`] takes the container over: unfinished attempts of earlier jobs are reclaimed, and
    /// their writes fail with [`Error::Fenced`]. A step may repeat. Incremental variables continue from `base`, where
    /// [`CheckpointSelector::Latest`] means the latest checkpoint with a lower step. If the job may have restarted from
    /// another one, defining an incremental variable fails and asks for an explicit `base`.
    pub async fn begin_checkpoint(&self, step: i64, base: CheckpointSelector) -> Result<CheckpointWriter> {
        self.begin_attempt(step, base, JobKind::Application).await
    }

    /// Like [`Self::begin_checkpoint`], for a tool that adds one checkpoint to a run. Its incremental variables inherit no
    /// values, so they need no base, and the tool must write every element.
    ///
    /// A job that computes between two checkpoints cannot be told from one that has ended. So without `may_take_over`,
    /// this fails with [`Error::ConditionFailed`] if the run's last job is another one, and not a finished import.
    pub async fn begin_import(&self, step: i64, may_take_over: bool) -> Result<CheckpointWriter> {
        self.begin_attempt(step, CheckpointSelector::Latest, JobKind::Import { may_take_over }).await
    }

    async fn begin_attempt(&self, step: i64, base: CheckpointSelector, kind: JobKind) -> Result<CheckpointWriter> {
        let _begin_guard = self.shared.begin_lock.lock().await;
        // A checkpoint's snapshot would keep what this attempt writes before it, even if this attempt never commits.
        drop(self.shared.candidate_lock.write().await);
        // If this attempt fails, its repetition needs the same checkpoints.
        let mut required_checkpoints = Vec::new();
        if base != CheckpointSelector::Latest {
            // The base may be a checkpoint whose commit is running.
            self.wait_for_commits().await?;
            // A mistyped base must not fence the job that is running.
            required_checkpoints.push(self.find_checkpoint(base).await?.0);
        }
        let incremental_names =
            list_array_names(self.get_container(), INCREMENTAL_PREFIX, &ReadPosition::Latest).await?;
        let (has_incremental, are_all_committing, predecessor) = {
            let job = self.shared.job.lock();
            let has_incremental = !incremental_names.is_empty() || job.has_inherited_arrays;
            (has_incremental, job.open_serials == job.committing_serials, job.find_predecessor(step, base).cloned())
        };
        let overlapping_access = match predecessor.as_ref().map(|predecessor| predecessor.access) {
            Some(IncrementalAccess::Allowed | IncrementalAccess::AfterCommits) if are_all_committing => {
                IncrementalAccess::AfterCommits
            }
            _ => IncrementalAccess::Overlapping,
        };
        if has_incremental || (are_all_committing && overlapping_access == IncrementalAccess::Overlapping) {
            // The arrays or the base of this attempt depend on the commits in progress, so those end first.
            drop(self.shared.commit_lock.write().await);
        }
        self.check_background_commits()?;
        let (fence, open_serials, follows_commit) = {
            let job = self.shared.job.lock();
            (job.fence, Vec::from_iter(job.open_serials.iter().copied()), job.incremental_base.is_some())
        };
        let is_exclusive = open_serials.is_empty();
        if has_incremental && !is_exclusive {
            return Err(Error::InvalidArgument(format!(
                "step {step} cannot begin: the run has incremental variables, so commit or abort the open checkpoint"
            )));
        }
        // The draw fences other jobs, so no later error may claim that nothing has changed.
        let attempt = AttemptId { serial: self.draw_serial(kind).await?, step };
        self.shared.job.lock().open_serials.insert(attempt.serial);
        let (creation_epoch, inherited_arrays) = (Epoch::ZERO, ArraySources::new());
        let mut ownership = Ownership {
            run: self.clone_for_task(),
            attempt,
            access: overlapping_access,
            creation_epoch,
            restored_version: self.get_container().get_pool().get_session().get_restored_version(),
            cold_start_branch: self.get_container().get_pool().get_session().get_cold_start_branch(),
            counts_only_owner: false.into(),
            writer_count: 1.into(),
            inherited_arrays,
            inherited_variables: InheritedVariables::default(),
            history: SharedHistory::default(),
            lacks_predecessor: !is_exclusive,
        };

        let object = open_run_object(&self.get_container().with_fence_token(attempt.serial));
        let mut needs_fence = has_incremental;
        // After a job that ended cleanly, it is enough to keep earlier jobs from recording another attempt, and the abort
        // or deletion of an earlier attempt from removing the incremental arrays of this one.
        if !needs_fence && (fence.is_none() || (is_exclusive && !follows_commit)) {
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
        let status = if is_exclusive || overlapping_access.is_exclusive() {
            AttemptStatus::Open
        } else {
            AttemptStatus::OpenOverlapping
        };
        ownership.creation_epoch = create_record(&object, AttemptRecord { attempt, status }, !is_exclusive)
            .await
            .map_err(Error::mark_possibly_applied)?;
        match predecessor.filter(|_| !is_exclusive) {
            Some(last) => (ownership.history, ownership.lacks_predecessor) = (last.history, last.lacks_predecessor),
            None => {
                let possible_bases = self.inherit_variables(&object, &mut ownership, base, kind, is_exclusive).await;
                required_checkpoints.extend(possible_bases.map_err(Error::mark_possibly_applied)?);
                ownership.history.lock().add_predecessors(&open_serials);
            }
        }
        // A reader or a kill may have kept the last commit from deleting a checkpoint whose space this attempt needs.
        if keep_count.is_some_and(|keep_count| !list_superseded(&snapshots, keep_count).is_empty()) {
            required_checkpoints.extend(ownership.inherited_arrays.values());
            self.apply_retention(&required_checkpoints).await.map_err(Error::mark_possibly_applied)?;
        }
        let Ownership { access, lacks_predecessor, .. } = ownership;
        self.shared.job.lock().last_attempt =
            Some(LastAttempt { attempt, access, history: ownership.history.clone(), lacks_predecessor });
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

    /// Chooses the base of an attempt and loads its history. If no other attempt is open, which `is_exclusive` says, it also
    /// restores the incremental arrays. Returns the checkpoints that a repetition of the attempt may have as its base.
    async fn inherit_variables(
        &self,
        object: &Object,
        ownership: &mut Ownership,
        base: CheckpointSelector,
        kind: JobKind,
        is_exclusive: bool,
    ) -> Result<Vec<AttemptId>> {
        let mut retry_count = 0;
        loop {
            match self.try_inherit_variables(object, ownership, base, kind, is_exclusive).await {
                Err(Error::EpochReclaimed { .. } | Error::NotFound(_)) if retry_count < BASE_RETRY_COUNT_MAX => {
                    retry_count += 1
                }
                result => return result,
            }
        }
    }

    async fn try_inherit_variables(
        &self,
        object: &Object,
        ownership: &mut Ownership,
        base: CheckpointSelector,
        kind: JobKind,
        is_exclusive: bool,
    ) -> Result<Vec<AttemptId>> {
        let (container, attempt) = (object.get_container(), ownership.attempt);
        let (checkpoints, last_begin) = tokio::try_join!(
            self.load_checkpoints(),
            object.get(SETTINGS_DKEY, LAST_BEGIN_AKEY, &ReadPosition::Latest)
        )?;
        let lineage = self.shared.job.lock().lineage.clone();
        let (base, mut history, access) = match base {
            CheckpointSelector::Latest => lineage.find_base(container, attempt.step, &checkpoints).await?,
            _ => {
                let base = self.select_checkpoint(&checkpoints, base).await?;
                (Some(base), lineage.load_history(container, &checkpoints, base).await?, IncrementalAccess::Allowed)
            }
        };
        let possible_bases =
            base.map_or_else(|| lineage.list_possible_bases(attempt.step, &checkpoints, access), |base| vec![base]);
        history.mark_deleted_arrays(&checkpoints);
        if let Some(base) = base {
            self.shared.job.lock().lineage.record_base(attempt, base, &history);
        }
        let (sources, access) = match kind {
            JobKind::Application => (history.list_arrays(), access),
            JobKind::Import { .. } => (ArraySources::new(), IncrementalAccess::Allowed),
        };
        *ownership.history.lock() = history;
        if !is_exclusive {
            return Ok(possible_bases);
        }
        // An accepted loss can discard another job's beginning, and keep some of its writes.
        let is_rolled_back = last_begin.value.is_none_or(|stored| stored.epoch.0 != attempt.serial)
            || self.shared.job.lock().base_restored_version != ownership.restored_version;
        let is_base_current = self.shared.job.lock().incremental_base.take() == base && !is_rolled_back;
        restore_arrays(container, &checkpoints, &sources, is_base_current).await?;
        ownership.inherited_variables =
            Box::pin(InheritedVariables::load_restored(container, &checkpoints, &sources)).await?;
        self.shared.job.lock().has_inherited_arrays = !sources.is_empty();
        (ownership.inherited_arrays, ownership.access) = (sources, access);
        Ok(possible_bases)
    }

    /// Returns the attempts from before `serial` that have a candidate in `snapshots`, and are not open in this job.
    fn list_abandoned_candidates(&self, snapshots: &[Snapshot], serial: u64) -> Vec<AttemptId> {
        let job = self.shared.job.lock();
        let select_attempt = |snapshot: &Snapshot| match snapshot.get_kind() {
            SnapshotKind::Run(RunMarker::Candidate, id)
                if id.serial < serial && !job.open_serials.contains(&id.serial) =>
            {
                Some(AttemptId { serial: id.serial, step: id.step })
            }
            _ => None,
        };
        snapshots.iter().filter_map(select_attempt).collect()
    }

    fn is_abandoned(&self, record: &AttemptRecord) -> bool {
        record.status != AttemptStatus::Reclaimed
            && !self.shared.job.lock().open_serials.contains(&record.attempt.serial)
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
        let fence = {
            let mut job = self.shared.job.lock();
            let fence = job.open_serials.iter().filter(|open| **open != serial).fold(limit, |low, open| low.min(*open));
            // Recorded first, so that this job's next attempt is not refused if the outcome is unknown.
            job.fence = job.fence.map(|earlier| earlier.max(fence));
            fence
        };
        let result = raise(fence).await?;
        self.shared.job.lock().fence.get_or_insert(fence);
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
        let is_fenced = self.shared.job.lock().fence.is_none_or(|fence| fence > attempt.serial);
        match (is_fenced, is_listed) {
            (false, true) => Some(AttemptStatus::Abandoned),
            (false, false) => Some(AttemptStatus::Unlisted),
            (true, true) => Some(AttemptStatus::Reclaimed),
            (true, false) => None,
        }
    }
}
