//! Rollbacks against creations and deletions: an array that loses its name keeps no data and accepts no write.

use std::time::Duration;

use epochstore_client::{Array, Container, ContainerOptions, Error, Pool, ReadPosition};
use epochstore_local_cluster::LocalCluster;

use crate::start_cluster;

const NAMES: [&str; 4] = ["a", "b", "c", "d"];
const ROUND_COUNT: u32 = 60;

async fn open_container(cluster: &LocalCluster) -> Container {
    let options = ContainerOptions { history_window: Duration::ZERO, ..Default::default() };
    Pool::connect(cluster.get_pool_path()).await.unwrap().open_or_create_container("c", options).await.unwrap()
}

/// Writes to `array` until it has lost its name, or `write_count` times.
async fn write_until_deleted(array: &Array, write_count: u64) {
    for offset in 0..write_count {
        match array.write_bytes(offset << 24, "data").await {
            Ok(_) => {}
            Err(Error::NotFound(_)) => return,
            Err(error) => panic!("offset={offset}: {error}"),
        }
    }
}

/// Checks that `array` accepts a write exactly if its name still refers to it.
async fn verify_handle(container: &Container, array: &Array) {
    let named = container.open_array(array.get_name(), &ReadPosition::Latest).await;
    let has_name = named.is_ok_and(|named| named.get_object() == array.get_object());
    let result = array.write_bytes(0, "late").await;
    assert!(if has_name { result.is_ok() } else { matches!(result, Err(Error::NotFound(_))) }, "{has_name} {result:?}");
}

/// Deletes the snapshot and all arrays, and checks that no stripe remains.
async fn verify_no_leak(container: &Container) {
    container.delete_snapshot("s").await.unwrap();
    container.delete_arrays(&NAMES).await.unwrap();
    container.get_pool().wait_until_settled(Duration::from_secs(60), |_, _| {}).await.unwrap();
    assert_eq!(container.get_pool().get_status().await.unwrap().stripe_count, 0);
}

async fn race_rollbacks_with_creations(is_whole_container: bool) {
    let cluster = start_cluster(6);
    let (container, other) = (open_container(&cluster).await, open_container(&cluster).await);
    for name in NAMES {
        container.open_or_create_byte_array(name).await.unwrap();
    }
    container.create_snapshot("s").await.unwrap();
    for round in 0..ROUND_COUNT {
        container.delete_arrays(&NAMES).await.unwrap();
        let create_array = async |index: u32, name| {
            tokio::time::sleep(Duration::from_micros(250) * (index * (round % 20))).await;
            let array = other.open_or_create_byte_array(name).await.unwrap();
            write_until_deleted(&array, 8).await;
            array
        };
        let creations = futures::future::join_all((0..).zip(NAMES).map(|(index, name)| create_array(index, name)));
        let rollback = async {
            match is_whole_container {
                true => container.roll_back("s").await.unwrap(),
                false => container.roll_back_arrays("s", &NAMES).await.unwrap(),
            }
        };
        for array in tokio::join!(creations, rollback).0 {
            verify_handle(&container, &array).await;
        }
    }
    verify_no_leak(&container).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn container_rollback_that_races_with_creations_leaks_nothing() {
    race_rollbacks_with_creations(true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn array_rollback_that_races_with_creations_leaks_nothing() {
    race_rollbacks_with_creations(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rollback_revives_only_the_deleted_arrays_of_its_snapshot() {
    let cluster = start_cluster(6);
    let container = open_container(&cluster).await;
    let older = container.open_or_create_byte_array("a").await.unwrap();
    container.create_snapshot("s").await.unwrap();
    let newer = container.open_or_create_byte_array("b").await.unwrap();
    container.delete_arrays(&NAMES).await.unwrap();
    container.roll_back("s").await.unwrap();
    assert!(matches!(newer.write_bytes(0, "late").await, Err(Error::NotFound(_))));
    older.write_bytes(0, "late").await.unwrap();
    verify_no_leak(&container).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rollback_deletes_a_replacement_that_its_snapshot_has_in_part() {
    let cluster = start_cluster(6);
    let container = open_container(&cluster).await;
    let replacement = container.begin_replacement("a").await.unwrap();
    replacement.get_array().write_bytes(0, vec![1; 1 << 20]).await.unwrap();
    container.create_snapshot("s").await.unwrap();
    replacement.get_array().write_bytes(1 << 20, "tail").await.unwrap();
    container.roll_back("s").await.unwrap();
    assert!(matches!(replacement.commit().await, Err(Error::NotFound(_))));
    verify_no_leak(&container).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_commit_of_a_replacement_returns_its_epoch() {
    let cluster = start_cluster(6);
    let replacement = open_container(&cluster).await.begin_replacement("a").await.unwrap();
    let epoch = replacement.commit().await.unwrap();
    assert_eq!(replacement.commit().await, Ok(epoch));
}
