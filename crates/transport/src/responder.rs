//! The reply to one request, and the bound on a connection's outstanding requests.
//!
//! The payload of a fetch is reserved before the disk is read. A service may defer that until the read starts, so that
//! queued fetches take no share of the reply budget and more of them can merge.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochstore_protocol::timeouts::{PROGRESS_INTERVAL, PROGRESS_INTERVAL_MAX};
use epochstore_protocol::{Backoff, Claims, ContainerId, CredentialId, Error, PAYLOAD_BYTES_MAX, Response, Result};
use serde::Serialize;
use tokio::sync::{Mutex, Notify, OwnedSemaphorePermit};

use crate::authorization::authorize_response;
use crate::budget::Budget;
use crate::frame::{EncodedFrame, FrameKind, Payload};
use crate::link::{
    Link, TrafficClass, TransferAttributes, TransferId, UNSCHEDULED_BYTES_MAX, WRITE_BACKLOG_LIFETIME, Waiter,
};
use crate::outbox::Outbox;
use crate::read_backlog::{ATTACHED_REPORT_ERROR_MIN, ReadQueue, ReportedBacklog, SEPARATE_REPORT_ERROR_MIN};

/// A connection reads no further request while its unanswered requests and unsent replies are charged this much.
const WINDOW_BYTES: usize = 16 << 20;
/// The window for fetches while the reply budget is short, so that clients that stop reading cannot take all of it.
const REDUCED_WINDOW_BYTES: usize = 512 << 10;
/// A connection that needs no more of the reply budget than this overtakes the others.
const SMALL_READER_BYTES_MAX: usize = 64 << 10;
/// The least that a request is charged, which bounds a connection's outstanding requests to 16,384.
const REQUEST_CHARGE_BYTES_MIN: usize = 1 << 10;
/// A cancellation that is forgotten only costs the payload of its reply.
const CANCELLED_ID_COUNT_MAX: usize = 256;

/// What a server connection shares with its responders.
pub(crate) struct ReplyChannel {
    pub(crate) claims: Claims,
    pub(crate) outbox: Outbox<Option<Charge>>,
    pub(crate) link: Arc<Link>,
    pub(crate) flow_id: u64,
    host_id: u64,
    creation_time: Instant,
    /// The latest cancelled requests whose reply was not waiting for the link. It may have been sent, or be unfinished.
    cancelled_ids: parking_lot::Mutex<BTreeSet<u64>>,
    backlog_report_time: parking_lot::Mutex<Option<Instant>>,
    read_queue: Arc<parking_lot::Mutex<ReadQueue>>,
    /// The count of this connection's reads in `read_queue`.
    read_count: AtomicUsize,
    reported_backlog: parking_lot::Mutex<ReportedBacklog>,
    charged_bytes: AtomicUsize,
    window_opened: Notify,
    reply_budget: Arc<Budget>,
    /// The part of `charged_bytes` that is taken from `reply_budget`.
    reserved_bytes: AtomicUsize,
    /// Its holder is the only waiter of `reservation_released`.
    reservation_queue: Mutex<()>,
    reservation_released: Notify,
    /// Makes the connection probe its peer, as a sample for the link.
    pub(crate) sample_requested: Notify,
    /// Whether the peer has left a probe unanswered.
    is_suspended: AtomicBool,
    /// Only the holder of `reservation_queue` waits for it.
    suspension_changed: Notify,
}

/// One request's share of its connection's window, held until the reply is sent.
pub(crate) struct Charge {
    channel: Arc<ReplyChannel>,
    bytes: usize,
    permit: Option<OwnedSemaphorePermit>,
    /// Whether the reply is a transfer in the schedule of the link.
    pub(crate) is_paced: bool,
    /// The size of a read in the read queue, and whether its reply has been released for sending.
    read: Option<(usize, bool)>,
}

