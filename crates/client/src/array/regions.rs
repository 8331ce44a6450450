//! Reads boxes of array objects as their groups store them, without the arrays' names or definitions.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_protocol::{ChunkBox, ChunkRegion, Epoch, ObjectId};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::fetch::{Sink, gather_reads};
use super::lookup::StripeRead;
use super::pieces::{ChunkPiece, Layout};
use super::read::BufferSink;
use super::{Array, ArrayDefinition, Segment};
use crate::directory::ArrayRecord;
use crate::support::{add_context, run_requests};
use crate::view::{View, retry_read};
use crate::{Container, ReadPosition, Result, Versioned};

/// Parts below this mean size share their requests, and are copied so that they keep no larger buffer allocated.
const SHARED_PART_BYTES_MIN: u64 = 64 << 10;

/// The contents of a box in one chunk. Its encoding is part of the format of backups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionContents {
    /// The array's object.
    pub object: ObjectId,
    /// The index of the chunk.
    pub chunk: u64,
    /// The box, unless all of it is written. Other boxes of its chunk may write parts of it.
    pub punched: Option<ChunkBox>,
    /// Its disjoint written parts, in the order of their dense bytes in the payload.
    pub written: Vec<ChunkBox>,
}

/// A box with the locations of its written parts.
pub(crate) struct LocatedRegion {
    object: ObjectId,
    region: ChunkRegion,
    /// Whether it is only punched, and so needs no lookup. The written boxes that overlap it follow its punch.
    is_hidden: bool,
    /// Each has one part.
    reads: Vec<StripeRead>,
}

type ObjectReads = (ObjectId, Vec<StripeRead>);

impl LocatedRegion {
    /// Returns a box that has yet to be looked up.
    pub(crate) fn new(object: ObjectId, region: ChunkRegion, is_hidden: bool) -> Self {
        Self { object, region, is_hidden, reads: Vec::new() }
    }

    pub(crate) fn count_written_bytes(&self) -> u64 {
        self.reads.iter().map(|read| read.parts[0].piece.region.bounds.get_byte_count()).sum()
    }
}

impl Container {
    /// Looks up boxes, in which those of one object are consecutive.
    pub(crate) async fn locate_regions(
        &self,
        mut regions: Vec<LocatedRegion>,
        epoch: Epoch,
    ) -> Result<Vec<LocatedRegion>> {
        let objects = regions.chunk_by_mut(|left, right| left.object == right.object);
        let lookups = objects.map(|regions| self.locate_object_regions(regions, epoch)).collect();
        run_requests(lookups).await?;
        Ok(regions)
    }

    /// Lists the written parts of a box in the latest state, as the index stores them.
    pub(crate) async fn list_stored_boxes(&self, object: ObjectId, region: ChunkRegion) -> Result<Vec<ChunkBox>> {
        region.bounds.validate()?;
        let pieces = vec![ChunkPiece { layout: Layout::new_dense(0, &region.bounds), region }];
        let (array, mut view) =
            (self.attach_object(object, Epoch::ZERO), View::open(self, &ReadPosition::Latest, Epoch::ZERO).await?);
        let reads = retry_read!(view, array.look_up_pieces(&mut view, pieces.clone()).await)?.value;
        Ok(reads.into_iter().flat_map(|read| read.parts).map(|part| part.piece.region.bounds).collect())
    }

    /// Returns the contents of `regions`, and their payload.
    pub(crate) async fn fetch_regions(
        &self,
        regions: Vec<LocatedRegion>,
        epoch: Epoch,
    ) -> Result<(Vec<RegionContents>, Vec<Bytes>)> {
        let (contents, mut objects, byte_count) = plan_payload(regions);
        let parts = || objects.iter().flat_map(|(_, reads)| reads).flat_map(|read| &read.parts);
        let is_shareable = parts().all(|part| part.source.is_contiguous(&part.piece.region.bounds))
            && byte_count >= SHARED_PART_BYTES_MIN * parts().count() as u64;
        if is_shareable {
            let mut segments = self.fetch_segments(objects, epoch).await?;
            segments.sort_unstable_by_key(|segment| segment.offset);
            return Ok((contents, segments.into_iter().map(|segment| segment.bytes).collect()));
        }
        let mut buffer = vec![0; byte_count as usize];
        let mut sink = BufferSink { buffer: &mut buffer, fill: &[0] };
        let is_stored = |read: &StripeRead| read.prefetches.is_empty();
        let stored_reads = Vec::from_iter(objects.iter().flat_map(|(_, reads)| reads).filter(|read| is_stored(read)));
        let mut results = gather_reads(self, &stored_reads).await.into_iter();
        for (object, reads) in &mut objects {
            // Inline stripes remain, and so do failed ones, which rebuild or aggregation may have moved.
            reads.retain(|read| match is_stored(read).then(|| results.next()).flatten() {
                Some(Ok(fetched)) => {
                    fetched.deliver_parts(&read.parts, &mut sink);
                    false
                }
                _ => true,
            });
            if !reads.is_empty() {
                Box::pin(self.fetch_object(*object, std::mem::take(reads), epoch, &mut sink)).await?;
            }
        }
        Ok((contents, vec![buffer.into()]))
    }

