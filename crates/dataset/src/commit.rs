//! The end of an attempt in the process that began it.
//!
//! A commit merges the ranks' flush records into a manifest, takes a candidate snapshot, verifies that the attempt is
//! complete in it, and only then promotes it to a checkpoint. So nothing that races with the commit can change what was
//! verified. The data is always in the latest state or in the candidate, and neither expires, so a pause loses nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use epochstore_client::{Container, Epoch, Error, HistoryMonitor, ReadPosition, Result, Snapshot};
use epochstore_protocol::{CatalogVersion, PoolMap, RunMarker};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;

use crate::attempt_record::{
    ArrayRemoval, AttemptStatus, finish_record, is_attempt_intact, load_status, remove_attempt,
};
use crate::background::RunningCommit;
use crate::commit_timer::CommitTimer;
use crate::coverage::{verify_coverage, verify_full_coverage, verify_rewrite};
use crate::format::{Manifest, ManifestHead, OwnerTiming, WriterState, open_attempt_object};
use crate::incremental::history::SharedHistory;
use crate::incremental::{
    ArraySources, IncrementalAccess, InheritedVariables, remove_omitted_arrays, verify_created_arrays,
};
use crate::lifecycle::{LifecycleGuard, PromotionOutcome};
use crate::names::AttemptId;
use crate::readability::{check_readable, verify_readable};
use crate::record::open_run_object;
use crate::shared_commit::{repeat_result_store, store_result};
use crate::variable_reader::Storage;
use crate::write::{
    ArrayPuts, CloseRequirements, CloseSet, WriterTable, measure_attempt_age, merge_records, sort_flush_records,
};
use crate::{CheckpointInfo, CheckpointReader, Run, VariableReader};

/// Upper bound of the time that a commit spends on reclaiming its data after the pool has failed to answer.
const UNAVAILABLE_ABORT_TIMEOUT: Duration = Duration::from_secs(1);

/// The writer count of an attempt that was shared without one.
pub(crate) const UNKNOWN_WRITER_COUNT: u32 = 0;

/// The right to end an attempt. Dropping it leaves the attempt for the next one to reclaim.
pub(crate) struct Ownership {
    pub(crate) run: Run,
    pub(crate) attempt: AttemptId,
    pub(crate) access: IncrementalAccess,
    /// The epoch of the attempt's first record.
    pub(crate) creation_epoch: Epoch,
    /// See [`OwnerTiming`].
    pub(crate) begin_end_milliseconds: u32,
    /// That of the pool's last accepted loss at the beginning.
    pub(crate) restored_version: Option<CatalogVersion>,
    /// That of the pool's last start at the beginning.
    pub(crate) cold_start_branch: Option<u64>,
    /// The pool map at the beginning.
    pub(crate) initial_map: Arc<PoolMap>,
    /// See [`BeginOptions::all_ranks_define`](crate::BeginOptions::all_ranks_define).
    pub(crate) all_ranks_define: bool,
    /// Whether the handle was exported.
    pub(crate) is_shared: AtomicBool,
    /// The least count of writers that must close, this process included, or [`UNKNOWN_WRITER_COUNT`].
    pub(crate) writer_count: AtomicU32,
    /// Runs from the export until the end of an attempt with a writer count above 1.
    pub(crate) history_monitor: Mutex<Option<HistoryMonitor>>,
    pub(crate) inherited_arrays: ArraySources,
    pub(crate) inherited_variables: InheritedVariables,
    pub(crate) history: SharedHistory,
}

/// Tells the job's next attempt and the process's exit that a commit is in progress.
pub(crate) struct CommitGuard {
    running: RunningCommit,
    _lifecycle_guard: LifecycleGuard,
}

impl Ownership {
    /// Only such an attempt survives a start of the whole pool. If its count omits writers, a restore can lose all their traces.
    pub(crate) fn start_history_monitor(&self) {
        if self.writer_count.load(Ordering::SeqCst) > 1 {
            *self.history_monitor.lock() = Some(HistoryMonitor::start(self.run.get_container().get_pool()));
        }
    }

    pub(crate) fn announce_commit(&self) -> CommitGuard {
        let (name, AttemptId { serial, step }) = (self.run.get_container().get_name(), self.attempt);
        let description = format!("the background commit of step {step} of run {name:?}");
        CommitGuard {
            running: RunningCommit::register(self.run.shared.job_id, serial, description),
            _lifecycle_guard: self.run.get_lifecycle().start_commit(self.attempt),
        }
    }

