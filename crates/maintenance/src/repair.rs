//! Executes a leader's order to store new copies of one stripe's fragments.
//!
//! An order needs no fence. It can only store bytes that match the writer's checksums, and a copy that its leader never
//! logs is garbage like the fragments of a dead client.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochstore_placement::Placement;
use epochstore_protocol::{
    CopyId, Error, FragmentId, FragmentMove, FragmentRequest, RepairOrder, RepairReceipt, RepairReply, Response,
    Result, StripeScope,
};
use epochstore_stripe::{EncodedFragment, rebuild_fragments};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use smallvec::smallvec;
use tokio::time::timeout;

use crate::context::{Context, create_response_error};
use crate::damage_reports::inform_holder;
use crate::plan::is_reachable;
use crate::request_window::{RequestSlot, WindowOptions};
use crate::throttle::WorkClass;

/// A holder paces its replies by its own link, and cannot see a queue before the executor's. That queue would delay
/// clients, and slow the holder's other replies. The minimum is four fragments of a checkpoint.
pub(crate) const FETCH_WINDOW: WindowOptions = WindowOptions {
    target_latency: Duration::from_millis(50),
    size_min: 1 << 20,
    size_initial: 1 << 20,
    size_max: 1 << 30,
};
/// The least weight of a fetch in that window.
const FETCH_BYTES_MIN: usize = 16 << 10;
/// The coding buffers are freed this long after the last order.
const BUFFER_RETENTION_TIME: Duration = Duration::from_secs(1);

/// The weight of the fetches that this server's accepted orders have not started yet: all, and those of critical orders.
#[derive(Default)]
pub(crate) struct FetchBacklog([AtomicUsize; 2]);

/// One order's part of the backlog, until it is dropped.
struct QueuedFetches<'a> {
    totals: &'a [AtomicUsize],
    weight: AtomicUsize,
}

impl FetchBacklog {
    /// Critical orders do not count the others, which must not delay them.
    fn get_weight(&self, is_critical: bool) -> usize {
        self.0[usize::from(is_critical)].load(Ordering::Relaxed)
    }

    fn add_fetches(&self, is_critical: bool, weight: usize) -> QueuedFetches<'_> {
        let totals = &self.0[..=usize::from(is_critical)];
        totals.iter().for_each(|total| _ = total.fetch_add(weight, Ordering::Relaxed));
        QueuedFetches { totals, weight: weight.into() }
    }
}

impl QueuedFetches<'_> {
    /// Fetches that replace failed ones exceed the order's weight.
    fn remove_weight(&self, weight: usize) {
        let subtract = |remaining: usize| Some(remaining.saturating_sub(weight));
        let previous = self.weight.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract).unwrap_or_default();
        self.totals.iter().for_each(|total| _ = total.fetch_sub(weight.min(previous), Ordering::Relaxed));
    }
}

impl Drop for QueuedFetches<'_> {
    fn drop(&mut self) {
        self.remove_weight(usize::MAX);
    }
}

fn get_fetch_weight(order: &RepairOrder) -> usize {
    (order.stripe.shape.get_fragment_bytes() as usize).max(FETCH_BYTES_MIN)
}

/// Copies or decodes the fragments of `order` to their destinations.
pub(crate) async fn execute_order(context: &Context, scope: StripeScope, order: &RepairOrder) -> Result<RepairReply> {
    order.validate()?;
    let (shape, is_copy) = (order.stripe.shape, order.is_copy());
    let fragment_count = order.moves.len() + if is_copy { 0 } else { usize::from(shape.data_count) };
    let class = if order.is_critical() { WorkClass::Critical } else { WorkClass::Rebuild };
    if order.requires_idle_server && !context.throttle.is_server_idle() {
        return Ok(RepairReply::NotIdle);
    }
    // A queue of one window lasts until the next order arrives. Beyond that, another source would start sooner.
    if !is_copy && context.fetch_backlog.get_weight(order.is_critical()) >= context.fetch_window.get_size() {
        return Ok(RepairReply::Busy);
    }
    let fetch_count = if is_copy { order.moves.len() } else { shape.data_count.into() };
    let queued_fetches = context.fetch_backlog.add_fetches(order.is_critical(), fetch_count * get_fetch_weight(order));
    let admission = context.throttle.admit_order(class, fragment_count * shape.get_fragment_bytes() as usize);
    let Some(_permit) = admission.await else { return Ok(RepairReply::Deferred) };
    let repair = Repair { context, scope, order, queued_fetches, damaged_indexes: Mutex::default() };
    let receipts = async {
        let fragments = if is_copy { repair.copy_fragments().await? } else { repair.decode_fragments().await? };
        try_join_all(order.moves.iter().zip(fragments).map(|(item, fragment)| repair.store_fragment(item, fragment)))
            .await
    };
    // Requests to a silent server would occupy the window until they time out, just when stripes have become critical.
    let sources = order.source_indexes.iter().map(|&index| order.stripe.holders[usize::from(index)]);
    let servers: Vec<_> = sources.chain(order.moves.iter().map(|item| item.destination)).collect();
    let has_failed_server =
        |placement: &Placement| servers.iter().any(|&server| !is_reachable(placement.get_map(), server));
    let receipts = tokio::select! {
        biased;
        receipts = receipts => receipts,
        () = context.wait_for_placement(has_failed_server) => {
            Err(Error::Unavailable(format!("one of servers {servers:?} failed during a repair")))
        }
    };
    context.order_finished.notify_one();
    Ok(RepairReply::Executed { receipts, damaged_indexes: repair.damaged_indexes.into_inner() })
}

