//! A process that runs production code: a Tokio runtime of its own, without threads or sockets, on the virtual clock.
//!
//! A pause stops all its tasks and timers, and its death drops them. Tokio does not tell when its next timer is due, so
//! a process runs at once after each input, and then at growing intervals. Its timers therefore fire somewhat late.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use epochstore_client::{Error, Pool, PoolFile, Result, SessionOptions};
use epochstore_protocol::ServerId;
use futures::FutureExt;
use tokio::runtime::{Builder, EnterGuard, Handle, Runtime};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::data::CELL_BYTES;
use super::world::World;

const RUN_INTERVAL_MIN: Duration = Duration::from_millis(2);
/// A session measures its timeouts in ticks of this length.
const CLIENT_RUN_INTERVAL_MAX: Duration = Duration::from_millis(200);
const SERVER_RUN_INTERVAL_MAX: Duration = Duration::from_secs(5);
/// A process without input or output for this long is idle. Only the hourly sweep has a longer timer.
const IDLE_DURATION: Duration = Duration::from_secs(70);
/// How long a client retries an operation.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(8);
/// Few faults outlast the usual timeout, so some clients give up sooner.
const SHORT_OPERATION_TIMEOUT: Duration = Duration::from_millis(500);
const SHORT_TIMEOUT_PROBABILITY: f64 = 0.25;

pub(super) struct Process {
    pub id: u64,
    /// `None` for a client.
    pub server: Option<ServerId>,
    /// A client runs nothing before this time.
    pub resume_time: Cell<Duration>,
    world: Rc<World>,
    /// `None` once the process is dead.
    runtime: RefCell<Option<Runtime>>,
    handle: Handle,
    /// The runtime's time and the virtual time at the start.
    start_times: (Instant, Duration),
    on_stall: Arc<Notify>,
    on_exit: Notify,
    last_activity_time: Cell<Duration>,
    next_run_time: Cell<Duration>,
}

impl Process {
    pub fn new(world: &Rc<World>, server: Option<ServerId>) -> Rc<Self> {
        let on_stall = Arc::new(Notify::new());
        let notify_stall = {
            let on_stall = on_stall.clone();
            move || on_stall.notify_waiters()
        };
        let runtime =
            Builder::new_current_thread().enable_time().start_paused(true).on_thread_park(notify_stall).build();
        let runtime = runtime.expect("a runtime without I/O needs no resource");
        let (handle, now) = (runtime.handle().clone(), world.get_time());
        let _context = handle.enter();
        world.client_count.update(|count| count + usize::from(server.is_none()));
        Rc::new(Self {
            id: world.get_cluster().create_token(),
            server,
            resume_time: Cell::default(),
            world: world.clone(),
            runtime: RefCell::new(Some(runtime)),
            handle: handle.clone(),
            start_times: (Instant::now(), now),
            on_stall,
            on_exit: Notify::new(),
            last_activity_time: Cell::new(now),
            next_run_time: Cell::new(now),
        })
    }

    pub fn is_alive(&self) -> bool {
        self.runtime.borrow().is_some()
    }

    pub fn kill(&self) {
        self.world.process_queue.borrow_mut().remove(&(self.next_run_time.get(), self.id));
        if self.runtime.take().is_some() && self.server.is_none() {
            self.world.client_count.update(|count| count - 1);
        }
        self.on_exit.notify_waiters();
    }

    /// Notes an input or an output, after which the process runs as soon as it is not paused.
    pub fn record_activity(self: &Rc<Self>) {
        self.last_activity_time.set(self.world.get_time());
        self.schedule_run(self.world.get_time());
    }

    /// Calls `function` inside the process.
    pub fn call_function<T>(self: &Rc<Self>, function: impl FnOnce() -> T) -> T {
        let _context = self.enter_runtime();
        self.record_activity();
        function()
    }

    /// Runs `operation` inside the process. If the process dies first, the result is `OutcomeUnknown`.
    pub async fn run_operation<T>(self: &Rc<Self>, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let (mut operation, mut exit) = (Box::pin(operation), Box::pin(self.on_exit.notified()));
        while self.is_alive() {
            let output = poll_fn(|context| {
                if exit.poll_unpin(context).is_ready() || self.get_resume_time() > self.world.get_time() {
                    return Poll::Ready(None);
                }
                self.call_function(|| operation.poll_unpin(context)).map(Some)
            });
            match output.await {
                Some(result) => return result,
                None => self.world.sleep_for(self.get_resume_time().saturating_sub(self.world.get_time())).await,
            }
        }
        Err(Error::OutcomeUnknown(format!("process {} has died", self.id)))
    }

    /// Connects a client, with as many attempts as it takes. It fails only if the process dies.
    pub async fn connect_pool(self: &Rc<Self>) -> Result<Pool> {
        let placement = self.world.get_cluster().placement.clone();
        let servers = placement.get_map().servers.iter().map(|entry| entry.address.clone()).collect();
        let pool_file = PoolFile { servers, credential: self.world.credential.clone() };
        let is_timeout_short = self.world.is_fault_phase.get() && self.world.draw_bool(SHORT_TIMEOUT_PROBABILITY);
        let timeout = if is_timeout_short { SHORT_OPERATION_TIMEOUT } else { OPERATION_TIMEOUT };
        // Most writes are small enough to be inline, and would then exercise no fragments.
        let is_inlining_enabled = self.world.draw_bool(0.3);
        let options =
            SessionOptions { timeout, is_inlining_enabled, fragment_bytes_min: 2 * CELL_BYTES, ..Default::default() };
        loop {
            match self.run_operation(Pool::connect_with(pool_file.clone(), options.clone())).await {
                Err(_) if self.is_alive() => self.world.sleep_for(self.world.draw_duration(1..200)).await,
                result => return result,
            }
        }
    }

    /// Fires the due timers, and runs the tasks until all of them wait.
    pub fn run_until_stalled(self: &Rc<Self>) {
        let now = self.world.get_time();
        if self.get_resume_time() > now {
            self.last_activity_time.set(self.get_resume_time());
            return self.schedule_run(self.get_resume_time());
        }
        drop(self.enter_runtime());
        self.runtime.borrow().as_ref().expect("a dead process is not scheduled").block_on(async {
            tokio::task::yield_now().await;
            self.on_stall.notified().await;
        });
        let idle_duration = now.saturating_sub(self.last_activity_time.get());
        if idle_duration < IDLE_DURATION {
            let interval_max = if self.server.is_some() { SERVER_RUN_INTERVAL_MAX } else { CLIENT_RUN_INTERVAL_MAX };
            self.schedule_run(now + (idle_duration / 2).clamp(RUN_INTERVAL_MIN, interval_max));
        }
    }

    pub fn get_resume_time(&self) -> Duration {
        self.server.map_or(self.resume_time.get(), |server| self.world.get_cluster().get_server(server).resume_time)
    }

    fn schedule_run(self: &Rc<Self>, time: Duration) {
        if self.is_alive() {
            let mut queue = self.world.process_queue.borrow_mut();
            queue.remove(&(self.next_run_time.replace(time), self.id));
            queue.insert((time, self.id), self.clone());
        }
    }

    /// Makes the runtime current, and advances its clock to the virtual time.
    fn enter_runtime(&self) -> EnterGuard<'_> {
        let (context, (start_instant, start_time)) = (self.handle.enter(), self.start_times);
        let lag = (self.world.get_time() - start_time).checked_sub(start_instant.elapsed());
        // The first poll moves the clock, and the second one would only yield.
        tokio::time::advance(lag.expect("a runtime never advances its clock by itself")).now_or_never();
        context
    }
}
