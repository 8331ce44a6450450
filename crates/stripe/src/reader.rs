//! Reads ranges of a stripe's payload, without I/O.
//!
//! The reader asks for the data blocks that cover the ranges. For a block on an unavailable or slow fragment it asks
//! for the same block of other fragments, and decodes. Blocks are kept per fragment index, so a repeated answer never
//! counts twice.

use std::ops::Range;

use bytes::Bytes;
use epochstore_protocol::{
    Error, FragmentId, MEMBER_COUNT_MAX, PARITY_COUNT_MAX, Result, Span, StripeId, StripeShape, compute_crc32c,
};
use smallvec::SmallVec;

use crate::buffer::Buffer;
use crate::coding::{Decoder, iter_spare_parities};
use crate::encode::{EncodedFragment, encode_stripe};
use crate::format::{BLOCK_BYTES, BlockMask, CHECKSUM_BYTES, Geometry, create_corrupt_error, iter_blocks};

/// One request to the holder of a fragment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FetchPlan {
    /// The fragment index.
    pub index: u8,
    /// Ascending, disjoint ranges of the stored fragment.
    pub ranges: SmallVec<[Span; 2]>,
    blocks: BlockMask,
}

/// Ordered by preference as a source for decoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    #[default]
    Responsive,
    Slow,
    Unavailable,
}

#[derive(Clone, Debug, Default)]
struct FragmentState {
    health: Health,
    /// The blocks that contain bytes of the result.
    required: BlockMask,
    /// The blocks to fetch: the required ones, and sources for decoding.
    planned: BlockMask,
    requested: BlockMask,
    verified: BlockMask,
    /// The verified blocks by block index, without their own checksum.
    blocks: SmallVec<[Bytes; 1]>,
}

impl FragmentState {
    fn has_block(&self, block: usize) -> bool {
        self.verified & 1 << block != 0
    }

    fn insert_block(&mut self, block: usize, bytes: Bytes) {
        if self.blocks.len() <= block {
            self.blocks.resize(block + 1, Bytes::new());
        }
        self.blocks[block] = bytes;
        self.verified |= 1 << block;
    }
}

/// The fragments whose block is in a row's decoding, one bit per fragment index, with the decoder for that pattern.
type CachedDecoder = Option<(u32, Decoder)>;

/// The state of one read of one stripe.
#[derive(Debug)]
pub struct StripeReader {
    id: StripeId,
    geometry: Geometry,
    ranges: SmallVec<[Span; 2]>,
    fragments: Vec<FragmentState>,
    /// A bit for each parity that is not used, because the writer may have stored wrong bytes under a valid checksum.
    rejected_indexes: u32,
    /// The parities of the first decoding that failed the writer's checksums, or 0.
    first_mismatch_indexes: u32,
}

impl StripeReader {
    /// Returns a reader of `payload_ranges`, which may be unordered, overlapping or empty.
    pub fn new(id: StripeId, shape: StripeShape, payload_ranges: &[Span]) -> Result<Self> {
        shape.validate()?;
        let geometry = Geometry::new(shape);
        let mut fragments = vec![FragmentState::default(); shape.get_width()];
        for &range in payload_ranges {
            if range.get_end() > shape.payload_bytes {
                return Err(Error::InvalidArgument(format!("{range:?} is outside stripe {id} with {shape:?}")));
            }
            for (index, block, _) in split_range(geometry, range) {
                fragments[index].required |= 1 << block;
                fragments[index].planned |= 1 << block;
            }
        }
        Ok(Self {
            id,
            geometry,
            ranges: payload_ranges.into(),
            fragments,
            rejected_indexes: 0,
            first_mismatch_indexes: 0,
        })
    }

    /// Returns the stored bytes that the read fetches if it has to decode nothing.
    pub fn count_required_bytes(&self) -> u32 {
        let count_bytes = |(index, fragment): (usize, &FragmentState)| -> usize {
            iter_blocks(fragment.required).map(|block| self.geometry.get_stored_range(index, block).len()).sum()
        };
        self.fragments.iter().enumerate().map(count_bytes).sum::<usize>() as u32
    }

