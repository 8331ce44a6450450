//! Gathers from many stripes at once, which share one request per holder.
//!
//! While replies keep arriving, a stripe has no future, timer or monitor of its own. The stripes that are then still
//! incomplete continue as ordinary gathers, which take over the pending requests, so nothing is sent twice.
//! `journal/batched-gathers.md` has the measurements.

use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{
    ContainerId, FragmentRequest, GatherRequest, GroupId, Response, Result, ServerId, StridedSpan, StripeLocation,
    StripeScope, Threshold, define_threshold,
};
use epochstore_transport::{Payload, Reply};
use futures::future::{BoxFuture, Shared, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout};

use super::StripeGathering;
use crate::Session;
use crate::call::make_unexpected_reply_error;

/// With fewer stripes than this, too few parts share a holder.
const BATCHED_STRIPE_COUNT_MIN: Threshold<usize> = define_threshold!(8, 1..=2);
/// A stripe with a larger part than this has requests of its own, whose cost is small against that of their bytes.
const BATCHED_PART_BYTES_MAX: Threshold<u64> = define_threshold!(64 << 10, 100..=1000);
/// A request ends with the part that reaches this size. That of a full fragment keeps the pacing of replies as fine.
const REQUEST_BYTES_MAX: Threshold<usize> = define_threshold!(256 << 10, 3000..=5000);
/// The device bytes of a part count against that size with this divisor.
const DEVICE_BYTES_DIVISOR: u64 = 4;
/// After this long without a reply, the incomplete stripes monitor their holders. It is below the default hedge delay.
const MONITORING_DELAY: Duration = Duration::from_millis(25);

/// Selects bytes of a stripe, as the arguments of [`Session::gather_stripe`] do.
pub struct StripeGather<'a> {
    /// The group that owns the stripe.
    pub group: GroupId,
    /// The stripe.
    pub location: &'a StripeLocation,
    /// Ascending, disjoint spans of its payload.
    pub spans: &'a [StridedSpan],
    /// Whether fragments may have moved since the lookup. If some are missing or down and the others do not suffice, the
    /// gather then fails with `FragmentNotFound` at once, instead of waiting for down holders.
    pub is_location_cached: bool,
}

/// A stripe, with the index of its result.
type IndexedGathering<'a> = (usize, StripeGathering<'a>);

/// One request to a holder.
struct HolderBatch<'a> {
    /// The index of each part's stripe, and that of the part in it.
    members: Vec<(usize, usize)>,
    /// Dropping the last clone cancels the request.
    reply: Shared<BoxFuture<'a, Result<Reply>>>,
}

impl Session {
    /// Returns what [`Self::gather_stripe`] returns for each of `gathers`, with fewer requests if their parts are small.
    pub async fn gather_stripes(
        &self,
        container: ContainerId,
        gathers: &[StripeGather<'_>],
    ) -> Vec<Result<Vec<Bytes>>> {
        let _activity = self.begin_activity();
        let avoided_holders =
            BATCHED_STRIPE_COUNT_MIN.is_reached_by(gathers.len()).then(|| self.list_avoided_holders());
        let (mut results, mut batched, mut separate) = (vec![Ok(Vec::new()); gathers.len()], Vec::new(), Vec::new());
        for (index, &StripeGather { group, location, spans, is_location_cached }) in gathers.iter().enumerate() {
            let stripe = StripeGathering::new(self, StripeScope { container, group }, location, spans);
            match stripe.map(|stripe| StripeGathering { is_location_cached, ..stripe }) {
                Ok(stripe) if avoided_holders.as_ref().is_some_and(|holders| stripe.is_batchable(holders)) => {
                    batched.push((index, stripe))
                }
                Ok(stripe) => separate.push((index, stripe)),
                Err(error) => results[index] = Err(error),
            }
        }
        if !BATCHED_STRIPE_COUNT_MIN.is_reached_by(batched.len()) {
            separate.append(&mut batched);
        }
        let separate = Vec::from_iter(
            separate.into_iter().map(|(index, stripe)| stripe.gather_parts().map(move |result| (index, result))),
        );
        let (separate, batched) = tokio::join!(join_all(separate), self.gather_batched_stripes(batched));
        separate.into_iter().chain(batched).for_each(|(index, result)| results[index] = result);
        results
    }

    async fn gather_batched_stripes<'a>(
        &'a self,
        mut stripes: Vec<IndexedGathering<'a>>,
    ) -> Vec<(usize, Result<Vec<Bytes>>)> {
        if stripes.is_empty() {
            return Vec::new();
        }
        let permit = match self.acquire_fetch_permit(count_reply_bytes(&stripes)).await {
            Ok(permit) => permit,
            Err(error) => return stripes.iter().map(|&(index, _)| (index, Err(error.clone()))).collect(),
        };
        let batches = self.create_batches(&stripes);
        let latency = receive_batches(batches, &mut stripes).await;
        let incomplete = Vec::from_iter(stripes.extract_if(.., |(_, stripe)| !stripe.is_complete()));
        self.record_batched_read(latency, count_reply_bytes(&stripes));
        let monitored = Vec::from_iter(incomplete.into_iter().map(|(index, mut stripe)| async move {
            let result = stripe.read.run_gathers(&mut stripe.parts).await;
            (index, result.map(|()| stripe))
        }));
        let monitored = join_all(monitored).await;
        // Reads of whole blocks wait for the same budget.
        drop(permit);
        let finished =
            Vec::from_iter(monitored.into_iter().map(|(index, stripe)| {
                async { stripe?.read_missing_parts().await }.map(move |result| (index, result))
            }));
        let mut results = join_all(finished).await;
        results.extend(stripes.into_iter().map(|(index, stripe)| (index, Ok(stripe.select_bytes(Vec::new())))));
        results
    }

