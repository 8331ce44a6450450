//! The public interface: all containers of one group, and the intents that are pending on them.

use std::collections::{BTreeMap, BTreeSet};

use epochstore_protocol::{
    CommitId, ContainerId, ContainerUsage, Epoch, FragmentId, Mutation, Query, QueryResult, Redundancy, Result,
    Retention, ServerId, StripeId, StripeLocation, ValueKey,
};

use crate::container::Container;
use crate::holder_lists::HolderList;
use crate::intent::{Intent, QueryScope, UpdatePriority};
use crate::piece::LAST_EPOCH;
use crate::records::{
    ArchiveCursor, ArchiveStep, HolderChange, RetentionStep, RewritePlan, StripeCursor, StripePage, Swap,
};
use crate::update::IndexUpdate;

/// The version index of one group: a deterministic function of the calls that take `&mut self`.
///
/// Those calls cannot fail. Each returns the stripes that it made unreferenced for good, whose fragments the caller
/// deletes.
#[derive(Clone, Debug, Default)]
pub struct GroupIndex {
    pub(crate) containers: BTreeMap<ContainerId, Container>,
    pub(crate) intents: BTreeMap<CommitId, Intent>,
    /// The intents for which [`Intent::is_guard`] holds. There is rarely one, so most commits examine no intent.
    pub(crate) guard_intents: BTreeSet<CommitId>,
    /// The sum of the estimates of `containers` and `intents`.
    pub(crate) memory_bytes: usize,
    /// The part of `memory_bytes` that the payloads of inline stripes take.
    pub(crate) inline_bytes: usize,
    /// The containers for which [`Container::has_many_deletions`] holds. A sum over all would slow each commit.
    pub(crate) deleting_containers: BTreeSet<ContainerId>,
    /// The sum of the entry counts of `containers`.
    pub(crate) entry_count: u64,
    /// Affects no result, and is not in an image.
    pub(crate) write_count: u64,
    /// Not in an image.
    pub(crate) is_legacy_replay: bool,
}

/// Commits and intents.
impl GroupIndex {
    /// Sets whether the following updates were logged up to format 4, which stored a tombstone for every punched key.
    /// Without them the logged retention steps would advance further, and could make an acknowledged write's handle stale.
    pub fn set_legacy_replay(&mut self, is_legacy_replay: bool) {
        self.is_legacy_replay = is_legacy_replay;
    }

    /// Checks `update` against the current state. Call it in log order, directly before applying or holding `update`.
    ///
    /// Fails with `Fenced`, `ConditionFailed`, `NotFound` (a destroyed object), `StaleHandle`, `EpochReclaimed` (a
    /// rollback) or `InvalidArgument`.
    pub fn check_update(&self, update: &IndexUpdate, fence_token: Option<u64>) -> Result<()> {
        self.read_container(update.container, |container| {
            container.check_new_stripes(update)?;
            container.check_mutations(update, fence_token)
        })
    }

