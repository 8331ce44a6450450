//! Checkpoints of named variables, through the `dataset` crate and the commands that show them.

use std::num::NonZeroU32;

use epochstore_client::{Error, ObjectId, Pool, ReadPosition, Selection};
use epochstore_dataset::CheckpointSelector::{Latest, Step};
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

const FILL: u8 = 9;

async fn start_job(cluster: &TemporaryCluster) -> Run {
    Run::new(Pool::connect(cluster.get_pool_path()).await.unwrap().open_container("storm").await.unwrap())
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

async fn get_row(checkpoint: &CheckpointReader, name: &str) -> [u8; 4] {
    let mut row = [0; 4];
    checkpoint.open_variable(name).await.unwrap().get(&Selection::from(0..4).into(), &mut row, &Dense).await.unwrap();
    row
}

async fn list_steps(run: &Run) -> Vec<(i64, bool)> {
    run.list_checkpoints().await.unwrap().iter().map(|info| (info.step, info.snapshot.is_some())).collect()
}

#[tokio::test]
async fn stepped_puts_and_gets_match_a_model() {
    const SHAPE: [u64; 3] = [9, 14, 23];
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let mut rng = StdRng::seed_from_u64(1);
    let mut draw_hyperslab = || {
        let step = SHAPE.map(|_| [1, 1, 2, 5][rng.random_range(0..4)]);
        let start = SHAPE.map(|length| rng.random_range(0..length));
        let count = [0, 1, 2].map(|index| rng.random_range(0..=(SHAPE[index] - start[index]).div_ceil(step[index])));
        let mut offsets = vec![0];
        for index in 0..3 {
            let coordinates = (0..count[index]).map(|position| start[index] + position * step[index]);
            offsets =
                offsets.iter().flat_map(|outer| coordinates.clone().map(move |x| outer * SHAPE[index] + x)).collect();
        }
        (Hyperslab { start: start[..].into(), count: count[..].into(), step: step[..].into() }, offsets)
    };

    let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
    let definition = VariableDefinition {
        fill_value: Some(vec![7, 8]),
        chunk_shape: Some(vec![4, 5, 8]),
        ..VariableDefinition::new(DataType::Int16, &SHAPE)
    };
    let variable = checkpoint.define_variable("t", definition).await.unwrap();
    let mut model = vec![None; SHAPE.iter().product::<u64>() as usize];
    for seed in 0..60 {
        let (hyperslab, offsets) = draw_hyperslab();
        let bytes = generate_bytes(seed, offsets.len() * 2);
        offsets
            .iter()
            .zip(bytes.as_chunks::<2>().0)
            .for_each(|(&offset, element)| model[offset as usize] = Some(*element));
        variable.put(&hyperslab, &bytes, &Dense).await.unwrap();
    }
    checkpoint.commit().await.unwrap();

    let variable = run.open_checkpoint(Latest).await.unwrap().open_variable("t").await.unwrap();
    for _ in 0..60 {
        let (hyperslab, offsets) = draw_hyperslab();
        let expected: Vec<u8> = offsets.iter().flat_map(|&offset| model[offset as usize].unwrap_or([7, 8])).collect();
        let mut actual = vec![0; expected.len()];
        variable.get(&hyperslab, &mut actual, &Dense).await.unwrap();
        assert_eq!(actual, expected, "{hyperslab:?}");
    }
    let unwritten_count = model.iter().filter(|element| element.is_none()).count() as u64;
    assert_eq!(variable.check_coverage().await.unwrap().unwritten_count, unwritten_count);
}

#[tokio::test]
async fn halos_scalars_strings_and_attributes_round_trip() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = run.begin_checkpoint(-7, Latest).await.unwrap();
    let rank = attach_rank(&cluster, &checkpoint).await;
    let define =
        async |name, data_type, shape| rank.define_variable(name, VariableDefinition::new(data_type, shape)).await;
    let square = Hyperslab::from(Selection::new(&[0, 0], &[2, 2]));
    let scalar = Hyperslab::from(Selection::new(&[], &[]));
    let interior = Interior { shape: vec![3, 4], start: vec![1, 1] };
    define("field", DataType::UInt8, &[2, 2])
        .await
        .unwrap()
        .put(&square, &Vec::from_iter(0..12), &interior)
        .await
        .unwrap();
    define("time", DataType::Float64, &[]).await.unwrap().put(&scalar, &1.5f64.to_le_bytes(), &Dense).await.unwrap();
    define("empty", DataType::Bool, &[0, 3]).await.unwrap();
    let labels = define("labels", DataType::String, &[3]).await.unwrap();
    labels.put_strings(&Selection::from(1..3).into(), &["", "größer"]).await.unwrap();
    let conflict = checkpoint.define_variable("field", VariableDefinition::new(DataType::Int8, &[2, 2])).await;
    assert!(matches!(conflict, Err(Error::AlreadyExists(_))));
    let attribute = |text: &str| Attribute {
        variable: Some("time".into()),
        name: "units".into(),
        value: AttributeValue::Text(text.into()),
    };
    rank.set_attributes(&[attribute("s")]).await.unwrap();
    checkpoint.set_attributes(&[attribute("s")]).await.unwrap();
    assert!(matches!(checkpoint.set_attributes(&[attribute("h")]).await, Err(Error::AlreadyExists(_))));
    rank.flush().await.unwrap();
    checkpoint.commit().await.unwrap();

    let reader = run.open_checkpoint(Step(-7)).await.unwrap();
    let variables = reader.list_variables().await.unwrap();
    assert_eq!(
        Vec::from_iter(variables.iter().map(|variable| variable.get_name())),
        ["field", "time", "empty", "labels"]
    );
    let (mut transposed, mut time) = ([0; 4], [0; 8]);
    variables[0].get(&square, &mut transposed, &Strided { offset: 0, strides: vec![1, 2] }).await.unwrap();
    variables[1].get(&scalar, &mut time, &Dense).await.unwrap();
    assert_eq!((transposed, f64::from_le_bytes(time)), ([5, 9, 6, 10], 1.5));
    assert_eq!(variables[3].get_strings(&Selection::from(0..3).into()).await.unwrap(), ["", "", "größer"]);
    assert_eq!(reader.list_attributes().await.unwrap(), [attribute("s")]);

    let shell = Shell(cluster.get_directory());
    let description = shell.get_text("checkpoint describe storm --step -7");
    assert!(
        description.contains("float64") && description.contains("(0, 3)") && description.contains("\"s\""),
        "{description}"
    );
    assert!(!shell.run_with_input("checkpoint coverage storm", &[]).status.success());
    shell.assert_failure("checkpoint describe storm --step 8", "no complete checkpoint with step=8");
}

