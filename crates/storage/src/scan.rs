//! Reads a segment's batches one by one, and tells a torn tail from corruption.
//!
//! The watermark and each valid batch name an offset up to which the segment was durable. An invalid batch below the highest
//! of them is corruption. From the first one above it, the batches are the torn tail: they were in progress together, and
//! none of their replica writes was acknowledged, because that needs the watermark. Intact fragments are kept everywhere.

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
    /// The replicas whose changes in the torn tail were ignored.
    pub torn_keys: Vec<ReplicaKey>,
}

impl SegmentScan {
    fn apply_states(&mut self, entries: &[Entry]) {
        for entry in entries {
            match *entry {
                Entry::Replica(key, Some(state)) => drop(self.states.insert(key, state)),
                Entry::Replica(key, None) => drop(self.states.remove(&key)),
                Entry::Data(_) | Entry::DurableOffset(_) => {}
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
    let durable_offset = batches.iter().map(BatchDirectory::get_durable_offset).fold(durable_offset, u32::max);
    let mut is_torn = false;
    for batch in &batches {
        if batch.span.start != expected_offset {
            if expected_offset < durable_offset {
                scan.record_loss();
            }
            is_torn |= batch.span.start > durable_offset;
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
        is_torn |= has_damaged_part && batch.span.start >= durable_offset;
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

#[cfg(test)]
mod tests {
    use epochstore_protocol::{PoolId, Span};

    use super::*;
    use crate::format::Identity;
    use crate::tests::fixture::{get_copy, get_replica_key, get_scope};

    const BATCH_COUNT: u32 = 4;
    const BLOCK: u32 = BLOCK_BYTES as u32;
    const PART_OFFSET: u32 = 1000;

    /// Batch `index` fills block `index + 1` with a fragment and replica `index`, and knows `durable_counts[index]` batches
    /// to be durable.
    fn encode_segment(header: &SegmentHeader, durable_counts: [u32; BATCH_COUNT as usize]) -> Vec<u8> {
        let mut segment = vec![0; ((BATCH_COUNT + 1) * BLOCK) as usize];
        for (index, durable_count) in (0..).zip(durable_counts) {
            let span = Span { start: (index + 1) * BLOCK, length: BLOCK };
            let locate = |record, offset| {
                let span = Span { start: span.start + offset, length: 1 };
                Entry::Data(DataEntry { record, span, checksum: compute_crc32c(&[0]) })
            };
            let mut entries = vec![
                locate(Record::ReplicaPart { lineage: index.into(), index: 0, ends_record: true }, PART_OFFSET),
                locate(Record::Fragment { scope: get_scope(index), copy: get_copy(index, 1) }, PART_OFFSET + 1),
                Entry::Replica(get_replica_key(index as u16), Some(ReplicaState::new(index.into()))),
            ];
            entries.extend((durable_count < index).then_some(Entry::DurableOffset((durable_count + 1) * BLOCK)));
            let frame = BatchDirectory { span, entries }.encode(header.salt);
            segment[span.start as usize..][..frame.len()].copy_from_slice(&frame);
        }
        segment
    }

    /// Covers every combination of intact batches, lost directories and damaged parts, under every watermark.
    #[test]
    fn an_invalid_batch_is_corruption_exactly_if_the_watermark_or_a_valid_batch_shows_that_it_was_durable() {
        let identity = Identity { pool: PoolId(1), reserved: 0, directory_id: 2 };
        let header = SegmentHeader { identity, generation: 1, salt: 3, segment_bytes: 2 << 20, entries: Vec::new() };
        let scenarios = itertools::iproduct!(
            [[0, 1, 2, 3], [0, 0, 0, 0], [0, 0, 1, 2], [0, 1, 1, 1], [0, 0, 2, 2]],
            0..3_u32.pow(BATCH_COUNT),
            0..=BATCH_COUNT
        );
        for scenario @ (durable_counts, damage_code, watermark_count) in scenarios {
            let list_damaged =
                |kind| Vec::from_iter((0..BATCH_COUNT).filter(|&index| damage_code / 3_u32.pow(index) % 3 == kind));
            let (lost, partial) = (list_damaged(1), list_damaged(2));
            let mut segment = encode_segment(&header, durable_counts);
            lost.iter().for_each(|index| segment[((index + 1) * BLOCK) as usize] ^= 1);
            partial.iter().for_each(|index| segment[((index + 1) * BLOCK + PART_OFFSET) as usize] ^= 1);
            let scan = scan_segment(&segment, &header, (watermark_count + 1) * BLOCK);

            let valid = Vec::from_iter((0..BATCH_COUNT).filter(|index| !lost.contains(index)));
            let durable_count =
                valid.iter().map(|&index| durable_counts[index as usize]).fold(watermark_count, u32::max);
            let last_loss = lost.iter().copied().rfind(|&index| index < durable_count);
            let first_torn = lost.iter().chain(&partial).copied().filter(|&index| index >= durable_count).min();
            let expected = last_loss.map_or(0, |index| index + 1)..first_torn.unwrap_or(BATCH_COUNT);
            let actual = Vec::from_iter(scan.states.keys().map(|key| u32::from(key.group.0)));
            assert_eq!((scan.is_corrupt, actual), (last_loss.is_some(), expected.collect()), "{scenario:?}");
            let fragments = scan.entries.iter().filter(|entry| matches!(entry.record, Record::Fragment { .. }));
            assert_eq!(Vec::from_iter(fragments.map(|entry| entry.span.start / BLOCK - 1)), valid, "{scenario:?}");
        }
    }
}
