//! Writes that are inline in their commits, or packed with others.

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_client::{ArrayDefinition, ContainerOptions, Pool, ReadPosition};
use epochstore_local_cluster::ClusterOptions;
use futures::future::join_all;

use crate::common::{self, generate_bytes};
use crate::start_cluster;

#[tokio::test]
async fn tiny_writes_store_no_fragment_until_aggregation_moves_them() {
    let cluster = start_cluster(5);
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let expected = generate_bytes(1, 20 * 4096);
    for (name, history_seconds, has_fragments) in [("retained", 3600, false), ("aggregated", 0, true)] {
        let options = ContainerOptions { history_window: Duration::from_secs(history_seconds), ..Default::default() };
        let container = pool.create_container(name, options).await.unwrap();
        let array = container.open_or_create_byte_array("a").await.unwrap();
        for (index, block) in (0..).zip(expected.chunks(4096)) {
            array.write_bytes(index * 4096, block.to_vec()).await.unwrap();
        }
        pool.wait_until_settled(Duration::from_secs(60), |_, _| {}).await.unwrap();
        let stored_bytes = pool.get_status().await.unwrap().stored_bytes;
        assert!(
            if has_fragments { stored_bytes > expected.len() as u64 } else { stored_bytes == 0 },
            "{name}: stored_bytes={stored_bytes}"
        );
        assert!(array.read(0..expected.len() as u64, &ReadPosition::Latest).await.unwrap().value == expected);
    }
}

#[tokio::test]
async fn concurrent_writes_across_chunks_each_have_an_epoch_at_which_they_are_whole() {
    let cluster = start_cluster(5);
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let options = ContainerOptions { history_window: Duration::from_secs(3600), ..Default::default() };
    let container = pool.create_container("c", options).await.unwrap();
    let definition = ArrayDefinition::new(&[4, 4], 1).unwrap().with_chunk_shape(&[2, 2]).unwrap();
    let array = container.create_array("a", definition.clone()).await.unwrap();
    let results = join_all((0..100).map(|byte| array.write(definition.select_all(), vec![byte; 16]))).await;
    let epochs: Vec<_> = results.into_iter().map(Result::unwrap).collect();
    assert_eq!(BTreeSet::from_iter(&epochs).len(), 100);
    assert_eq!(pool.get_status().await.unwrap().stripe_count, 4);
    for (byte, epoch) in (0..).zip(epochs) {
        assert_eq!(array.read(definition.select_all(), &ReadPosition::Epoch(epoch)).await.unwrap().value, [byte; 16]);
    }
}

#[tokio::test]
async fn tiny_writes_beyond_the_inline_bound_store_fragments() {
    let cluster =
        common::start_cluster(&ClusterOptions { capacity_bytes: Some(32 << 20), ..common::build_cluster_options(5) });
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let options = ContainerOptions { history_window: Duration::from_secs(3600), ..Default::default() };
    let array = pool.create_container("c", options).await.unwrap().open_or_create_byte_array("a").await.unwrap();
    let expected = generate_bytes(1, 64 * 8000);
    for (index, block) in (0..).zip(expected.chunks(8000)) {
        array.write_bytes(index * 8000, block.to_vec()).await.unwrap();
    }
    let stored_bytes = pool.get_status().await.unwrap().stored_bytes;
    assert!((1..3 * expected.len() as u64).contains(&stored_bytes), "stored_bytes={stored_bytes}");
    assert!(array.read(0..expected.len() as u64, &ReadPosition::Latest).await.unwrap().value == expected);
}
