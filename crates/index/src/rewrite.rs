//! Plans the payload of a new stripe from the live bytes of old ones.
//!
//! Planning reaches a fixed point whatever shape the new stripes get. A plan either fills half of a stripe, whose result
//! is then exempt until it loses bytes, or it takes all candidates, and a single result of that is not rewritten alone.
//! A plan that widens one stripe alone accepts only a wider result.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use epochstore_protocol::{ContainerId, Epoch, FRAGMENT_BYTES_MAX, Result, StripeId, StripeShape};

use crate::bounds::Bounds;
use crate::container::Container;
use crate::coverage::{compute_cover, sum_bytes};
use crate::piece::ExtentPiece;
use crate::records::RewritePlan;
use crate::records::{MergeProgress, SourceBox, SwapPart, SwapTarget};
use crate::stripe::ExtentRef;
use crate::update::verify_extent;
use crate::waste::{clamp_data_count, has_large_fragments};

/// Upper bound of the parts in one plan, which bounds the size of its log entry and the time to apply it.
pub const PART_COUNT_MAX: usize = 2048;
/// Upper bound of the bytes of a source box that may be strided, and so of the slices that are listed at once.
const STRIDED_BOX_BYTES_MAX: u64 = 32 << 10;

pub fn get_payload_bytes_max(data_count: u8) -> u64 {
    u64::from(clamp_data_count(data_count)) * u64::from(FRAGMENT_BYTES_MAX)
}

/// The parts of extents that a plan copies.
struct RewriteInput {
    parts: Vec<ExtentPiece>,
    payload_bytes: u64,
    payload_bytes_max: u64,
}

impl RewriteInput {
    fn new(data_count_max: u8) -> Self {
        Self { parts: Vec::new(), payload_bytes: 0, payload_bytes_max: get_payload_bytes_max(data_count_max) }
    }

    /// Breaks when the selection is full. Cuts `part` only if the selection would otherwise be less than half full.
    fn add_part(&mut self, part: ExtentPiece) -> ControlFlow<()> {
        let byte_count = part.footprint.bounds.get_byte_count();
        if self.parts.len() < PART_COUNT_MAX && self.payload_bytes + byte_count <= self.payload_bytes_max {
            self.payload_bytes += byte_count;
            self.parts.push(part);
            return ControlFlow::Continue(());
        }
        if self.parts.len() == PART_COUNT_MAX || self.payload_bytes >= self.payload_bytes_max / 2 {
            return ControlFlow::Break(());
        }
        part.footprint.bounds.split_in_half().into_iter().try_for_each(|half| self.add_part(part.with_bounds(half)))
    }
}

impl Container {
    pub fn has_rewrite_work(&self) -> bool {
        // Until the sweeps end, a plan could copy bytes that are about to be dropped.
        self.sweeps.is_empty()
            && (self.find_due_merge_pass().is_some()
                || self.can_reduce_waste(self.retention.horizon)
                || self.find_narrow_stripe().is_some())
    }

    /// Returns whether no write is above `horizon`.
    pub fn is_at_rest(&self, horizon: Epoch) -> bool {
        self.last_epoch <= horizon
    }

    /// Returns whether rewriting the candidates up to `horizon` would gain anything.
    pub fn can_reduce_waste(&self, horizon: Epoch) -> bool {
        let mut candidates = self.iter_candidates(horizon).map(|slot| self.stripes.get_stripe(slot));
        candidates.next().is_some_and(|first| {
            !first.origin.is_rewrite() || first.live_bytes < first.payload_bytes || candidates.next().is_some()
        })
    }

    pub fn plan_rewrite(&self, container: ContainerId) -> Result<Option<RewritePlan>> {
        if !self.has_rewrite_work() {
            return Ok(None);
        }
        let horizon = self.retention.horizon;
        let mut input = RewriteInput::new(self.stripes.waste.get_data_count_max());
        if let Some((chunk_slot, pass)) = self.find_due_merge_pass()
            && !(self.was_last_swap_merge && self.can_reduce_waste(horizon))
        {
            let (pieces, progress) = self.select_merge_pieces(chunk_slot, pass, input.payload_bytes_max);
            return self.build_plan(container, pieces, Some(progress)).map(Some);
        }
        if !self.can_reduce_waste(horizon)
            && let Some((id, shape)) = self.find_narrow_stripe()
        {
            return self.plan_widening(container, id, shape);
        }
        let _ = self.iter_candidates(horizon).try_for_each(|slot| self.select_stripe(slot, &mut input));
        self.build_plan(container, input.parts, None).map(Some)
    }

    /// Those in the table come first, so that a value that has left the archive can return to it.
    fn find_narrow_stripe(&self) -> Option<(StripeId, StripeShape)> {
        match self.stripes.waste.find_narrow_value(Epoch::ZERO).filter(|&(epoch, _)| epoch <= self.retention.horizon) {
            Some((_, slot)) => Some(self.stripes.get_stripe(slot)).map(|stripe| (stripe.id, stripe.get_shape())),
            None => self.archive.find_narrow_stripe(&self.stripes.waste).map(|(_, stripe)| (stripe.id, stripe.shape)),
        }
    }

    fn plan_widening(&self, container: ContainerId, id: StripeId, shape: StripeShape) -> Result<Option<RewritePlan>> {
        let plan = self.plan_stripe_rewrite(container, id, self.stripes.waste.get_data_count_max())?;
        // A small stripe that stays narrow is not archived again, and is combined with others instead.
        let data_count_min = if has_large_fragments(shape) { shape.data_count + 1 } else { 0 };
        Ok(plan.map(|plan| RewritePlan { data_count_min, ..plan }))
    }

