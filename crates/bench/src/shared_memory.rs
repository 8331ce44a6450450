//! The memory that the coordinator shares with all workers: the job, counters, and one result per row.
//!
//! It is an anonymous file that workers inherit. The coordinator thus holds no descriptor per worker, nothing is left to
//! clean up after a crash, and thousands of workers share one copy of the rows and of the payload sequence.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use epochstore_client::Epoch;
use epochstore_protocol::{decode, encode};
use memmap2::{Advice, Mmap, MmapMut, MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::thread::futex;
use rustix::time::{ClockId, Timespec, clock_gettime};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use crate::job::Job;
use crate::model::Completion;
use crate::payload::generate_sequence;
use crate::trace::{Row, Trace};

/// Sections start at multiples of this, which every page size divides.
const SECTION_ALIGNMENT: usize = 64 << 10;

/// The state of the running phase on this host.
#[repr(C)]
pub(crate) struct Counters {
    /// One more than the index of the phase that workers may run.
    pub(crate) released_phase: AtomicU64,
    /// Count of workers that have not yet connected, or not yet finished the phase.
    pub(crate) busy_worker_count: AtomicU32,
    /// Count of the phase's writes that are neither finished nor abandoned.
    pub(crate) pending_write_count: AtomicU32,
    pub(crate) write_bytes: AtomicU64,
    pub(crate) read_bytes: AtomicU64,
    /// Count of failed rows since the replay began.
    pub(crate) error_count: AtomicU64,
    /// CPU time of the workers that have finished the phase.
    pub(crate) cpu_nanoseconds: AtomicU64,
}

/// The outcome of one row. The coordinator reads it only after the worker has finished the phase.
#[repr(C)]
pub(crate) struct RowResult {
    /// Zero if the row was never issued.
    start_nanoseconds: AtomicU64,
    /// Zero unless the row succeeded.
    end_nanoseconds: AtomicU64,
    epoch: AtomicU64,
    content: AtomicU64,
}

/// A [`RowResult`] on its way to another host, with times relative to the barrier.
#[derive(Serialize, Deserialize)]
pub(crate) struct RowOutcome {
    times: [Option<u64>; 2],
    epoch: u64,
    content: u64,
}

impl RowResult {
    pub(crate) fn export(&self, barrier_nanoseconds: u64) -> RowOutcome {
        let [start, end, epoch, content] = self.load_fields();
        RowOutcome { times: [start, end].map(|time| time.checked_sub(barrier_nanoseconds)), epoch, content }
    }

    pub(crate) fn import(&self, outcome: RowOutcome, barrier_nanoseconds: u64) {
        let [start, end] = outcome.times.map(|time| time.map_or(0, |time| time.saturating_add(barrier_nanoseconds)));
        for (field, value) in self.get_fields().into_iter().zip([start, end, outcome.epoch, outcome.content]) {
            field.store(value, Ordering::Relaxed);
        }
    }

    fn get_fields(&self) -> [&AtomicU64; 4] {
        [&self.start_nanoseconds, &self.end_nanoseconds, &self.epoch, &self.content]
    }

    fn load_fields(&self) -> [u64; 4] {
        self.get_fields().map(|field| field.load(Ordering::Relaxed))
    }

    pub(crate) fn record_start(&self) {
        self.start_nanoseconds.store(read_clock(ClockId::Monotonic), Ordering::Relaxed);
    }

    pub(crate) fn record_success(&self, epoch: Epoch, content: u64) {
        self.epoch.store(epoch.0, Ordering::Relaxed);
        self.content.store(content, Ordering::Relaxed);
        self.end_nanoseconds.store(read_clock(ClockId::Monotonic), Ordering::Relaxed);
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.start_nanoseconds.load(Ordering::Relaxed) > 0 && self.end_nanoseconds.load(Ordering::Relaxed) == 0
    }

    pub(crate) fn get_completion<'a>(&self, row: &'a Row) -> Option<Completion<'a>> {
        let [start_nanoseconds, end_nanoseconds, epoch, content] = self.load_fields();
        (end_nanoseconds > 0).then_some(Completion {
            row,
            start_nanoseconds,
            end_nanoseconds,
            epoch: Epoch(epoch),
            content,
        })
    }
}

/// The offsets in the file. It starts with the length and the serialization of the [`Job`].
struct Sections {
    rows: Range<usize>,
    sequence: Range<usize>,
    counters: Range<usize>,
    results: Range<usize>,
}

impl Sections {
    fn new(job: &Job, job_bytes: usize) -> Self {
        let row_count = job.phase_rows.last().map_or(0, |rows| rows.end);
        let mut end = size_of::<u64>() + job_bytes;
        let lengths = [
            row_count * size_of::<Row>(),
            job.sequence_bytes,
            size_of::<Counters>(),
            row_count * size_of::<RowResult>(),
        ];
        let [rows, sequence, counters, results] = lengths.map(|length| {
            let start = end.next_multiple_of(SECTION_ALIGNMENT);
            end = start + length;
            start..end
        });
        Self { rows, sequence, counters, results }
    }
}

pub(crate) struct SharedMemory {
    pub(crate) job: Job,
    sections: Sections,
    /// The sections before the counters, which never change.
    constants: Mmap,
    /// The whole file, accessed only through atomics.
    variables: MmapRaw,
}

