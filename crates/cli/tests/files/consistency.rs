//! What one client sees of another's writes, truncations and appends, and the attributes of new files.

use std::time::Duration;

use epochstore_client::{ContainerOptions, Error, ObjectId, Pool, ReadPosition};
use epochstore_files::{AttributeChanges, Creator, File, FileError, FileSystem, NewNode, Node, OpenOptions};
use futures::FutureExt;
use futures::future::join_all;

use crate::common::{build_cluster_options, start_cluster};
use crate::{SMALL_CHUNKS, assert_read};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_clients_see_consistent_files() {
    let cluster = start_cluster(&build_cluster_options(6));
    let open_tree = async || {
        let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
        let container = pool.open_or_create_container("files", Default::default()).await.unwrap();
        FileSystem::open(container, None, Default::default()).await.unwrap()
    };
    let trees = [open_tree().await, open_tree().await];
    check_cached_size(open_handles(&trees, b"size").await).await;
    check_read_ahead_expires(open_handles(&trees, b"ahead").await).await;
    check_prefix_of_sequential_writes(open_handles(&trees, b"prefix").await, 0).await;
    let reader = trees[0].open_path(b"attached", SMALL_CHUNKS).await.unwrap();
    let writer = trees[1].attach_file(reader.export_handle().await.unwrap()).unwrap();
    check_prefix_of_sequential_writes([reader.clone(), writer.clone()], 8 << 20).await;
    check_prefix_of_sequential_writes([reader, writer], 0).await;
    check_concurrent_appends(open_handles(&trees, b"log").await).await;
    check_rename_follows_data(&trees).await;
    check_rename_commits_other_files(&trees).await;
    check_unlinked_file(&trees[0]).await;
    check_attributes(&trees[0]).await;
    check_sticky_directory(&trees[0]).await;
    check_open_after_removal(&trees[0]).await;
    check_rollback(&trees).await;
}

/// The groups that determine the file's size stay idle, so their latest epochs fall below the horizon of a group of the hole.
#[tokio::test]
async fn hole_is_readable_after_the_horizon_passes_the_size_epoch() {
    let cluster = start_cluster(&build_cluster_options(6));
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let options = ContainerOptions { history_window: Duration::ZERO, ..Default::default() };
    let container = pool.create_container("files", options).await.unwrap();
    let object = container.open_object(ObjectId(1)).unwrap();
    let tree = FileSystem::open(container, None, Default::default()).await.unwrap();
    let (file, mut expected) = (tree.open_path(b"sparse", SMALL_CHUNKS).await.unwrap(), vec![1]);
    file.write_through(0, &expected).await.unwrap();
    // Each of the 12 groups has one chunk. A read of the first chunk would raise the epoch of its group.
    let chunk_bytes = SMALL_CHUNKS.chunk_bytes.unwrap() as usize;
    expected.resize(12 * chunk_bytes - 1, 0);
    file.set_size(expected.len() as u64).await.unwrap();
    for dkey in [b"a", b"b", b"c"] {
        let old_position = ReadPosition::Epoch(object.put(dkey, b"akey", "old").await.unwrap());
        object.put(dkey, b"akey", "new").await.unwrap();
        let wait_for_horizon = async {
            while !matches!(object.get(dkey, b"akey", &old_position).await, Err(Error::EpochReclaimed { .. })) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), wait_for_horizon).await.unwrap();
        assert_read(&file, &expected, chunk_bytes, 11 * chunk_bytes).await;
    }
}

async fn open_handles(trees: &[FileSystem; 2], path: &[u8]) -> [File; 2] {
    [trees[0].open_path(path, SMALL_CHUNKS).await.unwrap(), trees[1].open_path(path, SMALL_CHUNKS).await.unwrap()]
}

async fn check_cached_size([reader, writer]: [File; 2]) {
    writer.write_through(0, &[1; 100]).await.unwrap();
    assert_read(&reader, &[1; 100], 0, 200).await;
    for size in [40, 0] {
        writer.set_size(size as u64).await.unwrap();
        assert_read(&reader, &vec![1; size], 0, 200).await;
    }
    writer.write_through(1 << 20, &[1]).await.unwrap();
    assert_eq!(reader.get_size().await, Ok((1 << 20) + 1));
    assert_read(&reader, &[0; 200], 0, 200).await;
    writer.write_through(3 << 20, &[1]).await.unwrap();
    assert_eq!(reader.read_at(2 << 20, &mut [0; 10]).await, Ok(10));
}

