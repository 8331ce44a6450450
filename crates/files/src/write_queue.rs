//! Copies writes into blocks, and commits each block in the background.
//!
//! A block holds the bytes of consecutive calls, wherever they go in the file. Its share of each chunk becomes one stripe
//! and one commit, and chunks that adjacent ranges span share it. Only written bytes are sent, so writers that share a
//! page do not disturb each other. Blocks are transferred concurrently, but one that overlaps or continues an earlier
//! block commits after it, so a reader sees a prefix of sequential writes.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use epochstore_client::{DataTracker, Error, Predecessor, Reservation, WriteBudget, WriteBuffer, WriteRegion};
use epochstore_stripe::Buffer;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;

use crate::directory::convert_removal_to_conflict;
use crate::metadata::convert_data_error;
use crate::{File, FileError, Result};

/// A range is never divided between commits. One above this length is not queued, and its call waits for the commit.
pub const QUEUED_WRITE_BYTES_MAX: usize = 16 << 20;
const BLOCK_BYTES: usize = 4 << 20;
/// Sequential blocks commit one at a time, so they are longer while this many are in flight. See
/// `journal/file-consistency.md`.
const BACKLOG_BLOCK_COUNT_MIN: usize = 2;
const BACKLOG_BLOCK_BYTES: usize = 8 << 20;
/// A file's first block starts at this size and grows, so that small files take little memory.
const BLOCK_BYTES_MIN: usize = 16 << 10;
/// Keeps a commit far below the size limit of a log entry.
const BLOCK_RANGE_COUNT_MAX: usize = 8192;
/// An estimate of the memory for each further range of a block in flight.
const RANGE_COST_BYTES: usize = 256;
pub(crate) const BLOCK_COST_MAX: usize = QUEUED_WRITE_BYTES_MAX;
/// Upper bound of the commits that one block has in flight.
const COMMIT_CONCURRENCY_MAX: usize = 256;

pub(crate) type FileWrites = WriteBuffer<BlockRanges, FileError>;

#[derive(Default)]
pub(crate) struct BlockBuilder {
    filling: Option<Block>,
    /// The length of the previous block, which predicts that of the next.
    previous_block_bytes: usize,
    has_backlog: bool,
}

impl BlockBuilder {
    pub(crate) fn has_block(&self) -> bool {
        self.filling.is_some()
    }
}

struct Block {
    buffer: Buffer,
    length: usize,
    /// Only a single range exceeds it.
    length_max: usize,
    /// Where the buffer's bytes go, in the order of the calls.
    ranges: Vec<Range<u64>>,
    /// The buffer's share of the filling budget.
    permit: Option<OwnedSemaphorePermit>,
}

pub(crate) struct BlockRanges {
    /// Sorted by their starts.
    ranges: Vec<Range<u64>>,
}

impl WriteRegion for BlockRanges {
    fn must_follow(&self, earlier: &Self) -> bool {
        has_overlap(&earlier.ranges, &self.ranges, 1)
    }
}

pub(crate) fn create_write_buffer(budget: Arc<WriteBudget>) -> Arc<FileWrites> {
    WriteBuffer::new(budget, Error::OutcomeUnknown("a queued write was interrupted".into()).into())
}

impl Block {
    fn new(buffer: Buffer, length_max: usize) -> Self {
        Self { buffer, length: 0, length_max, ranges: Vec::new(), permit: None }
    }

    fn get_capacity(&self) -> usize {
        self.buffer.as_ref().len().min(self.length_max.max(self.length))
    }

    fn append_bytes(&mut self, offset: u64, data: &[u8]) {
        let byte_count = data.len();
        let new_length = self.length + byte_count;
        if new_length > self.buffer.as_ref().len() {
            let mut buffer = Buffer::allocate((new_length * 8).min(self.length_max));
            buffer.as_mut()[..self.length].copy_from_slice(&self.buffer.as_ref()[..self.length]);
            (self.buffer, self.permit) = (buffer, None);
        }
        self.buffer.as_mut()[self.length..new_length].copy_from_slice(data);
        self.length = new_length;
        match self.ranges.last_mut() {
            Some(last) if last.end == offset => last.end += byte_count as u64,
            _ => self.ranges.push(offset..offset + byte_count as u64),
        }
    }
}

/// Returns the offsets and bytes of each commit, in the order of the calls.
fn partition_by_commit(ranges: Vec<Range<u64>>, mut bytes: Bytes, chunk_bytes: u64) -> Vec<Vec<(u64, Bytes)>> {
    let mut spans = ranges.clone();
    spans.sort_unstable_by_key(|span| span.start);
    spans.dedup_by(|span, merged| {
        // Adjacent ranges may be sequential writes, of which readers must see a prefix.
        let shares_commit = span.start <= merged.end || span.start / chunk_bytes < merged.end.div_ceil(chunk_bytes);
        if shares_commit {
            merged.end = merged.end.max(span.end);
        }
        shares_commit
    });
    let mut commits = vec![Vec::new(); spans.len()];
    for Range { start, end } in ranges {
        let index = spans.partition_point(|span| span.end <= start);
        debug_assert!(end <= spans[index].end, "a range must lie in one commit");
        commits[index].push((start, bytes.split_to((end - start) as usize)));
    }
    commits
}

