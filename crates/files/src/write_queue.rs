//! Copies writes into blocks, and commits each block in the background.
//!
//! A block holds the bytes of consecutive calls, wherever they go in the file. Its share of each chunk becomes one stripe
//! and one commit. Only written bytes are sent, so writers that share a page do not disturb each other.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use epochstore_client::Error;
use epochstore_stripe::Buffer;
use futures::future::{BoxFuture, Shared, join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;

use crate::metadata::convert_data_error;
use crate::{File, Result};

const BLOCK_BYTES_MAX: usize = 4 << 20;
/// A file's first block starts at this size and grows, so that small files take little memory.
const BLOCK_BYTES_MIN: usize = 16 << 10;
/// Keeps a commit far below the size limit of a log entry.
const BLOCK_RANGE_COUNT_MAX: usize = 8192;
/// An estimate of the memory for one range of a block in flight.
const RANGE_COST_BYTES: usize = 256;
pub(crate) const BLOCK_COST_MAX: usize = BLOCK_BYTES_MAX + BLOCK_RANGE_COUNT_MAX * RANGE_COST_BYTES;
/// Upper bound of the commits that one block has in flight.
const COMMIT_CONCURRENCY_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct WriteQueue {
    filling: Option<Block>,
    in_flight: Vec<BlockInFlight>,
    /// The length of the previous block, which predicts that of the next.
    previous_block_bytes: usize,
}

struct Block {
    buffer: Buffer,
    length: usize,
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
    fn new(capacity: usize) -> Self {
        let buffer = Buffer::allocate(capacity.clamp(BLOCK_BYTES_MIN, BLOCK_BYTES_MAX));
        Self { buffer, length: 0, ranges: Vec::new(), permit: None }
    }

    fn get_capacity(&self) -> usize {
        self.buffer.as_ref().len().min(BLOCK_BYTES_MAX)
    }

    /// Appends as much of `data` as fits, and returns that length.
    fn append_bytes(&mut self, offset: u64, data: &[u8]) -> usize {
        let byte_count = data.len().min(BLOCK_BYTES_MAX - self.length);
        let new_length = self.length + byte_count;
        if new_length > self.get_capacity() {
            let mut buffer = Buffer::allocate((new_length * 8).min(BLOCK_BYTES_MAX));
            buffer.as_mut()[..self.length].copy_from_slice(&self.buffer.as_ref()[..self.length]);
            (self.buffer, self.permit) = (buffer, None);
        }
        self.buffer.as_mut()[self.length..new_length].copy_from_slice(&data[..byte_count]);
        self.length = new_length;
        match self.ranges.last_mut() {
            Some(last) if last.end == offset => last.end += byte_count as u64,
            _ => self.ranges.push(offset..offset + byte_count as u64),
        }
        byte_count
    }

    /// Returns the offsets and bytes of each chunk, in the order of the calls.
    fn partition_by_chunk(self, chunk_bytes: u64) -> Vec<Vec<(u64, Bytes)>> {
        let mut bytes = self.buffer.freeze();
        let mut chunks = BTreeMap::<u64, Vec<_>>::new();
        for Range { mut start, end } in self.ranges {
            while start < end {
                let length = (end - start).min(chunk_bytes - start % chunk_bytes);
                chunks.entry(start / chunk_bytes).or_default().push((start, bytes.split_to(length as usize)));
                start += length;
            }
        }
        chunks.into_values().collect()
    }
}

impl File {
    pub(crate) async fn queue_writes(&self, ranges: &[Range<u64>], mut data: &[u8]) -> Result<()> {
        let queue = &mut *self.0.queue.lock().await;
        for &Range { mut start, end } in ranges {
            while start < end {
                self.check_write_error()?;
                let block = queue.filling.get_or_insert_with(|| Block::new(data.len().max(queue.previous_block_bytes)));
                let byte_count = block.append_bytes(start, &data[..(end - start) as usize]);
                (start, data) = (start + byte_count as u64, &data[byte_count..]);
                if block.length == BLOCK_BYTES_MAX || block.ranges.len() == BLOCK_RANGE_COUNT_MAX {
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
        let cost = block.get_capacity() + block.ranges.len() * RANGE_COST_BYTES;
        // The block stays in the queue during the wait, so a cancelled call loses nothing.
        let permit = self.0.file_system.in_flight_budget.clone().acquire_many_owned(cost as u32).await;
        let Some(mut block) = queue.filling.take() else { return };
        (block.permit, queue.previous_block_bytes) = (None, block.length);

        let mut ranges = block.ranges.clone();
        ranges.sort_unstable_by_key(|range| range.start);
        queue.remove_completed();
        let overlapping = queue.in_flight.iter().filter(|earlier| has_overlap(&earlier.ranges, &ranges));
        let predecessors = join_all(overlapping.map(|earlier| earlier.completion.clone()));
        let file = self.clone();
        let task = tokio::spawn(async move {
            predecessors.await;
            let result = std::panic::AssertUnwindSafe(file.commit_block(block)).catch_unwind().await;
            if let Err(error) = result.unwrap_or_else(|_| Err(Error::OutcomeUnknown("a write panicked".into()).into()))
            {
                let _ = file.0.write_error.set(error);
            }
            drop(permit);
        });
        queue.in_flight.push(BlockInFlight { ranges, completion: task.map(drop).boxed().shared() });
    }

    async fn commit_block(&self, block: Block) -> Result<()> {
        // After one failure the rest of the queue fails at once, so that timeouts do not add up.
        self.check_write_error()?;
        self.reserve_bytes(block.ranges.iter().map(|range| range.end).max().unwrap_or(0)).await?;
        let chunks = block.partition_by_chunk(self.0.data.get_definition().get_chunk_shape()[0]);
        let commits = stream::iter(chunks).map(|pieces| self.commit_pieces(pieces));
        commits.buffer_unordered(COMMIT_CONCURRENCY_MAX).try_collect().await
    }

    async fn commit_pieces(&self, pieces: Vec<(u64, Bytes)>) -> Result<()> {
        let data = &self.0.data;
        let mut batch = data.get_container().begin_batch();
        for (offset, bytes) in pieces {
            batch.write_array(data, &[(offset..offset + bytes.len() as u64).into()], bytes)?;
        }
        batch.commit().await.map(drop).map_err(|error| convert_data_error(data, error))
    }

    fn check_write_error(&self) -> Result<()> {
        self.0.write_error.get().cloned().map_or(Ok(()), Err)
    }
}

/// Both lists are sorted by their starts.
fn has_overlap(mut left: &[Range<u64>], mut right: &[Range<u64>]) -> bool {
    while let (Some(left_range), Some(right_range)) = (left.first(), right.first()) {
        if left_range.end <= right_range.start {
            left = &left[1..];
        } else if right_range.end <= left_range.start {
            right = &right[1..];
        } else {
            return true;
        }
    }
    false
}
