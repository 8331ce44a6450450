//! Degraded and hedged stripe reads.

use bytes::Bytes;
use epochstore_protocol::{
    Error, FragmentId, GroupId, Redundancy, Result, ServerId, ServerState, Span, StridedSpan, StripeLocation,
    StripeScope,
};
use epochstore_session::{Session, SessionOptions, StripeGather};

use crate::mock_pool::*;

const SCOPE: StripeScope = StripeScope { container: CONTAINER, group: GroupId(2) };
const PAYLOAD_BYTES: u32 = 1 << 20;
/// What `verify_gather` selects of each fragment.
const PART_BYTES: usize = PAYLOAD_BYTES as usize / 64;

struct StoredStripe {
    pool: MockPool,
    session: Session,
    location: StripeLocation,
    data: Bytes,
}

impl StoredStripe {
    async fn store(options: SessionOptions) -> Self {
        let pool = MockPool::start(18);
        pool.lock_state().is_detection_enabled = false;
        let session = pool.connect(options).await;
        let data = make_data(1, PAYLOAD_BYTES as usize);
        let stripe = session.store_stripe(SCOPE, Redundancy::default(), vec![data.clone()]).await.unwrap();
        Self { pool, session, location: locate_stripe(&stripe), data }
    }

    async fn verify_range(&self, start: u32, length: u32) -> Result<()> {
        let ranges = self.session.read_stripe(SCOPE, &self.location, &[Span { start, length }]).await?;
        assert!(ranges[0].concat() == self.data[start as usize..][..length as usize], "wrong bytes");
        Ok(())
    }

    /// Gathers a quarter of the payload, and returns the bytes of the gather replies and the count of block fetches.
    async fn verify_gather(&self) -> Result<(usize, usize)> {
        let span = StridedSpan { start: 8, length: 64, stride: 256, count: u64::from(PAYLOAD_BYTES) / 256 };
        let parts = self.session.gather_stripe(SCOPE, &self.location, &[span]).await?;
        let expected = span.iter_runs().flatten().map(|offset| self.data[offset as usize]);
        assert!(parts.concat().into_iter().eq(expected), "wrong bytes");
        let state = &mut *self.pool.lock_state();
        Ok((std::mem::take(&mut state.gathered_bytes), std::mem::take(&mut state.fetch_count)))
    }

    fn get_fragment_key(&self, index: u8) -> (ServerId, FragmentId) {
        (self.location.holders[usize::from(index)], FragmentId { stripe: self.location.id, index })
    }
}

#[tokio::test]
async fn a_read_does_not_wait_behind_the_stores_of_its_session() {
    let stripe = StoredStripe::store(SessionOptions::default()).await;
    stripe.pool.lock_state().store_delay = std::time::Duration::from_secs(3600);
    let blocked_store = stripe.session.store_stripe(SCOPE, Redundancy::default(), vec![stripe.data.clone()]);
    let read_twice = async {
        // The first fetches could overtake the stores in the send queue.
        stripe.verify_range(0, PAYLOAD_BYTES).await?;
        stripe.verify_range(0, PAYLOAD_BYTES).await
    };
    tokio::select! {
        biased;
        result = blocked_store => panic!("the store ended first, with {result:?}"),
        result = read_twice => result.unwrap(),
    }
}

#[tokio::test]
async fn a_small_read_fetches_one_fragment() {
    let stripe = StoredStripe::store(SessionOptions { hedge_delay: None, ..Default::default() }).await;
    stripe.verify_range(100_000, 10).await.unwrap();
    stripe.verify_range(5, 0).await.unwrap();
    assert_eq!(stripe.pool.lock_state().fetch_count, 1);
    assert!(matches!(stripe.verify_range(PAYLOAD_BYTES, 1).await, Err(Error::InvalidArgument(_))));
}

