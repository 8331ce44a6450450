//! Finds the transfers of a get. What it learns about one variable serves all that were decomposed in the same way.
//!
//! Targets, directory entries and pieces are joined through [`BoxTree`]s, so the time follows the pairs that overlap.
//! Those can still be far more than the boxes, so a plan has a bounded count of steps and a [`PlanCursor`] for the others.

use std::sync::Arc;

use epochstore_client::{Error, Result};
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;

use super::cache::run_loads;
use super::index::{CheckpointIndex, LoadedPiece, LoadedTable};
use crate::Decomposition;
use crate::format::Tiling;
use crate::geometry::{Target, Transfer, plan_transfers};

/// A plan ends with the piece that reaches this many steps. It also bounds the transfers that a planner caches.
const STEP_COUNT_MAX: Threshold<usize> = define_threshold!(1 << 16, 1..=16);

/// Plans the gets of one decomposition.
pub(super) struct Planner {
    index: Arc<CheckpointIndex>,
    pub(super) decomposition: Decomposition,
    /// By directory, the streams that may have elements of a target.
    tables: Mutex<HashMap<u32, Tables>>,
    transfers: Mutex<TransferCache>,
}

type Tables = Arc<[Arc<LoadedTable>]>;

#[derive(Default)]
struct TransferCache {
    /// By stream name, pattern and element size.
    transfers: HashMap<(u64, u32, u64), Arc<[TargetTransfer]>>,
    transfer_count: usize,
}

struct TargetTransfer {
    target: usize,
    transfer: Arc<Transfer>,
    /// Whether this is the first transfer of a piece that has the whole target.
    is_covering: bool,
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
    /// Present if further steps follow. See [`Planner::continue_plan`].
    pub(super) remainder: Option<PlanCursor>,
}

pub(super) struct PlanCursor {
    variable: u32,
    tables: Tables,
    /// The unplanned pieces from the earliest to the latest, each with its index in `tables`.
    pieces: std::vec::IntoIter<(usize, LoadedPiece)>,
    delivered_count: u64,
}

impl Planner {
    pub(super) fn new(index: Arc<CheckpointIndex>, decomposition: Decomposition) -> Self {
        Self { index, decomposition, tables: Mutex::default(), transfers: Mutex::default() }
    }

    pub(super) async fn plan_read(&self, variable: u32) -> Result<ReadPlan> {
        let (tables, mut pieces) = (self.find_tables(variable).await?, Vec::new());
        for (table_index, table) in tables.iter().enumerate() {
            let overlapping = table.find_overlapping_pieces(variable, &self.decomposition);
            pieces.extend(overlapping.into_iter().map(|piece| (table_index, piece)));
        }
        pieces.sort_unstable_by_key(|(table_index, piece)| piece.get_order(&tables[*table_index]));
        let get_pattern =
            |(table_index, piece): &(usize, LoadedPiece)| &tables[*table_index].patterns[piece.pattern as usize];
        if pieces.len() > 1 {
            // Of the pieces with one pattern, only the latest is visible.
            #[expect(clippy::mutable_key_type, reason = "the hash and the equality ignore the cached bounds")]
            let mut patterns = HashSet::default();
            pieces.reverse();
            pieces.retain(|piece| patterns.insert(get_pattern(piece)));
            pieces.reverse();
            // The bounds of scattered lists all overlap, but a disjoint piece with the target's list is its only source.
            if let [target @ Target::Runs(_)] = self.decomposition.get_targets()
                && self.index.get_tiling(variable) == Tiling::Disjoint
                && let Some(&equal) = patterns.get(&target.get_pattern())
            {
                pieces.retain(|piece| std::ptr::eq(get_pattern(piece), equal));
            }
        }
        self.continue_plan(PlanCursor { variable, tables, pieces: pieces.into_iter(), delivered_count: 0 })
    }

