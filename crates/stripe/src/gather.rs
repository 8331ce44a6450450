//! Gathers: reads of parts of blocks, which the reader still verifies against the writer's checksums.
//!
//! CRC-32C is affine: `crc(a ^ b) = crc(a) ^ crc(b) ^ crc(zeros)`. A block is the XOR of its selected bytes and its other
//! bytes, each padded with zeros. The holder sends the first and the CRC of the second, and the reader computes the CRC of
//! the whole block from them. It detects the same errors on the disk and on the wire as a read of the whole block.
//!
//! ```text
//! reply = (stored checksums, [remainder CRC:u32, unless all bytes are selected], selected bytes) for each touched block
//! ```
//!
//! `journal/trimmed-reads.md` has the measurements.

mod decoding;

use std::cell::RefCell;
use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use epochstore_protocol::{
    Error, FragmentId, GatherRequest, Result, Span, StridedSpan, StripeId, StripeShape, Threshold, clip_spans,
    compute_crc32c, count_span_bytes, define_threshold, validate_spans,
};

pub use self::decoding::GatherDecoding;
use crate::coding::multiply_block;
use crate::format::{BLOCK_BYTES, BlockMask, CHECKSUM_BYTES, Checksum, Geometry, create_corrupt_error, iter_blocks};

/// These bound the size of a request, and the holder's work for it.
const SPAN_COUNT_MAX: Threshold<usize> = define_threshold!(8 << 10, 1..=3);
const RUN_COUNT_MAX: Threshold<u64> = define_threshold!(64 << 10, 3..=16);
/// Selecting a run at the holder, and describing a span, cost about as much as sending this many bytes.
const RUN_COST_BYTES: u64 = 8;
const SPAN_COST_BYTES: u64 = 32;

static ZEROS: [u8; BLOCK_BYTES] = [0; _];

thread_local! {
    /// A block with arbitrary contents.
    static SCRATCH_BLOCK: RefCell<Vec<u8>> = RefCell::new(vec![0; BLOCK_BYTES]);
}

/// A validated request, as its holder serves it.
pub struct HolderGather {
    request: GatherRequest,
    geometry: Geometry,
    blocks: BlockMask,
}

impl HolderGather {
    /// Checks a request from a peer.
    pub fn new(request: GatherRequest) -> Result<Self> {
        let GatherRequest { fragment, shape, spans, .. } = &request;
        shape.validate()?;
        validate_spans(spans, shape.get_fragment_bytes().into())?;
        let (geometry, blocks) = (Geometry::new(*shape), find_touched_blocks(spans));
        // A client whose selection exceeds the limits requests whole blocks instead, so those are always served.
        let is_bounded = is_within_limits(spans) || *spans == list_block_spans(geometry, blocks);
        if usize::from(fragment.index) >= shape.get_width() || spans.is_empty() || !is_bounded {
            return Err(Error::InvalidArgument(format!(
                "a gather needs a fragment of {shape:?} and 1 to {} spans with up to {} runs, \
                 got fragment {} and {} spans with {} runs",
                SPAN_COUNT_MAX.get_value(),
                RUN_COUNT_MAX.get_value(),
                fragment.index,
                spans.len(),
                count_runs(spans)
            )));
        }
        Ok(Self { geometry, blocks, request })
    }

    /// Returns the range of the stored fragment that [`Self::build_reply`] needs.
    pub fn get_stored_range(&self) -> Span {
        let locate = |block: u32| self.geometry.get_stored_range(self.request.fragment.index.into(), block as usize);
        Span::from_bounds(locate(self.blocks.trailing_zeros()).start as u32, locate(self.blocks.ilog2()).end as u32)
    }

    /// Returns the request.
    pub fn get_request(&self) -> &GatherRequest {
        &self.request
    }

    /// Returns whether the reply is exactly the stored range.
    pub fn is_verbatim(&self) -> bool {
        let is_boundary =
            |offset: u64| offset.is_multiple_of(BLOCK_BYTES as u64) || offset == self.geometry.fragment_bytes as u64;
        self.request.factor == 1
            && matches!(self.request.spans[..], [span @ StridedSpan { count: 1, .. }]
                if is_boundary(span.start) && is_boundary(span.get_end()))
    }

