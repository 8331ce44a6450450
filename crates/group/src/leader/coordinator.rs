//! The coordinator of cross-group commits.
//!
//! It logs nothing in the first phase. Its own part and the decision are one entry, so a commit costs three log
//! rounds in sequence, however many groups it has. Only the coordinator's log decides: a refusal that a retry can
//! overcome leaves the intents in place, and an abort is logged before anyone hears of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochstore_protocol::timeouts::RECONNECT_TIMEOUT;
use epochstore_protocol::{
    CommitId, CommitPart, ContainerId, Epoch, Error, GroupId, GroupReply, Mutation, Result, ServerInstance,
    sum_stored_bytes,
};

use super::admission::detect_bulk_removal;
use super::commits::iter_receipts;
use super::{Leader, TRANSACTION_RETRY_INTERVAL, TRANSACTION_WAIT_TIMEOUT, Waiter, send_transaction};
use crate::context::Context;
use crate::entry::{CommitHeader, Entry, LoggedPart};
use crate::message::{Demand, InquiryRound, PrepareRequest, TransactionMessage};
use crate::state::are_receipts_valid;

/// Upper bound of the commits that wait for votes.
const PREPARATION_COUNT_MAX: usize = 1 << 14;
/// An attempt that has timed out in its wait for votes keeps its intents this long, which covers a late client's retry.
const RETRY_TIMEOUT: Duration = RECONNECT_TIMEOUT;
/// Upper bound of the leaders that one unanswered message has pinged.
const PINGED_LEADER_COUNT_MAX: usize = 4;
/// Upper bound of the groups that an error message names.
const NAMED_GROUP_COUNT_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Coordinator {
    preparations: BTreeMap<CommitId, Preparation>,
    /// The commits that have all votes but no outcome yet, with the time from which they count as idle.
    pending_decisions: BTreeMap<CommitId, Duration>,
    awaited_retries: BTreeMap<CommitId, AwaitedRetry>,
    resolutions: BTreeMap<CommitId, Resolution>,
    /// Decisions that every participant has applied. They are dropped in one entry at the next check.
    finished: Vec<CommitId>,
    last_attempt: u64,
}

/// A participant's question about the commit `id`.
#[derive(Clone, Copy)]
pub(super) struct Inquiry {
    pub participant: GroupId,
    pub id: CommitId,
    pub round: InquiryRound,
}

/// A commit that waits for votes.
struct Preparation {
    token: u64,
    /// Tells a refusal of this attempt from one of an earlier attempt with other receipts.
    attempt: u64,
    own_part: LoggedPart,
    own_receipts: Vec<ServerInstance>,
    /// As the client sent it.
    header: CommitHeader,
    is_bulk_removal: bool,
    participants: Vec<GroupId>,
    awaited_parts: BTreeMap<GroupId, CommitPart>,
    /// The votes so far.
    proposals: BTreeMap<GroupId, Epoch>,
    start_time: Duration,
    send_time: Duration,
}

/// A commit whose client was told to retry, because votes are late.
struct AwaitedRetry {
    /// The next attempt receives them again, like delayed messages.
    proposals: BTreeMap<GroupId, Epoch>,
    idle_time: Duration,
}

/// A commit that is decided, and waits for participants to apply it.
struct Resolution {
    epoch: Epoch,
    awaited_groups: BTreeSet<GroupId>,
    /// The waiting request's token and arrival time.
    request: Option<(u64, Duration)>,
    send_time: Duration,
}

impl Coordinator {
    pub fn is_idle(&self) -> bool {
        self.preparations.is_empty()
            && self.pending_decisions.is_empty()
            && self.awaited_retries.is_empty()
            && self.resolutions.is_empty()
            && self.finished.is_empty()
    }

    pub fn end_decision(&mut self, id: CommitId) {
        self.pending_decisions.remove(&id);
    }

    /// Returns whether participants may still hold parts of the commit as intents.
    pub fn is_unresolved(&self, id: CommitId) -> bool {
        self.is_attempt_active(id) || self.resolutions.contains_key(&id)
    }

