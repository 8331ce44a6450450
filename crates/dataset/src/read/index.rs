//! A checkpoint's manifest, with the caches of all that this process has derived from it.

use std::sync::Arc;

use epochstore_client::{Error, Object, ReadPosition, Result, StreamId, StreamReader};
use epochstore_protocol::{Ticket, draw_random_id};
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use super::cache::{CacheScope, LoadCache, run_indexed_loads};
use super::decoded_blocks::DecodedBlockCache;
use super::directory::DirectoryReader;
use super::plan::PlanCache;
use super::table::{LoadedPiece, LoadedTable, PieceElements, TableCache};
use crate::format::{
    Manifest, ManifestHead, ManifestStream, ManifestVariable, StreamFormat, StreamLocation, Tiling,
    decompress_manifest, decompress_record, get_stored_item,
};
use crate::geometry::{CoverageBitmap, Pattern, Union, measure_union};
use crate::{Attribute, Hyperslab};

/// The size lists of this many streams are read at once.
const SIZE_LIST_BATCH_COUNT: usize = 2048;
/// An unreadable copy of the manifest can take a timeout to fail, so a read tries only this many.
const TRIED_COPY_COUNT_MAX: u64 = 4;
/// A union of more runs than this is measured with bitmaps, if its pieces have one in [`BITMAP_SPARSITY_MAX`] elements or more.
const LOADED_RUN_COUNT_MAX: u64 = 1 << 20;
const BITMAP_SPARSITY_MAX: u64 = 64;
/// That is 64 MiB. Each bitmap reads the lists again.
const BITMAP_ELEMENT_COUNT_MAX: u64 = 1 << 29;
const CONCURRENT_LIST_COUNT: usize = 16;

pub(crate) struct CheckpointIndex {
    /// The attempt's object.
    pub(crate) object: Object,
    position: ReadPosition,
    pub(crate) manifest: Arc<Manifest>,
    /// For each replicated variable, its piece in the manifest's copy.
    replicas: HashMap<u32, LoadedPiece>,
    variable_indexes: HashMap<Arc<str>, u32>,
    pub(crate) directories: DirectoryReader,
    pub(crate) tables: TableCache,
    pub(super) plans: PlanCache,
    /// By directory.
    unions: LoadCache<u32, Union>,
}

/// Opens a random copy of the manifest. Its reader continues with others if it is unreadable.
pub(crate) fn open_manifest_copy(
    object: &Object,
    position: &ReadPosition,
    head: &ManifestHead,
) -> Result<(StreamId, StreamReader)> {
    let copy_count = u64::from(head.copy_count.max(1));
    let first_index = draw_random_id()? % copy_count;
    // Consecutive copies are in consecutive groups, so these are spread over all.
    let tried_count = copy_count.min(TRIED_COPY_COUNT_MAX);
    let open_copy = |index| {
        ManifestStream::Copy(((first_index + index * copy_count / tried_count) % copy_count) as u32).open(object)
    };
    let reader = open_copy(0).open_reader(head.length, position.clone());
    Ok((open_copy(0).get_id(), reader.with_copies((1..tried_count).map(open_copy))))
}

impl CheckpointIndex {
    /// Reads a random copy of the manifest.
    pub(crate) async fn load(object: Object, position: ReadPosition, head: ManifestHead) -> Result<Self> {
        let (id, reader) = open_manifest_copy(&object, &position, &head)?;
        let mut index =
            Self::new(object, position, decompress_manifest(&reader.read_tail(head.offset).await?)?.into())?;
        index.directories.enable_shard_sharing();
        let (length, ticket) = (head.length, Ticket::default());
        // The copy has no piece table, and none of its pieces refers to one.
        let location =
            StreamLocation { id, table_offset: length, length, last_ticket: ticket, format: StreamFormat::Format3 };
        let (freed_units, pages, decoded_blocks) = Default::default();
        let table = Arc::new(LoadedTable { id, reader, location, schema: 0, freed_units, pages, decoded_blocks });
        let mut address = 0u64;
        for &variable in &index.manifest.replicated {
            let definition = &get_stored_item(&index.manifest.variables, variable, "variable")?.definition;
            let elements = PieceElements::Slab(Hyperslab::select_all(&definition.shape));
            index.replicas.insert(variable, LoadedPiece { table: table.clone(), elements, address, ticket });
            address = address.saturating_add(definition.get_byte_count());
            if definition.get_byte_count() == 0 || address > head.offset {
                return Err(Error::Malformed(format!("replicated variable {variable} is outside {head:?}")));
            }
        }
        Ok(index)
    }

