//! Reconfiguration, and the adoption rules for restarted servers.

use std::time::Duration;

use epochstore_group::Event;
use epochstore_pool::{LossScope, MembershipChange};
use epochstore_protocol::{
    CommitPart, Epoch, Error, GroupRequest, Mutation, PoolReply, PoolRequest, ReadEpoch, ServerId, ServerState, Value,
    ValueData,
};
use epochstore_simulator::{CONTAINER, Cluster, Disk};

use crate::requests::{FIRST, KEY, LATEST, Requests, SECOND, Version, build_read, get_epoch};

/// Writes twice, and then cuts the power of all servers. Returns each server's disk as it was between the writes.
fn lose_power_after_two_writes(cluster: &mut Cluster) -> (Vec<Disk>, Version) {
    cluster.write(&[FIRST], 1);
    let old_disks = cluster.servers.iter().map(|server| server.disk.clone()).collect();
    let version = cluster.write(&[FIRST], 2);
    cluster.list_servers().into_iter().for_each(|server| cluster.crash_server(server));
    (old_disks, version)
}

fn list_servers_except(cluster: &Cluster, excluded: &[ServerId]) -> Vec<ServerId> {
    cluster.list_servers().into_iter().filter(|server| !excluded.contains(server)).collect()
}

fn iter_replica_pairs() -> impl Iterator<Item = (usize, usize)> {
    (0..4).flat_map(|first| (0..4).map(move |second| (first, second))).filter(|(first, second)| first != second)
}

#[track_caller]
fn assert_waiting_for(cluster: &mut Cluster, servers: &[ServerId]) {
    let Err(Error::GroupNotReady { reason, .. }) = cluster.read(FIRST, LATEST) else { panic!("the group is served") };
    let servers: Vec<_> = servers.iter().map(ServerId::to_string).collect();
    assert!(reason.contains(&format!("waiting for servers [{}]", servers.join(", "))), "{reason}");
}

#[test]
fn a_commit_completes_ten_message_delays_after_any_replica_is_marked_down() {
    for replica_index in 0..4 {
        let mut cluster = Cluster::start(1);
        cluster.write(&[FIRST], 1);
        cluster.kill_server(cluster.get_replicas(FIRST)[replica_index]);
        let start = cluster.now;
        cluster.write(&[FIRST], 2);
        // Every message and disk write takes 1 ms: three to install, up to four to record, three to commit.
        assert!(cluster.now - start <= Duration::from_millis(10), "{:?}", cluster.now - start);
    }
}

#[test]
fn a_change_of_another_member_is_only_a_log_entry() {
    let mut cluster = Cluster::start(1);
    let (leader, member) = (cluster.get_leader(FIRST), list_servers_except(&cluster, &cluster.get_replicas(FIRST))[0]);
    let key = *cluster.get_server(leader).disk.keys().next().unwrap();
    cluster.kill_server(member);
    cluster.run_until_idle();
    assert!(key.group == FIRST && cluster.get_server(leader).disk.contains_key(&key));
    let view = cluster.get_view(FIRST).unwrap();
    assert!(view.are_members_current && view.members.iter().all(|instance| instance.server != member));
}

#[test]
fn a_deposed_leader_neither_commits_nor_answers_latest_reads() {
    let mut cluster = Cluster::start(1);
    cluster.write(&[FIRST], 1);
    let deposed = cluster.get_leader(FIRST);
    let commit = cluster.build_commit(&[FIRST], 3);
    cluster.isolate_server(deposed);
    cluster.mark_down(&[deposed]);
    let version = cluster.write(&[FIRST], 2);
    cluster.cut_links.clear();
    let requests = [build_read(LATEST), GroupRequest::GetLastEpoch, GroupRequest::Commit(commit)];
    for token in requests.map(|request| cluster.submit_to(deposed, FIRST, request)) {
        assert!(cluster.wait_for_reply(token).is_err());
    }
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn an_idle_leader_that_never_saw_its_exclusion_takes_the_group_back() {
    let mut cluster = Cluster::start(1);
    let leader = cluster.get_leader(FIRST);
    cluster.isolate_server(leader);
    cluster.mark_down(&[leader]);
    let version = cluster.write(&[FIRST], 1);
    cluster.readmit_server(leader);
    cluster.heal_network();
    cluster.run_until_idle();
    assert!(cluster.get_view(FIRST).unwrap().last_epoch >= version.0);
    cluster.assert_no_obsolete_replicas();
}

#[test]
fn a_returning_leader_copies_the_index_in_chunks_and_obsolete_replicas_are_removed() {
    let mut cluster = Cluster::start_with(1, |options| options.transfer_chunk_bytes = 100);
    let leader = cluster.get_leader(FIRST);
    cluster.kill_server(leader);
    let version = (0..50).map(|content| cluster.write(&[FIRST], content)).last();
    let substitute = cluster.get_replicas(FIRST)[3];
    cluster.kill_server(substitute);
    cluster.start_servers(&[leader]);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(version));
    cluster.start_servers(&[substitute]);
    cluster.run_until_idle();
    cluster.assert_no_obsolete_replicas();
}