    fn is_attempt_active(&self, id: CommitId) -> bool {
        self.preparations.contains_key(&id) || self.pending_decisions.contains_key(&id)
    }

    /// Returns the requests that wait for other groups.
    pub fn into_waiters(self) -> impl Iterator<Item = Waiter> {
        let preparing = self.preparations.into_iter().map(|(id, preparation)| (id, preparation.token));
        let resolving = self.resolutions.into_iter().filter_map(|(id, resolution)| Some((id, resolution.request?.0)));
        preparing.chain(resolving).map(|(id, token)| Waiter::Commit { token, id, participants: Vec::new() })
    }
}

impl Preparation {
    fn send_prepares(&mut self, group: GroupId, context: &mut Context) {
        self.send_time = context.now.monotonic;
        let (attempt, header, container) = (self.attempt, self.header, self.own_part.update.get_container());
        for (participant, part) in &self.awaited_parts {
            let request = PrepareRequest {
                attempt,
                header,
                container,
                part: part.clone(),
                is_bulk_removal: self.is_bulk_removal,
            };
            send_transaction(group, *participant, TransactionMessage::Prepare(request), context);
        }
    }
}

impl Resolution {
    fn send_resolves(&mut self, group: GroupId, id: CommitId, context: &mut Context) {
        self.send_time = context.now.monotonic;
        for participant in &self.awaited_groups {
            send_transaction(
                group,
                *participant,
                TransactionMessage::Resolve { id, decision: Some(self.epoch) },
                context,
            );
        }
    }
}

impl Leader {
    pub(super) fn begin_coordination(
        &mut self,
        token: u64,
        header: CommitHeader,
        container: ContainerId,
        mut own_part: CommitPart,
        other_parts: Vec<CommitPart>,
        context: &mut Context,
    ) -> Result<()> {
        let id = header.id;
        let participants: Vec<_> = other_parts.iter().map(|part| part.group).collect();
        let write_count = own_part.writes.len();
        let are_counts_equal = write_count > 0 && other_parts.iter().all(|part| part.writes.len() == write_count);
        let awaited_parts: BTreeMap<_, _> = other_parts.into_iter().map(|part| (part.group, part)).collect();
        let is_valid_group = |group: &GroupId| *group != self.group && context.is_group_known(*group);
        if !are_counts_equal || awaited_parts.len() != participants.len() || !participants.iter().all(is_valid_group) {
            let message = format!("the parts of commit {id} need distinct, existing groups and equally many writes");
            return Err(Error::InvalidArgument(message));
        }
        // Participants may have dropped the result of a finished commit, so they must not be asked again.
        if let Some(result) = self.replica.state.get_outcome(id, &context.options) {
            self.finish_commit(token, id, &participants, result, context);
            return Ok(());
        }
        if self.coordinator.preparations.len() >= PREPARATION_COUNT_MAX {
            let reason = format!("{PREPARATION_COUNT_MAX} cross-group commits are waiting for votes");
            return Err(Error::GroupNotReady { group: self.group, reason });
        }
        let stripes = awaited_parts.values().chain([&own_part]).flat_map(|part| &part.stripes);
        self.check_quota(container, sum_stored_bytes(stripes.map(|stripe| stripe.shape)), context)?;
        add_handle_check(&mut own_part, &awaited_parts);
        let own_receipts = iter_receipts(&own_part).copied().collect();
        let is_bulk_removal = detect_bulk_removal(awaited_parts.values().chain([&own_part]));
        let own_part = self.build_logged_part(header, container, own_part, is_bulk_removal, context)?;
        self.coordinator.last_attempt += 1;
        let (attempt, now) = (self.coordinator.last_attempt, context.now.monotonic);
        let mut preparation = Preparation {
            token,
            attempt,
            own_part,
            own_receipts,
            header,
            is_bulk_removal,
            participants,
            awaited_parts,
            proposals: BTreeMap::new(),
            start_time: now,
            send_time: now,
        };
        preparation.send_prepares(self.group, context);
        if let Some(superseded) = self.coordinator.preparations.insert(id, preparation) {
            context.count_rare_event("attempt superseded while it waited for votes");
            context.send_reply(superseded.token, Err(build_superseded_error(id)));
        }
        for (participant, proposal) in
            self.coordinator.awaited_retries.remove(&id).into_iter().flat_map(|it| it.proposals)
        {
            self.handle_vote(participant, attempt, id, Ok(proposal), context);
        }
        Ok(())
    }

