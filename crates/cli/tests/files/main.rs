//! Directories and files: a model of one file's bytes, and races between changes of the tree.

mod byte_cache;
#[path = "../common/mod.rs"]
pub mod common;
mod consistency;

use std::time::{Duration, SystemTime};

use epochstore_client::{ContainerOptions, Pool};
use epochstore_files::{
    AttributeChanges, BufferLimits, Creation, FILE_BYTES_MAX, File, FileError, FileSystem, Node, OpenOptions,
};
use futures::FutureExt;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::common::thresholds::run_with_tiny_thresholds;
use crate::common::{build_cluster_options, generate_bytes, poll_status, start_cluster};

const SMALL_CHUNKS: OpenOptions = OpenOptions { chunk_bytes: Some(256 << 10), ..OpenOptions::CREATE };
const RACE_COUNT: usize = 10;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn files_match_a_model_and_survive_races() {
    let cluster = start_cluster(&build_cluster_options(6));
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let open_tree = async |name, write_bytes| {
        let options = ContainerOptions { history_window: Duration::ZERO, ..Default::default() };
        let container = pool.create_container(name, options).await.unwrap();
        FileSystem::open(container, None, BufferLimits { write_bytes }).await.unwrap()
    };
    check_removal_frees_space(&open_tree("space", 32 << 20).await).await;
    check_model(&open_tree("model", 32 << 20).await, 1).await;
    check_model(&open_tree("unbuffered", 0).await, 2).await;
    byte_cache::check_cached_model(&open_tree("cached", 32 << 20).await, 3).await;
    let tree = open_tree("races", 32 << 20).await;
    check_concurrent_creation(&tree).await;
    check_sparse_truncation(&tree).await;
    check_truncation_tears_no_distant_write(&tree).await;
    check_abandoned_file_expires(&tree).await;
    check_replacement_is_atomic(&tree).await;
    for index in 0..RACE_COUNT {
        check_opposite_moves(&tree, &format!("moves-{index}")).await;
        check_creation_in_removed_directory(&tree, &format!("removal-{index}"), index as u64).await;
    }
}

#[test]
fn files_match_the_model_on_both_sides_of_their_thresholds() {
    let is_required = |side: &str| side.starts_with("files::") || side.starts_with("client::array::prediction::");
    run_with_tiny_thresholds(2, is_required, async |cluster, seed| {
        let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
        let container = pool.create_container("model", Default::default()).await.unwrap();
        check_model(&FileSystem::open(container, None, Default::default()).await.unwrap(), seed).await;
    });
}

