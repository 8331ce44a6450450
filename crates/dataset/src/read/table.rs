//! Loads the pieces of one variable from a stream's table, or derives them from a stream with the same layout.

use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use epochstore_client::{Coordinates, Error, Object, ReadPosition, Result, Selection, Stream, StreamId, StreamReader};
use epochstore_protocol::{Threshold, Ticket, define_threshold};
use foldhash::{HashMap, HashSet};
use serde::de::DeserializeOwned;

use super::blocks::PageCache;
use super::cache::{CacheScope, LoadCache};
use super::decoded_blocks::DecodedBlockCache;
use crate::format::{
    Manifest, ShortDigest, StoredList, StoredPiece, StreamEntry, StreamLocation, TABLE_HEADER_BYTES, TICKET_SLOT,
    TableHeader, TableItem, TicketList, convert_legacy_table, decompress_bytes, decompress_record, get_stored_item,
};
use crate::geometry::{BoxTree, Intervals, Pattern};
use crate::{Hyperslab, VariableDefinition};

/// A table is fetched and cached in blocks of this size. A longer item is fetched by itself.
const BLOCK_BYTES: Threshold<u64> = define_threshold!(16 << 10, 24..=200);

/// A list that is only visited is decoded in parts of this many runs.
const VISITED_RUN_COUNT_MAX: usize = 1 << 16;

/// A piece's ticket, stream and address. Where pieces overlap, the highest wins.
pub(crate) type PieceOrder = (Ticket, StreamId, u64);

/// A stream that is open for reading.
pub(crate) struct LoadedTable {
    pub(super) id: StreamId,
    /// It has stored addresses.
    pub(super) reader: StreamReader,
    pub(super) location: StreamLocation,
    pub(super) schema: u32,
    /// See [`StreamEntry::freed_units`].
    pub(super) freed_units: Vec<Range<u64>>,
    /// Weak, because the same budget owns this table.
    pub(super) pages: Weak<PageCache>,
    pub(super) decoded_blocks: Weak<DecodedBlockCache>,
}

/// A piece that lies within its variable and its stream.
#[derive(Clone)]
pub(super) struct LoadedPiece {
    pub(super) table: Arc<LoadedTable>,
    pub(super) elements: PieceElements,
    pub(super) address: u64,
    pub(super) ticket: Ticket,
}

/// A pattern whose list of runs has not been loaded.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum PieceElements {
    Slab(Hyperslab),
    List(Arc<StoredList>),
}

/// The pieces that a stream has of one variable.
#[derive(Clone)]
struct VariablePieces {
    sequence: Arc<Sequence>,
    first_address: u64,
    element_bytes: u64,
}

/// Pieces in the order of their puts. There is at least one.
struct Sequence {
    pieces: Vec<(PieceElements, SequenceOffset)>,
    end: SequenceOffset,
    /// The bounds of each piece, and of all.
    tree: BoxTree,
    bounds: Selection,
    has_lists: bool,
    /// Whether two pieces have the same pattern.
    has_repetitions: bool,
}

/// What lies between the start of a sequence and a piece.
#[derive(Clone, Copy, Default)]
struct SequenceOffset {
    gap_bytes: u64,
    element_count: u64,
}

/// The parts of a checkpoint's piece tables that have been loaded.
pub(crate) struct TableCache {
    object: Object,
    position: ReadPosition,
    manifest: Arc<Manifest>,
    /// By schema, the slot of each of its variables.
    slots: Arc<LoadCache<u32, Arc<HashMap<u32, u32>>>>,
    tables: LoadCache<StreamId, Arc<LoadedTable>>,
    blocks: LoadCache<(StreamId, u64), Bytes>,
    pages: Arc<PageCache>,
    decoded_blocks: Arc<DecodedBlockCache>,
    tickets: LoadCache<StreamId, TicketList>,
    /// By stream, item offset and the shape that they have been checked against.
    sequences: LoadCache<(StreamId, u64, Coordinates), Arc<Sequence>>,
    /// `None` after the first load, because a restart needs each list only once.
    lists: LoadCache<(Arc<StoredList>, Coordinates), Option<Pattern>>,
    /// By layout digest, schema and variable, the pieces of some stream.
    layouts: LoadCache<(ShortDigest, u32, u32), Option<VariablePieces>>,
}

