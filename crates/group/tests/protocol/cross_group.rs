//! Two-phase commit.

use std::time::Duration;

use epochstore_protocol::{Commit, Epoch, Error, GroupId, GroupRequest, Mutation, Query, ReadEpoch, Value, ValueData};
use epochstore_simulator::{CONTAINER, Cluster};

use crate::requests::{ARRAY, FIRST, KEY, LATEST, Requests, SECOND, get_epoch, invalidate_receipt};

const THIRD: GroupId = GroupId(2);

/// Leaves an intent in `SECOND`, as a client does that stops after a retriable refusal.
fn abandon_commit(cluster: &mut Cluster, content: u32) -> Commit {
    let mut commit = cluster.build_commit(&[FIRST, SECOND, THIRD], content);
    invalidate_receipt(&mut commit, 2);
    assert!(matches!(cluster.commit(&commit), Err(Error::StaleMap { .. })));
    cluster.run_for(Duration::from_millis(20));
    assert!(cluster.get_view(SECOND).unwrap().index.get_intent(commit.id).is_some());
    cluster.repair_receipts(&mut commit);
    commit
}

/// Repeats `commit` until its result is final.
fn retry_commit(cluster: &mut Cluster, commit: &mut Commit) -> Result<Epoch, Error> {
    for _ in 0..100 {
        cluster.repair_receipts(commit);
        match cluster.commit(commit) {
            Err(Error::StaleMap { .. } | Error::GroupNotReady { .. } | Error::OutcomeUnknown(_)) => {
                cluster.run_for(Duration::from_millis(10));
            }
            result => return result,
        }
    }
    panic!("commit {} has no final result", commit.id);
}

#[test]
fn a_commit_to_all_groups_has_one_epoch_above_every_clock() {
    let mut cluster = Cluster::start(1);
    cluster.get_server(cluster.get_leader(SECOND)).clock_skew = Duration::from_secs(3600);
    let earlier = cluster.write(&[SECOND], 1);
    let groups = cluster.list_groups();
    let version = cluster.write(&groups, 2);
    assert!(version.0 > earlier.0);
    for group in groups {
        assert_eq!(cluster.read(group, LATEST), Ok(Some(version)));
    }
}

#[test]
fn a_reader_does_not_wait_for_a_stopped_client_whose_retry_commits_above_the_read() {
    let mut cluster = Cluster::start(1);
    let commit = abandon_commit(&mut cluster, 1);
    let read_epoch = Epoch::from_unix_time(cluster.get_unix_time() + Duration::from_secs(3600));
    let start = cluster.now;
    assert_eq!(cluster.read(SECOND, ReadEpoch::Issued(read_epoch)), Ok(None));
    assert!(cluster.now - start < Duration::from_millis(20));
    let epoch = cluster.commit(&commit).unwrap();
    assert!(epoch > read_epoch);
    assert_eq!(cluster.read(SECOND, LATEST), Ok(Some((epoch, 1))));
}

#[test]
fn an_abandoned_intent_is_aborted_and_its_stripe_is_freed() {
    let mut cluster = Cluster::start(1);
    let commit = abandon_commit(&mut cluster, 1);
    assert_eq!(cluster.classify_copy(SECOND, &commit.parts[1].stripes[0]), (0, 0));
    cluster.run_for(Duration::from_secs(9));
    assert_eq!(cluster.freed_stripes, [commit.parts[1].stripes[0].id]);
    assert_eq!(cluster.commit(&commit), Err(Error::Aborted));
    assert_eq!(cluster.read(SECOND, LATEST), Ok(None));
    cluster.run_until_idle();
}

#[test]
fn a_final_refusal_by_a_participant_aborts_every_part() {
    let mut cluster = Cluster::start(1);
    let fence = cluster.build_metadata_commit(&[THIRD], &Mutation::RaiseWriteFence(5));
    cluster.commit(&fence).unwrap();
    let mut commit = cluster.build_commit(&[FIRST, SECOND, THIRD], 1);
    commit.fence_token = Some(4);
    for _ in 0..2 {
        assert_eq!(cluster.commit(&commit), Err(Error::Fenced { token: 4, fence: 5 }));
    }
    cluster.run_for(Duration::from_millis(20));
    assert_eq!(cluster.freed_stripes, [commit.parts[1].stripes[0].id]);
    assert_eq!([FIRST, SECOND, THIRD].map(|group| cluster.read(group, LATEST)), [Ok(None), Ok(None), Ok(None)]);
}

