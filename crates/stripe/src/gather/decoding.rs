//! Decodes the selected bytes of one fragment from gathers of other fragments, the *sources*.
//!
//! A lost block is the XOR of the same block of the sources, each multiplied by a factor. Holders multiply before they
//! select, so their remainder CRCs and selected bytes add up to the CRC of the lost block, whatever each one selects. A
//! source therefore omits the bytes that the read gathers from it anyway, which are verified by themselves.

use std::ops::Range;

use bytes::Bytes;
use epochstore_protocol::{FragmentId, GatherRequest, Result, StridedSpan, compute_crc32c, count_span_bytes};

use super::{FragmentGather, clip_to_block, compute_cost_bytes, copy_spans, is_within_limits, visit_runs};
use crate::coding::{compute_decoding_factors, iter_spare_parities, multiply_block};
use crate::format::{BLOCK_BYTES, iter_blocks};

/// One attempt to decode a [`FragmentGather`].
pub struct GatherDecoding {
    sources: Vec<Source>,
    /// A bit for each source whose reply is outstanding.
    pending_indexes: u32,
    /// A bit for each source whose own gather supplies bytes.
    reused_indexes: u32,
}

struct Source {
    index: u8,
    factor: u8,
    /// The requested offsets. Empty if the source's own gather has all of the blocks.
    spans: Vec<StridedSpan>,
    reply: Bytes,
}

impl GatherDecoding {
    /// Returns a decoding of `target` and its requests. `avoided_indexes` has the bit of `target`, and at most
    /// `parity_count` bits in all. `find_gather` returns the read's gather of a fragment index.
    pub fn plan_requests<'a>(
        target: &FragmentGather,
        mut avoided_indexes: u32,
        find_gather: impl Fn(u8) -> Option<&'a FragmentGather>,
    ) -> (Self, Vec<GatherRequest>) {
        let (shape, data_count) = (target.geometry.shape, target.geometry.data_count);
        for index in iter_spare_parities(target.fragment.stripe, shape) {
            if shape.can_decode_without(avoided_indexes | 1 << index) {
                avoided_indexes |= 1 << index;
            }
        }
        let factors = compute_decoding_factors(shape, avoided_indexes, target.get_index().into());
        // The last sources are parities, and each stands in for one lost fragment.
        let lost_ordinal = (avoided_indexes & ((1 << target.get_index()) - 1)).count_ones() as usize;
        let (parity_index, _) = factors[data_count - 1 - lost_ordinal];

        let direct = target.create_request();
        let mut decoding = Self { sources: Vec::with_capacity(data_count), pending_indexes: 0, reused_indexes: 0 };
        let mut requests = Vec::with_capacity(data_count);
        for (index, factor) in factors {
            let reduced_spans = find_gather(index).and_then(|known| reduce_spans(target, &direct.spans, known));
            decoding.reused_indexes |= u32::from(reduced_spans.is_some()) << index;
            let spans = reduced_spans.unwrap_or_else(|| direct.spans.clone());
            if !spans.is_empty() {
                decoding.pending_indexes |= 1 << index;
                let consumed_bytes = if index == parity_index { direct.consumed_bytes } else { 0 };
                let fragment = FragmentId { index, ..target.fragment };
                requests.push(GatherRequest { fragment, shape, spans: spans.clone(), factor, consumed_bytes });
            }
            decoding.sources.push(Source { index, factor, spans, reply: Bytes::new() });
        }
        (decoding, requests)
    }

    /// Keeps the reply of the source `index`.
    pub fn add_reply(&mut self, index: u8, reply: Bytes) {
        let source = self.sources.iter_mut().find(|source| source.index == index);
        source.expect("a reply belongs to a planned request").reply = reply;
        self.pending_indexes &= !(1 << index);
    }

    /// Returns a bit for each source that still has to deliver, given those of the gathers that have a result.
    pub fn get_awaited_indexes(&self, completed_indexes: u32) -> u32 {
        self.pending_indexes | self.reused_indexes & !completed_indexes
    }

    /// Returns what [`FragmentGather::verify_reply`] would for `target`, once no source is awaited. `get_result` returns the
    /// read's gather of a fragment index with its verified reply.
    pub fn decode_blocks<'a>(
        mut self,
        target: &FragmentGather,
        get_result: impl Fn(u8) -> (&'a FragmentGather, &'a [Bytes]),
    ) -> Result<Vec<Bytes>> {
        assert_eq!(self.pending_indexes, 0, "every source must have replied");
        let mut buffer = vec![0; 3 * BLOCK_BYTES];
        let [sum, term, product] = buffer.as_chunks_mut::<BLOCK_BYTES>().0 else { unreachable!("it has 3 blocks") };
        let mut parts = Vec::with_capacity(target.blocks.count_ones() as usize);
        for block in iter_blocks(target.blocks) {
            let body_bytes = target.geometry.get_body_bytes(block);
            let (sum, term) = (&mut sum[..body_bytes], &mut term[..body_bytes]);
            let mut add_reused_bytes = |sum: &mut [u8], source: &Source| {
                let (known, result) = get_result(source.index);
                if known.blocks & 1 << block == 0 {
                    return;
                }
                let bytes = &result[(known.blocks & ((1 << block) - 1)).count_ones() as usize];
                multiply_block(bytes, source.factor, &mut product[..bytes.len()]);
                term.fill(0);
                visit_runs(&clip_to_block(known.get_sent_spans(), block), |offset, position, length| {
                    term[offset..offset + length].copy_from_slice(&product[position..position + length]);
                });
                visit_runs(&clip_to_block(&source.spans, block), |offset, _, length| term[offset..][..length].fill(0));
                add_bytes(sum, term);
            };

            sum.fill(0);
            let (mut checksum, mut remainder_crc) = (None, 0);
            for source in &mut self.sources {
                if source.spans.is_empty() {
                    add_reused_bytes(sum, source);
                    continue;
                }
                let spans = clip_to_block(&source.spans, block);
                let reply = target.take_block(source.index, &mut source.reply, block, count_span_bytes(&spans))?;
                (checksum, remainder_crc) = (reply.checksum.or(checksum), remainder_crc ^ reply.remainder_crc);
                visit_runs(&spans, |offset, position, length| {
                    add_bytes(&mut sum[offset..offset + length], &reply.bytes[position..position + length]);
                });
            }
            target.verify_checksum(block, compute_crc32c(sum) ^ remainder_crc, checksum)?;
            // The remainder CRCs cover these bytes, so they are added after the verification.
            let is_reduced =
                |source: &&Source| self.reused_indexes & 1 << source.index != 0 && !source.spans.is_empty();
            self.sources.iter().filter(is_reduced).for_each(|source| add_reused_bytes(sum, source));
            parts.push(copy_spans(sum, &clip_to_block(target.get_sent_spans(), block)));
        }
        self.sources.iter().try_for_each(|source| target.verify_reply_end(&source.reply))?;
        Ok(parts)
    }
}

