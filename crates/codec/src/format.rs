//! The format of a stored block. Integers are little-endian. `fixtures/` pins it.
//!
//! A stored block that has the decoded length is the block itself. Any other is shorter, and has:
//!
//! | bytes | content |
//! |---|---|
//! | 1 | the [`Method`] |
//! | 1 | the element size: 1, 2, 4 or 8 |
//! | 4 | the CRC-32C of the decoded block |
//!
//! [`Method::Constant`] continues with one element, which repeats up to the decoded length. The others continue with:
//!
//! | bytes | content |
//! |---|---|
//! | 1 | the [`Mapping`] |
//! | 1 | the shift |
//! | 3 | the orders along a row, across rows and across levels |
//! | 4, 4 | the elements per row, and per level |
//! | under 8 | the block's bytes after its last whole element |
//! | the rest | the residuals, as the method specifies |

use crate::decoder::DecodeError;
use crate::predictor::{Mapping, ORDERS_MAX, Predictor};

pub(crate) const HEADER_BYTES: usize = 6;
pub(crate) const PREDICTOR_BYTES: usize = 13;

/// How a block is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    Constant = 0,
    /// Packed widths of groups of words, then the fields.
    Groups = 1,
    /// A section with the exact width of each word, then the fields.
    Words = 2,
    /// One section per byte of a residual, lowest first, with that byte of every residual.
    Planes = 3,
    /// The packed deltas of the residuals' bit lengths, then the fields; see `lengths.rs`. It is new in format 7.
    PackedLengths = 4,
    /// The same, with the deltas in a section.
    CodedLengths = 5,
}

#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub(crate) method: Method,
    pub(crate) element_size: usize,
    pub(crate) checksum: u32,
}

impl Header {
    pub(crate) fn write_bytes(self, output: &mut [u8]) {
        output[..2].copy_from_slice(&[self.method as u8, self.element_size as u8]);
        output[2..HEADER_BYTES].copy_from_slice(&self.checksum.to_le_bytes());
    }

    /// Returns the header and the bytes after it.
    pub(crate) fn parse_bytes(input: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let (&[method, element_size, checksum @ ..], rest) =
            input.split_first_chunk::<HEADER_BYTES>().ok_or(DecodeError::Truncated)?;
        let methods = [
            Method::Constant,
            Method::Groups,
            Method::Words,
            Method::Planes,
            Method::PackedLengths,
            Method::CodedLengths,
        ];
        let header = Self {
            method: methods[check_field("method", method.into(), |index| index < methods.len())?],
            element_size: check_field("element size", element_size.into(), |size| matches!(size, 1 | 2 | 4 | 8))?,
            checksum: u32::from_le_bytes(checksum),
        };
        Ok((header, rest))
    }
}

impl Predictor {
    pub(crate) fn write_bytes(&self, output: &mut [u8]) {
        output[..2].copy_from_slice(&[self.mapping as u8, self.shift as u8]);
        output[2..5].copy_from_slice(&self.orders.map(|order| order as u8));
        output[5..9].copy_from_slice(&(self.row_length as u32).to_le_bytes());
        output[9..PREDICTOR_BYTES].copy_from_slice(&(self.level_length as u32).to_le_bytes());
    }

    /// Returns the predictor of `element_count` elements of `element_bits` bits, and the bytes after it.
    pub(crate) fn parse_bytes(
        input: &[u8],
        element_bits: u32,
        element_count: usize,
    ) -> Result<(Self, &[u8]), DecodeError> {
        let (bytes, rest) = input.split_first_chunk::<PREDICTOR_BYTES>().ok_or(DecodeError::Truncated)?;
        let parse_order = |axis: usize| check_field("order", bytes[2 + axis].into(), |order| order <= ORDERS_MAX[axis]);
        let parse_length = |name, offset: usize, divisor: usize| {
            let length = bytemuck::pod_read_unaligned::<u32>(&bytes[offset..offset + 4]) as usize;
            check_field(name, length, |length| (1..=element_count).contains(&length) && length.is_multiple_of(divisor))
        };
        let mappings = [Mapping::Integer, Mapping::Ordered, Mapping::Magnitude];
        let row_length = parse_length("row length", 5, 1)?;
        let predictor = Self {
            mapping: mappings[check_field("mapping", bytes[0].into(), |index| index < mappings.len())?],
            shift: check_field("shift", bytes[1].into(), |shift| shift < element_bits as usize)? as u32,
            orders: [parse_order(0)?, parse_order(1)?, parse_order(2)?],
            row_length,
            level_length: parse_length("level length", 9, row_length)?,
        };
        Ok((predictor, rest))
    }
}

pub(crate) fn check_field(
    name: &'static str,
    value: usize,
    is_valid: impl Fn(usize) -> bool,
) -> Result<usize, DecodeError> {
    if is_valid(value) { Ok(value) } else { Err(DecodeError::InvalidField { name, value }) }
}