impl TableCache {
    pub(super) fn new(
        object: Object,
        position: ReadPosition,
        manifest: Arc<Manifest>,
        scope: &Arc<CacheScope>,
        decoded_blocks: Arc<DecodedBlockCache>,
    ) -> Self {
        Self {
            object,
            position,
            manifest,
            slots: LoadCache::new(scope).into(),
            tables: LoadCache::new(scope),
            blocks: LoadCache::new(scope),
            pages: LoadCache::new(scope).into(),
            decoded_blocks,
            tickets: LoadCache::new(scope),
            sequences: LoadCache::new(scope),
            lists: LoadCache::new(scope),
            layouts: LoadCache::new(scope),
        }
    }

    /// Returns an empty cache, for a table that is probably not needed again.
    pub(super) fn create_temporary(&self) -> Self {
        let empty = Self::new(
            self.object.clone(),
            self.position.clone(),
            self.manifest.clone(),
            &Arc::default(),
            self.decoded_blocks.clone(),
        );
        Self { slots: self.slots.clone(), ..empty }
    }

    pub(super) fn is_open(&self, stream: StreamId) -> bool {
        self.tables.get(&stream).is_some()
    }

    /// Makes no request.
    pub(crate) fn open_table(&self, entry: &StreamEntry) -> Arc<LoadedTable> {
        let id = entry.location.id;
        self.tables.get(&id).unwrap_or_else(|| {
            let (reader, pages) = (entry.open_reader(&self.object, &self.position), Arc::downgrade(&self.pages));
            let StreamEntry { location, schema, freed_units } = entry.clone();
            let decoded_blocks = Arc::downgrade(&self.decoded_blocks);
            let table = Arc::new(LoadedTable { id, reader, location, schema, freed_units, pages, decoded_blocks });
            self.tables.insert(id, table.clone(), size_of::<LoadedTable>() + table.reader.estimate_heap_bytes());
            table
        })
    }

    /// Returns the order and the pattern of every piece that a stream has of `variable`.
    pub(crate) async fn load_patterns(&self, entry: &StreamEntry, variable: u32) -> Result<Vec<(PieceOrder, Pattern)>> {
        let mut patterns = Vec::new();
        for piece in self.find_pieces(&self.open_table(entry), variable, |_| true).await? {
            patterns.push((piece.get_order(), self.load_pattern(&piece, variable).await?));
        }
        Ok(patterns)
    }

    /// Returns each variable of a stream, with the stored size of its pieces in freed units.
    pub(super) async fn measure_freed_bytes(&self, entry: &StreamEntry) -> Result<Vec<(u32, u64)>> {
        let (table, mut sizes) = (self.open_table(entry), Vec::new());
        let locate_unit = |unit: u64| unit.saturating_mul(Stream::UNIT_BYTES.get_value() as u64);
        for &variable in self.list_variables(&table)? {
            let Some(pieces) = self.load_variable(&table, variable).await? else { continue };
            pieces.check_end(&table)?;
            let mut bounds = Vec::new();
            for addresses in pieces.list_address_ranges() {
                let first = entry.freed_units.partition_point(|units| locate_unit(units.end) <= addresses.start);
                let freed = entry.freed_units[first..].iter().map(|units| [units.start, units.end].map(locate_unit));
                let freed = freed.take_while(|[start, _]| *start < addresses.end);
                bounds.extend(freed.flat_map(|ends| ends.map(|address| address.clamp(addresses.start, addresses.end))));
            }
            let stored_bounds = table.locate_addresses(bounds.into_iter()).await?;
            let lengths = stored_bounds.chunks(2).map(|ends| ends[1].saturating_sub(ends[0]));
            sizes.push((variable, lengths.fold(0, u64::saturating_add)));
        }
        Ok(sizes)
    }

