//! Finds runs of adjacent pieces that one extent can replace.
//!
//! A chunk gets a *regular* pass when its small writes since the last one amount to a fixed fraction of its pieces, so
//! the scan costs a constant per write. It copies only small pieces. Once the writes stop, *final* passes also combine
//! the results of earlier rewrites, until one finds nothing or the copy budget that the small writes earned is spent.
//! No pass copies a large piece as its client wrote it. A pass moves through the chunk's rows in windows, one per plan,
//! and always advances. Each plan merges along one dimension, so pieces that are interleaved in several take several
//! passes.

use std::ops::ControlFlow;

use epochstore_protocol::{Epoch, Span, Threshold, define_threshold};

use crate::bounds::get_rows_from;
use crate::chunk::{Chunk, MergePass};
use crate::container::Container;
use crate::coverage::sum_bytes;
use crate::piece::{ExtentPiece, Filter, sort_along_dimension};
use crate::records::MergeProgress;
use crate::rewrite::PART_COUNT_MAX;

/// A smaller piece is always worth copying to be merged. It is half of the smallest piece of a normal checkpoint.
const SMALL_PIECE_BYTES: Threshold<u64> = define_threshold!(32 << 10, 512..=4096);
/// A regular pass needs this many small writes, and at least the chunk's latest piece count divided by `PASS_DIVISOR`.
const PASS_WRITE_COUNT_MIN: Threshold<u32> = define_threshold!(16, 1..=4);
const PASS_DIVISOR: usize = 8;
/// What a small write adds to its chunk's budget, which bounds the write amplification of final passes.
const BUDGET_BYTES_PER_WRITE: u32 = 16 << 10;
/// What a final pass costs per piece that it scans.
const BUDGET_BYTES_PER_PIECE: u32 = 1 << 10;
/// A final pass starts only with this budget.
const BUDGET_BYTES_MIN: Threshold<u32> = define_threshold!(1 << 20, 16_384..=65_536);
/// The search for a window's end examines this many pieces at a time.
const SAMPLE_COUNT_MAX: usize = 4 * PART_COUNT_MAX;

impl Chunk {
    /// Returns whether the pass is a final one that a later write has made premature.
    fn is_pass_superseded(&self) -> bool {
        self.merge.pass.is_some_and(|pass| pass.is_final && self.last_epoch > pass.due_epoch)
    }
}

/// The layout of a rewrite.
impl Container {
    /// Sorts `pieces` of one chunk so that those for which [`Self::can_share_extent`] holds are consecutive. Returns
    /// the dimension for which it holds most often. Among equals that is the slowest, whose payloads concatenate.
    pub fn sort_for_layout(&self, pieces: &mut [ExtentPiece]) -> usize {
        let get_class = |piece: &ExtentPiece| self.round_up_to_readable(piece.footprint.write_epoch);
        let dimension_count = pieces.first().map_or(1, |piece| piece.footprint.bounds.len());
        let count_merges = |&dimension: &usize| {
            sort_along_dimension(pieces, dimension, get_class);
            pieces.windows(2).filter(|pair| self.can_share_extent(&pair[0], &pair[1], dimension)).count()
        };
        let dimension = (0..dimension_count).rev().max_by_key(count_merges).unwrap_or(0);
        sort_along_dimension(pieces, dimension, get_class);
        dimension
    }

    /// Returns whether `second` continues `first` along `dimension`, and no readable epoch lies between their writes.
    pub fn can_share_extent(&self, first: &ExtentPiece, second: &ExtentPiece, dimension: usize) -> bool {
        let (first, second) = (&first.footprint, &second.footprint);
        first.bounds.is_continued_by(&second.bounds, dimension)
            && first.write_epoch <= self.retention.horizon
            && self.round_up_to_readable(first.write_epoch) == self.round_up_to_readable(second.write_epoch)
    }
}

/// Scheduling.
impl Container {
    pub fn count_write_for_merge(&mut self, chunk_slot: u32, byte_count: u64) {
        if !SMALL_PIECE_BYTES.is_reached_by(byte_count) {
            let state = &mut self.chunks.slab[chunk_slot].merge;
            state.small_write_count = state.small_write_count.saturating_add(1);
            state.budget_bytes = state.budget_bytes.saturating_add(BUDGET_BYTES_PER_WRITE);
            state.is_unsettled = true;
            self.schedule_merge_pass(chunk_slot);
        }
    }

