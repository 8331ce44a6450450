//! The data that clients write: a few small items per group, so that nearly all operations overlap.
//!
//! Sizes and offsets are multiples of [`CELL_BYTES`]. Each cell repeats one number, which names the write,
//! the item and the position, so a stale or misplaced cell never has the expected content.

use bytes::Bytes;
use epochstore_protocol::{ChunkBox, GroupId, Mutation, ObjectId, Span, Value, ValueData, ValueKey};

use super::world::World;

/// The object of the items that are single values.
pub(super) const VALUE_OBJECT: ObjectId = ObjectId(1);
const MARKER_OBJECT: ObjectId = ObjectId(2);
/// A write puts its id into this object as a tag, by which the observer recognizes its commits.
pub(super) const TAG_OBJECT: ObjectId = ObjectId(3);
pub(super) const ELEMENT_BYTES: u32 = size_of::<Content>() as u32;
/// Large enough for partly hidden stripes to exceed the index's budget for waste.
pub(super) const CELL_BYTES: u32 = 1024;
const ROW_COUNT: u32 = 4;
const COLUMN_COUNT: u32 = 6;
pub(super) const CELL_COUNT: usize = (ROW_COUNT * COLUMN_COUNT) as usize;

/// The content of a cell. Zero is unwritten.
pub(super) type Content = u32;
/// Names a write in the history.
pub(super) type WriteId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ItemKind {
    /// A two-dimensional chunk.
    Grid,
    /// A one-dimensional chunk.
    Row,
    /// A striped single value, which is always written and read whole.
    Value,
}

pub(super) const ITEM_KINDS: [ItemKind; 3] = [ItemKind::Grid, ItemKind::Row, ItemKind::Value];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Item {
    pub group: GroupId,
    pub kind: ItemKind,
}

/// A box inside an item.
#[derive(Clone, Debug)]
pub(super) struct Region {
    pub item: Item,
    pub bounds: ChunkBox,
}

impl Item {
    fn get_number(self) -> u32 {
        u32::from(self.group.0) * ITEM_KINDS.len() as u32 + self.kind as u32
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

    /// Returns the start and the count of the region's elements within its chunk.
    pub fn get_element_box(&self) -> (Vec<u64>, Vec<u64>) {
        let get_unit = |axis| if axis + 1 == self.bounds.0.len() { ELEMENT_BYTES } else { 1 };
        let spans = self.bounds.0.iter().enumerate().map(|(axis, span)| (span, get_unit(axis)));
        spans.map(|(span, unit)| (u64::from(span.start / unit), u64::from(span.length / unit))).unzip()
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
fn get_cell_range(bytes: Span) -> std::ops::Range<usize> {
    assert!((bytes.start | bytes.length).is_multiple_of(CELL_BYTES), "range {bytes:?} is not aligned to cells");
    (bytes.start / CELL_BYTES) as usize..(bytes.get_end() / CELL_BYTES) as usize
}

/// Returns the key of the value that the observer adds to each part of a write. No other operation changes it, so it
/// shows at the end in which groups, under which commit ids and at which epoch the write was applied.
pub(super) fn get_marker_key(write: WriteId, commit_sequence: u32) -> ValueKey {
    let [dkey, akey] = [write, commit_sequence].map(|number| Bytes::copy_from_slice(&number.to_be_bytes()));
    ValueKey { object: MARKER_OBJECT, dkey, akey }
}

pub(super) fn build_empty_put(key: ValueKey) -> Mutation {
    Mutation::PutValue { key, value: Value { data: ValueData::Inline(Bytes::new()), checksum: 0 } }
}

/// Returns the write whose tag `mutation` puts, if it does.
pub(super) fn parse_tag(mutation: &Mutation) -> Option<WriteId> {
    let Mutation::PutValue { key: ValueKey { object: TAG_OBJECT, akey, .. }, .. } = mutation else { return None };
    Some(WriteId::from_be_bytes(*akey.first_chunk()?))
}

pub(super) fn encode_cells(contents: impl Iterator<Item = Content>) -> Vec<u8> {
    Vec::from_iter(contents.map(encode_cell)).concat()
}

/// A cell that does not repeat one number has a content that no write stores.
pub(super) fn decode_cells(bytes: &[u8]) -> Vec<Content> {
    let decode_cell = |cell: &[u8]| {
        let content = cell.first_chunk().map(|bytes| Content::from_le_bytes(*bytes));
        content.filter(|content| encode_cell(*content) == cell).unwrap_or(Content::MAX)
    };
    bytes.chunks(CELL_BYTES as usize).map(decode_cell).collect()
}

fn encode_cell(content: Content) -> Vec<u8> {
    content.to_le_bytes().repeat((CELL_BYTES / ELEMENT_BYTES) as usize)
}