    /// Returns whether fragment `index` has bytes of the result.
    pub fn is_required(&self, index: u8) -> bool {
        self.fragments.get(usize::from(index)).is_some_and(|fragment| fragment.required != 0)
    }

    /// Stops asking for fragment `index`, and decodes what it has not delivered.
    pub fn mark_unavailable(&mut self, index: u8) {
        self.degrade_fragment(usize::from(index), Health::Unavailable);
    }

    /// Fetches enough to decode around fragment `index`, but still accepts its answer.
    pub fn mark_slow(&mut self, index: u8) {
        self.degrade_fragment(usize::from(index), Health::Slow);
    }

    /// Asks every available fragment for the blocks that have to be decoded, so that the first answers suffice.
    pub fn plan_all_sources(&mut self) {
        let blocks = self.get_bypassed_blocks(Health::Slow);
        self.fragments.iter_mut().for_each(|fragment| fragment.planned |= blocks);
    }

    /// Returns the next request to send. Call it until it returns `None`, and again after every other call.
    pub fn poll_fetch(&mut self) -> Option<FetchPlan> {
        let get_unrequested = |fragment: &FragmentState| fragment.planned & !fragment.requested & !fragment.verified;
        let is_pending = |&index: &usize| {
            self.get_health(index) != Health::Unavailable && get_unrequested(&self.fragments[index]) != 0
        };
        let index = (0..self.fragments.len()).find(is_pending)?;
        let blocks = get_unrequested(&self.fragments[index]);
        self.fragments[index].requested |= blocks;
        let mut ranges = SmallVec::<[Span; 2]>::new();
        for stored in iter_blocks(blocks).map(|block| self.geometry.get_stored_range(index, block)) {
            match ranges.last_mut() {
                Some(last) if last.get_end() as usize == stored.start => last.length += stored.len() as u32,
                _ => ranges.push(Span::from_bounds(stored.start as u32, stored.end as u32)),
            }
        }
        Some(FetchPlan { index: index as u8, ranges, blocks })
    }

    /// Verifies the concatenated ranges of `plan`. After `Error::Corrupt` the fragment is unavailable.
    pub fn handle_fetch(&mut self, plan: &FetchPlan, bytes: Bytes) -> Result<()> {
        self.insert_blocks(plan, bytes).inspect_err(|_| self.mark_unavailable(plan.index))
    }

    /// Returns the verified bytes of each range in pieces, or `Error::DataUnreadable` once too few fragments remain.
    /// `None` means that fetches are outstanding or that [`StripeReader::poll_fetch`] has more.
    pub fn poll_result(&mut self) -> Option<Result<Vec<Vec<Bytes>>>> {
        let mut decoder = None;
        loop {
            let missing = self.fragments.iter().fold(0, |mask, fragment| mask | fragment.required & !fragment.verified);
            if missing == 0 {
                return Some(Ok(self.ranges.iter().map(|&range| self.collect_range(range)).collect()));
            }
            if iter_blocks(self.get_bypassed_blocks(Health::Unavailable)).any(|block| !self.can_decode_later(block)) {
                return Some(Err(self.create_unreadable_error()));
            }
            let count_sources = |block| (0..self.fragments.len()).filter(|&index| self.is_source(index, block)).count();
            if iter_blocks(missing).any(|block| count_sources(block) < self.geometry.data_count) {
                return None;
            }
            for block in iter_blocks(missing) {
                if let Err(parity_indexes) = self.decode_row(block, &mut decoder) {
                    self.reject_parity(parity_indexes);
                    break;
                }
            }
        }
    }

    fn insert_blocks(&mut self, plan: &FetchPlan, mut bytes: Bytes) -> Result<()> {
        let id = FragmentId { stripe: self.id, index: plan.index };
        let index = usize::from(plan.index);
        let get_length = |block| self.geometry.get_stored_range(index, block).len();
        let expected_bytes: usize = iter_blocks(plan.blocks).map(get_length).sum();
        if bytes.len() != expected_bytes {
            return Err(create_corrupt_error(id, format_args!("got {} bytes, expected {expected_bytes}", bytes.len())));
        }
        for block in iter_blocks(plan.blocks) {
            let mut stored = bytes.split_to(get_length(block));
            self.geometry.verify_block(id, block, &stored)?;
            bytes::Buf::advance(&mut stored, CHECKSUM_BYTES);
            self.fragments[index].insert_block(block, stored);
        }
        Ok(())
    }