#[test]
fn a_commit_is_atomic_whenever_its_coordinator_or_participant_crashes() {
    for (victim, crash_millisecond) in [FIRST, SECOND].into_iter().flat_map(|group| (0..16).map(move |ms| (group, ms)))
    {
        let mut cluster = Cluster::start(crash_millisecond);
        let mut commit = cluster.build_commit(&[FIRST, SECOND], 1);
        let token = cluster.submit_commit(&commit);
        cluster.run_for(Duration::from_millis(crash_millisecond));
        cluster.kill_server(cluster.get_leader(victim));
        let start = cluster.now;
        let first_result = cluster.wait_for_reply(token).map(get_epoch);
        let epoch = retry_commit(&mut cluster, &mut commit).unwrap();
        assert!(cluster.now - start < Duration::from_millis(100), "a timer was needed at {crash_millisecond} ms");
        assert!(first_result.is_err() || first_result == Ok(epoch));
        assert_eq!([FIRST, SECOND].map(|group| cluster.read(group, LATEST).unwrap()), [Some((epoch, 1)); 2]);
        cluster.run_until_idle();
    }
}

#[test]
fn a_condition_is_evaluated_only_after_an_intent_on_its_key_has_ended() {
    let mut cluster = Cluster::start(1);
    let abandoned = abandon_commit(&mut cluster, 1);
    let mut commit = cluster.build_commit(&[SECOND], 2);
    commit.parts[0].writes[0].insert(0, Mutation::Require { key: KEY, expected_epoch: None });
    assert!(matches!(cluster.commit(&commit), Err(Error::GroupNotReady { .. })));
    retry_commit(&mut cluster, &mut commit).unwrap();
    assert_eq!(cluster.commit(&abandoned), Err(Error::Aborted));
}

#[test]
fn a_rollback_ends_the_intents_below_its_epoch_first() {
    let mut cluster = Cluster::start(1);
    let restored = cluster.write(&[FIRST, SECOND], 1);
    let abandoned = abandon_commit(&mut cluster, 2);
    let epoch = Epoch::from_unix_time(cluster.get_unix_time());
    cluster.run_for(Duration::from_millis(1));
    cluster.write(&[FIRST, SECOND], 3);
    let mut rollback = cluster.build_metadata_commit(&[FIRST, SECOND], &Mutation::Rollback { object: None, epoch });
    retry_commit(&mut cluster, &mut rollback).unwrap();
    assert_eq!(cluster.commit(&abandoned), Err(Error::Aborted));
    for group in [FIRST, SECOND] {
        assert_eq!(cluster.read(group, LATEST).unwrap().unwrap().1, restored.1);
    }
}

#[test]
fn a_fenced_writer_gets_no_epoch_while_the_fence_is_prepared() {
    let mut cluster = Cluster::start(1);
    cluster.get_server(cluster.get_leader(FIRST)).disk_delay = Duration::from_millis(100);
    let fence = cluster.build_metadata_commit(&[FIRST, SECOND], &Mutation::RaiseWriteFence(5));
    let token = cluster.submit_commit(&fence);
    cluster.run_until(|cluster| cluster.get_view(SECOND).unwrap().index.get_intent(fence.id).is_some());
    let mut commit = cluster.build_commit(&[SECOND], 1);
    commit.fence_token = Some(4);
    assert_eq!(retry_commit(&mut cluster, &mut commit), Err(Error::Fenced { token: 4, fence: 5 }));
    cluster.wait_for_reply(token).unwrap();
}