    /// Commits after `flush` and `block_exits`. A failure aborts the attempt. If `is_awaited` by other writers, it stores
    /// the result for them.
    pub(crate) async fn commit_attempt(
        &self,
        mut guard: CommitGuard,
        is_awaited: bool,
        flush: impl Future<Output = Result<(CloseRequirements, ArrayPuts)>>,
        block_exits: impl Future<Output = Result<()>>,
    ) -> Result<CheckpointInfo> {
        let mut timer = CommitTimer::start();
        let result = match flush.await {
            Ok((requirements, array_puts)) => {
                timer.finish_step("flush");
                self.record_checkpoint(requirements, array_puts, block_exits, &mut timer)
                    .or_else(|error| Box::pin(self.explain_failure(error)))
                    .await
            }
            Err(error) => Err(error),
        };
        guard.running.record_result(result.as_ref().err().cloned());
        let (container, mut is_result_stored) = (self.run.get_container(), false);
        // An abort is safe even if the checkpoint was recorded after all, since it leaves checkpoints as they are.
        let cleanup = async {
            is_result_stored = is_awaited && store_result(container, self.attempt, &result).await.is_ok();
            if result.is_ok() {
                return self.finish_commit().await;
            }
            self.run.remove_marker(RunMarker::Candidate, self.attempt).and_then(|()| self.abort_attempt()).await
        };
        let cleanup_result = run_cleanup(&result, Box::pin(cleanup)).await;
        timer.finish_step("cleanup");
        timer.log_steps(self.attempt.step);
        // This does not change the commit's result. The next attempt repeats it.
        if let Err(error) = cleanup_result {
            tracing::warn!(step = self.attempt.step, %error, "cleaning up after a commit failed");
        }
        if is_awaited && !is_result_stored {
            repeat_result_store(container.clone(), self.attempt, result.clone());
        }
        drop(guard);
        result
    }

    pub(crate) async fn abort_attempt(&self) -> Result<()> {
        self.record_failure();
        let (object, serial) = (open_run_object(self.run.get_container()), self.attempt.serial);
        let status = match load_status(&object, self.attempt, &ReadPosition::Latest).await? {
            Some(AttemptStatus::Reclaimed) => return Ok(()),
            // After a rollback to before the beginning there is no record, but there may be later data.
            status => status.unwrap_or(AttemptStatus::Unlisted),
        };
        match self.run.advance_fence(serial, serial + 1).await {
            // A later attempt or job has raised the fence further.
            Ok(()) | Err(Error::Fenced { .. }) => {}
            Err(error) => return Err(error),
        }
        let status = self.run.choose_final_status(self.attempt, status != AttemptStatus::Unlisted);
        let array_removal = if self.access.is_exclusive() { ArrayRemoval::Always } else { ArrayRemoval::Never };
        remove_attempt(&object, self.attempt, array_removal, status).await.map_err(Error::mark_possibly_applied)
    }

    /// Returns the container for the writes of the commit, which pass its own fence and can all be repeated.
    fn open_commit_container(&self) -> Container {
        self.run.get_container().with_fence_token(self.attempt.serial + 1).with_idempotent_writes()
    }

