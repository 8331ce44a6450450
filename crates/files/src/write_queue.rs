//! Copies writes into blocks, and commits each block in the background.
//!
//! A block holds the bytes of consecutive calls, wherever they go in the file. Its share of each chunk becomes one stripe
//! and one commit, and chunks that a range spans share that commit. Only written bytes are sent, so writers that share a
//! page do not disturb each other. Blocks are transferred concurrently, but one that overlaps or continues an earlier
//! block commits after it, so a reader sees a prefix of sequential writes.

use std::ops::Range;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use epochstore_client::{Error, Predecessor};
use epochstore_stripe::Buffer;
use futures::future::{BoxFuture, Shared, join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;

use crate::metadata::convert_data_error;
use crate::{File, Result};

/// A queued range of up to this length is never divided between commits.
pub const ATOMIC_WRITE_BYTES_MAX: usize = 16 << 20;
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
pub(crate) const BLOCK_COST_MAX: usize = ATOMIC_WRITE_BYTES_MAX;
/// Upper bound of the commits that one block has in flight.
const COMMIT_CONCURRENCY_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct WriteQueue {
    filling: Option<Block>,
    in_flight: Vec<BlockInFlight>,
    /// The length of the previous block, which predicts that of the next.
    previous_block_bytes: usize,
    has_backlog: bool,
}

struct Block {
    buffer: Buffer,
    length: usize,
    /// Only a single atomic range exceeds it.
    length_max: usize,
    /// Where the buffer's bytes go, in the order of the calls.
    ranges: Vec<Range<u64>>,
    /// The buffer's share of the filling budget.
    permit: Option<OwnedSemaphorePermit>,
}

struct BlockInFlight {
    /// Sorted by their starts.
    ranges: Vec<Range<u64>>,
    completion: Shared<BoxFuture<'static, ()>>,
}

impl WriteQueue {
    /// Returns the highest end of the writes that may be uncommitted, or 0.
    pub(crate) fn find_end(&mut self) -> u64 {
        self.remove_completed();
        let filling = self.filling.iter().flat_map(|block| &block.ranges);
        filling.chain(self.in_flight.iter().flat_map(|block| &block.ranges)).map(|range| range.end).max().unwrap_or(0)
    }

    fn remove_completed(&mut self) {
        self.in_flight.retain(|block| block.completion.clone().now_or_never().is_none());
    }
}

impl Block {
    fn new(capacity: usize, length_max: usize) -> Self {
        let buffer = Buffer::allocate(capacity);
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

    /// Returns the offsets and bytes of each commit, in the order of the calls.
    fn partition_by_commit(self, chunk_bytes: u64) -> Vec<Vec<(u64, Bytes)>> {
        let mut chunk_spans =
            Vec::from_iter(self.ranges.iter().map(|range| range.start / chunk_bytes..range.end.div_ceil(chunk_bytes)));
        chunk_spans.sort_unstable_by_key(|span| span.start);
        chunk_spans.dedup_by(|span, merged| {
            let shares_chunk = span.start < merged.end;
            if shares_chunk {
                merged.end = merged.end.max(span.end);
            }
            shares_chunk
        });
        let (mut bytes, mut commits) = (self.buffer.freeze(), vec![Vec::new(); chunk_spans.len()]);
        for Range { start, end } in self.ranges {
            let index = chunk_spans.partition_point(|span| span.end <= start / chunk_bytes);
            commits[index].push((start, bytes.split_to((end - start) as usize)));
        }
        commits
    }
}

impl File {
    pub(crate) async fn queue_writes(&self, ranges: &[Range<u64>], mut data: &[u8]) -> Result<()> {
        let queue = &mut *self.0.queue.lock().await;
        for &Range { mut start, end } in ranges {
            let is_atomic = end - start <= ATOMIC_WRITE_BYTES_MAX as u64;
            while start < end {
                self.check_write_error()?;
                let mut byte_count = (end - start) as usize;
                if is_atomic && queue.filling.as_ref().is_some_and(|block| block.length + byte_count > block.length_max)
                {
                    self.submit_block(queue).await;
                }
                let block = queue.filling.get_or_insert_with(|| {
                    let length_max = if queue.has_backlog { BACKLOG_BLOCK_BYTES } else { BLOCK_BYTES };
                    let expected_bytes = data.len().max(queue.previous_block_bytes).clamp(BLOCK_BYTES_MIN, length_max);
                    Block::new(
                        expected_bytes.next_power_of_two().max(if is_atomic { byte_count } else { 0 }),
                        length_max,
                    )
                });
                if !is_atomic {
                    byte_count = byte_count.min(block.length_max - block.length);
                }
                block.append_bytes(start, &data[..byte_count]);
                (start, data) = (start + byte_count as u64, &data[byte_count..]);
                if block.length >= block.length_max || block.ranges.len() == BLOCK_RANGE_COUNT_MAX {
                    self.submit_block(queue).await;
                }
            }
        }
        if let Some(block) = queue.filling.as_mut().filter(|block| block.permit.is_none()) {
            // Waiting here could last for ever, because idle files hold this budget.
            let budget = self.0.file_system.filling_budget.clone();
            match budget.try_acquire_many_owned(block.get_capacity() as u32) {
                Ok(permit) => block.permit = Some(permit),
                Err(_) => self.submit_block(queue).await,
            }
        }
        Ok(())
    }

    /// Starts to send the queued writes, without waiting for them.
    pub async fn submit_writes(&self) {
        self.submit_block(&mut *self.0.queue.lock().await).await;
    }

    /// Waits until the writes that are queued now have been committed.
    pub(crate) async fn wait_for_writes(&self) -> Result<()> {
        let mut queue = self.0.queue.lock().await;
        self.submit_block(&mut queue).await;
        queue.remove_completed();
        let completions = Vec::from_iter(queue.in_flight.iter().map(|block| block.completion.clone()));
        drop(queue);
        join_all(completions).await;
        self.check_write_error()
    }

    async fn submit_block(&self, queue: &mut WriteQueue) {
        let Some(block) = &queue.filling else { return };
        let cost = (block.get_capacity() + (block.ranges.len() - 1) * RANGE_COST_BYTES).min(BLOCK_COST_MAX);
        // The block stays in the queue during the wait, so a cancelled call loses nothing.
        let permit = self.0.file_system.in_flight_budget.clone().acquire_many_owned(cost as u32).await;
        let Some(mut block) = queue.filling.take() else { return };
        (block.permit, queue.previous_block_bytes) = (None, block.length);

        let mut ranges = block.ranges.clone();
        ranges.sort_unstable_by_key(|range| range.start);
        queue.remove_completed();
        // The parts of a shared file leave holes until all ranks are done, so only the opener's writes form a prefix.
        let margin = u64::from(self.0.shared.is_opened_locally.load(Ordering::SeqCst));
        let adjacent = queue.in_flight.iter().filter(|earlier| has_overlap(&earlier.ranges, &ranges, margin));
        let completions = Vec::from_iter(adjacent.map(|earlier| earlier.completion.clone()));
        queue.has_backlog = !completions.is_empty() && queue.in_flight.len() >= BACKLOG_BLOCK_COUNT_MIN;
        let predecessor = (!completions.is_empty()).then(|| {
            let file = self.clone();
            // `write_error` keeps the cause, so the caller never gets this error.
            let get_result = move |_| file.check_write_error().map_err(|_| Error::Aborted);
            join_all(completions).map(get_result).boxed().shared()
        });
        let file = self.clone();
        let task = tokio::spawn(async move {
            let result = std::panic::AssertUnwindSafe(file.commit_block(block, predecessor)).catch_unwind().await;
            if let Err(error) = result.unwrap_or_else(|_| Err(Error::OutcomeUnknown("a write panicked".into()).into()))
            {
                let _ = file.0.write_error.set(error);
            }
            drop(permit);
        });
        queue.in_flight.push(BlockInFlight { ranges, completion: task.map(drop).boxed().shared() });
    }

    async fn commit_block(&self, block: Block, predecessor: Option<Predecessor>) -> Result<()> {
        // After one failure the rest of the queue fails at once, so that timeouts do not add up.
        self.check_write_error()?;
        self.prepare_write(block.ranges.iter().map(|range| range.end).max().unwrap_or(0)).await?;
        let partitions = block.partition_by_commit(self.0.data.get_definition().get_chunk_shape()[0]);
        let commits = stream::iter(partitions).map(|pieces| self.commit_pieces(pieces, predecessor.clone()));
        commits.buffer_unordered(COMMIT_CONCURRENCY_MAX).try_collect().await
    }

    pub(crate) async fn commit_pieces(
        &self,
        pieces: Vec<(u64, Bytes)>,
        predecessor: Option<Predecessor>,
    ) -> Result<()> {
        let data = &self.0.data;
        let mut batch = data.get_container().begin_batch();
        for (offset, bytes) in pieces {
            batch.write_array(data, &[(offset..offset + bytes.len() as u64).into()], bytes)?;
        }
        let result = batch.commit_after(predecessor).await;
        self.invalidate_cache();
        result.map(drop).map_err(|error| convert_data_error(data, error))
    }

    fn check_write_error(&self) -> Result<()> {
        self.0.write_error.get().cloned().map_or(Ok(()), Err)
    }
}

/// Copies `data` into a pooled buffer.
pub(crate) fn copy_bytes(data: &[u8]) -> Bytes {
    let mut buffer = Buffer::allocate(data.len());
    buffer.as_mut()[..data.len()].copy_from_slice(data);
    buffer.freeze().slice(..data.len())
}

/// Both lists are sorted by their starts. With a `margin` of 1, adjacent ranges count too.
fn has_overlap(mut left: &[Range<u64>], mut right: &[Range<u64>], margin: u64) -> bool {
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
