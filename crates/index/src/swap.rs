//! Applies a rewrite.
//!
//! A swap states only that a box of an immutable old extent has the same bytes as that box of a new extent. That stays
//! true whatever happens after the plan, so the swap redirects whichever pieces reference the box when it is applied,
//! with their epochs unchanged. Pieces merge afterwards, if the retention of that moment allows it.

use epochstore_protocol::{Span, StripeLocation};

use crate::bounds::Bounds;
use crate::chunk::ChunkKey;
use crate::container::Container;
use crate::coverage::count_covered_bytes;
use crate::piece::ExtentPiece;
use crate::records::Swap;
use crate::records::{SwapPart, SwapTarget};
use crate::rewrite::is_full_rewrite;
use crate::stripe::{ExtentRef, Origin, StoredExtent};
use crate::update::validate_location;
use crate::value_table::{StoredData, StoredValue, ValueSlice};

impl Container {
    pub fn apply_swap(&mut self, swap: &Swap) -> Vec<StripeLocation> {
        let old_piece_count = self.piece_count;
        if let Some(stripe) = swap.stripe.as_ref().filter(|stripe| is_well_formed(stripe, &swap.targets)) {
            let data_count_max = self.stripes.waste.get_data_count_max();
            let is_full = is_full_rewrite(stripe.shape.payload_bytes, swap.targets.len(), data_count_max);
            let origin = if is_full { Origin::FullRewrite } else { Origin::PartialRewrite };
            let Some(slot) = self.hold_stripe(stripe, origin) else { return Vec::new() };
            self.swap_targets(slot, &swap.targets);
            self.stripes.release_stripe(slot);
        }
        self.was_last_swap_merge = swap.progress.is_some();
        if let Some(progress) = swap.progress {
            self.advance_merge_pass(
                progress,
                swap.stripe.as_ref().map_or(0, |stripe| stripe.shape.payload_bytes),
                self.piece_count < old_piece_count,
            );
        }
        self.stripes.take_freed()
    }

    fn swap_targets(&mut self, slot: u32, targets: &[SwapTarget]) {
        let mut offset = 0;
        for target in targets {
            let make_extent =
                |chunk_slot| StoredExtent::new(target.bounds.clone(), offset, target.checksum, chunk_slot);
            match target.chunk {
                None => self.swap_value_slices(&target.parts[0], slot, make_extent(None)),
                Some((object, chunk)) => {
                    let key = ChunkKey { object, chunk, dimension_count: target.bounds.len() as u8 };
                    if let Some(&chunk_slot) = self.chunks.slots.get(&key) {
                        self.swap_pieces(
                            &target.parts,
                            target.get_merge_dimension(),
                            slot,
                            make_extent(Some(chunk_slot)),
                        );
                    }
                }
            }
            offset += target.bounds.get_byte_count() as u32;
        }
    }

    /// Returns the extent that `part` names, if it is still referenced and belongs to the same owner as `target`.
    fn find_source(&self, part: &SwapPart, target: &StoredExtent) -> Option<ExtentRef> {
        let extent = ExtentRef { slot: self.stripes.find_slot(part.stripe)?, index: part.extent_index };
        let source = self.stripes.find_extent(extent)?;
        let is_same_owner = (source.is_value, source.chunk_slot) == (target.is_value, target.chunk_slot);
        (is_same_owner && source.reference_count > 0 && !self.stripes.get_stripe(extent.slot).is_held).then_some(extent)
    }

    fn swap_pieces(&mut self, parts: &[SwapPart], dimension: usize, slot: u32, target: StoredExtent) {
        let (chunk_slot, mut moved, mut live_bytes) = (target.chunk_slot, Vec::new(), 0);
        self.chunks.slab[chunk_slot].views.invalidate_views(|_| true);
        for part in parts {
            let Some(source) = self.find_source(part, &target) else { continue };
            let pieces = self.cut_out_pieces(chunk_slot, source, &part.bounds);
            let moved_bytes = count_covered_bytes(pieces.iter().collect());
            self.stripes.subtract_live_bytes(source, moved_bytes);
            live_bytes += moved_bytes;
            moved.extend(pieces);
        }
        if moved.is_empty() {
            return self.remove_chunk_if_empty(chunk_slot);
        }
        let extent = self.stripes.add_extent(slot, target);
        moved.iter_mut().for_each(|piece| piece.extent = extent);
        for piece in self.coalesce_pieces(moved, dimension) {
            self.insert_piece(chunk_slot, piece);
        }
        self.stripes.set_live_bytes(extent, live_bytes);
    }

