//! Directories, which lead from a variable's elements to the streams that have them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Object, ReadPosition, Stream, StreamReader};
use serde::{Deserialize, Serialize};

use super::{Region, ShortDigest, StreamLocation};
use crate::geometry::{Fingerprint, Hull};

/// The regions of all streams, for the variables that were decomposed in the same way.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub(crate) tiling: Tiling,
    /// Variables with the same shape and fingerprint have the same written elements. Layout version 1 has none.
    pub(crate) fingerprint: Option<Fingerprint>,
    /// The count of distinct regions, or 0 if the directory is deferred.
    pub(crate) region_count: usize,
    /// `None` if the directory is deferred: the commit left it to an [`IndexShard`].
    pub(crate) pages: Option<PageList>,
}

/// How the regions of a directory cover their variable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Tiling {
    /// Each element is in exactly one distinct region, which several streams may have.
    Exact,
    /// The regions have too few elements to cover the variable.
    Incomplete,
    /// Some regions overlap, and only their union tells whether there are gaps.
    Overlapping,
    /// Each element is in exactly one pattern of one stream.
    Disjoint,
}

/// The regions that an [`IndexShard`] has.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ShardScope {
    pub(crate) variables: Vec<u32>,
    /// Indexes in the stream table.
    pub(crate) streams: Range<usize>,
}

/// The deferred directories of a [`ShardScope`]. It is a cache outside the snapshot, so it can vanish at any time.
#[derive(Serialize, Deserialize)]
pub(crate) struct IndexShard {
    /// See [`ManifestStream::open_at`](super::ManifestStream::open_at).
    pub(crate) first_name: u64,
    pub(crate) page_stream_lengths: Vec<u64>,
    /// Each directory, after its ascending variables.
    pub(crate) directories: Vec<(Vec<u32>, PageList)>,
}

/// Pages with the bounds of their regions.
pub(crate) type PageList = Vec<(Hull, DirectoryPage)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DirectoryPage {
    Inline(Arc<Leaf>),
    Stored { stream_index: u32, offset: u64, length: u64 },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum PageContents {
    Leaf(Arc<Leaf>),
    /// The next level of a directory.
    Children(Arc<[(Hull, DirectoryPage)]>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Leaf {
    /// Neighbouring [`StoredRegion`](super::StoredRegion)s, and the index of each in the stream table.
    Regions { streams: Vec<u32>, regions: Bytes },
    /// A part of the stream table.
    Streams(Vec<StreamEntry>),
    /// A page of layout version 1, which has no stream table.
    #[serde(skip)]
    Entries(Vec<DirectoryEntry>),
}

#[derive(Clone, Debug)]
pub(crate) struct DirectoryEntry {
    pub(crate) stream: StreamEntry,
    pub(crate) region: Region,
}

/// What a reader needs to open a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StreamEntry {
    pub(crate) location: StreamLocation,
    /// The index in [`Manifest::schemas`](super::Manifest::schemas).
    pub(crate) schema: u32,
    /// See [`FreedUnits`](super::FreedUnits). They ascend.
    pub(crate) freed_units: Vec<Range<u64>>,
}

impl Tiling {
    pub(crate) fn is_exact(self) -> bool {
        matches!(self, Self::Exact | Self::Disjoint)
    }
}

impl PageContents {
    pub(crate) fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Children(pages) => size_of_val(&pages[..]),
            Self::Leaf(leaf) => match &**leaf {
                Leaf::Regions { streams, regions } => size_of_val(&streams[..]) + regions.len(),
                Leaf::Streams(streams) => size_of_val(&streams[..]),
                Leaf::Entries(entries) => size_of_val(&entries[..]),
            },
        }
    }
}

impl StreamEntry {
    /// See [`StreamLocation::get_layout_digest`].
    pub(crate) fn get_layout(&self) -> (Option<ShortDigest>, u32) {
        (self.location.get_layout_digest(), self.schema)
    }

    /// Returns a reader of the stored bytes.
    pub(crate) fn open_reader(&self, object: &Object, position: &ReadPosition) -> StreamReader {
        let reader =
            object.open_stream(self.location.id).open_reader(self.location.get_stored_length(), position.clone());
        let (lengths, unit_bytes) = (self.location.get_unit_lengths(), Stream::UNIT_BYTES.get_value() as u64);
        // Without an index, stored addresses are logical ones. With one, no read reaches the stored units of freed logical ones.
        let freed_units = if self.location.get_block_index().is_some() { &[] } else { &self.freed_units[..] };
        let find_removed_units = |units: &Range<u64>| {
            lengths.find_enclosed_units(
                units.start.saturating_mul(unit_bytes)..units.end.saturating_mul(unit_bytes),
                false,
            )
        };
        reader.with_unit_lengths(lengths).with_removed_units(freed_units.iter().map(find_removed_units).collect())
    }

    /// Returns whether the last unit was freed, and so every piece is overwritten.
    pub(crate) fn is_freed(&self) -> bool {
        let table_unit = self.location.table_offset / Stream::UNIT_BYTES.get_value() as u64;
        self.freed_units.last().is_some_and(|units| units.end > table_unit)
    }
}
