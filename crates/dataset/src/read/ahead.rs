//! Reads ahead for programs that make one blocking get after another.
//!
//! A rank that has read the same elements of two variables will read them of the next ones of that shape, and those
//! bytes are adjacent in their writers' streams. A checkpoint never changes, so nothing that was read ahead can be stale.

use std::collections::VecDeque;
use std::sync::Arc;

use epochstore_client::{Error, Result};
use epochstore_protocol::{Threshold, define_threshold};
use foldhash::{HashMap, HashSet};
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::fetch::{BATCH_BYTES_MAX, Destination, StepData, fetch_steps, spawn_task};
use super::index::CheckpointIndex;
use super::plan::{Planner, ReadPlan};
use crate::Decomposition;

/// A track's window starts at this size, and grows by this factor with each get that it has served.
const FIRST_WINDOW_BYTES: Threshold<u64> = define_threshold!(512 << 10, 0..=30_000);
const WINDOW_GROWTH: u64 = 32;
/// Each get counts as at least this much, since it may cost a device read.
const GET_BYTES_MIN: u64 = 16 << 10;
const TRACK_COUNT_MAX: Threshold<usize> = define_threshold!(256, 1..=3);

/// A checkpoint whose variables are stored in streams.
pub(crate) struct StreamedCheckpoint {
    pub(crate) index: Arc<CheckpointIndex>,
    /// Upper bound of the bytes that have been read ahead.
    pub(super) ahead_bytes_max: u64,
    /// The most recently used is first.
    tracks: Mutex<VecDeque<Track>>,
}

/// The gets of one decomposition.
struct Track {
    planner: Arc<Planner>,
    /// The variables that have been read, or are being read ahead.
    visited: HashSet<u32>,
    last_variable: u32,
    window_bytes: u64,
    pending: HashMap<u32, PendingRead>,
    pending_bytes: u64,
}

struct PendingRead {
    result: oneshot::Receiver<Result<(ReadPlan, Vec<StepData>)>>,
    /// Cancels the fetch once none of its variables is expected.
    _task: Arc<RemoteHandle<()>>,
}

