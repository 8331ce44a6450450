//! One page of the fragment index: a packed table of copies, and the changes since it was packed.

use epochstore_packed_table::PackedTable;
use epochstore_protocol::{CopyId, FragmentId, Generation, Span, StripeId};
use itertools::Itertools;

use crate::segments::Location;

/// The columns before it are the result of [`encode_fragment_id`], by which the rows ascend.
const SLOT_COLUMN: usize = 4;

/// What the index knows about a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredCopy {
    pub id: CopyId,
    pub location: Location,
}

fn encode_fragment_id(FragmentId { stripe, index }: FragmentId) -> [u64; SLOT_COLUMN] {
    [stripe.generation.0.into(), stripe.client, stripe.sequence.into(), index.into()]
}

impl StoredCopy {
    /// A client's copy has the generation of its stripe, so their difference normally takes no bits.
    fn encode_row(&self) -> [u64; 8] {
        let (Location { slot, span }, [generation, client, sequence, index]) =
            (self.location, encode_fragment_id(self.id.fragment));
        let age = self.id.generation.0.wrapping_sub(generation as u32);
        [generation, client, sequence, index, slot.into(), span.start.into(), span.length.into(), age.into()]
    }

    fn decode_row(row: [u64; 8]) -> Self {
        let [generation, _, sequence, index, slot, start, length, age] = row.map(|cell| cell as u32);
        let stripe = StripeId { generation: Generation(generation), client: row[1], sequence };
        let id = CopyId {
            fragment: FragmentId { stripe, index: index as u8 },
            generation: Generation(generation.wrapping_add(age)),
        };
        Self { id, location: Location { slot, span: Span { start, length } } }
    }

    /// Returns a key that sorts like the fragment id, with fewer branches.
    pub fn get_sort_key(&self) -> (u128, u8) {
        let FragmentId { stripe: StripeId { generation, client, sequence }, index } = self.id.fragment;
        (u128::from(generation.0) << 96 | u128::from(client) << 32 | u128::from(sequence), index)
    }

    /// Takes the location of `newer` and the higher generation, and returns the replaced location.
    pub fn replace_with(&mut self, newer: &Self) -> Location {
        self.id.generation = self.id.generation.max(newer.id.generation);
        std::mem::replace(&mut self.location, newer.location)
    }
}

/// A fragment is in at most one of the remaining rows and `unpacked`.
pub struct FragmentPage {
    /// The fragments from this one on belong to this page or a later one.
    pub first_fragment: FragmentId,
    /// No copy has a higher generation.
    pub generation_max: Generation,
    table: PackedTable<8>,
    /// One bit per row.
    removed_rows: Vec<u64>,
    removed_count: usize,
    /// Ascending.
    unpacked: Vec<StoredCopy>,
}

impl FragmentPage {
    /// `copies` ascend, and are not empty.
    pub fn new(copies: &[StoredCopy]) -> Self {
        assert!(copies.is_sorted_by(|left, right| left.id.fragment < right.id.fragment), "searches need the order");
        Self {
            first_fragment: copies[0].id.fragment,
            generation_max: copies.iter().map(|copy| copy.id.generation).max().unwrap_or_default(),
            table: PackedTable::new(&Vec::from_iter(copies.iter().map(StoredCopy::encode_row))),
            removed_rows: vec![0; copies.len().div_ceil(64)],
            removed_count: 0,
            unpacked: Vec::new(),
        }
    }

    pub fn get_copy_count(&self) -> usize {
        self.table.get_row_count() - self.removed_count + self.unpacked.len()
    }

    pub fn get_unpacked_count(&self) -> usize {
        self.unpacked.len()
    }

    pub fn is_mostly_removed(&self) -> bool {
        self.removed_count > self.get_copy_count()
    }

    pub fn find_copy(&self, fragment: FragmentId) -> Option<StoredCopy> {
        match self.search_unpacked(fragment) {
            Ok(index) => Some(self.unpacked[index]),
            Err(_) => self.find_row(fragment).map(|row| self.read_copy(row)),
        }
    }

    /// Returns the replaced location.
    pub fn insert_copy(&mut self, copy: &StoredCopy) -> Option<Location> {
        self.generation_max = self.generation_max.max(copy.id.generation);
        let mut stored = self.remove_copy(CopyId { generation: Generation(u32::MAX), ..copy.id });
        let replaced = stored.as_mut().map(|stored| stored.replace_with(copy));
        let index = self.search_unpacked(copy.id.fragment).expect_err("the old copy was removed");
        self.unpacked.insert(index, stored.unwrap_or(*copy));
        replaced
    }

    /// Removes the fragment unless its generation is above that of `id`.
    pub fn remove_copy(&mut self, id: CopyId) -> Option<StoredCopy> {
        if let Ok(index) = self.search_unpacked(id.fragment) {
            return (self.unpacked[index].id.generation <= id.generation).then(|| self.unpacked.remove(index));
        }
        let row = self.find_row(id.fragment)?;
        let copy = Some(self.read_copy(row)).filter(|copy| copy.id.generation <= id.generation)?;
        self.removed_rows[row / 64] |= 1 << (row % 64);
        self.removed_count += 1;
        Some(copy)
    }

    /// Returns the copies in the segments that `is_selected` accepts, in ascending order.
    pub fn iter_copies(&self, is_selected: impl Fn(u32) -> bool + Copy) -> impl Iterator<Item = StoredCopy> {
        let rows = (0..self.table.get_row_count())
            .filter(move |&row| !self.is_removed(row) && is_selected(self.table.get_cell(row, SLOT_COLUMN) as u32));
        let unpacked = self.unpacked.iter().copied().filter(move |copy| is_selected(copy.location.slot));
        rows.map(|row| self.read_copy(row)).merge_by(unpacked, |left, right| left.id.fragment < right.id.fragment)
    }

    #[cfg(test)]
    pub fn measure_memory_bytes(&self) -> usize {
        let unpacked_bytes = self.unpacked.capacity() * size_of::<StoredCopy>();
        size_of::<Self>() + self.table.get_bytes().len() + size_of_val(&self.removed_rows[..]) + unpacked_bytes
    }

    fn search_unpacked(&self, fragment: FragmentId) -> Result<usize, usize> {
        self.unpacked.binary_search_by_key(&fragment, |copy| copy.id.fragment)
    }

    fn find_row(&self, fragment: FragmentId) -> Option<usize> {
        self.table.search_rows(&encode_fragment_id(fragment)).ok().filter(|&row| !self.is_removed(row))
    }

    fn is_removed(&self, row: usize) -> bool {
        self.removed_rows[row / 64] >> (row % 64) & 1 == 1
    }

    fn read_copy(&self, row: usize) -> StoredCopy {
        StoredCopy::decode_row(self.table.get_row(row))
    }
}
