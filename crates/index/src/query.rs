//! Answers queries at an epoch.

use std::ops::{Bound, ControlFlow};

use bytes::Bytes;
use epochstore_protocol::{
    ChunkBox, ChunkRegion, Epoch, Error, MESSAGE_BYTES_MAX, ObjectId, Query, QueryResult, RESULT_ENTRY_COUNT_MAX,
    Result, Threshold, ValueKey, VersionedValue, VisibleExtent, define_threshold,
};
use smallvec::SmallVec;

use crate::chunk::{Chunk, ChunkKey};
use crate::container::Container;
use crate::piece::{ExtentPiece, Filter, LAST_EPOCH};
use crate::value_table::{StoredData, make_first_key, select_visible};

/// Upper bound of the keys and inline values in one result, which leaves room for the rest of the message.
pub const RESULT_BYTES_MAX: usize = MESSAGE_BYTES_MAX / 4;
/// A listing continues in another page after this many entries, and the client splits a lookup with more extents.
pub(crate) const PAGE_ENTRY_COUNT_MAX: Threshold<usize> = define_threshold!(RESULT_ENTRY_COUNT_MAX, 2..=8);

impl Container {
    pub fn run_query(&self, query: &Query, epoch: Epoch) -> Result<QueryResult> {
        self.check_readable(epoch)?;
        let epoch = epoch.min(LAST_EPOCH);
        match query {
            Query::Extents { object, regions } => self.find_extents(*object, regions, epoch),
            Query::Values(keys) => self.find_values(keys, epoch),
            Query::ListKeys { object, dkey_prefix, after } => {
                Ok(self.list_keys(*object, dkey_prefix, after.clone(), epoch))
            }
            Query::ListChunks { object, before, limit } => Ok(self.list_chunks(*object, *before, *limit, epoch)),
            Query::Changes { base, cursor } => self.list_changes(*base, cursor.as_deref(), epoch),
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

    fn find_values(&self, keys: &[ValueKey], epoch: Epoch) -> Result<QueryResult> {
        let (mut values, mut slots, mut inline_bytes) = (Vec::new(), Vec::new(), 0);
        for key in keys {
            values.push(self.values.find_visible(key, epoch).map(|(epoch, value)| {
                if let StoredData::Inline(bytes) = &value.data {
                    inline_bytes += bytes.len();
                }
                VersionedValue { epoch, value: self.export_value(value, &mut slots) }
            }));
            if values.len().max(slots.len()) > RESULT_ENTRY_COUNT_MAX || inline_bytes > RESULT_BYTES_MAX {
                return Err(Error::ResultTooLarge);
            }
        }
        Ok(QueryResult::Values { values, stripes: self.stripes.get_locations(slots) })
    }

    fn list_keys(
        &self,
        object: ObjectId,
        dkey_prefix: &Bytes,
        after: Option<(Bytes, Bytes)>,
        epoch: Epoch,
    ) -> QueryResult {
        let first_key = make_first_key(object, dkey_prefix.clone());
        let start = match after.map(|(dkey, akey)| ValueKey { object, dkey, akey }) {
            Some(after) if after >= first_key => Bound::Excluded(after),
            _ => Bound::Included(first_key),
        };
        let visible = (self.values.versions.range((start, Bound::Unbounded)))
            .take_while(|(key, _)| key.object == object && key.dkey.starts_with(dkey_prefix))
            .filter(|(_, versions)| select_visible(versions, epoch).is_some());
        let (mut keys, mut key_bytes) = (Vec::new(), 0);
        for (key, _) in visible {
            if PAGE_ENTRY_COUNT_MAX.is_reached_by(keys.len()) || key_bytes >= RESULT_BYTES_MAX {
                return QueryResult::Keys { keys, is_truncated: true };
            }
            key_bytes += key.dkey.len() + key.akey.len();
            keys.push((key.dkey.clone(), key.akey.clone()));
        }
        QueryResult::Keys { keys, is_truncated: false }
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
