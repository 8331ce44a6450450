//! Applies writes and punches to the pieces of chunks.
//!
//! A write at epoch E ends each piece that it overlaps at E, and starts the uncovered remainders as new pieces at E.
//! Cutting in time rather than in space keeps a snapshot's pieces as they were, however many writes follow.

use std::ops::RangeInclusive;

use epochstore_protocol::{ChunkBox, ChunkRegion, Epoch, Extent, ObjectId};

use crate::bounds::Bounds;
use crate::chunk::{Chunk, ChunkKey};
use crate::container::{Container, StripeSlots};
use crate::expiry::make_piece_expiry;
use crate::piece::{ExtentPiece, Filter, Footprint};
use crate::stripe::{ExtentRef, StoredExtent};

impl Container {
    pub fn write_extent(&mut self, object: ObjectId, extent: &Extent, slots: &StripeSlots, epoch: Epoch) {
        let Some(&stripe_slot) = slots.get(&extent.stripe) else { return };
        let chunk_slot = self.chunks.find_or_create_slot(ChunkKey::new(object, &extent.region));
        let bounds = Bounds::from(&extent.region.bounds);
        let stored = StoredExtent::new(bounds.clone(), extent.offset, extent.checksum, Some(chunk_slot));
        let piece = ExtentPiece::new(bounds, epoch, self.stripes.add_extent(stripe_slot, stored));
        self.write_piece(chunk_slot, piece);
    }

    pub fn punch_region(&mut self, object: ObjectId, region: &ChunkRegion, epoch: Epoch) {
        let chunk_slot = self.chunks.find_or_create_slot(ChunkKey::new(object, region));
        self.write_piece(chunk_slot, ExtentPiece::new(Bounds::from(&region.bounds), epoch, ExtentRef::NONE));
    }

    /// Hides at `epoch` all that was written at or below it to `chunks` of one object, or to all objects.
    pub fn hide_chunks(
        &mut self,
        object: Option<ObjectId>,
        chunks: RangeInclusive<u64>,
        epoch: Epoch,
        is_selected: impl Fn(&Chunk) -> bool,
    ) {
        for chunk_slot in self.chunks.list_slots(object, chunks, is_selected) {
            self.hide_box(chunk_slot, None, epoch, epoch);
            self.remove_chunk_if_empty(chunk_slot);
        }
    }

    /// Writes at `epoch` the pieces of one object, or of all objects, that are visible at the lower `restored_epoch`.
    pub fn restore_chunks(
        &mut self,
        object: Option<ObjectId>,
        restored_epoch: Epoch,
        epoch: Epoch,
        is_selected: impl Fn(&Chunk) -> bool,
    ) {
        for chunk_slot in self.chunks.list_slots(object, 0..=u64::MAX, is_selected) {
            let mut pieces =
                self.chunks.slab[chunk_slot].copy_pieces(&Filter::select_visible(&[], restored_epoch), |_| true);
            pieces.sort_unstable();
            for piece in pieces {
                self.write_piece(chunk_slot, ExtentPiece::new(piece.footprint.bounds, epoch, piece.extent));
            }
        }
    }

    pub fn insert_piece(&mut self, chunk_slot: u32, piece: ExtentPiece) {
        // The same box can be punched twice at one epoch.
        if !piece.footprint.is_latest() && !self.expiries.insert(make_piece_expiry(chunk_slot, &piece.footprint)) {
            return;
        }
        if !piece.is_tombstone() {
            self.stripes.add_reference(piece.extent, piece.footprint.write_epoch);
        }
        self.piece_count += 1;
        self.piece_memory_bytes += piece.footprint.estimate_memory_bytes();
        self.chunks.slab[chunk_slot].get_tree_mut(&piece.footprint).insert(piece);
    }

    /// Removes a piece but keeps its reference, so that its stripe survives until its replacements are inserted. The
    /// caller then calls [`Self::release_extent`].
    pub fn detach_piece(&mut self, chunk_slot: u32, footprint: &Footprint) -> Option<ExtentPiece> {
        if !footprint.is_latest() {
            self.expiries.remove(&make_piece_expiry(chunk_slot, footprint));
        }
        let piece = self.chunks.slab[chunk_slot].get_tree_mut(footprint).remove(footprint)?;
        self.piece_count -= 1;
        self.piece_memory_bytes -= piece.footprint.estimate_memory_bytes();
        Some(piece)
    }

    /// Removes the reference of a detached piece. `may_lose_bytes` makes a retention step measure the extent.
    pub fn release_extent(&mut self, extent: ExtentRef, may_lose_bytes: bool) {
        if !self.stripes.remove_reference(extent) {
            self.unmeasured_extents.remove(&extent);
        } else if may_lose_bytes {
            self.unmeasured_extents.insert(extent);
        }
    }

