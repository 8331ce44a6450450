//! Answers queries at an epoch.

use std::ops::ControlFlow;

use bytes::Bytes;
use epochstore_protocol::{
    ChunkBox, ChunkRegion, Epoch, Error, MESSAGE_BYTES_MAX, ObjectId, Query, QueryResult, RESULT_ENTRY_COUNT_MAX,
    Result, Span, StripeLocation, StripeSlice, Threshold, Value, ValueData, ValueKey, VersionedValue, VisibleExtent,
    define_threshold,
};
use itertools::Itertools;
use smallvec::SmallVec;

use crate::chunk::{Chunk, ChunkKey};
use crate::container::Container;
use crate::piece::{ExtentPiece, Filter, LAST_EPOCH};
use crate::section::{ArchivedStripe, ArchivedValue};
use crate::value_table::{StoredData, make_first_key, select_visible};

/// Upper bound of the keys and inline values in one result, which leaves room for the rest of the message.
pub const RESULT_BYTES_MAX: usize = MESSAGE_BYTES_MAX / 4;
/// A listing continues in another page after this many entries, and the client splits a lookup with more extents.
pub(crate) const PAGE_ENTRY_COUNT_MAX: Threshold<usize> = define_threshold!(RESULT_ENTRY_COUNT_MAX, 2..=8);
/// A page of values has at most this many, so that inline ones stay within [`RESULT_BYTES_MAX`].
const PAGE_VALUE_COUNT_MAX: Threshold<usize> = define_threshold!(1024, 1..=4);

impl Container {
    pub fn run_query(&self, query: &Query, epoch: Epoch) -> Result<QueryResult> {
        self.check_readable(epoch)?;
        let epoch = epoch.min(LAST_EPOCH);
        match query {
            Query::Extents { object, regions } => self.find_extents(*object, regions, epoch),
            Query::Values(keys) => {
                self.find_values(keys, epoch).map(|(values, stripes)| QueryResult::Values { values, stripes })
            }
            Query::ListKeys { object, dkey_prefix, after } => {
                Ok(self.list_keys(*object, dkey_prefix, after.clone(), epoch))
            }
            Query::ListValues { object, dkey, akey_prefix, after } => {
                let first_key = ValueKey { object: *object, dkey: dkey.clone(), akey: akey_prefix.clone() };
                self.list_values(first_key, after.as_ref(), epoch)
            }
            Query::ListChunks { object, before, limit } => Ok(self.list_chunks(*object, *before, *limit, epoch)),
            Query::LastWrite(object) => Ok(QueryResult::WriteEpoch(self.find_last_write(*object, epoch))),
            Query::Changes { base, cursor } => self.list_changes(*base, cursor.as_deref(), epoch),
            Query::EpochOnly(_) | Query::EpochOfExtents(..) | Query::EpochOfValues(_) => Ok(QueryResult::Empty),
        }
    }

    fn find_extents(&self, object: ObjectId, regions: &[ChunkRegion], epoch: Epoch) -> Result<QueryResult> {
        let (mut extents, mut slots) = (Vec::new(), Vec::new());
        for (region_index, region) in (0..).zip(regions) {
            region.bounds.validate()?;
            let Some(chunk) = self.chunks.find_chunk(object, region)? else { continue };
            let (filter, view) = (Filter::select_visible(&region.bounds.0, epoch), chunk.find_view(epoch));
            let mut pieces = SmallVec::<[&ExtentPiece; 8]>::new();
            let mut add_piece = |piece| {
                if PAGE_ENTRY_COUNT_MAX.is_reached_by(extents.len() + pieces.len()) {
                    return ControlFlow::Break(());
                }
                pieces.push(piece);
                ControlFlow::Continue(())
            };
            let search = match &view {
                Some(view) => view.visit(&filter, &mut add_piece),
                None => chunk.visit_pieces(&filter, add_piece),
            };
            if search.is_break() {
                return Err(Error::ResultTooLarge);
            }
            pieces.sort_unstable();
            slots.extend(pieces.iter().map(|piece| piece.extent.slot));
            extents.reserve(pieces.len());
            extents.extend(pieces.into_iter().filter_map(|piece| {
                let visible = piece.footprint.bounds.to_box().intersect(&region.bounds)?;
                Some(VisibleExtent {
                    region_index,
                    extent: self.stripes.get_descriptor(piece.extent, region.chunk),
                    visible,
                })
            }));
        }
        let inline_stripes = self.stripes.inline.select_stripes(&slots);
        if inline_stripes.iter().map(|stripe| stripe.payload.len()).sum::<usize>() > RESULT_BYTES_MAX {
            return Err(Error::ResultTooLarge);
        }
        Ok(QueryResult::Extents { extents, stripes: self.stripes.get_locations(slots), inline_stripes })
    }