#[test]
fn power_loss_is_survived_if_any_two_replicas_never_return() {
    for (first, second) in iter_replica_pairs() {
        let mut cluster = Cluster::start(1);
        let replicas = cluster.get_replicas(FIRST);
        let (_, version) = lose_power_after_two_writes(&mut cluster);
        let lost = [replicas[first], replicas[second]];
        cluster.start_servers(&list_servers_except(&cluster, &lost));
        cluster.mark_down(&lost);
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
        cluster.write(&[FIRST], 3);
    }
}

#[test]
fn power_loss_is_survived_with_one_old_disk_and_one_corrupt_or_empty_disk() {
    for (old_index, damaged_index) in iter_replica_pairs() {
        let mut cluster = Cluster::start(1);
        let replicas = cluster.get_replicas(FIRST);
        let (old_disks, version) = lose_power_after_two_writes(&mut cluster);
        cluster.get_server(replicas[old_index]).disk = old_disks[replicas[old_index].0 as usize].clone();
        let disk = &mut cluster.get_server(replicas[damaged_index]).disk;
        if old_index < damaged_index {
            disk.clear();
        }
        disk.values_mut().for_each(|replica| replica.checkpoint.truncate(replica.checkpoint.len() / 2));
        cluster.start_servers(&cluster.list_servers());
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
        cluster.run_until_idle();
        cluster.assert_no_obsolete_replicas();
    }
}

