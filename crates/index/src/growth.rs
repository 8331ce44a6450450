//! Predicts the memory that punches, replacements of values and rollbacks add beyond the history window.
//!
//! The expiry of an entry that is only hidden does not count, because any deletion adds that.

use std::ops::ControlFlow;

use epochstore_protocol::{ChunkRegion, Epoch, Mutation, ObjectId, Value, ValueData, ValueKey};

use crate::bounds::Bounds;
use crate::chunk::{Chunk, ChunkKey};
use crate::container::Container;
use crate::expiry::PunchScope;
use crate::memory::{EXPIRY_BYTES, KEY_BYTES, PIECE_BYTES, STRIPE_BYTES, VERSION_BYTES};
use crate::piece::{Filter, LAST_EPOCH};
use crate::update::IndexUpdate;
use crate::value_table::{StoredData, StoredValue, make_first_key, select_visible};

/// A value that is replaced by one of up to this length, such as a time or a counter, does not count as grown.
const SHORT_VALUE_BYTES_MAX: usize = 64;
/// An archived value gets its key, its stripe, and three versions.
const UNARCHIVED_VALUE_BYTES: usize = 2 * KEY_BYTES + STRIPE_BYTES + 3 * (VERSION_BYTES + EXPIRY_BYTES);

impl Container {
    /// Returns the memory of the copies that the rollbacks in `update` make.
    pub fn estimate_rollback_bytes(&self, update: &IndexUpdate) -> usize {
        let estimate_mutation = |mutation: &Mutation| match *mutation {
            Mutation::Rollback { object, epoch } => {
                self.estimate_copy_bytes(object, epoch, |chunk| chunk.last_epoch > epoch)
            }
            Mutation::LegacyRollback { object, epoch } => self.estimate_copy_bytes(object, epoch, |_| true),
            _ => 0,
        };
        update.iter_mutations().map(estimate_mutation).sum()
    }

    /// Returns the memory that the puts and the punches of regions in `update` add while `last_pin`, the container's
    /// highest pinned epoch, exists. Puts are free beside as many deleted keys, as in the removal of a file.
    pub fn estimate_retained_growth(&self, update: &IndexUpdate, last_pin: Option<Epoch>) -> usize {
        let (mut put_bytes, mut region_bytes, mut put_count, mut deleted_key_count) = (0, 0, 0, 0);
        for mutation in update.iter_mutations() {
            match mutation {
                Mutation::PutValue { key, value } => {
                    put_bytes += self.estimate_put_growth(key, value, last_pin);
                    put_count += 1;
                }
                Mutation::PunchValue(_) | Mutation::PunchDkey { .. } if !self.is_empty_punch(mutation) => {
                    deleted_key_count += 1;
                }
                Mutation::PunchExtents { object, regions } => {
                    let growths = regions.iter().map(|region| self.estimate_punch_growth(*object, region, last_pin));
                    region_bytes += growths.sum::<usize>();
                }
                _ => {}
            }
        }
        region_bytes + if put_count > deleted_key_count { put_bytes } else { 0 }
    }

    fn estimate_put_growth(&self, key: &ValueKey, value: &Value, last_pin: Option<Epoch>) -> usize {
        let length = if let ValueData::Inline(bytes) = &value.data { bytes.len() } else { 0 };
        match self.values.find_visible(key, LAST_EPOCH) {
            Some((epoch, replaced)) if Some(epoch) > last_pin => {
                length.saturating_sub(get_inline_length(replaced).max(SHORT_VALUE_BYTES_MAX))
            }
            _ => estimate_version_bytes(key, length),
        }
    }

    fn estimate_punch_growth(&self, object: ObjectId, region: &ChunkRegion, last_pin: Option<Epoch>) -> usize {
        let Some(&slot) = self.chunks.slots.get(&ChunkKey::new(object, region)) else { return 0 };
        let (hole, mut remainders, mut added_count) = (Bounds::from(&region.bounds), Vec::new(), 0);
        let _ = self.chunks.slab[slot].latest.visit(&Filter::new(&hole), &mut |piece| {
            piece.footprint.bounds.to_box().subtract_into(&region.bounds, &mut remainders);
            let is_dropped = Some(piece.footprint.start) > last_pin;
            added_count += remainders.drain(..).count().saturating_sub(usize::from(is_dropped));
            ControlFlow::Continue(())
        });
        added_count * PIECE_BYTES
    }

    fn estimate_copy_bytes(&self, object: Option<ObjectId>, epoch: Epoch, is_copied: impl Fn(&Chunk) -> bool) -> usize {
        let mut byte_count = 0;
        for slot in self.chunks.list_slots(object, 0..=u64::MAX, is_copied) {
            let _ = self.chunks.slab[slot].visit_pieces(&Filter::select_visible(&[], epoch), |piece| {
                byte_count += piece.footprint.estimate_memory_bytes() + EXPIRY_BYTES;
                ControlFlow::Continue(())
            });
        }
        for (key, versions) in self.values.iter_scope(&object.map_or(PunchScope::Container, PunchScope::Object)) {
            let restored = select_visible(versions, epoch);
            byte_count += restored.map_or(0, |(_, value)| estimate_version_bytes(key, get_inline_length(value)));
        }
        let (first_key, last_object) =
            (make_first_key(object.unwrap_or_default(), Default::default()), object.unwrap_or(ObjectId(u128::MAX)));
        let archived_keys = self.archive.iter_differing_keys(&first_key, last_object, [epoch, Epoch::MAX]);
        byte_count + archived_keys.count() * UNARCHIVED_VALUE_BYTES
    }
}

fn get_inline_length(value: &StoredValue) -> usize {
    if let StoredData::Inline(bytes) = &value.data { bytes.len() } else { 0 }
}

fn estimate_version_bytes(key: &ValueKey, inline_length: usize) -> usize {
    VERSION_BYTES + EXPIRY_BYTES + key.dkey.len() + key.akey.len() + inline_length
}