    /// Takes two rounds of one log entry in every group. Neither needs to be atomic across groups.
    async fn record_checkpoint(
        &self,
        requirements: CloseRequirements,
        array_puts: ArrayPuts,
        block_exits: impl Future<Output = Result<()>>,
        timer: &mut CommitTimer,
    ) -> Result<CheckpointInfo> {
        let (container, serial) = (self.run.get_container(), self.attempt.serial);
        let timing = OwnerTiming {
            begin_end_milliseconds: self.begin_end_milliseconds,
            commit_start_milliseconds: measure_attempt_age(container, serial),
        };
        let writers = WriterTable::new(open_attempt_object(&self.open_commit_container(), self.attempt));
        // A later attempt of this job may have raised the fence, but never past an open attempt.
        let states = self.run.raise_fence(serial, serial + 1, |fence| writers.close(fence, fence > serial)).await?;
        timer.finish_step("fence");
        self.verify_no_accepted_loss()?;
        let closes = CloseSet::from_states(&states, requirements, self.find_cold_start());
        let writer_count = self.writer_count.load(Ordering::SeqCst);
        let stored = Box::pin(self.store_manifest(states, timing, timer)).await?;
        timer.finish_step("manifest");
        let (size_bytes, stored_bytes, manifest) = (Some(stored.0.size_bytes), stored.0.stored_bytes, stored.1.clone());
        let candidate = container.create_candidate(self.attempt.into()).await?;
        timer.finish_step("candidate");
        // A rank may close only after the next attempt has begun.
        let lifecycle = self.run.get_lifecycle();
        lifecycle.update_state(|state| state.record_candidate(self.attempt));
        block_exits.await?;
        closes.verify_writers(&writers, writer_count, self.attempt.step).await?;
        self.verify_no_restore().await?;
        timer.finish_step("closes");
        // An inherited array's holders may have lost its fragments before the attempt began.
        let trusted_map = self.inherited_arrays.is_empty().then_some(&*self.initial_map);
        let placement = container.get_pool().get_session().get_placement();
        // A takeover raises the fence before it lists candidates, so it either refuses this step or sees the candidate.
        let ((), is_readable) = tokio::try_join!(
            writers.remove_object(),
            Box::pin(check_readable(container, self.attempt, trusted_map, &candidate))
        )?;
        timer.finish_step("removal");
        lifecycle.wait_until(|state| state.try_start_verification(self.attempt)).await;
        // The removal needed every replica, so this session's map has every server that failed before it.
        let readability = async {
            if is_readable && !container.has_failure_since(placement.get_map()) {
                return Ok(());
            }
            Box::pin(verify_readable(container, self.attempt, trusted_map, &candidate)).await
        };
        let array_puts = (writer_count == UNKNOWN_WRITER_COUNT).then_some(array_puts);
        tokio::try_join!(self.verify_candidate(&candidate, stored, array_puts), readability)?;
        timer.finish_step("verification");
        self.verify_no_accepted_loss()?;
        let promotion = container.promote_candidate(&candidate, self.attempt.into()).await;
        timer.finish_step("promotion");
        let outcome = match promotion {
            Ok(_) => PromotionOutcome::Complete,
            Err(Error::OutcomeUnknown(_)) => PromotionOutcome::Unknown,
            Err(error) => return Err(error),
        };
        let variables =
            manifest.variables.iter().map(|variable| (variable.name.clone(), variable.definition.is_incremental));
        lifecycle.update_state(|state| state.record_promotion(self.attempt, outcome, variables));
        Ok(CheckpointInfo { size_bytes, stored_bytes, ..CheckpointInfo::new(self.attempt, Some(promotion?)) })
    }

    /// Fails with the takeover, rollback or deletion of which `error` may be a consequence, or else with `error`.
    async fn explain_failure(&self, error: Error) -> Result<CheckpointInfo> {
        if let Error::ConditionFailed(_) | Error::Corrupt(_) | Error::NotFound(_) | Error::EpochReclaimed { .. } = error
        {
            self.verify_open().await?;
        }
        Err(error)
    }

    async fn store_manifest(
        &self,
        states: Vec<WriterState>,
        timing: OwnerTiming,
        timer: &mut CommitTimer,
    ) -> Result<(ManifestHead, Arc<Manifest>)> {
        let container = self.open_commit_container();
        let (object, records) =
            (open_attempt_object(&container, self.attempt), sort_flush_records(states, self.attempt.step)?);
        let merged = merge_records(&object, &records, self.load_latest_manifest().boxed().shared()).await?;
        timer.finish_step("merge");
        let open_serials = self.run.get_lifecycle().read_state(|state| state.list_open_predecessors(self.attempt));
        let omitted = self.history.lock().build_record(&merged.manifest, &open_serials);
        let (stored, ()) =
            tokio::try_join!(merged.store(&object, self.attempt, timing), omitted.store(&container, self.attempt))?;
        remove_omitted_arrays(&container, &stored.1, &self.inherited_arrays).await?;
        Ok(stored)
    }

    /// The result only saves time, so a failure is ignored.
    async fn load_latest_manifest(&self) -> Option<Arc<Manifest>> {
        let (attempt, snapshot) = self.run.load_checkpoints().await.ok()?.pop_last()?;
        let checkpoint = CheckpointReader::new(self.run.get_container(), attempt, snapshot);
        Some(checkpoint.load_manifest().await.ok()??.index.manifest.clone())
    }

    /// Returns the branch of the whole pool's last start, if a restore at it can have discarded writes of other handles. Servers
    /// refuse this session if it has lost writes itself.
    fn find_cold_start(&self) -> Option<u64> {
        let branch = self.run.get_container().get_pool().get_session().get_cold_start_branch();
        branch.filter(|_| branch != self.cold_start_branch && self.is_shared.load(Ordering::SeqCst))
    }

    /// Ends the monitor, and fails if it has seen the pool in a state that a restore has discarded.
    async fn verify_no_restore(&self) -> Result<()> {
        let monitor = self.history_monitor.lock().take().filter(|_| self.find_cold_start().is_some());
        match monitor {
            Some(monitor) if Box::pin(monitor.has_discarded_history()).await => Err(Error::ConditionFailed(format!(
                "step {} cannot commit: the pool was restored since the attempt began, so write the step again",
                self.attempt.step
            ))),
            _ => Ok(()),
        }
    }