    pub(super) fn handle_vote(
        &mut self,
        participant: GroupId,
        attempt: u64,
        id: CommitId,
        proposal: Result<Epoch>,
        context: &mut Context,
    ) {
        if let Some((retry, &proposal)) = self.coordinator.awaited_retries.get_mut(&id).zip(proposal.as_ref().ok()) {
            retry.proposals.insert(participant, proposal);
        }
        let Some(preparation) = self.coordinator.preparations.get_mut(&id) else { return };
        if (proposal.is_err() && attempt != preparation.attempt)
            || preparation.awaited_parts.remove(&participant).is_none()
        {
            return;
        }
        if let Ok(proposal) = proposal {
            preparation.proposals.insert(participant, proposal);
            let minimum_epoch = &mut preparation.own_part.header.minimum_epoch;
            *minimum_epoch = proposal.max(*minimum_epoch);
            if !preparation.awaited_parts.is_empty() {
                return;
            }
        }
        let Some(preparation) = self.coordinator.preparations.remove(&id) else { return };
        let Preparation { token, mut own_part, own_receipts, participants, .. } = preparation;
        let entry = match proposal {
            Ok(_) => {
                own_part.are_receipts_valid = are_receipts_valid(&self.members, &own_receipts, &context.options);
                self.coordinator.pending_decisions.insert(id, context.now.monotonic + TRANSACTION_WAIT_TIMEOUT);
                Entry::Commit { part: own_part, participants: participants.clone() }
            }
            Err(
                error @ (Error::StaleMap { .. }
                | Error::Expired { .. }
                | Error::GroupNotReady { .. }
                | Error::NoSpace(_)),
            ) => {
                return context.send_reply(token, Err(error));
            }
            Err(error) => Entry::Abort { id, error },
        };
        self.append_entry(entry, Waiter::Commit { token, id, participants }, context);
    }

    /// Releases the intents of a commit that this group's log has refused for good. If the messages are lost, the
    /// participants ask after their timeout.
    pub(super) fn announce_abort(&self, id: CommitId, participants: &[GroupId], context: &mut Context) {
        // `Expired` can also stand for a dropped result, which only a logged abort turns into a lasting refusal.
        let outcome = self.replica.state.get_outcome(id, &context.options);
        if matches!(outcome, Some(Err(error)) if !matches!(error, Error::Expired { .. })) {
            for participant in participants {
                send_transaction(self.group, *participant, TransactionMessage::Resolve { id, decision: None }, context);
            }
        }
    }

    pub(super) fn resume_decisions(&mut self, context: &mut Context) {
        for id in self.replica.state.decisions.keys().copied().collect::<Vec<_>>() {
            context.count_rare_event("decision resumed by a new coordinator");
            self.begin_resolution(id, None, context);
        }
    }

    /// Delivers the decision `id` to its participants, and answers `token` once all have applied it.
    pub(super) fn begin_resolution(&mut self, id: CommitId, token: Option<u64>, context: &mut Context) {
        let Some(decision) = self.replica.state.decisions.get(&id) else { return };
        let now = context.now.monotonic;
        let resolution = self.coordinator.resolutions.entry(id).or_insert_with(|| Resolution {
            epoch: decision.epoch,
            awaited_groups: decision.participants.iter().copied().collect(),
            request: None,
            send_time: now,
        });
        resolution.send_resolves(self.group, id, context);
        if let Some((superseded, _)) = std::mem::replace(&mut resolution.request, token.map(|token| (token, now))) {
            context.send_reply(superseded, Err(build_superseded_error(id)));
        }
    }