    fn get_health(&self, index: usize) -> Health {
        if self.rejected_indexes & 1 << index != 0 { Health::Unavailable } else { self.fragments[index].health }
    }

    fn is_source(&self, index: usize, block: usize) -> bool {
        self.fragments[index].has_block(block) && self.rejected_indexes & 1 << index == 0
    }

    fn degrade_fragment(&mut self, index: usize, health: Health) {
        let Some(fragment) = self.fragments.get_mut(index) else { return };
        fragment.health = fragment.health.max(health);
        self.plan_sources();
    }

    /// Stops using one of `parity_indexes`, with which a decoding has failed. The first choice among several is a guess.
    /// It is withdrawn if the next failure has another of them in common.
    fn reject_parity(&mut self, mut parity_indexes: u32) {
        let common_indexes = parity_indexes & self.first_mismatch_indexes;
        if self.rejected_indexes == 0 {
            self.first_mismatch_indexes = parity_indexes;
        } else if std::mem::take(&mut self.first_mismatch_indexes) != 0 && common_indexes != 0 {
            (self.rejected_indexes, parity_indexes) = (0, common_indexes);
        }
        self.rejected_indexes |= 1 << parity_indexes.trailing_zeros();
        self.plan_sources();
    }

    /// Plans `data_count` sources for every block that has to be decoded.
    fn plan_sources(&mut self) {
        let spare_indexes = iter_spare_parities(self.id, self.geometry.shape);
        let mut sources: SmallVec<[_; MEMBER_COUNT_MAX]> = (0..self.geometry.data_count).collect();
        spare_indexes.for_each(|index| sources.insert(self.geometry.data_count, index));
        for block in iter_blocks(self.get_bypassed_blocks(Health::Slow)) {
            let mut sources = sources.clone();
            sources.sort_by_key(|&index| {
                (!self.is_source(index, block), self.get_health(index), self.fragments[index].planned & 1 << block == 0)
            });
            sources[..self.geometry.data_count].iter().for_each(|&index| self.fragments[index].planned |= 1 << block);
        }
    }

    /// Returns the required blocks that a fragment of `health` or worse has not delivered.
    fn get_bypassed_blocks(&self, health: Health) -> BlockMask {
        let bypassed = self.fragments.iter().filter(|fragment| fragment.health >= health);
        bypassed.fold(0, |mask, fragment| mask | fragment.required & !fragment.verified)
    }

    fn can_decode_later(&self, block: usize) -> bool {
        let is_candidate =
            |&index: &usize| self.is_source(index, block) || self.get_health(index) != Health::Unavailable;
        (0..self.fragments.len()).filter(is_candidate).count() >= self.geometry.data_count
    }

    /// Decodes the missing data blocks of a row. If the result fails the writer's checksums, returns a bit for each
    /// parity that was used.
    fn decode_row(&mut self, block: usize, cache: &mut CachedDecoder) -> Result<(), u32> {
        let Geometry { data_count, .. } = self.geometry;
        let length = self.geometry.get_body_bytes(block);
        let mut row: SmallVec<[Option<&[u8]>; MEMBER_COUNT_MAX]> = smallvec::smallvec![None; self.fragments.len()];
        let mut pattern = 0;
        for index in (0..row.len()).filter(|&index| self.is_source(index, block)).take(data_count) {
            let bytes = &self.fragments[index].blocks[block];
            row[index] = Some(&bytes[bytes.len() - length..]);
            pattern |= 1 << index;
        }
        let targets: SmallVec<[usize; PARITY_COUNT_MAX]> =
            (0..data_count).filter(|&index| row[index].is_none()).collect();
        cache.take_if(|(cached_pattern, _)| *cached_pattern != pattern);
        let (_, decoder) = cache.get_or_insert_with(|| (pattern, Decoder::new(data_count, &row, &targets)));
        let mut buffer = Buffer::allocate(targets.len() * length);
        let mut outputs: SmallVec<[_; PARITY_COUNT_MAX]> =
            buffer.as_mut().chunks_mut(length).take(targets.len()).collect();
        decoder.decode_row(&row, &mut outputs);

        let parity_indexes: u32 = pattern >> data_count << data_count;
        let parity_index = parity_indexes.trailing_zeros() as usize;
        let (data_checksums, _) = self.fragments[parity_index].blocks[block].as_chunks::<CHECKSUM_BYTES>();
        for (&index, output) in targets.iter().zip(outputs) {
            if self.geometry.compute_checksum(self.id, (index, block), compute_crc32c(output), &[])
                != data_checksums[index]
            {
                return Err(parity_indexes);
            }
        }
        drop(row);
        let mut decoded = buffer.freeze();
        targets.into_iter().for_each(|index| self.fragments[index].insert_block(block, decoded.split_to(length)));
        Ok(())
    }

