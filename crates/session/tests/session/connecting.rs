//! Seeds, credentials, and the sources of maps.

use std::time::{Duration, Instant};

use epochstore_protocol::{
    Error, GroupId, GroupRequest, MAP_WAIT_TIMEOUT, MapVersion, PoolReply, PoolRequest, Role, ServerId, ServerState,
};
use epochstore_session::{Session, SessionOptions};
use epochstore_transport::{Credential, PoolFile};
use tokio::sync::watch;

use crate::mock_pool::*;

#[tokio::test]
async fn dead_and_paused_seeds_are_skipped() {
    let mut pool = MockPool::start(6);
    for server in 0..3 {
        pool.kill_server(ServerId(server)).await;
    }
    pool.pause_server(ServerId(3));
    pool.pause_server(ServerId(4));
    let session = pool.connect(SessionOptions::default()).await;
    assert_eq!(session.get_placement().get_map().servers.len(), 6);
    assert!(session.get_clock().to_unix_time().as_secs() + 1 >= SERVER_TIME.as_secs());
}

#[tokio::test]
async fn one_live_seed_is_found_among_many_silent_or_foreign_ones() {
    let (pool, foreign_pool) = (MockPool::start(40), MockPool::start(20));
    (1..40).for_each(|server| pool.pause_server(ServerId(server)));
    let foreign_seeds = [&foreign_pool.pool_file.servers[..], &pool.pool_file.servers[..1]].concat();
    for servers in [pool.pool_file.servers.clone(), foreign_seeds] {
        let pool_file = PoolFile { servers, ..pool.pool_file.clone() };
        let connections = (0..8).map(|_| Session::connect(pool_file.clone(), SessionOptions::default()));
        futures::future::try_join_all(connections).await.unwrap();
    }
}

#[tokio::test]
async fn a_pool_without_a_live_seed_is_unavailable() {
    let mut pool = MockPool::start(5);
    for server in 0..4 {
        pool.kill_server(ServerId(server)).await;
    }
    pool.pause_server(ServerId(4));
    let error = Session::connect(pool.pool_file.clone(), make_timeout_options()).await.unwrap_err();
    assert!(matches!(&error, Error::Unavailable(message) if message.contains("none of the 5 servers")), "{error}");

    pool.kill_server(ServerId(4)).await;
    let error = Session::connect(pool.pool_file.clone(), make_timeout_options()).await.unwrap_err();
    assert!(matches!(&error, Error::Unavailable(message) if message.contains("refused")), "{error}");
}

#[tokio::test]
async fn a_credential_of_another_pool_is_denied() {
    let pool = MockPool::start(5);
    let credential = Credential::generate_pool().derive(Role::Administrator, None).unwrap();
    let pool_file = PoolFile { credential, ..pool.pool_file.clone() };
    let result = Session::connect(pool_file, SessionOptions::default()).await;
    assert!(matches!(result, Err(Error::PermissionDenied(_))), "{result:?}");
}

#[tokio::test]
async fn an_unanswered_update_is_denied_only_if_the_role_cannot_make_it() {
    for role in [Role::ReadOnly(CONTAINER), Role::Administrator] {
        let pool = MockPool::start(5);
        let pool_file =
            PoolFile { credential: pool.root_credential.derive(role, None).unwrap(), ..pool.pool_file.clone() };
        let session = Session::connect(pool_file, make_timeout_options()).await.unwrap();
        (0..5).for_each(|server| pool.pause_server(ServerId(server)));
        match (role, session.call_pool(PoolRequest::RevokeCredential(pool.root_credential.claims.id)).await) {
            (Role::ReadOnly(_), Err(Error::PermissionDenied(_)))
            | (Role::Administrator, Err(Error::OutcomeUnknown(_))) => {}
            (_, result) => panic!("{role:?}: {result:?}"),
        }
    }
}

#[tokio::test]
async fn pool_requests_leave_a_paused_contact() {
    let pool = MockPool::start(5);
    let pool_file = PoolFile { servers: pool.pool_file.servers[..2].to_vec(), ..pool.pool_file.clone() };
    let session = Session::connect(pool_file, SessionOptions::default()).await.unwrap();
    pool.pause_server(ServerId(0));
    pool.pause_server(ServerId(1));
    assert_eq!(session.call_pool(PoolRequest::ListContainers).await, Ok(PoolReply::Done));
}

/// Returns a session whose contact, server 0, answers only requests for maps.
async fn connect_to_late_contact(pool: &MockPool) -> Session {
    pool.lock_state().is_detection_enabled = false;
    let pool_file = PoolFile { servers: vec![pool.pool_file.servers[0].clone(); 5], ..pool.pool_file.clone() };
    let session = Session::connect(pool_file, SessionOptions::default()).await.unwrap();
    pool.lock_state().late_contact = Some(ServerId(0));
    session
}