    pub(crate) fn new(object: Object, position: ReadPosition, manifest: Arc<Manifest>) -> Result<Self> {
        for ManifestVariable { name, definition, directory } in &manifest.variables {
            definition.validate(name)?;
            get_stored_item(&manifest.directories, *directory, "directory")?;
        }
        let variable_indexes = manifest.variables.iter().map(|variable| variable.name.clone()).zip(0..).collect();
        let pool = object.get_container().get_pool();
        let (scope, decoded_blocks) = (CacheScope::new(pool), Arc::new(DecodedBlockCache::new(pool)));
        Ok(Self {
            directories: DirectoryReader::new(object.clone(), position.clone(), manifest.clone(), &scope),
            tables: TableCache::new(object.clone(), position.clone(), manifest.clone(), &scope, decoded_blocks),
            plans: PlanCache::new(&scope),
            unions: LoadCache::new(&scope),
            object,
            position,
            manifest,
            replicas: HashMap::default(),
            variable_indexes,
        })
    }

    pub(crate) fn find_variable(&self, name: &str) -> Option<u32> {
        self.variable_indexes.get(name).copied()
    }

    pub(crate) fn get_variable(&self, variable: u32) -> &ManifestVariable {
        &self.manifest.variables[variable as usize]
    }

    pub(super) fn find_replica(&self, variable: u32) -> Option<&LoadedPiece> {
        self.replicas.get(&variable)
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

    /// Returns the stored size of each variable's pieces, without freed units. It reads the end of every stream.
    pub(crate) async fn load_stored_sizes(&self) -> Result<Vec<u64>> {
        let mut totals = vec![0u64; self.manifest.variables.len()];
        for entries in self.directories.list_streams().await?.chunks(SIZE_LIST_BATCH_COUNT) {
            let readers = Vec::from_iter(entries.iter().map(|entry| entry.open_reader(&self.object, &self.position)));
            let ranges = Vec::from_iter(entries.iter().zip(&readers).map(|(entry, reader)| {
                let length = entry.location.get_storage().map_or(0, |storage| storage.size_list_bytes);
                (reader, entry.location.get_stored_length().saturating_sub(length), length)
            }));
            StreamReader::look_up_ranges(ranges.clone()).await?;
            for (entry, bytes) in entries.iter().zip(StreamReader::read_ranges(&ranges).await?) {
                let variables = get_stored_item(&self.manifest.schemas, entry.schema, "schema")?;
                for (&variable, byte_count) in variables.iter().zip(decompress_record::<Vec<u64>>(&bytes)?) {
                    totals[variable as usize] =
                        get_stored_item(&totals, variable, "variable")?.saturating_add(byte_count);
                }
            }
            let entries = Vec::from_iter(entries.iter().filter(|entry| !entry.freed_units.is_empty()));
            let freed =
                run_indexed_loads(entries.len(), |index| self.tables.measure_freed_bytes(entries[index])).await?;
            for (variable, byte_count) in freed.into_iter().flatten() {
                totals[variable as usize] = totals[variable as usize].saturating_sub(byte_count);
            }
        }
        Ok(totals)
    }

    /// Measures which elements of `variable` were written.
    pub(crate) async fn measure_coverage(&self, variable: u32) -> Result<Union> {
        let measure = || async { Ok((self.compute_union(variable).await?, size_of::<Union>())) };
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
        let tables = Vec::from_iter(others.iter().map(|entry| self.tables.open_table(&entry.stream)));
        let loads =
            run_indexed_loads(tables.len(), |index| self.tables.find_pieces(&tables[index], variable, |_| true));
        let pieces = loads.await?.concat();
        let sum_pieces = |count: fn(&LoadedPiece) -> u64| pieces.iter().map(count).fold(0, u64::saturating_add);
        if sum_pieces(LoadedPiece::estimate_run_count) > LOADED_RUN_COUNT_MAX
            && sum_pieces(LoadedPiece::get_element_count) >= whole.get_element_count() / BITMAP_SPARSITY_MAX
        {
            return self.measure_with_bitmaps(&patterns, &pieces, &whole.count).await;
        }
        patterns
            .extend(run_indexed_loads(pieces.len(), |index| self.tables.load_pattern(&pieces[index], variable)).await?);
        let patterns = Vec::from_iter(indexmap::IndexSet::<_>::from_iter(patterns));
        Ok(measure_union(&patterns, &whole.count, self.get_variable(variable).definition.select_all()))
    }

    async fn measure_with_bitmaps(&self, boxes: &[Pattern], pieces: &[LoadedPiece], shape: &[u64]) -> Result<Union> {
        let mut union = Union::default();
        for mut bitmap in CoverageBitmap::iter_regions(shape, BITMAP_ELEMENT_COUNT_MAX) {
            boxes.iter().for_each(|pattern| bitmap.add_pattern(pattern, shape));
            let load_list =
                |index: usize| self.tables.load_stored_list(&pieces[index]).map_ok(move |list| (index, list));
            let mut lists = stream::iter(0..pieces.len()).map(load_list).buffer_unordered(CONCURRENT_LIST_COUNT);
            while let Some((index, list)) = lists.try_next().await? {
                pieces[index].visit_pattern(&list, shape, |part| bitmap.add_pattern(part, shape))?;
            }
            bitmap.add_to_union(&mut union);
        }
        Ok(union)
    }

    fn open_reader(&self, stream: ManifestStream, length: u64) -> StreamReader {
        stream.open(&self.object).open_reader(length, self.position.clone())
    }
}
