//! Builds the directory of one decomposition from the regions of all streams. No I/O.

use std::ops::RangeInclusive;

use epochstore_client::{Error, Result};
use epochstore_protocol::{Threshold, Ticket, define_threshold};

use crate::Hyperslab;
use crate::format::{Directory, DirectoryEntry, Page, Tiling, compress_record};
use crate::geometry::{BoxArray, Fingerprint, Hull};

/// Upper bound of a page's entries.
const PAGE_ENTRY_COUNT_MAX: Threshold<usize> = define_threshold!(128, 1..=4);
/// A manifest holds up to this many entries itself, so that a small job's reader needs no page.
const INLINE_ENTRY_COUNT_MAX: Threshold<usize> = define_threshold!(256, 0..=8);

/// Deals pages to up to one stream per group, so that the readers of a large job spread over the pool.
pub(super) struct PageStreams {
    streams: Vec<Vec<u8>>,
    group_count: usize,
    page_count: usize,
    inline_entry_count: usize,
}

/// `get_tickets(entry index, variable)` bounds the tickets of an entry's pieces, for each of `variable_count` variables.
pub(super) fn build_directory(
    entries: &[DirectoryEntry],
    shape: &[u64],
    variable_count: usize,
    get_tickets: impl Fn(usize, usize) -> RangeInclusive<Ticket>,
    streams: &mut PageStreams,
) -> Result<Directory> {
    if let Some(entry) = entries.iter().find(|entry| !entry.region.hull.is_valid(shape)) {
        return Err(Error::Malformed(format!("{entry:?} is outside shape {shape:?}")));
    }
    let mut sorted = Vec::from_iter(entries.iter().map(|entry| entry.region.fingerprint).zip(0..entries.len()));
    sorted.sort_unstable();
    let (mut is_kept, mut region_count, mut written_count) = (vec![false; entries.len()], 0, 0u64);
    let mut fingerprint = Fingerprint::default();
    for equal in sorted.chunk_by(|left, right| left.0 == right.0) {
        region_count += 1;
        written_count = written_count.saturating_add(entries[equal[0].1].region.element_count);
        fingerprint = fingerprint + equal[0].0;
        if let [(_, index)] = equal {
            is_kept[*index] = true;
            continue;
        }
        // Many ranks may write the same elements, such as a scalar or a coordinate. An entry is dropped only if, for
        // each variable, all its pieces are earlier than all pieces of an equal entry.
        for variable in 0..variable_count {
            let ranges = equal
                .iter()
                .map(|&(_, index)| (index, get_tickets(index, variable), entries[index].stream.location.id));
            let latest_start = ranges.clone().map(|(_, tickets, id)| (*tickets.start(), id)).max();
            ranges.for_each(|(index, tickets, id)| is_kept[index] |= Some((*tickets.end(), id)) >= latest_start);
        }
    }
    let tiling = if written_count < Hyperslab::select_all(shape).get_element_count() {
        Tiling::Incomplete
    } else if fingerprint != Fingerprint::compute_whole(shape) {
        Tiling::Overlapping
    } else if region_count < entries.len() {
        Tiling::Exact
    } else {
        Tiling::Disjoint
    };

    let boxes = BoxArray::from_iter(entries.iter().map(|entry| entry.region.hull.list_intervals()));
    let mut order = Vec::from_iter((0..entries.len() as u32).filter(|&index| is_kept[index as usize]));
    let (mut pages, mut stack) = (Vec::new(), vec![&mut order[..]]);
    while let Some(indexes) = stack.pop().filter(|indexes| !indexes.is_empty()) {
        if PAGE_ENTRY_COUNT_MAX.is_exceeded_by(indexes.len()) {
            boxes.bisect_boxes(indexes);
            stack.extend(<[_; 2]>::from(indexes.split_at_mut(indexes.len() / 2)));
        } else {
            let page = Vec::from_iter(indexes.iter().map(|&index| entries[index as usize].clone()));
            pages.push((Hull::enclose_hulls(page.iter().map(|entry| &entry.region.hull)), streams.add_page(&page)));
        }
    }
    Ok(Directory { tiling, region_count, pages })
}

impl PageStreams {
    pub(super) fn new(group_count: usize) -> Self {
        Self { streams: Vec::new(), group_count, page_count: 0, inline_entry_count: 0 }
    }

    pub(super) fn into_streams(self) -> Vec<Vec<u8>> {
        self.streams
    }

    fn add_page(&mut self, entries: &[DirectoryEntry]) -> Page {
        if !INLINE_ENTRY_COUNT_MAX.is_exceeded_by(self.inline_entry_count + entries.len()) {
            self.inline_entry_count += entries.len();
            return Page::Inline(entries.into());
        }
        let (stream_index, bytes) = (self.page_count % self.group_count, compress_record(&entries));
        self.page_count += 1;
        self.streams.resize(self.page_count.min(self.group_count), Vec::new());
        let offset = self.streams[stream_index].len() as u64;
        self.streams[stream_index].extend(&bytes);
        Page::Stored { stream_index: stream_index as u32, offset, length: bytes.len() as u64 }
    }
}
