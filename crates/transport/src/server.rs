//! Accepts connections, authenticates them, and passes authorized requests to a [`Service`].
//!
//! Servers and clients have separate budgets, and clients cannot take all file descriptors, so no amount of client
//! traffic blocks replication or the pool service.

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use epochstore_protocol::{
    Claims, CredentialId, Error, FRAGMENT_BYTES_MAX, FragmentRequest, MESSAGE_BYTES_MAX, PAYLOAD_BYTES_MAX,
    PoolRequest, Request, Result, Role, decode, get_unix_time,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::authorization::authorize;
use crate::budget::Budget;
use crate::buffer_pool::BufferPool;
use crate::credential::{Credential, Identity};
use crate::descriptors::{LASTING_SOCKETS, OPEN_SOCKETS, SocketPermit, get_open_file_limit};
use crate::frame::{EncodedFrame, Frame, FrameKind, Payload};
use crate::handshake::{Endpoint, HANDSHAKE_TIMEOUT, authenticate_client};
use crate::payload_queue::PayloadQueue;
use crate::reader::FrameReader;
use crate::responder::{ReplyChannel, Responder};
use crate::socket::count_received_bytes;
use crate::unread_payload::UnreadPayload;

/// Bound of the receive buffers of all clients. Peer servers have the same again.
const RECEIVE_BUDGET_BYTES: usize = 128 << 20;
/// Bound of the fetched bytes that are being read or sent, for all clients. Peer servers have the same again.
const REPLY_BUDGET_BYTES: usize = 256 << 20;
/// Bound of the fetches of all clients whose payload is not reserved yet. Peer servers have the same again.
const DEFERRED_FETCH_COUNT_MAX: usize = 1 << 15;
/// How often a connection that waits in an advancing queue says so. Well below a client's timeout.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
const CLIENT_COUNT_INTERVAL: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a refused connection stays open so that its peer can read the reason.
const REFUSAL_LINGER_DURATION: Duration = Duration::from_millis(500);

const _: () = assert!(2 * (MESSAGE_BYTES_MAX + 2 * PAYLOAD_BYTES_MAX) <= RECEIVE_BUDGET_BYTES);

/// Handles the requests that passed authentication and authorization.
pub trait Service: Send + Sync + 'static {
    /// Whether the service calls [`Responder::reserve_payload`] or [`Responder::try_reserve_payload`] before it reads
    /// the payload of a fetch. Otherwise the payload is always reserved before [`Self::handle_request`].
    const RESERVES_PAYLOADS: bool = false;

    /// Handles one request. The connection reads no further frame until this returns, which is the backpressure. Long
    /// work keeps `responder` and returns.
    fn handle_request(
        &self,
        claims: &Claims,
        request: Request,
        payload: &[u8],
        responder: Responder,
    ) -> impl Future<Output = ()> + Send;

    /// Like [`Self::handle_request`], for a large payload that its queue has admitted and that is still in the kernel.
    fn handle_unread_request(
        &self,
        claims: &Claims,
        request: Request,
        payload: &mut UnreadPayload<'_>,
        responder: Responder,
    ) -> impl Future<Output = ()> + Send {
        async move {
            let mut bytes = vec![0; payload.get_length()];
            match payload.read_into(&mut bytes) {
                Ok(()) => self.handle_request(claims, request, &bytes, responder).await,
                Err(error) => responder.send(Err(error)),
            }
        }
    }

    /// Returns the queue of the destination of a client's payload. `request` is not verified or authorized yet.
    fn get_payload_queue(&self, _request: &Request) -> Option<&PayloadQueue> {
        None
    }

    /// Returns the time since 1970 by which credentials expire, or `None` while it is unknown.
    fn get_wall_time(&self) -> Option<Duration> {
        Some(get_unix_time())
    }

    /// Returns the address under which peers reach this server, if address translation may lie between them.
    fn get_advertised_address(&self) -> Option<&str> {
        None
    }

    /// Fails until [`Self::is_revoked`] knows every revocation from before this process started.
    fn check_readiness(&self) -> Result<()> {
        Ok(())
    }

    /// Is called with the count of client connections once a second.
    fn record_client_count(&self, _connection_count: usize) {}

    /// Returns whether `credential` was revoked. It is called for every request from a client.
    fn is_revoked(&self, credential: CredentialId) -> bool;
}