    /// Returns the reply's payload, given the bytes of [`Self::get_stored_range`].
    pub fn build_reply(&self, stored: &[u8]) -> Bytes {
        let (index, offset) = (usize::from(self.request.fragment.index), self.get_stored_range().start as usize);
        let mut reply = Vec::with_capacity(self.request.get_reply_bytes_max());
        SCRATCH_BLOCK.with_borrow_mut(|scratch| {
            for block in iter_blocks(self.blocks) {
                let range = self.geometry.get_stored_range(index, block);
                let (checksums, body) =
                    stored[range.start - offset..range.end - offset].split_at(self.geometry.get_prefix_bytes(index));
                let (spans, remainder) = (clip_to_block(&self.request.spans, block), &mut scratch[..body.len()]);
                multiply_block(body, self.request.factor, remainder);
                reply.extend_from_slice(checksums);
                if count_span_bytes(&spans) == body.len() as u64 {
                    reply.extend_from_slice(remainder);
                    continue;
                }
                let start = reply.len();
                reply.resize(start + CHECKSUM_BYTES + count_span_bytes(&spans) as usize, 0);
                let (remainder_crc, selected) = reply[start..].split_at_mut(CHECKSUM_BYTES);
                visit_runs(&spans, |offset, position, length| {
                    let run = &mut remainder[offset..offset + length];
                    selected[position..position + length].copy_from_slice(run);
                    run.fill(0);
                });
                // It must come from the stored bytes. One derived from the stored checksum would hide their corruption.
                remainder_crc.copy_from_slice(&(compute_crc32c(remainder) ^ get_zeros_crc(body.len())).to_le_bytes());
            }
        });
        reply.into()
    }
}

/// The part of a gather that lies in one data fragment.
#[derive(Debug)]
pub struct FragmentGather {
    fragment: FragmentId,
    geometry: Geometry,
    /// The selected offsets in the fragment.
    spans: Vec<StridedSpan>,
    blocks: BlockMask,
    /// The touched blocks, if holders send them whole instead of selecting the bytes.
    block_spans: Option<Vec<StridedSpan>>,
}

impl FragmentGather {
    /// Splits ascending, disjoint `spans` of a stripe's payload by fragment.
    pub fn split_spans(stripe: StripeId, shape: StripeShape, spans: &[StridedSpan]) -> Result<Vec<Self>> {
        shape.validate()?;
        validate_spans(spans, shape.payload_bytes.into())?;
        let (geometry, fragment_bytes) = (Geometry::new(shape), u64::from(shape.get_fragment_bytes()));
        let mut gathers = Vec::new();
        for index in 0..shape.data_count {
            let start = u64::from(index) * fragment_bytes;
            let spans = clip_spans(spans, start..start + fragment_bytes);
            if spans.is_empty() {
                continue;
            }
            let blocks = find_touched_blocks(&spans);
            let is_trimmed =
                compute_cost_bytes(&spans) < count_body_bytes(geometry, blocks) / 8 * 7 && is_within_limits(&spans);
            let block_spans = (!is_trimmed).then(|| list_block_spans(geometry, blocks));
            gathers.push(Self { fragment: FragmentId { stripe, index }, geometry, spans, blocks, block_spans });
        }
        Ok(gathers)
    }

    /// Returns the fragment index.
    pub fn get_index(&self) -> u8 {
        self.fragment.index
    }

    /// Returns the size of the touched blocks, without their checksums.
    pub fn count_block_bytes(&self) -> u64 {
        count_body_bytes(self.geometry, self.blocks)
    }

    /// Returns the size of one reply, without its checksums.
    pub fn count_reply_bytes(&self) -> u64 {
        count_span_bytes(self.get_sent_spans())
    }

    fn get_sent_spans(&self) -> &[StridedSpan] {
        self.block_spans.as_ref().unwrap_or(&self.spans)
    }

    /// Returns the request to this fragment's holder.
    pub fn create_request(&self) -> GatherRequest {
        let (spans, consumed_bytes) = (self.get_sent_spans().to_vec(), count_span_bytes(&self.spans) as u32);
        GatherRequest { fragment: self.fragment, shape: self.geometry.shape, spans, factor: 1, consumed_bytes }
    }

