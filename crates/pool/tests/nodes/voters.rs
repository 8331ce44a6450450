//! The pool service keeps every acknowledged change through the loss, replacement and restart of its voters.

use std::fs;

use epochstore_protocol::{CredentialId, Error, Incarnation, PoolRequest, ServerState};
use futures::future::join_all;

use crate::cluster::{Cluster, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn server_finds_the_pool_after_its_seed_and_all_its_voters_are_gone() {
    let mut cluster = Cluster::start(28).await;
    let mut victims = cluster.list_voters().await;
    let absent = (1..28).find(|index| !victims.contains(index)).unwrap();
    cluster.kill_servers([absent]).await;
    victims.extend((!victims.contains(&0)).then_some(0));
    let mut names = Vec::new();
    for pair in victims.chunks(2) {
        names.push(cluster.create_container(&format!("before-{pair:?}")).await.name.clone());
        cluster.kill_servers(pair.to_vec()).await;
        cluster.wait_for_voters(pair).await;
    }
    cluster.replace_disk(absent, None);
    cluster.start_server(absent);
    cluster.wait_for_registrations().await;
    assert_eq!(cluster.list_container_names().await, names);

    // The former voters return with logs that still list them.
    victims.iter().for_each(|&victim| cluster.start_server(victim));
    cluster.wait_for_registrations().await;
    let voters = cluster.wait_for_voters(&[]).await;
    let is_consistent = |index| cluster.has_raft_state(index) == voters.contains(&index);
    wait_until("the former voters delete their state", || (0..28).all(is_consistent)).await;
    assert_eq!(cluster.list_container_names().await, names);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_start_succeeds_without_two_voters() {
    let mut cluster = Cluster::start(9).await;
    cluster.create_container("storm").await;
    let lost = cluster.list_voters().await[..2].to_vec();
    cluster.kill_servers(0..9).await;
    (0..9).filter(|index| !lost.contains(index)).for_each(|index| cluster.start_server(index));
    cluster.wait_for_registrations().await;
    assert_eq!(cluster.list_container_names().await, ["storm"]);
    cluster.wait_for_state(lost[0], ServerState::Down).await;
    cluster.wait_for_voters(&lost).await;
}

/// Three voters commit a change, and two of them then lose it, so a majority of the disks lacks it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_that_survives_on_one_voter_is_not_lost() {
    let mut cluster = Cluster::start(5).await;
    let voters = cluster.list_voters().await;
    let old_disks = [0, 1].map(|rank| cluster.save_disk(voters[rank]));
    cluster.kill_servers(voters[3..].to_vec()).await;
    cluster.create_container("storm").await;
    cluster.kill_servers(voters[..3].to_vec()).await;
    [0, 1].into_iter().for_each(|rank| cluster.replace_disk(voters[rank], Some(&old_disks[rank])));
    [0, 1, 3, 4].into_iter().for_each(|rank| cluster.start_server(voters[rank]));
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    cluster.start_server(voters[2]);
    cluster.wait_for_registrations().await;
    assert_eq!(cluster.list_container_names().await, ["storm"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_with_empty_corrupt_or_old_disks_count_again_after_catching_up() {
    let mut cluster = Cluster::start(5).await;
    let voters = cluster.list_voters().await;
    // Enough entries for a snapshot, so that new voters cannot catch up from the log alone.
    let revocations = (0..2500).map(|id| cluster.execute(0, PoolRequest::RevokeCredential(CredentialId(id % 10))));
    assert!(join_all(revocations).await.iter().all(Result::is_ok));
    cluster.kill_servers(0..5).await;
    cluster.replace_disk(voters[0], None);
    let path = cluster.get_directory(voters[1]).join("raft-log");
    let mut contents = fs::read(&path).unwrap();
    contents[20] ^= 1;
    fs::write(&path, contents).unwrap();
    (0..5).for_each(|index| cluster.start_server(index));
    cluster.wait_for_registrations().await;
    let voters_now = cluster.wait_for_voters(&[]).await;

    // A follower returns with an old disk while the leader remembers its progress.
    let follower = voters_now[1];
    let old_disk = cluster.save_disk(follower);
    let earlier = cluster.create_container("storm").await;
    cluster.kill_servers([follower]).await;
    cluster.replace_disk(follower, Some(&old_disk));
    cluster.start_server(follower);
    assert_eq!(cluster.get_instance(follower).await.incarnation, Incarnation(3));
    cluster.wait_for_voters(&[]).await;

    // Now each repaired voter is needed for the quorum.
    let untouched = voters[2..].iter().copied().filter(|&voter| voter != follower);
    cluster.kill_servers(untouched.take(2)).await;
    assert!(cluster.create_container("after").await.id > earlier.id);
    assert_eq!(cluster.list_container_names().await, ["storm", "after"]);
    let catalog = cluster.get_node(cluster.list_running()[0]).watch_catalog().borrow().clone();
    assert_eq!(catalog.revoked_credentials.len(), 10);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn server_refuses_a_pool_service_that_has_lost_its_map() {
    let mut cluster = Cluster::start(6).await;
    let voters = cluster.list_voters().await;
    let witness = (0..6).find(|index| !voters.contains(index)).unwrap();
    let old_disks: Vec<_> = voters.iter().map(|&voter| cluster.save_disk(voter)).collect();
    for _ in 0..3 {
        cluster.kill_servers([witness]).await;
        cluster.replace_disk(witness, None);
        cluster.start_server(witness);
        cluster.wait_for_registrations().await;
    }
    cluster.kill_servers(0..6).await;
    for (&voter, disk) in voters.iter().zip(&old_disks) {
        cluster.replace_disk(voter, Some(disk));
        cluster.start_server(voter);
    }
    cluster.wait_for_registrations().await;
    cluster.start_server(witness);
    assert!(matches!(cluster.get_node(witness).wait_for_registration().await, Err(Error::Corrupt(_))));
}

/// The leader takes a voter for lost after 20 s, and plans its replacement while it has no quorum.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn majority_that_returns_after_a_long_outage_keeps_its_state() {
    let mut cluster = Cluster::start(5).await;
    cluster.create_container("storm").await;
    let followers = cluster.list_voters().await[2..].to_vec();
    cluster.kill_servers(followers.clone()).await;
    tokio::time::sleep(std::time::Duration::from_secs(26)).await;
    followers.iter().for_each(|&follower| cluster.start_server(follower));
    cluster.wait_for_registrations().await;
    cluster.wait_for_voters(&[]).await;
    assert_eq!(cluster.list_container_names().await, ["storm"]);
}
