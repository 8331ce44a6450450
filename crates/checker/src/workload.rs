//! Draws one client's actions. The draws are seeded, but which epochs and snapshots exist depends on the timing.

use std::collections::VecDeque;
use std::time::Duration;

use epochstore_client::{Epoch, ReadPosition};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::dataset::{Dataset, Region};
use crate::history::{Action, OperationId, Outcome};
use crate::payload::ELEMENT_BYTES;

/// A client that knows of more snapshots than this deletes one instead of creating one.
const SNAPSHOT_COUNT_TARGET: usize = 6;
/// At a client's usual rate this spans a few seconds, so some of these epochs are below the horizon.
const RECENT_EPOCH_COUNT_MAX: usize = 1024;
/// A read this far ahead of the servers' clocks is repeatable only if its epoch is closed.
const CLOCK_LEAD_MAX: Duration = Duration::from_millis(20);
const SPARSE_LENGTH_MAX: u32 = 256;
const DELAY_MAX: Duration = Duration::from_millis(8);
/// Bounds the disk space and bandwidth that one task uses.
const WRITE_BYTES_PER_SECOND_MAX: f64 = 2e6;

/// The datasets of a task. Large writes have tasks of their own, so that their rate limit does not slow small ones.
#[derive(Clone, Copy)]
pub(crate) enum TaskKind {
    Small,
    Bulk,
}

pub(crate) struct Workload {
    rng: SmallRng,
    recent_epochs: VecDeque<Epoch>,
    /// The last listing, with this client's later changes. Other clients may have deleted any of them.
    snapshots: Vec<(String, Epoch)>,
}

impl Workload {
    pub(crate) fn new(seed: u64) -> Self {
        Self { rng: SmallRng::seed_from_u64(seed), recent_epochs: VecDeque::new(), snapshots: Vec::new() }
    }

    pub(crate) fn draw_action(&mut self, id: OperationId, kind: TaskKind, clock: Epoch) -> Action {
        match self.rng.random_range(0..1000) {
            0..380 => Action::Write(self.draw_batch(kind)),
            380..430 => Action::Punch(self.draw_batch(kind)),
            430..985 => Action::Read(self.draw_region(kind, 1), self.draw_position(clock)),
            985..995 => Action::ListSnapshots,
            _ if self.snapshots.len() <= SNAPSHOT_COUNT_TARGET => Action::CreateSnapshot(format!("snapshot-{}", id.0)),
            _ => {
                // The first one stays, so that the final read includes data that has lived through every fault.
                let index = self.rng.random_range(1..self.snapshots.len());
                Action::DeleteSnapshot(self.snapshots.remove(index).0)
            }
        }
    }

    /// Returns how long a task waits after `action`.
    pub(crate) fn draw_delay(&mut self, action: &Action) -> Duration {
        let cell_count = match action {
            Action::Write(regions) => regions.iter().map(Region::get_cell_count).sum(),
            _ => 0,
        };
        let transfer_time = Duration::from_secs_f64((cell_count * ELEMENT_BYTES) as f64 / WRITE_BYTES_PER_SECOND_MAX);
        self.rng.random_range(Duration::ZERO..DELAY_MAX) + transfer_time
    }

    pub(crate) fn observe_outcome(&mut self, action: &Action, outcome: &Outcome) {
        match (action, outcome) {
            (Action::CreateSnapshot(name), &Outcome::Committed(epoch)) => self.snapshots.push((name.clone(), epoch)),
            (_, Outcome::Listed(snapshots)) => self.snapshots.clone_from(snapshots),
            (_, &(Outcome::Committed(epoch) | Outcome::Read(epoch, _))) => {
                self.recent_epochs.truncate(RECENT_EPOCH_COUNT_MAX - 1);
                self.recent_epochs.push_front(epoch);
            }
            _ => {}
        }
    }

    fn draw_position(&mut self, clock: Epoch) -> ReadPosition {
        let snapshot = self.snapshots.choose(&mut self.rng).cloned();
        match (self.rng.random_range(0..100), snapshot) {
            (0..8, Some((name, _))) => ReadPosition::Snapshot(name),
            (8..24, Some((_, epoch))) => ReadPosition::Epoch(epoch),
            (24..48, _) if !self.recent_epochs.is_empty() => {
                let age = self.draw_length(self.recent_epochs.len() as u32, 1) - 1;
                // One below a write's epoch must not show that write.
                let distance = self.rng.random_range(0..2);
                ReadPosition::Epoch(Epoch(self.recent_epochs[age as usize].0.saturating_sub(distance)))
            }
            (48, _) => {
                let lead = self.rng.random_range(Duration::ZERO..CLOCK_LEAD_MAX);
                ReadPosition::Epoch(Epoch::from_unix_time(clock.to_unix_time() + lead))
            }
            _ => ReadPosition::Latest,
        }
    }

    fn draw_batch(&mut self, kind: TaskKind) -> Vec<Region> {
        let mut regions = vec![self.draw_region(kind, 2)];
        if self.rng.random_ratio(1, 5) {
            let extra_count = self.rng.random_range(1..=3);
            regions.extend((0..extra_count).map(|_| self.draw_region(TaskKind::Small, 2)));
        }
        regions
    }

    fn draw_region(&mut self, kind: TaskKind, skew: i32) -> Region {
        let dataset = match (kind, self.rng.random_range(0..5)) {
            (TaskKind::Small, 0) => Dataset::Volume,
            (TaskKind::Small, 1) => Dataset::Values,
            (TaskKind::Small, 2) => Dataset::Sparse,
            (TaskKind::Small, _) => Dataset::Hot,
            (TaskKind::Bulk, 0) => Dataset::Wide,
            (TaskKind::Bulk, _) => Dataset::Line,
        };
        let shape = dataset.get_shape();
        let length_max = if dataset == Dataset::Sparse { SPARSE_LENGTH_MAX } else { u32::MAX };
        let count = shape.map(|length| self.draw_length(length.min(length_max), skew));
        let start = std::array::from_fn(|axis| self.rng.random_range(0..=shape[axis] - count[axis]));
        Region { dataset, start, count }
    }

    /// Draws from 1 to `maximum`: log-uniformly if `skew` is 1, and more often small if it is higher.
    fn draw_length(&mut self, maximum: u32, skew: i32) -> u32 {
        (f64::from(maximum + 1).powf(self.rng.random::<f64>().powi(skew)) as u32).clamp(1, maximum)
    }
}