pub(crate) async fn release_idle_buffers(context: Arc<Context>) {
    loop {
        context.order_finished.notified().await;
        while timeout(BUFFER_RETENTION_TIME, context.order_finished.notified()).await.is_ok() {}
        epochstore_stripe::release_buffers();
    }
}

struct Repair<'a> {
    context: &'a Context,
    scope: StripeScope,
    order: &'a RepairOrder,
    queued_fetches: QueuedFetches<'a>,
    damaged_indexes: Mutex<Vec<u8>>,
}

impl Repair<'_> {
    /// A source without an intact copy fails the repair and becomes a damage record, so the next order decodes instead.
    async fn copy_fragments(&self) -> Result<Vec<EncodedFragment>> {
        let stored = try_join_all(
            self.order
                .moves
                .iter()
                .map(async |item| self.fetch_source(item.index, self.acquire_fetch_slot().await).await),
        )
        .await?;
        Ok(stored.into_iter().map(|(_, bytes)| EncodedFragment { parts: smallvec![bytes] }).collect())
    }

    /// Fetches exactly `data_count` fragments, and one more for each that fails. It omits the busiest source, because
    /// the server that shares the most groups with the lost one sets the duration of the rebuild.
    async fn decode_fragments(&self) -> Result<Vec<EncodedFragment>> {
        let (placement, stripe) = (self.context.get_placement(), &self.order.stripe);
        let candidates = Mutex::new(self.order.source_indexes.clone());
        let take_candidate = || {
            let mut candidates = candidates.lock();
            let get_cost = |&position: &usize| {
                let holder = stripe.holders[usize::from(candidates[position])];
                let is_remote = holder != self.context.instance.server;
                (is_remote, placement.get_map().is_slow(holder), self.context.source_fetches.get_count(holder))
            };
            let position = (0..candidates.len()).min_by_key(get_cost)?;
            Some(candidates.remove(position))
        };
        let fetch_any_source = async |_| loop {
            let slot = self.acquire_fetch_slot().await;
            if let Ok(source) = self.fetch_source(take_candidate()?, slot).await {
                return Some(source);
            }
        };
        let sources: Vec<_> =
            join_all((0..stripe.shape.data_count).map(fetch_any_source)).await.into_iter().flatten().collect();
        let indexes: Vec<_> = self.order.moves.iter().map(|item| item.index).collect();
        rebuild_fragments(stripe.id, stripe.shape, &sources, &indexes)
    }

    async fn acquire_fetch_slot(&self) -> RequestSlot<'_> {
        let weight = get_fetch_weight(self.order);
        let slot = self.context.fetch_window.acquire_slot(weight).await;
        self.queued_fetches.remove_weight(weight);
        slot
    }

    async fn fetch_source(&self, index: u8, slot: RequestSlot<'_>) -> Result<(u8, Bytes)> {
        let stripe = &self.order.stripe;
        let holder = stripe.holders[usize::from(index)];
        let _request = self.context.source_fetches.begin_request(holder);
        if let Some(stored) = self.context.fetch_fragment(self.scope, stripe, index).await? {
            if holder != self.context.instance.server {
                slot.record_latency();
            }
            return Ok((index, stored));
        }
        self.damaged_indexes.lock().push(index);
        inform_holder(self.context, holder, self.scope, FragmentId { stripe: stripe.id, index }).await;
        Err(Error::Corrupt(format!("server {holder} has no intact fragment {index} of stripe {}", stripe.id)))
    }

    async fn store_fragment(&self, item: &FragmentMove, fragment: EncodedFragment) -> Result<RepairReceipt> {
        let session = &self.context.session;
        // A copy below the fence would be refused, and an earlier delete could still remove it.
        let generation = session.get_generation().max(self.order.expiry_fence);
        let copy = CopyId { fragment: FragmentId { stripe: self.order.stripe.id, index: item.index }, generation };
        let reply =
            session.call_holder(item.destination, self.scope, FragmentRequest::Store(copy, 0), fragment.parts).await?;
        match reply.response {
            Response::Receipt { holder, .. } => Ok(RepairReceipt { holder, generation }),
            response => Err(create_response_error(item.destination, &response)),
        }
    }
}
