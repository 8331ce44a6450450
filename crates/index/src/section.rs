//! A section of the archive: values of one dkey that one punch ended, with a packed row for each of their stripes.
//!
//! The table is immutable, and images share it. Only the holder list of a row changes. Decoding examines no row, so
//! every value that is read from the table is clamped to its valid range.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use epochstore_packed_table::PackedTable;
use epochstore_protocol::{
    Epoch, FRAGMENT_BYTES_MAX, Generation, ObjectId, StripeId, StripeLocation, StripeShape, ValueKey,
};
use serde::{Deserialize, Serialize};

use crate::holder_lists::HolderLists;
use crate::stripe::{Origin, compute_stored_bytes};

/// The longest akey that two columns hold.
pub const AKEY_BYTES_MAX: usize = 16;
pub const LIST_SLOT_BYTES: usize = size_of::<u32>();
/// The list slot of a removed row.
const REMOVED_SLOT: u32 = u32::MAX;
const ORIGINS: [Origin; 3] = [Origin::Commit, Origin::PartialRewrite, Origin::FullRewrite];

// The columns. Rows ascend by the first three, which are the stripe id.
const GENERATION: usize = 0;
const CLIENT: usize = 1;
const SEQUENCE: usize = 2;
/// The first of the three results of [`encode_akey`].
const AKEY: usize = 3;
const EPOCH: usize = 6;
const CHECKSUM: usize = 7;
const PAYLOAD_BYTES: usize = 8;
const RANGE_START: usize = 9;
const ORIGIN: usize = 10;
/// A permutation: the row at each *position* in the order of akeys, and of the stripes within a value.
const ROW_AT_POSITION: usize = 11;

pub type SectionTable = PackedTable<{ ROW_AT_POSITION + 1 }>;

/// A value that consists of whole stripes, and is visible from `epoch` up to, but excluding, `end`.
pub struct ArchivedValue {
    pub key: ValueKey,
    pub epoch: Epoch,
    pub end: Epoch,
    pub checksum: u32,
    pub stripes: Vec<ArchivedStripe>,
}

