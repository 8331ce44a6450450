//! Finds the transfers of a get. What it learns about one variable serves all that were decomposed in the same way.
//!
//! Targets, directory entries and pieces are joined through [`BoxTree`]s, so the time follows the pairs that overlap.
//! Those can still be far more than the boxes, so a plan has a bounded count of steps and a [`PlanCursor`] for the others.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use epochstore_client::{Error, Result, StreamReader};
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::{HashMap, HashSet};

use super::cache::{CacheScope, LoadCache, run_indexed_loads};
use super::index::CheckpointIndex;
use super::sources::Source;
use super::table::{LoadedPiece, LoadedTable, PieceElements, TableCache};
use crate::Decomposition;
use crate::format::{StoredList, Tiling};
use crate::geometry::{Pattern, Target, Transfer, plan_transfers};

/// A plan ends with the piece that reaches this many steps.
const STEP_COUNT_MAX: Threshold<usize> = define_threshold!(1 << 16, 1..=16);

/// Plans the gets of one decomposition. It keeps its results in the checkpoint's [`PlanCache`].
pub(super) struct Planner {
    pub(super) id: u64,
    pub(super) index: Arc<CheckpointIndex>,
    pub(super) decomposition: Decomposition,
    plan_count: AtomicU64,
    /// What a table would record for the only target, a list of runs.
    target_list: OnceLock<PieceElements>,
}

pub(super) struct PlanCache {
    planner_count: AtomicU64,
    /// By planner and directory.
    pub(super) sources: LoadCache<(u64, u32), Arc<[Source]>>,
    /// By planner, pattern and element size.
    transfers: LoadCache<(u64, PieceElements, u64), Transfers>,
}

/// Those from one piece to all targets.
type Transfers = Arc<[TargetTransfer]>;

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
    /// The unplanned pieces from the earliest to the latest. A list of runs has been replaced by its transfers.
    pieces: std::vec::IntoIter<(LoadedPiece, Option<Transfers>)>,
    delivered_count: u64,
}

impl PlanCache {
    pub(super) fn new(scope: &Arc<CacheScope>) -> Self {
        Self { planner_count: 0.into(), sources: LoadCache::new(scope), transfers: LoadCache::new(scope) }
    }
}

impl Planner {
    pub(super) fn get_pool(&self) -> &epochstore_client::Pool {
        self.index.object.get_container().get_pool()
    }

    pub(super) fn new(index: Arc<CheckpointIndex>, decomposition: Decomposition) -> Self {
        let id = index.plans.planner_count.fetch_add(1, Ordering::Relaxed);
        Self { id, index, decomposition, plan_count: 0.into(), target_list: OnceLock::new() }
    }

    /// Returns the first steps, whose units it has looked up if there are many.
    pub(super) async fn plan_read(&self, variable: u32) -> Result<ReadPlan> {
        let (cursor, element_bytes) = (self.start_plan(variable).await?, self.get_element_bytes(variable));
        let ranges = (cursor.pieces.as_slice().iter())
            .map(|(piece, _)| piece.table.get_first_read(piece.address, piece.get_element_count() * element_bytes));
        StreamReader::look_up_ranges(ranges.collect()).await?;
        self.continue_plan(cursor)
    }

    /// Finds the pieces of `variable` that the decomposition needs.
    pub(super) async fn start_plan(&self, variable: u32) -> Result<PlanCursor> {
        self.plan_count.fetch_add(1, Ordering::Relaxed);
        let pieces = match self.index.find_replica(variable) {
            Some(piece) => vec![(piece.clone(), None)],
            None => self.list_visible_pieces(&self.index.tables, &self.find_sources(variable).await?, variable).await?,
        };
        Ok(PlanCursor { variable, pieces: pieces.into_iter(), delivered_count: 0 })
    }

    /// Returns the next steps of a plan. Only the first plan's `needs_fill` has a meaning.
    pub(super) fn continue_plan(&self, mut cursor: PlanCursor) -> Result<ReadPlan> {
        let stored = self.index.get_variable(cursor.variable);
        let (mut steps, mut first_visible) = (Vec::new(), HashMap::default());
        while !STEP_COUNT_MAX.is_reached_by(steps.len())
            && let Some((piece, transfers)) = cursor.pieces.next()
        {
            let transfers = transfers.unwrap_or_else(|| self.list_slab_transfers(&piece, cursor.variable));
            let LoadedPiece { table, address, .. } = piece;
            for &TargetTransfer { target, ref transfer, is_covering } in &*transfers {
                first_visible.extend(is_covering.then_some((target, steps.len())));
                cursor.delivered_count += transfer.get_delivered_count();
                steps.push(Step { target, table: table.clone(), address, transfer: transfer.clone() });
            }
        }
        // A piece that has the whole target hides all earlier ones.
        let mut step_indexes = 0..;
        steps.retain(|step| step_indexes.next() >= first_visible.get(&step.target).copied());
        let (tiling, selected_count) = (self.index.get_tiling(cursor.variable), self.decomposition.get_element_count());
        let (is_tiled, is_last) = (tiling.is_exact(), cursor.pieces.len() == 0);
        // The search for the sources of disjoint pieces ends by their count, so an excess could hide missing elements.
        let has_excess = tiling == Tiling::Disjoint && cursor.delivered_count > selected_count;
        if has_excess || (is_tiled && is_last && cursor.delivered_count < selected_count) {
            return Err(Error::Corrupt(format!(
                "variable {:?} is recorded as complete, but its streams have {} of {selected_count} selected elements",
                stored.name, cursor.delivered_count,
            )));
        }
        let needs_fill = !is_tiled && first_visible.len() < self.decomposition.get_targets().len();
        Ok(ReadPlan { steps, needs_fill, remainder: (!is_last).then_some(cursor) })
    }

