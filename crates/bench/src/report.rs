//! The results of a replay, as JSON and as a table.

use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::model::Completion;
use crate::usage::ServerUsage;

pub(crate) const GIBIBYTE: f64 = (1u64 << 30) as f64;

/// The results of a replay.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The container that was used.
    pub container: String,
    /// Count of distinct ranks.
    pub rank_count: usize,
    /// Count of client hosts.
    pub host_count: u32,
    /// Count of worker processes on all hosts.
    pub process_count: u32,
    /// Upper bound of one rank's outstanding rows.
    pub queue_depth: usize,
    /// Bytes of the reads that returned exactly the expected bytes.
    pub verified_bytes: u64,
    /// Count of reads that returned other bytes.
    pub mismatch_count: u64,
    /// Count of operations that failed, and of reads that could not be verified.
    pub error_count: u64,
    /// The phases that ran. The replay stops after a phase with a failed operation.
    pub phases: Vec<PhaseReport>,
}

/// The results of one phase.
#[derive(Clone, Debug, Default, Serialize)]
pub struct PhaseReport {
    /// The phase's number in the trace.
    pub phase: u64,
    /// Bytes of the acknowledged writes.
    pub write_bytes: u64,
    /// From the barrier to the return of the last snapshot or, without one, of the last write.
    pub write_seconds: f64,
    /// Bytes of the successful reads.
    pub read_bytes: u64,
    /// From the barrier to the return of the last read.
    pub read_seconds: f64,
    /// Latency of the writes, with the opens that they waited for.
    pub write_latency_ms: LatencySummary,
    /// Latency of the reads, with the opens that they waited for.
    pub read_latency_ms: LatencySummary,
    /// Time inside the snapshot calls, which is part of `write_seconds`.
    pub snapshot_seconds: f64,
    /// Time inside the deletions of snapshots and arrays.
    pub delete_seconds: f64,
    /// CPU time of the worker processes.
    pub client_cpu_seconds: f64,
    /// What the servers used.
    #[serde(flatten)]
    pub servers: ServerUsage,
    /// The fault that was injected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fault: Option<String>,
}

/// Exact percentiles in milliseconds. All are zero if there was no operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct LatencySummary {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The maximum.
    pub max: f64,
}

impl LatencySummary {
    fn from_nanoseconds(mut latencies: Vec<u64>) -> Self {
        latencies.sort_unstable();
        let [p50, p99, max] = [50, 99, 100].map(|percent| {
            let index = (latencies.len() * percent).div_ceil(100).saturating_sub(1);
            latencies.get(index).map_or(0.0, |&nanoseconds| nanoseconds as f64 / 1e6)
        });
        Self { p50, p99, max }
    }
}

impl PhaseReport {
    /// Adds the bytes, durations and latencies of the rows of a phase that began at `barrier_nanoseconds`.
    pub(crate) fn add_completions(&mut self, completions: &[Completion], barrier_nanoseconds: u64) {
        let summarize = |is_write| {
            let selected = completions.iter().filter(move |completion| completion.row.is_write() == is_write);
            let byte_count = selected.clone().map(|completion| u64::from(completion.row.length)).sum();
            let end =
                selected.clone().map(|completion| completion.end_nanoseconds).max().unwrap_or(barrier_nanoseconds);
            let latencies = selected.map(|completion| completion.end_nanoseconds - completion.start_nanoseconds);
            (
                byte_count,
                (end - barrier_nanoseconds) as f64 / 1e9,
                LatencySummary::from_nanoseconds(latencies.collect()),
            )
        };
        let last_write_seconds;
        (self.write_bytes, last_write_seconds, self.write_latency_ms) = summarize(true);
        (self.read_bytes, self.read_seconds, self.read_latency_ms) = summarize(false);
        self.write_seconds = self.write_seconds.max(last_write_seconds);
    }
}

impl Report {
    /// Fails if any read returned wrong bytes or any operation failed.
    pub fn check_success(&self) -> Result<()> {
        let Self { mismatch_count, error_count, .. } = *self;
        ensure!(
            mismatch_count + error_count == 0,
            "the replay failed: mismatch_count={mismatch_count} error_count={error_count}"
        );
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} ranks in {} processes, queue depth {}, container {:?}",
            self.rank_count, self.process_count, self.queue_depth, self.container
        )?;
        writeln!(formatter, "phase  op          GiB   seconds    GiB/s     p50 ms     p99 ms     max ms")?;
        for phase in &self.phases {
            let lines = [
                ("write", phase.write_bytes, phase.write_seconds, phase.write_latency_ms, phase.fault.as_deref()),
                ("read", phase.read_bytes, phase.read_seconds, phase.read_latency_ms, None),
            ];
            for (operation, byte_count, seconds, LatencySummary { p50, p99, max }, fault) in lines {
                if byte_count > 0 {
                    let size = byte_count as f64 / GIBIBYTE;
                    write!(
                        formatter,
                        "{:>5}  {operation:<5} {size:>9.3} {seconds:>9.3} {:>8.3}",
                        phase.phase,
                        size / seconds
                    )?;
                    write!(formatter, " {p50:>10.1} {p99:>10.1} {max:>10.1}")?;
                    writeln!(formatter, "{}", fault.map(|fault| format!("  {fault}")).unwrap_or_default())?;
                }
            }
        }
        write!(
            formatter,
            "{} bytes verified, {} mismatches, {} errors",
            self.verified_bytes, self.mismatch_count, self.error_count
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let summarize =
            |count: u64| LatencySummary::from_nanoseconds((1..=count).rev().map(|ms| ms * 1_000_000).collect());
        assert_eq!(summarize(200), LatencySummary { p50: 100.0, p99: 198.0, max: 200.0 });
        assert_eq!(summarize(1), LatencySummary { p50: 1.0, p99: 1.0, max: 1.0 });
        assert_eq!(summarize(0), LatencySummary::default());
    }
}
