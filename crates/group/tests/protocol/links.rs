//! Failovers that link the survivors' logs, and the witness that joins them.

use std::time::Duration;

use epochstore_group::Event;
use epochstore_protocol::{Epoch, Error, PoolRequest, Result, ServerId};
use epochstore_simulator::{CONTAINER, Cluster};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::requests::{FIRST, LATEST, Requests, Version};

fn start_linking_cluster() -> Cluster {
    Cluster::start_with(1, |options| (options.link_bytes_min, options.transfer_chunk_bytes) = (0, 1000))
}

/// Writes before and after the death of the leader, and returns the second version.
fn start_with_witness() -> (Cluster, Version) {
    let mut cluster = start_linking_cluster();
    cluster.write(&[FIRST], 1);
    cluster.kill_server(cluster.get_leader(FIRST));
    let version = cluster.write(&[FIRST], 2);
    assert!(cluster.get_view(FIRST).unwrap().has_witness);
    (cluster, version)
}

/// Crashes the replicas of `FIRST`, and restarts all but `lost`.
fn lose_power(cluster: &mut Cluster, lost: &[ServerId]) {
    let mut replicas = cluster.get_replicas(FIRST);
    replicas.iter().for_each(|server| cluster.crash_server(*server));
    replicas.retain(|server| !lost.contains(server));
    cluster.start_servers(&replicas);
    cluster.mark_down(lost);
}

#[test]
fn the_cost_of_a_failover_does_not_depend_on_the_size_of_the_index() {
    for replica_index in 0..4 {
        let [small, large] = [10, 1000].map(|write_count| {
            let mut cluster = start_linking_cluster();
            (0..write_count).for_each(|content| _ = cluster.write(&[FIRST], content));
            let before = (cluster.now, cluster.message_bytes + cluster.written_bytes);
            cluster.kill_server(cluster.get_replicas(FIRST)[replica_index]);
            let version = cluster.write(&[FIRST], 0);
            let cost = (cluster.now - before.0, cluster.message_bytes + cluster.written_bytes - before.1);
            cluster.run_until_idle();
            assert!(!cluster.get_view(FIRST).unwrap().has_witness);
            cluster.assert_no_obsolete_replicas();
            // Only the former witness survives.
            let victims = &cluster.get_replicas(FIRST)[..3];
            victims.iter().for_each(|server| cluster.crash_server(*server));
            cluster.mark_down(&victims[..2]);
            cluster.start_servers(&victims[2..]);
            assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
            cost
        });
        assert!(large.0 == small.0 && large.1 < small.1 * 11 / 10, "small={small:?} large={large:?}");
    }
}

#[test]
fn power_loss_before_the_backfill_is_survived_if_any_two_replicas_never_return() {
    for (first, second) in (0..4).flat_map(|first| (0..first).map(move |second| (first, second))) {
        let (mut cluster, version) = start_with_witness();
        let replicas = cluster.get_replicas(FIRST);
        lose_power(&mut cluster, &[replicas[first], replicas[second]]);
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
    }
}

#[test]
fn power_loss_that_reaches_two_replicas_first_is_survived_if_the_other_two_never_return() {
    for (first, second) in (0..4).flat_map(|first| (0..first).map(move |second| (first, second))) {
        let mut cluster = start_linking_cluster();
        cluster.write(&[FIRST], 1);
        let mut lost = cluster.get_replicas(FIRST);
        let early_servers = [lost.remove(first), lost.remove(second)];
        early_servers.iter().for_each(|server| cluster.crash_server(*server));
        cluster.mark_down(&early_servers);
        let version = cluster.write(&[FIRST], 2);
        lose_power(&mut cluster, &lost);
        cluster.start_servers(&early_servers);
        cluster.mark_down(&lost);
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
    }
}

