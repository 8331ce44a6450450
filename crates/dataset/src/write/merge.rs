//! Merges the flush records of an attempt into its manifest.
//!
//! The work follows the count of streams times their distinct footprints, plus the size of each distinct schema. It does
//! not grow with ranks times variables.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Error, Object, Result, Stream};
use epochstore_protocol::{Threshold, define_threshold};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use indexmap::IndexMap;

use super::directory::{PageStreams, build_directory};
use super::output::build_failure_error;
use super::reclamation::{find_overwritten_units, is_search_worthwhile, remove_units};
use super::replication::{choose_variables, read_variables};
use crate::VariableDefinition;
use crate::attributes::AttributeSet;
use crate::fill_value::FILL_VALUE_ATTRIBUTE;
use crate::format::{
    Directory, DirectoryEntry, FlushRecord, FreedUnits, MANIFEST_AKEY, Manifest, ManifestHead, ManifestStream,
    ManifestVariable, SCHEMA_DKEY_PREFIX, Schema, StreamEntry, WriterState, compress_record, compute_digest,
    decompress_record, get_stored_item,
};
use crate::names::AttemptId;
use crate::record::{encode_record, open_run_object, read_parts};

/// A manifest has one copy per this many streams, since about as many ranks will read it at once.
const STREAMS_PER_COPY: Threshold<usize> = define_threshold!(32, 1..=4);
const CONCURRENT_SCHEMA_COUNT: usize = 256;

/// A manifest that is not stored yet.
pub(crate) struct MergedAttempt {
    pub(crate) manifest: Arc<Manifest>,
    pages: Vec<Vec<u8>>,
    attributes: Vec<u8>,
    copy_count: u32,
}

/// The final states of an attempt whose streams are all flushed.
#[derive(Default)]
pub(crate) struct FlushedStreams {
    records: Vec<FlushRecord>,
    freed: Vec<FreedUnits>,
}

/// The indexes of the records that have the same schema and give each variable the same footprint index.
type Profiles<'a> = IndexMap<(usize, &'a [(u32, u32)]), Vec<usize>>;

/// The variables that share a directory.
#[derive(PartialEq, Eq, Hash)]
struct DirectoryKey {
    shape: Vec<u64>,
    /// The profile index and the footprint index of each profile that has them.
    footprints: Vec<(u32, u32)>,
}

struct MergedVariable {
    definition: Arc<VariableDefinition>,
    /// See [`DirectoryKey::footprints`].
    footprints: Vec<(u32, u32)>,
    /// The variable's index in the schema of each of those profiles.
    schema_indexes: Vec<u32>,
}