    pub(super) fn handle_resolved(&mut self, participant: GroupId, id: CommitId, context: &mut Context) {
        let Some(resolution) = self.coordinator.resolutions.get_mut(&id) else { return };
        resolution.awaited_groups.remove(&participant);
        if resolution.awaited_groups.is_empty() {
            if let Some((token, _)) = resolution.request {
                context.send_reply(token, Ok(GroupReply::Epoch(resolution.epoch)));
            }
            self.coordinator.resolutions.remove(&id);
            self.coordinator.finished.push(id);
        }
    }

    pub(super) fn handle_inquiry(&mut self, inquiry: Inquiry, demand: Demand, context: &mut Context) {
        let (id, state) = (inquiry.id, &self.replica.state);
        let entry = match (state.get_outcome(id, &context.options), demand) {
            (Some(Err(Error::Expired { .. })), _) | (None, Demand::Abort) => Entry::Abort { id, error: Error::Aborted },
            (Some(_), _) => return self.send_verdict(inquiry, context),
            (None, Demand::AbortIfIdle(_))
                if !self.coordinator.is_attempt_active(id) && !self.coordinator.awaited_retries.contains_key(&id) =>
            {
                Entry::Abort { id, error: Error::Aborted }
            }
            (None, Demand::Close(epoch) | Demand::AbortIfIdle(epoch)) if epoch > state.last_epoch => {
                Entry::Close(epoch)
            }
            // A successor may have decided the commit.
            (None, _) => {
                let waiter = Waiter::Inquiry { inquiry, is_abort: false };
                return self.log.request_confirmation(waiter, context.now.monotonic);
            }
        };
        let is_abort = matches!(entry, Entry::Abort { .. });
        context.count_rare_event(if is_abort { "abort logged for an inquiry" } else { "close logged for an inquiry" });
        self.append_entry(entry, Waiter::Inquiry { inquiry, is_abort }, context);
    }

    /// Continues an inquiry whose `Abort` or `Close` entry is applied, or for which leadership is confirmed.
    pub(super) fn continue_inquiry(&mut self, inquiry: Inquiry, is_abort: bool, context: &mut Context) {
        // The `Prepare` entries of an aborted attempt would otherwise have others aborted until its timeout.
        if is_abort
            && let Some(result) = self.replica.state.get_outcome(inquiry.id, &context.options)
            && let Some(Preparation { token, participants, .. }) = self.coordinator.preparations.remove(&inquiry.id)
        {
            self.finish_commit(token, inquiry.id, &participants, result, context);
        }
        if is_abort || self.replica.state.get_outcome(inquiry.id, &context.options).is_none() {
            self.send_verdict(inquiry, context);
        } else {
            self.handle_inquiry(inquiry, Demand::Close(Epoch::ZERO), context);
        }
    }

    /// A commit whose decision is gone is applied by all its participants. Whoever still asks has no part in it, or
    /// is a deposed leader that can no longer log the answer, so an abort is the right answer.
    fn send_verdict(&self, Inquiry { participant, id, round }: Inquiry, context: &mut Context) {
        let state = &self.replica.state;
        let message = if state.decisions.contains_key(&id) || state.outcomes.get_outcome(id).is_some() {
            let decision = state.decisions.get(&id).filter(|decision| decision.participants.contains(&participant));
            TransactionMessage::Resolve { id, decision: decision.map(|decision| decision.epoch) }
        } else {
            TransactionMessage::Undecided { id, closed: state.last_epoch, round }
        };
        send_transaction(self.group, participant, message, context);
    }

