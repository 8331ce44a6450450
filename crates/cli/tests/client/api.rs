//! The client API on a real pool: concurrency, large operations, handles and errors.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochstore_client::{
    Array, ArrayDefinition, Blocking, Bytes, ContainerOptions, Epoch, Error, ObjectId, Pool, PoolFile, ReadPosition,
    Selection, SessionOptions,
};
use epochstore_local_cluster::LocalCluster;
use tokio::task::JoinSet;

use crate::{common, start_cluster};

const LATEST: &ReadPosition = &ReadPosition::Latest;

async fn connect(cluster: &LocalCluster) -> Pool {
    Pool::connect(cluster.get_pool_path()).await.unwrap()
}

fn generate_bytes(length: usize) -> Bytes {
    common::generate_bytes(length as u64, length).into()
}

/// Opens a 16 x 512 array of 8 chunks through a connection of its own.
async fn open_shared_matrix(cluster: &LocalCluster) -> Array {
    let options = ContainerOptions { history_window: Duration::from_secs(3600), ..Default::default() };
    let container = connect(cluster).await.open_or_create_container("c", options).await.unwrap();
    let definition = ArrayDefinition::new(&[16, 512], 1).unwrap().with_chunk_shape(&[8, 128]).unwrap();
    container.create_array("matrix", definition).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_never_see_part_of_a_write_across_groups() {
    let cluster = start_cluster(6);
    let is_finished = Arc::new(AtomicBool::new(false));
    let (mut writers, mut readers) = (JoinSet::new(), JoinSet::new());
    for index in 0..4 {
        let (array, is_finished) = (open_shared_matrix(&cluster).await, Arc::clone(&is_finished));
        readers.spawn(async move {
            let mut observations = Vec::new();
            while !is_finished.load(Ordering::Relaxed) {
                let read = array.read(array.get_definition().select_all(), LATEST).await.unwrap();
                assert!(read.value.iter().all(|&byte| byte == read.value[0]), "torn read at epoch {}", read.epoch);
                observations.push((read.epoch, read.value[0]));
            }
            observations
        });
        let array = open_shared_matrix(&cluster).await;
        writers.spawn(async move {
            let mut writes = Vec::new();
            for value in index * 40 + 1..=index * 40 + 40 {
                writes.push((
                    array.write(array.get_definition().select_all(), vec![value; 16 * 512]).await.unwrap(),
                    value,
                ));
            }
            writes
        });
    }
    let mut writes = writers.join_all().await.concat();
    is_finished.store(true, Ordering::Relaxed);
    writes.push((Epoch::ZERO, 0));
    writes.sort_unstable();
    let observations = readers.join_all().await.concat();
    assert!(observations.iter().any(|&(_, value)| value != 0));
    for (epoch, value) in observations {
        let expected = writes[writes.partition_point(|write| write.0 <= epoch) - 1].1;
        assert_eq!(value, expected, "read at epoch {epoch}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_and_fragmented_operations_read_back_exactly() {
    let cluster = start_cluster(6);
    let container = connect(&cluster).await.create_container("c", Default::default()).await.unwrap();

    // One box of many stripes, with elements that stripe boundaries cut, read back by a column.
    let array = container.create_array("rows", ArrayDefinition::new(&[3, 1_000_003], 7).unwrap()).await.unwrap();
    let data = generate_bytes(3 * 1_000_003 * 7);
    array.write(array.get_definition().select_all(), data.clone()).await.unwrap();
    assert!(array.read(array.get_definition().select_all(), LATEST).await.unwrap().value == data);
    let column = array.read(Selection::new(&[0, 999_999], &[3, 1]), LATEST).await.unwrap().value;
    assert_eq!(column, [0, 1, 2].map(|row| &data[(row * 1_000_003 + 999_999) * 7..][..7]).concat());
    let written = array.find_written(&[array.get_definition().select_all()], LATEST).await.unwrap().written;
    assert_eq!(written.iter().map(Selection::get_element_count).sum::<u64>(), 3 * 1_000_003);

    // More extents in one chunk than one lookup can return.
    let array = container.open_or_create_byte_array("sparse").await.unwrap();
    let selections: Vec<Selection> = (0..70_000).map(|index| (2 * index..2 * index + 1).into()).collect();
    let data = generate_bytes(selections.len());
    array.write_many(&selections, data.clone()).await.unwrap();
    let expected: Vec<u8> = data.iter().flat_map(|&byte| [byte, 0]).collect();
    assert!(array.read(0..140_000, LATEST).await.unwrap().value == expected);
    let mut actual = vec![0; data.len()];
    array.read_into(&selections, LATEST, &mut actual, &[0]).await.unwrap();
    assert!(actual == data);

    let object = container.open_object(ObjectId(1)).unwrap();
    let value = generate_bytes(5_000_001);
    object.put(b"d", b"a", value.clone()).await.unwrap();
    assert!(object.get(b"d", b"a", LATEST).await.unwrap().value.unwrap().value == value);

    let names: Vec<_> = (0..300).map(|index| format!("many/{index:03}")).collect();
    let creations = names.iter().map(|name| container.open_or_create_byte_array(name));
    futures::future::try_join_all(creations).await.unwrap();
    let listed = container.list_arrays("many/1", LATEST).await.unwrap().value;
    assert!(listed.iter().map(Array::get_name).eq(&names[100..200]));
    assert!(container.delete_arrays(&names).await.unwrap().iter().all(Option::is_some));
    assert_eq!(container.list_arrays("", LATEST).await.unwrap().value.len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_fails_at_an_epoch_of_an_earlier_array_with_its_name() {
    let cluster = start_cluster(6);
    let container = connect(&cluster).await.create_container("c", Default::default()).await.unwrap();
    let definitions = [("bytes", ArrayDefinition::new_byte_array()), ("typed", ArrayDefinition::new(&[4], 1).unwrap())];
    for (name, definition) in definitions {
        let earlier_array = container.open_or_create_array(name, definition.clone()).await.unwrap();
        let position = ReadPosition::Epoch(earlier_array.write(0..4, "data").await.unwrap());
        container.delete_array(name).await.unwrap();
        let array = container.open_or_create_array(name, definition).await.unwrap();
        assert!(matches!(array.read(0..4, &position).await, Err(Error::NotFound(_))), "name={name}");
        assert!(matches!(array.get_size(&position).await, Err(Error::NotFound(_))), "name={name}");
        assert_eq!(earlier_array.read(0..4, &position).await.unwrap().value, b"data");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_during_a_deletion_returns_the_data_or_fails() {
    let cluster = start_cluster(6);
    let container = connect(&cluster).await.create_container("c", Default::default()).await.unwrap();
    let reader_container = connect(&cluster).await.open_container("c").await.unwrap();
    for name in (0..40).map(|index| format!("array-{index}")) {
        container.open_or_create_byte_array(&name).await.unwrap().write_bytes(0, "data").await.unwrap();
        let array = reader_container.open_or_create_byte_array(&name).await.unwrap();
        let read_until_deleted = async |_| loop {
            match array.read(0..4, LATEST).await {
                Err(Error::NotFound(_)) => break,
                result => assert_eq!(result.unwrap().value, b"data"),
            }
        };
        let readers = futures::future::join_all((0..8).map(&read_until_deleted));
        tokio::join!(async { container.delete_array(&name).await.unwrap() }, readers);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_clients_agree_on_definitions_and_conditional_puts() {
    let cluster = start_cluster(6);
    let mut clients = JoinSet::new();
    for _ in 0..8 {
        let pool = connect(&cluster).await;
        clients.spawn(async move {
            let container = pool.open_or_create_container("c", Default::default()).await.unwrap();
            let array = container.create_array("a", ArrayDefinition::new(&[4], 8).unwrap()).await.unwrap();
            let counter = container.open_object(ObjectId(1)).unwrap();
            loop {
                let current = counter.get(b"d", b"count", LATEST).await.unwrap().value;
                let next = current.as_ref().map_or(1, |current| current.value[0] + 1);
                match counter.put_if(b"d", b"count", current.map(|current| current.epoch), vec![next]).await {
                    Err(Error::ConditionFailed(_)) => {}
                    result => break (result.map(|_| next).unwrap(), array.get_object()),
                }
            }
        });
    }
    let mut results = clients.join_all().await;
    results.sort_unstable();
    assert_eq!(results, Vec::from_iter((1..=8).map(|count| (count, results[0].1))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn handles_fences_and_snapshots_keep_their_contracts() {
    let cluster = start_cluster(6);
    let (pool, other_pool) = (connect(&cluster).await, connect(&cluster).await);
    let options = ContainerOptions { history_window: Duration::ZERO, ..Default::default() };
    let container = pool.create_container("c", options).await.unwrap().with_fence_token(1);
    let array = container.open_or_create_byte_array("a").await.unwrap();
    let broadcast = serde_json::to_string(&(container.export_handle(), array.export_handle())).unwrap();
    let (container_handle, array_handle) = serde_json::from_str(&broadcast).unwrap();
    let attached = other_pool.attach_container(container_handle).unwrap().attach_array(array_handle).unwrap();

    let first_epoch = attached.write_bytes(0, "first").await.unwrap();
    array.write_bytes(0, "saved").await.unwrap();
    let snapshot = container.create_snapshot("s").await.unwrap();
    container.copy_snapshot(&snapshot, "reader", Some(Duration::from_secs(600))).await.unwrap();
    container.renew_snapshot("reader", Duration::from_secs(900)).await.unwrap();
    assert!(container.delete_expiring_snapshot("s").await.is_err());
    container.delete_snapshot("s").await.unwrap();
    array.write_bytes(0, "later").await.unwrap();

    // The deletion leaves a tombstone, and handles older than a dropped tombstone must be validated again.
    container.open_or_create_byte_array("deleted").await.unwrap();
    container.delete_array("deleted").await.unwrap();
    pool.wait_until_settled(Duration::from_secs(60), |_, _| {}).await.unwrap();
    assert_eq!(attached.read(0..5, &ReadPosition::Snapshot("reader".into())).await.unwrap().value, b"saved");
    let reclaimed = attached.read(0..5, &ReadPosition::Epoch(first_epoch)).await;
    assert!(matches!(reclaimed, Err(Error::EpochReclaimed { .. })), "{reclaimed:?}");
    attached.write_bytes(0, "valid").await.unwrap();

    container.with_fence_token(2).raise_write_fence(2).await.unwrap();
    assert_eq!(attached.write_bytes(0, "stale").await, Err(Error::Fenced { token: 1, fence: 2 }));
    assert_eq!(array.read(0..6, LATEST).await.unwrap().value, b"valid\0");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_beyond_the_redundancy_fails_and_recovers_when_servers_return() {
    let cluster = start_cluster(8);
    let options = SessionOptions { timeout: Duration::from_secs(5), ..Default::default() };
    let short_timeout_pool =
        Pool::connect_with(PoolFile::load(&cluster.get_pool_path()).unwrap(), options).await.unwrap();
    let container = connect(&cluster).await.create_container("c", Default::default()).await.unwrap();
    let array = container.open_or_create_byte_array("wide").await.unwrap();
    let data = generate_bytes(8 << 20);
    array.write_bytes(0, data.clone()).await.unwrap();
    let attached =
        short_timeout_pool.attach_container(container.export_handle()).unwrap().attach_array(array.export_handle());

    (5..8).for_each(|index| cluster.pause_server(index).unwrap());
    let message = attached.unwrap().read(0..8 << 20, LATEST).await.map(drop).unwrap_err().to_string();
    assert!(message.contains("range [0..8388608] of array \"wide\"") && message.contains("server "), "{message}");
    (5..8).for_each(|index| cluster.resume_server(index).unwrap());
    assert!(array.read(0..8 << 20, LATEST).await.unwrap().value == data);
}

#[test]
fn bad_requests_get_errors_that_name_the_cause() {
    let cluster = start_cluster(5);
    let pool = Blocking::connect(PoolFile::load(&cluster.get_pool_path()).unwrap(), Default::default()).unwrap();
    let container = pool.open(async |pool| pool.create_container("storm", Default::default()).await).unwrap();
    let definition = ArrayDefinition::new(&[4, 6], 2).unwrap();
    let array = container.open(async |container| container.create_array("wind", definition.clone()).await).unwrap();
    let everything = definition.select_all();

    let errors = pool.block_on(async {
        container.create_snapshot("noon").await.unwrap();
        [
            (pool.open_container("calm").await.err(), "calm"),
            (pool.create_container("storm", Default::default()).await.err(), "already exists"),
            (container.open_array("rain", LATEST).await.err(), "array \"rain\" in container \"storm\""),
            (container.open_array("", LATEST).await.err(), "1 to 1024 bytes"),
            (container.create_array("wind", ArrayDefinition::new_byte_array()).await.err(), "shape=[4, 6]"),
            (container.create_snapshot("noon").await.err(), "already exists"),
            (container.open_object(ObjectId(u128::MAX)).err(), "reserved"),
            (array.write(Selection::new(&[3, 0], &[2, 6]), vec![0; 24]).await.err(), "out of range in dimension 0"),
            (array.write(everything.clone(), vec![0; 47]).await.err(), "48 bytes are selected, but the buffer has 47"),
            (array.read(everything.clone(), &ReadPosition::Snapshot("dusk".into())).await.err(), "snapshot \"dusk\""),
            (array.read(everything.clone(), &ReadPosition::Epoch(Epoch::MAX)).await.err(), "in the future"),
            (array.read_into(&[], LATEST, &mut [], &[]).await.err(), "fill pattern"),
        ]
    });
    for (error, expected) in errors {
        assert!(
            error.as_ref().is_some_and(|error| error.to_string().contains(expected)),
            "{error:?} lacks {expected:?}"
        );
    }
    assert_eq!(array.block_on(array.read(everything, LATEST)).unwrap().value, [0; 48]);
}
