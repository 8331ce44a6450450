//! The state of one container in one group, the checks of a commit against it, and the dispatch of mutations.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use epochstore_protocol::{Epoch, Error, Mutation, ObjectId, Result, Retention, StripeId, StripeLocation, ValueKey};
use serde::{Deserialize, Serialize};

use crate::IndexUpdate;
use crate::chunk::ChunkTable;
use crate::piece::LAST_EPOCH;
use crate::retention::{Expiry, Subject, Sweep};
use crate::stripes::{ExtentRef, Origin, StripeTable};
use crate::values::ValueTable;

/// What a punch or a rollback hides besides single boxes and keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PunchScope {
    Container,
    Object(ObjectId),
    Dkey(ObjectId, Bytes),
    /// The chunks from this index on.
    Chunks(ObjectId, u64),
}

/// The slots of the stripes that an update introduces.
pub type StripeSlots = BTreeMap<StripeId, u32>;

/// The fields that serialization skips are derived from the others by `checkpoint`.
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
    /// The highest epoch of a [`Mutation::LegacyRollback`].
    pub last_rollback_epoch: Epoch,
    /// The readable epochs. Its pins are all below its horizon.
    pub retention: Retention,
    /// The parts of `expiries` that retention has yet to examine.
    pub sweeps: VecDeque<Sweep>,
    /// Extents that lost a piece since their live bytes were computed.
    pub unmeasured_extents: BTreeSet<ExtentRef>,
    /// Makes merges and rewrites of wasteful stripes alternate, so that neither starves.
    pub was_last_swap_merge: bool,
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
}

/// Checks.
impl Container {
    pub fn check_readable(&self, epoch: Epoch) -> Result<()> {
        if self.retention.is_readable(epoch) {
            return Ok(());
        }
        Err(Error::EpochReclaimed { epoch, horizon: self.retention.horizon })
    }

    pub fn check_new_stripes(&self, update: &IndexUpdate) -> Result<()> {
        let inline_ids = update.iter_inline_stripes().map(|stripe| stripe.id);
        let mut ids = update.stripes.iter().map(|stripe| stripe.id).chain(inline_ids);
        match ids.find(|&id| self.stripes.find_slot(id).is_some()) {
            Some(id) => Err(Error::InvalidArgument(format!("another commit has introduced stripe {id}"))),
            None => Ok(()),
        }
    }

    /// Every mutation is checked against the state before the first one.
    pub fn check_mutations(&self, update: &IndexUpdate, fence_token: Option<u64>) -> Result<()> {
        if let Some(token) = fence_token.filter(|&token| token < self.write_fence) {
            return Err(Error::Fenced { token, fence: self.write_fence });
        }
        update.iter_mutations().try_for_each(|mutation| match mutation {
            Mutation::WriteExtents { object, validated_epoch, extents } => {
                self.check_object_exists(*object, *validated_epoch)?;
                extents.iter().try_for_each(|extent| self.chunks.find_chunk(*object, &extent.region).map(drop))
            }
            Mutation::PunchExtents { object, regions } => {
                regions.iter().try_for_each(|region| self.chunks.find_chunk(*object, region).map(drop))
            }
            Mutation::Require { key, expected_epoch } => self.check_condition(key, *expected_epoch),
            Mutation::Rollback { epoch, .. } | Mutation::LegacyRollback { epoch, .. } => self.check_readable(*epoch),
            _ => Ok(()),
        })
    }

    fn check_object_exists(&self, object: ObjectId, validated_epoch: Epoch) -> Result<()> {
        if let Some(epoch) = self.destroyed_objects.get(&object) {
            return Err(Error::NotFound(format!("the array with object id {object} was deleted at epoch {epoch}")));
        }
        if validated_epoch < self.dropped_tombstone_epoch {
            return Err(Error::StaleHandle { minimum_epoch: self.dropped_tombstone_epoch });
        }
        Ok(())
    }

    fn check_condition(&self, key: &ValueKey, expected_epoch: Option<Epoch>) -> Result<()> {
        let actual_epoch = self.values.find_visible(key, LAST_EPOCH).map(|(epoch, _)| epoch);
        if actual_epoch == expected_epoch {
            return Ok(());
        }
        let describe = |epoch: Option<Epoch>| epoch.map_or("no value".to_owned(), |epoch| format!("epoch {epoch}"));
        Err(Error::ConditionFailed(format!(
            "expected {} but found {} at dkey={:?} akey={:?} of object {}",
            describe(expected_epoch),
            describe(actual_epoch),
            key.dkey,
            key.akey,
            key.object
        )))
    }
}

/// Mutations.
impl Container {
    pub fn hold_stripes(&mut self, update: &IndexUpdate) -> Vec<Option<u32>> {
        update.stripes.iter().map(|stripe| self.stripes.hold_stripe(stripe, Origin::Commit)).collect()
    }

    /// Returns every stripe that the current call has freed.
    pub fn release_stripes(&mut self, slots: &[Option<u32>]) -> Vec<StripeLocation> {
        slots.iter().flatten().for_each(|&slot| self.stripes.release_stripe(slot));
        self.stripes.take_freed()
    }

