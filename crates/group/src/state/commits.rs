//! Validation and application of commits, intents and their decisions, in log order.

use std::time::Duration;

use epochstore_index::IndexUpdate;
use epochstore_protocol::{CommitId, ContainerId, Epoch, Error, GroupId, Mutation, Result};

use super::{Decision, FreedStripes, GroupState, Intent, Outcome, build_deleted_error};
use crate::HostOptions;
use crate::entry::LoggedPart;
use crate::fault::InjectedFault;

/// Upper bound of a group's undecided intents, and of its decisions that participants have not applied.
const TRANSACTION_COUNT_MAX: usize = 1 << 16;
/// Upper bound of the deduplication table's client records and results.
const OUTCOME_COUNT_MAX: usize = 1 << 21;
/// The part of [`OUTCOME_COUNT_MAX`] that one container can take.
const CONTAINER_OUTCOME_COUNT_MAX: usize = OUTCOME_COUNT_MAX / 2;

impl GroupState {
    /// Returns the result of an id that must not be applied again.
    pub fn get_outcome(&self, id: CommitId, options: &HostOptions) -> Option<Result<Epoch>> {
        if options.has_fault(InjectedFault::SkipDeduplication) {
            return None;
        }
        self.decisions.get(&id).map(|decision| Ok(decision.epoch)).or_else(|| self.outcomes.get_outcome(id))
    }

    /// Delays a new commit while its container has its whole share of the deduplication table. It changes nothing that
    /// is replicated, and the leader calls it before it logs the commit.
    pub fn charge_commit(&mut self, id: CommitId, container: ContainerId, options: &HostOptions) -> Result<()> {
        if self.outcomes.try_charge_client(id.client, container, CONTAINER_OUTCOME_COUNT_MAX)
            || self.get_outcome(id, options).is_some()
            || self.intents.contains_key(&id)
        {
            return Ok(());
        }
        let reason =
            format!("container {container} has {CONTAINER_OUTCOME_COUNT_MAX} entries in its deduplication table");
        Err(Error::GroupNotReady { group: self.group, reason })
    }

    pub(super) fn apply_commit(
        &mut self,
        part: &LoggedPart,
        participants: Vec<GroupId>,
        is_legacy: bool,
        options: &HostOptions,
        freed: &mut FreedStripes,
    ) -> Outcome {
        let id = part.header.id;
        let epoch = match self.admit_part(part, !participants.is_empty(), is_legacy, options) {
            Ok(epoch) => epoch,
            Err(outcome) => return outcome,
        };
        self.close_epoch(epoch.add_ticks(part.update.get_write_count() - 1));
        freed.add_stripes(part.update.get_container(), self.index.apply_update(&part.update, epoch));
        self.outcomes.record_outcome(id, part.header.completed_below, Ok(epoch), self.position);
        if !participants.is_empty() {
            self.decisions.insert(id, Decision { epoch, participants });
        }
        Outcome::Epoch(Ok(epoch))
    }

    pub(super) fn apply_prepare(
        &mut self,
        part: LoggedPart,
        coordinator: GroupId,
        is_legacy: bool,
        options: &HostOptions,
    ) -> Outcome {
        let id = part.header.id;
        // The first intent stands, even if a retry names other stripes: its own are referenced and being rebuilt.
        if let Some(intent) = self.intents.get(&id).filter(|intent| intent.coordinator == coordinator) {
            return Outcome::Epoch(Ok(intent.proposal));
        }
        let proposal = match self.admit_part(&part, true, is_legacy, options) {
            Ok(proposal) => proposal,
            Err(outcome) => return outcome,
        };
        self.close_epoch(proposal);
        let (container, completed_below) = (part.update.get_container(), part.header.completed_below);
        self.intents.insert(id, Intent { coordinator, container, proposal, completed_below });
        let write_fences = part.update.iter_mutations().filter_map(|mutation| match mutation {
            Mutation::RaiseWriteFence(fence) => Some(*fence),
            _ => None,
        });
        self.pending_write_fences.extend(write_fences.max().map(|fence| (id, (container, fence))));
        self.index.hold_intent(id, proposal, part.update);
        Outcome::Epoch(Ok(proposal))
    }

    /// Returns a new epoch for `part`, or else the outcome of its entry: an earlier result, or a refusal.
    ///
    /// Refusals that a retry with other receipts or stripes can overcome come first and are not recorded.
    fn admit_part(
        &mut self,
        part: &LoggedPart,
        is_cross_group: bool,
        is_legacy: bool,
        options: &HostOptions,
    ) -> Result<Epoch, Outcome> {
        let LoggedPart { header, update, are_receipts_valid } = part;
        let refuse = |error| Outcome::Epoch(Err(error));
        if let Some(result) = self.get_outcome(header.id, options) {
            return Err(Outcome::Epoch(result));
        }
        if self.intents.contains_key(&header.id) {
            return Err(refuse(Error::InvalidArgument(format!("commit {} has two coordinators", header.id))));
        }
        let fence = self.outcomes.get_fence();
        if update.get_stripes().iter().any(|stripe| stripe.id.generation < fence) {
            // A fence above the id would tell the client that its result may have been dropped.
            return Err(refuse(Error::Expired { fence: fence.min(header.id.generation) }));
        }
        if !are_receipts_valid {
            return Err(Outcome::StaleReceipt);
        }
        self.check_capacity(is_cross_group).map_err(refuse)?;
        let mut blocking = self.index.find_blocking_intents(update);
        if !is_legacy {
            blocking.extend(self.index.find_array_conflicts(update));
        }
        if !blocking.is_empty() {
            return Err(Outcome::Blocked(blocking));
        }
        let container = update.get_container();
        self.check_pending_write_fences(container, header.fence_token)?;
        let verdict = if self.containers.is_deleted(container) {
            Err(build_deleted_error(container))
        } else {
            self.index.check_update(update, header.fence_token)
        };
        if let Err(error) = verdict {
            self.outcomes.record_outcome(header.id, header.completed_below, Err(error.clone()), self.position);
            return Err(refuse(error));
        }
        Ok(self.last_epoch.max(header.minimum_epoch).compute_successor(self.group, Duration::ZERO))
    }