#[tokio::test]
async fn attempt_with_a_lost_rank_is_incomplete_and_a_restart_fences_the_old_job() {
    let cluster = start_cluster(5);
    let old_job = start_job(&cluster).await;
    let checkpoint = old_job.begin_checkpoint(1, Latest).await.unwrap();
    put_element(&define_row(&checkpoint, "row", false).await, 0, 1).await.unwrap();
    checkpoint.commit().await.unwrap();

    let checkpoint = old_job.begin_checkpoint(2, Latest).await.unwrap();
    put_element(&define_row(&attach_rank(&cluster, &checkpoint).await, "row", false).await, 1, 2).await.unwrap();
    assert!(matches!(checkpoint.commit().await, Err(Error::ConditionFailed(_))));
    assert_eq!(old_job.open_checkpoint(Latest).await.unwrap().get_step(), 1);

    let stale = old_job.begin_checkpoint(3, Latest).await.unwrap();
    let stale_row = define_row(&stale, "row", false).await;
    let new_job = start_job(&cluster).await;
    let checkpoint = new_job.begin_checkpoint(2, Latest).await.unwrap();
    assert!(matches!(put_element(&stale_row, 2, 3).await, Err(Error::Fenced { .. })));
    assert!(matches!(stale.commit().await, Err(Error::Fenced { .. })));
    assert!(matches!(old_job.begin_checkpoint(4, Latest).await, Err(Error::Fenced { .. })));
    put_element(&define_row(&checkpoint, "row", false).await, 3, 4).await.unwrap();
    checkpoint.commit().await.unwrap();

    assert_eq!(list_steps(&new_job).await, [(1, true), (2, false), (3, false), (2, true)]);
    assert_eq!(get_row(&new_job.open_checkpoint(Step(2)).await.unwrap(), "row").await, [FILL, FILL, FILL, 4]);
    assert_eq!(Shell(cluster.get_directory()).get_text("array list storm"), "");
}