#[test]
fn a_fenced_writer_aborts_only_a_fence_on_which_no_server_works() {
    for is_abandoned in [false, true] {
        let mut cluster = Cluster::start(1);
        let mut fence = cluster.build_commit(&[FIRST, SECOND, THIRD], 1);
        fence.parts.iter_mut().for_each(|part| part.writes[0].push(Mutation::RaiseWriteFence(5)));
        if is_abandoned {
            invalidate_receipt(&mut fence, 2);
        } else {
            let link = (cluster.get_leader(FIRST), cluster.get_leader(THIRD));
            cluster.cut_links.insert(link);
        }
        let token = cluster.submit_commit(&fence);
        cluster.run_for(Duration::from_millis(50));
        assert!(cluster.get_view(SECOND).unwrap().index.get_intent(fence.id).is_some());
        let mut commit = cluster.build_commit(&[SECOND], 2);
        commit.fence_token = Some(4);
        assert!(matches!(cluster.commit(&commit), Err(Error::GroupNotReady { .. })));
        cluster.run_for(Duration::from_millis(600));
        assert_eq!(cluster.commit(&commit).is_ok(), is_abandoned);
        cluster.cut_links.clear();
        assert_eq!(cluster.wait_for_reply(token).is_ok(), !is_abandoned);
    }
}

#[test]
fn a_message_that_is_lost_just_after_a_map_change_is_repeated_early() {
    let mut cluster = Cluster::start(1);
    let leaders = (cluster.get_leader(FIRST), cluster.get_leader(SECOND));
    let victim = cluster.list_servers().into_iter().find(|server| ![leaders.0, leaders.1].contains(server)).unwrap();
    cluster.kill_server(victim);
    cluster.run_for(Duration::from_millis(50));
    let (commit, start) = (cluster.build_commit(&[FIRST, SECOND], 1), cluster.now);
    cluster.cut_links.insert(leaders);
    let token = cluster.submit_commit(&commit);
    cluster.cut_links.clear();
    cluster.wait_for_reply(token).unwrap();
    assert!((100..250).contains(&(cluster.now - start).as_millis()), "{:?}", cluster.now - start);
}

#[test]
fn a_write_that_was_prepared_before_a_container_rollback_cannot_commit_above_it() {
    let mut cluster = Cluster::start(1);
    let epoch = cluster.write(&[FIRST, SECOND], 1).0;
    // Only a participant writes to the array.
    let mut commit = cluster.build_commit(&[FIRST, SECOND, THIRD], 2);
    let write = Mutation::WriteExtents { object: KEY.object, validated_epoch: epoch, extents: Vec::new() };
    commit.parts[1].writes[0].push(write);
    invalidate_receipt(&mut commit, 0);
    assert!(matches!(cluster.commit(&commit), Err(Error::StaleMap { .. })));
    let mut rollback = cluster.build_metadata_commit(&[FIRST, SECOND], &Mutation::Rollback { object: None, epoch });
    let minimum_epoch = retry_commit(&mut cluster, &mut rollback).unwrap();
    assert!(cluster.get_view(SECOND).unwrap().index.get_intent(commit.id).is_some());
    assert_eq!(retry_commit(&mut cluster, &mut commit), Err(Error::StaleHandle { minimum_epoch }));
}

#[test]
fn a_participant_that_its_coordinator_cannot_reach_is_reported() {
    let mut cluster = Cluster::start(1);
    let (coordinator, participant) = (cluster.get_leader(FIRST), cluster.get_leader(SECOND));
    // Ends the short retry interval that follows a failover.
    cluster.run_for(Duration::from_secs(1));
    cluster.cut_links.insert((coordinator, participant));
    let commit = cluster.build_commit(&[FIRST, SECOND], 1);
    cluster.submit_commit(&commit);
    cluster.run_for(Duration::from_millis(1200));
    assert_eq!(cluster.reported_servers, [participant].into());
}