#[test]
fn two_old_disks_that_start_first_wait_for_the_replicas_that_are_still_up() {
    let mut cluster = Cluster::start(1);
    let replicas = cluster.get_replicas(FIRST);
    let (old_disks, version) = lose_power_after_two_writes(&mut cluster);
    for server in &replicas[..2] {
        cluster.get_server(*server).disk = old_disks[server.0 as usize].clone();
    }
    cluster.start_servers(&list_servers_except(&cluster, &replicas[2..]));
    assert_waiting_for(&mut cluster, &replicas[2..]);
    cluster.run_for(Duration::from_secs(60));
    cluster.start_servers(&replicas[2..]);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn one_restarted_replica_is_not_trusted_alone() {
    let mut cluster = Cluster::start(1);
    let replicas = cluster.get_replicas(FIRST);
    let (old_disks, version) = lose_power_after_two_writes(&mut cluster);
    cluster.get_server(replicas[0]).disk = old_disks[replicas[0].0 as usize].clone();
    cluster.start_servers(&list_servers_except(&cluster, &replicas[1..]));
    cluster.mark_down(&replicas[1..]);
    assert_waiting_for(&mut cluster, &replicas[1..]);
    cluster.get_server(replicas[1]).disk.clear();
    cluster.start_servers(&replicas[1..2]);
    assert_waiting_for(&mut cluster, &replicas[2..]);
    cluster.start_servers(&replicas[3..]);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn one_replica_that_has_not_restarted_is_enough() {
    for survivor_index in 0..4 {
        let mut cluster = Cluster::start(1);
        let version = cluster.write(&[FIRST], 1);
        let mut victims = cluster.get_replicas(FIRST);
        victims.remove(survivor_index);
        victims.iter().for_each(|server| cluster.crash_server(*server));
        cluster.mark_down(&victims);
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
    }
}

#[test]
fn a_replica_that_scrub_found_damaged_is_rewritten_from_memory() {
    let mut cluster = Cluster::start(1);
    let replicas = cluster.get_replicas(FIRST);
    let version = cluster.write(&[FIRST], 1);
    for &server in &replicas[..2] {
        let replica = cluster.get_server(server).disk.values_mut().next().unwrap();
        replica.checkpoint.clear();
        let key = replica.key;
        cluster.deliver_event(server, Event::RewriteReplica(key));
    }
    cluster.run_for(Duration::from_millis(10));
    cluster.list_servers().into_iter().for_each(|server| cluster.crash_server(server));
    cluster.start_servers(&list_servers_except(&cluster, &replicas[2..]));
    cluster.mark_down(&replicas[2..]);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn a_stalled_group_answers_with_the_server_that_it_waits_for() {
    let mut cluster = Cluster::start(1);
    let backup = cluster.get_replicas(FIRST)[1];
    cluster.crash_server(backup);
    let commit = cluster.build_commit(&[FIRST], 1);
    assert!(matches!(cluster.commit(&commit), Err(Error::OutcomeUnknown(_))));
    assert_waiting_for(&mut cluster, &[backup]);
}

#[test]
fn a_leader_keeps_its_configuration_while_an_overloaded_backup_answers() {
    let mut cluster = Cluster::start(1);
    let backup = cluster.get_replicas(FIRST)[1];
    cluster.get_server(backup).disk_delay = Duration::from_secs(15);
    let commit = cluster.build_commit(&[FIRST], 1);
    let token = cluster.submit_request(FIRST, GroupRequest::Commit(commit));
    cluster.run_for(Duration::from_secs(12));
    assert_eq!(cluster.replies.get(&token), None);
    cluster.run_for(Duration::from_secs(40));
    cluster.wait_for_reply(token).unwrap();
}

#[test]
fn a_sealed_replica_blocks_the_old_leader_before_the_successor_is_recorded() {
    let mut cluster = Cluster::start(1);
    let deposed = cluster.get_leader(FIRST);
    let commit = cluster.build_commit(&[FIRST], 1);
    cluster.get_server(deposed).is_cut_from_pool = true;
    cluster.mark_down(&[deposed]);
    // The successor has the map already, and adopts its own log, but cannot record its configuration.
    cluster.get_server(cluster.get_leader(FIRST)).is_cut_from_pool = true;
    cluster.run_for(Duration::from_millis(20));
    let token = cluster.submit_to(deposed, FIRST, GroupRequest::Commit(commit));
    assert!(matches!(cluster.wait_for_reply(token), Err(Error::OutcomeUnknown(_))));
    cluster.heal_network();
    assert_eq!(cluster.read(FIRST, LATEST), Ok(None));
}

#[test]
fn a_leaders_checkpoint_keeps_the_records_that_it_has_not_applied() {
    let mut cluster = Cluster::start(1);
    let replicas = cluster.get_replicas(FIRST);
    let old_disk = cluster.get_server(replicas[1]).disk.clone();
    let commit = cluster.build_commit(&[FIRST], 1);
    let token = cluster.submit_commit(&commit);
    let key = *cluster.get_server(replicas[0]).disk.keys().next().unwrap();
    cluster.deliver_event(replicas[0], Event::RewriteReplica(key));
    let epoch = get_epoch(cluster.wait_for_reply(token).unwrap());
    cluster.list_servers().into_iter().for_each(|server| cluster.crash_server(server));
    cluster.get_server(replicas[1]).disk = old_disk;
    cluster.start_servers(&list_servers_except(&cluster, &replicas[2..]));
    cluster.mark_down(&replicas[2..]);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some((epoch, 1))));
}

#[test]
fn replaying_every_earlier_message_changes_nothing() {
    let mut cluster = Cluster::start(1);
    cluster.message_log = Some(Vec::new());
    let punch = cluster.build_metadata_commit(&[SECOND, FIRST], &Mutation::PunchValue(KEY));
    cluster.commit(&punch).unwrap();
    let leader = cluster.get_leader(FIRST);
    cluster.mark_down(&[leader]);
    cluster.write(&[SECOND, FIRST], 1);
    cluster.readmit_server(leader);
    let version = cluster.write(&[SECOND, FIRST], 2);
    cluster.run_for(Duration::from_secs(2));
    for (server, event) in cluster.message_log.take().unwrap() {
        cluster.deliver_event(server, event);
        cluster.run_for(Duration::from_millis(5));
        assert!(cluster.get_view(FIRST).unwrap().index.get_intent(punch.id).is_none());
        cluster.assert_no_obsolete_replicas();
    }
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn two_old_disks_do_not_replace_a_recorded_snapshot_until_it_is_deleted() {
    for is_snapshot_deleted in [false, true] {
        let mut cluster = Cluster::start(1);
        let replicas = cluster.get_replicas(FIRST);
        let (old_disks, version) = lose_power_after_two_writes(&mut cluster);
        let (container, name, epoch) = (CONTAINER, "step-2".to_owned(), version.0);
        let record = PoolRequest::RecordSnapshot { token: 1, container, name: name.clone(), epoch, lifetime: None };
        cluster.call_pool(&record).unwrap();
        for server in &replicas[..2] {
            cluster.get_server(*server).disk = old_disks[server.0 as usize].clone();
        }
        cluster.start_servers(&list_servers_except(&cluster, &replicas[2..]));
        cluster.mark_down(&replicas[2..]);
        assert_waiting_for(&mut cluster, &replicas[2..]);
        let error = cluster.read(FIRST, LATEST).unwrap_err().to_string();
        assert!(error.contains(r#"snapshot "step-2" of container "test""#), "{error}");
        if is_snapshot_deleted {
            let delete = PoolRequest::DeleteSnapshot { token: 2, container, name, is_expiring_only: false };
            cluster.call_pool(&delete).unwrap();
            assert_eq!(cluster.read(FIRST, LATEST).unwrap().unwrap().1, 1);
        } else {
            cluster.start_servers(&replicas[3..]);
            assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
        }
    }
}

/// Starts `FIRST` from two old disks that lack a snapshot of all groups. Deletes that before or after the start, and
/// reads at its epoch, as an open reader does.
fn assert_deleted_snapshot_is_unreadable(is_deleted_before_start: bool) {
    let mut cluster = Cluster::start(1);
    let (replicas, groups) = (cluster.get_replicas(FIRST), cluster.list_groups());
    cluster.write(&groups, 1);
    let old_disks = Vec::from_iter(cluster.servers.iter().map(|server| server.disk.clone()));
    let (container, name, (epoch, _)) = (CONTAINER, "step-2".to_owned(), cluster.write(&groups, 2));
    cluster.list_servers().into_iter().for_each(|server| cluster.crash_server(server));
    let record = PoolRequest::RecordSnapshot { token: 1, container, name: name.clone(), epoch, lifetime: None };
    cluster.call_pool(&record).unwrap();
    let delete = PoolRequest::DeleteSnapshot { token: 2, container, name, is_expiring_only: false };
    if is_deleted_before_start {
        cluster.call_pool(&delete).unwrap();
    }
    for server in &replicas[..2] {
        cluster.get_server(*server).disk = old_disks[server.0 as usize].clone();
    }
    cluster.start_servers(&list_servers_except(&cluster, &replicas[2..]));
    cluster.mark_down(&replicas[2..]);
    cluster.run_for(Duration::from_secs(3));
    cluster.call_pool(&delete).unwrap();
    assert_eq!(cluster.read(FIRST, LATEST).unwrap().unwrap().1, 1);
    let result = cluster.read(FIRST, ReadEpoch::Issued(epoch));
    assert!(matches!(result, Err(Error::EpochReclaimed { .. })), "the read at the lost epoch gives {result:?}");
}

#[test]
fn a_snapshot_whose_deletion_accepts_old_disks_becomes_unreadable() {
    assert_deleted_snapshot_is_unreadable(false);
}

#[test]
fn a_snapshot_that_is_deleted_before_old_disks_start_becomes_unreadable() {
    assert_deleted_snapshot_is_unreadable(true);
}

#[test]
fn an_accepted_loss_does_not_serve_a_snapshot_whose_writes_are_lost() {
    let mut cluster = Cluster::start(1);
    let (old_disks, version) = lose_power_after_two_writes(&mut cluster);
    let (container, name, epoch) = (CONTAINER, "step-2".to_owned(), version.0);
    let record = PoolRequest::RecordSnapshot { token: 1, container, name: name.clone(), epoch, lifetime: None };
    cluster.call_pool(&record).unwrap();
    cluster.update_pool(|pool, _| pool.forget_log_positions());
    for server in cluster.get_replicas(FIRST) {
        cluster.get_server(server).disk = old_disks[server.0 as usize].clone();
    }
    cluster.start_servers(&cluster.list_servers());
    let error = cluster.read(FIRST, LATEST).unwrap_err().to_string();
    assert!(error.contains(r#"snapshot "step-2" of container "test""#), "{error}");
    cluster.run_for(Duration::from_secs(120));
    cluster.call_pool(&PoolRequest::DeleteSnapshot { token: 2, container, name, is_expiring_only: false }).unwrap();
    assert_eq!(cluster.read(FIRST, LATEST).unwrap().unwrap().1, 1);
    assert!(matches!(cluster.read(FIRST, ReadEpoch::Issued(epoch)), Err(Error::EpochReclaimed { .. })));
    assert!(matches!(cluster.call_group(FIRST, GroupRequest::Close(epoch)), Err(Error::EpochReclaimed { .. })));
    let epoch_during_refusal = Epoch::from_unix_time(epoch.to_unix_time() + Duration::from_secs(60));
    assert_eq!(cluster.read(FIRST, ReadEpoch::Issued(epoch_during_refusal)).unwrap().unwrap().1, 1);
}

#[test]
fn an_accepted_loss_makes_only_the_lost_epochs_unreadable() {
    for has_old_disks in [false, true] {
        let mut cluster = Cluster::start(1);
        let kept = cluster.write(&[FIRST], 0);
        let (old_disks, last) = lose_power_after_two_writes(&mut cluster);
        cluster.update_pool(|pool, _| pool.forget_log_positions());
        for server in cluster.get_replicas(FIRST).into_iter().filter(|_| has_old_disks) {
            cluster.get_server(server).disk = old_disks[server.0 as usize].clone();
        }
        // The second start decodes the lost epochs from the image.
        for _ in 0..2 {
            cluster.start_servers(&cluster.list_servers());
            match cluster.read(FIRST, ReadEpoch::Issued(last.0)) {
                Err(Error::EpochReclaimed { horizon, .. }) if has_old_disks => {
                    assert_eq!(cluster.read(FIRST, ReadEpoch::Issued(horizon)).unwrap().unwrap().1, 1);
                }
                result => assert_eq!(result, Ok(Some(last))),
            }
            for version in [kept, cluster.write(&[FIRST], 3)] {
                assert_eq!(cluster.read(FIRST, ReadEpoch::Issued(version.0)), Ok(Some(version)));
            }
            cluster.run_for(Duration::from_secs(3));
            cluster.list_servers().into_iter().for_each(|server| cluster.crash_server(server));
        }
    }
}

/// Cuts the power, and restarts all but the last replica of `FIRST`. The first `emptied_count` replicas have empty disks.
fn lose_replicas(cluster: &mut Cluster, emptied_count: usize) -> ServerId {
    let replicas = cluster.get_replicas(FIRST);
    cluster.list_servers().into_iter().for_each(|server| cluster.crash_server(server));
    replicas[..emptied_count].iter().for_each(|server| cluster.get_server(*server).disk.clear());
    cluster.start_servers(&list_servers_except(cluster, &replicas[3..]));
    cluster.mark_down(&replicas[3..]);
    replicas[3]
}

fn accept_loss(cluster: &mut Cluster, lost_servers: &[ServerId]) {
    cluster.update_pool(|pool, _| {
        pool.forget_log_positions();
        pool.record_accepted_loss(LossScope {
            lost_servers: lost_servers.iter().copied().collect(),
            ..Default::default()
        });
    });
    cluster.run_for(Duration::from_secs(3));
}

#[test]
fn fewer_than_two_logs_are_not_adopted_while_a_silent_replica_is_not_declared_lost() {
    for emptied_count in [2, 3] {
        let mut cluster = Cluster::start(1);
        let version = cluster.write(&[FIRST], 1);
        let silent_server = lose_replicas(&mut cluster, emptied_count);
        accept_loss(&mut cluster, &[]);
        let error = cluster.read(FIRST, LATEST).unwrap_err().to_string();
        assert!(error.contains("--accept-loss"), "{error}");
        cluster.start_servers(&[silent_server]);
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
    }
}

#[test]
fn an_accepted_loss_does_not_cover_logs_that_are_missing_after_a_later_restart() {
    for emptied_count in [3, 4] {
        let mut cluster = Cluster::start(1);
        let version = cluster.write(&[FIRST], 1);
        let (replicas, servers) = (cluster.get_replicas(FIRST), cluster.list_servers());
        servers.iter().for_each(|server| cluster.crash_server(*server));
        accept_loss(&mut cluster, &[]);
        let take_disk = |server: &ServerId| (*server, std::mem::take(&mut cluster.get_server(*server).disk));
        let disks = Vec::from_iter(replicas[..emptied_count].iter().map(take_disk));
        cluster.start_servers(&servers);
        let error = cluster.read(FIRST, LATEST).unwrap_err().to_string();
        assert!(error.contains("--accept-loss"), "{error}");
        for (server, disk) in disks {
            cluster.crash_server(server);
            cluster.get_server(server).disk = disk;
            cluster.start_servers(&[server]);
        }
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
    }
}

#[test]
fn the_last_log_is_adopted_after_an_accepted_loss() {
    let mut cluster = Cluster::start(1);
    let version = cluster.write(&[FIRST], 1);
    let lost_server = lose_replicas(&mut cluster, 2);
    assert!(matches!(cluster.read(FIRST, LATEST), Err(Error::GroupNotReady { .. })));
    accept_loss(&mut cluster, &[lost_server]);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
    cluster.write(&[FIRST], 2);
}

#[test]
fn a_group_without_logs_serves_only_later_containers_after_an_accepted_loss() {
    let mut cluster = Cluster::start(1);
    let (epoch, _) = cluster.write(&[FIRST], 1);
    let lost_server = lose_replicas(&mut cluster, 3);
    accept_loss(&mut cluster, &[lost_server]);
    let request = PoolRequest::CreateContainer { token: 9, name: "new".into(), options: Default::default() };
    let Ok(PoolReply::Container(record)) = cluster.call_pool(&request) else { panic!("no container was created") };
    // The second round decodes the state from its image.
    for _ in 0..2 {
        for read_epoch in [LATEST, ReadEpoch::Issued(epoch)] {
            let result = cluster.read(FIRST, read_epoch);
            assert!(matches!(result, Err(Error::DataUnreadable(_))), "{result:?}");
        }
        let mut commit = cluster.build_metadata_commit(&[FIRST], &Mutation::PunchValue(KEY));
        assert!(matches!(cluster.commit(&commit), Err(Error::DataUnreadable(_))));
        commit.container = record.id;
        assert!(cluster.commit(&commit).unwrap() > epoch);
        cluster.run_for(Duration::from_secs(3));
        let servers = list_servers_except(&cluster, &[lost_server]);
        servers.iter().for_each(|server| cluster.crash_server(*server));
        cluster.start_servers(&servers);
    }
}

#[test]
fn old_disks_do_not_replace_a_reported_log() {
    for old_count in [2, 4] {
        let mut cluster = Cluster::start(1);
        let replicas = cluster.get_replicas(FIRST);
        cluster.write(&[FIRST], 1);
        let old_disks = Vec::from_iter(replicas.iter().map(|server| cluster.get_server(*server).disk.clone()));
        let version = cluster.write(&[FIRST], 2);
        cluster.run_for(Duration::from_secs(3));
        cluster.list_servers().into_iter().for_each(|server| cluster.crash_server(server));
        let current_disk = cluster.get_server(replicas[3]).disk.clone();
        for (server, disk) in replicas[..old_count].iter().zip(old_disks) {
            cluster.get_server(*server).disk = disk;
        }
        cluster.start_servers(&list_servers_except(&cluster, &replicas[old_count..]));
        cluster.mark_down(&replicas[old_count..]);
        let error = cluster.read(FIRST, LATEST).unwrap_err().to_string();
        assert!(error.contains("have old disks") && error.contains("--accept-loss"), "{error}");
        cluster.crash_server(replicas[3]);
        cluster.get_server(replicas[3]).disk = current_disk;
        cluster.start_servers(&replicas[3..]);
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
    }
}

#[test]
fn a_backup_that_applied_part_of_a_malformed_record_is_installed_again() {
    let submit_record = |content| {
        let mut cluster = Cluster::start(1);
        cluster.write(&[FIRST], 1);
        let commit = cluster.build_commit(&[FIRST], content);
        cluster.message_log = Some(Vec::new());
        let token = cluster.submit_commit(&commit);
        (cluster.message_log.take().unwrap().pop(), token, cluster)
    };
    // The backup gets the record of an equal pool, with another content than the leader's.
    let (_, token, mut cluster) = submit_record(2);
    let (Some((backup, Event::Peer { sender, group, message })), ..) = submit_record(3) else {
        panic!("the leader sent no record");
    };
    cluster.deliver_event(backup, Event::Peer { sender, group, message: [&message[..], &[0x7f]].concat().into() });
    assert!(matches!(cluster.wait_for_reply(token), Err(Error::OutcomeUnknown(_))));
    cluster.run_until_idle();
    cluster.assert_no_obsolete_replicas();
    let version = cluster.read(FIRST, LATEST).unwrap().unwrap();
    assert_eq!(version.1, 2);
    let mut others = cluster.get_replicas(FIRST);
    others.retain(|server| *server != backup);
    others.iter().for_each(|server| cluster.crash_server(*server));
    cluster.mark_down(&others);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn a_restart_does_not_wait_for_a_silent_slow_replica() {
    let mut cluster = Cluster::start(1);
    let (_, version) = lose_power_after_two_writes(&mut cluster);
    let late = cluster.get_replicas(FIRST)[3];
    cluster.isolate_server(late);
    cluster.start_servers(&cluster.list_servers());
    cluster.run_for(Duration::from_secs(5));
    assert_waiting_for(&mut cluster, &[late]);
    let change = MembershipChange::MarkSlow(cluster.get_instance(late), ServerState::Slow);
    cluster.update_pool(|pool, _| pool.change_membership(&[change]));
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn two_old_disks_do_not_replace_a_slow_replica_while_the_third_is_down() {
    let mut cluster = Cluster::start(1);
    let (old_disks, version) = lose_power_after_two_writes(&mut cluster);
    let replicas = cluster.get_replicas(FIRST);
    for server in &replicas[..2] {
        cluster.get_server(*server).disk = old_disks[server.0 as usize].clone();
    }
    cluster.isolate_server(replicas[3]);
    cluster.start_servers(&list_servers_except(&cluster, &replicas[2..3]));
    cluster.mark_down(&replicas[2..3]);
    let change = MembershipChange::MarkSlow(cluster.get_instance(replicas[3]), ServerState::Slow);
    cluster.update_pool(|pool, _| pool.change_membership(&[change]));
    cluster.run_for(Duration::from_secs(5));
    cluster.heal_network();
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn interrupted_failovers_keep_no_image_of_their_attempts() {
    let mut cluster = Cluster::start(1);
    let version = cluster.write(&[FIRST], 1);
    let replicas = cluster.get_replicas(FIRST);
    // Each restart of the last replica begins an attempt, whose install never reaches it.
    cluster.isolate_server(replicas[3]);
    for _ in 0..5 {
        cluster.crash_server(replicas[3]);
        cluster.start_servers(&replicas[3..]);
        cluster.run_for(Duration::from_millis(50));
    }
    for server in &replicas[..3] {
        assert_eq!(cluster.get_server(*server).disk.keys().filter(|key| key.group == FIRST).count(), 2);
    }
    cluster.heal_network();
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn a_backup_gets_all_lost_records_after_one_probe_interval() {
    let mut cluster = Cluster::start(1);
    cluster.write(&[FIRST], 1);
    let replicas = cluster.get_replicas(FIRST);
    cluster.cut_links.insert((replicas[0], replicas[1]));
    let value = Value { data: ValueData::Inline(vec![1; 1000].into()), checksum: 0 };
    let mut submit_record = || {
        let mutations = vec![Mutation::PutValue { key: KEY, value: value.clone() }; 800];
        let part = CommitPart { group: FIRST, stripes: Vec::new(), writes: vec![mutations] };
        let commit = cluster.build_commit_from_parts(vec![part]);
        let token = cluster.submit_commit(&commit);
        cluster.run_for(Duration::from_millis(3));
        token
    };
    // Several times the bytes that one answer retransmits.
    let tokens = Vec::from_iter((0..24).map(|_| submit_record()));
    cluster.cut_links.clear();
    let start = cluster.now;
    tokens.into_iter().for_each(|token| drop(cluster.wait_for_reply(token).unwrap()));
    assert!(cluster.now - start <= Duration::from_millis(300), "{:?}", cluster.now - start);
}