    fn find_values(
        &self,
        keys: &[ValueKey],
        epoch: Epoch,
    ) -> Result<(Vec<Option<VersionedValue>>, Vec<StripeLocation>)> {
        let (mut values, mut slots, mut stripes, mut inline_bytes) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for key in keys {
            let value = self.values.find_visible(key, epoch).map(|(epoch, value)| {
                if let StoredData::Inline(bytes) = &value.data {
                    inline_bytes += bytes.len();
                }
                VersionedValue { epoch, value: self.export_value(value, &mut slots) }
            });
            values.push(
                value.or_else(|| Some(export_archived_value(self.archive.find_value(key, epoch)?, &mut stripes))),
            );
            if values.len().max(slots.len() + stripes.len()) > RESULT_ENTRY_COUNT_MAX || inline_bytes > RESULT_BYTES_MAX
            {
                return Err(Error::ResultTooLarge);
            }
        }
        stripes.extend(self.stripes.get_locations(slots));
        stripes.sort_unstable_by_key(|location| location.id);
        stripes.dedup_by_key(|location| location.id);
        Ok((values, stripes))
    }

    fn list_keys(
        &self,
        object: ObjectId,
        dkey_prefix: &Bytes,
        after: Option<(Bytes, Bytes)>,
        epoch: Epoch,
    ) -> QueryResult {
        let first_key = make_first_key(object, dkey_prefix.clone());
        let after = after.map(|(dkey, akey)| ValueKey { object, dkey, akey });
        let first_key = after.as_ref().map_or(&first_key, |after| after.max(&first_key));
        let is_in_range = |key: &ValueKey| key.object == object && key.dkey.starts_with(dkey_prefix);
        let (mut keys, mut key_bytes) = (Vec::new(), 0);
        for key in self.iter_visible_keys(first_key, &is_in_range, epoch).filter(|key| Some(key) != after.as_ref()) {
            if PAGE_ENTRY_COUNT_MAX.is_reached_by(keys.len()) || key_bytes >= RESULT_BYTES_MAX {
                return QueryResult::Keys { keys, is_truncated: true };
            }
            key_bytes += key.dkey.len() + key.akey.len();
            keys.push((key.dkey, key.akey));
        }
        QueryResult::Keys { keys, is_truncated: false }
    }

    /// The akey of `prefix_key` is the prefix of the listed ones.
    fn list_values(&self, prefix_key: ValueKey, after: Option<&Bytes>, epoch: Epoch) -> Result<QueryResult> {
        let ValueKey { object, dkey, akey: prefix } = &prefix_key;
        let first_key =
            ValueKey { akey: after.map_or(prefix, |after| after.max(prefix)).clone(), ..prefix_key.clone() };
        let is_in_range = |key: &ValueKey| key.object == *object && key.dkey == dkey && key.akey.starts_with(prefix);
        let keys = self.iter_visible_keys(&first_key, &is_in_range, epoch).filter(|key| Some(&key.akey) != after);
        let keys = Vec::from_iter(keys.take(PAGE_VALUE_COUNT_MAX.get_value() + 1));
        let mut key_count = keys.len().min(PAGE_VALUE_COUNT_MAX.get_value_for(keys.len()));
        loop {
            match self.find_values(&keys[..key_count], epoch) {
                Ok((values, _)) => {
                    let is_truncated = key_count < keys.len();
                    let values = keys.into_iter().zip(values).filter_map(|(key, value)| Some((key.akey, value?)));
                    return Ok(QueryResult::ValuePage { values: values.collect(), is_truncated });
                }
                Err(Error::ResultTooLarge) if key_count > 1 => key_count /= 2,
                Err(error) => return Err(error),
            }
        }
    }

