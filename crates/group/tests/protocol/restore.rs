//! Restarts of the whole pool from its newest disks, and from earlier copies of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochstore_group::InjectedFault;
use epochstore_protocol::{Epoch, Error, GroupId, GroupReply, GroupRequest, ReadEpoch, Result};
use epochstore_simulator::Cluster;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::requests::{FIRST, LATEST, Requests, SECOND, Version, build_read, get_epoch, get_version};

const SEED_COUNT: u64 = 24;
const ROUND_COUNT: u32 = 8;
const ATTEMPT_COUNT_MAX: usize = 20;

/// What clients have been told in one history of the pool.
#[derive(Clone, Default)]
struct History {
    writes: BTreeMap<GroupId, BTreeSet<Version>>,
    epochs: BTreeSet<Epoch>,
}

/// Repeats `request` as a client does.
fn call_until_answered(cluster: &mut Cluster, group: GroupId, request: &GroupRequest) -> Result<GroupReply> {
    let mut results = (0..ATTEMPT_COUNT_MAX).map(|_| cluster.call_group(group, request.clone()));
    results.find(|result| !matches!(result, Err(Error::GroupNotReady { .. }))).expect("the group answers")
}

/// Leaves most groups idle, so that their logs end at different epochs.
fn run_operations(cluster: &mut Cluster, history: &mut History) {
    for _ in 0..cluster.rng.random_range(0..4) {
        let (delay, group_count) = (cluster.rng.random_range(0..300), cluster.rng.random_range(1..3));
        cluster.run_for(Duration::from_millis(delay));
        let groups = Vec::from_iter(cluster.list_groups().choose_multiple(&mut cluster.rng, group_count).copied());
        let request = match cluster.rng.random_range(0..4) {
            0 => build_read(LATEST),
            1 => GroupRequest::Close(Epoch::from_unix_time(cluster.get_unix_time())),
            _ => {
                let content = cluster.rng.random();
                let version = cluster.write(&groups, content);
                groups.iter().for_each(|&group| _ = history.writes.entry(group).or_default().insert(version));
                history.epochs.insert(version.0);
                continue;
            }
        };
        history.epochs.insert(get_epoch(call_until_answered(cluster, groups[0], &request).unwrap()));
    }
}

/// Returns the counts of intact and of discarded epochs that were read, or the first wrong answer.
fn run_restores(seed: u64, fault: Option<InjectedFault>) -> Result<[usize; 2], String> {
    let mut cluster = start_cluster(seed, fault);
    let (mut history, mut backups, mut all_epochs) = (History::default(), Vec::new(), BTreeSet::new());
    let mut read_counts = [0, 0];
    for _ in 0..ROUND_COUNT {
        run_operations(&mut cluster, &mut history);
        all_epochs.extend(history.epochs.iter().copied());
        backups.push((cluster.stop_pool(), history));
        let downtime = Duration::from_millis(cluster.rng.random_range(100..2000));
        cluster.run_for(downtime);
        let index_min = if cluster.rng.random_bool(0.5) { 0 } else { backups.len() - 1 };
        let backup;
        (backup, history) = backups[index_min..].choose(&mut cluster.rng).unwrap().clone();
        cluster.loss_probability = *[0.0, 0.03].choose(&mut cluster.rng).unwrap();
        cluster.start_pool(backup);
        let failed_server = *cluster.list_servers().choose(&mut cluster.rng).unwrap();
        let failure_index = cluster.rng.random_range(0..=2 * all_epochs.len());
        for (index, &epoch) in all_epochs.iter().enumerate() {
            if index == failure_index {
                cluster.kill_server(failed_server);
            }
            let group = *cluster.list_groups().choose(&mut cluster.rng).unwrap();
            let result = call_until_answered(&mut cluster, group, &build_read(ReadEpoch::Issued(epoch)));
            let expected = history.writes.get(&group).and_then(|writes| writes.range(..=(epoch, u32::MAX)).next_back());
            match (result.map(|reply| get_version(&reply)), history.epochs.contains(&epoch)) {
                (Ok(version), true) if version.as_ref() == expected => read_counts[0] += 1,
                (Err(Error::EpochReclaimed { .. }), false) => read_counts[1] += 1,
                (result, is_intact) => {
                    return Err(format!(
                        "seed {seed}: group {group} gives {result:?} at {epoch}, is_intact={is_intact}"
                    ));
                }
            }
        }
        cluster.loss_probability = 0.0;
        cluster.publish_pool_state();
        cluster.run_for(Duration::from_secs(15));
    }
    Ok(read_counts)
}

