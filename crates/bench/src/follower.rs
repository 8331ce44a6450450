//! The part of a replay that runs on each host other than host 0, and the import of its results there.
//!
//! A follower loads the same trace, runs its share of the workers, and sends the outcome of their rows to host 0, which
//! alone takes snapshots, measures time and verifies. Row times travel relative to the follower's barrier, so the hosts'
//! clocks need not agree.

use std::path::Path;
use std::sync::atomic::Ordering;

use anyhow::{Result, bail, ensure};
use indicatif::ProgressBar;
use rustix::time::ClockId;
use serde::{Deserialize, Serialize};

use crate::hosts::HostGroup;
use crate::job::Job;
use crate::shared_memory::{RowOutcome, SharedMemory, read_clock};
use crate::trace::Trace;
use crate::worker_pool::{POLL_INTERVAL, WorkerPool};

const JOB_TOPIC: &str = "job";

/// Sent as soon as a follower's writes are finished, so that the snapshot does not wait for its reads.
#[derive(Serialize, Deserialize)]
struct WriteSummary {
    error_count: u64,
}

#[derive(Serialize, Deserialize)]
struct PhaseResults {
    outcomes: Vec<RowOutcome>,
    /// Count of the errors that [`WriteSummary`] did not include.
    error_count: u64,
    cpu_nanoseconds: u64,
    /// From the follower's barrier to the sending of this message.
    elapsed_nanoseconds: u64,
}

/// Runs this host's workers until host 0 has run its last phase.
pub(crate) fn follow_replay(trace: &Trace, pool_path: &Path, hosts: &HostGroup) -> Result<()> {
    let (mut job, digest): (Job, u64) = hosts.share_from_root(JOB_TOPIC, || bail!("host 0 is not a follower"))?;
    ensure!(digest == trace.compute_digest(), "this host's trace differs from that of host 0");
    (job.coordinator_pid, job.pool_path, job.host_index) = (std::process::id(), pool_path.into(), hosts.host_index);
    let memory_file = SharedMemory::create_file(&job, trace)?;
    let memory = SharedMemory::map(&memory_file)?;
    let mut workers = WorkerPool::start(&memory, &memory_file, &ProgressBar::hidden())?;
    hosts.report_ready()?;

    let counters = memory.get_counters();
    for phase_index in 0..job.phase_rows.len() {
        pass_barrier(hosts, phase_index)?;
        let barrier_nanoseconds = read_clock(ClockId::Monotonic);
        workers.release_phase(phase_index)?;
        workers.wait_for_counter(&counters.pending_write_count, || Ok(POLL_INTERVAL))?;
        let early_error_count = counters.error_count.load(Ordering::Acquire);
        hosts.send_to_root(&format!("writes {phase_index}"), &WriteSummary { error_count: early_error_count })?;
        workers.wait_for_counter(&counters.busy_worker_count, || Ok(POLL_INTERVAL))?;
        let error_count = counters.error_count.load(Ordering::Acquire);
        let rows = memory.find_host_rows(phase_index, hosts.host_index);
        let results = PhaseResults {
            outcomes: memory.get_results()[rows].iter().map(|result| result.export(barrier_nanoseconds)).collect(),
            error_count: error_count - early_error_count,
            cpu_nanoseconds: counters.cpu_nanoseconds.load(Ordering::Relaxed),
            elapsed_nanoseconds: read_clock(ClockId::Monotonic) - barrier_nanoseconds,
        };
        hosts.send_to_root(&format!("results {phase_index}"), &results)?;
        ensure!(error_count == 0, "the replay failed on this host: error_count={error_count}");
    }
    Ok(())
}

/// Sends the job from host 0 to the followers.
pub(crate) fn share_job(hosts: &HostGroup, job: Job, trace: &Trace) -> Result<Job> {
    Ok(hosts.share_from_root(JOB_TOPIC, || Ok((job, trace.compute_digest())))?.0)
}

/// Releases the followers on host 0, and waits for that on a follower.
pub(crate) fn pass_barrier(hosts: &HostGroup, phase_index: usize) -> Result<()> {
    hosts.share_from_root(&format!("barrier {phase_index}"), || Ok(()))
}

/// Waits on host 0 until the followers' writes are finished, and counts their errors.
pub(crate) fn wait_for_follower_writes(hosts: &HostGroup, memory: &SharedMemory, phase_index: usize) -> Result<()> {
    for summary in hosts.gather::<WriteSummary>(&format!("writes {phase_index}"))? {
        memory.get_counters().error_count.fetch_add(summary.error_count, Ordering::AcqRel);
    }
    Ok(())
}

/// Waits on host 0 until the followers have finished the phase, and copies their results into `memory` as if their
/// barriers had been at `barrier_nanoseconds`. Returns an upper bound of how much later any of them really was.
pub(crate) fn import_follower_results(
    hosts: &HostGroup,
    memory: &SharedMemory,
    phase_index: usize,
    barrier_nanoseconds: u64,
) -> Result<u64> {
    let all_results = hosts.gather::<PhaseResults>(&format!("results {phase_index}"))?;
    let elapsed_nanoseconds = read_clock(ClockId::Monotonic) - barrier_nanoseconds;
    let counters = memory.get_counters();
    let mut uncertainty_nanoseconds = 0;
    for (host_index, results) in (1..).zip(all_results) {
        let slots = &memory.get_results()[memory.find_host_rows(phase_index, host_index)];
        ensure!(slots.len() == results.outcomes.len(), "host {host_index} ran other rows than it was assigned");
        slots.iter().zip(results.outcomes).for_each(|(slot, outcome)| slot.import(outcome, barrier_nanoseconds));
        counters.error_count.fetch_add(results.error_count, Ordering::AcqRel);
        counters.cpu_nanoseconds.fetch_add(results.cpu_nanoseconds, Ordering::Relaxed);
        uncertainty_nanoseconds =
            uncertainty_nanoseconds.max(elapsed_nanoseconds.saturating_sub(results.elapsed_nanoseconds));
    }
    Ok(uncertainty_nanoseconds)
}
