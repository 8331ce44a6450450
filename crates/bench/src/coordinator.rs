//! Runs a replay: prepares the container and the workers, then times and verifies each phase.

use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result};
use epochstore_client::{Blocking, Container, ContainerOptions, Epoch, Error, Pool, PoolFile};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rustix::time::ClockId;

use crate::fault::Fault;
use crate::follower::{follow_replay, import_follower_results, pass_barrier, share_job, wait_for_follower_writes};
use crate::history::History;
use crate::hosts::{HostGroup, HostOptions};
use crate::job::Job;
use crate::model::Model;
use crate::options::ReplayOptions;
use crate::payload::POSITION_COUNT;
use crate::report::{PhaseReport, Report};
use crate::shared_memory::{SharedMemory, read_clock};
use crate::trace::{Access, Control, Phase, Trace};
use crate::usage::UsageMeter;
use crate::worker_pool::{POLL_INTERVAL, WorkerPool};

const DEFAULT_CONTAINER_NAME: &str = "bench";
/// Upper bound of the numbered names that are tried when the default container cannot take a trace.
const DEFAULT_CONTAINER_COUNT_MAX: usize = 10_000;

/// Replays `trace` against the pool of the pool file at `pool_path`. Failed operations and mismatches are counted in
/// the report and printed to stderr. Workers are started as `bench worker` of the current executable. This blocks, and
/// must not be called from an asynchronous task. Returns the report on host 0 only.
pub(crate) fn replay_on_hosts(
    trace: &Trace,
    pool_path: &Path,
    options: &ReplayOptions,
    host_options: &HostOptions,
) -> Result<Option<Report>> {
    options.build_array_definition()?;
    let fault = Fault::prepare(trace, pool_path, options)?;
    let pool = Blocking::connect(PoolFile::load(pool_path)?, options.build_session_options())?;
    let hosts = HostGroup::join(&pool, host_options)?;
    if !hosts.is_root() {
        return follow_replay(trace, pool_path, &hosts).map(|()| None);
    }
    let container = pool.block_on(choose_container(&pool, trace, options.container.as_deref()))?;
    let mut history = pool.block_on(History::load(&container)).context("cannot load the record of earlier replays")?;

    let job = plan_job(trace, pool_path, options, hosts.host_count, &container, &mut history);
    let job = share_job(&hosts, job, trace)?;
    let memory_file = SharedMemory::create_file(&job, trace)?;
    let memory = SharedMemory::map(&memory_file)?;
    let progress = create_progress_bar("starting workers".into(), job.host_process_count.into(), "{pos}/{len}");
    let workers = WorkerPool::start(&memory, &memory_file, &progress)?;
    progress.finish_and_clear();
    hosts.report_ready()?;

    let marker_epoch = trace.has_updates().then(|| pool.block_on(history.put_marker(&container))).transpose()?;
    let mut coordinator = Coordinator {
        trace,
        pool: &pool,
        hosts: &hosts,
        container: &container,
        memory: &memory,
        model: &mut history.model,
        workers,
        fault,
        meter: UsageMeter::new(pool_path),
        report: Report {
            container: job.container.clone(),
            host_count: job.host_count,
            rank_count: trace.get_rank_count(),
            process_count: job.get_process_count(),
            queue_depth: options.get_queue_depth(),
            ..Report::default()
        },
    };
    let is_complete = coordinator.run_phases()?;
    let report = std::mem::take(&mut coordinator.report);
    drop(coordinator);
    if let Some(epoch) = marker_epoch.filter(|_| is_complete)
        && let Err(error) = pool.block_on(history.store(&container, epoch))
    {
        eprintln!("warning: a later replay cannot verify this one's data, because its record was not stored: {error}");
    }
    Ok(Some(report))
}

/// Opens the requested container, or else the first default one whose snapshots do not conflict with the trace.
async fn choose_container(pool: &Pool, trace: &Trace, requested_name: Option<&str>) -> Result<Container> {
    let mut name = requested_name.unwrap_or(DEFAULT_CONTAINER_NAME).to_owned();
    for next_number in 2..DEFAULT_CONTAINER_COUNT_MAX {
        let container = match pool.open_container(&name).await {
            Err(Error::NotFound(_)) => break,
            result => result?,
        };
        let snapshots = container.list_snapshots().await?;
        match trace.check_snapshot_names(snapshots.iter().map(|snapshot| snapshot.name.as_str()).collect()) {
            Ok(()) => return Ok(container),
            Err(error) if requested_name.is_some() => return Err(error),
            Err(_) => name = format!("{DEFAULT_CONTAINER_NAME}-{next_number}"),
        }
    }
    trace.check_snapshot_names([].into())?;
    Ok(pool.open_or_create_container(&name, ContainerOptions::default()).await?)
}

