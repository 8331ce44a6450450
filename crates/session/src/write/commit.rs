//! Stores a batch's stripes and commits them exactly once.
//!
//! The leader applies a commit id at most once. So the id is kept for as long as any attempt under it may have been
//! applied, and is replaced only when the leader has shown that it never will be. Stripe ids belong to one commit id
//! and are replaced with it.

use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_protocol::{
    Commit, CommitPart, ContainerId, Epoch, Error, Generation, GroupReply, GroupRequest, MapVersion, Mutation,
    Redundancy, Request, Result, Role,
};
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep_until};

use super::pack::WRITE_EXTENT_COUNT_MAX;
use super::plan::Plan;
use super::store::{Admission, StoreError};
use super::unknown_commits::{SentCommit, UnknownCommit};
use super::{HandleValidator, Predecessor, WriteOperation};
use crate::Session;
use crate::budget::QueueHead;
use crate::call::{TimedOut, make_unexpected_reply_error};
use crate::ids::CommitGuard;
use crate::retry::{Retrier, is_ambiguous};

/// Upper bound of how far a slow write dates its stripes ahead. Their garbage is collected later by as much.
const LEAD_TIME_MAX: Duration = Duration::from_secs(3600);
/// Several times what an extent costs a server, so that one session leaves it idle most of the time.
const PACING_DELAY_PER_EXTENT: Duration = Duration::from_micros(10);
const PACING_DELAY_MAX: Duration = Duration::from_secs(1);
/// After a leader has refused an inline stripe, the session sends none for this long.
const INLINE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The writes of one commit. If there are several, each has extents in the same groups.
pub(super) struct CommitBatch {
    pub container: ContainerId,
    pub redundancy: Redundancy,
    pub fence_token: Option<u64>,
    pub is_idempotent: bool,
    pub writes: Vec<Vec<WriteOperation>>,
}

/// What follows a failed attempt.
#[derive(Debug, PartialEq)]
pub enum NextStep {
    /// Keep the commit id and the stripes, and renew the receipts that the map has invalidated.
    Resend,
    /// Keep the commit id, and store the data again under new stripe ids.
    ReplaceStripes,
    /// Start again with new commit and stripe ids.
    ReplaceIds,
    /// Return this error to the application.
    Fail(Error),
}

/// What is known about the attempts under the current commit id. No I/O.
#[derive(Debug, Default)]
pub struct AttemptHistory {
    /// The first error that leaves open whether an attempt was applied.
    ambiguous_error: Option<Error>,
    is_idempotent: bool,
    /// Servers refuse every commit of a read-only credential, so none of its attempts is ambiguous.
    is_read_only: bool,
}

impl AttemptHistory {
    /// Records the error of an attempt. `generation` is that of the commit id.
    pub fn handle_error(&mut self, generation: Generation, error: &Error) -> NextStep {
        if is_ambiguous(error) && !self.is_read_only {
            self.ambiguous_error.get_or_insert_with(|| error.clone());
        }
        match *error {
            _ if is_final_refusal(error) => NextStep::Fail(error.clone()),
            Error::Aborted => {
                self.ambiguous_error = None;
                NextStep::ReplaceIds
            }
            Error::Expired { fence } if generation >= fence => NextStep::ReplaceStripes,
            // The fence refuses every attempt under the old id, so none can follow the repetition.
            Error::Expired { .. } if self.is_idempotent => NextStep::ReplaceIds,
            Error::Expired { .. } => self
                .make_unknown_outcome("the leader no longer keeps results of that age")
                .map_or(NextStep::ReplaceIds, NextStep::Fail),
            _ => NextStep::Resend,
        }
    }

    /// Returns the error for the application when `error` ends the attempts without a verdict from the leader.
    pub fn explain_failure(&self, error: Error) -> Error {
        self.make_unknown_outcome(&error.to_string()).unwrap_or(error)
    }

    /// Waits for the next attempt. While the outcome is unknown, `NoSpace` is retried for the whole timeout, because
    /// it is no verdict.
    async fn back_off(&self, retrier: &mut Retrier<'_>, map_version: MapVersion, error: Error) -> Result<()> {
        let is_undecided = matches!(error, Error::NoSpace(_)) && self.may_be_applied();
        let error = if is_undecided { Error::Unavailable(error.to_string()) } else { error };
        retrier.back_off(map_version, error).await.map_err(|error| self.explain_failure(error))
    }

    /// Returns whether any attempt under the current commit id may have been applied.
    pub fn may_be_applied(&self) -> bool {
        self.ambiguous_error.is_some()
    }

    /// Returns `None` if no attempt can have been applied.
    fn make_unknown_outcome(&self, reason: &str) -> Option<Error> {
        let first_error = self.ambiguous_error.as_ref()?;
        Some(Error::OutcomeUnknown(format!("a commit got no verdict ({first_error}), and its retry failed: {reason}")))
    }
}

