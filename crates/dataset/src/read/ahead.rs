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

use epochstore_client::{Error, Result};
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::HashMap;
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use self::prediction::{GetId, Predictor, TrackKey, VariableTable};
use super::fetch::{BATCH_BYTES_MAX, Destination, StepData, fetch_steps, spawn_task};
use super::index::CheckpointIndex;
use super::plan::{Planner, ReadPlan};
use crate::Decomposition;
use crate::geometry::Target;

/// Upper bound of the decompositions whose plans are kept for later gets.
const PLANNER_COUNT_MAX: Threshold<usize> = define_threshold!(256, 1..=2);
/// The track of a list of boxes counts as those of this many hyperslabs.
const LIST_TRACK_WEIGHT: usize = 32;

/// A checkpoint whose variables are stored in streams.
pub(crate) struct StreamedCheckpoint {
    pub(crate) index: Arc<CheckpointIndex>,
    /// Upper bound of the bytes that have been read ahead.
    pub(super) ahead_bytes_max: u64,
    /// Created by the first blocking get.
    window: Mutex<Option<VariableReadWindow>>,
}

struct VariableReadWindow {
    predictor: Predictor<DecompositionKey>,
    planners: PlannerCache,
    reads: HashMap<GetId, PendingRead>,
}

struct PendingRead {
    result: oneshot::Receiver<Result<(ReadPlan, Vec<StepData>)>>,
    /// Cancels the fetch once none of its gets is in the window.
    _task: Arc<RemoteHandle<()>>,
}

/// The most recently used planner is first.
#[derive(Default)]
pub(super) struct PlannerCache(VecDeque<Arc<Planner>>);

/// Compares decompositions with [`Decomposition::is_same`].
#[derive(Clone)]
struct DecompositionKey(Decomposition);

impl StreamedCheckpoint {
    pub(crate) fn new(index: CheckpointIndex) -> Self {
        let ahead_bytes_max =
            index.object.get_container().get_pool().get_session().get_options().get_buffer_bytes as u64;
        Self { index: Arc::new(index), ahead_bytes_max, window: Mutex::default() }
    }

    /// Reads the non-empty `decomposition` of `variable`.
    pub(crate) async fn read_elements(
        &self,
        variable: u32,
        decomposition: &Decomposition,
        mut destination: Destination<'_>,
    ) -> Result<()> {
        let (planner, pending) = self.record_get(variable, decomposition);
        if let Some(mut pending) = pending {
            let has_ended = !pending.result.is_empty();
            match (&mut pending.result).await {
                Ok(Ok((plan, data))) => {
                    destination.fill_if_needed(&plan);
                    destination.deliver_steps(&plan.steps, &data);
                    return Ok(());
                }
                Ok(Err(error @ Error::Unavailable(_))) if !has_ended => return Err(error),
                // The failure may be over, or may concern another get of the batch.
                _ => {}
            }
        }
        destination.run_plan(&planner, planner.plan_read(variable).await?, 2 * self.ahead_bytes_max).await
    }

    /// Takes the get from the window, and starts the reads that are now predicted.
    fn record_get(&self, variable: u32, decomposition: &Decomposition) -> (Arc<Planner>, Option<PendingRead>) {
        let mut window = self.window.lock();
        let VariableReadWindow { predictor, planners, reads } = window.get_or_insert_with(|| self.create_window());
        let prediction = predictor.record_get(variable, &DecompositionKey(decomposition.clone()));
        let pending = reads.remove(&prediction.current);
        prediction.evicted.iter().for_each(|id| drop(reads.remove(id)));
        let (mut batch, mut batch_bytes, mut started) = (Vec::new(), 0, prediction.started.into_iter());
        while let Some((id, key, byte_count)) = started.next() {
            batch.push((id, planners.find_planner(&self.index, &key.0)));
            batch_bytes += byte_count;
            if BATCH_BYTES_MAX.is_reached_by(batch_bytes) || started.len() == 0 {
                reads.extend(start_batch(std::mem::take(&mut batch), self.ahead_bytes_max));
                batch_bytes = 0;
            }
        }
        (planners.find_planner(&self.index, decomposition), pending)
    }

    fn create_window(&self) -> VariableReadWindow {
        let definitions = self.index.manifest.variables.iter().map(|variable| &variable.definition);
        // Incremental variables are read from their arrays, so no track enters their classes.
        let table =
            VariableTable::new(definitions.map(|definition| {
                ((&definition.shape, definition.is_incremental), definition.get_element_bytes() as u64)
            }));
        let (planners, reads) = Default::default();
        VariableReadWindow { predictor: Predictor::new(table, self.ahead_bytes_max), planners, reads }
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

/// Fetches `gets` in one task.
fn start_batch(gets: Vec<(GetId, Arc<Planner>)>, limit_bytes: u64) -> impl Iterator<Item = (GetId, PendingRead)> {
    let (senders, receivers): (Vec<_>, Vec<_>) = gets.iter().map(|_| oneshot::channel()).unzip();
    let ids = Vec::from_iter(gets.iter().map(|(id, _)| *id));
    let task = Arc::new(spawn_task(async move {
        match fetch_gets(&gets, limit_bytes).await {
            Ok(results) => senders.into_iter().zip(results).for_each(|(sender, result)| drop(sender.send(Ok(result)))),
            Err(error) => senders.into_iter().for_each(|sender| drop(sender.send(Err(error.clone())))),
        }
    }));
    ids.into_iter().zip(receivers.into_iter().map(move |result| PendingRead { result, _task: task.clone() }))
}

/// Returns the results of a prefix of `gets`. The others then run by themselves.
async fn fetch_gets(gets: &[(GetId, Arc<Planner>)], limit_bytes: u64) -> Result<Vec<(ReadPlan, Vec<StepData>)>> {
    let (mut plans, mut fetched_bytes) = (Vec::new(), 0);
    for ((variable, _), planner) in gets {
        let plan = planner.plan_read(*variable).await?;
        // Overlapping or scattered pieces can make a fetch far larger than its gets.
        fetched_bytes += plan.steps.iter().map(|step| step.transfer.get_fetched_bytes()).sum::<u64>();
        if plan.remainder.is_some() || fetched_bytes > limit_bytes {
            break;
        }
        plans.push(plan);
    }
    let steps = Vec::from_iter(plans.iter().flat_map(|plan| &plan.steps));
    let mut data = fetch_steps(&steps).await?.into_iter();
    let take_data = |plan: ReadPlan| {
        let data = data.by_ref().take(plan.steps.len()).collect();
        (plan, data)
    };
    Ok(plans.into_iter().map(take_data).collect())
}
