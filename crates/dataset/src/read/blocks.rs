//! Reads logical bytes of streams: finds their blocks in the index, fetches those whole and decodes them. Raw bytes are
//! gathered by their holders.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use epochstore_client::{Error, Result, Stream, StreamId, StreamReader};
use epochstore_codec::Decoder;
use epochstore_protocol::{StridedSpan, Threshold, clip_spans, count_span_bytes, define_threshold};
use foldhash::HashMap;

use super::cache::LoadCache;
use super::decoded_blocks::{DecodedBlock, DecodedBlockCache};
use super::table::LoadedTable;
use crate::format::{BlockIndex, IndexPage};
use crate::geometry::{BlockGrid, PartQueue, SHORT_ROW_BYTES, copy_row};

/// Blocks can be far larger than the selected bytes, so a fetch reads them in rounds of about this size.
const ROUND_BYTES_MAX: Threshold<u64> = define_threshold!(8 << 20, 64..=2048);
/// A read uses the cache of decoded blocks if its blocks have at least this many times its selected bytes.
const CACHED_AMPLIFICATION_MIN: u64 = 2;
/// The decoder lets the runtime's other tasks run whenever it has produced this many bytes.
const YIELD_INTERVAL_BYTES: usize = 512 << 10;
/// Small results share allocations of this size. The allocator extends its heap for each, with a system call.
const OUTPUT_BUFFER_BYTES: usize = 96 << 10;

thread_local! {
    /// With the buffer of one group's decoded blocks.
    static DECODER: RefCell<(Decoder, Vec<u8>)> = RefCell::default();
}

/// By stream and index.
pub(super) type PageCache = LoadCache<(StreamId, u64), Arc<IndexPage>>;
type PageSet = HashMap<(StreamId, u64), Arc<IndexPage>>;

/// Ascending, disjoint spans of a stream's pieces.
pub(super) type LogicalRead<'a> = (&'a LoadedTable, &'a [StridedSpan]);

/// Some stored bytes of one stream, and the parts of the results that they yield.
struct StoredRead<'a> {
    table: &'a LoadedTable,
    /// Empty if all its blocks are cached.
    spans: Vec<StridedSpan>,
    output: StoredOutput<'a>,
}

/// The index of a read, and that of a part of its result.
type PartIndex = (usize, usize);

/// The bytes of one read, by part.
type ResultParts = Vec<Vec<Bytes>>;

enum StoredOutput<'a> {
    Raw(PartIndex),
    Encoded(GroupRead<'a>),
}

/// All that a fetch needs of one group, whose blocks are then decoded only once.
struct GroupRead<'a> {
    grid: &'a BlockGrid,
    address: u64,
    stored_address: u64,
    block_offsets: &'a [u32],
    /// Whether each block must be fetched.
    is_needed: Vec<bool>,
    /// Each with its index.
    cached_blocks: Vec<(usize, Arc<DecodedBlock>)>,
    /// It receives the fetched blocks.
    cache: Option<Arc<DecodedBlockCache>>,
    /// The spans can exceed the group. They are not copied, because those of narrow pieces are as large as their blocks.
    parts: Vec<(PartIndex, &'a [StridedSpan])>,
    selected_bytes: u64,
}

/// Allocates the decoded parts of one fetch.
struct OutputBuffer {
    unused: BytesMut,
    /// The size of the parts that have not been allocated yet.
    remaining_bytes: usize,
}