impl ReplyChannel {
    pub(crate) fn new(
        claims: Claims,
        reply_budget: Arc<Budget>,
        read_queue: Arc<parking_lot::Mutex<ReadQueue>>,
        link: Arc<Link>,
        class: TrafficClass,
        host_id: u64,
    ) -> Arc<Self> {
        Arc::new(Self {
            flow_id: link.add_flow(class, host_id),
            host_id,
            creation_time: Instant::now(),
            link,
            claims,
            cancelled_ids: <_>::default(),
            backlog_report_time: <_>::default(),
            read_queue,
            read_count: AtomicUsize::new(0),
            reported_backlog: <_>::default(),
            outbox: Outbox::new(),
            charged_bytes: AtomicUsize::new(0),
            window_opened: Notify::new(),
            reply_budget,
            reserved_bytes: AtomicUsize::new(0),
            reservation_queue: Mutex::new(()),
            reservation_released: Notify::new(),
            sample_requested: Notify::new(),
            is_suspended: AtomicBool::new(false),
            suspension_changed: Notify::new(),
        })
    }

    pub(crate) fn get_transfer_id(&self, request_id: u64) -> TransferId {
        TransferId { flow_id: self.flow_id, request_id }
    }

    /// Discards the connection's transfers, which reference this channel.
    pub(crate) fn leave_link(&self) {
        self.link.remove_flow(self.flow_id);
    }

    /// Queues a small frame that belongs to no responder.
    pub(crate) fn send_control_frame(self: &Arc<Self>, kind: FrameKind, request_id: u64, message: &impl Serialize) {
        let frame = EncodedFrame::new(kind, request_id, message, Payload::new());
        self.outbox.push_frame(frame.expect("a frame without data is within the limits"), Some(Charge::new(self)));
    }

    pub(crate) fn send_cancellation_reply(self: &Arc<Self>, request_id: u64) {
        let result: Result<Response> = Err(Error::Unavailable("the request was cancelled".to_owned()));
        self.send_control_frame(FrameKind::Reply, request_id, &result);
    }

    pub(crate) fn record_cancellation(&self, request_id: u64) {
        let mut cancelled_ids = self.cancelled_ids.lock();
        if cancelled_ids.insert(request_id) && cancelled_ids.len() > CANCELLED_ID_COUNT_MAX {
            cancelled_ids.pop_first();
        }
    }

    /// Reports progress while the replies that hold the reply budget are being delivered.
    async fn report_deliveries(self: &Arc<Self>) -> Infallible {
        let mut backoff = Backoff::new(PROGRESS_INTERVAL, PROGRESS_INTERVAL_MAX);
        loop {
            let old_count = self.link.egress.get_delivered_count();
            tokio::time::sleep(backoff.take_mean_delay()).await;
            if self.link.egress.get_delivered_count() != old_count {
                self.report_progress();
            }
        }
    }

    pub(crate) fn report_progress(self: &Arc<Self>) {
        self.send_report(FrameKind::Progress);
    }

    /// Queues a frame without a message, unless another frame is about to leave.
    pub(crate) fn send_report(self: &Arc<Self>, kind: FrameKind) {
        if self.outbox.get_control_bytes() == 0 {
            self.report_read_backlog(ATTACHED_REPORT_ERROR_MIN);
            self.send_control_frame(kind, 0, &());
        }
    }

    /// Queues a reply that need not wait, or no longer waits, for the link.
    pub(crate) fn send_reply_frame(self: &Arc<Self>, frame: EncodedFrame, mut charge: Charge) {
        if let Some((_, is_sent)) = &mut charge.read {
            *is_sent = !frame.payload.is_empty();
            self.report_read_backlog(ATTACHED_REPORT_ERROR_MIN);
        }
        self.outbox.push_frame(frame, Some(charge));
    }

    fn report_read_backlog(self: &Arc<Self>, error_min: Duration) {
        if self.read_count.load(Ordering::Relaxed) == 0 {
            return;
        }
        let now = tokio::time::Instant::now();
        let backlog = self.read_queue.lock().estimate_backlog(now);
        if self.reported_backlog.lock().try_report(now, backlog, error_min) {
            self.send_control_frame(FrameKind::ReadBacklog, 0, &backlog);
        }
    }

    fn report_write_backlog(self: &Arc<Self>) {
        let mut report_time = self.backlog_report_time.lock();
        if report_time.is_none_or(|time| time.elapsed() >= WRITE_BACKLOG_LIFETIME / 2)
            && self.link.ingress.has_shared_backlog()
        {
            *report_time = Some(Instant::now());
            self.send_control_frame(FrameKind::WriteBacklog, 0, &());
        }
    }

