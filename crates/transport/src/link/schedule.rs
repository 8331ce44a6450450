//! Decides which transfers may use one direction of a server's link. No I/O.
//!
//! A *flow* is a connection, and a *transfer* is one of its payloads. Flows share the link by fair queueing,
//! so a small transfer overtakes large ones. A grant reserves nothing: without progress it becomes *late* and stops
//! counting against the window, and its flow gets no further grant until it ends. A paused peer so delays nobody for
//! longer than one timeout (I1). Many paused peers are found together by a probe, and their flows are *suspended*.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use super::destinations::{DestinationKind, Destinations, TransferId};
use super::headroom::Headroom;
use super::window::{CongestionWindow, GRANT_TIMEOUT_MAX};

/// For how long a sender may use the standing window in a grant, and so the period over which senders are counted.
pub const STANDING_WINDOW_LIFETIME: Duration = Duration::from_secs(2);
/// A late transfer counts against its host for this long after its grant, because its connection alone may be broken.
/// The shorter timeout applies to one flow per host at a time.
const SINGLE_FLOW_CHARGE_TIMEOUT: Duration = Duration::from_secs(1);
const HOST_CHARGE_TIMEOUT: Duration = Duration::from_secs(6);
/// After this long without a grant the window starts over, because the next peers may be prompter.
const WINDOW_LIFETIME: Duration = Duration::from_secs(5);
/// A flow's consecutive small transfers are granted together up to this size, so that they share packets and wakeups.
const QUANTUM_BYTES: usize = 256 << 10;
const BACKLOG_SENDER_COUNT_MIN: usize = 16;
/// While the link carries nothing, a grant lasts for that time divided by this. So a partition that heals releases few.
const STALL_DIVISOR: u32 = 16;

/// Totals of one direction of a link. They omit payloads that needed no grant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkCounters {
    /// The bytes of the transfers that have crossed the link.
    pub delivered_bytes: u64,
    /// The count of those transfers.
    pub delivered_count: u64,
    /// How many of them lost a packet.
    pub loss_count: u64,
    /// The count of grants that timed out.
    pub late_count: u64,
    /// The count of grants that their senders read too late to use.
    pub renewal_count: u64,
    /// The time for which a transfer was waiting for the link, and not for its destination.
    pub backlog_duration: Duration,
    /// The bytes that wait for a grant now.
    pub waiting_bytes: u64,
    /// The bytes that may be in flight now.
    pub window_bytes: u64,
}

/// The transfers of one direction. A waiting one has an item of type `T`, which its grant returns.
pub struct LinkSchedule<T> {
    window: CongestionWindow,
    headroom: Headroom,
    flows: BTreeMap<u64, Flow>,
    transfers: BTreeMap<TransferId, Transfer<T>>,
    /// Queues the waiting transfers of the flows that are not blocked.
    destinations: Destinations,
    /// The granted transfers that are not late.
    in_flight: BTreeSet<TransferId>,
    in_flight_bytes: usize,
    /// The late transfers that still count against their destination, as do those in flight and the delivered ones.
    charged_late: BTreeSet<TransferId>,
    /// Of the granted transfers whose first byte has crossed the link.
    started_bytes: usize,
    /// The highest start tag that was granted in its turn.
    virtual_time: u64,
    /// The last granted transfer, and the bytes that its flow may still add to it.
    quantum: Option<(TransferId, usize)>,
    last_grant_time: Duration,
    last_progress_time: Duration,
    backlog_start_time: Option<Duration>,
    senders: SenderCounts,
    counters: LinkCounters,
}

#[derive(Default)]
struct Flow {
    weight: u64,
    is_waiting_for_network: bool,
    last_tag: u64,
    late_count: usize,
    is_suspended: bool,
    /// The last period in which the flow was counted as a sender.
    counted_period: Option<u64>,
}

impl Flow {
    fn is_blocked(&self) -> bool {
        self.late_count > 0 || self.is_suspended
    }
}

struct Transfer<T> {
    byte_count: usize,
    destination_id: usize,
    state: State<T>,
}

enum State<T> {
    Waiting { tag: u64, item: T },
    Granted { grant_time: Duration, start_time: Option<Duration>, progress_time: Duration },
    Delivered,
}

#[derive(Default)]
struct SenderCounts {
    period: u64,
    current: usize,
    previous: usize,
}