impl File {
    /// `share_bytes` makes a part of `data` available to a task.
    pub(crate) async fn queue_writes(
        &self,
        ranges: &[Range<u64>],
        mut data: &[u8],
        share_bytes: impl Fn(&[u8]) -> Bytes,
    ) -> Result<()> {
        let (mut queue_guard, mut has_shared_bytes) = (self.0.queue.lock().await, false);
        let queue = &mut *queue_guard;
        for range in ranges.iter().filter(|range| !range.is_empty()) {
            if self.0.writes.check_failure().is_err() {
                break;
            }
            let (part, remainder) = data.split_at((range.end - range.start) as usize);
            if queue.filling.as_ref().is_some_and(|block| block.length + part.len() > block.length_max) {
                self.submit_block(queue).await;
            }
            if part.len() > QUEUED_WRITE_BYTES_MAX {
                let reservation = self.0.writes.get_budget().reserve_bytes(BLOCK_COST_MAX).await;
                self.start_commit(queue, vec![range.clone()], share_bytes(part), reservation);
                has_shared_bytes = true;
            } else {
                let block = match &mut queue.filling {
                    Some(block) => block,
                    empty => {
                        let length_max = if queue.has_backlog { BACKLOG_BLOCK_BYTES } else { BLOCK_BYTES };
                        let expected_bytes =
                            data.len().max(queue.previous_block_bytes).clamp(BLOCK_BYTES_MIN, length_max);
                        let capacity = expected_bytes.next_power_of_two().max(part.len());
                        empty.insert(Block::new(self.0.writes.get_budget().allocate_buffer(capacity).await, length_max))
                    }
                };
                block.append_bytes(range.start, part);
                if block.length >= block.length_max || block.ranges.len() == BLOCK_RANGE_COUNT_MAX {
                    self.submit_block(queue).await;
                }
            }
            data = remainder;
        }
        if let Some(block) = queue.filling.as_mut().filter(|block| block.permit.is_none()) {
            // Waiting here could last for ever, because idle files hold this budget.
            let budget = self.0.file_system.filling_budget.clone();
            match budget.try_acquire_many_owned(block.get_capacity() as u32) {
                Ok(permit) => block.permit = Some(permit),
                Err(_) => self.submit_block(queue).await,
            }
        }
        drop(queue_guard);
        if !has_shared_bytes {
            return self.0.writes.check_failure();
        }
        // Even after a failure, this waits until the tasks have released the caller's bytes. After a cancellation the caller
        // may change them, so the handle fails.
        self.0.writes.create_guard().record_result(self.0.writes.wait_for_writes().await)
    }

    /// Starts to send the queued writes, without waiting for them.
    pub async fn submit_writes(&self) {
        self.submit_block(&mut *self.0.queue.lock().await).await;
    }

    /// Waits until the writes that are queued now have been committed. A failure is left for [`Self::sync_writes`] to
    /// return too.
    pub async fn wait_for_writes(&self) -> Result<()> {
        self.submit_writes().await;
        self.0.writes.wait_for_writes().await
    }

    /// Returns the failure of a queued write, without waiting for any.
    pub fn check_failure(&self) -> Result<()> {
        self.0.writes.check_failure()
    }

    /// Returns the highest end of the writes that may be uncommitted, or 0.
    pub async fn find_queued_end(&self) -> u64 {
        // The lock keeps a block from moving between the two.
        let queue = self.0.queue.lock().await;
        let filling_end = queue.filling.as_ref().map(|block| find_end(&block.ranges));
        filling_end.max(self.0.writes.find_region_maximum(|block| find_end(&block.ranges))).unwrap_or(0)
    }

    /// Returns whether a write that may be uncommitted overlaps `range`.
    pub(crate) async fn has_queued_write(&self, range: &Range<u64>) -> bool {
        let overlaps_range =
            |ranges: &[Range<u64>]| ranges.iter().any(|other| other.start < range.end && range.start < other.end);
        let queue = self.0.queue.lock().await;
        queue.filling.as_ref().is_some_and(|block| overlaps_range(&block.ranges))
            || self.0.writes.find_region_maximum(|block| overlaps_range(&block.ranges)) == Some(true)
    }

    async fn submit_block(&self, queue: &mut BlockBuilder) {
        let Some(block) = &queue.filling else { return };
        let cost = (block.get_capacity() + (block.ranges.len() - 1) * RANGE_COST_BYTES).min(BLOCK_COST_MAX);
        // The block stays in the queue during the wait, so a cancelled call loses nothing.
        let reservation = self.0.writes.get_budget().reserve_bytes(cost).await;
        let Some(mut block) = queue.filling.take() else { return };
        (block.permit, queue.previous_block_bytes) = (None, block.length);
        self.start_commit(queue, block.ranges, block.buffer.freeze(), reservation);
    }

