//! Non-blocking gets. One task fetches them in order, in batches that span variables, and fills their buffers.
//!
//! A failure drops every unfinished get, whichever thread started it. So the first failure is permanent: otherwise a
//! later wait could succeed although its gets were dropped.

use std::collections::VecDeque;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use epochstore_client::{Error, MemoryAccount, MemoryCharge, MemoryUse, Result};
use futures::FutureExt;
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use super::Destination;
use super::ahead::PlannerCache;
use super::buffer_limit::BufferLimit;
use super::fetch::{BATCH_STEP_COUNT_MAX, StepData, compute_batch_bytes, fetch_batch, spawn_task};
use super::plan::Step;
use crate::VariableReader;
use crate::variable_reader::{PreparedGet, Storage};
use crate::write::is_refused_argument;

/// The unfinished non-blocking gets of one open checkpoint.
#[derive(Default)]
pub(crate) struct GetQueue {
    state: Mutex<QueueState>,
    /// The count of the first gets that have filled and released their buffers, and the failure of all later ones.
    progress: watch::Sender<(u64, Option<Error>)>,
}

#[derive(Default)]
struct QueueState {
    unplanned: VecDeque<QueuedGet>,
    started_count: u64,
    has_worker: bool,
    /// Present while started gets wait for an exchange.
    deferred: Option<Vec<QueuedGet>>,
    /// Set from the beginning of an exchange until it has succeeded.
    is_exchange_incomplete: bool,
    /// The first failure of a start. The gets that were queued before it continue.
    start_failure: Option<Error>,
}

pub(super) struct QueuedGet {
    pub(super) variable: VariableReader,
    pub(super) request: PreparedGet,
    output: Box<dyn Output>,
}

trait Output: Send {
    fn get_bytes(&mut self) -> &mut [u8];
    fn return_buffer(self: Box<Self>);
}

impl<B: AsMut<[u8]> + Send> Output for (B, oneshot::Sender<B>) {
    fn get_bytes(&mut self) -> &mut [u8] {
        self.0.as_mut()
    }

    fn return_buffer(self: Box<Self>) {
        let _ = self.1.send(self.0);
    }
}

/// A non-blocking get. It continues if this handle is dropped, and then drops its buffer.
pub struct PendingGet<B> {
    buffer: oneshot::Receiver<B>,
    queue: Arc<GetQueue>,
}

impl<B> PendingGet<B> {
    /// Returns the filled buffer, or the first failure of the checkpoint's non-blocking gets.
    pub async fn wait_for_buffer(self) -> Result<B> {
        self.queue.start_deferred_gets();
        match self.buffer.await {
            Ok(buffer) => Ok(buffer),
            Err(_) => Err(self.queue.wait_for_gets().await.expect_err("only a failure drops a get")),
        }
    }
}

