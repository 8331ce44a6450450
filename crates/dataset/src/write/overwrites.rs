//! Finds the logical units of streams of which later pieces have overwritten every element. No I/O.
//!
//! The search may miss a unit, so that its time stays proportional to the pieces and bytes that were added. It never
//! reports a unit that has a visible element.

use std::ops::Range;
use std::sync::Arc;

use epochstore_client::{Stream, StreamId};
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::{HashMap, HashSet};
use indexmap::IndexMap;
use smallvec::SmallVec;

use super::reclamation::UnitMap;
use crate::VariableDefinition;
use crate::format::FreedUnits;
use crate::geometry::{BoxTree, Pattern, is_covered};

/// The log forgets its pieces when it has more than this many.
pub(super) const LOGGED_PIECE_COUNT_MAX: Threshold<usize> = define_threshold!(1 << 18, 2..=32);
/// Each comparison of two pieces is charged to this many written bytes.
pub(super) const COMPARISON_BYTES: u64 = 4096;
/// A part of a piece is compared with at least this many pieces, however small it is.
const COMPARISON_COUNT_MIN: u64 = 32;

#[derive(Default)]
pub(super) struct PieceLog {
    variables: IndexMap<Arc<str>, VariableLog, foldhash::fast::RandomState>,
    /// The indexes of the variables that have enough new pieces for a search.
    due_variables: Vec<usize>,
    streams: HashMap<StreamId, StreamUsage>,
    /// Those of `streams`, in the log of a handle.
    unit_maps: HashMap<StreamId, Arc<UnitMap>>,
    piece_count: usize,
    /// The bytes that were added since the last search.
    new_bytes: u64,
}

struct VariableLog {
    definition: Arc<VariableDefinition>,
    /// From the earliest to the latest. A piece is removed once it is overwritten entirely.
    pieces: Vec<LoggedPiece>,
    /// The comparisons that new pieces have paid for. A search is due when there is one for each piece.
    comparison_budget: u64,
}

struct LoggedPiece {
    stream: StreamId,
    address: u64,
    pattern: Pattern,
    /// The indexes of the units in which the piece may have visible elements.
    visible_units: SmallVec<[u64; 2]>,
}

#[derive(Default)]
struct StreamUsage {
    /// The end of the last piece.
    piece_bytes: u64,
    /// Present once the stream is finished.
    length: Option<u64>,
    overwritten_bytes: u64,
    /// By index, the overwritten bytes of each unit.
    unit_bytes: HashMap<u64, u64>,
}

impl PieceLog {
    pub(super) fn get_new_bytes(&self) -> u64 {
        self.new_bytes
    }

    /// Adds a piece that wins over all earlier ones.
    pub(super) fn add_piece(
        &mut self,
        (name, definition): (&Arc<str>, &Arc<VariableDefinition>),
        stream: StreamId,
        address: u64,
        pattern: Pattern,
    ) {
        if LOGGED_PIECE_COUNT_MAX.is_exceeded_by(self.piece_count) {
            *self = Self::default();
        }
        let index = self.variables.get_index_of(name).unwrap_or_else(|| {
            let variable = VariableLog { definition: definition.clone(), pieces: Vec::new(), comparison_budget: 0 };
            self.variables.insert_full(name.clone(), variable).0
        });
        let (variable, unit_bytes) = (&mut self.variables[index], Stream::UNIT_BYTES.get_value() as u64);
        let byte_count = pattern.get_element_count() * definition.get_element_bytes() as u64;
        let visible_units = (address / unit_bytes..(address + byte_count).div_ceil(unit_bytes)).collect();
        let was_due = variable.is_due();
        variable.pieces.push(LoggedPiece { stream, address, pattern, visible_units });
        variable.comparison_budget += (byte_count / COMPARISON_BYTES).max(2);
        self.due_variables.extend((variable.is_due() && !was_due).then_some(index));
        self.streams.entry(stream).or_default().piece_bytes = address + byte_count;
        self.piece_count += 1;
        self.new_bytes += byte_count;
    }

    pub(super) fn add_unit_map(&mut self, stream: StreamId, unit_map: &Arc<UnitMap>) {
        self.unit_maps.entry(stream).or_insert_with(|| unit_map.clone());
    }

