//! The checkpoint that an incremental variable continues from.

use std::task::Poll;

use epochstore_dataset::CheckpointSelector;

use super::*;

/// Commits a checkpoint that writes only the first element of the incremental variable "row", and returns that variable.
async fn commit_first_element(run: &Run, step: i64, base: CheckpointSelector) -> Result<[u8; 4], Error> {
    let checkpoint = run.begin_checkpoint(step, base).await?;
    put_element(&define_row(&checkpoint, "row", true).await, 0, step as u8).await?;
    checkpoint.commit().await?;
    Ok(get_row(&run.open_checkpoint(Latest).await?, "row").await)
}

async fn commit_without_variables(run: &Run, step: i64) {
    run.begin_checkpoint(step, Latest).await.unwrap().commit().await.unwrap();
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
async fn overlapping_checkpoint_passes_on_no_aborted_data_and_keeps_no_late_array() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let older = run.begin_checkpoint(1, Latest).await.unwrap();
    let newer = run.begin_checkpoint(2, Latest).await.unwrap();
    put_element(&define_row(&older, "row", true).await, 0, 1).await.unwrap();
    older.flush().await.unwrap();
    newer.commit().await.unwrap();
    let late = attach_rank(&cluster, &newer)
        .await
        .define_variable("late", VariableDefinition::new(DataType::UInt8, &[4]))
        .await;
    assert!(matches!(late, Err(Error::Fenced { .. })));
    older.abort().await.unwrap();

    let checkpoint = run.begin_checkpoint(3, Latest).await.unwrap();
    define_row(&checkpoint, "row", true).await;
    checkpoint.commit().await.unwrap();
    assert_eq!(get_row(&run.open_checkpoint(Latest).await.unwrap(), "row").await, [FILL; 4]);
    assert_eq!(count_latest_data(&run).await, 1, "only the incremental array remains");
    run.set_retention(NonZeroU32::new(1)).await.unwrap();
    assert_eq!(list_steps(&run).await, [(1, false), (3, true)]);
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
async fn restarted_job_does_not_inherit_from_an_abandoned_later_step() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    for (step, index) in [(10, 0), (20, 1), (30, 2)] {
        commit_element(&run, step, index, true).await;
    }
    let run = start_job(&cluster).await;
    run.open_checkpoint(Step(10)).await.unwrap();
    for (step, remedy) in [(25, "begin the step with its base"), (26, "repeat step 25 with a named base")] {
        assert_error(commit_first_element(&run, step, Latest).await, remedy);
        commit_without_variables(&run, step).await;
    }
    assert_error(commit_first_element(&run, 20, Latest).await, "does not follow the job's position, step 26");
    let checkpoint = run.begin_checkpoint(20, Step(10)).await.unwrap();
    put_element(&define_row(&checkpoint, "row", true).await, 3, 20).await.unwrap();
    checkpoint.commit().await.unwrap();
    commit_element(&run, 40, 1, true).await;
    assert_eq!(get_row(&run.open_checkpoint(Latest).await.unwrap(), "row").await, [10, 40, FILL, 20]);
}

#[tokio::test]
async fn omitted_incremental_variable_lasts_as_long_as_a_checkpoint_contains_it() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let commit_empty = async |step| {
        let info = run.begin_checkpoint(step, Latest).await.unwrap().commit().await.unwrap();
        assert_eq!(count_arrays(&run, &ReadPosition::Epoch(info.snapshot.unwrap().epoch)).await, 0);
    };
    commit_element(&run, 1, 0, true).await;
    commit_empty(2).await;
    commit_empty(3).await;
    commit_element(&run, 4, 1, true).await;
    let reader = run.open_checkpoint(Latest).await.unwrap();
    assert_eq!(get_row(&reader, "row").await, [1, 4, FILL, FILL]);
    reader.close().await;

    run.set_retention(NonZeroU32::new(1)).await.unwrap();
    commit_empty(5).await;
    assert_eq!((list_steps(&run).await, count_arrays(&run, &ReadPosition::Latest).await), (vec![(5, true)], 0));
    assert_error(commit_first_element(&run, 6, Latest).await, "step 4, from which it would continue, has been deleted");
}

#[tokio::test]
async fn incremental_variable_never_continues_silently_from_other_contents() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let commit_prefix = async |step, length: u64, is_incremental| {
        let checkpoint = run.begin_checkpoint(step, Latest).await?;
        let definition = VariableDefinition { is_incremental, ..VariableDefinition::new(DataType::UInt8, &[4]) };
        let variable = checkpoint.define_variable("row", definition).await?;
        variable.put(&Selection::from(0..length).into(), &vec![step as u8; length as usize], &Dense).await?;
        checkpoint.commit().await
    };
    commit_prefix(1, 4, true).await.unwrap();
    commit_prefix(2, 4, false).await.unwrap();
    assert_error(commit_prefix(3, 1, true).await, "step 2, from which it would continue, did not store it");

    commit_prefix(4, 4, true).await.unwrap();
    run.begin_checkpoint(5, Latest).await.unwrap().commit().await.unwrap();
    run.delete_checkpoint(Step(4)).await.unwrap();
    assert_error(commit_prefix(6, 1, true).await, "step 4, from which it would continue, has been deleted");

    commit_prefix(7, 4, true).await.unwrap();
    commit_prefix(8, 1, true).await.unwrap();
    run.delete_checkpoint(Step(8)).await.unwrap();
    assert_error(commit_prefix(9, 1, true).await, "position, step 8, was deleted");
}

