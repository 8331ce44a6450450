//! Lets a rollback or a destruction pass the commits of lower priority that block it.
//!
//! If it were returned to its client, it would have to find all its groups free of such intents at once. So the leader
//! keeps the entry, refuses new intents that conflict with it, has the existing ones aborted if they last, and then logs it
//! again. None of that waits for a client. An entry waits only for intents that it can have aborted, or, if it is a rollback,
//! for an older one, which can have it aborted. So there is no cycle.

use std::cmp::Reverse;
use std::time::Duration;

use epochstore_index::{IndexUpdate, UpdatePriority};
use epochstore_protocol::{CommitId, Error, Result, ServerInstance};

use super::{Leader, TRANSACTION_WAIT_TIMEOUT, Waiter};
use crate::context::Context;
use crate::entry::Entry;
use crate::state::{FreedStripes, Outcome};

/// Upper bound of the deferred entries' memory, beyond the last one.
const DEFERRED_BYTES_MAX: usize = 1 << 20;

/// Which of two commits that block each other goes first: the greater one.
///
/// Of two rollbacks with one priority, that is the older. They would otherwise have each other aborted whenever a commit
/// takes longer than an intent may block. The loser's next id has no earlier generation, so the winner stays ahead.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Precedence(UpdatePriority, Option<Reverse<CommitId>>);

impl Precedence {
    const ORDINARY: Self = Self(UpdatePriority::Ordinary, None);

    fn from_entry(entry: &Entry) -> Self {
        entry.get_part().map_or(Self::ORDINARY, |part| Self::new(part.header.id, &part.update))
    }

    pub fn new(id: CommitId, update: &IndexUpdate) -> Self {
        let priority = update.get_priority();
        Self(priority, (priority >= UpdatePriority::Rollback).then_some(Reverse(id)))
    }

    /// Returns whether the leader keeps a commit that an intent of `held` blocks.
    fn may_wait_for(self, held: Self) -> bool {
        held.0 < self.0 || held.0 == self.0 && self.1.is_some()
    }
}

/// A commit or a `Prepare` that was blocked, and is not answered yet.
pub(super) struct DeferredEntry {
    entry: Entry,
    pub waiter: Waiter,
    intents: Vec<CommitId>,
    /// The members for which the entry's receipts are valid.
    members: Vec<ServerInstance>,
    deadline: Duration,
}

impl Leader {
    /// Applies `entry`, and continues `waiter` unless the entry is deferred.
    pub(super) fn apply_or_defer(
        &mut self,
        entry: Entry,
        waiter: Waiter,
        freed: &mut FreedStripes,
        context: &mut Context,
    ) {
        let precedence = Precedence::from_entry(&entry);
        let copy = (precedence > Precedence::ORDINARY).then(|| entry.clone());
        let outcome = self.replica.state.apply_entry(entry, &context.options, freed);
        if let Outcome::FencePending(intents) = &outcome {
            self.expedite_idle_intents(intents, context);
        }
        let Outcome::Blocked(intents) = outcome else { return self.continue_waiter(waiter, outcome, context) };
        context.count_rare_event("commit blocked by an intent");
        if matches!(waiter, Waiter::Vote { id, .. } if self.participant.is_recently_aborted(id)) {
            return self.continue_waiter(waiter, Outcome::Blocked(intents), context);
        }
        self.expedite_intents(&intents, precedence, context);
        let may_wait =
            intents.iter().filter_map(|id| self.find_intent_precedence(*id)).all(|held| precedence.may_wait_for(held));
        match copy.filter(|_| may_wait && self.can_defer_entry()) {
            Some(entry) => self.defer_entry(entry, waiter, intents, self.replica.state.members.clone(), context),
            None => self.continue_waiter(waiter, Outcome::Blocked(intents), context),
        }
    }

