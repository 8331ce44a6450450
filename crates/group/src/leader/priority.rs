//! Lets a rollback or a destruction pass the commits of lower priority that block it.
//!
//! If it were returned to its client, it would have to find all its groups free of such intents at once. So the leader
//! keeps the entry, refuses new intents that conflict with it, has the existing ones aborted if they last, and then logs it
//! again. None of that waits for a client. An entry waits only for intents that it can have aborted, so there is no cycle.

use std::time::Duration;

use epochstore_index::{IndexUpdate, UpdatePriority};
use epochstore_protocol::{CommitId, Error, Result, ServerInstance};

use super::{Leader, TRANSACTION_WAIT_TIMEOUT, Waiter};
use crate::context::Context;
use crate::entry::Entry;
use crate::state::{FreedStripes, Outcome};

/// Upper bound of the deferred entries' memory, beyond the last one.
const DEFERRED_BYTES_MAX: usize = 1 << 20;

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
        let priority = entry.get_part().map_or(UpdatePriority::Ordinary, |part| part.update.get_priority());
        let copy = (priority > UpdatePriority::Ordinary).then(|| entry.clone());
        let outcome = self.replica.state.apply_entry(entry, &context.options, freed);
        if let Outcome::FencePending(intents) = &outcome {
            self.expedite_idle_intents(intents, context);
        }
        let Outcome::Blocked(intents) = outcome else { return self.continue_waiter(waiter, outcome, context) };
        context.count_rare_event("commit blocked by an intent");
        self.expedite_intents(&intents, priority, context);
        let state = &self.replica.state;
        let has_precedence =
            intents.iter().filter_map(|id| state.index.get_intent(*id)).all(|held| held.get_priority() < priority);
        let deferred_bytes: usize = self.iter_deferred_updates().map(IndexUpdate::estimate_memory_bytes).sum();
        match copy.filter(|_| has_precedence && deferred_bytes < DEFERRED_BYTES_MAX) {
            Some(entry) => {
                let (members, deadline) = (state.members.clone(), context.now.monotonic + TRANSACTION_WAIT_TIMEOUT);
                self.deferred_entries.push(DeferredEntry { entry, waiter, intents, members, deadline });
            }
            None => self.continue_waiter(waiter, Outcome::Blocked(intents), context),
        }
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
        for deferred in self.deferred_entries.extract_if(.., is_due).collect::<Vec<_>>() {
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

    /// Drops the deferred `Prepare` entries of a commit that is decided.
    pub(super) fn drop_deferred_prepares(&mut self, decided: CommitId) {
        self.deferred_entries.retain(|deferred| !matches!(deferred.waiter, Waiter::Vote { id, .. } if id == decided));
    }

    fn iter_deferred_updates(&self) -> impl Iterator<Item = &IndexUpdate> {
        self.deferred_entries.iter().filter_map(|deferred| Some(&deferred.entry.get_part()?.update))
    }
}