    pub(crate) fn get_charged_bytes(&self) -> usize {
        self.charged_bytes.load(Ordering::Acquire)
    }

    /// Returns the bytes that closing the connection would free, or zero if they are no more than its own state.
    pub(crate) fn get_evictable_bytes(&self) -> usize {
        let charged_bytes = self.get_charged_bytes();
        if charged_bytes > UNSCHEDULED_BYTES_MAX || self.has_reserved_replies() { charged_bytes } else { 0 }
    }

    pub(crate) fn has_reserved_replies(&self) -> bool {
        self.reserved_bytes.load(Ordering::Acquire) > 0
    }

    pub(crate) fn has_outstanding_requests(&self) -> bool {
        self.get_charged_bytes() > 0 || self.link.has_announcements(self.flow_id)
    }

    /// A suspended connection leaves the queues for the link and for the reply budget.
    pub(crate) fn set_suspended(&self, is_suspended: bool) {
        self.is_suspended.store(is_suspended, Ordering::Release);
        self.suspension_changed.notify_one();
        self.link.set_suspended(self.flow_id, is_suspended);
    }

    async fn wait_for_suspension_state(&self, expected: bool) {
        while self.is_suspended.load(Ordering::Acquire) != expected {
            self.suspension_changed.notified().await;
        }
    }

    pub(crate) async fn wait_for_window(&self) {
        while self.get_charged_bytes() >= WINDOW_BYTES {
            self.window_opened.notified().await;
        }
    }

    fn try_acquire_permit(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let is_window_open = self.reserved_bytes.load(Ordering::Acquire) < WINDOW_BYTES;
        is_window_open.then(|| self.reply_budget.try_acquire_spare_permit(byte_count))?
    }

    /// Like [`Self::acquire_permit`], but does not queue while the connection is suspended.
    async fn acquire_permit_unless_suspended(&self, byte_count: usize) -> OwnedSemaphorePermit {
        loop {
            self.wait_for_suspension_state(false).await;
            tokio::select! {
                biased;
                permit = self.acquire_permit(byte_count) => return permit,
                () = self.wait_for_suspension_state(true) => {}
            }
        }
    }

    /// The caller holds `reservation_queue`.
    async fn acquire_permit(&self, byte_count: usize) -> OwnedSemaphorePermit {
        loop {
            if let Some(permit) = self.try_acquire_permit(byte_count) {
                return permit;
            }
            let reserved_bytes = self.reserved_bytes.load(Ordering::Acquire);
            if reserved_bytes + byte_count <= SMALL_READER_BYTES_MAX {
                // Boxed, so that an idle connection does not keep its state.
                return Box::pin(self.reply_budget.acquire_small_permit(byte_count)).await;
            }
            if reserved_bytes < REDUCED_WINDOW_BYTES {
                return self.reply_budget.acquire_permit(byte_count).await;
            }
            self.reservation_released.notified().await;
        }
    }
}

impl Charge {
    fn new(channel: &Arc<ReplyChannel>) -> Self {
        let mut charge = Self { channel: channel.clone(), bytes: 0, permit: None, is_paced: false, read: None };
        charge.raise_to(REQUEST_CHARGE_BYTES_MIN);
        charge
    }

    fn attach_permit(&mut self, permit: OwnedSemaphorePermit) {
        self.channel.reserved_bytes.fetch_add(permit.num_permits(), Ordering::AcqRel);
        self.raise_to(REQUEST_CHARGE_BYTES_MIN + permit.num_permits());
        self.permit = Some(permit);
    }