/// Returns whether `error` proves that no attempt under the commit id was or will be applied.
pub(super) fn is_final_refusal(error: &Error) -> bool {
    matches!(
        error,
        Error::ConditionFailed(_)
            | Error::Fenced { .. }
            | Error::StaleHandle { .. }
            | Error::NotFound(_)
            | Error::EpochReclaimed { .. }
    )
}

fn raise_validated_epochs(mut parts: Vec<CommitPart>, minimum: Epoch) -> Vec<CommitPart> {
    for mutation in parts.iter_mut().flat_map(|part| &mut part.writes).flatten() {
        if let Mutation::WriteExtents { validated_epoch, .. } = mutation {
            *validated_epoch = minimum.max(*validated_epoch);
        }
    }
    parts
}

impl Session {
    /// Returns the epoch of the batch's first write. The caller keeps the watchdog ticking.
    pub(super) async fn commit_batch(
        &self,
        batch: &CommitBatch,
        queue_head: Option<QueueHead<'_>>,
        predecessor: Option<Predecessor>,
        validator: Option<HandleValidator>,
    ) -> Result<Epoch> {
        let mut sent = SentCommit { unknown_commits: &self.shared.unknown_commits, commit: None };
        let result = self.run_attempts(batch, queue_head, predecessor, validator, &mut sent.commit).await;
        sent.commit.take_if(|_| !matches!(result, Err(Error::OutcomeUnknown(_))));
        result
    }

    /// Sets `sent_commit` before each attempt.
    async fn run_attempts(
        &self,
        batch: &CommitBatch,
        queue_head: Option<QueueHead<'_>>,
        mut predecessor: Option<Predecessor>,
        validator: Option<HandleValidator>,
        sent_commit: &mut Option<UnknownCommit>,
    ) -> Result<Epoch> {
        let shared = &*self.shared;
        let _extent_permit = self.admit_extents(batch, &mut predecessor).await?;
        let mut plan = Plan::new(batch, &self.get_placement(), None)?;
        let Some(group) = plan.get_coordinator() else { return Ok(self.get_seen_epoch()) };
        self.refresh_stale_clock().await?;
        if self.may_inline() && batch.fits_inline(&self.get_placement()) {
            plan = Plan::new(batch, &self.get_placement(), Some(shared.ids.allocate_stripe_id(self.get_generation())))?;
        }
        let mut admission = Admission::Queued(queue_head.filter(|_| !plan.is_inline()));
        let mut retrier = Retrier::new(self, "a commit");
        let is_read_only = matches!(self.get_credential().claims.role, Role::ReadOnly(_));
        let mut history = AttemptHistory { ambiguous_error: None, is_idempotent: batch.is_idempotent, is_read_only };
        let mut guard: Option<CommitGuard<'_>> = None;
        let mut last_request = None;
        // Whether `NoSpace` or `Expired` has refused the repetition of an attempt that may have been applied.
        let mut needs_abort = false;
        let mut validated_epoch = Epoch::ZERO;
        let start_time = shared.watchdog.get_active_time();
        loop {
            let placement = self.get_placement();
            if let Some(id) = guard.as_ref().map(|guard| guard.id).filter(|_| needs_abort) {
                let (map_version, request) =
                    (placement.get_map().version, GroupRequest::Abort { container: batch.container, id });
                let mut request = Request::Group { map_version, group, request };
                let error = match self.request_verdict(&mut retrier, &placement, &mut request).await? {
                    Ok(epoch) => return Ok(epoch),
                    Err(error) => error,
                };
                match history.handle_error(id.generation, &error) {
                    NextStep::Fail(error) => return Err(error),
                    NextStep::Resend | NextStep::ReplaceStripes => {
                        history.back_off(&mut retrier, map_version, error).await?
                    }
                    NextStep::ReplaceIds => {
                        (guard, needs_abort) = (None, false);
                        (plan, admission) = self.plan_again(batch, start_time, &history)?;
                    }
                }
                continue;
            }
            if !plan.stripes.iter_mut().all(|stripe| stripe.apply_placement(&placement)) {
                let store_start = self.get_times();
                match self.store_stripes(&mut plan.stripes, std::mem::replace(&mut admission, Admission::Repair)).await
                {
                    Ok(()) => retrier.exclude_time_since(store_start),
                    Err(StoreError::PayloadTooLarge) => {
                        retrier.exclude_time_since(store_start);
                        (plan, admission) = self.plan_again(batch, start_time, &history)?
                    }
                    Err(StoreError::Failed(error)) => match last_request.clone().filter(|_| history.may_be_applied()) {
                        Some(request) => match self.query_outcome(request).await {
                            Some(Err(Error::Aborted)) => return Err(error),
                            Some(outcome) => return outcome,
                            None if matches!(error, Error::NoSpace(_)) => {
                                needs_abort = true;
                                history.back_off(&mut retrier, placement.get_map().version, error).await?
                            }
                            None => return Err(history.explain_failure(error)),
                        },
                        None => return Err(error),
                    },
                }
                continue;
            }
            if let Some(predecessor) = predecessor.take() {
                let wait_start = self.get_times();
                predecessor.await?;
                retrier.exclude_time_since(wait_start);
                continue;
            }
            // Only the leader can give the verdict on an attempt that may have been applied.
            if let Some(validator) = validator.as_ref().filter(|_| !history.may_be_applied()) {
                validated_epoch = validator().await?;
            }

            let current_guard = guard.get_or_insert_with(|| shared.ids.begin_commit(self.get_generation()));
            *sent_commit = Some(UnknownCommit { container: batch.container, coordinator: group, id: current_guard.id });
            let commit = Commit {
                id: current_guard.id,
                completed_below: current_guard.get_completed_below(),
                container: batch.container,
                minimum_epoch: self.get_seen_epoch(),
                fence_token: batch.fence_token,
                parts: raise_validated_epochs(plan.build_parts(), validated_epoch),
            };
            let map_version = placement.get_map().version;
            let request =
                last_request.insert(Request::Group { map_version, group, request: GroupRequest::Commit(commit) });
            let error = match self.request_verdict(&mut retrier, &placement, request).await? {
                Ok(epoch) => return Ok(epoch),
                Err(error) => error,
            };

            if let Error::Expired { fence } = error {
                shared.clock.observe_fence(fence);
            }
            if plan.is_inline() && matches!(error, Error::NoSpace(_)) {
                *shared.open_packs.inline_refusal_time.lock() = Some(Instant::now());
                (plan, admission) = self.plan_again(batch, start_time, &history)?;
                continue;
            }
            let next_step = history.handle_error(current_guard.id.generation, &error);
            needs_abort = matches!(error, Error::NoSpace(_)) && history.may_be_applied();
            match next_step {
                NextStep::Fail(Error::OutcomeUnknown(_)) => {
                    needs_abort = true;
                    continue;
                }
                NextStep::Fail(error) => return Err(error),
                NextStep::Resend => {}
                NextStep::ReplaceStripes | NextStep::ReplaceIds => {
                    guard.take_if(|_| next_step == NextStep::ReplaceIds);
                    (plan, admission) = self.plan_again(batch, start_time, &history)?;
                }
            }
            history.back_off(&mut retrier, map_version, error).await?;
        }
    }