/// Returns the part of `spans`, which touch the blocks of `target`, to request from the fragment of `known`, or `None` if
/// that is no cheaper than all of them.
fn reduce_spans(target: &FragmentGather, spans: &[StridedSpan], known: &FragmentGather) -> Option<Vec<StridedSpan>> {
    if target.blocks & known.blocks == 0 {
        return None;
    }
    let (mut reduced, mut has_whole_blocks) = (Vec::new(), true);
    for block in iter_blocks(target.blocks) {
        let (required, excluded) = (clip_to_block(spans, block), clip_to_block(known.get_sent_spans(), block));
        has_whole_blocks &= count_span_bytes(&excluded) == target.geometry.get_body_bytes(block) as u64;
        let (offset, mut is_touched) = ((block * BLOCK_BYTES) as u64, false);
        visit_difference(&required, &excluded, |run| {
            is_touched = true;
            append_run(&mut reduced, offset + run.start..offset + run.end);
        });
        if !is_touched {
            // A holder sends the remainder CRC only of a block with a selected byte.
            append_run(&mut reduced, offset..offset + 1);
        }
    }
    if has_whole_blocks {
        return Some(Vec::new());
    }
    (compute_cost_bytes(&reduced) < compute_cost_bytes(spans) && is_within_limits(&reduced)).then_some(reduced)
}

/// Calls `visit` with each range of `spans` that is outside `excluded`, in ascending order.
fn visit_difference(spans: &[StridedSpan], excluded: &[StridedSpan], mut visit: impl FnMut(Range<u64>)) {
    let mut excluded_runs = excluded.iter().flat_map(|span| span.iter_runs()).peekable();
    for Range { mut start, end } in spans.iter().flat_map(|span| span.iter_runs()) {
        while start < end {
            while excluded_runs.next_if(|run| run.end <= start).is_some() {}
            let next = excluded_runs.peek().cloned().unwrap_or(end..end);
            if start < next.start {
                visit(start..next.start.min(end));
            }
            start = next.end;
        }
    }
}

/// Appends `run`, as a part of the last span if it continues its pattern.
fn append_run(spans: &mut Vec<StridedSpan>, run: Range<u64>) {
    let length = run.end - run.start;
    match spans.last_mut().filter(|last| last.length == length) {
        Some(last) if last.count == 1 => (last.stride, last.count) = (run.start - last.start, 2),
        Some(last) if last.start + last.count * last.stride == run.start => last.count += 1,
        _ => StridedSpan::new_contiguous(run.start, length).append_to(spans),
    }
}

/// Adds in GF(256).
#[inline(always)]
fn add_bytes(sum: &mut [u8], term: &[u8]) {
    sum.iter_mut().zip(term).for_each(|(sum, byte)| *sum ^= byte);
}
