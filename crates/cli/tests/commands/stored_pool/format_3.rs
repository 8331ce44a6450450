//! The stored forms that disk format 3 adds.

use std::num::NonZeroU32;
use std::time::Duration;

use epochstore_client::{Container, ContainerOptions, Pool, ReadPosition, Selection};
use epochstore_dataset::CheckpointSelector::{Latest, Step};
use epochstore_dataset::MemoryLayout::Dense;
use epochstore_dataset::{CheckpointReader, CheckpointWriter, DataType, Hyperslab, Run, VariableDefinition};
use epochstore_files::{Creator, FileSystem, NewNode, Node, OpenOptions};
use futures::future::try_join_all;

use super::make_pattern;

/// With this many ranks, a manifest has two copies.
const RANK_COUNT: u64 = 40;
const CYCLIC_BYTES: u64 = 100 * RANK_COUNT;
/// Box `i` of the variable `scattered` is the range from `i * i` to `(i + 1) * (i + 1)`, so no period describes a rank's.
const BOX_COUNT: u64 = 20 * RANK_COUNT;
const SCATTERED_BYTES: u64 = BOX_COUNT * BOX_COUNT;
/// More than one unit of a stream.
pub const LARGE_BYTES: u64 = (4 << 20) + 1000;
pub const FILE_CHUNK_BYTES: u64 = 256 << 10;
const FILE_TAIL_OFFSET: u64 = 2 * FILE_CHUNK_BYTES - 10_000;
/// The pool service stores a snapshot of its state after this many log entries.
const SERVICE_SNAPSHOT_ENTRY_COUNT: usize = 2048;
const ONE_HOUR: Duration = Duration::from_secs(3600);

/// Returns bytes in long runs, so that their parities compress well too.
pub fn make_runs(indexes: impl IntoIterator<Item = u64>) -> Vec<u8> {
    indexes.into_iter().map(|index| (1 + index / 20_011) as u8).collect()
}

/// Creates the container `name` with inline stripes and files.
pub async fn write_container(pool: &Pool, name: &str) {
    // The history window keeps aggregation from moving the inline stripes to fragments.
    let options = ContainerOptions { history_window: ONE_HOUR, ..Default::default() };
    let container = pool.create_container(name, options).await.unwrap();
    let array = container.open_or_create_byte_array("inline").await.unwrap();
    array.write_bytes(0, make_pattern(5, 3000)).await.unwrap();
    array.write_bytes(2000, make_pattern(6, 2000)).await.unwrap();
    write_files(&container).await;
}

/// Verifies the result of [`write_container`].
pub async fn verify_container(pool: &Pool, name: &str) {
    let container = pool.open_container(name).await.unwrap();
    let array = container.open_array("inline", &ReadPosition::Latest).await.unwrap();
    let expected = [make_pattern(5, 2000), make_pattern(6, 2000)].concat();
    assert!(array.read(0..4000, &ReadPosition::Latest).await.unwrap().value == expected);
    verify_files(&container).await;
}

/// Appends log entries until the pool service has stored its state as a snapshot.
pub async fn force_service_snapshot(container: &Container) {
    container.create_expiring_snapshot("renewed", ONE_HOUR).await.unwrap();
    for _ in 0..SERVICE_SNAPSHOT_ENTRY_COUNT {
        container.renew_snapshot("renewed", ONE_HOUR).await.unwrap();
    }
    container.delete_snapshot("renewed").await.unwrap();
}

async fn write_files(container: &Container) {
    let tree = FileSystem::open(container.clone(), None, Default::default()).await.unwrap();
    tree.create_directories(b"output/day").await.unwrap();
    let options = OpenOptions { chunk_bytes: Some(FILE_CHUNK_BYTES), ..OpenOptions::CREATE };
    let file = tree.open_path(b"output/day/sparse", options).await.unwrap();
    file.write_at(0, b"header").await.unwrap();
    file.write_at(FILE_TAIL_OFFSET, &make_pattern(7, 20_000)).await.unwrap();
    file.sync_writes().await.unwrap();
    container.create_snapshot("files").await.unwrap();
    file.set_size(4).await.unwrap();
    file.set_size(6).await.unwrap();
    tree.rename_path(b"output/day/sparse", b"output/renamed").await.unwrap();
    tree.remove_path(b"output/day", true).await.unwrap();
    tree.create_entry(
        Node::ROOT,
        b"link",
        NewNode::SymbolicLink("output/renamed".into()),
        Creator { mode: 0o750, user_id: 0, group_id: 0 },
    )
    .await
    .unwrap();
}

pub async fn read_file(tree: &FileSystem, path: &[u8]) -> Vec<u8> {
    let file = tree.open_path(path, OpenOptions::READ).await.unwrap();
    let mut contents = vec![0xff; file.get_size().await.unwrap() as usize];
    assert_eq!(file.read_at(0, &mut contents).await.unwrap(), contents.len());
    contents
}