impl<T> Default for LinkSchedule<T> {
    fn default() -> Self {
        Self {
            window: CongestionWindow::default(),
            headroom: Headroom::default(),
            flows: BTreeMap::new(),
            transfers: BTreeMap::new(),
            destinations: Destinations::default(),
            in_flight: BTreeSet::new(),
            in_flight_bytes: 0,
            charged_late: BTreeSet::new(),
            started_bytes: 0,
            virtual_time: 0,
            quantum: None,
            last_grant_time: Duration::ZERO,
            last_progress_time: Duration::ZERO,
            backlog_start_time: None,
            senders: SenderCounts::default(),
            counters: LinkCounters::default(),
        }
    }
}

/// Call [`Self::poll_grant`] after each change. Unknown transfers are ignored.
impl<T> LinkSchedule<T> {
    /// Returns a schedule whose destinations are the peers' hosts instead of disks.
    pub(super) fn for_hosts() -> Self {
        let mut schedule = Self::default();
        schedule.destinations.kind = DestinationKind::Host;
        schedule
    }

    /// Adds a flow with a new id. Its share of the link is proportional to the positive `weight`.
    pub fn add_flow(&mut self, flow_id: u64, weight: u64) {
        self.flows.insert(flow_id, Flow { weight, ..Flow::default() });
    }

    /// Removes a flow with all its transfers.
    pub fn remove_flow(&mut self, flow_id: u64) {
        for id in Vec::from_iter(self.transfers.range(get_id_range(flow_id)).map(|(id, _)| *id)) {
            self.remove_transfer(id);
        }
        self.flows.remove(&flow_id);
        self.destinations.remove_idle_hosts(self.flows.len());
    }

    /// Queues a transfer to a destination, such as a disk. Returns `item` if the flow is unknown or `id` is in use.
    pub fn add_transfer(
        &mut self,
        now: Duration,
        id: TransferId,
        byte_count: usize,
        destination_id: usize,
        item: T,
    ) -> Result<(), T> {
        let flow = self.flows.get_mut(&id.flow_id).filter(|_| !self.transfers.contains_key(&id));
        let Some(flow) = flow else { return Err(item) };
        if !self.destinations.has_queued_transfers() && now > self.last_grant_time + self.window.get_grant_timeout() {
            // A link without work was idle, and not stalled.
            self.last_progress_time = now;
            if now > self.last_grant_time + WINDOW_LIFETIME {
                self.window = CongestionWindow::default();
            }
        }
        self.senders.record_sender(now, flow);
        let tag = flow.last_tag.max(self.virtual_time) + (byte_count as u64).div_ceil(flow.weight);
        flow.last_tag = tag;
        self.destinations.set_queued(destination_id, (tag, id), !flow.is_blocked());
        self.transfers.insert(id, Transfer { byte_count, destination_id, state: State::Waiting { tag, item } });
        self.counters.waiting_bytes += byte_count as u64;
        Ok(())
    }

    /// Returns the next transfer that may start.
    pub fn poll_grant(&mut self, now: Duration) -> Option<(TransferId, T)> {
        if let Some(start_time) = self.backlog_start_time.take() {
            self.counters.backlog_duration += now.saturating_sub(start_time);
        }
        let id = self.continue_quantum().or_else(|| self.begin_quantum(now))?;
        let transfer = self.transfers.get_mut(&id).expect("a queued transfer exists");
        let granted = State::Granted { grant_time: now, start_time: None, progress_time: now };
        let State::Waiting { item, .. } = std::mem::replace(&mut transfer.state, granted) else {
            unreachable!("only waiting transfers are queued");
        };
        self.counters.waiting_bytes -= transfer.byte_count as u64;
        self.in_flight_bytes += transfer.byte_count;
        self.destinations.add_charge(transfer.destination_id, transfer.byte_count);
        self.in_flight.insert(id);
        self.last_grant_time = now;
        Some((id, item))
    }

