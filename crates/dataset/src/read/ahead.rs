//! Reads ahead for programs that make one blocking get after another.
//!
//! `prediction` proposes the gets, and they are planned and fetched like any other. Consecutive ones are adjacent in their
//! writers' streams, and share requests. A checkpoint never changes, so nothing that was read ahead can be stale.

mod prediction;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use epochstore_client::{Error, ReadExecutor, ReadWindow, Result, WindowPlan};
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::HashMap;
use parking_lot::Mutex;

use self::prediction::{GetId, Predictor, TrackKey, VariableTable};
use super::buffer_limit::BufferLimit;
use super::fetch::{Destination, StepData, compute_batch_bytes, count_fetched_bytes, fetch_steps};
use super::index::CheckpointIndex;
use super::plan::{Planner, ReadPlan};
use crate::Decomposition;
use crate::geometry::Target;

/// Upper bound of the decompositions whose plans are kept for later gets.
const PLANNER_COUNT_MAX: Threshold<usize> = define_threshold!(256, 1..=2);
/// The track of a list of boxes counts as those of this many hyperslabs.
const LIST_TRACK_WEIGHT: usize = 32;
const CONTENDED_WINDOW_BYTES: u64 = 256 << 10;
/// The windows are released after this time without a get.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A checkpoint whose variables are stored in streams.
pub(crate) struct StreamedCheckpoint {
    pub(crate) index: Arc<CheckpointIndex>,
    pub(super) limit: Arc<BufferLimit>,
    /// Created by the first blocking get.
    read_ahead: Mutex<Option<GetReadAhead>>,
}

struct GetReadAhead {
    predictor: Predictor<DecompositionKey>,
    planners: PlannerCache,
    executor: Arc<ReadExecutor>,
    reads: HashMap<GetId, PendingRead>,
}

/// A window, and the index of a get in its plan.
type PendingRead = (Arc<ReadWindow<GetBatch>>, usize);

/// The plans of consecutive gets, which share their requests.
struct GetBatch {
    plans: Vec<ReadPlan>,
    /// The bytes of each plan's steps, until its get takes them.
    data: Mutex<Vec<Vec<StepData>>>,
}

/// The most recently used planner is first.
#[derive(Default)]
pub(super) struct PlannerCache(VecDeque<Arc<Planner>>);

/// Compares decompositions with [`Decomposition::is_same`].
#[derive(Clone)]
struct DecompositionKey(Decomposition);

impl StreamedCheckpoint {
    pub(crate) fn new(index: CheckpointIndex) -> Self {
        let session = index.object.get_container().get_pool().get_session();
        let limit = Arc::new(BufferLimit::new(session.get_read_buffer_bytes() as u64));
        Self { index: Arc::new(index), limit, read_ahead: Mutex::default() }
    }

    /// Reads the non-empty `decomposition` of `variable`.
    pub(crate) async fn read_elements(
        &self,
        variable: u32,
        decomposition: &Decomposition,
        mut destination: Destination<'_>,
    ) -> Result<()> {
        self.record_size(variable, decomposition);
        let (planner, pending) = self.record_get(variable, decomposition);
        if let Some((window, index)) = pending {
            match window.wait_for_bytes().await {
                Ok(Some(batch)) if index < batch.plans.len() => {
                    let data = std::mem::take(&mut batch.data.lock()[index]);
                    destination.fill_if_needed(&batch.plans[index]);
                    destination.deliver_steps(&batch.plans[index].steps, &data);
                    self.limit.record_delivery(count_fetched_bytes(&batch.plans[index].steps));
                    return Ok(());
                }
                Err(error @ Error::Unavailable(_)) => return Err(error),
                // Another failure may concern another get of the batch.
                _ => {}
            }
        }
        destination.run_plan(&planner, planner.plan_read(variable).await?, &self.limit).await
    }

    /// Tells the limit about a get.
    pub(super) fn record_size(&self, variable: u32, decomposition: &Decomposition) {
        let element_bytes = self.index.get_variable(variable).definition.get_element_bytes() as u64;
        self.limit.record_get(variable, decomposition.get_element_count() * element_bytes);
    }