#[test]
fn every_group_closes_the_epochs_of_all_writes_of_a_commit() {
    let mut cluster = Cluster::start(1);
    let put =
        Mutation::PutValue { key: KEY, value: Value { data: ValueData::Inline(vec![2, 0, 0, 0].into()), checksum: 0 } };
    let mut commit = cluster.build_commit(&[FIRST, SECOND], 1);
    commit.parts[1].writes.push(vec![put.clone()]);
    assert!(matches!(cluster.commit(&commit), Err(Error::InvalidArgument(_))));
    commit.parts[0].writes.push(vec![put]);
    let epoch = cluster.commit(&commit).unwrap();
    for group in [FIRST, SECOND] {
        assert_eq!(cluster.read(group, LATEST), Ok(Some((epoch.add_ticks(1), 2))));
        assert_eq!(cluster.read(group, ReadEpoch::Issued(epoch)), Ok(Some((epoch, 1))));
    }
}

#[test]
fn a_latest_read_sees_a_commit_that_another_group_has_shown() {
    let queries = [Query::Values(vec![KEY]), Query::EpochOnly(Some(KEY.object)), Query::EpochOnly(None)];
    for query in queries {
        let mut cluster = Cluster::start(1);
        let link = (cluster.get_leader(FIRST), cluster.get_leader(SECOND));
        let commit = cluster.build_commit(&[FIRST, SECOND], 1);
        cluster.submit_commit(&commit);
        cluster.run_until(|cluster| cluster.get_view(SECOND).unwrap().index.get_intent(commit.id).is_some());
        // Loses the decision, but not the record that precedes it.
        cluster.get_server(link.0).disk_delay = Duration::from_millis(50);
        cluster.run_for(Duration::from_millis(20));
        cluster.cut_links.insert(link);
        cluster.run_until(|cluster| cluster.get_view(FIRST).unwrap().index.has_value(CONTAINER, &KEY));
        cluster.cut_links.clear();
        let (epoch, _) = cluster.read(FIRST, LATEST).unwrap().unwrap();
        assert!(cluster.get_view(SECOND).unwrap().index.get_intent(commit.id).is_some());
        let request = GroupRequest::Read { container: CONTAINER, epoch: LATEST, query };
        assert_eq!(cluster.call_group(SECOND, request).map(get_epoch), Ok(epoch));
    }
}

#[test]
fn a_write_gets_no_epoch_while_the_destruction_of_its_array_is_prepared() {
    let mut cluster = Cluster::start(1);
    cluster.get_server(cluster.get_leader(FIRST)).disk_delay = Duration::from_millis(100);
    let destruction = cluster.build_metadata_commit(&[FIRST, SECOND], &Mutation::DestroyObject(ARRAY));
    let token = cluster.submit_commit(&destruction);
    cluster.run_until(|cluster| cluster.get_view(SECOND).unwrap().index.get_intent(destruction.id).is_some());
    let mut commit = cluster.build_commit(&[SECOND], 1);
    assert!(matches!(retry_commit(&mut cluster, &mut commit), Err(Error::NotFound(_))));
    cluster.wait_for_reply(token).unwrap();
}

#[test]
fn a_write_that_was_prepared_before_a_destruction_cannot_commit_above_it() {
    let mut cluster = Cluster::start(1);
    let abandoned = abandon_commit(&mut cluster, 1);
    // The write's coordinator gets no tombstone.
    let destruction = cluster.build_metadata_commit(&[SECOND], &Mutation::DestroyObject(ARRAY));
    cluster.commit(&destruction).unwrap();
    assert_eq!(cluster.commit(&abandoned), Err(Error::Aborted));
}

/// Leaves an intent that destroys `ARRAY` in `FIRST` and in `SECOND`.
fn abandon_destruction(cluster: &mut Cluster) {
    let mut commit = cluster.build_commit(&[THIRD], 1);
    commit.parts.extend(cluster.build_metadata_commit(&[FIRST, SECOND], &Mutation::DestroyObject(ARRAY)).parts);
    invalidate_receipt(&mut commit, 0);
    cluster.commit(&commit).unwrap_err();
}

#[test]
fn a_rollback_passes_continual_destructions_in_one_attempt() {
    let mut cluster = Cluster::start(1);
    let epoch = cluster.write(&[FIRST, SECOND], 1).0;
    abandon_destruction(&mut cluster);
    let rollback = cluster.build_metadata_commit(&[FIRST, SECOND], &Mutation::Rollback { object: None, epoch });
    let token = cluster.submit_commit(&rollback);
    for _ in 0..30 {
        cluster.run_for(Duration::from_millis(50));
        abandon_destruction(&mut cluster);
    }
    let version = cluster.read(SECOND, LATEST).unwrap().unwrap();
    assert_eq!(cluster.wait_for_reply(token).map(get_epoch), Ok(version.0));
}

