//! Splitting, packing and admission of writes in a healthy pool.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{Error, Mutation, Redundancy, ValueData, ValueKey};
use epochstore_session::{SessionOptions, Write, WriteOperation};
use futures::future::join_all;

use crate::mock_pool::*;

#[tokio::test]
async fn a_write_larger_than_every_budget_is_one_commit_across_groups() {
    let pool = MockPool::start(20);
    let session =
        pool.connect(SessionOptions { memory_bytes_max: 1, in_flight_bytes_max: 1, ..Default::default() }).await;
    let data = [make_data(1, 9 << 20), make_data(2, 1), make_data(3, 70_001)];
    let extents = (0..).zip(&data).map(|(chunk, data)| (chunk, 5, data.clone()));
    let epoch = session.write(make_write(vec![make_extents(OBJECT, extents)])).await.unwrap();

    assert_eq!(pool.read_write(&session, epoch).await, data.concat());
    let state = pool.lock_state();
    let [(_, commit)] = &state.commits[..] else { panic!("expected one commit") };
    let widths = commit.parts.iter().map(|part| part.stripes.iter().map(|stripe| stripe.shape.data_count).collect());
    assert_eq!(widths.collect::<Vec<Vec<u8>>>(), [vec![16, 16, 16], vec![1], vec![16]]);
}

#[tokio::test]
async fn three_parities_store_four_mebibytes_in_one_stripe() {
    let pool = MockPool::start(20);
    let session = pool.connect(SessionOptions::default()).await;
    for (byte_count, expected_sizes) in
        [(4 << 20, vec![4 << 20]), (7 << 20, vec![7 << 20]), (8 << 20, vec![4 << 20; 2])]
    {
        let key = ValueKey { object: OBJECT, dkey: "dkey".into(), akey: "akey".into() };
        let operation = WriteOperation::Value { key, parts: vec![make_data(1, byte_count)], checksum: 0 };
        let redundancy = Redundancy::new(15, 3);
        session.write(Write { redundancy, ..make_write(vec![operation]) }).await.unwrap();
        let state = pool.lock_state();
        let shapes = state.commits.last().unwrap().1.parts[0].stripes.iter().map(|stripe| stripe.shape);
        assert!(shapes.eq(expected_sizes.into_iter().map(|size| redundancy.create_shape(size))), "{byte_count}");
    }
}

#[tokio::test]
async fn tiny_extents_share_a_stripe_and_too_many_are_refused_before_any_store() {
    let pool = MockPool::start(20);
    let session = pool.connect(SessionOptions::default()).await;
    let data = make_data(1, 8);
    let make_scattered_write =
        |count| make_write(vec![make_extents(OBJECT, (0..count).map(|i| (0, i * 16, data.clone())))]);
    let result = session.write(make_scattered_write(600_000)).await;
    assert!(matches!(result, Err(Error::InvalidArgument(_))), "{result:?}");
    assert_eq!(pool.lock_state().store_count, 0);

    session.write(make_scattered_write(60_000)).await.unwrap();
    assert_eq!(pool.lock_state().store_count, 18);
}

#[tokio::test]
async fn data_that_does_not_match_its_box_is_refused() {
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions::default()).await;
    let mut operation = make_extents(OBJECT, [(0, 0, make_data(1, 10))]);
    let WriteOperation::Extents { extents, .. } = &mut operation else { unreachable!() };
    extents[0].1.truncate(9);
    assert!(matches!(session.write(make_write(vec![operation])).await, Err(Error::InvalidArgument(_))));
    assert!(matches!(write_chunk(&session, 0, &Bytes::new()).await, Err(Error::InvalidArgument(_))));
}

