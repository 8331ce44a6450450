//! Frees overwritten units. Each handle frees its own while it writes, and the commit those that other handles overwrote.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use epochstore_client::{Object, ReadPosition, Result, Stream, UnitLengths};
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::HashMap;
use parking_lot::Mutex;

use super::overwrites::{LOGGED_PIECE_COUNT_MAX, PieceLog};
use crate::format::{FreedUnits, Manifest, ManifestVariable, PageList, StreamEntry};
use crate::geometry::Pattern;
use crate::read::{CheckpointIndex, PieceOrder, run_loads};

/// A commit reads the piece tables only if it may free this many bytes per piece, and a quarter of the streams' bytes.
const EXCESS_BYTES_PER_PIECE_MIN: Threshold<u64> = define_threshold!(4096, 1..=8);

/// Tells a handle where the logical units of one of its streams are stored, once their tasks have ended.
pub(super) struct UnitMap {
    /// Those of the stored units.
    pub(super) lengths: UnitLengths,
    state: Mutex<UnitMapState>,
}

#[derive(Default)]
struct UnitMapState {
    /// The stored address after each logical unit. The block index counts as a part of the last one.
    ends: Vec<u64>,
    is_finished: bool,
    /// The end of each longest range of freed logical units, by its start.
    freed: BTreeMap<u64, u64>,
}

impl UnitMap {
    pub(super) fn new(lengths: UnitLengths) -> Arc<Self> {
        Arc::new(Self { lengths, state: Mutex::default() })
    }

    pub(super) fn add_unit(&self, stored_end: u64) {
        self.state.lock().ends.push(stored_end);
    }

    pub(super) fn finish_stream(&self, stored_length: u64) {
        let mut state = self.state.lock();
        *state.ends.last_mut().expect("a stream has at least its table") = stored_length;
        state.is_finished = true;
    }

    /// Frees logical `units`, and returns the stored units that had no other unfreed bytes.
    fn free_units(&self, units: Range<u64>) -> Range<u64> {
        let UnitMapState { ends, is_finished, freed } = &mut *self.state.lock();
        let earlier = freed.range(..units.start).next_back().filter(|(_, end)| **end == units.start);
        let start = earlier.map_or(units.start, |(start, _)| *start);
        let end = freed.remove(&units.end).unwrap_or(units.end);
        freed.insert(start, end);
        let locate_unit = |unit: u64| unit.checked_sub(1).map_or(0, |previous| ends[previous as usize]);
        let (lengths, is_at_end) = (self.lengths, *is_finished && end == ends.len() as u64);
        let enclosed = lengths.find_enclosed_units(locate_unit(start)..locate_unit(end), is_at_end);
        let touched = lengths.find_units(locate_unit(units.start)..locate_unit(units.end));
        enclosed.start.max(touched.start)..enclosed.end.min(touched.end)
    }
}

/// Removes the stored units of a handle's newly `freed` logical ones, each range of which has its map in `unit_maps`.
pub(super) async fn remove_own_units(object: &Object, freed: &[FreedUnits], unit_maps: &[Arc<UnitMap>]) -> Result<()> {
    let remove_units = |(freed, unit_map): (&FreedUnits, &Arc<UnitMap>)| {
        object.open_stream(freed.stream).remove_units(unit_map.free_units(freed.units.clone()))
    };
    run_loads(freed.iter().zip(unit_maps).map(remove_units).collect()).await.map(drop)
}

/// Frees the logical units of `streams` that any handle has overwritten. Returns them, merged with those in `freed`.
pub(super) async fn free_overwritten_units(
    object: &Object,
    manifest: &Arc<Manifest>,
    streams: &[StreamEntry],
    freed: Vec<FreedUnits>,
) -> Result<Vec<FreedUnits>> {
    let index = CheckpointIndex::new(object.clone(), ReadPosition::Latest, manifest.clone())?;
    let freed = FreedUnits::merge_ranges([freed, find_overwritten_units(&index, streams).await?].concat());
    let entries = HashMap::from_iter(streams.iter().map(|entry| (entry.location.id, entry)));
    let live = Vec::from_iter(freed.iter().filter_map(|freed| Some((*entries.get(&freed.stream)?, &freed.units))));
    let loads = live.iter().map(|&(entry, units)| find_stored_units(&index, entry, units));
    // Every index is read before any unit is removed.
    let removals = run_loads(loads.collect()).await?.into_iter().zip(&live);
    run_loads(removals.map(|(units, (entry, _))| object.open_stream(entry.location.id).remove_units(units)).collect())
        .await?;
    Ok(freed)
}

/// Returns the stored units that lie within the logical `units` of `stream`.
pub(crate) async fn find_stored_units(
    index: &CheckpointIndex,
    stream: &StreamEntry,
    units: &Range<u64>,
) -> Result<Range<u64>> {
    let (addresses, is_at_end) = locate_stored_bytes(index, stream, units).await?;
    Ok(stream.location.get_unit_lengths().find_enclosed_units(addresses, is_at_end))
}

/// Returns the stored bytes of `streams`, without those of freed units. It reads only the indexes of streams that have any.
pub(super) async fn measure_live_bytes(
    object: &Object,
    manifest: &Arc<Manifest>,
    streams: &[StreamEntry],
) -> Result<u64> {
    let total_bytes = streams.iter().map(|entry| entry.location.get_stored_length()).fold(0, u64::saturating_add);
    let freed =
        Vec::from_iter(streams.iter().flat_map(|entry| entry.freed_units.iter().map(move |units| (entry, units))));
    if freed.is_empty() {
        return Ok(total_bytes);
    }
    let index = CheckpointIndex::new(object.clone(), ReadPosition::Latest, manifest.clone())?;
    let loads = freed.iter().map(|&(entry, units)| locate_stored_bytes(&index, entry, units));
    let lengths = run_loads(loads.collect()).await?.into_iter().map(|(range, _)| range.end.saturating_sub(range.start));
    Ok(lengths.fold(total_bytes, u64::saturating_sub))
}

/// Returns the stored addresses of the logical `units` of `stream`, and whether they are its last.
async fn locate_stored_bytes(
    index: &CheckpointIndex,
    stream: &StreamEntry,
    units: &Range<u64>,
) -> Result<(Range<u64>, bool)> {
    let location = &stream.location;
    let is_at_end = units.end.saturating_mul(Stream::UNIT_BYTES.get_value() as u64) >= location.length;
    let bounds = [units.start, units.end];
    let addresses = index.tables.open_table(stream).locate_units(&bounds[..2 - usize::from(is_at_end)]).await?;
    let end = addresses.get(1).copied().unwrap_or(location.get_stored_length());
    Ok((addresses[0]..end, is_at_end))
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
async fn find_overwritten_units(index: &CheckpointIndex, streams: &[StreamEntry]) -> Result<Vec<FreedUnits>> {
    let mut pieces = run_loads(streams.iter().map(|stream| load_pieces(index, stream)).collect()).await?.concat();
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