impl StreamedCheckpoint {
    pub(crate) fn new(index: CheckpointIndex) -> Self {
        let ahead_bytes_max =
            index.object.get_container().get_pool().get_session().get_options().get_buffer_bytes as u64;
        Self { index: Arc::new(index), ahead_bytes_max, tracks: Mutex::default() }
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
                // The failure may be over, or may concern another variable of the batch.
                _ => {}
            }
        }
        destination.run_plan(&planner, planner.plan_read(variable).await?, 2 * self.ahead_bytes_max).await
    }

    /// Updates the track of `decomposition`, and starts the reads that it now predicts.
    fn record_get(&self, variable: u32, decomposition: &Decomposition) -> (Arc<Planner>, Option<PendingRead>) {
        let mut tracks = self.tracks.lock();
        let position = tracks.iter().position(|track| track.planner.decomposition.is_same(decomposition));
        let mut track = position.and_then(|position| tracks.remove(position)).unwrap_or_else(|| Track {
            planner: Arc::new(Planner::new(self.index.clone(), decomposition.clone())),
            visited: HashSet::from_iter([variable]),
            last_variable: variable,
            window_bytes: 0,
            pending: HashMap::default(),
            pending_bytes: 0,
        });
        let (pending, get_bytes) = (track.pending.remove(&variable), self.count_bytes(&track, variable));
        let is_descending = variable < track.last_variable;
        if pending.is_some() {
            track.pending_bytes -= get_bytes;
            track.window_bytes = self.ahead_bytes_max.min(track.window_bytes * WINDOW_GROWTH);
        } else if !track.visited.contains(&variable) {
            // A get in any other order restarts with a window that only small variables fit in.
            let is_next = self.iter_candidates(&track, is_descending).next() == Some(variable);
            let window_bytes = if is_next { get_bytes.saturating_mul(2) } else { 0 };
            track.window_bytes = FIRST_WINDOW_BYTES.get_value_for(window_bytes).max(window_bytes);
            track.visited.insert(variable);
            let is_full = tracks.iter().map(|other| other.pending_bytes).sum::<u64>() > self.ahead_bytes_max / 2;
            if let Some(oldest) = tracks.iter_mut().rfind(|other| is_full && other.pending_bytes > 0) {
                oldest.discard_pending();
            }
        }
        track.last_variable = variable;

        if track.window_bytes > 0 && track.pending_bytes <= track.window_bytes / 2 {
            let active = tracks.iter().filter(|other| other.pending_bytes > 0);
            let (other_bytes, track_count) =
                active.fold((0, 1), |(sum, count), other| (sum + other.pending_bytes, count + 1));
            let limit =
                track.window_bytes.min(self.ahead_bytes_max / track_count).min(self.ahead_bytes_max - other_bytes);
            if track.pending_bytes <= limit / 2 {
                self.start_reads(&mut track, limit, is_descending);
            }
        }
        let planner = track.planner.clone();
        let kept_count = TRACK_COUNT_MAX.limit_size(tracks.len() + 1) - 1;
        tracks.truncate(kept_count);
        tracks.push_front(track);
        (planner, pending)
    }

    /// Iterates over the variables that `track` may read next.
    fn iter_candidates(&self, track: &Track, is_descending: bool) -> impl Iterator<Item = u32> {
        let (last, variable_count) = (track.last_variable, self.index.manifest.variables.len() as u32);
        let (lower, higher) = if is_descending { (0..last, 0..0) } else { (0..0, last + 1..variable_count) };
        lower.rev().chain(higher).filter(|variable| {
            let definition = &self.index.get_variable(*variable).definition;
            !track.visited.contains(variable)
                && !definition.is_incremental
                && definition.shape == track.planner.decomposition.get_shape()
        })
    }

    fn count_bytes(&self, track: &Track, variable: u32) -> u64 {
        let element_bytes = self.index.get_variable(variable).definition.get_element_bytes() as u64;
        GET_BYTES_MIN.max(track.planner.decomposition.get_element_count().saturating_mul(element_bytes))
    }

    fn start_reads(&self, track: &mut Track, limit: u64, is_descending: bool) {
        let (mut batches, mut byte_count, mut is_exhausted) = (Vec::<Vec<u32>>::new(), 0u64, true);
        for variable in self.iter_candidates(track, is_descending) {
            let get_bytes = self.count_bytes(track, variable);
            if get_bytes > limit - track.pending_bytes - byte_count {
                is_exhausted = false;
                break;
            }
            let batch_index = (byte_count / BATCH_BYTES_MAX.get_value()) as usize;
            batches.resize(batch_index + 1, Vec::new());
            batches[batch_index].push(variable);
            byte_count += get_bytes;
        }
        track.pending_bytes += byte_count;
        if is_exhausted {
            // Spares each later get the search for candidates.
            track.window_bytes = 0;
        }
        for variables in batches.into_iter().filter(|variables| !variables.is_empty()) {
            let (senders, receivers): (Vec<_>, Vec<_>) = variables.iter().map(|_| oneshot::channel()).unzip();
            let (planner, fetched_variables) = (track.planner.clone(), variables.clone());
            let limit_bytes = self.ahead_bytes_max;
            let task = Arc::new(spawn_task(async move {
                match fetch_variables(&planner, &fetched_variables, limit_bytes).await {
                    Ok(results) => {
                        senders.into_iter().zip(results).for_each(|(sender, result)| drop(sender.send(Ok(result))))
                    }
                    Err(error) => senders.into_iter().for_each(|sender| drop(sender.send(Err(error.clone())))),
                }
            }));
            track.visited.extend(&variables);
            let reads = receivers.into_iter().map(|result| PendingRead { result, _task: task.clone() });
            track.pending.extend(variables.into_iter().zip(reads));
        }
    }
}

impl Track {
    fn discard_pending(&mut self) {
        for (variable, _) in self.pending.drain() {
            self.visited.remove(&variable);
        }
        (self.window_bytes, self.pending_bytes) = (0, 0);
    }
}

async fn fetch_variables(
    planner: &Planner,
    variables: &[u32],
    limit_bytes: u64,
) -> Result<Vec<(ReadPlan, Vec<StepData>)>> {
    let mut plans = Vec::new();
    for &variable in variables {
        let plan = planner.plan_read(variable).await?;
        if plan.remainder.is_some() {
            break;
        }
        plans.push(plan);
    }
    let steps = Vec::from_iter(plans.iter().flat_map(|plan| &plan.steps));
    // Overlapping or scattered pieces can make a fetch far larger than its gets, which then run by themselves.
    if steps.iter().map(|step| step.transfer.get_fetched_bytes()).sum::<u64>() > limit_bytes {
        return Ok(Vec::new());
    }
    let mut data = fetch_steps(&steps).await?.into_iter();
    let take_data = |plan: ReadPlan| {
        let data = data.by_ref().take(plan.steps.len()).collect();
        (plan, data)
    };
    Ok(plans.into_iter().map(take_data).collect())
}
