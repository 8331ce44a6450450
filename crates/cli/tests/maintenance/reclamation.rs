//! Aggregation, garbage collection and a full pool.

use std::time::Duration;

use epochstore_client::{ContainerOptions, Error, Object, ObjectId, PoolStatus, ReadPosition, Redundancy, ServerId};
use epochstore_local_cluster::ClusterOptions;

use crate::harness::{ARRAY_BYTES, CHUNK_BYTES, TestPool, list_files};

/// Returns the bytes on holders that no stripe in the index accounts for, apart from checksums.
fn get_garbage_bytes(status: &PoolStatus) -> u64 {
    let referenced_bytes: u64 = status.containers.iter().map(|space| space.stored_bytes).sum();
    status.stored_bytes.saturating_sub(referenced_bytes + referenced_bytes / 100)
}

#[tokio::test]
async fn overwritten_and_small_writes_are_compacted_into_wide_stripes() {
    let mut test = TestPool::start_filled(18).await;
    test.overwrite_array().await;
    for first_offset in [0, 1000, 2000] {
        test.write_ranges((first_offset..ARRAY_BYTES / 4).step_by(3000).map(|offset| (offset, 1500))).await;
    }
    let status = test.settle_and_audit().await;
    assert!(status.rewritten_bytes > 0 && status.index_entry_count < 1000, "{status:?}");
    assert!(status.stored_bytes <= ARRAY_BYTES as u64 * 5 / 4, "{status:?}");
    test.pool.delete_container("storm").await.unwrap();
    test.wait_for_status(|status| status.stored_bytes == 0 && status.containers.is_empty()).await;
}

#[tokio::test]
async fn catalog_changes_alone_free_the_space_of_an_idle_container() {
    let mut test = TestPool::start_filled(6).await;
    let container = test.array.get_container().clone();
    container.create_snapshot("old").await.unwrap();
    test.overwrite_array().await;
    let pinned_bytes = test.settle_and_audit().await.live_bytes;
    container.delete_snapshot("old").await.unwrap();
    test.wait_for_status(|status| status.live_bytes <= pinned_bytes - ARRAY_BYTES as u64).await;
    test.settle_and_audit().await;
    test.pool.delete_container("storm").await.unwrap();
    test.pool.create_container("next", ContainerOptions::default()).await.unwrap();
    test.wait_for_status(|status| status.stored_bytes == 0 && status.pending_delete_count == 0).await;
}

#[tokio::test]
async fn replicated_small_writes_are_encoded_later() {
    const PIECE_BYTES: usize = 100_000;
    let mut test = TestPool::start(ClusterOptions { server_count: 18, ..ClusterOptions::default() }).await;
    let options = ContainerOptions { replicate_below_bytes: 1 << 20, ..test.array.get_container().get_options() };
    let container = test.pool.create_container("replicated", options).await.unwrap();
    test.array = container.create_array("field", test.array.get_definition().clone()).await.unwrap();
    let offsets = (0..ARRAY_BYTES).step_by(PIECE_BYTES);
    test.write_ranges(offsets.map(|offset| (offset, PIECE_BYTES.min(ARRAY_BYTES - offset)))).await;
    let status = test.settle_and_audit().await;
    let written_bytes: u64 = status.servers.iter().filter_map(|server| Some(server.storage?.device_write_bytes)).sum();
    assert!(written_bytes > 3 * ARRAY_BYTES as u64, "written_bytes={written_bytes}");
    assert!(status.stored_bytes <= ARRAY_BYTES as u64 * 5 / 4, "{status:?}");
}

#[tokio::test]
async fn a_full_pool_serves_reads_and_accepts_writes_after_a_deletion() {
    let options = ClusterOptions { server_count: 6, capacity_bytes: Some(32 << 20), ..ClusterOptions::default() };
    let mut test = TestPool::start(options).await;
    test.overwrite_array().await;
    let (payload, container) = (test.create_payload(1 << 20), test.array.get_container().clone());
    let filler = container.open_or_create_byte_array("filler").await.unwrap();
    let mut written_bytes = 0;
    while let Ok(_epoch) = filler.write_bytes(written_bytes, payload.clone()).await.inspect_err(|error| {
        assert!(matches!(error, Error::NoSpace(_)), "{error}");
    }) {
        written_bytes += payload.len() as u64;
    }
    assert!(written_bytes > 32 << 20, "written_bytes={written_bytes}");
    test.verify_contents().await;
    container.delete_array("filler").await.unwrap();
    test.settle_and_audit().await;
    test.overwrite_array().await;
    test.verify_contents().await;
}

/// Puts inline values into `object` until the log is full, and returns their count.
async fn fill_log(object: &Object) -> usize {
    let put_values = async |writer_index: u8| {
        for value_count in 0..2000usize {
            match object.put(&value_count.to_le_bytes(), &[writer_index], vec![writer_index; 2048]).await {
                Err(Error::NoSpace(message)) if message.contains("log space") => return value_count,
                result => _ = result.unwrap(),
            }
        }
        panic!("the pool has accepted more than its capacity");
    };
    futures::future::join_all((0..32).map(put_values)).await.into_iter().sum()
}

