//! Checkpoints of named variables, through the `dataset` crate and the commands that show them.

use std::num::NonZeroU32;

use epochstore_client::{Error, ObjectId, Pool, ReadPosition, Selection};
use epochstore_dataset::CheckpointSelector::{Id, Latest, Step};
use epochstore_dataset::MemoryLayout::{Dense, Interior, Strided};
use epochstore_dataset::{
    Attribute, AttributeValue, CheckpointReader, CheckpointWriter, DataType, Hyperslab, Run, VariableDefinition,
    VariableWriter, WriterHandle,
};
use epochstore_local_cluster::TemporaryCluster;
use futures::FutureExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::common::generate_bytes;
use crate::support::{Shell, start_cluster};

mod commit;
mod incremental;
mod races;
mod retention;
mod variables;
mod writers;

const FILL: u8 = 9;

async fn start_job(cluster: &TemporaryCluster) -> Run {
    Run::new(Pool::connect(cluster.get_pool_path()).await.unwrap().open_container("storm").await.unwrap())
}

async fn begin_with_writers(run: &Run, step: i64, writer_count: u32) -> CheckpointWriter {
    let checkpoint = run.begin_checkpoint(step, Latest).await.unwrap();
    checkpoint.set_writer_count(NonZeroU32::new(writer_count).unwrap()).unwrap();
    checkpoint
}

/// Joins `checkpoint` through a connection of its own, as another rank does.
async fn attach_rank(cluster: &TemporaryCluster, checkpoint: &CheckpointWriter) -> CheckpointWriter {
    let handle = WriterHandle::decode(&checkpoint.export_handle().encode()).unwrap();
    CheckpointWriter::attach(&Pool::connect(cluster.get_pool_path()).await.unwrap(), handle).unwrap()
}

async fn define_row(checkpoint: &CheckpointWriter, name: &str, is_incremental: bool) -> VariableWriter {
    let definition = VariableDefinition::new(DataType::UInt8, &[4]);
    let definition = VariableDefinition { fill_value: Some(vec![FILL]), is_incremental, ..definition };
    checkpoint.define_variable(name, definition).await.unwrap()
}

async fn put_element(variable: &VariableWriter, index: u64, value: u8) -> Result<(), Error> {
    variable.put(&Selection::from(index..index + 1).into(), &[value], &Dense).await
}

/// Checks that a blocking and a non-blocking get return the same row.
async fn get_row(checkpoint: &CheckpointReader, name: &str) -> [u8; 4] {
    let (variable, hyperslab) = (checkpoint.open_variable(name).await.unwrap(), Selection::from(0..4).into());
    let (mut row, pending) = ([0; 4], variable.start_get(&hyperslab, [u8::MAX; 4], &Dense).unwrap());
    variable.get(&hyperslab, &mut row, &Dense).await.unwrap();
    assert_eq!(pending.wait_for_buffer().await.unwrap(), row);
    row
}

async fn list_steps(run: &Run) -> Vec<(i64, bool)> {
    run.list_checkpoints().await.unwrap().iter().map(|info| (info.step, info.snapshot.is_some())).collect()
}

/// Commits a checkpoint whose variable "row" has the value `step` at `index`.
async fn commit_element(run: &Run, step: i64, index: u64, is_incremental: bool) {
    let checkpoint = run.begin_checkpoint(step, Latest).await.unwrap();
    put_element(&define_row(&checkpoint, "row", is_incremental).await, index, step as u8).await.unwrap();
    checkpoint.commit().await.unwrap();
}

async fn count_arrays(run: &Run, position: &ReadPosition) -> usize {
    run.get_container().list_arrays("", position).await.unwrap().value.len()
}

fn open_attempt_object(run: &Run, id: u64) -> epochstore_client::Object {
    run.get_container().open_object(ObjectId((1 << 127) - (1 << 65) + u128::from(id))).unwrap()
}

/// Counts the arrays, and the dkeys of all listed attempts' streams, in the latest state.
async fn count_latest_data(run: &Run) -> usize {
    let mut item_count = count_arrays(run, &ReadPosition::Latest).await;
    for info in run.list_checkpoints().await.unwrap() {
        let object = open_attempt_object(run, info.id);
        item_count += object.list_dkeys(&Default::default(), &ReadPosition::Latest).await.unwrap().keys.len();
    }
    item_count
}

#[track_caller]
fn assert_error<T>(result: Result<T, Error>, expected: &str) {
    let message = result.err().expect("the call must fail").to_string();
    assert!(message.contains(expected), "expected {expected:?} in: {message}");
}
