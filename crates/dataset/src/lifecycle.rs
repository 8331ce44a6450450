//! The state machine of one job: its position, its attempts and their commits. It performs no I/O and never waits.
//!
//! The calls that begin, commit and abort report their progress with the `record_` methods. A `try_` method refuses a
//! transition that must wait, and [`SharedLifecycle`] repeats it after the next change.

mod position;
mod shared;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use epochstore_client::{Epoch, Error};
use epochstore_protocol::CatalogVersion;

pub(crate) use self::position::{Position, UnknownBase};
pub(crate) use self::shared::{LifecycleGuard, SharedLifecycle};
use crate::attempt::{CheckpointBase, JobIdentity};
use crate::incremental::IncrementalAccess;
use crate::incremental::history::SharedHistory;
use crate::names::AttemptId;

#[derive(Default)]
pub(crate) struct Lifecycle {
    position: Position,
    /// By serial number, the attempts that can still commit or whose commit is running.
    attempts: BTreeMap<u64, Attempt>,
    /// The count of commits that have started.
    commit_count: u64,
    is_beginning: bool,
    /// The step of the attempt that began last, and what it continues, unless the job has opened a checkpoint since.
    last_attempt: Option<(i64, Continuation)>,
    /// The history of the job's latest checkpoint, which spares the next beginning from loading it.
    cached_history: Option<(AttemptId, SharedHistory)>,
    /// The identity that this job stores with each beginning, and the epoch at which it last did.
    last_begin: Option<(JobIdentity, Epoch)>,
    /// The write fence that this job has raised. `None` before its first attempt.
    fence: Option<u64>,
    /// The checkpoint that the incremental arrays are known to equal, and the `restored_version` of its attempt.
    array_contents: Option<(AttemptId, Option<CatalogVersion>)>,
    /// Whether the last attempt inherited or committed incremental arrays. Its commit or abort may have removed them since.
    has_used_arrays: bool,
}

struct Attempt {
    stage: Stage,
    /// The count of commits that started before its own, once that has started.
    commit_index: Option<u64>,
    continuation: Continuation,
    restored_version: Option<CatalogVersion>,
}

/// An attempt passes through these in order, and its commit can fail in any.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Writing,
    /// The commit has no candidate snapshot yet, which will keep all that any attempt has written until then.
    CreatingCandidate,
    AwaitingVerification,
    /// Lasts until the promotion. One attempt at a time has it, so each is compared with every earlier commit.
    Verifying,
    Promoted,
    /// The attempt is no longer open, and its commit is removing its data.
    Failed,
}

/// What an attempt's incremental variables continue.
#[derive(Clone)]
pub(crate) struct Continuation {
    pub(crate) access: IncrementalAccess,
    pub(crate) history: SharedHistory,
    /// Whether an older attempt was open at the beginning, and does not share `history`.
    lacks_predecessor: bool,
}

/// The work that a beginning has to do.
pub(crate) struct BeginPlan {
    pub(crate) continuation: Continuation,
    /// The serial numbers of the job's other open attempts.
    pub(crate) open_serials: Vec<u64>,
    /// Whether the attempt shares the history of an open one, and so needs no base of its own.
    pub(crate) shares_history: bool,
    pub(crate) fence_scope: FenceScope,
}

/// The writes of earlier attempts that a beginning must fence, even if it finds no abandoned attempt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FenceScope {
    /// The job's last commit has raised the fence, or an open attempt holds it.
    Nothing,
    /// Keeps earlier jobs from recording another attempt, and the abort or deletion of an earlier attempt from removing
    /// the incremental arrays of this one.
    Metadata,
    AllGroups,
}

/// The result of a promotion that was not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PromotionOutcome {
    Complete,
    Unknown,
}

impl Lifecycle {
    pub(crate) fn record_open(&mut self, checkpoint: AttemptId) {
        self.position.record_open(checkpoint, self.commit_count);
        self.last_attempt = None;
    }

    /// Counts `checkpoints` as opened, unless the job has a position.
    pub(crate) fn record_initial_opens(&mut self, checkpoints: impl Iterator<Item = AttemptId>) {
        if self.position.is_initial() {
            checkpoints.for_each(|checkpoint| self.record_open(checkpoint));
        }
    }

    pub(crate) fn record_attached_attempt(&mut self, attempt: AttemptId) {
        // An attempt of this job moves the position by its own commit.
        if self.last_begin.as_ref().is_none_or(|(_, serial)| serial.0 < attempt.serial) {
            self.position.record_attached_attempt(attempt, self.commit_count);
            self.commit_count += 1;
        }
    }

    /// Returns the last attempt of another job that counts as a commit of this one.
    pub(crate) fn get_last_attached(&self) -> Option<AttemptId> {
        self.position.get_last_attached()
    }

    /// Records that the run lists `attempt` as incomplete.
    pub(crate) fn record_incomplete_attempt(&mut self, attempt: AttemptId) {
        self.position.record_incomplete_attempt(attempt);
    }

