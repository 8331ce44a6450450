//! Places the pages of directories and of the stream table, in a manifest or in streams.

use bytes::Bytes;
use epochstore_client::{Result, Stream};
use epochstore_protocol::{Threshold, define_threshold};
use futures::future::try_join_all;

use crate::format::{DirectoryPage, Leaf, PageContents, PageList, StreamEntry, compress_record, decompress_page};
use crate::geometry::Hull;

/// Upper bound of a page's regions, children or streams.
pub(super) const PAGE_ENTRY_COUNT_MAX: Threshold<usize> = define_threshold!(256, 2..=4);
/// A manifest holds pages of up to this size itself, so that a small job's reader needs no others.
const INLINE_BYTES_MAX: Threshold<usize> = define_threshold!(32 << 10, 0..=400);
/// With more streams than this, too few of the readers would use the inline pages, so there are none.
const INLINE_STREAM_COUNT_MAX: usize = 1024;
/// A manifest lists about this many pages. Larger directories get further levels.
const LISTED_PAGE_COUNT_MAX: Threshold<usize> = define_threshold!(4096, 1..=16);
/// Many directories with fewer pages than this would send all readers to the same few groups if they were aligned.
const ALIGNED_PAGE_COUNT_MIN: usize = 8;

/// Deals pages to streams in different groups, so that the readers of a large job spread over the pool.
pub(crate) struct PageStreams {
    stream_count: usize,
    streams: Vec<Vec<u8>>,
    page_count: usize,
    inline_bytes: usize,
}

impl PageStreams {
    pub(crate) fn new(stream_count: usize) -> Self {
        Self { stream_count, streams: Vec::new(), page_count: 0, inline_bytes: 0 }
    }

    pub(super) fn disable_inline_pages(&mut self) {
        self.inline_bytes = INLINE_BYTES_MAX.get_value();
    }

    /// Returns the bytes of each stream.
    pub(crate) fn take_streams(self) -> Vec<Bytes> {
        self.streams.into_iter().map(Bytes::from).collect()
    }

    /// Returns [`Manifest::stream_table`](crate::format::Manifest::stream_table).
    pub(crate) fn add_stream_table(&mut self, streams: &[StreamEntry]) -> Result<Vec<(u32, DirectoryPage)>> {
        let entry_count = PAGE_ENTRY_COUNT_MAX.get_value();
        if streams.len() > INLINE_STREAM_COUNT_MAX {
            self.disable_inline_pages();
        }
        let add_chunk = |(first_index, chunk): (u32, &[_])| {
            Ok((
                first_index,
                self.add_page(&compress_record(&PageContents::Leaf(Leaf::Streams(chunk.to_vec()).into())), None)?,
            ))
        };
        (0..).step_by(entry_count).zip(streams.chunks(entry_count)).map(add_chunk).collect()
    }

    /// Adds one of `directory_count` directories, from its compressed `leaves`, and returns its first level.
    pub(super) fn add_directory(
        &mut self,
        mut leaves: Vec<(Hull, Vec<u8>)>,
        directory_count: usize,
    ) -> Result<PageList> {
        let listed_count =
            LISTED_PAGE_COUNT_MAX.get_value_for(leaves.len() * directory_count).div_ceil(directory_count);
        loop {
            // Readers use about the same part of each directory, and then find all their pages in one group.
            let (page_count, stream_count) = (leaves.len(), self.stream_count);
            let align_page =
                |index: usize| (page_count >= ALIGNED_PAGE_COUNT_MIN).then(|| index * stream_count / page_count);
            let add_page =
                |(index, (hull, bytes)): (_, (_, Vec<u8>))| Ok((hull, self.add_page(&bytes, align_page(index))?));
            let pages = leaves.into_iter().enumerate().map(add_page).collect::<Result<PageList>>()?;
            if pages.len() <= listed_count {
                return Ok(pages);
            }
            // The leaves come from bisections, so a power of two of them is compact.
            let child_count =
                pages.len().div_ceil(listed_count).next_power_of_two().min(PAGE_ENTRY_COUNT_MAX.get_value());
            let build_parent = |children: &[(Hull, DirectoryPage)]| {
                let hull = Hull::enclose_hulls(children.iter().map(|(hull, _)| hull));
                (hull, compress_record(&PageContents::Children(children.into())))
            };
            leaves = pages.chunks(child_count).map(build_parent).collect();
        }
    }

    /// Without a `stream_index`, pages are dealt to the streams in turn.
    fn add_page(&mut self, bytes: &[u8], stream_index: Option<usize>) -> Result<DirectoryPage> {
        if !INLINE_BYTES_MAX.is_exceeded_by(self.inline_bytes + bytes.len())
            && let PageContents::Leaf(leaf) = decompress_page(bytes)?
        {
            self.inline_bytes += bytes.len();
            return Ok(DirectoryPage::Inline(leaf));
        }
        let stream_index = stream_index.unwrap_or(self.page_count % self.stream_count);
        self.page_count += 1;
        self.streams.resize(self.streams.len().max(stream_index + 1), Vec::new());
        let offset = self.streams[stream_index].len() as u64;
        self.streams[stream_index].extend(bytes);
        Ok(DirectoryPage::Stored { stream_index: stream_index as u32, offset, length: bytes.len() as u64 })
    }
}

pub(crate) async fn write_streams(contents: Vec<(Stream, Bytes)>) -> Result<()> {
    let mut writes = Vec::new();
    for (stream, bytes) in contents {
        for (index, unit) in (0..).zip(bytes.chunks(Stream::UNIT_BYTES.get_value())) {
            let (stream, unit) = (stream.clone(), bytes.slice_ref(unit));
            writes.push(async move { stream.write_unit(index, vec![unit]).await });
        }
    }
    try_join_all(writes).await.map(drop)
}