    /// Returns the pieces of `variable` whose bounds `is_match` accepts. See [`BoxTree::iter_matching`].
    pub(super) async fn find_pieces(
        &self,
        table: &Arc<LoadedTable>,
        variable: u32,
        is_match: impl Fn(&[(u64, u64)]) -> bool,
    ) -> Result<Vec<LoadedPiece>> {
        let Some(pieces) = self.load_variable(table, variable).await? else { return Ok(Vec::new()) };
        pieces.check_end(table)?;
        let load_tickets = || async {
            let tickets: TicketList = self.load_item(table, self.load_slot(table, TICKET_SLOT).await?.1).await?;
            Ok((tickets.clone(), size_of_val(&*tickets)))
        };
        let tickets = self.tickets.get_or_load(table.id, load_tickets).await?;
        let build_piece = |index: usize| {
            let (elements, offset) = &pieces.sequence.pieces[index];
            let address = pieces.compute_address(*offset);
            let ticket = tickets.get(tickets.partition_point(|&(length, _)| length <= address));
            let ticket = ticket.map_or(table.location.last_ticket, |&(_, ticket)| ticket);
            LoadedPiece { table: table.clone(), elements: elements.clone(), address, ticket }
        };
        Ok(pieces.sequence.tree.iter_matching(is_match).map(build_piece).collect())
    }

    /// Returns the pieces of `variable` in the streams that have the layout of `entry`, if they are all hyperslabs.
    pub(super) async fn load_layout(&self, entry: &StreamEntry, variable: u32) -> Result<Option<SharedLayout>> {
        let Some(digest) = entry.location.get_layout_digest() else { return Ok(None) };
        let load = || async {
            let pieces = self.load_variable(&self.open_table(entry), variable).await?;
            let heap_bytes = pieces.as_ref().map_or(0, |pieces| pieces.sequence.get_memory_bytes());
            Ok((pieces, heap_bytes))
        };
        let pieces = self.layouts.get_or_load((digest, entry.schema, variable), load).await?;
        Ok(pieces.filter(|pieces| !pieces.sequence.has_lists).map(SharedLayout))
    }

    pub(super) async fn load_pattern(&self, piece: &LoadedPiece, variable: u32) -> Result<Pattern> {
        let (list, shape) = match &piece.elements {
            PieceElements::Slab(slab) => return Ok(Pattern::Slab(slab.clone())),
            PieceElements::List(list) => (list, &self.get_definition(variable).shape[..]),
        };
        let key = (list.clone(), shape.into());
        let cached = self.lists.get(&key);
        if let Some(Some(pattern)) = cached {
            return Ok(pattern);
        }
        let pattern: Pattern = self.load_item(&piece.table, list.item).await?;
        if !pattern.is_valid(shape) || pattern.get_element_count() != list.element_count {
            return Err(piece.table.build_error(format_args!("{list:?} does not match its runs or shape {shape:?}")));
        }
        let heap_bytes = cached.as_ref().map_or(0, |_| pattern.get_memory_bytes());
        self.lists.insert(key, cached.map(|_| pattern.clone()), heap_bytes);
        Ok(pattern)
    }

    /// Returns the stored list of `piece` for [`LoadedPiece::visit_pattern`]. It is empty for a hyperslab.
    pub(super) async fn load_stored_list(&self, piece: &LoadedPiece) -> Result<Bytes> {
        let PieceElements::List(list) = &piece.elements else { return Ok(Bytes::new()) };
        self.load_item_bytes(&piece.table, list.item).await
    }

    async fn load_variable(&self, table: &LoadedTable, variable: u32) -> Result<Option<VariablePieces>> {
        let Some(slot) = self.find_slot(table, variable)? else { return Ok(None) };
        let ((first_address, item), definition) = (self.load_slot(table, slot).await?, self.get_definition(variable));
        if item.length == 0 {
            return Ok(None);
        }
        let load = || async {
            let sequence = Sequence::new(self.load_item(table, item).await?, &definition.shape);
            let sequence = sequence
                .ok_or_else(|| table.build_error(format_args!("{item:?} is outside shape {:?}", definition.shape)))?;
            let heap_bytes = sequence.get_memory_bytes();
            Ok((Arc::new(sequence), heap_bytes))
        };
        let sequence = self.sequences.get_or_load((table.id, item.offset, definition.shape[..].into()), load).await?;
        Ok(Some(VariablePieces { sequence, first_address, element_bytes: definition.get_element_bytes() as u64 }))
    }