/// Crashes two replicas while records are in flight, and writes on. Then all servers lose power, and two never return.
fn lose_power_after_double_failure(seed: u64) {
    let mut cluster = Cluster::start_with(seed, move |options| {
        (options.link_bytes_min, options.transfer_chunk_bytes) = (0, 1000);
        options.checkpoint_log_bytes_min = [0, 1 << 20][seed as usize % 2];
    });
    cluster.delay_microseconds = 100..3000;
    (0..cluster.rng.random_range(1..20)).for_each(|content| _ = cluster.write(&[FIRST], content));
    let mut replicas = cluster.get_replicas(FIRST);
    for backup in replicas[1..].iter().copied() {
        if cluster.rng.random_bool(0.6) {
            cluster.cut_links.insert((replicas[0], backup));
        }
    }
    for content in 0..cluster.rng.random_range(0..20) {
        let (commit, delay) = (cluster.build_commit(&[FIRST], 100 + content), cluster.draw_delay());
        cluster.submit_commit(&commit);
        cluster.run_for(delay);
    }
    replicas.shuffle(&mut cluster.rng);
    replicas[..2].iter().for_each(|server| cluster.crash_server(*server));
    cluster.mark_down(&replicas[..2]);
    cluster.heal_network();
    cluster.run_until(|cluster| cluster.get_recorded_view(FIRST).is_some());
    cluster.write(&[FIRST], 200);
    let expected = cluster.read(FIRST, LATEST).unwrap();
    let mut duration = Duration::from_millis(cluster.rng.random_range(0..1200));
    if cluster.rng.random_bool(0.3) {
        // The first two learn that they were replaced. The power loss can interrupt the failover that their return causes.
        cluster.start_servers(&replicas[..2]);
        duration /= 100;
    }
    cluster.run_for(duration);

    let mut servers = cluster.list_servers();
    servers.iter().for_each(|server| cluster.crash_server(*server));
    servers.shuffle(&mut cluster.rng);
    let lost = if cluster.rng.random_bool(0.7) { replicas[2..].to_vec() } else { servers[..2].to_vec() };
    servers.retain(|server| !lost.contains(server));
    cluster.start_servers(&servers);
    cluster.mark_down(&lost);
    cluster.run_until(|cluster| cluster.get_recorded_view(FIRST).is_some());
    assert_eq!(cluster.read(FIRST, LATEST), Ok(expected), "seed={seed}");
    cluster.run_until_idle();
    cluster.assert_no_obsolete_replicas();
}

#[test]
fn power_loss_at_any_time_after_a_double_failure_is_survived_if_two_servers_never_return() {
    (0..500).for_each(lose_power_after_double_failure);
}

#[test]
fn a_witness_supplies_the_records_that_an_old_disk_has_lost() {
    for old_index in 0..3 {
        let (mut cluster, _) = start_with_witness();
        let mut lost = cluster.get_replicas(FIRST)[..3].to_vec();
        let old_server = lost.remove(old_index);
        let old_disk = cluster.get_server(old_server).disk.clone();
        let version = cluster.write(&[FIRST], 3);
        cluster.crash_server(old_server);
        cluster.get_server(old_server).disk = old_disk;
        lose_power(&mut cluster, &lost);
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
        assert!(cluster.counters.contains_key("adopted log continued by a witness"));
    }
}

