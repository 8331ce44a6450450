//! Runs all read-ahead of a connection, that of arrays, files and checkpoints, under one budget.
//!
//! A predictor only proposes reads. They become a *window*: a task that plans them, fetches the plan's bytes and holds
//! those for the reads. A read never depends on a window, so one may be refused, fail or be released at any time.
//! `journal/read-pipeline.md` has the design.

use std::sync::Arc;
use std::time::Duration;

use epochstore_session::{MemoryAccount, MemoryCharge, MemoryUse, SessionOptions};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, Result};

/// The windows of a connection may hold the session's memory bound divided by this.
const MEMORY_DIVISOR: usize = 4;
/// A reader that has been idle for this long loses its windows when another one is refused.
const CONTENDED_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// The stored bytes that some reads need at one epoch, and their destinations.
pub trait WindowPlan: Send + Sync + 'static {
    /// Returns the memory that the plan takes once it has its bytes.
    fn count_memory_bytes(&self) -> u64;
    /// Fetches the bytes, and keeps them in the plan.
    fn fetch_bytes(&self) -> impl Future<Output = Result<()>> + Send;
}

/// Bounds the memory of all windows of a connection.
#[derive(Debug)]
pub(crate) struct ReadBudget {
    free_bytes: Arc<Semaphore>,
    account: Arc<MemoryAccount>,
    on_refusal: Notify,
}

type WindowPermit = (OwnedSemaphorePermit, MemoryCharge);

/// Runs the windows of one reader.
#[derive(Debug)]
pub struct ReadExecutor {
    budget: Arc<ReadBudget>,
    idle_timeout: Duration,
    last_read_time: Mutex<Instant>,
}

/// Dropping it cancels its fetch and frees its memory.
pub struct ReadWindow<P> {
    state: watch::Receiver<WindowState<P>>,
    _task: AbortOnDropHandle<()>,
}

enum WindowState<P> {
    Planning,
    Fetching(Arc<P>),
    Fetched(Arc<P>),
    Failed(Error),
    Released,
}

impl ReadBudget {
    pub(crate) fn new(options: &SessionOptions) -> Arc<Self> {
        // A checkpoint's windows are charged until their last get, so they take more than `get_buffer_bytes`.
        let byte_count = (options.memory_bytes_max / MEMORY_DIVISOR).max(options.get_buffer_bytes.saturating_mul(2));
        let free_bytes = Arc::new(Semaphore::new(byte_count.min(Semaphore::MAX_PERMITS)));
        Arc::new(Self { free_bytes, account: MemoryAccount::new(MemoryUse::ReadAhead, 0), on_refusal: Notify::new() })
    }

    pub(crate) fn create_executor(self: &Arc<Self>, idle_timeout: Duration) -> Arc<ReadExecutor> {
        Arc::new(ReadExecutor { budget: self.clone(), idle_timeout, last_read_time: Mutex::new(Instant::now()) })
    }

    fn try_reserve(&self, byte_count: u64) -> Option<WindowPermit> {
        let permit = self.free_bytes.clone().try_acquire_many_owned(byte_count.try_into().ok()?).ok();
        self.add_charge(permit)
    }

    fn try_resize(&self, (mut permit, charge): WindowPermit, byte_count: u64) -> Option<WindowPermit> {
        drop(charge);
        permit.merge(self.try_reserve(byte_count.saturating_sub(permit.num_permits() as u64))?.0);
        self.add_charge(permit.split(byte_count as usize))
    }

    fn add_charge(&self, permit: Option<OwnedSemaphorePermit>) -> Option<WindowPermit> {
        let charge = permit.as_ref().and_then(|permit| self.account.try_charge_bytes(permit.num_permits()));
        if charge.is_none() {
            self.on_refusal.notify_waiters();
        }
        permit.zip(charge)
    }
}

impl ReadExecutor {
    /// Records that the reader is not idle.
    pub fn record_read(&self) {
        *self.last_read_time.lock() = Instant::now();
    }

    /// Starts a window with the plan that `planning` yields, unless the budget lacks `estimated_bytes`.
    pub fn try_start_window<P: WindowPlan>(
        self: &Arc<Self>,
        estimated_bytes: u64,
        planning: impl Future<Output = Result<P>> + Send + 'static,
    ) -> Option<Arc<ReadWindow<P>>> {
        let (permit, executor) = (self.budget.try_reserve(estimated_bytes)?, self.clone());
        let (sender, state) = watch::channel(WindowState::Planning);
        let task = tokio::spawn(async move {
            let result = executor.run_window(permit, planning, &sender).await;
            sender.send_replace(result.map_or_else(WindowState::Failed, |()| WindowState::Released));
        });
        Some(Arc::new(ReadWindow { state, _task: AbortOnDropHandle::new(task) }))
    }

