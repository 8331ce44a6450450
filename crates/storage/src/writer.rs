//! The writer thread: group commit, and the background work that needs the log.
//!
//! One batch is in flight at a time, so only the last batch of the log can be torn. Whatever arrives during a commit
//! forms the next batch. Only a small batch on a congested disk waits for more. Without work the thread blocks with no
//! timeout.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use epochstore_protocol::{Error, Result};

use crate::batch::Batch;
use crate::buffer::{BufferDemand, HUGE_PAGE_BYTES, IoBuffer};
use crate::compaction::Compactor;
use crate::log::Log;
use crate::replica_queue::ReplicaQueue;
use crate::shared::Shared;
use crate::staging::{STAGING_BYTES_MIN, StagingBuffer, get_staging_cost};

/// Work that would delay a batch starts after this time without one.
const IDLE_DELAY: Duration = Duration::from_millis(500);
/// How often a full file system is tried again.
const ALLOCATION_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A batch prefix up to this size uses ordinary pages, so that small commits need no huge page.
const SMALL_PREFIX_BYTES: usize = 160 << 10;
/// With this many staged bytes, the fixed cost of a commit is too small to be worth a delay.
const DELAYED_BATCH_BYTES_MAX: u64 = 1 << 20;
/// A small batch waits for the expected duration of a commit divided by this, within the two bounds below.
const BATCH_DELAY_DIVISOR: u32 = 4;
const BATCH_DELAY_MIN: Duration = Duration::from_micros(300);
const BATCH_DELAY_MAX: Duration = Duration::from_millis(5);
/// Fewer callers per batch are limited by latency, so nothing is delayed to share work among them.
const CONCURRENT_CALLER_COUNT_MIN: usize = 3;
/// The commit latency is averaged over about this many batches.
const LATENCY_SAMPLE_COUNT: u64 = 8;

