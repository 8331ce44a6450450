//! Measures what the servers use during a phase, from samples taken outside the measured time.

use std::collections::BTreeMap;
use std::path::Path;

use epochstore_client::{Blocking, Pool, ServerId};
use epochstore_local_cluster::LocalCluster;
use serde::Serialize;

/// The servers' use of resources, summed over those that reported both before and after a phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ServerUsage {
    /// CPU time of the server processes. Known only for a local pool.
    pub server_cpu_seconds: Option<f64>,
    /// Bytes written to the devices. The device counters need an administrator credential.
    pub device_write_bytes: Option<u64>,
    /// Bytes read from the devices.
    pub device_read_bytes: Option<u64>,
    /// Count of the requests in which they were read.
    pub device_read_count: Option<u64>,
    /// Count of `fdatasync` calls.
    pub sync_count: Option<u64>,
}

pub(crate) struct UsageMeter {
    cluster: Option<LocalCluster>,
}

/// Cumulative counters, by process lifetime.
pub(crate) struct UsageSample {
    /// Bytes written, bytes read, reads and syncs, by server and incarnation.
    devices: BTreeMap<(ServerId, u32), [u64; 4]>,
    /// Clock ticks by process id.
    cpu_ticks: BTreeMap<u32, u64>,
}

impl UsageMeter {
    pub(crate) fn new(pool_path: &Path) -> Self {
        Self { cluster: LocalCluster::open_by_pool_file(pool_path).ok() }
    }

    pub(crate) fn take_sample(&self, pool: &Blocking<Pool>) -> UsageSample {
        let pids = self.cluster.iter().flat_map(iter_running_servers).map(|(_, pid)| pid);
        let cpu_ticks = pids.filter_map(|pid| Some((pid, read_cpu_ticks(pid)?))).collect();
        let servers = pool.block_on(pool.get_status()).map(|status| status.servers).unwrap_or_default();
        let devices = servers.into_iter().filter_map(|server| {
            let counters = server.storage.map(|storage| {
                [storage.device_write_bytes, storage.device_read_bytes, storage.device_read_count, storage.sync_count]
            });
            Some(((server.id, server.incarnation), counters?))
        });
        UsageSample { devices: devices.collect(), cpu_ticks }
    }
}

impl UsageSample {
    pub(crate) fn subtract(&self, earlier: &Self) -> ServerUsage {
        let [device_write_bytes, device_read_bytes, device_read_count, sync_count] =
            [0, 1, 2, 3].map(|index| sum_increases(&earlier.devices, &self.devices, |counters| counters[index]));
        let tick_count = sum_increases(&earlier.cpu_ticks, &self.cpu_ticks, |&ticks| ticks);
        let server_cpu_seconds = tick_count.map(|ticks| ticks as f64 / rustix::param::clock_ticks_per_second() as f64);
        ServerUsage { server_cpu_seconds, device_write_bytes, device_read_bytes, device_read_count, sync_count }
    }
}

fn sum_increases<K: Ord, V>(
    before: &BTreeMap<K, V>,
    after: &BTreeMap<K, V>,
    select: impl Fn(&V) -> u64,
) -> Option<u64> {
    let increases =
        after.iter().filter_map(|(key, value)| Some(select(value).saturating_sub(select(before.get(key)?))));
    increases.reduce(|sum, increase| sum + increase)
}

/// Iterates over the index and process id of each server that is running or paused.
pub(crate) fn iter_running_servers(cluster: &LocalCluster) -> impl Iterator<Item = (usize, u32)> {
    (0..cluster.get_server_count()).filter_map(|index| Some((index, cluster.find_pid(index).ok()??)))
}

/// Returns a process's user and system time.
fn read_cpu_ticks(pid: u32) -> Option<u64> {
    /// Counted from the field after the command name, which may itself contain spaces.
    const USER_TIME_FIELD_INDEX: usize = 11;
    let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = text.rsplit_once(')')?.1.split_whitespace();
    fields.skip(USER_TIME_FIELD_INDEX).take(2).map(|field| field.parse::<u64>().ok()).sum()
}
