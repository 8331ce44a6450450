//! Receives the requests of one authenticated connection, and passes them to the [`Service`].

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use epochstore_protocol::timeouts::PROGRESS_INTERVAL;
use epochstore_protocol::{
    ContainerId, Error, FRAGMENT_BYTES_MAX, FragmentRequest, PAYLOAD_BYTES_MAX, PoolRequest, Request, Response, Result,
    Role, decode,
};
use foldhash::HashMap;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::peer_class::PeerClass;
use super::service::Service;
use crate::authorization::authorize;
use crate::credential::Identity;
use crate::frame::{ANNOUNCEMENT_COUNT_MAX, Frame, FrameKind, GrantMessage};
use crate::handshake::ECHO_PADDING;
use crate::link::{TransferAttributes, TransferId, Waiter};
use crate::payload_queue::PayloadQueue;
use crate::reader::FrameReader;
use crate::responder::{ReplyChannel, Responder};
use crate::socket::{count_received_bytes, count_reordered_packets};

/// Bounds the memory of an announced request.
const ANNOUNCEMENT_BYTES_MAX: usize = 256;
/// A granted payload that is incomplete is checked for progress this often, and less often once it has stalled.
const ARRIVAL_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct Connection<'a, S> {
    service: &'a S,
    class: &'a PeerClass,
    identity: Identity,
    channel: &'a Arc<ReplyChannel>,
    stream: &'a TcpStream,
    peer_address: Option<std::net::IpAddr>,
    announcements: HashMap<u64, Announcement>,
    /// Otherwise the peer has no standing window.
    has_announced: bool,
    has_echoed: bool,
    reordered_packet_count: u32,
}

/// An admitted request whose payload has not arrived.
struct Announcement {
    request: Request,
    payload_bytes: usize,
    arrival_time: Instant,
}

impl<'a, S: Service> Connection<'a, S> {
    pub fn new(
        service: &'a S,
        class: &'a PeerClass,
        identity: Identity,
        channel: &'a Arc<ReplyChannel>,
        stream: &'a TcpStream,
    ) -> Self {
        Self {
            service,
            class,
            identity,
            channel,
            stream,
            peer_address: stream.peer_addr().ok().map(|address| address.ip().to_canonical()),
            announcements: HashMap::default(),
            has_announced: false,
            has_echoed: false,
            reordered_packet_count: 0,
        }
    }

    pub async fn receive_requests(mut self, mut reader: FrameReader<'_>) -> Result<Infallible> {
        let _permits = self.class.admit_connection()?;
        loop {
            while let Some(frame) = reader.take_frame()? {
                self.channel.wait_for_window().await;
                self.dispatch_frame(frame).await?;
            }
            self.channel.wait_for_window().await;
            if reader.has_bulk_frame() {
                // Boxed, so that an idle connection does not keep its state.
                Box::pin(self.receive_bulk_frame(&mut reader)).await?;
            } else {
                reader.receive_bytes().await?;
            }
        }
    }

    async fn dispatch_frame(&mut self, frame: Frame<'_>) -> Result<()> {
        match frame.kind {
            FrameKind::Announcement => return self.accept_announcement(&frame).await,
            FrameKind::Renewal => {
                let (id, waiter) = (
                    self.channel.get_transfer_id(frame.request_id),
                    Waiter { channel: self.channel.clone(), reply: None },
                );
                self.channel.link.ingress.post_update(move |schedule, now| schedule.renew_grant(now, id, waiter));
            }
            FrameKind::Cancellation => self.cancel_request(frame.request_id),
            FrameKind::Probe => {}
            FrameKind::Handshake if !self.has_echoed => {
                self.has_echoed = true;
                self.channel.send_control_frame(FrameKind::Handshake, 0, &ECHO_PADDING);
            }
            _ => {
                let (transfer, accepted) = (self.find_transfer(&frame), self.accept_request(&frame).await?);
                let queue = accepted.as_ref().and_then(|(request, _)| self.get_payload_queue(request));
                self.record_delivery(transfer, queue, None);
                self.handle_request(accepted, frame.payload).await;
                self.finish_transfer(transfer);
            }
        }
        Ok(())
    }

