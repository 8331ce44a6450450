//! Refuses the commits that would grow the group's state while one of its replicas has exhausted a resource.
//!
//! The decision precedes the log, and a backup stores whatever its leader sends, so replicas stay equal. A refusal is
//! not recorded: a retry of the same commit succeeds once the resource is available.

use std::collections::{BTreeMap, BTreeSet};

use epochstore_index::{GroupIndex, IndexUpdate};
use epochstore_protocol::{
    CommitId, CommitPart, ContainerId, Error, Mutation, Resource, Result, UsageLevel, ValueData, sum_stored_bytes,
};

use super::Leader;
use crate::context::Context;

/// Upper bound of the key and value bytes of a commit that counts as a small record.
const RECORD_BYTES_MAX: usize = 512;
/// What a value counts towards [`RECORD_BYTES_MAX`] besides its key and its bytes.
const VALUE_OVERHEAD_BYTES: usize = 64;
/// The count of small commits of each [`Growth`] that a container can make beyond the level that refuses them.
const ALLOWANCE_COMMIT_COUNT: usize = 32;
/// The index memory of the most values that a small commit can have.
const SMALL_GROWTH_BYTES_MAX: u64 = 4 << 10;
/// The memory that an entry takes once it is applied, per byte of its encoding.
const LOG_EXPANSION_FACTOR: usize = 4;
/// A server's commits in flight may take one part in this many of its unused memory. Its backups, whose usage is
/// similar, receive the commits of other leaders at the same time.
const PENDING_MEMORY_DIVISOR: u64 = 4;
/// A commit with more punches that remove nothing counts as [`Growth::Data`]. Deleting arrays needs a few in most groups.
const EMPTY_PUNCH_COUNT_MAX: usize = 1024;
/// A removal that needs more memory than this waits for other commits in flight, and with the reserve used, so does one
/// whose container has more than this in punches that aggregation has yet to drop.
const REMOVAL_BYTES_MAX: usize = 1 << 20;
/// A bulk removal punches at least this many more keys than it puts.
const BULK_PUNCH_COUNT_MIN: isize = 64;
/// Upper bound of what a bulk removal may add to one group, counted as for [`RECORD_BYTES_MAX`].
const DOCUMENT_BYTES_MAX: usize = 8 << 10;

/// How a commit can grow the state, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Growth {
    /// Adds only tombstones, which aggregation drops.
    Removal,
    /// Can free data, but also splits or copies extents.
    Restructuring,
    /// Replaces small values, such as the status of an attempt.
    RecordUpdate,
    /// Adds small values.
    NewRecord,
    /// Adds the small values that record a bulk removal in progress. Other writers cannot use up its allowance.
    RemovalRecord,
    /// Stores a larger value with a bulk removal, such as the new shape of a Zarr array.
    RemovalDocument,
    Data,
}

/// The allowances that were used since a resource was exhausted. Bounded by the catalog's container count.
#[derive(Default)]
pub(super) struct Allowances(BTreeMap<(ContainerId, Growth), BTreeSet<CommitId>>);

impl Allowances {
    /// The retries of a commit that another group has refused count once.
    fn try_consume(&mut self, id: CommitId, container: ContainerId, growth: Growth) -> bool {
        let commits = self.0.entry((container, growth)).or_default();
        commits.contains(&id) || commits.len() < ALLOWANCE_COMMIT_COUNT && commits.insert(id)
    }

    fn reset_container(&mut self, container: ContainerId) {
        self.0.extract_if((container, Growth::Removal)..=(container, Growth::Data), |_, _| true).for_each(drop);
    }
}

