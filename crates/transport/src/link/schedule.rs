//! Decides which transfers may use one direction of a server's link. No I/O.
//!
//! A *flow* is a connection, and a *transfer* is one of its payloads. The [`Hierarchy`] orders the transfers, and the
//! windows of the link, of their disk and of their host admit them. A grant reserves nothing: without progress it becomes
//! *late* and stops counting against the link, and its flow gets no further grant until it ends. A paused peer so delays nobody
//! for longer than one timeout (I1). Many paused peers are found together by a probe, and their flows are *suspended*.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashMap;

use super::disks::Disks;
use super::flow::{Charge, Flow, Grant, State, Transfer};
use super::headroom::Headroom;
use super::hierarchy::{Hierarchy, QueueEntry};
use super::host::Host;
use super::transfer::{TrafficClass, TransferAttributes, TransferId};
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
/// Fewer grants need no timer, unless a transfer waits.
const WATCHED_GRANT_COUNT_MIN: usize = 4;
const BACKLOG_SENDER_COUNT_MIN: usize = 16;
/// While the link carries nothing, a grant lasts for that time divided by this. So a partition that heals releases few.
const STALL_DIVISOR: u32 = 16;
/// All servers answer a restart's first fetches at once.
const INITIAL_READER_WINDOW_BYTES: usize = 128 << 10;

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
    /// The time for which a transfer was waiting for the link, and not for its disk or host.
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
    flows: HashMap<u64, Flow<T>>,
    hosts: HashMap<u64, Host>,
    is_egress: bool,
    disks: Disks,
    /// Queues the waiting transfers of the flows that are not blocked.
    hierarchy: Hierarchy,
    /// The granted transfers that are not late.
    in_flight: BTreeSet<TransferId>,
    in_flight_bytes: usize,
    /// The late transfers that still count against their host.
    charged_late: BTreeSet<TransferId>,
    /// The late transfers that count only while their host is congested, each with the time at which that ends.
    uncharged_late: BTreeMap<TransferId, Duration>,
    /// The last granted transfer, and the bytes that its flow may still add to it.
    quantum: Option<(TransferId, usize)>,
    last_grant_time: Duration,
    last_progress_time: Duration,
    backlog_start_time: Option<Duration>,
    senders: SenderCounts,
    counters: LinkCounters,
}

#[derive(Default)]
struct SenderCounts {
    period: u64,
    current: usize,
    previous: usize,
}

/// Call [`Self::poll_grant`] after each change. Unknown transfers are ignored.
impl<T> LinkSchedule<T> {
    /// Returns the schedule of the payloads that a server receives.
    pub fn for_ingress() -> Self {
        Self {
            window: CongestionWindow::default(),
            headroom: Headroom::default(),
            flows: HashMap::default(),
            hosts: HashMap::default(),
            is_egress: false,
            disks: Disks::default(),
            hierarchy: Hierarchy::default(),
            in_flight: BTreeSet::new(),
            in_flight_bytes: 0,
            charged_late: BTreeSet::new(),
            uncharged_late: BTreeMap::new(),
            quantum: None,
            last_grant_time: Duration::ZERO,
            last_progress_time: Duration::ZERO,
            backlog_start_time: None,
            senders: SenderCounts::default(),
            counters: LinkCounters::default(),
        }
    }

    /// Returns the schedule of a server's replies.
    pub fn for_egress() -> Self {
        Self { is_egress: true, ..Self::for_ingress() }
    }

    /// Adds a flow with a new id. `host_id` is equal for the flows of one peer host.
    pub fn add_flow(&mut self, flow_id: u64, class: TrafficClass, host_id: u64) {
        let window_bytes = if self.is_egress { INITIAL_READER_WINDOW_BYTES } else { usize::MAX };
        self.hosts.entry(host_id).or_insert_with(|| Host::new(window_bytes)).flow_count += 1;
        assert!(self.flows.insert(flow_id, Flow::new(class, host_id)).is_none(), "flow_id={flow_id} is in use");
    }

