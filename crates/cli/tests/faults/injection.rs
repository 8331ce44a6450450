//! The tests that need the `fault-injection` feature: deliberate bugs, and a hung disk.

use rustix::process::{Pid, Signal, kill_process};

use crate::common::SCRATCH_DIRECTORY;
use crate::harness::{POOL_SLOTS, TestPool, Victim, build_command, choose_victim, run_for_json, wait_for_down_servers};

/// Requires that `epochstore check` with `arguments` finds a violation of one of `promises` in a pool with `bug`.
async fn assert_bug_is_detected(bug: &str, arguments: &str, promises: &[&str]) {
    let _slot = POOL_SLOTS.acquire().await.unwrap();
    let directory = tempfile::tempdir_in(SCRATCH_DIRECTORY).unwrap();
    let mut command = build_command(&format!("check --seed 1 --servers 5 --settle-timeout 20 {arguments}"));
    let report = run_for_json(command.arg("--dir").arg(directory.path()).env("EPOCHSTORE_INJECTED_BUG", bug), false);
    println!("{bug}: {} operations, violations {}", report["operation_count"], report["violation_counts"]);
    assert!(promises.iter().any(|promise| report["violation_counts"].get(promise).is_some()), "{report}");
}

#[tokio::test]
async fn check_detects_a_skipped_sync() {
    assert_bug_is_detected("skip-sync", "--duration 15 --faults kill-all", &["P1", "P2", "I5"]).await;
}

#[tokio::test]
async fn check_detects_a_skipped_receipt_check() {
    let arguments = "--duration 30 --clients 16 --faults stale-clients";
    assert_bug_is_detected("skip-receipt-check", arguments, &["P1", "P4"]).await;
}

#[tokio::test]
async fn check_detects_a_skipped_close() {
    assert_bug_is_detected("skip-close", "--duration 10 --faults kill-client", &["P2", "I5"]).await;
}

#[tokio::test]
async fn check_detects_skipped_deduplication() {
    let arguments = "--duration 30 --clients 8 --faults restart";
    assert_bug_is_detected("skip-deduplication", arguments, &["P2", "P3", "I4", "I5"]).await;
}

#[tokio::test]
async fn server_with_a_hung_disk_is_excluded_and_returns_when_the_disk_does() {
    let test = TestPool::start(8).await;
    let mut recording = test.start_recording(2).await;
    for victim in [Victim::NonVoter, Victim::ServiceLeader] {
        let index = choose_victim(&test.pool, victim).await;
        let pid = Pid::from_raw(test.cluster.find_pid(index).unwrap().unwrap() as i32).unwrap();
        kill_process(pid, Signal::USR1).unwrap();
        wait_for_down_servers(&test.pool, &[index]).await;
        recording.wait_for_progress().await.unwrap();
        kill_process(pid, Signal::USR2).unwrap();
        wait_for_down_servers(&test.pool, &[]).await;
    }
    println!("longest call: {:.2} s", test.verify_recording(recording).await.latency_seconds_max);
}
