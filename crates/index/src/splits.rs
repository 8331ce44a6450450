//! Predicts how many pieces an update cuts.
//!
//! A box of several dimensions can cut any number of pieces, as a column does to rows, so their memory is not in
//! proportion to the size of the update. Those pieces include the update's earlier boxes, and what these have cut off.

use std::collections::{BTreeMap, BTreeSet};

use epochstore_protocol::{ChunkBox, Epoch, Mutation};

use crate::bounds::Bounds;
use crate::chunk::ChunkKey;
use crate::container::Container;
use crate::memory::SPLIT_BYTES;
use crate::piece::{ExtentPiece, Filter, Footprint};
use crate::stripe::ExtentRef;
use crate::tree::PieceTree;
use crate::update::{IndexUpdate, iter_mutation_regions};

/// A box that is written or punched.
struct Hole<'a> {
    bounds: &'a ChunkBox,
    is_written: bool,
}

impl Container {
    /// Returns whether the pieces that `update` cuts would take more than `bytes_max` of new memory.
    pub fn exceeds_split_memory(&self, update: &IndexUpdate, bytes_max: usize) -> bool {
        let (mut remaining_count, no_pieces) = (bytes_max / SPLIT_BYTES, PieceTree::default());
        list_holes(update).iter().any(|(key, holes)| {
            let stored = self.chunks.slots.get(key).map_or(&no_pieces, |&slot| &self.chunks.slab[slot].latest);
            subtract_splits(stored, holes, &mut remaining_count).is_none()
        })
    }
}

/// Returns the boxes of several dimensions, by chunk and in order.
fn list_holes(update: &IndexUpdate) -> BTreeMap<ChunkKey, Vec<Hole<'_>>> {
    let mut holes = BTreeMap::<_, Vec<_>>::new();
    for mutation in update.iter_mutations() {
        let is_written = matches!(mutation, Mutation::WriteExtents { .. });
        for (object, region) in iter_mutation_regions(mutation).filter(|(_, region)| region.bounds.0.len() > 1) {
            holes.entry(ChunkKey::new(object, region)).or_default().push(Hole { bounds: &region.bounds, is_written });
        }
    }
    holes
}

/// Cuts `holes` out of a model of `stored`, and takes each cut from `remaining_count`. Returns `None` if that runs out.
fn subtract_splits(stored: &PieceTree, holes: &[Hole], remaining_count: &mut usize) -> Option<()> {
    let (mut added, mut removed, mut remainders) = (PieceTree::default(), BTreeSet::new(), Vec::new());
    for (index, hole) in holes.iter().enumerate() {
        let (hole_bounds, mut stored_pieces, mut added_pieces) = (Bounds::from(hole.bounds), Vec::new(), Vec::new());
        stored.collect_into(&Filter::new(&hole_bounds), &mut stored_pieces);
        stored_pieces.retain(|piece| removed.insert(&piece.footprint.bounds));
        added.collect_into(&Filter::new(&hole_bounds), &mut added_pieces);
        let added_pieces = Vec::from_iter(added_pieces.into_iter().cloned());
        let cut_pieces = stored_pieces
            .into_iter()
            .chain(&added_pieces)
            .filter(|piece| !hole_bounds.contains(&piece.footprint.bounds));
        *remaining_count = remaining_count.checked_sub(cut_pieces.clone().count())?;
        if index + 1 == holes.len() {
            break;
        }
        added_pieces.iter().for_each(|piece| drop(added.remove(&piece.footprint)));
        for piece in cut_pieces {
            piece.footprint.bounds.to_box().subtract_into(hole.bounds, &mut remainders);
            remainders.drain(..).for_each(|remainder| added.insert(build_piece(Bounds::from(&remainder))));
        }
        if hole.is_written {
            added.insert(build_piece(hole_bounds));
        }
    }
    Some(())
}

fn build_piece(bounds: Bounds) -> ExtentPiece {
    let footprint = Footprint { bounds, start: Epoch::ZERO, end: Epoch::MAX, write_epoch: Epoch::ZERO };
    ExtentPiece { footprint, extent: ExtentRef::NONE }
}