/// Returns the records of the attempt at `step`, the owner's first and the others in the order of their flushes. Fails if
/// a rank has reported a failure or has not flushed.
pub(crate) fn sort_flush_records(states: Vec<WriterState>, step: i64) -> Result<FlushedStreams> {
    let (mut flushed, mut open_count) = (FlushedStreams::default(), 0);
    for state in states {
        match state {
            WriterState::Accepting | WriterState::InBlock | WriterState::Idle => {}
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

/// Reads each distinct schema of `records` once, in their order.
pub(super) async fn load_schemas(object: &Object, records: &[FlushRecord]) -> Result<IndexMap<[u8; 32], Schema>> {
    let distinct: IndexMap<_, _> = records.iter().map(|record| (record.schema_digest, record)).collect();
    let loads = Vec::from_iter(distinct.into_values().map(|record| load_schema(object, record)));
    stream::iter(loads).buffered(CONCURRENT_SCHEMA_COUNT).try_collect().await
}

async fn load_schema(object: &Object, record: &FlushRecord) -> Result<([u8; 32], Schema)> {
    let FlushRecord { stream, schema_digest, .. } = *record;
    let dkey = object.open_stream(stream.id).find_colocated_dkey(SCHEMA_DKEY_PREFIX);
    let bytes = read_parts(object, &dkey, &schema_digest).await?;
    if bytes.is_empty() {
        return Err(Error::ConditionFailed("a rollback, a deletion or a newer job ended the attempt".into()));
    }
    if compute_digest(&bytes) != schema_digest {
        return Err(Error::Corrupt(format!("the schema of {stream:?} does not match its digest")));
    }
    Ok((schema_digest, decompress_record(&bytes)?))
}

/// Fails with [`Error::AlreadyExists`] if two ranks gave one name different definitions or values.
pub(crate) async fn merge_records(object: &Object, flushed: &FlushedStreams) -> Result<MergedAttempt> {
    let records = &flushed.records;
    let schemas = load_schemas(object, records).await?;
    let (mut profiles, mut streams) = (Profiles::new(), Vec::new());
    for (record_index, record) in records.iter().enumerate() {
        let schema = schemas.get_index_of(&record.schema_digest).expect("every record's schema was loaded");
        profiles.entry((schema, &record.footprint_runs)).or_default().push(record_index);
        streams.push(StreamEntry { location: record.stream, schema: schema as u32, freed_units: Vec::new() });
    }
    assign_freed_units(&mut streams, flushed.freed.clone());
    let (mut variables, mut attributes) = (IndexMap::<Arc<str>, MergedVariable>::new(), AttributeSet::default());
    let mut schema_variables = Vec::new();
    for schema in schemas.into_values() {
        let mut indexes = Vec::new();
        for (name, definition) in schema.variables {
            let entry = variables.entry(name.clone());
            indexes.push(entry.index() as u32);
            let variable =
                MergedVariable { definition: definition.clone(), footprints: Vec::new(), schema_indexes: Vec::new() };
            entry.or_insert(variable).definition.check_repetition(&name, &definition, "another rank")?;
        }
        schema_variables.push(indexes);
        schema.attributes.into_iter().try_for_each(|attribute| attributes.add_attribute(attribute))?;
    }
    for (profile_index, (schema, runs)) in (0..).zip(profiles.keys()) {
        let footprints = runs.iter().flat_map(|&(count, footprint)| std::iter::repeat_n(footprint, count as usize));
        for ((schema_index, &variable), footprint) in (0..).zip(&schema_variables[*schema]).zip(footprints) {
            variables[variable as usize].footprints.push((profile_index, footprint));
            variables[variable as usize].schema_indexes.push(schema_index);
        }
    }
    let (mut keys, mut listed) = (IndexMap::<_, Vec<_>>::new(), Vec::new());
    for (name, MergedVariable { definition, footprints, schema_indexes }) in variables {
        let entry = keys.entry(DirectoryKey { shape: definition.shape.clone(), footprints });
        let fill_value = definition.resolve_fill_value(attributes.find_value(&name, FILL_VALUE_ATTRIBUTE));
        let definition = Arc::new(VariableDefinition { fill_value, ..VariableDefinition::clone(&definition) });
        listed.push(ManifestVariable { name, definition, directory: entry.index() as u32 });
        entry.or_default().push(schema_indexes);
    }

    let map = object.get_container().get_pool().get_session().get_placement().get_map().clone();
    let (group_count, attributes) = (usize::from(map.parameters.group_count), attributes.into_list());
    let attributes = if attributes.is_empty() { Vec::new() } else { compress_record(&attributes) };
    let build_manifest = |streams: &[StreamEntry]| {
        let mut pages = PageStreams::new(group_count);
        let build =
            |(key, variables): (_, &Vec<_>)| merge_directory(key, variables, &profiles, (records, streams), &mut pages);
        let directories = keys.iter().map(build).collect::<Result<_>>()?;
        let pages = pages.into_streams();
        let manifest = Manifest {
            variables: listed.clone(),
            replicated: Vec::new(),
            schemas: schema_variables.clone(),
            directories,
            page_stream_lengths: pages.iter().map(|stream| stream.len() as u64).collect(),
            attribute_bytes: attributes.len() as u64,
            server_count: map.servers.len(),
        };
        let copy_count =
            (records.len() / STREAMS_PER_COPY.get_value_for(records.len() / 2)).clamp(1, group_count) as u32;
        let replicated = if copy_count > 1 { choose_variables(&manifest) } else { Vec::new() };
        Result::Ok(MergedAttempt {
            manifest: Arc::new(Manifest { replicated, ..manifest }),
            pages,
            attributes: attributes.clone(),
            copy_count,
        })
    };
    let merged = build_manifest(&streams)?;
    let piece_count = records.iter().map(|record| u64::from(record.piece_count)).sum();
    if !is_search_worthwhile(&merged.manifest, &streams, piece_count) {
        return Ok(merged);
    }
    let freed = find_overwritten_units(object, &merged.manifest, &streams).await?;
    remove_units(object, &freed).await?;
    assign_freed_units(&mut streams, [&flushed.freed[..], &freed].concat());
    build_manifest(&streams)
}

fn assign_freed_units(streams: &mut [StreamEntry], freed: Vec<FreedUnits>) {
    let freed = FreedUnits::merge_ranges(freed);
    for StreamEntry { location, freed_units, .. } in streams {
        let later = freed[freed.partition_point(|range| range.stream < location.id)..].iter();
        *freed_units = later.take_while(|range| range.stream == location.id).map(|range| range.units.clone()).collect();
    }
}

/// `variables` has the [`MergedVariable::schema_indexes`] of each variable of `key`.
fn merge_directory(
    key: &DirectoryKey,
    variables: &[Vec<u32>],
    profiles: &Profiles<'_>,
    (records, streams): (&[FlushRecord], &[StreamEntry]),
    pages: &mut PageStreams,
) -> Result<Directory> {
    let (mut entries, mut origins) = (Vec::new(), Vec::new());
    for (key_index, &(profile_index, footprint)) in key.footprints.iter().enumerate() {
        for &index in profiles[profile_index as usize].iter().filter(|&&index| !streams[index].is_freed()) {
            for region in get_stored_item(&records[index].footprints, footprint, "footprint")? {
                entries.push(DirectoryEntry { stream: streams[index].clone(), region: region.clone() });
                origins.push((&records[index], key_index));
            }
        }
    }
    let get_tickets =
        |entry: usize, variable: usize| origins[entry].0.get_ticket_range(variables[variable][origins[entry].1]);
    build_directory(&entries, &key.shape, variables.len(), get_tickets, pages)
}

impl MergedAttempt {
    /// Writes the manifest to the attempt's `object`.
    pub(crate) async fn store(self, object: &Object, attempt: AttemptId) -> Result<(ManifestHead, Arc<Manifest>)> {
        let pages = (0..).zip(self.pages).map(|(index, pages)| (ManifestStream::Pages(index), pages.into()));
        write_streams(object, pages.collect()).await?;
        // The directories of the replicated variables may be in the pages, which therefore come first.
        let elements = read_variables(object, &self.manifest).await?;
        let root = Bytes::from([&elements[..], &compress_record(&self.manifest)].concat());
        let sizes = self.manifest.variables.iter().map(|variable| variable.definition.compute_size_bytes());
        let head = ManifestHead {
            offset: elements.len() as u64,
            length: root.len() as u64,
            copy_count: self.copy_count,
            size_bytes: sizes.fold(0, u64::saturating_add),
        };
        let mut contents = vec![(ManifestStream::Attributes, Bytes::from(self.attributes))];
        contents.extend((0..self.copy_count).map(|index| (ManifestStream::Copy(index), root.clone())));
        let (run_object, dkey) = (open_run_object(object.get_container()), attempt.format_values_dkey());
        let put_head = run_object.put(dkey.as_bytes(), MANIFEST_AKEY, encode_record(&head));
        tokio::try_join!(write_streams(object, contents), put_head)?;
        Ok((head, self.manifest))
    }
}

async fn write_streams(object: &Object, contents: Vec<(ManifestStream, Bytes)>) -> Result<()> {
    let mut writes = Vec::new();
    for (name, bytes) in contents {
        for (index, unit) in (0..).zip(bytes.chunks(Stream::UNIT_BYTES.get_value())) {
            let unit = bytes.slice_ref(unit);
            writes.push(async move { name.open(object).write_unit(index, vec![unit]).await });
        }
    }
    try_join_all(writes).await.map(drop)
}
