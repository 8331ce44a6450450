//! Decides the order of a target's reads, and merges neighbours into one device request.
//!
//! The bytes are divided by fair queueing: between clients and maintenance, then equally by container, host and connection.
//! Merging happens only when a read starts and takes in the requests of all clients, so a longer queue gives fewer and larger
//! device requests.

use std::collections::BTreeMap;

use epochstore_protocol::Span;
use foldhash::HashSet;
use smallvec::{SmallVec, smallvec};

use crate::buffer::HUGE_PAGE_BYTES;
use crate::fair_queue::{Branch, FairQueue};
use crate::format::{align_down, align_up};
use crate::read_request::{ReadClient, ReadRequest};

/// Reading a gap of this size costs the device less than another request.
pub const MERGE_GAP_BYTES_MAX: u32 = 32 << 10;

/// Clients get this many times the bytes of rebuild, aggregation, compaction and scrubbing together.
const CLIENT_WEIGHT: u64 = 3;

/// Orders requests by location.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RequestKey {
    slot: u32,
    start: u32,
    sequence: u64,
}

/// One device request. It fits in a huge page.
pub struct MergedRead {
    pub slot: u32,
    pub bounds: Span,
    pub requests: SmallVec<[ReadRequest; 1]>,
}

impl MergedRead {
    pub fn get_offset(&self) -> usize {
        align_down(self.bounds.start as usize)
    }

    pub fn get_length(&self) -> usize {
        get_block_bytes(self.bounds)
    }

    /// Returns the bounds with `request` included, if it is near and the result is small enough. A request that overlaps
    /// may exceed `bytes_max`, because its bytes would otherwise be read twice.
    fn extend_bounds(&self, request: &ReadRequest, bytes_max: usize) -> Option<Span> {
        let (own, other) = (self.bounds, request.bounds);
        let gap_bytes = own.start.max(other.start).saturating_sub(own.get_end().min(other.get_end()));
        let union = Span::from_bounds(own.start.min(other.start), own.get_end().max(other.get_end()));
        let is_near = request.pin.get_slot() == self.slot && gap_bytes <= MERGE_GAP_BYTES_MAX;
        let bytes_max = if own.intersect(other).is_some() { HUGE_PAGE_BYTES } else { bytes_max };
        (is_near && get_block_bytes(union) <= bytes_max).then_some(union)
    }
}

/// Returns the length of the blocks that cover `span`.
fn get_block_bytes(span: Span) -> usize {
    align_up(span.get_end() as usize) - align_down(span.start as usize)
}

/// Each request costs the device about as much as the longest gap that is merged.
fn compute_cost(request: &ReadRequest) -> u64 {
    u64::from(request.get_required_bounds().length + MERGE_GAP_BYTES_MAX)
}

fn build_path(ReadClient { container, host_id, connection_id }: ReadClient) -> [Branch; 4] {
    let class = Branch { id: container.is_some().into(), weight: if container.is_some() { CLIENT_WEIGHT } else { 1 } };
    let container_id = container.map_or(0, |container| container.0.into());
    let [container, host, connection] =
        [container_id, host_id, connection_id as u64].map(|id| Branch { id, weight: 1 });
    [class, container, host, connection]
}

/// The reads that have not started.
#[derive(Default)]
pub struct ReadScheduler {
    requests: BTreeMap<RequestKey, ReadRequest>,
    /// Each key with its sequence number, which orders a connection's requests.
    queue: FairQueue<(u64, RequestKey)>,
    next_sequence: u64,
}

impl ReadScheduler {
    pub fn add_request(&mut self, request: ReadRequest) {
        // The readers of one fragment must be adjacent, so that all of them join its read.
        let start = request.cache_use.map_or(request.bounds, |cache_use| cache_use.key.fragment).start;
        let key = RequestKey { slot: request.pin.get_slot(), start, sequence: self.next_sequence };
        self.queue.add_item(&build_path(request.client), (key.sequence, key), compute_cost(&request));
        self.requests.insert(key, request);
        self.next_sequence += 1;
    }

