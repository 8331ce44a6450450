//! Distributes a group's repairs over its servers, so that no fragment passes through the leader.
//!
//! The count of outstanding orders follows their latency. It grows until it saturates any hardware, but keeps the queues
//! of slow hardware far below the sessions' timeouts. See `journal/rebuild.md`.

use std::time::Duration;

use epochstore_group::Relocation;
use epochstore_protocol::{
    CopyId, FragmentId, FragmentMove, FragmentRequest, RepairOrder, RepairReceipt, RepairReply, Response, Result,
    ServerId, StripeLocation, StripeScope,
};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::context::{Context, create_response_error};
use crate::led_group::LedGroup;

/// Upper bound of one group's outstanding orders. The executors' throttles bound their bytes.
pub(crate) const ORDER_COUNT_MAX: usize = 1024;
/// The window grows while orders take less than this, and shrinks while they take more.
const TARGET_LATENCY: Duration = Duration::from_secs(2);
/// How long a deferred order stops its group. Meanwhile the servers that the group shares with critical work serve that.
const DEFERRAL_DELAY: Duration = Duration::from_millis(500);

/// The orders of one group.
pub(crate) struct Dispatcher<'a> {
    context: &'a Context,
    group: &'a LedGroup,
    window: OrderWindow,
    /// Separate, so that critical orders never wait for deferred ones.
    critical_window: OrderWindow,
}

impl<'a> Dispatcher<'a> {
    pub fn new(context: &'a Context, group: &'a LedGroup) -> Self {
        Self { context, group, window: OrderWindow::new(), critical_window: OrderWindow::new() }
    }

    /// Has the fragments of `moves` stored, from those with `source_indexes`. Returns the relocations to log.
    pub async fn move_fragments(
        &self,
        scope: StripeScope,
        stripe: &StripeLocation,
        source_indexes: Vec<u8>,
        moves: Vec<FragmentMove>,
    ) -> Result<Vec<Relocation>> {
        let expiry_fence = Default::default();
        let mut order = Box::new(RepairOrder { stripe: stripe.clone(), source_indexes, moves, expiry_fence });
        let window = if order.is_critical() { &self.critical_window } else { &self.window };
        let key = (scope.container, stripe.id);
        loop {
            let slot = window.acquire_slot().await;
            order.expiry_fence = self.context.read_group(scope.group, |view| view.expiry_fence)?;
            let executor = self.choose_executor(&order);
            let _request = self.context.repair_orders.begin_request(executor);
            let request = FragmentRequest::Repair(order.clone());
            match self.context.session.call_holder(executor, scope, request, SmallVec::new()).await?.response {
                Response::Repair(RepairReply::Deferred) => {
                    slot.reset_window();
                    sleep(DEFERRAL_DELAY).await;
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
    fn choose_executor(&self, order: &RepairOrder) -> ServerId {
        let placement = self.context.get_placement();
        let get_cost =
            |server: &_| (placement.get_map().is_slow(*server), self.context.repair_orders.get_count(*server));
        let sources = order.source_indexes.iter().map(|&index| order.stripe.holders[usize::from(index)]);
        sources.filter(|_| !order.is_copy()).min_by_key(get_cost).unwrap_or(order.moves[0].destination)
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

struct WindowState {
    /// The allowed count of outstanding orders, which is at least 1.
    size: f64,
    outstanding_count: usize,
    reset_count: u64,
}

/// A delay-based congestion window.
struct OrderWindow {
    state: Mutex<WindowState>,
    /// A first-in, first-out queue, of which only the head waits for `slot_released`.
    queue: tokio::sync::Mutex<()>,
    slot_released: Notify,
}

/// One outstanding order, until it is dropped.
struct OrderSlot<'a> {
    window: &'a OrderWindow,
    start_time: Instant,
    reset_count: u64,
}

impl OrderWindow {
    fn new() -> Self {
        let state = Mutex::new(WindowState { size: 4.0, outstanding_count: 0, reset_count: 0 });
        Self { state, queue: tokio::sync::Mutex::new(()), slot_released: Notify::new() }
    }

    async fn acquire_slot(&self) -> OrderSlot<'_> {
        let _queue_guard = self.queue.lock().await;
        loop {
            {
                let mut state = self.state.lock();
                if state.outstanding_count < state.size as usize {
                    state.outstanding_count += 1;
                    return OrderSlot { window: self, start_time: Instant::now(), reset_count: state.reset_count };
                }
            }
            self.slot_released.notified().await;
        }
    }
}

impl OrderSlot<'_> {
    /// Per round trip, the window at most doubles or halves.
    fn record_latency(&self) {
        let mut state = self.window.state.lock();
        if state.reset_count == self.reset_count {
            let increment = (1.0 - self.start_time.elapsed().div_duration_f64(TARGET_LATENCY)).max(-0.5);
            state.size = (state.size + increment).clamp(1.0, ORDER_COUNT_MAX as f64);
        }
    }

    /// Makes this the only slot. The orders that are outstanding no longer enlarge the window.
    fn reset_window(&self) {
        let mut state = self.window.state.lock();
        (state.size, state.reset_count) = (1.0, state.reset_count + 1);
    }
}

impl Drop for OrderSlot<'_> {
    fn drop(&mut self) {
        self.window.state.lock().outstanding_count -= 1;
        self.window.slot_released.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_window_saturates_fast_and_slow_hardware_with_a_bounded_latency() {
        const ORDER_COUNT: u32 = 3000;
        for service_time in [1, 20, 500].map(Duration::from_millis) {
            let (window, bottleneck, start_time) = (OrderWindow::new(), tokio::sync::Mutex::new(()), Instant::now());
            let execute_order = async |_| {
                let slot = window.acquire_slot().await;
                sleep(Duration::from_millis(50)).await;
                let _guard = bottleneck.lock().await;
                sleep(service_time).await;
                slot.record_latency();
                slot.start_time.elapsed()
            };
            let latency_max = join_all((0..ORDER_COUNT).map(execute_order)).await.into_iter().max().unwrap();
            assert!(latency_max < 2 * TARGET_LATENCY, "service_time={service_time:?} latency_max={latency_max:?}");
            assert!(start_time.elapsed() < (service_time * ORDER_COUNT).mul_f64(1.1), "service_time={service_time:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_deferred_order_stops_its_group_until_it_is_sent_again() {
        let window = OrderWindow::new();
        let mut slots = join_all((0..4).map(|_| window.acquire_slot())).await;
        let deferred = slots.pop().unwrap();
        deferred.reset_window();
        slots.into_iter().for_each(|slot| slot.record_latency());
        assert!(window.acquire_slot().now_or_never().is_none());
        drop(deferred);
        assert!(window.acquire_slot().now_or_never().is_some());
    }
}
