//! What counts towards a timeout, and the errors of calls that must fail.

use std::convert::Infallible;
use std::time::Duration;

use epochstore_protocol::{Error, GroupId, GroupReply, GroupRequest, PoolRequest, Request, Result, ServerId};
use epochstore_session::{Session, SessionOptions};
use tokio::time::sleep;

use crate::mock_pool::*;

const TIMEOUT: Duration = Duration::from_secs(5);
const LATE_ANSWER_DELAY: Duration = Duration::from_millis(1100);

async fn start_pool() -> (MockPool, Session) {
    let pool = MockPool::start(5);
    pool.lock_state().is_detection_enabled = false;
    let session = pool.connect(SessionOptions { timeout: TIMEOUT, ..Default::default() }).await;
    (pool, session)
}

fn get_leader(pool: &MockPool, group: u16) -> ServerId {
    pool.lock_state().placement.get_layout(GroupId(group)).replicas[0]
}

async fn call_group(session: &Session, group: u16) -> Result<GroupReply> {
    session.call_group(GroupId(group), GroupRequest::GetLastEpoch).await
}

/// Returns the result of a call to group 0 and its duration. Meanwhile maps change, and other calls succeed after `delay`.
async fn measure_call(pool: &MockPool, session: &Session, delay: Duration) -> (Result<GroupReply>, Duration) {
    let other_group = (1..GROUP_COUNT).find(|&group| get_leader(pool, group) != get_leader(pool, 0)).unwrap();
    let other_leader = get_leader(pool, other_group);
    let call_other_group = async || -> Infallible {
        loop {
            pool.pause_server(other_leader);
            let resume_leader = async {
                sleep(delay).await;
                pool.resume_server(other_leader);
            };
            tokio::join!(call_group(session, other_group), resume_leader).0.unwrap();
            pool.lock_state().change_server(other_leader, |_| {});
            session.refresh_map().await.unwrap();
        }
    };
    let start_time = session.get_active_time();
    tokio::select! {
        result = call_group(session, 0) => (result, session.get_active_time() - start_time),
        never = call_other_group() => match never {},
    }
}

#[tokio::test]
async fn refusals_end_a_call_after_one_timeout_despite_late_answers_and_new_maps() {
    let (pool, session) = start_pool().await;
    pool.lock_state().unserved_group = Some(GroupId(0));
    let (result, duration) = measure_call(&pool, &session, LATE_ANSWER_DELAY).await;
    let error = result.unwrap_err();
    assert!(matches!(&error, Error::Unavailable(message) if message.contains("it has no index")), "{error}");
    assert!((TIMEOUT..2 * TIMEOUT).contains(&duration), "{duration:?}");
}