#[tokio::test]
async fn incremental_variable_continues_from_its_base_and_never_from_an_aborted_attempt() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    for (step, base, expected) in [
        (0, Latest, Some([0, FILL, FILL, FILL])),
        (1, Latest, Some([0, 1, FILL, FILL])),
        (2, Latest, None),
        (3, Latest, Some([0, 1, FILL, 3])),
        (2, Step(0), Some([0, FILL, 2, FILL])),
    ] {
        let checkpoint = run.begin_checkpoint(step, base).await.unwrap();
        put_element(&define_row(&checkpoint, "row", true).await, step as u64, step as u8).await.unwrap();
        let Some(expected) = expected else {
            checkpoint.abort().await.unwrap();
            continue;
        };
        checkpoint.commit().await.unwrap();
        assert_eq!(get_row(&run.open_checkpoint(Latest).await.unwrap(), "row").await, expected);
    }
    assert_eq!(get_row(&run.open_checkpoint(Step(3)).await.unwrap(), "row").await, [0, 1, FILL, 3]);
}

#[tokio::test]
async fn retention_spares_pinned_and_open_checkpoints_and_commits_overlap() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let begin = async |step| {
        let checkpoint = run.begin_checkpoint(step, Latest).await.unwrap();
        put_element(&define_row(&checkpoint, "row", false).await, 0, step as u8).await.unwrap();
        checkpoint
    };
    let checkpoints = [begin(1).await, begin(2).await, begin(3).await, begin(4).await];
    for index in [1, 0, 3, 2] {
        checkpoints[index].commit().await.unwrap();
    }
    run.set_pinned(Step(1), true).await.unwrap();
    let reader = run.open_checkpoint(Step(2)).await.unwrap();
    run.set_retention(NonZeroU32::new(1)).await.unwrap();
    assert_eq!(list_steps(&run).await, [(1, true), (2, true), (4, true)]);
    assert_eq!(get_row(&reader, "row").await[0], 2);

    reader.close().await;
    begin(5).await.commit().await.unwrap();
    assert_eq!(list_steps(&run).await, [(1, true), (5, true)]);
    let shell = Shell(cluster.get_directory());
    shell.assert_failure("checkpoint delete storm --step 1", "unpin it first");
    shell.get_text("checkpoint unpin storm --step 1");
    shell.get_text("checkpoint keep storm 1");
    assert_eq!(shell.get_text("checkpoint list storm").lines().count(), 2);
}

#[tokio::test]
async fn cancelled_put_fails_the_commit_and_a_cancelled_commit_completes() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
    let row = define_row(&checkpoint, "row", false).await;
    assert!(put_element(&row, 0, 1).now_or_never().is_none());
    assert!(checkpoint.commit().await.unwrap_err().to_string().contains("interrupted"));

    let checkpoint = run.begin_checkpoint(2, Latest).await.unwrap();
    put_element(&define_row(&checkpoint, "row", true).await, 0, 2).await.unwrap();
    assert!(checkpoint.commit().now_or_never().is_none());
    run.begin_checkpoint(3, Latest).await.unwrap();
    checkpoint.abort().await.unwrap();
    assert_eq!(list_steps(&run).await, [(1, false), (2, true), (3, false)]);
}

#[tokio::test]
async fn put_that_is_in_progress_when_the_commit_starts_is_included() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
    let labels = checkpoint.define_variable("labels", VariableDefinition::new(DataType::String, &[2])).await.unwrap();
    let [first, second] = [0..1, 1..2].map(|range| Hyperslab::from(Selection::from(range)));
    labels.put_strings(&first, &["first"]).await.unwrap();
    // The put of a text waits for a request before it queues its write.
    let (put, commit) = futures::join!(labels.put_strings(&second, &["second"]), checkpoint.commit());
    put.and(commit).unwrap();
    let labels = run.open_checkpoint(Latest).await.unwrap().open_variable("labels").await.unwrap();
    assert_eq!(labels.get_strings(&Selection::from(0..2).into()).await.unwrap(), ["first", "second"]);
}

#[tokio::test]
async fn overlapping_checkpoint_passes_on_no_aborted_data_and_keeps_no_late_array() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let older = run.begin_checkpoint(1, Latest).await.unwrap();
    let newer = run.begin_checkpoint(2, Latest).await.unwrap();
    put_element(&define_row(&older, "row", true).await, 0, 1).await.unwrap();
    older.flush().await.unwrap();
    newer.commit().await.unwrap();
    // The older attempt keeps the fence from refusing this.
    define_row(&attach_rank(&cluster, &newer).await, "late", false).await;
    older.abort().await.unwrap();

    let checkpoint = run.begin_checkpoint(3, Latest).await.unwrap();
    define_row(&checkpoint, "row", true).await;
    checkpoint.commit().await.unwrap();
    assert_eq!(get_row(&run.open_checkpoint(Latest).await.unwrap(), "row").await, [FILL; 4]);
    assert!(run.get_container().list_arrays("attempt/", &ReadPosition::Latest).await.unwrap().value.is_empty());
    run.set_retention(NonZeroU32::new(1)).await.unwrap();
    assert_eq!(list_steps(&run).await, [(1, false), (3, true)]);
}