#[tokio::test]
async fn corrupt_and_missing_fragments_are_decoded_around_and_reported() {
    let stripe = StoredStripe::store(SessionOptions::default()).await;
    let (corrupt_key, missing_key) = (stripe.get_fragment_key(3), stripe.get_fragment_key(9));
    let mut corrupt_bytes = stripe.pool.lock_state().fragments[&corrupt_key].to_vec();
    corrupt_bytes[1000] ^= 1;
    stripe.pool.lock_state().fragments.insert(corrupt_key, corrupt_bytes.into());
    stripe.pool.lock_state().fragments.remove(&missing_key);

    stripe.verify_range(0, PAYLOAD_BYTES).await.unwrap();
    let fragments = [corrupt_key.1, missing_key.1];
    stripe
        .pool
        .wait_until(|state| fragments.iter().all(|fragment| state.bad_fragment_reports.contains(fragment)))
        .await;
}

#[tokio::test]
async fn silent_holders_are_hedged() {
    let options = SessionOptions { timeout: std::time::Duration::MAX, ..Default::default() };
    let stripe = StoredStripe::store(options).await;
    stripe.pool.pause_server(stripe.location.holders[0]);
    stripe.pool.pause_server(stripe.location.holders[16]);
    stripe.verify_range(0, 10).await.unwrap();
    stripe.verify_range(0, PAYLOAD_BYTES).await.unwrap();
}

/// The hedge of this read adds about 900 KB, and the session has no budget yet.
#[tokio::test]
async fn a_read_without_a_budget_decodes_around_a_paused_holder_and_one_that_holds_fetches() {
    for is_paused in [true, false] {
        let options = SessionOptions { timeout: std::time::Duration::MAX, ..Default::default() };
        let stripe = StoredStripe::store(options).await;
        let holder = stripe.location.holders[0];
        if is_paused {
            stripe.pool.pause_server(holder);
        } else {
            stripe.pool.lock_state().fetch_holding_server = Some(holder);
        }
        stripe.verify_range(0, 60_000).await.unwrap();
        assert!(stripe.pool.lock_state().gathered_bytes >= 60_000, "no probe preceded the hedge");
    }
}

#[tokio::test]
async fn without_hedging_a_silent_holder_is_decoded_around_after_the_timeout() {
    let stripe = StoredStripe::store(SessionOptions { hedge_delay: None, ..make_timeout_options() }).await;
    stripe.pool.pause_server(stripe.location.holders[0]);
    stripe.verify_range(0, 10).await.unwrap();
}

#[tokio::test]
async fn down_holders_are_tried_only_if_too_few_others_remain() {
    let mut stripe = StoredStripe::store(SessionOptions { hedge_delay: None, ..Default::default() }).await;
    let holders = stripe.location.holders.clone();
    stripe.pool.lock_state().mark_down(holders[0]);
    stripe.session.refresh_map().await.unwrap();
    stripe.verify_range(0, 10).await.unwrap();
    assert_eq!(stripe.pool.lock_state().fetch_count, 16);

    stripe.pool.kill_server(holders[1]).await;
    stripe.pool.pause_server(holders[2]);
    stripe.pool.lock_state().mark_down(holders[2]);
    stripe.verify_range(0, PAYLOAD_BYTES).await.unwrap();
}

#[tokio::test]
async fn a_read_waits_for_whichever_down_holder_answers_late() {
    let read_beside_late_holder = async |late_index: usize| {
        let stripe = StoredStripe::store(SessionOptions::default()).await;
        let (pool, holders) = (&stripe.pool, &stripe.location.holders[..3]);
        holders.iter().for_each(|&holder| pool.pause_server(holder));
        let exclude_and_resume = async {
            // The map then ends the first fetches from all three.
            pool.wait_until(|state| state.fetch_count >= 13).await;
            holders.iter().for_each(|&holder| pool.lock_state().mark_down(holder));
            stripe.session.refresh_map().await.unwrap();
            tokio::time::sleep(std::time::Duration::from_secs(3)).await;
            pool.resume_server(holders[late_index]);
        };
        tokio::join!(stripe.verify_range(0, PAYLOAD_BYTES), exclude_and_resume).0.unwrap();
    };
    futures::future::join_all((0..3).map(read_beside_late_holder)).await;
}

#[tokio::test]
async fn a_read_fails_if_its_down_holders_stay_silent() {
    let options = SessionOptions { timeout: std::time::Duration::from_secs(2), ..Default::default() };
    let stripe = StoredStripe::store(options).await;
    for &holder in &stripe.location.holders[..3] {
        stripe.pool.pause_server(holder);
        stripe.pool.lock_state().mark_down(holder);
    }
    stripe.session.refresh_map().await.unwrap();
    assert!(matches!(stripe.verify_range(0, 10).await, Err(Error::DataUnreadable(_))));
}

