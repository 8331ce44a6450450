//! Builds the directory of one decomposition from the regions of all streams. No I/O.

use epochstore_client::{Error, Result};
use epochstore_protocol::{Threshold, Ticket, define_threshold};
use foldhash::HashMap;

use crate::format::{Directory, DirectoryEntry, Page, Tiling, compress_record};
use crate::geometry::{Fingerprint, Hull};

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

    let (mut pages, mut stack) = (Vec::new(), vec![&mut entries[..]]);
    while let Some(entries) = stack.pop().filter(|entries| !entries.is_empty()) {
        let hull = Hull::enclose_hulls(entries.iter().map(|entry| &entry.region.hull));
        if !PAGE_ENTRY_COUNT_MAX.is_exceeded_by(entries.len()) {
            pages.push((hull, streams.add_page(entries)));
            continue;
        }
        // Halve the dimension along which the most entries lie side by side.
        let count_abreast = |&dimension: &usize| {
            let length_sum: u128 =
                entries.iter().map(|entry| u128::from(entry.region.hull.get_length(dimension))).sum();
            u128::from(hull.get_length(dimension)) * entries.len() as u128 / length_sum
        };
        let middle = entries.len() / 2;
        if let Some(dimension) = (0..shape.len()).max_by_key(count_abreast) {
            entries.select_nth_unstable_by_key(middle, |entry| entry.region.hull.get_start(dimension));
        }
        stack.extend(<[_; 2]>::from(entries.split_at_mut(middle)));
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