/// Describes the replay for the workers, and reserves its row numbers in `history`.
fn plan_job(
    trace: &Trace,
    pool_path: &Path,
    options: &ReplayOptions,
    host_count: u32,
    container: &Container,
    history: &mut History,
) -> Job {
    let mut row_count = 0;
    let phase_rows = trace.phases.values().map(|phase| {
        row_count += phase.rows.len();
        row_count - phase.rows.len()..row_count
    });
    let phase_rows = phase_rows.collect();
    let write_lengths = trace.iter_rows().filter(|row| row.is_write()).map(|row| row.length);
    history.write_bytes_max = write_lengths.fold(history.write_bytes_max, u32::max);
    // The first replays of two containers start at different numbers, so that their payloads differ too.
    if history.next_row_number == 0 {
        history.next_row_number = rand::random::<u32>().into();
    }
    history.next_row_number += row_count as u64;
    Job {
        coordinator_pid: std::process::id(),
        pool_path: pool_path.into(),
        container: container.get_name().into(),
        options: options.clone(),
        host_index: 0,
        host_count,
        host_process_count: options.choose_process_count(trace.get_rank_count().div_ceil(host_count as usize)),
        array_names: trace.array_names.names.clone(),
        snapshot_names: trace.snapshot_names.names.clone(),
        phase_rows,
        first_row_number: history.next_row_number - row_count as u64,
        // Whole words, so that a shorter sequence is a prefix of a longer one.
        sequence_bytes: (POSITION_COUNT as usize + history.write_bytes_max as usize).next_multiple_of(size_of::<u64>()),
        blocks: None,
    }
}

/// Returns a bar that is drawn only if stderr is a terminal.
pub(crate) fn create_progress_bar(message: String, length: u64, counter_template: &str) -> ProgressBar {
    let template = format!("{{msg}} {{wide_bar}} {counter_template}");
    let style = ProgressStyle::with_template(&template).expect("the templates are constant and valid");
    ProgressBar::new(length).with_message(message).with_style(style).with_finish(ProgressFinish::AndClear)
}

struct Coordinator<'a> {
    trace: &'a Trace,
    pool: &'a Blocking<Pool>,
    hosts: &'a HostGroup<'a>,
    container: &'a Container,
    memory: &'a SharedMemory,
    model: &'a mut Model,
    workers: WorkerPool<'a>,
    fault: Option<Fault>,
    meter: UsageMeter,
    report: Report,
}

/// A phase between its barrier and its verification.
struct RunningPhase {
    index: usize,
    report: PhaseReport,
    barrier_nanoseconds: u64,
    /// How much earlier than the truth the row times of other hosts can be. Known once all rows are finished.
    uncertainty_nanoseconds: Option<u64>,
    progress: ProgressBar,
    /// The epoch of each snapshot that was taken, in order.
    snapshot_epochs: Vec<Epoch>,
}