    fn find_slot(&self, table: &LoadedTable, variable: u32) -> Result<Option<u32>> {
        let variables = self.list_variables(table)?;
        let slots = self.slots.get(&table.schema).unwrap_or_else(|| {
            let slots = Arc::new(HashMap::from_iter(variables.iter().copied().zip(TICKET_SLOT + 1..)));
            self.slots.insert(table.schema, slots.clone(), slots.capacity() * size_of::<(u32, u32)>());
            slots
        });
        Ok(slots.get(&variable).copied())
    }

    async fn load_slot(&self, table: &LoadedTable, slot: u32) -> Result<(u64, TableItem)> {
        let (header, first_block) = self.load_header(table).await?;
        Ok(header.decode_slot(&self.read_bytes(table, first_block, header.locate_slot(slot)).await?))
    }

    async fn load_item<T: DeserializeOwned>(&self, table: &LoadedTable, item: TableItem) -> Result<T> {
        decompress_record(&self.load_item_bytes(table, item).await?)
    }

    async fn load_item_bytes(&self, table: &LoadedTable, item: TableItem) -> Result<Bytes> {
        let (header, first_block) = self.load_header(table).await?;
        self.read_bytes(table, first_block, header.locate_item(item)).await
    }

    /// Also returns the first block.
    async fn load_header(&self, table: &LoadedTable) -> Result<(TableHeader, Bytes)> {
        let block = self.load_block(table, 0).await?;
        let bytes = &block[..block.len().min(TABLE_HEADER_BYTES as usize)];
        Ok((TableHeader::decode(bytes, self.list_variables(table)?.len())?, block))
    }

    async fn read_bytes(&self, table: &LoadedTable, first_block: Bytes, range: Range<u64>) -> Result<Bytes> {
        let (Range { start, end }, block_bytes) = (range, BLOCK_BYTES.get_value());
        if end <= first_block.len() as u64 {
            return Ok(first_block.slice(start as usize..end as usize));
        }
        if start == end || end > table.get_table_bytes() || table.location.get_layout_digest().is_none() {
            return Err(table.build_error(format_args!("it has no bytes {start}..{end}")));
        }
        if BLOCK_BYTES.is_exceeded_by(end - start) {
            return Box::pin(table.reader.read_range(table.locate_table() + start, end - start)).await;
        }
        let head = self.load_block(table, start / block_bytes).await?.slice((start % block_bytes) as usize..);
        let length = (end - start) as usize;
        if length <= head.len() {
            return Ok(head.slice(..length));
        }
        let next = self.load_block(table, start / block_bytes + 1).await?;
        Ok([&head[..], &next[..length - head.len()]].concat().into())
    }

    /// A table of layout version 1 is converted as a whole, and becomes one block.
    async fn load_block(&self, table: &LoadedTable, index: u64) -> Result<Bytes> {
        let load = || async {
            let (table_offset, start) = (table.locate_table(), index * BLOCK_BYTES.get_value());
            let block = if table.location.get_layout_digest().is_some() {
                let length = BLOCK_BYTES.get_value().min(table.get_table_bytes() - start);
                table.reader.read_range(table_offset + start, length).await?
            } else {
                let find_definition =
                    |&index: &u32| Ok(&*get_stored_item(&self.manifest.variables, index, "variable")?.definition);
                let definitions =
                    self.list_variables(table)?.iter().map(find_definition).collect::<Result<Vec<_>>>()?;
                convert_legacy_table(&table.reader.read_tail(table_offset).await?, &definitions)?.into()
            };
            let heap_bytes = block.len();
            Ok((block, heap_bytes))
        };
        self.blocks.get_or_load((table.id, index), load).await
    }

    fn list_variables(&self, table: &LoadedTable) -> Result<&Vec<u32>> {
        get_stored_item(&self.manifest.schemas, table.schema, "schema")
    }

    fn get_definition(&self, variable: u32) -> &VariableDefinition {
        &self.manifest.variables[variable as usize].definition
    }
}

