//! Reads of many short runs of a stripe.
//!
//! Holders select the runs, so only those cross the network, also when a fragment has to be decoded. Whatever such requests
//! do not deliver is read in whole blocks, which bypasses the holders' caches, hedges, and finds the corrupt fragments.

use std::future::poll_fn;
use std::pin::pin;

use bytes::Bytes;
use epochstore_protocol::{
    FragmentRequest, GatherRequest, PARITY_FRAGMENT_COUNT, Result, StridedSpan, StripeId, StripeLocation, StripeScope,
};
use epochstore_stripe::{BLOCK_BYTES, FragmentGather, GatherReplies};
use tokio::time::{Instant, sleep};

use crate::Session;
use crate::budget::QueueHead;
use crate::fetches::{Fetches, HolderRequest};
use crate::read::StripeRead;

/// Hedging reads up to 16 times the bytes from the devices, so a gather waits one hedge delay per this much of a fragment.
const HEDGE_DELAY_UNIT_BYTES: u64 = 32 << 10;

impl Session {
    /// Returns the verified concatenation of ascending, disjoint `spans` of a stripe's payload, in parts. It fails like
    /// [`Session::read_stripe`].
    pub async fn gather_stripe(
        &self,
        scope: StripeScope,
        location: &StripeLocation,
        spans: &[StridedSpan],
    ) -> Result<Vec<Bytes>> {
        let mut read = StripeRead::new(self, scope, location)?;
        let gathers = FragmentGather::split_spans(location.id, location.shape, spans)?;
        let mut parts = Vec::from_iter(gathers.into_iter().map(Part::new));
        let _activity = self.begin_activity();
        if !parts.is_empty() {
            read.run_gathers(&mut parts).await?;
        }
        if parts.iter().any(|part| part.result.is_none()) {
            Box::pin(read.read_missing_parts(&mut parts)).await?;
        }
        Ok(parts.into_iter().flat_map(|part| part.result.expect("every missing part was read")).collect())
    }
}

/// The selected bytes of one data fragment.
struct Part {
    gather: FragmentGather,
    replies: GatherReplies,
    result: Option<Vec<Bytes>>,
}

impl Part {
    fn new(gather: FragmentGather) -> Self {
        Self { gather, replies: GatherReplies::default(), result: None }
    }
}

struct PartRequest {
    part_index: usize,
    request: GatherRequest,
}

impl HolderRequest for PartRequest {
    fn get_fragment_index(&self) -> u8 {
        self.request.fragment.index
    }

    fn create_request(&self, _: StripeId) -> FragmentRequest {
        FragmentRequest::Gather(self.request.clone())
    }
}

