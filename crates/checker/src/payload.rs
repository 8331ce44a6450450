//! Self-describing payloads, so that a history holds the origin of every byte read instead of the bytes.
//!
//! Each 8-byte element is an invertible function of its write's id and its position. Ids have 40 bits, so damaged,
//! torn or misplaced bytes decode to no valid id.

use crate::dataset::{Dataset, Region};
use crate::history::{Content, OperationId, Run};

pub(crate) const ELEMENT_BYTES: usize = 8;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const INVERSE_MULTIPLIER: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(MULTIPLIER.wrapping_mul(INVERSE_MULTIPLIER) == 1);
/// A single value has up to 2 to the power of this many elements, so that some are inline and some are striped.
const VALUE_LENGTH_BITS: u64 = 13;

fn hash_position(dataset: Dataset, position: usize) -> u64 {
    let product = ((dataset as u64 + 1) << 48 | position as u64).wrapping_mul(MULTIPLIER);
    (product ^ product >> 29).wrapping_mul(INVERSE_MULTIPLIER).rotate_left(32)
}

fn encode_elements(id: OperationId, dataset: Dataset, positions: impl Iterator<Item = usize>) -> Vec<u8> {
    let tag = id.0.wrapping_mul(MULTIPLIER);
    let elements: Vec<_> = positions.map(|position| (tag ^ hash_position(dataset, position)).to_le_bytes()).collect();
    elements.into_flattened()
}

fn decode_element(dataset: Dataset, position: usize, element: [u8; ELEMENT_BYTES]) -> Content {
    let element = u64::from_le_bytes(element);
    match (element ^ hash_position(dataset, position)).wrapping_mul(INVERSE_MULTIPLIER) {
        _ if element == 0 => Content::Empty,
        id if id < OperationId::LIMIT => Content::Write(OperationId(id)),
        _ => Content::Invalid,
    }
}

/// Returns the dense bytes that write `id` stores in a box of an array.
pub(crate) fn encode_region(id: OperationId, region: &Region) -> Vec<u8> {
    encode_elements(id, region.dataset, region.iter_rows().flatten())
}

/// Finds the origin of the dense bytes of a box of an array.
pub(crate) fn decode_region(region: &Region, bytes: &[u8]) -> Vec<Run> {
    let elements = region.iter_rows().flatten().zip(bytes.as_chunks().0);
    collect_runs(elements.map(|(cell, element)| decode_element(region.dataset, cell, *element)))
}

/// Returns the single value that write `id` stores in `cell`. Its length depends on both.
pub(crate) fn encode_value(id: OperationId, cell: usize) -> Vec<u8> {
    let hash = hash_position(Dataset::Values, id.0 as usize ^ cell << 40);
    let element_count = 1 + (hash >> 32) as usize % (1 << (hash % (VALUE_LENGTH_BITS + 1)));
    let first_position = cell << VALUE_LENGTH_BITS;
    encode_elements(id, Dataset::Values, first_position..first_position + element_count)
}

/// Finds the origin of a whole single value.
pub(crate) fn decode_value(cell: usize, bytes: &[u8]) -> Content {
    match bytes.first_chunk().map(|element| decode_element(Dataset::Values, cell << VALUE_LENGTH_BITS, *element)) {
        Some(Content::Write(id)) if bytes == encode_value(id, cell) => Content::Write(id),
        _ => Content::Invalid,
    }
}

pub(crate) fn collect_runs(contents: impl Iterator<Item = Content>) -> Vec<Run> {
    let mut runs = Vec::new();
    contents.for_each(|content| match runs.last_mut() {
        Some(Run(last_content, cell_count)) if *last_content == content => *cell_count += 1,
        _ => runs.push(Run(content, 1)),
    });
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: OperationId = OperationId(0x12_3456_789a);

    #[test]
    fn every_flipped_bit_and_every_shift_is_detected() {
        let region = Region { dataset: Dataset::Volume, start: [1, 2, 3], count: [2, 2, 2] };
        let bytes = encode_region(ID, &region);
        assert_eq!(decode_region(&region, &bytes), [Run(Content::Write(ID), 8)]);
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode_region(&region, &damaged).contains(&Run(Content::Invalid, 1)), "bit {bit}");
        }
        for shifted in [Region { start: [1, 2, 4], ..region }, Region { start: [2, 2, 3], ..region }] {
            assert_eq!(decode_region(&shifted, &bytes), [Run(Content::Invalid, 8)]);
        }
    }

    #[test]
    fn value_must_have_its_exact_length_and_key() {
        let value = encode_value(ID, 5);
        assert_eq!(decode_value(5, &value), Content::Write(ID));
        assert_eq!(decode_value(6, &value), Content::Invalid);
        assert_eq!(decode_value(5, &value[..value.len() - ELEMENT_BYTES]), Content::Invalid);
        assert_eq!(decode_value(5, &value.repeat(2)), Content::Invalid);
    }
}
