//! The exactly-once rules, under scripted answers of a leader.

use epochstore_protocol::{Commit, Epoch, Error, Generation, Result, ServerId};
use epochstore_session::SessionOptions;

use crate::mock_pool::*;

const FUTURE_FENCE: Generation = Generation(SERVER_TIME.as_secs() as u32 + 3600);

/// Writes once under `faults`, checks the data if that succeeds, and returns the result and the attempts.
async fn write_with_faults(faults: Vec<CommitFault>) -> (Result<Epoch>, Vec<Commit>, MockPool) {
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions::default()).await;
    pool.lock_state().commit_faults = faults.into();
    let data = make_data(1, 50_000);
    let result = write_chunk(&session, 0, &data).await;
    if let Ok(epoch) = result {
        assert_eq!(pool.read_write(&session, epoch).await, data);
    }
    let attempts = pool.lock_state().commit_attempts.clone();
    assert!(pool.lock_state().commits.len() <= 1, "the write was applied twice");
    (result, attempts, pool)
}

#[tokio::test]
async fn a_lost_reply_is_retried_with_the_same_ids() {
    let (result, attempts, pool) = write_with_faults(vec![CommitFault::LoseReply]).await;
    assert_eq!(result, Ok(pool.lock_state().commits[0].0));
    assert_eq!(attempts, [attempts[0].clone(), attempts[0].clone()]);
    assert_eq!(pool.lock_state().store_count, 5);
}

#[tokio::test]
async fn an_abort_replaces_the_commit_and_stripe_ids() {
    let (result, attempts, _) = write_with_faults(vec![CommitFault::Refuse(Error::Aborted)]).await;
    result.unwrap();
    assert_ne!(attempts[0].id, attempts[1].id);
    assert_ne!(attempts[0].parts[0].stripes[0].id, attempts[1].parts[0].stripes[0].id);
    assert_eq!(attempts[1].completed_below, attempts[1].id.sequence);
}

#[tokio::test]
async fn a_client_that_is_an_hour_behind_the_fence_catches_up() {
    let (result, attempts, _) = write_with_faults(vec![CommitFault::Before(|state| state.fence = FUTURE_FENCE)]).await;
    result.unwrap();
    assert_eq!(attempts.len(), 2);
}

#[tokio::test]
async fn expiry_after_a_lost_reply_is_an_unknown_outcome() {
    let faults = vec![CommitFault::LoseReply, CommitFault::Before(|state| state.fence = FUTURE_FENCE)];
    let (result, attempts, _) = write_with_faults(faults).await;
    assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");
    assert_eq!(attempts.len(), 2);
}

#[tokio::test]
async fn no_space_after_a_lost_reply_is_retried_until_there_is_a_verdict() {
    let refusals = (0..25).map(|_| CommitFault::Refuse(Error::NoSpace("full".into())));
    let (result, _, pool) = write_with_faults([CommitFault::LoseReply].into_iter().chain(refusals).collect()).await;
    assert_eq!(result, Ok(pool.lock_state().commits[0].0));
}

#[tokio::test]
async fn a_restart_before_the_commit_renews_one_receipt() {
    let restart = CommitFault::Before(|state| state.change_server(ServerId(2), |entry| entry.incarnation.0 += 1));
    let (result, attempts, pool) = write_with_faults(vec![restart]).await;
    result.unwrap();
    assert_eq!(attempts[0].id, attempts[1].id);
    assert_eq!(attempts[0].parts[0].stripes[0].id, attempts[1].parts[0].stripes[0].id);
    assert_eq!(pool.lock_state().store_count, 5 + 1);
}

#[tokio::test]
async fn a_commit_whose_leader_dies_is_found_although_no_space_is_left() {
    let mut pool = MockPool::start(5);
    let session = pool.connect(make_timeout_options()).await;
    pool.lock_state().commit_faults.push_back(CommitFault::HoldReply);
    let write = tokio::spawn(async move { write_chunk(&session, 0, &make_data(1, 50_000)).await });
    pool.wait_until(|state| state.commits.len() == 1).await;
    pool.lock_state().store_error = Some(Error::NoSpace("full".into()));
    pool.kill_server(pool.get_chunk_layout(0).replicas[0]).await;
    assert_eq!(write.await.unwrap(), Ok(pool.lock_state().commits[0].0));
}

#[tokio::test]
async fn completed_below_waits_for_a_held_commit_until_it_is_dropped() {
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions { pack_bytes_max: 0, ..Default::default() }).await;
    pool.lock_state().commit_faults.push_back(CommitFault::HoldReply);
    let data = make_data(1, 10);
    let mut held_write = Box::pin(write_chunk(&session, 0, &data));
    tokio::select! {
        result = &mut held_write => panic!("the held write returned {result:?}"),
        () = pool.wait_until(|state| state.commits.len() == 1) => {}
    }
    write_chunk(&session, 1, &data).await.unwrap();
    drop(held_write);
    write_chunk(&session, 2, &data).await.unwrap();
    let completed_below: Vec<_> =
        pool.lock_state().commit_attempts.iter().map(|commit| commit.completed_below).collect();
    assert_eq!(completed_below, [0, 0, 2]);
}

#[tokio::test]
async fn a_commit_without_an_answer_times_out_with_an_unknown_outcome() {
    let pool = MockPool::start(5);
    let session = pool.connect(make_timeout_options()).await;
    pool.lock_state().commit_faults.push_back(CommitFault::HoldReply);
    let result = write_chunk(&session, 0, &make_data(1, 10)).await;
    assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{result:?}");
}

#[tokio::test]
async fn expiry_after_a_lost_reply_repeats_an_idempotent_write() {
    let (pool, data) = (MockPool::start(5), make_data(1, 50_000));
    let session = pool.connect(SessionOptions::default()).await;
    let faults = [CommitFault::LoseReply, CommitFault::Before(|state| state.fence = FUTURE_FENCE)];
    pool.lock_state().commit_faults = faults.into();
    let mut write = make_write(vec![make_extents(OBJECT, [(0, 0, data.clone())])]);
    write.is_idempotent = true;
    let epoch = session.write(write).await.unwrap();
    assert_eq!(epoch, pool.lock_state().commits[1].0);
    assert_eq!(pool.read_write(&session, epoch).await, data);
}

#[tokio::test]
async fn no_space_after_a_lost_request_is_definite() {
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions::default()).await;
    let errors =
        [Error::OutcomeUnknown("lost".into())].into_iter().chain((0..1000).map(|_| Error::NoSpace("full".into())));
    pool.lock_state().commit_faults = errors.map(CommitFault::Refuse).collect();
    let result = write_chunk(&session, 0, &make_data(1, 50_000)).await;
    assert!(matches!(result, Err(Error::NoSpace(_))), "{result:?}");
}

#[tokio::test]
async fn an_expired_result_resolves_a_lost_request_or_reply() {
    for loss in [CommitFault::LoseReply, CommitFault::Refuse(Error::OutcomeUnknown("lost".into()))] {
        let expiry = CommitFault::Before(|state| (state.fence, state.has_expired_results) = (FUTURE_FENCE, true));
        let (result, _, pool) = write_with_faults(vec![loss, expiry]).await;
        assert_eq!(result, Ok(pool.lock_state().commits[0].0));
    }
}
