//! A worker process, which runs its ranks as concurrent tasks on one thread.
//!
//! Its standard input is the shared memory. Its standard output is an eventfd that the coordinator signals at each
//! barrier. No worker reads the eventfd, so one signal wakes all of them.

use std::cell::RefCell;
use std::ops::Range;
use std::os::fd::AsFd;
use std::rc::Rc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use epochstore_client::{Array, Container, Epoch, Error, Pool, PoolFile, ReadPosition};
use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use rustix::time::ClockId;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Builder;
use tokio::sync::OnceCell;
use tokio::task::{JoinSet, LocalSet};

use crate::block_worker::{BlockPhase, BlockWorker};
use crate::payload::{ReadDigest, compute_position};
use crate::shared_memory::{SharedMemory, count_down, read_clock};
use crate::trace::{Access, Row};

/// Upper bound of the errors that all workers together print. All are counted.
const PRINTED_ERROR_COUNT_MAX: u64 = 10;

type ClientResult<T> = epochstore_client::Result<T>;

/// Runs worker `process_index` until the coordinator kills it.
pub(crate) fn run_worker(process_index: u32) -> Result<()> {
    let memory = SharedMemory::map(std::io::stdin()).context("`bench worker` can be started only by `bench replay`")?;
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(Pid::as_raw(getppid()) as u32 == memory.job.coordinator_pid, "the coordinator has exited");
    // Payloads borrow from the mapping for as long as the process lives.
    let memory: &'static SharedMemory = Box::leak(Box::new(memory));
    let mut ranks = iter_own_rows(memory, process_index).map(|index| memory.get_rows()[index].rank);
    let has_one_rank = ranks.next().is_some_and(|first| ranks.all(|rank| rank == first));
    let runtime = match memory.job.options.choose_io_thread_count(memory.job.host_process_count, has_one_rank) {
        0 => Builder::new_current_thread().enable_all().build()?,
        thread_count => Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?,
    };
    LocalSet::new().block_on(&runtime, run_phases(memory, process_index))
}

async fn run_phases(memory: &'static SharedMemory, process_index: u32) -> Result<()> {
    let (job, counters) = (&memory.job, memory.get_counters());
    let eventfd = std::io::stdout().as_fd().try_clone_to_owned()?;
    // SAFETY: an `OwnedFd` keeps one open descriptor for as long as it lives.
    let barrier = unsafe { AsyncFd::register_with_interest(eventfd, Interest::READABLE)? };
    let pool = Pool::connect_with(PoolFile::load(&job.pool_path)?, job.options.build_session_options()).await?;
    populate_payloads(memory, process_index);
    let mut block_worker = job.blocks.as_ref().map(|blocks| BlockWorker::new(job, blocks, &pool, process_index));
    count_down(&counters.busy_worker_count, 1);

    for phase_index in 0..job.phase_rows.len() {
        while counters.released_phase.load(Ordering::Acquire) <= phase_index as u64 {
            barrier.readable().await?.clear_ready();
        }
        let cpu_start = read_clock(ClockId::ProcessCPUTime);
        let phase = Rc::new(PhaseRunner::new(memory, &pool));
        let rows = find_own_rows(memory, phase_index, process_index);
        let mut ranks = JoinSet::new();
        let mut start = rows.start;
        for rank_rows in memory.get_rows()[rows].chunk_by(|left, right| left.rank == right.rank) {
            ranks.spawn_local(Rc::clone(&phase).run_rank(start..start + rank_rows.len()));
            start += rank_rows.len();
        }
        ranks.join_all().await;
        if let Some(block_worker) = &mut block_worker {
            block_worker.run_phase(BlockPhase::ALL[phase_index], &counters.write_bytes).await?;
        }
        counters.cpu_nanoseconds.fetch_add(read_clock(ClockId::ProcessCPUTime) - cpu_start, Ordering::Relaxed);
        count_down(&counters.busy_worker_count, 1);
    }
    // An exit now would take CPU time from the workers that are still being measured.
    std::future::pending().await
}

