//! Plans the streams and the manifest of a checkpoint.
//!
//! A stream's first group is taken modulo a pool's count of groups. The records number those consecutively, so that an
//! import loads any pool evenly without decoding anything. Only the stream table and the flush records have to change.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_archive::{Loads, PlanItem};
use epochstore_client::{ReadPosition, Result, Stream, StreamId, StreamReader, UnitLengths};
use epochstore_protocol::{StridedSpan, encode};
use foldhash::HashMap;
use futures::FutureExt;
use indexmap::IndexMap;

use super::contents::{RecordKey, StreamName};
use crate::CheckpointReader;
use crate::format::{
    DirectoryPage, FlushRecord, MANIFEST_AKEY, ManifestHead, ManifestStream, StreamEntry, WriterState, compress_record,
    decompress_manifest, open_attempt_object,
};
use crate::read::{CheckpointIndex, open_manifest_copy, run_loads};
use crate::record::{encode_record, open_run_object};
use crate::write::{PageStreams, WriterTable, count_manifest_copies, find_stored_units};

/// The flush records of one archive record, which are stored with one commit.
const FLUSH_RECORD_COUNT_MAX: usize = 64;

/// The stored units of a stream.
#[derive(Clone)]
struct StoredStream {
    stream: Stream,
    name: StreamName,
    length: u64,
    unit_lengths: UnitLengths,
    position: ReadPosition,
}

impl StoredStream {
    fn locate_unit(&self, index: u64) -> u64 {
        self.unit_lengths.get_unit_start(index).min(self.length)
    }

    /// Returns the items of all units outside the ascending ranges `removed_units`.
    fn plan_units(&self, removed_units: &[Range<u64>]) -> Vec<PlanItem> {
        let (unit_count, mut start, mut items) = (self.unit_lengths.find_units(0..self.length).end, 0, Vec::new());
        for removed in removed_units.iter().filter(|units| !units.is_empty()).chain([&(unit_count..unit_count)]) {
            // The units of an item have one length, but for the stream's last.
            let boundary = u64::from(self.unit_lengths.first_count).min(removed.start).max(start);
            let ranges = [start..boundary, boundary..removed.start].into_iter().filter(|units| !units.is_empty());
            items.extend(ranges.map(|units| self.clone().plan_range(units)));
            start = removed.end;
        }
        items
    }

    fn plan_range(self, units: Range<u64>) -> PlanItem {
        let start = self.locate_unit(units.start);
        PlanItem {
            record_count: units.end - units.start,
            byte_count: Some(self.locate_unit(units.end) - start),
            memory_bytes: self.locate_unit(units.start + 1) - start,
            build_loads: Box::new(move |records| {
                self.load_units(units.start + records.start..units.start + records.end)
            }),
        }
    }

    /// The reader caches the location of every unit that it has read, so it serves only one file.
    fn load_units(&self, units: Range<u64>) -> Loads {
        let (stored, reader) = (self.clone(), self.stream.clone().open_reader(self.length, self.position.clone()));
        let reader = Arc::new(reader.with_unit_lengths(self.unit_lengths));
        Box::new(units.map(move |index| {
            let (start, reader) = (stored.locate_unit(index), reader.clone());
            let spans = [StridedSpan::new_contiguous(start, stored.locate_unit(index + 1) - start)];
            let key = RecordKey::Unit { stream: stored.name, index };
            async move {
                    Ok(key.build_record_from_parts(StreamReader::gather_spans(&[(&reader, &spans)]).await?.remove(0)))
                }
                .boxed()
        }))
    }
}

/// Returns the items of the manifest, its pages, the attributes, the flush records and the ranks' streams.
pub(super) async fn plan_streams(
    index: &CheckpointIndex,
    head: ManifestHead,
    position: &ReadPosition,
) -> Result<Vec<PlanItem>> {
    let (object, manifest) = (&index.object, &index.manifest);
    // The directories of disk format 3 have the locations of the streams, which therefore keep their first groups.
    let has_stream_table = !manifest.stream_table.is_empty();
    let entries = if has_stream_table { index.directories.list_streams().await? } else { find_streams(index).await? };
    let relocate_stream = |(table_index, entry): (usize, &StreamEntry)| {
        // The name is random, and an imported checkpoint already has this numbering.
        let first_group = (entries[0].location.id.name as u16).wrapping_add(table_index as u16);
        if has_stream_table { entry.location.id.with_first_group(first_group) } else { entry.location.id }
    };
    let ids = Vec::from_iter(entries.iter().enumerate().map(relocate_stream));

    let mut items = plan_manifest(index, head, position, (&entries, &ids)).await?;
    let open_stream = |stream: ManifestStream, name, length| {
        let (stream, position) = (stream.open(object), position.clone());
        StoredStream { stream, name, length, unit_lengths: UnitLengths::default(), position }
    };
    items.extend(
        open_stream(ManifestStream::Attributes, StreamName::Attributes, manifest.attribute_bytes).plan_units(&[]),
    );
    for (stream_index, &length) in (0..).zip(&manifest.page_stream_lengths) {
        items.extend(
            open_stream(ManifestStream::Pages(stream_index), StreamName::Pages(stream_index), length).plan_units(&[]),
        );
    }
    if has_stream_table {
        let new_ids = entries.iter().map(|entry| entry.location.id).zip(ids.iter().copied()).collect();
        items.extend(plan_flush_records(WriterTable::new(object.clone()).load_states(position).await?, &new_ids));
    }
    let mut loads = Vec::new();
    for entry in &entries {
        loads.push(Box::pin(find_removed_units(index, entry)));
    }
    for ((entry, id), removed_units) in entries.iter().zip(ids).zip(run_loads(loads).await?) {
        let (location, name, position) = (&entry.location, StreamName::Rank(id), position.clone());
        let (length, unit_lengths) = (location.get_stored_length(), location.get_unit_lengths());
        let stored = StoredStream { stream: object.open_stream(location.id), name, length, unit_lengths, position };
        items.extend(stored.plan_units(&removed_units));
    }
    Ok(items)
}

