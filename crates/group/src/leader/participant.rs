//! A participant in cross-group commits, and the reads that its intents block.
//!
//! An intent excludes nobody. A read that overlaps one asks its coordinator, which returns the decision or closes the
//! read's epoch, so a read waits for servers only. A decision always goes through this group's log before anything
//! relies on it, because a deposed leader can be told "abort" about a commit that its successor has applied.
//!
//! Another group may already show a commit that is still an intent here. So a latest read gets its epoch only after each
//! overlapping intent is resolved, or reported as undecided in answer to an inquiry that was sent after the read arrived.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochstore_protocol::{CommitId, Epoch, GroupId};

use super::coordinator::describe_groups;
use super::priority::Precedence;
use super::reads::Read;
use super::{Leader, TRANSACTION_RETRY_INTERVAL, TRANSACTION_WAIT_TIMEOUT, Waiter, send_transaction};
use crate::context::Context;
use crate::entry::Entry;
use crate::message::{Demand, InquiryRound, PrepareRequest, TransactionMessage};

/// How long an intent may block a conditional write or a rollback. A live commit normally ends well within this.
const BLOCKING_INTENT_TIMEOUT: Duration = Duration::from_millis(250);
/// Upper bound of the reads that wait for coordinators.
const BLOCKED_READ_COUNT_MAX: usize = 1 << 14;
/// Upper bound of the remembered aborts.
const ABORTED_ID_COUNT_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Participant {
    /// The last aborted commits. The state records only those that had an intent, and a `Prepare` can follow the abort.
    aborted_ids: VecDeque<CommitId>,
    /// One per intent.
    watches: BTreeMap<CommitId, IntentWatch>,
    blocked_reads: Vec<BlockedRead>,
    is_recheck_due: bool,
    /// The number of the last round of inquiries.
    round: u64,
    is_round_due: bool,
}

struct IntentWatch {
    coordinator: GroupId,
    /// The commit is known to fall above this epoch, if it commits.
    closed: Epoch,
    /// The highest epoch that the coordinator was asked to close.
    requested: Epoch,
    /// The highest round whose answer a latest read needs.
    required_round: u64,
    answered_round: u64,
    /// From this time on, even an attempt that advances is aborted. It is `Duration::MAX` unless the intent blocks a commit.
    abort_time: Duration,
    /// From this time on, an idle attempt is aborted.
    idle_abort_time: Duration,
    send_time: Option<Duration>,
}

struct BlockedRead {
    read: Box<Read>,
    /// Later intents have higher proposals than the read's epoch, so this list only shrinks.
    intents: Vec<CommitId>,
    /// The round that a latest read waits for before it gets its epoch.
    round: Option<u64>,
    deadline: Duration,
}

impl Participant {
    pub fn is_idle(&self) -> bool {
        self.watches.is_empty() && self.blocked_reads.is_empty()
    }

    pub fn is_recently_aborted(&self, id: CommitId) -> bool {
        self.aborted_ids.contains(&id)
    }

    pub fn into_waiters(self) -> impl Iterator<Item = Waiter> {
        self.blocked_reads.into_iter().map(|blocked| Waiter::Read(blocked.read))
    }
}

impl IntentWatch {
    fn has_unanswered_read(&self) -> bool {
        self.requested > self.closed || self.required_round > self.answered_round
    }

    /// Notes that the intent blocks a commit. `timeout` applies while its attempt is active.
    fn expedite_abort(&mut self, now: Duration, timeout: Duration) {
        self.idle_abort_time = self.idle_abort_time.min(now + BLOCKING_INTENT_TIMEOUT);
        self.abort_time = self.abort_time.min(now + timeout);
    }

    fn send_inquiry(&mut self, group: GroupId, id: CommitId, round: InquiryRound, context: &mut Context) {
        let now = context.now.monotonic;
        self.send_time = Some(now);
        let demand = if now >= self.abort_time {
            Demand::Abort
        } else if now >= self.idle_abort_time {
            if self.abort_time == Duration::MAX {
                // Nothing waits for it, and the intents of all ranks can wait for one late group.
                self.idle_abort_time = now + TRANSACTION_RETRY_INTERVAL;
            }
            Demand::AbortIfIdle(self.requested)
        } else {
            Demand::Close(self.requested)
        };
        send_transaction(group, self.coordinator, TransactionMessage::Inquire { id, demand, round }, context);
    }
}

