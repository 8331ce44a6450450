//! Stripe and commit ids, which stay unique across `fork` and sequence overflow.

use std::collections::BTreeSet;

use epochstore_protocol::{CommitId, Generation, StripeId, draw_random_id};
use parking_lot::Mutex;

/// Returns a number from the operating system.
pub(crate) fn draw_random_number() -> u64 {
    draw_random_id().expect("the operating system's random source is available")
}

/// The ids under one random `client` value.
struct Series {
    process_id: u32,
    client: u64,
    next_stripe_sequence: u32,
    next_commit_sequence: u32,
    unfinished_commits: BTreeSet<u32>,
}

impl Series {
    fn new(process_id: u32) -> Self {
        Self {
            process_id,
            client: draw_random_number(),
            next_stripe_sequence: 0,
            next_commit_sequence: 0,
            unfinished_commits: BTreeSet::new(),
        }
    }
}

/// Allocates a session's ids, and tracks which commits are unfinished.
pub(crate) struct IdAllocator(Mutex<Series>);

impl IdAllocator {
    pub fn new() -> Self {
        Self(Mutex::new(Series::new(std::process::id())))
    }

    pub fn allocate_stripe_id(&self, generation: Generation) -> StripeId {
        self.update_series(|series| {
            let sequence = series.next_stripe_sequence;
            series.next_stripe_sequence += 1;
            StripeId { generation, client: series.client, sequence }
        })
    }

    pub fn begin_commit(&self, generation: Generation) -> CommitGuard<'_> {
        let id = self.update_series(|series| {
            let sequence = series.next_commit_sequence;
            series.next_commit_sequence += 1;
            series.unfinished_commits.insert(sequence);
            CommitId { generation, client: series.client, sequence }
        });
        CommitGuard { allocator: self, id }
    }

    fn update_series<T>(&self, update: impl FnOnce(&mut Series) -> T) -> T {
        let process_id = std::process::id();
        let mut series = self.0.lock();
        if series.process_id != process_id || series.next_stripe_sequence.max(series.next_commit_sequence) == u32::MAX {
            *series = Series::new(process_id);
        }
        update(&mut series)
    }
}

/// An unfinished commit. Dropping it declares that `id` is never sent again.
pub(crate) struct CommitGuard<'a> {
    allocator: &'a IdAllocator,
    pub id: CommitId,
}

impl CommitGuard<'_> {
    /// Returns the value of `Commit::completed_below`.
    pub fn get_completed_below(&self) -> u32 {
        let series = self.allocator.0.lock();
        series.unfinished_commits.first().copied().filter(|_| series.client == self.id.client).unwrap_or(0)
    }
}

impl Drop for CommitGuard<'_> {
    fn drop(&mut self) {
        let mut series = self.allocator.0.lock();
        if series.client == self.id.client {
            series.unfinished_commits.remove(&self.id.sequence);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn completed_below_stops_at_the_oldest_unfinished_commit() {
        let allocator = IdAllocator::new();
        let [first, second, third] = [(); 3].map(|()| allocator.begin_commit(Generation(1)));
        drop(second);
        assert_eq!(third.get_completed_below(), 0);
        drop(first);
        assert_eq!(third.get_completed_below(), 2);
    }

    #[test]
    fn fork_and_overflow_start_a_new_series() {
        let changes: [fn(&mut Series); 2] =
            [|series| series.process_id ^= 1, |series| series.next_stripe_sequence = u32::MAX];
        for change in changes {
            let allocator = IdAllocator::new();
            let old = allocator.begin_commit(Generation(1));
            change(&mut allocator.0.lock());
            let [first, second] = [(); 2].map(|()| allocator.begin_commit(Generation(1)));
            assert_ne!(first.id.client, old.id.client);
            drop(old);
            assert_eq!(second.get_completed_below(), first.id.sequence, "the old series must not finish new commits");
        }
    }
}
