//! A checkpoint's manifest, with the directory pages and piece tables that this process has loaded.

use std::hash::Hash;
use std::sync::Arc;

use epochstore_client::{Error, Object, ReadPosition, Result, StreamId, StreamReader};
use epochstore_protocol::{Threshold, Ticket, define_threshold, draw_random_id};
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::format::{
    Directory, DirectoryEntry, Manifest, ManifestHead, ManifestStream, ManifestVariable, Page, PieceTable, StreamEntry,
    Tiling, decompress_manifest, decompress_page, decompress_record, decompress_table, get_stored_item,
};
use crate::geometry::{BoxTree, Hull, Pattern, Union, measure_union};
use crate::{Attribute, Decomposition, Hyperslab};

/// Upper bound of the memory of the cached pages, and of the cached tables.
const CACHE_BYTES_MAX: Threshold<usize> = define_threshold!(256 << 20, 0..=2048);
/// A stream with more pieces of one variable than this gets a tree of them.
const SCANNED_PIECE_COUNT_MAX: Threshold<usize> = define_threshold!(128, 0..=3);
const CONCURRENT_LOAD_COUNT: usize = 512;

pub(crate) struct CheckpointIndex {
    /// The attempt's object.
    pub(crate) object: Object,
    position: ReadPosition,
    pub(crate) manifest: Arc<Manifest>,
    /// The manifest's copy, with one piece for each replicated variable.
    replicas: Option<Arc<LoadedTable>>,
    variable_indexes: HashMap<Arc<str>, u32>,
    /// By stream index and offset.
    pages: LoadCache<(u32, u64), Arc<[DirectoryEntry]>>,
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

/// Loads each value once, also for concurrent callers. It is emptied when it is full.
struct LoadCache<K, V>(Mutex<(CacheCells<K, V>, usize)>);
type CacheCells<K, V> = HashMap<K, Arc<OnceCell<V>>>;

impl<K: Eq + Hash, V: Clone> LoadCache<K, V> {
    /// `load` also returns the value's size in memory.
    async fn get_or_load(&self, key: K, load: impl Future<Output = Result<(V, usize)>>) -> Result<V> {
        let cell = self.0.lock().0.entry(key).or_default().clone();
        let load_and_count = async {
            let (value, byte_count) = load.await?;
            let (cells, cached_bytes) = &mut *self.0.lock();
            if CACHE_BYTES_MAX.is_exceeded_by(*cached_bytes) {
                (*cells, *cached_bytes) = Default::default();
            }
            *cached_bytes += byte_count;
            Ok(value)
        };
        cell.get_or_try_init(|| Box::pin(load_and_count)).await.cloned()
    }
}

/// Runs `loads` with bounded concurrency, and returns their results in order.
pub(crate) async fn run_loads<T>(loads: Vec<impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(loads).buffered(CONCURRENT_LOAD_COUNT).try_collect().await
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
        let (pages, tables) = (LoadCache(Mutex::default()), LoadCache(Mutex::default()));
        Ok(Self {
            object,
            position,
            manifest,
            replicas: None,
            variable_indexes,
            pages,
            tables,
            unions: LoadCache(Mutex::default()),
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
        self.get_directory(variable).tiling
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
        let (entries, mut streams) = (self.find_entries(variable, |_| true).await?, HashSet::default());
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

    /// Returns the entries of `variable` whose hulls, and those of their pages, `is_match` accepts.
    pub(super) async fn find_entries(
        &self,
        variable: u32,
        is_match: impl Fn(&Hull) -> bool,
    ) -> Result<Vec<DirectoryEntry>> {
        let pages = self.get_directory(variable).pages.iter().filter(|(hull, _)| is_match(hull));
        let loads = pages.map(|(_, page)| self.load_page(page)).collect();
        let pages = run_loads(loads).await?;
        let entries = pages.iter().flat_map(|page| page.iter());
        Ok(entries.filter(|entry| is_match(&entry.region.hull)).cloned().collect())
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

    async fn load_page(&self, page: &Page) -> Result<Arc<[DirectoryEntry]>> {
        let (stream_index, offset, length) = match *page {
            Page::Inline(ref entries) => return Ok(entries.clone()),
            Page::Stored { stream_index, offset, length } => (stream_index, offset, length),
        };
        let load = async {
            let stream_bytes = *get_stored_item(&self.manifest.page_stream_lengths, stream_index, "page stream")?;
            let reader = self.open_reader(ManifestStream::Pages(stream_index), stream_bytes);
            let entries = decompress_page(&Box::pin(reader.read_range(offset, length)).await?)?;
            Ok((entries.clone(), size_of_val(&*entries)))
        };
        self.pages.get_or_load((stream_index, offset), load).await
    }

    fn get_directory(&self, variable: u32) -> &Directory {
        &self.manifest.directories[self.get_variable(variable).directory as usize]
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