    /// Returns the map of each of `freed`, and forgets those of the streams that have no pieces left.
    pub(super) fn take_unit_maps(&mut self, freed: &[FreedUnits]) -> Vec<Arc<UnitMap>> {
        let unit_maps = freed.iter().map(|freed| self.unit_maps[&freed.stream].clone()).collect();
        for freed in freed.iter().filter(|freed| !self.streams.contains_key(&freed.stream)) {
            self.unit_maps.remove(&freed.stream);
        }
        unit_maps
    }

    pub(super) fn finish_stream(&mut self, stream: StreamId, length: u64) {
        self.streams.entry(stream).and_modify(|usage| usage.length = Some(length));
    }

    /// Returns the units that no reader needs, each once. Those of a piece table are among them only if all pieces are.
    pub(super) fn find_overwritten_units(&mut self) -> Vec<FreedUnits> {
        let (mut units, unit_bytes) = (Vec::new(), Stream::UNIT_BYTES.get_value() as u64);
        for index in std::mem::take(&mut self.due_variables) {
            let variable = &mut self.variables[index];
            self.piece_count -= variable.pieces.len();
            for (stream, unit, byte_count) in variable.remove_overwritten_parts(unit_bytes) {
                let usage = self.streams.get_mut(&stream).expect("a stream stays until its last piece is overwritten");
                let overwritten_bytes = usage.unit_bytes.entry(unit).or_default();
                *overwritten_bytes += byte_count;
                usage.overwritten_bytes += byte_count;
                units.extend((*overwritten_bytes == unit_bytes).then_some((stream, unit)));
                if let Some(length) = usage.length.filter(|_| usage.piece_bytes == usage.overwritten_bytes) {
                    units.extend(
                        (usage.piece_bytes / unit_bytes..length.div_ceil(unit_bytes)).map(|unit| (stream, unit)),
                    );
                    self.streams.remove(&stream);
                }
            }
            self.piece_count += variable.pieces.len();
        }
        self.new_bytes = 0;
        FreedUnits::merge_ranges(
            units.into_iter().map(|(stream, unit)| FreedUnits { stream, units: unit..unit + 1 }).collect(),
        )
    }
}

impl VariableLog {
    fn is_due(&self) -> bool {
        self.pieces.len() > 1 && self.comparison_budget >= self.pieces.len() as u64
    }

    /// Returns the stream, the unit and the size of each part of a piece that is found to be overwritten.
    fn remove_overwritten_parts(&mut self, unit_bytes: u64) -> Vec<(StreamId, u64, u64)> {
        let (shape, element_bytes) = (&self.definition.shape, self.definition.get_element_bytes() as u64);
        let tree = BoxTree::new(self.pieces.iter().map(|piece| piece.pattern.list_intervals(shape)).collect());
        let (patterns, mut pieces): (Vec<_>, Vec<_>) = (self.pieces.iter_mut())
            .map(|piece| (&piece.pattern, (piece.stream, piece.address, &mut piece.visible_units)))
            .unzip();
        let (mut parts, mut later_patterns) = (Vec::new(), HashSet::default());
        for (index, (stream, address, visible_units)) in pieces.iter_mut().enumerate().rev() {
            let (pattern, address) = (patterns[index], *address);
            let is_repeated = !later_patterns.insert(pattern);
            visible_units.retain(|&mut unit| {
                let start = (unit * unit_bytes).saturating_sub(address);
                let end = ((unit + 1) * unit_bytes - address).min(pattern.get_element_count() * element_bytes);
                let positions = start / element_bytes..end.div_ceil(element_bytes);
                let is_overwritten =
                    is_repeated || is_part_overwritten((&patterns, &tree), index, positions, shape, element_bytes);
                parts.extend(is_overwritten.then_some((*stream, unit, end - start)));
                !is_overwritten
            });
        }
        self.pieces.retain(|piece| !piece.visible_units.is_empty());
        self.comparison_budget = 0;
        parts
    }
}

/// Returns whether later `patterns` have all elements at `positions` of the piece at `index`. `tree` has their bounds.
pub(super) fn is_part_overwritten(
    (patterns, tree): (&[&Pattern], &BoxTree),
    index: usize,
    positions: Range<u64>,
    shape: &[u64],
    element_bytes: u64,
) -> bool {
    let comparison_count = COMPARISON_COUNT_MIN.max((positions.end - positions.start) * element_bytes / 64) as usize;
    let find_later = |bounds: &[_]| {
        let overlapping = tree.iter_overlapping(bounds).take(comparison_count);
        overlapping.filter(|&other| other > index).map(|other| patterns[other].clone()).collect()
    };
    is_covered(patterns[index], positions, shape, find_later)
}
