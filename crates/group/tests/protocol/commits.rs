//! The log, single-group commits and reads.

use std::time::Duration;

use bytes::Bytes;
use epochstore_group::Event;
use epochstore_protocol::{Epoch, Error, Generation, GroupId, GroupRequest, Mutation, PoolRequest, ReadEpoch};
use epochstore_simulator::{CONTAINER, Cluster};
use rand::Rng;

use crate::requests::{FIRST, KEY, LATEST, Requests, build_read, get_epoch, invalidate_receipt};

#[test]
fn reads_return_the_version_at_their_epoch_and_the_pool_becomes_idle() {
    let mut cluster = Cluster::start(1);
    assert!(cluster.list_groups().into_iter().all(|group| cluster.get_view(group).is_some()));
    let (first, second) = (cluster.write(&[FIRST], 1), cluster.write(&[FIRST], 2));
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(second)));
    assert_eq!(cluster.read(FIRST, ReadEpoch::Issued(first.0)), Ok(Some(first)));
    assert_eq!(cluster.read(FIRST, ReadEpoch::Unverified(Epoch(first.0.0 - 1))), Ok(None));
    cluster.run_until_idle();
    cluster.assert_no_obsolete_replicas();
}

#[test]
fn a_commit_waits_for_the_slowest_disk_without_retransmitting_or_reporting() {
    for replica_index in 0..4 {
        let mut cluster = Cluster::start(1);
        cluster.get_server(cluster.get_replicas(FIRST)[replica_index]).disk_delay = Duration::from_secs(3);
        let mut commit = cluster.build_commit(&[FIRST], 1);
        commit.parts[0].writes[0].extend(vec![Mutation::PunchValue(KEY); 2000]);
        let (start, start_bytes) = (cluster.now, cluster.message_bytes);
        cluster.commit(&commit).unwrap();
        assert!(cluster.now - start >= Duration::from_secs(3));
        assert!(cluster.message_bytes - start_bytes < 4 * epochstore_protocol::encode(&commit).len());
        assert!(cluster.reported_servers.is_empty());
    }
}

#[test]
fn a_silent_backup_is_reported_and_catches_up() {
    let mut cluster = Cluster::start(1);
    let backup = cluster.get_replicas(FIRST)[2];
    cluster.isolate_server(backup);
    let commit = cluster.build_commit(&[FIRST], 1);
    let token = cluster.submit_commit(&commit);
    cluster.run_for(Duration::from_millis(1100));
    assert_eq!(Vec::from_iter(cluster.reported_servers.clone()), [backup]);
    assert!(!cluster.replies.contains_key(&token));
    cluster.heal_network();
    cluster.wait_for_reply(token).unwrap();
}

#[test]
fn a_repeated_commit_returns_its_first_result_even_with_stale_receipts() {
    let mut cluster = Cluster::start(1);
    let mut commit = cluster.build_commit(&[FIRST], 1);
    let first_token = cluster.submit_commit(&commit);
    invalidate_receipt(&mut commit, 0);
    let epoch = cluster.commit(&commit).unwrap();
    assert_eq!(cluster.wait_for_reply(first_token).map(get_epoch), Ok(epoch));
    let later = cluster.write(&[FIRST], 2);
    cluster.kill_server(cluster.get_leader(FIRST));
    assert_eq!(cluster.commit(&commit), Ok(epoch));
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(later)));
}

#[test]
fn a_completed_or_expired_commit_is_never_applied_again() {
    let mut cluster = Cluster::start(1);
    let completed = cluster.build_commit(&[FIRST], 1);
    cluster.commit(&completed).unwrap();
    let mut expiring = cluster.build_commit(&[FIRST], 2);
    expiring.completed_below = expiring.id.sequence;
    let epoch = cluster.commit(&expiring).unwrap();
    assert!(matches!(cluster.commit(&completed), Err(Error::Expired { .. })));
    cluster.run_for(Duration::from_secs(59));
    assert_eq!(cluster.commit(&expiring), Ok(epoch));
    cluster.run_until_idle();
    assert!(matches!(cluster.commit(&expiring), Err(Error::Expired { .. })));
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some((epoch, 2))));
}

#[test]
fn stale_receipts_are_refused_until_the_client_repairs_them() {
    let mut cluster = Cluster::start(1);
    let mut commit = cluster.build_commit(&[FIRST], 1);
    let holder = commit.parts[0].stripes[0].receipts[0].server;
    cluster.crash_server(holder);
    cluster.start_servers(&[holder]);
    assert_eq!(cluster.commit(&commit), Err(Error::StaleMap { current: cluster.placement.get_map().version }));
    cluster.repair_receipts(&mut commit);
    cluster.commit(&commit).unwrap();
}

#[test]
fn a_final_refusal_stays_after_its_cause_is_gone() {
    let mut cluster = Cluster::start(1);
    cluster.write(&[FIRST], 1);
    let mut commit = cluster.build_commit(&[FIRST], 2);
    commit.parts[0].writes[0].insert(0, Mutation::Require { key: KEY, expected_epoch: None });
    assert!(matches!(cluster.commit(&commit), Err(Error::ConditionFailed(_))));
    let punch = cluster.build_metadata_commit(&[FIRST], &Mutation::PunchValue(KEY));
    cluster.commit(&punch).unwrap();
    assert!(matches!(cluster.commit(&commit), Err(Error::ConditionFailed(_))));
}

