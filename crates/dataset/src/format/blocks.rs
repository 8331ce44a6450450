//! The block index of a stream, which maps its logical addresses to its stored bytes.
//!
//! ```text
//! logical = pieces, spill, piece table
//! stored  = block groups, spill, piece table, index pages, the stored size of each variable
//! ```
//!
//! Piece tables and layout digests have logical addresses only, so ranks share them however their values compress. The
//! index has no stored addresses outside its own stream, so a copy of the stored bytes needs no decoding.

use std::ops::Range;

use bytes::Bytes;
use epochstore_client::{Error, Result, UnitLengths};
use epochstore_protocol::{Threshold, define_threshold};
use serde::{Deserialize, Serialize};

use super::{compress_record, decompress_record};
use crate::geometry::BlockGrid;

/// Upper bound of a stream's index pages, and so of the size of its [`BlockIndex`].
const PAGE_COUNT_MAX: usize = 32;
/// An index has no more pages than one per this many blocks, because each page costs its reader a round trip.
const PAGE_BLOCK_COUNT_MIN: Threshold<usize> = define_threshold!(2048, 1..=16);
/// An index of up to this size is in the stream table.
const INLINE_PAGE_BYTES_MAX: Threshold<usize> = define_threshold!(96, 0..=40);

/// How a stream of format 6 or later is stored.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StreamStorage {
    pub(crate) unit_lengths: UnitLengths,
    pub(crate) stored_length: u64,
    /// The logical length minus the stored address at which the piece table ends.
    pub(crate) saved_bytes: u64,
    /// `None` if no block is encoded, so that stored and logical addresses are equal.
    pub(crate) index: Option<BlockIndex>,
    /// The stream ends with this many bytes of a compressed `Vec<u64>`: the stored size of each variable of its schema.
    pub(crate) size_list_bytes: u64,
}

/// The root of a block index.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum BlockIndex {
    /// The only page.
    Inline(Bytes),
    /// The pages follow the piece table. Each but the last describes `page_span` logical bytes.
    Stored { page_span: u64, page_lengths: Vec<u64> },
}

/// Consecutive logical bytes, which are also consecutive in the stored stream.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum BlockGroup {
    /// This many bytes are stored as they are, and can be read in any parts.
    Raw(u64),
    /// A part of one logical unit. Each block is decoded by itself, and is raw if it has its decoded length.
    Encoded { grid: BlockGrid, stored_lengths: Vec<u32> },
}

/// The stored address of the first group, and the groups.
type StoredPage<G> = (u64, Vec<G>);

/// A verified page of a block index.
pub(crate) struct IndexPage(Vec<LocatedGroup>);

pub(crate) struct LocatedGroup {
    pub(crate) addresses: Range<u64>,
    pub(crate) stored_address: u64,
    /// `None` if the group is raw. The list has the offset of each block from `stored_address`, and that of the end.
    pub(crate) blocks: Option<(BlockGrid, Box<[u32]>)>,
}

impl BlockGroup {
    pub(crate) fn get_logical_bytes(&self) -> u64 {
        match self {
            Self::Raw(byte_count) => *byte_count,
            Self::Encoded { grid, .. } => grid.get_byte_count() as u64,
        }
    }

    pub(crate) fn count_stored_bytes(&self) -> u64 {
        match self {
            Self::Raw(byte_count) => *byte_count,
            Self::Encoded { stored_lengths, .. } => stored_lengths.iter().copied().map(u64::from).sum(),
        }
    }

    fn get_block_count(&self) -> usize {
        if let Self::Encoded { stored_lengths, .. } = self { stored_lengths.len() } else { 0 }
    }
}

impl BlockIndex {
    /// Returns the root and the stored pages for the groups of each logical unit, unless all are raw.
    pub(crate) fn build(units: Vec<Vec<BlockGroup>>, unit_bytes: u64) -> Option<(Self, Vec<u8>)> {
        let block_count: usize = units.iter().flatten().map(BlockGroup::get_block_count).sum();
        if block_count == 0 {
            return None;
        }
        let page_count = (block_count / PAGE_BLOCK_COUNT_MIN.get_value_for(block_count / 2)).clamp(1, PAGE_COUNT_MAX);
        let page_unit_count = units.len().div_ceil(page_count);
        let (mut units, mut stored_address, mut pages) = (units.into_iter(), 0, Vec::new());
        while units.len() > 0 {
            let mut groups = Vec::new();
            for group in units.by_ref().take(page_unit_count).flatten() {
                match (groups.last_mut(), group) {
                    (Some(BlockGroup::Raw(total_bytes)), BlockGroup::Raw(byte_count)) => *total_bytes += byte_count,
                    (_, group) => groups.push(group),
                }
            }
            let stored_bytes: u64 = groups.iter().map(BlockGroup::count_stored_bytes).sum();
            pages.push(compress_record(&(stored_address, groups)));
            stored_address += stored_bytes;
        }
        if pages.len() == 1 && !INLINE_PAGE_BYTES_MAX.is_exceeded_by(pages[0].len()) {
            return Some((Self::Inline(pages.remove(0).into()), Vec::new()));
        }
        let page_lengths = pages.iter().map(|page| page.len() as u64).collect();
        Some((Self::Stored { page_span: page_unit_count as u64 * unit_bytes, page_lengths }, pages.concat()))
    }

