//! Damaged replicas and peer messages that pass their checksums, and arbitrary requests. None may cause a panic.

use std::time::Duration;

use bytes::Bytes;
use epochstore_fuzzing::{damage_bytes, generate_value, get_iteration_count};
use epochstore_group::Event;
use epochstore_protocol::{GroupRequest, ServerId, decode, encode};
use epochstore_simulator::Cluster;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::requests::{FIRST, LATEST, Requests, SECOND};

const SETTLE_DURATION: Duration = Duration::from_millis(200);

/// Returns a pool that has been through commits and a failover, with the messages that those took.
fn start_recorded_cluster(seed: u64) -> (Cluster, Vec<(ServerId, Event)>) {
    let mut cluster = Cluster::start_with(seed, move |options| {
        options.checkpoint_log_bytes_min = 256;
        options.link_bytes_min = if seed.is_multiple_of(3) { 0 } else { usize::MAX };
    });
    cluster.message_log = Some(Vec::new());
    cluster.write(&[FIRST, SECOND], 1);
    cluster.kill_server(cluster.get_leader(FIRST));
    cluster.run_until_idle();
    (2..5).for_each(|content| _ = cluster.write(&[FIRST, SECOND], content));
    let messages = cluster.message_log.take().unwrap();
    (cluster, messages)
}

fn damage_in_place(bytes: &mut Bytes, rng: &mut impl Rng) {
    if !bytes.is_empty() {
        *bytes = damage_bytes(bytes.to_vec(), rng).into();
    }
}

#[test]
fn damaged_peer_messages_never_cause_a_panic() {
    for seed in 0..get_iteration_count(40) as u64 {
        println!("seed={seed}");
        let (mut cluster, messages) = start_recorded_cluster(seed);
        assert!(messages.len() > 50, "message_count={}", messages.len());
        for (server, mut event) in messages {
            if let Event::Peer { message, .. } = &mut event {
                damage_in_place(message, &mut cluster.rng);
            }
            cluster.deliver_event(server, event);
        }
        cluster.run_for(SETTLE_DURATION);
    }
}

#[test]
fn one_damaged_replica_never_causes_a_panic_at_a_restart() {
    for seed in 0..get_iteration_count(200) as u64 {
        println!("seed={seed}");
        let (mut cluster, _) = start_recorded_cluster(seed);
        let (server, expected) = (cluster.get_replicas(FIRST)[1], cluster.read(FIRST, LATEST).unwrap());
        cluster.crash_server(server);
        for replica in cluster.servers[server.0 as usize].disk.values_mut() {
            let parts = replica.records.iter_mut().chain([&mut replica.checkpoint]);
            damage_in_place(parts.choose(&mut cluster.rng).unwrap(), &mut cluster.rng);
        }
        cluster.start_servers(&[server]);
        cluster.run_for(SETTLE_DURATION);
        assert_eq!(cluster.read(FIRST, LATEST), Ok(expected));
    }
}

#[test]
fn arbitrary_and_damaged_requests_never_cause_a_panic() {
    for seed in 0..get_iteration_count(20) as u64 {
        println!("seed={seed}");
        let mut cluster = Cluster::start(seed);
        let leader = cluster.get_leader(FIRST);
        for content in 0..100 {
            let commit = encode(&GroupRequest::Commit(cluster.build_commit(&[FIRST, SECOND], content)));
            let damaged = decode(&damage_bytes(commit, &mut cluster.rng)).ok();
            for request in damaged.into_iter().chain([generate_value(&mut cluster.rng)]) {
                cluster.submit_to(leader, FIRST, request);
            }
            cluster.run_for(Duration::from_millis(5));
        }
        cluster.run_for(SETTLE_DURATION);
        assert!(cluster.replies.values().any(Result::is_ok) && cluster.replies.values().any(Result::is_err));
    }
}
