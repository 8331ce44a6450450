//! Verifies that a restart would find every part of every replica.

use std::sync::atomic::Ordering;

use epochstore_protocol::{ReplicaKey, Result, compute_crc32c};
use foldhash::HashSet;

use crate::disk::tolerate_damage;
use crate::inventory::PinnedRecord;
use crate::recovery::read_headers;
use crate::shared::Shared;

/// How many parts are read at once, which bounds the memory to 16 MiB.
const CONCURRENT_PART_COUNT: usize = 64;

/// Marks the damaged parts, and returns the replicas that have any, in ascending order.
pub async fn verify_replicas(shared: &Shared) -> Vec<ReplicaKey> {
    let lineages: Vec<u64> = shared.inventory.lock().lineages.keys().copied().collect();
    let mut parts: Vec<_> =
        lineages.into_iter().flat_map(|lineage| shared.inventory.lock().pin_parts(lineage, |_| true)).collect();
    parts.sort_by_key(|part| part.location);
    if let Err(error) = verify_parts(shared, parts).await {
        tracing::warn!(%error, "cannot verify all replicas");
    }

    let inventory = shared.inventory.lock();
    let damaged =
        inventory.lineages.values().filter(|lineage| lineage.parts.iter().any(|part| part.location.is_none()));
    let mut keys: Vec<_> = damaged.map(|lineage| lineage.key).collect();
    drop(inventory);
    keys.sort();
    keys.dedup();
    if !keys.is_empty() {
        // The head itself may be damaged or deleted, so the repaired replicas go to a new segment.
        shared.is_new_segment_requested.store(true, Ordering::Relaxed);
        shared.signal_writer(|_| ());
    }
    keys
}

async fn verify_parts(shared: &Shared, mut parts: Vec<PinnedRecord>) -> Result<()> {
    let damaged_slots = find_damaged_headers(shared, &parts).await?;
    while !parts.is_empty() {
        let parts = parts.split_off(parts.len().saturating_sub(CONCURRENT_PART_COUNT));
        let results = shared.reader.read_spans(parts.iter().map(|part| (part.pin.clone(), part.location.span))).await;
        for (part, result) in parts.iter().zip(results) {
            let checksum = tolerate_damage(result)?.map(|bytes| compute_crc32c(&bytes));
            if checksum != part.checksum || damaged_slots.contains(&part.location.slot) {
                let mut inventory = shared.inventory.lock();
                if inventory.is_current(part) {
                    inventory.remove_record(part.record);
                }
            }
        }
    }
    Ok(())
}

/// Returns the segments of `parts` that recovery would not recognize.
async fn find_damaged_headers(shared: &Shared, parts: &[PinnedRecord]) -> Result<HashSet<u32>> {
    let (files, salts): (Vec<_>, Vec<_>) = {
        let inventory = shared.inventory.lock();
        let slots = parts.chunk_by(|left, right| left.location.slot == right.location.slot);
        let segments = slots.filter_map(|parts| inventory.segments.used.get(&parts[0].location.slot));
        segments.map(|segment| ((segment.pin.clone(), u64::from(segment.segment_bytes)), segment.salt)).unzip()
    };
    let headers = read_headers(&shared.reader, &files).await?;
    let is_damaged =
        headers.into_iter().zip(salts).map(|(header, salt)| header.is_none_or(|header| header.salt != salt));
    Ok(files.iter().zip(is_damaged).filter(|&(_, is_damaged)| is_damaged).map(|((pin, _), _)| pin.get_slot()).collect())
}
