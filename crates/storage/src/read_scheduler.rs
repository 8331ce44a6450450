//! Decides the order of a target's reads, and merges neighbours into one device request.
//!
//! It works in rounds. A round serves the requests that were queued at its start, in the order of their locations, so no
//! request waits for more than two rounds. Merging happens only when a read starts and also takes in younger requests,
//! so a longer queue gives fewer and larger device requests.

use std::collections::BTreeMap;

use epochstore_protocol::Span;
use smallvec::{SmallVec, smallvec};

use crate::buffer::HUGE_PAGE_BYTES;
use crate::format::{align_down, align_up};
use crate::read_request::ReadRequest;

/// Reading a gap of this size costs the device less than another request.
pub const MERGE_GAP_BYTES_MAX: u32 = 32 << 10;

/// Orders requests by location, then by arrival.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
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

    /// Returns the bounds with `request` included, if it is near and the result is small enough.
    fn extend_bounds(&self, request: &ReadRequest) -> Option<Span> {
        let (own, other) = (self.bounds, request.get_bounds());
        let gap_bytes = own.start.max(other.start).saturating_sub(own.get_end().min(other.get_end()));
        let union = Span::from_bounds(own.start.min(other.start), own.get_end().max(other.get_end()));
        let is_near = request.pin.get_slot() == self.slot && gap_bytes <= MERGE_GAP_BYTES_MAX;
        (is_near && get_block_bytes(union) <= HUGE_PAGE_BYTES).then_some(union)
    }
}

/// Returns the length of the blocks that cover `span`.
fn get_block_bytes(span: Span) -> usize {
    align_up(span.get_end() as usize) - align_down(span.start as usize)
}

/// The reads that have not started.
#[derive(Default)]
pub struct ReadScheduler {
    requests: BTreeMap<RequestKey, ReadRequest>,
    next_sequence: u64,
    /// The current round has the requests with a lower sequence number.
    round_end_sequence: u64,
    /// No request of the current round is below this.
    cursor: RequestKey,
}

impl ReadScheduler {
    pub fn add_request(&mut self, request: ReadRequest) {
        let (slot, start) = (request.pin.get_slot(), request.get_bounds().start);
        self.requests.insert(RequestKey { slot, start, sequence: self.next_sequence }, request);
        self.next_sequence += 1;
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Removes the next request of the round together with its neighbours. Requests without memory are refused.
    pub fn take_read(&mut self) -> Option<MergedRead> {
        let first = loop {
            if let Some(request) = self.take_next_request()?.admit_read() {
                break request;
            }
        };
        let mut read = MergedRead { slot: self.cursor.slot, bounds: first.get_bounds(), requests: smallvec![first] };
        while let Some((key, bounds)) = self.find_neighbour(&read) {
            if let Some(request) = self.requests.remove(&key).and_then(ReadRequest::admit_read) {
                read.bounds = bounds;
                read.requests.push(request);
            }
        }
        Some(read)
    }

    fn take_next_request(&mut self) -> Option<ReadRequest> {
        let mut remaining_keys = self.requests.range(self.cursor..).map(|(key, _)| key);
        self.cursor = match remaining_keys.find(|key| key.sequence < self.round_end_sequence) {
            Some(key) => *key,
            None => {
                self.round_end_sequence = self.next_sequence;
                *self.requests.first_key_value()?.0
            }
        };
        self.requests.remove(&self.cursor)
    }

    /// Returns a request next to the cursor that `read` can take in, and the resulting bounds.
    fn find_neighbour(&self, read: &MergedRead) -> Option<(RequestKey, Span)> {
        let candidates = [self.requests.range(self.cursor..).next(), self.requests.range(..self.cursor).next_back()];
        candidates.into_iter().flatten().find_map(|(key, request)| Some((*key, read.extend_bounds(request)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read_request::PendingRead;
    use crate::segments::SegmentPin;

    const UNIT_BYTES: u32 = 64 << 10;

    /// Adds a read of one unit at each (slot, unit index).
    fn add_requests(scheduler: &mut ReadScheduler, locations: impl IntoIterator<Item = (u32, u32)>) {
        for (slot, unit_index) in locations {
            let spans = smallvec![Span { start: unit_index * UNIT_BYTES, length: UNIT_BYTES }];
            scheduler.add_request(PendingRead::prepare(SegmentPin::new(slot), spans).0);
        }
    }

    /// Returns the slot, the first unit index and the request count of the next read.
    fn describe_next_read(scheduler: &mut ReadScheduler) -> Option<(u32, u32, usize)> {
        scheduler.take_read().map(|read| (read.slot, read.bounds.start / UNIT_BYTES, read.requests.len()))
    }

    #[test]
    fn neighbours_merge_up_to_a_huge_page_and_within_one_segment() {
        let mut scheduler = ReadScheduler::default();
        add_requests(&mut scheduler, (0..40).rev().map(|index| (0, index)).chain([(1, 40), (1, 40), (1, 42)]));
        let reads = Vec::from_iter(std::iter::from_fn(|| describe_next_read(&mut scheduler)));
        assert_eq!(reads, [(0, 0, 32), (0, 32, 8), (1, 40, 2), (1, 42, 1)]);
        assert!(scheduler.is_empty());
    }

    #[test]
    fn later_requests_join_the_current_round_only_as_neighbours() {
        let mut scheduler = ReadScheduler::default();
        add_requests(&mut scheduler, [(0, 10), (0, 20), (0, 30)]);
        assert_eq!(describe_next_read(&mut scheduler), Some((0, 10, 1)));
        add_requests(&mut scheduler, [(0, 0), (0, 15), (0, 19), (0, 21)]);
        let reads = Vec::from_iter(std::iter::from_fn(|| describe_next_read(&mut scheduler)));
        assert_eq!(reads, [(0, 19, 3), (0, 30, 1), (0, 0, 1), (0, 15, 1)]);
    }
}