/// Like [`StreamReader::gather_spans`], for logical addresses.
pub(super) async fn gather_logical_spans(reads: &[LogicalRead<'_>]) -> Result<Vec<Vec<Bytes>>> {
    if reads.iter().any(|(table, _)| table.location.get_block_index().is_some()) {
        return Box::pin(gather_indexed_spans(reads)).await;
    }
    StreamReader::gather_spans(&Vec::from_iter(reads.iter().map(|&(table, spans)| (&table.reader, spans)))).await
}

async fn gather_indexed_spans(reads: &[LogicalRead<'_>]) -> Result<Vec<Vec<Bytes>>> {
    let units = Vec::from_iter(reads.iter().map(|&(table, spans)| split_at_units(table, spans)));
    let needed = reads.iter().zip(&units).flat_map(|(&(table, _), units)| {
        units.iter().filter(|(address, _)| !table.is_freed(*address)).map(move |(address, _)| (table, *address))
    });
    let pages = load_pages(needed.collect()).await?;
    let (stored_reads, mut results) = plan_stored_reads(reads, units, &pages)?;
    let count_decoded_bytes = |read: &StoredRead<'_>| match &read.output {
        StoredOutput::Raw(_) => 0,
        StoredOutput::Encoded(group) => group.selected_bytes as usize,
    };
    let mut output = OutputBuffer::new(stored_reads.iter().map(count_decoded_bytes).sum());
    let (mut stored_reads, mut unyielded_bytes) = (&stored_reads[..], 0);
    while !stored_reads.is_empty() {
        let mut round_bytes = 0;
        let is_in_round = |read: &&StoredRead<'_>| {
            let has_room = !ROUND_BYTES_MAX.is_reached_by(round_bytes);
            round_bytes += count_span_bytes(&read.spans);
            has_room
        };
        let round;
        (round, stored_reads) = stored_reads.split_at(stored_reads.iter().take_while(is_in_round).count());
        let mut input = fetch_round(round).await?;
        for read in round {
            match &read.output {
                &StoredOutput::Raw((index, part)) => {
                    results[index][part] = input.take_parts(count_span_bytes(&read.spans) as usize).into_vec();
                }
                StoredOutput::Encoded(group) => {
                    unyielded_bytes += group.decode_parts(read.table.id, &mut input, &mut output, &mut results)?
                }
            }
            if unyielded_bytes >= YIELD_INTERVAL_BYTES {
                unyielded_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }
    Ok(results.into_iter().map(|parts| parts.into_iter().flatten().collect()).collect())
}

/// Returns the address of each logical unit that has some of `spans`, with those whose bounds overlap it.
fn split_at_units<'a>(table: &LoadedTable, spans: &'a [StridedSpan]) -> Vec<(u64, &'a [StridedSpan])> {
    let (Some(first), Some(last), Some(_)) = (spans.first(), spans.last(), table.location.get_block_index()) else {
        return Vec::new();
    };
    let unit_bytes = Stream::UNIT_BYTES.get_value() as u64;
    let addresses = (first.start / unit_bytes..last.get_end().div_ceil(unit_bytes)).map(|index| index * unit_bytes);
    addresses.filter_map(|address| Some((address, select_spans(spans, address..address + unit_bytes)?))).collect()
}

/// Returns the `spans` whose bounds overlap `range`, unless none has a byte in it.
fn select_spans(spans: &[StridedSpan], range: Range<u64>) -> Option<&[StridedSpan]> {
    let spans = &spans[spans.partition_point(|span| span.get_end() <= range.start)..];
    let spans = &spans[..spans.partition_point(|span| span.start < range.end)];
    // Only a single span can have the whole range between two of its runs.
    (spans.len() > 1 || !clip_spans(spans, range).is_empty()).then_some(spans)
}

/// Returns the index pages that describe `addresses`, which are in streams with an index.
async fn load_pages(addresses: Vec<(&LoadedTable, u64)>) -> Result<PageSet> {
    let (mut pages, mut missing) = (PageSet::default(), HashMap::default());
    for (table, address) in addresses {
        let index = table.get_block_index();
        let key = (table.id, index.find_page(address));
        if pages.contains_key(&key) || missing.contains_key(&key) {
            continue;
        }
        match (index, table.pages.upgrade().and_then(|cache| cache.get(&key))) {
            (_, Some(page)) => drop(pages.insert(key, page)),
            (BlockIndex::Inline(bytes), None) => drop(pages.insert(key, table.decode_page(key.1, bytes)?)),
            (BlockIndex::Stored { .. }, None) => drop(missing.insert(key, table)),
        }
    }
    let mut missing = Vec::from_iter(missing);
    missing.sort_unstable_by_key(|(key, _)| *key);
    let mut ranges = Vec::with_capacity(missing.len());
    for &((_, page), table) in &missing {
        let (offset, length) = table.get_block_index().locate_page(page)?;
        ranges.push((&table.reader, table.location.locate_block_index().saturating_add(offset), length));
    }
    StreamReader::look_up_ranges(ranges.clone()).await?;
    for ((key, table), bytes) in missing.into_iter().zip(StreamReader::read_ranges(&ranges).await?) {
        pages.insert(key, table.decode_page(key.1, &bytes)?);
    }
    Ok(pages)
}

/// Returns the stored reads in the order of their addresses, and the parts of each result. Only freed parts have bytes.
fn plan_stored_reads<'a>(
    reads: &[LogicalRead<'a>],
    units: Vec<Vec<(u64, &'a [StridedSpan])>>,
    pages: &'a PageSet,
) -> Result<(Vec<StoredRead<'a>>, Vec<ResultParts>)> {
    let (mut stored_reads, mut results, mut groups) = (Vec::new(), Vec::new(), HashMap::default());
    for (read_index, (&(table, spans), units)) in reads.iter().zip(units).enumerate() {
        let mut parts = Vec::new();
        if table.location.get_block_index().is_none() && !spans.is_empty() {
            stored_reads.push(StoredRead { table, spans: spans.to_vec(), output: StoredOutput::Raw((read_index, 0)) });
            parts.push(Vec::new());
        }
        for (unit_address, spans) in units {
            let unit = unit_address..unit_address + Stream::UNIT_BYTES.get_value() as u64;
            if table.is_freed(unit_address) {
                parts.push(vec![vec![0; count_span_bytes(&clip_spans(spans, unit)) as usize].into()]);
                continue;
            }
            let page = &pages[&(table.id, table.get_block_index().find_page(unit_address))];
            for group in
                page.find_groups(unit.start.max(spans[0].start)..unit.end.min(spans[spans.len() - 1].get_end()))
            {
                let (group, part_index) = (page.get_group(group), (read_index, parts.len()));
                // A raw group can continue in other units.
                let addresses = group.addresses.start.max(unit.start)..group.addresses.end.min(unit.end);
                let Some(spans) = select_spans(spans, addresses.clone()) else { continue };
                parts.push(Vec::new());
                if let Some((grid, block_offsets)) = &group.blocks {
                    if addresses != group.addresses {
                        return Err(Error::Malformed(format!(
                            "the blocks of addresses {:?} cross a unit",
                            group.addresses
                        )));
                    }
                    let create_read =
                        || (table, GroupRead::new(grid, addresses.start, group.stored_address, block_offsets));
                    groups.entry((table.id, addresses.start)).or_insert_with(create_read).1.add_part(part_index, spans);
                } else {
                    let mut spans = clip_spans(spans, addresses.clone());
                    let stored_address = group.stored_address + (addresses.start - group.addresses.start);
                    spans.iter_mut().for_each(|span| span.start += stored_address);
                    stored_reads.push(StoredRead { table, spans, output: StoredOutput::Raw(part_index) });
                }
            }
        }
        results.push(parts);
    }
    stored_reads.extend(groups.into_values().map(|(table, mut group)| {
        group.find_cached_blocks(table);
        StoredRead { table, spans: group.list_stored_spans(), output: StoredOutput::Encoded(group) }
    }));
    stored_reads.sort_by_key(|read| (read.table.id, read.spans.first().map(|span| span.start)));
    Ok((stored_reads, results))
}

/// Returns the concatenated bytes of `reads`. Those that follow each other in a stream share their requests.
async fn fetch_round(reads: &[StoredRead<'_>]) -> Result<PartQueue> {
    let (mut gathers, mut ranges) = (Vec::<(&LoadedTable, Vec<StridedSpan>)>::new(), Vec::new());
    for StoredRead { table, spans, .. } in reads.iter().filter(|read| !read.spans.is_empty()) {
        ranges.push((&table.reader, spans[0].start, spans[spans.len() - 1].get_end() - spans[0].start));
        match gathers.last_mut() {
            Some((last, earlier)) if last.id == table.id && earlier[earlier.len() - 1].get_end() <= spans[0].start => {
                spans.iter().for_each(|span| span.append_to(earlier));
            }
            _ => gathers.push((table, spans.clone())),
        }
    }
    StreamReader::look_up_ranges(ranges).await?;
    let gathers = Vec::from_iter(gathers.iter().map(|(table, spans)| (&table.reader, &spans[..])));
    Ok(PartQueue::new(StreamReader::gather_spans(&gathers).await?.into_iter().flatten().collect()))
}

impl<'a> GroupRead<'a> {
    fn new(grid: &'a BlockGrid, address: u64, stored_address: u64, block_offsets: &'a [u32]) -> Self {
        let is_needed = vec![false; grid.get_block_count()];
        let (cached_blocks, cache, parts, selected_bytes) = Default::default();
        Self { grid, address, stored_address, block_offsets, is_needed, cached_blocks, cache, parts, selected_bytes }
    }

    /// Returns the parts of `spans` in this group, relative to it.
    fn clip_spans(&self, spans: &[StridedSpan]) -> Vec<StridedSpan> {
        clip_spans(spans, self.address..self.address + self.grid.get_byte_count() as u64)
    }

    fn add_part(&mut self, index: PartIndex, spans: &'a [StridedSpan]) {
        self.parts.push((index, spans));
        let spans = self.clip_spans(spans);
        let byte_count = count_span_bytes(&spans);
        self.selected_bytes += byte_count;
        if byte_count == self.grid.get_byte_count() as u64 {
            self.is_needed.fill(true);
        } else {
            let is_needed = &mut self.is_needed[..];
            self.grid.visit_spans(&spans, |block, _, _| is_needed[block] = true);
        }
    }

    /// Decides whether this read uses the cache, and if so takes the needed blocks that it has.
    fn find_cached_blocks(&mut self, table: &LoadedTable) {
        let needed_count = self.is_needed.iter().filter(|&&is_needed| is_needed).count();
        let decoded_bytes = needed_count * (self.grid.get_byte_count() / self.is_needed.len());
        if (decoded_bytes as u64) < CACHED_AMPLIFICATION_MIN * self.selected_bytes {
            return;
        }
        self.cache =
            table.decoded_blocks.upgrade().filter(|cache| cache.record_group_read((table.id, self.stored_address)));
        let Some(cache) = &self.cache else { return };
        for index in 0..self.is_needed.len() {
            if self.is_needed[index]
                && let Some(block) = cache.get_block((table.id, self.locate_block(index).start))
            {
                self.is_needed[index] = false;
                self.cached_blocks.push((index, block));
            }
        }
    }

    fn locate_block(&self, index: usize) -> Range<u64> {
        let [start, end] = [index, index + 1].map(|index| self.stored_address + u64::from(self.block_offsets[index]));
        start..end
    }

    fn list_stored_spans(&self) -> Vec<StridedSpan> {
        let mut spans = Vec::new();
        for index in (0..self.is_needed.len()).filter(|&index| self.is_needed[index]) {
            let Range { start, end } = self.locate_block(index);
            StridedSpan::new_contiguous(start, end - start).append_to(&mut spans);
        }
        spans
    }

    /// Takes the needed blocks from `input`, and sets this group's parts of `results`. Returns the decoded size.
    fn decode_parts(
        &self,
        stream: StreamId,
        input: &mut PartQueue,
        output: &mut OutputBuffer,
        results: &mut [ResultParts],
    ) -> Result<usize> {
        DECODER.with_borrow_mut(|(decoder, decoded)| {
            let (mut block_ranges, mut end) = (vec![0..0; self.is_needed.len()], 0);
            for (index, block) in self.grid.iter_blocks().enumerate().filter(|&(index, _)| self.is_needed[index]) {
                block_ranges[index] = end..end + block.get_byte_count();
                end = block_ranges[index].end;
                decoded.resize(decoded.len().max(end), 0);
                let stored = self.locate_block(index);
                let bytes = input.take_contiguous((stored.end - stored.start) as usize);
                let output = &mut decoded[block_ranges[index].clone()];
                decoder.decode_block(&bytes, output).map_err(|error| {
                    Error::Corrupt(format!(
                        "the block at stored bytes {stored:?} of stream {:016x}: {error}",
                        stream.name
                    ))
                })?;
                if let Some(cache) = &self.cache {
                    cache.insert_block((stream, stored.start), output);
                }
            }
            let mut blocks = Vec::from_iter(block_ranges.into_iter().map(|range| &decoded[range]));
            self.cached_blocks.iter().for_each(|(index, block)| blocks[*index] = &block.bytes);
            for &((index, part), spans) in &self.parts {
                let spans = self.clip_spans(spans);
                results[index][part] = vec![output.write_part(count_span_bytes(&spans) as usize, |buffer| {
                    let mut position = 0;
                    self.grid.visit_spans(&spans, |block, offset, length| {
                        copy_row(&blocks[block][offset..], &mut buffer[position..], length);
                        position += length;
                    });
                })];
            }
            Ok(end)
        })
    }
}

impl OutputBuffer {
    fn new(byte_count: usize) -> Self {
        Self { unused: BytesMut::new(), remaining_bytes: byte_count }
    }

    /// Returns the first `byte_count` bytes of the buffer that `write` has received, which is longer.
    fn write_part(&mut self, byte_count: usize, write: impl FnOnce(&mut [u8])) -> Bytes {
        if self.unused.len() < byte_count + SHORT_ROW_BYTES {
            // A multiple of the part's size leaves no rest if the parts are equal.
            let shared_bytes = (OUTPUT_BUFFER_BYTES / byte_count).max(1) * byte_count;
            self.unused = BytesMut::zeroed(shared_bytes.min(self.remaining_bytes) + SHORT_ROW_BYTES);
        }
        self.remaining_bytes -= byte_count;
        write(&mut self.unused);
        self.unused.split_to(byte_count).freeze()
    }
}

impl LoadedTable {
    /// Returns the stored address of each of the logical `units`, none of which follows the last.
    pub(crate) async fn locate_units(&self, units: &[u64]) -> Result<Vec<u64>> {
        self.locate_addresses(units.iter().map(|unit| unit.saturating_mul(Stream::UNIT_BYTES.get_value() as u64))).await
    }

    /// Returns the stored address of each of `addresses`, none of which is inside an encoded group.
    pub(super) async fn locate_addresses(&self, addresses: impl Iterator<Item = u64> + Clone) -> Result<Vec<u64>> {
        let Some(index) = self.location.get_block_index() else { return Ok(addresses.collect()) };
        let pages = load_pages(addresses.clone().map(|address| (self, address)).collect()).await?;
        addresses.map(|address| pages[&(self.id, index.find_page(address))].locate_unit(address)).collect()
    }

    /// Returns the stored range to look up before a read of `length` logical bytes from `address`.
    pub(super) fn get_first_read(&self, address: u64, length: u64) -> (&StreamReader, u64, u64) {
        match self.location.get_block_index() {
            None => (&self.reader, address, length),
            Some(BlockIndex::Inline(_)) => (&self.reader, 0, 0),
            Some(BlockIndex::Stored { .. }) => (&self.reader, self.location.locate_block_index(), 1),
        }
    }

    fn get_block_index(&self) -> &BlockIndex {
        self.location.get_block_index().expect("the caller has selected a stream with an index")
    }

    fn is_freed(&self, address: u64) -> bool {
        let unit = address / Stream::UNIT_BYTES.get_value() as u64;
        let later = self.freed_units.get(self.freed_units.partition_point(|units| units.end <= unit));
        later.is_some_and(|units| units.contains(&unit))
    }

    fn decode_page(&self, index: u64, bytes: &[u8]) -> Result<Arc<IndexPage>> {
        let (root, unit_bytes) = (self.get_block_index(), Stream::UNIT_BYTES.get_value() as u64);
        let addresses = root.get_page_addresses(index, self.location.length);
        if !addresses.start.is_multiple_of(unit_bytes)
            || !(addresses.end.is_multiple_of(unit_bytes) || addresses.end == self.location.length)
            || self.location.table_offset > self.location.length
        {
            return Err(Error::Malformed(format!("index page {index} of {:?} divides a unit", self.location)));
        }
        let page = Arc::new(IndexPage::decode(bytes, addresses, self.location.locate_block_index())?);
        if let Some(cache) = self.pages.upgrade() {
            cache.insert((self.id, index), page.clone(), page.get_memory_bytes());
        }
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use epochstore_codec::{BlockLayout, Effort, ElementType, Encoder};

    use super::*;

    #[test]
    fn a_damaged_block_yields_an_error_or_its_exact_bytes() {
        let array = Vec::from_iter((0..600u32).flat_map(|index| (index * index).to_le_bytes()));
        let grid = BlockGrid::divide_array([1, 20, 30], 4, 1200);
        let (mut encoder, mut stored, mut offsets) = (Encoder::new(), Vec::new(), vec![0]);
        for block in grid.iter_blocks() {
            let layout = BlockLayout { element_type: ElementType::Integer32, row_length: 15, row_count: 20 };
            let mut buffer = Vec::new();
            stored.extend(encoder.encode_block(grid.gather_block(block, &array, &mut buffer), layout, Effort::Fast));
            offsets.push(stored.len() as u32);
        }
        let mut group = GroupRead::new(&grid, 0, 0, &offsets);
        let spans = [StridedSpan::new_contiguous(0, array.len() as u64)];
        group.add_part((0, 0), &spans);
        let stream: StreamId = epochstore_protocol::decode(&[1, 0, 0]).unwrap();
        let decode = |stored: Vec<u8>| {
            let mut results = [vec![Vec::new()]];
            group
                .decode_parts(
                    stream,
                    &mut PartQueue::new(vec![stored.into()]),
                    &mut OutputBuffer::new(array.len()),
                    &mut results,
                )
                .map(|_| results[0][0].concat())
        };
        assert_eq!(decode(stored.clone()), Ok(array.clone()));
        let mut error_count = 0;
        for index in 0..stored.len() {
            let mut damaged = stored.clone();
            damaged[index] ^= 1 << (index % 8);
            match decode(damaged) {
                Err(Error::Corrupt(_)) => error_count += 1,
                result => assert_eq!(result, Ok(array.clone()), "index={index}"),
            }
        }
        assert!(error_count > stored.len() / 2, "error_count={error_count}");
    }
}
