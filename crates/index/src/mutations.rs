//! Applies a commit to its container: the dispatch of mutations, punches of whole scopes, and rollbacks.

use std::collections::BTreeMap;

use epochstore_protocol::{Epoch, Mutation, ObjectId, StripeLocation};

use crate::chunk::{Chunk, ChunkKey};
use crate::container::{Container, StripeSlots};
use crate::expiry::{PunchScope, Subject};
use crate::piece::LAST_EPOCH;
use crate::stripe::Origin;
use crate::truncations::Truncations;
use crate::update::IndexUpdate;

impl Container {
    /// Adds a held stripe without extents. Returns `None` if the id exists.
    pub fn hold_stripe(&mut self, location: &StripeLocation, origin: Origin) -> Option<u32> {
        self.archive.find_holders(location.id).is_none().then(|| self.stripes.hold_stripe(location, origin))?
    }

    pub fn hold_stripes(&mut self, update: &IndexUpdate) -> Vec<Option<u32>> {
        update.stripes.iter().map(|stripe| self.hold_stripe(stripe, Origin::Commit)).collect()
    }

    /// Returns every stripe that the current call has freed.
    pub fn release_stripes(&mut self, slots: &[Option<u32>]) -> Vec<StripeLocation> {
        slots.iter().flatten().for_each(|&slot| self.stripes.release_stripe(slot));
        self.stripes.take_freed()
    }

    /// `slots` is the result of [`Self::hold_stripes`]. Extents and values in a stripe that it refused are skipped.
    ///
    /// A key without a value gets a tombstone only if `needs_all_tombstones`. `has_intents` tells whether other writes
    /// may still be applied at lower epochs.
    pub fn apply_writes(
        &mut self,
        update: &IndexUpdate,
        slots: &[Option<u32>],
        first_epoch: Epoch,
        needs_all_tombstones: bool,
        has_intents: bool,
    ) {
        // An intent need not hold its inline stripes, because it contains their payloads.
        let inline_slots: Vec<_> = (update.iter_inline_stripes())
            .filter_map(|stripe| Some((stripe.id, self.stripes.hold_inline_stripe(stripe)?)))
            .collect();
        let slots = update.stripes.iter().zip(slots).filter_map(|(stripe, slot)| Some((stripe.id, (*slot)?)));
        let slots = slots.chain(inline_slots.iter().copied()).collect();
        for (tick_count, mutations) in (0..).zip(&update.writes) {
            let epoch = first_epoch.add_ticks(tick_count).min(LAST_EPOCH);
            self.last_epoch = self.last_epoch.max(epoch);
            let mut truncations = Truncations::default();
            for mutation in iter_effective_mutations(mutations) {
                match mutation {
                    Mutation::PunchValue(key)
                        if !needs_all_tombstones && self.values.find_visible(key, epoch).is_none() => {}
                    _ => self.apply_mutation(mutation, &slots, epoch, has_intents, &mut truncations),
                }
            }
        }
        inline_slots.into_iter().for_each(|(_, slot)| self.stripes.release_stripe(slot));
    }

