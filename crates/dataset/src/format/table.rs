//! The piece table of a stream. A reader fetches and decodes only the parts that describe one variable.
//!
//! ```text
//! table = the width of each slot field (3 bytes), the slot of the tickets, a slot for each variable of the schema, items
//! slot  = address of the first piece, offset of an item among the items, its length      (little-endian)
//! item  = a compressed record: the tickets, a variable's sequence of pieces, or a list of runs
//! ```
//!
//! Variables that were put in the same way share a sequence, and all sequences share the lists.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use epochstore_client::{Coordinates, Error, Result};
use epochstore_protocol::{Ticket, encode, encode_into};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::{compress_record, compute_digest};
use crate::geometry::Pattern;
use crate::{Hyperslab, VariableDefinition};

pub(crate) const TABLE_HEADER_BYTES: u64 = 3;
/// The slot of a [`TicketList`]. Those of the variables follow.
pub(crate) const TICKET_SLOT: u32 = 0;

/// The first half of a SHA-256 digest.
pub(crate) type ShortDigest = [u8; 16];
/// Each ticket with the stream's length before it was drawn. A piece has the first one whose length includes it.
pub(crate) type TicketList = Arc<[(u64, Ticket)]>;

/// The pieces of a stream, before their encoding.
#[derive(Debug)]
pub(crate) struct PieceTable {
    /// Each belongs to variables of one shape.
    pub(crate) patterns: Vec<Pattern>,
    /// They follow each other from the start of the stream.
    pub(crate) pieces: Vec<PieceEntry>,
    /// Each ticket with the count of pieces that existed before it was drawn. A piece has the first one that counts it.
    pub(crate) tickets: Vec<(u32, Ticket)>,
}

/// The elements of one put, or of one of its boxes.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct PieceEntry {
    /// The index in the stream's schema.
    pub(crate) variable: u32,
    pub(crate) pattern: u32,
}

/// An element of a sequence.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StoredPiece {
    /// The bytes of other variables since the previous piece.
    pub(crate) gap_bytes: u64,
    /// The elements, or the bounds of `list`.
    pub(crate) slab: Hyperslab,
    pub(crate) list: Option<Arc<StoredList>>,
}

/// Locates a [`Pattern::Runs`]. Equal ones have the same elements, in whichever table they are.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StoredList {
    pub(crate) item: TableItem,
    pub(crate) element_count: u64,
    digest: ShortDigest,
}

/// A byte range among the items. It is empty for a variable without pieces.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TableItem {
    pub(crate) offset: u64,
    pub(crate) length: u64,
}

/// Locates the slots and items of a stored table.
#[derive(Clone, Copy)]
pub(crate) struct TableHeader {
    field_widths: [u8; 3],
    variable_count: usize,
}

impl PartialEq for StoredList {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for StoredList {}

impl Hash for StoredList {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.digest.hash(state);
    }
}

impl StoredList {
    /// Returns a value that equals the stored lists of `pattern`.
    pub(crate) fn from_pattern(pattern: &Pattern) -> Self {
        Self::append_pattern(pattern, &mut Vec::new())
    }

    fn append_pattern(pattern: &Pattern, items: &mut Vec<u8>) -> Self {
        let item = append_item(items, pattern);
        let digest = compute_short_digest(&items[item.offset as usize..]);
        Self { item, element_count: pattern.get_element_count(), digest }
    }
}

impl PieceTable {
    /// Returns the stored form, and the [layout digest](super::StreamLocation::get_layout_digest). `definitions` are those
    /// of the schema.
    pub(crate) fn encode(&self, definitions: &[&VariableDefinition]) -> (Vec<u8>, ShortDigest) {
        // For each variable, the addresses from its first to its last piece, and each piece's gap and pattern.
        let (mut variables, mut addresses) = (vec![(0..0, Vec::new()); definitions.len()], vec![0u64]);
        for &PieceEntry { variable, pattern } in &self.pieces {
            let (address, (range, sequence)) = (addresses[addresses.len() - 1], &mut variables[variable as usize]);
            if sequence.is_empty() {
                *range = address..address;
            }
            sequence.push((address - range.end, pattern));
            let element_bytes = definitions[variable as usize].get_element_bytes() as u64;
            range.end = address + self.patterns[pattern as usize].get_element_count() * element_bytes;
            addresses.push(range.end);
        }
        let convert_ticket =
            |&(piece_count, ticket): &(u32, Ticket)| (addresses[self.pieces.len().min(piece_count as usize)], ticket);
        let mut items = Vec::new();
        let tickets = append_item(&mut items, &TicketList::from_iter(self.tickets.iter().map(convert_ticket)));
        let (mut slots, mut layout) = (vec![[0, tickets.offset, tickets.length]], Vec::new());
        let (mut sequences, mut lists) = (HashMap::default(), HashMap::default());
        sequences.insert(Vec::new(), Default::default());
        for ((range, sequence), definition) in variables.into_iter().zip(definitions) {
            let (item, digest) = *sequences.entry(sequence).or_insert_with_key(|sequence| {
                let pieces = Vec::from_iter(sequence.iter().map(|&(gap_bytes, index)| {
                    let pattern = &self.patterns[index as usize];
                    if let Pattern::Slab(slab) = pattern {
                        return StoredPiece { gap_bytes, slab: slab.clone(), list: None };
                    }
                    let list =
                        lists.entry(index).or_insert_with(|| Arc::new(StoredList::append_pattern(pattern, &mut items)));
                    let slab = pattern.compute_bounds(&definition.shape).into();
                    StoredPiece { gap_bytes, slab, list: Some(list.clone()) }
                }));
                (append_item(&mut items, &pieces), compute_sequence_digest(&pieces))
            });
            slots.push([range.start, item.offset, item.length]);
            layout.push((range.start, digest));
        }
        let field_widths = [0, 1, 2].map(|field| slots.iter().fold(1, |bits, slot| bits | slot[field]).ilog2() / 8 + 1);
        let mut bytes = field_widths.map(|width| width as u8).to_vec();
        for (field, width) in slots.into_iter().flat_map(|slot| slot.into_iter().zip(field_widths)) {
            bytes.extend_from_slice(&field.to_le_bytes()[..width as usize]);
        }
        bytes.append(&mut items);
        (bytes, compute_short_digest(&encode(&layout)))
    }
}