    /// Dequeues the transfer that follows the last granted one in its flow, if it fits in the quantum.
    fn continue_quantum(&mut self) -> Option<TransferId> {
        let (last_id, remaining_bytes) = self.quantum.take()?;
        let later_ids = (Bound::Excluded(last_id), Bound::Included(*get_id_range(last_id.flow_id).end()));
        let (&id, transfer) = self.transfers.range(later_ids).next()?;
        let State::Waiting { tag, .. } = transfer.state else { return None };
        let remaining_bytes = remaining_bytes.checked_sub(transfer.byte_count)?;
        let is_dequeued = self.destinations.has_room(transfer.destination_id, self.window.get_window_bytes())
            && self.destinations.set_queued(transfer.destination_id, (tag, id), false);
        self.quantum = is_dequeued.then_some((id, remaining_bytes));
        is_dequeued.then_some(id)
    }

    /// Dequeues the transfer with the least finish tag, if the window has room.
    fn begin_quantum(&mut self, now: Duration) -> Option<TransferId> {
        let window_bytes = self.window.get_window_bytes();
        let Some((tag, id)) = self.destinations.find_next_entry(window_bytes) else {
            if self.destinations.has_queued_transfers() {
                self.window.record_full_destinations();
            }
            return None;
        };
        if self.in_flight_bytes >= window_bytes {
            self.window.record_limit();
            self.backlog_start_time = Some(now);
            return None;
        }
        let Transfer { byte_count, destination_id, .. } = self.transfers[&id];
        self.destinations.set_queued(destination_id, (tag, id), false);
        // With the finish tag instead, a new small transfer would wait for all large ones that have the same tag.
        let start_tag = tag - (byte_count as u64).div_ceil(self.flows[&id.flow_id].weight);
        self.virtual_time = self.virtual_time.max(start_tag);
        self.quantum = Some((id, QUANTUM_BYTES.saturating_sub(byte_count)));
        Some(id)
    }

    /// Records that more bytes of a granted transfer have crossed the link.
    pub fn record_progress(&mut self, now: Duration, id: TransferId) {
        if let Some(Transfer { byte_count, state: State::Granted { grant_time, start_time, progress_time }, .. }) =
            self.transfers.get_mut(&id)
        {
            (self.last_progress_time, *progress_time) = (now, now);
            if start_time.is_none() {
                *start_time = Some(now);
                self.started_bytes += *byte_count;
                self.window.record_start(*byte_count, now.saturating_sub(*grant_time));
            }
        }
    }

    /// Records that all bytes have crossed the link. They count against their destination until the transfer is removed.
    pub fn record_delivery(&mut self, now: Duration, id: TransferId, has_loss: bool) {
        self.record_progress(now, id);
        let Some(transfer) = self.transfers.get_mut(&id) else { return };
        let State::Granted { start_time: Some(start_time), .. } = transfer.state else { return };
        transfer.state = State::Delivered;
        let Transfer { byte_count, destination_id, .. } = *transfer;
        self.window.record_delivery(now.saturating_sub(start_time), self.started_bytes, has_loss);
        self.started_bytes -= byte_count;
        if self.in_flight.contains(&id) {
            self.destinations.enlarge_window(destination_id, byte_count);
        }
        self.destinations.add_charge(destination_id, byte_count);
        self.release_grant(id, byte_count, destination_id);
        self.counters.delivered_bytes += byte_count as u64;
        self.counters.delivered_count += 1;
        self.counters.loss_count += u64::from(has_loss);
    }

    /// Ends a transfer in any state. Returns its item if it was still waiting.
    pub fn remove_transfer(&mut self, id: TransferId) -> Option<T> {
        let Transfer { byte_count, destination_id, state } = self.transfers.remove(&id)?;
        match state {
            State::Waiting { tag, item } => {
                self.destinations.set_queued(destination_id, (tag, id), false);
                self.counters.waiting_bytes -= byte_count as u64;
                self.refund_tag(id.flow_id, byte_count);
                return Some(item);
            }
            State::Granted { start_time, .. } => {
                self.started_bytes -= start_time.map_or(0, |_| byte_count);
                self.release_grant(id, byte_count, destination_id);
            }
            State::Delivered => {
                self.destinations.remove_charge(destination_id, byte_count);
                self.destinations.record_handled_transfer(destination_id);
            }
        }
        None
    }