/// The hyperslabs of one variable in all streams of one layout, up to a translation.
pub(super) struct SharedLayout(VariablePieces);

impl SharedLayout {
    /// Returns whether `bounds`, those of some of a stream's pieces, are those of all. They then give the translation.
    pub(super) fn has_size_of(&self, bounds: &Selection) -> bool {
        self.0.sequence.bounds.count == bounds.count
    }

    /// Like [`TableCache::find_pieces`], for the stream whose pieces start at `origin`. Each piece gets the stream's
    /// last ticket, which orders it correctly only within that stream.
    pub(super) fn append_pieces(
        &self,
        table: &Arc<LoadedTable>,
        origin: &[u64],
        is_match: impl Fn(&[(u64, u64)]) -> bool,
        output: &mut Vec<LoadedPiece>,
    ) -> Result<()> {
        self.0.check_end(table)?;
        let (sequence, ticket) = (&*self.0.sequence, table.location.last_ticket);
        let translate = |dimension: usize, index: u64| index - sequence.bounds.start[dimension] + origin[dimension];
        let is_translation_match = |bounds: &[(u64, u64)]| {
            let translate_interval =
                |(dimension, &(start, end))| (translate(dimension, start), translate(dimension, end));
            is_match(&Intervals::from_iter(bounds.iter().enumerate().map(translate_interval)))
        };
        let mut indexes = Vec::from_iter(sequence.tree.iter_matching(is_translation_match));
        indexes.sort_unstable();
        for index in indexes {
            let (PieceElements::Slab(mut slab), offset) = sequence.pieces[index].clone() else {
                unreachable!("a shared layout has no lists")
            };
            slab.start.iter_mut().enumerate().for_each(|(dimension, start)| *start = translate(dimension, *start));
            let address = self.0.compute_address(offset);
            // Joining the slabs of a field divides the steps of a plan by their count. The planner recognizes a repeated
            // piece only by its unchanged pattern.
            if !sequence.has_repetitions
                && let Some(last) = output.last_mut().filter(|last| last.table.id == table.id)
                && let PieceElements::Slab(last_slab) = &mut last.elements
                && last.address + last_slab.get_element_count() * self.0.element_bytes == address
                && let Some(dimension) = find_concatenated_dimension(last_slab, &slab)
            {
                last_slab.count[dimension] += slab.count[dimension];
            } else {
                output.push(LoadedPiece { table: table.clone(), elements: PieceElements::Slab(slab), address, ticket });
            }
        }
        Ok(())
    }
}

/// Returns the dimension in which `second` continues `first`, if their elements in turn are in row-major order.
fn find_concatenated_dimension(first: &Hyperslab, second: &Hyperslab) -> Option<usize> {
    let dimension = first.start.iter().zip(&second.start).position(|(first, second)| first != second)?;
    let is_concatenated = first.count[..dimension].iter().chain(&second.count[..dimension]).all(|&count| count == 1)
        && first.step == second.step
        && first.step[dimension] == 1
        && first.start[dimension] + first.count[dimension] == second.start[dimension]
        && first.start[dimension + 1..] == second.start[dimension + 1..]
        && first.count[dimension + 1..] == second.count[dimension + 1..];
    is_concatenated.then_some(dimension)
}

impl Sequence {
    /// Returns `None` unless there are pieces, and all lie within `shape`.
    fn new(stored: Vec<StoredPiece>, shape: &[u64]) -> Option<Self> {
        if !stored.iter().all(|piece| piece.slab.get_element_count() > 0 && piece.slab.is_inside(shape)) {
            return None;
        }
        let mut bounds = stored.first()?.slab.list_intervals();
        let tree = BoxTree::new(stored.iter().map(|piece| piece.slab.list_intervals()).collect());
        let has_lists = stored.iter().any(|piece| piece.list.is_some());
        let (mut pieces, mut end) = (Vec::with_capacity(stored.len()), SequenceOffset::default());
        for (index, StoredPiece { gap_bytes, slab, list }) in stored.into_iter().enumerate() {
            for (bound, interval) in bounds.iter_mut().zip(tree.get_box(index)) {
                *bound = (bound.0.min(interval.0), bound.1.max(interval.1));
            }
            let element_count = list.as_ref().map_or(slab.get_element_count(), |list| list.element_count);
            end.gap_bytes = end.gap_bytes.checked_add(gap_bytes)?;
            pieces.push((list.map_or(PieceElements::Slab(slab), PieceElements::List), end));
            end.element_count = end.element_count.checked_add(element_count)?;
        }
        let (start, count) = bounds.into_iter().map(|(start, end)| (start, end - start)).unzip();
        let has_repetitions = HashSet::from_iter(pieces.iter().map(|(elements, _)| elements)).len() < pieces.len();
        Some(Self { pieces, end, tree, bounds: Selection { start, count }, has_lists, has_repetitions })
    }