impl Leader {
    pub(super) fn handle_prepare(
        &mut self,
        coordinator: GroupId,
        PrepareRequest { attempt, header, container, part, is_bulk_removal }: PrepareRequest,
        context: &mut Context,
    ) {
        let id = header.id;
        let part = self.build_logged_part(header, container, part, is_bulk_removal, context);
        let error = match part.and_then(|part| self.check_deferred_conflicts(id, &part.update).map(|()| part)) {
            Ok(part) => {
                let waiter = Waiter::Vote { coordinator, attempt, id };
                return self.append_or_defer(Entry::Prepare { part, coordinator }, waiter, context);
            }
            Err(error) => error,
        };
        let vote = TransactionMessage::Vote { attempt, id, proposal: Err(error) };
        send_transaction(self.group, coordinator, vote, context);
    }

    /// Logs the decision even if the intent is unknown here: this may be a deposed leader that never saw it.
    pub(super) fn handle_resolve(
        &mut self,
        source: GroupId,
        id: CommitId,
        decision: Option<Epoch>,
        context: &mut Context,
    ) {
        let waiter = Waiter::Resolution { id, coordinator: decision.map(|_| source) };
        self.append_entry(Entry::Resolve { id, coordinator: source, decision }, waiter, context);
    }

    pub(super) fn finish_resolution(&mut self, id: CommitId, coordinator: Option<GroupId>, context: &mut Context) {
        self.drop_deferred_prepares(id);
        if !self.replica.state.intents.contains_key(&id) {
            self.participant.is_recheck_due |= self.participant.watches.remove(&id).is_some();
        }
        if let Some(coordinator) = coordinator {
            send_transaction(self.group, coordinator, TransactionMessage::Resolved(id), context);
        } else if !self.participant.is_recently_aborted(id) {
            self.participant.aborted_ids.truncate(ABORTED_ID_COUNT_MAX - 1);
            self.participant.aborted_ids.push_front(id);
        }
    }

    pub(super) fn handle_undecided(&mut self, id: CommitId, closed: Epoch, round: InquiryRound) {
        if let Some(watch) = self.participant.watches.get_mut(&id) {
            watch.closed = watch.closed.max(closed);
            if round.configuration == self.replica.configuration.id {
                watch.answered_round = watch.answered_round.max(round.number);
            }
            // An answered inquiry must not delay the request for an abort.
            watch.send_time = watch.send_time.filter(|_| watch.has_unanswered_read());
            self.participant.is_recheck_due = true;
        }
    }

    /// Brings the watches in line with the intents of the applied state.
    pub(super) fn resume_intents(&mut self, context: &Context) {
        let intents = &self.replica.state.intents;
        self.participant.watches.retain(|id, _| intents.contains_key(id));
        self.participant.is_recheck_due = true;
        for id in intents.keys().copied().collect::<Vec<_>>() {
            self.watch_intent(id, context);
        }
    }

    /// Starts the timeout of the intent `id`, if it exists.
    pub(super) fn watch_intent(&mut self, id: CommitId, context: &Context) {
        if let Some(intent) = self.replica.state.intents.get(&id) {
            self.participant.watches.entry(id).or_insert(IntentWatch {
                coordinator: intent.coordinator,
                closed: intent.proposal,
                requested: intent.proposal,
                required_round: 0,
                answered_round: 0,
                abort_time: Duration::MAX,
                idle_abort_time: context.now.monotonic + context.options.intent_timeout,
                send_time: None,
            });
        }
    }

    /// Shortens the timeout of intents that block a commit of `precedence`.
    pub(super) fn expedite_intents(&mut self, intents: &[CommitId], precedence: Precedence, context: &Context) {
        for id in intents {
            let has_precedence = self.find_intent_precedence(*id).is_some_and(|held| held > precedence);
            if let Some(watch) = self.participant.watches.get_mut(id) {
                let timeout = if has_precedence { context.options.intent_timeout } else { BLOCKING_INTENT_TIMEOUT };
                watch.expedite_abort(context.now.monotonic, timeout);
            }
        }
    }

    /// Shortens the timeout of `intents` for the case that no server works on them. A fenced job thus cannot abort a takeover.
    pub(super) fn expedite_idle_intents(&mut self, intents: &[CommitId], context: &Context) {
        for id in intents {
            if let Some(watch) = self.participant.watches.get_mut(id) {
                watch.expedite_abort(context.now.monotonic, context.options.intent_timeout);
            }
        }
    }