    pub(super) fn is_reused(&self) -> bool {
        self.plan_count.load(Ordering::Relaxed) > 1
    }

    /// Returns how many selected elements the distinct patterns of `sources` have in total.
    pub(super) async fn count_elements(&self, tables: &TableCache, sources: &[Source], variable: u32) -> Result<u64> {
        let count_piece_elements = |(piece, transfers): (LoadedPiece, Option<Transfers>)| {
            let transfers = transfers.unwrap_or_else(|| self.list_slab_transfers(&piece, variable));
            transfers.iter().map(|planned| planned.transfer.get_delivered_count()).sum::<u64>()
        };
        Ok(self.list_visible_pieces(tables, sources, variable).await?.into_iter().map(count_piece_elements).sum())
    }

    /// Returns [`PlanCursor::pieces`].
    async fn list_visible_pieces(
        &self,
        tables: &TableCache,
        sources: &[Source],
        variable: u32,
    ) -> Result<Vec<(LoadedPiece, Option<Transfers>)>> {
        let mut pieces = self.find_pieces(tables, sources, variable).await?;
        pieces.sort_unstable_by_key(LoadedPiece::get_order);
        // The bounds of scattered lists all overlap, but a disjoint piece with the target's list is its only source.
        if self.index.get_tiling(variable) == Tiling::Disjoint
            && let Some(index) = pieces.iter().rposition(|piece| self.has_target_list(piece))
        {
            pieces = vec![pieces.swap_remove(index)];
        }
        if pieces.len() > 1 {
            // Of the pieces with one pattern, only the latest is visible.
            let mut patterns = HashSet::default();
            let mut is_latest = Vec::from_iter(pieces.iter().rev().map(|piece| patterns.insert(&piece.elements)));
            pieces.retain(|_| is_latest.pop() == Some(true));
        }
        let is_list = |piece: &LoadedPiece| matches!(piece.elements, PieceElements::List(_));
        let lists = Vec::from_iter(pieces.iter().filter(|piece| is_list(piece)));
        let loads = run_indexed_loads(lists.len(), |index| self.load_list_transfers(tables, lists[index], variable));
        let mut list_transfers = loads.await?.into_iter();
        let add_transfers = |piece: LoadedPiece| {
            let transfers = if is_list(&piece) { list_transfers.next() } else { None };
            transfers.as_ref().is_none_or(|transfers| !transfers.is_empty()).then_some((piece, transfers))
        };
        Ok(pieces.into_iter().filter_map(add_transfers).collect())
    }

    fn has_target_list(&self, piece: &LoadedPiece) -> bool {
        let [target @ Target::Runs(_)] = self.decomposition.get_targets() else { return false };
        let pattern = target.get_pattern();
        let describe_target = || PieceElements::List(StoredList::from_pattern(&pattern).into());
        piece.get_element_count() == pattern.get_element_count()
            && piece.elements == *self.target_list.get_or_init(describe_target)
    }

    async fn load_list_transfers(&self, tables: &TableCache, piece: &LoadedPiece, variable: u32) -> Result<Transfers> {
        let key = (self.id, piece.elements.clone(), self.get_element_bytes(variable));
        if let Some(transfers) = self.index.plans.transfers.get(&key) {
            return Ok(transfers);
        }
        let pattern = if self.has_target_list(piece) {
            self.decomposition.get_targets()[0].get_pattern()
        } else {
            Box::pin(tables.load_pattern(piece, variable)).await?
        };
        let transfers = self.compute_transfers(&pattern, key.2);
        self.cache_transfers(key, &transfers);
        Ok(transfers)
    }

    fn list_slab_transfers(&self, piece: &LoadedPiece, variable: u32) -> Transfers {
        let PieceElements::Slab(slab) = &piece.elements else { unreachable!("a list has its transfers already") };
        let key = (self.id, piece.elements.clone(), self.get_element_bytes(variable));
        self.index.plans.transfers.get(&key).unwrap_or_else(|| {
            let transfers = self.compute_transfers(&Pattern::Slab(slab.clone()), key.2);
            // A prepared list usually serves many variables, but an analyst's hyperslab only one.
            if self.is_reused() || !matches!(self.decomposition.get_targets(), [Target::Slab(_)]) {
                self.cache_transfers(key, &transfers);
            }
            transfers
        })
    }

    fn cache_transfers(&self, key: (u64, PieceElements, u64), transfers: &Transfers) {
        let transfer_bytes: usize = transfers.iter().map(|planned| planned.transfer.get_memory_bytes()).sum();
        self.index.plans.transfers.insert(key, transfers.clone(), size_of_val(&**transfers) + transfer_bytes);
    }

    fn get_element_bytes(&self, variable: u32) -> u64 {
        self.index.get_variable(variable).definition.get_element_bytes() as u64
    }

    fn compute_transfers(&self, pattern: &Pattern, element_bytes: u64) -> Transfers {
        let shape = self.decomposition.get_shape();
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
        transfers.into()
    }
}
