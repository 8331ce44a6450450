//! The records of layout version 1, which disk format 3 stored, and their conversion to the current ones.

use std::sync::Arc;

use epochstore_client::{Error, Result, StreamId};
use epochstore_protocol::Ticket;
use serde::Deserialize;

use super::{
    Leaf, ManifestVariable, PageContents, PieceEntry, StreamEntry, Tiling, decompress_record, get_stored_item,
};
use crate::VariableDefinition;
use crate::geometry::{Fingerprint, Hull, Pattern};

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
    pages: Vec<(Hull, LegacyPage)>,
}

#[derive(Deserialize)]
enum LegacyPage {
    Inline(PageEntries),
    Stored { stream_index: u32, offset: u64, length: u64 },
}

/// Each has a stream, a schema, the region's index in its footprint, and the region.
#[derive(Deserialize)]
pub(super) struct PageEntries(Vec<(StreamLocation, u32, u32, Region)>);

/// The id, the table's offset, the length and the last ticket.
type StreamLocation = (StreamId, u64, u64, Ticket);
/// The hull, the fingerprint, the element count, and whether it is a box.
type Region = (Hull, Fingerprint, u64, bool);

#[derive(Deserialize)]
struct PieceTable {
    patterns: Vec<Pattern>,
    /// Each with the index of its region.
    pieces: Vec<(PieceEntry, u32)>,
    tickets: Vec<(u32, Ticket)>,
}

/// Returns a stored table in the current form. `definitions` are those of its schema.
pub(crate) fn convert_legacy_table(bytes: &[u8], definitions: &[&VariableDefinition]) -> Result<Box<[u8]>> {
    let PieceTable { patterns, pieces, tickets } = decompress_record(bytes)?;
    let (pieces, mut address) = (Vec::from_iter(pieces.into_iter().map(|(piece, _)| piece)), 0u64);
    for piece in &pieces {
        let definition = get_stored_item(definitions, piece.variable, "variable")?;
        let pattern = get_stored_item(&patterns, piece.pattern, "pattern")?;
        let byte_count = pattern.get_element_count().saturating_mul(definition.get_element_bytes() as u64);
        address = address.saturating_add(byte_count);
        if !pattern.is_valid(&definition.shape) || address > isize::MAX as u64 {
            return Err(Error::Malformed(format!("{piece:?} of a piece table is outside its variable or its stream")));
        }
    }
    Ok(super::PieceTable { patterns, pieces, tickets }.encode(definitions).0.into())
}

impl From<PageEntries> for Arc<Leaf> {
    fn from(entries: PageEntries) -> Self {
        let convert_entry = |((id, table_offset, length, last_ticket), schema, _, region): (_, _, _, Region)| {
            let location =
                super::StreamLocation { id, table_offset, length, last_ticket, format: super::StreamFormat::Format3 };
            let (hull, fingerprint, element_count, is_box) = region;
            super::DirectoryEntry {
                stream: StreamEntry { location, schema, freed_units: Vec::new() },
                region: super::Region { hull, fingerprint, element_count, is_box, samples: Default::default() },
            }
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
            LegacyPage::Inline(entries) => (hull, super::DirectoryPage::Inline(entries.into())),
            LegacyPage::Stored { stream_index, offset, length } => {
                (hull, super::DirectoryPage::Stored { stream_index, offset, length })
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
            index_shards: Vec::new(),
            stream_table: Vec::new(),
            page_stream_lengths: manifest.page_stream_lengths,
            attribute_bytes: manifest.attribute_bytes,
            server_count: manifest.server_count,
        }
    }
}
