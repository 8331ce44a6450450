//! The outstanding store requests of one stripe.
//!
//! An overdue fragment is offered to a substitute too, and keeps its position in its holder's queue. The first server to
//! grant it gets the payload, and the first to give a receipt becomes the holder. The other requests are then cancelled.
//! A payload that they have delivered is garbage, like that of a failed write.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};

use epochstore_placement::Placement;
use epochstore_protocol::{
    CopyId, Error, FragmentId, FragmentRequest, MEMBER_COUNT_MAX, MapVersion, Request, Response, Result, ServerId,
    StripeScope,
};
use epochstore_stripe::EncodedFragment;
use epochstore_transport::{PayloadOffer, PayloadTimes, Reply};
use smallvec::SmallVec;
use tokio::time::Instant;

use super::deadlines::{DIAL_DELAY_MIN, Deadlines, FragmentProgress, list_slow_transfers};
use super::domain_spread::DomainSpread;
use super::receipts::ReceiptTable;
use super::store::Permits;
use crate::Session;
use crate::call::{Call, TimedOut, describe_server, make_unexpected_reply_error};
use crate::watchdog::{LaggingServers, SUSPICION_TIMEOUT};

/// Upper bound of the concurrent requests for one fragment.
const REQUEST_COUNT_MAX: usize = 4;

pub(super) struct FragmentCalls<'a> {
    session: &'a Session,
    scope: StripeScope,
    /// See [`FragmentRequest::Store`].
    write_bytes: u64,
    fragments: Vec<EncodedFragment>,
    /// The oldest first.
    calls: Vec<FragmentCall>,
    /// The map under which any choice of one call per fragment gives well-placed holders.
    map_version: MapVersion,
    start_time: Instant,
    /// One for each receipt, and its server.
    samples: Vec<PayloadTimes>,
    sample_servers: SmallVec<[ServerId; MEMBER_COUNT_MAX]>,
    /// The servers that have refused a fragment as substitutes, or may have a copy of one that is garbage.
    excluded_servers: Vec<ServerId>,
    /// How many payloads were offered again after they had been sent.
    duplicate_count: usize,
    /// Whether every reply wakes the task, because a deadline may be near.
    is_watched: bool,
    /// Whether a fragment has lost its last call without a `failure`.
    is_resend_needed: bool,
    pub failure: Option<Error>,
    pub has_new_receipt: bool,
    /// The holder that has failed or was replaced, or else the last one whose reply was pending.
    pub awaited_server: Option<ServerId>,
}

struct FragmentCall {
    index: u8,
    call: Call,
    offer: PayloadOffer,
    request_time: Instant,
}

impl FragmentCall {
    fn get_server(&self) -> ServerId {
        self.call.instance.server
    }
}