fn append_item(items: &mut Vec<u8>, record: &impl Serialize) -> TableItem {
    let offset = items.len() as u64;
    items.append(&mut compress_record(record));
    TableItem { offset, length: items.len() as u64 - offset }
}

/// Returns a digest that stays the same when all `pieces` are translated by one vector.
fn compute_sequence_digest(pieces: &[StoredPiece]) -> ShortDigest {
    let append_piece = |bytes, StoredPiece { gap_bytes, slab, list }: &StoredPiece| {
        let start = slab.start.iter().zip(&pieces[0].slab.start).map(|(start, origin)| start.wrapping_sub(*origin));
        let list_digest = list.as_ref().map(|list| list.digest);
        encode_into(&(gap_bytes, Coordinates::from_iter(start), &slab.count, &slab.step, list_digest), bytes)
    };
    compute_short_digest(&pieces.iter().fold(Vec::new(), append_piece))
}

fn compute_short_digest(bytes: &[u8]) -> ShortDigest {
    *compute_digest(bytes).first_chunk().expect("SHA-256 has 32 bytes")
}

impl TableHeader {
    /// `variable_count` is that of the stream's schema.
    pub(crate) fn decode(bytes: &[u8], variable_count: usize) -> Result<Self> {
        match <[u8; 3]>::try_from(bytes) {
            Ok(field_widths @ [1..=8, 1..=8, 1..=8]) => Ok(Self { field_widths, variable_count }),
            _ => Err(Error::Malformed(format!("a piece table has the field widths {bytes:?}"))),
        }
    }

    pub(crate) fn locate_slot(self, slot: u32) -> Range<u64> {
        let slot_bytes = u64::from(self.field_widths.iter().sum::<u8>());
        let start = TABLE_HEADER_BYTES + u64::from(slot) * slot_bytes;
        start..start + slot_bytes
    }

    pub(crate) fn locate_item(self, item: TableItem) -> Range<u64> {
        let start = self.locate_slot(self.variable_count as u32).end.saturating_add(item.offset);
        start..start.saturating_add(item.length)
    }

    /// Returns the address and the item of a slot, given the bytes of [`Self::locate_slot`].
    pub(crate) fn decode_slot(self, mut bytes: &[u8]) -> (u64, TableItem) {
        let [address, offset, length] =
            self.field_widths.map(|width| bytes::Buf::get_uint_le(&mut bytes, width.into()));
        (address, TableItem { offset, length })
    }
}

#[cfg(test)]
mod tests {
    use epochstore_client::Selection;

    use super::*;
    use crate::DataType;

    /// Each put is a variable, a start and a count.
    fn compute_layout_digest(puts: &[(u32, u64, u64)], tickets: Vec<(u32, Ticket)>) -> ShortDigest {
        let build_pattern = |&(_, start, count)| Pattern::Slab(Selection::new(&[start], &[count]).into());
        let pieces = (0..).zip(puts).map(|(pattern, &(variable, ..))| PieceEntry { variable, pattern }).collect();
        let table = PieceTable { patterns: puts.iter().map(build_pattern).collect(), pieces, tickets };
        table.encode(&[&VariableDefinition::new(DataType::Float32, &[1000]); 2]).1
    }

    #[test]
    fn layout_digest_ignores_only_tickets_and_the_origin_of_each_variable() {
        let expected = compute_layout_digest(&[(0, 10, 4), (1, 0, 4), (0, 2, 4)], Vec::new());
        let translated = [(0, 510, 4), (1, 77, 4), (0, 502, 4)];
        assert_eq!(compute_layout_digest(&translated, vec![(1, Ticket::default())]), expected);
        for puts in [
            [(0, 2, 4), (1, 0, 4), (0, 10, 4)],
            [(0, 10, 4), (0, 2, 4), (1, 0, 4)],
            [(1, 10, 4), (0, 0, 4), (1, 2, 4)],
            [(0, 10, 4), (1, 0, 4), (0, 3, 4)],
            [(0, 10, 4), (1, 0, 4), (0, 2, 5)],
        ] {
            assert_ne!(compute_layout_digest(&puts, Vec::new()), expected, "{puts:?}");
        }
    }
}