    /// Queues a granted transfer again, without charging its flow twice.
    pub(crate) fn renew_grant(&mut self, now: Duration, id: TransferId, item: T) {
        let Some(&Transfer { byte_count, destination_id, state: State::Granted { .. } }) = self.transfers.get(&id)
        else {
            return;
        };
        self.remove_transfer(id);
        self.refund_tag(id.flow_id, byte_count);
        self.counters.renewal_count += 1;
        assert!(self.add_transfer(now, id, byte_count, destination_id, item).is_ok(), "{id:?} was just removed");
    }

    fn refund_tag(&mut self, flow_id: u64, byte_count: usize) {
        let flow = self.flows.get_mut(&flow_id).expect("a flow outlives its transfers");
        flow.last_tag = flow.last_tag.saturating_sub((byte_count as u64).div_ceil(flow.weight));
    }

    /// Like [`Self::remove_transfer`], but leaves a transfer that has been granted.
    pub fn remove_waiting_transfer(&mut self, id: TransferId) -> Option<T> {
        matches!(self.transfers.get(&id)?.state, State::Waiting { .. }).then(|| self.remove_transfer(id))?
    }

    /// Makes the grants late that have had no progress for their timeout. Call it every few milliseconds while
    /// [`Self::has_waiting_transfers`].
    pub fn expire_grants(&mut self, now: Duration) {
        let stall_duration = now.saturating_sub(self.last_progress_time);
        let timeout = (stall_duration / STALL_DIVISOR).clamp(self.window.get_grant_timeout(), GRANT_TIMEOUT_MAX);
        for id in Vec::from_iter(self.charged_late.iter().chain(&self.in_flight).copied()) {
            let Transfer { byte_count, destination_id, state: State::Granted { grant_time, progress_time, .. } } =
                self.transfers[&id]
            else {
                unreachable!("only granted transfers are in flight or late");
            };
            let is_late = |flow_id| {
                self.flows.get(&flow_id).is_some_and(|flow| flow.late_count > 0 && flow.is_waiting_for_network)
            };
            let is_exempt = now >= grant_time + SINGLE_FLOW_CHARGE_TIMEOUT
                && self.charged_late.contains(&id)
                && self.destinations.try_exempt_flow(destination_id, id.flow_id, is_late);
            if is_exempt || now >= grant_time + HOST_CHARGE_TIMEOUT {
                self.remove_late_charge(id);
            }
            if now < progress_time + timeout || !self.in_flight.contains(&id) {
                continue;
            }
            if self.last_progress_time <= grant_time {
                self.window.record_idle_grant(byte_count);
            }
            self.release_grant(id, byte_count, destination_id);
            self.counters.late_count += 1;
            self.window.record_late_grant();
            self.change_late_count(id.flow_id, 1);
            if self.flows[&id.flow_id].is_waiting_for_network {
                self.charged_late.insert(id);
                self.destinations.add_charge(destination_id, byte_count);
                self.destinations.halve_window(destination_id);
            } else {
                self.destinations.enlarge_window(destination_id, byte_count);
            }
        }
    }

    /// A suspended flow gets no grant. It resumes at the current virtual time, so that it overtakes no other flow.
    pub(crate) fn set_suspended(&mut self, flow_id: u64, is_suspended: bool) {
        let Some(flow) = self.flows.get_mut(&flow_id) else { return };
        if flow.is_suspended {
            flow.last_tag = self.virtual_time;
            for (_, transfer) in self.transfers.range_mut(get_id_range(flow_id)) {
                if let State::Waiting { tag, .. } = &mut transfer.state {
                    flow.last_tag += (transfer.byte_count as u64).div_ceil(flow.weight);
                    *tag = flow.last_tag;
                }
            }
        }
        self.update_flow(flow_id, |flow| flow.is_suspended = is_suspended);
    }

    pub(crate) fn has_transfers(&self, flow_id: u64) -> bool {
        self.transfers.range(get_id_range(flow_id)).next().is_some()
    }

    /// Records whether a flow's granted transfers wait for the network. Otherwise they wait for the peer's process, and
    /// do not count against its host once they are late.
    pub(crate) fn set_waiting_for_network(&mut self, flow_id: u64, is_waiting: bool) {
        self.flows.entry(flow_id).and_modify(|flow| flow.is_waiting_for_network = is_waiting);
        if !is_waiting {
            for id in Vec::from_iter(self.charged_late.range(get_id_range(flow_id)).copied()) {
                self.remove_late_charge(id);
            }
        }
    }