impl<'a> FragmentCalls<'a> {
    pub fn new(session: &'a Session, scope: StripeScope, write_bytes: u64) -> Self {
        Self {
            session,
            scope,
            write_bytes,
            fragments: Vec::new(),
            calls: Vec::new(),
            map_version: MapVersion(0),
            start_time: Instant::now(),
            samples: Vec::new(),
            sample_servers: SmallVec::new(),
            excluded_servers: Vec::new(),
            duplicate_count: 0,
            is_watched: false,
            is_resend_needed: false,
            failure: None,
            has_new_receipt: false,
            awaited_server: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn has_fragments(&self) -> bool {
        !self.fragments.is_empty()
    }

    pub fn set_fragments(&mut self, fragments: Vec<EncodedFragment>) {
        self.calls.reserve_exact(fragments.len());
        self.samples.reserve_exact(fragments.len());
        (self.fragments, self.start_time) = (fragments, Instant::now());
    }

    /// Starts a call for each fragment that has neither a receipt nor a call that is valid under `placement`.
    pub fn send_missing_fragments(&mut self, placement: &Placement, receipts: &ReceiptTable) -> Result<()> {
        if std::mem::replace(&mut self.map_version, placement.get_map().version) != self.map_version {
            self.cancel_misplaced_calls(placement, receipts);
        }
        self.is_resend_needed = false;
        let outstanding = self.calls.iter().fold(0u32, |mask, call| mask | 1 << call.index);
        let avoided = self.session.shared.budgets.slow_holders.list_avoided_servers(Instant::now());
        for index in receipts.iter_missing_indexes().filter(|index| outstanding & 1 << index == 0) {
            let holder = receipts.get_holder(index).server;
            let substitute =
                avoided.contains(&holder).then(|| self.choose_substitute(placement, receipts, index, &avoided));
            let (server, offer) = (substitute.flatten().unwrap_or(holder), PayloadOffer::default());
            self.start_call(placement, receipts, index, server, offer.clone())?;
            self.is_watched |= offer.get_times().is_none() && self.has_spare_member(placement);
        }
        Ok(())
    }

    fn has_spare_member(&self, placement: &Placement) -> bool {
        placement.get_layout(self.scope.group).members.len() > self.fragments.len()
    }

    fn cancel_misplaced_calls(&mut self, placement: &Placement, receipts: &ReceiptTable) {
        let layout = placement.get_layout(self.scope.group);
        for call in std::mem::take(&mut self.calls) {
            let (server, holder) = (call.get_server(), receipts.get_holder(call.index));
            let has_room = |others: &[ServerId]| {
                layout.iter_candidates(receipts.id, others).any(|candidate| candidate == server)
                    && self.compute_spread(placement, receipts).is_move_allowed(holder.server, server, others)
            };
            let is_valid = call.call.instance == holder
                || placement.get_map().get_instance(server) == Some(call.call.instance)
                    && !layout.is_avoided(server)
                    && has_room(&self.list_other_servers(receipts, call.index));
            if is_valid {
                self.calls.push(call);
            }
        }
    }

    /// Returns each server that holds, or may come to hold, another fragment than `index`.
    fn list_other_servers(&self, receipts: &ReceiptTable, index: u8) -> Vec<ServerId> {
        let indexes = (0..self.fragments.len() as u8).filter(|&other| other != index);
        let is_substitute = |call: &&FragmentCall| call.call.instance != receipts.get_holder(call.index);
        let substitute_calls = self.calls.iter().filter(|call| call.index != index).filter(is_substitute);
        (indexes.map(|other| receipts.get_holder(other).server).chain(substitute_calls.map(FragmentCall::get_server)))
            .collect()
    }

    fn compute_spread<'p>(&self, placement: &'p Placement, receipts: &ReceiptTable) -> DomainSpread<'p> {
        let holders = Vec::from_iter((0..self.fragments.len() as u8).map(|index| receipts.get_holder(index).server));
        DomainSpread::new(placement, &holders, receipts.shape.parity_count.into())
    }

    fn has_call(&self, server: ServerId) -> bool {
        self.calls.iter().any(|call| call.get_server() == server)
    }

    fn is_connected(&self, placement: &Placement, server: ServerId) -> bool {
        self.session.get_receive_age(placement, server).is_some()
    }

    /// Prefers a server to which the session has a connection, outside the holder's fault domain.
    fn choose_substitute(
        &self,
        placement: &Placement,
        receipts: &ReceiptTable,
        index: u8,
        avoided: &[ServerId],
    ) -> Option<ServerId> {
        let (spread, holder) = (self.compute_spread(placement, receipts), receipts.get_holder(index).server);
        let is_preferred = |server| !spread.is_same_domain(server, holder) && self.is_connected(placement, server);
        self.find_substitute(placement, receipts, index, |server| !avoided.contains(&server) && is_preferred(server))
            .or_else(|| self.find_substitute(placement, receipts, index, |server| !avoided.contains(&server)))
    }