#[tokio::test]
async fn a_lookup_is_answered_beside_a_late_contact() {
    let pool = MockPool::start(5);
    let session = connect_to_late_contact(&pool).await;
    assert_eq!(session.call_pool(PoolRequest::ListContainers).await, Ok(PoolReply::Done));
}

#[tokio::test]
async fn an_update_leaves_a_late_contact_that_is_marked_slow() {
    let pool = MockPool::start(5);
    let session = connect_to_late_contact(&pool).await;
    let update = PoolRequest::RevokeCredential(pool.root_credential.claims.id);
    let mark_slow = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        pool.lock_state().change_server(ServerId(0), |entry| entry.state = ServerState::Slow);
    };
    let (reply, ()) = tokio::join!(session.call_pool(update), mark_slow);
    assert_eq!(reply, Ok(PoolReply::Done));
}

#[tokio::test]
async fn pool_requests_leave_an_isolated_contact_after_one_attempt() {
    let pool = MockPool::start(7);
    let pool_file = PoolFile { servers: pool.pool_file.servers[..2].to_vec(), ..pool.pool_file.clone() };
    let mut refusal_counts = Vec::new();
    let session = Session::connect(pool_file, SessionOptions::default()).await.unwrap();
    // One of the two seeds is the contact.
    for seed in [ServerId(0), ServerId(1)] {
        pool.lock_state().isolated_contact = Some((seed, 0));
        assert_eq!(session.call_pool(PoolRequest::ListContainers).await, Ok(PoolReply::Done));
        refusal_counts.push(pool.lock_state().isolated_contact.unwrap().1);
    }
    assert_eq!(refusal_counts.iter().max(), Some(&1));
}

#[tokio::test]
async fn a_server_session_waits_for_its_first_map_and_follows_later_ones() {
    let pool = MockPool::start(5);
    let (maps, receiver) = watch::channel(None);
    let session =
        Session::for_server(pool.root_credential.clone(), SessionOptions::default(), receiver, Default::default());
    let publish_map = async {
        tokio::task::yield_now().await;
        maps.send_replace(Some(pool.lock_state().placement.get_map().clone()));
    };
    let (reply, ()) = tokio::join!(session.call_group(GroupId(3), GroupRequest::GetLastEpoch), publish_map);
    reply.unwrap();

    pool.lock_state().mark_down(ServerId(1));
    maps.send_replace(Some(pool.lock_state().placement.get_map().clone()));
    pool.wait_until(|_| session.get_placement().get_map().version == MapVersion(2)).await;
    let result = session.call_group(GroupId(GROUP_COUNT), GroupRequest::GetLastEpoch).await;
    assert!(matches!(result, Err(Error::InvalidArgument(_))), "{result:?}");
}

#[tokio::test]
async fn a_waiting_session_sends_few_map_requests_and_learns_of_a_change_without_a_report() {
    // With further servers, a substitute would end the wait.
    let pool = MockPool::start(18);
    pool.lock_state().is_detection_enabled = false;
    let victim = pool.get_chunk_layout(0).members[7];
    // The paused server is also the contact, and may hold a request for the map.
    let servers = vec![pool.pool_file.servers[victim.0 as usize].clone(); 20];
    let session = Session::connect(PoolFile { servers, ..pool.pool_file.clone() }, Default::default()).await.unwrap();
    pool.pause_server(victim);
    let (data, start_time) = (make_data(1, 1 << 20), Instant::now());
    let exclude_victim = async {
        pool.wait_until(|state| state.map_request_count >= 5).await;
        // The first fetch and the first poll are not held.
        assert!(start_time.elapsed() >= MAP_WAIT_TIMEOUT * 2, "five map requests within {:?}", start_time.elapsed());
        pool.lock_state().mark_down(victim);
    };
    let (epoch, ()) = tokio::join!(write_chunk(&session, 0, &data), exclude_victim);
    assert_eq!(pool.read_write(&session, epoch.unwrap()).await, data);
}

#[tokio::test]
async fn a_silent_connection_to_a_server_that_stays_up_is_replaced() {
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions { timeout: Duration::from_secs(20), ..Default::default() }).await;
    let leader = pool.lock_state().placement.get_layout(GroupId(0)).replicas[0];
    pool.lock_state().stalled_connection_server = Some(leader);
    session.call_group(GroupId(0), GroupRequest::GetLastEpoch).await.unwrap();
    let state = pool.lock_state();
    assert_eq!((state.stalled_connection_server, state.placement.get_map().version), (None, MapVersion(1)));
}
