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
//! A lost block is the XOR of the same block of other fragments, each multiplied by a factor. Holders multiply before they
//! select, so the XOR of their replies is the reply of the lost holder. `journal/trimmed-reads.md` has the measurements.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use epochstore_protocol::{
    Error, FragmentId, GatherRequest, Result, Span, StridedSpan, StripeId, StripeShape, Threshold, clip_spans,
    compute_crc32c, count_span_bytes, define_threshold, validate_spans,
};
use smallvec::SmallVec;

use crate::coding::{compute_decoding_factors, multiply_block};
use crate::format::{BLOCK_BYTES, BlockMask, CHECKSUM_BYTES, Geometry, create_corrupt_error, iter_blocks};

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
        if usize::from(fragment.index) >= shape.get_width() || spans.is_empty() || !is_within_limits(spans) {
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
        Ok(Self { geometry: Geometry::new(*shape), blocks: find_touched_blocks(spans), request })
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
    /// Whether holders select the bytes. Otherwise they send whole blocks.
    is_trimmed: bool,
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
            let trimmed_cost_bytes =
                count_span_bytes(&spans) + count_runs(&spans) * RUN_COST_BYTES + spans.len() as u64 * SPAN_COST_BYTES;
            let is_trimmed =
                trimmed_cost_bytes < count_body_bytes(geometry, blocks) / 8 * 7 && is_within_limits(&spans);
            gathers.push(Self { fragment: FragmentId { stripe, index }, geometry, spans, blocks, is_trimmed });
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
        if self.is_trimmed { count_span_bytes(&self.spans) } else { self.count_block_bytes() }
    }

    /// Returns the requests whose replies give the result: one to this fragment's holder, or one to each source for decoding
    /// if `avoided_indexes` has this fragment's bit. At most two bits may be set then.
    pub fn list_requests(&self, avoided_indexes: u32) -> Vec<GatherRequest> {
        let (shape, mut spans) = (self.geometry.shape, Vec::new());
        if self.is_trimmed {
            spans.clone_from(&self.spans);
        } else {
            for block in iter_blocks(self.blocks) {
                let length = self.geometry.get_body_bytes(block) as u64;
                StridedSpan::new_contiguous((block * BLOCK_BYTES) as u64, length).append_to(&mut spans);
            }
        }
        let consumed_bytes = count_span_bytes(&self.spans) as u32;
        if avoided_indexes & 1 << self.fragment.index == 0 {
            return vec![GatherRequest { fragment: self.fragment, shape, spans, factor: 1, consumed_bytes }];
        }
        let sources = compute_decoding_factors(self.geometry.data_count, avoided_indexes, self.fragment.index.into());
        // The last sources are parities, and each stands in for one lost fragment.
        let lost_ordinal = (avoided_indexes & ((1 << self.fragment.index) - 1)).count_ones() as usize;
        let (parity_index, _) = sources[sources.len() - 1 - lost_ordinal];
        let create_request = |(index, factor)| {
            let consumed_bytes = if index == parity_index { consumed_bytes } else { 0 };
            let fragment = FragmentId { index, ..self.fragment };
            GatherRequest { fragment, shape, spans: spans.clone(), factor, consumed_bytes }
        };
        sources.into_iter().map(create_request).collect()
    }

    /// Adds the reply of fragment `index` to `received`. After the last reply, returns the selected bytes in parts.
    pub fn handle_reply(&self, received: &mut GatherReplies, index: u8, reply: Bytes) -> Option<Result<Vec<Bytes>>> {
        received.count += 1;
        if index == self.fragment.index || usize::from(index) >= self.geometry.data_count {
            received.replies.push((index, reply));
        } else if let Some((_, sum)) = &mut received.data_sum {
            add_bytes(sum, &reply);
        } else {
            received.data_sum = Some((index, reply.to_vec()));
        }
        if index != self.fragment.index && received.count < self.geometry.data_count {
            return None;
        }
        let GatherReplies { mut replies, data_sum, .. } = std::mem::take(received);
        replies.extend(data_sum.map(|(index, sum)| (index, sum.into())));
        Some(self.verify_replies(&mut replies))
    }

    fn verify_replies(&self, replies: &mut [(u8, Bytes)]) -> Result<Vec<Bytes>> {
        let mut parts = Vec::with_capacity(self.blocks.count_ones() as usize);
        for block in iter_blocks(self.blocks) {
            let (spans, body_bytes) = (clip_to_block(&self.spans, block), self.geometry.get_body_bytes(block));
            let sent_bytes = if self.is_trimmed { count_span_bytes(&spans) as usize } else { body_bytes };
            let BlockReply { checksum, remainder_crc, bytes } = self.take_block(replies, sent_bytes, body_bytes)?;
            let body_crc = if sent_bytes == body_bytes {
                compute_crc32c(&bytes)
            } else {
                compute_padded_crc(&bytes, &spans, body_bytes) ^ remainder_crc
            };
            let position = (self.fragment.index.into(), block);
            if self.geometry.compute_checksum(self.fragment.stripe, position, body_crc, &[]) != checksum.to_le_bytes() {
                return Err(create_corrupt_error(self.fragment, format_args!("checksum mismatch in block {block}")));
            }
            parts.push(if self.is_trimmed { bytes } else { select_spans(&bytes, &spans) });
        }
        match replies.iter().find(|(_, reply)| !reply.is_empty()) {
            Some((_, rest)) => Err(create_corrupt_error(self.fragment, format_args!("{} surplus bytes", rest.len()))),
            None => Ok(parts),
        }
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

    /// Removes the next block from each reply, and returns their XOR with the writer's checksum.
    fn take_block(&self, replies: &mut [(u8, Bytes)], sent_bytes: usize, body_bytes: usize) -> Result<BlockReply> {
        let (mut checksum, mut remainder_crc, mut terms) = (0, 0, SmallVec::<[Bytes; 1]>::new());
        for (index, reply) in replies {
            let checksum_bytes = self.geometry.get_prefix_bytes(usize::from(*index));
            let header_bytes = checksum_bytes + if sent_bytes < body_bytes { CHECKSUM_BYTES } else { 0 };
            if reply.len() < header_bytes + sent_bytes {
                return Err(create_corrupt_error(
                    self.fragment,
                    format_args!("the reply of fragment {index} is short"),
                ));
            }
            let (header, _) = reply[..header_bytes].as_chunks::<CHECKSUM_BYTES>();
            if *index == self.fragment.index {
                checksum = u32::from_le_bytes(header[0]);
            } else if usize::from(*index) >= self.geometry.data_count {
                checksum = u32::from_le_bytes(header[1 + usize::from(self.fragment.index)]);
            }
            remainder_crc ^= header.get(checksum_bytes / CHECKSUM_BYTES).map_or(0, |crc| u32::from_le_bytes(*crc));
            bytes::Buf::advance(reply, header_bytes);
            terms.push(reply.split_to(sent_bytes));
        }
        let mut bytes = terms.pop().expect("a gather has at least one request");
        if !terms.is_empty() {
            let mut sum = bytes.to_vec();
            terms.iter().for_each(|term| add_bytes(&mut sum, term));
            bytes = sum.into();
        }
        Ok(BlockReply { checksum, remainder_crc, bytes })
    }
}

/// The replies to the requests of one [`FragmentGather`].
#[derive(Default)]
pub struct GatherReplies {
    count: usize,
    /// The fragment's own reply or those of the parities, with their fragment indexes.
    replies: SmallVec<[(u8, Bytes); 1]>,
    /// One index of another data fragment, and the XOR of the replies of all, which takes a fraction of their memory.
    data_sum: Option<(u8, Vec<u8>)>,
}

struct BlockReply {
    checksum: u32,
    remainder_crc: u32,
    bytes: Bytes,
}

/// Adds in GF(256). If the lengths differ, verification rejects a wrong sum.
fn add_bytes(sum: &mut [u8], term: &[u8]) {
    sum.iter_mut().zip(term).for_each(|(sum, byte)| *sum ^= byte);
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
    let (block, mut selected) = (&block[..], vec![0; count_span_bytes(spans) as usize]);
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