#[tokio::test]
async fn variable_that_was_not_incremental_does_not_restart_as_its_fill_value() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    run.set_retention(NonZeroU32::new(1)).await.unwrap();
    commit_element(&run, 1, 1, false).await;
    let expected = "step 1, from which it would continue, did not store it as incremental";
    assert_error(commit_first_element(&run, 2, Latest).await, expected);
    // Restarted jobs find the variable in the manifest, and then in the record of checkpoints that omit it.
    for step in 2..5 {
        let run = start_job(&cluster).await;
        assert_error(commit_first_element(&run, step, Latest).await, expected);
        commit_without_variables(&run, step).await;
    }
}

#[tokio::test]
async fn checkpoint_with_an_unknown_base_passes_on_no_variable_that_it_omits() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    commit_element(&run, 1, 1, true).await;
    commit_element(&run, 2, 2, true).await;
    run.open_checkpoint(Step(1)).await.unwrap();
    commit_without_variables(&run, 3).await;
    assert_error(commit_first_element(&run, 4, Step(3)).await, "step 3, from which it may continue, had an unknown");
    let run = start_job(&cluster).await;
    assert_error(commit_first_element(&run, 4, Latest).await, "step 3, from which it may continue, had an unknown");
    assert_eq!(commit_first_element(&run, 4, Step(2)).await.unwrap(), [4, 1, 2, FILL]);
}

#[tokio::test]
async fn overlapping_checkpoint_does_not_hide_the_variable_of_its_predecessor() {
    for is_restarted in [false, true] {
        let cluster = start_cluster(5);
        let run = start_job(&cluster).await;
        let older = run.begin_checkpoint(1, Latest).await.unwrap();
        commit_without_variables(&run, 2).await;
        put_element(&define_row(&older, "row", true).await, 1, 1).await.unwrap();
        older.commit().await.unwrap();
        if is_restarted {
            assert_error(commit_first_element(&start_job(&cluster).await, 3, Latest).await, "step 1, from which");
        } else {
            assert_eq!(commit_first_element(&run, 3, Latest).await.unwrap(), [3, 1, FILL, FILL]);
        }
    }
}

#[tokio::test]
async fn attempt_that_begins_during_a_commit_defines_the_first_incremental_variable() {
    for earlier_name in ["other", "row"] {
        let cluster = start_cluster(5);
        let run = start_job(&cluster).await;
        let first = begin_with_writers(&run, 1, 2).await;
        // The commit runs until this rank closes.
        let slow_rank = attach_rank(&cluster, &first).await;
        put_element(&define_row(&slow_rank, earlier_name, false).await.make_synchronous(), 1, 1).await.unwrap();
        first.start_commit().await.unwrap();

        let second = begin_with_writers(&run, 2, 2).await;
        let rank = attach_rank(&cluster, &second).await;
        assert_eq!(list_steps(&run).await, [(1, false), (2, false)]);
        let (row, flush_result) = futures::join!(define_row(&rank, "row", true), slow_rank.close());
        let snapshot = flush_result.and(first.commit().await).unwrap().snapshot.unwrap();
        assert_eq!(count_arrays(&run, &ReadPosition::Epoch(snapshot.epoch)).await, 0);
        put_element(&row.make_synchronous(), 2, 2).await.unwrap();
        rank.close().await.unwrap();
        put_element(&define_row(&second, "row", true).await, 3, 2).await.unwrap();
        if earlier_name == "row" {
            assert_error(second.commit().await, "did not store it as incremental");
        } else {
            second.commit().await.unwrap();
            let row = commit_first_element(&start_job(&cluster).await, 3, Latest).await;
            assert_eq!(row.unwrap(), [3, FILL, 2, 2]);
        }
    }
}

#[tokio::test]
async fn deleting_the_last_checkpoint_frees_its_incremental_variable_unless_an_attempt_has_it() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    commit_element(&run, 1, 1, true).await;
    let checkpoint = run.begin_checkpoint(2, Latest).await.unwrap();
    run.delete_checkpoint(Step(1)).await.unwrap();
    define_row(&checkpoint, "row", true).await;
    checkpoint.commit().await.unwrap();
    assert_eq!(get_row(&run.open_checkpoint(Latest).await.unwrap(), "row").await, [FILL, 1, FILL, FILL]);
    start_job(&cluster).await.delete_checkpoint(Step(2)).await.unwrap();
    assert_eq!(count_latest_data(&run).await, 0);
}

