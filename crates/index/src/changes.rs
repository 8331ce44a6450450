//! Lists what differs between two epochs, from metadata alone.
//!
//! A box differs if it was written or punched in between, unless both epochs see the same stored bytes, as they do
//! after a rollback. A cursor names a row rather than a piece, so it stays valid when a swap cuts or merges pieces.

use std::borrow::Cow;
use std::ops::ControlFlow;

use bytes::Bytes;
use epochstore_protocol::{
    Change, ChunkBox, ChunkRegion, Epoch, Error, ObjectId, QueryResult, RESULT_ENTRY_COUNT_MAX, Result, Span, ValueKey,
    decode, encode,
};
use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};

use crate::bounds::get_rows_from;
use crate::chunk::{Chunk, ChunkKey};
use crate::container::Container;
use crate::piece::{ExtentPiece, Filter, LAST_EPOCH};
use crate::query::{PAGE_ENTRY_COUNT_MAX, RESULT_BYTES_MAX};
use crate::value_table::{make_first_key, select_visible};

/// Upper bound of the disjoint boxes of a chunk's difference, relative to its pieces.
const BOX_COUNT_PER_PIECE_MAX: usize = 2;

/// The first position that a page has not covered. In each object the chunks precede the values.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Cursor {
    Row(ChunkKey, u32),
    Value(ValueKey),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct ChangedBox {
    bounds: ChunkBox,
    /// Whether it is a part of the base, rather than of the later state.
    is_hidden: bool,
}

#[derive(Default)]
struct ChangePage {
    changes: Vec<Change>,
    key_bytes: usize,
}

impl ChangePage {
    fn is_full(&self) -> bool {
        PAGE_ENTRY_COUNT_MAX.is_reached_by(self.changes.len()) || self.key_bytes >= RESULT_BYTES_MAX
    }

    /// Adds the changed `boxes` of a chunk, clipped to the rows that fit.
    fn add_boxes(&mut self, key: ChunkKey, mut boxes: Vec<ChangedBox>) -> ControlFlow<Cursor> {
        boxes.sort_unstable();
        let mut end_row =
            boxes.get(PAGE_ENTRY_COUNT_MAX.get_value() - self.changes.len()).map(|excluded| excluded.bounds.0[0].start);
        if self.changes.is_empty() && end_row == boxes.first().map(|first| first.bounds.0[0].start) {
            // One row has more boxes than a page, and the cursor must still advance.
            end_row = end_row.map(|row| row + 1);
        }
        let rows = Span::from_bounds(0, end_row.unwrap_or(u32::MAX));
        self.changes.extend(boxes.into_iter().filter_map(|ChangedBox { bounds, is_hidden }| {
            let region = ChunkRegion { chunk: key.chunk, bounds: clip_rows(bounds, rows)? };
            Some(if is_hidden { Change::HiddenRegion(key.object, region) } else { Change::Region(key.object, region) })
        }));
        end_row.map_or(ControlFlow::Continue(()), |row| ControlFlow::Break(Cursor::Row(key, row)))
    }
}

impl Container {
    pub fn list_changes(&self, base: Epoch, cursor: Option<&[u8]>, epoch: Epoch) -> Result<QueryResult> {
        if base.min(LAST_EPOCH) > epoch {
            return Err(Error::InvalidArgument(format!("base epoch {base} is above the query's epoch {epoch}")));
        }
        // The empty state needs no retained version.
        if base != Epoch::ZERO {
            self.check_readable(base)?;
        }
        let start = match cursor {
            Some(bytes) => decode(bytes)?,
            None => Cursor::Row(ChunkKey { object: ObjectId(0), chunk: 0, dimension_count: 0 }, 0),
        };
        let mut page = ChangePage::default();
        let cursor = self.fill_page(&mut page, &start, base, epoch).break_value().map(|cursor| encode(&cursor).into());
        Ok(QueryResult::Changes { changes: page.changes, cursor })
    }

    /// Returns the keys from `first_key` on that may differ between `epochs`, ascending, and whether each does.
    fn iter_value_changes(
        &self,
        first_key: &ValueKey,
        epochs: [Epoch; 2],
    ) -> impl Iterator<Item = (Cow<'_, ValueKey>, bool)> {
        let table_keys = self.values.versions.range(first_key..).map(move |(key, versions)| {
            let [old, new] = epochs.map(|epoch| select_visible(versions, epoch).map(|(_, value)| value));
            (Cow::Borrowed(key), old != new)
        });
        // No other version shares the stripes of an archived value, so its key differs if only one epoch sees it.
        let archived_keys = self.archive.iter_differing_keys(first_key, ObjectId(u128::MAX), epochs);
        let archived_keys = archived_keys.map(|key| (Cow::Owned(key), true));
        table_keys.merge_join_by(archived_keys, |left, right| left.0.cmp(&right.0)).map(EitherOrBoth::into_right)
    }