    fn get_memory_bytes(&self) -> usize {
        // The tree, and the coordinates of more than three dimensions, need about as much as the pieces.
        size_of::<Self>() + 2 * size_of_val(&self.pieces[..])
    }
}

impl VariablePieces {
    fn compute_address(&self, offset: SequenceOffset) -> u64 {
        let own_bytes = offset.element_count.saturating_mul(self.element_bytes);
        self.first_address.saturating_add(offset.gap_bytes).saturating_add(own_bytes)
    }

    /// Joins consecutive pieces, because those can share blocks.
    fn list_address_ranges(&self) -> Vec<Range<u64>> {
        let (pieces, mut ranges) = (&self.sequence.pieces, Vec::<Range<u64>>::new());
        for (index, &(_, offset)) in pieces.iter().enumerate() {
            let element_count = pieces.get(index + 1).map_or(self.sequence.end, |next| next.1).element_count;
            let [start, end] = [offset, SequenceOffset { element_count, ..offset }].map(|it| self.compute_address(it));
            match ranges.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ => ranges.push(start..end),
            }
        }
        ranges
    }

    fn check_end(&self, table: &LoadedTable) -> Result<()> {
        let end = self.compute_address(self.sequence.end);
        if end > table.location.table_offset.min(isize::MAX as u64) {
            return Err(table.build_error(format_args!("a piece ends at address {end}")));
        }
        Ok(())
    }
}

impl LoadedTable {
    /// Returns the stored address of the piece table.
    pub(super) fn locate_table(&self) -> u64 {
        self.location.locate_metadata(self.location.table_offset)
    }

    fn get_table_bytes(&self) -> u64 {
        self.location.length.saturating_sub(self.location.table_offset)
    }

    fn build_error(&self, defect: std::fmt::Arguments<'_>) -> Error {
        Error::Malformed(format!("the piece table of {:?}: {defect}", self.location))
    }
}

impl LoadedPiece {
    /// Calls `visit` with parts of the pattern that take little memory.
    pub(super) fn visit_pattern(
        &self,
        stored_list: &[u8],
        shape: &[u64],
        mut visit: impl FnMut(&Pattern),
    ) -> Result<()> {
        match &self.elements {
            PieceElements::Slab(slab) => visit(&Pattern::Slab(slab.clone())),
            PieceElements::List(list) => {
                let bytes = decompress_bytes(stored_list)?;
                if Pattern::visit_stored_parts(&bytes[1..], shape, VISITED_RUN_COUNT_MAX, visit)
                    != Some(list.element_count)
                {
                    return Err(self
                        .table
                        .build_error(format_args!("{list:?} does not match its runs or shape {shape:?}")));
                }
            }
        }
        Ok(())
    }

    /// Returns about how many runs its list has. An irregular one takes a byte or more per two runs.
    pub(super) fn estimate_run_count(&self) -> u64 {
        let PieceElements::List(list) = &self.elements else { return 0 };
        list.element_count.min(list.item.length.saturating_mul(2))
    }

    pub(super) fn get_order(&self) -> PieceOrder {
        (self.ticket, self.table.id, self.address)
    }

    pub(super) fn get_element_count(&self) -> u64 {
        match &self.elements {
            PieceElements::Slab(slab) => slab.get_element_count(),
            PieceElements::List(list) => list.element_count,
        }
    }
}