    /// Takes the get from the window, and starts the reads that are now predicted.
    fn record_get(&self, variable: u32, decomposition: &Decomposition) -> (Arc<Planner>, Option<PendingRead>) {
        let mut read_ahead = self.read_ahead.lock();
        let GetReadAhead { predictor, planners, executor, reads } =
            read_ahead.get_or_insert_with(|| self.create_read_ahead());
        executor.record_read();
        // Beside a checkpoint, a long window delays the writers and every reader's next get. The predictor keeps two gets.
        let has_write_backlog = self.index.object.get_container().get_pool().get_session().has_write_backlog();
        let window_bytes = if has_write_backlog { CONTENDED_WINDOW_BYTES } else { self.limit.compute_bytes() };
        predictor.limit_window(window_bytes);
        let prediction = predictor.record_get(variable, &DecompositionKey(decomposition.clone()));
        let pending = reads.remove(&prediction.current);
        prediction.evicted.iter().for_each(|id| drop(reads.remove(id)));
        let (mut batch, mut batch_bytes, mut started) = (Vec::new(), 0, prediction.started.into_iter());
        while let Some((id, key, byte_count)) = started.next() {
            batch.push((id, planners.find_planner(&self.index, &key.0)));
            batch_bytes += byte_count;
            if batch_bytes >= compute_batch_bytes(window_bytes) || started.len() == 0 {
                let ids = Vec::from_iter(batch.iter().map(|(id, _)| *id));
                let planning = GetBatch::plan_gets(std::mem::take(&mut batch), self.limit.bytes_max);
                // The gets of a refused window run by themselves.
                if let Some(window) = executor.try_start_window(batch_bytes, planning) {
                    reads.extend(ids.into_iter().enumerate().map(|(index, id)| (id, (window.clone(), index))));
                }
                batch_bytes = 0;
            }
        }
        (planners.find_planner(&self.index, decomposition), pending)
    }

    fn create_read_ahead(&self) -> GetReadAhead {
        let definitions = self.index.manifest.variables.iter().map(|variable| &variable.definition);
        // Incremental variables are read from their arrays, so no track enters their classes.
        let table =
            VariableTable::new(definitions.map(|definition| {
                ((&definition.shape, definition.is_incremental), definition.get_element_bytes() as u64)
            }));
        let (planners, reads) = Default::default();
        let executor = self.index.object.get_container().get_pool().create_read_executor(IDLE_TIMEOUT);
        GetReadAhead { predictor: Predictor::new(table, self.limit.bytes_max), planners, executor, reads }
    }
}

impl PlannerCache {
    pub(super) fn find_planner(&mut self, index: &Arc<CheckpointIndex>, decomposition: &Decomposition) -> Arc<Planner> {
        let position = self.0.iter().position(|planner| planner.decomposition.is_same(decomposition));
        let planner = position.and_then(|position| self.0.remove(position));
        self.0.truncate(PLANNER_COUNT_MAX.get_value_for(self.0.len() + 1) - 1);
        self.0.push_front(planner.unwrap_or_else(|| Arc::new(Planner::new(index.clone(), decomposition.clone()))));
        self.0[0].clone()
    }
}

impl PartialEq for DecompositionKey {
    fn eq(&self, other: &Self) -> bool {
        self.0.is_same(&other.0)
    }
}

impl Eq for DecompositionKey {}

impl Hash for DecompositionKey {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        match self.0.get_targets() {
            [Target::Slab(slab)] => (slab, self.0.get_shape()).hash(hasher),
            targets => targets.as_ptr().hash(hasher),
        }
    }
}

impl TrackKey for DecompositionKey {
    fn get_element_count(&self) -> u64 {
        self.0.get_element_count()
    }

    fn get_weight(&self) -> usize {
        if matches!(self.0.get_targets(), [Target::Slab(_)]) { 1 } else { LIST_TRACK_WEIGHT }
    }
}

impl GetBatch {
    /// Plans a prefix of `gets`. The others then run by themselves.
    async fn plan_gets(gets: Vec<(GetId, Arc<Planner>)>, limit_bytes: u64) -> Result<Self> {
        let (mut plans, mut fetched_bytes) = (Vec::new(), 0);
        for ((variable, _), planner) in gets {
            let plan = planner.plan_read(variable).await?;
            // Overlapping or scattered pieces can make a fetch far larger than its gets.
            fetched_bytes += count_fetched_bytes(&plan.steps);
            if plan.remainder.is_some() || fetched_bytes > limit_bytes {
                break;
            }
            plans.push(plan);
        }
        Ok(Self { plans, data: Mutex::default() })
    }
}

impl WindowPlan for GetBatch {
    fn count_memory_bytes(&self) -> u64 {
        self.plans.iter().map(|plan| count_fetched_bytes(&plan.steps)).sum()
    }

    async fn fetch_bytes(&self) -> Result<()> {
        let steps = Vec::from_iter(self.plans.iter().flat_map(|plan| &plan.steps));
        let mut data = fetch_steps(&steps).await?.into_iter();
        *self.data.lock() = self.plans.iter().map(|plan| data.by_ref().take(plan.steps.len()).collect()).collect();
        Ok(())
    }
}
