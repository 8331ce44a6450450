//! The bytes of one extent that its pieces cover. Pieces of different epochs can overlap.

use std::cmp::Reverse;

use crate::piece::{ExtentPiece, Filter};
use crate::tree::PieceTree;

/// Returns disjoint boxes that cover the largest `piece_count_max` of `pieces`, each with the version of one of them.
///
/// A remainder lies inside the piece that it was cut from, so in this order most pieces add one box or none.
pub fn compute_cover(mut pieces: Vec<&ExtentPiece>, piece_count_max: usize) -> Vec<ExtentPiece> {
    let get_order = |piece: &&ExtentPiece| Reverse(piece.footprint.bounds.get_byte_count());
    let compare = |left: &&ExtentPiece, right: &&ExtentPiece| {
        get_order(left).cmp(&get_order(right)).then_with(|| left.cmp(right))
    };
    if pieces.len() > piece_count_max {
        pieces.select_nth_unstable_by(piece_count_max, compare);
        pieces.truncate(piece_count_max);
    }
    pieces.sort_unstable_by(compare);
    if are_simultaneous(&pieces) {
        return pieces.into_iter().cloned().collect();
    }
    let (mut parts, mut covered) = (Vec::new(), PieceTree::default());
    for piece in pieces {
        let bounds = &piece.footprint.bounds;
        let mut holes = Vec::new();
        covered.collect_into(&Filter::new(bounds), &mut holes);
        for part in bounds.to_box().subtract_holes(holes.iter().map(|hole| &hole.footprint.bounds[..]).collect()) {
            covered.insert(ExtentPiece::new((&part).into(), piece.footprint.start, piece.extent));
            parts.push(piece.with_bounds((&part).into()));
        }
    }
    parts
}

/// Returns the count of bytes that at least one of `pieces` covers.
pub fn count_covered_bytes(pieces: Vec<&ExtentPiece>) -> u64 {
    if are_simultaneous(&pieces) { sum_bytes(pieces) } else { sum_bytes(&compute_cover(pieces, usize::MAX)) }
}

pub fn sum_bytes<'a>(pieces: impl IntoIterator<Item = &'a ExtentPiece>) -> u64 {
    pieces.into_iter().map(|piece| piece.footprint.bounds.get_byte_count()).sum()
}

/// Returns whether some epoch sees all `pieces`, in which case they are disjoint.
fn are_simultaneous(pieces: &[&ExtentPiece]) -> bool {
    pieces.iter().map(|piece| piece.footprint.start).max() < pieces.iter().map(|piece| piece.footprint.end).min()
}