    /// Returns the intents whose outcome `update` depends on: those that may change a key that it requires, or require
    /// a key that it changes; those that may commit at or below an epoch that it restores; and those that a rollback
    /// must be applied in epoch order with. If `update` is held, the result can include its own id.
    pub fn find_blocking_intents(&self, update: &IndexUpdate) -> Vec<CommitId> {
        let mut ids: Vec<_> =
            self.guard_intents.iter().filter(|id| self.intents[id].update.blocks_update(update)).copied().collect();
        for mutation in update.iter_mutations() {
            let (scope, epoch) = match mutation {
                Mutation::Require { key, .. } => (QueryScope::Keys([key].into()), Epoch::MAX),
                Mutation::LegacyRollback { epoch, .. } => (QueryScope::Container, *epoch),
                Mutation::Rollback { object, epoch } => {
                    let intents = self.intents.iter().filter(|(_, intent)| intent.update.container == update.container);
                    ids.extend(intents.filter(|(_, intent)| intent.update.destroys_object(*object)).map(|(id, _)| *id));
                    (QueryScope::Container, *epoch)
                }
                _ => continue,
            };
            ids.extend(self.find_intents(update.container, &scope, epoch));
        }
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Returns the intents that destroy or restore an array to which `update` writes, and those with the opposite roles.
    pub fn find_array_conflicts(&self, update: &IndexUpdate) -> Vec<CommitId> {
        let guards = self.guard_intents.iter().filter(|id| self.intents[id].update.guards_written_array(update));
        let mut ids: Vec<_> = guards.copied().collect();
        if update.get_priority() > UpdatePriority::Ordinary {
            let writes = self.intents.iter().filter(|(_, intent)| update.guards_written_array(&intent.update));
            ids.extend(writes.map(|(id, _)| *id));
        }
        ids
    }

    /// Returns the lowest `validated_epoch` that is not stale.
    pub fn get_handle_epoch_min(&self, container: ContainerId) -> Epoch {
        self.read_container(container, |container| container.dropped_tombstone_epoch)
    }

    /// Makes the array handles stale that were validated below `epoch`.
    pub fn invalidate_handles(&mut self, container: ContainerId, epoch: Epoch) {
        self.modify_container(container, |container| {
            container.dropped_tombstone_epoch = container.dropped_tombstone_epoch.max(epoch);
        });
    }

    /// Applies write `i` of `update` at `epoch` plus `i` ticks. `epoch` must be above every applied horizon.
    pub fn apply_update(&mut self, update: &IndexUpdate, epoch: Epoch) -> Vec<StripeLocation> {
        self.write_count += u64::from(update.get_write_count());
        let needs_all_tombstones = self.needs_all_tombstones(update);
        let has_intents = self.has_intents_beside_rollback(update);
        self.modify_container(update.container, |container| {
            let slots = container.hold_stripes(update);
            container.apply_writes(update, &slots, epoch, needs_all_tombstones, has_intents);
            container.release_stripes(&slots)
        })
    }

    /// Stores `update` as a pending intent that will commit at or above `proposal`, or abort. A repeat has no effect.
    ///
    /// Until then its stripes are referenced and can be relocated, the container's horizon stays below `proposal`, and
    /// the epochs that it restores stay readable.
    pub fn hold_intent(&mut self, id: CommitId, proposal: Epoch, update: IndexUpdate) {
        if self.intents.contains_key(&id) {
            return;
        }
        let slots = self.modify_container(update.container, |container| container.hold_stripes(&update));
        let intent = Intent { proposal, update, slots };
        self.memory_bytes += intent.estimate_memory_bytes();
        self.guard_intents.extend(intent.is_guard().then_some(id));
        self.intents.insert(id, intent);
    }

    /// Applies the intent `id` at `epoch`, which may be below epochs that are already applied. Ignores an unknown id.
    pub fn commit_intent(&mut self, id: CommitId, epoch: Epoch) -> Vec<StripeLocation> {
        self.resolve_intent(id, Some(epoch))
    }

    /// Discards the intent `id`. Ignores an unknown id.
    pub fn abort_intent(&mut self, id: CommitId) -> Vec<StripeLocation> {
        self.resolve_intent(id, None)
    }

    /// Returns the update of the pending intent `id`.
    pub fn get_intent(&self, id: CommitId) -> Option<&IndexUpdate> {
        self.intents.get(&id).map(|intent| &intent.update)
    }

    /// Removes a container with its intents.
    pub fn delete_container(&mut self, container: ContainerId) {
        for (_, intent) in self.intents.extract_if(.., |_, intent| intent.update.container == container) {
            self.memory_bytes -= intent.estimate_memory_bytes();
        }
        self.guard_intents.retain(|id| self.intents.contains_key(id));
        self.deleting_containers.remove(&container);
        let Some(container) = self.containers.remove(&container) else { return };
        self.memory_bytes -= container.estimate_memory_bytes();
        self.inline_bytes -= container.stripes.inline.get_memory_bytes();
        self.entry_count -= container.count_entries();
    }
}

/// Reads.
impl GroupIndex {
    /// Returns the intents with a proposal at or below `epoch` that may change the result of `query`. The test is
    /// conservative: it compares the bounding box of the query's regions in each chunk.
    pub fn find_overlapping_intents(&self, container: ContainerId, query: &Query, epoch: Epoch) -> Vec<CommitId> {
        if self.intents.is_empty() {
            return Vec::new();
        }
        self.find_intents(container, &QueryScope::new(query), epoch).collect()
    }