    fn apply_mutation(
        &mut self,
        mutation: &Mutation,
        slots: &StripeSlots,
        epoch: Epoch,
        has_intents: bool,
        truncations: &mut Truncations,
    ) {
        truncations.record_changes(mutation);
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
                for chunks in truncations.record_truncation(*object, *first_chunk) {
                    self.hide_chunks(Some(*object), chunks, epoch, |_| true);
                }
                self.punch_scope(PunchScope::Chunks(*object, *first_chunk), epoch)
            }
            Mutation::DestroyObject(object) => self.destroy_object(*object, epoch),
            Mutation::Require { .. } | Mutation::AddInlineStripe(_) => {}
            Mutation::RaiseWriteFence(token) => self.write_fence = self.write_fence.max(*token),
            Mutation::LegacyRollback { epoch: restored_epoch, .. }
            | Mutation::Rollback { epoch: restored_epoch, .. }
                if *restored_epoch >= epoch => {}
            Mutation::LegacyRollback { object, epoch: restored_epoch } => {
                self.roll_back(*object, *restored_epoch, epoch, true);
                self.last_rollback_epoch = self.last_rollback_epoch.max(epoch);
            }
            Mutation::Rollback { object, epoch: restored_epoch } => {
                self.roll_back(*object, *restored_epoch, epoch, has_intents);
                if object.is_none() {
                    self.dropped_tombstone_epoch = self.dropped_tombstone_epoch.max(epoch);
                }
            }
        }
    }

    /// Returns whether `mutation` punches a key without a value, or a dkey or an object without any version.
    pub fn is_empty_punch(&self, mutation: &Mutation) -> bool {
        let has_no_keys = |scope| self.values.iter_scope(&scope).next().is_none();
        match *mutation {
            Mutation::PunchValue(ref key) => self.values.find_visible(key, LAST_EPOCH).is_none(),
            Mutation::PunchDkey { object, ref dkey } => has_no_keys(PunchScope::Dkey(object, dkey.clone())),
            Mutation::PunchObject(object) | Mutation::DestroyObject(object) | Mutation::PunchChunks { object, .. } => {
                let mut chunks = self.chunks.slots.range(ChunkKey::make_range((object, 0), (object, u64::MAX)));
                chunks.next().is_none() && has_no_keys(PunchScope::Object(object))
            }
            _ => false,
        }
    }

    fn punch_scope(&mut self, scope: PunchScope, epoch: Epoch) {
        match scope {
            PunchScope::Container => self.hide_chunks(None, 0..=u64::MAX, epoch, |_| true),
            PunchScope::Object(object) => self.hide_chunks(Some(object), 0..=u64::MAX, epoch, |_| true),
            // The caller hides the chunks of a truncation.
            PunchScope::Chunks(..) | PunchScope::Dkey(..) => {}
        }
        self.finish_punch(scope, epoch);
    }

    /// Hides the values in `scope`, and whatever is applied there later at a lower epoch.
    fn finish_punch(&mut self, scope: PunchScope, epoch: Epoch) {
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
            self.hide_chunks(Some(object), 0..=u64::MAX, self.last_epoch, |_| true);
        }
        self.destroyed_objects.insert(object, epoch);
        self.expiries.insert((epoch, Subject::Tombstone(Box::new(object))));
    }

    /// Punches the scope at `epoch`, then writes again at `epoch` what was visible at `restored_epoch`.
    ///
    /// A chunk that has not changed since then stays as it is, unless `copies_all_chunks`.
    fn roll_back(&mut self, object: Option<ObjectId>, restored_epoch: Epoch, epoch: Epoch, copies_all_chunks: bool) {
        let scope = object.map_or(PunchScope::Container, PunchScope::Object);
        let is_copied = |chunk: &Chunk| copies_all_chunks || chunk.last_epoch > restored_epoch;
        self.hide_chunks(object, 0..=u64::MAX, epoch, is_copied);
        self.finish_punch(scope.clone(), epoch);
        self.restore_chunks(object, restored_epoch, epoch, is_copied);
        self.unarchive_visible(object, restored_epoch);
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

/// Returns the mutations of one write, with only the first and the last of equal punches, because each scans its scope.
/// All have one epoch, so the last hides whatever the others would.
fn iter_effective_mutations(mutations: &[Mutation]) -> impl Iterator<Item = &Mutation> {
    let mut index_bounds = BTreeMap::new();
    for (index, mutation) in mutations.iter().enumerate() {
        if let Some(punch) = identify_punch(mutation) {
            index_bounds.entry(punch).or_insert([index; 2])[1] = index;
        }
    }
    mutations.iter().enumerate().filter_map(move |(index, mutation)| {
        identify_punch(mutation).is_none_or(|punch| index_bounds[&punch].contains(&index)).then_some(mutation)
    })
}

/// Returns the scope that `mutation` punches, and whether it also destroys the object.
fn identify_punch(mutation: &Mutation) -> Option<(PunchScope, bool)> {
    match mutation {
        Mutation::PunchDkey { object, dkey } => Some((PunchScope::Dkey(*object, dkey.clone()), false)),
        Mutation::PunchChunks { object, first_chunk } => Some((PunchScope::Chunks(*object, *first_chunk), false)),
        Mutation::PunchObject(object) => Some((PunchScope::Object(*object), false)),
        Mutation::DestroyObject(object) => Some((PunchScope::Object(*object), true)),
        _ => None,
    }
}
