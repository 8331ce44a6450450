//! Admission of commits: the checks that need no log order, and the answer to the client.

use std::time::Duration;

use epochstore_index::IndexUpdate;
use epochstore_protocol::{
    Commit, CommitId, CommitPart, ContainerId, Epoch, Error, GroupId, GroupReply, Mutation, Result, ServerInstance,
};

use super::admission::detect_bulk_removal;
use super::{Leader, Waiter};
use crate::context::Context;
use crate::entry::{CommitHeader, Entry, LoggedPart};
use crate::fault::InjectedFault;
use crate::state::{Outcome, are_receipts_valid};

impl Leader {
    pub(super) fn handle_commit(&mut self, token: u64, commit: Commit, context: &mut Context) -> Result<()> {
        let Commit { id, completed_below, container, minimum_epoch, fence_token, parts } = commit;
        let mut parts = parts.into_iter();
        let Some(part) = parts.next().filter(|part| part.group == self.group) else {
            let message = format!("commit {id} was sent to group {}, which is not that of its first part", self.group);
            return Err(Error::InvalidArgument(message));
        };
        let header = CommitHeader { id, completed_below, minimum_epoch, fence_token };
        if parts.len() > 0 {
            return self.begin_coordination(token, header, container, part, parts.collect(), context);
        }
        let is_bulk_removal = detect_bulk_removal([&part].into_iter());
        let part = self.build_logged_part(header, container, part, is_bulk_removal, context)?;
        let waiter = Waiter::Commit { token, id, participants: Vec::new() };
        self.append_entry(Entry::Commit { part, participants: Vec::new() }, waiter, context);
        Ok(())
    }

    /// Gives a verdict on `id` without admitting its data. Any intents for it end when their participants ask.
    pub(super) fn handle_abort(
        &mut self,
        token: u64,
        container: ContainerId,
        id: CommitId,
        context: &mut Context,
    ) -> Result<()> {
        if let Some(mut result) = self.replica.state.get_outcome(id, &context.options) {
            if matches!(result, Err(Error::Expired { fence }) if id.generation < fence) {
                result = self.replica.state.outcomes.expired_results.find_result(id).unwrap_or(result);
            }
            self.finish_commit(token, id, &[], result, context);
            return Ok(());
        }
        self.check_commit_limits(id, id.generation, context)?;
        self.replica.state.charge_commit(id, container, &context.options)?;
        let waiter = Waiter::Commit { token, id, participants: Vec::new() };
        self.append_entry(Entry::Abort { id, error: Error::Aborted }, waiter, context);
        Ok(())
    }

    /// Validates `part` for the current end of the log.
    pub(super) fn build_logged_part(
        &mut self,
        mut header: CommitHeader,
        container: ContainerId,
        part: CommitPart,
        is_bulk_removal: bool,
        context: &mut Context,
    ) -> Result<LoggedPart> {
        self.check_container(container, context)?;
        let are_receipts_valid = are_receipts_valid(&self.members, iter_receipts(&part), &context.options);
        let update = IndexUpdate::new(container, part)?;
        // A rollback thereby closes the epoch that it restores.
        header.minimum_epoch = update.iter_rollback_epochs().fold(header.minimum_epoch, Epoch::max);
        self.check_issued_epoch(header.minimum_epoch, context)?;
        let stripe_generations = update.get_stripes().iter().map(|stripe| stripe.id.generation);
        self.check_commit_limits(header.id, stripe_generations.fold(header.id.generation, Ord::max), context)?;
        // Clocks that agree, as those of one host do, would hide most effects of this deliberate bug.
        let clock_lag = Duration::from_secs(context.options.has_fault(InjectedFault::SkipClose).into());
        let clock = Epoch::from_unix_time(context.get_pool_time().saturating_sub(clock_lag));
        header.minimum_epoch = header.minimum_epoch.max(clock);
        self.admit_update(header.id, &update, is_bulk_removal, context)?;
        self.replica.state.charge_commit(header.id, container, &context.options)?;
        self.invalidate_older_handles(&update, context);
        Ok(LoggedPart { header, update, are_receipts_valid })
    }

    /// Makes the handles from before this process's start stale, if `update` has one. The pool may have been restored from a
    /// copy, which has neither the later arrays nor their tombstones.
    fn invalidate_older_handles(&mut self, update: &IndexUpdate, context: &mut Context) {
        let (container, epoch) = (update.get_container(), context.get_start_epoch());
        let is_older = |mutation: &Mutation| {
            matches!(*mutation, Mutation::WriteExtents { validated_epoch, .. }
                if validated_epoch < epoch && validated_epoch != Epoch::ZERO
                    && validated_epoch >= self.replica.state.index.get_handle_epoch_min(container))
        };
        if update.iter_mutations().any(is_older) {
            self.append_entry(Entry::InvalidateHandles { container, epoch }, Waiter::Nothing, context);
        }
    }

    /// Returns the answer to a commit or a `Prepare`.
    pub(super) fn convert_outcome(&self, outcome: Outcome, context: &Context) -> Result<Epoch> {
        match outcome {
            Outcome::Epoch(result) => result,
            Outcome::StaleReceipt => Err(Error::StaleMap { current: context.get_map_version() }),
            Outcome::Blocked(intents) => {
                let reason = format!("the commit depends on {} undecided cross-group commits", intents.len());
                Err(Error::GroupNotReady { group: self.group, reason })
            }
            Outcome::FencePending(_) => {
                let reason = "the write fence of the container is being raised".into();
                Err(Error::GroupNotReady { group: self.group, reason })
            }
            Outcome::Done | Outcome::Items(_) => unreachable!("entries with a commit waiter have a commit outcome"),
        }
    }

    /// Answers the client, or, for a cross-group commit, continues with its second phase.
    pub(super) fn finish_commit(
        &mut self,
        token: u64,
        id: CommitId,
        participants: &[GroupId],
        result: Result<Epoch>,
        context: &mut Context,
    ) {
        self.coordinator.end_decision(id);
        match &result {
            Ok(_) if self.replica.state.decisions.contains_key(&id) => {
                return self.begin_resolution(id, Some(token), context);
            }
            Err(_) if !participants.is_empty() => self.announce_abort(id, participants, context),
            _ => {}
        }
        context.send_reply(token, result.map(GroupReply::Epoch));
    }
}

pub(super) fn iter_receipts(part: &CommitPart) -> impl Iterator<Item = &ServerInstance> {
    part.stripes.iter().flat_map(|stripe| &stripe.receipts)
}
