//! Takes batches through their writes, `fdatasync` and the watermark, so that the device works while a sync is awaited.
//!
//! - Writes overlap and end in any order. Batches become durable in the order of the log.
//! - An `fdatasync` covers the batches whose writes, and all earlier ones, had ended before it started.
//! - One `fdatasync` of a file runs at a time, because the kernel reports some errors to only one of concurrent callers.
//! - A segment's header is written only once all earlier segments are durable. Recovery ignores the file until then.
//! - The first error ends the pipeline, so nothing is acknowledged after it.
//!
//! `journal/overlapped-commits.md` has the alternatives and the measurements.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use epochstore_protocol::Result;

use crate::batch::{BatchBuffers, DeviceBatch, FragmentGenerations, ReplicaCallback};
use crate::format::{BatchDirectory, Entry, Record};
use crate::job_runner::{Job, JobRunner};
use crate::log::{BatchPosition, Log};
use crate::shared::Shared;

/// The device starts the second write while the end of the first is being reported.
const WRITING_BATCH_COUNT_MAX: usize = 2;
/// Upper bound of the batches that are not durable.
const PENDING_BATCH_COUNT_MAX: usize = 16;

enum JobTag {
    /// The write of the batch with this sequence number.
    Write(u64),
    /// A write of the header or the summary, for the first batch.
    Header,
    /// An `fdatasync` for this many of the first batches.
    Sync(usize),
    /// The callbacks wait for the watermark.
    Watermark(Vec<ReplicaCallback>),
}

/// A batch from its first write until it is durable.
pub struct PendingBatch {
    pub batch: DeviceBatch,
    pub directory: BatchDirectory,
    pub position: BatchPosition,
    /// Shared only with its write.
    pub buffers: Arc<BatchBuffers>,
    pub start_time: Instant,
    pub caller_count: usize,
    is_written: bool,
    /// Whether it is the first of its segment, and the header's write has not started.
    needs_header: bool,
}

/// What the writer must do next.
pub enum PipelineEvent {
    /// Apply these batches, and acknowledge their fragments.
    Durable(Vec<PendingBatch>),
    /// Acknowledge these replica writes.
    Watermark(Vec<ReplicaCallback>),
    /// A write has ended, so there may be room for another batch.
    Written,
}

/// The batches and acknowledgments in progress.
pub struct Pipeline {
    shared: Arc<Shared>,
    jobs: JobRunner<JobTag>,
    batches: VecDeque<PendingBatch>,
    /// That of the first of `batches`.
    first_sequence: u64,
    header_write_count: usize,
    is_sync_running: bool,
    is_watermark_running: bool,
    /// The callbacks of durable batches, if the watermark must advance.
    watermark_request: Option<Vec<ReplicaCallback>>,
}

