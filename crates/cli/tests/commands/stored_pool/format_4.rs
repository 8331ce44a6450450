//! The stored forms that disk format 4 adds.

use std::time::Duration;

use epochstore_checker::{DeviceFault, set_device_fault};
use epochstore_client::{Container, KeyRange, ObjectId, Pool, ReadPosition, Selection};
use epochstore_dataset::CheckpointSelector::{Latest, Step};
use epochstore_dataset::MemoryLayout::Dense;
use epochstore_dataset::{CheckpointWriter, DataType, Run, VariableDefinition, VariableWriter};
use epochstore_files::{FileSystem, OpenOptions};
use epochstore_local_cluster::LocalCluster;
use epochstore_protocol::{ServerId, TinyThresholds, mix_bits, set_thread_thresholds};

use super::format_3::{FILE_CHUNK_BYTES, LARGE_BYTES, make_runs, read_file, read_variable};
use super::make_pattern;
use crate::common::thresholds::COMMIT_THRESHOLD_SEED;

const STREAM_COUNT: u64 = 6;
/// Each variable has its own decomposition, so the footprints of this many exceed a flush record.
const PATCHED_VARIABLE_COUNT: u64 = 32;
const PATCH_COUNT: u64 = 60;
const PATCH_BYTES: u64 = 10;
const PATCHED_BYTES: u64 = PATCH_COUNT * PATCH_BYTES;
const DEFERRED_INDEX_OBJECT: ObjectId = ObjectId((1 << 127) - (1 << 65) - 1);
/// More chunks than groups, so that a truncation uses `Mutation::PunchChunks`.
const FILE_CHUNK_COUNT: u64 = 16;
const TRUNCATED_FILE_BYTES: u64 = FILE_CHUNK_BYTES + 2;
const SLOW_SERVER: ServerId = ServerId(5);
const SLOW_STATE_TIMEOUT: Duration = Duration::from_secs(60);
const SUBSTITUTED_BYTES: u64 = 300_000;

/// Truncates and extends a file of the existing container `name`.
pub async fn write_truncated_file(pool: &Pool, name: &str) {
    let container = pool.open_container(name).await.unwrap();
    let tree = FileSystem::open(container.clone(), None, Default::default()).await.unwrap();
    let options = OpenOptions { chunk_bytes: Some(FILE_CHUNK_BYTES), ..OpenOptions::CREATE };
    let file = tree.open_path(b"truncated", options).await.unwrap();
    for chunk_index in 0..FILE_CHUNK_COUNT {
        file.write_at(chunk_index * FILE_CHUNK_BYTES, b"chunk").await.unwrap();
    }
    file.sync_writes().await.unwrap();
    container.create_snapshot("untruncated").await.unwrap();
    file.set_size(TRUNCATED_FILE_BYTES).await.unwrap();
    file.write_at(FILE_CHUNK_COUNT * FILE_CHUNK_BYTES, b"tail").await.unwrap();
    file.sync_writes().await.unwrap();
}

/// Verifies the result of [`write_truncated_file`].
pub async fn verify_truncated_file(pool: &Pool, name: &str) {
    let container = pool.open_container(name).await.unwrap();
    let mut expected = Vec::new();
    for chunk_index in 0..FILE_CHUNK_COUNT {
        expected.resize((chunk_index * FILE_CHUNK_BYTES) as usize, 0);
        expected.extend(b"chunk");
    }
    let snapshot = FileSystem::open(container.clone(), Some("untruncated"), Default::default()).await.unwrap();
    assert!(read_file(&snapshot, b"truncated").await == expected);

    expected.truncate(TRUNCATED_FILE_BYTES as usize);
    expected.resize((FILE_CHUNK_COUNT * FILE_CHUNK_BYTES) as usize, 0);
    expected.extend(b"tail");
    let tree = FileSystem::open(container, None, Default::default()).await.unwrap();
    assert!(read_file(&tree, b"truncated").await == expected);
}

async fn define_bytes(checkpoint: &CheckpointWriter, name: &str, length: u64) -> VariableWriter {
    checkpoint.define_variable(name, VariableDefinition::new(DataType::Int8, &[length])).await.unwrap()
}

fn make_patched_variable(step: i64, variable_index: u64) -> Vec<u8> {
    make_pattern(step as usize + variable_index as usize, PATCHED_BYTES as usize)
}

