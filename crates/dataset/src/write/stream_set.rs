//! The summaries of all streams of an attempt, and the directories that are built from them.
//!
//! A commit builds directories within a fixed budget, cheapest first. The others are deferred, and only their sums are
//! computed, from one fingerprint per stream. Only after a new gap or overlap are each variable's sums read.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Error, Object, ReadPosition, Result, StreamReader};
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::HashMap;
use futures::future::{BoxFuture, Shared};
use futures::{StreamExt, TryStreamExt, stream};

use super::directory::{BuiltDirectory, RegionList, build_directory};
use super::grouping::Grouping;
use super::pages::PageStreams;
use crate::format::{
    Directory, ElementSum, FIRST_FOOTPRINT, FlushRecord, Manifest, Spill, StoredRegion, StreamEntry, Summary, Tiling,
    decompress_record, get_stored_item,
};
use crate::geometry::Fingerprint;

/// A commit reads spills of up to this size, and builds directories from footprints of up to this size.
const COMMIT_BYTES_MAX: Threshold<u64> = define_threshold!(32 << 20, 100..=3000);
/// A spill is charged at least the budget divided by this.
const COMMIT_SPILL_COUNT_MAX: u64 = 4096;
/// Directories with more footprint bytes than this in all are built on several threads.
const SERIAL_BYTES_MAX: u64 = 256 << 10;
const THREAD_COUNT_MAX: usize = 16;
const CONCURRENT_READ_COUNT: usize = 512;

pub(super) struct StreamSet {
    object: Object,
    position: ReadPosition,
    /// Only its variables and schemas are used.
    manifest: Arc<Manifest>,
    /// The stream table, and the record of each of its streams.
    entries: Arc<[StreamEntry]>,
    records: Vec<Arc<FlushRecord>>,
    /// The complete summaries that have been read. They replace those of the records.
    spills: Vec<Option<Box<(Summary, StreamReader)>>>,
    pub(super) grouping: Grouping,
}

/// Loads the manifest of the run's latest checkpoint, if it is polled.
pub(crate) type EarlierManifest<'a> = Shared<BoxFuture<'a, Option<Arc<Manifest>>>>;

/// The spilled variables of a stream, each with its index in the schema.
type SpilledSums = Vec<(u32, ElementSum)>;

impl StreamSet {
    pub(super) fn new(
        (object, position): (Object, ReadPosition),
        manifest: Arc<Manifest>,
        entries: Arc<[StreamEntry]>,
        records: Vec<Arc<FlushRecord>>,
    ) -> Result<Self> {
        let assignments =
            entries.iter().zip(&records).map(|(entry, record)| (entry.schema, &record.summary.assignment));
        let (grouping, spills) = (Grouping::new(&manifest, assignments)?, records.iter().map(|_| None).collect());
        Ok(Self { object, position, manifest, entries, records, spills, grouping })
    }

    /// Returns the directories of a commit, each with its variables.
    pub(super) async fn merge_directories(
        mut self,
        pages: &mut PageStreams,
        earlier: EarlierManifest<'_>,
    ) -> Result<Vec<(Vec<u32>, Directory)>> {
        let (record_grouping, loaded_sums) = self.load_spills(self.choose_spills()).await?;
        let (mut candidates, mut deferred) = (Vec::new(), Vec::new());
        for class in &self.grouping.classes {
            if self.grouping.iter_spilling_profiles(class[0]).next().is_some() {
                deferred.extend(class.iter().map(|&variable| vec![variable]));
            } else {
                candidates.push((self.count_footprint_bytes(class[0])?, class.clone()));
            }
        }
        candidates.sort_by_key(|(byte_count, class)| byte_count / class.len() as u64);
        let (mut classes, mut total_bytes) = (Vec::new(), 0);
        for (byte_count, class) in candidates {
            if COMMIT_BYTES_MAX.is_exceeded_by(total_bytes + byte_count) {
                deferred.push(class);
            } else {
                total_bytes += byte_count;
                classes.push(class);
            }
        }
        let (set, mut directories) = (Arc::new(self), Vec::new());
        for (class, built) in classes.iter().zip(set.build_directories(&classes).await?) {
            let BuiltDirectory { tiling, fingerprint, region_count, leaves } = built;
            let pages = Some(pages.add_directory(leaves, classes.len())?);
            directories
                .push((class.clone(), Directory { tiling, fingerprint: Some(fingerprint), region_count, pages }));
        }
        if !deferred.is_empty() {
            let sums =
                set.add_record_sums(record_grouping.as_ref().unwrap_or(&set.grouping), loaded_sums, &deferred)?;
            let tilings = set.classify_variables(sums, &deferred, earlier).await?;
            for class in deferred {
                let (fingerprint, tiling) = tilings[class[0] as usize];
                directories
                    .push((class, Directory { tiling, fingerprint: Some(fingerprint), region_count: 0, pages: None }));
            }
        }
        Ok(directories)
    }