#[test]
fn a_write_aborts_a_destruction_whose_client_has_stopped() {
    let mut cluster = Cluster::start(1);
    abandon_destruction(&mut cluster);
    let mut commit = cluster.build_commit(&[SECOND], 1);
    retry_commit(&mut cluster, &mut commit).unwrap();
}

#[test]
fn a_container_rollback_passes_a_concurrent_array_rollback_in_one_attempt() {
    let mut cluster = Cluster::start(1);
    let epoch = cluster.write(&[FIRST, SECOND], 1).0;
    let rollback = cluster.build_metadata_commit(&[FIRST, SECOND], &Mutation::Rollback { object: None, epoch });
    let mut array_rollback = cluster.build_metadata_commit(&[SECOND, FIRST], &Mutation::DestroyObject(ARRAY));
    for part in &mut array_rollback.parts {
        part.writes[0].push(Mutation::Rollback { object: Some(KEY.object), epoch });
    }
    let [token, _] = [&rollback, &array_rollback].map(|commit| cluster.submit_commit(commit));
    cluster.wait_for_reply(token).unwrap();
}

#[test]
fn the_older_of_two_conflicting_rollbacks_passes_in_one_attempt() {
    for is_older_late in [true, false] {
        let mut cluster = Cluster::start(1);
        let epoch = cluster.write(&[FIRST, SECOND], 1).0;
        let prompt_servers = [cluster.get_replicas(FIRST), cluster.get_replicas(SECOND)].concat();
        let mut replicas = cluster.list_groups().into_iter().map(|group| (group, cluster.get_replicas(group)));
        let (late_group, late_server) = replicas
            .find_map(|(group, servers)| Some((group, servers.into_iter().find(|it| !prompt_servers.contains(it))?)))
            .unwrap();
        cluster.get_server(late_server).disk_delay = Duration::from_secs(2);
        let [older, newer] = [is_older_late, !is_older_late].map(|is_late| {
            let groups = &[FIRST, SECOND, late_group][..2 + usize::from(is_late)];
            let mut commit = cluster.build_metadata_commit(groups, &Mutation::Rollback { object: None, epoch });
            commit.parts.iter_mut().for_each(|part| part.writes[0].push(Mutation::DestroyObject(ARRAY)));
            commit
        });
        let [late, prompt] = if is_older_late { [&older, &newer] } else { [&newer, &older] };
        let late_token = cluster.submit_commit(late);
        cluster.run_until(|cluster| cluster.get_view(SECOND).unwrap().index.get_intent(late.id).is_some());
        let prompt_token = cluster.submit_commit(prompt);
        let result = cluster.wait_for_reply(if is_older_late { late_token } else { prompt_token });
        assert!(result.is_ok(), "is_older_late={is_older_late}: {result:?}");
    }
}

#[test]
fn an_intent_outlasts_its_timeout_while_its_commit_waits_for_a_late_vote() {
    let mut cluster = Cluster::start_with(1, |options| options.intent_timeout = Duration::from_secs(2));
    let prompt_servers = [cluster.get_replicas(FIRST), cluster.get_replicas(SECOND)].concat();
    let find_late_replica = |group| {
        let server = cluster.get_replicas(group).into_iter().find(|server| !prompt_servers.contains(server))?;
        Some((group, server))
    };
    let (late_group, late_server) = cluster.list_groups().into_iter().find_map(find_late_replica).unwrap();
    cluster.get_server(late_server).disk_delay = Duration::from_secs(7);
    let commit = cluster.build_commit(&[FIRST, SECOND, late_group], 1);
    assert!(matches!(cluster.commit(&commit), Err(Error::GroupNotReady { .. })));
    // The retry of a late client.
    cluster.run_for(Duration::from_secs(10));
    retry_commit(&mut cluster, &mut commit.clone()).unwrap();
}