async fn check_read_ahead_expires([reader, writer]: [File; 2]) {
    // The second round renews the windows of the first, and the third must discard them.
    for (round, byte) in [1, 1, 2].into_iter().enumerate() {
        let expected = vec![byte; 1 << 20];
        if round != 1 {
            writer.write_through(0, &expected).await.unwrap();
        }
        for index in 8 * round..8 * (round + 1) {
            assert_read(&reader, &expected, index * 4096, 4096).await;
        }
    }
}

async fn check_prefix_of_sequential_writes([reader, writer]: [File; 2], offset: u64) {
    for _ in 0..4 {
        writer.set_size(0).await.unwrap();
        let write_blocks = async {
            writer.write_at(offset, &vec![1; 4 << 20]).await.unwrap();
            writer.write_at(offset + (4 << 20), &[1; 100]).await.unwrap();
            writer.sync_writes().await.unwrap();
        };
        let read_first_byte = async {
            let mut buffer = [0];
            loop {
                if reader.read_at(offset, &mut buffer).await.unwrap() == 1 {
                    return buffer;
                }
            }
        };
        assert_eq!(tokio::join!(write_blocks, read_first_byte).1, [1]);
    }
}

async fn check_concurrent_appends(files: [File; 2]) {
    let append_record = async |index: u8| files[usize::from(index % 2)].append(&[index; 30_000]).await.unwrap();
    let mut expected = vec![0xff; 20 * 30_000];
    for (index, end) in (0..).zip(join_all((0..20).map(append_record)).await) {
        expected[end as usize - 30_000..end as usize].fill(index);
    }
    files[0].invalidate_cache();
    assert_read(&files[0], &expected, 0, expected.len() + 1).await;
}

async fn check_rename_follows_data([tree, other_tree]: &[FileSystem; 2]) {
    tree.create_directory(b"old").await.unwrap();
    let file = tree.open_path(b"old/temporary", OpenOptions::CREATE).await.unwrap();
    for (source, target, path) in [("old/temporary", "old/state", "old/state"), ("old", "new", "new/state")] {
        file.write_at(0, path.as_bytes()).await.unwrap();
        tree.rename_path(source.as_bytes(), target.as_bytes()).await.unwrap();
        let reader = other_tree.open_path(path.as_bytes(), OpenOptions::READ).await.unwrap();
        assert_read(&reader, path.as_bytes(), 0, 100).await;
    }
}

async fn check_rename_commits_other_files(trees: &[FileSystem; 2]) {
    let [writer, reader] = open_handles(trees, b"results").await;
    trees[0].open_path(b"marker.tmp", OpenOptions::CREATE).await.unwrap();
    writer.write_at(0, b"results").await.unwrap();
    assert!(writer.sync_writes().now_or_never().is_none() && writer.has_unsynced_writes());
    writer.write_at(7, b" end").await.unwrap();
    trees[0].rename_path(b"marker.tmp", b"marker").await.unwrap();
    assert_read(&reader, b"results end", 0, 100).await;
}

async fn check_rollback(trees: &[FileSystem; 2]) {
    let ([file, reader], container) = (open_handles(trees, b"restored").await, trees[0].get_container());
    let read_times = async || {
        let metadata = join_all([Node::ROOT, file.get_node()].map(|node| trees[0].get_metadata(node))).await;
        Vec::from_iter(metadata.into_iter().map(|metadata| metadata.unwrap().modification_time))
    };
    let expected_times = read_times().await;
    container.create_snapshot("before").await.unwrap();
    let attached = trees[1].attach_file(file.export_handle().await.unwrap()).unwrap();
    for writer in [&file, &attached] {
        container.roll_back("before").await.unwrap();
        assert_eq!(read_times().await, expected_times);
        writer.write_through(3 << 20, b"new").await.unwrap();
        assert_eq!(reader.get_size().await, Ok((3 << 20) + 3));
    }
}