/// Serves a `listener` from [`bind_listener`](crate::bind_listener) with the pool's server credential. It never returns;
/// dropping the future closes every connection.
pub async fn serve<S: Service>(listener: TcpListener, credential: Credential, service: Arc<S>) {
    let open_file_limit = get_open_file_limit();
    let server = Arc::new(Server {
        credential,
        service,
        listen_time: Instant::now(),
        pool: BufferPool::new(),
        handshakes: Budget::new("budget for handshakes", open_file_limit / 2),
        // A sixteenth of the descriptors is reserved for files, and another for peers, handshakes and refusals.
        socket_count_max: open_file_limit - open_file_limit / 16,
        clients: PeerClass::new(open_file_limit - open_file_limit / 8),
        servers: PeerClass::new(open_file_limit),
    });
    tokio::select! {
        _ = server.accept_connections(listener) => {}
        _ = server.report_client_counts() => {}
        _ = server.handshakes.evict_stalled_connections() => {}
        _ = server.clients.evict_stalled_connections() => {}
        _ = server.servers.evict_stalled_connections() => {}
    }
}

struct Server<S> {
    credential: Credential,
    service: Arc<S>,
    listen_time: Instant,
    pool: Arc<BufferPool>,
    handshakes: Budget,
    socket_count_max: usize,
    clients: PeerClass,
    servers: PeerClass,
}

/// The resources of either all clients or all peer servers.
struct PeerClass {
    connection_count_max: usize,
    connections: Semaphore,
    receive_budget: Budget,
    reply_budget: Arc<Budget>,
    deferrals: Arc<Semaphore>,
}

impl PeerClass {
    fn new(connection_count_max: usize) -> Self {
        Self {
            connection_count_max,
            connections: Semaphore::new(connection_count_max),
            receive_budget: Budget::new("memory for partial frames", RECEIVE_BUDGET_BYTES),
            reply_budget: Arc::new(Budget::new("memory for unsent replies", REPLY_BUDGET_BYTES)),
            deferrals: Arc::new(Semaphore::new(DEFERRED_FETCH_COUNT_MAX)),
        }
    }

    async fn evict_stalled_connections(&self) -> Infallible {
        tokio::select! {
            never = self.receive_budget.evict_stalled_connections() => never,
            never = self.reply_budget.evict_stalled_connections() => never,
        }
    }
}

impl<S: Service> Server<S> {
    async fn report_client_counts(&self) -> Infallible {
        loop {
            sleep(CLIENT_COUNT_INTERVAL).await;
            let PeerClass { connection_count_max, connections, .. } = &self.clients;
            self.service.record_client_count(connection_count_max - connections.available_permits());
        }
    }