#[tokio::test]
async fn old_job_cannot_begin_once_a_new_job_has_drawn_its_id_but_a_wrong_base_fences_nobody() {
    let cluster = start_cluster(5);
    let (old_job, new_job) = (start_job(&cluster).await, start_job(&cluster).await);
    let checkpoint = old_job.begin_checkpoint(1, Latest).await.unwrap();
    assert!(matches!(new_job.begin_checkpoint(2, Step(7)).await, Err(Error::NotFound(_))));
    checkpoint.commit().await.unwrap();

    // The first write of a new job, which has not yet raised the fence.
    let run_object = new_job.get_container().open_object(ObjectId((1 << 127) - 1)).unwrap();
    run_object.put(b"settings", b"last_begin", "new job").await.unwrap();
    assert!(matches!(old_job.begin_checkpoint(2, Latest).await, Err(Error::Fenced { .. })));
    new_job.begin_checkpoint(2, Latest).await.unwrap().commit().await.unwrap();
}

#[tokio::test]
async fn incremental_variable_continues_from_the_latest_checkpoint_after_a_rollback() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    for step in 0..3 {
        if step == 2 {
            let first = run.list_checkpoints().await.unwrap().remove(0).snapshot.unwrap();
            Shell(cluster.get_directory()).get_text(&format!("snapshot rollback storm {}", first.name));
        }
        let checkpoint = run.begin_checkpoint(step, Latest).await.unwrap();
        put_element(&define_row(&checkpoint, "row", true).await, step as u64, step as u8).await.unwrap();
        checkpoint.commit().await.unwrap();
    }
    assert_eq!(get_row(&run.open_checkpoint(Latest).await.unwrap(), "row").await, [0, 1, 2, FILL]);
}

#[tokio::test]
async fn puts_and_coverage_span_more_chunks_than_one_request_allows() {
    const WRITTEN_COUNT: u64 = 70_000;
    const ELEMENT_COUNT: u64 = (1 << 20) + 5;
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
    let definition =
        VariableDefinition { chunk_shape: Some(vec![1]), ..VariableDefinition::new(DataType::UInt8, &[ELEMENT_COUNT]) };
    let (bytes, written) = (generate_bytes(1, WRITTEN_COUNT as usize), Selection::from(3..3 + WRITTEN_COUNT));
    let variable = checkpoint.define_variable("v", definition).await.unwrap();
    variable.put_zero_copy(&written.clone().into(), bytes.clone().into(), &Dense).await.unwrap();
    checkpoint.commit().await.unwrap();
    let variable = run.open_checkpoint(Latest).await.unwrap().open_variable("v").await.unwrap();
    assert_eq!(variable.check_coverage().await.unwrap().unwritten_count, ELEMENT_COUNT - WRITTEN_COUNT);
    let mut actual = vec![0; bytes.len()];
    variable.get(&written.into(), &mut actual, &Dense).await.unwrap();
    assert!(actual == bytes);
}

#[test]
fn block_benchmark_verifies_a_restart_on_another_decomposition() {
    let cluster = start_cluster(5);
    let arguments = "--bytes 16MiB --ranks 12 --restart-ranks 70 --processes 2 --chunk-size 2MiB";
    let report = Shell(cluster.get_directory()).get_text(&format!("bench blocks {arguments}"));
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["verified_bytes"], 161 * 161 * 161 * 4);
}

#[test]
fn rollback_undoes_what_diff_lists() {
    let cluster = start_cluster(5);
    let shell = Shell(cluster.get_directory());
    shell.put_bytes("storm/log", b"first");
    shell.get_text("snapshot create storm before");
    shell.put_bytes("storm/log --offset 2", b"xx");
    assert!(shell.get_text("snapshot diff storm before").ends_with("written  log   [2..4]\n"));
    shell.get_text("snapshot rollback storm before");
    assert_eq!(shell.get_text("get storm/log"), "first");
}
