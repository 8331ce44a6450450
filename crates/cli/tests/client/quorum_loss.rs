//! `pool recover`, after a majority of the pool service's voters have lost their state.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use epochstore_client::{Error, Pool, ReadPosition};
use epochstore_local_cluster::{SERVER_KEY_FILE_NAME, StartOptions, TemporaryCluster};
use epochstore_protocol::CheckpointId;

use crate::common::generate_bytes;
use crate::{BINARY, start_cluster};

const SERVER_COUNT: usize = 8;
const TIMEOUT: Duration = Duration::from_secs(90);
const DATA_BYTES: usize = 1 << 20;

/// Starts a pool with one snapshot, and returns its voters.
async fn start_pool() -> (TemporaryCluster, Vec<usize>) {
    let cluster = start_cluster(SERVER_COUNT);
    let pool = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    let container = pool.create_container("storm", Default::default()).await.unwrap();
    let array = container.open_or_create_byte_array("data").await.unwrap();
    array.write_bytes(0, generate_bytes(1, DATA_BYTES)).await.unwrap();
    container.create_snapshot("before").await.unwrap();
    let status = pool.wait_until_all_up(TIMEOUT).await.unwrap();
    (cluster, status.service_voters.iter().map(|voter| voter.0 as usize).collect())
}

fn get_pool_directory(cluster: &TemporaryCluster, index: usize) -> PathBuf {
    cluster.get_data_directory(index).join("pool")
}

fn start_servers(cluster: &TemporaryCluster) {
    (0..SERVER_COUNT).for_each(|index| cluster.start_server(index).unwrap());
}

/// Repeats `pool recover` while servers start, until its output contains `expected`.
#[track_caller]
fn run_recovery(cluster: &TemporaryCluster, lost_servers: &[usize], expected: &str) {
    let options = lost_servers.iter().map(|&index| format!("--lost={}", cluster.get_address(index).unwrap()));
    run_recovery_with_options(cluster, options, expected);
}