    /// Delays a write that a pending intent would fence. Otherwise it could get an epoch above that of the fence, and
    /// hide writes that the new writer makes after the fence is acknowledged.
    fn check_pending_write_fences(&self, container: ContainerId, token: Option<u64>) -> Result<(), Outcome> {
        let is_fencing =
            |&(fenced, fence): &(ContainerId, u64)| fenced == container && token.is_some_and(|token| token < fence);
        let intents = self.pending_write_fences.iter().filter(|(_, fence)| is_fencing(fence)).map(|(id, _)| *id);
        let intents = Vec::from_iter(intents);
        if intents.is_empty() { Ok(()) } else { Err(Outcome::FencePending(intents)) }
    }

    fn check_capacity(&self, is_cross_group: bool) -> Result<()> {
        let reason = if self.outcomes.get_size() >= OUTCOME_COUNT_MAX {
            format!("its deduplication table has reached {OUTCOME_COUNT_MAX} entries")
        } else if is_cross_group && self.intents.len().max(self.decisions.len()) >= TRANSACTION_COUNT_MAX {
            format!("it has {TRANSACTION_COUNT_MAX} unfinished cross-group commits")
        } else {
            return Ok(());
        };
        Err(Error::GroupNotReady { group: self.group, reason })
    }

    /// Records the result too, so that a delayed `Prepare` cannot create the intent again.
    pub(super) fn apply_resolve(
        &mut self,
        id: CommitId,
        coordinator: GroupId,
        decision: Option<Epoch>,
        freed: &mut FreedStripes,
    ) {
        let Some(&intent) = self.intents.get(&id).filter(|intent| intent.coordinator == coordinator) else { return };
        self.intents.remove(&id);
        self.pending_write_fences.remove(&id);
        let stripes = match decision {
            Some(epoch) => {
                // The coordinator has closed the same epochs, because all parts have equally many writes.
                let write_count = self.index.get_intent(id).map_or(1, IndexUpdate::get_write_count);
                self.close_epoch(epoch.add_ticks(write_count - 1));
                self.index.commit_intent(id, epoch)
            }
            None => {
                self.last_abort_epoch = Some(self.last_epoch);
                self.index.abort_intent(id)
            }
        };
        freed.add_stripes(intent.container, stripes);
        self.outcomes.record_outcome(id, intent.completed_below, decision.ok_or(Error::Aborted), self.position);
    }

    /// Also records an id that is already refused as completed, because that keeps the client's record, and with it
    /// the refusal, until the fence has passed this id.
    pub(super) fn apply_abort(&mut self, id: CommitId, error: Error) -> Outcome {
        if let Some(decision) = self.decisions.get(&id) {
            return Outcome::Epoch(Ok(decision.epoch));
        }
        let result = self.outcomes.get_outcome(id).unwrap_or(Err(error));
        self.outcomes.record_outcome(id, 0, result.clone(), self.position);
        Outcome::Epoch(result)
    }
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{CommitPart, Generation, ObjectId, ServerId, ServerInstance};

    use super::*;
    use crate::entry::{CommitHeader, Entry};

    fn build_part(sequence: u32, mutation: Mutation) -> LoggedPart {
        let id = CommitId { generation: Generation(1), client: 1, sequence };
        let part = CommitPart { group: GroupId(0), stripes: Vec::new(), writes: vec![vec![mutation]] };
        LoggedPart {
            header: CommitHeader { id, completed_below: 0, minimum_epoch: Epoch::ZERO, fence_token: None },
            update: IndexUpdate::new(ContainerId(1), part).unwrap(),
            are_receipts_valid: true,
        }
    }

    #[test]
    fn a_format_4_log_keeps_a_write_beside_the_intent_to_destroy_its_array() {
        let (object, options) = (
            ObjectId(1),
            HostOptions::new(ServerInstance { server: ServerId(0), incarnation: Default::default() }, 0, 1),
        );
        let mut state = GroupState::new(GroupId(0));
        let mut apply_entry = |entry| state.apply_entry(entry, &options, &mut FreedStripes::default());
        apply_entry(Entry::LegacyPrepare {
            part: build_part(1, Mutation::DestroyObject(object)),
            coordinator: GroupId(1),
        });
        let part = build_part(2, Mutation::WriteExtents { object, validated_epoch: Epoch::ZERO, extents: Vec::new() });
        assert!(matches!(
            apply_entry(Entry::Commit { part: part.clone(), participants: Vec::new() }),
            Outcome::Blocked(_)
        ));
        assert!(matches!(apply_entry(Entry::LegacyCommit { part, participants: Vec::new() }), Outcome::Epoch(Ok(_))));
    }
}