    /// Returns the sent bytes of each touched block, given the reply to [`Self::create_request`].
    pub fn verify_reply(&self, mut reply: Bytes) -> Result<Vec<Bytes>> {
        let mut parts = Vec::with_capacity(self.blocks.count_ones() as usize);
        for block in iter_blocks(self.blocks) {
            let (spans, body_bytes) =
                (clip_to_block(self.get_sent_spans(), block), self.geometry.get_body_bytes(block));
            let BlockReply { checksum, remainder_crc, bytes } =
                self.take_block(self.fragment.index, &mut reply, block, count_span_bytes(&spans))?;
            let body_crc = if bytes.len() == body_bytes {
                compute_crc32c(&bytes)
            } else {
                compute_padded_crc(&bytes, &spans, body_bytes) ^ remainder_crc
            };
            self.verify_checksum(block, body_crc, checksum)?;
            parts.push(bytes);
        }
        self.verify_reply_end(&reply)?;
        Ok(parts)
    }

    fn verify_checksum(&self, block: usize, body_crc: u32, expected: Option<Checksum>) -> Result<()> {
        let position = (self.fragment.index.into(), block);
        if Some(self.geometry.compute_checksum(self.fragment.stripe, position, body_crc, &[])) != expected {
            return Err(create_corrupt_error(self.fragment, format_args!("checksum mismatch in block {block}")));
        }
        Ok(())
    }

    fn verify_reply_end(&self, rest: &[u8]) -> Result<()> {
        if !rest.is_empty() {
            return Err(create_corrupt_error(self.fragment, format_args!("{} surplus bytes", rest.len())));
        }
        Ok(())
    }

    /// Returns the selected bytes in parts, given the verified or decoded bytes of each touched block.
    pub fn select_from_reply(&self, sent_blocks: Vec<Bytes>) -> Vec<Bytes> {
        if self.block_spans.is_some() { self.select_from_blocks(&mut sent_blocks.into_iter()) } else { sent_blocks }
    }

    /// Iterates over the payload ranges of the touched blocks, for a [`StripeReader`](crate::StripeReader).
    pub fn iter_block_ranges(&self) -> impl Iterator<Item = Span> {
        iter_blocks(self.blocks).map(|block| {
            let start = usize::from(self.fragment.index) * self.geometry.fragment_bytes + block * BLOCK_BYTES;
            let end = (start + self.geometry.get_body_bytes(block)) as u32;
            Span::from_bounds(start as u32, end.min(self.geometry.shape.payload_bytes))
        })
    }

    /// Returns the selected bytes in parts. It takes the bytes of each of [`Self::iter_block_ranges`] from `blocks`.
    pub fn select_from_blocks(&self, blocks: &mut impl Iterator<Item = Bytes>) -> Vec<Bytes> {
        let select = |(block, bytes)| select_spans(&bytes, &clip_to_block(&self.spans, block));
        iter_blocks(self.blocks).zip(blocks).map(select).collect()
    }

    /// Removes `block`, with `sent_bytes` selected bytes, from the start of the `reply` of fragment `index`.
    fn take_block(&self, index: u8, reply: &mut Bytes, block: usize, sent_bytes: u64) -> Result<BlockReply> {
        let (checksum_bytes, sent_bytes) = (self.geometry.get_prefix_bytes(index.into()), sent_bytes as usize);
        let has_remainder = sent_bytes < self.geometry.get_body_bytes(block);
        let header_bytes = checksum_bytes + if has_remainder { CHECKSUM_BYTES } else { 0 };
        if reply.len() < header_bytes + sent_bytes {
            return Err(create_corrupt_error(self.fragment, format_args!("the reply of fragment {index} is short")));
        }
        let (header, _) = reply[..header_bytes].as_chunks::<CHECKSUM_BYTES>();
        let checksum = if usize::from(index) >= self.geometry.data_count {
            Some(header[1 + usize::from(self.fragment.index)])
        } else {
            (index == self.fragment.index).then_some(header[0])
        };
        let remainder_crc = header.get(checksum_bytes / CHECKSUM_BYTES).map_or(0, |crc| u32::from_le_bytes(*crc));
        bytes::Buf::advance(reply, header_bytes);
        Ok(BlockReply { checksum, remainder_crc, bytes: reply.split_to(sent_bytes) })
    }
}

struct BlockReply {
    /// The writer's checksum of the gathered block, which its own fragment and the parities have.
    checksum: Option<Checksum>,
    remainder_crc: u32,
    bytes: Bytes,
}

