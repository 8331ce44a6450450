//! Links of two survivors, and the logs that former replicas keep until the witnesses have the state.

use std::rc::Rc;
use std::time::Duration;

use epochstore_group::HostOptions;
use epochstore_pool::{LossScope, MembershipChange};
use epochstore_protocol::{Error, PoolRequest, ReadEpoch, ServerId};
use epochstore_simulator::{Cluster, ClusterOptions};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::requests::{FIRST, LATEST, Requests};

/// The pool is large enough to mark four servers down.
fn start_cluster(seed: u64) -> Cluster {
    let configure_host = Rc::new(move |options: &mut HostOptions| {
        (options.link_bytes_min, options.transfer_chunk_bytes) = (0, 1000);
        options.checkpoint_log_bytes_min = [1 << 20, 0][seed as usize % 2];
    });
    Cluster::new(seed, ClusterOptions { server_count: 16, group_count: 2, configure_host, ..ClusterOptions::default() })
}

fn kill_servers(cluster: &mut Cluster, servers: &[ServerId]) {
    servers.iter().for_each(|server| cluster.crash_server(*server));
    cluster.mark_down(servers);
}

/// Returns `servers` as backups, as a pool with large indexes does.
fn readmit_backups(cluster: &mut Cluster, servers: &[ServerId]) {
    let instances = servers.iter().map(|server| cluster.get_instance(*server));
    let changes = instances.flat_map(|it| [MembershipChange::Readmit(it), MembershipChange::DeferLeadership(it)]);
    let changes = Vec::from_iter(changes);
    cluster.update_pool(|pool, _| pool.change_membership(&changes));
}

/// Asserts for every pair of replicas that the time and the bytes until a write after `change_replicas` are the same for a
/// small and a large index.
fn assert_constant_cost(change_replicas: fn(&mut Cluster, [ServerId; 2])) {
    for (first, second) in (0..4).flat_map(|first| (0..4).map(move |second| (first, second))).filter(|(a, b)| a != b) {
        let [small, large] = [10, 1000].map(|write_count| {
            let mut cluster = start_cluster(0);
            (0..write_count).for_each(|content| _ = cluster.write(&[FIRST], content));
            let replicas = cluster.get_replicas(FIRST);
            let before = (cluster.now, cluster.message_bytes + cluster.written_bytes);
            change_replicas(&mut cluster, [replicas[first], replicas[second]]);
            let version = cluster.write(&[FIRST], 0);
            let cost = (cluster.now - before.0, cluster.message_bytes + cluster.written_bytes - before.1);
            cluster.run_until_idle();
            assert!(!cluster.get_view(FIRST).unwrap().has_witness);
            cluster.assert_no_obsolete_replicas();
            assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
            cost
        });
        assert!(
            large.0 == small.0 && large.1 < small.1 * 11 / 10,
            "pair=({first}, {second}) small={small:?} large={large:?}"
        );
    }
}

#[test]
fn two_simultaneous_failures_copy_no_index() {
    assert_constant_cost(|cluster, servers| kill_servers(cluster, &servers));
}

#[test]
fn a_second_failure_before_the_backfill_copies_no_index() {
    assert_constant_cost(|cluster, [first, second]| {
        cluster.kill_server(first);
        cluster.write(&[FIRST], 0);
        cluster.kill_server(second);
    });
}

#[test]
fn a_drain_of_two_replicas_copies_no_index() {
    assert_constant_cost(|cluster, servers| _ = cluster.call_pool(&PoolRequest::Drain(servers.into())).unwrap());
}

#[test]
fn the_return_of_two_replicas_before_the_backfill_copies_no_index() {
    assert_constant_cost(|cluster, servers| {
        servers.iter().for_each(|server| cluster.isolate_server(*server));
        cluster.mark_down(&servers);
        cluster.write(&[FIRST], 0);
        cluster.heal_network();
        readmit_backups(cluster, &servers);
    });
}

#[test]
fn a_restart_of_all_servers_copies_no_index() {
    assert_constant_cost(|cluster, _| {
        let servers = cluster.list_servers();
        servers.iter().for_each(|server| cluster.crash_server(*server));
        cluster.start_servers(&servers);
    });
}

#[test]
fn a_restart_without_one_replica_copies_no_index() {
    assert_constant_cost(|cluster, [missing, _]| {
        let mut servers = cluster.list_servers();
        servers.iter().for_each(|server| cluster.crash_server(*server));
        servers.retain(|server| *server != missing);
        cluster.start_servers(&servers);
        cluster.mark_down(&[missing]);
    });
}

/// A replica fails at each step of the link that follows a restore of all disks.
#[test]
fn a_link_of_restored_replicas_refuses_the_discarded_epochs() {
    for (replica_index, delay_milliseconds) in (0..4).flat_map(|index| (0..20).map(move |delay| (index, delay))) {
        let mut cluster = start_cluster(0);
        let (servers, kept) = (cluster.list_servers(), cluster.write(&[FIRST], 1));
        let disks = Vec::from_iter(cluster.servers.iter().map(|server| server.disk.clone()));
        let (discarded_epoch, _) = cluster.write(&[FIRST], 2);
        servers.iter().for_each(|server| cluster.crash_server(*server));
        cluster.servers.iter_mut().zip(disks).for_each(|(server, disk)| server.disk = disk);
        cluster.start_servers(&servers);
        cluster.run_for(Duration::from_millis(delay_milliseconds));
        cluster.kill_server(cluster.get_replicas(FIRST)[replica_index]);
        let result = cluster.read(FIRST, ReadEpoch::Issued(discarded_epoch));
        let label = format!("replica_index={replica_index} delay_milliseconds={delay_milliseconds}");
        assert!(matches!(result, Err(Error::EpochReclaimed { .. })), "{label}: {result:?}");
        assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(kept)), "{label}");
    }
}