    /// Iterates from `first_key` in ascending order, up to the first key that fails `is_in_range`.
    fn iter_visible_keys(
        &self,
        first_key: &ValueKey,
        is_in_range: &impl Fn(&ValueKey) -> bool,
        epoch: Epoch,
    ) -> impl Iterator<Item = ValueKey> {
        let table_keys = (self.values.versions.range(first_key..).take_while(|(key, _)| is_in_range(key)))
            .filter_map(move |(key, versions)| select_visible(versions, epoch).map(|_| key.clone()));
        let archived_keys = self.archive.iter_differing_keys(first_key, first_key.object, [epoch, Epoch::MAX]);
        table_keys.merge(archived_keys.take_while(is_in_range))
    }

    fn find_last_write(&self, object: ObjectId, epoch: Epoch) -> Epoch {
        let slots = self.chunks.slots.range(ChunkKey::make_range((object, 0), (object, u64::MAX)));
        let find_write_epoch = |chunk: &Chunk| match epoch >= chunk.last_epoch {
            true => Some(chunk.last_epoch),
            false => {
                let pieces = chunk.find_pieces(&Filter::select_visible(&[], epoch));
                pieces.iter().map(|piece| piece.footprint.write_epoch).max()
            }
        };
        slots.filter_map(|(_, &slot)| find_write_epoch(&self.chunks.slab[slot])).max().unwrap_or_default()
    }

    fn list_chunks(&self, object: ObjectId, before: Option<u64>, limit: u32, epoch: Epoch) -> QueryResult {
        let Some(last_chunk) = before.map_or(Some(u64::MAX), |before| before.checked_sub(1)) else {
            return QueryResult::Chunks(Vec::new());
        };
        let slots = self.chunks.slots.range(ChunkKey::make_range((object, 0), (object, last_chunk))).rev();
        let regions = slots.filter_map(|(key, &slot)| {
            Some(ChunkRegion { chunk: key.chunk, bounds: compute_bounding_box(&self.chunks.slab[slot], epoch)? })
        });
        QueryResult::Chunks(regions.take(RESULT_ENTRY_COUNT_MAX.min(limit as usize)).collect())
    }
}

/// Returns `value` as a reader needs it, and appends its stripes to `stripes`.
fn export_archived_value(value: ArchivedValue, stripes: &mut Vec<StripeLocation>) -> VersionedValue {
    let export_stripe = |ArchivedStripe { location, .. }| {
        let slice = StripeSlice { stripe: location.id, range: Span::from_bounds(0, location.shape.payload_bytes) };
        stripes.push(location);
        slice
    };
    let data = ValueData::Striped(value.stripes.into_iter().map(export_stripe).collect());
    VersionedValue { epoch: value.epoch, value: Value { data, checksum: value.checksum } }
}

/// Returns the bounding box of the bytes that are visible at `epoch`.
fn compute_bounding_box(chunk: &Chunk, epoch: Epoch) -> Option<ChunkBox> {
    if epoch >= chunk.last_epoch {
        return chunk.latest.get_envelope().map(|envelope| envelope.bounds.to_box());
    }
    let pieces = chunk.find_pieces(&Filter::select_visible(&[], epoch));
    let mut bounds = pieces.first()?.footprint.bounds.clone();
    pieces.iter().for_each(|piece| bounds.include(&piece.footprint.bounds));
    Some(bounds.to_box())
}