    /// Returns the position of a copy of this job in another process.
    pub(crate) fn copy_position(&self) -> Position {
        self.position.build_copy(self.attempts.values().any(|attempt| attempt.stage != Stage::Promoted))
    }

    pub(crate) fn set_position(&mut self, position: Position) {
        self.position = position;
    }

    /// Returns false while another beginning is in progress.
    fn try_start_beginning(&mut self) -> bool {
        !std::mem::replace(&mut self.is_beginning, true)
    }

    fn record_beginning_end(&mut self) {
        self.is_beginning = false;
    }

    /// Returns whether the arrays or the base of an attempt depend on the running commits. `has_arrays` says whether
    /// the latest state has an incremental array.
    pub(crate) fn depends_on_commits(&self, step: i64, base: CheckpointBase, has_arrays: bool) -> bool {
        let predecessor = self.find_predecessor(step, base);
        has_arrays
            || self.has_used_arrays
            || predecessor.is_none_or(|last| !last.access.is_exclusive() && !self.has_stage(Stage::Writing))
    }

    pub(crate) fn plan_beginning(&self, step: i64, base: CheckpointBase, has_arrays: bool) -> Result<BeginPlan, Error> {
        let open_serials = Vec::from_iter(self.iter_open_serials());
        let (is_alone, has_arrays) = (open_serials.is_empty(), has_arrays || self.has_used_arrays);
        if has_arrays && !is_alone {
            return Err(Error::InvalidArgument(format!(
                "step {step} cannot begin: the run has incremental variables, so commit or abort the open checkpoint"
            )));
        }
        let predecessor = self.find_predecessor(step, base).filter(|_| !is_alone);
        let access = match predecessor {
            _ if is_alone => IncrementalAccess::Allowed,
            Some(last) if last.access.is_exclusive() && !self.has_stage(Stage::Writing) => {
                IncrementalAccess::AfterCommits
            }
            _ => IncrementalAccess::Overlapping,
        };
        let continuation = match predecessor {
            Some(predecessor) => Continuation { access, ..predecessor.clone() },
            None => Continuation { access, history: SharedHistory::default(), lacks_predecessor: !is_alone },
        };
        let fence_scope = if has_arrays {
            FenceScope::AllGroups
        } else if self.fence.is_none() || (is_alone && self.array_contents.is_none()) {
            FenceScope::Metadata
        } else {
            FenceScope::Nothing
        };
        Ok(BeginPlan { continuation, open_serials, shares_history: predecessor.is_some(), fence_scope })
    }

    /// Opens `attempt`, whose serial number the job has drawn by storing `identity`.
    pub(crate) fn record_attempt(
        &mut self,
        attempt: AttemptId,
        identity: JobIdentity,
        plan: &BeginPlan,
        restored_version: Option<CatalogVersion>,
    ) {
        self.last_begin = Some((identity, Epoch(attempt.serial)));
        if plan.continuation.access == IncrementalAccess::AfterCommits {
            // It acquires the arrays without restoring them.
            self.array_contents = None;
        }
        let (stage, continuation) = (Stage::Writing, plan.continuation.clone());
        self.attempts.insert(attempt.serial, Attempt { stage, commit_index: None, continuation, restored_version });
    }

    /// Returns the base of an attempt at `step` that names none. `checkpoints` ascend.
    pub(crate) fn choose_base(
        &mut self,
        step: i64,
        checkpoints: &[AttemptId],
    ) -> Result<Option<AttemptId>, UnknownBase> {
        self.position.choose_base(step, checkpoints)
    }

    /// The base stays the position if the attempt is aborted.
    pub(crate) fn record_named_base(&mut self, base: Option<AttemptId>) {
        self.position.record_named_base(base);
    }

    /// Returns the checkpoints that the beginning of an attempt with an unknown base exempts from retention.
    pub(crate) fn list_retained(&self, step: i64, checkpoints: &[AttemptId]) -> Vec<AttemptId> {
        self.position.list_retained(step, checkpoints)
    }

    pub(crate) fn find_history(&self, checkpoint: AttemptId) -> Option<SharedHistory> {
        self.cached_history.as_ref().filter(|(cached, _)| *cached == checkpoint).map(|(_, history)| history.clone())
    }

    /// Records that an attempt or a rollback may change the arrays, and returns what they were known to equal.
    pub(crate) fn take_array_contents(&mut self) -> Option<(AttemptId, Option<CatalogVersion>)> {
        self.array_contents.take()
    }

    /// Records that the beginning of an attempt at `step` has succeeded, so that its history is loaded.
    pub(crate) fn record_ready(&mut self, step: i64, plan: BeginPlan, has_inherited_arrays: bool) {
        if plan.open_serials.is_empty() {
            self.has_used_arrays = has_inherited_arrays;
        }
        self.last_attempt = Some((step, plan.continuation));
    }

    fn record_commit_start(&mut self, attempt: AttemptId) {
        if let Some(state) = self.attempts.get_mut(&attempt.serial) {
            (state.stage, state.commit_index) = (Stage::CreatingCandidate, Some(self.commit_count));
            self.commit_count += 1;
        }
    }