pub struct ArchivedStripe {
    pub location: StripeLocation,
    /// The start of its extent's bounds. A swap that was planned before the archiving names bytes by these bounds.
    pub range_start: u32,
    pub origin: Origin,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SectionHeader {
    pub object: ObjectId,
    pub dkey: Bytes,
    /// No value has a lower epoch.
    pub epoch_min: Epoch,
    /// No remaining value has a higher epoch.
    pub epoch_max: Epoch,
    pub end: Epoch,
    pub live_bytes: u64,
    pub stored_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct Section {
    pub header: SectionHeader,
    pub table: SectionTable,
    /// The slot of each row's holder list, in little-endian. It is copied on a write while an image shares it.
    pub list_slots: Bytes,
    /// The count of rows that are not removed.
    pub stripe_count: usize,
}

/// Returns columns that sort like `akey`. Those of an akey above [`AKEY_BYTES_MAX`] equal no row's.
fn encode_akey(akey: &[u8]) -> [u64; 3] {
    let padded = u128::from_be_bytes(std::array::from_fn(|index| akey.get(index).copied().unwrap_or(0)));
    [(padded >> 64) as u64, padded as u64, akey.len() as u64]
}

fn encode_stripe_id(id: StripeId) -> [u64; 3] {
    [id.generation.0.into(), id.client, id.sequence.into()]
}

impl Section {
    /// `values` ascend by akey, and have one object, dkey and end.
    pub fn new(values: &[ArchivedValue], lists: &mut HolderLists) -> Self {
        assert!(values.is_sorted_by(|left, right| left.key < right.key && left.end == right.end));
        let ArchivedValue { key: ValueKey { object, ref dkey, .. }, epoch, end, .. } = values[0];
        let (dkey, epoch_min, epoch_max) = (dkey.clone(), epoch, epoch);
        let mut header = SectionHeader { object, dkey, epoch_min, epoch_max, end, live_bytes: 0, stored_bytes: 0 };
        let mut stripes = Vec::new();
        for value in values {
            assert!(value.key.object == object && value.key.dkey == header.dkey && value.epoch < end);
            assert!(value.key.akey.len() <= AKEY_BYTES_MAX && !value.stripes.is_empty());
            (header.epoch_min, header.epoch_max) =
                (header.epoch_min.min(value.epoch), header.epoch_max.max(value.epoch));
            for stripe in &value.stripes {
                header.live_bytes += u64::from(stripe.location.shape.payload_bytes);
                header.stored_bytes += compute_stored_bytes(stripe.location.shape);
                stripes.push((stripe.location.id, stripes.len(), value, stripe));
            }
        }
        stripes.sort_unstable_by_key(|&(id, ..)| id);
        let (mut rows, mut list_slots) =
            (vec![[0; _]; stripes.len()], Vec::with_capacity(stripes.len() * LIST_SLOT_BYTES));
        for (index, &(id, position, value, stripe)) in stripes.iter().enumerate() {
            rows[position][ROW_AT_POSITION] = index as u64;
            let row = &mut rows[index];
            row[GENERATION..AKEY].copy_from_slice(&encode_stripe_id(id));
            row[AKEY..EPOCH].copy_from_slice(&encode_akey(&value.key.akey));
            (row[EPOCH], row[CHECKSUM]) = (value.epoch.0, value.checksum.into());
            (row[PAYLOAD_BYTES], row[RANGE_START]) =
                (stripe.location.shape.payload_bytes.into(), stripe.range_start.into());
            row[ORIGIN] =
                ORIGINS.iter().position(|&origin| origin == stripe.origin).expect("no value is in an inline stripe")
                    as u64;
            list_slots
                .extend(lists.acquire_list(&stripe.location.holders, stripe.location.shape.parity_count).to_le_bytes());
        }
        Self { header, table: SectionTable::new(&rows), list_slots: list_slots.into(), stripe_count: rows.len() }
    }

    /// Returns the lowest and the highest generation of the stripe ids.
    pub fn get_generations(&self) -> [Generation; 2] {
        [0, self.table.get_row_count() - 1].map(|row| Generation(self.table.get_cell(row, GENERATION) as u32))
    }

    /// Returns each remaining row from `first_row` on, with the slot of its holder list.
    pub fn iter_list_slots(&self, first_row: usize) -> impl Iterator<Item = (usize, u32)> {
        let slots = self.list_slots.as_chunks().0.iter().skip(first_row).map(|&bytes| u32::from_le_bytes(bytes));
        (first_row..).zip(slots).filter(|&(_, slot)| slot != REMOVED_SLOT)
    }

    /// Returns `None` for a removed row.
    pub fn find_list_slot(&self, row: usize) -> Option<u32> {
        Some(u32::from_le_bytes(self.list_slots.as_chunks().0[row])).filter(|&slot| slot != REMOVED_SLOT)
    }

    pub fn set_list_slot(&mut self, row: usize, slot: u32) {
        let mut list_slots = BytesMut::from(std::mem::take(&mut self.list_slots));
        list_slots.as_chunks_mut().0[row] = slot.to_le_bytes();
        self.list_slots = list_slots.freeze();
    }

    /// Returns the row of a remaining stripe, and the slot of its holder list.
    pub fn find_stripe(&self, id: StripeId) -> Option<(usize, u32)> {
        let row = self.table.search_rows(&encode_stripe_id(id)).ok()?;
        Some((row, self.find_list_slot(row)?))
    }

    pub fn get_epoch(&self, row: usize) -> Epoch {
        Epoch(self.table.get_cell(row, EPOCH)).min(self.header.epoch_max)
    }

    /// Returns `None` for a removed row.
    pub fn read_location(&self, row: usize, lists: &HolderLists) -> Option<StripeLocation> {
        let get_cell = |column| self.table.get_cell(row, column);
        let (generation, sequence) = (Generation(get_cell(GENERATION) as u32), get_cell(SEQUENCE) as u32);
        let slot = self.find_list_slot(row)?;
        let (holders, parity_count) = (lists.get_holders(slot).to_vec(), lists.get_parity_count(slot));
        let data_count = holders.len() as u8 - parity_count;
        let payload_bytes = (get_cell(PAYLOAD_BYTES) as u32).clamp(1, FRAGMENT_BYTES_MAX * u32::from(data_count));
        let id = StripeId { generation, client: get_cell(CLIENT), sequence };
        Some(StripeLocation { id, shape: StripeShape { payload_bytes, data_count, parity_count }, holders })
    }

    /// Removes `row` unless it is removed already, and returns its location.
    pub fn remove_row(&mut self, row: usize, lists: &mut HolderLists) -> Option<StripeLocation> {
        let location = self.read_location(row, lists)?;
        lists.release_list(self.find_list_slot(row)?);
        self.set_list_slot(row, REMOVED_SLOT);
        self.stripe_count -= 1;
        let header = &mut self.header;
        header.live_bytes = header.live_bytes.saturating_sub(location.shape.payload_bytes.into());
        header.stored_bytes = header.stored_bytes.saturating_sub(compute_stored_bytes(location.shape));
        Some(location)
    }

    pub fn read_key(&self, row: usize) -> ValueKey {
        let [high, low, length] = self.get_akey_cells(row);
        let padded = (u128::from(high) << 64 | u128::from(low)).to_be_bytes();
        let akey = Bytes::copy_from_slice(&padded[..AKEY_BYTES_MAX.min(length as usize)]);
        ValueKey { object: self.header.object, dkey: self.header.dkey.clone(), akey }
    }

    /// Returns the remaining rows whose akey is at least `first_akey`, in the order of their positions.
    pub fn iter_rows_from(&self, first_akey: &[u8]) -> impl Iterator<Item = usize> + use<'_> {
        let (Ok(position) | Err(position)) = self.search_akey(first_akey);
        self.iter_rows_at(position..self.table.get_row_count())
    }

    /// Returns the remaining rows of the value under `akey`, in the order of its bytes.
    pub fn iter_value_rows(&self, akey: &[u8]) -> impl Iterator<Item = usize> + use<'_> {
        let (row_count, cells) = (self.table.get_row_count(), encode_akey(akey));
        let start = self.search_akey(akey).unwrap_or(row_count);
        let end = (start..row_count).find(|&position| self.get_akey_cells(self.get_row_at(position)) != cells);
        self.iter_rows_at(start..end.unwrap_or(row_count))
    }