    /// Reads and handles a frame once it has arrived and its queue admits it.
    async fn receive_bulk_frame(&mut self, reader: &mut FrameReader<'_>) -> Result<()> {
        let head = reader.peek_bulk_frame()?;
        let (transfer, mut accepted) = (self.find_transfer(&head), self.accept_request(&head).await?);
        let (payload_bytes, header_time) = (head.payload_bytes, Instant::now());
        self.wait_for_payload(reader, transfer).await?;
        let queue = accepted.as_ref().and_then(|(request, _)| self.get_payload_queue(request));
        self.record_delivery(transfer, queue, Some((payload_bytes, header_time.elapsed())));
        let mut permit = match queue {
            Some(queue) => Some(self.report_progress(pin!(queue.acquire_permit()), || queue.get_handled_count()).await),
            None => None,
        };
        if queue.is_some()
            && let Some(mut payload) = reader.take_unread_payload()
            && let Some((request, responder)) = accepted.take()
        {
            let work = self.service.handle_unread_request(&self.identity.claims, request, &mut payload, responder);
            self.run_handler(pin!(work), queue).await;
            payload.discard_rest()?;
        } else {
            reader.receive_available_bytes().await?;
            loop {
                if let Some(frame) = reader.take_frame()? {
                    break self.handle_request(accepted, frame.payload).await;
                }
                // The kernel could not hold all of the frame, and the holder of a permit must not wait for its peer.
                drop(permit.take());
                reader.receive_bytes().await?;
            }
        }
        self.finish_transfer(transfer);
        Ok(())
    }

    async fn wait_for_payload(&mut self, reader: &mut FrameReader<'_>, transfer: Option<TransferId>) -> Result<()> {
        let (stream, mut reordered_packet_count) = (self.stream, self.reordered_packet_count);
        let count_bytes = || count_received_bytes(stream);
        let arrival =
            pin!(self.class.partial_payloads.wait_for_peer(|| count_bytes() as usize, reader.wait_for_frame()));
        let result = tokio::select! {
            biased;
            result = self.report_progress(arrival, count_bytes) => result,
            never = self.watch_arrival(transfer, &mut reordered_packet_count) => match never {},
        };
        self.reordered_packet_count = reordered_packet_count;
        result
    }

    /// Keeps the grant of `transfer` from expiring while its bytes arrive, and reports its losses.
    async fn watch_arrival(&self, transfer: Option<TransferId>, reordered_packet_count: &mut u32) -> Infallible {
        let Some(id) = transfer else { return pending().await };
        let (ingress, mut received_bytes) = (&self.channel.link.ingress, 0);
        loop {
            ingress.post_update(move |schedule, now| schedule.record_progress(now, id));
            let (old_bytes, progress_time) = (received_bytes, Instant::now());
            while received_bytes == old_bytes {
                sleep(ARRIVAL_POLL_INTERVAL.max(progress_time.elapsed() / 4)).await;
                received_bytes = count_received_bytes(self.stream);
                // A lost packet and a reordered one both let later ones arrive first. Only a lost one stops the stream.
                if received_bytes == old_bytes {
                    let packet_count = count_reordered_packets(self.stream);
                    if std::mem::replace(reordered_packet_count, packet_count) != packet_count {
                        ingress.post_update(move |schedule, now| {
                            schedule.record_loss(id);
                            schedule.record_host_loss(now, id.flow_id);
                        });
                    }
                }
            }
        }
    }

    fn find_transfer(&self, frame: &Frame<'_>) -> Option<TransferId> {
        (frame.kind == FrameKind::Payload).then(|| self.channel.get_transfer_id(frame.request_id))
    }

    /// The transfer counts against its `queue`, if it has one, until [`Self::finish_transfer`]. `arrival` has the length of
    /// a bulk payload, and the time from its header to its last byte.
    fn record_delivery(
        &self,
        transfer: Option<TransferId>,
        queue: Option<&PayloadQueue>,
        arrival: Option<(usize, Duration)>,
    ) {
        if transfer.is_none() && arrival.is_none() {
            return;
        }
        let has_queue = queue.is_some();
        let standing_sender = (transfer.is_none() && self.has_announced).then(|| self.channel.clone());
        self.channel.link.ingress.post_update(move |schedule, now| {
            let reduced_window =
                arrival.and_then(|(byte_count, duration)| schedule.record_arrival(now, byte_count, duration));
            if let Some((channel, window_bytes)) = standing_sender.zip(reduced_window) {
                // No request has the id 0, so this grant only replaces the standing window.
                let message = GrantMessage { standing_window_bytes: window_bytes, queue_milliseconds: 0 };
                channel.send_control_frame(FrameKind::Grant, 0, &message);
            }
            let Some(id) = transfer else { return };
            schedule.record_delivery(now, id);
            if !has_queue {
                schedule.remove_transfer(id);
            }
        });
    }

