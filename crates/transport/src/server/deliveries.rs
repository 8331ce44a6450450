//! Tells the link's schedule when the peer's kernel has acknowledged a connection's paced replies.
//!
//! That needs no message, and does not depend on when the peer's process runs. The kernel has no event for it, so a timer
//! polls the socket, but only of the few connections that have a grant.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use epochstore_protocol::Result;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use crate::budget::Budget;
use crate::frame::EncodedFrame;
use crate::responder::{Charge, ReplyChannel};
use crate::socket::{count_packets_in_flight, count_retransmissions, count_unacknowledged_bytes};

/// The socket is polled after a quarter of the time for which it has not advanced, within these bounds.
const POLL_INTERVAL_MIN: Duration = Duration::from_micros(500);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(100);
const STALL_DURATION_MIN: Duration = Duration::from_millis(20);
/// Below the timeout of a grant, so that a paused peer does not shrink the window of its host.
const PAUSE_DURATION_MIN: Duration = Duration::from_millis(15);

pub(super) struct Deliveries<'a> {
    channel: &'a ReplyChannel,
    stream: &'a TcpStream,
    state: Mutex<DeliveryState>,
}

/// Offsets count the connection's bytes since its handshake.
struct DeliveryState {
    /// The request id and the offsets of each unacknowledged paced reply, in ascending order.
    replies: VecDeque<(u64, Range<u64>)>,
    batch_end_offset: u64,
    sent_offset: u64,
    acknowledged_offset: u64,
    progress_time: Instant,
    retransmission_count: u32,
    is_waiting_for_network: bool,
    timer: Option<Pin<Box<Sleep>>>,
}

impl<'a> Deliveries<'a> {
    pub fn new(channel: &'a ReplyChannel, stream: &'a TcpStream) -> Self {
        let state = DeliveryState {
            replies: VecDeque::new(),
            batch_end_offset: 0,
            sent_offset: 0,
            acknowledged_offset: 0,
            progress_time: Instant::now(),
            retransmission_count: 0,
            is_waiting_for_network: false,
            timer: None,
        };
        Self { channel, stream, state: Mutex::new(state) }
    }

    /// Takes note of the frames that are sent next.
    pub fn record_batch(&self, batch: &[(EncodedFrame, Option<Charge>)]) {
        let state = &mut *self.state.lock();
        for (frame, charge) in batch {
            let offsets = state.batch_end_offset..state.batch_end_offset + frame.frame_bytes as u64;
            state.batch_end_offset = offsets.end;
            if charge.as_ref().is_some_and(|charge| charge.is_paced) {
                state.replies.push_back((frame.request_id, offsets));
            }
        }
    }

    /// Returns whether a paced reply is unacknowledged.
    pub fn is_waiting(&self) -> bool {
        !self.state.lock().replies.is_empty()
    }

    /// Must be polled after the future that sends the frames, in the same task. A peer that stops reading keeps its
    /// further replies waiting in the schedule, so this fails if `reply_budget` needs their memory.
    pub async fn watch_socket(&self, reply_budget: &Budget) -> Result<Infallible> {
        loop {
            self.wait_for_stall_state(true).await?;
            let (start_time, is_in_transit) = (self.state.lock().progress_time, AtomicBool::new(true));
            let get_stalled_bytes = || {
                is_in_transit.store(self.state.lock().is_waiting_for_network, Ordering::Relaxed);
                let is_exempt =
                    is_in_transit.load(Ordering::Relaxed) && start_time.elapsed() < reply_budget.get_transit_timeout();
                if is_exempt { 0 } else { self.channel.get_evictable_bytes() }
            };
            reply_budget.wait_for_peer(get_stalled_bytes, self.wait_for_stall_state(false)).await?;
            if is_in_transit.load(Ordering::Relaxed) {
                reply_budget.record_transit_wait(start_time.elapsed());
            }
        }
    }

    async fn wait_for_stall_state(&self, expected: bool) -> Result<()> {
        poll_fn(|context| {
            let state = &mut *self.state.lock();
            self.poll_socket(state, context);
            let is_stalled = !state.replies.is_empty() && state.progress_time.elapsed() >= STALL_DURATION_MIN;
            if is_stalled == expected { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }

    fn poll_socket(&self, state: &mut DeliveryState, context: &mut Context<'_>) {
        while !state.replies.is_empty() {
            let sent_offset = self.channel.outbox.get_sent_bytes();
            if std::mem::replace(&mut state.sent_offset, sent_offset) != sent_offset {
                state.progress_time = Instant::now();
            } else if state.timer.as_mut().is_some_and(|timer| timer.as_mut().poll(context).is_pending()) {
                return;
            }
            self.report_acknowledgments(state);
            self.report_wait_cause(state);
            let interval = (state.progress_time.elapsed() / 4).clamp(POLL_INTERVAL_MIN, POLL_INTERVAL_MAX);
            state.timer = (!state.replies.is_empty()).then(|| Box::pin(sleep(interval)));
        }
    }

    /// Unacknowledged bytes of which none is in flight wait for the peer's receive window.
    fn report_wait_cause(&self, state: &mut DeliveryState) {
        let is_waiting = !state.replies.is_empty()
            && (state.progress_time.elapsed() < PAUSE_DURATION_MIN || count_packets_in_flight(self.stream) > 0);
        if std::mem::replace(&mut state.is_waiting_for_network, is_waiting) != is_waiting {
            let flow_id = self.channel.flow_id;
            self.channel
                .link
                .egress
                .post_update(move |schedule, _| schedule.set_waiting_for_network(flow_id, is_waiting));
        }
    }

    fn report_acknowledgments(&self, state: &mut DeliveryState) {
        let offset = state.sent_offset.saturating_sub(count_unacknowledged_bytes(self.stream));
        if std::mem::replace(&mut state.acknowledged_offset, offset) == offset {
            return;
        }
        state.progress_time = Instant::now();
        let delivered_count = state.replies.partition_point(|(_, offsets)| offsets.end <= offset);
        let mut has_loss = false;
        if delivered_count > 0 {
            let retransmission_count = count_retransmissions(self.stream);
            has_loss = std::mem::replace(&mut state.retransmission_count, retransmission_count) != retransmission_count;
        }
        let get_id = |&(request_id, _): &(u64, _)| self.channel.get_transfer_id(request_id);
        let delivered_ids: SmallVec<[_; 2]> =
            state.replies.drain(..delivered_count).map(|reply| get_id(&reply)).collect();
        let started_id = state.replies.front().filter(|(_, offsets)| offsets.start < offset).map(get_id);
        self.channel.link.egress.post_update(move |schedule, now| {
            for id in delivered_ids {
                if has_loss {
                    schedule.record_loss(id);
                }
                schedule.record_delivery(now, id);
                schedule.remove_transfer(id);
            }
            started_id.inspect(|&id| schedule.record_progress(now, id));
        });
    }
}
