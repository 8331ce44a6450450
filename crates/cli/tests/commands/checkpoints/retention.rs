//! Which checkpoints and attempts keep their data.

use super::*;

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
    let listing = shell.get_text("checkpoint list storm");
    assert_eq!(listing.lines().count(), 2);
    let seconds = run.list_checkpoints().await.unwrap()[0].get_duration().unwrap().as_secs_f64();
    assert!(seconds > 0.0 && listing.contains(&format!("  4 B   {seconds:.3} s  ")), "{listing}");
}

#[tokio::test]
async fn retention_keeps_higher_steps_and_its_setting_survives_a_rollback() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    let container = run.get_container().clone();
    container.create_snapshot("unset").await.unwrap();
    run.set_retention(NonZeroU32::new(1)).await.unwrap();
    commit_element(&run, 90, 0, false).await;
    container.create_snapshot("keep_one").await.unwrap();

    let run = start_job(&cluster).await;
    run.set_retention(NonZeroU32::new(2)).await.unwrap();
    commit_element(&run, 91, 0, false).await;
    for snapshot in ["unset", "keep_one"] {
        container.roll_back(snapshot).await.unwrap();
        assert_eq!(run.get_retention().await, Ok(NonZeroU32::new(2)));
    }
    for (steps, expected) in [(&[0, 1, 2][..], &[90, 91, 1, 2][..]), (&[91], &[91, 2, 91]), (&[92], &[91, 92])] {
        for &step in steps {
            commit_element(&run, step, 0, false).await;
        }
        assert_eq!(list_steps(&run).await, Vec::from_iter(expected.iter().map(|&step| (step, true))));
    }
}

#[tokio::test]
async fn deleted_attempt_frees_its_data_and_cannot_commit() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    commit_element(&run, 1, 0, true).await;
    let checkpoint = run.begin_checkpoint(2, Latest).await.unwrap();
    put_element(&define_row(&checkpoint, "row", true).await.make_synchronous(), 1, 2).await.unwrap();
    let id = run.list_checkpoints().await.unwrap()[1].id;
    Shell(cluster.get_directory()).get_text(&format!("checkpoint delete storm --id {id}"));
    assert_eq!(count_latest_data(&run).await, 0);
    assert!(matches!(run.delete_checkpoint(Id(id)).await, Err(Error::NotFound(_))));
    assert_error(checkpoint.commit().await, "a deletion");

    commit_element(&run, 3, 2, true).await;
    assert_eq!(list_steps(&run).await, [(1, true), (3, true)]);
    assert_eq!(get_row(&run.open_checkpoint(Latest).await.unwrap(), "row").await, [1, FILL, 3, FILL]);
}