    fn fill_page(&self, page: &mut ChangePage, start: &Cursor, base: Epoch, epoch: Epoch) -> ControlFlow<Cursor> {
        let (first_chunk, first_key) = match start {
            Cursor::Row(key, _) => (*key, make_first_key(key.object, Bytes::new())),
            Cursor::Value(key) => {
                (ChunkKey { object: key.object, chunk: u64::MAX, dimension_count: u8::MAX }, key.clone())
            }
        };
        let mut chunks = self.chunks.slots.range(first_chunk..).peekable();
        let mut values = self.iter_value_changes(&first_key, [base, epoch]).peekable();
        loop {
            let next_value_object = values.peek().map(|(key, _)| key.object);
            if let Some((&key, &slot)) =
                chunks.next_if(|(key, _)| next_value_object.is_none_or(|object| key.object <= object))
            {
                let first_row = match *start {
                    Cursor::Row(first_chunk, row) if first_chunk == key => row,
                    _ => 0,
                };
                if page.is_full() {
                    return ControlFlow::Break(Cursor::Row(key, first_row));
                }
                page.add_boxes(key, find_changed_boxes(&self.chunks.slab[slot], first_row, base, epoch))?;
            } else if let Some((key, is_changed)) = values.next() {
                if page.is_full() {
                    return ControlFlow::Break(Cursor::Value(key.into_owned()));
                }
                if is_changed {
                    page.key_bytes += key.dkey.len() + key.akey.len();
                    page.changes.push(Change::Value(key.into_owned()));
                }
            } else {
                return ControlFlow::Continue(());
            }
        }
    }
}

/// Returns boxes that cover exactly what differs from `first_row` on. They are disjoint, unless that takes far more
/// boxes than the chunk has pieces: N rows minus N columns are N^2 boxes.
fn find_changed_boxes(chunk: &Chunk, first_row: u32, base: Epoch, epoch: Epoch) -> Vec<ChangedBox> {
    if chunk.last_epoch <= base {
        return Vec::new();
    }
    let rows = [get_rows_from(first_row)];
    let subtract_visible = |piece: &ExtentPiece, other_epoch: Epoch, is_hole: &dyn Fn(&ExtentPiece) -> bool| {
        let others = chunk.find_pieces(&Filter::select_visible(&piece.footprint.bounds, other_epoch));
        let holes = others.into_iter().filter(|other| is_hole(other)).map(|other| &other.footprint.bounds[..]);
        piece.footprint.bounds.to_box().subtract_holes(holes.collect())
    };
    let written = (chunk.find_pieces(&Filter::select_visible(&rows, epoch)).into_iter())
        .filter(|piece| piece.footprint.write_epoch > base)
        .flat_map(|piece| subtract_visible(piece, base, &|other| other.extent == piece.extent));
    let mut hidden = chunk.find_pieces(&Filter::select_visible(&rows, base));
    hidden.retain(|piece| piece.footprint.end <= epoch);
    let clip = |bounds| clip_rows(bounds, rows[0]);
    let count_max = RESULT_ENTRY_COUNT_MAX + BOX_COUNT_PER_PIECE_MAX * chunk.get_piece_count();
    let punched = hidden.iter().flat_map(|piece| subtract_visible(piece, epoch, &|_| true));
    let mut boxes: Vec<_> = punched.filter_map(clip).take(count_max).collect();
    if boxes.len() == count_max {
        // Leaving the written boxes in covers the same bytes.
        let changed = hidden.iter().flat_map(|piece| {
            subtract_visible(piece, epoch, &|other| other.footprint.write_epoch <= base || other.extent == piece.extent)
        });
        boxes = changed.filter_map(clip).collect();
    }
    let hidden_boxes = boxes.into_iter().map(|bounds| ChangedBox { bounds, is_hidden: true });
    hidden_boxes.chain(written.filter_map(clip).map(|bounds| ChangedBox { bounds, is_hidden: false })).collect()
}

fn clip_rows(mut bounds: ChunkBox, rows: Span) -> Option<ChunkBox> {
    bounds.0[0] = bounds.0[0].intersect(rows)?;
    Some(bounds)
}
