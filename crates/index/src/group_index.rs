//! The public interface: all containers of one group, and the intents that are pending on them.

use epochstore_protocol::{
    CommitId, ContainerId, ContainerUsage, Epoch, FragmentId, Query, QueryResult, Result, Retention, ServerId,
    StripeId, StripeLocation,
};

use crate::{IndexUpdate, Relocation, RetentionStep, RewritePlan, StripeCursor, StripePage, Swap};

/// The version index of one group: a deterministic function of the calls that take `&mut self`.
///
/// Those calls cannot fail. Each returns the stripes that it made unreferenced for good, whose fragments the caller
/// deletes.
#[derive(Clone, Debug, Default)]
pub struct GroupIndex {}

/// Commits and intents.
impl GroupIndex {
    /// Checks `update` against the current state. Call it in log order, directly before applying or holding `update`.
    ///
    /// Fails with `Fenced`, `ConditionFailed`, `NotFound` (a destroyed object), `StaleHandle`, `EpochReclaimed` (a
    /// rollback) or `InvalidArgument`. It can be repeated for a held intent with [`Self::check_intent`].
    pub fn check_update(&self, update: &IndexUpdate, fence_token: Option<u64>) -> Result<()> {
        unimplemented!()
    }

    /// Repeats the checks for the held intent `id`, so that a coordinator can evaluate conditions at its decision.
    pub fn check_intent(&self, id: CommitId, fence_token: Option<u64>) -> Result<()> {
        unimplemented!()
    }

    /// Returns the intents whose outcome `update` depends on: those that may change a key that it requires, and those
    /// that may commit at or below an epoch that it restores. If `update` is held, the result can include its own id.
    pub fn find_blocking_intents(&self, update: &IndexUpdate) -> Vec<CommitId> {
        unimplemented!()
    }

    /// Applies write `i` of `update` at `epoch` plus `i` ticks. `epoch` must be above every applied horizon.
    pub fn apply_update(&mut self, update: &IndexUpdate, epoch: Epoch) -> Vec<StripeLocation> {
        unimplemented!()
    }

    /// Stores `update` as a pending intent that will commit at or above `proposal`, or abort. A repeat has no effect.
    ///
    /// Until then its stripes are referenced and can be relocated, the container's horizon stays below `proposal`, and
    /// the epochs that it restores stay readable.
    pub fn hold_intent(&mut self, id: CommitId, proposal: Epoch, update: IndexUpdate) {
        unimplemented!()
    }

    /// Applies the intent `id` at `epoch`, which may be below epochs that are already applied. Ignores an unknown id.
    pub fn commit_intent(&mut self, id: CommitId, epoch: Epoch) -> Vec<StripeLocation> {
        unimplemented!()
    }

    /// Discards the intent `id`. Ignores an unknown id.
    pub fn abort_intent(&mut self, id: CommitId) -> Vec<StripeLocation> {
        unimplemented!()
    }

    /// Returns the update of the pending intent `id`.
    pub fn get_intent(&self, id: CommitId) -> Option<&IndexUpdate> {
        unimplemented!()
    }

    /// Removes a container with its intents, and returns all its stripes.
    pub fn delete_container(&mut self, container: ContainerId) -> Vec<StripeLocation> {
        unimplemented!()
    }
}

/// Reads.
impl GroupIndex {
    /// Returns the intents with a proposal at or below `epoch` that may change the result of `query`. The test is
    /// conservative: it compares the bounding box of the query's regions in each chunk.
    pub fn find_overlapping_intents(&self, container: ContainerId, query: &Query, epoch: Epoch) -> Vec<CommitId> {
        unimplemented!()
    }

    /// Answers `query`, which may come from an untrusted peer, at `epoch`. An unknown container is empty.
    pub fn run_query(&self, container: ContainerId, query: &Query, epoch: Epoch) -> Result<QueryResult> {
        unimplemented!()
    }

    /// Returns the containers that have state here, in ascending order.
    pub fn list_containers(&self) -> Vec<ContainerId> {
        unimplemented!()
    }

