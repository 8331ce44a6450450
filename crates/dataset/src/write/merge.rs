//! Merges the flush records of an attempt into its manifest.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Error, Object, ReadPosition, Result};
use epochstore_protocol::{Threshold, define_threshold};
use indexmap::{IndexMap, IndexSet};

use super::build_failure_error;
use super::pages::{PageStreams, write_streams};
use super::reclamation::{free_overwritten_units, measure_live_bytes, should_search_overwrites};
use super::replication::{choose_variables, read_variables};
use super::schemas::{PartDigest, split_digest, visit_schemas};
use super::stream_set::{EarlierManifest, StreamSet};
use super::string_reclamation::free_overwritten_strings;
use crate::VariableDefinition;
use crate::attributes::{AttributeSet, FILL_VALUE_ATTRIBUTE};
use crate::format::{
    FlushRecord, FreedUnits, MANIFEST_AKEY, Manifest, ManifestHead, ManifestStream, ManifestVariable, OwnerTiming,
    Schema, StoredRegion, StreamEntry, WriterState, compress_record,
};
use crate::names::AttemptId;
use crate::record::{encode_record, open_run_object};

/// A manifest has one copy per this many streams, since about as many ranks will read it at once.
const STREAMS_PER_COPY: Threshold<usize> = define_threshold!(32, 1..=4);
/// Beyond this many copies, each further one needs 32 times as many streams, because every copy lengthens the commit.
const PROPORTIONAL_COPY_COUNT_MAX: usize = 64;

/// A manifest that is not stored yet.
pub(crate) struct MergedAttempt {
    pub(crate) manifest: Arc<Manifest>,
    pages: Vec<Bytes>,
    attributes: Vec<u8>,
    copy_count: u32,
    stored_bytes: u64,
}

/// The final states of an attempt whose streams are all flushed.
#[derive(Default)]
pub(crate) struct FlushedStreams {
    records: Vec<Arc<FlushRecord>>,
    freed: Vec<FreedUnits>,
}

/// Returns the records of the attempt at `step`, the owner's first and the others in the order of their flushes. Fails if
/// a rank has reported a failure or has not flushed.
pub(crate) fn sort_flush_records(states: Vec<WriterState>, step: i64) -> Result<FlushedStreams> {
    let (mut flushed, mut open_count) = (FlushedStreams::default(), 0);
    for state in states {
        match state {
            WriterState::Accepting
            | WriterState::Closed(_)
            | WriterState::Reopened
            | WriterState::Process(_)
            | WriterState::LegacyInBlock
            | WriterState::LegacyIdle
            | WriterState::LegacyUnclosed
            | WriterState::LegacySharedProcess => {}
            WriterState::Open => open_count += 1,
            WriterState::Failed(reason) => return Err(build_failure_error(step, &reason)),
            WriterState::Flushed(record) => flushed.records.push(record),
            WriterState::Freed(freed) => flushed.freed.extend(freed),
        }
    }
    if open_count > 0 {
        return Err(Error::ConditionFailed(format!(
            "step {step} cannot commit: {open_count} ranks have failed, died or not flushed since their last put or define"
        )));
    }
    flushed.records.sort_unstable_by_key(|record| (!record.is_from_owner, record.stream.last_ticket, record.stream.id));
    Ok(flushed)
}

/// Fails with [`Error::AlreadyExists`] if two ranks gave one name different definitions or values.
pub(crate) async fn merge_records(
    object: &Object,
    flushed: &FlushedStreams,
    earlier: EarlierManifest<'_>,
) -> Result<MergedAttempt> {
    let (definitions, attributes, schema_digests) = merge_schemas(object, &flushed.records).await?;
    let mut streams = Vec::from_iter(flushed.records.iter().map(|record| {
        (
            schema_digests.get_index_of(&split_digest(record)[0]).expect("every record's schema was loaded") as u32,
            record.clone(),
        )
    }));
    // Ranks with neighbouring elements then share a page of the stream table.
    streams.sort_by_cached_key(|(_, record)| StoredRegion::find_first_start(&record.footprints));
    let (definitions, stream_count) = (Arc::new(definitions), streams.len());
    let map = object.get_container().get_pool().get_session().get_placement().get_map().clone();
    let copy_count = count_manifest_copies(stream_count, map.parameters.group_count);

    let mut freed = FreedUnits::merge_ranges(flushed.freed.clone());
    let mut may_search = true;
    loop {
        let (entries, records) = list_live_streams(&streams, &freed);
        let (entries, mut pages) = (Arc::<[_]>::from(entries), PageStreams::new(copy_count));
        let piece_count = records.iter().map(|record| u64::from(record.piece_count)).sum();
        let mut manifest = Manifest {
            variables: definitions.variables.clone(),
            schemas: definitions.schemas.clone(),
            stream_table: pages.add_stream_table(&entries)?,
            attribute_bytes: attributes.len() as u64,
            server_count: map.servers.len(),
            ..Manifest::default()
        };
        let set =
            StreamSet::new((object.clone(), ReadPosition::Latest), definitions.clone(), entries.clone(), records)?;
        let (directories, index_shards) = Box::pin(set.merge_directories(&mut pages, earlier.clone())).await?;
        manifest.index_shards = index_shards;
        for (index, (variables, directory)) in (0..).zip(directories) {
            variables.into_iter().for_each(|variable| manifest.variables[variable as usize].directory = index);
            manifest.directories.push(directory);
        }
        let page_streams = pages.take_streams();
        manifest.page_stream_lengths = page_streams.iter().map(|bytes| bytes.len() as u64).collect();
        if copy_count > 1 {
            manifest.replicated = choose_variables(&manifest);
        }
        let manifest = Arc::new(manifest);
        if !(std::mem::take(&mut may_search) && should_search_overwrites(&manifest, &entries, piece_count)) {
            let stored_bytes = Box::pin(measure_live_bytes(object, &manifest, &entries)).await?;
            let copy_count = copy_count as u32;
            return Ok(MergedAttempt { manifest, pages: page_streams, attributes, copy_count, stored_bytes });
        }
        freed = free_overwritten_units(object, &manifest, &entries, freed).await?;
    }
}

