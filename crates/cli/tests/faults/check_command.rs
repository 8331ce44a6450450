//! `epochstore check` itself.

use epochstore_client::ReadPosition;

use crate::common::SCRATCH_DIRECTORY;
use crate::harness::{POOL_SLOTS, TestPool, build_command, run_for_json};

async fn check_temporary_pool(faults: &str) {
    check_temporary_pool_for(10, faults).await;
}

/// No fault starts after `duration_seconds`, but the clients run until the last one has ended.
async fn check_temporary_pool_for(duration_seconds: u32, faults: &str) {
    let _slot = POOL_SLOTS.acquire().await.unwrap();
    let directory = tempfile::tempdir_in(SCRATCH_DIRECTORY).unwrap();
    let mut command = build_command(&format!(
        "check --seed 1 --servers 7 --clients 2 --duration {duration_seconds} --faults {faults}"
    ));
    let report = run_for_json(command.arg("--dir").arg(directory.path()), true);
    assert!(!report["fault_counts"].as_object().unwrap().is_empty(), "{report}");
    assert!(report["audit"]["fragment_count"].as_u64().unwrap() > 0, "{report}");
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn history_is_correct_under_process_faults() {
    check_temporary_pool("kill,restart,pause,kill-leader,pause-leader,kill-all,pause-client,kill-client").await;
}

#[tokio::test]
async fn history_is_correct_under_disk_faults() {
    check_temporary_pool("empty-disk,old-disk,corrupt-files,kill-client").await;
}

#[tokio::test]
async fn history_is_correct_when_a_device_fails() {
    check_temporary_pool_for(2, "fail-device").await;
}

#[tokio::test]
async fn history_is_correct_when_a_device_hangs() {
    check_temporary_pool_for(2, "hang-device").await;
}

#[tokio::test]
async fn history_is_correct_while_devices_are_drained() {
    check_temporary_pool_for(2, "drain-device").await;
}

#[tokio::test]
async fn history_is_correct_under_clock_steps() {
    check_temporary_pool("step-clock,step-leader-clock,step-all-clocks,step-client-clock,kill-client").await;
}

#[tokio::test]
async fn history_is_correct_with_exhausted_fragment_space() {
    check_temporary_pool_for(3, "exhaust-fragment-space").await;
}

#[tokio::test]
async fn history_is_correct_with_exhausted_log_space() {
    check_temporary_pool_for(3, "exhaust-log-space").await;
}

#[tokio::test]
async fn history_is_correct_with_exhausted_index_memory() {
    check_temporary_pool_for(3, "exhaust-index-memory").await;
}

#[tokio::test]
async fn history_is_correct_with_exhausted_catalog() {
    check_temporary_pool_for(3, "exhaust-catalog").await;
}

#[tokio::test]
async fn saved_history_is_verified_later_and_detects_a_later_loss() {
    let test = TestPool::start(5).await;
    let run_check = |arguments: &str, is_success_expected| {
        run_for_json(build_command(arguments).current_dir(test.cluster.get_directory()), is_success_expected)
    };
    let recorded = run_check("check --pool pool.toml --seed 1 --clients 2 --duration 2 --history history.json", true);
    assert_eq!(run_check("check --verify history.json", true), recorded);

    test.cluster.kill_servers(0..5).unwrap();
    test.start_servers();
    let repeated = run_check("check --pool pool.toml --verify history.json", true);
    assert!(repeated["operation_count"].as_u64() > recorded["operation_count"].as_u64());

    let container = test.pool.open_container(&test.pool.list_containers().await.unwrap()[0].name).await.unwrap();
    let array = container.open_array("hot", &ReadPosition::Latest).await.unwrap();
    array.punch(array.get_definition().select_all()).await.unwrap();
    assert_eq!(run_check("check --pool pool.toml --verify history.json", false)["violation_counts"]["P1"], 1);
}

#[tokio::test]
async fn history_is_correct_under_a_flapping_slow_device() {
    check_temporary_pool_for(2, "slow-device").await;
}
