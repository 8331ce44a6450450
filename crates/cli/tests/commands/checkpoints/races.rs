//! Calls that overlap. Most tests pause one call after each of its requests in turn, and run the other meanwhile.

use std::pin::pin;
use std::task::Poll;

use futures::future::poll_fn;

use super::*;

/// Runs `second` once `first` has been polled `poll_count` times. Returns `None` if `first` has ended before that.
async fn interleave_calls<A, B>(
    first: impl Future<Output = A>,
    mut poll_count: usize,
    second: impl Future<Output = B>,
) -> Option<(A, B)> {
    let mut first = pin!(first);
    let has_ended = poll_fn(|context| {
        if poll_count == 0 {
            return Poll::Ready(false);
        }
        poll_count -= 1;
        first.as_mut().poll(context).map(|_| true)
    });
    let (has_ended, second_result) = (has_ended.await, second.await);
    if has_ended { None } else { Some((first.await, second_result)) }
}

#[tokio::test]
async fn own_commit_or_abort_does_not_fence_a_beginning() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    for is_aborted in [false, true] {
        for poll_count in 1.. {
            let first = run.begin_checkpoint(1, Latest).await.unwrap();
            let end_first = async { if is_aborted { first.abort().await } else { first.commit().await.map(drop) } };
            let Some((second, result)) = interleave_calls(run.begin_checkpoint(2, Latest), poll_count, end_first).await
            else {
                break;
            };
            result.and(second).unwrap().commit().await.unwrap();
        }
    }
}

#[tokio::test]
async fn attempt_that_commits_during_its_deletion_is_deleted() {
    let cluster = start_cluster(5);
    let (run, operator) = (start_job(&cluster).await, start_job(&cluster).await);
    for poll_count in 1.. {
        let checkpoint = run.begin_checkpoint(1, Latest).await.unwrap();
        let id = operator.list_checkpoints().await.unwrap().last().unwrap().id;
        let Some((deletion, _)) =
            interleave_calls(operator.delete_checkpoint(Id(id)), poll_count, checkpoint.commit()).await
        else {
            break;
        };
        deletion.unwrap();
        assert!(!list_steps(&operator).await.contains(&(1, true)), "poll_count={poll_count}");
    }
}

#[tokio::test]
async fn partial_attempt_is_compared_with_a_concurrent_commit_that_ends_first() {
    let cluster = start_cluster(5);
    let run = start_job(&cluster).await;
    for trial in 0..20 {
        let mut attempts = Vec::new();
        for length in [4, 2] {
            let checkpoint = run.begin_checkpoint(trial, Latest).await.unwrap();
            let definition = VariableDefinition::new(DataType::UInt8, &[4]);
            let variable = checkpoint.define_variable(&format!("row{trial}"), definition).await.unwrap();
            variable.put(&Selection::from(0..length).into(), &vec![1; length as usize], &Dense).await.unwrap();
            checkpoint.flush().await.unwrap();
            attempts.push(checkpoint);
        }
        let (complete, _) = futures::join!(attempts[0].commit(), attempts[1].commit());
        // Snapshots are listed in the order of their creation.
        assert_eq!(run.get_container().list_snapshots().await.unwrap().pop(), complete.unwrap().snapshot);
    }
}

#[tokio::test]
async fn exactly_one_of_a_pin_and_a_deletion_succeeds() {
    let cluster = start_cluster(5);
    let (run, operator) = (start_job(&cluster).await, start_job(&cluster).await);
    for is_pin_paused in [false, true] {
        for poll_count in 1.. {
            let id = run.begin_checkpoint(1, Latest).await.unwrap().commit().await.unwrap().id;
            let (pin, deletion) = (run.set_pinned(Id(id), true), operator.delete_checkpoint(Id(id)));
            let results = match is_pin_paused {
                true => interleave_calls(pin, poll_count, deletion).await,
                false => interleave_calls(deletion, poll_count, pin).await.map(|(deletion, pin)| (pin, deletion)),
            };
            let Some((pin, deletion)) = results else { break };
            let is_listed = run.list_checkpoints().await.unwrap().iter().any(|info| info.id == id);
            assert_eq!((pin.is_ok(), deletion.is_ok()), (is_listed, !is_listed), "poll_count={poll_count}");
        }
    }
}

#[tokio::test]
async fn retention_keeps_a_checkpoint_that_is_opened_after_its_listing() {
    let cluster = start_cluster(5);
    let (run, analyst) = (start_job(&cluster).await, start_job(&cluster).await);
    for poll_count in 1.. {
        run.set_retention(None).await.unwrap();
        let id = run.begin_checkpoint(1, Latest).await.unwrap().commit().await.unwrap().id;
        commit_element(&run, 1, 0, false).await;
        let open_if_listed = async {
            let reader = analyst.open_checkpoint(Id(id)).await.ok()?;
            analyst.list_checkpoints().await.unwrap().iter().any(|info| info.id == id).then_some(reader)
        };
        let Some((result, reader)) =
            interleave_calls(run.set_retention(NonZeroU32::new(1)), poll_count, open_if_listed).await
        else {
            break;
        };
        result.unwrap();
        if reader.is_some() {
            analyst.set_pinned(Id(id), true).await.unwrap();
        }
    }
}
