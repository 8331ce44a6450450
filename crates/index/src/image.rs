//! The serialized index.
//!
//! An image holds the primary state with its slot numbers, and omits every lookup table and counter. Decoding
//! derives those again, and on the way checks each reference that later calls follow without a check.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochstore_protocol::{CommitId, ContainerId, Error, InlineStripe, Result, Rope, decode, encode};

use crate::archive::Archive;
use crate::bounds::Bounds;
use crate::consistency::ensure_consistent;
use crate::container::Container;
use crate::expiry::{Subject, make_piece_expiry};
use crate::group_index::GroupIndex;
use crate::intent::Intent;
use crate::piece::{Filter, LAST_EPOCH};
use crate::value_table::make_version_expiry;

/// The first byte of an image. Version 1 lacks the inline stripes of each container. Version 3 adds the length of that
/// encoding before it, and the archive of each container after it.
const FORMAT_VERSION: u8 = 3;

impl GroupIndex {
    /// Serializes the index. The result shares the archives' bytes, so the time does not depend on their stripes.
    /// Indexes that applied the same calls have the same encoding.
    pub fn encode(&self) -> Rope {
        let inline_stripes = Vec::from_iter(self.containers.values().map(|state| state.stripes.inline.list_stripes()));
        let mut image = Rope::from(Bytes::from_static(&[FORMAT_VERSION]));
        image.push_delimited(encode(&(&self.containers, &self.intents, inline_stripes)).into());
        self.containers.values().for_each(|container| container.archive.encode_into(&mut image));
        image
    }

    /// Restores an index that behaves exactly like the encoded one. Fails with `Malformed` on inconsistent bytes.
    pub fn decode(mut image: Rope) -> Result<Self> {
        // One section would otherwise keep the whole of a contiguous image in memory.
        let is_contiguous = image.iter_parts().len() == 1;
        let retain_bytes = |bytes: Bytes| if is_contiguous { Bytes::copy_from_slice(&bytes) } else { bytes };
        let version = image.take_prefix(1).map(|bytes| bytes[0]);
        restore_index(match version {
            Some(1) => decode(&image.into_bytes()).map(|(containers, intents)| (containers, intents, Vec::new()))?,
            Some(2) => decode(&image.into_bytes())?,
            Some(FORMAT_VERSION) => {
                let mut primary: PrimaryState = decode(&image.take_delimited().unwrap_or_default())?;
                for container in primary.0.values_mut() {
                    container.archive = Archive::decode_from(&mut image, retain_bytes)?;
                }
                ensure_consistent(image.get_length() == 0, "bytes follow the last archive").map(|()| primary)?
            }
            _ => {
                let message = format!("index image has format version {version:?}, expected 1 to {FORMAT_VERSION}");
                return Err(Error::Malformed(message));
            }
        })
    }
}

type PrimaryState = (BTreeMap<ContainerId, Container>, BTreeMap<CommitId, Intent>, Vec<Vec<InlineStripe>>);

fn restore_index((containers, intents, inline_stripes): PrimaryState) -> Result<GroupIndex> {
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
    index.entry_count = index.containers.values().map(Container::count_entries).sum();
    index.inline_bytes = index.containers.values().map(|container| container.stripes.inline.get_memory_bytes()).sum();
    let deleting = index.containers.iter().filter(|(_, container)| container.has_many_deletions());
    index.deleting_containers = deleting.map(|(&id, _)| id).collect();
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
    let sections = container.archive.iter_ends().map(|end| (end, Subject::Sections));
    container.expiries.extend(punches.chain(tombstones).chain(sections));
    let is_settled = container.archive.iter_ends().all(|end| end <= container.retention.horizon);
    ensure_consistent(is_settled, "a section ends above the horizon")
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
            container.values.tombstone_count += usize::from(version.value.is_none());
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