    fn finish_transfer(&self, transfer: Option<TransferId>) {
        if let Some(id) = transfer {
            self.channel.link.ingress.post_update(move |schedule, _| drop(schedule.remove_transfer(id)));
        }
    }

    /// Rebuild has a bound of its own, and must not wait behind every client.
    fn get_payload_queue(&self, request: &Request) -> Option<&'a PayloadQueue> {
        self.service.get_payload_queue(request).filter(|_| self.identity.claims.role != Role::Server)
    }

    /// Awaits `work`, and tells the peer after each interval in which `measure_progress()` has changed. So a saturated
    /// server or link causes no timeout, and a hung one does.
    async fn report_progress<T>(
        &self,
        mut work: Pin<&mut impl Future<Output = T>>,
        measure_progress: impl Fn() -> u64,
    ) -> T {
        if let Poll::Ready(output) = poll_fn(|context| Poll::Ready(work.as_mut().poll(context))).await {
            return output;
        }
        loop {
            let old_progress = measure_progress();
            if let Ok(output) = timeout(PROGRESS_INTERVAL, work.as_mut()).await {
                return output;
            }
            if measure_progress() != old_progress {
                self.channel.report_progress();
            }
        }
    }

    async fn handle_request(&self, accepted: Option<(Request, Responder)>, payload: &[u8]) {
        let Some((request, responder)) = accepted else { return };
        let queue = self.get_payload_queue(&request);
        let work = self.service.handle_request(&self.identity.claims, request, payload, responder);
        self.run_handler(pin!(work), queue).await;
    }

    async fn run_handler(&self, work: Pin<&mut impl Future<Output = ()>>, queue: Option<&PayloadQueue>) {
        let Some(queue) = queue else { return work.await };
        self.report_progress(work, || queue.get_handled_count()).await;
        queue.record_handled_payload();
    }

    async fn accept_announcement(&mut self, frame: &Frame<'_>) -> Result<()> {
        let (request_id, announcement_count) = (frame.request_id, self.announcements.len());
        let (payload_bytes, request): (usize, Request) = decode(frame.message)?;
        if frame.message.len() > ANNOUNCEMENT_BYTES_MAX
            || !(1..=PAYLOAD_BYTES_MAX).contains(&payload_bytes)
            || announcement_count >= 2 * ANNOUNCEMENT_COUNT_MAX
        {
            return Err(Error::Malformed(format!(
                "an announcement exceeds a limit: message_bytes={} payload_bytes={payload_bytes} \
                 announcement_count={announcement_count}",
                frame.message.len()
            )));
        }
        if let Err(error) = self.admit_request(&request).await {
            self.channel.send_control_frame(FrameKind::Reply, request_id, &Result::<Response>::Err(error));
            return Ok(());
        }
        let disk_id = self.get_payload_queue(&request).map(|queue| std::ptr::from_ref(queue).addr());
        let attributes = TransferAttributes { byte_count: payload_bytes, container: find_container(&request), disk_id };
        self.has_announced = true;
        let announcement = Announcement { request, payload_bytes, arrival_time: Instant::now() };
        if self.announcements.insert(request_id, announcement).is_some() {
            return Err(Error::Malformed(format!("request {request_id} was announced twice")));
        }
        let (id, waiter) =
            (self.channel.get_transfer_id(request_id), Waiter { channel: self.channel.clone(), reply: None });
        self.channel.link.ingress.post_update(move |schedule, now| {
            assert!(schedule.add_transfer(now, id, attributes, waiter).is_ok(), "{id:?} ended with its announcement");
        });
        Ok(())
    }

    /// Answers a request with an error if its payload, in either direction, has not been sent.
    fn cancel_request(&mut self, request_id: u64) {
        let (id, link) = (self.channel.get_transfer_id(request_id), &self.channel.link);
        let was_announced = self.announcements.remove(&request_id).is_some();
        self.finish_transfer(was_announced.then_some(id));
        if was_announced || link.egress.update_schedule(|schedule, _| schedule.remove_waiting_transfer(id)).is_some() {
            self.channel.send_cancellation_reply(request_id);
        } else {
            self.channel.record_cancellation(request_id);
        }
    }

    /// Returns `None` if it has answered the request with an error.
    async fn accept_request(&mut self, frame: &Frame<'_>) -> Result<Option<(Request, Responder)>> {
        let (request, mut responder) = match frame.kind {
            FrameKind::Payload => {
                let announcement = self.announcements.remove(&frame.request_id);
                let Some(announced) = announcement.filter(|announced| announced.payload_bytes == frame.payload_bytes)
                else {
                    let Frame { request_id, payload_bytes, .. } = frame;
                    return Err(Error::Malformed(format!(
                        "request {request_id} did not announce payload_bytes={payload_bytes}"
                    )));
                };
                let mut responder = Responder::new(self.channel, frame.request_id, None);
                responder.arrival_time = announced.arrival_time;
                // The credential may have ended since the announcement.
                (self.identity.check_validity(self.service).map(|()| announced.request), responder)
            }
            FrameKind::Request => {
                let request = self.decode_request(frame.message).await;
                let reply_bytes = request.as_ref().ok().and_then(estimate_reply_payload_bytes);
                (request, self.create_responder(frame.request_id, reply_bytes).await)
            }
            FrameKind::Notification => (self.decode_request(frame.message).await, Responder::for_notification()),
            kind => return Err(Error::Malformed(format!("expected a request, but received a {kind:?} frame"))),
        };
        responder.issuer = self.identity.issuer.map(|issuer| issuer.id);
        responder.peer_address = self.peer_address;
        responder.container = request.as_ref().ok().and_then(find_container);
        match request {
            Ok(request) => return Ok(Some((request, responder))),
            Err(error) => responder.send(Err(error)),
        }
        Ok(None)
    }

    async fn create_responder(&self, request_id: u64, reply_bytes: Option<usize>) -> Responder {
        let may_defer = S::RESERVES_PAYLOADS && reply_bytes.is_some();
        let deferral = may_defer.then(|| self.class.deferrals.clone().try_acquire_owned().ok()).flatten();
        let reserved_bytes = reply_bytes.filter(|_| deferral.is_none());
        let mut responder = Responder::new(self.channel, request_id, deferral);
        reply_bytes.inspect(|&byte_count| responder.add_to_read_queue(byte_count));
        if let Some(byte_count) = reserved_bytes {
            responder.reserve_payload(byte_count).await;
        }
        responder
    }

    async fn decode_request(&self, message: &[u8]) -> Result<Request> {
        let request = decode(message)?;
        self.admit_request(&request).await.map(|()| request)
    }

    async fn admit_request(&self, request: &Request) -> Result<()> {
        let Identity { claims, issuer, .. } = &self.identity;
        // `Format` precedes every registration and revocation, and changes nothing in a pool that exists.
        let is_exempt = claims.role == Role::Server || matches!(request, Request::Pool(PoolRequest::Format { .. }));
        // Both are read first, so that neither can begin between the revocation check and the request.
        let readiness = self.service.check_readiness();
        let lease = if is_exempt || !needs_access_lease(request) { Ok(()) } else { self.service.check_access_lease() };
        self.identity.check_validity(self.service)?;
        authorize(claims, request)?;
        if !is_exempt {
            readiness.and(lease)?;
            self.service.verify_registration(claims, issuer.map(|issuer| issuer.id)).await?;
        }
        self.service.admit_request(request).await
    }
}