impl Coordinator<'_> {
    /// Returns whether all phases ran without a failed operation.
    fn run_phases(&mut self) -> Result<bool> {
        for (phase_index, (&number, phase)) in self.trace.phases.iter().enumerate() {
            let usage_before = self.meter.take_sample(self.pool);
            let mut running = self.run_phase(phase_index, number, phase)?;
            running.report.servers = self.meter.take_sample(self.pool).subtract(&usage_before);
            self.verify_rows(phase_index, &mut running);
            self.report.phases.push(running.report);
            let failure_count = self.memory.get_counters().error_count.load(Ordering::Acquire);
            if failure_count > 0 {
                self.report.error_count += failure_count;
                return Ok(false);
            }
            self.apply_controls(phase, running.snapshot_epochs);
        }
        Ok(true)
    }

    fn run_phase(&mut self, phase_index: usize, number: u64, phase: &Phase) -> Result<RunningPhase> {
        let counters = self.memory.get_counters();
        let own_rows = &self.memory.get_rows()[self.memory.find_host_rows(phase_index, self.hosts.host_index)];
        let total_bytes = own_rows.iter().map(|row| u64::from(row.length)).sum();
        let progress =
            create_progress_bar(format!("phase {number}"), total_bytes, "{bytes}/{total_bytes} {bytes_per_sec} {eta}");
        let mut running = RunningPhase {
            index: phase_index,
            uncertainty_nanoseconds: None,
            report: PhaseReport { phase: number, ..PhaseReport::default() },
            barrier_nanoseconds: read_clock(ClockId::Monotonic),
            progress,
            snapshot_epochs: Vec::new(),
        };
        pass_barrier(self.hosts, phase_index)?;
        self.workers.release_phase(phase_index)?;
        self.wait_for_workers(&counters.pending_write_count, &mut running)?;
        wait_for_follower_writes(self.hosts, self.memory, phase_index)?;
        for (line, control) in &phase.controls {
            if !matches!(control, Control::Snapshot(_)) {
                self.wait_for_all_rows(&mut running)?;
            }
            // An incomplete checkpoint gets no snapshot, and the older ones are kept.
            if counters.error_count.load(Ordering::Acquire) > 0 {
                break;
            }
            if let Err(error) = self.run_control(control, &mut running) {
                counters.error_count.fetch_add(1, Ordering::AcqRel);
                running.progress.suspend(|| eprintln!("error: line {line}: {error}"));
            }
        }
        self.wait_for_all_rows(&mut running)?;
        running.report.client_cpu_seconds = counters.cpu_nanoseconds.load(Ordering::Relaxed) as f64 / 1e9;
        running.progress.finish_and_clear();
        Ok(running)
    }

    fn wait_for_all_rows(&mut self, running: &mut RunningPhase) -> Result<()> {
        if running.uncertainty_nanoseconds.is_none() {
            self.wait_for_workers(&self.memory.get_counters().busy_worker_count, running)?;
            running.uncertainty_nanoseconds =
                Some(import_follower_results(self.hosts, self.memory, running.index, running.barrier_nanoseconds)?);
        }
        Ok(())
    }

    fn wait_for_workers(&mut self, counter: &AtomicU32, running: &mut RunningPhase) -> Result<()> {
        let counters = self.memory.get_counters();
        self.workers.wait_for_counter(counter, || {
            let write_bytes = counters.write_bytes.load(Ordering::Relaxed);
            running.progress.set_position(write_bytes + counters.read_bytes.load(Ordering::Relaxed));
            match &mut self.fault {
                Some(fault) => fault.poll(running.report.phase, write_bytes, &mut running.report.fault),
                None => Ok(POLL_INTERVAL),
            }
        })
    }

    fn run_control(&self, control: &Control, running: &mut RunningPhase) -> Result<()> {
        let start_nanoseconds = read_clock(ClockId::Monotonic);
        let measure_seconds_since = |start| (read_clock(ClockId::Monotonic) - start) as f64 / 1e9;
        match control {
            Control::Snapshot(name) => {
                running.snapshot_epochs.push(self.pool.block_on(self.container.create_snapshot(name))?.epoch);
                running.report.snapshot_seconds += measure_seconds_since(start_nanoseconds);
                running.report.write_seconds = measure_seconds_since(running.barrier_nanoseconds);
                return Ok(());
            }
            Control::DeleteSnapshot(name) => self.pool.block_on(self.container.delete_snapshot(name))?,
            Control::DeleteArrays(names) => drop(self.pool.block_on(self.container.delete_arrays(names))?),
        }
        running.report.delete_seconds += measure_seconds_since(start_nanoseconds);
        Ok(())
    }

    fn verify_rows(&mut self, phase_index: usize, running: &mut RunningPhase) {
        let range = self.memory.job.phase_rows[phase_index].clone();
        let outcomes = self.memory.get_rows()[range.clone()].iter().zip(&self.memory.get_results()[range]);
        let mut completions: Vec<_> = outcomes.clone().filter_map(|(row, result)| result.get_completion(row)).collect();
        running.report.add_completions(&completions, running.barrier_nanoseconds);

        // A read must see a write only if it certainly started after the write's end.
        let uncertainty_nanoseconds = running.uncertainty_nanoseconds.unwrap_or(0);
        completions.iter_mut().for_each(|completion| completion.end_nanoseconds += uncertainty_nanoseconds);
        // A failed write may have been applied at any epoch, so the latest state is unknown.
        if outcomes.clone().any(|(row, result)| row.is_write() && result.has_failed()) {
            completions.retain(|completion| completion.row.get_access() != Access::ReadLatest);
        }
        let result = self.model.verify_phase(self.trace, &mut completions, self.memory.get_sequence());
        result.findings.iter().for_each(|finding| eprintln!("error: {finding}"));
        self.report.verified_bytes += result.verified_bytes;
        self.report.mismatch_count += result.mismatch_count;
        self.report.error_count += result.unverifiable_count;
    }

    fn apply_controls(&mut self, phase: &Phase, snapshot_epochs: Vec<Epoch>) {
        let mut snapshot_epochs = snapshot_epochs.into_iter();
        for (_, control) in &phase.controls {
            match control {
                Control::Snapshot(name) => {
                    let entry = snapshot_epochs.next().map(|epoch| (name.clone(), (epoch, self.model.latest.clone())));
                    self.model.snapshots.extend(entry);
                }
                Control::DeleteSnapshot(name) => drop(self.model.snapshots.remove(name)),
                Control::DeleteArrays(names) => names.iter().for_each(|name| drop(self.model.latest.remove(name))),
            }
        }
    }
}
