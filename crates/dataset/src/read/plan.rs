//! Finds the transfers of a get. What it learns about one variable serves all that were decomposed in the same way.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use epochstore_client::{Error, Result};
use foldhash::HashMap;
use parking_lot::Mutex;

use super::index::{CheckpointIndex, LoadedTable, run_loads};
use crate::Decomposition;
use crate::format::Tiling;
use crate::geometry::{Transfer, plan_transfers};

/// Plans the gets of one decomposition.
pub(super) struct Planner {
    index: Arc<CheckpointIndex>,
    pub(super) decomposition: Decomposition,
    /// By directory, and under `None` for the replicated variables.
    sources: Mutex<HashMap<Option<u32>, Vec<Source>>>,
}

/// A region that may have elements of a target.
struct Source {
    target: usize,
    table: Arc<LoadedTable>,
    region: u32,
    /// By pattern and element size, for the patterns that have any.
    transfers: HashMap<(u32, u64), Vec<Arc<Transfer>>>,
}

/// A transfer from one piece.
pub(super) struct Step {
    pub(super) target: usize,
    pub(super) table: Arc<LoadedTable>,
    /// The offset of the piece in its stream.
    pub(super) address: u64,
    pub(super) transfer: Arc<Transfer>,
}

pub(super) struct ReadPlan {
    /// Where they overlap, the later one wins.
    pub(super) steps: Vec<Step>,
    /// Whether some elements may be unwritten.
    pub(super) needs_fill: bool,
}

impl Planner {
    pub(super) fn new(index: Arc<CheckpointIndex>, decomposition: Decomposition) -> Self {
        Self { index, decomposition, sources: Mutex::default() }
    }

    pub(super) async fn plan_read(&self, variable: u32) -> Result<ReadPlan> {
        let directory =
            self.index.find_replica(variable).is_none().then(|| self.index.get_variable(variable).directory);
        if let Some(sources) = self.sources.lock().get_mut(&directory) {
            return self.list_steps(variable, sources);
        }
        let targets = 0..self.decomposition.get_targets().len();
        let sources = run_loads(targets.map(|target| self.find_sources(variable, target)).collect()).await?;
        self.list_steps(
            variable,
            self.sources.lock().entry(directory).or_insert(sources.into_iter().flatten().collect()),
        )
    }

    async fn find_sources(&self, variable: u32, target: usize) -> Result<Vec<Source>> {
        if let Some(table) = self.index.find_replica(variable) {
            return Ok(vec![Source { target, table: table.clone(), region: 0, transfers: HashMap::default() }]);
        }
        let (bounds, fingerprint) = self.decomposition.get_targets()[target].summarize(self.decomposition.get_shape());
        let mut entries = self.index.find_entries(variable, &bounds).await?;
        // In a tiling, a region with exactly the target's elements is the only one that has any. So a restart on the
        // same irregular decomposition reads one stream, although all hulls overlap.
        if self.index.get_tiling(variable) == Tiling::Exact
            && entries.iter().any(|entry| entry.region.fingerprint == fingerprint)
        {
            entries.retain(|entry| entry.region.fingerprint == fingerprint);
        }
        let tables = run_loads(entries.iter().map(|entry| self.index.load_table(entry)).collect()).await?;
        let regions = entries.iter().map(|entry| entry.region_index);
        Ok(regions
            .zip(tables)
            .map(|(region, table)| Source { target, table, region, transfers: HashMap::default() })
            .collect())
    }

    fn list_steps(&self, variable: u32, sources: &mut [Source]) -> Result<ReadPlan> {
        let (stored, targets) = (self.index.get_variable(variable), self.decomposition.get_targets());
        let (shape, element_bytes) = (&stored.definition.shape, stored.definition.get_element_bytes() as u64);
        let (mut steps, mut delivered_count, mut covered_count) = (Vec::new(), 0, 0);
        for sources in sources.chunk_by_mut(|left, right| left.target == right.target) {
            let target = &targets[sources[0].target];
            let target_count: u64 = target.get_buffer_shape(&self.decomposition).iter().product();
            let (mut ordered, mut last_covering) = (Vec::new(), None);
            for Source { target: target_index, table, region, transfers } in sources {
                for piece in table.find_pieces(variable, *region) {
                    let transfers = match transfers.entry((piece.pattern, element_bytes)) {
                        Entry::Occupied(entry) => entry.into_mut(),
                        Entry::Vacant(entry) => {
                            let pattern = &table.patterns[piece.pattern as usize];
                            let planned = plan_transfers(pattern, target, shape, element_bytes);
                            if planned.is_empty() && pattern.is_box() {
                                continue;
                            }
                            entry.insert(planned.into_iter().map(Arc::new).collect())
                        }
                    };
                    let order = (piece.ticket, table.id, piece.address);
                    let piece_count: u64 = transfers.iter().map(|transfer| transfer.get_delivered_count()).sum();
                    delivered_count += piece_count;
                    last_covering = last_covering.max((piece_count == target_count).then_some(order));
                    ordered.extend(transfers.iter().cloned().map(|transfer| {
                        (order, Step { target: *target_index, table: table.clone(), address: piece.address, transfer })
                    }));
                }
            }
            // A piece that has the whole target hides all earlier ones.
            ordered.retain(|(order, _)| Some(*order) >= last_covering);
            ordered.sort_by_key(|(order, _)| *order);
            steps.extend(ordered.into_iter().map(|(_, step)| step));
            covered_count += usize::from(last_covering.is_some());
        }
        let is_tiled = self.index.get_tiling(variable) == Tiling::Exact;
        if is_tiled && delivered_count < self.decomposition.get_element_count() {
            return Err(Error::Corrupt(format!(
                "variable {:?} is recorded as complete, but its streams have {delivered_count} of {} selected elements",
                stored.name,
                self.decomposition.get_element_count()
            )));
        }
        Ok(ReadPlan { steps, needs_fill: !is_tiled && covered_count < targets.len() })
    }
}