    /// Answers `query`, which may come from an untrusted peer, at `epoch`. An unknown container is empty.
    pub fn run_query(&self, container: ContainerId, query: &Query, epoch: Epoch) -> Result<QueryResult> {
        self.read_container(container, |container| container.run_query(query, epoch))
    }

    /// Returns an estimate of the index's heap usage, in constant time. Replicas agree on it.
    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Returns the part of [`Self::get_memory_bytes`] that the applied writes of `container` take.
    pub fn get_container_memory_bytes(&self, container: ContainerId) -> usize {
        self.containers.get(&container).map_or(0, |state| state.estimate_memory_bytes())
    }

    /// Returns the part of [`Self::get_memory_bytes`] that records the end of the selected containers' values and extents.
    /// It omits those with only a few.
    pub fn sum_deletion_bytes(&self, is_selected: impl Fn(ContainerId) -> bool) -> usize {
        let selected = self.deleting_containers.iter().filter(|&&container| is_selected(container));
        selected.filter_map(|container| self.containers.get(container)).map(Container::estimate_deletion_bytes).sum()
    }

    /// Returns the part of [`Self::get_memory_bytes`] that the payloads of inline stripes take.
    pub fn get_inline_bytes(&self) -> usize {
        self.inline_bytes
    }

    /// Returns the count of writes that [`Self::apply_update`] has applied since the index was created or decoded.
    pub fn get_write_count(&self) -> u64 {
        self.write_count
    }

    /// Returns whether splitting the extents that `update` overlaps would take more than `bytes_max` of memory.
    pub fn exceeds_split_memory(&self, update: &IndexUpdate, bytes_max: usize) -> bool {
        self.read_container(update.container, |container| container.exceeds_split_memory(update, bytes_max))
    }

    /// Returns the memory of the copies that the rollbacks in `update` make.
    pub fn estimate_rollback_bytes(&self, update: &IndexUpdate) -> usize {
        self.read_container(update.container, |container| container.estimate_rollback_bytes(update))
    }

    /// Returns the memory that the puts and the punches of regions in `update` add beyond the history window.
    /// `last_pin` is the container's highest pinned epoch.
    pub fn estimate_retained_growth(&self, update: &IndexUpdate, last_pin: Option<Epoch>) -> usize {
        self.read_container(update.container, |container| container.estimate_retained_growth(update, last_pin))
    }

    /// Returns the count of the punches in `update` whose key, dkey or object has nothing to remove.
    pub fn count_empty_punches(&self, update: &IndexUpdate) -> usize {
        self.read_container(update.container, |container| {
            update.iter_mutations().filter(|mutation| container.is_empty_punch(mutation)).count()
        })
    }

    /// Returns the memory of the punches of dkeys and objects that the container's horizon has yet to pass.
    pub fn get_punch_memory_bytes(&self, container: ContainerId) -> usize {
        self.read_container(container, |container| container.punch_memory_bytes)
    }

    /// Returns the stripes that the container's intents hold.
    pub fn iter_intent_stripes(&self, container: ContainerId) -> impl Iterator<Item = &StripeLocation> {
        let intents = self.intents.values().filter(move |intent| intent.update.container == container);
        intents.flat_map(|intent| &intent.update.stripes)
    }

    /// Returns whether `key` has a value in the latest state.
    pub fn has_value(&self, container: ContainerId, key: &ValueKey) -> bool {
        self.read_container(container, |container| container.values.find_visible(key, LAST_EPOCH).is_some())
    }

