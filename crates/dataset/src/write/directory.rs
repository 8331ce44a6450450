//! Builds the directory of one decomposition from the regions of all streams. No I/O.

use epochstore_client::{Error, Result};
use epochstore_protocol::{Threshold, Ticket, define_threshold};
use foldhash::HashMap;

use crate::format::{Directory, DirectoryEntry, Page, Tiling, compress_record};
use crate::geometry::{BoxArray, Fingerprint, Hull};

/// Upper bound of a page's entries.
const PAGE_ENTRY_COUNT_MAX: Threshold<usize> = define_threshold!(128, 1..=4);
/// A manifest holds up to this many entries itself, so that a small job's reader needs no page.
const INLINE_ENTRY_COUNT_MAX: Threshold<usize> = define_threshold!(256, 0..=8);

/// An entry with the last ticket of its pieces.
pub(super) type RankedEntry = (Ticket, DirectoryEntry);

/// Deals pages to up to one stream per group, so that the readers of a large job spread over the pool.
pub(super) struct PageStreams {
    streams: Vec<Vec<u8>>,
    group_count: usize,
    page_count: usize,
    inline_entry_count: usize,
}

pub(super) fn build_directory(
    entries: Vec<RankedEntry>,
    shape: &[u64],
    streams: &mut PageStreams,
) -> Result<Directory> {
    if let Some((_, entry)) = entries.iter().find(|(_, entry)| !entry.region.hull.is_valid(shape)) {
        return Err(Error::Malformed(format!("{entry:?} is outside shape {shape:?}")));
    }
    // Many ranks may write the same elements, such as a scalar or a coordinate. Only the last of them counts.
    let mut winners = HashMap::default();
    for (ticket, entry) in &entries {
        let candidate = (*ticket, entry.stream.id);
        let winner = winners.entry(entry.region.fingerprint).or_insert(candidate);
        *winner = candidate.max(*winner);
    }
    let element_count = shape.iter().fold(1u64, |product, &length| product.saturating_mul(length));
    let written_count = entries.iter().fold(0u64, |sum, (_, entry)| sum.saturating_add(entry.region.element_count));
    let tiling = if written_count < element_count {
        Tiling::Incomplete
    } else if winners.keys().copied().sum::<Fingerprint>() == Fingerprint::compute_whole(shape) {
        Tiling::Exact
    } else {
        Tiling::Overlapping
    };
    let mut entries = Vec::from_iter(entries.into_iter().map(|(_, entry)| entry));
    // A piece that partly overlapped the repeated ones could be ordered between them, so only a tiling drops any.
    if tiling == Tiling::Exact {
        entries.retain(|entry| winners[&entry.region.fingerprint].1 == entry.stream.id);
    }

    let boxes = BoxArray::from_iter(entries.iter().map(|entry| entry.region.hull.list_intervals()));
    let mut order = Vec::from_iter(0..entries.len() as u32);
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
    Ok(Directory { tiling, entry_count: entries.len(), pages })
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
