//! The deduplication table: the result of each commit that a client may still repeat.
//!
//! A result is dropped when its client reports that it has finished with it, or when the expiry fence has passed it
//! and it is a full expiry window old. Either way its id is refused from then on, so it is never applied twice.

use epochstore_protocol::{CommitId, ContainerId, Epoch, Error, Generation, Result};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::expired_results::ExpiredResults;
use crate::entry::LogPosition;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OutcomeTable {
    fence: Generation,
    /// Refuses stripes and copies, but no commit id. An image stores it after the table.
    #[serde(skip)]
    pub copy_fence: Generation,
    /// An image stores them after the table.
    #[serde(skip)]
    pub expired_results: ExpiredResults,
    /// No result depends on its order of iteration.
    clients: HashMap<u64, ClientRecord>,
    result_count: usize,
    #[serde(skip)]
    shares: Shares,
}

/// The part of the table that each container uses. Only the leader keeps it, for checks that precede the log.
#[derive(Clone, Debug, Default)]
struct Shares {
    containers: HashMap<u64, ContainerId>,
    entry_counts: HashMap<ContainerId, usize>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ClientRecord {
    completed_below: u32,
    /// The highest generation that was recorded. Until the fence passes it, only `completed_below` refuses those ids.
    generation_max: Generation,
    /// Ascending by key.
    results: SmallVec<[StoredResult; 1]>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct StoredResult {
    key: (u32, Generation),
    position: LogPosition,
    result: Result<Epoch, Box<Error>>,
}

impl ClientRecord {
    fn find_result(&self, id: CommitId) -> Result<usize, usize> {
        self.results.binary_search_by_key(&(id.sequence, id.generation), |stored| stored.key)
    }
}

impl OutcomeTable {
    /// Returns the fence of stripes and copies.
    pub fn get_fence(&self) -> Generation {
        self.fence.max(self.copy_fence)
    }

    /// Completes a table from an image of disk format 4 or earlier, which has no expired results.
    pub fn reset_expired_results(&mut self) {
        self.expired_results = ExpiredResults::new(self.fence);
    }

    /// Returns the count of client records and results.
    pub fn get_size(&self) -> usize {
        self.clients.len() + self.result_count
    }

    /// Counts the record and the results of `client` towards `container`, unless that has `entry_count_max` entries.
    pub fn try_charge_client(&mut self, client: u64, container: ContainerId, entry_count_max: usize) -> bool {
        let entry_count = self.shares.entry_counts.entry(container).or_default();
        if *entry_count >= entry_count_max {
            return false;
        }
        self.shares.containers.entry(client).or_insert_with(|| {
            *entry_count += 1 + self.clients.get(&client).map_or(0, |record| record.results.len());
            container
        });
        true
    }

    /// Returns the generation that the fence must pass before each client's record can be dropped.
    pub fn iter_generations(&self) -> impl Iterator<Item = Generation> {
        self.clients.values().map(|client| client.generation_max)
    }

    /// Refuses a stripe or a copy below their fence.
    pub fn check_generation(&self, generation: Generation) -> Result<()> {
        let fence = self.get_fence();
        if generation < fence { Err(Error::Expired { fence }) } else { Ok(()) }
    }

    /// Returns the first result of `id`, or `Expired` if that may have been dropped, or `None` if `id` is new.
    pub fn get_outcome(&self, id: CommitId) -> Option<Result<Epoch>> {
        if let Some(client) = self.clients.get(&id.client) {
            if let Ok(index) = client.find_result(id) {
                return Some(client.results[index].result.clone().map_err(|error| *error));
            }
            if id.sequence < client.completed_below {
                return Some(Err(Error::Expired { fence: self.fence }));
            }
        }
        (id.generation < self.fence).then_some(Err(Error::Expired { fence: self.fence }))
    }

    /// Records the result of `id` unless it has one, and drops its client's results below `completed_below`.
    pub fn record_outcome(&mut self, id: CommitId, completed_below: u32, result: Result<Epoch>, position: LogPosition) {
        let client = self.clients.entry(id.client).or_default();
        let previous_count = client.results.len();
        client.generation_max = client.generation_max.max(id.generation);
        // A request cannot complete itself: its own result must survive until it is delivered.
        client.completed_below = client.completed_below.max(completed_below.min(id.sequence));
        let completed_count = client.results.partition_point(|stored| stored.key.0 < client.completed_below);
        client.results.drain(..completed_count);
        if let Err(index) = client.find_result(id)
            && id.sequence >= client.completed_below
        {
            let key = (id.sequence, id.generation);
            client.results.insert(index, StoredResult { key, position, result: result.map_err(Box::new) });
        }
        let share =
            self.shares.containers.get(&id.client).and_then(|container| self.shares.entry_counts.get_mut(container));
        for count in share.into_iter().chain([&mut self.result_count]) {
            *count = count.saturating_sub(previous_count) + client.results.len();
        }
    }

    /// Raises the fence, and drops what is below it and was recorded at or before `position`.
    pub fn expire_outcomes(&mut self, fence: Generation, position: LogPosition) {
        let fence = self.fence.max(fence);
        self.fence = fence;
        let mut expired_results = Vec::new();
        self.clients.retain(|&client_id, client| {
            client.results.retain(|stored| {
                let (sequence, generation) = stored.key;
                let is_kept = generation >= fence || stored.position > position;
                if let (false, Ok(epoch)) = (is_kept, &stored.result) {
                    expired_results.push((CommitId { generation, client: client_id, sequence }, *epoch));
                }
                is_kept
            });
            client.results.shrink_to_fit();
            client.generation_max >= fence || !client.results.is_empty()
        });
        self.expired_results.add_results(expired_results);
        self.clients.shrink_to(2 * self.clients.len());
        self.result_count = self.clients.values().map(|client| client.results.len()).sum();
        for (client, container) in std::mem::take(&mut self.shares).containers {
            if self.clients.contains_key(&client) {
                self.try_charge_client(client, container, usize::MAX);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_id(generation: u32, sequence: u32) -> CommitId {
        CommitId { generation: Generation(generation), client: 7, sequence }
    }

    #[test]
    fn completed_results_are_dropped_and_their_ids_stay_refused() {
        let mut table = OutcomeTable::default();
        for sequence in 0..100 {
            table.record_outcome(make_id(5, sequence), sequence, Ok(Epoch(sequence.into())), LogPosition(1));
        }
        assert_eq!(table.get_size(), 2);
        assert_eq!(table.get_outcome(make_id(5, 99)), Some(Ok(Epoch(99))));
        assert_eq!(table.get_outcome(make_id(5, 98)), Some(Err(Error::Expired { fence: Generation(0) })));
        assert_eq!(table.get_outcome(make_id(5, 100)), None);
    }

    #[test]
    fn a_container_fills_only_its_share_until_its_entries_expire() {
        let mut table = OutcomeTable::default();
        for generation in [5, 6] {
            let mut try_commit = |container, client, sequence, completed_below| {
                let id = CommitId { client, ..make_id(generation, sequence) };
                let is_admitted = table.try_charge_client(client, ContainerId(container), 10);
                is_admitted.then(|| table.record_outcome(id, completed_below, Ok(Epoch(1)), LogPosition(1)))
            };
            assert_eq!((0..100).filter_map(|sequence| try_commit(1, 1, sequence, 0)).count(), 9);
            assert_eq!((100..200).filter_map(|client| try_commit(2, client, 0, 0)).count(), 5);
            assert_eq!((0..100).filter_map(|sequence| try_commit(3, 3, sequence, sequence)).count(), 100);
            table.expire_outcomes(Generation(generation + 1), LogPosition(1));
        }
    }

    #[test]
    fn a_recent_result_outlives_the_fence_that_passes_its_generation() {
        let mut table = OutcomeTable::default();
        table.record_outcome(make_id(5, 0), 0, Err(Error::Aborted), LogPosition(9));
        table.expire_outcomes(Generation(3600), LogPosition(8));
        assert_eq!(table.get_outcome(make_id(5, 0)), Some(Err(Error::Aborted)));
        table.expire_outcomes(Generation(3600), LogPosition(9));
        assert_eq!(table.get_size(), 0);
        assert_eq!(table.get_outcome(make_id(5, 0)), Some(Err(Error::Expired { fence: Generation(3600) })));
    }
}
