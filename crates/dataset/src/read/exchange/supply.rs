//! The pieces that a rank owns in an exchange: fetches each once, and selects the requested parts.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochstore_client::{Error, Result, StreamId, StreamReader};
use epochstore_protocol::{StridedSpan, append_span_bytes, count_span_bytes, validate_spans};
use futures::StreamExt;
use futures::future::RemoteHandle;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use crate::geometry::PartQueue;
use crate::read::buffer_limit::BufferLimit;
use crate::read::fetch::{
    BATCH_BYTES_MAX, BATCH_STEP_COUNT_MAX, StepData, compute_batch_bytes, fetch_spans, spawn_task,
};
use crate::read::table::LoadedTable;

/// Requests with overlapping bounds share one read, until they select this many times the size of a batch.
const CLUSTER_BATCH_COUNT_MAX: u64 = 4;
/// Their whole bounds are read if they select at least one in this many of those bytes.
const READ_AMPLIFICATION_MAX: u64 = 2;

/// The steps that one rank requests from one owner.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RequestList {
    /// Each is relative to a piece. The variables of one decomposition share them.
    pub(super) span_lists: Vec<Vec<StridedSpan>>,
    /// The index of each step, its stream, its piece's address, and an index in `span_lists`.
    pub(super) steps: Vec<(u32, StreamId, u64, u32)>,
}

struct Request {
    rank: u32,
    step: u32,
    table: Arc<LoadedTable>,
    address: u64,
    /// There is at least one, and all are within the stream.
    spans: Arc<[StridedSpan]>,
}

pub(super) struct Supply {
    limit: Option<Arc<BufferLimit>>,
    unfetched: VecDeque<Request>,
    fetches: FuturesUnordered<RemoteHandle<Result<FetchedBatch>>>,
    /// The selected bytes of `fetches`.
    started_bytes: u64,
}

/// Its parts are sorted by rank.
pub(super) struct FetchedBatch(Vec<FetchedPart>);

pub(super) struct FetchedPart {
    request: Request,
    data: StepData,
    /// The address of `data`, or `None` if it has only the selected bytes.
    start: Option<u64>,
}

impl Request {
    fn get_bounds(&self) -> Range<u64> {
        self.address + self.spans[0].start..self.address + self.spans[self.spans.len() - 1].get_end()
    }

    fn count_bytes(&self) -> u64 {
        count_span_bytes(&self.spans)
    }

    fn iter_spans(&self) -> impl Iterator<Item = StridedSpan> {
        self.spans.iter().map(|span| StridedSpan { start: self.address + span.start, ..*span })
    }
}

impl Supply {
    pub(super) fn new(limit: Option<Arc<BufferLimit>>) -> Self {
        Self { limit, unfetched: VecDeque::new(), fetches: FuturesUnordered::new(), started_bytes: 0 }
    }

    pub(super) fn add_requests(
        &mut self,
        rank: u32,
        RequestList { span_lists, steps }: RequestList,
        find_table: impl Fn(StreamId) -> Option<Arc<LoadedTable>>,
    ) -> Result<()> {
        span_lists.iter().try_for_each(|spans| validate_spans(spans, u64::MAX))?;
        let span_lists = Vec::from_iter(span_lists.into_iter().map(Arc::<[_]>::from));
        for (step, stream, address, span_index) in steps {
            let build_request = || {
                let (table, spans) = (find_table(stream)?, span_lists.get(span_index as usize)?.clone());
                let end = address.checked_add(spans.last()?.get_end())?;
                (end <= table.location.table_offset).then_some(Request { rank, step, table, address, spans })
            };
            self.unfetched.push_back(build_request().ok_or_else(|| {
                Error::Malformed(format!(
                    "rank {rank} requested address {address} of {stream:?}, which this rank lacks"
                ))
            })?);
        }
        Ok(())
    }

    /// Follows the last [`Self::add_requests`].
    pub(super) fn start_fetches(&mut self) {
        self.unfetched.make_contiguous().sort_by_key(|request| (request.table.id, request.get_bounds().start));
    }

    pub(super) fn is_finished(&self) -> bool {
        self.unfetched.is_empty() && self.fetches.is_empty()
    }

