//! What makes a commit fail, and how its failure is reported.

use super::*;

#[tokio::test]
async fn attempt_with_a_lost_rank_is_incomplete_and_a_restart_fences_the_old_job() {
    let cluster = start_cluster(5);
    let old_job = start_job(&cluster).await;
    let checkpoint = old_job.begin_checkpoint(1, Latest).await.unwrap();
    put_element(&define_row(&checkpoint, "row", false).await, 0, 1).await.unwrap();
    checkpoint.commit().await.unwrap();

    let checkpoint = old_job.begin_checkpoint(2, Latest).await.unwrap();
    put_element(&define_row(&attach_rank(&cluster, &checkpoint).await, "row", false).await, 1, 2).await.unwrap();
    assert!(matches!(checkpoint.commit().await, Err(Error::ConditionFailed(text)) if text.contains("not flushed")));
    assert_eq!(old_job.open_checkpoint(Latest).await.unwrap().get_step(), 1);

    let stale = old_job.begin_checkpoint(3, Latest).await.unwrap();
    let stale_row = define_row(&stale, "row", false).await;
    let new_job = start_job(&cluster).await;
    let checkpoint = new_job.begin_checkpoint(2, Latest).await.unwrap();
    assert!(matches!(put_element(&stale_row, 2, 3).await.and(stale.flush().await), Err(Error::Fenced { .. })));
    assert!(matches!(stale.commit().await, Err(Error::Fenced { .. })));
    assert!(matches!(old_job.begin_checkpoint(4, Latest).await, Err(Error::Fenced { .. })));
    put_element(&define_row(&checkpoint, "row", false).await, 3, 4).await.unwrap();
    checkpoint.commit().await.unwrap();

    assert_eq!(list_steps(&new_job).await, [(1, true), (2, false), (3, false), (2, true)]);
    assert_eq!(get_row(&new_job.open_checkpoint(Step(2)).await.unwrap(), "row").await, [FILL, FILL, FILL, 4]);
    assert_eq!(Shell(cluster.get_directory()).get_text("array list storm"), "");
}

#[tokio::test]
async fn cancelled_put_fails_the_commit_and_a_cancelled_commit_completes() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
    // The put of a text waits for a request, so it can be cancelled.
    let label = checkpoint.define_variable("label", VariableDefinition::new(DataType::String, &[1])).await.unwrap();
    assert!(label.put_strings(&Selection::from(0..1).into(), &["text"]).now_or_never().is_none());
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
async fn failed_rank_or_rollback_fails_the_commit_and_frees_its_data() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
    put_element(&define_row(&checkpoint, "row", true).await, 0, 1).await.unwrap();
    attach_rank(&cluster, &checkpoint).await.report_failure("the solver diverged").await.unwrap();
    assert_error(run.open_checkpoint(Step(1)).await, "it is in progress");
    assert_error(checkpoint.commit().await, "the solver diverged");
    assert_error(run.open_checkpoint(Step(1)).await, "it failed or was aborted");
    assert_eq!(count_latest_data(&run).await, 0);

    // The rank stops polling its synchronous put once its first request has been answered, as if it had died.
    let checkpoint = run.begin_checkpoint(2, Latest).await.unwrap();
    checkpoint.define_variable("label", VariableDefinition::new(DataType::String, &[1])).await.unwrap();
    let label = attach_rank(&cluster, &checkpoint).await.open_variable("label").await.unwrap().make_synchronous();
    let (container, first) = (run.get_container(), Selection::from(0..1).into());
    let object = open_attempt_object(&run, run.list_checkpoints().await.unwrap()[1].id);
    let writer_states = epochstore_client::KeyRange { prefix: "w".into(), ..Default::default() };
    let mut put = std::pin::pin!(label.put_strings(&first, &["text"]));
    while object.list_dkeys(&writer_states, &ReadPosition::Latest).await.unwrap().keys.is_empty() {
        assert!(put.as_mut().now_or_never().is_none());
    }
    assert_error(checkpoint.commit().await, "1 ranks have failed");

    let checkpoint = run.begin_checkpoint(3, Latest).await.unwrap();
    let row = define_row(&checkpoint, "row", false).await.make_synchronous();
    container.create_snapshot("hourly").await.unwrap();
    put_element(&row, 0, 3).await.unwrap();
    container.roll_back("hourly").await.unwrap();
    assert_error(checkpoint.commit().await, "a rollback");
    assert_eq!(count_latest_data(&run).await, 0);
    commit_element(&run, 4, 0, false).await;
    assert_eq!(list_steps(&run).await, [(1, false), (2, false), (3, false), (4, true)]);
}