    /// Returns whether any transfer waits for a grant.
    pub fn has_waiting_transfers(&self) -> bool {
        self.counters.waiting_bytes > 0
    }

    /// Returns one item of each flow that waits for a destination which has handled a transfer since the last call.
    pub fn list_advancing_items(&mut self) -> Vec<&T> {
        let mut items = BTreeMap::new();
        for id in self.destinations.list_advancing_transfers() {
            if let State::Waiting { item, .. } = &self.transfers[&id].state {
                items.insert(id.flow_id, item);
            }
        }
        items.into_values().collect()
    }

    /// Returns how many bytes each recent sender may have unanswered without a grant.
    pub fn get_standing_window_bytes(&self, now: Duration) -> usize {
        let total_bytes = self.window.get_window_bytes().max(self.headroom.get_headroom_bytes(now) as usize);
        total_bytes / self.senders.get_count().max(1)
    }

    /// Returns whether many flows wait, as in a checkpoint. A program that copies data is one flow.
    pub(crate) fn has_shared_backlog(&self) -> bool {
        self.senders.get_count() >= BACKLOG_SENDER_COUNT_MIN
            && self.counters.waiting_bytes >= self.window.get_window_bytes() as u64
    }

    /// Records a large payload, granted or not, whose last byte arrived `duration` after its header was read. Returns the
    /// standing window if the payload was delayed and no longer fits in it.
    pub fn record_arrival(&mut self, now: Duration, byte_count: usize, duration: Duration) -> Option<usize> {
        let is_delayed = self.headroom.record_arrival(now, byte_count, duration);
        Some(self.get_standing_window_bytes(now)).filter(|&window_bytes| is_delayed && window_bytes < byte_count)
    }

    /// Returns the totals up to the last [`Self::poll_grant`].
    pub fn get_counters(&self) -> LinkCounters {
        LinkCounters { window_bytes: self.window.get_window_bytes() as u64, ..self.counters }
    }

    fn remove_late_charge(&mut self, id: TransferId) {
        if self.charged_late.remove(&id) {
            let Transfer { byte_count, destination_id, .. } = self.transfers[&id];
            self.destinations.remove_charge(destination_id, byte_count);
        }
    }

    fn release_grant(&mut self, id: TransferId, byte_count: usize, destination_id: usize) {
        let was_in_flight = self.in_flight.remove(&id);
        if was_in_flight {
            self.in_flight_bytes -= byte_count;
        } else {
            self.change_late_count(id.flow_id, -1);
        }
        if was_in_flight || self.charged_late.remove(&id) {
            self.destinations.remove_charge(destination_id, byte_count);
        }
    }

    fn change_late_count(&mut self, flow_id: u64, change: isize) {
        self.update_flow(flow_id, |flow| {
            flow.late_count = flow.late_count.checked_add_signed(change).expect("only a late grant lowers the count");
        });
    }

    /// A flow's waiting transfers leave their queues when `update` blocks it, and return when it unblocks it.
    fn update_flow(&mut self, flow_id: u64, update: impl FnOnce(&mut Flow)) {
        let flow = self.flows.get_mut(&flow_id).expect("a flow outlives its transfers");
        let was_blocked = flow.is_blocked();
        update(flow);
        if was_blocked == flow.is_blocked() {
            return;
        }
        for (&id, transfer) in self.transfers.range(get_id_range(flow_id)) {
            let State::Waiting { tag, .. } = transfer.state else { continue };
            let has_changed = self.destinations.set_queued(transfer.destination_id, (tag, id), was_blocked);
            assert!(has_changed, "{id:?} must be queued exactly while its flow is not blocked");
        }
    }
}

fn get_id_range(flow_id: u64) -> std::ops::RangeInclusive<TransferId> {
    TransferId { flow_id, request_id: 0 }..=TransferId { flow_id, request_id: u64::MAX }
}

impl SenderCounts {
    fn get_count(&self) -> usize {
        self.current.max(self.previous)
    }

    fn record_sender(&mut self, now: Duration, flow: &mut Flow) {
        let period = now.as_secs() / STANDING_WINDOW_LIFETIME.as_secs();
        if period != self.period {
            *self = Self { period, current: 0, previous: if period == self.period + 1 { self.current } else { 0 } };
        }
        self.current += usize::from(flow.counted_period.replace(period) != Some(period));
    }
}
