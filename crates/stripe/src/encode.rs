//! Encodes a payload in one pass.
//!
//! A row is the same block of every fragment: 256 KiB of payload at most. Its checksums and parities are computed
//! together, so it is read from memory once. Headers, checksums and parities share one pooled buffer. A
//! block that lies inside one payload part is referenced; only the others are copied into that buffer.

use std::ops::Range;

use bytes::Bytes;
use epochstore_protocol::{
    DATA_FRAGMENT_COUNT_MAX, MEMBER_COUNT_MAX, PARITY_COUNT_MAX, StripeId, StripeShape, Threshold, compute_crc32c,
    define_threshold,
};
use smallvec::SmallVec;

use crate::buffer::Buffer;
use crate::coding;
use crate::format::{CHECKSUM_BYTES, Checksum, Geometry, HEADER_BYTES};

/// A shorter body is copied, which costs less than one more part in a vectored write.
const REFERENCED_BYTES_MIN: Threshold<usize> = define_threshold!(1024, 1..=4096);

/// A fragment in its stored form.
#[derive(Clone, Debug, Default)]
pub struct EncodedFragment {
    /// The stored bytes are the concatenation of these.
    pub parts: SmallVec<[Bytes; 4]>,
}

/// Returns the data and parity fragments of the concatenation of `payload`.
///
/// # Panics
/// If `shape` is invalid or the length of `payload` is not `shape.payload_bytes`.
pub fn encode_stripe(id: StripeId, shape: StripeShape, payload: &[Bytes]) -> Vec<EncodedFragment> {
    shape.validate().expect("the caller chooses a valid shape");
    let payload_bytes: usize = payload.iter().map(Bytes::len).sum();
    assert_eq!(payload_bytes, shape.payload_bytes as usize, "payload length differs from shape.payload_bytes");
    let encoder = Encoder::new(id, Geometry::new(shape), payload);
    let mut buffer = Buffer::allocate(encoder.buffer_bytes);
    encoder.write_headers(buffer.as_mut());
    for block in 0..encoder.block_count {
        encoder.encode_row(block, buffer.as_mut());
    }
    let buffer = buffer.freeze();
    (0..shape.get_width()).map(|index| encoder.collect_parts(index, &buffer)).collect()
}

/// A position in the payload. A `part` after the last one is in the zero padding.
#[derive(Clone, Copy, Default)]
struct Cursor {
    part: usize,
    offset: usize,
}

impl Cursor {
    fn advance(&mut self, payload: &[Bytes], length: usize) {
        self.offset += length;
        while let Some(part) = payload.get(self.part).filter(|part| self.offset >= part.len()) {
            self.offset -= part.len();
            self.part += 1;
        }
    }

    /// Fills `output` with the bytes from this position on.
    fn copy_into(mut self, payload: &[Bytes], mut output: &mut [u8]) {
        for part in &payload[self.part..] {
            let length = output.len().min(part.len() - self.offset);
            let (filled, rest) = output.split_at_mut(length);
            filled.copy_from_slice(&part[self.offset..][..length]);
            if rest.is_empty() {
                return;
            }
            (output, self.offset) = (rest, 0);
        }
        output.fill(0);
    }
}

/// Where one block's checksums and body are.
#[derive(Clone, Copy)]
struct BlockPlan {
    /// Offset of the checksums in the buffer.
    prefix_offset: usize,
    /// Offset of the body in the buffer, or `None` if the payload is referenced.
    body_offset: Option<usize>,
    /// The first payload byte of a data block.
    source: Cursor,
}

struct Encoder<'a> {
    id: StripeId,
    geometry: Geometry,
    payload: &'a [Bytes],
    block_count: usize,
    /// In fragment order, then block order, which is also their order in the buffer.
    plans: SmallVec<[BlockPlan; MEMBER_COUNT_MAX]>,
    buffer_bytes: usize,
}

impl<'a> Encoder<'a> {
    fn new(id: StripeId, geometry: Geometry, payload: &'a [Bytes]) -> Self {
        let block_count = geometry.get_block_count();
        let width = geometry.shape.get_width();
        let mut plans: SmallVec<[BlockPlan; _]> = SmallVec::with_capacity(width * block_count);
        let mut buffer_bytes = 0;
        let mut cursor = Cursor::default();
        cursor.advance(payload, 0);
        for index in 0..width {
            buffer_bytes += HEADER_BYTES;
            for block in 0..block_count {
                let length = geometry.get_body_bytes(block);
                let mut plan = BlockPlan { prefix_offset: buffer_bytes, body_offset: None, source: cursor };
                buffer_bytes += geometry.get_prefix_bytes(index);
                if index >= geometry.data_count && geometry.data_count == 1 {
                    // All parities of a single block equal it.
                    plan = BlockPlan { prefix_offset: plan.prefix_offset, ..plans[block] };
                } else {
                    let part_bytes = payload.get(cursor.part).map_or(0, |part| part.len() - cursor.offset);
                    if length > part_bytes || !REFERENCED_BYTES_MIN.is_reached_by(length) {
                        plan.body_offset = Some(buffer_bytes);
                        buffer_bytes += length;
                    }
                    cursor.advance(payload, length);
                }
                plans.push(plan);
            }
        }
        Self { id, geometry, payload, block_count, plans, buffer_bytes }
    }

