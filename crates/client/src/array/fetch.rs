//! Fetches what a read needs from one stripe, and hands it to a sink without an intermediate copy.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{Span, StridedSpan, StripeLocation, StripeScope, Threshold, define_threshold};
use epochstore_session::{Session, StripeGather};
use epochstore_stripe::BLOCK_BYTES;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::lookup::{StoredPiece, StripeRead};
use super::pieces::visit_runs;
use super::sharing::{round_to_blocks, subtract_ranges};
use crate::support::reject_reply;
use crate::{Container, Result};

/// Runs closer than this are fetched as one range. A smaller gap lies in checksum blocks that are read anyway.
const RANGE_GAP_BYTES_MIN: Threshold<u32> = define_threshold!(BLOCK_BYTES as u32, 1..=64);
/// Reads wait for a prefetch for the session's timeout divided by this, because it may need servers that they do not.
const PREFETCH_TIMEOUT_DIVISOR: u32 = 4;
const PREFETCH_TIMEOUT_MAX: Duration = Duration::from_secs(30);

/// Receives the bytes of a read, in any order. Offsets refer to the concatenation of the selections.
pub(super) trait Sink {
    /// Starts an attempt and discards what an earlier one delivered. Only if `has_holes` do some bytes get no data.
    fn begin_attempt(&mut self, has_holes: bool);
    /// Takes `source[range]` as the bytes at `offset`.
    fn put_bytes(&mut self, offset: u64, source: &Bytes, range: Range<usize>);
}

/// Verified bytes of a stripe's payload with their offsets, in ascending order.
#[derive(Clone)]
pub(super) struct Fetched(Vec<(u64, Bytes)>);

/// Ranges of a stripe that were requested before a read needed them, or that arrived with a lookup.
pub(super) struct Prefetch {
    /// Ascending and disjoint.
    ranges: Vec<Span>,
    /// `None` after a failure, which the read's own fetch then reports.
    result: Shared<BoxFuture<'static, Option<Arc<Fetched>>>>,
    /// Set by the first read that waits for the result.
    wait_deadline: OnceLock<Instant>,
}

impl Prefetch {
    /// Returns the whole, verified payload of a stripe.
    pub(super) fn from_payload(payload: Bytes) -> Arc<Self> {
        let ranges = vec![Span { start: 0, length: payload.len() as u32 }];
        let result = std::future::ready(Some(Arc::new(Fetched(vec![(0, payload)]))));
        Arc::new(Self { ranges, result: result.boxed().shared(), wait_deadline: OnceLock::new() })
    }

    /// Returns a fetch of the parts of `read`, which starts when it is first awaited, and the memory that it will take.
    pub(super) fn plan_fetch(container: &Container, read: &StripeRead) -> Result<(Arc<Self>, u64)> {
        read.location.shape.validate()?;
        let ranges = plan_ranges(&read.parts);
        let memory_bytes =
            round_to_blocks(read.location.shape, &ranges).iter().map(|range| u64::from(range.length)).sum();
        let (session, scope) = (container.get_session().clone(), container.get_scope(read.group));
        let (location, loaded_ranges) = (read.location.clone(), ranges.clone());
        let load = async move { Fetched::load(&session, scope, &location, &loaded_ranges).await.ok().map(Arc::new) };
        // A started fetch has a position in the session's queue, so it must run even while no read polls it.
        let result = async move { AbortOnDropHandle::new(tokio::spawn(load)).await.ok().flatten() };
        Ok((Arc::new(Self { ranges, result: result.boxed().shared(), wait_deadline: OnceLock::new() }), memory_bytes))
    }

    pub(super) async fn run_fetch(&self) {
        self.result.clone().await;
    }

    async fn wait_for_result(&self, timeout: Duration) -> Option<Arc<Fetched>> {
        let deadline = *self.wait_deadline.get_or_init(|| Instant::now() + timeout);
        timeout_at(deadline, self.result.clone()).await.ok().flatten()
    }
}

pub(super) fn compute_prefetch_timeout(container: &Container) -> Duration {
    (container.get_session().get_options().timeout / PREFETCH_TIMEOUT_DIVISOR).min(PREFETCH_TIMEOUT_MAX)
}

