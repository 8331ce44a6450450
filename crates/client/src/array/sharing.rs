//! Shares the fetches of a stripe among the concurrent reads of a process.
//!
//! A stored box is row-major, so a checksum block holds whole rows, and every reader whose box cuts across those rows
//! needs the same blocks. A read therefore joins the fetches in flight that have some of its blocks, and fetches only
//! the others. Stripes are immutable, so this cannot change a result. Nothing is cached after the last read ends.

use std::sync::{Arc, Weak};

use epochstore_protocol::{Span, StripeId, StripeLocation, StripeScope, StripeShape, Threshold, define_threshold};
use epochstore_session::Session;
use epochstore_stripe::BLOCK_BYTES;
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use parking_lot::Mutex;

use super::fetch::Fetched;
use crate::Result;

/// The table is cleared of ended fetches when it has doubled, and has at least this many stripes.
const SWEEP_STRIPE_COUNT_MIN: Threshold<usize> = define_threshold!(1024, 1..=4);

#[derive(Default)]
pub(crate) struct SharedFetches {
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// The live fetches of one stripe and location have disjoint ranges.
    stripes: HashMap<(StripeScope, StripeId), Vec<Weak<Fetch>>>,
    swept_stripe_count: usize,
}

/// Any of its reads drives it, and it is cancelled with the last one.
struct Fetch {
    location: StripeLocation,
    ranges: Vec<Span>,
    result: Shared<BoxFuture<'static, Result<Fetched>>>,
}

impl SharedFetches {
    /// Returns at least the ascending, disjoint `ranges` of a stripe.
    pub(super) async fn fetch_ranges(
        &self,
        session: &Session,
        scope: StripeScope,
        location: &StripeLocation,
        ranges: &[Span],
    ) -> Result<Fetched> {
        location.shape.validate()?;
        let fetches = self.join_fetches(session, scope, location, round_to_blocks(location.shape, ranges));
        Ok(Fetched::merge(try_join_all(fetches.iter().map(|fetch| fetch.result.clone())).await?))
    }

    fn join_fetches(
        &self,
        session: &Session,
        scope: StripeScope,
        location: &StripeLocation,
        mut missing_ranges: Vec<Span>,
    ) -> Vec<Arc<Fetch>> {
        let mut table = self.table.lock();
        table.sweep_if_grown();
        let listed = table.stripes.entry((scope, location.id)).or_default();
        // A failed fetch is left out, so that a repeated read asks the servers again.
        listed.retain(|fetch| fetch.upgrade().is_some_and(|fetch| !matches!(fetch.result.peek(), Some(Err(_)))));
        let mut fetches: Vec<_> = listed.iter().filter_map(Weak::upgrade).collect();
        fetches.retain(|fetch| fetch.location == *location && subtract_ranges(&mut missing_ranges, &fetch.ranges));
        if !missing_ranges.is_empty() {
            let (session, owned_location, ranges) = (session.clone(), location.clone(), missing_ranges.clone());
            let result = async move { Fetched::load(&session, scope, &owned_location, &ranges).await }.boxed().shared();
            let fetch = Arc::new(Fetch { location: location.clone(), ranges: missing_ranges, result });
            listed.push(Arc::downgrade(&fetch));
            fetches.push(fetch);
        }
        fetches
    }
}

impl Table {
    fn sweep_if_grown(&mut self) {
        if SWEEP_STRIPE_COUNT_MIN.is_reached_by(self.stripes.len()) && self.stripes.len() >= 2 * self.swept_stripe_count
        {
            self.stripes.retain(|_, fetches| fetches.iter().any(|fetch| fetch.strong_count() > 0));
            self.swept_stripe_count = self.stripes.len();
        }
    }
}

/// Extends ascending, non-empty `ranges` to the checksum blocks that are transferred for them anyway.
pub(super) fn round_to_blocks(shape: StripeShape, ranges: &[Span]) -> Vec<Span> {
    let (fragment_bytes, block_bytes) = (shape.get_fragment_bytes(), BLOCK_BYTES as u32);
    let find_block = |offset: u32| {
        let fragment_start = offset - offset % fragment_bytes;
        let start = offset - (offset - fragment_start) % block_bytes;
        Span::from_bounds(start, (start + block_bytes).min(fragment_start + fragment_bytes).min(shape.payload_bytes))
    };
    let mut rounded: Vec<Span> = Vec::new();
    for range in ranges {
        let (start, end) = (find_block(range.start).start, find_block(range.get_end() - 1).get_end());
        match rounded.last_mut() {
            Some(last) if last.get_end() >= start => *last = Span::from_bounds(last.start, end),
            _ => rounded.push(Span::from_bounds(start, end)),
        }
    }
    rounded
}

/// Removes `holes` from `ranges`, and returns whether they overlapped.
pub(super) fn subtract_ranges(ranges: &mut Vec<Span>, holes: &[Span]) -> bool {
    let (mut remainders, mut has_overlap) = (Vec::new(), false);
    for range in ranges.iter() {
        let mut start = range.start;
        for hole in holes.iter().filter(|hole| hole.start < range.get_end() && range.start < hole.get_end()) {
            remainders.extend((start < hole.start).then(|| Span::from_bounds(start, hole.start)));
            (start, has_overlap) = (hole.get_end(), true);
        }
        remainders.extend((start < range.get_end()).then(|| Span::from_bounds(start, range.get_end())));
    }
    *ranges = remainders;
    has_overlap
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_spans(bounds: &[(u32, u32)]) -> Vec<Span> {
        bounds.iter().map(|&(start, end)| Span::from_bounds(start, end)).collect()
    }

    #[test]
    fn blocks_restart_at_each_fragment_and_end_with_the_payload() {
        let (block, fragment) = (BLOCK_BYTES as u32, BLOCK_BYTES as u32 + 100);
        let shape = StripeShape { payload_bytes: 3 * fragment - 2, data_count: 3, parity_count: 2 };
        let ranges = make_spans(&[(5, 6), (9, 10), (fragment, fragment + 1), (3 * fragment - 4, 3 * fragment - 3)]);
        let expected = [(0, block), (fragment, fragment + block), (2 * fragment + block, 3 * fragment - 2)];
        assert_eq!(round_to_blocks(shape, &ranges), make_spans(&expected));
    }

    #[test]
    fn subtraction_keeps_exactly_the_uncovered_bytes() {
        let mut ranges = make_spans(&[(0, 10), (20, 30), (40, 50)]);
        assert!(!subtract_ranges(&mut ranges, &make_spans(&[(10, 20)])));
        assert!(subtract_ranges(&mut ranges, &make_spans(&[(2, 4), (8, 22), (40, 60)])));
        assert_eq!(ranges, make_spans(&[(0, 2), (4, 8), (22, 30)]));
    }
}