fn find_own_rows(memory: &SharedMemory, phase_index: usize, process_index: u32) -> Range<usize> {
    memory.find_process_rows(phase_index, process_index..process_index + 1)
}

fn iter_own_rows(memory: &SharedMemory, process_index: u32) -> impl Iterator<Item = usize> {
    (0..memory.job.phase_rows.len()).flat_map(move |phase| find_own_rows(memory, phase, process_index))
}

fn locate_payload(memory: &SharedMemory, row_index: usize) -> Range<usize> {
    let position = compute_position(memory.job.first_row_number + row_index as u64) as usize;
    position..position + memory.get_rows()[row_index].length as usize
}

/// Maps the pages of this worker's payloads: one by one if they are few, which keeps page tables small.
fn populate_payloads(memory: &SharedMemory, process_index: u32) {
    const ROW_COUNT_MAX: usize = 64;
    let own_rows = iter_own_rows(memory, process_index);
    let writes: Vec<_> = own_rows.filter(|&index| memory.get_rows()[index].is_write()).take(ROW_COUNT_MAX).collect();
    if writes.len() == ROW_COUNT_MAX {
        return memory.populate_sequence(0..memory.job.sequence_bytes);
    }
    writes.into_iter().for_each(|index| memory.populate_sequence(locate_payload(memory, index)));
}

/// Results that the ranks of a process compute once and share.
struct OnceMap<T>(RefCell<HashMap<u64, Rc<OnceCell<T>>>>);

impl<T: Clone> OnceMap<T> {
    fn new() -> Self {
        Self(RefCell::default())
    }

    async fn get_or_compute<F: Future<Output = T>>(&self, key: u64, compute: impl FnOnce() -> F) -> T {
        let cell = Rc::clone(self.0.borrow_mut().entry(key).or_default());
        if let Some(value) = cell.get() {
            return value.clone();
        }
        // Boxed, so that the futures of rows, of which there are many, stay small.
        Box::pin(cell.get_or_init(compute)).await.clone()
    }

    fn get_computed(&self, key: u64) -> Option<T> {
        self.0.borrow().get(&key)?.get().cloned()
    }
}

/// The handles of one phase. Each phase opens everything again, as each checkpoint of an application would.
struct PhaseRunner {
    memory: &'static SharedMemory,
    pool: Pool,
    container: OnceCell<ClientResult<Container>>,
    latest_arrays: OnceMap<ClientResult<Array>>,
    snapshot_epochs: OnceMap<ClientResult<Epoch>>,
    snapshot_arrays: OnceMap<ClientResult<Option<Array>>>,
}

impl PhaseRunner {
    fn new(memory: &'static SharedMemory, pool: &Pool) -> Self {
        Self {
            memory,
            pool: pool.clone(),
            container: OnceCell::new(),
            latest_arrays: OnceMap::new(),
            snapshot_epochs: OnceMap::new(),
            snapshot_arrays: OnceMap::new(),
        }
    }

    /// Issues a rank's rows in order. After an error it abandons the rest, since each could take a whole timeout.
    async fn run_rank(self: Rc<Self>, mut row_indexes: Range<usize>) {
        let (rows, queue_depth) = (self.memory.get_rows(), self.memory.job.options.get_queue_depth());
        let mut running = FuturesUnordered::new();
        let mut running_writes = Vec::<usize>::new();
        let mut has_failed = false;
        loop {
            while !has_failed
                && running.len() < queue_depth
                && let Some(index) = row_indexes.clone().next()
                && !running_writes.iter().any(|&write| rows[write].overlaps(&rows[index]))
            {
                running_writes.extend(rows[index].is_write().then_some(index));
                running.push(self.run_row(index));
                row_indexes.start += 1;
            }
            let Some((index, is_success)) = running.next().await else { break };
            running_writes.retain(|&write| write != index);
            has_failed |= !is_success;
        }
        let abandoned_write_count = rows[row_indexes].iter().filter(|row| row.is_write()).count();
        count_down(&self.memory.get_counters().pending_write_count, abandoned_write_count as u32);
    }

