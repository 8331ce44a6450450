//! Fragments that move from slow holders to substitutes, without a new map.

use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{Epoch, MapVersion, ServerId};
use epochstore_session::{Session, SessionOptions};
use futures::future::{join_all, try_join_all};

use crate::mock_pool::*;

/// The pool marks no server down. The result also has the regular members of chunk 0, without the leader.
fn start_pool(server_count: u32) -> (MockPool, Vec<ServerId>) {
    let pool = MockPool::start(server_count);
    pool.lock_state().is_detection_enabled = false;
    let layout = pool.get_chunk_layout(0);
    let members = layout.get_regular_members().iter().copied().filter(|&member| Some(member) != layout.get_leader());
    (pool, members.collect())
}

fn make_stripe_data(seed: u64) -> Bytes {
    make_data(seed, 1 << 20)
}

async fn verify_write(pool: &MockPool, session: &Session, epoch: Epoch, data: &Bytes) {
    assert!(pool.read_write(session, epoch).await == *data);
    assert_eq!(session.get_placement().get_map().version, MapVersion(1));
}

fn list_last_holders(pool: &MockPool) -> Vec<ServerId> {
    let state = pool.lock_state();
    state.commits.last().unwrap().1.parts[0].stripes[0].receipts.iter().map(|receipt| receipt.server).collect()
}

#[tokio::test]
async fn more_paused_holders_than_parities_are_replaced_and_their_late_receipts_ignored() {
    let (pool, members) = start_pool(32);
    let session = pool.connect(SessionOptions::default()).await;
    let paused_servers = &members[..6];
    paused_servers.iter().for_each(|&server| pool.pause_server(server));
    let data = make_stripe_data(1);
    let epoch = write_chunk(&session, 0, &data).await.unwrap();
    assert!(list_last_holders(&pool).iter().all(|holder| !paused_servers.contains(holder)));
    paused_servers.iter().for_each(|&server| pool.resume_server(server));
    verify_write(&pool, &session, epoch, &data).await;
}

#[tokio::test]
async fn later_stripes_avoid_a_slow_holder_until_that_expires() {
    let (pool, members) = start_pool(24);
    let session = pool.connect(SessionOptions::default()).await;
    let (data, slow_server) = (make_stripe_data(1), members[0]);
    pool.pause_server(slow_server);
    write_chunk(&session, 0, &data).await.unwrap();
    pool.resume_server(slow_server);
    let epoch = write_chunk(&session, 0, &data).await.unwrap();
    assert!(!list_last_holders(&pool).contains(&slow_server));
    verify_write(&pool, &session, epoch, &data).await;
    let write_until_used = async {
        while !list_last_holders(&pool).contains(&slow_server) {
            tokio::time::sleep(Duration::from_millis(200)).await;
            write_chunk(&session, 0, &data).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(30), write_until_used).await.unwrap();
}

/// Its receipts come too soon for a second payload.
#[tokio::test]
async fn a_holder_with_late_receipts_gets_fewer_fragments() {
    const WRITE_COUNT: usize = 20;
    let (pool, members) = start_pool(24);
    let session = pool.connect(SessionOptions::default()).await;
    let (data, slow_server) = (make_data(1, 100_000), members[0]);
    pool.lock_state().slow_server = Some((slow_server, Duration::from_millis(500)));
    for _ in 0..WRITE_COUNT {
        write_chunk(&session, 0, &data).await.unwrap();
    }
    let copy_count = pool.lock_state().fragments.keys().filter(|(server, _)| *server == slow_server).count();
    assert!((1..WRITE_COUNT * 3 / 4).contains(&copy_count), "copy_count={copy_count}");
}

/// The hung target takes about ten grants, and the other sessions' announcements wait.
#[tokio::test]
async fn fragments_without_a_grant_move_and_their_holder_never_receives_them() {
    const SESSION_COUNT: usize = 40;
    let (pool, members) = start_pool(20);
    let sessions = join_all((0..SESSION_COUNT).map(|_| pool.connect(SessionOptions::default()))).await;
    let (data, slow_server) = (make_data(1, 4 << 20), members[0]);
    pool.lock_state().are_stores_serialized = true;
    pool.pause_server(slow_server);
    let epochs = try_join_all(sessions.iter().map(|session| write_chunk(session, 0, &data))).await.unwrap();
    pool.resume_server(slow_server);
    verify_write(&pool, &sessions[0], epochs[0], &data).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    let copy_count = pool.lock_state().fragments.keys().filter(|(server, _)| *server == slow_server).count();
    assert!(copy_count < SESSION_COUNT * 3 / 4, "copy_count={copy_count}");
}

#[tokio::test]
async fn full_substitutes_fail_no_write() {
    let (pool, members) = start_pool(20);
    let session = pool.connect(SessionOptions::default()).await;
    let (data, slow_server) = (make_stripe_data(1), members[0]);
    pool.pause_server(slow_server);
    write_chunk(&session, 0, &data).await.unwrap();
    // The next stripe begins on a substitute.
    let substitutes = pool.get_chunk_layout(0).get_substitutes().to_vec();
    pool.lock_state().full_servers = substitutes;
    let resume_holder = async {
        pool.wait_until(|state| state.refused_store_count == 2).await;
        pool.resume_server(slow_server);
    };
    let epoch = tokio::join!(write_chunk(&session, 0, &data), resume_holder).0.unwrap();
    assert!(list_last_holders(&pool).contains(&slow_server));
    verify_write(&pool, &session, epoch, &data).await;
}

#[tokio::test]
async fn a_substitute_that_restarts_before_the_commit_gets_its_fragment_again() {
    let (pool, members) = start_pool(19);
    let session = pool.connect(SessionOptions::default()).await;
    pool.pause_server(members[0]);
    pool.lock_state().commit_faults.push_back(CommitFault::Before(|state| {
        let part = &state.commit_attempts[0].parts[0];
        let substitute = state.placement.get_layout(part.group).get_substitutes()[0];
        state.change_server(substitute, |entry| entry.incarnation.0 += 1);
    }));
    let data = make_stripe_data(1);
    let epoch = write_chunk(&session, 0, &data).await.unwrap();
    assert_eq!(pool.lock_state().commit_attempts.len(), 2);
    assert!(pool.read_write(&session, epoch).await == data);
}
