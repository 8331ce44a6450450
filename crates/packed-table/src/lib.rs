//! Immutable tables of integers in bit-packed columns, whose encoding is also their form in memory.
//!
//! A column stores a code of a fixed bit width per row, so a cell is read without decoding any other. The code is the
//! value's distance from the column's minimum, or its index among the distinct values if that takes less space.
//!
//! This is a stored format; see `docs/internals/disk-format.md`. `journal/index-size.md` compares it with other encodings.

use std::cmp::Ordering;

use bytes::{Buf, BufMut, Bytes};
use foldhash::HashMap;

/// The zeros after the last column, with which any code is read by one unaligned load.
const PADDING_BYTES: usize = size_of::<u128>();
/// A column whose distances take at most this many bits is not worth the search for its distinct values.
const PLAIN_CODE_BITS_MAX: u8 = 10;

/// Rows of `N` integers.
#[derive(Clone, Debug)]
pub struct PackedTable<const N: usize> {
    bytes: Bytes,
    row_count: usize,
    columns: [Column; N],
}

#[derive(Clone, Copy, Debug, Default)]
struct Column {
    minimum: u64,
    /// The count of low bits that are zero in every distance, and are not stored.
    shift: u8,
    code_bits: u8,
    /// Zero without a dictionary. The dictionary ends at `code_offset`.
    dictionary_length: u32,
    code_offset: usize,
}

impl<const N: usize> PackedTable<N> {
    /// Packs `rows` in their order.
    pub fn new(rows: &[[u64; N]]) -> Self {
        let mut bytes = Vec::new();
        bytes.put_u32_le(rows.len().try_into().expect("a table has fewer than 2^32 rows"));
        for column in 0..N {
            encode_column(&Vec::from_iter(rows.iter().map(|row| row[column])), &mut bytes);
        }
        bytes.put_bytes(0, PADDING_BYTES);
        // The copy has no spare capacity.
        Self::decode(Bytes::copy_from_slice(&bytes)).expect("the encoding is valid")
    }

    /// Returns the table that shares `bytes`, in constant time, or `None` unless they have the length that their
    /// headers state. Other damage changes values, but causes no panic.
    pub fn decode(bytes: Bytes) -> Option<Self> {
        let (mut rest, mut columns) = (&bytes[..], [Column::default(); N]);
        let row_count = rest.try_get_u32_le().ok()? as usize;
        for column in &mut columns {
            (column.minimum, column.dictionary_length) = (rest.try_get_u64_le().ok()?, rest.try_get_u32_le().ok()?);
            column.shift = rest.try_get_u8().ok().filter(|&shift| shift < 64)?;
            column.code_bits = rest.try_get_u8().ok().filter(|&code_bits| code_bits <= 64)?;
            rest = rest.get(column.dictionary_length as usize * size_of::<u64>()..)?;
            column.code_offset = bytes.len() - rest.len();
            rest = rest.get((row_count * usize::from(column.code_bits)).div_ceil(8)..)?;
        }
        (rest.len() == PADDING_BYTES).then_some(Self { bytes, row_count, columns })
    }

    /// Returns the encoding.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the count of rows.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns one value. `row` must be below the row count.
    #[inline(always)]
    pub fn get_cell(&self, row: usize, column: usize) -> u64 {
        assert!(row < self.row_count, "row={row} is outside row_count={}", self.row_count);
        let Column { minimum, shift, code_bits, dictionary_length, code_offset } = self.columns[column];
        let bit_offset = row * usize::from(code_bits);
        let bits = u128::from_le_bytes(self.load_array(code_offset + bit_offset / 8)) >> (bit_offset % 8);
        let code = (bits & ((1 << code_bits) - 1)) as u64;
        if dictionary_length == 0 {
            return minimum.wrapping_add(code << shift);
        }
        // Only a damaged table has a code beyond its dictionary.
        let later_count = u64::from(dictionary_length).saturating_sub(code) as usize;
        u64::from_le_bytes(self.load_array(code_offset - later_count * size_of::<u64>()))
    }

    /// Returns all values of `row`, which must be below the row count.
    pub fn get_row(&self, row: usize) -> [u64; N] {
        std::array::from_fn(|column| self.get_cell(row, column))
    }

    /// Like [`slice::binary_search`], in a table that ascends by its leading columns.
    pub fn search_rows(&self, key: &[u64]) -> Result<usize, usize> {
        self.search_permutation(0, key, |row| row)
    }

    /// Like [`slice::binary_search`] over positions, where the rows `get_row(position)` ascend by the columns from
    /// `first_column` on. Of several matches it returns the first.
    pub fn search_permutation(
        &self,
        first_column: usize,
        key: &[u64],
        get_row: impl Fn(usize) -> usize,
    ) -> Result<usize, usize> {
        let compare_with_key = |position| {
            let row = get_row(position);
            for (index, value) in key.iter().enumerate() {
                let order = self.get_cell(row, first_column + index).cmp(value);
                if order.is_ne() {
                    return order;
                }
            }
            Ordering::Equal
        };
        let (mut start, mut end, mut is_found) = (0, self.row_count, false);
        while start < end {
            let middle = start.midpoint(end);
            match compare_with_key(middle) {
                Ordering::Less => start = middle + 1,
                order => (end, is_found) = (middle, order.is_eq()),
            }
        }
        if is_found { Ok(end) } else { Err(end) }
    }