    async fn run_row(&self, index: usize) -> (usize, bool) {
        let (row, result) = (&self.memory.get_rows()[index], &self.memory.get_results()[index]);
        let counters = self.memory.get_counters();
        result.record_start();
        let (outcome, byte_counter) = match row.is_write() {
            true => (self.write_row(index, row).await, &counters.write_bytes),
            false => (self.read_row(row).await, &counters.read_bytes),
        };
        match &outcome {
            Ok((epoch, content)) => {
                result.record_success(*epoch, *content);
                byte_counter.fetch_add(row.length.into(), Ordering::Relaxed);
            }
            Err(error) => {
                if counters.error_count.fetch_add(1, Ordering::AcqRel) < PRINTED_ERROR_COUNT_MAX {
                    // Formatted first, so that one system call prints it and the lines of workers do not interleave.
                    let message = format!("error: line {}: {error}\n", row.line);
                    eprint!("{message}");
                }
            }
        }
        count_down(&counters.pending_write_count, row.is_write().into());
        (index, outcome.is_ok())
    }

    /// Returns the write's epoch and payload position.
    async fn write_row(&self, index: usize, row: &Row) -> ClientResult<(Epoch, u64)> {
        let create = async || {
            let definition = self.memory.job.options.build_array_definition()?;
            self.open_container().await?.open_or_create_array(self.get_array_name(row), definition).await
        };
        let array = self.latest_arrays.get_or_compute(row.array.into(), create).await?;
        let payload = locate_payload(self.memory, index);
        let position = payload.start as u64;
        Ok((array.write(row.get_range(), Bytes::from_static(&self.memory.get_sequence()[payload])).await?, position))
    }

    /// Returns the read's epoch and digest.
    async fn read_row(&self, row: &Row) -> ClientResult<(Epoch, u64)> {
        let (array, position) = match row.get_access() {
            Access::ReadSnapshot(snapshot) => self.open_snapshot_array(row, snapshot).await?,
            _ => (self.open_latest_array(row).await?, ReadPosition::Latest),
        };
        let (mut digest, mut epoch) = (ReadDigest::new(), Epoch::ZERO);
        if let Some(array) = array {
            let segments = array.read_segments(&[row.get_range().into()], &position).await?;
            segments.value.iter().for_each(|segment| digest.add_bytes(segment.offset, &segment.bytes));
            epoch = segments.epoch;
        }
        Ok((epoch, digest.finish(row.length.into())))
    }

    /// Only an existing array is cached, because another rank may create a missing one at any time.
    async fn open_latest_array(&self, row: &Row) -> ClientResult<Option<Array>> {
        if let Some(array) = self.latest_arrays.get_computed(row.array.into()) {
            return array.map(Some);
        }
        let Some(array) = Box::pin(self.find_array(row, &ReadPosition::Latest)).await? else { return Ok(None) };
        self.latest_arrays.get_or_compute(row.array.into(), async || Ok(array)).await.map(Some)
    }

    async fn open_snapshot_array(&self, row: &Row, snapshot: u32) -> ClientResult<(Option<Array>, ReadPosition)> {
        let name = &self.memory.job.snapshot_names[snapshot as usize];
        let resolve = async || Ok(self.open_container().await?.get_snapshot(name).await?.epoch);
        let position = ReadPosition::Epoch(self.snapshot_epochs.get_or_compute(snapshot.into(), resolve).await?);
        let key = u64::from(snapshot) << 32 | u64::from(row.array);
        let array = self.snapshot_arrays.get_or_compute(key, || self.find_array(row, &position)).await?;
        Ok((array, position))
    }

    async fn find_array(&self, row: &Row, position: &ReadPosition) -> ClientResult<Option<Array>> {
        match self.open_container().await?.open_array(self.get_array_name(row), position).await {
            Err(Error::NotFound(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    async fn open_container(&self) -> ClientResult<Container> {
        self.container.get_or_init(|| self.pool.open_container(&self.memory.job.container)).await.clone()
    }

    fn get_array_name(&self, row: &Row) -> &str {
        &self.memory.job.array_names[row.array as usize]
    }
}
