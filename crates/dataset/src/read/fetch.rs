//! Reads the bytes of planned steps from their streams, and moves them into the caller's buffer.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Coordinates, MemoryAccount, MemoryCharge, MemoryUse, Pool, Result};
use epochstore_protocol::{StridedSpan, Threshold, count_span_bytes, define_threshold};
use futures::future::{BoxFuture, RemoteHandle};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use smallvec::SmallVec;

use super::blocks::gather_logical_spans;
use super::buffer_limit::BufferLimit;
use super::plan::{Planner, ReadPlan, Step};
use super::table::LoadedTable;
use crate::geometry::{ByteCursor, PartQueue, Strides};

/// Steps are fetched in batches of up to this size, or twice that; see [`compute_batch_bytes`].
pub(super) const BATCH_BYTES_MAX: Threshold<u64> = define_threshold!(8 << 20, 64..=2048);
pub(super) const BATCH_STEP_COUNT_MAX: Threshold<usize> = define_threshold!(4096, 1..=4);
/// Each stream in flight has requests and futures of its own, which take more memory than a small piece.
const BATCH_STREAM_COUNT_MAX: Threshold<usize> = define_threshold!(512, 1..=2);
/// Steps are scattered if they have more streams than one batch, and on average fewer bytes of each than this.
const SCATTERED_STREAM_BYTES_MAX: Threshold<u64> = define_threshold!(512 << 10, 16..=256);
/// Scattered steps have as many streams in flight as this many batches can have. See `journal/batched-gathers.md`.
const SCATTERED_BATCH_COUNT_MAX: u64 = 6;

/// The fetched bytes of one step.
pub(super) type StepData = SmallVec<[Bytes; 2]>;

/// Charges the buffers of all blocking gets of one connection to the memory bound.
pub(super) struct GetMemory(Arc<MemoryAccount>);

impl Default for GetMemory {
    fn default() -> Self {
        Self(MemoryAccount::new(MemoryUse::QueuedWrites, 0))
    }
}

impl GetMemory {
    /// The caller must hold no other charge of the connection's gets.
    pub(super) async fn charge_bytes(pool: &Pool, byte_count: usize) -> Result<MemoryCharge> {
        Ok(pool.get_extension::<Self>().0.charge_in_order(pool.get_session(), byte_count).await?)
    }

    fn try_charge_bytes(pool: &Pool, byte_count: usize) -> Option<MemoryCharge> {
        pool.get_extension::<Self>().0.try_charge_bytes(byte_count)
    }
}

/// The caller's buffer.
pub(crate) struct Destination<'a> {
    pub(crate) buffer: &'a mut [u8],
    /// The shape and the layout of each target.
    pub(crate) targets: &'a [(Coordinates, Strides)],
    pub(crate) fill_pattern: &'a [u8],
}

impl Destination<'_> {
    pub(super) fn fill_if_needed(&mut self, plan: &ReadPlan) {
        if plan.needs_fill {
            self.targets.iter().for_each(|(shape, strides)| strides.fill(shape, self.fill_pattern, self.buffer));
        }
    }

    pub(super) fn deliver_steps(&mut self, steps: &[Step], data: &[StepData]) {
        for (step, parts) in steps.iter().zip(data) {
            let (shape, strides) = &self.targets[step.target];
            step.transfer.deliver(&mut ByteCursor::from_parts(parts), shape, strides, self.buffer);
        }
    }

    /// Fetches and delivers `plan` and its remainder, with twice the `limit` in flight.
    pub(super) async fn run_plan(&mut self, planner: &Planner, mut plan: ReadPlan, limit: &BufferLimit) -> Result<()> {
        self.fill_if_needed(&plan);
        loop {
            self.run_steps(planner.get_pool(), plan.steps, limit).await?;
            let Some(cursor) = plan.remainder else { return Ok(()) };
            plan = planner.continue_plan(cursor)?;
        }
    }

    /// The runtime receives while the caller's thread copies.
    async fn run_steps(&mut self, pool: &Pool, steps: Vec<Step>, limit: &BufferLimit) -> Result<()> {
        let scattered_batch_count = choose_scattered_batch_count(&steps);
        let mut steps = steps.into_iter().peekable();
        let batches = std::iter::from_fn(move || {
            let (mut batch, mut byte_count, mut stream_count) = (Vec::<Step>::new(), 0, 0);
            while let Some(step) = steps.next_if(|_| {
                !BATCH_BYTES_MAX.is_reached_by(byte_count)
                    && !BATCH_STEP_COUNT_MAX.is_reached_by(batch.len())
                    && !BATCH_STREAM_COUNT_MAX.is_reached_by(stream_count)
            }) {
                byte_count += step.transfer.get_fetched_bytes();
                stream_count += usize::from(batch.last().is_none_or(|last| last.table.id != step.table.id));
                batch.push(step);
            }
            (!batch.is_empty()).then_some(batch)
        });
        let (mut batches, mut started) = (batches.peekable(), FuturesOrdered::new());
        loop {
            let batch_count = (2 * limit.compute_bytes()).div_ceil(BATCH_BYTES_MAX.get_value()) as usize;
            let batch_count = batch_count.min(scattered_batch_count.unwrap_or(usize::MAX));
            while started.len() < batch_count
                && let Some(byte_count) = batches.peek().map(|batch| count_buffer_bytes(batch))
            {
                let charge = match started.is_empty() {
                    true => Some(GetMemory::charge_bytes(pool, byte_count).await?),
                    false => GetMemory::try_charge_bytes(pool, byte_count),
                };
                let Some(charge) = charge else { break };
                let batch = start_batch(batches.next().unwrap_or_default(), scattered_batch_count.is_some());
                started.push_back(batch.map_ok(|fetched| (charge, fetched)));
            }
            let Some((_charge, (steps, data))) = started.next().await.transpose()? else { return Ok(()) };
            self.deliver_steps(&steps, &data);
            limit.record_delivery(count_fetched_bytes(&steps));
        }
    }
}