    /// Returns the containers that have state here, in ascending order.
    pub fn list_containers(&self) -> Vec<ContainerId> {
        self.containers.keys().copied().collect()
    }

    /// Returns whether [`Self::list_containers`] has `container`.
    pub fn has_container(&self, container: ContainerId) -> bool {
        self.containers.contains_key(&container)
    }

    /// Returns the count of the entries that are not archived.
    pub fn count_entries(&self) -> u64 {
        self.entry_count
    }

    /// Returns a container's counters. `retention` is the catalog's record, if known: a pin that it no longer has is
    /// pending work even before a step has applied it.
    pub fn get_usage(&self, container: ContainerId, retention: Option<&Retention>) -> ContainerUsage {
        self.read_container(container, |state| state.get_usage(container, retention))
    }

    /// Returns the bytes of fragments that `container` needs at full width for its latest state and the ascending `pins`.
    /// The work is bounded, and old versions beyond that bound count as retained.
    pub fn estimate_retained_bytes(&self, container: ContainerId, pins: &[Epoch]) -> u64 {
        self.read_container(container, |state| state.estimate_retained_bytes(container, pins))
    }
}

/// Aggregation.
impl GroupIndex {
    /// Returns whether retention has yet to examine the versions of a removed pin, or any whose end satisfies `is_due`.
    pub fn has_pending_expiries(
        &self,
        container: ContainerId,
        retention: &Retention,
        is_due: impl Fn(Epoch) -> bool,
    ) -> bool {
        self.containers.get(&container).is_some_and(|state| state.has_pending_expiries(retention, is_due))
    }

    /// Returns the step to log next, or `None` if `retention` leaves nothing to do. It is cheap. Call it when the
    /// catalog or the members change, and after applying a step, a swap or the outcome of an intent.
    pub fn plan_retention(
        &self,
        container: ContainerId,
        retention: &Retention,
        redundancy: Redundancy,
    ) -> Option<RetentionStep> {
        let state = self.containers.get(&container)?;
        let mut retention = retention.clone();
        // If an object is destroyed after an intent's check, its tombstone must last until it has discarded the intent's
        // extents. The proposals cover a destruction that is resolved before this step is applied. The limit is part of
        // the step, so that existing logs replay as before.
        for intent in self.intents.values().filter(|intent| intent.update.container == container) {
            let tombstone_epochs = intent.update.iter_mutations().filter_map(|mutation| {
                let Mutation::WriteExtents { object, .. } = mutation else { return None };
                state.destroyed_objects.get(object).copied()
            });
            let first_needed_epoch = tombstone_epochs.fold(intent.proposal, Epoch::min);
            retention.horizon = retention.horizon.min(Epoch(first_needed_epoch.0.saturating_sub(1)));
        }
        let has_work = state.has_retention_work(&self.restrict_retention(container, &retention), redundancy);
        has_work.then_some(RetentionStep { container, retention, redundancy })
    }

    /// Applies a step, in a few milliseconds. A step with an older retention only continues the outstanding work.
    pub fn apply_retention(&mut self, step: &RetentionStep) -> Vec<StripeLocation> {
        let retention = self.restrict_retention(step.container, &step.retention);
        if !self.containers.contains_key(&step.container) {
            return Vec::new();
        }
        self.modify_container(step.container, |state| state.apply_retention(retention, step.redundancy))
    }

    /// Continues the search at `cursor` for a bounded time, and returns the step to log next, if it found one.
    pub fn plan_archiving(&self, container: ContainerId, cursor: &mut ArchiveCursor) -> Option<ArchiveStep> {
        self.read_container(container, |state| state.plan_archiving(container, cursor))
    }

    /// Applies a step, however old it is. It changes no read's result, and frees no stripe.
    pub fn apply_archiving(&mut self, step: &ArchiveStep) {
        if self.containers.contains_key(&step.container) {
            self.modify_container(step.container, |state| state.apply_archiving(step));
        }
    }