    /// Commits `bytes`, the concatenation of `call_ranges`, in the background.
    fn start_commit(
        &self,
        queue: &mut BlockBuilder,
        call_ranges: Vec<Range<u64>>,
        bytes: Bytes,
        reservation: Reservation,
    ) {
        let mut ranges = call_ranges.clone();
        ranges.sort_unstable_by_key(|range| range.start);
        let (file, pending_count) = (self.clone(), self.0.writes.count_pending_writes());
        let write = async move |tracker: DataTracker, predecessor| {
            let _reservation = reservation;
            let result = file.commit_ranges(call_ranges, tracker.track_data(bytes), predecessor).await;
            // After the first failure, an error may be only the predecessor's placeholder.
            if let (Err(error), Some(handler), Ok(())) =
                (&result, &file.0.file_system.loss_handler, file.check_failure())
            {
                handler(file.get_node(), error);
            }
            result
        };
        // The only error is the permanent one, which the next check returns.
        let has_predecessor = self.0.writes.start_pipelined_write(Some(BlockRanges { ranges }), write);
        queue.has_backlog = has_predecessor == Ok(true) && pending_count >= BACKLOG_BLOCK_COUNT_MIN;
    }

    async fn commit_ranges(
        &self,
        ranges: Vec<Range<u64>>,
        bytes: Bytes,
        predecessor: Option<Predecessor>,
    ) -> Result<()> {
        self.clear_set_id_bits().await?;
        let mode_update = *self.0.mode_update.lock();
        if let Some(update) = mode_update {
            self.0.file_system.update_mode(self.get_node(), update).await?;
        }
        self.reserve_bytes(find_end(&ranges), false).await?;
        let partitions = partition_by_commit(ranges, bytes, self.0.data.get_definition().get_chunk_shape()[0]);
        let commits = stream::iter(partitions).map(|pieces| self.commit_pieces(pieces, predecessor.clone()));
        commits.buffer_unordered(COMMIT_CONCURRENCY_MAX).try_collect().await
    }

    pub(crate) async fn commit_pieces(
        &self,
        pieces: Vec<(u64, Bytes)>,
        predecessor: Option<Predecessor>,
    ) -> Result<()> {
        let end = pieces.iter().map(|(offset, bytes)| offset + bytes.len() as u64).max().unwrap_or(0);
        let is_repeated = AtomicBool::new(false);
        let commit = || async {
            let data = self.reserve_bytes(end, is_repeated.swap(true, Ordering::Relaxed)).await?.data;
            let mut batch = data.get_container().begin_batch();
            for (offset, bytes) in &pieces {
                batch.write_array(&data, &[(*offset..offset + bytes.len() as u64).into()], bytes.clone())?;
            }
            let predecessors = self.start_time_update(Some(end)).into_iter().chain(predecessor.clone());
            let predecessor = predecessors.reduce(|first, second| first.and_then(|()| second).boxed().shared());
            let result = batch.commit_after(predecessor).await;
            // The next attempt's reservation tells a removal from a rollback.
            result.map_err(|error| convert_removal_to_conflict(convert_data_error(&data, error)))
        };
        let result = self.0.file_system.retry_conflicts(commit).await;
        self.invalidate_read_ahead();
        if result.is_ok() {
            // The commit may have outlasted the interval of its time.
            OptionFuture::from(self.start_time_update(None)).await;
        }
        match result {
            Err(FileError::Store(error)) => Err(convert_data_error(&self.0.data, error)),
            result => result.map(drop),
        }
    }
}

fn find_end(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end).max().unwrap_or(0)
}

/// Copies `data` into a pooled buffer.
pub(crate) fn copy_bytes(data: &[u8]) -> Bytes {
    let mut buffer = Buffer::allocate(data.len());
    buffer.as_mut()[..data.len()].copy_from_slice(data);
    buffer.freeze().slice(..data.len())
}

/// Both lists are sorted by their starts. With a `margin` of 1, adjacent ranges count too.
fn has_overlap(mut left: &[Range<u64>], mut right: &[Range<u64>], margin: u64) -> bool {
    debug_assert!([left, right].iter().all(|ranges| ranges.is_sorted_by_key(|range| range.start)));
    while let (Some(left_range), Some(right_range)) = (left.first(), right.first()) {
        if left_range.end + margin <= right_range.start {
            left = &left[1..];
        } else if right_range.end + margin <= left_range.start {
            right = &right[1..];
        } else {
            return true;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_that_meet_at_a_chunk_boundary_share_a_commit() {
        let commits =
            partition_by_commit(vec![0..10, 0..1, 10..20, 0..1, 21..22, 20..21, 40..41], vec![0; 25].into(), 10);
        assert_eq!(Vec::from_iter(commits.iter().map(Vec::len)), [6, 1]);
    }
}