pub(crate) fn count_manifest_copies(stream_count: usize, group_count: u16) -> usize {
    let copy_count = stream_count / STREAMS_PER_COPY.get_value_for(stream_count / 2);
    copy_count.min(PROPORTIONAL_COPY_COUNT_MAX + copy_count / 32).clamp(1, group_count.into())
}

/// Returns a manifest that has only variables and schemas, the stored form of the attributes, and the schemas' digests.
async fn merge_schemas(
    object: &Object,
    records: &[Arc<FlushRecord>],
) -> Result<(Manifest, Vec<u8>, IndexSet<PartDigest>)> {
    let (mut manifest, mut variables, mut attributes) = (Manifest::default(), IndexMap::new(), AttributeSet::default());
    let mut digests = IndexSet::new();
    let add_schema = |digest: Option<PartDigest>, schema: Schema| {
        let mut indexes = Vec::with_capacity(schema.variables.len());
        for (name, definition) in schema.variables {
            let entry = variables.entry(name.clone());
            indexes.push(entry.index() as u32);
            entry.or_insert(definition.clone()).check_repetition(&name, &definition, "another rank")?;
        }
        manifest.schemas.extend(digest.map(|_| indexes));
        digests.extend(digest);
        schema.attributes.into_iter().try_for_each(|attribute| attributes.add_attribute(attribute))
    };
    visit_schemas(object, records, add_schema).await?;
    for (name, definition) in variables {
        let fill_value = definition.resolve_fill_value(attributes.find_value(&name, FILL_VALUE_ATTRIBUTE));
        let definition = Arc::new(VariableDefinition { fill_value, ..VariableDefinition::clone(&definition) });
        manifest.variables.push(ManifestVariable { name, definition, directory: 0 });
    }
    let attributes = attributes.into_list();
    Ok((manifest, if attributes.is_empty() { Vec::new() } else { compress_record(&attributes) }, digests))
}

/// Returns the stream table, and the record of each of its streams. `streams` has the schema index of each record.
fn list_live_streams(
    streams: &[(u32, Arc<FlushRecord>)],
    freed: &[FreedUnits],
) -> (Vec<StreamEntry>, Vec<Arc<FlushRecord>>) {
    let entries = streams.iter().map(|(schema, record)| {
        let later = freed[freed.partition_point(|range| range.stream < record.stream.id)..].iter();
        let freed_units =
            later.take_while(|range| range.stream == record.stream.id).map(|range| range.units.clone()).collect();
        (StreamEntry { location: record.stream.clone(), schema: *schema, freed_units }, record.clone())
    });
    entries.filter(|(entry, _)| !entry.is_freed()).unzip()
}

impl MergedAttempt {
    /// Writes the manifest to the attempt's `object`.
    pub(crate) async fn store(
        self,
        object: &Object,
        attempt: AttemptId,
        timing: OwnerTiming,
    ) -> Result<(ManifestHead, Arc<Manifest>)> {
        Box::pin(free_overwritten_strings(object, &self.manifest, self.pages.clone())).await?;
        let elements = read_variables(object, &self.manifest, self.pages.clone()).await?;
        let root = Bytes::from([&elements[..], &compress_record(&self.manifest)].concat());
        let sizes = self.manifest.variables.iter().map(|variable| variable.definition.compute_size_bytes());
        let head = ManifestHead {
            offset: elements.len() as u64,
            length: root.len() as u64,
            copy_count: self.copy_count,
            size_bytes: sizes.fold(0, u64::saturating_add),
            stored_bytes: Some(self.stored_bytes),
            timing: Some(timing),
        };
        let mut contents = vec![(ManifestStream::Attributes, Bytes::from(self.attributes))];
        contents.extend((0..self.copy_count).map(|index| (ManifestStream::Copy(index), root.clone())));
        contents.extend((0..).map(ManifestStream::Pages).zip(self.pages));
        let contents = contents.into_iter().map(|(name, bytes)| (name.open(object), bytes)).collect();
        let (run_object, dkey) = (open_run_object(object.get_container()), attempt.format_values_dkey());
        let put_head = run_object.put(dkey.as_bytes(), MANIFEST_AKEY, encode_record(&head));
        tokio::try_join!(write_streams(contents), put_head)?;
        Ok((head, self.manifest))
    }
}