    /// Removes a flow with all its transfers.
    pub fn remove_flow(&mut self, flow_id: u64) {
        while let Some(transfer) = self.flows.get(&flow_id).and_then(|flow| flow.transfers.back()) {
            self.remove_transfer(TransferId { flow_id, request_id: transfer.request_id });
        }
        let Some(flow) = self.flows.remove(&flow_id) else { return };
        flow.leaf.inspect(|&(_, leaf)| self.hierarchy.release_leaf(leaf));
        let host = get_host(&mut self.hosts, &flow);
        host.flow_count -= 1;
        if host.flow_count == 0 {
            assert_eq!(host.charged_bytes + host.uncharged_bytes, 0, "a host without flows has no transfers");
            self.hosts.remove(&flow.host_id);
        }
    }

    /// Queues a transfer. Returns `item` if the flow is unknown or `id` is in use.
    pub fn add_transfer(
        &mut self,
        now: Duration,
        id: TransferId,
        attributes: TransferAttributes,
        item: T,
    ) -> Result<(), T> {
        let TransferAttributes { byte_count, container, disk_id } = attributes;
        let flow = self.flows.get_mut(&id.flow_id).filter(|flow| flow.search_transfer(id.request_id).is_err());
        let Some(flow) = flow else { return Err(item) };
        let leaf = match flow.leaf {
            Some((last_container, leaf)) if last_container == container => leaf,
            last_leaf => {
                let leaf = self.hierarchy.acquire_leaf(flow.class, container, flow.host_id);
                last_leaf.inspect(|&(_, last_leaf)| self.hierarchy.release_leaf(last_leaf));
                (flow.leaf, flow.last_tag) = (Some((container, leaf)), 0);
                leaf
            }
        };
        let (leaf, disk_index) = (self.hierarchy.retain_leaf(leaf), self.disks.get_or_add_index(disk_id));
        self.queue_transfer(now, id, Charge { byte_count, leaf, disk_index }, item);
        Ok(())
    }

    fn queue_transfer(&mut self, now: Duration, id: TransferId, charge: Charge, item: T) {
        if now > self.last_grant_time + self.window.get_grant_timeout() && !self.has_queued_transfers() {
            // A link without work was idle, and not stalled.
            self.last_progress_time = now;
            if now > self.last_grant_time + WINDOW_LIFETIME {
                self.window = CongestionWindow::default();
            }
        }
        let flow = get_flow(&mut self.flows, id.flow_id);
        self.senders.record_sender(now, flow);
        let tag = allocate_tag(&self.hierarchy, flow, charge);
        let index = flow.search_transfer(id.request_id).expect_err("the id is unused");
        flow.transfers
            .insert(index, Transfer { request_id: id.request_id, charge, state: State::Waiting { tag, item } });
        self.counters.waiting_bytes += charge.byte_count as u64;
        if !flow.is_blocked() {
            self.set_queued((tag, id), charge, true);
        }
    }

    fn set_queued(&mut self, entry: QueueEntry, charge: Charge, is_queued: bool) {
        let disk = self.disks.get_disk(charge.disk_index);
        if is_queued {
            disk.queued_count += 1;
            self.hierarchy.add_entry(charge.leaf, charge.disk_index, entry, charge.byte_count);
        } else {
            disk.queued_count -= 1;
            self.hierarchy.remove_entry(charge.leaf, charge.disk_index, entry);
        }
    }

    fn has_queued_transfers(&self) -> bool {
        self.disks.iter_queued_indexes().next().is_some()
    }

