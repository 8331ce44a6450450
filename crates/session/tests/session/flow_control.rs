//! Writes to saturated servers.

use std::time::Duration;

use epochstore_protocol::{GroupId, GroupRequest, Mutation, ServerId};
use epochstore_session::{SessionOptions, WriteOperation};
use futures::future::{join_all, try_join_all};

use crate::mock_pool::*;

#[tokio::test]
async fn a_session_fills_the_granted_windows_and_needs_none_for_one_fragment() {
    const FRAGMENT_BYTES: usize = 128 << 10;
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions { pack_bytes_max: 0, ..Default::default() }).await;
    let data = make_data(1, 3 * FRAGMENT_BYTES);
    for (window_bytes, expected_stripe_count) in [(0, 1), (4 * FRAGMENT_BYTES as u32, 3)] {
        pool.lock_state().window_bytes = window_bytes;
        write_chunk(&session, 0, &data).await.unwrap();
        pool.lock_state().held_receipts = Some(Vec::new());
        let count_and_release = async {
            pool.wait_until(|state| state.count_held_receipts() >= 5 * expected_stripe_count).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
            assert_eq!(pool.lock_state().count_held_receipts(), 5 * expected_stripe_count);
            pool.lock_state().release_receipts();
        };
        let writes = try_join_all((0..10).map(|chunk| write_chunk(&session, chunk, &data)));
        tokio::join!(writes, count_and_release).0.unwrap();
    }
}

#[tokio::test]
async fn the_window_of_a_lagging_server_still_applies() {
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions { pack_bytes_max: 0, ..Default::default() }).await;
    let (data, busy_server) = (make_data(1, 300_000), ServerId(2));
    pool.lock_state().window_bytes = 0;
    pool.lock_state().slow_server = Some((busy_server, Duration::from_millis(450)));
    let check_count = async {
        pool.wait_until(|state| state.fragments.keys().any(|&(server, _)| server == busy_server)).await;
        assert!(pool.lock_state().store_count < 10, "a third stripe was sent before the second receipt");
    };
    tokio::select! {
        results = join_all((0..10).map(|chunk| write_chunk(&session, chunk, &data))) => panic!("unexpected {results:?}"),
        () = check_count => {}
    }
}

#[tokio::test]
async fn a_queue_that_is_longer_than_the_timeout_fails_no_sender() {
    let pool = MockPool::start(5);
    let options = SessionOptions { timeout: Duration::from_secs(4), ..Default::default() };
    let sessions = join_all((0..30).map(|_| pool.connect(options.clone()))).await;
    pool.lock_state().store_delay = Duration::from_millis(200);
    pool.lock_state().are_stores_serialized = true;
    let data = make_data(1, 300_000);
    try_join_all(sessions.iter().map(|session| write_chunk(session, 0, &data))).await.unwrap();
    assert_eq!(pool.lock_state().store_count, 5 * sessions.len());
}

#[tokio::test]
async fn commits_and_lookups_bypass_a_fragment_for_a_hung_target() {
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions::default()).await;
    let (data, group) = (make_data(1, 300_000), GroupId(0));
    write_chunk(&session, 0, &data).await.unwrap();
    let leader = session.get_placement().get_layout(group).replicas[0];
    pool.lock_state().slow_server = Some((leader, Duration::from_secs(3600)));
    let bypass = async {
        pool.wait_until(|state| state.store_count == 9).await;
        let operation = WriteOperation::Metadata { group, mutation: Mutation::DestroyObject(DESTROYED_OBJECT) };
        session.write(make_write(vec![operation])).await.unwrap();
        // By now the stripe has left the in-flight budget.
        tokio::time::sleep(Duration::from_millis(600)).await;
        session.call_group(group, GroupRequest::GetLastEpoch).await.unwrap();
    };
    tokio::select! {
        result = write_chunk(&session, 0, &data) => panic!("unexpected {result:?}"),
        () = bypass => {}
    }
}