impl Leader {
    /// Fails with `NoSpace` if a replica lacks a resource for `update`, or its container lacks quota.
    pub(super) fn admit_update(
        &mut self,
        id: CommitId,
        update: &IndexUpdate,
        is_bulk_removal: bool,
        context: &mut Context,
    ) -> Result<()> {
        let state = &self.replica.state;
        // The retry of a logged commit adds nothing, and must get its first result.
        if state.get_outcome(id, &context.options).is_some() || state.intents.contains_key(&id) {
            return Ok(());
        }
        self.check_usage_levels(id, update, is_bulk_removal, context)?;
        let rollback_bytes = self.check_rollback_memory(update, context)?;
        self.check_shares(id, update, is_bulk_removal, rollback_bytes, context)?;
        self.check_memory_growth(update, is_bulk_removal, context)?;
        // Deletions and values without a stripe add no bytes, so no quota refuses them.
        let inline_bytes: usize = update.iter_inline_stripes().map(|stripe| stripe.payload.len()).sum();
        let byte_count = sum_stored_bytes(update.get_stripes().iter().map(|stripe| stripe.shape)) + inline_bytes as u64;
        self.charge_quota(id, update.get_container(), byte_count, context)
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        self.replica.state.estimate_memory_bytes()
    }

    pub fn get_index(&self) -> &GroupIndex {
        &self.replica.state.index
    }

    pub fn get_inline_bytes(&self) -> usize {
        self.replica.state.index.get_inline_bytes()
    }

    /// Returns the memory that the entries in flight will take once they are applied.
    pub fn estimate_pending_bytes(&self) -> u64 {
        (self.log.get_unapplied_bytes() * LOG_EXPANSION_FACTOR).max(self.log.get_update_memory_bytes()) as u64
    }

    /// Returns the memory of the copies that the rollbacks in `update` make, unless that exceeds the group's part.
    fn check_rollback_memory(&self, update: &IndexUpdate, context: &Context) -> Result<u64> {
        if update.iter_rollback_epochs().next().is_none() {
            return Ok(0);
        }
        let byte_count = self.replica.state.index.estimate_rollback_bytes(update) as u64;
        let (_, bytes_max) = self.compute_growth_limits(update.get_container(), context);
        if byte_count <= bytes_max {
            return Ok(byte_count);
        }
        Err(Error::NoSpace(format!(
            "the rollback needs {byte_count} bytes of index memory in group {}, and server {} has {bytes_max} for it",
            self.group, context.options.instance.server
        )))
    }

    /// While a resource is scarce on a replica, refuses what grows the index of a container that exceeds its share.
    fn check_shares(
        &mut self,
        id: CommitId,
        update: &IndexUpdate,
        is_bulk_removal: bool,
        rollback_bytes: u64,
        context: &mut Context,
    ) -> Result<()> {
        let (container, index) = (update.get_container(), &self.replica.state.index);
        if !context.has_share(container) {
            return Ok(());
        }
        let used_bytes = index.get_container_memory_bytes(container) as u64;
        let exceeded = self.list_shares(context).into_iter().filter(|share| used_bytes > share.data_bytes);
        let Some(share) = exceeded.min_by_key(|share| share.update_bytes) else {
            self.share_allowances.reset_container(container);
            return Ok(());
        };
        let record = context.catalog.containers.get(&container);
        let is_admitted = match classify_update(update, is_bulk_removal, index) {
            Growth::Removal => true,
            growth @ (Growth::Restructuring | Growth::RecordUpdate) => {
                let last_pin = record.and_then(|record| record.retention.pins.last().copied());
                let growth_bytes = rollback_bytes + index.estimate_retained_growth(update, last_pin) as u64;
                growth_bytes == 0
                    || used_bytes + growth_bytes <= share.update_bytes
                    || growth_bytes <= self.compute_growth_limits(container, context).1.max(SMALL_GROWTH_BYTES_MAX)
                        && self.share_allowances.try_consume(id, container, growth)
            }
            growth @ (Growth::NewRecord | Growth::RemovalRecord | Growth::RemovalDocument) => {
                self.share_allowances.try_consume(id, container, growth)
            }
            Growth::Data => false,
        };
        if is_admitted {
            return Ok(());
        }
        let error = Error::NoSpace(format!(
            "container {:?} has an index of {used_bytes} bytes in group {}, and with a quota it may have {} while {} is scarce",
            record.map_or("", |record| &record.name),
            self.group,
            share.data_bytes,
            share.resource
        ));
        self.log.refresh_usage_levels(context);
        Err(error)
    }