    pub fn read_value(&self, key: &ValueKey, lists: &HolderLists) -> Option<ArchivedValue> {
        let mut rows = self.iter_value_rows(&key.akey).peekable();
        let first_row = *rows.peek()?;
        let read_stripe = |row| {
            let location = self.read_location(row, lists)?;
            let range_start =
                (self.table.get_cell(row, RANGE_START) as u32).min(u32::MAX - location.shape.payload_bytes);
            let origin = ORIGINS[self.table.get_cell(row, ORIGIN) as usize % ORIGINS.len()];
            Some(ArchivedStripe { location, range_start, origin })
        };
        let (epoch, checksum) = (self.get_epoch(first_row), self.table.get_cell(first_row, CHECKSUM) as u32);
        let stripes = rows.map(read_stripe).collect::<Option<_>>()?;
        Some(ArchivedValue { key: key.clone(), epoch, end: self.header.end, checksum, stripes })
    }

    fn search_akey(&self, akey: &[u8]) -> Result<usize, usize> {
        self.table.search_permutation(AKEY, &encode_akey(akey), |position| self.get_row_at(position))
    }

    fn iter_rows_at(&self, positions: Range<usize>) -> impl Iterator<Item = usize> {
        positions.map(|position| self.get_row_at(position)).filter(|&row| self.find_list_slot(row).is_some())
    }

    fn get_row_at(&self, position: usize) -> usize {
        (self.table.get_cell(position, ROW_AT_POSITION) as usize).min(self.table.get_row_count() - 1)
    }

    fn get_akey_cells(&self, row: usize) -> [u64; 3] {
        std::array::from_fn(|index| self.table.get_cell(row, AKEY + index))
    }
}