    /// Returns the indexes of the streams whose spills have not been read.
    pub(super) fn list_unread_spills(&self) -> Vec<usize> {
        (0..self.records.len())
            .filter(|&stream| self.records[stream].spill.is_some() && self.spills[stream].is_none())
            .collect()
    }

    /// Reads the summaries of `streams`, and groups the variables again. Returns the earlier grouping if it was replaced,
    /// and the sum of each variable over the spills that were read.
    pub(super) async fn load_spills(&mut self, streams: Vec<usize>) -> Result<(Option<Grouping>, Vec<ElementSum>)> {
        let (mut sums, mut spills) = (vec![ElementSum::default(); self.manifest.variables.len()], Vec::new());
        if streams.is_empty() {
            return Ok((None, sums));
        }
        let mut loads =
            stream::iter(streams).map(|stream| self.load_spill(stream)).buffer_unordered(CONCURRENT_READ_COUNT);
        while let Some((stream, spilled_sums, loaded)) = loads.try_next().await? {
            self.add_sums(&mut sums, stream, spilled_sums)?;
            spills.push((stream, loaded));
        }
        drop(loads);
        spills.into_iter().for_each(|(stream, loaded)| self.spills[stream] = Some(loaded));
        let assignments =
            self.entries.iter().enumerate().map(|(stream, entry)| (entry.schema, &self.get_summary(stream).assignment));
        let grouping = Grouping::new(&self.manifest, assignments)?;
        Ok((Some(std::mem::replace(&mut self.grouping, grouping)), sums))
    }

    /// Returns the size of the footprints of `variable`, of which none is in an unread spill.
    pub(super) fn count_footprint_bytes(&self, variable: u32) -> Result<u64> {
        let mut byte_count = 0;
        for (profile, footprint) in self.grouping.iter_footprints(variable) {
            for &stream in &self.grouping.profiles[profile].streams {
                byte_count += self.get_summary(stream as usize).locate_footprint(footprint)?.len() as u64;
            }
        }
        Ok(byte_count)
    }

    /// Builds the directory of each of `classes`, of which none is in an unread spill.
    pub(super) async fn build_directories(self: &Arc<Self>, classes: &[Vec<u32>]) -> Result<Vec<BuiltDirectory>> {
        let lists = self.collect_regions(classes).await?;
        if lists.iter().map(RegionList::get_byte_count).sum::<u64>() <= SERIAL_BYTES_MAX {
            return classes.iter().zip(lists).map(|(class, list)| self.build_class_directory(class, &list)).collect();
        }
        let mut builds = Vec::new();
        for (class, list) in classes.iter().cloned().zip(lists) {
            let set = self.clone();
            let build = move || set.build_class_directory(&class, &list);
            // A task starts the thread, which thereby inherits the runtime's signal mask instead of the caller's.
            builds.push(async move {
                let result = tokio::spawn(async move { tokio::task::spawn_blocking(build).await }).await.flatten();
                result.map_err(|error| Error::Io(format!("building a directory failed: {error}")))?
            });
        }
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(THREAD_COUNT_MAX);
        stream::iter(builds).buffered(thread_count).try_collect().await
    }