    fn raise_to(&mut self, bytes: usize) {
        if bytes > self.bytes {
            self.channel.charged_bytes.fetch_add(bytes - self.bytes, Ordering::AcqRel);
            self.bytes = bytes;
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if let Some((byte_count, is_sent)) = self.read {
            self.channel.read_count.fetch_sub(1, Ordering::Relaxed);
            self.channel.read_queue.lock().remove_read(tokio::time::Instant::now(), byte_count, is_sent);
        }
        if let Some(byte_count) = self.permit.take().map(|permit| permit.num_permits())
            && self.channel.reserved_bytes.fetch_sub(byte_count, Ordering::AcqRel) >= REDUCED_WINDOW_BYTES
        {
            self.channel.reservation_released.notify_one();
        }
        if self.channel.charged_bytes.fetch_sub(self.bytes, Ordering::AcqRel) >= WINDOW_BYTES {
            self.channel.window_opened.notify_one();
        }
    }
}

/// Measures the replies of the responders that it is attached to.
pub trait ReplyObserver: Send + Sync {
    /// Is called `latency` after the request was decoded, when its reply is queued for sending. It must not block.
    fn record_reply(&self, latency: Duration, payload_bytes: usize);
}

/// Sends the reply to one request, from any thread and without blocking. Dropping it answers `Error::Unavailable`.
pub struct Responder {
    request_id: u64,
    /// `None` for a notification, and after the reply.
    charge: Option<Charge>,
    /// Held by a fetch whose payload is not reserved yet. It bounds their count.
    deferral: Option<OwnedSemaphorePermit>,
    /// The administrator credential that derived the sender's, and whose revocation also ends that.
    pub issuer: Option<CredentialId>,
    /// The remote address of the sender's connection.
    pub peer_address: Option<std::net::IpAddr>,
    pub(crate) arrival_time: Instant,
    /// Whose share of the link the reply uses.
    pub(crate) container: Option<ContainerId>,
    /// Learns of the reply.
    pub observer: Option<Arc<dyn ReplyObserver>>,
}

impl Responder {
    pub(crate) fn new(channel: &Arc<ReplyChannel>, request_id: u64, deferral: Option<OwnedSemaphorePermit>) -> Self {
        Self::with_charge(request_id, Some(Charge::new(channel)), deferral)
    }

    pub(crate) fn for_notification() -> Self {
        Self::with_charge(0, None, None)
    }

    fn with_charge(request_id: u64, charge: Option<Charge>, deferral: Option<OwnedSemaphorePermit>) -> Self {
        let arrival_time = Instant::now();
        Self {
            request_id,
            charge,
            deferral,
            issuer: None,
            peer_address: None,
            arrival_time,
            container: None,
            observer: None,
        }
    }

    pub(crate) fn add_to_read_queue(&mut self, byte_count: usize) {
        let Some(charge) = &mut self.charge else { return };
        charge.read = Some((byte_count, false));
        charge.channel.read_count.fetch_add(1, Ordering::Relaxed);
        charge.channel.read_queue.lock().add_read(tokio::time::Instant::now(), byte_count);
        charge.channel.report_read_backlog(SEPARATE_REPORT_ERROR_MIN);
    }

    /// Returns whether the peer no longer needs the payload of the reply.
    pub fn is_cancelled(&self) -> bool {
        self.charge.as_ref().is_some_and(|charge| charge.channel.cancelled_ids.lock().contains(&self.request_id))
    }

    /// Returns a number that no other open connection has, or zero for a notification.
    pub fn get_connection_id(&self) -> usize {
        self.charge.as_ref().map_or(0, |charge| Arc::as_ptr(&charge.channel).addr())
    }

    /// Returns a number that the connections of one peer host share, or zero for a notification.
    pub fn get_host_id(&self) -> u64 {
        self.charge.as_ref().map_or(0, |charge| charge.channel.host_id)
    }

    /// Returns the time since the connection's handshake, which bounds the time since the request was sent.
    pub fn get_connection_age(&self) -> Duration {
        self.charge.as_ref().map_or(Duration::ZERO, |charge| charge.channel.creation_time.elapsed())
    }

    /// Returns the time since the request or its announcement arrived.
    pub fn get_wait_duration(&self) -> Duration {
        self.arrival_time.elapsed()
    }

    /// Tells the peer that its request waits in a queue that advances, which restarts its timeout.
    pub fn report_progress(&self) {
        if let Some(charge) = &self.charge {
            charge.channel.report_progress();
        }
    }

