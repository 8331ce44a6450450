//! P6 and P4: clients that stop at arbitrary points.

use std::time::Duration;

use epochstore_checker::{FaultKind, FaultSchedule};

use crate::harness::{TIMEOUT, TestPool, list_non_voters, wait_for_down_servers};

/// Each round leaves 24 operations wherever SIGSTOP finds them: inside a frame, between the fragments and the commit,
/// or inside a snapshot. They stay there until the other client's writes, reads and snapshots are done.
#[tokio::test]
async fn paused_and_killed_clients_delay_no_other_client_and_no_snapshot() {
    let test = TestPool::start(6).await;
    let mut recording = test.start_recording(4).await;
    let container = test.pool.open_container(&test.pool.list_containers().await.unwrap()[0].name).await.unwrap();
    for round in 0..5 {
        recording.pause_clients().unwrap();
        recording.wait_for_progress().await.unwrap();
        let name = format!("round-{round}");
        container.create_snapshot(&name).await.unwrap();
        recording.resume_clients().unwrap();
        recording.wait_for_progress().await.unwrap();
    }
    let schedule = FaultSchedule {
        kinds: vec![FaultKind::KillClient],
        duration: Duration::from_secs(5),
        recovery_timeout: TIMEOUT,
    };
    recording.inject_faults(Some(&test.cluster), &schedule).await.unwrap();
    let report = test.verify_recording(recording).await;
    assert!(report.fault_counts.contains_key(&FaultKind::KillClient), "{report}");
}

#[tokio::test]
async fn clients_paused_across_several_map_changes_misplace_nothing() {
    let test = TestPool::start(8).await;
    let mut recording = test.start_recording(4).await;
    let servers = list_non_voters(&test.pool).await;
    recording.pause_clients().unwrap();
    test.cluster.wipe_server(servers[0]).unwrap();
    wait_for_down_servers(&test.pool, &servers[..1]).await;
    test.start_servers();
    test.pool.wait_until_serving(8, TIMEOUT).await.unwrap();
    test.cluster.restart_server(servers[1]).unwrap();
    test.cluster.kill_server(servers[2]).unwrap();
    wait_for_down_servers(&test.pool, &servers[2..3]).await;
    recording.resume_clients().unwrap();
    recording.wait_for_progress().await.unwrap();
    test.verify_recording(recording).await;
}
