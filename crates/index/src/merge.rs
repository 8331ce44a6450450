//! Finds runs of small adjacent pieces that one extent can replace.
//!
//! A chunk gets a merge pass when its small writes since the last pass amount to a fixed fraction of its pieces, so the
//! scan costs a constant per write. A pass moves through the chunk's rows in windows, one per plan, and always advances.

use std::ops::ControlFlow;

use epochstore_protocol::{Epoch, Span};
use serde::{Deserialize, Serialize};

use crate::bounds::get_rows_from;
use crate::chunk::Chunk;
use crate::container::Container;
use crate::piece::{Filter, Footprint, Piece};
use crate::records::MergeProgress;
use crate::rewrite::PART_COUNT_MAX;

/// Only pieces below this size are copied to be merged. It is half of the smallest piece of a normal checkpoint.
const SMALL_PIECE_BYTES: u64 = 32 << 10;
/// A pass needs this many small writes, and at least the chunk's latest piece count divided by `PASS_DIVISOR`.
const PASS_WRITE_COUNT_MIN: u32 = 16;
const PASS_DIVISOR: usize = 8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MergePass {
    /// The pass waits until the horizon reaches this.
    pub due_epoch: Epoch,
    next_row: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MergeState {
    /// The count of small writes since the last pass was scheduled.
    small_write_count: u32,
    pub pass: Option<MergePass>,
    has_had_pass: bool,
}

/// A piece's `write_epoch`, `start` and `end`, rounded up to readable epochs. Pieces with equal classes are visible to
/// exactly the same reads: there is no pin between their epochs.
pub type MergeClass = [Epoch; 3];

impl Container {
    pub fn get_merge_class(&self, footprint: &Footprint) -> MergeClass {
        [footprint.write_epoch, footprint.start, footprint.end].map(|epoch| self.round_up_to_readable(epoch))
    }

    /// Sorts `pieces` of one chunk so that those for which [`Self::can_merge`] holds are consecutive.
    pub fn sort_for_merge(&self, pieces: &mut [Piece]) {
        pieces.sort_by_cached_key(|piece| {
            let (columns, rows) = piece.footprint.bounds.get_row_order();
            (self.get_merge_class(&piece.footprint), columns.to_vec(), rows, piece.extent, piece.footprint.start)
        });
    }

    pub fn can_merge(&self, first: &Piece, second: &Piece) -> bool {
        let (first, second) = (&first.footprint, &second.footprint);
        first.bounds.is_continued_by(&second.bounds)
            && first.start <= self.retention.horizon
            && self.get_merge_class(first) == self.get_merge_class(second)
    }

    pub fn count_write_for_merge(&mut self, chunk_slot: u32, byte_count: u64) {
        if byte_count < SMALL_PIECE_BYTES {
            let state = &mut self.chunks.slab[chunk_slot].merge;
            state.small_write_count = state.small_write_count.saturating_add(1);
            self.schedule_merge_pass(chunk_slot);
        }
    }

    /// Schedules another pass in the chunks where `removed_pin` may have prevented merges.
    pub fn repeat_merge_passes(&mut self, removed_pin: Epoch) {
        for chunk_slot in self.chunks.slab.list_slots() {
            let chunk = &mut self.chunks.slab[chunk_slot];
            if chunk.merge.has_had_pass && chunk.last_epoch > removed_pin {
                chunk.merge.small_write_count = u32::MAX;
                self.schedule_merge_pass(chunk_slot);
            }
        }
    }

    pub fn end_merge_pass(&mut self, chunk_slot: u32) {
        if let Some(pass) = self.chunks.slab[chunk_slot].merge.pass.take() {
            self.merge_queue.remove(&(pass.due_epoch, chunk_slot));
        }
    }

    /// Ignores `progress` unless the pass is still where its plan found it.
    pub fn advance_merge_pass(&mut self, progress: MergeProgress) {
        let pass = self.chunks.slab.get_mut(progress.chunk_slot).and_then(|chunk| chunk.merge.pass.as_mut());
        let Some(pass) = pass.filter(|pass| pass.next_row == progress.start) else { return };
        if let Some(end) = progress.end {
            pass.next_row = end;
        } else {
            self.end_merge_pass(progress.chunk_slot);
            self.schedule_merge_pass(progress.chunk_slot);
        }
    }

    /// Returns the slot of a chunk whose pass is due, and the pass's next row.
    pub fn find_due_merge_pass(&self) -> Option<(u32, u32)> {
        let &(_, chunk_slot) =
            self.merge_queue.first().filter(|(due_epoch, _)| *due_epoch <= self.retention.horizon)?;
        Some((chunk_slot, self.chunks.slab[chunk_slot].merge.pass?.next_row))
    }

    /// Returns the pieces to merge in the window that starts at `first_row`, up to `payload_bytes_max`.
    pub fn select_merge_pieces(
        &self,
        chunk_slot: u32,
        first_row: u32,
        payload_bytes_max: u64,
    ) -> (Vec<Piece>, MergeProgress) {
        let chunk = &self.chunks.slab[chunk_slot];
        let mut end_row = self.find_window_end(chunk, first_row);
        let rows = [Span::from_bounds(first_row, end_row.unwrap_or(u32::MAX))];
        let mut pieces = chunk.copy_pieces(&self.select_settled(&rows), |piece| {
            let (bounds, [write_class, start_class, _]) =
                (&piece.footprint.bounds, self.get_merge_class(&piece.footprint));
            // Otherwise it is the remainder of a piece that a pin retains, and a copy would store its bytes twice.
            let owns_bytes = write_class == start_class && !piece.is_tombstone();
            owns_bytes && bounds[0].start >= first_row && bounds.get_byte_count() < SMALL_PIECE_BYTES
        });
        self.sort_for_merge(&mut pieces);
        let runs = pieces.chunk_by(|first, second| self.can_merge(first, second));
        let mut selected: Vec<_> = runs.filter(|run| run.len() > 1).flatten().cloned().collect();
        selected.sort_unstable();
        let mut payload_bytes = 0;
        let first_excluded = selected.iter().enumerate().position(|(index, piece)| {
            payload_bytes += piece.footprint.bounds.get_byte_count();
            payload_bytes > payload_bytes_max || index == PART_COUNT_MAX
        });
        if let Some(index) = first_excluded {
            end_row = Some(selected[index].footprint.bounds[0].start.max(first_row + 1));
            selected.truncate(index);
        }
        (selected, MergeProgress { chunk_slot, start: first_row, end: end_row })
    }

    fn select_settled<'a>(&self, spans: &'a [Span]) -> Filter<'a> {
        Filter { start_max: self.retention.horizon, ..Filter::new(spans) }
    }

    /// Returns the end of the longest window in which at most `PART_COUNT_MAX` pieces start, but at least one row, or
    /// `None` if that is the rest of the chunk.
    fn find_window_end(&self, chunk: &Chunk, first_row: u32) -> Option<u32> {
        let is_too_long = |rows: Span| {
            let mut piece_count = 0;
            let count_piece = |piece: &Piece| {
                piece_count += usize::from(piece.footprint.bounds[0].start >= first_row);
                if piece_count > PART_COUNT_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            };
            chunk.visit_pieces(&self.select_settled(&[rows]), count_piece).is_break()
        };
        if !is_too_long(get_rows_from(first_row)) {
            return None;
        }
        let (mut low, mut high) = (first_row + 1, u32::MAX);
        while high - low > 1 {
            let middle = low.midpoint(high);
            *(if is_too_long(Span::from_bounds(first_row, middle)) { &mut high } else { &mut low }) = middle;
        }
        Some(low)
    }

    fn schedule_merge_pass(&mut self, chunk_slot: u32) {
        let Chunk { merge, latest, last_epoch, .. } = &mut self.chunks.slab[chunk_slot];
        let write_count_min = PASS_WRITE_COUNT_MIN.max((latest.get_piece_count() / PASS_DIVISOR) as u32);
        if merge.pass.is_none() && merge.small_write_count >= write_count_min {
            let pass = MergePass { due_epoch: *last_epoch, next_row: 0 };
            *merge = MergeState { small_write_count: 0, pass: Some(pass), has_had_pass: true };
            self.merge_queue.insert((pass.due_epoch, chunk_slot));
        }
    }
}
