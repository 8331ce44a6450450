//! Writes while servers are dead, paused or full.

use std::time::Duration;

use epochstore_protocol::{Error, GroupId, GroupRequest, PoolRequest, ServerId};
use epochstore_session::{Session, SessionOptions};
use epochstore_transport::PoolFile;
use futures::future::join_all;

use crate::mock_pool::*;

/// Returns options with a short timeout, under which even tiny writes store fragments.
fn make_store_timeout_options() -> SessionOptions {
    SessionOptions { is_inlining_enabled: false, ..make_timeout_options() }
}

#[tokio::test]
async fn a_dead_member_is_reported_and_only_its_fragment_is_sent_again() {
    let mut pool = MockPool::start(20);
    let session = pool.connect(SessionOptions::default()).await;
    let victim = pool.get_chunk_layout(0).members[7];
    pool.lock_state().is_detection_enabled = false;
    pool.kill_server(victim).await;
    let data = make_data(1, 1 << 20);
    let enable_detection = async {
        pool.wait_until(|state| state.store_count == 17).await;
        pool.lock_state().is_detection_enabled = true;
    };
    let (epoch, ()) = tokio::join!(write_chunk(&session, 0, &data), enable_detection);

    assert_eq!(pool.lock_state().store_count, 18);
    assert!(pool.lock_state().unreachable_reports.contains(&(victim, true)));
    assert_eq!(pool.read_write(&session, epoch.unwrap()).await, data);
}

#[tokio::test]
async fn a_paused_leader_is_reported_and_abandoned() {
    let pool = MockPool::start(20);
    let session = pool.connect(SessionOptions::default()).await;
    let victim = pool.get_chunk_layout(0).replicas[0];
    pool.pause_server(victim);
    let data = make_data(1, 1 << 20);
    let epoch = write_chunk(&session, 0, &data).await.unwrap();
    assert!(pool.lock_state().unreachable_reports.contains(&(victim, false)));
    assert_eq!(pool.read_write(&session, epoch).await, data);
}

#[tokio::test]
async fn a_group_without_spares_gets_narrower_stripes() {
    // In the second case the payload no longer fits one stripe.
    for (server_count, payload_bytes, expected_data_counts) in [(18, 4 << 20, vec![14]), (5, 768 << 10, vec![1, 1, 1])]
    {
        let mut pool = MockPool::start(server_count);
        let session = pool.connect(SessionOptions::default()).await;
        pool.kill_server(ServerId(1)).await;
        pool.kill_server(ServerId(3)).await;
        let data = make_data(1, payload_bytes);
        let epoch = write_chunk(&session, 0, &data).await.unwrap();
        assert_eq!(pool.read_write(&session, epoch).await, data);
        let stripes = pool.lock_state().commits[0].1.parts[0].stripes.clone();
        assert_eq!(stripes.iter().map(|stripe| stripe.shape.data_count).collect::<Vec<_>>(), expected_data_counts);
    }
}

#[tokio::test]
async fn two_members_are_too_few_to_write() {
    let pool = MockPool::start(5);
    (0..3).for_each(|server| pool.lock_state().mark_down(ServerId(server)));
    let session = pool.connect(make_store_timeout_options()).await;
    let result = write_chunk(&session, 0, &make_data(1, 10)).await;
    assert!(matches!(&result, Err(Error::Unavailable(message)) if message.contains("too few members")), "{result:?}");
    assert_eq!(pool.lock_state().store_count, 0);
}

#[tokio::test]
async fn stripes_that_wait_for_a_failed_server_do_not_block_other_groups() {
    for is_killed in [false, true] {
        let mut pool = MockPool::start(24);
        pool.lock_state().is_detection_enabled = false;
        let session =
            pool.connect(SessionOptions { in_flight_bytes_max: 1, pack_bytes_max: 0, ..Default::default() }).await;
        // Leaders that hold a commit, as they do while a backup is paused, are silent too.
        pool.lock_state().commit_faults.extend((0..8).map(|_| CommitFault::HoldReply));
        for chunk in 2..10 {
            let session = session.clone();
            tokio::spawn(async move { write_chunk(&session, chunk, &make_data(1, 10)).await });
        }
        pool.wait_until(|state| state.commits.len() == 8).await;
        let [members, healthy_members] =
            [0, 1].map(|chunk| pool.get_chunk_layout(chunk).get_regular_members().to_vec());
        let victim = members.into_iter().find(|server| !healthy_members.contains(server)).unwrap();
        match is_killed {
            true => pool.kill_server(victim).await,
            false => pool.pause_server(victim),
        }
        // Substitutes would complete the waiting stripes after 0.8 s.
        pool.lock_state().are_substitute_stores_held = true;
        let data = make_data(1, 100_000);
        tokio::select! {
            biased;
            results = join_all((0..20).map(|_| write_chunk(&session, 0, &data))) => panic!("unexpected {results:?}"),
            result = write_chunk(&session, 1, &data) => result.unwrap(),
        };
    }
}