#[test]
fn a_witness_alone_is_not_adopted() {
    let (mut cluster, version) = start_with_witness();
    let victims = &cluster.get_replicas(FIRST)[..3];
    victims.iter().for_each(|server| cluster.crash_server(*server));
    cluster.mark_down(&victims[..2]);
    cluster.get_server(victims[2]).disk.clear();
    cluster.start_servers(&victims[2..]);
    assert!(matches!(cluster.read(FIRST, LATEST), Err(Error::GroupNotReady { .. })));
    cluster.start_servers(&victims[..1]);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn survivors_agree_on_a_record_that_only_one_of_them_received() {
    for receiver_index in 1..4 {
        let mut cluster = start_linking_cluster();
        let (replicas, commit) = (cluster.get_replicas(FIRST), cluster.build_commit(&[FIRST], 1));
        cluster.cut_links.extend(replicas[1..].iter().map(|backup| (replicas[0], *backup)));
        cluster.cut_links.remove(&(replicas[0], replicas[receiver_index]));
        cluster.submit_commit(&commit);
        cluster.run_for(Duration::from_millis(5));
        cluster.kill_server(replicas[0]);
        let version = cluster.read(FIRST, LATEST).unwrap();
        assert!(version.is_some() && cluster.get_view(FIRST).unwrap().has_witness);
        lose_power(&mut cluster, &replicas[receiver_index..=receiver_index]);
        assert_eq!(cluster.read(FIRST, LATEST), Ok(version));
    }
}

#[test]
fn a_linked_log_still_serves_as_its_predecessors_if_the_successor_is_never_recorded() {
    let mut cluster = start_linking_cluster();
    let version = cluster.write(&[FIRST], 1);
    cluster.is_pool_available = false;
    cluster.kill_server(cluster.get_leader(FIRST));
    cluster.run_for(Duration::from_millis(50));
    assert!(cluster.counters.contains_key("survivors linked"));
    // A checkpoint must keep the link too.
    for server in cluster.get_replicas(FIRST) {
        for key in cluster.get_server(server).disk.keys().copied().collect::<Vec<_>>() {
            cluster.deliver_event(server, Event::RewriteReplica(key));
        }
    }
    cluster.run_for(Duration::from_millis(10));
    lose_power(&mut cluster, &[]);
    cluster.is_pool_available = true;
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
    cluster.run_until_idle();
    cluster.assert_no_obsolete_replicas();
}

#[test]
fn a_busy_group_delays_the_backfill_up_to_its_limit() {
    let (mut cluster, _) = start_with_witness();
    let start = cluster.now;
    while cluster.get_view(FIRST).unwrap().has_witness {
        cluster.write(&[FIRST], 3);
        cluster.run_for(Duration::from_millis(100));
    }
    assert_eq!((cluster.now - start).as_secs(), 20);
}

fn record_snapshot(cluster: &mut Cluster, epoch: Epoch) {
    let request =
        PoolRequest::RecordSnapshot { token: 1, container: CONTAINER, name: "s".into(), epoch, lifetime: None };
    cluster.call_pool(&request).unwrap();
}

#[test]
fn an_old_witness_does_not_replace_a_recorded_snapshot() {
    let (mut cluster, _) = start_with_witness();
    let replicas = cluster.get_replicas(FIRST);
    let old_disks = [(replicas[0], 3), (replicas[3], 4)].map(|(server, content)| {
        cluster.write(&[FIRST], content);
        (server, cluster.get_server(server).disk.clone())
    });
    let version = cluster.write(&[FIRST], 5);
    record_snapshot(&mut cluster, version.0);
    for (server, disk) in old_disks {
        cluster.crash_server(server);
        cluster.get_server(server).disk = disk;
    }
    lose_power(&mut cluster, &replicas[1..3]);
    let error = cluster.read(FIRST, LATEST).unwrap_err().to_string();
    assert!(error.contains(r#"snapshot "s""#), "{error}");
    assert_eq!(cluster.counters["adopted log continued by a witness"], 1);
    cluster.start_servers(&replicas[1..2]);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum ReplicaFault {
    None,
    Restart,
    Down,
    EmptyDisk,
    DiskBeforeLink,
    DiskAfterLink,
}

/// Applies `faults` to the three linked replicas and the witness, after a write that a snapshot covers. Returns that
/// write's version and the result of a read.
fn read_after_faults(faults: [ReplicaFault; 4]) -> (Version, Result<Option<Version>>) {
    let list_disks = |cluster: &mut Cluster| -> Vec<_> {
        cluster.list_servers().into_iter().map(|server| cluster.get_server(server).disk.clone()).collect()
    };
    let mut cluster = start_linking_cluster();
    cluster.write(&[FIRST], 1);
    let disks_before_link = list_disks(&mut cluster);
    cluster.kill_server(cluster.get_leader(FIRST));
    cluster.write(&[FIRST], 2);
    let disks_after_link = list_disks(&mut cluster);
    let version = cluster.write(&[FIRST], 3);
    record_snapshot(&mut cluster, version.0);
    assert!(cluster.get_view(FIRST).unwrap().has_witness);
    let (mut restarted, mut down) = (Vec::new(), Vec::new());
    for (server, fault) in cluster.get_replicas(FIRST).into_iter().zip(faults) {
        if fault == ReplicaFault::None {
            continue;
        }
        cluster.crash_server(server);
        let disk = &mut cluster.get_server(server).disk;
        match fault {
            ReplicaFault::EmptyDisk => disk.clear(),
            ReplicaFault::DiskBeforeLink => disk.clone_from(&disks_before_link[server.0 as usize]),
            ReplicaFault::DiskAfterLink => disk.clone_from(&disks_after_link[server.0 as usize]),
            _ => {}
        }
        if fault == ReplicaFault::Down { &mut down } else { &mut restarted }.push(server);
    }
    cluster.start_servers(&restarted);
    cluster.mark_down(&down);
    (version, cluster.read(FIRST, LATEST))
}

#[test]
fn every_combination_of_faults_before_the_backfill_gives_the_last_write_or_an_error() {
    use ReplicaFault::{DiskAfterLink, DiskBeforeLink, Down, EmptyDisk, Restart};
    let kinds = [ReplicaFault::None, Restart, Down, EmptyDisk, DiskBeforeLink, DiskAfterLink];
    for combination in 0..kinds.len().pow(4) {
        let faults = [0, 1, 2, 3].map(|index| kinds[combination / kinds.len().pow(index) % kinds.len()]);
        // Four old disks are not detected.
        if faults == [DiskAfterLink; 4] {
            continue;
        }
        let is_intact = faults.map(|fault| matches!(fault, ReplicaFault::None | Restart));
        let has_log = |fault: &&ReplicaFault| matches!(fault, ReplicaFault::None | Restart | DiskAfterLink);
        let is_recoverable = faults[..3].contains(&ReplicaFault::None)
            || (is_intact.contains(&true)
                && faults[..3].iter().any(|fault| has_log(&fault))
                && faults.iter().filter(has_log).count() >= 2);
        assert!(is_recoverable || is_intact.iter().filter(|is_intact| **is_intact).count() < 2);
        let (version, result) = read_after_faults(faults);
        // Automatic exclusion pauses before a third replica is marked down.
        let is_available = is_recoverable && faults.iter().filter(|fault| **fault == Down).count() <= 2;
        let is_refused = matches!(result, Err(Error::GroupNotReady { .. } | Error::Unavailable(_)));
        assert!(result == Ok(Some(version)) || (is_refused && !is_available), "faults={faults:?} result={result:?}");
    }
}