    /// Removes `bounds` from all pieces of `source`, and returns the removed parts that some read can see.
    fn cut_out_pieces(&mut self, chunk_slot: u32, source: ExtentRef, bounds: &Bounds) -> Vec<ExtentPiece> {
        let (filter, hole, mut parts) = (self.select_references(source, bounds), bounds.to_box(), Vec::new());
        for found in self.chunks.slab[chunk_slot].copy_pieces(&filter, |piece| piece.extent == source) {
            let Some(piece) = self.detach_piece(chunk_slot, &found.footprint) else { continue };
            // An unreadable piece is dropped here, because a sweep may already have passed the keys of its parts.
            let is_readable = self.is_interval_readable(piece.footprint.start, piece.footprint.end);
            if is_readable {
                self.insert_remainders(chunk_slot, &piece, &hole);
                let common = piece.footprint.bounds.to_box().intersect(&hole);
                parts.extend(common.map(|common| piece.with_bounds((&common).into())));
            }
            self.release_extent(source, !is_readable);
        }
        parts
    }

    fn swap_value_slices(&mut self, part: &SwapPart, slot: u32, target: StoredExtent) {
        self.unarchive_stripe(part.stripe);
        let Some(source) = self.find_source(part, &target) else { return };
        let range = part.bounds[0];
        let Some((key, versions)) = self.find_versions_of_extent(source) else { return };
        // Another swap may have moved some of the range. The rest is then left for a later plan.
        let contains_range = |slice: &ValueSlice| slice.extent == source && slice.range.intersect(range) == Some(range);
        let affected = versions.into_iter().filter(|version| version.get_slices().iter().any(contains_range));
        let (key, versions): (_, Vec<_>) = (key.clone(), affected.cloned().collect());
        if versions.is_empty() {
            return;
        }
        let [old, new] = [source.slot, slot].map(|slot| self.stripes.get_stripe(slot).get_shape());
        self.widened_count += u64::from(new.payload_bytes == old.payload_bytes && new.data_count > old.data_count);
        let extent = self.stripes.add_extent(slot, target);
        for mut version in versions {
            if let Some(StoredValue { data: StoredData::Striped(slices), .. }) = &mut version.value
                && let Some(index) = slices.iter().position(contains_range)
            {
                let old_range = slices[index].range;
                let replacements = [
                    ValueSlice { extent: source, range: Span::from_bounds(old_range.start, range.start) },
                    ValueSlice { extent, range },
                    ValueSlice { extent: source, range: Span::from_bounds(range.get_end(), old_range.get_end()) },
                ];
                slices.splice(index..=index, replacements.into_iter().filter(|slice| slice.range.length > 0));
            }
            self.set_version(&key, version.epoch, version.value);
        }
        self.stripes.subtract_live_bytes(source, range.length.into());
    }
}

/// Checks what a decoded swap must satisfy for applying it to be safe. A plan's swap always does.
fn is_well_formed(stripe: &StripeLocation, targets: &[SwapTarget]) -> bool {
    let is_target_valid = |target: &SwapTarget| {
        let is_value_valid = matches!(target.bounds, Bounds::Linear(_)) && target.parts.len() == 1;
        (target.chunk.is_some() || is_value_valid)
            && target.parts.iter().all(|part| target.bounds.contains(&part.bounds))
    };
    validate_location(stripe).is_ok()
        && targets.iter().all(is_target_valid)
        && targets.iter().map(|target| target.bounds.get_byte_count()).sum::<u64>() == stripe.shape.payload_bytes.into()
}