    /// Returns the next steps of a plan. Only the first plan's `needs_fill` has a meaning.
    pub(super) fn continue_plan(&self, mut cursor: PlanCursor) -> Result<ReadPlan> {
        let stored = self.index.get_variable(cursor.variable);
        let (mut steps, mut first_visible) = (Vec::new(), HashMap::default());
        while !STEP_COUNT_MAX.is_reached_by(steps.len())
            && let Some((table_index, piece)) = cursor.pieces.next()
        {
            let table = &cursor.tables[table_index];
            let transfers = self.list_transfers(table, piece.pattern, stored.definition.get_element_bytes() as u64);
            for &TargetTransfer { target, ref transfer, is_covering } in &*transfers {
                first_visible.extend(is_covering.then_some((target, steps.len())));
                cursor.delivered_count += transfer.get_delivered_count();
                steps.push(Step { target, table: table.clone(), address: piece.address, transfer: transfer.clone() });
            }
        }
        // A piece that has the whole target hides all earlier ones.
        let mut step_indexes = 0..;
        steps.retain(|step| step_indexes.next() >= first_visible.get(&step.target).copied());
        let (is_tiled, is_last) = (self.index.get_tiling(cursor.variable).is_exact(), cursor.pieces.len() == 0);
        if is_tiled && is_last && cursor.delivered_count < self.decomposition.get_element_count() {
            return Err(Error::Corrupt(format!(
                "variable {:?} is recorded as complete, but its streams have {} of {} selected elements",
                stored.name,
                cursor.delivered_count,
                self.decomposition.get_element_count()
            )));
        }
        let needs_fill = !is_tiled && first_visible.len() < self.decomposition.get_targets().len();
        Ok(ReadPlan { steps, needs_fill, remainder: (!is_last).then_some(cursor) })
    }

    async fn find_tables(&self, variable: u32) -> Result<Tables> {
        if let Some(table) = self.index.find_replica(variable) {
            return Ok([table.clone()].into());
        }
        let (directory, decomposition) =
            (self.index.directories.resolve_directory(variable).await, &self.decomposition);
        if let Some(tables) = self.tables.lock().get(&directory) {
            return Ok(tables.clone());
        }
        let mut entries =
            self.index.directories.find_entries(variable, |hull| decomposition.has_target_in(hull, |_| true)).await?;
        // In a tiling, the regions with exactly a target's elements are the only ones that have any. So a restart on
        // the same irregular decomposition reads one stream, although all hulls overlap.
        if self.index.get_tiling(variable).is_exact() && entries.len() > 1 {
            let stored = HashSet::from_iter(entries.iter().map(|entry| entry.region.fingerprint));
            let fingerprints = decomposition.list_fingerprints();
            let selected = HashSet::from_iter(fingerprints);
            entries.retain(|entry| {
                selected.contains(&entry.region.fingerprint)
                    || decomposition.has_target_in(&entry.region.hull, |target| !stored.contains(&fingerprints[target]))
            });
        }
        let mut streams = HashSet::default();
        entries.retain(|entry| streams.insert(entry.stream.location.id));
        let tables = run_loads(entries.iter().map(|entry| self.index.load_table(&entry.stream)).collect()).await?;
        Ok(self.tables.lock().entry(directory).or_insert(tables.into()).clone())
    }

    /// Returns the transfers from a piece of `pattern_index` to all targets.
    fn list_transfers(&self, table: &LoadedTable, pattern_index: u32, element_bytes: u64) -> Arc<[TargetTransfer]> {
        let key = (table.id.name, pattern_index, element_bytes);
        if let Some(transfers) = self.transfers.lock().transfers.get(&key) {
            return transfers.clone();
        }
        let (pattern, shape) = (&table.patterns[pattern_index as usize], self.decomposition.get_shape());
        let mut transfers = Vec::new();
        for target_index in self.decomposition.get_tree().iter_overlapping(&pattern.list_intervals(shape)) {
            let target = &self.decomposition.get_targets()[target_index];
            let planned = plan_transfers(pattern, target, shape, element_bytes);
            let mut is_covering = planned.iter().map(Transfer::get_delivered_count).sum::<u64>()
                == target.get_buffer_shape(&self.decomposition).iter().product::<u64>();
            transfers.extend(planned.into_iter().map(|transfer| TargetTransfer {
                target: target_index,
                transfer: Arc::new(transfer),
                is_covering: std::mem::take(&mut is_covering),
            }));
        }
        let (transfers, mut cache) = (Arc::<[_]>::from(transfers), self.transfers.lock());
        if cache.transfer_count < STEP_COUNT_MAX.get_value() {
            cache.transfer_count += transfers.len().max(1);
            cache.transfers.insert(key, transfers.clone());
        }
        transfers
    }
}
