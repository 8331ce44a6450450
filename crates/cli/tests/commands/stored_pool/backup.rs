//! Containers of earlier formats survive a backup and a restore, and so does a stored backup.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use epochstore_backup::create_backup;
use epochstore_client::{ArrayDefinition, Container, ObjectId, Pool, ReadPosition, Selection};
use epochstore_dataset::CheckpointSelector::{Latest, Step};
use epochstore_dataset::MemoryLayout::Dense;
use epochstore_dataset::{CheckpointBase, DataType, Run, VariableDefinition};
use epochstore_files::{AttributeChanges, FileSystem, Metadata, NodeKind, OpenOptions};

use super::format_3::read_file;
use super::format_7::{verify_narrow_checkpoint, write_narrow_checkpoint};
use super::transfer::assert_equal_checkpoints;
use super::{make_pattern, run_tar};
use crate::common::backup::restore_container;
use crate::common::{SCRATCH_DIRECTORY, build_cluster_options, start_cluster};

/// The version of the descriptions that a backup writes.
const BACKUP_FORMAT_VERSION: u8 = 2;
const FILE_TIME: Duration = Duration::from_secs(1_000_000_000);

pub async fn verify_backup(source: Container) {
    let directory = tempfile::tempdir_in(SCRATCH_DIRECTORY).unwrap();
    add_backup(&source, directory.path()).await;
    let restored =
        restore_container(directory.path(), source.get_pool(), &format!("{}-restored", source.get_name())).await;
    assert!(read_arrays(&source).await == read_arrays(&restored).await, "{}", source.get_name());
    assert!(read_tree(&source).await == read_tree(&restored).await, "{}", source.get_name());
    assert_equal_checkpoints(&Run::new(source), &Run::new(restored)).await;
}

async fn add_backup(container: &Container, directory: &Path) {
    Box::pin(create_backup(container, directory, false, Default::default())).await.unwrap();
}

/// Omits the arrays of checkpoints.
async fn read_arrays(container: &Container) -> BTreeMap<String, Vec<u8>> {
    let (mut contents, position) = (BTreeMap::new(), &ReadPosition::Latest);
    for array in container.list_arrays("", position).await.unwrap().value {
        let mut selection = array.get_definition().select_all();
        selection.count[0] = array.get_size(position).await.unwrap().value;
        contents.insert(array.get_name().to_owned(), array.read(selection, position).await.unwrap().value);
    }
    contents.retain(|name, _| !name.starts_with("incremental/") && !name.starts_with("attempt/"));
    contents
}

/// Returns the metadata, without the change time, and the contents of each path.
async fn read_tree(container: &Container) -> BTreeMap<Vec<u8>, (Metadata, Vec<u8>)> {
    let tree = FileSystem::open(container.clone(), None, Default::default()).await.unwrap();
    let (mut nodes, mut paths) = (BTreeMap::new(), vec![Vec::new()]);
    while let Some(path) = paths.pop() {
        let metadata = Metadata { change_time: UNIX_EPOCH, ..tree.get_path_metadata(&path).await.unwrap() };
        let contents =
            if metadata.node.get_kind() == NodeKind::File { read_file(&tree, &path).await } else { Vec::new() };
        if metadata.node.get_kind() == NodeKind::Directory {
            let entries = tree.list_path(&path).await.unwrap();
            paths.extend(entries.iter().map(|entry| [&path[..], b"/", &entry.name].concat()));
        }
        nodes.insert(path, (metadata, contents));
    }
    nodes
}

fn get_fixture_path(version: u8) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/backup-format-{version}.tar.xz"))
}

/// Writes `values` at `start` of the variable `name`, which has four elements.
async fn write_checkpoint(run: &Run, step: i64, name: &str, (start, values): (u64, &[u8])) {
    let checkpoint = run.begin_checkpoint(step, CheckpointBase::Position).await.unwrap();
    let definition =
        VariableDefinition { is_incremental: name == "total", ..VariableDefinition::new(DataType::Int8, &[4]) };
    let variable = checkpoint.define_variable(name, definition).await.unwrap();
    variable.put(&Selection::new(&[start], &[values.len() as u64]).into(), values, &Dense).await.unwrap();
    checkpoint.commit().await.unwrap();
}

