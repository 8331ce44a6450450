//! The state of one container in one group, and which of its epochs are readable or punched.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use epochstore_protocol::{Epoch, Error, ObjectId, Result, Retention, StripeId};
use serde::{Deserialize, Serialize};

use crate::archive::Archive;
use crate::chunk::ChunkTable;
use crate::expiry::{Expiry, PunchScope, Sweep};
use crate::stripe::ExtentRef;
use crate::stripes::StripeTable;
use crate::value_table::ValueTable;

/// The slots of the stripes that an update introduces.
pub type StripeSlots = BTreeMap<StripeId, u32>;

/// The fields that serialization skips are derived from the others by `image`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Container {
    pub stripes: StripeTable,
    pub chunks: ChunkTable,
    pub values: ValueTable,
    /// Punches above the horizon. They have hidden what existed, and remain to hide writes that are applied late.
    pub punches: BTreeSet<(PunchScope, Epoch)>,
    /// The tombstones of objects that were destroyed above the horizon.
    pub destroyed_objects: BTreeMap<ObjectId, Epoch>,
    /// The highest epoch at which an array may have lost its name without an entry in `destroyed_objects`: that of a
    /// tombstone which retention removed, or of a rollback of the container.
    pub dropped_tombstone_epoch: Epoch,
    pub write_fence: u64,
    pub last_epoch: Epoch,
    /// The highest epoch of a `Mutation::LegacyRollback`.
    pub last_rollback_epoch: Epoch,
    /// The readable epochs. Its pins are all below its horizon.
    pub retention: Retention,
    /// The parts of `expiries` that retention has yet to examine.
    pub sweeps: VecDeque<Sweep>,
    /// Extents that lost a piece since their live bytes were computed.
    pub unmeasured_extents: BTreeSet<ExtentRef>,
    /// Makes merges and rewrites of wasteful stripes alternate, so that neither starves.
    pub was_last_swap_merge: bool,
    /// An image stores it after the rest of the index.
    #[serde(skip)]
    pub archive: Archive,
    /// Everything that is not part of the latest state, by the epoch at which it ended.
    #[serde(skip)]
    pub expiries: BTreeSet<Expiry>,
    /// The due epoch and slot of each chunk that has a merge pass.
    #[serde(skip)]
    pub merge_queue: BTreeSet<(Epoch, u32)>,
    #[serde(skip)]
    pub piece_count: u64,
    #[serde(skip)]
    pub piece_memory_bytes: usize,
    #[serde(skip)]
    pub punch_memory_bytes: usize,
    /// Counts the swaps that widened one stripe of a value, since the index was decoded. Only planning uses it.
    #[serde(skip)]
    pub widened_count: u64,
}

impl Container {
    pub fn check_readable(&self, epoch: Epoch) -> Result<()> {
        if self.retention.is_readable(epoch) {
            return Ok(());
        }
        Err(Error::EpochReclaimed { epoch, horizon: self.retention.horizon })
    }

    /// Returns the lowest readable epoch at or above `epoch`. No read can tell apart two epochs with the same result.
    pub fn round_up_to_readable(&self, epoch: Epoch) -> Epoch {
        let Retention { horizon, pins, .. } = &self.retention;
        pins.get(pins.partition_point(|&pin| pin < epoch)).copied().unwrap_or(epoch.max(*horizon))
    }

    /// Returns whether some epoch from `start` up to, but excluding, `end` is readable.
    pub fn is_interval_readable(&self, start: Epoch, end: Epoch) -> bool {
        self.round_up_to_readable(start) < end
    }

    /// Returns the lowest epoch above `epoch` at which one of `scopes` was punched.
    pub fn find_next_punch(&self, scopes: impl IntoIterator<Item = PunchScope>, epoch: Epoch) -> Option<Epoch> {
        if epoch >= self.last_epoch {
            return None;
        }
        let find_in_scope = |scope: PunchScope| {
            self.punches.range((scope.clone(), Epoch(epoch.0 + 1))..=(scope, Epoch::MAX)).next().map(|punch| punch.1)
        };
        scopes.into_iter().filter_map(find_in_scope).min()
    }

    /// Returns the scopes that contain `chunk` and may have been punched.
    pub fn iter_chunk_scopes(&self, object: ObjectId, chunk: u64) -> impl Iterator<Item = PunchScope> {
        let keys = (PunchScope::Chunks(object, 0), Epoch::ZERO)..=(PunchScope::Chunks(object, chunk), Epoch::MAX);
        let chunk_scopes = self.punches.range(keys).map(|(scope, _)| scope.clone());
        [PunchScope::Container, PunchScope::Object(object)].into_iter().chain(chunk_scopes)
    }
}