    /// Lookups and fetches of pieces use neither the name nor the definition.
    fn attach_object(&self, object: ObjectId, epoch: Epoch) -> Array {
        let record = Arc::new(ArrayRecord { object, definition: ArrayDefinition::new_byte_array() });
        Array::new(self, "", Versioned { epoch, value: record }, epoch)
    }

    async fn locate_object_regions(&self, located: &mut [LocatedRegion], epoch: Epoch) -> Result<()> {
        let (mut pieces, mut offsets, mut end_offset) = (Vec::new(), Vec::new(), 0);
        for LocatedRegion { region, is_hidden, .. } in &*located {
            region.bounds.validate()?;
            let layout = Layout::new_dense(end_offset, &region.bounds);
            pieces.extend((!is_hidden).then(|| ChunkPiece { layout, region: region.clone() }));
            offsets.push(end_offset);
            end_offset += region.bounds.get_byte_count();
        }
        if pieces.is_empty() {
            return Ok(());
        }
        let array = self.attach_object(located[0].object, epoch);
        let mut view = View::open(self, &ReadPosition::Epoch(epoch), epoch).await?;
        for read in retry_read!(view, array.look_up_pieces(&mut view, pieces.clone()).await)?.value {
            let StripeRead { group, location, parts, prefetches } = read;
            for part in parts {
                let index = offsets.partition_point(|&offset| offset <= part.piece.layout.offset) - 1;
                let (location, prefetches) = (location.clone(), prefetches.clone());
                located[index].reads.push(StripeRead { group, location, parts: vec![part], prefetches });
            }
        }
        Ok(())
    }

    async fn fetch_segments(&self, objects: Vec<ObjectReads>, epoch: Epoch) -> Result<Vec<Segment>> {
        let fetch = |(object, reads)| async move {
            let mut segments = Vec::<Segment>::new();
            self.fetch_object(object, reads, epoch, &mut segments).await.map(|()| segments)
        };
        Ok(run_requests(objects.into_iter().map(fetch).collect()).await?.into_iter().flatten().collect())
    }

    async fn fetch_object(
        &self,
        object: ObjectId,
        reads: Vec<StripeRead>,
        epoch: Epoch,
        sink: &mut impl Sink,
    ) -> Result<()> {
        let mut view = View::open(self, &ReadPosition::Epoch(epoch), epoch).await?;
        let result = self.attach_object(object, epoch).fetch_all(&mut view, reads, sink).await;
        result.map_err(|error| add_context(error, &format!("the array or file with object id {object}")))
    }
}

/// Returns the contents of `regions`, the reads that fill their payload, and its length.
fn plan_payload(regions: Vec<LocatedRegion>) -> (Vec<RegionContents>, Vec<ObjectReads>, u64) {
    let (mut contents, mut objects, mut byte_count) = (Vec::new(), Vec::new(), 0);
    let mut regions = regions.into_iter().peekable();
    while let Some(object) = regions.peek().map(|located| located.object) {
        let mut reads_by_stripe = HashMap::<_, StripeRead>::default();
        while let Some(located) = regions.next_if(|located| located.object == object) {
            let is_written = located.count_written_bytes() == located.region.bounds.get_byte_count();
            let mut written = Vec::new();
            for mut read in located.reads {
                let piece = &mut read.parts[0].piece;
                piece.layout = Layout::new_dense(byte_count, &piece.region.bounds);
                byte_count += piece.region.bounds.get_byte_count();
                written.push(piece.region.bounds.clone());
                match reads_by_stripe.entry(read.location.id) {
                    Entry::Occupied(mut entry) => entry.get_mut().parts.append(&mut read.parts),
                    Entry::Vacant(entry) => drop(entry.insert(read)),
                }
            }
            let ChunkRegion { chunk, bounds } = located.region;
            contents.push(RegionContents { object, chunk, punched: (!is_written).then_some(bounds), written });
        }
        if !reads_by_stripe.is_empty() {
            objects.push((object, reads_by_stripe.into_values().collect()));
        }
    }
    (contents, objects, byte_count)
}
