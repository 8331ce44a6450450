//! The stored form of a fragment. Integers are little-endian.
//!
//! ```text
//! fragment      = version:u8 redundancy:u8 payload_bytes:u32 block...
//! data block    = checksum:u32 body
//! parity block  = checksum:u32 (checksum of the same block of each data fragment):u32... body
//! ```
//!
//! Each body has [`BLOCK_BYTES`], except the last. A checksum lies next to its body, so a range of the payload is one
//! contiguous read. It covers the stripe id, the shape, the fragment index and the block index, so a valid block from
//! anywhere else fails. Decoding always uses a parity block, whose copies of the writer's checksums verify the result.

use std::ops::Range;

use epochstore_protocol::{
    Error, FRAGMENT_BYTES_MAX, FragmentId, Redundancy, Result, StripeId, StripeShape, compute_crc32c,
};

use crate::crc_concatenation::concatenate_crcs;

/// The unit of verification and decoding. A range fetch is rounded out to it.
pub const BLOCK_BYTES: usize = 16 << 10;
pub(crate) const HEADER_BYTES: usize = 6;
pub(crate) const CHECKSUM_BYTES: usize = 4;
const FORMAT_VERSION: u8 = 1;

/// A set of the blocks of one fragment, one bit per block index.
pub(crate) type BlockMask = u32;
const _: () = assert!(FRAGMENT_BYTES_MAX as usize <= BLOCK_BYTES * BlockMask::BITS as usize);

pub(crate) type Checksum = [u8; CHECKSUM_BYTES];

/// The offsets inside the fragments of one shape.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Geometry {
    pub(crate) shape: StripeShape,
    pub(crate) data_count: usize,
    pub(crate) fragment_bytes: usize,
}

impl Geometry {
    pub(crate) fn new(shape: StripeShape) -> Self {
        Self { shape, data_count: usize::from(shape.data_count), fragment_bytes: shape.get_fragment_bytes() as usize }
    }

    pub(crate) fn get_block_count(&self) -> usize {
        self.fragment_bytes.div_ceil(BLOCK_BYTES)
    }

    pub(crate) fn get_body_bytes(&self, block: usize) -> usize {
        BLOCK_BYTES.min(self.fragment_bytes - block * BLOCK_BYTES)
    }

    /// Returns the length of the checksums in front of each body of fragment `index`.
    pub(crate) fn get_prefix_bytes(&self, index: usize) -> usize {
        CHECKSUM_BYTES * if index < self.data_count { 1 } else { 1 + self.data_count }
    }

    /// Returns the offsets of a block, checksums included, in the stored fragment `index`.
    pub(crate) fn get_stored_range(&self, index: usize, block: usize) -> Range<usize> {
        let prefix_bytes = self.get_prefix_bytes(index);
        let start = HEADER_BYTES + block * (prefix_bytes + BLOCK_BYTES);
        start..start + prefix_bytes + self.get_body_bytes(block)
    }

    pub(crate) fn get_stored_bytes(&self, index: usize) -> usize {
        HEADER_BYTES + self.get_block_count() * self.get_prefix_bytes(index) + self.fragment_bytes
    }

    pub(crate) fn encode_header(&self) -> [u8; HEADER_BYTES] {
        let [a, b, c, d] = self.shape.payload_bytes.to_le_bytes();
        [FORMAT_VERSION, self.shape.get_redundancy().into(), a, b, c, d]
    }

    /// Returns a block's checksum: the CRC-32C of its identity, the CRC-32C of its body, and that of `data_checksums`,
    /// which is empty for a data block.
    pub(crate) fn compute_checksum(
        &self,
        stripe: StripeId,
        (index, block): (usize, usize),
        body_crc: u32,
        data_checksums: &[u8],
    ) -> Checksum {
        let data_checksums_crc = if data_checksums.is_empty() { 0 } else { compute_crc32c(data_checksums) };
        let mut descriptor = [0; 32];
        descriptor[0..8].copy_from_slice(&stripe.client.to_le_bytes());
        descriptor[8..12].copy_from_slice(&stripe.generation.0.to_le_bytes());
        descriptor[12..16].copy_from_slice(&stripe.sequence.to_le_bytes());
        descriptor[16..22].copy_from_slice(&self.encode_header());
        descriptor[22..24].copy_from_slice(&[index as u8, block as u8]);
        descriptor[24..28].copy_from_slice(&body_crc.to_le_bytes());
        descriptor[28..32].copy_from_slice(&data_checksums_crc.to_le_bytes());
        compute_crc32c(&descriptor).to_le_bytes()
    }

