//! Frees overwritten units. Each handle frees its own while it writes, and the commit those that other handles overwrote.

use std::sync::Arc;

use epochstore_client::{Object, ReadPosition, Result, Stream};
use epochstore_protocol::{Threshold, define_threshold};

use super::overwrites::{LOGGED_PIECE_COUNT_MAX, PieceLog};
use crate::format::{FreedUnits, Manifest, ManifestVariable, PageList, StreamEntry};
use crate::geometry::Pattern;
use crate::read::{CheckpointIndex, PieceOrder, run_loads};

/// A commit reads the piece tables only if it may free this many bytes per piece, and a quarter of the streams' bytes.
const EXCESS_BYTES_PER_PIECE_MIN: Threshold<u64> = define_threshold!(4096, 1..=8);

pub(super) async fn remove_units(object: &Object, freed: &[FreedUnits]) -> Result<()> {
    let removals = freed.iter().map(|freed| object.open_stream(freed.stream).remove_units(freed.units.clone()));
    run_loads(removals.collect()).await.map(drop)
}

/// Returns whether a commit should search `streams`. It does only if one process can hold all their pieces.
pub(super) fn should_search_overwrites(manifest: &Manifest, streams: &[StreamEntry], piece_count: u64) -> bool {
    let bound_visible_bytes = |variable: &ManifestVariable| {
        let count_elements =
            |pages: &PageList| pages.iter().map(|(hull, _)| hull.count_elements()).fold(0, u64::saturating_add);
        let element_count =
            manifest.directories[variable.directory as usize].pages.as_ref().map_or(u64::MAX, count_elements);
        variable
            .definition
            .get_byte_count()
            .min(element_count.saturating_mul(variable.definition.get_element_bytes() as u64))
    };
    let visible_bytes = manifest.variables.iter().map(bound_visible_bytes).fold(0, u64::saturating_add);
    let (mut stored_bytes, mut table_bytes, unit_bytes) = (0u64, 0u64, Stream::UNIT_BYTES.get_value() as u64);
    for StreamEntry { location, freed_units, .. } in streams {
        let freed_count: u64 = freed_units.iter().map(|units| units.end.saturating_sub(units.start)).sum();
        stored_bytes = stored_bytes.saturating_add(location.table_offset.saturating_sub(freed_count * unit_bytes));
        table_bytes = table_bytes.saturating_add(location.length.saturating_sub(location.table_offset));
    }
    let excess_bytes = stored_bytes.saturating_sub(visible_bytes);
    // A unit costs as much as a piece, and so do 16 bytes of a list of runs.
    let item_count = piece_count.max(stored_bytes / unit_bytes).max(table_bytes / 16).max(1);
    excess_bytes >= unit_bytes.max(stored_bytes / 4)
        && EXCESS_BYTES_PER_PIECE_MIN.is_reached_by(excess_bytes / item_count)
        && !LOGGED_PIECE_COUNT_MAX.is_exceeded_by(item_count as usize)
}

/// Replays the pieces of all `streams` in the order of their tickets.
pub(super) async fn find_overwritten_units(
    object: &Object,
    manifest: &Arc<Manifest>,
    streams: &[StreamEntry],
) -> Result<Vec<FreedUnits>> {
    let index = CheckpointIndex::new(object.clone(), ReadPosition::Latest, manifest.clone())?;
    let mut pieces = run_loads(streams.iter().map(|stream| load_pieces(&index, stream)).collect()).await?.concat();
    pieces.sort_unstable_by_key(|(order, ..)| *order);
    let mut log = PieceLog::default();
    for ((_, stream, address), variable, pattern) in pieces {
        let variable = index.get_variable(variable);
        log.add_piece((&variable.name, &variable.definition), stream, address, pattern);
    }
    for StreamEntry { location, .. } in streams {
        log.finish_stream(location.id, location.length);
    }
    Ok(log.find_overwritten_units())
}

/// Returns the order, the variable and the pattern of each piece of `stream`.
async fn load_pieces(index: &CheckpointIndex, stream: &StreamEntry) -> Result<Vec<(PieceOrder, u32, Pattern)>> {
    let mut pieces = Vec::new();
    for &variable in &index.manifest.schemas[stream.schema as usize] {
        let loaded = Box::pin(index.tables.load_patterns(stream, variable)).await?;
        pieces.extend(loaded.into_iter().map(|(order, pattern)| (order, variable, pattern)));
    }
    Ok(pieces)
}