    fn create_batches(&self, stripes: &[IndexedGathering<'_>]) -> Vec<HolderBatch<'_>> {
        let mut parts = Vec::new();
        for (stripe_index, (_, stripe)) in stripes.iter().enumerate() {
            parts.extend(stripe.iter_holders().zip(0..).map(|(holder, index)| (holder, (stripe_index, index))));
        }
        parts.sort_unstable();
        let mut batches = Vec::new();
        for parts in parts.chunk_by(|left, right| left.0 == right.0) {
            let (mut members, mut requests, mut byte_count) = (Vec::new(), Vec::new(), 0);
            for (position, &(holder, (stripe_index, part_index))) in (1..).zip(parts) {
                let StripeGathering { read, parts: stripe_parts, .. } = &stripes[stripe_index].1;
                let super::GatherPart { gather, .. } = &stripe_parts[part_index];
                let request = gather.create_request();
                byte_count +=
                    request.get_reply_bytes_max().max((gather.count_block_bytes() / DEVICE_BYTES_DIVISOR) as usize);
                members.push((stripe_index, part_index));
                requests.push((read.scope.group, request));
                if REQUEST_BYTES_MAX.is_reached_by(byte_count) || position == parts.len() {
                    let reply = self.send_batch(holder, read.scope, std::mem::take(&mut requests));
                    batches.push(HolderBatch { members: std::mem::take(&mut members), reply: reply.shared() });
                    byte_count = 0;
                }
            }
        }
        batches
    }

    fn send_batch(
        &self,
        holder: ServerId,
        scope: StripeScope,
        requests: Vec<(GroupId, GatherRequest)>,
    ) -> BoxFuture<'_, Result<Reply>> {
        self.call_holder(holder, scope, FragmentRequest::GatherBatch(requests), Payload::new()).boxed()
    }
}

impl StripeGathering<'_> {
    fn iter_holders(&self) -> impl Iterator<Item = ServerId> {
        self.parts.iter().map(|part| self.read.location.holders[usize::from(part.gather.get_index())])
    }

    fn is_batchable(&self, avoided_holders: &[ServerId]) -> bool {
        !self.parts.iter().any(|part| BATCHED_PART_BYTES_MAX.is_exceeded_by(part.gather.count_reply_bytes()))
            && !self.iter_holders().any(|holder| avoided_holders.contains(&holder))
    }

    fn is_complete(&self) -> bool {
        self.parts.iter().all(|part| part.result.is_some())
    }
}

fn count_reply_bytes(stripes: &[IndexedGathering<'_>]) -> u32 {
    stripes.iter().map(|(_, stripe)| stripe.count_reply_bytes()).fold(0, u32::saturating_add)
}

/// Sends `batches`, and verifies the replies until they pause. Each part without a successful reply gets its pending one.
/// Returns the latency of the last reply.
async fn receive_batches<'a>(batches: Vec<HolderBatch<'a>>, stripes: &mut [IndexedGathering<'a>]) -> Option<Duration> {
    let (start_time, mut latency) = (Instant::now(), None);
    let mut replies = FuturesUnordered::new();
    for (index, batch) in batches.iter().enumerate() {
        replies.push(batch.reply.clone().map(move |reply| (index, reply)));
    }
    while let Ok(Some((index, reply))) = timeout(MONITORING_DELAY, replies.next()).await {
        let Ok(reply) = reply else { continue };
        latency = Some(start_time.elapsed());
        for (position, &(stripe_index, part_index)) in batches[index].members.iter().enumerate() {
            if let Ok(payload) = extract_payload(&reply, position) {
                let part = &mut stripes[stripe_index].1.parts[part_index];
                part.set_result(part.gather.verify_reply(payload));
            }
        }
    }
    for HolderBatch { members, reply } in batches {
        for (position, (stripe_index, part_index)) in members.into_iter().enumerate() {
            let part = &mut stripes[stripe_index].1.parts[part_index];
            if part.result.is_none() && !part.has_mismatch {
                let extract_reply = move |reply: Result<Reply>| {
                    Ok(Reply { response: Response::Done, payload: extract_payload(&reply?, position)? })
                };
                part.batched_reply = Some(Box::pin(reply.clone().map(extract_reply)));
            }
        }
    }
    latency
}

/// Returns the reply to the gather at `position` in a batch.
fn extract_payload(reply: &Reply, position: usize) -> Result<Bytes> {
    if let Response::Gathered(results) = &reply.response
        && let Some(span) = results.get(position).cloned().transpose()?
        && let end = span.start as usize + span.length as usize
        && end <= reply.payload.len()
    {
        return Ok(reply.payload.slice(span.start as usize..end));
    }
    Err(make_unexpected_reply_error("a batch of gathers", &reply.response))
}