    pub(super) fn check_coordinations(&mut self, retry_interval: Duration, context: &mut Context) {
        let (group, now) = (self.group, context.now.monotonic);
        let is_retry_due = |send_time| now >= send_time + retry_interval;
        self.coordinator.awaited_retries.retain(|_, retry| now < retry.idle_time);
        self.coordinator.preparations.retain(|id, preparation| {
            if now >= preparation.start_time + TRANSACTION_WAIT_TIMEOUT {
                let awaited = describe_groups(preparation.awaited_parts.keys(), context);
                context.send_not_ready(preparation.token, group, format!("waiting for the votes of {awaited}"));
                let proposals = std::mem::take(&mut preparation.proposals);
                self.coordinator
                    .awaited_retries
                    .insert(*id, AwaitedRetry { proposals, idle_time: now + RETRY_TIMEOUT });
                return false;
            }
            if is_retry_due(preparation.send_time) {
                ping_leaders(preparation.awaited_parts.keys(), preparation.send_time, context);
                preparation.send_prepares(group, context);
            }
            true
        });
        for (id, resolution) in &mut self.coordinator.resolutions {
            if let Some((token, _)) = resolution.request.take_if(|(_, start)| now >= *start + TRANSACTION_WAIT_TIMEOUT)
            {
                let awaited = describe_groups(resolution.awaited_groups.iter(), context);
                let message = format!("commit {id} is decided, but not yet applied by {awaited}");
                context.send_reply(token, Err(Error::OutcomeUnknown(message)));
            }
            if is_retry_due(resolution.send_time) {
                ping_leaders(resolution.awaited_groups.iter(), resolution.send_time, context);
                resolution.send_resolves(group, *id, context);
            }
        }
        if !self.coordinator.finished.is_empty() {
            let finished = std::mem::take(&mut self.coordinator.finished);
            self.append_entry(Entry::Forget(finished), Waiter::Nothing, context);
        }
    }
}

/// Has the leaders of `groups` pinged if they have not answered for an ordinary retry interval since `send_time`. Two
/// leaders may share no group, so nothing else would reveal a broken link between them.
fn ping_leaders<'a>(groups: impl Iterator<Item = &'a GroupId>, send_time: Duration, context: &mut Context) {
    if context.now.monotonic < send_time + TRANSACTION_RETRY_INTERVAL {
        return;
    }
    for group in groups.take(PINGED_LEADER_COUNT_MAX) {
        if let Some(leader) = context.get_leader(*group).and_then(|leader| context.get_reachable_instance(leader)) {
            context.pool.request_ping(leader);
        }
    }
}

fn build_superseded_error(id: CommitId) -> Error {
    Error::OutcomeUnknown(format!("a later attempt of commit {id} has replaced this one"))
}

/// Names the first of `groups`, with their leaders.
pub(super) fn describe_groups<'a>(groups: impl Iterator<Item = &'a GroupId>, context: &Context) -> String {
    let describe = |group: &GroupId| match context.get_leader(*group) {
        Some(leader) => format!("group {group} on server {leader}"),
        None => format!("group {group}"),
    };
    groups.take(NAMED_GROUP_COUNT_MAX).map(describe).collect::<Vec<_>>().join(", ")
}

/// Makes the coordinator check the oldest array handle of the commit, by a write of no extents.
///
/// A participant's check does not suffice, because the commit can get an epoch above a rollback that the participant
/// prepares later. The coordinator checks when it assigns the epoch.
fn add_handle_check(own_part: &mut CommitPart, other_parts: &BTreeMap<GroupId, CommitPart>) {
    let find_oldest_handle = |part: &CommitPart| {
        let handles = part.writes.iter().flatten().filter_map(|mutation| match mutation {
            Mutation::WriteExtents { object, validated_epoch, .. } => Some((*validated_epoch, *object)),
            _ => None,
        });
        handles.min()
    };
    if let Some((validated_epoch, object)) = other_parts.values().filter_map(find_oldest_handle).min()
        && find_oldest_handle(own_part).is_none_or(|(own_epoch, _)| own_epoch > validated_epoch)
    {
        own_part.writes[0].push(Mutation::WriteExtents { object, validated_epoch, extents: Vec::new() });
    }
}