    /// Returns the spills that a commit reads: those that complete the variables with the fewest spilled bytes.
    fn choose_spills(&self) -> Vec<usize> {
        let count_stream_bytes = |&stream: &u32| {
            let record = &self.records[stream as usize];
            let byte_count =
                record.spill.as_ref().map_or(0, |spill| record.stream.table_offset.saturating_sub(spill.sums.start));
            byte_count.clamp(COMMIT_BYTES_MAX.get_value() / COMMIT_SPILL_COUNT_MAX, u32::MAX.into())
        };
        let profiles = &self.grouping.profiles;
        let mut unread_bytes = Vec::from_iter(
            profiles.iter().map(|profile| Some(profile.streams.iter().map(count_stream_bytes).sum::<u64>())),
        );
        let count_bytes = |variable: u32, unread_bytes: &[Option<u64>]| {
            self.grouping.iter_spilling_profiles(variable).filter_map(|profile| unread_bytes[profile]).sum::<u64>()
        };
        let mut variables = Vec::from_iter(self.grouping.classes.iter().map(|class| class[0]));
        variables.sort_by_cached_key(|&variable| count_bytes(variable, &unread_bytes));
        let (mut streams, mut total_bytes) = (Vec::new(), 0);
        for variable in variables {
            let byte_count = count_bytes(variable, &unread_bytes);
            if !COMMIT_BYTES_MAX.is_exceeded_by(total_bytes + byte_count) {
                total_bytes += byte_count;
                let unread = self
                    .grouping
                    .iter_spilling_profiles(variable)
                    .filter(|&profile| unread_bytes[profile].take().is_some());
                streams.extend(unread.flat_map(|profile| &profiles[profile].streams).map(|&stream| stream as usize));
            }
        }
        streams
    }

    /// Adds the footprints of the flush records to `sums`, for the first variable of each of `classes`.
    fn add_record_sums(
        &self,
        record_grouping: &Grouping,
        mut sums: Vec<ElementSum>,
        classes: &[Vec<u32>],
    ) -> Result<Vec<ElementSum>> {
        let mut is_summed = vec![false; sums.len()];
        classes.iter().for_each(|class| is_summed[class[0] as usize] = true);
        for profile in &record_grouping.profiles {
            let assigned =
                profile.assignment.iter().copied().zip(self.manifest.schemas[profile.schema as usize].iter().copied());
            let mut assigned = Vec::from_iter(
                assigned.filter(|&(footprint, variable)| footprint >= FIRST_FOOTPRINT && is_summed[variable as usize]),
            );
            assigned.sort_unstable();
            for equal in assigned.chunk_by(|left, right| left.0 == right.0) {
                let sum = self.sum_record_footprints(&profile.streams, equal[0].0, self.get_shape(equal[0].1))?;
                equal.iter().for_each(|&(_, variable)| sums[variable as usize] = sums[variable as usize] + sum);
            }
        }
        Ok(sums)
    }