#[tokio::test]
async fn values_are_inline_or_striped_by_length() {
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions::default()).await;
    for (length, expected_slice_count) in [(0, 0), (2048, 0), (2049, 1), (2 << 20, 3)] {
        let key = ValueKey { object: OBJECT, dkey: "d".into(), akey: "a".into() };
        let bytes = make_data(4, length);
        session
            .write(make_write(vec![WriteOperation::Value { key, parts: vec![bytes.clone()], checksum: 9 }]))
            .await
            .unwrap();
        let part = pool.lock_state().commits.last().unwrap().1.parts[0].clone();
        let Mutation::PutValue { value, .. } = &part.writes[0][0] else { panic!("unexpected {part:?}") };
        let (stored, slice_count) = match &value.data {
            ValueData::Inline(stored) => (stored.to_vec(), 0),
            ValueData::Striped(slices) => {
                (join_all(slices.iter().map(|slice| read_slice(&session, &part, *slice))).await.concat(), slices.len())
            }
        };
        assert_eq!((&stored[..], slice_count, value.checksum), (&bytes[..], expected_slice_count, 9));
    }
}

#[tokio::test]
async fn queued_writes_share_a_commit_and_get_their_own_epochs() {
    for (pack_bytes_max, expected_commit_count) in [(100_000, 2), (0, 20)] {
        let pool = MockPool::start(20);
        let session = pool.connect(SessionOptions { pack_bytes_max, ..Default::default() }).await;
        let data: Vec<_> = (0..20).map(|seed| make_data(seed, 10_000)).collect();
        let epochs = join_all(data.iter().map(|data| async { write_chunk(&session, 0, data).await.unwrap() })).await;

        assert_eq!(pool.lock_state().commits.len(), expected_commit_count);
        assert_eq!(epochs.iter().collect::<BTreeSet<_>>().len(), 20);
        assert_eq!(epochs.iter().max(), Some(&session.get_seen_epoch()));
        for (epoch, expected) in epochs.into_iter().zip(data) {
            assert_eq!(pool.read_write(&session, epoch).await, expected);
        }
    }
}

#[tokio::test]
async fn one_refused_write_does_not_fail_its_pack() {
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions::default()).await;
    let data = make_data(1, 10_000);
    // One of these chunks is in the group of the valid write.
    let refused_writes = (0..GROUP_COUNT.into())
        .map(|chunk| session.write(make_write(vec![make_extents(DESTROYED_OBJECT, [(chunk, 0, data.clone())])])));
    let (epoch, refusals) = tokio::join!(write_chunk(&session, 0, &data), join_all(refused_writes));

    assert!(pool.lock_state().commit_attempts.iter().any(|commit| commit.parts[0].writes.len() == 2));
    assert!(refusals.iter().all(|result| matches!(result, Err(Error::NotFound(_)))), "{refusals:?}");
    assert_eq!(pool.read_write(&session, epoch.unwrap()).await, data);
}

#[tokio::test]
async fn a_dropped_write_leaves_its_pack() {
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions::default()).await;
    let data = make_data(1, 100);
    let mut dropped_write = Box::pin(write_chunk(&session, 0, &data));
    assert!(futures::poll!(&mut dropped_write).is_pending());
    drop(dropped_write);
    write_chunk(&session, 0, &data).await.unwrap();
    assert_eq!(pool.lock_state().commits.iter().map(|(_, commit)| commit.parts[0].writes.len()).sum::<usize>(), 1);
}

#[tokio::test]
async fn a_large_write_does_not_delay_a_small_one() {
    let pool = MockPool::start(5);
    let session = pool.connect(SessionOptions { in_flight_bytes_max: 1, ..Default::default() }).await;
    let (large_data, small_data) = (make_data(1, 8 << 20), make_data(2, 10));
    let (large_epoch, small_epoch) =
        tokio::join!(write_chunk(&session, 0, &large_data), write_chunk(&session, 1, &small_data));
    assert!(small_epoch.unwrap() < large_epoch.unwrap());
}

#[tokio::test]
async fn a_queue_that_advances_does_not_time_out() {
    // The writes wait first in the session's queue, then in the connections.
    for in_flight_bytes_max in [1, usize::MAX] {
        let pool = MockPool::start(5);
        pool.lock_state().store_delay = Duration::from_millis(50);
        let session =
            pool.connect(SessionOptions { in_flight_bytes_max, pack_bytes_max: 0, ..make_timeout_options() }).await;
        let data = make_data(1, 20_000);
        let results = join_all((0..40).map(|chunk| write_chunk(&session, chunk, &data))).await;
        assert!(results.iter().all(Result::is_ok), "{results:?}");
    }
}