    pub(crate) fn record_candidate(&mut self, attempt: AttemptId) {
        self.set_stage(attempt, Stage::AwaitingVerification);
    }

    /// Returns false while another commit is between its verification and its promotion.
    pub(crate) fn try_start_verification(&mut self, attempt: AttemptId) -> bool {
        let is_free = !self.has_stage(Stage::Verifying);
        if is_free {
            self.set_stage(attempt, Stage::Verifying);
        }
        is_free
    }

    /// `variables` are the attempt's names, each with whether it is incremental. An unknown outcome moves the position
    /// too, since a checkpoint that did not complete cannot be told from one that has been deleted.
    pub(crate) fn record_promotion(
        &mut self,
        attempt: AttemptId,
        outcome: PromotionOutcome,
        mut variables: impl ExactSizeIterator<Item = (Arc<str>, bool)> + Clone,
    ) {
        self.set_stage(attempt, Stage::Promoted);
        let Some(&Attempt { commit_index: Some(commit_index), ref continuation, restored_version, .. }) =
            self.attempts.get(&attempt.serial)
        else {
            return;
        };
        self.position.record_commit(attempt, commit_index);
        continuation.history.lock().add_checkpoint(attempt, variables.clone());
        if self.cached_history.as_ref().is_none_or(|(cached, _)| *cached < attempt) && !continuation.lacks_predecessor {
            self.cached_history = Some((attempt, continuation.history.clone()));
        }
        self.has_used_arrays |= variables.any(|(_, is_incremental)| is_incremental);
        // An attempt that has begun meanwhile may change the arrays, and so does the cleanup after an unknown outcome.
        let is_last = self.last_begin.is_some_and(|(_, epoch)| epoch.0 == attempt.serial);
        if outcome == PromotionOutcome::Complete && continuation.access.is_exclusive() && is_last {
            self.array_contents = Some((attempt, restored_version));
        }
    }

    /// Records that the attempt was aborted or dropped, or that its commit has failed.
    pub(crate) fn record_failure(&mut self, attempt: AttemptId) {
        match self.attempts.get(&attempt.serial) {
            Some(Attempt { stage: Stage::Writing, .. }) => self.record_end(attempt),
            _ => self.set_stage(attempt, Stage::Failed),
        }
    }

    fn record_end(&mut self, attempt: AttemptId) {
        self.attempts.remove(&attempt.serial);
    }

    /// Returns the fence that the attempt `serial` may raise: `limit`, or the oldest other open attempt if that is lower.
    pub(crate) fn choose_fence(&mut self, serial: u64, limit: u64) -> u64 {
        let fence = self.iter_open_serials().filter(|open| *open != serial).fold(limit, u64::min);
        // Recorded first, so that this job's next attempt is not refused if the outcome is unknown.
        self.fence = self.fence.map(|earlier| earlier.max(fence));
        fence
    }

    pub(crate) fn record_fence(&mut self, fence: u64) {
        self.fence.get_or_insert(fence);
    }

    pub(crate) fn get_fence(&self) -> Option<u64> {
        self.fence
    }

    pub(crate) fn get_last_begin(&self) -> Option<(JobIdentity, Epoch)> {
        self.last_begin
    }

    /// Returns the serial numbers of the open attempts that began before `attempt`.
    pub(crate) fn list_open_predecessors(&self, attempt: AttemptId) -> Vec<u64> {
        self.iter_open_serials().filter(|serial| *serial < attempt.serial).collect()
    }

    pub(crate) fn is_open(&self, serial: u64) -> bool {
        self.iter_open_serials().any(|open| open == serial)
    }

    /// Returns whether a running commit has yet to create its candidate.
    pub(crate) fn has_pending_candidate(&self) -> bool {
        self.has_stage(Stage::CreatingCandidate)
    }

    /// Returns the ascending serial numbers of the attempts that can still commit, or are completing their commit.
    fn iter_open_serials(&self) -> impl Iterator<Item = u64> {
        self.attempts.iter().filter(|(_, attempt)| attempt.stage != Stage::Failed).map(|(serial, _)| *serial)
    }

    /// Returns whether one of the job's first `commit_count` commits is running.
    fn has_running_commit(&self, commit_count: u64) -> bool {
        self.attempts.values().any(|attempt| attempt.commit_index.is_some_and(|index| index < commit_count))
    }

    /// Returns what the last attempt continues, if one with `step` and `base` follows it.
    fn find_predecessor(&self, step: i64, base: CheckpointBase) -> Option<&Continuation> {
        let (last_step, continuation) = self.last_attempt.as_ref()?;
        (base == CheckpointBase::Position && *last_step <= step).then_some(continuation)
    }

    fn has_stage(&self, stage: Stage) -> bool {
        self.attempts.values().any(|attempt| attempt.stage == stage)
    }

    fn set_stage(&mut self, attempt: AttemptId, stage: Stage) {
        self.attempts.entry(attempt.serial).and_modify(|state| state.stage = stage);
    }
}
