//! Asks group leaders which stored extents are visible in the pieces of a read.

use std::sync::Arc;

use epochstore_protocol::{
    ChunkBox, ChunkRegion, GroupId, InlineStripe, Query, QueryResult, StripeId, StripeLocation, Threshold,
    VisibleExtent, define_threshold,
};
use foldhash::HashMap;

use super::fetch::Prefetch;
use super::pieces::{ChunkPiece, Layout};
use super::{Array, Selection};
use crate::support::reject_reply;
use crate::view::View;
use crate::{Epoch, Error, ReadPosition, Result};

/// Upper bound of the regions in one query, so that one extent per region is well within the result limit.
const QUERY_REGION_COUNT_MAX: Threshold<usize> = define_threshold!(16_384, 1..=8);
/// Upper bound of the chunks in one page of a size query.
const SIZE_PAGE_CHUNK_COUNT_MAX: Threshold<u64> = define_threshold!(4096, 1..=3);

/// What a read needs from one stripe.
pub(super) struct StripeRead {
    pub(super) group: GroupId,
    pub(super) location: StripeLocation,
    pub(super) parts: Vec<StoredPiece>,
    /// Bytes of the stripe that need no further request.
    pub(super) prefetches: Vec<Arc<Prefetch>>,
}

/// A visible part of an extent.
pub(super) struct StoredPiece {
    /// The box, and its position in the caller's buffer.
    pub(super) piece: ChunkPiece,
    /// Its position in the stripe's payload.
    pub(super) source: Layout,
}

impl Array {
    /// Finds the stored parts of `pieces`. The remainder is unwritten.
    pub(super) async fn look_up_pieces(&self, view: &mut View<'_>, pieces: Vec<ChunkPiece>) -> Result<Vec<StripeRead>> {
        let mut batches = Vec::new();
        for (group, mut pieces) in self.partition_pieces(pieces) {
            while QUERY_REGION_COUNT_MAX.is_exceeded_by(pieces.len()) {
                batches.push((group, pieces.split_off(pieces.len() - QUERY_REGION_COUNT_MAX.get_value())));
            }
            batches.push((group, pieces));
        }
        let mut reads = Vec::new();
        while !batches.is_empty() {
            let queries = batches.iter().map(|(group, pieces)| {
                let regions = pieces.iter().map(|piece| piece.region.clone()).collect();
                (*group, Query::Extents { object: self.get_object(), regions })
            });
            let queries = queries.collect();
            let results = view.run_splittable_queries(queries).await?;
            for ((group, pieces), result) in std::mem::take(&mut batches).into_iter().zip(results) {
                match result {
                    Some(QueryResult::Extents { extents, stripes, inline_stripes }) => {
                        reads.extend(self.sort_by_stripe(group, &pieces, extents, stripes, &inline_stripes)?);
                    }
                    Some(other) => return Err(reject_reply(other)),
                    None => batches.extend(bisect_batch(pieces)?.map(|half| (group, half))),
                }
            }
        }
        Ok(reads)
    }

    /// Verifies a leader's answer, so that no later offset computation can leave its buffer.
    fn sort_by_stripe(
        &self,
        group: GroupId,
        pieces: &[ChunkPiece],
        extents: Vec<VisibleExtent>,
        stripes: Vec<StripeLocation>,
        inline_stripes: &[InlineStripe],
    ) -> Result<Vec<StripeRead>> {
        let create_read = |location, prefetches| StripeRead { group, location, parts: Vec::new(), prefetches };
        let mut reads: Vec<_> = stripes.into_iter().map(|location| create_read(location, Vec::new())).collect();
        for stripe in inline_stripes {
            reads.push(create_read(
                stripe.get_location(),
                vec![Prefetch::from_payload(stripe.verify_payload()?.clone())],
            ));
        }
        let indexes: HashMap<StripeId, usize> = reads.iter().map(|read| read.location.id).zip(0..).collect();
        for VisibleExtent { region_index, extent, visible } in extents {
            if extent.checksum != extent.compute_checksum(self.get_container().get_id(), self.get_object()) {
                return Err(Error::Corrupt(format!("{extent:?} from group {group} does not match its checksum")));
            }
            let (Some(piece), Some(&index)) = (pieces.get(region_index as usize), indexes.get(&extent.stripe)) else {
                return Err(reject_reply(extent));
            };
            let stored = &extent.region.bounds;
            let contains_visible = |outer: &ChunkBox| outer.intersect(&visible).as_ref() == Some(&visible);
            let is_consistent = stored.validate().is_ok()
                && extent.region.chunk == piece.region.chunk
                && contains_visible(stored)
                && contains_visible(&piece.region.bounds)
                && u64::from(extent.offset) + stored.get_byte_count()
                    <= reads[index].location.shape.payload_bytes.into();
            if !is_consistent {
                return Err(reject_reply((extent, visible)));
            }
            let source = Layout::new_dense(extent.offset.into(), stored).narrow(stored, &visible);
            reads[index].parts.push(StoredPiece { piece: piece.narrow(visible), source });
        }
        reads.retain(|read| !read.parts.is_empty());
        Ok(reads)
    }

