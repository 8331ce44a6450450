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

use super::directory::{PageStreams, RankedEntry, build_directory};
use super::output::build_failure_error;
use super::replication::{choose_variables, read_variables};
use crate::VariableDefinition;
use crate::attributes::AttributeSet;
use crate::fill_value::FILL_VALUE_ATTRIBUTE;
use crate::format::{
    DirectoryEntry, FlushRecord, MANIFEST_AKEY, Manifest, ManifestHead, ManifestStream, ManifestVariable,
    SCHEMA_DKEY_PREFIX, Schema, WriterState, compress_record, compute_digest, decompress_record, get_stored_item,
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

/// The records that have the same schema and give each variable the same footprint index.
type Profiles<'a> = IndexMap<(usize, &'a [(u32, u32)]), Vec<&'a FlushRecord>>;
/// A variable's definition, and the profile index and footprint index of each profile that has it.
type MergedVariable = (Arc<VariableDefinition>, Vec<(usize, u32)>);

/// Returns the records of the attempt at `step`, the owner's first and the others in the order of their flushes. Fails if
/// a rank has reported a failure or has not flushed.
pub(crate) fn sort_flush_records(states: Vec<WriterState>, step: i64) -> Result<Vec<FlushRecord>> {
    let (mut records, mut open_count) = (Vec::new(), 0);
    for state in states {
        match state {
            WriterState::Accepting | WriterState::InBlock | WriterState::Idle => {}
            WriterState::Open => open_count += 1,
            WriterState::Failed(reason) => return Err(build_failure_error(step, &reason)),
            WriterState::Flushed(record) => records.push(record),
        }
    }
    if open_count > 0 {
        return Err(Error::ConditionFailed(format!(
            "step {step} cannot commit: {open_count} ranks have failed, died or not flushed since their last put or define"
        )));
    }
    records.sort_unstable_by_key(|record| (!record.is_from_owner, record.stream.last_ticket, record.stream.id));
    Ok(records)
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
pub(crate) async fn merge_records(object: &Object, records: &[FlushRecord]) -> Result<MergedAttempt> {
    let schemas = load_schemas(object, records).await?;
    let mut profiles = Profiles::new();
    for record in records {
        let schema = schemas.get_index_of(&record.schema_digest).expect("every record's schema was loaded");
        profiles.entry((schema, &record.footprint_runs)).or_default().push(record);
    }
    let (mut variables, mut attributes) = (IndexMap::<Arc<str>, MergedVariable>::new(), AttributeSet::default());
    let mut schema_variables = Vec::new();
    for schema in schemas.into_values() {
        let mut indexes = Vec::new();
        for (name, definition) in schema.variables {
            let entry = variables.entry(name.clone());
            indexes.push(entry.index() as u32);
            entry.or_insert((definition.clone(), Vec::new())).0.check_repetition(&name, &definition, "another rank")?;
        }
        schema_variables.push(indexes);
        schema.attributes.into_iter().try_for_each(|attribute| attributes.add_attribute(attribute))?;
    }
    for (profile_index, (schema, runs)) in profiles.keys().enumerate() {
        let footprints = runs.iter().flat_map(|&(count, footprint)| std::iter::repeat_n(footprint, count as usize));
        for (&variable, footprint) in schema_variables[*schema].iter().zip(footprints) {
            variables[variable as usize].1.push((profile_index, footprint));
        }
    }

    let map = object.get_container().get_pool().get_session().get_placement().get_map().clone();
    let group_count = usize::from(map.parameters.group_count);
    let (mut directories, mut pages, mut listed) = (IndexMap::new(), PageStreams::new(group_count), Vec::new());
    for (name, (definition, footprints)) in &variables {
        let key = (&definition.shape, footprints);
        let directory = match directories.get_index_of(&key) {
            Some(index) => index,
            None => {
                let directory = build_directory(list_entries(&profiles, footprints)?, &definition.shape, &mut pages)?;
                directories.insert_full(key, directory).0
            }
        };
        let fill_value = definition.resolve_fill_value(attributes.find_value(name, FILL_VALUE_ATTRIBUTE));
        let definition = Arc::new(VariableDefinition { fill_value, ..VariableDefinition::clone(definition) });
        listed.push(ManifestVariable { name: name.clone(), definition, directory: directory as u32 });
    }
    let (attributes, pages) = (attributes.into_list(), pages.into_streams());
    let attributes = if attributes.is_empty() { Vec::new() } else { compress_record(&attributes) };
    let mut manifest = Manifest {
        variables: listed,
        replicated: Vec::new(),
        schemas: schema_variables,
        directories: directories.into_values().collect(),
        page_stream_lengths: pages.iter().map(|stream| stream.len() as u64).collect(),
        attribute_bytes: attributes.len() as u64,
        server_count: map.servers.len(),
    };
    let copy_count = (records.len() / STREAMS_PER_COPY.get_value_for(records.len() / 2)).clamp(1, group_count) as u32;
    if copy_count > 1 {
        manifest.replicated = choose_variables(&manifest);
    }
    Ok(MergedAttempt { manifest: Arc::new(manifest), pages, attributes, copy_count })
}

fn list_entries(profiles: &Profiles<'_>, footprints: &[(usize, u32)]) -> Result<Vec<RankedEntry>> {
    let mut entries = Vec::new();
    for &(profile_index, footprint) in footprints {
        let schema = profiles.keys()[profile_index].0 as u32;
        for record in &profiles[profile_index] {
            let regions = get_stored_item(&record.footprints, footprint, "footprint")?;
            for (region_index, (region, ticket_index)) in (0..).zip(regions) {
                let entry = DirectoryEntry { stream: record.stream, schema, region_index, region: region.clone() };
                entries
                    .push((*record.tickets.get(*ticket_index as usize).unwrap_or(&record.stream.last_ticket), entry));
            }
        }
    }
    Ok(entries)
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