    #[inline(always)]
    fn load_array<const LENGTH: usize>(&self, offset: usize) -> [u8; LENGTH] {
        *self.bytes[offset..].first_chunk().expect("the padding follows every column")
    }
}

fn count_bits(value_max: u64) -> u8 {
    (u64::BITS - value_max.leading_zeros()) as u8
}

fn encode_column(values: &[u64], bytes: &mut Vec<u8>) {
    let minimum = values.iter().copied().min().unwrap_or(0);
    let distance_mask = values.iter().fold(0, |mask, value| mask | (value - minimum));
    let shift = (distance_mask.trailing_zeros() % u64::BITS) as u8;
    let distance_bits = count_bits(distance_mask >> shift);
    let (dictionary, codes) = build_dictionary(values, distance_bits).unwrap_or_default();
    let code_bits = dictionary.len().checked_sub(1).map_or(distance_bits, |code_max| count_bits(code_max as u64));
    bytes.put_u64_le(minimum);
    bytes.put_u32_le(dictionary.len() as u32);
    bytes.put_slice(&[shift, code_bits]);
    dictionary.iter().for_each(|&value| bytes.put_u64_le(value));
    let (mut buffer, mut buffered_bits) = (0u128, 0);
    for value in values {
        let code = codes.get(value).copied().unwrap_or((value - minimum) >> shift);
        buffer |= u128::from(code) << buffered_bits;
        buffered_bits += usize::from(code_bits);
        if buffered_bits >= 64 {
            bytes.put_u64_le(buffer as u64);
            (buffer, buffered_bits) = (buffer >> 64, buffered_bits - 64);
        }
    }
    bytes.put_slice(&buffer.to_le_bytes()[..buffered_bits.div_ceil(8)]);
}

/// Returns the distinct `values` in ascending order and the index of each, unless codes of `distance_bits` take less space.
fn build_dictionary(values: &[u64], distance_bits: u8) -> Option<(Vec<u64>, HashMap<u64, u64>)> {
    if distance_bits <= PLAIN_CODE_BITS_MAX {
        return None;
    }
    let mut codes = HashMap::with_capacity_and_hasher(values.len() / 2, Default::default());
    for &value in values {
        codes.insert(value, 0);
        // Further values only lengthen the dictionary and its codes.
        let saved_bits = values.len() * usize::from(distance_bits - count_bits(codes.len() as u64 - 1));
        if saved_bits <= codes.len() * u64::BITS as usize {
            return None;
        }
    }
    let mut dictionary = Vec::from_iter(codes.keys().copied());
    dictionary.sort_unstable();
    codes.extend(dictionary.iter().copied().zip(0..));
    Some((dictionary, codes))
}

#[cfg(test)]
mod tests {
    use epochstore_fuzzing::damage_bytes;
    use rand::prelude::*;

    use super::*;

    fn draw_sorted_rows(rng: &mut StdRng) -> Vec<[u64; 3]> {
        let choices = [(); 3].map(|()| {
            let (base, right_shift, left_shift) =
                (rng.random::<u64>(), rng.random_range(0..64), rng.random_range(0..8));
            let length = rng.random_range(1..400);
            Vec::from_iter((0..length).map(|_| base.wrapping_add(rng.random::<u64>() >> right_shift << left_shift)))
        });
        let row_count = rng.random_range(0..200);
        let mut rows =
            Vec::from_iter((0..row_count).map(|_| choices.each_ref().map(|list| *list.choose(rng).unwrap())));
        rows.sort_unstable();
        rows
    }

    #[test]
    fn cells_and_searches_match_the_rows() {
        for seed in 0..300 {
            let rows = draw_sorted_rows(&mut StdRng::seed_from_u64(seed));
            let table = PackedTable::<3>::decode(PackedTable::new(&rows).get_bytes().clone()).unwrap();
            assert_eq!(Vec::from_iter((0..table.get_row_count()).map(|row| table.get_row(row))), rows);
            for key in rows.iter().flat_map(|row| [[row[0], row[1]], [row[0], row[1].wrapping_add(1)]]) {
                let index = rows.partition_point(|row| row[..2] < key[..]);
                let is_found = rows.get(index).is_some_and(|row| row[..2] == key);
                assert_eq!(table.search_rows(&key), if is_found { Ok(index) } else { Err(index) });
            }
        }
    }

    #[test]
    fn a_column_takes_the_bits_of_its_range_or_of_its_distinct_values() {
        let rows = Vec::from_iter((0..8000).map(|row| [7, (1 << 60) + ((row % 16) << 14), (row % 4) * (u64::MAX / 3)]));
        assert_eq!(PackedTable::new(&rows).get_bytes().len() * 8 / rows.len(), 4 + 2);
    }

    #[test]
    fn a_damaged_table_is_refused_or_has_readable_rows() {
        let (mut rng, mut accepted_count) = (StdRng::seed_from_u64(0), 0);
        for _ in 0..1000 {
            let bytes = PackedTable::new(&draw_sorted_rows(&mut rng)).get_bytes().to_vec();
            let Some(table) = PackedTable::<3>::decode(damage_bytes(bytes, &mut rng).into()) else { continue };
            (0..table.get_row_count()).rev().take(200).for_each(|row| _ = table.search_rows(&table.get_row(row)));
            accepted_count += 1;
        }
        assert!((1..1000).contains(&accepted_count));
    }
}