#[tokio::test]
async fn the_passes_of_a_read_share_one_timeout() {
    let timeout = std::time::Duration::from_secs(4);
    // With a delayed fragment, the first pass ends before the read's timeout, so a second pass asks the down holders.
    for fragment_delay in [std::time::Duration::ZERO, timeout / 8] {
        let mut stripe = StoredStripe::store(SessionOptions { timeout, ..Default::default() }).await;
        let holders = stripe.location.holders.clone();
        // With two down holders, the first pass fetches both parities. A new fragment or a handshake would be progress.
        let mut listeners = Vec::new();
        for &holder in &holders[..2] {
            listeners.push(stripe.pool.silence_server(holder).await);
            stripe.pool.lock_state().mark_down(holder);
        }
        stripe.session.refresh_map().await.unwrap();
        holders[2..4].iter().for_each(|&holder| stripe.pool.pause_server(holder));
        let deliver_fragment = async {
            tokio::time::sleep(fragment_delay).await;
            stripe.pool.resume_server(holders[3]);
        };
        let start_time = stripe.session.get_active_time();
        let (result, ()) = tokio::join!(stripe.verify_range(0, PAYLOAD_BYTES), deliver_fragment);
        assert!(matches!(result, Err(Error::DataUnreadable(_))), "{result:?}");
        let duration = stripe.session.get_active_time() - start_time;
        assert!((timeout..2 * timeout).contains(&duration), "{duration:?} with fragment_delay={fragment_delay:?}");
    }
}

#[tokio::test]
async fn without_hedging_a_read_stops_waiting_for_a_holder_that_is_marked_down() {
    let options = SessionOptions { hedge_delay: None, timeout: std::time::Duration::MAX, ..Default::default() };
    let stripe = StoredStripe::store(options).await;
    let holder = stripe.location.holders[0];
    stripe.pool.pause_server(holder);
    let mark_down = async {
        stripe.pool.wait_until(|state| state.fetch_count >= 15).await;
        stripe.pool.lock_state().mark_down(holder);
        stripe.session.refresh_map().await
    };
    tokio::try_join!(stripe.verify_range(0, PAYLOAD_BYTES), mark_down).unwrap();
}

#[tokio::test]
async fn degraded_reads_beyond_the_memory_bound_complete_when_another_holder_fails() {
    let mut stripe = StoredStripe::store(SessionOptions { memory_bytes_max: 512 << 10, ..Default::default() }).await;
    let holders = stripe.location.holders.clone();
    stripe.pool.lock_state().mark_down(holders[0]);
    stripe.session.refresh_map().await.unwrap();
    stripe.pool.kill_server(holders[1]).await;
    let reads = (0..40).map(|index| stripe.verify_range(index * 5_000, 1 + index % 3 * 400_000));
    futures::future::try_join_all(reads).await.unwrap();
}

#[tokio::test]
async fn three_lost_fragments_give_an_error_that_names_their_servers() {
    let mut stripe = StoredStripe::store(SessionOptions::default()).await;
    let victims = [0, 5, 17].map(|index| stripe.location.holders[index]);
    for victim in victims {
        stripe.pool.kill_server(victim).await;
    }
    let Err(Error::DataUnreadable(message)) = stripe.verify_range(0, 10).await else { panic!("expected an error") };
    assert!(victims.iter().all(|victim| message.contains(&format!("server {victim} ("))), "{message}");
    stripe.verify_range(100_000, 10).await.unwrap();
}

#[tokio::test]
async fn a_gather_transfers_only_its_runs_also_with_two_holders_down() {
    let stripe = StoredStripe::store(SessionOptions { hedge_delay: None, ..Default::default() }).await;
    // Every fragment has the same runs, so each lost one needs only parities: one, or both if two are lost.
    for (down_index, reply_count) in [(None, 16), (Some(3), 16), (Some(9), 18)] {
        if let Some(index) = down_index {
            stripe.pool.lock_state().mark_down(stripe.location.holders[index]);
            stripe.session.refresh_map().await.unwrap();
        }
        let (gathered_bytes, fetch_count) = stripe.verify_gather().await.unwrap();
        assert_eq!((gathered_bytes / PART_BYTES, fetch_count), (reply_count, 0));
    }
}