    /// Like [`Self::reserve_payload`], but returns false if it would have to wait.
    pub fn try_reserve_payload(&mut self, byte_count: usize) -> bool {
        let Some(charge) = self.charge.as_mut().filter(|charge| charge.permit.is_none()) else { return true };
        let is_first_in_queue = charge.channel.reservation_queue.try_lock().is_ok();
        let permit = is_first_in_queue.then(|| charge.channel.try_acquire_permit(byte_count.min(PAYLOAD_BYTES_MAX)));
        let Some(permit) = permit.flatten() else { return false };
        charge.attach_permit(permit);
        self.deferral = None;
        true
    }

    /// Reserves memory for a payload of `byte_count` bytes, unless this reply has a reservation already.
    pub async fn reserve_payload(&mut self, byte_count: usize) {
        let Some(charge) = self.charge.as_mut().filter(|charge| charge.permit.is_none()) else { return };
        let channel = charge.channel.clone();
        let _queue_head = channel.reservation_queue.lock().await;
        tokio::select! {
            biased;
            permit = channel.acquire_permit_unless_suspended(byte_count.min(PAYLOAD_BYTES_MAX)) => charge.attach_permit(permit),
            // Boxed, so that an idle connection does not keep its state.
            never = async { Box::pin(channel.report_deliveries()).await } => match never {},
        }
        self.deferral = None;
    }

    /// Sends a reply without a payload.
    pub fn send(mut self, result: Result<Response>) {
        self.queue_reply(result, Payload::new());
    }

    /// Sends a reply with `payload`, which is not copied.
    pub fn send_payload(self, response: Response, payload: Bytes) {
        self.send_parts(response, Payload::from_iter([payload]));
    }

    /// Like [`Self::send_payload`], for the concatenation of several parts.
    pub fn send_parts(mut self, response: Response, payload: Payload) {
        self.queue_reply(Ok(response), payload);
    }

    fn queue_reply(&mut self, result: Result<Response>, payload: Payload) {
        let Some(mut charge) = self.charge.take() else { return };
        if !payload.is_empty() && charge.channel.cancelled_ids.lock().remove(&self.request_id) {
            return charge.channel.send_cancellation_reply(self.request_id);
        }
        if let Some(observer) = &self.observer {
            observer.record_reply(self.arrival_time.elapsed(), payload.iter().map(Bytes::len).sum());
        }
        let channel = charge.channel.clone();
        let encode =
            |result: &Result<Response>, payload| EncodedFrame::new(FrameKind::Reply, self.request_id, result, payload);
        let frame = match result.as_ref().map(|response| authorize_response(&channel.claims, response)) {
            Ok(Err(refusal)) => encode(&Err(refusal), Payload::new()),
            _ => encode(&result, payload),
        };
        let frame = frame.or_else(|_| encode(&Err(Error::ResultTooLarge), Payload::new()));
        let frame = frame.expect("a reply without data is within the frame limits");
        charge.raise_to(frame.frame_bytes);
        if !frame.payload.is_empty() {
            channel.report_write_backlog();
        }
        // A process whose only request is lost again and again has no other sign that the cause is a queue.
        if channel.link.ingress.is_host_congested(channel.host_id) {
            channel.send_report(FrameKind::Congestion);
        }
        // The charges include the reply's own and one for each unanswered request.
        if frame.payload.is_empty() || channel.get_charged_bytes() <= UNSCHEDULED_BYTES_MAX {
            return channel.send_reply_frame(frame, charge);
        }
        charge.is_paced = true;
        let id = channel.get_transfer_id(self.request_id);
        let attributes = TransferAttributes { byte_count: frame.frame_bytes, container: self.container, disk_id: None };
        let waiter = Waiter { channel: channel.clone(), reply: Some(Box::new((frame, charge))) };
        channel.link.egress.post_update(move |schedule, now| {
            if let Err(Waiter { channel, reply: Some(reply) }) = schedule.add_transfer(now, id, attributes, waiter) {
                // The connection has ended, or the peer has used the request id twice.
                let (frame, mut charge) = *reply;
                charge.is_paced = false;
                channel.outbox.push_frame(frame, Some(charge));
            }
        });
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if self.charge.is_some() {
            self.queue_reply(Err(Error::Unavailable("the server dropped the request".to_owned())), Payload::new());
        }
    }
}
