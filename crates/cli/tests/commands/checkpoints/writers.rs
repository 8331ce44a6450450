//! Which writers a commit requires, and which it refuses as late.

use futures::FutureExt;

use super::*;

/// Starts a job whose commits wait 5 s for a close.
async fn start_job_with_short_timeout(cluster: &TemporaryCluster) -> Run {
    let options =
        epochstore_client::SessionOptions { timeout: std::time::Duration::from_secs(5), ..Default::default() };
    let pool_file = epochstore_client::PoolFile::load(&cluster.get_pool_path()).unwrap();
    Run::new(Pool::connect_with(pool_file, options).await.unwrap().open_container("storm").await.unwrap())
}

#[tokio::test]
async fn call_that_is_cancelled_during_its_lookup_fails_the_commit() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let definition = VariableDefinition { is_incremental: true, ..VariableDefinition::new(DataType::UInt8, &[4]) };
    for call_index in 0..3 {
        let checkpoint = begin_with_writers(&run, 1, 1).await;
        let rank = attach_rank(&cluster, &checkpoint).await;
        let result = match call_index {
            0 => rank.open_variable("row").now_or_never(),
            1 => rank.attach_variable("row", definition.clone()).now_or_never(),
            _ => rank.define_variable("row", definition.clone()).now_or_never(),
        };
        assert!(result.is_none());
        assert_error(rank.close().await, "was interrupted");
        assert_error(checkpoint.commit().await, "was interrupted");
    }
}

#[tokio::test]
async fn failure_of_a_flushed_rank_ends_the_wait_for_its_close() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = begin_with_writers(&run, 1, 2).await;
    let rank = attach_rank(&cluster, &checkpoint).await;
    rank.flush().await.unwrap();
    checkpoint.start_commit().await.unwrap();
    // This returns after the commit has raised the fence.
    run.begin_checkpoint(2, Latest).await.unwrap();
    rank.report_failure("the solver diverged").await.unwrap();
    assert_error(checkpoint.commit().await, "the solver diverged");
}

#[tokio::test]
async fn commit_requires_the_writer_count_and_counts_each_handle_once() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    for writer_count in [4, 3, 2] {
        let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
        checkpoint.set_writer_count(NonZeroU32::new(writer_count).unwrap()).unwrap();
        // One rank flushes three streams. The other flushes twice without a put, and then once with one.
        for is_idle in [false, true] {
            let rank = attach_rank(&cluster, &checkpoint).await;
            assert_error(rank.set_writer_count(NonZeroU32::MIN), "only the process that began");
            for index in 0..3 {
                if !is_idle || index == 2 {
                    put_element(&define_row(&rank, "row", false).await, index, 1).await.unwrap();
                }
                rank.flush().await.unwrap();
            }
            rank.close().await.unwrap();
        }
        match writer_count {
            4 => assert_error(checkpoint.commit().await, "writer_count=4, but only 3 writers"),
            _ => drop(checkpoint.commit().await.unwrap()),
        }
    }
    let checkpoint = run.begin_checkpoint(2, Latest).await.unwrap();
    checkpoint.export_handle();
    assert_error(checkpoint.set_writer_count(NonZeroU32::MIN), "before it exports");
}

#[tokio::test]
async fn commit_waits_for_a_flushed_rank_to_close() {
    let cluster = start_cluster(5);
    let run = start_job_with_short_timeout(&cluster).await;
    let checkpoint = begin_with_writers(&run, 1, 2).await;
    let rank = attach_rank(&cluster, &checkpoint).await;
    for index in 0..2 {
        put_element(&define_row(&rank, "row", false).await, index, 1).await.unwrap();
        rank.flush().await.unwrap();
    }
    let fenced = run.get_container().with_fence_token(run.list_checkpoints().await.unwrap()[0].id);
    checkpoint.start_commit().await.unwrap();
    while fenced.open_object(ObjectId(1)).unwrap().put(b"dkey", b"akey", "").await.is_ok() {}
    // This suspends the whole job, which has one thread, for longer than the commit waits for a close.
    std::thread::sleep(std::time::Duration::from_secs(6));
    assert_eq!(list_steps(&run).await, [(1, false)]);
    rank.close().await.unwrap();
    checkpoint.commit().await.unwrap();
    assert_eq!(get_row(&run.open_checkpoint(Latest).await.unwrap(), "row").await, [1, 1, FILL, FILL]);
}

#[tokio::test]
async fn commit_with_a_failed_rank_does_not_wait_for_the_block_exit_timeout() {
    let block_exit_timeout = std::time::Duration::from_secs(5);
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    for (reports_failure, expected_message) in [(true, "the solver diverged"), (false, "not flushed")] {
        let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
        let rank = attach_rank(&cluster, &checkpoint).await;
        rank.enter_block();
        put_element(&define_row(&rank, "row", false).await, 0, 1).await.unwrap();
        rank.flush().await.unwrap();
        if reports_failure {
            rank.report_failure(expected_message).await.unwrap();
        } else {
            rank.announce_puts().await.unwrap();
        }
        let result = tokio::time::timeout(block_exit_timeout, checkpoint.commit()).await;
        assert_error(result.expect("the commit waited for a failed rank to leave its block"), expected_message);
    }
}