impl StripeRead {
    pub(super) async fn fetch_parts(&self, container: &Container) -> Result<Fetched> {
        let ranges = plan_ranges(&self.parts);
        if let Some(fetched) = self.collect_prefetched(&ranges, compute_prefetch_timeout(container)).await {
            return Ok(fetched);
        }
        let (session, scope) = (container.get_session(), container.get_scope(self.group));
        // Neighbours in one dimension share at most one block, which is not worth the bookkeeping.
        if self.parts[0].piece.region.bounds.0.len() == 1 {
            return Fetched::load(session, scope, &self.location, &ranges).await;
        }
        container.get_pool().shared.fetches.fetch_ranges(session, scope, &self.location, &ranges).await
    }

    /// Returns `None` unless the prefetches deliver all of `ranges`.
    async fn collect_prefetched(&self, ranges: &[Span], timeout: Duration) -> Option<Fetched> {
        if self.prefetches.is_empty() {
            return None;
        }
        let (mut missing_ranges, mut parts) = (ranges.to_vec(), Vec::new());
        for prefetch in &self.prefetches {
            let mut found_ranges = missing_ranges.clone();
            if subtract_ranges(&mut missing_ranges, &prefetch.ranges) {
                subtract_ranges(&mut found_ranges, &missing_ranges);
                parts.push(prefetch.wait_for_result(timeout).await?.select_ranges(&found_ranges));
            }
        }
        missing_ranges.is_empty().then(|| Fetched::merge(parts))
    }
}

/// Fetches short `reads` with one request per holder. It ignores their prefetches.
pub(super) async fn gather_reads(container: &Container, reads: &[&StripeRead]) -> Vec<Result<Fetched>> {
    let ranges = Vec::from_iter(reads.iter().map(|read| plan_ranges(&read.parts)));
    let spans = Vec::from_iter(ranges.iter().map(|ranges| convert_to_spans(ranges)));
    let gathers = reads.iter().zip(&spans).map(|(read, spans)| StripeGather {
        group: read.group,
        location: &read.location,
        spans,
        is_location_cached: false,
    });
    let gathers = Vec::from_iter(gathers);
    let results = container.get_session().gather_stripes(container.get_id(), &gathers).await;
    ranges.iter().zip(results).map(|(ranges, buffers)| Fetched::new(ranges, buffers?)).collect()
}

fn convert_to_spans(ranges: &[Span]) -> Vec<StridedSpan> {
    ranges.iter().map(|range| StridedSpan::new_contiguous(range.start.into(), range.length.into())).collect()
}

/// Returns ascending, disjoint ranges of the payload that cover `parts`.
fn plan_ranges(parts: &[StoredPiece]) -> Vec<Span> {
    let mut runs = Vec::new();
    for StoredPiece { piece, source } in parts {
        visit_runs(&piece.region.bounds, source, source, |offset, _, length| {
            append_range(&mut runs, Span { start: offset as u32, length: length as u32 });
        });
    }
    runs.sort_unstable();
    let mut ranges = Vec::new();
    runs.into_iter().for_each(|run| append_range(&mut ranges, run));
    ranges
}

fn append_range(ranges: &mut Vec<Span>, next: Span) {
    match ranges.last_mut() {
        Some(last)
            if (last.start
                ..last
                    .get_end()
                    .saturating_add(RANGE_GAP_BYTES_MIN.get_value_for(next.start.saturating_sub(last.get_end()))))
                .contains(&next.start) =>
        {
            *last = Span::from_bounds(last.start, last.get_end().max(next.get_end()));
        }
        _ => ranges.push(next),
    }
}

impl Fetched {
    /// Reads ascending, disjoint `ranges`.
    pub(super) async fn load(
        session: &Session,
        scope: StripeScope,
        location: &StripeLocation,
        ranges: &[Span],
    ) -> Result<Self> {
        // The holders cache what a gather reads for the stripe's other readers. Most of a stripe leaves little for those.
        if ranges.iter().map(|range| range.length).sum::<u32>() > location.shape.payload_bytes / 2 {
            return Self::new(ranges, session.read_stripe(scope, location, ranges).await?.into_iter().flatten());
        }
        let spans = convert_to_spans(ranges);
        Self::new(ranges, session.gather_stripe(scope, location, &spans).await?)
    }

    /// Combines fetches of disjoint ranges of one stripe.
    pub(super) fn merge(parts: Vec<Self>) -> Self {
        let mut located: Vec<_> = parts.into_iter().flat_map(|part| part.0).collect();
        located.sort_by_key(|(offset, _)| *offset);
        Self(located)
    }