    /// Returns the part of [`Self::get_memory_bytes`] that images share instead of encoding it.
    pub fn sum_archive_bytes(&self) -> usize {
        self.containers.values().map(|container| container.archive.totals.memory_bytes as usize).sum()
    }

    /// Returns whether [`Self::plan_rewrite`] would return a plan. It is cheap.
    pub fn has_rewrite_work(&self, container: ContainerId) -> bool {
        self.containers.get(&container).is_some_and(Container::has_rewrite_work)
    }

    /// Plans the next rewrite of wasteful stripes or small adjacent extents. Apply its swap before planning again.
    ///
    /// Fails with `Corrupt` if a descriptor does not match its checksum.
    pub fn plan_rewrite(&self, container: ContainerId) -> Result<Option<RewritePlan>> {
        self.read_container(container, |state| state.plan_rewrite(container))
    }

    /// Plans to move as much of `stripe` as fits in a stripe with `data_count_max` data fragments. Repeat it after each
    /// swap until it returns `None`: then the stripe is freed, or a pending intent holds it.
    pub fn plan_stripe_rewrite(
        &self,
        container: ContainerId,
        stripe: StripeId,
        data_count_max: u8,
    ) -> Result<Option<RewritePlan>> {
        self.read_container(container, |state| state.plan_stripe_rewrite(container, stripe, data_count_max))
    }

    /// Applies a swap, however old its plan is. A repeat has no effect. If nothing references the new stripe, it is
    /// among the freed ones.
    pub fn apply_swap(&mut self, swap: &Swap) -> Vec<StripeLocation> {
        if !self.containers.contains_key(&swap.container) {
            return swap.stripe.iter().cloned().collect();
        }
        self.modify_container(swap.container, |container| container.apply_swap(swap))
    }
}

/// Stripes and their holders. Stripes of pending intents are included, and inline stripes are not.
impl GroupIndex {
    /// Returns where a stripe's fragments are.
    pub fn get_stripe(&self, container: ContainerId, stripe: StripeId) -> Option<StripeLocation> {
        self.containers.get(&container)?.find_location(stripe)
    }

    /// Returns whether the index records `holder` as the holder of `fragment`.
    pub fn is_copy_referenced(&self, container: ContainerId, fragment: FragmentId, holder: ServerId) -> bool {
        let holders = self.containers.get(&container).and_then(|container| container.find_holders(fragment.stripe));
        holders.and_then(|holders| holders.get(usize::from(fragment.index))) == Some(&holder)
    }

    /// Returns the holder lists, each with its container. There are few, however many stripes. A list
    /// appears twice if only some of its stripes are archived.
    pub fn iter_holder_lists(&self) -> impl Iterator<Item = (ContainerId, &HolderList)> {
        self.containers.iter().flat_map(|(&id, container)| {
            let lists = container.stripes.holder_lists.iter_lists().chain(container.archive.holder_lists.iter_lists());
            lists.map(move |(_, list)| (id, list))
        })
    }

    /// Returns up to `limit` stripes whose holder list satisfies `is_selected`, which is called once per list.
    pub fn list_stripes(
        &self,
        container: ContainerId,
        cursor: StripeCursor,
        limit: usize,
        is_selected: impl FnMut(&HolderList) -> bool,
    ) -> StripePage {
        self.read_container(container, |container| container.list_stripes(cursor, limit, is_selected))
    }

    /// Replaces a fragment's holder, unless the stripe is gone, the holder is not `old_holder`, or `new_holder` holds
    /// another fragment of the stripe. Returns whether `new_holder` holds the fragment now, so a repeat returns `true`.
    pub fn apply_relocation(&mut self, relocation: &HolderChange) -> bool {
        self.containers.get_mut(&relocation.container).is_some_and(|container| {
            container.archive.relocate(relocation).unwrap_or_else(|| container.stripes.relocate(relocation))
        })
    }
}

impl GroupIndex {
    fn read_container<T>(&self, container: ContainerId, read: impl FnOnce(&Container) -> T) -> T {
        match self.containers.get(&container) {
            Some(container) => read(container),
            None => read(&Container::default()),
        }
    }

