//! Distributes a group's repairs over its servers, so that no fragment passes through the leader.
//! See `journal/distributed-rebuild.md`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochstore_group::Relocation;
use epochstore_protocol::{
    CopyId, FragmentId, FragmentMove, FragmentRequest, RepairOrder, RepairReceipt, RepairReply, Response, Result,
    ServerId, StripeLocation, StripeScope,
};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::{Instant, sleep, sleep_until};

use crate::context::{Context, create_response_error};
use crate::led_group::LedGroup;
use crate::repair::FETCH_WINDOW;
use crate::request_window::{RequestWindow, WindowOptions};

/// Upper bound of one group's outstanding orders. The executors' throttles bound their bytes.
pub(crate) const ORDER_COUNT_MAX: usize = 1024;
/// The latency is far below the sessions' timeouts.
const ORDER_WINDOW: WindowOptions =
    WindowOptions { target_latency: Duration::from_secs(2), size_min: 1, size_initial: 8, size_max: ORDER_COUNT_MAX };
/// How long a deferred order stops its group. Meanwhile the servers that the group shares with critical work serve that.
const DEFERRAL_DELAY: Duration = Duration::from_millis(500);
/// How long a busy server gets no order of this group. Its queued fetches last about twice as long.
const BUSY_DELAY: Duration = FETCH_WINDOW.target_latency;

/// The state of a pass over the stripes that only unbalance the pool, while it may be deferred.
#[derive(Default)]
pub(crate) struct DeferrablePass {
    is_deferred: AtomicBool,
}

impl DeferrablePass {
    pub fn is_deferred(&self) -> bool {
        self.is_deferred.load(Ordering::Relaxed)
    }

    /// Defers the rest of the pass unless this server is idle. Returns whether it is deferred.
    pub fn defer_under_load(&self, context: &Context) -> bool {
        self.is_deferred.fetch_or(!context.throttle.is_server_idle(), Ordering::Relaxed);
        self.is_deferred()
    }
}

/// The orders of one group.
pub(crate) struct Dispatcher<'a> {
    context: &'a Context,
    group: &'a LedGroup,
    window: RequestWindow,
    /// Separate, so that critical orders never wait for deferred ones.
    critical_window: RequestWindow,
    /// Until when each server counts as busy, by whether it has refused a critical order.
    busy_deadlines: Mutex<BTreeMap<(bool, ServerId), Instant>>,
}

impl<'a> Dispatcher<'a> {
    pub fn new(context: &'a Context, group: &'a LedGroup) -> Self {
        Self {
            context,
            group,
            window: RequestWindow::new(ORDER_WINDOW),
            critical_window: RequestWindow::new(ORDER_WINDOW),
            busy_deadlines: Mutex::default(),
        }
    }

    /// Has the fragments of `moves` stored, from those with `source_indexes`. Returns the relocations to log, which
    /// are none once `pass` is deferred.
    pub async fn move_fragments(
        &self,
        scope: StripeScope,
        stripe: &StripeLocation,
        source_indexes: Vec<u8>,
        moves: Vec<FragmentMove>,
        pass: Option<&DeferrablePass>,
    ) -> Result<Vec<Relocation>> {
        let (expiry_fence, requires_idle_server) = (Default::default(), pass.is_some());
        let mut order =
            Box::new(RepairOrder { stripe: stripe.clone(), source_indexes, moves, expiry_fence, requires_idle_server });
        let window = if order.is_critical() { &self.critical_window } else { &self.window };
        let key = (scope.container, stripe.id);
        let mut slot = window.acquire_slot(1).await;
        loop {
            if pass.is_some_and(|pass| pass.defer_under_load(self.context)) {
                return Ok(Vec::new());
            }
            let executor = self.wait_for_executor(&order).await;
            order.expiry_fence = self.context.read_group(scope.group, |view| view.expiry_fence)?;
            let _request = self.context.repair_orders.begin_request(executor);
            let request = FragmentRequest::Repair(order.clone());
            match self.context.session.call_holder(executor, scope, request, SmallVec::new()).await?.response {
                Response::Repair(RepairReply::Busy) if !order.is_copy() => {
                    self.busy_deadlines.lock().insert((order.is_critical(), executor), Instant::now() + BUSY_DELAY);
                }
                Response::Repair(RepairReply::NotIdle) if order.requires_idle_server => {
                    slot.reset_window();
                    pass.iter().for_each(|pass| pass.is_deferred.store(true, Ordering::Relaxed));
                }
                Response::Repair(RepairReply::Deferred) => {
                    slot.reset_window();
                    sleep(DEFERRAL_DELAY).await;
                    drop(slot);
                    slot = window.acquire_slot(1).await;
                }
                Response::Repair(RepairReply::Executed { receipts, damaged_indexes })
                    if receipts.iter().all(|receipts| are_receipts_complete(&order, receipts)) =>
                {
                    slot.record_latency();
                    for holder in damaged_indexes.into_iter().filter_map(|index| stripe.holders.get(usize::from(index)))
                    {
                        self.group.record_damage(key, *holder);
                    }
                    let receipts = receipts?;
                    let is_damaged = |holder| order.moves.iter().all(|item| item.destination != holder);
                    self.group.damage.lock().retain_damaged_holders(key, is_damaged);
                    return Ok(list_relocations(&order, receipts));
                }
                response => return Err(create_response_error(executor, &response)),
            }
        }
    }

    /// A copy crosses the network once if its destination fetches it. A decoding goes to the least busy source, because
    /// the destination already receives every decoded fragment of the group.
    async fn wait_for_executor(&self, order: &RepairOrder) -> ServerId {
        if order.is_copy() {
            return order.moves[0].destination;
        }
        loop {
            let (placement, now) = (self.context.get_placement(), Instant::now());
            let get_cost = |server: ServerId| {
                let deadline = self.busy_deadlines.lock().get(&(order.is_critical(), server)).copied();
                let ready_time = deadline.map_or(now, |deadline| deadline.max(now));
                (placement.get_map().is_slow(server), ready_time, self.context.repair_orders.get_count(server), server)
            };
            let costs = order.source_indexes.iter().map(|&index| get_cost(order.stripe.holders[usize::from(index)]));
            match costs.min_by_key(|&(is_slow, ready_time, order_count, _)| (is_slow, ready_time, order_count)) {
                Some((_, ready_time, ..)) if ready_time > now => sleep_until(ready_time).await,
                Some((.., server)) => return server,
                None => return order.moves[0].destination,
            }
        }
    }
}

fn are_receipts_complete(order: &RepairOrder, receipts: &[RepairReceipt]) -> bool {
    receipts.iter().map(|receipt| receipt.holder.server).eq(order.moves.iter().map(|item| item.destination))
}

/// A repair in place needs no relocation.
fn list_relocations(order: &RepairOrder, receipts: Vec<RepairReceipt>) -> Vec<Relocation> {
    let relocations = order.moves.iter().zip(receipts).map(|(item, RepairReceipt { holder, generation })| Relocation {
        copy: CopyId { fragment: FragmentId { stripe: order.stripe.id, index: item.index }, generation },
        old_holder: order.stripe.holders[usize::from(item.index)],
        new_holder: holder,
    });
    relocations.filter(|relocation| relocation.old_holder != relocation.new_holder.server).collect()
}