/// No commit can run on this thread during the write's only poll, so the write waits for the budget.
#[tokio::test]
async fn sync_after_cancelled_write_updates_modification_time() {
    const BLOCK_BYTES: u64 = 4 << 20;
    let cluster = start_cluster(&build_cluster_options(6));
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let container = pool.create_container("cancellation", Default::default()).await.unwrap();
    let tree = FileSystem::open(container, None, BufferLimits { write_bytes: 0 }).await.unwrap();
    let file = tree.open_path(b"file", OpenOptions::CREATE).await.unwrap();
    file.set_size(8 * BLOCK_BYTES).await.unwrap();
    assert_read(&file, &[0; 100], 0, 100).await;
    let initial_time = file.get_metadata().await.unwrap().modification_time;
    let ranges = Vec::from_iter((0..8).map(|index| index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES));
    assert_eq!(file.write_ranges(&ranges, &vec![1; 8 * BLOCK_BYTES as usize]).now_or_never(), None);
    assert_read(&file, &[1; 100], 0, 100).await;
    file.sync_writes().await.unwrap();
    let synced_time = file.get_metadata().await.unwrap().modification_time;
    assert!(synced_time > initial_time, "the contents changed without the modification time");
    file.sync_writes().await.unwrap();
    assert_eq!(file.get_metadata().await.unwrap().modification_time, synced_time);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attached_writes_replace_a_time_that_was_set_during_the_export() {
    let cluster = start_cluster(&build_cluster_options(6));
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let container = pool.create_container("times", Default::default()).await.unwrap();
    let tree = FileSystem::open(container, None, Default::default()).await.unwrap();
    let explicit_time = SystemTime::now() + Duration::from_secs(86_400);
    for index in 0..4 * RACE_COUNT {
        let file = tree.open_path(format!("file-{index}").as_bytes(), OpenOptions::CREATE).await.unwrap();
        let set_times = async {
            for _ in 0..=index % 4 {
                let changes = AttributeChanges { modification_time: Some(explicit_time), ..Default::default() };
                tree.set_attributes(file.get_node(), changes).await.unwrap();
            }
        };
        let (handle, ()) = tokio::join!(file.export_handle(), set_times);
        tree.attach_file(handle.unwrap()).unwrap().write_through(0, b"data").await.unwrap();
        let metadata = tree.get_metadata(file.get_node()).await.unwrap();
        assert!(metadata.modification_time.max(metadata.change_time) < explicit_time, "index={index}: {metadata:?}");
    }
}

async fn assert_read(file: &File, model: &[u8], offset: usize, length: usize) {
    let mut buffer = vec![0xff; length];
    let byte_count = file.read_at(offset as u64, &mut buffer).await.unwrap();
    let expected = &model[offset.min(model.len())..(offset + length).min(model.len())];
    assert!(buffer[..byte_count] == *expected, "offset={offset} length={length} byte_count={byte_count}");
}

async fn check_model(tree: &FileSystem, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let (file, mut model) = (tree.open_path(b"file", SMALL_CHUNKS).await.unwrap(), Vec::new());
    for _ in 0..120 {
        let offset = random.random_range(0..6 << 20);
        let length_max = 1 << random.random_range(1..24);
        let length = random.random_range(1..=length_max);
        match random.random_range(0..12) {
            0 => {
                file.set_size(offset as u64).await.unwrap();
                model.resize(offset, 0);
            }
            1 => assert_eq!(file.get_size().await, Ok(model.len() as u64)),
            2 => assert_read(&file, &model, offset, length).await,
            choice @ (3 | 4) => {
                let (length, gap) = (length.min(100_000), if choice == 3 { 0 } else { random.random_range(1..50_000) });
                for index in 0..30 {
                    assert_read(&file, &model, offset + index * (length + gap), length).await;
                }
            }
            _ => {
                let data = generate_bytes(random.random(), length);
                file.write_at(offset as u64, &data).await.unwrap();
                model.resize(model.len().max(offset + length), 0);
                model[offset..offset + length].copy_from_slice(&data);
            }
        }
    }
    file.sync_writes().await.unwrap();
    assert_read(&tree.open_path(b"file", OpenOptions::READ).await.unwrap(), &model, 0, model.len() + 1).await;
}

async fn check_removal_frees_space(tree: &FileSystem) {
    let mut files = Vec::new();
    for path in ["removed", "replaced", "truncated"] {
        let file = tree.open_path(path.as_bytes(), SMALL_CHUNKS).await.unwrap();
        file.write_at(0, &generate_bytes(1, 4 << 20)).await.unwrap();
        file.sync_writes().await.unwrap();
        files.push(file);
    }
    let (pool, interval, timeout) =
        (tree.get_container().get_pool(), Duration::from_millis(100), Duration::from_secs(60));
    poll_status(pool, interval, timeout, |status| status.stored_bytes > 12 << 20).await;
    tree.remove_path(b"removed", false).await.unwrap();
    files[2].set_size(0).await.unwrap();
    tree.rename_path(b"truncated", b"replaced").await.unwrap();
    for (file, offset) in files.iter().zip([0, 1 << 40]) {
        assert!(matches!(file.read_at(0, &mut [0]).await, Err(FileError::Removed(_))));
        file.write_at(offset, b"late").await.unwrap();
        assert!(matches!(file.sync_writes().await, Err(FileError::Removed(_))));
    }
    poll_status(pool, interval, timeout, |status| status.stored_bytes < 64 << 10).await;
}

async fn check_concurrent_creation(tree: &FileSystem) {
    let exclusive = OpenOptions { creation: Creation::Exclusive, ..OpenOptions::CREATE };
    let run_rank = async |rank: u8| {
        tree.create_directories(b"job/step").await.unwrap();
        let file = tree.open_path(b"job/step/shared", OpenOptions::CREATE).await.unwrap();
        file.write_at(rank.into(), &[rank]).await.unwrap();
        file.sync_writes().await.unwrap();
        tree.open_path(b"job/step/lock", exclusive).await.err()
    };
    let errors = Vec::from_iter(join_all((0..100).map(run_rank)).await.into_iter().flatten());
    assert!(
        errors.len() == 99 && errors.iter().all(|error| matches!(error, FileError::AlreadyExists(_))),
        "{errors:?}"
    );
    let file = tree.open_path(b"job/step/shared", OpenOptions::READ).await.unwrap();
    assert_read(&file, &Vec::from_iter(0..100), 0, 4096).await;
}

async fn check_sparse_truncation(tree: &FileSystem) {
    let file = tree.open_path(b"sparse", OpenOptions::CREATE).await.unwrap();
    file.write_ranges(&[0..4, FILE_BYTES_MAX - 1..FILE_BYTES_MAX], b"abcde").await.unwrap();
    file.set_size(2).await.unwrap();
    file.set_size(4).await.unwrap();
    assert_eq!(file.get_size().await, Ok(4));
    assert_read(&file, b"ab\0\0", 0, 10).await;
}

async fn check_truncation_tears_no_distant_write(tree: &FileSystem) {
    let options = OpenOptions { chunk_bytes: Some(4096), ..OpenOptions::CREATE };
    let other_tree = FileSystem::open(tree.get_container().clone(), None, Default::default()).await.unwrap();
    let (writer, data) = (tree.open_path(b"distant", options).await.unwrap(), vec![1; 16 * 4096]);
    let (truncator, offset) = (other_tree.open_path(b"distant", options).await.unwrap(), 1016 * 4096);
    writer.export_handle().await.unwrap();
    for delay_milliseconds in 0..RACE_COUNT as u64 {
        writer.set_size(100).await.unwrap();
        let truncate = async {
            let write = async {
                tokio::time::sleep(Duration::from_millis(delay_milliseconds)).await;
                writer.write_through(offset, &data).await
            };
            tokio::try_join!(write, truncator.set_size(1)).unwrap();
        };
        let check_write = async || {
            let mut buffer = vec![0; data.len()];
            writer.invalidate_cache();
            let byte_count = writer.read_at(offset, &mut buffer).await.unwrap();
            assert!(byte_count == 0 || buffer == data, "byte_count={byte_count}");
        };
        tokio::select! {
            () = truncate => check_write().await,
            _ = async { loop { check_write().await } } => {}
        }
    }
}

async fn check_abandoned_file_expires(tree: &FileSystem) {
    let open_unlinked = async || {
        let file = tree.open_path(b"scratch", OpenOptions::CREATE).await.unwrap();
        file.write_through(0, b"state").await.unwrap();
        tree.remove_entry(Node::ROOT, b"scratch", false, |_| true).await.unwrap();
        file
    };
    let (abandoned, renewed) = (open_unlinked().await, open_unlinked().await);
    tokio::time::sleep(Duration::from_secs(2)).await;
    let renewal_time = std::time::Instant::now();
    tree.renew_unlinked(renewed.get_node()).await.unwrap();
    tree.destroy_abandoned_files(renewal_time.elapsed() + Duration::from_secs(1), Duration::ZERO).await.unwrap();
    assert!(matches!(abandoned.read_at(0, &mut [0; 5]).await, Err(FileError::Removed(_))));
    assert_read(&renewed, b"state", 0, 10).await;
}

async fn check_replacement_is_atomic(tree: &FileSystem) {
    let publish_version = async || {
        let file = tree.open_path(b"next", OpenOptions::CREATE).await.unwrap();
        file.write_at(0, b"version").await.unwrap();
        file.sync_writes().await.unwrap();
        tree.rename_path(b"next", b"current").await.unwrap();
    };
    publish_version().await;
    tokio::select! {
        () = async { for _ in 0..RACE_COUNT { publish_version().await } } => {}
        _ = async { loop { assert_eq!(tree.get_path_metadata(b"current").await.unwrap().size, 7) } } => {}
    }
}

/// If both moves succeeded, the two directories would form a cycle that the root does not reach.
async fn check_opposite_moves(tree: &FileSystem, parent: &str) {
    let build_path = |suffix| format!("{parent}/{suffix}").into_bytes();
    let move_directory = async |source, target| tree.rename_path(&build_path(source), &build_path(target)).await;
    for suffix in ["a/inner", "b/inner"] {
        tree.create_directories(&build_path(suffix)).await.unwrap();
    }
    assert_eq!(move_directory("a", "a/inner/a").await.unwrap_err().get_errno(), libc::EINVAL);
    let results = tokio::join!(move_directory("a", "b/inner/a"), move_directory("b", "a/inner/b"));
    assert!(results.0.is_ok() != results.1.is_ok(), "{results:?}");
    assert_eq!(tree.list_path(parent.as_bytes()).await.unwrap().len(), 1);
}

async fn check_creation_in_removed_directory(tree: &FileSystem, directory: &str, delay_milliseconds: u64) {
    tree.create_directory(directory.as_bytes()).await.unwrap();
    let create_file = async {
        tokio::time::sleep(Duration::from_millis(delay_milliseconds)).await;
        tree.open_path(format!("{directory}/file").as_bytes(), OpenOptions::CREATE).await.map(drop)
    };
    let results = tokio::join!(create_file, tree.remove_path(directory.as_bytes(), true));
    assert!(
        matches!(results, (Ok(()), Err(FileError::NotEmpty(_))) | (Err(FileError::NotFound(_)), Ok(()))),
        "{results:?}"
    );
}
