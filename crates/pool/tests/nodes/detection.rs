//! Failures that must lead to `Down`, and conditions that must not.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use epochstore_protocol::{Incarnation, PoolRequest, ServerState};
use tokio::time::sleep;

use crate::cluster::{Cluster, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn crashed_servers_go_down_and_return_with_a_new_incarnation() {
    let mut cluster = Cluster::start(5).await;
    let victims = cluster.list_voters().await[..2].to_vec();
    cluster.kill_servers(victims.clone()).await;
    for &victim in &victims {
        cluster.wait_for_state(victim, ServerState::Down).await;
    }
    for &victim in &victims {
        cluster.start_server(victim);
        cluster.wait_for_state(victim, ServerState::Up).await;
        assert_eq!(cluster.get_instance(victim).await.incarnation, Incarnation(2));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn paused_leader_goes_down_and_returns_with_the_same_incarnation() {
    let cluster = Cluster::start(8).await;
    let leader = cluster.list_voters().await[0];
    cluster.get_faults(leader).is_paused.store(true, Ordering::Relaxed);
    cluster.wait_for_state(leader, ServerState::Down).await;
    let version = cluster.get_latest_map().version;
    cluster.create_container("storm").await;
    cluster.get_faults(leader).is_paused.store(false, Ordering::Relaxed);
    // The deposed leader must not answer from its own state.
    cluster.execute(leader, PoolRequest::OpenContainer("storm".into())).await.unwrap();
    cluster.wait_for_state(leader, ServerState::Up).await;
    let map = cluster.get_latest_map();
    assert_eq!((map.version.0, map.servers[leader].incarnation), (version.0 + 1, Incarnation(1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_disk_leads_to_down_unless_all_disks_stall() {
    let cluster = Cluster::start(6).await;
    let version = cluster.get_latest_map().version;
    (0..6).for_each(|index| *cluster.get_faults(index).disk_stall_start.lock() = Some(Instant::now()));
    sleep(Duration::from_secs(4)).await;
    assert_eq!(cluster.get_latest_map().version, version);

    let leader = cluster.list_voters().await[0];
    (0..6).filter(|&index| index != leader).for_each(|index| *cluster.get_faults(index).disk_stall_start.lock() = None);
    cluster.wait_for_state(leader, ServerState::Down).await;
    cluster.wait_for_voters(&[leader]).await;
    assert_eq!(cluster.get_latest_map().servers[leader].state, ServerState::Down);
    *cluster.get_faults(leader).disk_stall_start.lock() = None;
    cluster.wait_for_state(leader, ServerState::Up).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_exclude_only_the_server_that_answers_no_requests() {
    let cluster = Cluster::start(8).await;
    let victim = cluster.list_voters().await[1];
    let version = cluster.get_latest_map().version;
    cluster.get_faults(victim).is_ignoring_requests.store(true, Ordering::Relaxed);
    for suspect in 0..8 {
        let instance = cluster.get_instance(suspect).await;
        for (offset, is_refused) in [(1, false), (2, false), (3, true)] {
            let report = PoolRequest::ReportUnreachable { instance, is_refused };
            cluster.execute((suspect + offset) % 8, report).await.unwrap();
        }
    }
    cluster.wait_for_state(victim, ServerState::Down).await;
    assert_eq!(cluster.get_latest_map().version.0, version.0 + 1);
    cluster.get_faults(victim).is_ignoring_requests.store(false, Ordering::Relaxed);
    cluster.wait_for_state(victim, ServerState::Up).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_exclude_only_the_server_that_receives_no_large_requests() {
    let cluster = Cluster::start(8).await;
    let (voters, version) = (cluster.list_voters().await, cluster.get_latest_map().version);
    let victim = (0..8).find(|index| !voters.contains(index)).unwrap();
    cluster.get_faults(victim).is_dropping_large_requests.store(true, Ordering::Relaxed);
    let repeat_reports = async {
        for suspect in [victim, voters[2]].into_iter().cycle() {
            let report =
                PoolRequest::ReportUnreachable { instance: cluster.get_instance(suspect).await, is_refused: false };
            cluster.execute(voters[1], report).await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        () = repeat_reports => unreachable!(),
        () = cluster.wait_for_state(victim, ServerState::Down) => {}
    }
    assert_eq!(cluster.get_latest_map().version.0, version.0 + 1);
    cluster.get_faults(victim).is_dropping_large_requests.store(false, Ordering::Relaxed);
    cluster.wait_for_state(victim, ServerState::Up).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn automatic_exclusion_pauses_when_too_many_servers_fail() {
    let mut cluster = Cluster::start(12).await;
    let voters = cluster.list_voters().await;
    cluster.kill_servers((0..12).filter(|index| !voters.contains(index))).await;
    let count_down = || cluster.get_latest_map().servers.iter().filter(|entry| !entry.is_reachable()).count();
    wait_until("three servers are down", || count_down() >= 3).await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(count_down(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_servers_that_fall_silent_together_get_a_longer_timeout() {
    let cluster = Cluster::start(12).await;
    let (voters, version) = (cluster.list_voters().await, cluster.get_latest_map().version);
    let victims = Vec::from_iter((0..12).filter(|index| !voters.contains(index)).take(3));
    let set_paused = |is_paused| {
        victims.iter().for_each(|&victim| cluster.get_faults(victim).is_paused.store(is_paused, Ordering::Relaxed));
    };
    set_paused(true);
    sleep(Duration::from_millis(1500)).await;
    set_paused(false);
    sleep(Duration::from_millis(500)).await;
    assert_eq!(cluster.get_latest_map().version, version);
    set_paused(true);
    let is_down = |&victim: &usize| cluster.get_latest_map().servers[victim].state == ServerState::Down;
    wait_until("three servers are down", || victims.iter().all(is_down)).await;
}