#[tokio::test]
async fn waiting_reads_decode_around_a_holder_that_becomes_slow_or_down() {
    for state in [ServerState::Slow, ServerState::Down] {
        let options = SessionOptions { hedge_delay: None, timeout: std::time::Duration::MAX, ..Default::default() };
        let stripe = StoredStripe::store(options).await;
        let holder = stripe.location.holders[7];
        stripe.pool.pause_server(holder);
        let change_state = async {
            stripe.pool.wait_until(|state| state.fetch_count >= 15 && state.gathered_bytes >= 15 * PART_BYTES).await;
            stripe.pool.lock_state().change_server(holder, |entry| entry.state = state);
            stripe.session.refresh_map().await
        };
        let ((gathered_bytes, earlier_fetch_count), ..) =
            tokio::try_join!(stripe.verify_gather(), stripe.verify_range(0, PAYLOAD_BYTES), change_state).unwrap();
        let fetch_count = earlier_fetch_count + stripe.pool.lock_state().fetch_count;
        assert_eq!((gathered_bytes / PART_BYTES, fetch_count), (16, 16), "{state:?}");
        stripe.verify_range(PAYLOAD_BYTES / 16 * 7, 10).await.unwrap();
    }
}

#[tokio::test]
async fn a_busy_pool_gets_at_most_a_quarter_more_for_a_slow_holder() {
    const READ_COUNT: usize = 100;
    let stripe = StoredStripe::store(SessionOptions::default()).await;
    let holders = &stripe.location.holders;
    {
        let state = &mut *stripe.pool.lock_state();
        state.change_server(holders[7], |entry| entry.state = ServerState::Slow);
        state.gather_delays = holders.iter().map(|&holder| (holder, std::time::Duration::from_secs(2))).collect();
        state.gather_delays.insert(holders[7], std::time::Duration::from_millis(2500));
    }
    stripe.session.refresh_map().await.unwrap();
    // Each fragment has another run, so decoding one doubles the bytes of a read.
    let spans = [StridedSpan { start: 0, length: 4096, stride: u64::from(PAYLOAD_BYTES) / 16 + 4096, count: 16 }];
    let expected = Vec::from_iter(spans[0].iter_runs().flatten().map(|offset| stripe.data[offset as usize]));
    let gathers = (0..READ_COUNT).map(|_| stripe.session.gather_stripe(SCOPE, &stripe.location, &spans));
    for parts in futures::future::try_join_all(gathers).await.unwrap() {
        assert!(parts.concat() == expected, "wrong bytes");
    }
    let (gathered_bytes, required_bytes) = (stripe.pool.lock_state().gathered_bytes, READ_COUNT * expected.len());
    // The allowance and the budget may each have a debt of 512 KiB.
    assert!(gathered_bytes <= required_bytes * 13 / 10 + (1 << 20), "gathered_bytes={gathered_bytes}");
}

#[tokio::test]
async fn a_gather_from_a_cached_location_does_not_wait_for_a_down_holder() {
    let stripe = StoredStripe::store(SessionOptions::default()).await;
    stripe.pool.pause_server(stripe.location.holders[0]);
    stripe.pool.lock_state().mark_down(stripe.location.holders[0]);
    stripe.session.refresh_map().await.unwrap();
    let (location, spans) = (&stripe.location, &[StridedSpan::new_contiguous(0, 10)]);
    let gathers = [StripeGather { group: SCOPE.group, location, spans, is_location_cached: true }];
    for (moved_index, expected) in [(3, Ok(stripe.data[..10].to_vec())), (9, Err(Error::FragmentNotFound))] {
        stripe.pool.lock_state().fragments.remove(&stripe.get_fragment_key(moved_index));
        let result = stripe.session.gather_stripes(CONTAINER, &gathers).await.remove(0);
        assert_eq!(result.map(|parts| parts.concat()), expected);
    }
}