impl GetQueue {
    /// Queues `request`, which is `None` if it selects no element. Its failure is permanent, unless an argument was refused.
    pub(crate) fn start_get<B: AsMut<[u8]> + Send + 'static>(
        self: &Arc<Self>,
        variable: &VariableReader,
        request: Result<Option<PreparedGet>>,
        buffer: B,
    ) -> Result<PendingGet<B>> {
        let (sender, receiver) = oneshot::channel();
        let (output, mut state) = (Box::new((buffer, sender)), self.state.lock());
        self.check_failure(&state)?;
        let request = request.inspect_err(|error| {
            state.start_failure = (!is_refused_argument(error)).then(|| error.clone());
        })?;
        match request.map(|request| (variable.clone(), request)) {
            Some((variable, request)) => match &mut state.deferred {
                Some(deferred) => deferred.push(QueuedGet { variable, request, output }),
                None => self.enqueue_get(&mut state, QueuedGet { variable, request, output }),
            },
            None => output.return_buffer(),
        }
        Ok(PendingGet { buffer: receiver, queue: self.clone() })
    }

    /// Returns when the gets that were started before this call have released their buffers, also after a failure. An
    /// exchange has its gets until it is dropped.
    pub(crate) async fn wait_for_gets(self: &Arc<Self>) -> Result<()> {
        self.start_deferred_gets();
        let (started_count, mut progress) = (self.state.lock().started_count, self.progress.subscribe());
        let ended = progress.wait_for(|(finished_count, error)| *finished_count >= started_count || error.is_some());
        drop(ended.await.expect("the queue owns the sender"));
        self.check_failure(&self.state.lock())
    }

    pub(crate) fn defer_gets(&self) {
        self.state.lock().deferred.get_or_insert_default();
    }

    /// Returns the deferred gets. The queue counts as failed until [`Self::end_exchange`].
    pub(super) fn begin_exchange(&self) -> Result<Vec<QueuedGet>> {
        let mut state = self.state.lock();
        self.check_failure(&state)?;
        state.is_exchange_incomplete = true;
        Ok(state.deferred.take().unwrap_or_default())
    }

    pub(super) fn end_exchange(&self) {
        self.state.lock().is_exchange_incomplete = false;
    }

    pub(super) fn start_independent_get(self: &Arc<Self>, get: QueuedGet) {
        self.enqueue_get(&mut self.state.lock(), get);
    }

    fn start_deferred_gets(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.deferred.take().into_iter().flatten().for_each(|get| self.enqueue_get(&mut state, get));
    }

    /// Drops `get` if the worker has failed.
    fn enqueue_get(self: &Arc<Self>, state: &mut QueueState, get: QueuedGet) {
        if self.progress.borrow().1.is_some() {
            return;
        }
        if !state.has_worker {
            let session = get.variable.checkpoint.container.get_pool().get_session();
            let limit = match &get.variable.storage {
                Storage::Streams(checkpoint, _) => checkpoint.limit.clone(),
                Storage::Array(_) => Arc::new(BufferLimit::new(session.get_read_buffer_bytes() as u64)),
            };
            session.get_runtime().spawn(self.clone().run_worker(limit));
        }
        state.unplanned.push_back(get);
        (state.started_count, state.has_worker) = (state.started_count + 1, true);
    }

    fn check_failure(&self, state: &QueueState) -> Result<()> {
        state.start_failure.clone().or_else(|| self.progress.borrow().1.clone()).map_or(Ok(()), Err)?;
        if state.is_exchange_incomplete {
            let message = "the collective gets of this checkpoint handle have not completed; open the checkpoint again";
            return Err(Error::Io(message.into()));
        }
        Ok(())
    }

    async fn run_worker(self: Arc<Self>, limit: Arc<BufferLimit>) {
        let error = match AssertUnwindSafe(Worker::default().run_gets(&self, &limit)).catch_unwind().await {
            Ok(Ok(())) => return,
            Ok(Err(error)) => error,
            Err(_) => Error::Io("the task of the non-blocking gets panicked".into()),
        };
        // The worker has dropped its gets. The lock keeps new ones out until the failure is visible to them.
        let mut state = self.state.lock();
        state.unplanned.clear();
        self.progress.send_modify(|progress| progress.1 = Some(error));
    }
}

impl QueuedGet {
    pub(super) fn get_destination(&mut self) -> Destination<'_> {
        self.variable.build_destination(&self.request, self.output.get_bytes())
    }

    pub(super) fn return_buffer(self) {
        self.output.return_buffer();
    }
}

type FetchedBatch = RemoteHandle<Result<(Vec<Step>, Vec<StepData>)>>;

#[derive(Default)]
struct Worker {
    planners: PlannerCache,
    /// The planned gets, each with the count of its undelivered steps. Those are in `batches`, then in `unfetched`.
    planned: VecDeque<(QueuedGet, usize)>,
    batches: VecDeque<(FetchedBatch, u64, MemoryCharge)>,
    unfetched: std::vec::IntoIter<Step>,
}