    fn get_plan(&self, index: usize, block: usize) -> &BlockPlan {
        &self.plans[index * self.block_count + block]
    }

    fn get_body<'b>(&'b self, index: usize, block: usize, buffer: &'b [u8]) -> &'b [u8] {
        let plan = self.get_plan(index, block);
        let bytes = match plan.body_offset {
            Some(offset) => &buffer[offset..],
            None => &self.payload[plan.source.part][plan.source.offset..],
        };
        &bytes[..self.geometry.get_body_bytes(block)]
    }

    fn write_headers(&self, buffer: &mut [u8]) {
        for plan in self.plans.iter().step_by(self.block_count) {
            buffer[plan.prefix_offset - HEADER_BYTES..][..HEADER_BYTES].copy_from_slice(&self.geometry.encode_header());
        }
    }

    fn encode_row(&self, block: usize, buffer: &mut [u8]) {
        let data_count = self.geometry.data_count;
        let length = self.geometry.get_body_bytes(block);
        for plan in (0..data_count).map(|index| self.get_plan(index, block)) {
            if let Some(offset) = plan.body_offset {
                plan.source.copy_into(self.payload, &mut buffer[offset..][..length]);
            }
        }
        let crcs = match data_count {
            1 => [compute_crc32c(self.get_body(0, block, buffer)); MEMBER_COUNT_MAX],
            _ => self.write_parity(block, buffer),
        };
        let mut checksums = [Checksum::default(); DATA_FRAGMENT_COUNT_MAX];
        for (index, checksum) in checksums[..data_count].iter_mut().enumerate() {
            *checksum = self.geometry.compute_checksum(self.id, (index, block), crcs[index], &[]);
            buffer[self.get_plan(index, block).prefix_offset..][..CHECKSUM_BYTES].copy_from_slice(checksum);
        }
        let data_checksums = checksums[..data_count].as_flattened();
        for (index, &parity_crc) in crcs.iter().enumerate().take(self.geometry.shape.get_width()).skip(data_count) {
            let checksum = self.geometry.compute_checksum(self.id, (index, block), parity_crc, data_checksums);
            let prefix = &mut buffer[self.get_plan(index, block).prefix_offset..];
            prefix[..CHECKSUM_BYTES].copy_from_slice(&checksum);
            prefix[CHECKSUM_BYTES..][..data_checksums.len()].copy_from_slice(data_checksums);
        }
    }

    /// Writes the bodies of a row's parity blocks, and returns the CRCs of all its blocks.
    fn write_parity(&self, block: usize, buffer: &mut [u8]) -> [u32; MEMBER_COUNT_MAX] {
        let data_count = self.geometry.data_count;
        let length = self.geometry.get_body_bytes(block);
        let (mut parities, mut rest) = (SmallVec::<[&mut [u8]; PARITY_COUNT_MAX]>::new(), buffer);
        for index in (data_count..self.geometry.shape.get_width()).rev() {
            let offset = self.get_plan(index, block).prefix_offset + self.geometry.get_prefix_bytes(index);
            let (before, body) = rest.split_at_mut(offset);
            parities.push(&mut body[..length]);
            rest = before;
        }
        parities.reverse();
        let data: SmallVec<[&[u8]; DATA_FRAGMENT_COUNT_MAX]> =
            (0..data_count).map(|index| self.get_body(index, block, rest)).collect();
        coding::encode_row(&data, &mut parities)
    }

    /// Returns fragment `index`, with adjacent ranges of the buffer merged into one part.
    fn collect_parts(&self, index: usize, buffer: &Bytes) -> EncodedFragment {
        let plans = &self.plans[index * self.block_count..][..self.block_count];
        let prefix_bytes = self.geometry.get_prefix_bytes(index);
        let has_own_body = |plan: &BlockPlan| plan.body_offset == Some(plan.prefix_offset + prefix_bytes);
        let mut parts = SmallVec::with_capacity(2 * plans.iter().filter(|plan| !has_own_body(plan)).count());
        let mut pending: Range<usize> = plans[0].prefix_offset - HEADER_BYTES..plans[0].prefix_offset;
        for (block, plan) in plans.iter().enumerate() {
            let length = self.geometry.get_body_bytes(block);
            pending.end += prefix_bytes;
            if has_own_body(plan) {
                pending.end += length;
                continue;
            }
            parts.push(buffer.slice(pending.clone()));
            pending.start = pending.end;
            parts.push(match plan.body_offset {
                Some(offset) => buffer.slice(offset..offset + length),
                None => self.payload[plan.source.part].slice(plan.source.offset..plan.source.offset + length),
            });
        }
        if !pending.is_empty() {
            parts.push(buffer.slice(pending));
        }
        EncodedFragment { parts }
    }
}