fn start_cluster(seed: u64, fault: Option<InjectedFault>) -> Cluster {
    let mut options = epochstore_simulator::ClusterOptions::default();
    options.container.history_window = Duration::from_secs(86_400);
    options.configure_host = std::rc::Rc::new(move |options| options.injected_fault = fault);
    Cluster::new(seed, options)
}

#[test]
fn exactly_the_discarded_epochs_are_unreadable() {
    let read_counts = Vec::from_iter((0..SEED_COUNT).map(|seed| run_restores(seed, None).unwrap()));
    assert!(read_counts.iter().any(|counts| counts.iter().all(|&count| count > 10)), "{read_counts:?}");
}

#[test]
fn a_skipped_gap_check_is_detected() {
    let violation = (0..SEED_COUNT).find_map(|seed| run_restores(seed, Some(InjectedFault::SkipGapCheck)).err());
    assert!(violation.unwrap().contains("is_intact=false"));
}

#[test]
fn a_discarded_epoch_cannot_be_closed_for_a_snapshot() {
    let mut cluster = start_cluster(1, None);
    let backup = cluster.stop_pool();
    cluster.start_pool(backup.clone());
    let (epoch, _) = cluster.write(&[FIRST], 1);
    cluster.stop_pool();
    cluster.start_pool(backup);
    for group in cluster.list_groups() {
        let result = call_until_answered(&mut cluster, group, &GroupRequest::Close(epoch));
        assert!(matches!(result, Err(Error::EpochReclaimed { .. })), "{result:?}");
    }
}

#[test]
fn a_discarded_epoch_stays_unreadable_after_thousands_of_restarts() {
    const RESTART_COUNT: u32 = 4200;
    let mut options = epochstore_simulator::ClusterOptions { group_count: 1, ..Default::default() };
    options.container.history_window = Duration::from_secs(86_400);
    let mut cluster = Cluster::new(1, options);
    let intact = cluster.write(&[FIRST], 1);
    let mut disks = cluster.stop_pool();
    cluster.start_pool(disks.clone());
    let (discarded_epoch, _) = cluster.write(&[FIRST], 2);
    cluster.stop_pool();
    for _ in 0..RESTART_COUNT {
        cluster.start_pool(disks);
        call_until_answered(&mut cluster, FIRST, &build_read(LATEST)).unwrap();
        disks = cluster.stop_pool();
    }
    cluster.start_pool(disks);
    let result = call_until_answered(&mut cluster, FIRST, &build_read(ReadEpoch::Issued(discarded_epoch)));
    assert!(matches!(result, Err(Error::EpochReclaimed { .. })), "{result:?}");
    assert_eq!(cluster.read(FIRST, ReadEpoch::Issued(intact.0)), Ok(Some(intact)));
}

#[test]
fn reads_in_a_gap_ask_only_the_issuer_and_only_once() {
    let mut cluster = start_cluster(1, None);
    let version = cluster.write(&[FIRST], 1);
    let (epoch, _) = cluster.write(&[SECOND], 2);
    let disks = cluster.stop_pool();
    cluster.start_pool(disks);
    cluster.run_for(Duration::from_secs(300));
    for expected_message_count in [2, 0] {
        cluster.message_log = Some(Vec::new());
        assert_eq!(cluster.read(FIRST, ReadEpoch::Issued(epoch)), Ok(Some(version)));
        assert_eq!(cluster.message_log.take().unwrap().len(), expected_message_count);
    }
}

#[test]
fn a_read_in_a_gap_is_undecided_while_the_issuer_is_unreachable() {
    let mut cluster = start_cluster(1, None);
    let version = cluster.write(&[FIRST], 1);
    let replicas = cluster.get_replicas(FIRST);
    let issuer =
        cluster.list_groups().into_iter().find(|&group| !replicas.contains(&cluster.get_leader(group))).unwrap();
    let (epoch, _) = cluster.write(&[issuer], 2);
    let disks = cluster.stop_pool();
    cluster.start_pool(disks);
    cluster.run_for(Duration::from_secs(5));
    let leader = cluster.get_leader(issuer);
    cluster.crash_server(leader);
    let error = cluster.read(FIRST, ReadEpoch::Issued(epoch)).unwrap_err();
    assert!(matches!(&error, Error::GroupNotReady { reason, .. } if reason.contains("waits for 1 groups")), "{error}");
    cluster.mark_down(&[leader]);
    assert_eq!(cluster.read(FIRST, ReadEpoch::Issued(epoch)), Ok(Some(version)));
}