    /// Sends a commit or its `Abort` once. The outer error ends the write.
    pub(super) async fn request_verdict(
        &self,
        retrier: &mut Retrier<'_>,
        placement: &Placement,
        request: &mut Request,
    ) -> Result<Result<Epoch>> {
        match retrier.run_attempt(self.call_leader(placement, request)).await {
            Ok(Ok(GroupReply::Epoch(epoch))) => Ok(Ok(epoch)),
            Ok(Ok(reply)) => Err(Error::OutcomeUnknown(make_unexpected_reply_error("a commit", &reply).to_string())),
            Ok(Err(error)) => Ok(Err(error)),
            Err(TimedOut(message)) => Err(Error::OutcomeUnknown(message)),
        }
    }

    /// Runs fragmented writes one at a time and at a bounded rate. A server applies a commit without interruption,
    /// so a queue of them would delay every other client. A pack never waits here.
    async fn admit_extents(
        &self,
        batch: &CommitBatch,
        predecessor: &mut Option<Predecessor>,
    ) -> Result<Option<MutexGuard<'_, Option<Instant>>>> {
        let count_extents = |operation: &WriteOperation| match operation {
            WriteOperation::Extents { extents, .. } => extents.len(),
            WriteOperation::Metadata { mutation: Mutation::PunchExtents { regions, .. }, .. } => regions.len(),
            WriteOperation::Metadata { .. } | WriteOperation::Value { .. } => 0,
        };
        let [operations] = &batch.writes[..] else { return Ok(None) };
        let extent_count: usize = operations.iter().map(count_extents).sum();
        if !WRITE_EXTENT_COUNT_MAX.is_exceeded_by(extent_count) {
            return Ok(None);
        }
        // The predecessor may need the same lock.
        if let Some(predecessor) = predecessor.take() {
            predecessor.await?;
        }
        let enqueue_time = self.shared.watchdog.get_active_time();
        let mut start_time = self.shared.open_packs.fragmented_queue.lock().await;
        self.check_queued_timeout(enqueue_time)?;
        if let Some(start_time) = start_time.filter(|&time| time > Instant::now()) {
            sleep_until(start_time).await;
        }
        *start_time = Some(Instant::now() + PACING_DELAY_MAX.min(PACING_DELAY_PER_EXTENT * extent_count as u32));
        Ok(Some(start_time))
    }

    fn may_inline(&self) -> bool {
        let refusal_time = *self.shared.open_packs.inline_refusal_time.lock();
        self.shared.options.is_inlining_enabled && refusal_time.is_none_or(|time| time.elapsed() > INLINE_RETRY_DELAY)
    }

    /// Returns a plan with no stripe stored. Its generations lead by the time that the write has taken so far, so that
    /// a write which takes longer than the expiry window does not expire on every attempt.
    fn plan_again(
        &self,
        batch: &CommitBatch,
        start_time: Duration,
        history: &AttemptHistory,
    ) -> Result<(Plan, Admission<'_>)> {
        let mut plan = Plan::new(batch, &self.get_placement(), None).map_err(|error| history.explain_failure(error))?;
        let lead_time = (self.shared.watchdog.get_active_time() - start_time).min(LEAD_TIME_MAX);
        plan.stripes.iter_mut().for_each(|stripe| stripe.lead_time = lead_time);
        Ok((plan, Admission::Queued(None)))
    }

    /// Sends an `Abort`, or a commit whose receipts cannot be renewed: the leader answers a known id whatever its receipts.
    async fn query_outcome(&self, mut request: Request) -> Option<Result<Epoch>> {
        match self.call_leader(&self.get_placement(), &mut request).await {
            Ok(Ok(GroupReply::Epoch(epoch))) => Some(Ok(epoch)),
            Ok(Err(error)) if is_final_refusal(&error) || error == Error::Aborted => Some(Err(error)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::GroupId;

    use super::*;

    const GENERATION: Generation = Generation(100);
    const ID_EXPIRED: Error = Error::Expired { fence: Generation(101) };

    fn make_disconnected(was_sent: bool) -> Error {
        Error::Disconnected { address: "server".into(), reason: "reset".into(), was_sent }
    }

    fn replay_errors(errors: &[Error]) -> (AttemptHistory, NextStep) {
        let mut history = AttemptHistory::default();
        let last_step = errors.iter().map(|error| history.handle_error(GENERATION, error)).last().unwrap();
        (history, last_step)
    }

    #[test]
    fn an_expired_id_is_replaced_only_if_no_attempt_can_have_been_applied() {
        let not_ready = Error::GroupNotReady { group: GroupId(1), reason: String::new() };
        let stale_map = Error::StaleMap { current: MapVersion(2) };
        let definite = [make_disconnected(false), not_ready, stale_map.clone(), ID_EXPIRED];
        assert_eq!(replay_errors(&definite).1, NextStep::ReplaceIds);
        for ambiguous in
            [make_disconnected(true), Error::Unavailable(String::new()), Error::OutcomeUnknown(String::new())]
        {
            let (_, step) = replay_errors(&[ambiguous, stale_map.clone(), ID_EXPIRED]);
            assert!(matches!(step, NextStep::Fail(Error::OutcomeUnknown(_))), "{step:?}");
        }
    }

    #[test]
    fn expired_stripes_keep_the_commit_id() {
        let (history, step) = replay_errors(&[make_disconnected(true), Error::Expired { fence: GENERATION }]);
        assert_eq!(step, NextStep::ReplaceStripes);
        assert!(history.may_be_applied());
    }

    #[test]
    fn a_verdict_resolves_earlier_ambiguity() {
        assert_eq!(replay_errors(&[make_disconnected(true), Error::Aborted, ID_EXPIRED]).1, NextStep::ReplaceIds);
        let fenced = Error::Fenced { token: 1, fence: 2 };
        assert_eq!(replay_errors(&[make_disconnected(true), fenced.clone()]).1, NextStep::Fail(fenced));
    }

    #[test]
    fn other_errors_mean_an_unknown_outcome_only_after_ambiguity() {
        let denied = Error::PermissionDenied("revoked".into());
        assert_eq!(replay_errors(&[make_disconnected(false)]).0.explain_failure(denied.clone()), denied);
        assert!(matches!(
            replay_errors(&[make_disconnected(true)]).0.explain_failure(denied),
            Error::OutcomeUnknown(_)
        ));
    }

    #[test]
    fn a_denial_after_a_lost_reply_is_final_only_for_a_read_only_credential() {
        for is_read_only in [false, true] {
            let mut history = AttemptHistory { is_read_only, ..Default::default() };
            history.handle_error(Generation(1), &Error::OutcomeUnknown("lost reply".into()));
            let error = history.explain_failure(Error::PermissionDenied("no write access".into()));
            assert_eq!(matches!(error, Error::PermissionDenied(_)), is_read_only, "{error:?}");
        }
    }
}