    /// Verifies a block that has the length of [`Geometry::get_stored_range`], and returns the CRC-32C of its body.
    pub(crate) fn verify_block(&self, id: FragmentId, block: usize, stored: &[u8]) -> Result<u32> {
        let index = usize::from(id.index);
        let (prefix, body) = stored.split_at(self.get_prefix_bytes(index));
        let (checksum, data_checksums) = prefix.split_at(CHECKSUM_BYTES);
        let body_crc = compute_crc32c(body);
        if self.compute_checksum(id.stripe, (index, block), body_crc, data_checksums) == checksum {
            return Ok(body_crc);
        }
        Err(create_corrupt_error(id, format_args!("checksum mismatch in block {block}")))
    }
}

pub(crate) fn create_corrupt_error(id: FragmentId, reason: std::fmt::Arguments<'_>) -> Error {
    Error::Corrupt(format!("fragment {} of stripe {}: {reason}", id.index, id.stripe))
}

/// Returns the length of the stored fragment `index` of a valid `shape`.
pub fn get_stored_bytes(shape: StripeShape, index: u8) -> u32 {
    Geometry::new(shape).get_stored_bytes(usize::from(index)) as u32
}

/// Verifies that `stored` is the whole, intact fragment `id`, and returns the shape of its stripe.
pub fn verify_fragment(id: FragmentId, stored: &[u8]) -> Result<StripeShape> {
    verify_blocks(id, stored, |_, _, _| ())
}

/// Like [`verify_fragment`], but returns the CRC-32C of `stored`, without a second pass over it.
pub fn compute_verified_crc(id: FragmentId, stored: &[u8]) -> Result<u32> {
    let mut crc = compute_crc32c(&stored[..HEADER_BYTES.min(stored.len())]);
    verify_blocks(id, stored, |prefix, body_crc, body_bytes| {
        crc = concatenate_crcs(concatenate_crcs(crc, compute_crc32c(prefix), prefix.len()), body_crc, body_bytes);
    })?;
    Ok(crc)
}

/// Calls `visit_block` with each block's checksums, and the CRC-32C and length of its body.
fn verify_blocks(id: FragmentId, stored: &[u8], mut visit_block: impl FnMut(&[u8], u32, usize)) -> Result<StripeShape> {
    let Some(&[FORMAT_VERSION, redundancy, a, b, c, d]) = stored.first_chunk() else {
        return Err(create_corrupt_error(id, format_args!("no header of format version {FORMAT_VERSION}")));
    };
    let shape = Redundancy::from(redundancy).create_shape(u32::from_le_bytes([a, b, c, d]));
    let index = usize::from(id.index);
    let is_shape_valid = shape.validate().is_ok() && index < shape.get_width();
    if !is_shape_valid || stored.len() != get_stored_bytes(shape, id.index) as usize {
        return Err(create_corrupt_error(id, format_args!("{} stored bytes do not match {shape:?}", stored.len())));
    }
    let geometry = Geometry::new(shape);
    for block in 0..geometry.get_block_count() {
        let bytes = &stored[geometry.get_stored_range(index, block)];
        let body_crc = geometry.verify_block(id, block, bytes)?;
        visit_block(&bytes[..geometry.get_prefix_bytes(index)], body_crc, geometry.get_body_bytes(block));
    }
    Ok(shape)
}

pub(crate) fn iter_blocks(mut mask: BlockMask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let block = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(block)
    })
}