    /// Returns a container's counters. `retention` is the catalog's record, if known: a pin that it no longer has is
    /// pending work even before a step has applied it.
    pub fn get_usage(&self, container: ContainerId, retention: Option<&Retention>) -> ContainerUsage {
        unimplemented!()
    }
}

/// Aggregation.
impl GroupIndex {
    /// Returns the step to log next, or `None` if `retention` leaves nothing to do. It is cheap. Call it when the
    /// catalog or the members change, and after applying a step, a swap or the outcome of an intent.
    pub fn plan_retention(
        &self,
        container: ContainerId,
        retention: &Retention,
        data_count_max: u8,
    ) -> Option<RetentionStep> {
        unimplemented!()
    }

    /// Applies a step, in a few milliseconds. A step with an older retention only continues the outstanding work.
    pub fn apply_retention(&mut self, step: &RetentionStep) -> Vec<StripeLocation> {
        unimplemented!()
    }

    /// Returns whether [`Self::plan_rewrite`] would return a plan. It is cheap.
    pub fn has_rewrite_work(&self, container: ContainerId) -> bool {
        unimplemented!()
    }

    /// Plans the next rewrite of wasteful stripes or small adjacent extents. Apply its swap before planning again.
    ///
    /// Fails with `Corrupt` if a descriptor does not match its checksum.
    pub fn plan_rewrite(&self, container: ContainerId) -> Result<Option<RewritePlan>> {
        unimplemented!()
    }

    /// Plans to move as much of `stripe` as fits in a stripe with `data_count_max` data fragments. Repeat it after each
    /// swap until it returns `None`: then the stripe is freed, or a pending intent holds it.
    pub fn plan_stripe_rewrite(
        &self,
        container: ContainerId,
        stripe: StripeId,
        data_count_max: u8,
    ) -> Result<Option<RewritePlan>> {
        unimplemented!()
    }

    /// Applies a swap, however old its plan is. A repeat has no effect. If nothing references the new stripe, it is
    /// among the freed ones.
    pub fn apply_swap(&mut self, swap: &Swap) -> Vec<StripeLocation> {
        unimplemented!()
    }
}

/// Stripes and their holders. Stripes of pending intents are included.
impl GroupIndex {
    /// Returns where a stripe's fragments are.
    pub fn get_stripe(&self, container: ContainerId, stripe: StripeId) -> Option<StripeLocation> {
        unimplemented!()
    }

    /// Returns whether the index records `holder` as the holder of `fragment`.
    pub fn is_copy_referenced(&self, container: ContainerId, fragment: FragmentId, holder: ServerId) -> bool {
        unimplemented!()
    }

    /// Returns each distinct holder list with its container and stripe count. There are few, however many stripes.
    pub fn iterate_holder_lists(&self) -> impl Iterator<Item = (ContainerId, &[ServerId], u64)> {
        std::iter::empty()
    }

    /// Returns up to `limit` stripes whose holder list satisfies `is_selected`, which is called once per distinct list.
    pub fn list_stripes(
        &self,
        container: ContainerId,
        cursor: StripeCursor,
        limit: usize,
        is_selected: impl FnMut(&[ServerId]) -> bool,
    ) -> StripePage {
        unimplemented!()
    }

    /// Replaces a fragment's holder, unless the stripe is gone, the holder is not `old_holder`, or `new_holder` holds
    /// another fragment of the stripe. Returns whether `new_holder` holds the fragment now, so a repeat returns `true`.
    pub fn apply_relocation(&mut self, relocation: &Relocation) -> bool {
        unimplemented!()
    }
}

/// Checkpoints.
impl GroupIndex {
    /// Serializes the index. Indexes that applied the same calls have the same encoding.
    pub fn encode(&self) -> Vec<u8> {
        unimplemented!()
    }

    /// Restores an index that behaves exactly like the encoded one. Fails with `Malformed` on inconsistent bytes.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        unimplemented!()
    }
}