    /// Returns the bytes of ascending, disjoint `ranges`, which this must contain.
    fn select_ranges(&self, ranges: &[Span]) -> Self {
        let mut located = Vec::new();
        for range in ranges {
            let (start, end) = (u64::from(range.start), u64::from(range.get_end()));
            let first_index = self.0.partition_point(|(offset, buffer)| offset + buffer.len() as u64 <= start);
            for (offset, buffer) in self.0[first_index..].iter().take_while(|(offset, _)| *offset < end) {
                let selected = start.saturating_sub(*offset) as usize..buffer.len().min((end - offset) as usize);
                located.push((start.max(*offset), buffer.slice(selected)));
            }
        }
        Self(located)
    }

    /// `buffers` are the concatenation of `ranges`.
    fn new(ranges: &[Span], buffers: impl IntoIterator<Item = Bytes>) -> Result<Self> {
        let (mut buffers, mut buffer, mut located) = (buffers.into_iter(), Bytes::new(), Vec::new());
        for range in ranges {
            let mut offset = range.start;
            while offset < range.get_end() {
                while buffer.is_empty() {
                    buffer = buffers.next().ok_or_else(|| reject_reply(("fewer bytes than the ranges", ranges)))?;
                }
                let length = buffer.len().min((range.get_end() - offset) as usize);
                located.push((offset.into(), buffer.split_to(length)));
                offset += length as u32;
            }
        }
        Ok(Self(located))
    }

    /// Delivers the bytes of `parts`, which must be those that this was fetched for.
    pub(super) fn deliver_parts(&self, parts: &[StoredPiece], sink: &mut impl Sink) {
        let ends_before = |(start, buffer): &(u64, Bytes), offset| start + buffer.len() as u64 <= offset;
        for StoredPiece { piece, source } in parts {
            let mut index = self.0.partition_point(|entry| ends_before(entry, source.offset));
            visit_runs(&piece.region.bounds, source, &piece.layout, |mut offset, mut target_offset, length| {
                let end = offset + length;
                while offset < end {
                    while ends_before(&self.0[index], offset) {
                        index += 1;
                    }
                    let (start, buffer) = &self.0[index];
                    let range = (offset - start) as usize..buffer.len().min((end - start) as usize);
                    let byte_count = range.len() as u64;
                    sink.put_bytes(target_offset, buffer, range);
                    offset += byte_count;
                    target_offset += byte_count;
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{ChunkBox, ChunkRegion};

    use super::super::pieces::{ChunkPiece, Layout};
    use super::*;

    impl Sink for Vec<u8> {
        fn begin_attempt(&mut self, _: bool) {}

        fn put_bytes(&mut self, offset: u64, source: &Bytes, range: Range<usize>) {
            self[offset as usize..][..range.len()].copy_from_slice(&source[range]);
        }
    }

    /// Reads columns 3 to 6 of rows 1 to 3 of a stored box with `row_bytes` per row. Returns the fetched range count.
    fn check_column_read(row_bytes: u32) -> usize {
        let make_box =
            |rows, columns| ChunkBox([rows, columns].map(|(start, length)| Span { start, length })[..].into());
        let (stored, visible) = (make_box((0, 5), (0, row_bytes)), make_box((1, 3), (3, 4)));
        let source = Layout::new_dense(10, &stored).narrow(&stored, &visible);
        let piece =
            ChunkPiece { layout: Layout::new_dense(0, &visible), region: ChunkRegion { chunk: 0, bounds: visible } };
        let parts = [StoredPiece { piece, source }];

        let get_payload_byte = |offset: u32| (offset % 251) as u8;
        let ranges = plan_ranges(&parts);
        let results = ranges.iter().flat_map(|range| {
            let bytes: Vec<u8> = (range.start..range.get_end()).map(get_payload_byte).collect();
            bytes.chunks(3).map(Bytes::copy_from_slice).collect::<Vec<_>>()
        });
        let mut actual = vec![0; 12];
        Fetched::new(&ranges, results).unwrap().deliver_parts(&parts, &mut actual);
        let expected = (1..4).flat_map(|row| (3..7).map(move |column| get_payload_byte(10 + row * row_bytes + column)));
        assert_eq!(actual, Vec::from_iter(expected));
        ranges.len()
    }

    #[test]
    fn near_rows_are_fetched_as_one_range_and_distant_rows_separately() {
        assert_eq!(check_column_read(100), 1);
        assert_eq!(check_column_read(100_000), 3);
    }
}