/// Makes the leader of group 0 hold group requests, and answer others on the same connection.
async fn hold_requests(pool: &MockPool, session: &Session) -> Infallible {
    let (leader, map) = (get_leader(pool, 0), session.get_placement().get_map().clone());
    let request = Request::GetMap { known_version: map.version, minimum_version: map.version };
    pool.lock_state().minority = Some((vec![leader], map));
    loop {
        session.call_server(leader, request.clone()).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_held_request_has_one_timeout_unless_other_requests_wait_in_queues() {
    let assert_duration = async |delay, expected_timeout_counts: std::ops::Range<f64>| {
        let (pool, session) = start_pool().await;
        let (result, duration) = tokio::select! {
            biased;
            never = hold_requests(&pool, &session) => match never {},
            outcome = measure_call(&pool, &session, delay) => outcome,
        };
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        assert!(expected_timeout_counts.contains(&duration.div_duration_f64(TIMEOUT)), "delay={delay:?}: {duration:?}");
    };
    tokio::join!(assert_duration(Duration::from_millis(50), 1.0..3.0), assert_duration(LATE_ANSWER_DELAY, 2.0..5.0));
}

#[tokio::test]
async fn queue_time_between_two_failures_does_not_add_up_to_a_timeout() {
    let (pool, session) = start_pool().await;
    pool.lock_state().unserved_group = Some(GroupId(0));
    let replace_leader = async {
        pool.wait_until(|_| session.get_active_time() > TIMEOUT / 10).await;
        tokio::select! {
            never = hold_requests(&pool, &session) => match never {},
            () = pool.wait_until(|_| session.get_active_time() > TIMEOUT * 3 / 2) => {}
        }
        let leader = get_leader(&pool, 0);
        pool.lock_state().mark_down(leader);
        pool.lock_state().unserved_group = None;
    };
    tokio::join!(measure_call(&pool, &session, LATE_ANSWER_DELAY), replace_leader).0.0.unwrap();
}

#[tokio::test]
async fn an_overloaded_pool_service_has_one_timeout_unless_other_requests_wait_in_queues() {
    let draw_ticket = async |delay| {
        let (pool, session) = start_pool().await;
        pool.lock_state().is_pool_service_overloaded = true;
        let leader = get_leader(&pool, 0);
        let call_late_group = async || -> Infallible {
            loop {
                pool.pause_server(leader);
                let resume_leader = async {
                    sleep(delay).await;
                    pool.resume_server(leader);
                };
                tokio::join!(call_group(&session, 0), resume_leader).0.unwrap();
                pool.lock_state().is_pool_service_overloaded = session.get_active_time() < 2 * TIMEOUT;
            }
        };
        tokio::select! {
            result = session.call_pool(PoolRequest::DrawTicket) => result,
            never = call_late_group() => match never {},
        }
    };
    let results = tokio::join!(draw_ticket(Duration::from_millis(50)), draw_ticket(LATE_ANSWER_DELAY));
    assert!(matches!(results, (Err(Error::Unavailable(_)), Ok(_))), "{results:?}");
}

#[tokio::test]
async fn revocation_ends_calls_to_a_failed_server_that_the_cached_map_lists() {
    for is_killed in [true, false] {
        let mut pool = MockPool::start(5);
        let (session, leader) = (pool.connect(SessionOptions::default()).await, get_leader(&pool, 0));
        call_group(&session, 0).await.unwrap();
        if is_killed {
            pool.kill_server(leader).await;
        } else {
            pool.lock_state().stalled_connection_server = Some(leader);
        }
        pool.lock_state().is_detection_enabled = false;
        let revoke_credential = async {
            pool.wait_until(|state| state.stalled_connection_server.is_none()).await;
            pool.lock_state().is_credential_revoked = true;
        };
        let (result, ()) = tokio::join!(call_group(&session, 0), revoke_credential);
        assert!(matches!(result, Err(Error::PermissionDenied(_))), "is_killed={is_killed}: {result:?}");
    }
}

/// Calls the unserved group 0, and restarts all servers after half a timeout. Afterwards the map changes until `advancing_duration`,
/// and the group serves from `unserved_duration` on. Returns the result and its duration in timeouts.
async fn call_starting_group(advancing_duration: Duration, unserved_duration: Duration) -> (Result<GroupReply>, f64) {
    let (pool, session) = start_pool().await;
    pool.lock_state().unserved_group = Some(GroupId(0));
    let (leader, start_time) = (get_leader(&pool, 0), session.get_active_time());
    let get_duration = || session.get_active_time() - start_time;
    let start_group = async || -> Infallible {
        pool.wait_until(|_| get_duration() > TIMEOUT / 2).await;
        for server in (0..5).map(ServerId) {
            pool.lock_state().change_server(server, |entry| entry.incarnation.0 += 1);
        }
        loop {
            session.refresh_map().await.unwrap();
            sleep(TIMEOUT / 4).await;
            if get_duration() < advancing_duration {
                pool.lock_state().change_server(leader, |_| {});
            }
            pool.lock_state().unserved_group.take_if(|_| get_duration() > unserved_duration);
        }
    };
    tokio::select! {
        result = call_group(&session, 0) => (result, get_duration().div_duration_f64(TIMEOUT)),
        never = start_group() => match never {},
    }
}

#[tokio::test]
async fn a_start_of_servers_uses_no_timeout_while_it_advances_and_at_most_three_are_deducted() {
    let (served, stalled, endless) = tokio::join!(
        call_starting_group(Duration::MAX, 2 * TIMEOUT),
        call_starting_group(Duration::ZERO, Duration::MAX),
        call_starting_group(Duration::MAX, Duration::MAX)
    );
    served.0.unwrap();
    assert!(matches!(stalled, (Err(Error::Unavailable(_)), 1.5..2.5)), "{stalled:?}");
    assert!(matches!(endless, (Err(Error::Unavailable(_)), 3.5..5.0)), "{endless:?}");
}