    /// Returns the next transfer that may start.
    pub fn poll_grant(&mut self, now: Duration) -> Option<(TransferId, T)> {
        if let Some(start_time) = self.backlog_start_time.take() {
            self.counters.backlog_duration += now.saturating_sub(start_time);
        }
        let continuation = self.continue_quantum(now);
        let (id, quantum_bytes) = continuation.or_else(|| Some((self.find_next_transfer(now)?, QUANTUM_BYTES)))?;
        let flow = get_flow(&mut self.flows, id.flow_id);
        let transfer = flow.find_transfer(id.request_id).expect("a queued transfer exists");
        let grant = Grant { grant_time: now, start_time: None, progress_time: now, has_loss: false };
        let State::Waiting { tag, item } = std::mem::replace(&mut transfer.state, State::Granted(grant)) else {
            unreachable!("only waiting transfers are queued");
        };
        let charge @ Charge { byte_count, leaf, disk_index } = transfer.charge;
        get_host(&mut self.hosts, flow).charged_bytes += byte_count;
        self.disks.get_disk(disk_index).charged_bytes += byte_count;
        self.set_queued((tag, id), charge, false);
        self.hierarchy.record_grant(leaf, byte_count);
        if continuation.is_none() {
            // With the finish tag instead, a new small transfer would wait for all large ones that have the same tag.
            self.hierarchy.advance_virtual_time(leaf, tag - byte_count as u64);
        }
        self.quantum = quantum_bytes.checked_sub(byte_count).filter(|&bytes| bytes > 0).map(|bytes| (id, bytes));
        self.window.record_grant(byte_count);
        // A sender's queue is in its own kernel. That of a reader's link is in a switch, which drops packets.
        if !self.is_egress {
            self.window.set_sending_host_count(self.hierarchy.get_queued_leaf_count());
        }
        self.counters.waiting_bytes -= byte_count as u64;
        self.in_flight_bytes += byte_count;
        self.in_flight.insert(id);
        self.last_grant_time = now;
        Some((id, item))
    }

    /// Returns the transfer that follows the last granted one in its flow, if it fits in the rest of the quantum.
    fn continue_quantum(&mut self, now: Duration) -> Option<(TransferId, usize)> {
        let (last_id, remaining_bytes) = self.quantum.take()?;
        let flow = self.flows.get(&last_id.flow_id).filter(|flow| !flow.is_blocked())?;
        let Transfer { request_id, charge, state } =
            flow.transfers.get(flow.search_transfer(last_id.request_id).ok()? + 1)?;
        let is_admitted = matches!(state, State::Waiting { .. })
            && charge.byte_count <= remaining_bytes
            && self.disks.has_room(charge.disk_index, self.window.get_disk_bytes_max())
            && self.hosts[&flow.host_id].has_room(now);
        is_admitted.then_some((TransferId { request_id: *request_id, ..last_id }, remaining_bytes))
    }

    /// Returns the first transfer whose disk and host have room, if the link has room too.
    fn find_next_transfer(&mut self, now: Duration) -> Option<TransferId> {
        let disk_bytes_max = self.window.get_disk_bytes_max();
        let has_disk_room = |index| self.disks.has_room(index, disk_bytes_max);
        let find_entry = || self.hierarchy.find_entry(|host_id| self.hosts[&host_id].has_room(now), has_disk_room);
        let Some((_, id)) = self.disks.iter_queued_indexes().any(has_disk_room).then(find_entry).flatten() else {
            if self.has_queued_transfers() {
                self.window.record_full_destinations();
            }
            return None;
        };
        if self.in_flight_bytes >= self.window.get_window_bytes() {
            self.window.record_limit();
            self.backlog_start_time = Some(now);
            return None;
        }
        Some(id)
    }

    /// Records that more bytes of a granted transfer have crossed the link.
    pub fn record_progress(&mut self, now: Duration, id: TransferId) {
        let Some(flow) = self.flows.get_mut(&id.flow_id) else { return };
        let Some(Transfer { charge, state: State::Granted(grant), .. }) = flow.find_transfer(id.request_id) else {
            return;
        };
        (self.last_progress_time, grant.progress_time) = (now, now);
        if grant.start_time.is_none() {
            grant.start_time = Some(now);
            let queue_delay = self.window.record_start(charge.byte_count, now.saturating_sub(grant.grant_time));
            if self.in_flight.contains(&id) {
                get_host(&mut self.hosts, flow).record_start(queue_delay);
            }
        }
    }