#[tokio::test]
async fn a_stalled_pool_fails_queued_writes_without_trying_each() {
    let pool = MockPool::start(5);
    let session =
        pool.connect(SessionOptions { memory_bytes_max: 1, pack_bytes_max: 0, ..make_store_timeout_options() }).await;
    (0..5).for_each(|server| pool.pause_server(ServerId(server)));
    let data = make_data(1, 10);
    let results = join_all((0..1000).map(|chunk| write_chunk(&session, chunk, &data))).await;
    assert!(results.iter().all(|result| matches!(result, Err(Error::Unavailable(_)))), "{:?}", &results[..3]);
}

#[tokio::test]
async fn no_space_is_retried_and_then_returned() {
    let pool = MockPool::start(5);
    let session = pool.connect(make_store_timeout_options()).await;
    pool.lock_state().store_error = Some(Error::NoSpace("full".into()));
    let data = make_data(1, 10);
    assert_eq!(write_chunk(&session, 0, &data).await, Err(Error::NoSpace("full".into())));

    let old_store_count = pool.lock_state().store_count;
    let free_space = async {
        pool.wait_until(|state| state.store_count > old_store_count).await;
        pool.lock_state().store_error = None;
    };
    tokio::join!(write_chunk(&session, 0, &data), free_space).0.unwrap();
}

