//! Replaces the pieces of one new extent by as few as show the same bytes at every readable epoch.
//!
//! Neighbours that a snapshot sees together usually end at different epochs, so merging only equal lifetimes would
//! leave a piece per later overwrite. Instead each piece is cut at the readable epochs, the parts merge in space, and
//! what stayed the same across an epoch is joined again. A snapshot then has one piece per contiguous run.

use epochstore_protocol::Epoch;

use crate::container::Container;
use crate::piece::{ExtentPiece, Footprint, sort_along_dimension};

impl Container {
    /// `pieces` must reference one extent, and be visible at some readable epoch. They merge along `dimension`.
    pub fn coalesce_pieces(&self, pieces: Vec<ExtentPiece>, dimension: usize) -> Vec<ExtentPiece> {
        if pieces.len() == 1 {
            return pieces;
        }
        let boundaries = self.list_boundaries(&pieces);
        let mut parts = Vec::with_capacity(pieces.len());
        for mut piece in pieces {
            for &boundary in &boundaries {
                if self.round_up_to_readable(piece.footprint.start) < boundary && boundary < piece.footprint.end {
                    let footprint = Footprint { end: boundary, ..piece.footprint.clone() };
                    parts.push(ExtentPiece { footprint, extent: piece.extent });
                    piece.footprint.start = boundary;
                }
            }
            parts.push(piece);
        }
        self.merge_in_space(&mut parts, dimension);
        self.join_in_time(&mut parts);
        parts
    }

    /// Returns the pins and the horizon, ascending, at which the set of visible `pieces` differs from the one before.
    fn list_boundaries(&self, pieces: &[ExtentPiece]) -> Vec<Epoch> {
        let epochs = pieces.iter().flat_map(|piece| [piece.footprint.start, piece.footprint.end]);
        let settled = epochs.filter(|&epoch| epoch <= self.retention.horizon);
        let mut boundaries: Vec<_> = settled.map(|epoch| self.round_up_to_readable(epoch)).collect();
        boundaries.sort_unstable();
        boundaries.dedup();
        boundaries
    }

    /// Returns `write_epoch`, `start` and `end`, rounded up to readable epochs. Pieces with equal results are visible
    /// to exactly the same reads.
    fn get_lifetime_class(&self, ExtentPiece { footprint, .. }: &ExtentPiece) -> [Epoch; 3] {
        [footprint.write_epoch, footprint.start, footprint.end].map(|epoch| self.round_up_to_readable(epoch))
    }

    /// A merged piece is visible while all of its parts were.
    fn merge_in_space(&self, pieces: &mut Vec<ExtentPiece>, dimension: usize) {
        sort_along_dimension(pieces, dimension, |piece| self.get_lifetime_class(piece));
        pieces.dedup_by(|next, merged| {
            let can_merge = merged.footprint.bounds.is_continued_by(&next.footprint.bounds, dimension)
                && merged.footprint.start <= self.retention.horizon
                && self.get_lifetime_class(merged) == self.get_lifetime_class(next);
            if can_merge {
                let (merged, next) = (&mut merged.footprint, &next.footprint);
                merged.bounds.include(&next.bounds);
                merged.start = merged.start.max(next.start);
                merged.end = merged.end.min(next.end);
                merged.write_epoch = merged.write_epoch.max(next.write_epoch);
            }
            can_merge
        });
    }

    fn join_in_time(&self, pieces: &mut Vec<ExtentPiece>) {
        pieces.sort_unstable();
        pieces.dedup_by(|next, joined| {
            let ([write_class, _, end_class], [next_write_class, next_start_class, _]) =
                (self.get_lifetime_class(joined), self.get_lifetime_class(next));
            let can_join = joined.footprint.bounds == next.footprint.bounds
                && next.footprint.start <= self.retention.horizon
                && (write_class, end_class) == (next_write_class, next_start_class);
            if can_join {
                joined.footprint.end = next.footprint.end;
            }
            can_join
        });
    }
}