#[tokio::test]
async fn rollback_does_not_reopen_a_committed_overlapping_attempt() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    run.get_container().create_snapshot("before").await.unwrap();
    let _older = run.begin_checkpoint(1, Latest).await.unwrap();
    let checkpoint = run.begin_checkpoint(2, Latest).await.unwrap();
    run.get_container().create_snapshot("during").await.unwrap();
    checkpoint.commit().await.unwrap();
    for snapshot in ["before", "during"] {
        run.get_container().roll_back(snapshot).await.unwrap();
        let result = attach_rank(&cluster, &checkpoint).await.announce_puts().await;
        assert!(matches!(result, Err(Error::Fenced { .. })), "snapshot={snapshot}: {result:?}");
    }
}

#[tokio::test]
async fn rank_that_has_written_every_element_must_close_after_its_last_flush() {
    let cluster = start_cluster(5);
    let run = start_job_with_short_timeout(&cluster).await;
    let mut attempts = Vec::new();
    for (step, (writer_count, has_earlier_close)) in (1..).zip([(0, false), (2, false), (2, true)]) {
        let checkpoint = match writer_count {
            0 => run.begin_checkpoint(step, Latest).await.unwrap(),
            _ => begin_with_writers(&run, step, writer_count).await,
        };
        let rank = attach_rank(&cluster, &checkpoint).await;
        let row = define_row(&rank, "row", false).await;
        if has_earlier_close {
            rank.close().await.unwrap();
        }
        row.put(&Selection::from(0..4).into(), &[1; 4], &Dense).await.unwrap();
        rank.flush().await.unwrap();
        attempts.push((checkpoint, rank));
    }
    let results = futures::future::join_all(attempts.iter().map(|(checkpoint, _)| checkpoint.commit())).await;
    for (result, (_, rank)) in results.into_iter().zip(&attempts) {
        assert_error(result, "no close has followed 1 flushes");
        assert!(matches!(rank.close().await, Err(Error::Fenced { .. })));
    }
    assert_eq!(count_latest_data(&run).await, 0);
}

#[tokio::test]
async fn shared_attempt_may_lack_elements_only_with_a_writer_count() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    for (length, has_count) in [(3, false), (4, false), (2, false), (0, false), (2, true), (3, false), (0, true)] {
        let checkpoint = match has_count {
            true => begin_with_writers(&run, 1, 2).await,
            false => run.begin_checkpoint(1, Latest).await.unwrap(),
        };
        define_row(&checkpoint, "row", false).await;
        let rank = attach_rank(&cluster, &checkpoint).await;
        for index in 0..length {
            put_element(&define_row(&rank, "row", false).await, index, 1).await.unwrap();
            rank.flush().await.unwrap();
        }
        rank.close().await.unwrap();
        match has_count || length == 4 {
            true => drop(checkpoint.commit().await.unwrap()),
            false => assert_error(checkpoint.commit().await, "without a writer_count"),
        }
        rank.close().await.unwrap();
    }
    assert_eq!(count_latest_data(&run).await, 0);
}

#[tokio::test]
async fn shared_attempt_without_a_writer_count_cannot_omit_a_variable_or_continue_an_incremental_one() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    commit_element(&run, 1, 0, true).await;
    for (name, expected_text) in [("other", "of step 1 is missing"), ("row", "may have elements of its base")] {
        let checkpoint = run.begin_checkpoint(2, Latest).await.unwrap();
        let rank = attach_rank(&cluster, &checkpoint).await;
        let variable = define_row(&rank, name, true).await;
        for index in u64::from(name == "row")..4 {
            put_element(&variable, index, 2).await.unwrap();
        }
        rank.close().await.unwrap();
        assert_error(checkpoint.commit().await, expected_text);
    }
}

#[tokio::test]
async fn checkpoint_lacks_the_attempt_that_begins_during_its_commit() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let first = begin_with_writers(&run, 1, 2).await;
    let rank = attach_rank(&cluster, &first).await;
    put_element(&define_row(&rank, "row", false).await.make_synchronous(), 0, 1).await.unwrap();
    first.start_commit().await.unwrap();
    let second = run.begin_checkpoint(2, Latest).await.unwrap();
    put_element(&define_row(&second, "row", false).await.make_synchronous(), 0, 2).await.unwrap();
    rank.close().await.unwrap();
    let position = ReadPosition::Epoch(first.commit().await.unwrap().snapshot.unwrap().epoch);
    let object = open_attempt_object(&run, run.list_checkpoints().await.unwrap()[1].id);
    assert!(object.list_dkeys(&Default::default(), &position).await.unwrap().keys.is_empty());
}

#[tokio::test]
async fn commit_waits_for_the_close_of_a_flushed_rank_without_puts() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = begin_with_writers(&run, 1, 2).await;
    let rank = attach_rank(&cluster, &checkpoint).await;
    rank.flush().await.unwrap();
    checkpoint.start_commit().await.unwrap();
    // This returns after the commit has raised the fence.
    run.begin_checkpoint(2, Latest).await.unwrap();
    rank.close().await.unwrap();
    checkpoint.commit().await.unwrap();
}