    /// Records that a granted transfer has lost a packet.
    pub fn record_loss(&mut self, id: TransferId) {
        if let Some(Transfer { state: State::Granted(grant), .. }) = self.find_transfer(id) {
            grant.has_loss = true;
        }
    }

    /// Records that a packet from a flow's host was lost.
    pub(crate) fn record_host_loss(&mut self, now: Duration, flow_id: u64) {
        self.flows.get(&flow_id).inspect(|flow| get_host(&mut self.hosts, flow).record_loss(now));
    }

    /// Records that all bytes have crossed the link. They count against their disk until the transfer is removed.
    pub fn record_delivery(&mut self, now: Duration, id: TransferId) {
        self.record_progress(now, id);
        let Some(flow) = self.flows.get_mut(&id.flow_id) else { return };
        let Some(transfer) = flow.find_transfer(id.request_id) else { return };
        let State::Granted(Grant { start_time: Some(start_time), has_loss, .. }) = transfer.state else { return };
        transfer.state = State::Delivered;
        let charge @ Charge { byte_count, disk_index, .. } = transfer.charge;
        self.window.record_delivery(now.saturating_sub(start_time), has_loss);
        let host = get_host(&mut self.hosts, flow);
        if self.in_flight.contains(&id) && !host.is_congested(now) {
            host.enlarge_window(byte_count);
        }
        self.disks.get_disk(disk_index).charged_bytes += byte_count;
        self.release_grant(id, charge);
        self.counters.delivered_bytes += byte_count as u64;
        self.counters.delivered_count += 1;
        self.counters.loss_count += u64::from(has_loss);
    }

    /// Ends a transfer in any state. Returns its item if it was still waiting.
    pub fn remove_transfer(&mut self, id: TransferId) -> Option<T> {
        let flow = self.flows.get_mut(&id.flow_id)?;
        let Transfer { charge, state, .. } = flow.take_transfer(id.request_id)?;
        let mut waiting_item = None;
        match state {
            State::Waiting { tag, item } => {
                refund_tag(flow, charge);
                if !flow.is_blocked() {
                    self.set_queued((tag, id), charge, false);
                }
                self.counters.waiting_bytes -= charge.byte_count as u64;
                waiting_item = Some(item);
            }
            State::Granted(_) => {
                self.release_grant(id, charge);
            }
            State::Delivered => {
                let disk = self.disks.get_disk(charge.disk_index);
                disk.charged_bytes -= charge.byte_count;
                disk.has_advanced = true;
            }
        }
        self.hierarchy.release_leaf(charge.leaf);
        waiting_item
    }

    /// Queues a granted transfer again, without charging its flow twice.
    pub(crate) fn renew_grant(&mut self, now: Duration, id: TransferId, item: T) {
        let Some(&mut Transfer { charge, state: State::Granted(_), .. }) = self.find_transfer(id) else { return };
        self.hierarchy.retain_leaf(charge.leaf);
        self.remove_transfer(id);
        refund_tag(get_flow(&mut self.flows, id.flow_id), charge);
        self.counters.renewal_count += 1;
        self.queue_transfer(now, id, charge, item);
    }

    /// Like [`Self::remove_transfer`], but leaves a transfer that has been granted.
    pub fn remove_waiting_transfer(&mut self, id: TransferId) -> Option<T> {
        matches!(self.find_transfer(id)?.state, State::Waiting { .. }).then(|| self.remove_transfer(id))?
    }