    fn collect_range(&self, range: Span) -> Vec<Bytes> {
        let pieces = split_range(self.geometry, range);
        pieces.map(|(index, block, offsets)| self.fragments[index].blocks[block].slice(offsets)).collect()
    }

    fn create_unreadable_error(&self) -> Error {
        let unavailable: Vec<_> =
            (0..self.fragments.len()).filter(|&index| self.get_health(index) == Health::Unavailable).collect();
        Error::DataUnreadable(format!(
            "stripe {} needs {} of its {} fragments, and fragments {unavailable:?} are missing or corrupt",
            self.id,
            self.geometry.data_count,
            self.fragments.len()
        ))
    }
}

/// Returns the verified payload, in pieces, from whole stored fragments with their indexes. Corrupt ones are ignored.
pub fn decode_payload(id: StripeId, shape: StripeShape, sources: &[(u8, Bytes)]) -> Result<Vec<Bytes>> {
    let mut reader = StripeReader::new(id, shape, &[Span { start: 0, length: shape.payload_bytes }])?;
    loop {
        if let Some(result) = reader.poll_result() {
            return result.map(|ranges| ranges.into_iter().flatten().collect());
        }
        let plan = reader.poll_fetch().expect("a reader without a result or outstanding fetches plans another");
        let stored_bytes = reader.geometry.get_stored_bytes(usize::from(plan.index));
        let mut candidates =
            sources.iter().filter(|(index, bytes)| *index == plan.index && bytes.len() == stored_bytes);
        let is_verified = candidates.any(|(_, stored)| {
            let get_range = |span: &Span| stored.slice(span.start as usize..span.get_end() as usize);
            let bytes = match plan.ranges.as_slice() {
                [span] => get_range(span),
                spans => spans.iter().flat_map(get_range).collect(),
            };
            reader.insert_blocks(&plan, bytes).is_ok()
        });
        if !is_verified {
            reader.mark_unavailable(plan.index);
        }
    }
}

/// Returns the fragments `indexes` as the writer encoded them, from any `data_count` intact `sources`.
pub fn rebuild_fragments(
    id: StripeId,
    shape: StripeShape,
    sources: &[(u8, Bytes)],
    indexes: &[u8],
) -> Result<Vec<EncodedFragment>> {
    let fragments = encode_stripe(id, shape, &decode_payload(id, shape, sources)?);
    let get_fragment = |&index: &u8| {
        let fragment = fragments.get(usize::from(index)).cloned();
        fragment.ok_or_else(|| Error::InvalidArgument(format!("fragment index {index} is outside {shape:?}")))
    };
    indexes.iter().map(get_fragment).collect()
}

/// Splits a payload range into (fragment index, block index, offsets in the block's body).
fn split_range(geometry: Geometry, range: Span) -> impl Iterator<Item = (usize, usize, Range<usize>)> {
    let (mut position, end) = (range.start as usize, range.get_end() as usize);
    std::iter::from_fn(move || {
        (position < end).then(|| {
            let (index, fragment_offset) = (position / geometry.fragment_bytes, position % geometry.fragment_bytes);
            let (block, offset) = (fragment_offset / BLOCK_BYTES, fragment_offset % BLOCK_BYTES);
            let length = (end - position).min(geometry.get_body_bytes(block) - offset);
            position += length;
            (index, block, offset..offset + length)
        })
    })
}