    async fn accept_connections(self: &Arc<Self>, listener: TcpListener) -> Infallible {
        let mut tasks = JoinSet::new();
        let mut is_failing = false;
        loop {
            let permit = self.handshakes.acquire_permit(1).await;
            let Some(socket) = OPEN_SOCKETS.try_add_socket(self.socket_count_max) else {
                // Further connections wait in the listener's backlog, where they need no descriptor.
                tokio::select! {
                    Some(_) = tasks.join_next() => {}
                    () = sleep(ACCEPT_RETRY_DELAY) => {}
                }
                continue;
            };
            let accepted = tokio::select! {
                accepted = listener.accept() => accepted,
                Some(_) = tasks.join_next() => continue,
            };
            match accepted {
                Ok((stream, peer)) => {
                    is_failing = false;
                    tasks.spawn(self.clone().run_connection(stream, peer, permit, socket));
                }
                Err(error) => {
                    if !std::mem::replace(&mut is_failing, true) {
                        tracing::warn!(%error, "cannot accept connections; retrying");
                    }
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn run_connection(
        self: Arc<Self>,
        mut stream: TcpStream,
        peer: SocketAddr,
        permit: OwnedSemaphorePermit,
        _socket: SocketPermit,
    ) {
        // Boxed, so that an idle connection does not keep the handshake's state.
        let result = match Box::pin(self.run_handshake(&mut stream, permit)).await {
            Ok(identity) => self.serve_connection(&mut stream, identity).await,
            Err(error) => Err(error),
        };
        match result {
            Ok(()) | Err(Error::Io(_)) => tracing::debug!(%peer, ?result, "connection ended"),
            Err(error) => tracing::warn!(%peer, %error, "closed a connection"),
        }
    }

    async fn run_handshake(&self, stream: &mut TcpStream, _permit: OwnedSemaphorePermit) -> Result<Identity> {
        let endpoint = Endpoint::new(stream, self.service.get_advertised_address(), self.listen_time)?;
        let handshake = self.handshakes.wait_for_peer(|| 1, authenticate_client(stream, &self.credential, endpoint));
        let timeout_error = |_| Error::Unavailable(format!("no handshake within {HANDSHAKE_TIMEOUT:?}"));
        timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(timeout_error)?
    }

    async fn serve_connection(&self, stream: &mut TcpStream, identity: Identity) -> Result<()> {
        let class = if identity.claims.role == Role::Server { &self.servers } else { &self.clients };
        let channel = ReplyChannel::new(identity.claims, class.reply_budget.clone());
        let connection = Connection { service: &*self.service, class, identity, channel };
        let (channel, outbox) = (&connection.channel, &connection.channel.outbox);
        let (read_half, write_half) = stream.split();
        let stream = write_half.as_ref();
        let mut writer = pin!(outbox.send_frames(stream, || {
            class.reply_budget.wait_for_peer(|| channel.get_charged_bytes(), outbox.wait_until_writable(stream))
        }));
        let reader = FrameReader::new(read_half, &self.pool, Some(&class.receive_budget));
        // The reader is polled first, so that the replies to a batch of requests leave in one system call.
        let Err(error) = tokio::select! {
            biased;
            result = connection.receive_requests(reader, stream) => result,
            result = &mut writer => return result,
        };
        if !matches!(error, Error::Io(_)) {
            outbox.push_frame(EncodedFrame::new(FrameKind::Refusal, 0, &error, Payload::new())?, None);
            // `error` is the cause to report, whether or not the refusal is delivered.
            let _ = timeout(REFUSAL_LINGER_DURATION, writer).await;
        }
        Err(error)
    }
}

/// An authenticated connection.
struct Connection<'a, S> {
    service: &'a S,
    class: &'a PeerClass,
    identity: Identity,
    channel: Arc<ReplyChannel>,
}

impl<S: Service> Connection<'_, S> {
    async fn receive_requests(&self, mut reader: FrameReader<'_>, stream: &TcpStream) -> Result<Infallible> {
        let limit = self.class.connection_count_max;
        let permits = self.class.connections.try_acquire().ok().zip(LASTING_SOCKETS.try_add_socket(limit));
        let _permits = permits.ok_or_else(|| {
            Error::Unavailable(format!("the server has reached its limit of {limit} connections; raise RLIMIT_NOFILE"))
        })?;
        loop {
            while let Some(frame) = reader.take_frame()? {
                self.channel.wait_for_window().await;
                self.dispatch_frame(frame).await?;
            }
            self.channel.wait_for_window().await;
            match reader.peek_bulk_message().map(|message| self.get_payload_queue(&decode(message).ok()?)) {
                // Boxed, so that an idle connection does not keep its state.
                Some(queue) => Box::pin(self.receive_bulk_frame(&mut reader, stream, queue)).await?,
                None => reader.receive_bytes().await?,
            }
        }
    }

    /// Rebuild has a bound of its own, and must not wait behind every client.
    fn get_payload_queue(&self, request: &Request) -> Option<&PayloadQueue> {
        self.service.get_payload_queue(request).filter(|_| self.identity.claims.role != Role::Server)
    }

    /// Reads and handles a frame once it has arrived and `queue` admits it. If the kernel could not hold all of it, this
    /// reads only a part, and the rest follows without a permit.
    async fn receive_bulk_frame(
        &self,
        reader: &mut FrameReader<'_>,
        stream: &TcpStream,
        queue: Option<&PayloadQueue>,
    ) -> Result<()> {
        self.report_progress(pin!(reader.wait_for_frame()), || count_received_bytes(stream)).await?;
        let _permit = match queue {
            Some(queue) => Some(self.report_progress(pin!(queue.acquire_permit()), || queue.get_handled_count()).await),
            None => None,
        };
        if queue.is_some()
            && let Some((frame, mut payload)) = reader.take_unread_frame()?
        {
            if let Some((request, responder)) = self.accept_request(&frame).await? {
                let work = self.service.handle_unread_request(&self.identity.claims, request, &mut payload, responder);
                self.run_handler(pin!(work), queue).await;
            }
            return payload.discard_rest();
        }
        reader.receive_available_bytes().await?;
        match reader.take_frame()? {
            Some(frame) => self.dispatch_frame(frame).await,
            None => Ok(()),
        }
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
            if measure_progress() != old_progress && self.channel.outbox.get_control_bytes() == 0 {
                let frame = EncodedFrame::new(FrameKind::Progress, 0, &(), Payload::new());
                self.channel.outbox.push_frame(frame.expect("an empty frame is within the limits"), None);
            }
        }
    }

    async fn dispatch_frame(&self, frame: Frame<'_>) -> Result<()> {
        if let Some((request, responder)) = self.accept_request(&frame).await? {
            let queue = self.get_payload_queue(&request);
            let work = self.service.handle_request(&self.identity.claims, request, frame.payload, responder);
            self.run_handler(pin!(work), queue).await;
        }
        Ok(())
    }

    async fn run_handler(&self, work: Pin<&mut impl Future<Output = ()>>, queue: Option<&PayloadQueue>) {
        let Some(queue) = queue else { return work.await };
        self.report_progress(work, || queue.get_handled_count()).await;
        queue.record_handled_payload();
    }

    /// Returns `None` if it has answered the request with an error.
    async fn accept_request(&self, frame: &Frame<'_>) -> Result<Option<(Request, Responder)>> {
        let request = self.decode_request(frame.message);
        let mut responder = match frame.kind {
            FrameKind::Request => {
                let payload_bytes = request.as_ref().ok().and_then(estimate_reply_payload_bytes);
                let may_defer = S::RESERVES_PAYLOADS && payload_bytes.is_some();
                let deferral = may_defer.then(|| self.class.deferrals.clone().try_acquire_owned().ok()).flatten();
                let reserved_bytes = payload_bytes.filter(|_| deferral.is_none());
                let mut responder = Responder::new(&self.channel, frame.request_id, deferral);
                if let Some(byte_count) = reserved_bytes {
                    responder.reserve_payload(byte_count).await;
                }
                responder
            }
            FrameKind::Notification => Responder::for_notification(),
            kind => return Err(Error::Malformed(format!("expected a request, but received a {kind:?} frame"))),
        };
        responder.issuer = self.identity.issuer.map(|issuer| issuer.id);
        match request {
            Ok(request) => return Ok(Some((request, responder))),
            Err(error) => responder.send(Err(error)),
        }
        Ok(None)
    }

    fn decode_request(&self, message: &[u8]) -> Result<Request> {
        // It is read first, so that readiness cannot begin between the revocation check and the request.
        let readiness = self.service.check_readiness();
        self.identity.check_validity(self.service)?;
        let request = decode(message)?;
        authorize(&self.identity.claims, &request)?;
        // `Format` precedes every revocation, and changes nothing in a pool that exists.
        if self.identity.claims.role != Role::Server && !matches!(request, Request::Pool(PoolRequest::Format { .. })) {
            readiness?;
        }
        Ok(request)
    }
}

impl<S> Drop for Connection<'_, S> {
    fn drop(&mut self) {
        // Queued replies reference the channel, so they must be removed to free it.
        self.channel.outbox.close_queue();
    }
}

/// Returns the payload size of the reply to a fetch, so that its memory is reserved before the disk is read.
fn estimate_reply_payload_bytes(request: &Request) -> Option<usize> {
    let ranges = match request {
        Request::Fragment { request: FragmentRequest::Fetch { ranges, .. }, .. } => ranges,
        Request::Fragment { request: FragmentRequest::Gather(gather), .. } => {
            return Some(gather.get_reply_bytes_max());
        }
        _ => return None,
    };
    if ranges.is_empty() {
        return Some(FRAGMENT_BYTES_MAX as usize);
    }
    Some(ranges.iter().map(|range| range.length as usize).sum::<usize>().min(PAYLOAD_BYTES_MAX))
}