    pub fn plan_stripe_rewrite(
        &self,
        container: ContainerId,
        stripe: StripeId,
        data_count_max: u8,
    ) -> Result<Option<RewritePlan>> {
        if let Some(value) = self.archive.find_stripe_value(stripe) {
            // A plan names stripes by their ids, so that of a copy also applies here once its swap unarchives the value.
            let mut copy = Self::default();
            copy.insert_archived_value(value);
            return copy.plan_stripe_rewrite(container, stripe, data_count_max);
        }
        let slot = self.stripes.find_slot(stripe).filter(|&slot| !self.stripes.get_stripe(slot).is_held);
        let Some(slot) = slot else { return Ok(None) };
        let mut input = RewriteInput::new(data_count_max);
        let _ = self.select_stripe(slot, &mut input);
        self.build_plan(container, input.parts, None).map(Some)
    }

    fn iter_candidates(&self, horizon: Epoch) -> impl Iterator<Item = u32> {
        self.stripes.waste.iter_candidates(horizon, self.is_at_rest(horizon), self.archive.totals.live_bytes)
    }

    fn select_stripe(&self, slot: u32, input: &mut RewriteInput) -> ControlFlow<()> {
        let extents = (0..).zip(self.stripes.get_stripe(slot).extents.iter());
        for (index, stored) in extents.filter(|(_, stored)| stored.reference_count > 0) {
            let extent = ExtentRef { slot, index };
            let mut parts = if stored.is_value {
                let ranges = self.find_live_ranges(extent).into_iter();
                ranges.map(|range| ExtentPiece::new(Bounds::Linear(range), Epoch::ZERO, extent)).collect()
            } else {
                compute_cover(self.find_pieces_of_extent(extent).0, PART_COUNT_MAX)
            };
            if sum_bytes(&parts) == stored.bounds.get_byte_count() {
                parts = vec![parts[0].with_bounds(stored.bounds.clone())];
            }
            parts.into_iter().try_for_each(|part| input.add_part(part))?;
        }
        ControlFlow::Continue(())
    }

    /// Lays out `parts` in array order, so that adjacent ones become one extent.
    fn build_plan(
        &self,
        container: ContainerId,
        parts: Vec<ExtentPiece>,
        progress: Option<MergeProgress>,
    ) -> Result<RewritePlan> {
        let slots: Vec<_> = parts.iter().map(|part| part.extent.slot).collect();
        self.stripes.inline.select_stripes(&slots).iter().try_for_each(|stripe| stripe.verify_payload().map(drop))?;
        let sources = self.stripes.get_locations(slots);
        let mut plan = RewritePlan {
            container,
            source_boxes: Vec::new(),
            sources,
            inline_runs: Vec::new(),
            targets: Vec::new(),
            progress,
            data_count_min: 0,
        };
        let mut parts_by_chunk = BTreeMap::<_, Vec<ExtentPiece>>::new();
        for part in parts {
            let stored = self.stripes.get_extent(part.extent);
            let key = (!stored.is_value).then(|| self.chunks.slab[stored.chunk_slot].key);
            if let Some(key) = key {
                // The new descriptor gets a new checksum, which must not vouch for a damaged old one.
                verify_extent(container, key.object, &self.stripes.get_descriptor(part.extent, key.chunk))?;
            }
            parts_by_chunk.entry(key).or_default().push(part);
        }
        for (key, mut parts) in parts_by_chunk {
            let dimension = self.sort_for_layout(&mut parts);
            for run in parts.chunk_by(|first, second| key.is_some() && self.can_share_extent(first, second, dimension))
            {
                let mut bounds = run[0].footprint.bounds.clone();
                run.iter().for_each(|part| bounds.include(&part.footprint.bounds));
                let parts = run.iter().map(|part| self.append_slices(part, &mut plan)).collect();
                plan.targets.push(SwapTarget {
                    chunk: key.map(|key| (key.object, key.chunk)),
                    bounds,
                    checksum: 0,
                    parts,
                });
            }
        }
        Ok(plan)
    }

    /// Appends the payload ranges of `part` to `plan`, and returns its description for the swap.
    fn append_slices(&self, part: &ExtentPiece, plan: &mut RewritePlan) -> SwapPart {
        let (stripe, stored) = (self.stripes.get_stripe(part.extent.slot).id, self.stripes.get_extent(part.extent));
        let (bounds, extent_bounds) = (part.footprint.bounds.clone(), stored.bounds.clone());
        let source = SourceBox { stripe, extent_offset: stored.offset, extent_bounds, bounds };
        if let Some(inline) = self.stripes.inline.find_stripe(part.extent.slot) {
            let ranges = source.list_slices().into_iter().map(|slice| slice.range);
            let bytes = ranges.flat_map(|range| &inline.payload[range.start as usize..range.get_end() as usize]);
            plan.inline_runs.push((plan.source_boxes.len(), bytes.copied().collect()));
        } else {
            append_source_box(source, &mut plan.source_boxes);
        }
        SwapPart { stripe, extent_index: part.extent.index, bounds: part.footprint.bounds.clone() }
    }
}

fn append_source_box(source: SourceBox, boxes: &mut Vec<SourceBox>) {
    if source.bounds.get_byte_count() <= STRIDED_BOX_BYTES_MAX || source.bounds[1..] == source.extent_bounds[1..] {
        return boxes.push(source);
    }
    for bounds in source.bounds.split_in_half() {
        append_source_box(SourceBox { bounds, ..source.clone() }, boxes);
    }
}

/// Returns whether a rewrite reaches half of a plan's limits at the width `data_count_max`.
pub fn is_full_rewrite(payload_bytes: u32, extent_count: usize, data_count_max: u8) -> bool {
    u64::from(payload_bytes) >= get_payload_bytes_max(data_count_max) / 2 || extent_count >= PART_COUNT_MAX / 2
}