/// Submits commits of which each reaches only some backups.
fn leave_uncommitted_records(cluster: &mut Cluster) {
    let replicas = cluster.get_replicas(FIRST);
    for content in 0..cluster.rng.random_range(0..20) {
        if cluster.rng.random_bool(0.4) {
            let backup = replicas[cluster.rng.random_range(1..4)];
            cluster.cut_links.insert((replicas[0], backup));
        }
        let (commit, delay) = (cluster.build_commit(&[FIRST], 100 + content), cluster.draw_delay());
        cluster.submit_commit(&commit);
        cluster.run_for(delay);
    }
}

/// Removes `first_count` replicas, which may have uncommitted records, and writes on. They then return, with or without a
/// restart, while the other replicas are lost for good.
fn lose_linked_replicas(seed: u64, first_count: usize) -> bool {
    let mut cluster = start_cluster(seed);
    cluster.delay_microseconds = 100..3000;
    (0..cluster.rng.random_range(1..20)).for_each(|content| _ = cluster.write(&[FIRST], content));
    let mut replicas = cluster.get_replicas(FIRST);
    replicas.shuffle(&mut cluster.rng);
    let (removed, lost) = replicas.split_at(first_count);
    for servers in removed.chunks(cluster.rng.random_range(1..=2)) {
        leave_uncommitted_records(&mut cluster);
        servers.iter().for_each(|server| cluster.isolate_server(*server));
        cluster.mark_down(servers);
        cluster.cut_links.retain(|(from, to)| [from, to].iter().any(|server| servers.contains(server)));
        cluster.run_until(|cluster| cluster.get_recorded_view(FIRST).is_some());
        cluster.write(&[FIRST], 200);
    }
    let expected = cluster.read(FIRST, LATEST).unwrap();
    cluster.heal_network();
    let (restarted, running): (Vec<_>, Vec<_>) = removed.iter().partition(|_| cluster.rng.random_bool(0.5));
    restarted.iter().for_each(|server| cluster.crash_server(*server));
    let return_servers = |cluster: &mut Cluster| {
        cluster.start_servers(&restarted);
        readmit_backups(cluster, &running);
    };
    let (is_return_first, duration) = (cluster.rng.random_bool(0.5), cluster.rng.random_range(0..1200));
    if is_return_first {
        return_servers(&mut cluster);
    }
    let divisor = if cluster.rng.random_bool(0.5) { 50 } else { 1 };
    cluster.run_for(Duration::from_millis(duration) / divisor);
    lost.iter().for_each(|server| cluster.crash_server(*server));
    if !is_return_first {
        return_servers(&mut cluster);
    }
    cluster.mark_down(lost);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.read(FIRST, LATEST), Ok(expected), "seed={seed}");
    cluster.run_until_idle();
    cluster.assert_no_obsolete_replicas();
    cluster.counters.contains_key("log of an origin adopted")
}

#[test]
fn two_returning_replicas_supply_the_state_if_both_survivors_are_lost() {
    assert!((0..500).filter(|seed| lose_linked_replicas(*seed, 2)).count() > 100);
}

#[test]
fn a_returning_replica_supplies_the_state_if_three_survivors_are_lost() {
    assert!((0..500).filter(|seed| lose_linked_replicas(*seed, 1)).count() > 100);
}

#[test]
fn an_origin_with_an_old_disk_is_not_adopted() {
    let mut cluster = start_cluster(0);
    cluster.write(&[FIRST], 1);
    let replicas = cluster.get_replicas(FIRST);
    let old_disk = cluster.get_server(replicas[0]).disk.clone();
    (2..5).for_each(|content| _ = cluster.write(&[FIRST], content));
    kill_servers(&mut cluster, &replicas[..2]);
    let version = cluster.write(&[FIRST], 5);
    kill_servers(&mut cluster, &replicas[2..]);
    cluster.get_server(replicas[0]).disk = old_disk;
    cluster.start_servers(&replicas[..1]);
    assert!(matches!(cluster.read(FIRST, LATEST), Err(Error::GroupNotReady { .. })));
    cluster.start_servers(&replicas[1..2]);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn an_accepted_loss_waits_for_an_origin_that_is_not_declared_lost() {
    let mut cluster = start_cluster(0);
    cluster.write(&[FIRST], 1);
    let former_leader = cluster.get_leader(FIRST);
    cluster.kill_server(former_leader);
    let version = cluster.write(&[FIRST], 2);
    let replicas = cluster.get_replicas(FIRST);
    kill_servers(&mut cluster, &replicas[..3]);
    cluster.crash_server(replicas[3]);
    cluster.start_servers(&replicas[3..]);
    let scope = LossScope { lost_servers: replicas[..3].iter().copied().collect(), ..LossScope::default() };
    cluster.update_pool(|pool, _| pool.forget_log_positions());
    cluster.update_pool(|pool, _| pool.record_accepted_loss(scope));
    assert!(matches!(cluster.read(FIRST, LATEST), Err(Error::GroupNotReady { .. })));
    cluster.start_servers(&[former_leader]);
    assert_eq!(cluster.read(FIRST, LATEST), Ok(Some(version)));
}

#[test]
fn a_failure_beside_a_failed_substitute_copies_no_index() {
    assert_constant_cost(|cluster, [first, _]| {
        let old_replicas = cluster.get_replicas(FIRST);
        cluster.kill_server(first);
        let witness = cluster.get_replicas(FIRST).into_iter().find(|server| !old_replicas.contains(server)).unwrap();
        cluster.crash_server(witness);
        cluster.run_for(Duration::from_millis(500));
        cluster.mark_down(&[witness]);
    });
}