async fn read_variable(run: &Run, step: i64, name: &str) -> [u8; 4] {
    let (checkpoint, mut values) = (run.open_checkpoint(Step(step)).await.unwrap(), [0; 4]);
    let variable = checkpoint.open_variable(name).await.unwrap();
    variable.get(&Selection::new(&[0], &[4]).into(), &mut values, &Dense).await.unwrap();
    checkpoint.close().await;
    values
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "writes the fixture of a new format version"]
async fn write_backup_fixture() {
    let archive = get_fixture_path(BACKUP_FORMAT_VERSION);
    assert!(!archive.exists(), "the fixture is released and must not change");
    let (cluster, directory) =
        (start_cluster(&build_cluster_options(5)), tempfile::tempdir_in(SCRATCH_DIRECTORY).unwrap());
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let container = pool.create_container("storm", Default::default()).await.unwrap();
    let (run, object) = (Run::new(container.clone()), container.open_object(ObjectId(1)).unwrap());
    let definition = ArrayDefinition::new(&[2, 3], 2).unwrap().with_chunk_shape(&[2, 2]).unwrap();
    let matrix = container.create_array("matrix", definition.clone()).await.unwrap();
    matrix.write(definition.select_all(), make_pattern(1, 12)).await.unwrap();
    container.open_or_create_byte_array("deleted").await.unwrap().write_bytes(0, "deleted").await.unwrap();
    object.put(b"dkey", b"removed", "removed").await.unwrap();
    object.put(b"dkey", b"striped", make_pattern(2, 3000)).await.unwrap();
    let tree = FileSystem::open(container.clone(), None, Default::default()).await.unwrap();
    tree.create_directory(b"output").await.unwrap();
    let file = tree.open_path(b"output/log", OpenOptions::CREATE).await.unwrap();
    file.write_through(0, b"first and second").await.unwrap();
    // Since version 2, the fixture has narrow tiles, and a written box that overlaps a punch.
    let definition = ArrayDefinition::new(&[3, 3], 1).unwrap().with_chunk_shape(&[3, 3]).unwrap();
    let overlap = container.create_array("overlap", definition.clone()).await.unwrap();
    overlap.write(definition.select_all(), vec![1; 9]).await.unwrap();
    write_narrow_checkpoint(&run).await;
    write_checkpoint(&run, 1, "total", (0, &[1, 2, 3, 4])).await;
    add_backup(&container, directory.path()).await;

    matrix.punch(Selection::new(&[1, 1], &[1, 2])).await.unwrap();
    overlap.punch(Selection::new(&[0, 0], &[2, 3])).await.unwrap();
    overlap.write(Selection::new(&[0, 1], &[3, 1]), vec![2; 3]).await.unwrap();
    container.delete_array("deleted").await.unwrap();
    object.punch_akey(b"dkey", b"removed").await.unwrap();
    file.set_size(5).await.unwrap();
    let changes =
        AttributeChanges { mode: Some(0o640), modification_time: Some(UNIX_EPOCH + FILE_TIME), ..Default::default() };
    tree.set_attributes(file.get_node(), changes).await.unwrap();
    write_checkpoint(&run, 2, "field", (0, &[5, 6, 7, 8])).await;
    run.set_pinned(Step(1), true).await.unwrap();
    run.set_retention(NonZeroU32::new(3)).await.unwrap();
    let replacement = container.begin_replacement("staged").await.unwrap();
    replacement.get_array().write_bytes(0, "staged").await.unwrap();
    add_backup(&container, directory.path()).await;
    run_tar(directory.path(), "-caf", &archive, &["."]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_of_format_1_restores_whole() {
    verify_fixture(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_of_format_2_restores_whole() {
    verify_fixture(2).await;
}

async fn verify_fixture(version: u8) {
    let (cluster, directory) =
        (start_cluster(&build_cluster_options(6)), tempfile::tempdir_in(SCRATCH_DIRECTORY).unwrap());
    run_tar(directory.path(), "-xf", &get_fixture_path(version), &[]);
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let container = restore_container(directory.path(), &pool, "restored").await;

    let matrix = [make_pattern(1, 8), vec![0; 4]].concat();
    let mut expected_arrays = BTreeMap::from([("matrix".to_owned(), matrix)]);
    expected_arrays.extend((version >= 2).then(|| ("overlap".to_owned(), vec![0, 2, 0, 0, 2, 0, 1, 2, 1])));
    assert_eq!(read_arrays(&container).await, expected_arrays);
    assert!(container.list_unfinished_replacements().await.unwrap().is_empty());
    let keys = [(b"dkey", b"removed"), (b"dkey", b"striped")];
    let values =
        container.open_object(ObjectId(1)).unwrap().get_many(&keys, &ReadPosition::Latest).await.unwrap().value;
    assert!(values[0].is_none() && values[1].as_ref().unwrap().value == make_pattern(2, 3000));
    let (metadata, contents) = read_tree(&container).await.remove(&b"/output/log"[..]).unwrap();
    assert_eq!((metadata.mode, metadata.modification_time, contents), (0o640, UNIX_EPOCH + FILE_TIME, b"first".into()));

    let run = Run::new(container);
    let checkpoints = run.list_checkpoints().await.unwrap();
    let expected = (version >= 2).then_some((0, false)).into_iter().chain([(1, true), (2, false)]);
    assert!(checkpoints.iter().map(|info| (info.step, info.is_pinned)).eq(expected), "{checkpoints:?}");
    if version >= 2 {
        // A job that opens two steps has no default base, so this reads another container.
        verify_narrow_checkpoint(&Run::new(restore_container(directory.path(), &pool, "narrow").await)).await;
    }
    assert_eq!(run.get_retention().await, Ok(NonZeroU32::new(3)));
    assert_eq!(read_variable(&run, 2, "field").await, [5, 6, 7, 8]);
    run.open_checkpoint(Latest).await.unwrap().close().await;
    write_checkpoint(&run, 3, "total", (1, &[9])).await;
    assert_eq!(read_variable(&run, 3, "total").await, [1, 9, 3, 4]);
}
