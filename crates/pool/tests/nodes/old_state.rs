//! The pool service never continues from old state, unless the operator accepts the loss.

use std::time::Duration;

use epochstore_protocol::{
    CredentialId, Epoch, Error, GroupId, PoolReply, PoolRequest, ReplicaSummary, Result, ServerState, get_unix_time,
};
use tempfile::TempDir;
use tokio::time::timeout;

use crate::cluster::Cluster;

const REFUSAL_TIMEOUT: Duration = Duration::from_secs(60);

async fn store_catalogs(cluster: &Cluster) {
    for index in cluster.list_running() {
        assert_eq!(cluster.execute(index, PoolRequest::StoreCatalog).await, Ok(PoolReply::Done));
    }
}

/// Lists the containers through the voter `index` until the error contains `expected`. No attempt may succeed.
async fn wait_for_refusal(cluster: &Cluster, index: usize, expected: &str) {
    let list_containers = || cluster.get_node(index).execute_request(PoolRequest::ListContainers);
    let attempts = async { while !list_containers().await.unwrap_err().to_string().contains(expected) {} };
    timeout(REFUSAL_TIMEOUT, attempts).await.expect(expected);
}

async fn recover_service(cluster: &Cluster, index: usize, lost: &[usize], is_loss_accepted: bool) -> Result<PoolReply> {
    let get_address = |&index: &usize| cluster.make_options(index, Default::default()).advertised_address;
    let lost_servers = lost.iter().map(get_address).collect();
    cluster
        .execute(index, PoolRequest::Recover { lost_servers, is_loss_accepted, retained_credentials: Vec::new() })
        .await
}

fn save_disks(cluster: &Cluster, indexes: &[usize]) -> Vec<(usize, TempDir)> {
    indexes.iter().map(|&index| (index, cluster.save_disk(index))).collect()
}

fn restore_disks(cluster: &Cluster, disks: &[(usize, TempDir)]) {
    disks.iter().for_each(|(index, disk)| cluster.replace_disk(*index, Some(disk)));
}