/// Reads every copy of the manifest, because each rank of a restart reads a random one.
pub(super) async fn verify_manifest_copies(checkpoint: &CheckpointReader) -> Result<()> {
    let (container, attempt, position) = (&checkpoint.container, checkpoint.attempt, checkpoint.get_position());
    let stored =
        open_run_object(container).get(attempt.format_values_dkey().as_bytes(), MANIFEST_AKEY, &position).await?;
    let Some(stored) = stored.value else { return Ok(()) };
    let (head, object) = (ManifestHead::decode(&stored.value)?, open_attempt_object(container, attempt));
    for index in 0..head.copy_count {
        ManifestStream::Copy(index).open(&object).open_reader(head.length, position.clone()).read_tail(0).await?;
    }
    Ok(())
}

async fn find_removed_units(index: &CheckpointIndex, entry: &StreamEntry) -> Result<Vec<Range<u64>>> {
    let mut removed_units = Vec::new();
    for units in &entry.freed_units {
        removed_units.push(Box::pin(find_stored_units(index, entry, units)).await?);
    }
    Ok(removed_units)
}

/// Returns the streams that the directories name.
async fn find_streams(index: &CheckpointIndex) -> Result<Vec<StreamEntry>> {
    let variables = index.manifest.variables.iter().map(|variable| variable.directory).zip(0..);
    let mut streams = IndexMap::new();
    for variable in IndexMap::<_, _>::from_iter(variables).into_values() {
        let entries = index.directories.find_entries(variable, |_| true).await?;
        streams.extend(entries.into_iter().map(|entry| (entry.stream.location.id, entry.stream)));
    }
    Ok(streams.into_values().collect())
}

/// Returns the items of the manifest, and of the pages of a new stream table if `ids` are not those of `entries`.
async fn plan_manifest(
    index: &CheckpointIndex,
    mut head: ManifestHead,
    position: &ReadPosition,
    (entries, ids): (&[StreamEntry], &[StreamId]),
) -> Result<Vec<PlanItem>> {
    let (_, reader) = open_manifest_copy(&index.object, position, &head)?;
    let (mut root, mut items) = (reader.read_tail(0).await?, Vec::new());
    head.copy_count = count_manifest_copies(entries.len(), u16::MAX) as u32;
    if !entries.iter().map(|entry| &entry.location.id).eq(ids) {
        let mut entries = entries.to_vec();
        entries.iter_mut().zip(ids).for_each(|(entry, id)| entry.location.id = *id);
        // The index has decoded the same bytes, so the offset is valid.
        let (elements, encoded) = root.split_at(head.offset as usize);
        let (mut manifest, mut pages) = (decompress_manifest(encoded)?, PageStreams::new(head.copy_count as usize));
        let first_index = manifest.page_stream_lengths.len() as u32;
        manifest.stream_table = pages.add_stream_table(&entries)?;
        for (_, page) in &mut manifest.stream_table {
            if let DirectoryPage::Stored { stream_index, .. } = page {
                *stream_index += first_index;
            }
        }
        for (stream, bytes) in (first_index..).map(StreamName::Pages).zip(pages.take_streams()) {
            manifest.page_stream_lengths.push(bytes.len() as u64);
            for (index, unit) in (0..).zip(bytes.chunks(Stream::UNIT_BYTES.get_value())) {
                items
                    .push(PlanItem::from_record(RecordKey::Unit { stream, index }.build_record(bytes.slice_ref(unit))));
            }
        }
        root = Bytes::from([elements, &compress_record(&manifest)].concat());
        head.length = root.len() as u64;
    }
    items.push(PlanItem::from_record(RecordKey::Manifest { head: encode_record(&head).into() }.build_record(root)));
    Ok(items)
}

/// Readers build deferred directories from the records of the streams in the table, which `new_ids` has.
fn plan_flush_records(states: Vec<WriterState>, new_ids: &HashMap<StreamId, StreamId>) -> Vec<PlanItem> {
    let relocate_record = |state| {
        let WriterState::Flushed(record) = state else { return None };
        let mut record: FlushRecord = Arc::unwrap_or_clone(record);
        record.stream.id = *new_ids.get(&record.stream.id)?;
        Some(Bytes::from(encode_record(&WriterState::Flushed(record.into()))))
    };
    let records = Vec::from_iter(states.into_iter().filter_map(relocate_record));
    let plan_chunk = |chunk: &[Bytes]| PlanItem::from_record(RecordKey::FlushRecords.build_record(encode(chunk)));
    records.chunks(FLUSH_RECORD_COUNT_MAX).map(plan_chunk).collect()
}
