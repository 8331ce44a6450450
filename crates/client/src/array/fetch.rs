//! Fetches what a read needs from one stripe, and hands it to a sink without an intermediate copy.

use std::ops::Range;

use bytes::Bytes;
use epochstore_protocol::{Result, Span, StripeLocation, StripeScope};
use epochstore_session::Session;
use epochstore_stripe::BLOCK_BYTES;

use super::lookup::{StoredPiece, StripeRead};
use super::pieces::visit_runs;
use crate::Container;
use crate::support::reject_reply;

/// Runs closer than this are fetched as one range. A smaller gap lies in checksum blocks that are read anyway.
const RANGE_GAP_BYTES_MIN: u32 = BLOCK_BYTES as u32;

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

impl StripeRead {
    pub(super) async fn fetch_parts(&self, container: &Container) -> Result<Fetched> {
        let ranges = plan_ranges(&self.parts);
        let (session, scope) = (container.get_session(), container.get_scope(self.group));
        // Neighbours in one dimension share at most one block, which is not worth the bookkeeping.
        if self.parts[0].piece.region.bounds.0.len() == 1 {
            return Fetched::load(session, scope, &self.location, &ranges).await;
        }
        container.get_pool().shared.fetches.fetch_ranges(session, scope, &self.location, &ranges).await
    }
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
        Some(last) if (last.start..last.get_end().saturating_add(RANGE_GAP_BYTES_MIN)).contains(&next.start) => {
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
        Self::new(ranges, session.read_stripe(scope, location, ranges).await?)
    }

    /// Combines fetches of disjoint ranges of one stripe.
    pub(super) fn merge(parts: Vec<Self>) -> Self {
        let mut located: Vec<_> = parts.into_iter().flat_map(|part| part.0).collect();
        located.sort_by_key(|(offset, _)| *offset);
        Self(located)
    }

    fn new(ranges: &[Span], results: Vec<Vec<Bytes>>) -> Result<Self> {
        let lengths = results.iter().map(|buffers| buffers.iter().map(Bytes::len).sum::<usize>());
        if !lengths.eq(ranges.iter().map(|range| range.length as usize)) {
            return Err(reject_reply(("fetched lengths differ from the ranges", ranges)));
        }
        let mut located = Vec::new();
        for (range, buffers) in ranges.iter().zip(results) {
            let mut offset = u64::from(range.start);
            for buffer in buffers.into_iter().filter(|buffer| !buffer.is_empty()) {
                let length = buffer.len() as u64;
                located.push((offset, buffer));
                offset += length;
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

    use super::super::pieces::{Layout, Piece};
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
        let piece = Piece { layout: Layout::new_dense(0, &visible), region: ChunkRegion { chunk: 0, bounds: visible } };
        let parts = [StoredPiece { piece, source }];

        let get_payload_byte = |offset: u32| (offset % 251) as u8;
        let ranges = plan_ranges(&parts);
        let results = ranges.iter().map(|range| {
            let bytes: Vec<u8> = (range.start..range.get_end()).map(get_payload_byte).collect();
            bytes.chunks(3).map(Bytes::copy_from_slice).collect()
        });
        let mut actual = vec![0; 12];
        Fetched::new(&ranges, results.collect()).unwrap().deliver_parts(&parts, &mut actual);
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
