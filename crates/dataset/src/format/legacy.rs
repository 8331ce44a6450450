//! The records of layout version 1, which disk format 3 stored, and their conversion to the current ones.

use std::sync::Arc;

use epochstore_protocol::Ticket;
use serde::Deserialize;

use super::{Leaf, ManifestVariable, PageContents, Piece, Region, StreamEntry, StreamLocation, Tiling};
use crate::geometry::{Hull, Pattern};

pub(super) const LAYOUT_VERSION: u8 = 1;

#[derive(Deserialize)]
pub(super) struct Manifest {
    variables: Vec<ManifestVariable>,
    replicated: Vec<u32>,
    schemas: Vec<Vec<u32>>,
    directories: Vec<Directory>,
    page_stream_lengths: Vec<u64>,
    attribute_bytes: u64,
    server_count: usize,
}

#[derive(Deserialize)]
struct Directory {
    tiling: Tiling,
    entry_count: usize,
    pages: Vec<(Hull, Page)>,
}

#[derive(Deserialize)]
enum Page {
    Inline(PageEntries),
    Stored { stream_index: u32, offset: u64, length: u64 },
}

/// Each has a stream, a schema, the region's index in its footprint, and the region.
#[derive(Deserialize)]
pub(super) struct PageEntries(Vec<(StreamLocation, u32, u32, Region)>);

#[derive(Deserialize)]
pub(super) struct PieceTable {
    patterns: Vec<Pattern>,
    /// Each with the index of its region.
    pieces: Vec<(Piece, u32)>,
    tickets: Vec<(u32, Ticket)>,
}

impl From<PieceTable> for super::PieceTable {
    fn from(PieceTable { patterns, pieces, tickets }: PieceTable) -> Self {
        Self { patterns, pieces: pieces.into_iter().map(|(piece, _)| piece).collect(), tickets }
    }
}

impl From<PageEntries> for Arc<Leaf> {
    fn from(entries: PageEntries) -> Self {
        let convert_entry = |(location, schema, _, region)| super::DirectoryEntry {
            stream: StreamEntry { location, schema, freed_units: Vec::new() },
            region,
        };
        Arc::new(Leaf::Entries(entries.0.into_iter().map(convert_entry).collect()))
    }
}

impl From<PageEntries> for PageContents {
    fn from(entries: PageEntries) -> Self {
        Self::Leaf(entries.into())
    }
}

impl From<Directory> for super::Directory {
    fn from(Directory { tiling, entry_count, pages }: Directory) -> Self {
        let convert_page = |(hull, page)| match page {
            Page::Inline(entries) => (hull, super::Page::Inline(entries.into())),
            Page::Stored { stream_index, offset, length } => {
                (hull, super::Page::Stored { stream_index, offset, length })
            }
        };
        Self {
            tiling,
            fingerprint: None,
            region_count: entry_count,
            pages: Some(pages.into_iter().map(convert_page).collect()),
        }
    }
}

impl From<Manifest> for super::Manifest {
    fn from(manifest: Manifest) -> Self {
        Self {
            variables: manifest.variables,
            replicated: manifest.replicated,
            schemas: manifest.schemas,
            directories: manifest.directories.into_iter().map(Into::into).collect(),
            stream_table: Vec::new(),
            page_stream_lengths: manifest.page_stream_lengths,
            attribute_bytes: manifest.attribute_bytes,
            server_count: manifest.server_count,
        }
    }
}