#[track_caller]
fn run_recovery_with_options(cluster: &TemporaryCluster, options: impl IntoIterator<Item = String>, expected: &str) {
    let mut command = Command::new(BINARY);
    command.args(["pool", "recover", "--pool"]).arg(cluster.get_directory().join(SERVER_KEY_FILE_NAME));
    command.args(options);
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let output = command.output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if text.contains(expected) {
            return;
        }
        assert!(!output.status.success() && Instant::now() < deadline, "expected {expected:?}, got: {text}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

async fn verify_pool(cluster: &TemporaryCluster) {
    let pool = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    pool.wait_until_all_up(TIMEOUT).await.unwrap();
    let container = pool.open_container("storm").await.unwrap();
    let array = container.open_or_create_byte_array("data").await.unwrap();
    array.write_bytes(0, generate_bytes(2, DATA_BYTES)).await.unwrap();
    container.create_snapshot("after").await.unwrap();
    for (seed, name) in [(1, "before"), (2, "after")] {
        let (mut actual, position) = (vec![0; DATA_BYTES], ReadPosition::Snapshot(name.into()));
        array.read_into(&[(0..DATA_BYTES as u64).into()], &position, &mut actual, &[0]).await.unwrap();
        assert!(actual == generate_bytes(seed, DATA_BYTES), "snapshot {name} has wrong bytes");
    }
    container.delete_snapshot("after").await.unwrap();
}

#[tokio::test]
async fn one_survivor_recovers_a_stopped_pool_unless_its_log_is_known_to_be_old() {
    let (cluster, voters) = start_pool().await;
    run_recovery(&cluster, &[], "needs no recovery");
    let log_path = get_pool_directory(&cluster, voters[0]).join("raft-log");
    let old_log = std::fs::read(&log_path).unwrap();
    // A server that registers without an identity file stores the new map before it serves.
    let other = (0..SERVER_COUNT).find(|index| !voters.contains(index)).unwrap();
    cluster.kill_server(other).unwrap();
    std::fs::remove_dir_all(get_pool_directory(&cluster, other)).unwrap();
    start_servers(&cluster);
    verify_pool(&cluster).await;

    cluster.stop().unwrap();
    voters[1..].iter().for_each(|&index| std::fs::remove_dir_all(get_pool_directory(&cluster, index)).unwrap());
    let current_log = std::fs::read(&log_path).unwrap();
    for (log, expected) in [(old_log, "is older than map_version"), (current_log, "continues from")] {
        cluster.kill_server(voters[0]).unwrap();
        std::fs::write(&log_path, log).unwrap();
        start_servers(&cluster);
        run_recovery(&cluster, &[], expected);
    }
    verify_pool(&cluster).await;
    cluster.stop().unwrap();
    cluster.start(&StartOptions::default()).unwrap();
    verify_pool(&cluster).await;
}

#[tokio::test]
async fn voters_that_were_declared_lost_return_as_ordinary_servers() {
    let (cluster, voters) = start_pool().await;
    let lost_servers = &voters[..3];
    cluster.kill_servers(lost_servers.to_vec()).unwrap();
    run_recovery(&cluster, &lost_servers[1..], "do not answer");
    run_recovery(&cluster, lost_servers, "continues from");
    let pool = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    pool.create_container("newer", Default::default()).await.unwrap();
    start_servers(&cluster);
    verify_pool(&cluster).await;
    pool.open_container("newer").await.unwrap();
    let has_log = |index: &usize| get_pool_directory(&cluster, *index).join("raft-log").exists();
    let is_settled = |_: &_| (0..SERVER_COUNT).filter(has_log).count() == voters.len();
    crate::common::poll_status(&pool, Duration::from_millis(100), TIMEOUT, is_settled).await;
}

async fn write_array(cluster: &TemporaryCluster, seed: u64) {
    let pool = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    let container = pool.open_or_create_container("storm", Default::default()).await.unwrap();
    let array = container.open_or_create_byte_array("data").await.unwrap();
    array.write_bytes(0, generate_bytes(seed, DATA_BYTES)).await.unwrap();
}

async fn verify_array(cluster: &TemporaryCluster, seed: u64) {
    let pool = Pool::connect(&cluster.get_pool_path()).await.unwrap();
    pool.wait_until_all_up(TIMEOUT).await.unwrap();
    let array = pool.open_container("storm").await.unwrap().open_or_create_byte_array("data").await.unwrap();
    let mut actual = vec![0; DATA_BYTES];
    array.read_into(&[(0..DATA_BYTES as u64).into()], &ReadPosition::Latest, &mut actual, &[0]).await.unwrap();
    assert!(actual == generate_bytes(seed, DATA_BYTES), "the array lacks the bytes of seed={seed}");
}

#[tokio::test]
async fn lost_failover_needs_consent_and_is_then_taken_from_the_index_replicas() {
    let cluster = start_cluster(5);
    write_array(&cluster, 1).await;
    cluster.kill_servers([3, 4]).unwrap();
    write_array(&cluster, 2).await;
    cluster.stop().unwrap();
    (0..3).for_each(|index| std::fs::remove_dir_all(get_pool_directory(&cluster, index)).unwrap());
    (0..5).for_each(|index| cluster.start_server(index).unwrap());
    run_recovery(&cluster, &[], "a group's failover");
    run_recovery_with_options(&cluster, ["--accept-loss".to_owned()], "continues from");
    verify_array(&cluster, 2).await;
}

#[tokio::test]
async fn pool_service_files_that_are_older_than_the_indexes_need_consent() {
    let cluster = start_cluster(5);
    write_array(&cluster, 1).await;
    cluster.stop().unwrap();
    let paths =
        (0..5).flat_map(|index| ["identity", "raft-log"].map(|name| get_pool_directory(&cluster, index).join(name)));
    let backups = Vec::from_iter(paths.map(|path| (std::fs::read(&path).unwrap(), path)));
    cluster.start(&StartOptions::default()).unwrap();
    write_array(&cluster, 2).await;
    cluster.stop().unwrap();
    backups.iter().for_each(|(contents, path)| std::fs::write(path, contents).unwrap());
    (0..5).for_each(|index| cluster.start_server(index).unwrap());
    run_recovery(&cluster, &[], "a group's failover");
    run_recovery_with_options(&cluster, ["--accept-loss".to_owned()], "continues from");
    verify_array(&cluster, 2).await;
}

#[tokio::test]
async fn no_promotion_spans_an_accepted_loss() {
    let cluster = start_cluster(5);
    write_array(&cluster, 1).await;
    let open_container = async || Pool::connect(&cluster.get_pool_path()).await?.open_container("storm").await;
    for (serial, is_quorum_lost) in [(1, false), (2, true)] {
        let id = CheckpointId { serial, step: 1 };
        let container = open_container().await.unwrap();
        // Every group then has the candidate's epoch, so none refuses the promotion.
        container.create_snapshot("close").await.unwrap();
        container.delete_snapshot("close").await.unwrap();
        let candidate = container.create_candidate(id).await.unwrap();
        if is_quorum_lost {
            cluster.kill_servers([3, 4]).unwrap();
            write_array(&cluster, 1).await;
            cluster.stop().unwrap();
            (0..3).for_each(|index| std::fs::remove_dir_all(get_pool_directory(&cluster, index)).unwrap());
            (0..5).for_each(|index| cluster.start_server(index).unwrap());
        }
        run_recovery_with_options(&cluster, ["--accept-loss".to_owned()], "continues from");
        verify_array(&cluster, 1).await;
        let container = open_container().await.unwrap();
        let result = container.promote_candidate(&candidate, id).await;
        assert!(matches!(result, Err(Error::NotFound(_))), "is_quorum_lost={is_quorum_lost}: {result:?}");
        assert_eq!(container.list_snapshots().await.unwrap(), []);
    }
}
