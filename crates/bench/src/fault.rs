//! Kills or pauses servers of a local pool in the middle of a checkpoint.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use epochstore_local_cluster::LocalCluster;

use crate::options::ReplayOptions;
use crate::trace::{Row, Trace};
use crate::usage::iter_running_servers;
use crate::worker_pool::POLL_INTERVAL;

/// How often the acknowledged bytes are compared with the threshold.
const ARMED_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A planned fault. Dropping it resumes the servers that it paused.
pub(crate) struct Fault {
    cluster: LocalCluster,
    victims: Vec<usize>,
    is_pause: bool,
    phase: u64,
    phase_bytes: u64,
    threshold_bytes: u64,
    is_injected: bool,
}

impl Fault {
    /// Returns the fault that `options` request for the last write phase of `trace`.
    pub(crate) fn prepare(trace: &Trace, pool_path: &Path, options: &ReplayOptions) -> Result<Option<Self>> {
        let Some(fraction) = options.kill_at.or(options.pause_at) else { return Ok(None) };
        let last_write_phase = trace.phases.iter().rfind(|(_, phase)| phase.rows.iter().any(Row::is_write));
        let (&phase, rows) = last_write_phase.context("--kill-at and --pause-at need a trace with writes")?;
        let phase_bytes = rows.rows.iter().filter(|row| row.is_write()).map(|row| u64::from(row.length)).sum();
        Self::prepare_for_phase(pool_path, options, (phase, phase_bytes), fraction).map(Some)
    }

    /// Returns the fault at `fraction` of `phase_bytes`, after checking that it can be injected.
    pub(crate) fn prepare_for_phase(
        pool_path: &Path,
        options: &ReplayOptions,
        (phase, phase_bytes): (u64, u64),
        fraction: f64,
    ) -> Result<Self> {
        let cluster = LocalCluster::open_by_pool_file(pool_path)
            .context("--kill-at and --pause-at need the pool file in the directory that `cluster start` created")?;
        let running: Vec<_> = iter_running_servers(&cluster).map(|(index, _)| index).collect();
        let mut victims = options.victims.clone();
        if victims.is_empty() {
            victims.push(*running.get(running.len() / 2).context("no server of the local pool is running")?);
        }
        for victim in &victims {
            ensure!(running.contains(victim), "--victims names server {victim}, which is not running");
        }
        let threshold_bytes = (phase_bytes as f64 * fraction) as u64;
        let is_pause = options.kill_at.is_none();
        Ok(Self { cluster, victims, is_pause, phase, phase_bytes, threshold_bytes, is_injected: false })
    }

    /// Injects the fault if it is due, given the acknowledged bytes of `phase`, and then stores its `description`. Returns
    /// the longest time until the next call.
    pub(crate) fn poll(&mut self, phase: u64, write_bytes: u64, description: &mut Option<String>) -> Result<Duration> {
        if self.is_injected || phase != self.phase {
            return Ok(POLL_INTERVAL);
        }
        if write_bytes >= self.threshold_bytes {
            self.is_injected = true;
            if self.is_pause {
                self.victims.iter().try_for_each(|&victim| self.cluster.pause_server(victim))?;
            } else {
                self.cluster.kill_servers(self.victims.iter().copied())?;
            }
            let verb = if self.is_pause { "paused" } else { "killed" };
            let victims = Vec::from_iter(self.victims.iter().map(usize::to_string)).join(",");
            let percent = 100.0 * write_bytes as f64 / self.phase_bytes as f64;
            *description = Some(format!("{verb} server {victims} at {percent:.0}%"));
        }
        Ok(ARMED_POLL_INTERVAL)
    }
}

impl Drop for Fault {
    fn drop(&mut self) {
        for &victim in self.victims.iter().filter(|_| self.is_pause && self.is_injected) {
            if let Err(error) = self.cluster.resume_server(victim) {
                eprintln!("warning: cannot resume server {victim}: {error}");
            }
        }
    }
}