impl SharedMemory {
    /// Creates the file.
    pub(crate) fn create_file(job: &Job, trace: &Trace) -> Result<File> {
        let encoded_job = encode(job);
        let sections = Sections::new(job, encoded_job.len());
        let file = File::from(memfd_create("epochstore-bench", MemfdFlags::CLOEXEC)?);
        file.set_len(sections.results.end as u64)?;
        // SAFETY: no other process has the file yet.
        let mut bytes = unsafe { MmapMut::map_mut(&file)? };
        let header = [(encoded_job.len() as u64).as_bytes(), &encoded_job].concat();
        bytes[..header.len()].copy_from_slice(&header);
        for (range, phase) in job.phase_rows.iter().zip(trace.phases.values()) {
            let mut rows = phase.rows.clone();
            rows.sort_unstable_by_key(|row| (row.rank % job.get_process_count(), row.rank, row.line));
            let rows = rows.as_bytes();
            bytes[sections.rows.start + range.start * size_of::<Row>()..][..rows.len()].copy_from_slice(rows);
        }
        generate_sequence(&mut bytes[sections.sequence]);
        Ok(file)
    }

    /// Maps a file that [`Self::create_file`] returned.
    pub(crate) fn map(file: impl AsFd) -> Result<Self> {
        let file = file.as_fd();
        let map_prefix = |length| {
            // SAFETY: the file never shrinks, and nothing before the counters is written after its creation.
            unsafe { MmapOptions::new().len(length).map(&file) }
        };
        let variables = MmapRaw::map_raw(&file)?;
        let check_length =
            |length: usize| (length <= variables.len()).then_some(length).context("the file is truncated");
        let job_bytes =
            u64::read_from_bytes(&map_prefix(check_length(size_of::<u64>())?)?).map_err(|error| anyhow!("{error}"))?;
        let job_end = check_length(size_of::<u64>().saturating_add(job_bytes as usize))?;
        let job = decode(&map_prefix(job_end)?[size_of::<u64>()..])?;
        let sections = Sections::new(&job, job_bytes as usize);
        check_length(sections.results.end)?;
        Ok(Self { job, constants: map_prefix(sections.sequence.end)?, sections, variables })
    }

    pub(crate) fn get_rows(&self) -> &[Row] {
        <[Row]>::ref_from_bytes(&self.constants[self.sections.rows.clone()])
            .expect("the section is aligned and holds whole rows")
    }

    /// Returns the indexes of the rows that the workers `processes` run in a phase.
    pub(crate) fn find_process_rows(&self, phase_index: usize, processes: Range<u32>) -> Range<usize> {
        let phase_rows = self.job.phase_rows[phase_index].clone();
        let find_start = |index| {
            let rows = &self.get_rows()[phase_rows.clone()];
            phase_rows.start + rows.partition_point(|row| row.rank % self.job.get_process_count() < index)
        };
        find_start(processes.start)..find_start(processes.end)
    }

    pub(crate) fn find_host_rows(&self, phase_index: usize, host_index: u32) -> Range<usize> {
        self.find_process_rows(phase_index, self.job.get_host_processes(host_index))
    }

    pub(crate) fn get_sequence(&self) -> &[u8] {
        &self.constants[self.sections.sequence.clone()]
    }

    /// Maps the pages of a range of the sequence now, as an application's data would be, so that the page faults are not
    /// measured. On kernels before 5.14 this has no effect.
    pub(crate) fn populate_sequence(&self, range: Range<usize>) {
        let _ =
            self.constants.advise_range(Advice::PopulateRead, self.sections.sequence.start + range.start, range.len());
    }

    pub(crate) fn get_counters(&self) -> &Counters {
        &self.view_atomics(&self.sections.counters)[0]
    }

    pub(crate) fn get_results(&self) -> &[RowResult] {
        self.view_atomics(&self.sections.results)
    }

    fn view_atomics<T: Atomics>(&self, section: &Range<usize>) -> &[T] {
        // SAFETY: `map` checked that the section is inside the mapping, sections are page-aligned, and `T` consists of
        // atomic integers, which any bytes are valid for and which other processes may change.
        unsafe {
            std::slice::from_raw_parts(
                self.variables.as_ptr().add(section.start).cast(),
                section.len() / size_of::<T>(),
            )
        }
    }
}

/// The types that consist only of atomic integers.
trait Atomics {}
impl Atomics for Counters {}
impl Atomics for RowResult {}

/// Subtracts `amount` from a shared counter, and wakes the coordinator if that makes it zero.
pub(crate) fn count_down(counter: &AtomicU32, amount: u32) {
    if amount > 0 && counter.fetch_sub(amount, Ordering::AcqRel) == amount {
        // If this fails, the coordinator still sees the zero after its timeout.
        let _ = futex::wake(counter, futex::Flags::empty(), 1);
    }
}

/// Waits up to `timeout` for a shared counter to become zero, and returns whether it is.
pub(crate) fn wait_for_zero(counter: &AtomicU32, timeout: Duration) -> bool {
    let value = counter.load(Ordering::Acquire);
    if value > 0 {
        // A timeout, a signal and a changed value all lead to the same check.
        let _ = futex::wait(counter, futex::Flags::empty(), value, Timespec::try_from(timeout).ok().as_ref());
    }
    counter.load(Ordering::Acquire) == 0
}

/// Returns a clock's value in nanoseconds. Unlike `Instant`, the monotonic clock is comparable between processes.
pub(crate) fn read_clock(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
