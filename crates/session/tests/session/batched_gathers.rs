//! Gathers from many stripes, which share their requests.

use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{Error, FragmentId, GroupId, Redundancy, ServerId, StridedSpan, StripeLocation, StripeScope};
use epochstore_session::{Session, SessionOptions, StripeGather};

use crate::mock_pool::*;

const STRIPE_COUNT: usize = 12;
const PAYLOAD_BYTES: usize = 64 << 10;
/// Selects a quarter of each fragment.
const SPAN: StridedSpan = StridedSpan { start: 8, length: 256, stride: 1024, count: PAYLOAD_BYTES as u64 / 1024 };

struct StoredStripes {
    pool: MockPool,
    session: Session,
    stripes: Vec<(GroupId, StripeLocation, Bytes)>,
}

impl StoredStripes {
    async fn store_stripes(hedge_delay: Option<Duration>) -> Self {
        let (pool, mut stripes) = (MockPool::start(18), Vec::new());
        pool.lock_state().is_detection_enabled = false;
        let options = SessionOptions { hedge_delay, timeout: Duration::MAX, memory_bytes_max: 1, ..Default::default() };
        let session = pool.connect(options).await;
        for index in 0..STRIPE_COUNT {
            let (group, data) = (GroupId(index as u16 % 3), make_data(index as _, PAYLOAD_BYTES));
            let scope = StripeScope { container: CONTAINER, group };
            let stripe = session.store_stripe(scope, Redundancy::default(), vec![data.clone()]).await.unwrap();
            stripes.push((group, locate_stripe(&stripe), data));
        }
        Self { pool, session, stripes }
    }

    /// Returns the indexes of the unreadable stripes.
    async fn verify_gathers(&self) -> Vec<usize> {
        let gathers = self.stripes.iter().map(|(group, location, _)| StripeGather {
            group: *group,
            location,
            spans: &[SPAN],
            is_location_cached: false,
        });
        let mut unreadable_indexes = Vec::new();
        for (index, result) in
            self.session.gather_stripes(CONTAINER, &Vec::from_iter(gathers)).await.into_iter().enumerate()
        {
            let expected = SPAN.iter_runs().flatten().map(|offset| self.stripes[index].2[offset as usize]);
            match result {
                Err(Error::DataUnreadable(_)) => unreadable_indexes.push(index),
                parts => assert!(parts.unwrap().concat().into_iter().eq(expected), "stripe {index} has wrong bytes"),
            }
        }
        unreadable_indexes
    }

    fn get_fragment_key(&self, stripe_index: usize, index: u8) -> (ServerId, FragmentId) {
        let location = &self.stripes[stripe_index].1;
        (location.holders[usize::from(index)], FragmentId { stripe: location.id, index })
    }
}

#[tokio::test]
async fn each_holder_gets_one_request_and_only_unreadable_stripes_fail() {
    let stored = StoredStripes::store_stripes(None).await;
    assert_eq!(stored.verify_gathers().await, [0; 0]);
    let corrupt_key = stored.get_fragment_key(1, 3);
    {
        let state = &mut *stored.pool.lock_state();
        let selected_bytes = PAYLOAD_BYTES / 4;
        assert_eq!((state.gathered_bytes / selected_bytes, state.fetch_count), (STRIPE_COUNT, 0));
        assert!((16..=18).contains(&state.gather_batch_count), "gather_batch_count={}", state.gather_batch_count);
        let mut corrupt_bytes = state.fragments[&corrupt_key].to_vec();
        corrupt_bytes[30] ^= 1;
        state.fragments.insert(corrupt_key, corrupt_bytes.into());
        for (stripe_index, index) in [(1, 4), (4, 0), (4, 9), (7, 2), (7, 3), (7, 16)] {
            state.fragments.remove(&stored.get_fragment_key(stripe_index, index)).unwrap();
        }
    }
    assert_eq!(stored.verify_gathers().await, [7]);
    stored.pool.wait_until(|state| !state.bad_fragment_reports.is_empty()).await;
}

#[tokio::test]
async fn batches_decode_around_a_paused_holder_and_a_killed_one() {
    let mut stored = StoredStripes::store_stripes(SessionOptions::default().hedge_delay).await;
    stored.pool.pause_server(ServerId(11));
    assert_eq!(stored.verify_gathers().await, [0; 0]);
    stored.pool.kill_server(ServerId(12)).await;
    assert_eq!(stored.verify_gathers().await, [0; 0]);
}

#[tokio::test]
async fn batches_follow_a_map_that_changes_before_and_during_the_read() {
    let stored = StoredStripes::store_stripes(None).await;
    stored.pool.lock_state().mark_down(ServerId(12));
    stored.pool.pause_server(ServerId(11));
    let mark_down = async {
        stored.pool.wait_until(|state| state.gather_batch_count >= 14).await;
        stored.pool.lock_state().mark_down(ServerId(11));
        stored.session.refresh_map().await.unwrap();
    };
    assert_eq!(tokio::join!(stored.verify_gathers(), mark_down).0, [0; 0]);
}
