//! Pools without a spare server, failures beyond the redundancy, and overlapping changes of the pool map.

use std::time::Duration;

use epochstore_client::{
    Array, Bytes, ContainerOptions, Error, ObjectId, Pool, PoolFile, ReadPosition, Redundancy, ServerId, SessionOptions,
};
use epochstore_local_cluster::StartOptions;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::harness::{TIMEOUT, TestPool, list_non_voters, wait_for_down_servers, wait_for_status};

/// Creates a container and an array with this `name`, and writes `length` random bytes.
async fn write_array(pool: &Pool, name: &str, data_count: u8, length: usize) -> (Array, Bytes) {
    let mut data = vec![0; length];
    SmallRng::seed_from_u64(length as u64).fill_bytes(&mut data);
    let options =
        ContainerOptions { redundancy: Redundancy { data_count, parity_count: 2 }, ..ContainerOptions::default() };
    let container = pool.create_container(name, options).await.unwrap();
    let (array, data) = (container.open_or_create_byte_array(name).await.unwrap(), Bytes::from(data));
    array.write_bytes(0, data.clone()).await.unwrap();
    (array, data)
}

async fn assert_contents(array: &Array, expected: &[u8]) {
    assert!(array.read(0..expected.len() as u64, &ReadPosition::Latest).await.unwrap().value == expected);
}

#[tokio::test]
async fn writes_keep_both_parities_while_one_or_two_of_18_servers_are_dead() {
    for dead_count in [1, 2] {
        let test = TestPool::start(18).await;
        let servers = list_non_voters(&test.pool).await;
        let mut recording = test.start_recording(2).await;
        test.cluster.kill_servers(servers[..dead_count].iter().copied()).unwrap();
        let (array, data) = write_array(&test.pool, "wide", 16, 8 << 20).await;
        recording.wait_for_progress().await.unwrap();
        test.verify_recording(recording).await;
        // Rebuild has no time to add a parity that this write was acknowledged without.
        array.write_bytes(0, data.slice(1..)).await.unwrap();
        test.cluster.kill_servers(servers[dead_count..][..2].iter().copied()).unwrap();
        assert_contents(&array, &data[1..]).await;
    }
}

#[tokio::test]
async fn three_deaths_fail_only_the_affected_reads_until_the_servers_return() {
    let test = TestPool::start(18).await;
    let (wide_array, wide_data) = write_array(&test.pool, "wide", 16, 4 << 20).await;
    let fragment_counts = |status: epochstore_client::PoolStatus| -> Vec<u64> {
        status.servers.iter().map(|server| server.storage.unwrap().fragment_count).collect()
    };
    let earlier_counts = fragment_counts(test.pool.get_status().await.unwrap());
    let (copied_array, copied_data) = write_array(&test.pool, "copied", 1, 100_000).await;
    let later_counts = fragment_counts(test.pool.get_status().await.unwrap());
    let mut victims = list_non_voters(&test.pool).await;
    victims.retain(|&server| later_counts[server] == earlier_counts[server]);
    victims.truncate(3);

    let timeout = Duration::from_secs(3);
    let pool_file = PoolFile::load(&test.cluster.get_pool_path()).unwrap();
    let reader = Pool::connect_with(pool_file, SessionOptions { timeout, ..Default::default() }).await.unwrap();
    let container = reader.attach_container(wide_array.get_container().export_handle()).unwrap();
    let attached_array = container.attach_array(wide_array.export_handle()).unwrap();
    test.cluster.kill_servers(victims.iter().copied()).unwrap();
    wait_for_down_servers(&test.pool, &victims).await;

    let read = tokio::time::timeout(10 * timeout, attached_array.read(0..4 << 20, &ReadPosition::Latest)).await;
    let Ok(Err(Error::DataUnreadable(message))) = read else { panic!("got {:?}", read.map(|read| read.map(drop))) };
    assert!(message.contains("range [0..4194304] of array \"wide\""), "{message}");
    assert!(victims.iter().all(|victim| message.contains(&format!("server {victim} "))), "{victims:?}: {message}");
    assert_contents(&copied_array, &copied_data).await;
    let recording = test.start_recording(2).await;

    test.start_servers();
    test.verify_recording(recording).await;
    assert_contents(&wide_array, &wide_data).await;
}

#[tokio::test]
async fn read_is_retried_after_its_lookup_waited_for_half_the_timeout() {
    let test = TestPool::start(5).await;
    let (timeout, data) = (Duration::from_secs(20), Bytes::from(vec![7; 100_000]));
    let pool_file = PoolFile::load(&test.cluster.get_pool_path()).unwrap();
    let pool = Pool::connect_with(pool_file, SessionOptions { timeout, ..Default::default() }).await.unwrap();
    let container = pool.create_container("streams", ContainerOptions::default()).await.unwrap();
    let stream = container.open_object(ObjectId(1)).unwrap().open_stream(pool.place_stream(1));
    stream.write_unit(0, vec![data.clone()]).await.unwrap();
    // This read caches the location, so the next one starts with a fetch, and looks up only after its failure.
    let reader = stream.open_reader(data.len() as u64, ReadPosition::Latest);
    assert!(reader.read_tail(0).await.unwrap() == data);

    test.cluster.kill_servers(0..5).unwrap();
    let restart = async {
        tokio::time::sleep(timeout.mul_f64(0.52)).await;
        (0..5).for_each(|index| test.cluster.start_server(index).unwrap());
    };
    assert!(tokio::join!(reader.read_tail(0), restart).0.unwrap() == data);
}

#[tokio::test]
async fn staggered_restart_without_two_servers_loses_nothing() {
    let test = TestPool::start(7).await;
    let mut recording = test.start_recording(2).await;
    let voters = test.pool.get_status().await.unwrap().service_voters;
    let voters: Vec<_> = voters.iter().map(|voter| voter.0 as usize).collect();
    test.cluster.kill_servers(0..7).unwrap();
    // Two of five voters cannot serve, and the start gives up after its own timeout rather than the session's.
    let options = StartOptions { skipped_indexes: voters[..3].into(), timeout: Duration::from_secs(2) };
    let message = test.cluster.start(&options).unwrap_err().to_string();
    assert!(message.contains("no server supplied the pool map"), "{message}");
    test.cluster.start_server(voters[2]).unwrap();
    wait_for_down_servers(&test.pool, &voters[..2]).await;
    recording.wait_for_progress().await.unwrap();
    test.verify_recording(recording).await;
}

#[tokio::test]
async fn overlapping_drains_reintegrations_and_extensions_misplace_nothing() {
    let mut test = TestPool::start(8).await;
    let mut recording = test.start_recording(2).await;
    for server in [1, 2, 3].map(ServerId) {
        test.pool.drain_servers(vec![server]).await.unwrap();
        recording.wait_for_progress().await.unwrap();
    }
    test.pool.reintegrate_servers(vec![ServerId(2)]).await.unwrap();
    test.cluster.add_servers(2).unwrap();
    test.start_servers();
    test.pool.reintegrate_servers(vec![ServerId(1)]).await.unwrap();
    test.pool.drain_servers(vec![ServerId(8)]).await.unwrap();
    test.cluster.restart_server(1).unwrap();
    wait_for_status(&test.pool, |status| (status.servers_up, status.servers_draining) == (8, 2)).await;
    recording.wait_for_progress().await.unwrap();
    test.verify_recording(recording).await;
    assert_eq!(test.pool.wait_until_settled(TIMEOUT, |_, _| {}).await.unwrap().servers_draining, 2);
}