/// Returns the size of a batch of several gets, with `limit_bytes` in flight. Each batch divides a fragment of each stream.
pub(super) fn compute_batch_bytes(limit_bytes: u64) -> u64 {
    (limit_bytes / 4).clamp(BATCH_BYTES_MAX.get_value(), 2 * BATCH_BYTES_MAX.get_value())
}

pub(super) fn count_fetched_bytes(steps: &[Step]) -> u64 {
    steps.iter().map(|step| step.transfer.get_fetched_bytes()).sum()
}

/// Compressed bytes are in memory both before and after their decoding.
fn count_buffer_bytes(steps: &[Step]) -> usize {
    let count_copies = |step: &Step| 1 + u64::from(step.table.location.get_block_index().is_some());
    steps.iter().map(|step| step.transfer.get_fetched_bytes() * count_copies(step)).sum::<u64>() as usize
}

/// Returns the upper bound of the batches in flight, if `steps` are scattered.
fn choose_scattered_batch_count(steps: &[Step]) -> Option<usize> {
    let stream_count = steps.chunk_by(|left, right| left.table.id == right.table.id).count();
    let stream_bytes = count_fetched_bytes(steps).checked_div(stream_count as u64)?;
    if !BATCH_STREAM_COUNT_MAX.is_exceeded_by(stream_count) || SCATTERED_STREAM_BYTES_MAX.is_reached_by(stream_bytes) {
        return None;
    }
    let byte_count = SCATTERED_BATCH_COUNT_MAX * BATCH_STREAM_COUNT_MAX.get_value() as u64 * stream_bytes;
    Some(SCATTERED_BATCH_COUNT_MAX.max(byte_count / BATCH_BYTES_MAX.get_value()) as usize)
}

/// The time of scattered steps is that of their requests, not of their bytes. See `journal/analyst-reads.md`.
fn start_batch(steps: Vec<Step>, is_scattered: bool) -> BoxFuture<'static, Result<(Vec<Step>, Vec<StepData>)>> {
    if !is_scattered {
        return spawn_task(fetch_batch(steps)).boxed();
    }
    // tokio's budget would interrupt the batch after a few requests, and each connection would send them one by one.
    let fetch = tokio::task::unconstrained(fetch_batch(steps));
    // The sockets alone occupy a single worker, while the caller's thread has little to copy.
    if tokio::runtime::Handle::current().metrics().num_workers() == 1 {
        fetch.boxed()
    } else {
        spawn_task(fetch).boxed()
    }
}

/// Runs `future` on the runtime until the returned handle is dropped.
pub(super) fn spawn_task<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> RemoteHandle<T> {
    let (task, handle) = future.remote_handle();
    tokio::spawn(task);
    handle
}

pub(super) async fn fetch_batch(steps: Vec<Step>) -> Result<(Vec<Step>, Vec<StepData>)> {
    let data = fetch_steps(&Vec::from_iter(&steps)).await?;
    Ok((steps, data))
}

/// Returns the bytes of each step.
pub(super) async fn fetch_steps(steps: &[&Step]) -> Result<Vec<StepData>> {
    let reads = steps.iter().map(|step| {
        let mut spans = Vec::new();
        step.transfer.append_spans(step.address, &mut spans);
        (&*step.table, spans)
    });
    fetch_spans(reads.collect()).await
}

/// Returns the bytes of each list of ascending spans. Lists that follow each other in a stream share their requests.
pub(super) async fn fetch_spans(reads: Vec<(&LoadedTable, Vec<StridedSpan>)>) -> Result<Vec<StepData>> {
    let (mut data, mut reads) = (vec![StepData::new(); reads.len()], Vec::from_iter(reads.into_iter().enumerate()));
    reads.sort_by_key(|(_, (table, spans))| (table.id, spans[0].start));
    // Each gather has the index and the size of each of its reads.
    let mut gathers = Vec::<(&LoadedTable, Vec<StridedSpan>, SmallVec<[(usize, u64); 1]>)>::new();
    for (index, (table, spans)) in reads {
        let member = (index, count_span_bytes(&spans));
        match gathers.last_mut() {
            Some((last, earlier, members))
                if last.id == table.id && earlier[earlier.len() - 1].get_end() <= spans[0].start =>
            {
                members.push(member);
                spans.into_iter().for_each(|span| span.append_to(earlier));
            }
            _ => gathers.push((table, spans, [member].into())),
        }
    }
    let results =
        gather_logical_spans(&Vec::from_iter(gathers.iter().map(|(table, spans, _)| (*table, &spans[..])))).await?;
    for ((.., members), parts) in gathers.iter().zip(results) {
        let mut parts = PartQueue::new(parts);
        members.iter().for_each(|&(index, byte_count)| data[index] = parts.take_parts(byte_count as usize));
    }
    Ok(data)
}