impl Pipeline {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            jobs: JobRunner::new(Arc::clone(&shared)),
            shared,
            batches: VecDeque::new(),
            first_sequence: 0,
            header_write_count: 0,
            is_sync_running: false,
            is_watermark_running: false,
            watermark_request: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.batches.is_empty() && !self.is_watermark_running && self.watermark_request.is_none()
    }

    /// Returns the value of [`Shared::staged_bytes`] from which another batch is worth its own write, if there is room.
    pub fn get_overlap_threshold(&self) -> Option<u64> {
        let writing_count = self.batches.iter().filter(|pending| !pending.is_written).count();
        let has_room = writing_count < WRITING_BATCH_COUNT_MAX && self.batches.len() < PENDING_BATCH_COUNT_MAX;
        let pending_bytes: usize = self.batches.iter().map(|pending| pending.batch.fragment_bytes).sum();
        has_room.then_some(pending_bytes as u64 + u64::from(self.shared.tuning.overlap_bytes_min))
    }

    /// Returns when the oldest running operation started.
    pub fn get_oldest_start_time(&self) -> Option<Instant> {
        self.jobs.get_oldest_start_time()
    }

    /// Returns the fragments of the pending batches that `is_selected` accepts.
    pub fn collect_fragments(&self, is_selected: impl Fn(&PendingBatch) -> bool) -> FragmentGenerations {
        let mut generations = FragmentGenerations::default();
        let batches = self.batches.iter().filter(|pending| is_selected(pending));
        for entry in batches.flat_map(|pending| &pending.directory.entries).filter_map(Entry::get_data) {
            if let Record::Fragment { scope, copy } = entry.record {
                let generation = generations.entry((scope, copy.fragment)).or_insert(copy.generation);
                *generation = copy.generation.max(*generation);
            }
        }
        generations
    }

    /// Without a backlog there is nothing to overlap, and a worker would only add two wakeups to each operation.
    fn is_inline(&self) -> bool {
        self.jobs.get_oldest_start_time().is_none()
            && self.shared.staged_bytes.load(Ordering::Relaxed) < self.shared.tuning.overlap_bytes_min.into()
    }

    /// Starts the write of a batch that was laid out for the head's position.
    pub fn start_batch(
        &mut self,
        log: &mut Log,
        batch: DeviceBatch,
        directory: BatchDirectory,
        buffers: BatchBuffers,
    ) -> Result<()> {
        let (is_inline, needs_header, buffers) = (self.is_inline(), log.is_head_empty(), Arc::new(buffers));
        // Zeros behind a batch must be written before the next batch overwrites them.
        let (position, zeros) = log.advance_head(&directory, is_inline);
        let (file, offset, sources) = (log.get_file(position), directory.span.start.into(), Arc::clone(&buffers));
        let job: Job = Box::new(move |disk| {
            let slices = sources.iter_slices().chain(zeros);
            disk.write_slices(&file, offset, &mut Vec::from_iter(slices.map(IoSlice::new)))
        });
        let (tag, start_time) = (JobTag::Write(self.first_sequence + self.batches.len() as u64), Instant::now());
        let caller_count = batch.replica_callbacks.len() + batch.fragments.len();
        let pending = PendingBatch {
            batch,
            directory,
            position,
            buffers,
            start_time,
            caller_count,
            is_written: false,
            needs_header,
        };
        self.batches.push_back(pending);
        self.jobs.start_job(tag, job, is_inline)
    }

    /// Has `callbacks` acknowledged once all batches so far are durable.
    pub fn add_callbacks(&mut self, callbacks: Vec<ReplicaCallback>) {
        match self.batches.back_mut() {
            _ if callbacks.is_empty() => {}
            Some(last) => last.batch.replica_callbacks.extend(callbacks),
            None => self.watermark_request.get_or_insert_default().extend(callbacks),
        }
    }

    /// Starts the operations that are due, and returns the next event. It blocks only for inline operations.
    pub fn poll_event(&mut self, log: &mut Log) -> Result<Option<PipelineEvent>> {
        self.start_due_jobs(log)?;
        Ok(match self.jobs.take_succeeded_tag()? {
            None => None,
            Some(JobTag::Write(sequence)) => {
                self.batches[(sequence - self.first_sequence) as usize].is_written = true;
                Some(PipelineEvent::Written)
            }
            Some(JobTag::Header) => {
                self.header_write_count -= 1;
                Some(PipelineEvent::Written)
            }
            Some(JobTag::Sync(batch_count)) => Some(PipelineEvent::Durable(self.finish_sync(log, batch_count)?)),
            Some(JobTag::Watermark(callbacks)) => {
                self.is_watermark_running = false;
                Some(PipelineEvent::Watermark(callbacks))
            }
        })
    }

    fn finish_sync(&mut self, log: &mut Log, batch_count: usize) -> Result<Vec<PendingBatch>> {
        self.restore_files(log)?;
        self.is_sync_running = false;
        self.first_sequence += batch_count as u64;
        let mut batches = Vec::from_iter(self.batches.drain(..batch_count));
        for PendingBatch { batch, position, .. } in &mut batches {
            // After a segment's first batch, the watermark lets recovery notice if the new head is lost.
            if log.record_durable(position.end) || !batch.replica_callbacks.is_empty() {
                self.watermark_request.get_or_insert_default().append(&mut batch.replica_callbacks);
            }
        }
        Ok(batches)
    }

    /// Calls [`Log::restore_files`] if that is necessary, once the copy cannot miss a write.
    pub fn restore_files(&mut self, log: &mut Log) -> Result<()> {
        if log.has_replaced_file() {
            self.jobs.wait_for_jobs()?;
            log.restore_files()?;
        }
        Ok(())
    }

    fn start_due_jobs(&mut self, log: &mut Log) -> Result<()> {
        if !self.is_watermark_running
            && let Some(callbacks) = self.watermark_request.take()
        {
            // Leaders find a lost fragment, but nothing else reveals a shortened replica. This needs its own `fdatasync`:
            // with a shared one, a power loss could leave the watermark ahead of a torn batch.
            let job = log.prepare_watermark(!callbacks.is_empty());
            self.is_watermark_running = true;
            self.jobs.start_job(JobTag::Watermark(callbacks), job, self.is_inline())?;
        }
        if self.batches.front_mut().is_some_and(|first| mem::take(&mut first.needs_header)) {
            for job in log.prepare_header_writes() {
                self.header_write_count += 1;
                self.jobs.start_job(JobTag::Header, job, self.is_inline())?;
            }
        }
        // A batch that needs a header starts the next segment.
        let is_written = |pending: &&PendingBatch| pending.is_written && !pending.needs_header;
        let written_count = self.batches.iter().take_while(is_written).count();
        if written_count > 0 && self.header_write_count == 0 && !self.is_sync_running {
            let file = log.get_file(self.batches[0].position);
            self.is_sync_running = true;
            let job: Job = Box::new(move |disk| disk.sync_file(&file));
            self.jobs.start_job(JobTag::Sync(written_count), job, self.is_inline())?;
        }
        Ok(())
    }

    /// Ends the worker threads of an idle pipeline.
    pub fn stop_workers(&mut self) {
        assert!(self.is_idle(), "a job's result would be lost");
        self.jobs.stop_workers();
    }
}