    /// Inserts the parts of `piece` that are outside `hole`.
    pub fn insert_remainders(&mut self, chunk_slot: u32, piece: &ExtentPiece, hole: &ChunkBox) {
        let mut remainders = Vec::new();
        piece.footprint.bounds.to_box().subtract_into(hole, &mut remainders);
        remainders.iter().for_each(|remainder| self.insert_piece(chunk_slot, piece.with_bounds(remainder.into())));
    }

    pub fn remove_chunk_if_empty(&mut self, chunk_slot: u32) {
        let chunk = &self.chunks.slab[chunk_slot];
        if chunk.get_piece_count() == 0 {
            self.chunks.slots.remove(&chunk.key);
            self.end_merge_pass(chunk_slot);
            self.chunks.slab.remove(chunk_slot);
        }
    }

    /// Returns the pieces of an array's `extent`, and the count of pieces that were examined.
    pub fn find_pieces_of_extent(&self, extent: ExtentRef) -> (Vec<&ExtentPiece>, usize) {
        let stored = self.stripes.get_extent(extent);
        let mut pieces =
            self.chunks.slab[stored.chunk_slot].find_pieces(&self.select_references(extent, &stored.bounds));
        let examined_count = pieces.len();
        pieces.retain(|piece| piece.extent == extent);
        (pieces, examined_count)
    }

    /// Returns a filter that all pieces of `extent` in `bounds` match, and that excludes newer writes.
    pub fn select_references<'a>(&self, extent: ExtentRef, bounds: &'a Bounds) -> Filter<'a> {
        Filter { write_epoch_max: self.stripes.get_stripe(extent.slot).epoch, ..Filter::new(bounds) }
    }

    /// Adds the first piece of a write or a punch. If higher epochs are already applied, they hide it in turn.
    fn write_piece(&mut self, chunk_slot: u32, piece: ExtentPiece) {
        let (bounds, epoch, is_tombstone) =
            (piece.footprint.bounds.to_box(), piece.footprint.write_epoch, piece.is_tombstone());
        self.hide_box(chunk_slot, Some(&bounds), epoch, epoch);
        self.insert_piece(chunk_slot, piece);
        if is_tombstone {
            return;
        }
        self.count_write_for_merge(chunk_slot, bounds.get_byte_count());
        let chunk = &self.chunks.slab[chunk_slot];
        let (object, chunk_index, mut later_writes) = (chunk.key.object, chunk.key.chunk, Vec::new());
        if chunk.last_epoch > epoch {
            later_writes =
                chunk.copy_pieces(&Filter::select_after(&bounds.0, epoch), |ExtentPiece { footprint, .. }| {
                    footprint.write_epoch > epoch && footprint.start == footprint.write_epoch
                });
            later_writes
                .sort_unstable_by(|left, right| (left.footprint.start, left).cmp(&(right.footprint.start, right)));
        }
        for ExtentPiece { footprint, .. } in later_writes {
            if let Some(common) = footprint.bounds.to_box().intersect(&bounds) {
                self.hide_box(chunk_slot, Some(&common), footprint.start, epoch);
            }
        }
        if let Some(punch_epoch) = self.find_next_punch(self.iter_chunk_scopes(object, chunk_index), epoch) {
            self.hide_box(chunk_slot, Some(&bounds), punch_epoch, epoch);
        }
    }

    /// Hides from `epoch` on what was written at or below `write_epoch_max` to `hole`, or to the whole chunk.
    fn hide_box(&mut self, chunk_slot: u32, hole: Option<&ChunkBox>, epoch: Epoch, write_epoch_max: Epoch) {
        let chunk = &mut self.chunks.slab[chunk_slot];
        chunk.last_epoch = chunk.last_epoch.max(epoch);
        chunk.views.invalidate_views(|view_epoch| view_epoch >= epoch);
        let filter = Filter { write_epoch_max, ..Filter::select_after(hole.map_or(&[], |hole| &hole.0), epoch) };
        for found in chunk.copy_pieces(&filter, |piece| !piece.is_tombstone()) {
            let Some(mut piece) = self.detach_piece(chunk_slot, &found.footprint) else { continue };
            let was_visible = piece.footprint.start < epoch;
            if was_visible {
                let earlier = ExtentPiece {
                    footprint: Footprint { end: epoch, ..piece.footprint.clone() },
                    extent: piece.extent,
                };
                self.insert_piece(chunk_slot, earlier);
                piece.footprint.start = epoch;
            }
            if let Some(hole) = hole {
                self.insert_remainders(chunk_slot, &piece, hole);
            }
            // A remainder's bytes are also in the piece that it was cut from, which ends above the horizon.
            self.release_extent(piece.extent, !was_visible && piece.footprint.start == piece.footprint.write_epoch);
        }
    }
}