#[tokio::test]
async fn coverage_is_compared_with_the_latest_checkpoint_that_has_the_variable() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let commit_prefix = async |step, length: u64, fill_value| {
        let checkpoint = run.begin_checkpoint(step, Latest).await?;
        let definition = VariableDefinition { fill_value, ..VariableDefinition::new(DataType::UInt8, &[4]) };
        let variable = checkpoint.define_variable("ocean", definition).await?;
        variable.put(&Selection::from(0..length).into(), &vec![1; length as usize], &Dense).await?;
        checkpoint.commit().await
    };
    commit_prefix(1, 4, None).await.unwrap();
    commit_element(&run, 2, 0, false).await;
    commit_element(&run, 3, 0, false).await;
    assert_error(commit_prefix(4, 2, None).await, "although step 1 wrote it completely");
    commit_prefix(4, 2, Some(vec![FILL])).await.unwrap();
    commit_without_variables(&run, 5).await;
    commit_prefix(6, 2, None).await.unwrap();
}

#[tokio::test]
async fn beginning_survives_a_concurrent_deletion_of_its_base() {
    let cluster = start_cluster(5);
    let operator = start_job(&cluster).await;
    for step in (0..20).step_by(2) {
        commit_element(&start_job(&cluster).await, step, 1, true).await;
        let (run, checkpoints) = (start_job(&cluster).await, operator.list_checkpoints().await.unwrap());
        let snapshot = checkpoints.last().unwrap().snapshot.as_ref().unwrap();
        let delete_base = async {
            // The base is chosen right after the attempt is listed.
            while operator.list_checkpoints().await.unwrap().len() == checkpoints.len() {}
            operator.get_container().delete_snapshot(&snapshot.name).await.unwrap();
        };
        futures::join!(run.begin_checkpoint(step + 1, Latest), delete_base).0.unwrap().abort().await.unwrap();
    }
}

/// Polls `call` at most `poll_count` times, which suspends it after as many replies. Returns whether it has finished.
async fn advance_call(call: &mut (impl Future + Unpin), mut poll_count: i64) -> bool {
    std::future::poll_fn(|context| {
        let is_finished = futures::FutureExt::poll_unpin(call, context).is_ready();
        poll_count -= 1;
        if is_finished || poll_count == 0 { Poll::Ready(is_finished) } else { Poll::Pending }
    })
    .await
}

#[tokio::test]
async fn suspended_deletion_of_an_attempt_keeps_the_arrays_of_the_next_one() {
    let cluster = start_cluster(5);
    let operator = start_job(&cluster).await;
    for poll_count in 1.. {
        let run = start_job(&cluster).await;
        let first = run.begin_checkpoint(1, Latest).await.unwrap();
        let id = run.list_checkpoints().await.unwrap().last().unwrap().id;
        let mut deletion = Box::pin(operator.delete_checkpoint(CheckpointSelector::Id(id)));
        if advance_call(&mut deletion, poll_count).await {
            break;
        }
        let result = first.commit().await;
        assert!(matches!(result, Ok(_) | Err(Error::ConditionFailed(_))), "poll_count={poll_count}: {result:?}");
        let second = run.begin_checkpoint(2, Latest).await.unwrap();
        put_element(&define_row(&second, "row", true).await, 0, 2).await.unwrap();
        second.flush().await.unwrap();
        deletion.await.unwrap();
        second.commit().await.unwrap();
        assert_eq!(get_row(&run.open_checkpoint(Latest).await.unwrap(), "row").await, [2, FILL, FILL, FILL]);
        for checkpoint in run.list_checkpoints().await.unwrap() {
            run.delete_checkpoint(CheckpointSelector::Id(checkpoint.id)).await.unwrap();
        }
    }
}

#[tokio::test]
async fn suspended_retention_keeps_a_checkpoint_whose_successor_was_deleted() {
    let cluster = start_cluster(5);
    let operator = start_job(&cluster).await;
    for poll_count in 1.. {
        let (run, step) = (start_job(&cluster).await, 2 * poll_count);
        run.set_retention(None).await.unwrap();
        commit_without_variables(&run, step).await;
        commit_without_variables(&run, step + 1).await;
        let mut retention = Box::pin(operator.set_retention(NonZeroU32::new(1)));
        if advance_call(&mut retention, poll_count).await {
            assert_eq!(list_steps(&run).await, [(step + 1, true)]);
            break;
        }
        run.delete_checkpoint(Step(step + 1)).await.unwrap();
        let was_listed = list_steps(&run).await.contains(&(step, true));
        retention.await.unwrap();
        assert_eq!(run.delete_checkpoint(Step(step)).await.is_ok(), was_listed, "poll_count={poll_count}");
    }
}

#[tokio::test]
async fn array_and_its_record_are_created_at_one_epoch() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
    define_row(&checkpoint, "row", true).await;
    let array = run.get_container().open_array("incremental/row", &ReadPosition::Latest).await.unwrap();
    let object = open_attempt_object(&run, run.list_checkpoints().await.unwrap()[0].id);
    let record = object.get(b"created_arrays", &array.get_object().0.to_be_bytes(), &ReadPosition::Latest).await;
    let epoch = record.unwrap().value.unwrap().epoch;
    assert_eq!(count_arrays(&run, &ReadPosition::Epoch(epoch)).await, 1);
    assert_eq!(count_arrays(&run, &ReadPosition::Epoch(epochstore_client::Epoch(epoch.0 - 1))).await, 0);
}
