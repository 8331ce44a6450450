//! The summaries of all streams of an attempt, and the directories that are built from them.
//!
//! A commit builds directories within a fixed budget, cheapest first. The others are deferred, and only their sums are
//! computed, from one fingerprint per stream. Only after a new gap or overlap are each variable's sums read.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use epochstore_client::{Error, Object, ReadPosition, Result, StreamReader, run_blocking_call};
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::{HashMap, HashSet};
use futures::future::{BoxFuture, Shared};
use futures::{StreamExt, TryStreamExt, stream};

use super::deferred::{SampledFootprint, divide_variables};
use super::directory::{BuiltDirectory, RegionList, build_directory};
use super::grouping::Grouping;
use super::pages::PageStreams;
use crate::format::{
    Directory, ElementSum, FIRST_FOOTPRINT, FlushRecord, Manifest, ShardScope, Spill, StoredRegion, StreamEntry,
    Summary, Tiling, decompress_record, get_stored_item,
};
use crate::geometry::Fingerprint;

/// A commit reads spills of up to this size, and builds directories from footprints of up to this size.
const COMMIT_BYTES_MAX: Threshold<u64> = define_threshold!(32 << 20, 100..=3000);
/// A spill is charged at least the budget divided by this.
const COMMIT_SPILL_COUNT_MAX: u64 = 4096;
/// Directories with more footprint bytes than this in all are built on several threads.
const SERIAL_BYTES_MAX: u64 = 256 << 10;
const THREAD_COUNT_MAX: usize = 16;
/// Spills are read in batches of up to this size.
const BATCH_BYTES_MAX: u64 = 4 << 20;
const BATCH_STREAM_COUNT_MAX: u64 = 1024;
const CONCURRENT_BATCH_COUNT: usize = 4;
/// The deferred variables are divided into shards by the footprints of about this many streams.
const SAMPLED_STREAM_COUNT: u64 = 32;

