//! Failovers of a group whose index is large enough for its survivors to be linked.

use std::time::{Duration, Instant};

use epochstore_client::{Array, ReadPosition, Selection};
use epochstore_local_cluster::ClusterOptions;
use epochstore_protocol::{GroupId, ServerId, ServerState};

use crate::common::generate_bytes;
use crate::harness::{TIMEOUT, TestPool};

const EXTENTS_PER_WRITE: u64 = 50_000;

fn list_selections(write_index: u64) -> Vec<Selection> {
    let indexes = write_index * EXTENTS_PER_WRITE..(write_index + 1) * EXTENTS_PER_WRITE;
    indexes.map(|index| (2 * index..2 * index + 1).into()).collect()
}

async fn write_extents(array: &Array, write_index: u64) {
    let data = generate_bytes(write_index, EXTENTS_PER_WRITE as usize);
    array.write_many(&list_selections(write_index), data).await.unwrap();
}

async fn verify_extents(array: &Array, write_index: u64) {
    let mut actual = vec![0; EXTENTS_PER_WRITE as usize];
    array.read_into(&list_selections(write_index), &ReadPosition::Latest, &mut actual, &[0]).await.unwrap();
    assert!(actual == generate_bytes(write_index, actual.len()), "write_index={write_index}");
}

/// Returns a pool of one group with `write_count` writes, its array, and the index of its leader.
async fn start_filled_pool(write_count: u64) -> (TestPool, Array, usize) {
    let options = ClusterOptions { server_count: 8, group_count: Some(1), ..ClusterOptions::default() };
    let test = TestPool::start_with(options).await;
    let container = test.pool.create_container("c", Default::default()).await.unwrap();
    let array = container.open_or_create_byte_array("a").await.unwrap();
    for write_index in 0..write_count {
        write_extents(&array, write_index).await;
    }
    let leader = test.pool.get_status().await.unwrap().servers.iter().position(|server| server.led_group_count == 1);
    (test, array, leader.unwrap())
}

#[tokio::test]
async fn linked_replicas_and_their_witness_survive_the_death_of_every_server() {
    for is_backfilled in [false, true] {
        let (test, array, leader) = start_filled_pool(2).await;
        test.cluster.kill_server(leader).unwrap();
        write_extents(&array, 2).await;
        if is_backfilled {
            test.pool.wait_until_settled(TIMEOUT, |_, _| {}).await.unwrap();
        }
        test.cluster.kill_servers((0..8).filter(|index| *index != leader)).unwrap();
        test.start_servers();
        for write_index in 0..3 {
            verify_extents(&array, write_index).await;
        }
    }
}

#[tokio::test]
async fn a_returning_server_is_a_backup_until_it_has_its_indexes() {
    // Every server has four replicas, so the pool service's leader finds the indexes large.
    let test =
        TestPool::start_with(ClusterOptions { server_count: 5, group_count: Some(5), ..ClusterOptions::default() })
            .await;
    let container = test.pool.create_container("c", Default::default()).await.unwrap();
    let mut arrays = Vec::new();
    while test.pool.get_status().await.unwrap().servers.iter().any(|server| server.index_memory_bytes < Some(16 << 20))
    {
        arrays.push(container.open_or_create_byte_array(&format!("a{}", arrays.len())).await.unwrap());
        write_extents(&arrays[arrays.len() - 1], 0).await;
    }
    let (session, service_leader) =
        (test.pool.get_session(), test.pool.get_status().await.unwrap().service_leader.unwrap());
    let (index, mut placement) = ((service_leader.0 as usize + 1) % 5, session.refresh_map().await.unwrap());
    test.cluster.restart_server(index).unwrap();
    for expected in [ServerState::Returning, ServerState::Up] {
        let deadline = Instant::now() + TIMEOUT;
        while placement.get_map().servers[index].state != expected {
            assert!(Instant::now() < deadline, "server {index} did not become {expected:?}");
            placement = session.refresh_map().await.unwrap();
        }
        let is_leader = |group| placement.get_layout(GroupId(group)).get_leader() == Some(ServerId(index as u32));
        assert_eq!((0..5).any(is_leader), expected == ServerState::Up);
    }
    for array in &arrays {
        verify_extents(array, 0).await;
    }
}

#[tokio::test]
#[ignore = "a measurement; run it alone on an idle machine, with --nocapture"]
async fn measure_resumption_with_a_large_index() {
    for write_count in [2, 20] {
        let (test, array, leader) = start_filled_pool(write_count).await;
        test.pool.wait_until_settled(TIMEOUT, |_, _| {}).await.unwrap();
        let (start_time, mut longest) = (Instant::now(), Duration::ZERO);
        test.cluster.kill_server(leader).unwrap();
        while start_time.elapsed() < Duration::from_secs(3) {
            let write_time = Instant::now();
            array.write_bytes(1, "a").await.unwrap();
            longest = longest.max(write_time.elapsed());
        }
        println!("SIGKILL of a leader with {} extents: {longest:.2?}", write_count * EXTENTS_PER_WRITE);
    }
}