impl<S> Drop for Connection<'_, S> {
    fn drop(&mut self) {
        self.channel.leave_link();
    }
}

/// The pool service checks revocations itself. The map and the status are needed to diagnose its outage.
fn needs_access_lease(request: &Request) -> bool {
    !matches!(
        request,
        Request::Pool(_)
            | Request::PoolUpdate(..)
            | Request::GetMap { .. }
            | Request::WaitForMap { .. }
            | Request::GetStatus
    )
}

fn find_container(request: &Request) -> Option<ContainerId> {
    match request {
        Request::Fragment { scope, .. } => Some(scope.container),
        _ => None,
    }
}

/// Returns the payload size of the reply to a fetch, so that its memory is reserved before the disk is read.
fn estimate_reply_payload_bytes(request: &Request) -> Option<usize> {
    let ranges = match request {
        Request::Fragment { request: FragmentRequest::Fetch { ranges, .. }, .. } => ranges,
        Request::Fragment { request: FragmentRequest::Gather(gather), .. } => {
            return Some(gather.get_reply_bytes_max());
        }
        Request::Fragment { request: FragmentRequest::GatherBatch(gathers), .. } => {
            return Some(epochstore_protocol::sum_reply_bytes_max(gathers));
        }
        _ => return None,
    };
    if ranges.is_empty() {
        return Some(FRAGMENT_BYTES_MAX as usize);
    }
    Some(ranges.iter().map(|range| range.length as usize).sum::<usize>().min(PAYLOAD_BYTES_MAX))
}
