//! Variables with their own decompositions, whose directories a commit with tiny thresholds defers.

use std::time::Duration;

use epochstore_client::{ContainerOptions, Error, KeyRange, ObjectId, Pool, PoolFile, ReadPosition, Result, Selection};
use epochstore_dataset::{CheckpointReader, CheckpointSelector, CheckpointWriter, DataType, Run, VariableDefinition};
use epochstore_protocol::{Role, TinyThresholds, set_thread_thresholds};
use futures::future::join_all;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::time::timeout;

use crate::common::thresholds::COMMIT_THRESHOLD_SEED;
use crate::common::{build_cluster_options, start_cluster};
use crate::credentials::connect_with_role;

const VARIABLE_COUNT: u64 = 24;
const STREAM_COUNT: usize = 6;
const LENGTH: u64 = 240;
const PATCH_LENGTH: u64 = 10;
const INDEX_OBJECT: ObjectId = ObjectId((1 << 127) - (1 << 65) - 1);

/// Gets must be right while shards are built, with them, and after their removal. Returns whether the checkpoint had any.
pub async fn run_patch_job(pool: &Pool, seed: u64) -> bool {
    let run = Run::new(pool.create_container("patches", ContainerOptions::default()).await.unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    write_step(&run, 1, &mut random, false).await.unwrap();
    let checkpoint = run.open_checkpoint(CheckpointSelector::Latest).await.unwrap();
    let attach_reader = || CheckpointReader::attach(pool, checkpoint.export_handle()).unwrap();
    let readers = [(); 2].map(|()| attach_reader());
    join_all(readers.iter().map(|reader| verify_variables(reader, 0..VARIABLE_COUNT))).await;

    let (dkeys, reader) = (list_index_dkeys(&run).await, attach_reader());
    let has_index = dkeys.iter().any(|dkey| dkey.starts_with(b"i"));
    assert_eq!(has_index, !dkeys.is_empty(), "the index was started but not stored");
    verify_variables(&reader, 0..VARIABLE_COUNT / 2).await;

    let result = write_step(&run, 2, &mut random, true).await;
    assert!(
        matches!(&result, Err(Error::ConditionFailed(reason)) if reason.contains("\"v7\" has unwritten")),
        "{result:?}"
    );
    assert!(list_index_dkeys(&run).await.is_empty());
    verify_variables(&reader, 0..VARIABLE_COUNT).await;

    verify_variables(&attach_reader(), 0..VARIABLE_COUNT).await;
    assert_eq!(!list_index_dkeys(&run).await.is_empty(), has_index);
    run.delete_checkpoint(CheckpointSelector::Latest).await.unwrap();
    assert!(list_index_dkeys(&run).await.is_empty());

    // The second of these commits confirms the sums of the first, and the third must not.
    for (step, has_gap) in [(3, true), (4, true), (5, false)] {
        write_step(&run, step, &mut random.clone(), has_gap).await.unwrap();
        let checkpoint = run.open_checkpoint(CheckpointSelector::Latest).await.unwrap();
        let coverage = checkpoint.open_variable("v7").await.unwrap().check_coverage().await.unwrap();
        assert_eq!(coverage.unwritten_count, u64::from(has_gap) * PATCH_LENGTH, "step={step}");
    }
    has_index
}

#[tokio::test]
async fn readers_build_only_the_shards_that_they_need_despite_killed_builders_or_missing_rights() {
    let cluster = start_cluster(&build_cluster_options(5));
    let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
    let run = Run::new(pool.create_container("patches", ContainerOptions::default()).await.unwrap());
    // Their footprints exceed every tiny budget of a commit.
    let variable_count = 64;
    let writer = put_patches(&run, 1, variable_count, &mut StdRng::seed_from_u64(1), false).await.unwrap();
    set_thread_thresholds(Some(TinyThresholds::new(COMMIT_THRESHOLD_SEED)));
    writer.commit().await.unwrap();
    set_thread_thresholds(None);
    let checkpoint = run.open_checkpoint(CheckpointSelector::Latest).await.unwrap();
    let attach_reader = |pool| CheckpointReader::attach(pool, checkpoint.export_handle()).unwrap();
    let count_shards = async || list_index_dkeys(&run).await.iter().filter(|dkey| dkey.starts_with(b"i")).count();

    let role = Role::ReadOnly(run.get_container().get_id());
    let read_only_pool = connect_with_role(&PoolFile::load(&cluster.get_pool_path()).unwrap(), role).await;
    verify_variables(&attach_reader(&read_only_pool), 0..variable_count).await;
    assert!(list_index_dkeys(&run).await.is_empty());

    let mut indexes = 0..variable_count;
    while count_shards().await == 0 {
        let index = indexes.next().expect("some variable has a deferred directory");
        verify_variables(&attach_reader(&pool), index..index + 1).await;
    }
    assert_eq!(count_shards().await, 1);

    let object = run.get_container().open_object(INDEX_OBJECT).unwrap();
    let replace_versions = async || {
        for shard in 0..variable_count as u32 {
            let dkey = [b"c", &shard.to_be_bytes()[..]].concat();
            object.put(&dkey, &checkpoint.get_id().to_be_bytes(), "building").await.unwrap();
        }
    };
    // Builders that keep starting to store every shard, and never finish, must not stop a reader.
    let repeat_replacement = async {
        loop {
            replace_versions().await;
        }
    };
    let reader = attach_reader(&pool);
    tokio::select! {
        () = repeat_replacement => {}
        result = timeout(Duration::from_secs(80), verify_variables(&reader, 0..variable_count)) => result.unwrap(),
    }
    replace_versions().await;
    let readers = [(); 4].map(|()| attach_reader(&pool));
    join_all(readers.iter().map(|reader| verify_variables(reader, 0..variable_count))).await;
    assert!(count_shards().await > 1);

    // Every builder replaces the marker.
    let load_marker = async || object.get(b"started", &checkpoint.get_id().to_be_bytes(), &ReadPosition::Latest).await;
    let marker = load_marker().await.unwrap().value.unwrap();
    verify_variables(&attach_reader(&pool), 0..variable_count).await;
    assert_eq!(load_marker().await.unwrap().value, Some(marker));
}

async fn write_step(run: &Run, step: i64, random: &mut StdRng, has_gap: bool) -> Result<()> {
    put_patches(run, step, VARIABLE_COUNT, random, has_gap).await?.commit().await.map(drop)
}

/// With `has_gap`, one patch of one variable is written twice, and another not at all.
async fn put_patches(
    run: &Run,
    step: i64,
    variable_count: u64,
    random: &mut StdRng,
    has_gap: bool,
) -> Result<CheckpointWriter> {
    let (writer, mut variables) = (run.begin_checkpoint(step, CheckpointSelector::Latest).await?, Vec::new());
    for index in 0..variable_count {
        let mut starts = Vec::from_iter((0..LENGTH).step_by(PATCH_LENGTH as usize));
        starts.shuffle(random);
        if has_gap && index == 7 {
            starts[0] = starts[starts.len() - 1];
        }
        variables.push((
            writer.define_variable(&format!("v{index}"), VariableDefinition::new(DataType::UInt8, &[LENGTH])).await?,
            starts,
        ));
    }
    for stream in 0..STREAM_COUNT {
        for (index, (variable, starts)) in (0..).zip(&variables) {
            let starts = starts.iter().skip(stream).step_by(STREAM_COUNT);
            let patches = Vec::from_iter(starts.clone().map(|&start| Selection::from(start..start + PATCH_LENGTH)));
            let values = starts.flat_map(|&start| start..start + PATCH_LENGTH).map(|element| (element + index) as u8);
            variable.put_many(&patches, &Vec::from_iter(values)).await?;
        }
        writer.flush().await?;
    }
    Ok(writer)
}

async fn verify_variables(checkpoint: &CheckpointReader, indexes: std::ops::Range<u64>) {
    for index in indexes {
        let start = index % VARIABLE_COUNT * 8;
        let (range, mut actual) = (start..start + 25, [0; 25]);
        let variable = checkpoint.open_variable(&format!("v{index}")).await.unwrap();
        variable.get_many(&[range.clone().into()], &mut actual).await.unwrap();
        assert_eq!(actual[..], Vec::from_iter(range.map(|element| (element + index) as u8)), "v{index}");
    }
}

async fn list_index_dkeys(run: &Run) -> Vec<bytes::Bytes> {
    let range = KeyRange { prefix: Default::default(), after: None, limit: usize::MAX };
    run.get_container().open_object(INDEX_OBJECT).unwrap().list_dkeys(&range, &ReadPosition::Latest).await.unwrap().keys
}
