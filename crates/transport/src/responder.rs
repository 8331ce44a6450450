//! The reply to one request, and the bound on a connection's outstanding requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use epochstore_protocol::{Claims, Error, Response, Result};
use tokio::sync::{Notify, OwnedSemaphorePermit};

use crate::authorization::authorize_response;
use crate::budget::Budget;
use crate::frame::{EncodedFrame, FrameKind, Payload};
use crate::outbox::Outbox;

/// A connection reads no further request while its unanswered requests and unsent replies are charged this much.
const WINDOW_BYTES: usize = 16 << 20;
/// The window for fetches while the reply budget is short, so that clients that stop reading cannot take all of it.
const REDUCED_WINDOW_BYTES: usize = 512 << 10;
/// The least that a request is charged, which bounds a connection's outstanding requests to 16,384.
const REQUEST_CHARGE_BYTES_MIN: usize = 1 << 10;

/// What a server connection shares with its responders.
pub(crate) struct ReplyChannel {
    pub(crate) claims: Claims,
    pub(crate) outbox: Outbox<Option<Charge>>,
    charged_bytes: AtomicUsize,
    window_opened: Notify,
}

/// One request's share of its connection's window, held until the reply is sent.
pub(crate) struct Charge {
    channel: Arc<ReplyChannel>,
    bytes: usize,
    _permit: Option<OwnedSemaphorePermit>,
}

impl ReplyChannel {
    pub(crate) fn new(claims: Claims) -> Arc<Self> {
        Arc::new(Self {
            claims,
            outbox: Outbox::new(),
            charged_bytes: AtomicUsize::new(0),
            window_opened: Notify::new(),
        })
    }

    pub(crate) fn get_charged_bytes(&self) -> usize {
        self.charged_bytes.load(Ordering::Acquire)
    }

    pub(crate) async fn wait_for_window(&self) {
        while self.get_charged_bytes() >= WINDOW_BYTES {
            self.window_opened.notified().await;
        }
    }

    /// Reserves `byte_count` of `budget` for the payload of a reply.
    pub(crate) async fn reserve_reply(&self, budget: &Budget, byte_count: usize) -> OwnedSemaphorePermit {
        loop {
            if let Some(permit) = budget.try_acquire_spare_permit(byte_count) {
                return permit;
            }
            if self.get_charged_bytes() < REDUCED_WINDOW_BYTES {
                return budget.acquire_permit(byte_count).await;
            }
            self.window_opened.notified().await;
        }
    }
}

impl Charge {
    fn raise_to(&mut self, bytes: usize) {
        if bytes > self.bytes {
            self.channel.charged_bytes.fetch_add(bytes - self.bytes, Ordering::AcqRel);
            self.bytes = bytes;
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if self.channel.charged_bytes.fetch_sub(self.bytes, Ordering::AcqRel) >= REDUCED_WINDOW_BYTES {
            self.channel.window_opened.notify_one();
        }
    }
}

/// Sends the reply to one request, from any thread and without blocking. Dropping it answers `Error::Unavailable`.
pub struct Responder {
    request_id: u64,
    /// `None` for a notification, and after the reply.
    charge: Option<Charge>,
}

impl Responder {
    /// `permit` covers the expected payload of the reply.
    pub(crate) fn new(channel: &Arc<ReplyChannel>, request_id: u64, permit: Option<OwnedSemaphorePermit>) -> Self {
        let bytes = REQUEST_CHARGE_BYTES_MIN + permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let mut charge = Charge { channel: channel.clone(), bytes: 0, _permit: permit };
        charge.raise_to(bytes);
        Self { request_id, charge: Some(charge) }
    }

    pub(crate) fn for_notification() -> Self {
        Self { request_id: 0, charge: None }
    }

    /// Sends a reply without a payload.
    pub fn send(mut self, result: Result<Response>) {
        self.queue_reply(result, Payload::new());
    }

    /// Sends a reply with `payload`, which is not copied.
    pub fn send_payload(mut self, response: Response, payload: Bytes) {
        self.queue_reply(Ok(response), Payload::from_iter([payload]));
    }

    fn queue_reply(&mut self, result: Result<Response>, payload: Payload) {
        let Some(mut charge) = self.charge.take() else { return };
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
        channel.outbox.push_frame(frame, Some(charge));
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if self.charge.is_some() {
            self.queue_reply(Err(Error::Unavailable("the server dropped the request".to_owned())), Payload::new());
        }
    }
}