/// Returns a pool of five in which only the stopped server 2 has the container "storm".
async fn start_without_the_last_current_voter() -> Cluster {
    let mut cluster = Cluster::start(5).await;
    cluster.kill_servers([3, 4]).await;
    for index in [3, 4] {
        cluster.wait_for_state(index, ServerState::Down).await;
    }
    store_catalogs(&cluster).await;
    let old_disks = save_disks(&cluster, &[0, 1]);
    cluster.create_container("storm").await;
    store_catalogs(&cluster).await;
    cluster.kill_servers(0..3).await;
    restore_disks(&cluster, &old_disks);
    [0, 1, 3, 4].into_iter().for_each(|index| cluster.start_server(index));
    wait_for_refusal(&cluster, 0, "were down or lagging").await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_that_were_down_and_two_old_disks_wait_for_the_fifth() {
    let mut cluster = start_without_the_last_current_voter().await;
    cluster.start_server(2);
    cluster.wait_for_registrations().await;
    assert_eq!(cluster.list_container_names().await, ["storm"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accepted_loss_ends_the_wait_and_the_server_with_the_lost_change_is_refused() {
    let mut cluster = start_without_the_last_current_voter().await;
    assert!(recover_service(&cluster, 0, &[2], false).await.unwrap_err().to_string().contains("--accept-loss"));
    recover_service(&cluster, 0, &[2], true).await.unwrap();
    cluster.wait_for_registrations().await;
    assert!(cluster.list_container_names().await.is_empty());
    cluster.create_container("newer").await;
    cluster.start_server(2);
    assert!(matches!(cluster.get_node(2).wait_for_registration().await, Err(Error::Corrupt(_))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_voters_and_one_old_disk_wait_for_the_other_servers() {
    let mut cluster = Cluster::start(8).await;
    let former = cluster.list_voters().await[2..].to_vec();
    let old_disks = save_disks(&cluster, &former[..1]);
    cluster.kill_servers(former[1..].to_vec()).await;
    cluster.wait_for_voters(&former[1..]).await;
    cluster.create_container("storm").await;
    cluster.kill_servers(0..8).await;
    restore_disks(&cluster, &old_disks);
    former.iter().for_each(|&index| cluster.start_server(index));
    wait_for_refusal(&cluster, former[0], "more servers must confirm").await;
    (0..8).filter(|index| !former.contains(index)).for_each(|index| cluster.start_server(index));
    cluster.wait_for_registrations().await;
    assert_eq!(cluster.list_container_names().await, ["storm"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stored_catalog_of_another_server_stops_old_voters_and_survives_their_recovery() {
    let mut cluster = Cluster::start(6).await;
    let voters = cluster.list_voters().await;
    cluster.create_container("older").await;
    let old_disks = save_disks(&cluster, &voters);
    let container = cluster.create_container("storm").await.id;
    for request in
        [PoolRequest::SetQuota { container, limit_bytes: Some(9) }, PoolRequest::RevokeCredential(CredentialId(7))]
    {
        cluster.execute(0, request).await.unwrap();
    }
    store_catalogs(&cluster).await;
    cluster.kill_servers(0..6).await;
    restore_disks(&cluster, &old_disks);
    let witness = (0..6).find(|index| !voters.contains(index)).unwrap();
    [witness].iter().chain(&voters).for_each(|&index| cluster.start_server(index));
    wait_for_refusal(&cluster, voters[0], "older than a server's map or catalog").await;
    assert!(matches!(recover_service(&cluster, 0, &[], false).await, Err(Error::ConditionFailed(_))));
    recover_service(&cluster, 0, &[], true).await.unwrap();
    cluster.wait_for_registrations().await;
    assert_eq!(cluster.list_container_names().await, ["older", "storm"]);
    let catalog = cluster.get_node(0).watch_catalog().borrow().clone();
    assert_eq!(catalog.quotas[&container].limit_bytes, 9);
    assert!(catalog.revoked_credentials.contains(&CredentialId(7)));
}

/// A horizon changes the catalog's version, but not the entry that the catalog proves.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_voters_wait_beside_a_catalog_with_a_later_horizon() {
    let mut cluster = Cluster::start(6).await;
    let voters = cluster.list_voters().await;
    let witness = (0..6).find(|index| !voters.contains(index)).unwrap();
    let container = cluster.create_container("storm").await.id;
    store_catalogs(&cluster).await;
    let old_disks = save_disks(&cluster, &voters);
    let limit = Epoch::ZERO.compute_successor(GroupId(0), get_unix_time());
    cluster.execute(witness, PoolRequest::AdvanceHorizon { container, limit, is_urgent: true }).await.unwrap();
    cluster.kill_servers(voters.clone()).await;
    restore_disks(&cluster, &old_disks);
    voters.iter().for_each(|&index| cluster.start_server(index));
    wait_for_refusal(&cluster, voters[0], "older than a server's map or catalog").await;
    recover_service(&cluster, voters[0], &[], false).await.unwrap();
    cluster.wait_for_registrations().await;
    assert!(matches!(cluster.execute(witness, PoolRequest::ListContainers).await, Ok(PoolReply::Containers(_))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voter_whose_failure_is_in_no_stored_map_has_no_old_disk() {
    let mut cluster = Cluster::start(5).await;
    store_catalogs(&cluster).await;
    let old_disks = save_disks(&cluster, &[0, 1]);
    let identity_paths = [4, 2].map(|index| cluster.get_directory(index).join("identity"));
    let first_identity = std::fs::read(&identity_paths[0]).unwrap();
    cluster.kill_servers([3]).await;
    cluster.wait_for_state(3, ServerState::Down).await;
    store_catalogs(&cluster).await;
    let identities = [first_identity, std::fs::read(&identity_paths[1]).unwrap()];
    cluster.kill_servers([4]).await;
    cluster.wait_for_state(4, ServerState::Down).await;
    cluster.create_container("storm").await;
    cluster.kill_servers(0..3).await;
    restore_disks(&cluster, &old_disks);
    // A server stores a map up to 3 s after its voter has logged it.
    identity_paths.iter().zip(identities).for_each(|(path, identity)| std::fs::write(path, identity).unwrap());
    (0..5).for_each(|index| cluster.start_server(index));
    cluster.wait_for_registrations().await;
    assert_eq!(cluster.list_container_names().await, ["storm"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_absent_voters_and_two_old_disks_are_no_incomplete_restore() {
    let mut cluster = Cluster::start(5).await;
    store_catalogs(&cluster).await;
    let old_disks = save_disks(&cluster, &[0, 1]);
    cluster.kill_servers([3, 4]).await;
    for index in [3, 4] {
        cluster.wait_for_state(index, ServerState::Down).await;
    }
    let last_container = cluster.create_container("storm").await.id;
    store_catalogs(&cluster).await;
    cluster.kill_servers(0..3).await;
    restore_disks(&cluster, &old_disks);
    cluster.start_server(2);
    let (group, configuration) = (GroupId(0), Default::default());
    let replica = ReplicaSummary { group, configuration, has_served: false, log_position: 1, last_container };
    cluster.get_node(2).report_stored_replicas(vec![replica]);
    [0, 1, 3, 4].into_iter().for_each(|index| cluster.start_server(index));
    cluster.wait_for_registrations().await;
    assert_eq!(cluster.list_container_names().await, ["storm"]);
}