    /// Logs a new `Prepare`, unless it could get its intent before a deferred entry that conflicts and has precedence.
    pub(super) fn append_or_defer(&mut self, entry: Entry, waiter: Waiter, context: &mut Context) {
        let (precedence, held_intents) = (Precedence::from_entry(&entry), &self.replica.state.intents);
        let part =
            entry.get_part().filter(|part| part.are_receipts_valid && !held_intents.contains_key(&part.header.id));
        let is_ahead = |deferred: &&DeferredEntry| {
            let parts = deferred.entry.get_part().zip(part);
            Precedence::from_entry(&deferred.entry) > precedence
                && parts.is_some_and(|(waiting, new)| waiting.update.conflicts_with(&new.update))
        };
        match self.deferred_entries.iter().find(is_ahead).filter(|_| self.can_defer_entry()) {
            Some(ahead) => self.defer_entry(entry, waiter, ahead.intents.clone(), self.members.clone(), context),
            None => self.append_entry(entry, waiter, context),
        }
    }

    fn can_defer_entry(&self) -> bool {
        self.iter_deferred_updates().map(IndexUpdate::estimate_memory_bytes).sum::<usize>() < DEFERRED_BYTES_MAX
    }

    fn defer_entry(
        &mut self,
        entry: Entry,
        waiter: Waiter,
        intents: Vec<CommitId>,
        members: Vec<ServerInstance>,
        context: &Context,
    ) {
        // The coordinator repeats an unanswered `Prepare`.
        if let Waiter::Vote { id, .. } = waiter {
            self.drop_deferred_prepares(id);
        }
        let deadline = context.now.monotonic + TRANSACTION_WAIT_TIMEOUT;
        self.deferred_entries.push(DeferredEntry { entry, waiter, intents, members, deadline });
    }

    /// Refuses a new intent that would block a deferred entry of higher priority again.
    pub(super) fn check_deferred_conflicts(&self, id: CommitId, update: &IndexUpdate) -> Result<()> {
        let is_conflict =
            |deferred: &IndexUpdate| deferred.get_priority() > update.get_priority() && deferred.conflicts_with(update);
        if self.iter_deferred_updates().any(is_conflict) && !self.replica.state.intents.contains_key(&id) {
            let reason = "the commit conflicts with a waiting rollback or deletion".into();
            return Err(Error::GroupNotReady { group: self.group, reason });
        }
        Ok(())
    }

    /// Logs the entries again whose intents have ended, and refuses the overdue ones.
    pub(super) fn retry_deferred_entries(&mut self, context: &mut Context) {
        let (intents, now) = (&self.replica.state.intents, context.now.monotonic);
        let is_due = |deferred: &mut DeferredEntry| {
            deferred.intents.retain(|id| intents.contains_key(id));
            deferred.intents.is_empty() || deferred.deadline <= now
        };
        let mut due_entries = Vec::from_iter(self.deferred_entries.extract_if(.., is_due));
        // All groups then prepare the same rollback next.
        due_entries.sort_by_cached_key(|deferred| Reverse(Precedence::from_entry(&deferred.entry)));
        for deferred in due_entries {
            let DeferredEntry { mut entry, waiter, intents, members, .. } = deferred;
            if let Entry::Commit { part, .. } | Entry::Prepare { part, .. } = &mut entry {
                part.are_receipts_valid = members == self.members || part.update.get_stripes().is_empty();
            }
            match intents.is_empty() {
                true => self.append_entry(entry, waiter, context),
                false => self.continue_waiter(waiter, Outcome::Blocked(intents), context),
            }
        }
    }

    /// Drops the deferred `Prepare` entries of `commit`.
    pub(super) fn drop_deferred_prepares(&mut self, commit: CommitId) {
        self.deferred_entries.retain(|deferred| !matches!(deferred.waiter, Waiter::Vote { id, .. } if id == commit));
    }

    pub(super) fn find_intent_precedence(&self, id: CommitId) -> Option<Precedence> {
        self.replica.state.index.get_intent(id).map(|update| Precedence::new(id, update))
    }

    fn iter_deferred_updates(&self) -> impl Iterator<Item = &IndexUpdate> {
        self.deferred_entries.iter().filter_map(|deferred| Some(&deferred.entry.get_part()?.update))
    }
}
