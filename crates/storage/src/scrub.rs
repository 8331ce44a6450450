//! Verifies what a restart depends on and fragment reads do not touch: segment headers, summaries and replica parts.
//!
//! The superblock and the head's batch directories change under a reader, so they are replaced instead of verified: the
//! writer stores the superblock again and starts a new head, whose header and the old head's summary come from memory.

use std::sync::atomic::Ordering;

use epochstore_protocol::{ReplicaKey, Result, compute_crc32c};

use crate::disk::tolerate_damage;
use crate::recovery::{has_valid_summary, read_headers};
use crate::shared::Shared;

/// How many parts or headers are read at once, which bounds the memory to 16 MiB.
const CONCURRENT_READ_COUNT: usize = 64;

/// Marks the damaged segments and parts, and returns the replicas with a damaged part, in ascending order.
pub async fn verify_replicas(shared: &Shared) -> Vec<ReplicaKey> {
    if let Err(error) = verify_headers(shared).await.and(verify_parts(shared).await) {
        tracing::warn!(%error, "cannot verify the whole log");
    }
    shared.is_renewal_requested.store(true, Ordering::Relaxed);
    shared.signal_writer(|_| ());
    let inventory = shared.inventory.lock();
    let damaged =
        inventory.lineages.values().filter(|lineage| lineage.parts.iter().any(|part| part.location.is_none()));
    let mut keys: Vec<_> = damaged.map(|lineage| lineage.key).collect();
    keys.sort();
    keys.dedup();
    keys
}

async fn verify_headers(shared: &Shared) -> Result<()> {
    let slots: Vec<u32> = shared.inventory.lock().segments.used.keys().copied().collect();
    for slots in slots.chunks(CONCURRENT_READ_COUNT) {
        let (files, states): (Vec<_>, Vec<_>) = {
            let used = &shared.inventory.lock().segments.used;
            // A new head has no records, and possibly no header yet.
            let segments =
                slots.iter().filter_map(|slot| used.get(slot)).filter(|segment| segment.live_record_count > 0);
            segments
                .map(|segment| {
                    (
                        (segment.pin.clone(), u64::from(segment.segment_bytes)),
                        (segment.salt, segment.filled_bytes.is_some()),
                    )
                })
                .unzip()
        };
        let headers = read_headers(&shared.reader, &files).await?;
        for (((pin, _), (salt, is_sealed)), header) in files.iter().zip(states).zip(headers) {
            let is_intact = match header.filter(|header| header.salt == salt) {
                Some(header) => !is_sealed || has_valid_summary(&shared.reader, pin, &header).await?,
                None => false,
            };
            if !is_intact {
                shared.inventory.lock().segments.mark_damaged(pin.get_slot());
            }
        }
    }
    Ok(())
}

async fn verify_parts(shared: &Shared) -> Result<()> {
    let lineages: Vec<u64> = shared.inventory.lock().lineages.keys().copied().collect();
    let mut parts: Vec<_> =
        lineages.into_iter().flat_map(|lineage| shared.inventory.lock().pin_parts(lineage, |_| true)).collect();
    parts.sort_by_key(|part| part.location);
    while !parts.is_empty() {
        let parts = parts.split_off(parts.len().saturating_sub(CONCURRENT_READ_COUNT));
        let results = shared.reader.read_spans(parts.iter().map(|part| (part.pin.clone(), part.location.span))).await;
        for (part, result) in parts.iter().zip(results) {
            if tolerate_damage(result)?.map(|bytes| compute_crc32c(&bytes)) != part.checksum {
                let mut inventory = shared.inventory.lock();
                inventory.segments.mark_damaged(part.pin.get_slot());
                if inventory.is_current(part) {
                    inventory.remove_record(part.record);
                }
            }
        }
    }
    Ok(())
}
