//! Starts the worker processes, releases them through barriers, and notices when one dies.

use std::fs::File;
use std::io::Write;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use rustix::event::{EventfdFlags, eventfd};

use crate::shared_memory::{SharedMemory, wait_for_zero};

/// How often the coordinator updates the progress bar and looks for dead workers.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Upper bound of the workers that are checked per [`POLL_INTERVAL`].
const POLLED_WORKER_COUNT_MAX: usize = 256;

/// The worker processes. Dropping this kills those that still run.
pub(crate) struct WorkerPool<'a> {
    memory: &'a SharedMemory,
    barrier: File,
    children: Vec<Child>,
    next_polled_index: usize,
    last_poll_time: Instant,
}

impl<'a> WorkerPool<'a> {
    /// Starts the workers and waits until all have connected to the pool.
    pub(crate) fn start(memory: &'a SharedMemory, memory_file: &File, progress: &ProgressBar) -> Result<Self> {
        let executable = std::env::current_exe().context("cannot find this executable")?;
        let barrier = File::from(eventfd(0, EventfdFlags::CLOEXEC)?);
        let mut workers =
            Self { memory, barrier, children: Vec::new(), next_polled_index: 0, last_poll_time: Instant::now() };
        let (process_count, busy_count) = (memory.job.host_process_count, &memory.get_counters().busy_worker_count);
        busy_count.store(process_count, Ordering::Release);
        for index in memory.job.get_host_processes(memory.job.host_index) {
            let mut command = Command::new(&executable);
            command.args(["bench", "worker", &index.to_string()]);
            let child = command.stdin(memory_file.try_clone()?).stdout(workers.barrier.try_clone()?).spawn();
            workers.children.push(child.with_context(|| format!("cannot start worker {index}"))?);
            progress.inc(1);
        }
        workers.wait_for_counter(busy_count, || Ok(POLL_INTERVAL))?;
        Ok(workers)
    }

    /// Lets all workers run the phase with this index.
    pub(crate) fn release_phase(&mut self, phase_index: usize) -> Result<()> {
        let counters = self.memory.get_counters();
        let rows = &self.memory.get_rows()[self.memory.find_host_rows(phase_index, self.memory.job.host_index)];
        counters.pending_write_count.store(rows.iter().filter(|row| row.is_write()).count() as u32, Ordering::Relaxed);
        for counter in [&counters.write_bytes, &counters.read_bytes, &counters.cpu_nanoseconds] {
            counter.store(0, Ordering::Relaxed);
        }
        counters.busy_worker_count.store(self.memory.job.host_process_count, Ordering::Relaxed);
        counters.released_phase.store(phase_index as u64 + 1, Ordering::Release);
        Ok(self.barrier.write_all(&1u64.to_ne_bytes())?)
    }

    /// Waits for workers to count `counter` down to zero. `poll` runs before the wait and after each wakeup, and returns
    /// the longest time until its next call.
    pub(crate) fn wait_for_counter(
        &mut self,
        counter: &AtomicU32,
        mut poll: impl FnMut() -> Result<Duration>,
    ) -> Result<()> {
        while !wait_for_zero(counter, poll()?) {
            if self.last_poll_time.elapsed() >= POLL_INTERVAL {
                self.check_children()?;
            }
        }
        poll().map(drop)
    }

    fn check_children(&mut self) -> Result<()> {
        self.last_poll_time = Instant::now();
        for _ in 0..self.children.len().min(POLLED_WORKER_COUNT_MAX) {
            let index = self.next_polled_index;
            self.next_polled_index = (index + 1) % self.children.len();
            if let Some(status) = self.children[index].try_wait()? {
                bail!("worker {index} ended before the replay did, with {status}");
            }
        }
        Ok(())
    }
}

impl Drop for WorkerPool<'_> {
    fn drop(&mut self) {
        // Workers hold no state, and all results are in shared memory. An error means that a worker has already ended.
        self.children.iter_mut().for_each(|child| drop(child.kill()));
        self.children.iter_mut().for_each(|child| drop(child.wait()));
    }
}