    /// Creates `container` if it is absent, and keeps `memory_bytes` in step with the change.
    fn modify_container<T>(&mut self, container: ContainerId, modify: impl FnOnce(&mut Container) -> T) -> T {
        let (id, entry) = (container, self.containers.entry(container));
        let container = entry.and_modify(|existing| self.memory_bytes -= existing.estimate_memory_bytes()).or_default();
        self.inline_bytes -= container.stripes.inline.get_memory_bytes();
        self.entry_count -= container.count_entries();
        let had_many_deletions = container.has_many_deletions();
        let result = modify(container);
        if had_many_deletions && !container.has_many_deletions() {
            self.deleting_containers.remove(&id);
        } else if !had_many_deletions && container.has_many_deletions() {
            self.deleting_containers.insert(id);
        }
        self.entry_count += container.count_entries();
        self.inline_bytes += container.stripes.inline.get_memory_bytes();
        self.memory_bytes += container.estimate_memory_bytes();
        result
    }

    fn find_intents(&self, container: ContainerId, scope: &QueryScope, epoch: Epoch) -> impl Iterator<Item = CommitId> {
        self.intents.iter().filter_map(move |(id, intent)| {
            let is_relevant = intent.update.container == container && intent.proposal <= epoch;
            (is_relevant && intent.update.iter_mutations().any(|mutation| scope.overlaps(mutation))).then_some(*id)
        })
    }

    fn needs_all_tombstones(&self, update: &IndexUpdate) -> bool {
        self.is_legacy_replay || self.has_pending_puts(update)
    }

    /// Returns whether an intent may yet give a value to a key that `update` punches, at an epoch below the punch's.
    fn has_pending_puts(&self, update: &IndexUpdate) -> bool {
        let objects = BTreeSet::from_iter(update.iter_mutations().filter_map(|mutation| match mutation {
            Mutation::PunchValue(key) => Some(key.object),
            _ => None,
        }));
        let intents = self.intents.values().filter(|intent| intent.update.container == update.container);
        !objects.is_empty()
            && intents.flat_map(|intent| intent.update.iter_mutations()).any(|mutation| match mutation {
                Mutation::PutValue { key, .. } => objects.contains(&key.object),
                _ => matches!(mutation, Mutation::Rollback { .. } | Mutation::LegacyRollback { .. }),
            })
    }

    /// Returns whether `update` has a rollback, below whose epoch an intent may yet be applied.
    fn has_intents_beside_rollback(&self, update: &IndexUpdate) -> bool {
        update.iter_rollback_epochs().next().is_some()
            && self.intents.values().any(|intent| intent.update.container == update.container)
    }

    fn resolve_intent(&mut self, id: CommitId, epoch: Option<Epoch>) -> Vec<StripeLocation> {
        let Some(intent) = self.intents.remove(&id) else { return Vec::new() };
        self.guard_intents.remove(&id);
        let needs_all_tombstones = self.needs_all_tombstones(&intent.update);
        let has_intents = self.has_intents_beside_rollback(&intent.update);
        self.memory_bytes -= intent.estimate_memory_bytes();
        self.modify_container(intent.update.container, |container| {
            if let Some(epoch) = epoch {
                container.apply_writes(&intent.update, &intent.slots, epoch, needs_all_tombstones, has_intents);
            }
            container.release_stripes(&intent.slots)
        })
    }

    /// Returns `retention` with the horizon and the extra pins that the container's pending intents need.
    fn restrict_retention(&self, container: ContainerId, retention: &Retention) -> Retention {
        let mut restricted = retention.clone();
        for intent in self.intents.values().filter(|intent| intent.update.container == container) {
            restricted.horizon = restricted.horizon.min(Epoch(intent.proposal.0.saturating_sub(1)));
            restricted.pins.extend(intent.update.iter_rollback_epochs());
        }
        restricted.pins.sort_unstable();
        restricted.pins.dedup();
        restricted
    }
}