    fn find_substitute(
        &self,
        placement: &Placement,
        receipts: &ReceiptTable,
        index: u8,
        is_included: impl Fn(ServerId) -> bool,
    ) -> Option<ServerId> {
        let (others, holder) = (self.list_other_servers(receipts, index), receipts.get_holder(index).server);
        let spread = self.compute_spread(placement, receipts);
        let is_excluded = |server| {
            !is_included(server)
                || self.excluded_servers.contains(&server)
                || self.has_call(server)
                || !spread.is_move_allowed(holder, server, &others)
        };
        let servers = [&others[..], &[holder]].concat();
        placement.get_layout(self.scope.group).choose_alternative(receipts.id, &servers, others.len(), is_excluded)
    }

    fn start_call(
        &mut self,
        placement: &Placement,
        receipts: &ReceiptTable,
        index: u8,
        server: ServerId,
        offer: PayloadOffer,
    ) -> Result<()> {
        let fragment = FragmentId { stripe: receipts.id, index };
        let request = FragmentRequest::Store(CopyId { fragment, generation: receipts.id.generation }, self.write_bytes);
        let request = Request::Fragment { map_version: placement.get_map().version, scope: self.scope, request };
        let (payload, request_time) = (self.fragments[usize::from(index)].parts.clone(), Instant::now());
        let call = Call::start_with_offer(self.session, placement, server, &request, payload, Some(offer.clone()))?;
        self.calls.push(FragmentCall { index, call, offer, request_time });
        Ok(())
    }

    /// Offers each overdue fragment to one more server, and requests a tick for the next deadline. Returns whether it
    /// has started a call.
    fn offer_overdue_fragments(&mut self, placement: &Placement, receipts: &ReceiptTable) -> bool {
        if !self.is_watched || matches!(self.failure, Some(Error::StaleMap { .. })) {
            return false;
        }
        let width = self.fragments.len();
        let Some(deadlines) = Deadlines::new(self.start_time, width, receipts.count_missing(), &self.samples) else {
            return false;
        };
        let (now, call_count, shared) = (Instant::now(), self.calls.len(), &*self.session.shared);
        let record_deadline = |deadline: Instant| shared.watchdog.request_tick(deadline - now);
        for index in receipts.iter_missing_indexes() {
            let mut calls = self.calls.iter().filter(|call| call.index == index);
            let request_count = calls.clone().count();
            let Some(latest) = calls.next_back() else { continue };
            let send_time = latest.offer.get_times().map(|times| times.send_time);
            if request_count >= REQUEST_COUNT_MAX || send_time.is_some() && self.duplicate_count >= width.div_ceil(2) {
                continue;
            }
            let progress = FragmentProgress { request_count, request_time: latest.request_time, send_time };
            let deadline = deadlines.compute_deadline(progress);
            if now < deadline {
                record_deadline(deadline);
                continue;
            }
            let offer = if send_time.is_some() { PayloadOffer::default() } else { latest.offer.clone() };
            let avoided = shared.budgets.slow_holders.list_avoided_servers(now);
            let holder = Some(receipts.get_holder(index).server).filter(|&holder| !self.has_call(holder));
            let Some(server) = self.choose_substitute(placement, receipts, index, &avoided).or(holder) else {
                continue;
            };
            let dial_time = deadlines.compute_dial_time(progress);
            if now < dial_time && !self.is_connected(placement, server) {
                record_deadline(dial_time);
            } else if self.start_call(placement, receipts, index, server, offer).is_ok() {
                self.duplicate_count += usize::from(send_time.is_some());
            }
        }
        self.calls.len() > call_count
    }