    /// `slots` is the result of [`Self::hold_stripes`]. Extents and values in a stripe that it refused are skipped.
    pub fn apply_writes(&mut self, update: &IndexUpdate, slots: &[Option<u32>], first_epoch: Epoch) {
        // An intent need not hold its inline stripes, because it contains their payloads.
        let inline_slots: Vec<_> = (update.iter_inline_stripes())
            .filter_map(|stripe| Some((stripe.id, self.stripes.hold_inline_stripe(stripe)?)))
            .collect();
        let slots = update.stripes.iter().zip(slots).filter_map(|(stripe, slot)| Some((stripe.id, (*slot)?)));
        let slots = slots.chain(inline_slots.iter().copied()).collect();
        for (tick_count, mutations) in (0..).zip(&update.writes) {
            let epoch = first_epoch.add_ticks(tick_count).min(LAST_EPOCH);
            self.last_epoch = self.last_epoch.max(epoch);
            mutations.iter().for_each(|mutation| self.apply_mutation(mutation, &slots, epoch));
        }
        inline_slots.into_iter().for_each(|(_, slot)| self.stripes.release_stripe(slot));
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

    fn apply_mutation(&mut self, mutation: &Mutation, slots: &StripeSlots, epoch: Epoch) {
        match mutation {
            // An intent that was checked before its object was destroyed must not leave bytes that nothing deletes.
            Mutation::WriteExtents { object, .. }
                if self.destroyed_objects.get(object).is_some_and(|&at| at <= epoch) => {}
            Mutation::WriteExtents { object, extents, .. } => {
                extents.iter().for_each(|extent| self.write_extent(*object, extent, slots, epoch));
            }
            Mutation::PunchExtents { object, regions } => {
                regions.iter().for_each(|region| self.punch_region(*object, region, epoch));
            }
            Mutation::PutValue { key, value } => self.put_value(key, value, slots, epoch),
            Mutation::PunchValue(key) => self.set_version(key, epoch, None),
            Mutation::PunchDkey { object, dkey } => self.punch_scope(PunchScope::Dkey(*object, dkey.clone()), epoch),
            Mutation::PunchObject(object) => self.punch_scope(PunchScope::Object(*object), epoch),
            Mutation::PunchChunks { object, first_chunk } => {
                self.punch_scope(PunchScope::Chunks(*object, *first_chunk), epoch)
            }
            Mutation::DestroyObject(object) => self.destroy_object(*object, epoch),
            Mutation::Require { .. } | Mutation::AddInlineStripe(_) => {}
            Mutation::RaiseWriteFence(token) => self.write_fence = self.write_fence.max(*token),
            Mutation::LegacyRollback { epoch: restored_epoch, .. }
            | Mutation::Rollback { epoch: restored_epoch, .. }
                if *restored_epoch >= epoch => {}
            Mutation::LegacyRollback { object, epoch: restored_epoch } => {
                self.roll_back(*object, *restored_epoch, epoch);
                self.last_rollback_epoch = self.last_rollback_epoch.max(epoch);
            }
            Mutation::Rollback { object, epoch: restored_epoch } => {
                self.roll_back(*object, *restored_epoch, epoch);
                if object.is_none() {
                    self.dropped_tombstone_epoch = self.dropped_tombstone_epoch.max(epoch);
                }
            }
        }
    }

    fn punch_scope(&mut self, scope: PunchScope, epoch: Epoch) {
        match scope {
            PunchScope::Container => self.hide_chunks(None, 0, epoch),
            PunchScope::Object(object) => self.hide_chunks(Some(object), 0, epoch),
            PunchScope::Chunks(object, first_chunk) => self.hide_chunks(Some(object), first_chunk, epoch),
            PunchScope::Dkey(..) => {}
        }
        self.hide_values(&scope, epoch);
        self.expiries.insert((epoch, Subject::Punch(Box::new(scope.clone()))));
        let memory_bytes = scope.estimate_memory_bytes();
        if self.punches.insert((scope, epoch)) {
            self.punch_memory_bytes += memory_bytes;
        }
    }

    fn destroy_object(&mut self, object: ObjectId, epoch: Epoch) {
        self.punch_scope(PunchScope::Object(object), epoch);
        // A legacy rollback at a higher epoch may have restored the array. Other rollbacks wait for this destruction.
        if epoch < self.last_rollback_epoch || self.destroyed_objects.contains_key(&object) {
            return;
        }
        if epoch < self.last_epoch {
            // These extents would have been refused, had the destruction been applied first.
            self.hide_chunks(Some(object), 0, self.last_epoch);
        }
        self.destroyed_objects.insert(object, epoch);
        self.expiries.insert((epoch, Subject::Tombstone(Box::new(object))));
    }

    /// Punches the scope at `epoch`, then writes again at `epoch` what was visible at `restored_epoch`.
    fn roll_back(&mut self, object: Option<ObjectId>, restored_epoch: Epoch, epoch: Epoch) {
        let scope = object.map_or(PunchScope::Container, PunchScope::Object);
        self.punch_scope(scope.clone(), epoch);
        self.restore_chunks(object, restored_epoch, epoch);
        self.restore_values(&scope, restored_epoch, epoch);
        self.destroyed_objects.retain(|&destroyed, &mut at| {
            let is_restored = object.is_none_or(|object| object == destroyed) && restored_epoch < at && at <= epoch;
            if is_restored {
                self.expiries.remove(&(at, Subject::Tombstone(Box::new(destroyed))));
            }
            !is_restored
        });
    }
}
