//! Applies all changes of a chunk together: first its punches, and then its writes.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochstore_protocol::{ChunkRegion, Epoch, GroupId, Mutation, ObjectId};
use epochstore_session::WriteOperation;
use futures::future::try_join_all;

use super::DeltaWriter;
use super::overlaps::{CUT_COUNT_MAX, ChunkChanges, compute_hull};
use super::writer::convert_array_object;
use crate::array::RegionContents;
use crate::{Error, Result};

/// Upper bound of the boxes in one commit.
const COMMIT_BOX_COUNT_MAX: usize = 4096;

/// The object, the index and the count of dimensions of a chunk.
type ChunkKey = (ObjectId, u64, usize);

/// Boxes of one delta, grouped by their chunks. Those of a chunk are consecutive, but can span several batches.
pub struct PendingChunks {
    chunks: Vec<(ChunkKey, ChunkChanges)>,
    is_full: bool,
}

/// The boxes of a full delta or of one dimension neither overlap nor cross others, so they apply in any order.
fn can_cross(is_full: bool, (.., dimension_count): ChunkKey) -> bool {
    !is_full && dimension_count > 1
}

impl PendingChunks {
    /// Returns no chunks yet, of a delta from the empty state if `is_full`.
    pub fn new(is_full: bool) -> Self {
        Self { chunks: Vec::new(), is_full }
    }

    /// Adds the next batch. `payload` is the concatenation of the written bytes of `regions`.
    pub fn add_regions(&mut self, regions: Vec<RegionContents>, mut payload: Bytes) -> Result<()> {
        for RegionContents { object, chunk, punched, written } in regions {
            let Some(dimension_count) = punched.iter().chain(&written).map(|bounds| bounds.0.len()).next() else {
                continue;
            };
            for bounds in punched.iter().chain(&written) {
                bounds.validate()?;
                if bounds.0.len() != dimension_count {
                    return Err(Error::Malformed(format!("a box of object {object} has parts of other dimensions")));
                }
            }
            let byte_count: u64 = written.iter().map(|bounds| bounds.get_byte_count()).sum();
            if byte_count > payload.len() as u64 {
                return Err(Error::Malformed(format!("a batch has fewer bytes than the boxes of object {object}")));
            }
            let bytes = payload.split_to(byte_count as usize);
            let key = (convert_array_object(object), chunk, dimension_count);
            if self.chunks.last().is_none_or(|(last_key, _)| *last_key != key) {
                self.chunks.push((key, ChunkChanges::default()));
            }
            let (_, changes) = self.chunks.last_mut().expect("the chunk was added");
            match punched {
                // Version 1 of backups has the written parts of a punched box too. Other boxes of the delta repeat those.
                Some(bounds) => changes.punched.push(bounds),
                None => changes.written.push((written, bytes)),
            }
        }
        Ok(())
    }

    /// Returns the count of chunks.
    pub fn count_chunks(&self) -> usize {
        self.chunks.len()
    }

    /// Removes and returns up to `count` chunks from the start. It keeps the last if that needs the next batch.
    pub fn take_complete_chunks(&mut self, count: usize) -> Self {
        let kept_count = usize::from(self.chunks.last().is_some_and(|&(key, _)| can_cross(self.is_full, key)));
        Self { chunks: self.chunks.drain(..count.min(self.chunks.len() - kept_count)).collect(), is_full: self.is_full }
    }
}

impl DeltaWriter {
    /// Gives the boxes of `chunks` their contents.
    pub async fn write_chunks(&self, chunks: PendingChunks) -> Result<()> {
        let PendingChunks { chunks, is_full } = chunks;
        let plans = Vec::from_iter(chunks.into_iter().map(|(key, changes)| self.plan_chunk(key, changes, is_full)));
        let plans = try_join_all(plans).await?;
        let (mut punches, mut writes) = (Vec::new(), Vec::new());
        for ((object, chunk, _), changes) in plans {
            let group = self.container.locate_chunk(object, chunk);
            for boxes in changes.punched.chunks(COMMIT_BOX_COUNT_MAX) {
                let regions = boxes.iter().map(|bounds| ChunkRegion { chunk, bounds: bounds.clone() }).collect();
                let mutation = Mutation::PunchExtents { object, regions };
                punches.push((group, boxes.len(), WriteOperation::Metadata { group, mutation }));
            }
            let mut extents = Vec::new();
            for (parts, mut payload) in changes.written {
                for bounds in parts {
                    let bytes = payload.split_to(bounds.get_byte_count() as usize);
                    extents.push((ChunkRegion { chunk, bounds }, bytes));
                }
            }
            for extents in extents.chunks(COMMIT_BOX_COUNT_MAX) {
                // No array of this container has been destroyed, so no validation is stale.
                let operation =
                    WriteOperation::Extents { object, validated_epoch: Epoch::ZERO, extents: extents.to_vec() };
                writes.push((group, extents.len(), operation));
            }
        }
        self.commit_boxes(punches).await?;
        self.commit_boxes(writes).await
    }

    async fn plan_chunk(
        &self,
        key: ChunkKey,
        mut changes: ChunkChanges,
        is_full: bool,
    ) -> Result<(ChunkKey, ChunkChanges)> {
        let (object, chunk, _) = key;
        let can_cut_many = can_cross(is_full, key) && changes.iter_boxes().nth(CUT_COUNT_MAX).is_some();
        let Some(bounds) = compute_hull(changes.iter_boxes()).filter(|_| can_cut_many) else {
            return Ok((key, changes));
        };
        let stored = Box::pin(self.container.list_stored_boxes(object, ChunkRegion { chunk, bounds })).await?;
        let plan = crate::run_blocking_call(move || {
            changes.remove_repetitions();
            ChunkChanges { punched: changes.plan_punches(&stored), ..changes }
        });
        Ok((key, plan.await?))
    }

    /// Each operation has its group and its count of boxes.
    async fn commit_boxes(&self, operations: Vec<(GroupId, usize, WriteOperation)>) -> Result<()> {
        // A round has one commit for each group, so that a chunk of many boxes does not occupy its group for long.
        let (mut rounds, mut box_counts) = (Vec::<BTreeMap<_, Vec<_>>>::new(), BTreeMap::new());
        for (group, box_count, operation) in operations {
            let earlier_count = box_counts.entry(group).or_insert(0);
            let round_index = *earlier_count / COMMIT_BOX_COUNT_MAX;
            *earlier_count += box_count;
            rounds.resize_with(rounds.len().max(round_index + 1), BTreeMap::new);
            rounds[round_index].entry(group).or_default().push(operation);
        }
        for round in rounds {
            self.commit_in_groups(round).await?;
        }
        Ok(())
    }
}
