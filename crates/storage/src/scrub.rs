//! Verifies what a restart depends on and fragment reads do not touch: segment headers, summaries and replica parts.
//!
//! The superblock and the head's batch directories change under a reader, so they are replaced instead of verified: the
//! writer stores the superblock again and starts a new head, whose header and the old head's summary come from memory.

use std::sync::atomic::Ordering;

use epochstore_protocol::{ReplicaKey, compute_crc32c};
use foldhash::HashSet;

use crate::disk::tolerate_damage;
use crate::format::Record;
use crate::recovery::{has_valid_summary, read_headers};
use crate::shared::Shared;

/// How many parts or headers are read at once, which bounds the memory to 16 MiB.
const CONCURRENT_READ_COUNT: usize = 64;

/// Marks the damaged segments and parts, and returns the replicas with a damaged part, in ascending order.
///
/// What cannot be read is treated alike, so that it is stored again before a restart needs it. But it stays in the
/// inventory until then, because it may be intact.
pub async fn verify_replicas(shared: &Shared) -> Vec<ReplicaKey> {
    verify_headers(shared).await;
    let unreadable_lineages = verify_parts(shared).await;
    shared.is_renewal_requested.store(true, Ordering::Relaxed);
    shared.signal_writer(|_| ());
    let inventory = shared.inventory.lock();
    let damaged = inventory.lineages.iter().filter(|(id, lineage)| {
        unreadable_lineages.contains(id) || lineage.parts.iter().any(|part| part.location.is_none())
    });
    let mut keys: Vec<_> = damaged.map(|(_, lineage)| lineage.key).collect();
    keys.sort();
    keys.dedup();
    keys
}

async fn verify_headers(shared: &Shared) {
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
        let headers = read_headers(&shared.reader, &files).await;
        for (((pin, _), (salt, is_sealed)), header) in files.iter().zip(states).zip(headers) {
            let is_intact = match header.map(|header| header.filter(|header| header.salt == salt)) {
                Ok(Some(header)) if is_sealed => has_valid_summary(&shared.reader, pin, &header).await,
                result => result.map(|header| header.is_some()),
            };
            if !shared.access.is_open() {
                return;
            }
            if is_intact.inspect_err(|error| tracing::warn!(%error, "cannot verify a segment")) != Ok(true) {
                shared.inventory.lock().segments.mark_damaged(pin.get_slot());
            }
        }
    }
}

/// Returns the lineages with a part whose read failed.
async fn verify_parts(shared: &Shared) -> HashSet<u64> {
    let mut unreadable_lineages = HashSet::default();
    let lineages: Vec<u64> = shared.inventory.lock().lineages.keys().copied().collect();
    let mut parts: Vec<_> =
        lineages.into_iter().flat_map(|lineage| shared.inventory.lock().pin_parts(lineage, |_| true)).collect();
    parts.sort_by_key(|part| part.location);
    while !parts.is_empty() {
        let parts = parts.split_off(parts.len().saturating_sub(CONCURRENT_READ_COUNT));
        let results = shared.reader.read_spans(parts.iter().map(|part| (part.pin.clone(), part.location.span))).await;
        for (part, result) in parts.iter().zip(results) {
            let checksum = tolerate_damage(result.map(|bytes| compute_crc32c(&bytes)));
            if checksum == Ok(part.checksum) || !shared.access.is_open() {
                continue;
            }
            let mut inventory = shared.inventory.lock();
            inventory.segments.mark_damaged(part.pin.get_slot());
            match (checksum, part.record) {
                (Ok(_), _) if inventory.is_current(part) => inventory.remove_record(part.record),
                (Err(error), Record::ReplicaPart { lineage, .. }) if unreadable_lineages.insert(lineage) => {
                    tracing::warn!(%error, "cannot verify a replica");
                }
                _ => {}
            }
        }
    }
    unreadable_lineages
}