async fn check_unlinked_file(tree: &FileSystem) {
    let file = tree.open_path(b"scratch", OpenOptions::CREATE).await.unwrap();
    let node = file.get_node();
    assert_eq!(tree.remove_entry(Node::ROOT, b"scratch", false, |_| true).await, Ok(Some(node)));
    assert!(matches!(tree.resolve_path(b"scratch").await, Err(FileError::NotFound(_))));
    tree.renew_unlinked(node).await.unwrap();
    tree.destroy_abandoned_files(Duration::from_secs(600), Duration::ZERO).await.unwrap();
    file.write_through(0, b"state").await.unwrap();
    assert_read(&file, b"state", 0, 100).await;
    tree.destroy_unlinked(node).await.unwrap();
    assert!(matches!(file.write_through(0, b"late").await, Err(FileError::Removed(_))));
    assert!(matches!(tree.renew_unlinked(node).await, Err(FileError::Removed(_))));
}

async fn check_attributes(tree: &FileSystem) {
    let creator = Creator { mode: 0o2770, user_id: 41, group_id: 42 };
    tree.create_entry(Node::ROOT, b"project", NewNode::Directory, creator).await.unwrap();
    let directory = tree.create_directory(b"project/run").await.unwrap();
    let node = tree.open_path(b"project/run/program", OpenOptions::CREATE).await.unwrap().get_node();
    for (node, mode) in [(directory, 0o2777), (node, 0o666)] {
        let (actual, expected) = (tree.get_metadata(node).await.unwrap(), Creator::from_process(mode));
        assert_eq!((actual.mode, actual.user_id, actual.group_id), (expected.mode, Some(expected.user_id), Some(42)));
    }
    tree.set_attributes(node, AttributeChanges { mode: Some(0o6755), ..Default::default() }).await.unwrap();
    let file = tree.open_path(b"project/run/program", OpenOptions::CREATE).await.unwrap();
    tree.attach_file(file.export_handle().await.unwrap()).unwrap().write_through(0, b"x").await.unwrap();
    assert_eq!(tree.get_metadata(node).await.unwrap().mode, 0o755);
    let file = tree.open_path(b"project/run/program", OpenOptions::CREATE).await.unwrap();
    for change in [file.set_size(0).boxed(), file.append(b"x").map(|result| result.map(drop)).boxed()] {
        tree.set_attributes(node, AttributeChanges { mode: Some(0o6755), ..Default::default() }).await.unwrap();
        change.await.unwrap();
        assert_eq!(tree.get_metadata(node).await.unwrap().mode, 0o755);
    }
}

async fn check_sticky_directory(tree: &FileSystem) {
    let build_creator = |user_id| Creator { mode: 0o1777, user_id, group_id: 0 };
    let directory = tree.create_entry(Node::ROOT, b"sticky", NewNode::Directory, build_creator(0)).await.unwrap();
    for (name, user_id) in [("own", 1), ("other", 2)] {
        let new_node = NewNode::File { chunk_bytes: None };
        tree.create_entry(directory, name.as_bytes(), new_node, build_creator(user_id)).await.unwrap();
    }
    let tree = tree.enforce_sticky_bit(|owner_id| owner_id == Some(1));
    for result in [
        tree.remove_path(b"sticky/other", false).await,
        tree.rename_path(b"sticky/other", b"sticky/new").await,
        tree.rename_path(b"sticky/own", b"sticky/other").await,
    ] {
        assert!(matches!(result, Err(FileError::Store(epochstore_client::Error::PermissionDenied(_)))), "{result:?}");
    }
    tree.remove_path(b"sticky/own", false).await.unwrap();
}

async fn check_open_after_removal(tree: &FileSystem) {
    let (new_node, creator) = (NewNode::File { chunk_bytes: None }, Creator::from_process(0o666));
    let created = tree.create_observed_node(Node::ROOT, b"flag", new_node, creator).await.unwrap();
    assert_eq!(tree.get_path_metadata(b"flag").await.unwrap(), created.metadata);
    tree.remove_path(b"flag", false).await.unwrap();
    let file = tree.open_observed_node(&created, true).unwrap();
    assert!(matches!(file.write_through(0, b"late").await, Err(FileError::Removed(_))));
    assert!(matches!(file.read_at(0, &mut [0]).await, Err(FileError::Removed(_))));
}