    /// Returns the index of the page that describes `address`.
    pub(crate) fn find_page(&self, address: u64) -> u64 {
        match self {
            Self::Inline(_) => 0,
            Self::Stored { page_span, .. } => address.checked_div(*page_span).unwrap_or(u64::MAX),
        }
    }

    /// Returns the logical addresses of a page, in a stream of `length` logical bytes.
    pub(crate) fn get_page_addresses(&self, page: u64, length: u64) -> Range<u64> {
        let page_span = if let Self::Stored { page_span, .. } = self { *page_span } else { length };
        let start = page.saturating_mul(page_span).min(length);
        start..start.saturating_add(page_span).min(length)
    }

    /// Returns the offset from the first page and the length of a stored page.
    pub(crate) fn locate_page(&self, page: u64) -> Result<(u64, u64)> {
        if let Self::Stored { page_lengths, .. } = self
            && let Some([earlier @ .., length]) = page_lengths.get(..=page as usize)
        {
            return Ok((earlier.iter().copied().fold(0, u64::saturating_add), *length));
        }
        Err(Error::Malformed(format!("{self:?} has no stored page {page}")))
    }
}

impl IndexPage {
    /// Fails unless the page describes exactly `addresses`, and its stored bytes end at or before `stored_end`.
    pub(crate) fn decode(bytes: &[u8], addresses: Range<u64>, stored_end: u64) -> Result<Self> {
        let reject = |defect| Error::Malformed(format!("the block index of addresses {addresses:?} {defect}"));
        let (mut stored_address, groups): StoredPage<BlockGroup> = decompress_record(bytes)?;
        let (mut address, mut located) = (addresses.start, Vec::with_capacity(groups.len()));
        for group in groups {
            let blocks = match &group {
                BlockGroup::Raw(_) => None,
                BlockGroup::Encoded { grid, stored_lengths } => {
                    let offsets = compute_block_offsets(grid, stored_lengths);
                    Some((*grid, offsets.ok_or_else(|| reject(format!("has invalid blocks in {grid:?}")))?))
                }
            };
            let end = address.saturating_add(group.get_logical_bytes());
            located.push(LocatedGroup { addresses: address..end, stored_address, blocks });
            (address, stored_address) = (end, stored_address.saturating_add(group.count_stored_bytes()));
        }
        if address != addresses.end || stored_address > stored_end.min(isize::MAX as u64) {
            return Err(reject(format!(
                "ends at address {address} and stored address {stored_address} of {stored_end}"
            )));
        }
        Ok(Self(located))
    }

    pub(crate) fn get_group(&self, index: usize) -> &LocatedGroup {
        &self.0[index]
    }

    /// Returns the indexes of the groups that overlap `addresses`.
    pub(crate) fn find_groups(&self, addresses: Range<u64>) -> Range<usize> {
        self.0.partition_point(|group| group.addresses.end <= addresses.start)
            ..self.0.partition_point(|group| group.addresses.start < addresses.end)
    }

    /// Returns the stored address of the start of a logical unit in this page.
    pub(crate) fn locate_unit(&self, address: u64) -> Result<u64> {
        match self.0[self.find_groups(address..address.saturating_add(1))].first() {
            Some(group) if group.blocks.is_none() || group.addresses.start == address => {
                Ok(group.stored_address + (address - group.addresses.start))
            }
            _ => Err(Error::Malformed(format!("a block index has no boundary at address {address}"))),
        }
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        let lists = self.0.iter().flat_map(|group| &group.blocks);
        size_of_val(&self.0[..]) + lists.map(|(_, offsets)| size_of_val(&offsets[..])).sum::<usize>()
    }
}

/// Returns `None` unless `grid` is valid, and each of its blocks has a length from 1 to its decoded one.
fn compute_block_offsets(grid: &BlockGrid, stored_lengths: &[u32]) -> Option<Box<[u32]>> {
    if !grid.is_valid() || grid.get_block_count() != stored_lengths.len() {
        return None;
    }
    let mut offsets = Vec::with_capacity(stored_lengths.len() + 1);
    offsets.push(0);
    for (block, &length) in grid.iter_blocks().zip(stored_lengths) {
        (1..=block.get_byte_count()).contains(&(length as usize)).then_some(())?;
        offsets.push(offsets[offsets.len() - 1] + length);
    }
    Some(offsets.into())
}

#[cfg(test)]
mod tests;
