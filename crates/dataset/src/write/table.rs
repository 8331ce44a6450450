//! Builds a stream's schema and piece table, and the footprints that summarize them. No I/O.

use std::sync::Arc;

use epochstore_protocol::{Threshold, Ticket, define_threshold};
use foldhash::HashMap;
use indexmap::{IndexMap, IndexSet};

use crate::format::{Piece, PieceTable, Region, Schema};
use crate::geometry::{Fingerprint, Hull, Pattern};
use crate::{Attribute, Hyperslab, VariableDefinition};

/// A footprint has a region for each pattern, unless that exceeds both the minimum count and one per this many bytes.
const REGION_BYTES_MIN: Threshold<u64> = define_threshold!(32 << 10, 16..=512);
const REGION_COUNT_MIN: Threshold<usize> = define_threshold!(8, 1..=2);
/// Upper bound of a stream's regions beyond the minimum of each footprint, which bounds the work of the commit.
const REGION_COUNT_MAX: Threshold<usize> = define_threshold!(4096, 1..=4);

#[derive(Default)]
pub(super) struct TableBuilder {
    schema: Schema,
    /// For each name, the index in the schema and the index of the shape.
    variable_indexes: HashMap<Arc<str>, (u32, usize)>,
    shapes: IndexSet<Vec<u64>, foldhash::fast::RandomState>,
    patterns: IndexMap<(usize, PatternKey), Pattern, foldhash::fast::RandomState>,
    pieces: Vec<Piece>,
}

#[derive(PartialEq, Eq, Hash)]
enum PatternKey {
    Slab(Hyperslab),
    /// The address of the list, which the builder keeps allocated.
    Runs(usize),
}

/// The parts of a flush record that describe a table.
pub(super) struct TableSummary {
    pub(super) footprints: Vec<Vec<Region>>,
    pub(super) ticket_runs: Vec<(u32, (u32, u32))>,
    pub(super) footprint_runs: Vec<(u32, u32)>,
}

impl TableBuilder {
    pub(super) fn get_schema(&self) -> &Schema {
        &self.schema
    }

    pub(super) fn get_piece_count(&self) -> usize {
        self.pieces.len()
    }

    /// Returns the variable's index and that of its shape.
    pub(super) fn add_variable(&mut self, name: &Arc<str>, definition: &Arc<VariableDefinition>) -> (u32, usize) {
        *self.variable_indexes.entry(name.clone()).or_insert_with(|| {
            self.schema.variables.push((name.clone(), definition.clone()));
            (self.schema.variables.len() as u32 - 1, self.shapes.insert_full(definition.shape.clone()).0)
        })
    }

    pub(super) fn add_attributes(&mut self, attributes: &[Attribute]) {
        self.schema.attributes.extend_from_slice(attributes);
    }

    pub(super) fn add_piece(&mut self, name: &Arc<str>, definition: &Arc<VariableDefinition>, pattern: Pattern) {
        let (variable, shape_index) = self.add_variable(name, definition);
        let key = match &pattern {
            Pattern::Slab(slab) => PatternKey::Slab(slab.clone()),
            Pattern::Runs(list) => PatternKey::Runs(Arc::as_ptr(list).addr()),
        };
        let pattern = self.patterns.insert_full((shape_index, key), pattern).0 as u32;
        self.pieces.push(Piece { variable, pattern });
    }

    pub(super) fn finish(self, tickets: Vec<(u32, Ticket)>) -> (PieceTable, TableSummary) {
        let mut variable_patterns = vec![(Vec::new(), 0u64); self.schema.variables.len()];
        for &Piece { variable, pattern } in &self.pieces {
            let element_bytes = self.schema.variables[variable as usize].1.get_element_bytes() as u64;
            let (patterns, byte_count) = &mut variable_patterns[variable as usize];
            patterns.push(pattern);
            *byte_count += self.patterns[pattern as usize].get_element_count() * element_bytes;
        }
        // Variables with the same set of patterns share a footprint.
        let (mut pattern_sets, mut footprint_indexes) = (IndexMap::<Vec<u32>, u64>::new(), Vec::new());
        for (mut patterns, byte_count) in variable_patterns {
            patterns.sort_unstable();
            patterns.dedup();
            let entry = pattern_sets.entry(patterns);
            footprint_indexes.push(entry.index() as u32);
            *entry.or_default() += byte_count;
        }

        let stream_bytes = pattern_sets.values().sum::<u64>();
        let region_bytes_min = REGION_BYTES_MIN.get_value_for(stream_bytes);
        let region_count_max = REGION_COUNT_MAX.get_value_for((stream_bytes / region_bytes_min) as usize);
        let region_bytes = region_bytes_min.max(stream_bytes / region_count_max as u64);
        let mut footprints = Vec::new();
        for (mut patterns, byte_count) in pattern_sets {
            patterns.sort_by_cached_key(|&pattern| self.get_first_index(pattern));
            let region_count = REGION_COUNT_MIN.get_value_for(patterns.len()).max((byte_count / region_bytes) as usize);
            let chunks = patterns.chunks(patterns.len().div_ceil(region_count).max(1));
            footprints.push(chunks.map(|members| self.summarize_patterns(members)).collect());
        }
        let ticket_runs = self.list_ticket_runs(&tickets);
        let footprint_runs = footprint_indexes.chunk_by(PartialEq::eq).map(|run| (run.len() as u32, run[0])).collect();
        let table = PieceTable { patterns: self.patterns.into_values().collect(), pieces: self.pieces, tickets };
        (table, TableSummary { footprints, ticket_runs, footprint_runs })
    }

    /// See `FlushRecord::ticket_runs`. A variable without pieces belongs to the next run.
    fn list_ticket_runs(&self, tickets: &[(u32, Ticket)]) -> Vec<(u32, (u32, u32))> {
        let mut ranges = vec![None; self.schema.variables.len()];
        for (piece_index, piece) in (0..).zip(&self.pieces) {
            let ticket_index = tickets.partition_point(|&(piece_count, _)| piece_count <= piece_index) as u32;
            ranges[piece.variable as usize].get_or_insert((ticket_index, ticket_index)).1 = ticket_index;
        }
        let runs = Vec::from_iter((1..).zip(ranges).filter_map(|(end, range)| Some((end, range?))));
        runs.chunk_by(|left, right| left.1 == right.1).map(|run| run[run.len() - 1]).collect()
    }

    fn get_shape(&self, pattern: u32) -> &[u64] {
        &self.shapes[self.patterns.keys()[pattern as usize].0]
    }

    fn get_first_index(&self, pattern: u32) -> epochstore_client::Coordinates {
        self.patterns[pattern as usize].get_index(0, self.get_shape(pattern))
    }

    fn summarize_patterns(&self, members: &[u32]) -> Region {
        let (patterns, shape) =
            (members.iter().map(|&index| &self.patterns[index as usize]), self.get_shape(members[0]));
        Region {
            hull: Hull::enclose_patterns(patterns.clone(), shape),
            fingerprint: patterns.clone().map(|pattern| Fingerprint::compute(pattern, shape)).sum(),
            element_count: patterns.map(Pattern::get_element_count).sum(),
            is_box: members.len() == 1 && self.patterns[members[0] as usize].is_box(),
        }
    }
}
