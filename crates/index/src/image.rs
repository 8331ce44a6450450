//! The serialized index.
//!
//! An image holds the primary state with its slot numbers, and omits every lookup table and counter. Decoding
//! derives those again, and on the way checks each reference that later calls follow without a check.

use epochstore_protocol::{Error, InlineStripe, Result, decode, encode_into};

use crate::bounds::Bounds;
use crate::consistency::ensure_consistent;
use crate::container::Container;
use crate::expiry::{Subject, make_piece_expiry};
use crate::group_index::GroupIndex;
use crate::intent::Intent;
use crate::piece::{Filter, LAST_EPOCH};
use crate::value_table::make_version_expiry;

/// The first byte of an image. Version 1 lacks the last section, which has the inline stripes of each container.
const FORMAT_VERSION: u8 = 2;

impl GroupIndex {
    /// Serializes the index. Indexes that applied the same calls have the same encoding.
    pub fn encode(&self) -> Vec<u8> {
        encode_index(self)
    }

    /// Restores an index that behaves exactly like the encoded one. Fails with `Malformed` on inconsistent bytes.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        decode_index(bytes)
    }
}

fn encode_index(index: &GroupIndex) -> Vec<u8> {
    let inline_stripes: Vec<_> =
        index.containers.values().map(|container| container.stripes.inline.list_stripes()).collect();
    encode_into(&(&index.containers, &index.intents, inline_stripes), vec![FORMAT_VERSION])
}

fn decode_index(bytes: &[u8]) -> Result<GroupIndex> {
    let (containers, intents, inline_stripes): (_, _, Vec<Vec<InlineStripe>>) = match bytes {
        [1, body @ ..] => decode(body).map(|(containers, intents)| (containers, intents, Vec::new()))?,
        [FORMAT_VERSION, body @ ..] => decode(body)?,
        _ => {
            let actual = bytes.first();
            return Err(Error::Malformed(format!(
                "index image has format version {actual:?}, expected 1 to {FORMAT_VERSION}"
            )));
        }
    };
    let mut index = GroupIndex { containers, intents, ..GroupIndex::default() };
    index.guard_intents.extend(index.intents.iter().filter(|(_, intent)| intent.is_guard()).map(|(id, _)| *id));
    for intent in index.intents.values() {
        let container = index.containers.entry(intent.update.container).or_default();
        ensure_consistent(intent.slots.len() == intent.update.stripes.len(), "an intent has the wrong slot count")?;
        for (slot, location) in intent.slots.iter().zip(&intent.update.stripes) {
            slot.map_or(Ok(()), |slot| container.stripes.restore_hold(slot, location))?;
        }
    }
    let mut inline_stripes = inline_stripes.into_iter();
    for container in index.containers.values_mut() {
        restore_container(container, inline_stripes.next().unwrap_or_default()).map_err(|error| match error {
            Error::InvalidArgument(message) => Error::Malformed(format!("index image has an {message}")),
            other => other,
        })?;
    }
    index.memory_bytes = index.containers.values().map(Container::estimate_memory_bytes).sum::<usize>()
        + index.intents.values().map(Intent::estimate_memory_bytes).sum::<usize>();
    index.inline_bytes = index.containers.values().map(|container| container.stripes.inline.get_memory_bytes()).sum();
    Ok(index)
}

fn restore_container(container: &mut Container, inline_stripes: Vec<InlineStripe>) -> Result<()> {
    let retention = &container.retention;
    let is_ascending = retention.pins.iter().chain([&retention.horizon]).is_sorted_by(|left, right| left < right);
    ensure_consistent(is_ascending && retention.horizon <= LAST_EPOCH, "the pins and the horizon are not ascending")?;
    restore_chunks(container)?;
    restore_values(container)?;
    container.stripes.finish_restore(inline_stripes)?;
    for &extent in &container.unmeasured_extents {
        let is_valid =
            container.stripes.find_extent(extent).is_some_and(|stored| !stored.is_value && stored.reference_count > 0);
        ensure_consistent(is_valid, "an unmeasured extent is unreferenced")?;
    }
    container.punch_memory_bytes = container.punches.iter().map(|(scope, _)| scope.estimate_memory_bytes()).sum();
    let punches = container.punches.iter().map(|(scope, epoch)| (*epoch, Subject::Punch(Box::new(scope.clone()))));
    let tombstones =
        container.destroyed_objects.iter().map(|(&object, &epoch)| (epoch, Subject::Tombstone(Box::new(object))));
    container.expiries.extend(punches.chain(tombstones));
    Ok(())
}

fn restore_chunks(container: &mut Container) -> Result<()> {
    let mut expiries = Vec::new();
    for (chunk_slot, chunk) in container.chunks.slab.iter_from(0) {
        let is_distinct = container.chunks.slots.insert(chunk.key, chunk_slot).is_none();
        ensure_consistent(is_distinct && chunk.get_piece_count() > 0, "a chunk is repeated or empty")?;
        container.piece_count += chunk.get_piece_count() as u64;
        container.merge_queue.extend(chunk.merge.pass.map(|pass| (pass.due_epoch, chunk_slot)));
        for (tree, is_latest) in [(&chunk.latest, true), (&chunk.history, false)] {
            let mut pieces = Vec::new();
            tree.collect_into(&Filter::new(&[]), &mut pieces);
            for piece in pieces {
                let footprint = &piece.footprint;
                container.piece_memory_bytes += footprint.estimate_memory_bytes();
                let is_valid =
                    footprint.is_latest() == is_latest && footprint.bounds.len() == chunk.key.dimension_count.into();
                ensure_consistent(is_valid, "a piece is in the wrong tree")?;
                if !piece.is_tombstone() {
                    container.stripes.restore_reference(
                        piece.extent,
                        Some(chunk_slot),
                        &footprint.bounds,
                        footprint.write_epoch,
                    )?;
                }
                expiries.extend((!is_latest).then(|| make_piece_expiry(chunk_slot, footprint)));
            }
        }
    }
    let expiry_count = expiries.len();
    container.expiries = expiries.into_iter().collect();
    ensure_consistent(container.expiries.len() == expiry_count, "a piece is repeated")
}

fn restore_values(container: &mut Container) -> Result<()> {
    for (key, versions) in &container.values.versions {
        let is_ascending = versions.iter().is_sorted_by(|left, right| left.epoch < right.epoch);
        ensure_consistent(is_ascending && !versions.is_empty(), "a key's versions are missing or not ascending")?;
        container.values.version_count += versions.len() as u64;
        container.expiries.extend((0..versions.len()).filter_map(|index| make_version_expiry(key, versions, index)));
        for version in versions {
            container.values.version_memory_bytes += version.estimate_memory_bytes(key);
            for slice in version.get_slices() {
                let owner = container.values.extent_keys.entry(slice.extent).or_insert_with(|| key.clone());
                ensure_consistent(owner == key && slice.range.length > 0, "a value's slice is shared or empty")?;
                container.stripes.restore_reference(slice.extent, None, &Bounds::Linear(slice.range), version.epoch)?;
            }
        }
    }
    Ok(())
}