    /// Makes the grants late that have had no progress for their timeout. Call it after `compute_expiry_delay` while
    /// [`Self::has_waiting_transfers`].
    pub fn expire_grants(&mut self, now: Duration) {
        for id in Vec::from_iter(self.charged_late.iter().copied()) {
            let (charge, Grant { grant_time, .. }) = self.get_grant(id);
            let host = get_host(&mut self.hosts, &self.flows[&id.flow_id]);
            let is_stalled = |flow: &Flow<T>| flow.late_count > 0 && flow.is_waiting_for_network;
            let is_exempt = now >= grant_time + SINGLE_FLOW_CHARGE_TIMEOUT
                && host.try_exempt_flow(id.flow_id, |flow_id| self.flows.get(&flow_id).is_some_and(is_stalled));
            if is_exempt || now >= grant_time + HOST_CHARGE_TIMEOUT {
                self.remove_late_charge(id, charge);
            }
        }
        let expired = self.uncharged_late.iter().filter(|&(_, &end_time)| now >= end_time);
        for id in Vec::from_iter(expired.map(|(&id, _)| id)) {
            let (charge, _) = self.get_grant(id);
            self.remove_late_charge(id, charge);
        }
        let timeout = self.compute_grant_timeout(now);
        for id in Vec::from_iter(self.in_flight.iter().copied()) {
            let (charge, grant) = self.get_grant(id);
            if now >= grant.progress_time + timeout {
                self.expire_grant(now, id, charge, grant);
            }
        }
    }

    fn compute_grant_timeout(&self, now: Duration) -> Duration {
        let stall_duration = now.saturating_sub(self.last_progress_time);
        (stall_duration / STALL_DIVISOR).clamp(self.window.get_grant_timeout(), GRANT_TIMEOUT_MAX)
    }

    /// Returns the time until a present or future grant can become late.
    pub(crate) fn compute_expiry_delay(&mut self, now: Duration) -> Duration {
        let ids = Vec::from_iter(self.in_flight.iter().copied());
        let progress_time = ids.into_iter().map(|id| self.get_grant(id).1.progress_time).fold(now, Duration::min);
        (progress_time + self.compute_grant_timeout(now)).saturating_sub(now)
    }

    /// Returns whether a peer can be paused although its transfers end in time, because its kernel accepts them.
    pub(crate) fn is_egress(&self) -> bool {
        self.is_egress
    }

    fn expire_grant(&mut self, now: Duration, id: TransferId, charge: Charge, grant: Grant) {
        if self.last_progress_time <= grant.grant_time {
            self.window.record_idle_grant(charge.byte_count);
        }
        self.release_grant(id, charge);
        self.counters.late_count += 1;
        self.window.record_late_grant();
        self.update_flow(id.flow_id, |flow| flow.late_count += 1);
        let flow = &self.flows[&id.flow_id];
        let host = get_host(&mut self.hosts, flow);
        if grant.start_time.is_none() {
            host.record_start(now - grant.grant_time);
        }
        if flow.is_waiting_for_network {
            self.charged_late.insert(id);
            host.charged_bytes += charge.byte_count;
        } else {
            self.uncharged_late.insert(id, now + HOST_CHARGE_TIMEOUT);
            host.uncharged_bytes += charge.byte_count;
        }
        if flow.is_waiting_for_network || host.is_congested(now) {
            host.halve_window();
        } else {
            host.enlarge_window(charge.byte_count);
        }
    }

    /// A suspended flow gets no grant. It resumes at the current virtual time, so that it overtakes no other flow.
    pub(crate) fn set_suspended(&mut self, flow_id: u64, is_suspended: bool) {
        let Some(flow) = self.flows.get_mut(&flow_id) else { return };
        if flow.is_suspended {
            flow.last_tag = 0;
            let mut transfers = std::mem::take(&mut flow.transfers);
            for transfer in &mut transfers {
                if let State::Waiting { tag, .. } = &mut transfer.state {
                    *tag = allocate_tag(&self.hierarchy, flow, transfer.charge);
                }
            }
            flow.transfers = transfers;
        }
        self.update_flow(flow_id, |flow| flow.is_suspended = is_suspended);
    }

    pub(crate) fn has_transfers(&self, flow_id: u64) -> bool {
        self.flows.get(&flow_id).is_some_and(|flow| !flow.transfers.is_empty())
    }

