//! Reads a segment's batches one by one, and tells a torn tail from corruption.
//!
//! A batch is written only after the one before it is durable. An invalid batch is therefore corruption if a valid one
//! follows it or if it is below the watermark. Otherwise it is the torn tail, which was never acknowledged.

use std::collections::BTreeMap;

use epochstore_protocol::{ReplicaKey, compute_crc32c};

use crate::format::{BLOCK_BYTES, BatchDirectory, DataEntry, Entry, Record, ReplicaState, SegmentHeader};

/// What a segment's batches contain.
#[derive(Debug, Default)]
pub struct SegmentScan {
    /// The payloads that match their checksums, in log order.
    pub entries: Vec<DataEntry>,
    /// The replicas at the end of the segment, without those that a lost batch may have changed.
    pub states: BTreeMap<ReplicaKey, ReplicaState>,
    /// Whether a durable batch was lost.
    pub is_corrupt: bool,
    /// Behind the last batch and the watermark.
    pub end_offset: u32,
    /// The replicas whose changes in a torn batch were ignored.
    pub torn_keys: Vec<ReplicaKey>,
}

impl SegmentScan {
    fn apply_states(&mut self, entries: &[Entry]) {
        for entry in entries {
            match *entry {
                Entry::Replica(key, Some(state)) => drop(self.states.insert(key, state)),
                Entry::Replica(key, None) => drop(self.states.remove(&key)),
                Entry::Data(_) => {}
            }
        }
    }

    /// A lost batch may have changed any replica. Only a later state entry makes one trustworthy again.
    pub fn record_loss(&mut self) {
        self.states.clear();
        self.is_corrupt = true;
    }
}

/// Scans `segment`, which starts with `header` and is known to have been durable up to `durable_offset`.
pub fn scan_segment(segment: &[u8], header: &SegmentHeader, durable_offset: u32) -> SegmentScan {
    let first_offset = SegmentHeader::get_padded_bytes(header.entries.len());
    let mut batches = Vec::new();
    let mut offset = first_offset;
    while offset < segment.len() {
        let batch = BatchDirectory::decode(segment, offset, header.salt);
        offset += batch.as_ref().map_or(BLOCK_BYTES, |batch| batch.span.length as usize);
        batches.extend(batch);
    }

    let mut scan = SegmentScan::default();
    scan.apply_states(&header.entries);
    let mut expected_offset = first_offset as u32;
    for (batch_index, batch) in batches.iter().enumerate() {
        if batch.span.start != expected_offset {
            scan.record_loss();
        }
        expected_offset = batch.span.get_end();
        let mut has_damaged_part = false;
        for entry in batch.entries.iter().filter_map(Entry::get_data) {
            let payload = segment.get(entry.span.start as usize..entry.span.get_end() as usize);
            if payload.is_some_and(|payload| compute_crc32c(payload) == entry.checksum) {
                scan.entries.push(entry);
            } else {
                has_damaged_part |= matches!(entry.record, Record::ReplicaPart { .. });
            }
        }
        // The states of a durable batch apply even so: a replica that lacks a part is then dropped.
        let is_torn = has_damaged_part && batch_index == batches.len() - 1 && batch.span.start >= durable_offset;
        if is_torn {
            let get_key = |entry: &Entry| if let Entry::Replica(key, _) = *entry { Some(key) } else { None };
            scan.torn_keys.extend(batch.entries.iter().filter_map(get_key));
        } else {
            scan.apply_states(&batch.entries);
        }
    }
    if expected_offset < durable_offset {
        scan.record_loss();
    }
    scan.end_offset = expected_offset.max(durable_offset);
    scan
}
