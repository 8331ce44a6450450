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