    /// Records whether a flow's granted transfers wait for the network. Otherwise they wait for the peer's process, and
    /// do not count against its host once they are late.
    pub(crate) fn set_waiting_for_network(&mut self, flow_id: u64, is_waiting: bool) {
        self.flows.entry(flow_id).and_modify(|flow| flow.is_waiting_for_network = is_waiting);
        if !is_waiting {
            for id in Vec::from_iter(self.charged_late.range(get_id_range(flow_id)).copied()) {
                let (charge, _) = self.get_grant(id);
                self.remove_late_charge(id, charge);
            }
        }
    }

    /// Returns whether an expiry could admit a transfer, or show that a host is congested.
    pub(crate) fn is_expiry_needed(&self) -> bool {
        self.has_waiting_transfers() || self.in_flight.len() >= WATCHED_GRANT_COUNT_MIN
    }

    /// Returns whether any transfer waits for a grant.
    pub fn has_waiting_transfers(&self) -> bool {
        self.counters.waiting_bytes > 0
    }

    /// Returns the ids of the congested hosts.
    pub(crate) fn list_congested_hosts(&self, now: Duration) -> Vec<u64> {
        self.hosts.iter().filter(|(_, host)| host.is_congested(now)).map(|(&host_id, _)| host_id).collect()
    }

    /// Returns the item of the first transfer that waits for a congested host.
    pub(crate) fn find_congested_item(&mut self, now: Duration) -> Option<&T> {
        let (_, id) = self.hierarchy.find_entry(|host_id| self.hosts[&host_id].is_congested(now), |_| true)?;
        match &self.find_transfer(id)?.state {
            State::Waiting { item, .. } => Some(item),
            _ => None,
        }
    }

    /// Returns the id of each flow with a waiting transfer, and whether it is a sender or its host is congested.
    pub(crate) fn list_waiting_flows(&self, now: Duration) -> Vec<(u64, bool)> {
        let is_waiting = |transfer: &Transfer<T>| matches!(transfer.state, State::Waiting { .. });
        let flows = self.flows.iter().filter(|(_, flow)| flow.transfers.iter().any(is_waiting));
        flows.map(|(&id, flow)| (id, !self.is_egress || self.hosts[&flow.host_id].is_congested(now))).collect()
    }