#[tokio::test]
async fn variable_that_was_complete_must_stay_complete_unless_it_has_a_fill_value() {
    let cluster = start_cluster(5);
    let commit_rows = async |step, row_count: u64, fill_value| {
        let checkpoint = start_job(&cluster).await.begin_checkpoint(step, Latest).await?;
        let definition = VariableDefinition { fill_value, ..VariableDefinition::new(DataType::UInt8, &[4, 3]) };
        let variable = checkpoint.define_variable("t", definition).await?;
        variable
            .put(&Selection::new(&[0, 0], &[row_count, 3]).into(), &vec![1; row_count as usize * 3], &Dense)
            .await?;
        checkpoint.commit().await
    };
    for (step, row_count) in [(1, 3), (2, 2), (3, 4)] {
        commit_rows(step, row_count, None).await.unwrap();
    }
    assert_error(commit_rows(4, 3, None).await, "\"t\" has unwritten elements at start=[3, 0] count=[1, 3]");
    assert_error(commit_rows(4, 0, None).await, "start=[0, 0] count=[4, 3]");
    commit_rows(4, 3, Some(vec![0])).await.unwrap();
}

#[tokio::test]
async fn background_failure_is_returned_once_by_the_next_call_on_the_run() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
    checkpoint.report_failure("no input").await.unwrap();
    checkpoint.start_commit().await.unwrap();
    checkpoint.wait_for_commit().await;
    assert_eq!(list_steps(&start_job(&cluster).await).await, [(1, false)]);
    assert_error(run.begin_checkpoint(2, Latest).await, "the background commit of step 1");
    commit_element(&run, 2, 0, false).await;
    assert_error(checkpoint.commit().await, "no input");
}

/// Runs itself as a child process, which starts two commits and waits for neither.
#[test]
fn exit_waits_for_background_commits_and_prints_their_failures() {
    const MODE_VARIABLE: &str = "EPOCHSTORE_TEST_EXIT_MODE";
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    if let Ok(mode) = std::env::var(MODE_VARIABLE) {
        return runtime.block_on(async {
            let run = Run::new(Pool::connect("pool.toml").await.unwrap().open_container("storm").await.unwrap());
            let failing = run.begin_checkpoint(1, Latest).await.unwrap();
            let succeeding = run.begin_checkpoint(2, Latest).await.unwrap();
            failing.report_failure("no input").await.unwrap();
            put_element(&define_row(&succeeding, "row", false).await, 0, 2).await.unwrap();
            failing.start_commit().await.unwrap();
            succeeding.start_commit().await.unwrap();
            if mode == "exit" {
                std::process::exit(0);
            }
        });
    }
    let cluster = start_cluster(5);
    for mode in ["return", "exit"] {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.arg("exit_waits_for_background_commits").env(MODE_VARIABLE, mode).current_dir(cluster.get_directory());
        let output = command.output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1), "{error}");
        assert!(
            error.contains("commit of step 1") && error.contains("no input") && !error.contains("step 2"),
            "{error}"
        );
    }
    let steps = runtime.block_on(async { list_steps(&start_job(&cluster).await).await });
    assert_eq!(steps, [(1, false), (2, true), (1, false), (2, true)]);
}

#[tokio::test]
async fn put_after_the_commit_is_refused_also_while_an_older_attempt_is_open() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let older = run.begin_checkpoint(1, Latest).await.unwrap();
    let checkpoint = begin_with_writers(&run, 2, 2).await;
    let rank = attach_rank(&cluster, &checkpoint).await;
    let row = define_row(&rank, "row", false).await.make_synchronous();
    put_element(&row, 0, 1).await.unwrap();
    rank.close().await.unwrap();
    checkpoint.commit().await.unwrap();
    run.begin_checkpoint(3, Latest).await.unwrap().commit().await.unwrap();
    assert!(matches!(put_element(&row, 1, 2).await, Err(Error::Fenced { .. })));
    older.commit().await.unwrap();
    commit_element(&run, 4, 0, false).await;
    assert_eq!(count_latest_data(&run).await, 0);
}

#[tokio::test]
async fn attempt_that_a_rollback_undid_is_fenced_and_reclaimed_by_the_next_job() {
    let cluster = start_cluster(5);
    let (old_job, new_job) = (start_job(&cluster).await, start_job(&cluster).await);
    old_job.get_container().create_snapshot("empty").await.unwrap();
    let stale = old_job.begin_checkpoint(1, Latest).await.unwrap();
    let serial = old_job.list_checkpoints().await.unwrap()[0].id;
    old_job.get_container().roll_back("empty").await.unwrap();
    assert_eq!(list_steps(&new_job).await, []);
    put_element(&define_row(&stale, "row", false).await.make_synchronous(), 0, 1).await.unwrap();

    let _checkpoint = new_job.begin_checkpoint(2, Latest).await.unwrap();
    let stale_dkeys =
        open_attempt_object(&new_job, serial).list_dkeys(&Default::default(), &ReadPosition::Latest).await;
    assert!(stale_dkeys.unwrap().keys.is_empty());
    let object = old_job.get_container().with_fence_token(serial).open_object(epochstore_client::ObjectId(1)).unwrap();
    for dkey in 0..32 {
        assert!(matches!(object.put(&[dkey], b"a", "stale").await, Err(Error::Fenced { .. })), "dkey={dkey}");
    }
}