    /// Returns the written parts of the whole array, in no particular order.
    pub(crate) async fn look_up_all_written(&self, view: &mut View<'_>) -> Result<Vec<Selection>> {
        let mut written = Vec::new();
        self.visit_written_in_view(view, |selection| written.push(selection)).await?;
        Ok(written)
    }

    /// Calls `visit` with each written box at `epoch`, from metadata alone. They are disjoint, and each is in one chunk.
    pub async fn visit_written_boxes(&self, epoch: Epoch, visit: impl FnMut(Selection)) -> Result<()> {
        self.visit_written_in_view(&mut self.open_view(&ReadPosition::Epoch(epoch)).await?, visit).await
    }

    async fn visit_written_in_view(&self, view: &mut View<'_>, mut visit: impl FnMut(Selection)) -> Result<()> {
        let (object, limit) = (self.get_object(), SIZE_PAGE_CHUNK_COUNT_MAX.get_value() as u32);
        let convert = |region: &ChunkRegion| self.get_definition().convert_to_selection(region.chunk, &region.bounds);
        for group in self.get_container().list_array_groups(self.get_record()) {
            let mut before = None;
            loop {
                let result = view.run_queries(vec![(group, Query::ListChunks { object, before, limit })]).await?.pop();
                let Some(QueryResult::Chunks(regions)) = result else { return Err(reject_reply(result)) };
                let Some(last) = regions.last() else { break };
                before = Some(last.chunk);
                let boxes =
                    regions.iter().filter_map(|region| convert(region).transpose()).collect::<Result<Vec<_>>>()?;
                for read in self.look_up_pieces(view, self.cut_selections(&boxes, None)?.0).await? {
                    for part in &read.parts {
                        convert(&part.piece.region)?.into_iter().for_each(&mut visit);
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns one more than the highest index in the first dimension that has written data, or 0.
    pub(super) async fn look_up_size(&self, view: &mut View<'_>) -> Result<u64> {
        let (definition, object) = (self.get_definition(), self.get_object());
        // Any chunk of the highest row of chunks can reach furthest.
        let row_chunk_count = definition.get_grid()[1..].iter().product::<u64>().max(1);
        let limit = SIZE_PAGE_CHUNK_COUNT_MAX.limit_size(row_chunk_count) as u32;
        // Another handle of an owned array may be longer.
        let before = Some(definition.get_chunk_count());
        let groups = self.get_container().list_array_groups(self.get_record()).into_iter();
        let mut queries: Vec<_> = groups.map(|group| (group, Query::ListChunks { object, before, limit })).collect();
        let mut size = 0;
        while !queries.is_empty() {
            let results = view.run_queries(queries.clone()).await?;
            for ((group, _), result) in std::mem::take(&mut queries).into_iter().zip(results) {
                let QueryResult::Chunks(regions) = result else { return Err(reject_reply(result)) };
                for ChunkRegion { chunk, bounds } in &regions {
                    if let Some(selection) = definition.convert_to_selection(*chunk, bounds)? {
                        size = size.max(selection.start[0].saturating_add(selection.count[0]));
                    }
                }
                if let (Some(first), Some(last)) = (regions.first(), regions.get(limit as usize - 1))
                    && first.chunk / row_chunk_count * row_chunk_count < last.chunk
                {
                    queries.push((group, Query::ListChunks { object, before: Some(last.chunk), limit }));
                }
            }
        }
        Ok(size)
    }

    pub(super) async fn look_up_last_write(&self, view: &mut View<'_>) -> Result<Epoch> {
        let groups = self.get_container().list_array_groups(self.get_record()).into_iter();
        let queries = groups.map(|group| (group, Query::LastWrite(self.get_object()))).collect();
        view.run_queries(queries).await?.into_iter().try_fold(Epoch::ZERO, |last_epoch, result| match result {
            QueryResult::WriteEpoch(epoch) => Ok(last_epoch.max(epoch)),
            result => Err(reject_reply(result)),
        })
    }
}

fn bisect_batch(mut pieces: Vec<ChunkPiece>) -> Result<[Vec<ChunkPiece>; 2]> {
    if let [piece] = &pieces[..] {
        return Ok(piece
            .bisect()
            .ok_or_else(|| reject_reply(epochstore_protocol::Error::ResultTooLarge))?
            .map(|half| vec![half]));
    }
    let second_half = pieces.split_off(pieces.len() / 2);
    Ok([pieces, second_half])
}
