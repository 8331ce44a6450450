//! The latest successful results that expired before their clients had reported them as completed.
//!
//! A client that was paused for longer than the expiry window learns from them whether its commit was applied. No log entry
//! depends on them.

use epochstore_protocol::{CommitId, Epoch, Error, Generation, Result};
use serde::{Deserialize, Serialize};

/// They then take 96 KiB.
const RESULT_COUNT_MAX: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExpiredResults {
    /// Results of lower generations may be missing.
    complete_generation: Generation,
    /// Ascending by generation.
    epochs: Vec<(CommitId, Epoch)>,
}

impl ExpiredResults {
    /// Returns the table of a state that has dropped the results below `fence`.
    pub fn new(fence: Generation) -> Self {
        Self { complete_generation: fence, epochs: Vec::new() }
    }

    pub fn add_results(&mut self, results: Vec<(CommitId, Epoch)>) {
        self.epochs.extend(results);
        self.epochs.sort_unstable_by_key(|(id, _)| (id.generation, *id));
        if let Some((dropped, _)) = self.epochs.drain(..self.epochs.len().saturating_sub(RESULT_COUNT_MAX)).next_back()
        {
            self.complete_generation = self.complete_generation.max(Generation(dropped.generation.0.saturating_add(1)));
        }
        self.epochs.shrink_to_fit();
    }

    /// Returns the epoch of an expired `id` that its client has not completed, or `Aborted`, or `None` if that is unknown.
    pub fn find_result(&self, id: CommitId) -> Option<Result<Epoch>> {
        match self.epochs.iter().find(|(expired, _)| *expired == id) {
            Some(&(_, epoch)) => Some(Ok(epoch)),
            None => (id.generation >= self.complete_generation).then_some(Err(Error::Aborted)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_result_is_never_reported_as_aborted() {
        let make_id = |generation, client| CommitId { generation: Generation(generation), client, sequence: 0 };
        let mut table = ExpiredResults::new(Generation(5));
        assert_eq!(
            [4, 5].map(|generation| table.find_result(make_id(generation, 1))),
            [None, Some(Err(Error::Aborted))]
        );
        table.add_results(
            (5..).take(RESULT_COUNT_MAX + 1).map(|generation| (make_id(generation, 1), Epoch(9))).collect(),
        );
        let actual = [make_id(5, 1), make_id(6, 1), make_id(6, 2)].map(|id| table.find_result(id));
        assert_eq!(actual, [None, Some(Ok(Epoch(9))), Some(Err(Error::Aborted))]);
    }
}
