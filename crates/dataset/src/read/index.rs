//! A checkpoint's manifest, with the piece tables that this process has loaded.

use std::sync::Arc;

use epochstore_client::{Error, Object, ReadPosition, Result, StreamId, StreamReader};
use epochstore_protocol::{Threshold, Ticket, define_threshold, draw_random_id};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;

use super::cache::{LoadCache, run_loads};
use super::directory::DirectoryReader;
use crate::format::{
    Manifest, ManifestHead, ManifestStream, ManifestVariable, PieceTable, StreamEntry, Tiling, decompress_manifest,
    decompress_record, decompress_table, get_stored_item,
};
use crate::geometry::{BoxTree, Pattern, Union, measure_union};
use crate::{Attribute, Decomposition, Hyperslab};

/// A stream with more pieces of one variable than this gets a tree of them.
const SCANNED_PIECE_COUNT_MAX: Threshold<usize> = define_threshold!(128, 0..=3);

pub(crate) struct CheckpointIndex {
    /// The attempt's object.
    pub(crate) object: Object,
    position: ReadPosition,
    pub(crate) manifest: Arc<Manifest>,
    /// The manifest's copy, with one piece for each replicated variable.
    replicas: Option<Arc<LoadedTable>>,
    variable_indexes: HashMap<Arc<str>, u32>,
    pub(crate) directories: DirectoryReader,
    tables: LoadCache<StreamId, Arc<LoadedTable>>,
    /// By directory.
    unions: LoadCache<u32, Union>,
}

/// A stream whose pieces have been checked against the manifest.
pub(crate) struct LoadedTable {
    pub(crate) id: StreamId,
    pub(super) reader: StreamReader,
    pub(crate) patterns: Vec<Pattern>,
    /// By variable, and then in the order of their puts.
    pub(crate) pieces: Vec<LoadedPiece>,
    /// By variable, the bounds of its pieces.
    trees: Mutex<HashMap<u32, Arc<BoxTree>>>,
}

#[derive(Clone, Copy)]
pub(crate) struct LoadedPiece {
    /// The index in the manifest.
    pub(crate) variable: u32,
    pub(crate) pattern: u32,
    pub(crate) address: u64,
    ticket: Ticket,
}

impl CheckpointIndex {
    /// Reads a random copy of the manifest.
    pub(crate) async fn load(object: Object, position: ReadPosition, head: ManifestHead) -> Result<Self> {
        let copy = ManifestStream::Copy((draw_random_id()? % u64::from(head.copy_count.max(1))) as u32);
        let stream = copy.open(&object);
        let (id, reader) = (stream.get_id(), stream.open_reader(head.length, position.clone()));
        let index = Self::new(object, position, decompress_manifest(&reader.read_tail(head.offset).await?)?.into())?;
        let (mut table, mut address) =
            (LoadedTable { id, reader, patterns: Vec::new(), pieces: Vec::new(), trees: Mutex::default() }, 0u64);
        for (pattern, &variable) in (0..).zip(&index.manifest.replicated) {
            let definition = &get_stored_item(&index.manifest.variables, variable, "variable")?.definition;
            table.patterns.push(Pattern::Slab(Hyperslab::select_all(&definition.shape)));
            table.pieces.push(LoadedPiece { variable, pattern, address, ticket: Ticket::default() });
            address = address.saturating_add(definition.get_byte_count());
            if definition.get_byte_count() == 0 || address > head.offset {
                return Err(Error::Malformed(format!("replicated variable {variable} is outside {head:?}")));
            }
        }
        table.pieces.sort_by_key(|piece| piece.variable);
        Ok(Self { replicas: Some(Arc::new(table)), ..index })
    }

    pub(crate) fn new(object: Object, position: ReadPosition, manifest: Arc<Manifest>) -> Result<Self> {
        for ManifestVariable { name, definition, directory } in &manifest.variables {
            definition.validate(name)?;
            get_stored_item(&manifest.directories, *directory, "directory")?;
        }
        let variable_indexes = manifest.variables.iter().map(|variable| variable.name.clone()).zip(0..).collect();
        let directories = DirectoryReader::new(object.clone(), position.clone(), manifest.clone());
        Ok(Self {
            object,
            position,
            manifest,
            replicas: None,
            variable_indexes,
            directories,
            tables: LoadCache::default(),
            unions: LoadCache::default(),
        })
    }

    pub(crate) fn find_variable(&self, name: &str) -> Option<u32> {
        self.variable_indexes.get(name).copied()
    }

    pub(crate) fn get_variable(&self, variable: u32) -> &ManifestVariable {
        &self.manifest.variables[variable as usize]
    }

    pub(super) fn find_replica(&self, variable: u32) -> Option<&Arc<LoadedTable>> {
        self.replicas.as_ref().filter(|table| !table.find_pieces(variable).is_empty())
    }

    pub(crate) fn get_tiling(&self, variable: u32) -> Tiling {
        self.directories.get_directory(variable).tiling
    }

    pub(crate) async fn load_attributes(&self) -> Result<Vec<Attribute>> {
        match self.manifest.attribute_bytes {
            0 => Ok(Vec::new()),
            length => decompress_record(&self.open_reader(ManifestStream::Attributes, length).read_tail(0).await?),
        }
    }

    /// Measures which elements of `variable` were written.
    pub(crate) async fn measure_coverage(&self, variable: u32) -> Result<Union> {
        let measure = async { Ok((self.compute_union(variable).await?, size_of::<Union>())) };
        self.unions.get_or_load(self.get_variable(variable).directory, measure).await
    }