#[test]
fn a_closed_epoch_stays_closed_under_a_successor_with_a_slower_clock() {
    let mut cluster = Cluster::start(1);
    let future = Epoch::from_unix_time(cluster.get_unix_time() + Duration::from_secs(3600));
    assert!(matches!(cluster.read(FIRST, ReadEpoch::Unverified(future)), Err(Error::EpochInFuture { .. })));
    assert_eq!(cluster.read(FIRST, ReadEpoch::Issued(future)), Ok(None));
    cluster.kill_server(cluster.get_leader(FIRST));
    let (epoch, _) = cluster.write(&[FIRST], 1);
    assert!(epoch > future);
    assert_eq!(cluster.call_group(FIRST, GroupRequest::Close(future)).map(get_epoch), Ok(epoch));
}

#[test]
fn absurd_epochs_and_generations_do_not_affect_other_clients() {
    let mut cluster = Cluster::start(1);
    let mut commit = cluster.build_commit(&[FIRST], 1);
    commit.minimum_epoch = Epoch::MAX;
    assert!(matches!(cluster.commit(&commit), Err(Error::EpochInFuture { .. })));
    for request in [GroupRequest::Close(Epoch::MAX), build_read(ReadEpoch::Issued(Epoch::MAX))] {
        assert!(matches!(cluster.call_group(FIRST, request), Err(Error::EpochInFuture { .. })));
    }
    (commit.minimum_epoch, commit.id.generation) = (Epoch::ZERO, Generation(u32::MAX));
    assert!(matches!(cluster.commit(&commit), Err(Error::InvalidArgument(_))));
    commit.id.generation = Generation(cluster.get_generation().0 + 86_400);
    cluster.commit(&commit).unwrap();
    cluster.run_for(Duration::from_secs(200));
    let (epoch, _) = cluster.write(&[FIRST], 2);
    assert!(epoch.to_unix_time() <= cluster.get_unix_time());
}

#[test]
fn malformed_requests_and_messages_change_nothing() {
    let mut cluster = Cluster::start(1);
    let version = cluster.write(&[FIRST], 1);
    let mut commits = [&[FIRST, FIRST][..], &[FIRST], &[FIRST], &[FIRST]].map(|groups| cluster.build_commit(groups, 2));
    commits[1].parts.clear();
    commits[2].parts[0].stripes[0].receipts.pop();
    let oversized = Mutation::PunchDkey { object: KEY.object, dkey: vec![0; 4096].into() };
    commits[3].parts[0].writes[0].extend(vec![oversized; 4200]);
    for commit in commits {
        assert!(matches!(cluster.call_group(FIRST, GroupRequest::Commit(commit)), Err(Error::InvalidArgument(_))));
    }
    let leader = cluster.get_leader(FIRST);
    let token = cluster.submit_to(leader, GroupId(cluster.list_groups().len() as u16), GroupRequest::GetLastEpoch);
    assert!(matches!(cluster.wait_for_reply(token), Err(Error::InvalidArgument(_))));
    for _ in 0..1000 {
        // An unknown variant, or one whose first field is truncated.
        let message = Bytes::from(vec![cluster.rng.random(), 0x80]);
        cluster.deliver_event(leader, Event::Peer { sender: cluster.get_instance(leader), group: FIRST, message });
    }
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
    cluster.write(&[FIRST], 3);
}

#[test]
fn checkpoints_bound_the_log_at_a_constant_cost_per_commit() {
    let mut cluster = Cluster::start_with(1, |options| options.checkpoint_log_bytes_min = 1024);
    let mut costs = Vec::new();
    for commit_count in [500, 4000] {
        let start_bytes = cluster.written_bytes;
        for content in 0..commit_count {
            cluster.write(&[FIRST], content);
        }
        costs.push((cluster.written_bytes - start_bytes) / commit_count as usize);
    }
    assert!(costs[1] < 2 * costs[0], "bytes written per commit: {costs:?}");
    for replica in cluster.servers.iter().flat_map(|server| server.disk.values()) {
        let log_bytes: usize = replica.records.iter().map(Bytes::len).sum();
        assert!(log_bytes <= 1024 + 2 * replica.checkpoint.len());
    }
}

#[test]
fn a_deleted_container_is_refused_and_its_state_is_dropped() {
    let mut cluster = Cluster::start(1);
    let commit = cluster.build_commit(&[FIRST], 1);
    cluster.commit(&commit).unwrap();
    cluster.call_pool(&PoolRequest::DeleteContainer(CONTAINER)).unwrap();
    cluster.run_until_idle();
    assert_eq!(cluster.get_view(FIRST).unwrap().index.list_containers(), []);
    assert!(matches!(cluster.read(FIRST, LATEST), Err(Error::NotFound(_))));
    let late = cluster.build_commit(&[FIRST], 2);
    assert!(matches!(cluster.commit(&late), Err(Error::NotFound(_))));
    assert_eq!(cluster.classify_copy(FIRST, &late.parts[0].stripes[0]), (1, 0));
}

#[test]
fn an_early_fence_refuses_the_stripes_of_a_commit_but_not_its_id_also_after_a_failover() {
    let mut cluster = Cluster::start(1);
    let mut commit = cluster.build_commit(&[FIRST], 1);
    cluster.run_for(Duration::from_secs(5));
    cluster.call_group(FIRST, GroupRequest::Expire(commit.id.generation)).unwrap();
    cluster.run_for(Duration::from_secs(1));
    let leader = cluster.get_leader(FIRST);
    cluster.kill_server(leader);
    cluster.run_for(Duration::from_secs(1));
    cluster.repair_receipts(&mut commit);
    assert_eq!(cluster.commit(&commit), Err(Error::Expired { fence: commit.id.generation }));
    commit.parts = cluster.build_commit(&[FIRST], 1).parts;
    cluster.commit(&commit).unwrap();
}
