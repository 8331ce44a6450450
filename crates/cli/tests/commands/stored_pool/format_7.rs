//! The stored forms that disk format 7 adds.

use std::time::{Duration, UNIX_EPOCH};

use epochstore_client::{Container, Pool};
use epochstore_dataset::CheckpointSelector::Step;
use epochstore_dataset::MemoryLayout::Dense;
use epochstore_dataset::{CheckpointBase, Compression, DataType, Run, VariableDefinition};
use epochstore_files::{AttributeChanges, FileSystem, OpenOptions};

use super::format_3::{read_file, read_variable};

/// The containers that are written before and after the restart which moves the logs into images.
pub const CONTAINER_NAMES: [&str; 2] = ["narrow-in-images", "narrow-in-logs"];
const NARROW_SHAPE: [u64; 3] = [64, 4, 8];
const NARROW_VARIABLES: [(&str, Compression); 2] = [("auto", Compression::Auto), ("max", Compression::Max)];
const EXPLICIT_TIME: Duration = Duration::from_secs(1_000_000_000);
/// The path of each exported file, whether it gets [`EXPLICIT_TIME`], and whether an attached handle then overwrites it.
const EXPORTED_FILES: [(&[u8], bool, bool); 3] =
    [(b"overwritten", false, true), (b"explicit", true, false), (b"explicit-overwritten", true, true)];

fn make_narrow_elements() -> Vec<u8> {
    let make_element = |index: u64| 280.0 + (index / 32 * (index % 32)) as f32 / 1024.0;
    (0..NARROW_SHAPE.iter().product()).map(make_element).flat_map(f32::to_le_bytes).collect()
}

/// Writes a checkpoint with step 0, whose tiles are narrow.
pub async fn write_narrow_checkpoint(run: &Run) {
    let checkpoint = run.begin_checkpoint(0, CheckpointBase::Position).await.unwrap();
    for (name, compression) in NARROW_VARIABLES {
        let definition = VariableDefinition {
            compression: Some(compression),
            ..VariableDefinition::new(DataType::Float32, &NARROW_SHAPE)
        };
        let variable = checkpoint.define_variable(name, definition.clone()).await.unwrap();
        variable.put(&definition.select_all().into(), &make_narrow_elements(), &Dense).await.unwrap();
    }
    checkpoint.commit().await.unwrap();
}

/// Verifies the result of [`write_narrow_checkpoint`].
pub async fn verify_narrow_checkpoint(run: &Run) {
    let (checkpoint, expected) = (run.open_checkpoint(Step(0)).await.unwrap(), make_narrow_elements());
    let stored_sizes = checkpoint.load_stored_sizes().await.unwrap();
    for (name, _) in NARROW_VARIABLES {
        assert!(read_variable(&checkpoint, name).await == expected, "{name} has other values");
        assert!(stored_sizes[name] < expected.len() as u64, "{name} is not compressed: {stored_sizes:?}");
    }
    checkpoint.close().await;
}

async fn open_tree(container: Container) -> FileSystem {
    FileSystem::open(container, None, Default::default()).await.unwrap()
}

/// Creates the container `name` with a pinned checkpoint of narrow tiles, and with [`EXPORTED_FILES`].
pub async fn write_container(pool: &Pool, name: &str) {
    let container = pool.create_container(name, Default::default()).await.unwrap();
    let (run, tree) = (Run::new(container.clone()), open_tree(container).await);
    write_narrow_checkpoint(&run).await;
    run.set_pinned(Step(0), true).await.unwrap();
    for (path, has_explicit_time, is_overwritten) in EXPORTED_FILES {
        let file = tree.open_path(path, OpenOptions::CREATE).await.unwrap();
        file.write_through(0, b"old").await.unwrap();
        let attached_file = tree.attach_file(file.export_handle().await.unwrap()).unwrap();
        let modification_time = has_explicit_time.then_some(UNIX_EPOCH + EXPLICIT_TIME);
        tree.set_attributes(file.get_node(), AttributeChanges { modification_time, ..Default::default() })
            .await
            .unwrap();
        if is_overwritten {
            attached_file.write_through(0, b"new").await.unwrap();
        }
    }
}

/// Verifies the result of [`write_container`].
pub async fn verify_container(pool: &Pool, name: &str) {
    let container = pool.open_container(name).await.unwrap();
    let (run, tree) = (Run::new(container.clone()), open_tree(container).await);
    verify_narrow_checkpoint(&run).await;
    assert!(run.list_checkpoints().await.unwrap()[0].is_pinned);
    for (path, _, is_overwritten) in EXPORTED_FILES {
        assert_eq!(read_file(&tree, path).await, if is_overwritten { b"new" } else { b"old" });
        let time = tree.get_path_metadata(path).await.unwrap().modification_time;
        assert_eq!(time.cmp(&(UNIX_EPOCH + EXPLICIT_TIME)), is_overwritten.cmp(&false), "modification_time={time:?}");
    }
}