impl Worker {
    /// Gets that start during a fetch accumulate, so batches grow when the pool is slower than the caller.
    async fn run_gets(mut self, queue: &GetQueue, limit: &BufferLimit) -> Result<()> {
        // Not that of the blocking gets, for which this task waits while it holds charges.
        let account = MemoryAccount::new(MemoryUse::QueuedWrites, 0);
        loop {
            loop {
                let started_bytes: u64 = self.batches.iter().map(|batch| batch.1).sum();
                let batch_bytes =
                    limit.bytes_max.saturating_sub(started_bytes).min(compute_batch_bytes(limit.compute_bytes()));
                let charge = match self.batches.is_empty() {
                    true => Some(account.charge_bytes(batch_bytes as usize).await),
                    false if started_bytes < limit.compute_bytes() => account.try_charge_bytes(batch_bytes as usize),
                    false => None,
                };
                let Some(charge) = charge else { break };
                if !self.start_batch(queue, batch_bytes, charge).await? {
                    break;
                }
            }
            if let Some((batch, byte_count, _charge)) = self.batches.pop_front() {
                let (steps, data) = batch.await?;
                self.deliver_batch(queue, &steps, &data);
                limit.record_delivery(byte_count);
                // The copy may have used the runtime's only thread, which also receives the other batches.
                tokio::task::yield_now().await;
                continue;
            }
            let mut state = queue.state.lock();
            if state.unplanned.is_empty() {
                state.has_worker = false;
                return Ok(());
            }
        }
    }

    /// Fetches the next steps, until they have `batch_bytes`. Returns whether there were any.
    async fn start_batch(&mut self, queue: &GetQueue, batch_bytes: u64, mut charge: MemoryCharge) -> Result<bool> {
        let (mut steps, mut byte_count) = (Vec::new(), 0);
        while byte_count < batch_bytes && !BATCH_STEP_COUNT_MAX.is_reached_by(steps.len()) {
            if let Some(step) = self.unfetched.next() {
                byte_count += step.transfer.get_fetched_bytes();
                steps.push(step);
                continue;
            }
            let Some(mut get) = queue.state.lock().unplanned.pop_front() else { break };
            self.unfetched = self.plan_get(&mut get).await?.into_iter();
            self.planned.push_back((get, self.unfetched.len()));
            self.deliver_batch(queue, &[], &[]);
        }
        let has_steps = !steps.is_empty();
        charge.shrink_to(byte_count as usize);
        self.batches.extend(has_steps.then(|| (spawn_task(fetch_batch(steps)), byte_count, charge)));
        Ok(has_steps)
    }

    /// A variable that is stored as an array has no steps, and is read here. So is a get with too many steps for one plan.
    async fn plan_get(&mut self, get: &mut QueuedGet) -> Result<Vec<Step>> {
        let Storage::Streams(checkpoint, variable) = &get.variable.storage else {
            return get.variable.run_get(&get.request, get.output.get_bytes()).await.map(|()| Vec::new());
        };
        checkpoint.record_size(*variable, &get.request.decomposition);
        let planner = self.planners.find_planner(&checkpoint.index, &get.request.decomposition);
        let (plan, limit) = (planner.plan_read(*variable).await?, checkpoint.limit.clone());
        if plan.remainder.is_some() {
            return get.get_destination().run_plan(&planner, plan, &limit).await.map(|()| Vec::new());
        }
        get.get_destination().fill_if_needed(&plan);
        Ok(plan.steps)
    }

    /// Delivers the oldest undelivered steps, and finishes the leading gets that have none left.
    fn deliver_batch(&mut self, queue: &GetQueue, mut steps: &[Step], mut data: &[StepData]) {
        while let Some((get, remaining_count)) = self.planned.front_mut() {
            let count = steps.len().min(*remaining_count);
            get.get_destination().deliver_steps(&steps[..count], &data[..count]);
            (steps, data, *remaining_count) = (&steps[count..], &data[count..], *remaining_count - count);
            let Some((get, _)) = self.planned.pop_front_if(|(_, remaining_count)| *remaining_count == 0) else { break };
            get.return_buffer();
            queue.progress.send_modify(|progress| progress.0 += 1);
        }
    }
}
