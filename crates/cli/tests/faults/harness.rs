//! A temporary pool, and the steps that the tests share.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use epochstore_checker::{History, Recording, Report, inspect_final_state};
use epochstore_client::{Pool, PoolStatus};
use epochstore_local_cluster::{ClusterOptions, StartOptions, TemporaryCluster};
use serde_json::Value;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::common::{BINARY, build_cluster_options, poll_status, start_cluster};

pub const TIMEOUT: Duration = Duration::from_secs(180);
const SEED: u64 = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Bounds the pools that run at once, whatever the count of test threads.
pub static POOL_SLOTS: Semaphore = Semaphore::const_new(4);

pub struct TestPool {
    pub cluster: TemporaryCluster,
    pub pool: Pool,
    _slot: SemaphorePermit<'static>,
}

impl TestPool {
    pub async fn start(server_count: usize) -> Self {
        Self::start_with(build_cluster_options(server_count)).await
    }

    pub async fn start_with(options: ClusterOptions) -> Self {
        let slot = POOL_SLOTS.acquire().await.unwrap();
        let cluster = start_cluster(&options);
        Self { pool: Pool::connect(cluster.get_pool_path()).await.unwrap(), cluster, _slot: slot }
    }

    pub async fn start_recording(&self, client_count: usize) -> Recording {
        start_recording(&self.cluster.get_pool_path(), client_count).await
    }

    pub async fn verify_recording(&self, recording: Recording) -> Report {
        verify_final_state(&self.cluster.get_pool_path(), recording.finish().await.unwrap()).await
    }

    /// Starts every server that is not running.
    pub fn start_servers(&self) {
        self.cluster.start(&StartOptions::default()).unwrap();
    }
}

/// Returns once the clients are busy.
pub async fn start_recording(pool_path: &Path, client_count: usize) -> Recording {
    let mut recording = Recording::start(Path::new(BINARY), pool_path, SEED, client_count).await.unwrap();
    recording.wait_for_progress().await.unwrap();
    recording
}

/// Adds the audit and the final read, and requires that no promise was broken and no client saw an error.
pub async fn verify_final_state(pool_path: &Path, mut history: History) -> Report {
    inspect_final_state(pool_path, &mut history, TIMEOUT).await.unwrap();
    let report = Report::new(&history);
    assert!(report.violations.is_empty() && report.error_count == 0, "{report}");
    report
}

pub async fn wait_for_status(pool: &Pool, is_expected: impl Fn(&PoolStatus) -> bool) -> PoolStatus {
    poll_status(pool, POLL_INTERVAL, TIMEOUT, is_expected).await
}

/// Waits until exactly `indexes` are down, and every group is served without them.
pub async fn wait_for_down_servers(pool: &Pool, indexes: &[usize]) -> PoolStatus {
    wait_for_status(pool, |status| {
        status.servers_down == indexes.len()
            && status.down_servers.iter().all(|server| indexes.contains(&(server.0 as usize)))
            && status.unserved_group_count == 0
    })
    .await
}

/// Which server a test makes fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Victim {
    NonVoter,
    ServiceLeader,
}

pub async fn choose_victim(pool: &Pool, victim: Victim) -> usize {
    match victim {
        Victim::NonVoter => list_non_voters(pool).await[0],
        Victim::ServiceLeader => {
            wait_for_status(pool, |status| status.service_leader.is_some()).await.service_leader.unwrap().0 as usize
        }
    }
}

/// Returns the answering servers that are not voters of the pool service.
pub async fn list_non_voters(pool: &Pool) -> Vec<usize> {
    let status = wait_for_status(pool, |status| status.service_leader.is_some()).await;
    let answering = status.servers.iter().filter(|server| server.storage.is_some()).map(|server| server.id);
    answering.filter(|server| !status.service_voters.contains(server)).map(|server| server.0 as usize).collect()
}

/// Returns an `epochstore` command whose arguments are `line`, split at spaces.
pub fn build_command(line: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(line.split_whitespace()).env_remove("EPOCHSTORE_POOL");
    command
}

/// Runs a command that prints JSON, and returns that.
#[track_caller]
pub fn run_for_json(command: &mut Command, is_success_expected: bool) -> Value {
    let output = command.arg("--json").output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert_eq!(output.status.success(), is_success_expected, "{command:?} printed:\n{stderr}\n{stdout}");
    serde_json::from_str(&stdout).unwrap_or_else(|error| panic!("{command:?} printed no JSON: {error}\n{stderr}"))
}