    /// Returns each variable's fingerprint and tiling, which are valid for the first of each of `classes`. `sums` lack
    /// only the unread spills.
    async fn classify_variables(
        &self,
        mut sums: Vec<ElementSum>,
        classes: &[Vec<u32>],
        earlier: EarlierManifest<'_>,
    ) -> Result<Vec<(Fingerprint, Tiling)>> {
        let classify_sums = |sums: &[ElementSum]| {
            Vec::from_iter(
                (0..).zip(sums).map(|(variable, sum)| (sum.fingerprint, sum.classify_tiling(self.get_shape(variable)))),
            )
        };
        let spilled = Vec::from_iter(
            classes
                .iter()
                .map(|class| class[0])
                .filter(|&variable| self.grouping.iter_spilling_profiles(variable).next().is_some()),
        );
        let unread = self.list_unread_spills();
        let unread_fingerprint: Fingerprint =
            unread.iter().flat_map(|&stream| &self.records[stream].spill).map(|spill| spill.fingerprint).sum();
        // If the weighted sum of the spilled variables' fingerprints is as assumed, so is each of them.
        let is_confirmed = |tilings: &[(Fingerprint, Tiling)]| {
            let compute_missing = |variable: usize| {
                (tilings[variable].0 - sums[variable].fingerprint)
                    * Fingerprint::compute_weight(&self.manifest.variables[variable].name)
            };
            unread_fingerprint == spilled.iter().map(|&variable| compute_missing(variable as usize)).sum()
        };
        let mut tilings = classify_sums(&sums);
        for &variable in &spilled {
            tilings[variable as usize] = (Fingerprint::compute_whole(self.get_shape(variable)), Tiling::Disjoint);
        }
        // Land masks and halos stay the same from one checkpoint to the next.
        if !is_confirmed(&tilings)
            && let Some(earlier) = earlier.await
        {
            let variables = earlier.variables.iter();
            let directories = HashMap::from_iter(
                variables.map(|variable| ((&variable.name, &variable.definition.shape[..]), variable.directory)),
            );
            for &variable in &spilled {
                let key = (&self.manifest.variables[variable as usize].name, self.get_shape(variable));
                let directory = directories.get(&key).and_then(|&index| earlier.directories.get(index as usize));
                if let Some(&Directory { fingerprint: Some(fingerprint), tiling, .. }) = directory {
                    tilings[variable as usize] = (fingerprint, tiling);
                }
            }
        }
        if is_confirmed(&tilings) {
            return Ok(tilings);
        }
        let mut loads =
            stream::iter(unread).map(|stream| self.load_sums(stream)).buffer_unordered(CONCURRENT_READ_COUNT);
        while let Some((stream, spilled_sums)) = loads.try_next().await? {
            self.add_sums(&mut sums, stream, spilled_sums)?;
        }
        Ok(classify_sums(&sums))
    }

    fn sum_record_footprints(&self, streams: &[u32], footprint: u32, shape: &[u64]) -> Result<ElementSum> {
        let mut sum = ElementSum::default();
        for record in streams.iter().map(|&stream| &self.records[stream as usize]) {
            let mut bytes = slice_footprints(&record.footprints, record.summary.locate_footprint(footprint)?)?;
            while !bytes.is_empty() {
                sum = sum + StoredRegion::decode_next(&mut bytes, shape)?.sum_elements();
            }
        }
        Ok(sum)
    }

    fn add_sums(&self, sums: &mut [ElementSum], stream: usize, spilled_sums: SpilledSums) -> Result<()> {
        let variables = &self.manifest.schemas[self.entries[stream].schema as usize];
        for (index, sum) in spilled_sums {
            let total = &mut sums[*get_stored_item(variables, index, "variable")? as usize];
            *total = *total + sum;
        }
        Ok(())
    }

    async fn load_sums(&self, stream: usize) -> Result<(usize, SpilledSums)> {
        let Range { start, end } = self.get_spill(stream)?.sums;
        Ok((stream, decompress_record(&self.open_reader(stream).read_range(start, end.saturating_sub(start)).await?)?))
    }

    async fn load_spill(&self, stream: usize) -> Result<(usize, SpilledSums, Box<(Summary, StreamReader)>)> {
        let (Spill { sums, footprint_offset, .. }, reader) = (self.get_spill(stream)?, self.open_reader(stream));
        let bytes = reader.read_range(sums.start, footprint_offset.saturating_sub(sums.start)).await?;
        let (sums, summary) = bytes.split_at(bytes.len().min(sums.end.saturating_sub(sums.start) as usize));
        Ok((stream, decompress_record(sums)?, Box::new((decompress_record(summary)?, reader))))
    }