    async fn run_window<P: WindowPlan>(
        &self,
        permit: WindowPermit,
        planning: impl Future<Output = Result<P>>,
        sender: &watch::Sender<WindowState<P>>,
    ) -> Result<()> {
        let plan = Arc::new(planning.await?);
        let Some(_permit) = self.budget.try_resize(permit, plan.count_memory_bytes()) else { return Ok(()) };
        sender.send_replace(WindowState::Fetching(plan.clone()));
        plan.fetch_bytes().await?;
        sender.send_replace(WindowState::Fetched(plan));
        // A reader that has waited for this window was not idle.
        self.record_read();
        let get_idle_duration = || self.last_read_time.lock().elapsed();
        while get_idle_duration() < self.idle_timeout {
            let remaining_duration = self.idle_timeout.saturating_sub(get_idle_duration());
            let is_contended = timeout(remaining_duration, self.budget.on_refusal.notified()).await.is_ok();
            if is_contended && get_idle_duration() >= CONTENDED_IDLE_TIMEOUT {
                break;
            }
        }
        Ok(())
    }
}

impl<P> ReadWindow<P> {
    /// Returns the plan, whose bytes may still be in flight, or `None` if the window has failed or has been released.
    pub async fn wait_for_plan(&self) -> Option<Arc<P>> {
        match &*self.state.clone().wait_for(|state| !matches!(state, WindowState::Planning)).await.ok()? {
            WindowState::Fetching(plan) | WindowState::Fetched(plan) => Some(plan.clone()),
            _ => None,
        }
    }

    /// Returns the plan with its bytes, or `None` if the window has been released. It returns only a failure that it has
    /// waited for, because the cause of an earlier one may be over.
    pub async fn wait_for_bytes(&self) -> Result<Option<Arc<P>>> {
        let has_ended = |state: &WindowState<P>| !matches!(state, WindowState::Planning | WindowState::Fetching(_));
        let had_ended = has_ended(&self.state.borrow());
        match self.state.clone().wait_for(has_ended).await.as_deref() {
            Ok(WindowState::Fetched(plan)) => Ok(Some(plan.clone())),
            Ok(WindowState::Failed(error)) if !had_ended => Err(error.clone()),
            _ => Ok(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const BUDGET_BYTES: u64 = 100;
    const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
    const FETCH_DURATION: Duration = Duration::from_secs(5);

    /// Its memory, and the result of its fetch.
    struct TestPlan(u64, Result<()>);

    impl WindowPlan for TestPlan {
        fn count_memory_bytes(&self) -> u64 {
            self.0
        }

        async fn fetch_bytes(&self) -> Result<()> {
            sleep(FETCH_DURATION).await;
            self.1.clone()
        }
    }

    fn create_executors() -> [Arc<ReadExecutor>; 2] {
        let memory_bytes_max = BUDGET_BYTES as usize * MEMORY_DIVISOR;
        let budget = ReadBudget::new(&SessionOptions { memory_bytes_max, get_buffer_bytes: 0, ..Default::default() });
        [IDLE_TIMEOUT; 2].map(|idle_timeout| budget.create_executor(idle_timeout))
    }

    fn start_window(
        executor: &Arc<ReadExecutor>,
        estimated_bytes: u64,
        bytes: u64,
    ) -> Option<Arc<ReadWindow<TestPlan>>> {
        executor.try_start_window(estimated_bytes, async move { Ok(TestPlan(bytes, Ok(()))) })
    }

    async fn has_bytes(window: &ReadWindow<TestPlan>) -> bool {
        sleep(Duration::from_millis(1)).await;
        window.wait_for_bytes().await.unwrap().is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn windows_are_charged_their_planned_memory_until_they_are_dropped() {
        let [first, second] = create_executors();
        let window = start_window(&first, BUDGET_BYTES, 60).unwrap();
        assert!(start_window(&second, 1, 1).is_none());
        assert!(has_bytes(&window).await);
        assert!(!has_bytes(&start_window(&second, 1, 41).unwrap()).await);
        assert!(has_bytes(&start_window(&second, 1, 40).unwrap()).await);
        drop(window);
        sleep(Duration::from_millis(1)).await;
        assert!(start_window(&second, BUDGET_BYTES, 1).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_idle_reader_loses_its_windows() {
        let [first, second] = create_executors();
        let window = start_window(&first, BUDGET_BYTES, BUDGET_BYTES).unwrap();
        for is_idle in [false, true] {
            sleep(IDLE_TIMEOUT / 2).await;
            if !is_idle {
                first.record_read();
            }
            assert!(start_window(&second, 1, 1).is_none());
            assert_eq!(has_bytes(&window).await, !is_idle);
        }
        let window = start_window(&second, BUDGET_BYTES, BUDGET_BYTES).unwrap();
        assert!(has_bytes(&window).await);
        sleep(IDLE_TIMEOUT).await;
        assert!(!has_bytes(&window).await);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_read_that_has_waited_receives_a_failure() {
        let window = create_executors()[0]
            .try_start_window(1, async { Ok(TestPlan(1, Err(Error::Io("test".into())))) })
            .unwrap();
        assert_eq!(window.wait_for_bytes().await.err(), Some(Error::Io("test".into())));
        assert!(!has_bytes(&window).await && window.wait_for_plan().await.is_none());
    }
}
