//! The data that clients write: a few small items per group, so that nearly all operations overlap.
//!
//! Sizes and offsets are multiples of [`CELL_BYTES`]. The simulator stores one number per cell, which names the write,
//! the item and the position, so a stale or misplaced cell never has the expected content.

use std::rc::Rc;

use bytes::Bytes;
use epochstore_protocol::{ChunkBox, ChunkRegion, GroupId, ObjectId, Span, ValueKey};

use crate::world::World;

/// The object of all items.
pub(crate) const OBJECT: ObjectId = ObjectId(1);
/// Large enough for partly hidden stripes to exceed the index's budget for waste.
pub(crate) const CELL_BYTES: u32 = 1024;
const ROW_COUNT: u32 = 4;
const COLUMN_COUNT: u32 = 6;
pub(crate) const CELL_COUNT: usize = (ROW_COUNT * COLUMN_COUNT) as usize;

/// The content of a cell. Zero is unwritten.
pub(crate) type Content = u32;
/// The cells of a stripe.
pub(crate) type Payload = Rc<[Content]>;
/// Names a write in the history.
pub(crate) type WriteId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ItemKind {
    /// A two-dimensional chunk.
    Grid,
    /// A one-dimensional chunk.
    Row,
    /// A striped single value, which is always written and read whole.
    Value,
}

pub(crate) const ITEM_KINDS: [ItemKind; 3] = [ItemKind::Grid, ItemKind::Row, ItemKind::Value];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Item {
    pub group: GroupId,
    pub kind: ItemKind,
}

/// A box inside an item.
#[derive(Clone, Debug)]
pub(crate) struct Region {
    pub item: Item,
    pub bounds: ChunkBox,
}

impl Item {
    fn get_number(self) -> u32 {
        u32::from(self.group.0) * ITEM_KINDS.len() as u32 + self.kind as u32
    }

    pub fn get_key(self) -> ValueKey {
        ValueKey { object: OBJECT, dkey: Bytes::from(self.get_number().to_string()), akey: Bytes::from_static(b"a") }
    }

    pub fn get_whole_region(self) -> Region {
        let spans = match self.kind {
            ItemKind::Grid => &[ROW_COUNT, COLUMN_COUNT * CELL_BYTES][..],
            ItemKind::Row | ItemKind::Value => &[CELL_COUNT as u32 * CELL_BYTES],
        };
        Region { item: self, bounds: ChunkBox(spans.iter().map(|&length| Span { start: 0, length }).collect()) }
    }
}

impl Region {
    pub fn draw_in_group(world: &World, group: GroupId) -> Self {
        let kind = ITEM_KINDS[world.draw_number(0..5) / 2];
        let mut region = Item { group, kind }.get_whole_region();
        if kind != ItemKind::Value && world.draw_bool(0.9) {
            for (span, unit) in region.bounds.0.iter_mut().rev().zip([CELL_BYTES, 1]) {
                let start = world.draw_number(0..span.length / unit);
                *span = Span::from_bounds(start * unit, world.draw_number(start + 1..=span.length / unit) * unit);
            }
        }
        region
    }

    pub fn to_chunk_region(&self) -> ChunkRegion {
        ChunkRegion { chunk: self.item.get_number().into(), bounds: self.bounds.clone() }
    }

    /// Returns the indexes of the region's cells within its item, in row-major order.
    pub fn list_cells(&self) -> Vec<usize> {
        let mut cells = Vec::new();
        self.bounds.visit_runs(&self.item.get_whole_region().bounds, |run| cells.extend(get_cell_range(run)));
        cells
    }

    /// Returns what `write` stores in the region.
    pub fn compute_contents(&self, write: WriteId) -> impl Iterator<Item = Content> + use<> {
        let prefix = write << 12 | self.item.get_number() << 5;
        self.list_cells().into_iter().map(move |cell| prefix | cell as u32)
    }
}

/// Returns the cells of a byte range, which the index must never have cut inside a cell.
pub(crate) fn get_cell_range(bytes: Span) -> std::ops::Range<usize> {
    assert!((bytes.start | bytes.length).is_multiple_of(CELL_BYTES), "range {bytes:?} is not aligned to cells");
    (bytes.start / CELL_BYTES) as usize..(bytes.get_end() / CELL_BYTES) as usize
}

/// Returns the key of the value that each part of a write also puts. No other operation changes it, so it shows at the
/// end in which groups, under which commit ids and at which epoch the write was applied.
pub(crate) fn get_marker_key(write: WriteId, commit_sequence: u32) -> ValueKey {
    let [dkey, akey] = [write, commit_sequence].map(|number| Bytes::copy_from_slice(&number.to_be_bytes()));
    ValueKey { object: ObjectId(2), dkey, akey }
}