async fn write_stream(checkpoint: &CheckpointWriter, step: i64, stream_index: u64) {
    for variable_index in 0..PATCHED_VARIABLE_COUNT {
        let is_owned = |patch: &u64| mix_bits(variable_index * PATCH_COUNT + patch) % STREAM_COUNT == stream_index;
        let variable = define_bytes(checkpoint, &format!("patched{variable_index}"), PATCHED_BYTES).await;
        let elements = make_patched_variable(step, variable_index);
        for start in (0..PATCH_COUNT).filter(is_owned).map(|patch| patch * PATCH_BYTES) {
            let patch = &elements[start as usize..][..PATCH_BYTES as usize];
            variable.put(&Selection::new(&[start], &[PATCH_BYTES]).into(), patch, &Dense).await.unwrap();
        }
    }
    checkpoint.flush().await.unwrap();
}

/// Writes three checkpoints whose streams spill. The first also has a removed unit, the others have deferred
/// directories, and the last has an index shard. The runtime must have one thread.
pub async fn write_checkpoints(container: &Container) {
    let run = Run::new(container.clone());
    for step in 1..=3 {
        let checkpoint = run.begin_checkpoint(step, Latest).await.unwrap();
        if step == 1 {
            let variable = define_bytes(&checkpoint, "overwritten", LARGE_BYTES).await;
            for elements in [vec![0; LARGE_BYTES as usize], make_runs(0..LARGE_BYTES)] {
                variable.put(&Selection::new(&[0], &[LARGE_BYTES]).into(), &elements, &Dense).await.unwrap();
            }
        }
        for stream_index in 0..STREAM_COUNT {
            write_stream(&checkpoint, step, stream_index).await;
        }
        set_thread_thresholds((step > 1).then(|| TinyThresholds::new(COMMIT_THRESHOLD_SEED)));
        checkpoint.commit().await.unwrap();
        let reader = run.open_checkpoint(Latest).await.unwrap();
        read_variable(&reader, "patched0").await;
        reader.close().await;
        set_thread_thresholds(None);
    }
}

/// Verifies the result of [`write_checkpoints`].
pub async fn verify_checkpoints(container: &Container) {
    let range = KeyRange { prefix: "i".into(), after: None, limit: 1 };
    let index_object = container.open_object(DEFERRED_INDEX_OBJECT).unwrap();
    let dkeys = index_object.list_dkeys(&range, &ReadPosition::Latest).await.unwrap().keys;
    assert!(!dkeys.is_empty(), "the run has no index of deferred directories");
    for step in 1..=3 {
        let checkpoint = Run::new(container.clone()).open_checkpoint(Step(step)).await.unwrap();
        for variable_index in 0..PATCHED_VARIABLE_COUNT {
            let actual = read_variable(&checkpoint, &format!("patched{variable_index}")).await;
            assert_eq!(
                actual,
                make_patched_variable(step, variable_index),
                "step={step} variable_index={variable_index}"
            );
        }
        if step == 1 {
            assert!(read_variable(&checkpoint, "overwritten").await == make_runs(0..LARGE_BYTES));
        }
        checkpoint.close().await;
    }
}

/// Makes the pool mark a server slow, and then writes an array. The servers must have loaded the fault library.
pub async fn write_with_slow_server(cluster: &LocalCluster, pool: &Pool) {
    let container = pool.create_container("slow", Default::default()).await.unwrap();
    let (index, object) = (SLOW_SERVER.0 as usize, container.open_object(ObjectId(1)).unwrap());
    set_device_fault(cluster, index, DeviceFault::Slow, Some(&cluster.get_data_directory(index))).unwrap();
    let write_until_slow = async {
        let dkeys = object.list_group_dkeys(b"load");
        while pool.get_status().await.unwrap().slow_servers != [SLOW_SERVER] {
            futures::future::try_join_all(dkeys.iter().map(|dkey| object.put(dkey, b"akey", "value"))).await.unwrap();
        }
    };
    tokio::time::timeout(SLOW_STATE_TIMEOUT, write_until_slow).await.unwrap();
    let array = container.open_or_create_byte_array("substituted").await.unwrap();
    array.write_bytes(0, make_runs(0..SUBSTITUTED_BYTES)).await.unwrap();
    set_device_fault(cluster, index, DeviceFault::Slow, None).unwrap();
}

/// Verifies the array of [`write_with_slow_server`].
pub async fn verify_substituted_array(pool: &Pool) {
    let container = pool.open_container("slow").await.unwrap();
    let array = container.open_array("substituted", &ReadPosition::Latest).await.unwrap();
    let actual = array.read(0..SUBSTITUTED_BYTES, &ReadPosition::Latest).await.unwrap().value;
    assert!(actual == make_runs(0..SUBSTITUTED_BYTES));
}
