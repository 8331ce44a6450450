//! Variables with their own decompositions, whose directories a commit with tiny thresholds defers.

use epochstore_client::{ContainerOptions, Error, KeyRange, ObjectId, Pool, ReadPosition, Result, Selection};
use epochstore_dataset::{CheckpointReader, CheckpointSelector, DataType, Run, VariableDefinition};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

const VARIABLE_COUNT: u64 = 24;
const STREAM_COUNT: usize = 6;
const LENGTH: u64 = 240;
const PATCH_LENGTH: u64 = 10;
const INDEX_OBJECT: ObjectId = ObjectId((1 << 127) - (1 << 65) - 1);

/// Gets must be right without the index, with it, and after its removal. Returns whether the checkpoint had one.
pub async fn run_patch_job(pool: &Pool, seed: u64) -> bool {
    let run = Run::new(pool.create_container("patches", ContainerOptions::default()).await.unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    write_step(&run, 1, &mut random, false).await.unwrap();
    let checkpoint = run.open_checkpoint(CheckpointSelector::Latest).await.unwrap();
    let attach_reader = || CheckpointReader::attach(pool, checkpoint.export_handle()).unwrap();
    verify_variables(&attach_reader(), 0..VARIABLE_COUNT).await;

    checkpoint.prepare_export().await;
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

    run.open_checkpoint(CheckpointSelector::Latest).await.unwrap().prepare_export().await;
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

/// With `has_gap`, one patch of one variable is written twice, and another not at all.
async fn write_step(run: &Run, step: i64, random: &mut StdRng, has_gap: bool) -> Result<()> {
    let (writer, mut variables) = (run.begin_checkpoint(step, CheckpointSelector::Latest).await?, Vec::new());
    for index in 0..VARIABLE_COUNT {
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
    writer.commit().await.map(drop)
}

async fn verify_variables(checkpoint: &CheckpointReader, indexes: std::ops::Range<u64>) {
    for index in indexes {
        let (range, mut actual) = (index * 8..index * 8 + 25, [0; 25]);
        let variable = checkpoint.open_variable(&format!("v{index}")).await.unwrap();
        variable.get_many(&[range.clone().into()], &mut actual).await.unwrap();
        assert_eq!(actual[..], Vec::from_iter(range.map(|element| (element + index) as u8)), "v{index}");
    }
}

async fn list_index_dkeys(run: &Run) -> Vec<bytes::Bytes> {
    let range = KeyRange { prefix: Default::default(), after: None, limit: usize::MAX };
    run.get_container().open_object(INDEX_OBJECT).unwrap().list_dkeys(&range, &ReadPosition::Latest).await.unwrap().keys
}