    /// Schedules another pass in the chunks where `removed_pin` may have prevented merges.
    pub fn repeat_merge_passes(&mut self, removed_pin: Epoch) {
        for chunk_slot in self.chunks.slab.list_slots() {
            let chunk = &mut self.chunks.slab[chunk_slot];
            if chunk.merge.has_had_pass && chunk.last_epoch > removed_pin {
                (chunk.merge.small_write_count, chunk.merge.is_unsettled) = (u32::MAX, true);
                self.schedule_merge_pass(chunk_slot);
            }
        }
    }

    pub fn end_merge_pass(&mut self, chunk_slot: u32) {
        if let Some(pass) = self.chunks.slab[chunk_slot].merge.pass.take() {
            self.merge_queue.remove(&(pass.due_epoch, chunk_slot));
        }
    }

    /// Ignores `progress` unless the pass is still where its plan found it. `has_merged` is whether its swap reduced the
    /// piece count: only then does a final pass earn a successor, so the passes end.
    pub fn advance_merge_pass(&mut self, progress: MergeProgress, copied_bytes: u32, has_merged: bool) {
        let Some(chunk) = self.chunks.slab.get_mut(progress.chunk_slot) else { return };
        let (is_superseded, piece_count) = (chunk.is_pass_superseded(), chunk.get_piece_count() as u32);
        let state = &mut chunk.merge;
        let Some(pass) = state.pass.as_mut().filter(|pass| pass.next_row == progress.start) else { return };
        if pass.is_final {
            let scanned_count = if pass.next_row == 0 && !is_superseded { piece_count } else { 0 };
            let cost_bytes = copied_bytes.saturating_add(scanned_count.saturating_mul(BUDGET_BYTES_PER_PIECE));
            state.budget_bytes = state.budget_bytes.saturating_sub(cost_bytes);
            state.is_unsettled |= is_superseded || has_merged;
        }
        if let Some(end) = progress.end {
            pass.next_row = end;
        } else {
            self.end_merge_pass(progress.chunk_slot);
            self.schedule_merge_pass(progress.chunk_slot);
        }
    }

    /// Returns the slot of a chunk whose pass is due, and the pass.
    pub fn find_due_merge_pass(&self) -> Option<(u32, MergePass)> {
        let &(_, chunk_slot) =
            self.merge_queue.first().filter(|(due_epoch, _)| *due_epoch <= self.retention.horizon)?;
        Some((chunk_slot, self.chunks.slab[chunk_slot].merge.pass?))
    }

    fn schedule_merge_pass(&mut self, chunk_slot: u32) {
        let Chunk { merge, latest, last_epoch, .. } = &mut self.chunks.slab[chunk_slot];
        let write_count_min = PASS_WRITE_COUNT_MIN
            .get_value_for(merge.small_write_count)
            .max((latest.get_piece_count() / PASS_DIVISOR) as u32);
        let is_final = merge.small_write_count < write_count_min;
        if merge.pass.is_some()
            || (is_final && !(merge.is_unsettled && BUDGET_BYTES_MIN.is_reached_by(merge.budget_bytes)))
        {
            return;
        }
        if is_final {
            merge.is_unsettled = false;
        } else {
            merge.small_write_count = 0;
        }
        (merge.pass, merge.has_had_pass) = (Some(MergePass { due_epoch: *last_epoch, next_row: 0, is_final }), true);
        self.merge_queue.insert((*last_epoch, chunk_slot));
    }
}