impl StripeRead<'_> {
    /// Sets the results of `parts`, except those that need a holder that fails, is wrong, or stays silent.
    async fn run_gathers(&mut self, parts: &mut [Part]) -> Result<()> {
        let (session, shared) = (self.session, &*self.session.shared);
        let queue_head = QueueHead::wait_in_queue(session, &shared.budgets.read_queue).await;
        let map_version = shared.maps.get_version();
        let requests = self.plan_requests(parts);
        let reply_bytes: u64 =
            requests.iter().map(|request| parts[request.part_index].gather.count_reply_bytes()).sum();
        let _permit =
            queue_head.acquire_bytes(&shared.budgets.fetch, reply_bytes.max(BLOCK_BYTES as u64) as u32).await?;
        drop(queue_head);

        let is_decoding = requests.len() > parts.len();
        let mut fetches = Fetches::start(session, self.scope, self.location, requests);
        if is_decoding {
            // Each source's memory is free as soon as it has been added.
            fetches.await_all_replies();
        }
        let mut event = pin!(shared.events.notified());
        let start_time = Instant::now();
        let (hedge_delay, mut last_reply_time) = (shared.options.hedge_delay, start_time);
        let mut hedge_timer = pin!(sleep(hedge_delay.unwrap_or_default()));
        let block_bytes_max = parts.iter().map(|part| part.gather.count_block_bytes()).max().unwrap_or(0);
        let threshold_min =
            hedge_delay.unwrap_or_default().saturating_mul((block_bytes_max / HEDGE_DELAY_UNIT_BYTES) as u32);
        let mut abandoned_indexes = 0;
        while fetches.iter_pending_indexes().any(|index| abandoned_indexes & 1 << index == 0) {
            tokio::select! {
                biased;
                (sent, reply) = poll_fn(|context| fetches.poll_reply(context)) => {
                    last_reply_time = Instant::now();
                    let payload = reply.map(|reply| reply.payload);
                    self.handle_reply(&mut parts[sent.part_index], sent.get_fragment_index(), payload)?;
                }
                () = &mut event => {
                    event.set(shared.events.notified());
                    fetches.check_timeouts();
                }
                () = &mut hedge_timer, if hedge_delay.is_some() => {
                    // Some holder is always the last. It is slow only if it takes much longer than the others did.
                    let threshold = self.compute_hedge_threshold().max(threshold_min).max((last_reply_time - start_time) * 2);
                    let placement = session.get_placement();
                    if fetches.iter_awaited_holders().any(|holder| session.get_silence(&placement, holder) >= threshold) {
                        fetches.await_all_replies();
                        abandoned_indexes = self.find_silent_indexes(threshold);
                    } else {
                        abandoned_indexes = 0;
                    }
                    hedge_timer.set(sleep(threshold / 4));
                }
            }
            if shared.maps.get_version() > map_version || self.has_failures() {
                fetches.await_all_replies();
                abandoned_indexes |= self.find_down_indexes();
            }
        }
        if parts.iter().all(|part| part.result.is_some()) {
            shared.read_latency.record_sample(start_time.elapsed());
        }
        Ok(())
    }

    /// Returns no requests if a read of whole blocks is needed or cheaper.
    fn plan_requests(&self, parts: &[Part]) -> Vec<PartRequest> {
        let down_indexes = self.find_down_indexes();
        if parts.iter().any(|part| down_indexes & 1 << part.gather.get_index() != 0) {
            // A read of most of a stripe has most sources for decoding already.
            let reply_bytes: u64 = parts.iter().map(|part| part.gather.count_reply_bytes()).sum();
            let is_dense = reply_bytes > u64::from(self.location.shape.payload_bytes) / 8 * 7;
            if is_dense || down_indexes.count_ones() as usize > PARITY_FRAGMENT_COUNT {
                return Vec::new();
            }
        }
        let list_requests = |(part_index, part): (usize, &Part)| {
            part.gather.list_requests(down_indexes).into_iter().map(move |request| PartRequest { part_index, request })
        };
        parts.iter().enumerate().flat_map(list_requests).collect()
    }

    fn handle_reply(&mut self, part: &mut Part, index: u8, reply: Result<Bytes>) -> Result<()> {
        let result = match reply {
            Ok(payload) => part.gather.handle_reply(&mut part.replies, index, payload),
            Err(error) => return self.record_failure(index, error),
        };
        // A mismatch is not recorded: the read of whole blocks finds out which fragment is corrupt on its disk, if any.
        part.result = result.and_then(Result::ok);
        Ok(())
    }

    async fn read_missing_parts(&mut self, parts: &mut [Part]) -> Result<()> {
        let missing = parts.iter().filter(|part| part.result.is_none());
        let ranges = Vec::from_iter(missing.flat_map(|part| part.gather.iter_block_ranges()));
        // Each range lies in one block, so it arrives in one piece.
        let mut blocks = self.read_ranges(&ranges).await?.into_iter().flatten();
        for part in parts.iter_mut().filter(|part| part.result.is_none()) {
            part.result = Some(part.gather.select_from_blocks(&mut blocks));
        }
        Ok(())
    }

    /// Returns a bit for each fragment whose holder is down.
    fn find_down_indexes(&self) -> u32 {
        self.iter_down_indexes().fold(0, |mask, index| mask | 1 << index)
    }
}