#[tokio::test]
async fn a_pool_with_a_full_log_survives_failures_within_its_capacity_and_recovers_after_a_deletion() {
    const CAPACITY_BYTES: u64 = 32 << 20;
    let options = ClusterOptions { server_count: 6, capacity_bytes: Some(CAPACITY_BYTES), ..ClusterOptions::default() };
    let mut test = TestPool::start(options).await;
    test.overwrite_array().await;
    let container = test.array.get_container().clone();
    let object = container.open_object(ObjectId(1)).unwrap();
    let value_count = fill_log(&object).await;
    assert!(value_count > 2000, "value_count={value_count}");

    test.cluster.kill_servers(0..6).unwrap();
    test.start_servers();
    test.cluster.kill_server(5).unwrap();
    container.create_snapshot("full").await.unwrap();
    test.settle_and_audit().await;
    assert!(object.get(&0usize.to_le_bytes(), &[7], &ReadPosition::Latest).await.unwrap().value.is_some());

    container.delete_snapshot("full").await.unwrap();
    object.punch_all().await.unwrap();
    test.wait_for_status(|status| {
        status.servers.iter().filter_map(|server| server.storage).all(|storage| storage.log_bytes < 1 << 20)
    })
    .await;
    test.overwrite_array().await;
    test.verify_contents().await;
    for index in 0..6 {
        let paths = list_files(&test.cluster.get_data_directory(index));
        let file_bytes: u64 = paths.iter().filter_map(|path| path.metadata().ok()).map(|file| file.len()).sum();
        assert!(file_bytes <= CAPACITY_BYTES, "server {index} has file_bytes={file_bytes}");
    }
}

#[tokio::test]
async fn uncommitted_fragments_that_fill_a_pool_are_deleted_before_they_expire() {
    let options = ClusterOptions { server_count: 6, capacity_bytes: Some(16 << 20), ..ClusterOptions::default() };
    let mut test = TestPool::start(options).await;
    let (scope, payload) = (test.locate_chunk_scope(0), test.create_payload(1 << 20));
    let session = test.pool.get_session();
    let mut stripe_count = 0;
    while session.store_stripe(scope, Redundancy::default(), vec![payload.clone()]).await.is_ok() {
        stripe_count += 1;
        assert!(stripe_count < 64, "the write has outlasted a sweep of its own fragments");
    }
    test.wait_for_status_within(Duration::from_secs(55), |status| status.stored_bytes == 0).await;
    test.overwrite_array().await;
    test.verify_contents().await;
}

/// Returns a pool with the fragments of a write that never commits, of missed deletes, and of a drained server.
async fn start_with_garbage() -> TestPool {
    let mut test = TestPool::start_filled(20).await;
    test.cluster.kill_server(8).unwrap();
    test.overwrite_array().await;
    test.settle_and_audit().await;
    test.start_servers();
    let (scope, payload) = (test.locate_chunk_scope(0), test.create_payload(2 << 20));
    test.pool.get_session().store_stripe(scope, Redundancy::default(), vec![payload]).await.unwrap();
    test.pool.drain_servers(vec![ServerId(9)]).await.unwrap();
    assert!(get_garbage_bytes(&test.wait_for_status(|status| status.servers_draining == 1).await) > 1 << 20);
    test
}

fn is_swept(status: &PoolStatus) -> bool {
    get_garbage_bytes(status) == 0 && status.servers[9].storage.is_some_and(|storage| storage.fragment_count == 0)
}

#[tokio::test]
async fn waiting_on_an_idle_pool_deletes_uncommitted_missed_and_replaced_copies() {
    let mut test = start_with_garbage().await;
    let status = test.settle_and_audit().await;
    assert!(is_swept(&status), "{status:?}");
    test.overwrite_array().await;
    test.verify_contents().await;
}

#[tokio::test]
#[ignore = "takes two minutes, because it waits for the expiry window"]
async fn sweeps_delete_uncommitted_missed_and_replaced_copies() {
    let test = start_with_garbage().await;
    test.wait_for_status_within(Duration::from_secs(180), is_swept).await;
    test.settle_and_audit().await;
}

#[tokio::test]
async fn checkpoints_rotate_on_a_nearly_full_pool_without_being_copied() {
    // Three checkpoints of 4+2 stripes take 9 MiB per server, and a target's reserve is 8 MiB.
    let options = ClusterOptions { server_count: 6, capacity_bytes: Some(21 << 20), ..ClusterOptions::default() };
    let mut test = TestPool::start(options).await;
    let container = test.array.get_container().clone();
    for step in 0..10 {
        test.write_ranges((0..ARRAY_BYTES).step_by(CHUNK_BYTES).map(|offset| (offset, CHUNK_BYTES))).await;
        container.create_snapshot(&format!("step-{step}")).await.unwrap();
        if step >= 2 {
            container.delete_snapshot(&format!("step-{}", step - 2)).await.unwrap();
        }
    }
    let status = test.settle_and_audit().await;
    assert_eq!((status.live_bytes, status.rewritten_bytes), (2 * ARRAY_BYTES as u64, 0));
}
