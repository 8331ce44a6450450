//! The outstanding fetches of one stripe read.
//!
//! A healthy read needs every reply, so it waits for one fetch at a time, in the order of sending. It is then woken
//! about three times for 16 replies, and a watchdog tick visits one fetch. Once the read takes long or decodes around a
//! holder, it waits for all.

use std::collections::VecDeque;
use std::future::ready;
use std::task::{Context, Poll};

use epochstore_placement::Placement;
use epochstore_protocol::{
    Error, FragmentId, FragmentRequest, Request, Result, ServerId, StripeId, StripeLocation, StripeScope,
};
use epochstore_stripe::FetchPlan;
use epochstore_transport::{Payload, Reply};
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::Session;
use crate::call::Call;

/// A request to the holder of one fragment of a stripe.
pub(crate) trait HolderRequest {
    fn get_fragment_index(&self) -> u8;
    fn create_request(&self, stripe: StripeId) -> FragmentRequest;
}

impl HolderRequest for FetchPlan {
    fn get_fragment_index(&self) -> u8 {
        self.index
    }

    fn create_request(&self, stripe: StripeId) -> FragmentRequest {
        FragmentRequest::Fetch { fragment: FragmentId { stripe, index: self.index }, ranges: self.ranges.clone() }
    }
}

enum PendingReply<'a> {
    Sent(Call),
    /// An error, a part of a batch, or the repetitions of a request whose map was stale.
    Other(BoxFuture<'a, Result<Reply>>),
}

/// Its owner keeps the watchdog ticking, and calls [`Self::check_timeouts`] on each tick.
pub(crate) struct Fetches<'a, P> {
    session: &'a Session,
    scope: StripeScope,
    location: &'a StripeLocation,
    pending: VecDeque<(P, PendingReply<'a>)>,
    /// How many of the first pending fetches are waited for.
    awaited_count: usize,
}

impl<'a, P: HolderRequest> Fetches<'a, P> {
    pub fn start(session: &'a Session, scope: StripeScope, location: &'a StripeLocation, plans: Vec<P>) -> Self {
        let pending = VecDeque::with_capacity(plans.len());
        let mut fetches = Self { session, scope, location, pending, awaited_count: 1 };
        let placement = session.get_placement();
        plans.into_iter().for_each(|plan| fetches.send_fetch(&placement, plan));
        fetches
    }

    pub fn send_fetch(&mut self, placement: &Placement, plan: P) {
        let (holder, request) = create_request(self.location, &plan);
        let request = Request::Fragment { map_version: placement.get_map().version, scope: self.scope, request };
        let call = Call::start(self.session, placement, holder, &request, Payload::new());
        let reply = call.map_or_else(|error| PendingReply::Other(ready(Err(error)).boxed()), PendingReply::Sent);
        self.pending.push_back((plan, reply));
    }

    /// Adds a fetch that was sent as a part of another request, which has its own timeout.
    pub fn add_sent_fetch(&mut self, plan: P, reply: BoxFuture<'a, Result<Reply>>) {
        self.pending.push_back((plan, PendingReply::Other(reply)));
    }

    /// From now on, takes the replies in any order. Returns whether that is a change.
    pub fn await_all_replies(&mut self) -> bool {
        std::mem::replace(&mut self.awaited_count, usize::MAX) != usize::MAX
    }

    /// Returns a bit for each fragment index with a pending fetch.
    pub fn get_pending_indexes(&self) -> u32 {
        self.pending.iter().fold(0, |mask, (plan, _)| mask | 1 << plan.get_fragment_index())
    }

    /// Holders drop the unsent replies of the selected fetches.
    pub fn cancel_fetches(&mut self, is_selected: impl Fn(&P) -> bool) {
        self.pending.retain(|(plan, _)| !is_selected(plan));
    }

    /// Removes and returns the next awaited fetch that has ended.
    pub fn poll_reply(&mut self, context: &mut Context<'_>) -> Poll<(P, Result<Reply>)> {
        assert!(!self.pending.is_empty(), "a read without a result has an outstanding fetch");
        let Self { session, scope, location, .. } = *self;
        for (index, (plan, pending)) in self.pending.iter_mut().enumerate().take(self.awaited_count) {
            let poll = match pending {
                PendingReply::Sent(call) => match call.poll_reply(session, context) {
                    Poll::Ready(Err(Error::StaleMap { .. })) => {
                        let (holder, request) = create_request(location, plan);
                        let mut repetition = session.call_holder(holder, scope, request, Payload::new()).boxed();
                        let poll = repetition.poll_unpin(context);
                        *pending = PendingReply::Other(repetition);
                        poll
                    }
                    poll => poll,
                },
                PendingReply::Other(reply) => reply.poll_unpin(context),
            };
            if let Poll::Ready(reply) = poll {
                return Poll::Ready((self.pending.remove(index).expect("the index is in the queue").0, reply));
            }
        }
        Poll::Pending
    }

    /// Makes the awaited fetches fail whose holders have been silent for the session's timeout.
    pub fn check_timeouts(&mut self) {
        for (_, pending) in self.pending.iter_mut().take(self.awaited_count) {
            if let PendingReply::Sent(call) = pending
                && let Err(timed_out) = call.check_timeout(self.session)
            {
                *pending = PendingReply::Other(ready(Err(timed_out.into())).boxed());
            }
        }
    }
}

fn create_request(location: &StripeLocation, plan: &impl HolderRequest) -> (ServerId, FragmentRequest) {
    (location.holders[usize::from(plan.get_fragment_index())], plan.create_request(location.id))
}