    /// Returns when all fragments have receipts, when the map has changed, when a fragment must be sent again, or when
    /// one has failed and only lagging servers are outstanding.
    pub async fn wait_for_replies(
        &mut self,
        placement: &Placement,
        receipts: &mut ReceiptTable,
        permits: &mut Permits<'_>,
    ) -> Result<(), TimedOut> {
        let shared = &*self.session.shared;
        loop {
            let mut event = pin!(shared.events.notified());
            if shared.maps.get_version() != self.map_version {
                return Ok(());
            }
            let lagging_servers = shared.watchdog.get_lagging_servers();
            let is_finished = poll_fn(|context| {
                let has_event = event.as_mut().poll(context).is_ready();
                self.is_watched |= has_event && self.has_spare_member(placement);
                if has_event || self.is_watched || self.poll_in_sequence(context, receipts, &lagging_servers).is_ready()
                {
                    self.poll_all(context, receipts);
                }
                if self.offer_overdue_fragments(placement, receipts) {
                    context.waker().wake_by_ref();
                }
                if self.calls.iter().all(|call| lagging_servers.binary_search(&call.get_server()).is_ok()) {
                    self.release_permits(receipts, permits);
                    if self.calls.is_empty() || self.failure.is_some() {
                        return Poll::Ready(true);
                    }
                }
                if self.is_resend_needed && self.failure.is_none() {
                    return Poll::Ready(true);
                }
                if has_event {
                    return Poll::Ready(false);
                }
                Poll::Pending
            });
            if is_finished.await {
                return Ok(());
            }
            self.check_timeouts(receipts)?;
            self.session.check_queued_timeout(permits.enqueue_time)?;
        }
    }

    /// Fails if all calls for one fragment have timed out.
    fn check_timeouts(&self, receipts: &ReceiptTable) -> Result<(), TimedOut> {
        receipts.iter_missing_indexes().try_for_each(|index| {
            let calls = self.calls.iter().filter(|call| call.index == index);
            calls.map(|call| call.call.check_timeout(self.session)).reduce(Result::or).unwrap_or(Ok(()))
        })
    }

    /// Lets other stripes proceed while this one waits only for a few lagging servers.
    fn release_permits(&self, receipts: &ReceiptTable, permits: &mut Permits<'_>) {
        let outstanding = self.calls.iter().fold(0u32, |mask, call| mask | 1 << call.index);
        // If more holders than this lag, the pool is saturated and must not be sent more.
        if (1..=receipts.shape.parity_count.into()).contains(&outstanding.count_ones()) {
            permits.in_flight = None;
            // The busiest server of a healthy pool lags too, and its window must still bound its queue.
            permits.window.take_if(|_| self.are_holders_suspected());
        }
    }

    fn are_holders_suspected(&self) -> bool {
        let placement = self.session.get_placement();
        (self.calls.iter())
            .all(|call| self.session.get_unresponsive_time(&placement, call.get_server()) >= SUSPICION_TIMEOUT)
    }

    /// Polls the calls to responsive servers, and stops at the first that is pending. Only that reply wakes the task,
    /// so 18 replies in random order cause 3.5 wakeups on average instead of 18.
    fn poll_in_sequence(
        &mut self,
        context: &mut Context<'_>,
        receipts: &mut ReceiptTable,
        lagging_servers: &LaggingServers,
    ) -> Poll<()> {
        while let Some(position) =
            self.calls.iter().rposition(|call| lagging_servers.binary_search(&call.get_server()).is_err())
        {
            std::task::ready!(self.poll_call(context, receipts, position));
        }
        Poll::Ready(())
    }

    fn poll_all(&mut self, context: &mut Context<'_>, receipts: &mut ReceiptTable) {
        // A receipt also removes the other calls for its fragment, and so may move polled ones to lower positions.
        for position in (0..self.calls.len()).rev() {
            if position < self.calls.len() {
                let _ = self.poll_call(context, receipts, position);
            }
        }
    }