    fn get_inquiry_round(&self) -> InquiryRound {
        InquiryRound { configuration: self.replica.configuration.id, number: self.participant.round }
    }

    /// Evaluates the latest `read` once each overlapping intent is resolved, or is known to be still undecided.
    pub(super) fn await_decided_intents(&mut self, read: Box<Read>, context: &mut Context) {
        let intents = self.replica.state.index.find_overlapping_intents(read.container, &read.query, Epoch::MAX);
        if intents.is_empty() {
            return self.evaluate_latest_read(read, context);
        }
        let round = self.participant.round + 1;
        for id in &intents {
            if let Some(watch) = self.participant.watches.get_mut(id) {
                watch.required_round = round;
            }
        }
        self.participant.is_round_due = true;
        self.block_read(read, intents, Some(round), context);
    }

    /// Sends one inquiry per intent for all new latest reads.
    pub(super) fn send_inquiry_round(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.participant.is_round_due) {
            return;
        }
        self.participant.round += 1;
        let round = self.get_inquiry_round();
        for (id, watch) in &mut self.participant.watches {
            if watch.required_round == round.number {
                watch.send_inquiry(self.group, *id, round, context);
            }
        }
    }

    /// Answers `read` once each of `intents` is resolved, or is known to commit above the read's epoch.
    pub(super) fn await_intents(&mut self, read: Box<Read>, mut intents: Vec<CommitId>, context: &mut Context) {
        let round = self.get_inquiry_round();
        intents.retain(|id| {
            let watch = self.participant.watches.get_mut(id).filter(|watch| watch.closed < read.epoch);
            let Some(watch) = watch else { return false };
            if watch.requested < read.epoch {
                watch.requested = read.epoch;
                watch.send_inquiry(self.group, *id, round, context);
            }
            true
        });
        if intents.is_empty() {
            self.answer_read(&read, context);
        } else {
            self.block_read(read, intents, None, context);
        }
    }

    fn block_read(&mut self, read: Box<Read>, intents: Vec<CommitId>, round: Option<u64>, context: &mut Context) {
        if self.participant.blocked_reads.len() >= BLOCKED_READ_COUNT_MAX {
            let reason = format!("{BLOCKED_READ_COUNT_MAX} reads are waiting for cross-group commits");
            context.send_not_ready(read.token, self.group, reason);
        } else {
            context.count_rare_event("read blocked by an intent");
            let deadline = context.now.monotonic + TRANSACTION_WAIT_TIMEOUT;
            self.participant.blocked_reads.push(BlockedRead { read, intents, round, deadline });
        }
    }

    pub(super) fn retry_unblocked_reads(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.participant.is_recheck_due) {
            return;
        }
        let Participant { watches, blocked_reads, .. } = &mut self.participant;
        let is_unblocked = |blocked: &mut BlockedRead| {
            let is_blocking = |watch: &IntentWatch| match blocked.round {
                Some(round) => watch.answered_round < round,
                None => watch.closed < blocked.read.epoch,
            };
            blocked.intents.retain(|id| watches.get(id).is_some_and(is_blocking));
            blocked.intents.is_empty()
        };
        for blocked in blocked_reads.extract_if(.., is_unblocked).collect::<Vec<_>>() {
            match blocked.round {
                Some(_) => self.evaluate_latest_read(blocked.read, context),
                None => self.answer_read(&blocked.read, context),
            }
        }
    }

    pub(super) fn check_intents(&mut self, retry_interval: Duration, context: &mut Context) {
        let (now, round) = (context.now.monotonic, self.get_inquiry_round());
        let Participant { watches, blocked_reads, .. } = &mut self.participant;
        for (id, watch) in watches.iter_mut() {
            let is_answer_needed = now >= watch.abort_time.min(watch.idle_abort_time) || watch.has_unanswered_read();
            let is_retry_due = watch.send_time.is_none_or(|time| now >= time + retry_interval);
            if is_answer_needed && is_retry_due {
                watch.send_inquiry(self.group, *id, round, context);
            }
        }
        for blocked in blocked_reads.extract_if(.., |blocked| blocked.deadline <= now) {
            let coordinators = blocked.intents.iter().filter_map(|id| Some(&watches.get(id)?.coordinator));
            let reason = format!("waiting for the decisions of {}", describe_groups(coordinators, context));
            context.send_not_ready(blocked.read.token, self.group, reason);
        }
    }
}