    async fn compute_union(&self, variable: u32) -> Result<Union> {
        let whole = Hyperslab::select_all(&self.get_variable(variable).definition.shape);
        if self.get_tiling(variable).is_exact() || whole.get_element_count() == 0 {
            return Ok(Union { element_count: whole.get_element_count(), gap: None });
        }
        let (entries, mut streams) = (self.directories.find_entries(variable, |_| true).await?, HashSet::default());
        let others = Vec::from_iter(
            entries.iter().filter(|entry| !entry.region.is_box && streams.insert(entry.stream.location.id)),
        );
        let boxes = entries.iter().filter(|entry| !streams.contains(&entry.stream.location.id));
        let mut patterns = Vec::from_iter(boxes.map(|entry| Pattern::Slab(entry.region.hull.get_box().into())));
        patterns.retain(|pattern| pattern.is_valid(&whole.count));
        let tables = run_loads(others.iter().map(|entry| self.load_table(&entry.stream)).collect()).await?;
        for table in tables {
            let pieces = table.find_pieces(variable);
            patterns.extend(pieces.iter().map(|piece| table.patterns[piece.pattern as usize].clone()));
        }
        let patterns = Vec::from_iter(indexmap::IndexSet::<_>::from_iter(patterns));
        Ok(measure_union(&patterns, &whole.count, self.get_variable(variable).definition.select_all()))
    }

    pub(crate) async fn load_table(&self, entry: &StreamEntry) -> Result<Arc<LoadedTable>> {
        let load = async {
            let reader =
                self.object.open_stream(entry.location.id).open_reader(entry.location.length, self.position.clone());
            let reader = reader.with_removed_units(entry.freed_units.clone());
            let table = decompress_table(&Box::pin(reader.read_tail(entry.location.table_offset)).await?)?;
            let pieces = self.check_pieces(&table, entry)?;
            let byte_count =
                size_of_val(&pieces[..]) + table.patterns.iter().map(Pattern::get_memory_bytes).sum::<usize>();
            Ok((
                Arc::new(LoadedTable {
                    id: entry.location.id,
                    reader,
                    patterns: table.patterns,
                    pieces,
                    trees: Mutex::default(),
                }),
                byte_count,
            ))
        };
        self.tables.get_or_load(entry.location.id, load).await
    }

    fn check_pieces(&self, table: &PieceTable, entry: &StreamEntry) -> Result<Vec<LoadedPiece>> {
        let variables = get_stored_item(&self.manifest.schemas, entry.schema, "schema")?;
        let (mut pieces, mut address) = (Vec::with_capacity(table.pieces.len()), 0u64);
        for (piece_index, piece) in (0..).zip(&table.pieces) {
            let variable = *get_stored_item(variables, piece.variable, "variable")?;
            let definition = &get_stored_item(&self.manifest.variables, variable, "variable")?.definition;
            let pattern = get_stored_item(&table.patterns, piece.pattern, "pattern")?;
            let ticket_index = table.tickets.partition_point(|&(piece_count, _)| piece_count <= piece_index);
            let ticket = table.tickets.get(ticket_index).map_or(entry.location.last_ticket, |&(_, ticket)| ticket);
            pieces.push(LoadedPiece { variable, pattern: piece.pattern, address, ticket });
            address = address
                .saturating_add(pattern.get_element_count().saturating_mul(definition.get_element_bytes() as u64));
            if !pattern.is_valid(&definition.shape) || address > entry.location.table_offset.min(isize::MAX as u64) {
                return Err(Error::Malformed(format!(
                    "{piece:?} of {:?} is outside its variable or its stream",
                    entry.location
                )));
            }
        }
        pieces.sort_by_key(|piece| piece.variable);
        Ok(pieces)
    }

    fn open_reader(&self, stream: ManifestStream, length: u64) -> StreamReader {
        stream.open(&self.object).open_reader(length, self.position.clone())
    }
}

impl LoadedPiece {
    /// Where pieces overlap, the one with the highest result wins.
    pub(crate) fn get_order(&self, table: &LoadedTable) -> (Ticket, StreamId, u64) {
        (self.ticket, table.id, self.address)
    }
}

impl LoadedTable {
    /// Returns the pieces of `variable` whose bounds overlap those of a target of `decomposition`.
    pub(super) fn find_overlapping_pieces(&self, variable: u32, decomposition: &Decomposition) -> Vec<LoadedPiece> {
        let (pieces, targets) = (self.find_pieces(variable), decomposition.get_tree());
        let list_intervals =
            |piece: &LoadedPiece| self.patterns[piece.pattern as usize].list_intervals(decomposition.get_shape());
        if !SCANNED_PIECE_COUNT_MAX.is_exceeded_by(pieces.len()) {
            let does_overlap = |piece: &LoadedPiece| targets.iter_overlapping(&list_intervals(piece)).next().is_some();
            return pieces.iter().copied().filter(does_overlap).collect();
        }
        let build_tree = || Arc::new(BoxTree::new(pieces.iter().map(list_intervals).collect()));
        let tree = self.trees.lock().entry(variable).or_insert_with(build_tree).clone();
        tree.iter_overlapping_tree(targets).map(|index| pieces[index]).collect()
    }

    fn find_pieces(&self, variable: u32) -> &[LoadedPiece] {
        let later = &self.pieces[self.pieces.partition_point(|piece| piece.variable < variable)..];
        &later[..later.partition_point(|piece| piece.variable == variable)]
    }
}