    fn poll_call(&mut self, context: &mut Context<'_>, receipts: &mut ReceiptTable, position: usize) -> Poll<()> {
        let call = &mut self.calls[position];
        let reply = call.call.poll_reply(self.session, context);
        let is_holder = call.call.instance == receipts.get_holder(call.index);
        if is_holder && self.failure.is_none() && !matches!(reply, Poll::Ready(Ok(_))) {
            self.awaited_server = Some(call.get_server());
        }
        let reply = std::task::ready!(reply);
        let (call, shared) = (self.calls.remove(position), &*self.session.shared);
        let describe_holder = || describe_server(&self.session.get_placement(), call.get_server());
        let error = match reply {
            Ok(Reply { response: Response::Receipt { holder: receipt, window_bytes, target_count }, .. }) => {
                shared.data_connections.record_target_count(target_count);
                shared.budgets.windows.record_grant(call.get_server(), window_bytes);
                if receipt == call.call.instance {
                    self.accept_receipt(receipts, &call);
                    return Poll::Ready(());
                }
                self.session.request_map(MapVersion(0));
                Error::Unavailable(format!("{} answered as {receipt:?}", describe_holder()))
            }
            Ok(reply) => make_unexpected_reply_error("a fragment store", &reply.response),
            // A server with a failed disk is about to be replaced, and bytes damaged in transit can be sent again.
            Err(error @ (Error::Io(_) | Error::Corrupt(_))) => {
                Error::Unavailable(format!("{}: {error}", describe_holder()))
            }
            Err(error) => error,
        };
        match error {
            // Another call has sent the payload.
            Error::Aborted => {}
            // A stale map takes precedence, because the new map may also resolve the other failures.
            Error::StaleMap { .. } => self.failure = Some(error),
            // Only the holder's error can fail the write.
            _ if !is_holder => {
                shared.budgets.slow_holders.record_refusal(call.get_server(), call.request_time, Instant::now());
                self.excluded_servers.push(call.get_server());
            }
            _ if matches!(self.failure, Some(Error::StaleMap { .. })) => {}
            _ => self.failure = Some(error),
        }
        self.is_resend_needed |= self.calls.iter().all(|other| other.index != call.index);
        Poll::Ready(())
    }

    /// Makes the server of `winner` the holder of its fragment, and cancels the other calls for that.
    fn accept_receipt(&mut self, receipts: &mut ReceiptTable, winner: &FragmentCall) {
        let slow_holders = &self.session.shared.budgets.slow_holders;
        slow_holders.record_receipt(winner.get_server(), winner.request_time);
        receipts.replace_holder(winner.index, winner.call.instance);
        self.has_new_receipt |= receipts.record_receipt(winner.index, winner.call.instance);
        if let Some(times) = winner.offer.get_times() {
            self.samples.push(times);
            self.sample_servers.push(winner.get_server());
        }
        if receipts.is_complete() {
            for index in list_slow_transfers(&self.samples) {
                let PayloadTimes { send_time, reply_time, .. } = self.samples[index];
                slow_holders.record_delay(self.sample_servers[index], send_time, reply_time);
            }
        }
        for loser in self.calls.extract_if(.., |call| call.index == winner.index) {
            if loser.request_time < winner.request_time {
                for server in list_delayed_servers(self.session, &loser) {
                    slow_holders.record_delay(server, loser.request_time, Instant::now());
                }
            }
            if self.duplicate_count > 0 {
                self.excluded_servers.push(loser.get_server());
            }
        }
    }
}

/// Returns the server of an overtaken call. A late handshake is likely to be that of its whole fault domain.
fn list_delayed_servers(session: &Session, loser: &FragmentCall) -> Vec<ServerId> {
    let (placement, server) = (session.get_placement(), loser.get_server());
    let is_handshake_late =
        loser.request_time.elapsed() >= DIAL_DELAY_MIN && session.get_receive_age(&placement, server).is_none();
    let map = placement.get_map();
    match map.get_server(server).map(|entry| &entry.fault_domain).filter(|name| is_handshake_late && !name.is_empty()) {
        Some(name) => {
            map.iter_servers().filter(|(_, entry)| entry.fault_domain == *name).map(|(server, _)| server).collect()
        }
        None => vec![server],
    }
}