    /// An old disk has no trace of the ranks that flushed after it.
    fn verify_no_accepted_loss(&self) -> Result<()> {
        if self.run.get_container().get_pool().get_session().get_restored_version() <= self.restored_version {
            return Ok(());
        }
        Err(Error::ConditionFailed(format!(
            "step {} cannot commit: a loss was accepted since the attempt began",
            self.attempt.step
        )))
    }

    /// Fails if a takeover, a rollback, a deletion or an accepted loss has ended the attempt.
    pub(crate) async fn verify_open(&self) -> Result<()> {
        self.run.verify_no_takeover(self.attempt.serial).await?;
        self.verify_intact().await?;
        self.verify_no_accepted_loss()
    }

    async fn verify_intact(&self) -> Result<()> {
        let object = open_run_object(self.run.get_container());
        if is_attempt_intact(&object, self.attempt, self.creation_epoch, &ReadPosition::Latest).await? {
            return Ok(());
        }
        Err(Error::ConditionFailed(format!(
            "step {} cannot commit: a rollback, a deletion or a newer job ended the attempt",
            self.attempt.step
        )))
    }

    /// `owner_array_puts` is present if the attempt must have written every element.
    async fn verify_candidate(
        &self,
        candidate: &Snapshot,
        (head, manifest): (ManifestHead, Arc<Manifest>),
        owner_array_puts: Option<ArrayPuts>,
    ) -> Result<()> {
        let container = self.run.get_container();
        // A deletion either precedes this check, or removes the candidate afterwards.
        let ((), checkpoints) = tokio::try_join!(self.verify_intact(), self.run.load_checkpoints())?;
        let candidate =
            CheckpointReader::new(container, self.attempt, candidate.clone()).with_manifest(head, manifest)?;
        let is_inherited = |variable: &VariableReader| self.inherited_variables.contains_variable(variable);
        let all_variables = candidate.list_variables().await?;
        let new_variables = Vec::from_iter(all_variables.iter().filter(|variable| !is_inherited(variable)));
        Box::pin(verify_created_arrays(&candidate, &new_variables)).await?;
        if let Some(array_puts) = owner_array_puts {
            let latest = checkpoints.into_iter().next_back();
            let latest = latest.map(|(attempt, snapshot)| CheckpointReader::new(container, attempt, snapshot));
            return verify_full_coverage(&candidate, latest, array_puts, is_inherited).await;
        }
        let mut variables = Vec::new();
        for variable in all_variables {
            let loss = match &variable.storage {
                // It has every element of its base, which need not be the latest checkpoint.
                _ if is_inherited(&variable) => match self.inherited_variables.describe_fill_change(&variable) {
                    None => continue,
                    change => change,
                },
                Storage::Array(_) => self.history.lock().describe_loss(&variable.name),
                Storage::Streams(..) => None,
            };
            match loss {
                Some(loss) => verify_rewrite(&variable, &loss).await?,
                None => variables.push(variable),
            }
        }
        verify_coverage(&self.run, variables, checkpoints).await
    }

    async fn finish_commit(&self) -> Result<()> {
        let (container, status) = (self.run.get_container(), self.run.choose_final_status(self.attempt, false));
        let object = open_run_object(container);
        let remove_record = async {
            match finish_record(&object, self.attempt, Some(self.creation_epoch), status).await? {
                true => Ok(()),
                false => Box::pin(remove_attempt(&object, self.attempt, ArrayRemoval::Never, status)).await,
            }
        };
        let last_begin = self.run.get_lifecycle().read_state(|state| state.get_last_begin());
        let begin_epoch = last_begin.map_or(Epoch(self.attempt.serial), |(_, epoch)| epoch);
        let results = tokio::join!(remove_record, self.run.apply_retention(begin_epoch, &[]));
        results.0.and(results.1)
    }

    fn record_failure(&self) {
        self.history_monitor.lock().take();
        self.run.get_lifecycle().update_state(|state| state.record_failure(self.attempt));
    }
}

/// Runs `cleanup`, but only briefly if `result` shows that the caller has already waited for a whole timeout.
async fn run_cleanup<T>(result: &Result<T>, cleanup: impl Future<Output = Result<()>>) -> Result<()> {
    match result {
        Err(Error::Unavailable(_) | Error::OutcomeUnknown(_)) => {
            tokio::time::timeout(UNAVAILABLE_ABORT_TIMEOUT, cleanup).await.unwrap_or(Ok(()))
        }
        _ => cleanup.await,
    }
}

impl Drop for Ownership {
    fn drop(&mut self) {
        self.record_failure();
    }
}