#[tokio::test]
async fn suspending_the_client_does_not_expire_its_timeouts() {
    let pool = MockPool::start(5);
    pool.lock_state().store_delay = Duration::from_millis(50);
    let session = pool
        .connect(SessionOptions { in_flight_bytes_max: 1, pack_bytes_max: 0, ..make_store_timeout_options() })
        .await;
    let data = make_data(1, 10);
    let suspend_runtime = async {
        pool.wait_until(|state| state.store_count > 0).await;
        std::thread::sleep(Duration::from_millis(2500));
    };
    let (results, ()) =
        tokio::join!(join_all((0..5).map(|chunk| write_chunk(&session, chunk, &data))), suspend_runtime);
    assert!(results.iter().all(Result::is_ok), "{results:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_writers_survive_a_crash_a_pause_and_restarts() {
    const WRITER_COUNT: u64 = 40;
    const WRITE_COUNT: u64 = 8;
    let mut pool = MockPool::start(20);
    let session = pool
        .connect(SessionOptions { in_flight_bytes_max: 2 << 20, is_inlining_enabled: false, ..Default::default() })
        .await;
    let run_writer = |writer| {
        let session = session.clone();
        tokio::spawn(async move {
            let mut writes = Vec::new();
            for seed in writer * WRITE_COUNT..(writer + 1) * WRITE_COUNT {
                let data = make_data(seed, 2 + (seed as usize * 7919) % 150_000);
                // One write in four spans two groups.
                let second_chunk = seed + u64::from(seed % 4 == 0);
                let extents = make_extents(OBJECT, [(seed, 0, data.slice(..1)), (second_chunk, 1, data.slice(1..))]);
                writes.push((session.write(make_write(vec![extents])).await.unwrap(), data));
            }
            writes
        })
    };
    let writers: Vec<_> = (0..WRITER_COUNT).map(run_writer).collect();
    // Packing can put all writes into fewer than 30 commits, so the faults follow the count of writes.
    let count_writes =
        |state: &PoolState| state.commits.iter().map(|(_, commit)| commit.parts[0].writes.len() as u64).sum::<u64>();
    pool.wait_until(|state| count_writes(state) >= 2 * WRITER_COUNT).await;
    pool.kill_server(ServerId(4)).await;
    pool.lock_state().commit_faults.extend((0..10).map(|_| CommitFault::LoseReply));
    pool.wait_until(|state| count_writes(state) >= 4 * WRITER_COUNT).await;
    pool.pause_server(ServerId(9));
    pool.lock_state().change_server(ServerId(2), |entry| entry.incarnation.0 += 1);

    let writes: Vec<_> = join_all(writers).await.into_iter().flat_map(Result::unwrap).collect();
    assert_eq!(count_writes(&pool.lock_state()), WRITER_COUNT * WRITE_COUNT);
    for (epoch, expected) in writes {
        assert!(pool.read_write(&session, epoch).await == expected, "wrong bytes at epoch {epoch}");
    }
}

#[tokio::test]
async fn waiting_and_new_stripes_leave_out_a_slow_member_and_keep_both_parities() {
    // Without a substitute the stripes become narrower.
    for (server_count, expected_data_count) in [(18, 15), (20, 16)] {
        let pool = MockPool::start(server_count);
        let session = pool.connect(SessionOptions { pack_bytes_max: 0, ..SessionOptions::default() }).await;
        let slow_server = ServerId(5);
        pool.lock_state().slow_server = Some((slow_server, Duration::from_secs(3600)));
        let data = make_data(1, 128 << 10);
        let mark_slow = async {
            while pool.lock_state().store_count < 36 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            pool.lock_state().change_server(slow_server, |entry| entry.state = epochstore_protocol::ServerState::Slow);
        };
        let (epochs, ()) = tokio::join!(join_all((0..40).map(|chunk| write_chunk(&session, chunk, &data))), mark_slow);
        let last_epoch = write_chunk(&session, 40, &data).await.unwrap();
        for stripe in pool.lock_state().commits.iter().flat_map(|(_, commit)| &commit.parts[0].stripes) {
            assert_eq!(stripe.shape.data_count, expected_data_count);
            assert_eq!(stripe.receipts.len(), usize::from(expected_data_count) + 2);
            assert!(stripe.receipts.iter().all(|receipt| receipt.server != slow_server));
        }
        for epoch in epochs.into_iter().map(Result::unwrap).chain([last_epoch]) {
            assert_eq!(pool.read_write(&session, epoch).await, data);
        }
    }
}

#[tokio::test]
async fn requests_leave_a_minority_whose_contact_keeps_the_old_map() {
    for is_pool_request in [false, true] {
        let pool = MockPool::start(20);
        let leader = pool.lock_state().placement.get_layout(GroupId(0)).replicas[0];
        // A seed stays the contact if the seeds are over a quarter of the pool.
        let servers = vec![pool.pool_file.servers[leader.0 as usize].clone(); 20];
        let pool_file = PoolFile { servers, ..pool.pool_file.clone() };
        let session = Session::connect(pool_file, SessionOptions::default()).await.unwrap();
        let old_map = pool.lock_state().placement.get_map().clone();
        pool.lock_state().minority = Some((vec![leader], old_map));
        pool.lock_state().mark_down(leader);
        let call = async {
            match is_pool_request {
                true => session.call_pool(PoolRequest::ListContainers).await.map(drop),
                false => session.call_group(GroupId(0), GroupRequest::GetLastEpoch).await.map(drop),
            }
        };
        let result = tokio::time::timeout(Duration::from_secs(3), call).await;
        assert_eq!(result, Ok(Ok(())), "is_pool_request={is_pool_request}");
    }
}

#[tokio::test]
async fn answers_to_map_checks_do_not_extend_the_timeout_of_held_requests() {
    let (pool, timeout) = (MockPool::start(3), Duration::from_secs(3));
    let session = pool.connect(SessionOptions { timeout, ..Default::default() }).await;
    pool.lock_state().minority = Some(((0..3).map(ServerId).collect(), session.get_placement().get_map().clone()));
    let data = make_data(1, 10);
    let calls = async {
        tokio::join!(write_chunk(&session, 0, &data), session.call_group(GroupId(0), GroupRequest::GetLastEpoch))
    };
    let results = tokio::time::timeout(3 * timeout, calls).await.unwrap();
    assert!(matches!(results, (Err(Error::OutcomeUnknown(_)), Err(Error::Unavailable(_)))), "{results:?}");
}
