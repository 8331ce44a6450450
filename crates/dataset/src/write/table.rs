//! Builds a stream's schema and piece table. No I/O.

use std::sync::Arc;

use epochstore_protocol::Ticket;
use foldhash::HashMap;
use indexmap::{IndexMap, IndexSet};

use super::summary::{StreamSummary, summarize_stream};
use crate::format::{PieceEntry, PieceTable, Schema, ShortDigest};
use crate::geometry::Pattern;
use crate::{Attribute, Hyperslab, VariableDefinition};

#[derive(Default)]
pub(super) struct TableBuilder {
    schema: Schema,
    /// For each name, the index in the schema and the index of the shape.
    variable_indexes: HashMap<Arc<str>, (u32, usize)>,
    shapes: IndexSet<Vec<u64>, foldhash::fast::RandomState>,
    patterns: IndexMap<(usize, PatternKey), Pattern, foldhash::fast::RandomState>,
    pieces: Vec<PieceEntry>,
}

#[derive(PartialEq, Eq, Hash)]
enum PatternKey {
    Slab(Hyperslab),
    /// The address of the list, which the builder keeps allocated.
    Runs(usize),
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

    /// Returns the variable's index.
    pub(super) fn add_piece(&mut self, name: &Arc<str>, definition: &Arc<VariableDefinition>, pattern: Pattern) -> u32 {
        let (variable, shape_index) = self.add_variable(name, definition);
        let key = match &pattern {
            Pattern::Slab(slab) => PatternKey::Slab(slab.clone()),
            Pattern::Runs(list) => PatternKey::Runs(Arc::as_ptr(list).addr()),
        };
        let pattern = self.patterns.insert_full((shape_index, key), pattern).0 as u32;
        self.pieces.push(PieceEntry { variable, pattern });
        variable
    }

    /// Returns the result of [`PieceTable::encode`], and the summary. The pieces have `byte_count` bytes.
    pub(super) fn finish(
        self,
        tickets: Vec<(u32, Ticket)>,
        byte_count: u64,
    ) -> ((Vec<u8>, ShortDigest), StreamSummary) {
        let table = PieceTable { patterns: self.patterns.into_values().collect(), pieces: self.pieces, tickets };
        let pieces = table.pieces.iter().map(|piece| (piece.variable, piece.pattern));
        let summary = summarize_stream(&self.schema, &table.patterns, pieces, &table.tickets, byte_count);
        let definitions = Vec::from_iter(self.schema.variables.iter().map(|(_, definition)| &**definition));
        (table.encode(&definitions), summary)
    }
}