    /// Returns the length of the next read before it merges.
    pub fn get_next_read_bytes(&self) -> Option<usize> {
        self.queue.get_first().map(|((_, key), _)| self.requests[&key].bounds.length as usize)
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Tells each client with a queued request that the queue advances.
    pub fn report_progress(&self) {
        let mut connection_ids = HashSet::default();
        let requests = self.requests.values().filter(|request| connection_ids.insert(request.client.connection_id));
        requests.for_each(ReadRequest::report_progress);
    }

    /// Removes the next request together with the neighbours that fit in `bytes_max`, which is at most a huge page.
    /// Requests without memory are refused. If that is the next one, the result is `None`.
    pub fn take_read(&mut self, bytes_max: usize) -> Option<MergedRead> {
        let ((_, first_key), _) = self.queue.get_first()?;
        let first = self.admit_request(first_key)?;
        let mut read = MergedRead { slot: first_key.slot, bounds: first.bounds, requests: smallvec![first] };
        while let Some((key, bounds)) = self.find_neighbour(first_key, &read, bytes_max) {
            if let Some(request) = self.admit_request(key) {
                read.bounds = bounds;
                read.requests.push(request);
            }
        }
        Some(read)
    }

    /// Removes a request, and returns it unless it was refused.
    fn admit_request(&mut self, key: RequestKey) -> Option<ReadRequest> {
        let request = self.requests.remove(&key)?;
        self.queue.remove_item(&build_path(request.client), (key.sequence, key));
        request.admit_read()
    }

    /// Returns a request next to `origin` that `read` can take in, and the resulting bounds.
    fn find_neighbour(&self, origin: RequestKey, read: &MergedRead, bytes_max: usize) -> Option<(RequestKey, Span)> {
        let extend = |(key, request): (&RequestKey, _)| Some((*key, read.extend_bounds(request, bytes_max)?));
        let following = self.requests.range(origin..).next().and_then(extend);
        following.or_else(|| self.requests.range(..origin).next_back().and_then(extend))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read_request::PendingRead;
    use crate::segments::SegmentPin;

    const UNIT_BYTES: u32 = 64 << 10;

    /// Adds a read of one unit at each (slot, unit index).
    fn add_requests(
        scheduler: &mut ReadScheduler,
        connection_id: usize,
        locations: impl IntoIterator<Item = (u32, u32)>,
    ) {
        for (slot, unit_index) in locations {
            let spans = smallvec![Span { start: unit_index * UNIT_BYTES, length: UNIT_BYTES }];
            let (mut request, _) = PendingRead::prepare(SegmentPin::new(slot), spans);
            request.client.connection_id = connection_id;
            scheduler.add_request(request);
        }
    }

    /// Returns the slot, the first unit index and the request count of the next read.
    fn describe_next_read(scheduler: &mut ReadScheduler) -> Option<(u32, u32, usize)> {
        scheduler
            .take_read(HUGE_PAGE_BYTES)
            .map(|read| (read.slot, read.bounds.start / UNIT_BYTES, read.requests.len()))
    }

    #[test]
    fn neighbours_merge_up_to_a_huge_page_and_within_one_segment() {
        let mut scheduler = ReadScheduler::default();
        add_requests(&mut scheduler, 0, (0..40).rev().map(|index| (0, index)).chain([(1, 40), (1, 40), (1, 42)]));
        let reads = Vec::from_iter(std::iter::from_fn(|| describe_next_read(&mut scheduler)));
        assert_eq!(reads, [(0, 8, 32), (0, 0, 8), (1, 40, 2), (1, 42, 1)]);
        assert!(scheduler.is_empty());
    }

    #[test]
    fn shares_are_by_class_container_and_host_however_many_connections_each_has() {
        let (mut scheduler, mut unit_indexes) = (ReadScheduler::default(), (0..).step_by(2));
        let clients = [(None, 0, 30), (Some(1), 1, 1), (Some(2), 2, 1), (Some(2), 3, 40)];
        for (slot, (container, host_id, connection_count)) in (0..).zip(clients) {
            for (index, unit_index) in (0..400).zip(&mut unit_indexes) {
                let spans = smallvec![Span { start: unit_index * UNIT_BYTES, length: UNIT_BYTES }];
                let (mut request, _) = PendingRead::prepare(SegmentPin::new(slot), spans);
                let container = container.map(epochstore_protocol::ContainerId);
                request.client = ReadClient { container, host_id, connection_id: index % connection_count };
                scheduler.add_request(request);
            }
        }
        let mut counts = [0; 4];
        (0..160).for_each(|_| counts[describe_next_read(&mut scheduler).unwrap().0 as usize] += 1);
        assert_eq!(counts, [40, 60, 30, 30]);
    }

    #[test]
    fn a_new_client_alternates_with_one_that_has_a_long_queue() {
        let mut scheduler = ReadScheduler::default();
        add_requests(&mut scheduler, 1, (1..100).map(|index| (0, 10 * index)));
        assert_eq!(describe_next_read(&mut scheduler), Some((0, 10, 1)));
        add_requests(&mut scheduler, 2, [(1, 5), (1, 0), (0, 901)]);
        let reads = Vec::from_iter(std::iter::from_fn(|| describe_next_read(&mut scheduler)).take(7));
        assert_eq!(reads, [(1, 5, 1), (0, 20, 1), (1, 0, 1), (0, 30, 1), (0, 900, 2), (0, 40, 1), (0, 50, 1)]);
    }
}