    fn check_memory_growth(&self, update: &IndexUpdate, is_bulk_removal: bool, context: &Context) -> Result<()> {
        let (state, memory, own_server) =
            (&self.replica.state, &context.options.memory, context.options.instance.server);
        if update.iter_inline_stripes().next().is_some() && !memory.has_inline_capacity() {
            return Err(Error::NoSpace(format!("server {own_server} has reached its bound of inline stripes")));
        }
        let (split_bytes_max, _) = self.compute_growth_limits(update.get_container(), context);
        if state.index.exceeds_split_memory(update, split_bytes_max.try_into().unwrap_or(usize::MAX)) {
            return Err(Error::NoSpace(format!(
                "server {own_server} lacks the index memory to split the extents that the write overlaps in group {}",
                self.group
            )));
        }
        let (update_bytes, bytes_max) =
            (update.estimate_memory_bytes() as u64, memory.get_unused_bytes() / PENDING_MEMORY_DIVISOR);
        if update_bytes + memory.get_pending_bytes() <= bytes_max {
            return Ok(());
        }
        match classify_update(update, is_bulk_removal, &state.index) {
            Growth::Removal | Growth::RemovalRecord | Growth::RemovalDocument => {
                return self.check_removal(update, context);
            }
            Growth::RecordUpdate | Growth::NewRecord => return Ok(()),
            Growth::Restructuring | Growth::Data => {}
        }
        let reason = format!(
            "the write needs {update_bytes} bytes of index memory, and server {own_server} admits {bytes_max} at once"
        );
        Err(if update_bytes > bytes_max {
            Error::NoSpace(reason)
        } else {
            Error::GroupNotReady { group: self.group, reason }
        })
    }

    /// Delays a removal that exceeds the memory for commits in flight. It is never refused, because it frees memory.
    fn check_removal(&self, update: &IndexUpdate, context: &Context) -> Result<()> {
        let memory = &context.options.memory;
        let punch_bytes = self.replica.state.index.get_punch_memory_bytes(update.get_container());
        let awaited =
            if memory.get_pending_bytes().min(update.estimate_memory_bytes() as u64) > REMOVAL_BYTES_MAX as u64 {
                "the commits in flight"
            } else if memory.get_unused_bytes() == 0 && punch_bytes > REMOVAL_BYTES_MAX {
                "the aggregation of earlier deletions"
            } else {
                return Ok(());
            };
        Err(Error::GroupNotReady {
            group: self.group,
            reason: format!("index memory is short, so the deletion waits for {awaited}"),
        })
    }

    fn check_usage_levels(
        &mut self,
        id: CommitId,
        update: &IndexUpdate,
        is_bulk_removal: bool,
        context: &mut Context,
    ) -> Result<()> {
        let (state, memory, own_server) =
            (&self.replica.state, &context.options.memory, context.options.instance.server);
        let mut own_levels = context.usage_levels;
        own_levels.set_level(Resource::IndexMemory, memory.get_level());
        let exhausted = (self.log.iter_usage_levels().chain([(own_server, own_levels)]))
            .filter_map(|(server, levels)| Some((levels.find_exhausted()?, server)));
        let Some(((level, resource), server)) = exhausted.max() else {
            self.allowances.0.clear();
            return Ok(());
        };
        let is_admitted = match classify_update(update, is_bulk_removal, &state.index) {
            Growth::Removal => true,
            Growth::Restructuring | Growth::RecordUpdate if level < UsageLevel::ReserveExhausted => true,
            growth @ (Growth::RecordUpdate | Growth::NewRecord | Growth::RemovalRecord | Growth::RemovalDocument) => {
                self.allowances.try_consume(id, update.get_container(), growth)
            }
            Growth::Restructuring | Growth::Data => false,
        };
        if is_admitted {
            return Ok(());
        }
        self.log.refresh_usage_levels(context);
        Err(Error::NoSpace(format!("server {server}, a replica of group {}, has exhausted its {resource}", self.group)))
    }
}