#[tokio::test]
async fn slow_holders_are_read_if_too_few_others_remain() {
    let mut stripe = StoredStripe::store(SessionOptions::default()).await;
    let holders = stripe.location.holders.clone();
    for index in [1, 2, 16] {
        stripe.pool.lock_state().change_server(holders[index], |entry| entry.state = ServerState::Slow);
    }
    stripe.session.refresh_map().await.unwrap();
    for index in [0, 9] {
        stripe.pool.kill_server(holders[index]).await;
        stripe.verify_gather().await.unwrap();
        stripe.verify_range(0, PAYLOAD_BYTES).await.unwrap();
    }
}

#[tokio::test]
async fn a_gather_hedges_a_holder_and_then_a_source_without_reading_whole_blocks() {
    for parity_index in [16, 17] {
        let stripe =
            StoredStripe::store(SessionOptions { timeout: std::time::Duration::MAX, ..Default::default() }).await;
        stripe.pool.pause_server(stripe.location.holders[4]);
        stripe.pool.pause_server(stripe.location.holders[parity_index]);
        assert_eq!(stripe.verify_gather().await.unwrap().1, 0);
    }
}

#[tokio::test]
async fn a_gather_decodes_around_corrupt_silent_and_missing_fragments() {
    let options = SessionOptions { timeout: std::time::Duration::MAX, memory_bytes_max: 1, ..Default::default() };
    let stripe = StoredStripe::store(options).await;
    let corrupt_key = stripe.get_fragment_key(3);
    let mut corrupt_bytes = stripe.pool.lock_state().fragments[&corrupt_key].to_vec();
    corrupt_bytes[30] ^= 1;
    stripe.pool.lock_state().fragments.insert(corrupt_key, corrupt_bytes.into());
    stripe.verify_gather().await.unwrap();
    stripe.pool.wait_until(|state| state.bad_fragment_reports.contains(&corrupt_key.1)).await;

    let missing_keys = [stripe.get_fragment_key(5), stripe.get_fragment_key(17)];
    let removed = missing_keys.map(|key| (key, stripe.pool.lock_state().fragments.remove(&key).unwrap()));
    assert!(matches!(stripe.verify_gather().await, Err(Error::DataUnreadable(_))));
    stripe.pool.lock_state().fragments.extend(removed);

    stripe.pool.pause_server(stripe.location.holders[0]);
    stripe.verify_gather().await.unwrap();
    // The corrupt fragment is now a source for decoding.
    stripe.pool.lock_state().mark_down(stripe.location.holders[0]);
    stripe.session.refresh_map().await.unwrap();
    stripe.verify_gather().await.unwrap();
}

#[tokio::test]
async fn a_read_retries_more_failed_connections_than_parities() {
    let pool = MockPool::start(5);
    let session = pool.connect(Default::default()).await;
    let data = make_data(1, 50_000);
    let epoch = write_chunk(&session, 0, &data).await.unwrap();
    pool.lock_state().disconnecting_servers = (0..4).map(ServerId).collect();
    assert_eq!(pool.read_write(&session, epoch).await, data);
    assert!(pool.lock_state().disconnecting_servers.len() <= 1, "fewer than three connections failed");
}

#[tokio::test]
async fn a_read_that_has_waited_long_also_waits_for_the_readmission_of_its_holders() {
    let stripe = StoredStripe::store(SessionOptions::default()).await;
    let (pool, holders) = (&stripe.pool, &stripe.location.holders[..3]);
    holders.iter().for_each(|&holder| pool.pause_server(holder));
    let exclude_and_readmit = async {
        tokio::time::sleep(std::time::Duration::from_secs(14)).await;
        holders.iter().for_each(|&holder| pool.lock_state().mark_down(holder));
        // A read that asked the down holders instead of waiting would find no fragments.
        let fragments = std::mem::take(&mut pool.lock_state().fragments);
        stripe.session.refresh_map().await.unwrap();
        holders.iter().for_each(|&holder| pool.resume_server(holder));
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        pool.lock_state().fragments = fragments;
        for &holder in holders {
            pool.lock_state().change_server(holder, |entry| entry.state = ServerState::Up);
        }
    };
    tokio::join!(stripe.verify_range(0, PAYLOAD_BYTES), exclude_and_readmit).0.unwrap();
}