    /// Returns one item of each flow whose queue advances, in any order, and whether its host is congested. A disk, or without
    /// one the link, advances if it has handled a transfer since the last call. A congested host advances while the disk has room.
    pub(crate) fn list_advancing_items(&mut self, now: Duration) -> Vec<(&T, bool)> {
        let (advances, disk_bytes_max) = (self.disks.take_advances(), self.window.get_disk_bytes_max());
        let items = self.flows.values().filter(|flow| !flow.is_blocked()).filter_map(|flow| {
            flow.transfers.iter().find_map(|Transfer { charge: Charge { disk_index, .. }, state, .. }| {
                let State::Waiting { item, .. } = state else { return None };
                let is_congested = self.hosts[&flow.host_id].is_congested(now);
                let is_advancing =
                    advances[*disk_index] || is_congested && self.disks.has_room(*disk_index, disk_bytes_max);
                is_advancing.then_some((item, is_congested))
            })
        });
        items.collect()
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

    #[cfg(test)]
    pub(super) fn has_granted(&mut self, id: TransferId) -> bool {
        self.find_transfer(id).is_some_and(|transfer| !matches!(transfer.state, State::Waiting { .. }))
    }

    #[cfg(test)]
    pub(super) fn is_empty(&self) -> bool {
        self.flows.len() + self.hosts.len() + self.hierarchy.count_nodes() + self.in_flight_bytes == 0
    }

    fn find_transfer(&mut self, id: TransferId) -> Option<&mut Transfer<T>> {
        self.flows.get_mut(&id.flow_id)?.find_transfer(id.request_id)
    }

    fn get_grant(&mut self, id: TransferId) -> (Charge, Grant) {
        match self.find_transfer(id) {
            Some(&mut Transfer { charge, state: State::Granted(grant), .. }) => (charge, grant),
            _ => unreachable!("only granted transfers are in flight or late"),
        }
    }

    fn remove_late_charge(&mut self, id: TransferId, charge: Charge) {
        let host = get_host(&mut self.hosts, &self.flows[&id.flow_id]);
        if self.charged_late.remove(&id) {
            host.charged_bytes -= charge.byte_count;
        } else if self.uncharged_late.remove(&id).is_some() {
            host.uncharged_bytes -= charge.byte_count;
        }
    }

    fn release_grant(&mut self, id: TransferId, charge: Charge) {
        if self.in_flight.remove(&id) {
            self.in_flight_bytes -= charge.byte_count;
            self.hierarchy.record_release(charge.leaf, charge.byte_count);
            self.disks.get_disk(charge.disk_index).charged_bytes -= charge.byte_count;
            get_host(&mut self.hosts, &self.flows[&id.flow_id]).charged_bytes -= charge.byte_count;
        } else {
            self.remove_late_charge(id, charge);
            self.update_flow(id.flow_id, |flow| flow.late_count -= 1);
        }
    }

    /// A flow's waiting transfers leave their queues when `update` blocks it, and return when it unblocks it.
    fn update_flow(&mut self, flow_id: u64, update: impl FnOnce(&mut Flow<T>)) {
        let flow = get_flow(&mut self.flows, flow_id);
        let was_blocked = flow.is_blocked();
        update(flow);
        if was_blocked == flow.is_blocked() {
            return;
        }
        let get_entry = |transfer: &Transfer<T>| match transfer.state {
            State::Waiting { tag, .. } => {
                Some(((tag, TransferId { flow_id, request_id: transfer.request_id }), transfer.charge))
            }
            _ => None,
        };
        for (entry, charge) in Vec::from_iter(flow.transfers.iter().filter_map(get_entry)) {
            self.set_queued(entry, charge, was_blocked);
        }
    }
}

fn get_flow<T>(flows: &mut HashMap<u64, Flow<T>>, flow_id: u64) -> &mut Flow<T> {
    flows.get_mut(&flow_id).expect("a flow outlives its transfers")
}

fn get_host<'a, T>(hosts: &'a mut HashMap<u64, Host>, flow: &Flow<T>) -> &'a mut Host {
    hosts.get_mut(&flow.host_id).expect("a host outlives its flows")
}

/// Returns the virtual time at which a transfer would end. It follows the earlier ones of its flow in the flow's latest leaf.
fn allocate_tag<T>(hierarchy: &Hierarchy, flow: &mut Flow<T>, charge: Charge) -> u64 {
    let virtual_time = hierarchy.get_virtual_time(charge.leaf);
    if !flow.has_leaf(charge.leaf) {
        return virtual_time + charge.byte_count as u64;
    }
    flow.last_tag = flow.last_tag.max(virtual_time) + charge.byte_count as u64;
    flow.last_tag
}

fn refund_tag<T>(flow: &mut Flow<T>, charge: Charge) {
    if flow.has_leaf(charge.leaf) {
        flow.last_tag = flow.last_tag.saturating_sub(charge.byte_count as u64);
    }
}

fn get_id_range(flow_id: u64) -> std::ops::RangeInclusive<TransferId> {
    TransferId { flow_id, request_id: 0 }..=TransferId { flow_id, request_id: u64::MAX }
}

impl SenderCounts {
    fn get_count(&self) -> usize {
        self.current.max(self.previous)
    }

    fn record_sender<T>(&mut self, now: Duration, flow: &mut Flow<T>) {
        let period = now.as_secs() / STANDING_WINDOW_LIFETIME.as_secs();
        if period != self.period {
            *self = Self { period, current: 0, previous: if period == self.period + 1 { self.current } else { 0 } };
        }
        self.current += usize::from(flow.counted_period.replace(period) != Some(period));
    }
}