    /// Reads each stream's footprints of `classes` at once.
    async fn collect_regions(&self, classes: &[Vec<u32>]) -> Result<Vec<RegionList>> {
        let (mut lists, mut needed) = (Vec::new(), vec![Vec::new(); self.grouping.profiles.len()]);
        for (class_index, class) in classes.iter().enumerate() {
            lists.push(RegionList::default());
            self.grouping
                .iter_footprints(class[0])
                .for_each(|(profile, footprint)| needed[profile].push((class_index as u32, footprint)));
        }
        let mut streams = Vec::new();
        for (index, profile) in
            self.grouping.profiles.iter().enumerate().filter(|&(index, _)| !needed[index].is_empty())
        {
            streams.extend(profile.streams.iter().map(|&stream| (stream as usize, index)));
        }
        let needed = &needed;
        let reads = stream::iter(streams).map(|(stream, profile)| async move {
            self.read_footprints(stream, &needed[profile]).await.map(|footprints| (stream, profile, footprints))
        });
        let mut reads = reads.buffered(CONCURRENT_READ_COUNT);
        while let Some((stream, profile, (offset, bytes))) = reads.try_next().await? {
            for &(class_index, footprint) in &needed[profile] {
                let Range { start, end } = self.get_summary(stream).locate_footprint(footprint)?;
                lists[class_index as usize]
                    .add_footprint(stream as u32, slice_footprints(&bytes, start - offset..end - offset)?);
            }
        }
        Ok(lists)
    }

    /// Returns a part of a stream's footprints that contains the `needed` ones, and its offset among them.
    async fn read_footprints(&self, stream: usize, needed: &[(u32, u32)]) -> Result<(usize, Bytes)> {
        let Some((summary, reader)) = self.spills[stream].as_deref() else {
            return Ok((0, self.records[stream].footprints.clone()));
        };
        let (mut start, mut end) = (usize::MAX, 0);
        for &(_, footprint) in needed {
            let range = summary.locate_footprint(footprint)?;
            (start, end) = (start.min(range.start), end.max(range.end));
        }
        let address = self.get_spill(stream)?.footprint_offset.saturating_add(start as u64);
        Ok((start, Box::pin(reader.read_range(address, (end - start) as u64)).await?))
    }

    fn build_class_directory(&self, class: &[u32], list: &RegionList) -> Result<BuiltDirectory> {
        let get_order = |stream: u32, variable: u32| {
            let StreamEntry { location, schema, .. } = &self.entries[stream as usize];
            let index = self.grouping.get_schema_index(variable, *schema);
            let (first, last) =
                self.get_summary(stream as usize).get_ticket_range(index, location.last_ticket).into_inner();
            (first, location.id)..=(last, location.id)
        };
        build_directory(list, self.get_shape(class[0]), class, get_order)
    }

    fn get_summary(&self, stream: usize) -> &Summary {
        self.spills[stream].as_ref().map_or(&self.records[stream].summary, |loaded| &loaded.0)
    }

    fn get_spill(&self, stream: usize) -> Result<&Spill> {
        let record = &self.records[stream];
        record
            .spill
            .as_ref()
            .ok_or_else(|| Error::Malformed(format!("{:?} has spilled variables, but no spill", record.stream)))
    }

    fn get_shape(&self, variable: u32) -> &[u64] {
        &self.manifest.variables[variable as usize].definition.shape
    }

    fn open_reader(&self, stream: usize) -> StreamReader {
        let StreamEntry { location, freed_units, .. } = &self.entries[stream];
        let reader = self.object.open_stream(location.id).open_reader(location.length, self.position.clone());
        reader.with_removed_units(freed_units.clone())
    }
}

fn slice_footprints(bytes: &[u8], range: Range<usize>) -> Result<&[u8]> {
    let reject =
        || Error::Malformed(format!("a summary names bytes {range:?} of footprints with {} bytes", bytes.len()));
    bytes.get(range.clone()).ok_or_else(reject)
}