fn compute_cost_bytes(spans: &[StridedSpan]) -> u64 {
    count_span_bytes(spans) + count_runs(spans) * RUN_COST_BYTES + spans.len() as u64 * SPAN_COST_BYTES
}

fn is_within_limits(spans: &[StridedSpan]) -> bool {
    !SPAN_COUNT_MAX.is_exceeded_by(spans.len()) && !RUN_COUNT_MAX.is_exceeded_by(count_runs(spans))
}

fn count_runs(spans: &[StridedSpan]) -> u64 {
    spans.iter().map(|span| span.count).sum()
}

fn count_body_bytes(geometry: Geometry, blocks: BlockMask) -> u64 {
    iter_blocks(blocks).map(|block| geometry.get_body_bytes(block) as u64).sum()
}

fn list_block_spans(geometry: Geometry, blocks: BlockMask) -> Vec<StridedSpan> {
    let mut spans = Vec::new();
    for block in iter_blocks(blocks) {
        let length = geometry.get_body_bytes(block) as u64;
        StridedSpan::new_contiguous((block * BLOCK_BYTES) as u64, length).append_to(&mut spans);
    }
    spans
}

/// Returns the blocks that have a byte of valid `spans` of a fragment.
fn find_touched_blocks(spans: &[StridedSpan]) -> BlockMask {
    let cover_range = |mask: BlockMask, range: Range<u64>| {
        let (first, last) = (range.start / BLOCK_BYTES as u64, (range.end - 1) / BLOCK_BYTES as u64);
        mask | ((2u64 << last) - (1 << first)) as BlockMask
    };
    spans.iter().fold(0, |mask, span| {
        if span.stride - span.length < BLOCK_BYTES as u64 {
            cover_range(mask, span.start..span.get_end())
        } else {
            span.iter_runs().fold(mask, cover_range)
        }
    })
}

fn clip_to_block(spans: &[StridedSpan], block: usize) -> Vec<StridedSpan> {
    clip_spans(spans, (block * BLOCK_BYTES) as u64..((block + 1) * BLOCK_BYTES) as u64)
}

fn get_zeros_crc(length: usize) -> u32 {
    static BLOCK_CRC: LazyLock<u32> = LazyLock::new(|| compute_crc32c(&ZEROS));
    if length == BLOCK_BYTES { *BLOCK_CRC } else { compute_crc32c(&ZEROS[..length]) }
}

/// Returns the CRC-32C of `body_bytes` bytes that are `selected` in `spans`, and zero elsewhere.
fn compute_padded_crc(selected: &[u8], spans: &[StridedSpan], body_bytes: usize) -> u32 {
    SCRATCH_BLOCK.with_borrow_mut(|scratch| {
        let padded = &mut scratch[..body_bytes];
        padded.fill(0);
        visit_runs(spans, |offset, position, length| {
            padded[offset..offset + length].copy_from_slice(&selected[position..position + length]);
        });
        compute_crc32c(padded)
    })
}

/// Returns the concatenation of `spans` of `block`.
fn select_spans(block: &Bytes, spans: &[StridedSpan]) -> Bytes {
    if let [span @ StridedSpan { count: 1, .. }] = spans {
        return block.slice(span.start as usize..span.get_end() as usize);
    }
    copy_spans(block, spans)
}

fn copy_spans(block: &[u8], spans: &[StridedSpan]) -> Bytes {
    let mut selected = vec![0; count_span_bytes(spans) as usize];
    visit_runs(spans, |offset, position, length| {
        selected[position..position + length].copy_from_slice(&block[offset..offset + length]);
    });
    selected.into()
}

/// Calls `visit` with each run's offset, its position in the concatenation of all runs, and its length.
#[inline(always)]
fn visit_runs(spans: &[StridedSpan], mut visit: impl FnMut(usize, usize, usize)) {
    let mut position = 0;
    for span in spans {
        let (start, length, stride) = (span.start as usize, span.length as usize, span.stride as usize);
        let runs = (0..span.count as usize).map(|index| (start + index * stride, position + index * length));
        // A constant length lets the compiler turn the copy of one element into one move.
        match length {
            4 => runs.for_each(|(offset, position)| visit(offset, position, 4)),
            8 => runs.for_each(|(offset, position)| visit(offset, position, 8)),
            _ => runs.for_each(|(offset, position)| visit(offset, position, length)),
        }
        position += span.get_byte_count() as usize;
    }
}