/// Returns whether a commit mostly punches keys. Its few puts may be in a group that has none of those keys.
pub(super) fn detect_bulk_removal<'a>(parts: impl Iterator<Item = &'a CommitPart>) -> bool {
    let punch_counts = parts.flat_map(|part| &part.writes).flatten().map(|mutation| match mutation {
        Mutation::PunchValue(_) | Mutation::PunchDkey { .. } => 1,
        Mutation::PutValue { .. } => -1,
        _ => 0,
    });
    punch_counts.sum::<isize>() >= BULK_PUNCH_COUNT_MIN
}

fn classify_update(update: &IndexUpdate, is_bulk_removal: bool, index: &GroupIndex) -> Growth {
    if index.count_empty_punches(update) > EMPTY_PUNCH_COUNT_MAX {
        return Growth::Data;
    }
    match classify_mutations(update, index) {
        Growth::NewRecord if is_bulk_removal => Growth::RemovalRecord,
        Growth::Data if is_bulk_removal && count_added_bytes(update) <= DOCUMENT_BYTES_MAX => Growth::RemovalDocument,
        growth => growth,
    }
}

fn count_added_bytes(update: &IndexUpdate) -> usize {
    let stripe_bytes = update.get_stripes().len() * VALUE_OVERHEAD_BYTES;
    update.iter_mutations().map(count_record_bytes).fold(stripe_bytes, usize::saturating_add)
}

/// Returns `usize::MAX` if the growth does not depend on the size of `mutation`.
fn count_record_bytes(mutation: &Mutation) -> usize {
    match mutation {
        Mutation::PutValue { key, value } => {
            let value_bytes = match &value.data {
                ValueData::Inline(bytes) => bytes.len(),
                ValueData::Striped(slices) => slices.len() * VALUE_OVERHEAD_BYTES,
            };
            VALUE_OVERHEAD_BYTES + key.dkey.len() + key.akey.len() + value_bytes
        }
        Mutation::AddInlineStripe(stripe) => VALUE_OVERHEAD_BYTES + stripe.payload.len(),
        Mutation::WriteExtents { extents, .. } => extents.len() * VALUE_OVERHEAD_BYTES,
        Mutation::PunchExtents { .. } | Mutation::Rollback { .. } | Mutation::LegacyRollback { .. } => usize::MAX,
        _ => 0,
    }
}

fn classify_mutations(update: &IndexUpdate, index: &GroupIndex) -> Growth {
    if !update.get_stripes().is_empty() {
        return Growth::Data;
    }
    let mut record_bytes = 0;
    let classify_mutation = |mutation: &Mutation| match mutation {
        Mutation::PutValue { key, .. } => {
            record_bytes += count_record_bytes(mutation);
            if record_bytes > RECORD_BYTES_MAX {
                Growth::Data
            } else if index.has_value(update.get_container(), key) {
                Growth::RecordUpdate
            } else {
                Growth::NewRecord
            }
        }
        Mutation::PunchExtents { .. } | Mutation::Rollback { .. } | Mutation::LegacyRollback { .. } => {
            Growth::Restructuring
        }
        Mutation::AddInlineStripe(_) => Growth::Data,
        // Without a stripe, `WriteExtents` has no extents and only checks an array handle.
        Mutation::WriteExtents { .. }
        | Mutation::PunchValue(_)
        | Mutation::PunchDkey { .. }
        | Mutation::PunchChunks { .. }
        | Mutation::PunchObject(_)
        | Mutation::DestroyObject(_)
        | Mutation::Require { .. }
        | Mutation::RaiseWriteFence(_) => Growth::Removal,
    };
    update.iter_mutations().map(classify_mutation).max().unwrap_or(Growth::Removal)
}