/// Selection.
impl Container {
    /// Returns the pieces to merge in the next window of `pass`, up to `payload_bytes_max`.
    pub fn select_merge_pieces(
        &self,
        chunk_slot: u32,
        pass: MergePass,
        payload_bytes_max: u64,
    ) -> (Vec<ExtentPiece>, MergeProgress) {
        let (chunk, first_row) = (&self.chunks.slab[chunk_slot], pass.next_row);
        if chunk.is_pass_superseded() || (pass.is_final && chunk.merge.budget_bytes == 0) {
            return (Vec::new(), MergeProgress { chunk_slot, start: first_row, end: None });
        }
        let mut end_row = self.find_window_end(chunk, first_row);
        let mut search_end_row = end_row;
        // If one row fills a window, the neighbours along the first dimension are in the next window that has any piece.
        for _ in 0..if chunk.key.dimension_count > 1 { 2 } else { 0 } {
            search_end_row = search_end_row.and_then(|row| self.find_window_end(chunk, row));
        }
        let rows = [Span::from_bounds(first_row, search_end_row.unwrap_or(u32::MAX))];
        let mut pieces = chunk.copy_pieces(&self.select_settled(&rows), |piece| {
            piece.footprint.bounds[0].start >= first_row && self.is_worth_merging(piece, pass)
        });
        let dimension = self.sort_for_layout(&mut pieces);
        let mut runs = self.split_into_runs(&pieces, dimension, payload_bytes_max);
        runs.retain(|run| end_row.is_none_or(|end_row| run[0].footprint.bounds[0].start < end_row));
        runs.sort_unstable_by_key(|run| &run[0]);
        let (mut selected, mut payload_bytes) = (Vec::new(), 0);
        for run in runs {
            payload_bytes += sum_bytes(run);
            if payload_bytes > payload_bytes_max || selected.len() + run.len() > PART_COUNT_MAX {
                end_row = Some(run[0].footprint.bounds[0].start.max(first_row + 1));
                break;
            }
            selected.extend_from_slice(run);
        }
        (selected, MergeProgress { chunk_slot, start: first_row, end: end_row })
    }

    fn is_worth_merging(&self, piece: &ExtentPiece, pass: MergePass) -> bool {
        let footprint = &piece.footprint;
        // Otherwise it is the remainder of a piece that a pin retains, and a copy would store its bytes twice.
        let owns_bytes = !piece.is_tombstone() && footprint.start <= self.round_up_to_readable(footprint.write_epoch);
        let is_rewritten = || self.stripes.get_stripe(piece.extent.slot).origin.is_rewrite();
        owns_bytes
            && (!SMALL_PIECE_BYTES.is_reached_by(footprint.bounds.get_byte_count())
                || (pass.is_final && is_rewritten()))
    }

    /// Returns the runs of at least two of the sorted `pieces` that can share an extent, each within a plan's limits.
    fn split_into_runs<'a>(
        &self,
        mut pieces: &'a [ExtentPiece],
        dimension: usize,
        run_bytes_max: u64,
    ) -> Vec<&'a [ExtentPiece]> {
        let mut runs = Vec::new();
        while let Some(first) = pieces.first() {
            let mut run_bytes = first.footprint.bounds.get_byte_count();
            let extensions = pieces.windows(2).take(PART_COUNT_MAX - 1).take_while(|pair| {
                run_bytes += pair[1].footprint.bounds.get_byte_count();
                run_bytes <= run_bytes_max && self.can_share_extent(&pair[0], &pair[1], dimension)
            });
            let (run, rest) = pieces.split_at(extensions.count() + 1);
            runs.extend((run.len() > 1).then_some(run));
            pieces = rest;
        }
        runs
    }

    fn select_settled<'a>(&self, spans: &'a [Span]) -> Filter<'a> {
        Filter { start_max: self.retention.horizon, ..Filter::new(spans) }
    }

    /// Returns the end of the longest window in which at most `PART_COUNT_MAX` pieces start, but at least one row, or
    /// `None` if that is the rest of the chunk.
    fn find_window_end(&self, chunk: &Chunk, first_row: u32) -> Option<u32> {
        let mut rows = get_rows_from(first_row);
        let mut starts = Vec::new();
        // A search that finds too many pieces is repeated on fewer rows. The result is the start of the
        // first piece in excess, whichever pieces the earlier searches happened to find.
        loop {
            starts.clear();
            let search = chunk.visit_pieces(&self.select_settled(&[rows]), |piece| {
                starts.extend(Some(piece.footprint.bounds[0].start).filter(|&start| start >= first_row));
                if starts.len() > SAMPLE_COUNT_MAX { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
            if starts.len() > PART_COUNT_MAX {
                let end_row = *starts.select_nth_unstable(PART_COUNT_MAX).1;
                rows = Span::from_bounds(first_row, end_row.max(first_row + 1));
            }
            if search.is_continue() || rows.length == 1 {
                return Some(rows.get_end()).filter(|&end_row| end_row < u32::MAX);
            }
        }
    }
}