/// The writer thread's state.
pub struct Writer {
    shared: Arc<Shared>,
    log: Log,
    replicas: ReplicaQueue,
    compactor: Compactor,
    /// Staging buffers that callers no longer fill.
    backlog: VecDeque<StagingBuffer>,
    small_prefix: IoBuffer,
    demand: BufferDemand,
    /// The permits of the staging budget, available and acquired.
    staging_bytes: usize,
    last_commit_at: Instant,
    /// The expected duration of a commit that follows the last one, or zero if that one had few callers.
    expected_commit_duration: Duration,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, log: Log, replicas: ReplicaQueue) -> Self {
        Self {
            compactor: Compactor::new(Arc::clone(&shared)),
            shared,
            log,
            replicas,
            backlog: VecDeque::new(),
            small_prefix: IoBuffer::new(SMALL_PREFIX_BYTES),
            demand: BufferDemand::new(),
            staging_bytes: STAGING_BYTES_MIN,
            last_commit_at: Instant::now(),
            expected_commit_duration: Duration::ZERO,
        }
    }

    /// Runs until the target is closed or fails.
    pub fn run(mut self) {
        let result = catch_unwind(AssertUnwindSafe(|| self.run_until_closed()))
            .unwrap_or_else(|_| Err(Error::Io("the storage writer thread panicked".to_owned())));
        let reason = match result {
            Ok(()) => Error::Unavailable("the target is closed".to_owned()),
            Err(error) => {
                // Callers may retry after the other kinds of error, but a stopped target accepts nothing.
                let error = if matches!(error, Error::Io(_)) { error } else { Error::Io(error.to_string()) };
                tracing::error!(%error, "the target has stopped");
                self.shared.failure.send_replace(Some(error.clone()));
                error
            }
        };
        let mut queues = self.shared.queues.lock();
        queues.stop_reason = Some(reason.clone());
        self.backlog.append(&mut queues.staging.buffers);
        self.replicas.requests.append(&mut queues.replica_requests);
        drop(queues);
        self.fail_backlog(&reason);
        self.shared.staging_budget.close();
        self.shared.space_changed.notify_waiters();
    }

    fn run_until_closed(&mut self) -> Result<()> {
        loop {
            if self.last_commit_at.elapsed() > self.expected_commit_duration {
                self.expected_commit_duration = Duration::ZERO;
            }
            self.publish_expected_duration(self.expected_commit_duration);
            self.delay_small_batch();
            let is_closing = self.collect_work();
            self.shared.busy_since.lock().get_or_insert_with(Instant::now);
            let has_work = self.has_work() || self.shared.is_renewal_requested.load(Ordering::Relaxed);
            let is_blocked = has_work && !self.commit_batch()?;
            self.publish_expected_duration(Duration::ZERO);
            let now = Instant::now();
            if is_closing && (is_blocked || !has_work) {
                self.log.advance_watermark()?;
                while self.log.erase_free_segment(now)? == Some(now) {}
                return Ok(());
            }

            let next_commit = has_work.then(|| if is_blocked { now + ALLOCATION_RETRY_INTERVAL } else { now });
            let background_deadline = if is_closing { None } else { self.run_background_step(now)? };
            if !is_blocked || self.replicas.is_empty() {
                *self.shared.busy_since.lock() = None;
            }
            self.wait_for_work(next_commit.into_iter().chain(background_deadline).min());
        }
    }

    /// Lets a small batch grow while the disk is congested. See `journal/write-tuning.md`.
    fn delay_small_batch(&self) {
        let delay = (self.expected_commit_duration / BATCH_DELAY_DIVISOR).min(BATCH_DELAY_MAX);
        let staged_bytes = self.shared.staged_bytes.load(Ordering::Relaxed);
        if delay >= BATCH_DELAY_MIN
            && staged_bytes < DELAYED_BATCH_BYTES_MAX
            && (staged_bytes > 0 || !self.shared.queues.lock().replica_requests.is_empty())
        {
            std::thread::sleep(delay);
        }
    }

    /// Takes over the queued work, and returns whether the target is closing.
    fn collect_work(&mut self) -> bool {
        let mut queues = self.shared.queues.lock();
        queues.is_signaled = false;
        self.replicas.requests.append(&mut queues.replica_requests);
        self.compactor.relocations.extend(queues.relocations.drain(..));
        // A buffer that this batch cannot reach stays with the callers, who keep filling it.
        let get_staged_bytes = |staged: &StagingBuffer| staged.get_range(staged.fragments.len()).len();
        let mut backlog_bytes: usize = self.backlog.iter().map(get_staged_bytes).sum();
        while backlog_bytes < self.shared.tuning.batch_bytes_max as usize
            && let Some(staged) = queues.staging.buffers.pop_front()
        {
            backlog_bytes += get_staged_bytes(&staged);
            self.backlog.push_back(staged);
        }
        queues.is_closing
    }

    fn publish_expected_duration(&self, duration: Duration) {
        self.shared.expected_commit_microseconds.store(duration.as_micros() as u64, Ordering::Relaxed);
    }

    fn has_work(&self) -> bool {
        !(self.backlog.is_empty() && self.replicas.is_empty() && self.compactor.relocations.is_empty())
    }

    fn wait_for_work(&self, deadline: Option<Instant>) {
        let mut queues = self.shared.queues.lock();
        let now = Instant::now();
        match deadline.into_iter().chain(queues.staging.pool.release_expired(now)).min() {
            _ if queues.is_signaled => {}
            Some(deadline) if deadline <= now => {}
            Some(deadline) => drop(self.shared.work_queued.wait_until(&mut queues, deadline)),
            None => self.shared.work_queued.wait(&mut queues),
        }
    }

    /// Does a bounded amount of reclamation, and returns when more is due.
    fn run_background_step(&mut self, now: Instant) -> Result<Option<Instant>> {
        let idle_at = self.last_commit_at + IDLE_DELAY;
        let idle_deadline = if now < idle_at {
            Some(idle_at)
        } else {
            self.log.advance_watermark()?;
            self.log.erase_free_segment(now)?
        };
        let deadlines = [idle_deadline, self.log.delete_free_segment(now)?, self.compactor.run_step(now)];
        Ok(deadlines.into_iter().flatten().min())
    }

    /// Commits the next batch. Returns false if it needs a new segment and the file system is full.
    fn commit_batch(&mut self) -> Result<bool> {
        let mut is_blocked = false;
        let is_requested = self.shared.is_renewal_requested.swap(false, Ordering::Relaxed);
        if is_requested {
            self.log.rewrite_superblock()?;
        }
        if is_requested && !self.log.is_head_empty() {
            is_blocked = !self.log.start_segment(self.replicas.list_states())?;
        }
        let mut batch = Batch::default();
        self.fill_batch(&mut batch)?;
        if !batch.has_entries() && self.has_work() && !self.log.is_head_empty() {
            is_blocked = !self.log.start_segment(self.replicas.list_states())?;
            if is_blocked {
                let path = self.shared.disk.path.display();
                self.fail_backlog(&Error::NoSpace(format!("the file system of {path} is full")));
            }
            self.fill_batch(&mut batch)?;
        }

        let is_first_batch = self.log.is_head_empty();
        if batch.has_entries() || is_first_batch {
            self.write_batch(&mut batch)?;
        }
        batch.replica_callbacks.into_iter().for_each(|callback| callback());
        batch.staged_counts.into_iter().for_each(|count| self.complete_fragments(count, &Ok(())));
        self.shared.space_changed.notify_waiters();
        if is_first_batch {
            // From now on, recovery notices if the new head is lost.
            self.log.advance_watermark()?;
        }
        Ok(!is_blocked)
    }

    /// Fills a batch without entries. Replica records go first, because commits wait for them.
    fn fill_batch(&mut self, batch: &mut Batch) -> Result<()> {
        batch.remaining_bytes = self.log.get_remaining_bytes().min(self.shared.tuning.batch_bytes_max as usize);
        self.replicas.fill_batch(batch)?;
        self.compactor.fill_batch(batch, !self.backlog.is_empty());
        batch.add_staged(&self.backlog);
        Ok(())
    }

    fn write_batch(&mut self, batch: &mut Batch) -> Result<()> {
        let started_at = Instant::now();
        let head = self.log.head.as_ref().expect("only a head has room for entries");
        let (slot, salt) = (head.slot, head.salt);
        let layout = batch.compute_layout(head.position.offset, &self.backlog, &self.shared.inventory.lock());
        let mut large_prefix = match layout.prefix_bytes {
            ..=SMALL_PREFIX_BYTES => None,
            bytes if bytes <= HUGE_PAGE_BYTES => Some(self.shared.queues.lock().staging.pool.take_buffer()),
            bytes => Some(IoBuffer::new(bytes)),
        };
        let prefix = &mut large_prefix.as_mut().unwrap_or(&mut self.small_prefix)[..layout.prefix_bytes];
        self.log.append_batch(&layout.directory, batch.encode(&layout, salt, &self.backlog, prefix))?;
        batch.apply(slot, &layout.directory, &mut self.shared.inventory.lock());
        if let Some(buffer) = large_prefix.filter(|buffer| buffer.len() == HUGE_PAGE_BYTES) {
            self.shared.queues.lock().staging.pool.return_buffer(buffer);
        }

        self.last_commit_at = Instant::now();
        let sample = (self.last_commit_at - started_at).as_micros() as u64;
        let average = match self.shared.commit_latency_microseconds.load(Ordering::Relaxed) {
            0 => sample,
            average => (average * (LATENCY_SAMPLE_COUNT - 1) + sample) / LATENCY_SAMPLE_COUNT,
        };
        self.shared.commit_latency_microseconds.store(average, Ordering::Relaxed);
        // One slow commit does not raise the estimate, and one fast commit lowers it at once.
        let caller_count = batch.replica_callbacks.len() + batch.staged_counts.iter().sum::<usize>();
        let is_concurrent = caller_count >= CONCURRENT_CALLER_COUNT_MIN;
        self.expected_commit_duration = Duration::from_micros(if is_concurrent { average.min(sample) } else { 0 });
        Ok(())
    }

    fn fail_backlog(&mut self, error: &Error) {
        while let Some(staged) = self.backlog.front() {
            self.complete_fragments(staged.fragments.len(), &Err(error.clone()));
        }
    }

    /// Reports `result` for the first `count` fragments of the first backlog buffer, and releases their budget.
    fn complete_fragments(&mut self, count: usize, result: &Result<()>) {
        let Some(staged) = self.backlog.front_mut() else { return };
        let completed: Vec<_> = staged.fragments.drain(..count).collect();
        if let Some(emptied) = self.backlog.pop_front_if(|staged| staged.fragments.is_empty()) {
            self.shared.queues.lock().staging.pool.return_buffer(emptied.buffer);
        }
        let lengths = || completed.iter().map(|(_, range)| range.len());
        self.shared.staged_bytes.fetch_sub(lengths().sum::<usize>() as u64, Ordering::Relaxed);
        self.release_budget(lengths().map(get_staging_cost).sum());
        completed.into_iter().for_each(|(write, _)| (write.on_durable)(result.clone()));
    }

    /// Returns `cost` to the staging budget, plus or minus what moves the budget towards the demand.
    fn release_budget(&mut self, cost: usize) {
        let bytes_max = 2 * self.shared.tuning.batch_bytes_max as usize;
        let useful_bytes = self.demand.record_transfer(cost).clamp(STAGING_BYTES_MIN, bytes_max);
        let retained_bytes = self.staging_bytes - cost;
        self.staging_bytes = useful_bytes.max(retained_bytes);
        self.shared.staging_budget.add_permits(self.staging_bytes - retained_bytes);
    }
}