pub(super) struct StreamSet {
    object: Object,
    position: ReadPosition,
    /// Only its variables and schemas are used.
    manifest: Arc<Manifest>,
    /// The stream table, and the record of each of its streams.
    entries: Arc<[StreamEntry]>,
    records: Vec<Arc<FlushRecord>>,
    /// The complete summaries that have been read. They replace those of the records.
    spills: Vec<Option<Box<Summary>>>,
    readers: Vec<OnceLock<Box<StreamReader>>>,
    grouping: Grouping,
    /// The streams whose regions the directories get.
    selected_streams: Range<usize>,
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
        let readers = records.iter().map(|_| OnceLock::new()).collect();
        Ok(Self {
            selected_streams: 0..records.len(),
            object,
            position,
            manifest,
            entries,
            records,
            spills,
            readers,
            grouping,
        })
    }

    /// Returns the directories of a commit, each with its variables, and [`Manifest::index_shards`].
    pub(super) async fn merge_directories(
        mut self,
        pages: &mut PageStreams,
        earlier: EarlierManifest<'_>,
    ) -> Result<(Vec<(Vec<u32>, Directory)>, Vec<ShardScope>)> {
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
        if deferred.is_empty() {
            return Ok((directories, Vec::new()));
        }
        let sums = set.add_record_sums(record_grouping.as_ref().unwrap_or(&set.grouping), loaded_sums, &deferred)?;
        let (tilings, samples) =
            tokio::try_join!(set.classify_variables(sums, &deferred, earlier), set.sample_footprints())?;
        let mut variables = deferred.concat();
        variables.sort_unstable();
        for class in deferred {
            let (fingerprint, tiling) = tilings[class[0] as usize];
            directories
                .push((class, Directory { tiling, fingerprint: Some(fingerprint), region_count: 0, pages: None }));
        }
        Ok((directories, divide_variables(&variables, &samples, set.records.len())))
    }

    /// Returns the indexes of the streams whose spills have not been read.
    fn list_unread_spills(&self) -> Vec<usize> {
        self.selected_streams.clone().filter(|&stream| self.is_spill_unread(stream)).collect()
    }

    fn is_spill_unread(&self, stream: usize) -> bool {
        self.records[stream].spill.is_some() && self.spills[stream].is_none()
    }

    /// Reads the summaries of `streams`, and groups the variables again. Returns the earlier grouping if it was replaced,
    /// and the sum of each variable over the spills that were read.
    async fn load_spills(&mut self, streams: Vec<usize>) -> Result<(Option<Grouping>, Vec<ElementSum>)> {
        let (mut sums, mut summaries) = (vec![ElementSum::default(); self.manifest.variables.len()], Vec::new());
        if streams.is_empty() {
            return Ok((None, sums));
        }
        let select_range = |_, spill: &Spill| Ok(spill.sums.start..spill.footprint_offset);
        self.visit_spills(&streams, select_range, |stream, bytes| {
            let Range { start, end } = self.get_spill(stream)?.sums;
            let (spilled_sums, summary) = bytes.split_at(bytes.len().min(end.saturating_sub(start) as usize));
            summaries.push((stream, decompress_record(summary)?));
            self.add_sums(&mut sums, stream, decompress_record(spilled_sums)?)
        })
        .await?;
        Ok((Some(self.replace_summaries(summaries)?), sums))
    }

    /// Restricts this set to `scope`, reads what the spills say about it, and returns the classes of its variables.
    pub(super) async fn load_classes(&mut self, scope: &ShardScope) -> Result<Vec<Vec<u32>>> {
        if self.records.get(scope.streams.clone()).is_none() {
            return Err(Error::Malformed(format!(
                "an index shard names streams {:?} of {}",
                scope.streams,
                self.records.len()
            )));
        }
        self.selected_streams = scope.streams.clone();
        let (variables, mut summaries) = (HashSet::from_iter(&scope.variables), Vec::new());
        let schema_indexes = Vec::from_iter(self.manifest.schemas.iter().map(|schema| {
            Vec::from_iter(
                (0..).zip(schema).filter(|(_, variable)| variables.contains(variable)).map(|(index, _)| index),
            )
        }));
        self.visit_spills(&self.list_unread_spills(), locate_summary, |stream, bytes| {
            let indexes = &schema_indexes[self.entries[stream].schema as usize];
            summaries.push((stream, decompress_record::<Summary>(bytes)?.select_variables(indexes)?.into()));
            Ok(())
        })
        .await?;
        self.replace_summaries(summaries)?;
        let mut classes = self.grouping.classes.clone();
        classes.iter_mut().for_each(|class| class.retain(|variable| variables.contains(variable)));
        classes.retain(|class| !class.is_empty());
        Ok(classes)
    }

    /// Returns the earlier grouping.
    fn replace_summaries(&mut self, summaries: Vec<(usize, Box<Summary>)>) -> Result<Grouping> {
        summaries.into_iter().for_each(|(stream, summary)| self.spills[stream] = Some(summary));
        let assignments =
            self.entries.iter().enumerate().map(|(stream, entry)| (entry.schema, &self.get_summary(stream).assignment));
        let grouping = Grouping::new(&self.manifest, assignments)?;
        Ok(std::mem::replace(&mut self.grouping, grouping))
    }

    /// Returns each variable's footprints in a sample of the streams, which are chosen in proportion to their footprints' size.
    async fn sample_footprints(&self) -> Result<Vec<Vec<SampledFootprint>>> {
        let count_bytes = |stream: usize| {
            let FlushRecord { stream, spill, footprints, .. } = &*self.records[stream];
            let count_spilled = |spill: &Spill| stream.table_offset.saturating_sub(spill.footprint_offset);
            spill.as_ref().map_or(footprints.len() as u64, count_spilled).min(u32::MAX.into())
        };
        let interval_bytes = (0..self.records.len()).map(count_bytes).sum::<u64>() / SAMPLED_STREAM_COUNT + 1;
        let (mut weights, mut end) = (BTreeMap::new(), 0u64);
        for stream in 0..self.records.len() {
            let start = end;
            end += count_bytes(stream);
            let hit_count = end.div_ceil(interval_bytes) - start.div_ceil(interval_bytes);
            weights
                .extend((hit_count > 0).then(|| (stream, (hit_count * interval_bytes) as f64 / (end - start) as f64)));
        }
        let (unread, mut summaries) = (
            Vec::from_iter(weights.keys().copied().filter(|&stream| self.is_spill_unread(stream))),
            HashMap::default(),
        );
        self.visit_spills(&unread, locate_summary, |stream, bytes| {
            summaries.insert(stream, decompress_record::<Summary>(bytes)?);
            Ok(())
        })
        .await?;
        let mut samples = vec![Vec::new(); self.manifest.variables.len()];
        for (stream, weight) in weights {
            let summary = summaries.get(&stream).unwrap_or(self.get_summary(stream));
            let variables = self.manifest.schemas[self.entries[stream].schema as usize].iter();
            for (&variable, footprint) in variables.zip(decompress_record::<Vec<u32>>(&summary.assignment)?) {
                if footprint >= FIRST_FOOTPRINT {
                    let estimated_bytes = (summary.locate_footprint(footprint)?.len() as f64 * weight) as u64;
                    samples[variable as usize].push(SampledFootprint { stream, footprint, estimated_bytes });
                }
            }
        }
        Ok(samples)
    }

    /// Reads the range that `select_range` returns from each of `streams`, and passes its bytes to `visit`, in order.
    async fn visit_spills(
        &self,
        streams: &[usize],
        select_range: impl Fn(usize, &Spill) -> Result<Range<u64>>,
        mut visit: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut ranges = Vec::with_capacity(streams.len());
        for &stream in streams {
            let Range { start, end } = select_range(stream, self.get_spill(stream)?)?;
            ranges.push((
                self.open_reader(stream),
                self.entries[stream].location.locate_metadata(start),
                end.saturating_sub(start),
            ));
        }
        StreamReader::look_up_ranges(ranges.clone()).await?;
        let length_max = ranges.iter().fold(1, |length_max, &(.., length)| length.max(length_max));
        let batches = ranges.chunks((BATCH_BYTES_MAX / length_max).clamp(1, BATCH_STREAM_COUNT_MAX) as usize);
        let mut reads =
            stream::iter(Vec::from_iter(batches.map(StreamReader::read_ranges))).buffered(CONCURRENT_BATCH_COUNT);
        let mut streams = streams.iter();
        while let Some(batch) = reads.try_next().await? {
            batch.iter().zip(&mut streams).try_for_each(|(bytes, &stream)| visit(stream, bytes))?;
        }
        Ok(())
    }

    /// Returns the size of the footprints of `variable`, of which none is in an unread spill.
    fn count_footprint_bytes(&self, variable: u32) -> Result<u64> {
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
                let result = tokio::spawn(run_blocking_call(build)).await;
                result.map_err(|error| Error::Io(format!("building a directory failed: {error}")))??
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
        let add_sums = |stream, bytes: &[u8]| self.add_sums(&mut sums, stream, decompress_record(bytes)?);
        self.visit_spills(&unread, |_, spill| Ok(spill.sums.clone()), add_sums).await?;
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

    /// Reads each stream's footprints of `classes` at once.
    async fn collect_regions(&self, classes: &[Vec<u32>]) -> Result<Vec<RegionList>> {
        let (mut lists, mut needed) = (Vec::new(), vec![Vec::new(); self.grouping.profiles.len()]);
        for (class_index, class) in classes.iter().enumerate() {
            lists.push(RegionList::default());
            self.grouping
                .iter_footprints(class[0])
                .for_each(|(profile, footprint)| needed[profile].push((class_index as u32, footprint)));
        }
        let mut stream_needs = vec![&[][..]; self.records.len()];
        for (profile, needed) in self.grouping.profiles.iter().zip(&needed) {
            profile.streams.iter().for_each(|&stream| stream_needs[stream as usize] = needed);
        }
        // Returns the bounds of a stream's needed footprints among all of its footprints.
        let locate_footprints = |stream: usize| -> Result<Range<usize>> {
            let (mut start, mut end) = (usize::MAX, 0);
            for &(_, footprint) in stream_needs[stream] {
                let range = self.get_summary(stream).locate_footprint(footprint)?;
                (start, end) = (start.min(range.start), end.max(range.end));
            }
            Ok(start..end)
        };
        let mut add_footprints = |stream: usize, offset: usize, bytes: &[u8]| {
            for &(class_index, footprint) in stream_needs[stream] {
                let Range { start, end } = self.get_summary(stream).locate_footprint(footprint)?;
                lists[class_index as usize]
                    .add_footprint(stream as u32, slice_footprints(bytes, start - offset..end - offset)?);
            }
            Ok(())
        };
        let streams = self.selected_streams.clone().filter(|&stream| !stream_needs[stream].is_empty());
        let (spilled, unspilled): (Vec<_>, Vec<_>) = streams.partition(|&stream| self.spills[stream].is_some());
        unspilled.into_iter().try_for_each(|stream| add_footprints(stream, 0, &self.records[stream].footprints))?;
        let select_range = |stream, spill: &Spill| {
            let Range { start, end } = locate_footprints(stream)?;
            Ok(spill.footprint_offset.saturating_add(start as u64)..spill.footprint_offset.saturating_add(end as u64))
        };
        self.visit_spills(&spilled, select_range, |stream, bytes| {
            add_footprints(stream, locate_footprints(stream)?.start, bytes)
        })
        .await?;
        Ok(lists)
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
        self.spills[stream].as_deref().unwrap_or(&self.records[stream].summary)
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

    fn open_reader(&self, stream: usize) -> &StreamReader {
        self.readers[stream].get_or_init(|| self.entries[stream].open_reader(&self.object, &self.position).into())
    }
}

fn locate_summary(_stream: usize, spill: &Spill) -> Result<Range<u64>> {
    Ok(spill.sums.end..spill.footprint_offset)
}

fn slice_footprints(bytes: &[u8], range: Range<usize>) -> Result<&[u8]> {
    let reject =
        || Error::Malformed(format!("a summary names bytes {range:?} of footprints with {} bytes", bytes.len()));
    bytes.get(range.clone()).ok_or_else(reject)
}