    /// Returns `None` if no fetch ends within `timeout`, or none is left.
    pub(super) async fn wait_for_batch(&mut self, timeout: Duration) -> Result<Option<FetchedBatch>> {
        let Some(limit) = self.limit.clone() else { return Ok(None) };
        while !self.unfetched.is_empty() && (self.fetches.is_empty() || self.started_bytes < limit.compute_bytes()) {
            let clusters = self.take_batch(compute_batch_bytes(limit.compute_bytes()));
            self.fetches.push(spawn_task(fetch_clusters(clusters)));
        }
        let batch = match timeout {
            // The runtime's timer would round this up to a millisecond.
            Duration::ZERO => futures::FutureExt::now_or_never(self.fetches.next()),
            _ => tokio::time::timeout(timeout, self.fetches.next()).await.ok(),
        };
        let Some(batch) = batch.flatten().transpose()? else { return Ok(None) };
        let byte_count = batch.0.iter().map(|part| part.request.count_bytes()).sum();
        self.started_bytes -= byte_count;
        limit.record_delivery(byte_count);
        Ok(Some(batch))
    }

    /// Returns the next requests, in clusters whose bounds overlap.
    fn take_batch(&mut self, batch_bytes: u64) -> Vec<Vec<Request>> {
        let (mut clusters, mut byte_count) = (Vec::new(), 0);
        while byte_count < batch_bytes
            && !BATCH_STEP_COUNT_MAX.is_reached_by(clusters.len())
            && let Some(first) = self.unfetched.pop_front()
        {
            let (stream, mut end, mut cluster_bytes) = (first.table.id, first.get_bounds().end, first.count_bytes());
            let mut cluster = vec![first];
            while cluster_bytes < CLUSTER_BATCH_COUNT_MAX * BATCH_BYTES_MAX.get_value()
                && let Some(next) =
                    self.unfetched.pop_front_if(|next| next.table.id == stream && next.get_bounds().start < end)
            {
                (end, cluster_bytes) = (end.max(next.get_bounds().end), cluster_bytes + next.count_bytes());
                cluster.push(next);
            }
            byte_count += cluster_bytes;
            clusters.push(cluster);
        }
        self.started_bytes += byte_count;
        clusters
    }
}

async fn fetch_clusters(clusters: Vec<Vec<Request>>) -> Result<FetchedBatch> {
    let (mut reads, mut starts, mut lookups) = (Vec::new(), Vec::new(), Vec::new());
    for cluster in &clusters {
        let (table, start) = (&*cluster[0].table, cluster[0].get_bounds().start);
        let length = cluster.iter().fold(0, |length, request| (request.get_bounds().end - start).max(length));
        let selected_bytes: u64 = cluster.iter().map(Request::count_bytes).sum();
        let is_shared = cluster.len() > 1 && length <= READ_AMPLIFICATION_MAX * selected_bytes;
        if is_shared {
            reads.push((table, vec![StridedSpan::new_contiguous(start, length)]));
        } else {
            reads.extend(cluster.iter().map(|request| (table, request.iter_spans().collect())));
        }
        starts.push(is_shared.then_some(start));
        lookups.push(table.get_first_read(start, length));
    }
    StreamReader::look_up_ranges(lookups).await?;
    let (mut results, mut parts) = (fetch_spans(reads).await?.into_iter(), Vec::new());
    for (cluster, start) in clusters.into_iter().zip(starts) {
        let shared = start.and_then(|_| results.next());
        for request in cluster {
            let data = shared.clone().or_else(|| results.next()).expect("each read has a result");
            parts.push(FetchedPart { request, data, start });
        }
    }
    parts.sort_by_key(FetchedPart::get_rank);
    Ok(FetchedBatch(parts))
}

impl FetchedBatch {
    /// Iterates over the parts of each rank.
    pub(super) fn iter_by_rank(&self) -> impl Iterator<Item = &[FetchedPart]> {
        self.0.chunk_by(|left, right| left.get_rank() == right.get_rank())
    }
}

impl FetchedPart {
    pub(super) fn get_rank(&self) -> u32 {
        self.request.rank
    }

    pub(super) fn get_step(&self) -> u32 {
        self.request.step
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.request.count_bytes() as usize
    }

    /// Returns the selected bytes, which it copies only if they are not contiguous.
    pub(super) fn select_parts(&self) -> StepData {
        let (Some(start), bounds) = (self.start, self.request.get_bounds()) else { return self.data.clone() };
        if bounds.end - bounds.start == self.request.count_bytes() {
            let mut parts = PartQueue::new(self.data.to_vec());
            parts.take_parts((bounds.start - start) as usize);
            return parts.take_parts(self.count_bytes());
        }
        let mut bytes = Vec::with_capacity(self.count_bytes());
        self.append_bytes(&mut bytes);
        StepData::from_iter([bytes.into()])
    }

    /// Appends the selected bytes.
    pub(super) fn append_bytes(&self, output: &mut Vec<u8>) {
        match self.start {
            Some(start) => append_span_bytes(&self.data, start, self.request.iter_spans(), output),
            None => self.data.iter().for_each(|part| output.extend_from_slice(part)),
        }
    }
}