async fn verify_files(container: &Container) {
    let snapshot = FileSystem::open(container.clone(), Some("files"), Default::default()).await.unwrap();
    let mut expected = b"header".to_vec();
    expected.resize(FILE_TAIL_OFFSET as usize, 0);
    expected.extend(make_pattern(7, 20_000));
    assert!(read_file(&snapshot, b"output/day/sparse").await == expected);

    let tree = FileSystem::open(container.clone(), None, Default::default()).await.unwrap();
    assert_eq!(read_file(&tree, b"output/renamed").await, b"head\0\0");
    let entries = tree.list_path(b"output").await.unwrap();
    assert_eq!(Vec::from_iter(entries.into_iter().map(|entry| entry.name)), ["renamed"]);
    let link = tree.get_metadata(tree.look_up_entry(Node::ROOT, b"link").await.unwrap()).await.unwrap();
    assert_eq!((link.link_target, link.mode), ("output/renamed".into(), 0o750));
}

async fn write_rank(checkpoint: CheckpointWriter, rank: u64) -> epochstore_client::Result<()> {
    let define_bytes =
        async |name, length| checkpoint.define_variable(name, VariableDefinition::new(DataType::Int8, &[length])).await;
    let hyperslab =
        Hyperslab { step: vec![RANK_COUNT].into(), ..Selection::new(&[rank], &[CYCLIC_BYTES / RANK_COUNT]).into() };
    let elements = make_pattern(8, CYCLIC_BYTES as usize).into_iter().skip(rank as usize).step_by(RANK_COUNT as usize);
    define_bytes("cyclic", CYCLIC_BYTES).await?.put(&hyperslab, &Vec::from_iter(elements), &Dense).await?;

    let ranges = (rank..BOX_COUNT).step_by(RANK_COUNT as usize).map(|index| index.pow(2)..(index + 1).pow(2));
    let boxes = Vec::from_iter(ranges.clone().map(|range| Selection::new(&[range.start], &[range.end - range.start])));
    define_bytes("scattered", SCATTERED_BYTES).await?.put_many(&boxes, &make_runs(ranges.flatten())).await?;
    if rank == 0 {
        let all = Selection::new(&[0], &[LARGE_BYTES]).into();
        define_bytes("large", LARGE_BYTES).await?.put(&all, &make_runs(0..LARGE_BYTES), &Dense).await?;
    }
    checkpoint.close().await
}

/// Writes a pinned checkpoint, one that retention deletes, and one of many ranks.
pub async fn write_checkpoints(container: &Container) {
    let run = Run::new(container.clone());
    run.set_retention(NonZeroU32::new(1)).await.unwrap();
    for step in 1..=3 {
        let checkpoint = run.begin_checkpoint(step, Latest).await.unwrap();
        let definition = VariableDefinition { is_incremental: true, ..VariableDefinition::new(DataType::Int8, &[4]) };
        let incremental = checkpoint.define_variable("incremental", definition).await.unwrap();
        incremental.put(&Selection::new(&[step as u64], &[1]).into(), &[step as u8], &Dense).await.unwrap();
        if step == 3 {
            checkpoint.set_writer_count(NonZeroU32::new(1 + RANK_COUNT as u32).unwrap()).unwrap();
            let attach_writer = || CheckpointWriter::attach(container.get_pool(), checkpoint.export_handle()).unwrap();
            try_join_all((0..RANK_COUNT).map(|rank| write_rank(attach_writer(), rank))).await.unwrap();
            // Only its ticket orders this put after that of rank 0.
            let definition = VariableDefinition::new(DataType::Int8, &[LARGE_BYTES]);
            let large = checkpoint.define_variable("large", definition).await.unwrap();
            large.put(&Selection::new(&[100], &[11]).into(), b"overwritten", &Dense).await.unwrap();
        }
        checkpoint.commit().await.unwrap();
        run.set_pinned(Step(1), true).await.unwrap();
    }
}

pub async fn read_variable(checkpoint: &CheckpointReader, name: &str) -> Vec<u8> {
    let variable = checkpoint.open_variable(name).await.unwrap();
    let mut elements = vec![0xff; variable.get_definition().compute_size_bytes() as usize];
    variable.get(&variable.get_definition().select_all().into(), &mut elements, &Dense).await.unwrap();
    elements
}

/// Verifies the result of [`write_checkpoints`].
pub async fn verify_checkpoints(container: &Container) {
    let run = Run::new(container.clone());
    assert_eq!(run.get_retention().await.unwrap(), NonZeroU32::new(1));
    let listing = run.list_checkpoints().await.unwrap();
    assert_eq!(Vec::from_iter(listing.iter().map(|info| (info.step, info.is_pinned))), [(1, true), (3, false)]);
    let pinned = run.open_checkpoint(Step(1)).await.unwrap();
    assert_eq!(read_variable(&pinned, "incremental").await, [0, 1, 0, 0]);
    pinned.close().await;

    let latest = run.open_checkpoint(Latest).await.unwrap();
    assert_eq!(read_variable(&latest, "incremental").await, [0, 1, 2, 3]);
    assert!(read_variable(&latest, "cyclic").await == make_pattern(8, CYCLIC_BYTES as usize));
    assert!(read_variable(&latest, "scattered").await == make_runs(0..SCATTERED_BYTES));
    let mut expected = make_runs(0..LARGE_BYTES);
    expected[100..111].copy_from_slice(b"overwritten");
    assert!(read_variable(&latest, "large").await == expected);
    latest.close().await;
}
