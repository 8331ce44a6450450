//! The client side: one multiplexed connection per address.
//!
//! Queueing a request never waits. Each connection dials, authenticates, sends and receives in its own task, so a host
//! that never answers delays only the requests that are addressed to it.

mod abandonment;
mod offer;
mod redials;
mod replacement;
mod requests;
mod silence;
mod simulated;
mod tunnel;

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{
    Error, HistoryStamp, MAP_WAIT_TIMEOUT_MAX, MESSAGE_BYTES_MAX, PAYLOAD_BYTES_MAX, PoolMap, Request, Response,
    Result, decode,
};
use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

use self::abandonment::set_reset_on_close;
pub use self::offer::{PayloadOffer, PayloadTimes};
use self::redials::Redials;
use self::requests::{OutstandingRequests, ReplySender};
use self::simulated::SIMULATED_NETWORK;
pub(crate) use self::simulated::is_network_simulated;
pub use self::simulated::{SimulatedConnection, SimulatedNetwork, set_simulated_network};
use self::tunnel::TunnelRoutes;
use crate::buffer_pool::BufferPool;
use crate::credential::Credential;
use crate::descriptors::{LASTING_SOCKETS, OPEN_SOCKETS};
use crate::dial::{PacketSize, connect_address};
use crate::frame::{EncodedFrame, Frame, FrameKind, GrantMessage, Payload};
use crate::handshake::{Destination, HANDSHAKE_TIMEOUT, authenticate_server, exchange_echo};
use crate::link::{CONGESTION_REPORT_LIFETIME, GRANT_AGE_MAX, UNSCHEDULED_BYTES_MAX, WRITE_BACKLOG_LIFETIME};
use crate::outbox::Outbox;
use crate::read_backlog::{ReadBacklog, ReportedBacklog};
use crate::reader::FrameReader;
use crate::resolver::refresh_address;
use crate::retransmission::RetransmissionBounds;
use crate::socket::{acknowledge_received_bytes, convert_io_error, measure_receive_age};

/// Further requests on a connection fail with `Error::Unavailable`.
const OUTSTANDING_REQUEST_COUNT_MAX: usize = 1 << 20;
/// A notification is discarded while this many bytes of frames without payload are queued.
const NOTIFICATION_QUEUE_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;

/// The answer to a successful request.
#[derive(Clone, Debug)]
pub struct Reply {
    /// The message.
    pub response: Response,
    /// The bytes that travelled beside it.
    pub payload: Bytes,
}

/// Sends requests to servers. Clones share their connections, which close when the last clone and the last
/// [`ReplyFuture`] are dropped.
#[derive(Clone)]
pub struct Connector(Arc<ConnectionTable>);

struct ConnectionTable {
    dialer: Arc<Dialer>,
    runtime: Handle,
    next_request_id: AtomicU64,
    /// A failed connection stays here until its address is used again.
    connections: RwLock<HashMap<String, Arc<Connection>>>,
}

/// What the connections' tasks share.
struct Dialer {
    credential: Credential,
    is_any_server_accepted: bool,
    siblings: Arc<SiblingState>,
    is_progress_reported: AtomicBool,
    write_backlog_time: Mutex<Option<Instant>>,
    longest_answer_delay_milliseconds: AtomicU64,
}

impl Dialer {
    fn is_host_congested(&self) -> bool {
        self.siblings.congestion_time.lock().is_some_and(|time| time.elapsed() < CONGESTION_REPORT_LIFETIME)
    }
}

/// What a connector shares with its siblings.
struct SiblingState {
    pool: Arc<BufferPool>,
    /// Whether any server has accepted the credential.
    is_credential_verified: AtomicBool,
    /// The highest stamp in any handshake.
    history: Mutex<Option<HistoryStamp>>,
    tunnel_routes: TunnelRoutes,
    redials: Redials,
    congestion_time: Mutex<Option<Instant>>,
    retransmission_bounds: RetransmissionBounds,
}

impl SiblingState {
    fn new() -> Arc<Self> {
        Arc::new(Self {
            pool: BufferPool::new(),
            is_credential_verified: AtomicBool::new(false),
            history: Mutex::default(),
            tunnel_routes: TunnelRoutes::default(),
            redials: Redials::default(),
            congestion_time: Mutex::default(),
            retransmission_bounds: RetransmissionBounds::default(),
        })
    }
}

struct Connection {
    address: String,
    outbox: Outbox<()>,
    requests: Mutex<RequestTable>,
    has_partial_frame: AtomicBool,
    /// Whether the server's host has accepted a direct connect.
    has_connected: AtomicBool,
    is_closed: AtomicBool,
    closed: Notify,
    silence: Notify,
    replacement_requested: Notify,
    offer_cancelled: Notify,
}

struct RequestTable {
    outstanding: OutstandingRequests,
    /// The later of the last received byte and the time at which an answer became due.
    wait_start_time: Instant,
    receive_time: Option<Instant>,
    read_backlog: ReportedBacklog,
    failure: Option<Failure>,
}

impl RequestTable {
    /// Notes that bytes have arrived. Returns whether they are the reply to a held request, which ends no silence.
    fn record_arrival(&mut self, now: Instant, request_id: Option<u64>) -> bool {
        self.receive_time = Some(now);
        let is_held = request_id.is_some_and(|request_id| self.outstanding.is_held(request_id));
        if !is_held {
            self.wait_start_time = now;
        }
        is_held
    }
}

/// Why a connection ended.
#[derive(Clone)]
enum Failure {
    /// A new connection may succeed.
    Transient(String),
    /// The credential or the pool is wrong.
    Refused(String),
    VersionMismatch(String),
}

impl Connector {
    /// Returns a connector that spawns its tasks on the current tokio runtime. A request reaches only the server that
    /// advertises its address, even if another one has that IP address.
    pub fn new(credential: Credential) -> Self {
        Self::with_siblings(credential, false, SiblingState::new())
    }

    /// Like [`Self::new`], for requests that any server of the pool can answer. An address may be an alias.
    /// Its connections have small packets, so that the map arrives despite an MTU fault.
    pub fn for_any_server(credential: Credential) -> Self {
        Self::with_siblings(credential, true, SiblingState::new())
    }

    /// Returns the newest state of the pool that a server has reported in a handshake.
    pub fn get_history_stamp(&self) -> Option<HistoryStamp> {
        *self.0.dialer.siblings.history.lock()
    }

    /// Like [`Self::new`], but both connectors share their buffers, and refuse a pool that lacks the history that either has seen.
    pub fn create_sibling(&self) -> Self {
        Self::with_siblings(self.0.dialer.credential.clone(), false, self.0.dialer.siblings.clone())
    }

    fn with_siblings(credential: Credential, is_any_server_accepted: bool, siblings: Arc<SiblingState>) -> Self {
        let dialer = Dialer {
            is_any_server_accepted,
            siblings,
            credential,
            is_progress_reported: AtomicBool::new(false),
            write_backlog_time: Mutex::default(),
            longest_answer_delay_milliseconds: AtomicU64::new(0),
        };
        Self(Arc::new(ConnectionTable {
            dialer: Arc::new(dialer),
            runtime: Handle::current(),
            next_request_id: AtomicU64::new(1),
            connections: RwLock::default(),
        }))
    }

    /// Lets this connector and its siblings reach a server of `map` through another, if they cannot connect to it.
    pub fn set_tunnel_map(&self, map: Arc<PoolMap>) {
        self.0.dialer.siblings.tunnel_routes.map.send_replace(Some(map));
    }

    /// Returns whether all recent connects of this connector and its siblings were refused, and none has an open connection.
    /// Most requests then fail without a connect. It needs [`Self::set_tunnel_map`].
    pub fn is_in_outage(&self) -> bool {
        self.0.dialer.siblings.redials.is_in_outage()
    }

    /// Queues a request at once, from any thread. A payload leaves when the server grants it, unless it is small or
    /// within a standing window. Requests without a payload overtake those with one.
    ///
    /// The future has no timeout, and dropping it cancels a request that is still queued. A connection failure gives
    /// `Error::Disconnected`. A refused handshake gives `Error::PermissionDenied`, unless another server has accepted
    /// the credential before: then that one address is at fault, and the error is `Error::Disconnected` too.
    ///
    /// A `Request::WaitForMap` does not affect the unresponsive time, except with [`Self::for_any_server`].
    pub fn send_request(&self, address: &str, request: &Request, payload: Payload) -> ReplyFuture {
        self.send_offer(address, request, payload, None)
    }

    /// Like [`Self::send_request`]. If another request of this connector with the same `offer` may send its payload first,
    /// this one sends none, and any answer to it becomes `Error::Aborted`.
    pub fn send_offer(
        &self,
        address: &str,
        request: &Request,
        payload: Payload,
        offer: Option<PayloadOffer>,
    ) -> ReplyFuture {
        let (sender, receiver) = oneshot::channel();
        let request_id = self.0.next_request_id.fetch_add(1, Ordering::Relaxed);
        let connection = self.get_or_open_connection(address);
        let has_payload = !payload.is_empty();
        let is_held = matches!(request, Request::WaitForMap { .. }) && !self.0.dialer.is_any_server_accepted;
        connection.queue_request(request_id, request, payload, sender, is_held, offer.as_ref());
        let is_fetch = matches!(
            request,
            Request::Fragment { request, .. } if request.is_read()
        );
        let _connector = self.clone();
        ReplyFuture { receiver, request_id, connection, offer, has_payload, is_fetch, is_complete: false, _connector }
    }

    /// Queues a request that gets no reply. Notifications arrive in order, but are lost if the queue is full or the
    /// connection fails.
    pub fn send_notification(&self, address: &str, request: &Request) {
        let connection = self.get_or_open_connection(address);
        if connection.outbox.get_control_bytes() >= NOTIFICATION_QUEUE_BYTES_MAX {
            return;
        }
        match EncodedFrame::new(FrameKind::Notification, 0, request, Payload::new()) {
            Ok(frame) => connection.outbox.push_frame(frame, ()),
            Err(error) => tracing::error!(address, %error, "discarded a notification"),
        }
    }

    /// Returns once the kernel has all requests that are queued for `address`. If its connection fails it never returns,
    /// so the caller must also wait for their replies.
    pub async fn wait_until_sent(&self, address: &str) {
        let connection = self.0.connections.read().get(address).cloned();
        match connection {
            Some(connection) => connection.outbox.wait_until_drained().await,
            None => std::future::pending().await,
        }
    }

    /// Returns how long no byte has arrived from `address`, or `None` if no request to it is outstanding.
    pub fn get_unresponsive_time(&self, address: &str) -> Option<Duration> {
        self.0.connections.read().get(address)?.get_unresponsive_time()
    }

    /// Returns the time since the last byte from `address` on its present connection, or `None` before the first.
    pub fn get_receive_age(&self, address: &str) -> Option<Duration> {
        self.0.connections.read().get(address)?.requests.lock().receive_time.map(|time| time.elapsed())
    }

    /// Calls `visit` with the address and the unresponsive time of each connection that has not failed, in any order.
    /// `visit` must not use this connector.
    pub fn visit_connections(&self, mut visit: impl FnMut(&str, Option<Duration>)) {
        for connection in self.0.connections.read().values() {
            if !connection.is_closed.load(Ordering::Acquire) {
                visit(&connection.address, connection.get_unresponsive_time());
            }
        }
    }

    /// Returns whether the start of a frame has arrived from `address`, but not its end.
    pub fn has_partial_frame(&self, address: &str) -> bool {
        let connections = self.0.connections.read();
        connections.get(address).is_some_and(|connection| connection.has_partial_frame.load(Ordering::Relaxed))
    }

    /// Returns whether a payload that was sent to `address` is unanswered.
    pub fn has_outstanding_payload(&self, address: &str) -> bool {
        self.0
            .connections
            .read()
            .get(address)
            .is_some_and(|connection| connection.requests.lock().outstanding.has_sent_payload())
    }

    /// Returns whether, since the last call, a server has reported that a request waits in a queue that advances.
    pub fn take_progress_report(&self) -> bool {
        self.0.dialer.is_progress_reported.swap(false, Ordering::Relaxed)
    }

    /// Returns the longest wait that has ended in progress since the last call: in a connect, a grant, a successful reply,
    /// or further bytes of a reply.
    pub fn take_longest_answer_delay(&self) -> Duration {
        Duration::from_millis(self.0.dialer.longest_answer_delay_milliseconds.swap(0, Ordering::Relaxed))
    }

    /// Returns whether a server has recently told this connector or a sibling that the link of this host is congested.
    pub fn is_host_congested(&self) -> bool {
        self.0.dialer.is_host_congested()
    }

    /// Returns the time that the server last reported for all its unanswered reads.
    pub fn get_read_backlog(&self, address: &str) -> ReadBacklog {
        let reported = self.0.connections.read().get(address).map(|connection| connection.requests.lock().read_backlog);
        reported.unwrap_or_default().get_backlog(Instant::now())
    }

    /// Returns whether a server that answered a recent read has many writers waiting.
    pub fn has_write_backlog(&self) -> bool {
        self.0.dialer.write_backlog_time.lock().is_some_and(|time| time.elapsed() < WRITE_BACKLOG_LIFETIME)
    }

    /// Starts to connect to `address` unless it has a connection, so that a later request needs no handshake.
    pub fn open_connection(&self, address: &str) {
        self.get_or_open_connection(address);
    }

    /// Closes the connection to `address`, which fails its outstanding requests.
    pub fn close_connection(&self, address: &str) {
        if let Some(unresponsive_time) = self.get_unresponsive_time(address) {
            self.0.dialer.siblings.tunnel_routes.record_close(address, unresponsive_time);
        }
        let connection = self.0.connections.write().remove(address);
        if let Some(connection) = connection {
            connection.close_locally();
        }
    }

    fn get_or_open_connection(&self, address: &str) -> Arc<Connection> {
        let find_open = |connections: &HashMap<String, Arc<Connection>>| {
            connections.get(address).filter(|connection| !connection.is_closed.load(Ordering::Acquire)).cloned()
        };
        if let Some(connection) = find_open(&self.0.connections.read()) {
            return connection;
        }
        let mut connections = self.0.connections.write();
        find_open(&connections).unwrap_or_else(|| {
            let connection = Arc::new(Connection::new(address));
            connections.insert(address.to_owned(), connection.clone());
            self.0
                .runtime
                .spawn(ConnectionTask { connection: connection.clone(), dialer: self.0.dialer.clone() }.run());
            connection
        })
    }
}

impl Drop for ConnectionTable {
    fn drop(&mut self) {
        self.connections.get_mut().values().for_each(|connection| connection.close_locally());
    }
}

impl Connection {
    fn get_unresponsive_time(&self) -> Option<Duration> {
        let requests = self.requests.lock();
        requests.outstanding.is_answer_due().then(|| requests.wait_start_time.elapsed())
    }

    fn new(address: &str) -> Self {
        let requests = RequestTable {
            outstanding: OutstandingRequests::default(),
            wait_start_time: Instant::now(),
            receive_time: None,
            read_backlog: ReportedBacklog::default(),
            failure: None,
        };
        Self {
            address: address.to_owned(),
            outbox: Outbox::new(),
            requests: Mutex::new(requests),
            has_partial_frame: AtomicBool::new(false),
            has_connected: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
            closed: Notify::new(),
            silence: Notify::new(),
            replacement_requested: Notify::new(),
            offer_cancelled: Notify::new(),
        }
    }

    fn queue_request(
        &self,
        request_id: u64,
        request: &Request,
        mut payload: Payload,
        sender: ReplySender,
        is_held: bool,
        offer: Option<&PayloadOffer>,
    ) {
        let payload_bytes = payload.iter().map(Bytes::len).sum();
        // The simulator's connections carry whole requests. Concurrent callers may together exceed the standing window.
        let is_announced = (1..=PAYLOAD_BYTES_MAX).contains(&payload_bytes)
            && !is_network_simulated()
            && self.requests.lock().outstanding.is_grant_needed(payload_bytes);
        let is_announced = is_announced || offer.is_some_and(|offer| !offer.try_claim(request_id, Duration::ZERO));
        let frame = if is_announced {
            EncodedFrame::new(FrameKind::Announcement, request_id, &(payload_bytes, request), Payload::new())
        } else {
            EncodedFrame::new(FrameKind::Request, request_id, request, std::mem::take(&mut payload))
        };
        let mut requests = self.requests.lock();
        let frame = match self.check_capacity(&requests).and(frame) {
            Ok(frame) => frame,
            Err(error) => return drop(sender.send(Err(error))),
        };
        if !requests.outstanding.is_answer_due() {
            requests.wait_start_time = Instant::now();
        }
        if is_announced {
            requests.outstanding.add_announcement(request_id, sender, payload);
        } else if is_held {
            requests.outstanding.add_held_request(request_id, sender);
        } else {
            requests.outstanding.add_request(request_id, sender, payload_bytes);
        }
        if let &Request::WaitForMap { timeout, .. } = request {
            requests.outstanding.exclude_hold_duration(request_id, timeout.min(MAP_WAIT_TIMEOUT_MAX));
        }
        if let Some(offer) = offer {
            requests.outstanding.set_offer(request_id, offer.clone());
        }
        drop(requests);
        self.outbox.push_frame(frame, ());
    }

    fn check_capacity(&self, requests: &RequestTable) -> Result<()> {
        if let Some(failure) = &requests.failure {
            return Err(self.create_error(failure, false));
        }
        if requests.outstanding.count_requests() >= OUTSTANDING_REQUEST_COUNT_MAX {
            let reason = format!("{OUTSTANDING_REQUEST_COUNT_MAX} requests to {} are outstanding", self.address);
            return Err(Error::Unavailable(reason));
        }
        Ok(())
    }

    fn handle_grant(&self, request_id: u64, grant: GrantMessage, stream: &TcpStream) -> Result<()> {
        // The lock is held until the frame is queued, so that a cancellation finds the payload in one of the two.
        let mut requests = self.requests.lock();
        requests.outstanding.set_standing_window(grant.standing_window_bytes);
        let is_expired = || measure_receive_age(stream) > GRANT_AGE_MAX;
        if requests.outstanding.try_renew_grant(request_id, is_expired) {
            self.outbox.push_frame(EncodedFrame::new(FrameKind::Renewal, request_id, &(), Payload::new())?, ());
        } else if let Some(payload) = requests.outstanding.take_announced_payload(request_id) {
            let queue_duration = Duration::from_millis(grant.queue_milliseconds.into());
            let frame = match requests.outstanding.get_offer(request_id) {
                Some(offer) if !offer.try_claim(request_id, queue_duration) => {
                    EncodedFrame::new(FrameKind::Cancellation, request_id, &(), Payload::new())
                }
                _ => EncodedFrame::new(FrameKind::Payload, request_id, &(), payload),
            };
            self.outbox.push_frame(frame?, ());
        }
        Ok(())
    }

    fn close_locally(&self) {
        self.fail_requests(Failure::Transient("the connection was closed locally".to_owned()));
    }

    /// Ends the connection. Only the first failure counts.
    fn fail_requests(&self, failure: Failure) {
        let mut requests = self.requests.lock();
        if self.is_closed.swap(true, Ordering::AcqRel) {
            return;
        }
        let unsent_ids: HashSet<u64> = self.outbox.close_queue().into_iter().collect();
        let outstanding = std::mem::take(&mut requests.outstanding);
        requests.failure = Some(failure.clone());
        drop(requests);
        self.closed.notify_one();
        for (request_id, sender) in outstanding.into_senders() {
            // The receiver is gone if the request was cancelled.
            let _ = sender.send(Err(self.create_error(&failure, !unsent_ids.contains(&request_id))));
        }
    }

    fn create_error(&self, failure: &Failure, was_sent: bool) -> Error {
        match failure.clone() {
            Failure::Transient(reason) => Error::Disconnected { address: self.address.clone(), reason, was_sent },
            Failure::Refused(reason) => Error::PermissionDenied(format!("server {}: {reason}", self.address)),
            Failure::VersionMismatch(reason) => Error::VersionMismatch(format!("server {}: {reason}", self.address)),
        }
    }
}

/// Owns a connection's socket. Dropping it, as a runtime does when it shuts down, fails the outstanding requests.
struct ConnectionTask {
    connection: Arc<Connection>,
    dialer: Arc<Dialer>,
}

impl ConnectionTask {
    async fn run(self) {
        tokio::select! {
            biased;
            Err(error) = self.exchange_frames() => {
                // The kernel can end a silent connection before its owner does.
                if let Some(unresponsive_time) = self.connection.get_unresponsive_time() {
                    self.dialer.siblings.tunnel_routes.record_close(&self.connection.address, unresponsive_time);
                }
                self.connection.fail_requests(self.classify_error(error));
            }
            () = self.connection.closed.notified() => {}
        }
    }

    fn classify_error(&self, error: Error) -> Failure {
        let is_verified = self.dialer.siblings.is_credential_verified.load(Ordering::Relaxed);
        match error {
            Error::PermissionDenied(reason) | Error::Malformed(reason) if !is_verified => Failure::Refused(reason),
            Error::VersionMismatch(reason) if !is_verified => Failure::VersionMismatch(reason),
            Error::Io(reason) => Failure::Transient(reason),
            error => Failure::Transient(error.to_string()),
        }
    }

    async fn exchange_frames(&self) -> Result<()> {
        if let Some(open_connection) = SIMULATED_NETWORK.get() {
            return Box::pin(open_connection(&self.connection.address)?.exchange_frames(&self.connection)).await;
        }
        let (SiblingState { tunnel_routes, redials, .. }, address) = (&*self.dialer.siblings, &self.connection.address);
        if let Some(map) = &*tunnel_routes.map.borrow() {
            redials.begin_dial(map, address, self.dialer.is_any_server_accepted)?;
        }
        let record_failure = |error: &Error| {
            refresh_address(address);
            if let Some(map) = &*tunnel_routes.map.borrow() {
                redials.record_failure(map, address, error);
            }
        };
        let _permits = (OPEN_SOCKETS.add_socket(), LASTING_SOCKETS.add_socket());
        // Boxed, so that an idle connection does not keep the handshake's state.
        let start_time = Instant::now();
        let (mut stream, proxy) = tokio::select! {
            biased;
            opened = Box::pin(self.open_stream_or_tunnel()) => opened.inspect_err(record_failure)?,
            error = self.connection.wait_for_abandoned_connect(start_time) => return Err(error),
        };
        let _open_connection = redials.record_open(address);
        set_reset_on_close(&stream, false);
        let (read_half, write_half) = stream.split();
        let (outbox, stream) = (&self.connection.outbox, write_half.as_ref());
        tokio::select! {
            biased;
            never = self.dialer.siblings.retransmission_bounds.maintain_bounds(stream, start_time.elapsed()) => match never {},
            Err(error) = self.receive_replies(FrameReader::new(read_half, &self.dialer.siblings.pool, None), stream) => Err(error),
            result = outbox.send_frames(stream, |_| (), || async { stream.writable().await.map_err(convert_io_error) }) => result,
            error = self.dialer.siblings.tunnel_routes.wait_for_route_failure(proxy, stream) => Err(error),
            Err(error) = self.connection.watch_silence(stream) => Err(error),
            error = self.connection.wait_for_abandonment(stream) => Err(error),
            error = self.wait_for_replacement() => Err(error),
        }
    }

    async fn open_stream(&self, proxy_address: Option<&str>, size: PacketSize) -> Result<TcpStream> {
        let (address, credential) = (self.connection.address.as_str(), &self.dialer.credential);
        let (mut stream, connect_time) =
            connect_address(proxy_address.unwrap_or(address), credential.claims.role, size).await?;
        self.dialer.siblings.retransmission_bounds.prepare_handshake(&stream);
        set_reset_on_close(&stream, true);
        // The kernel of a paused server also accepts connects. Those that only test a link must not end its silence.
        if proxy_address.is_none()
            && self.connection.requests.lock().receive_time.is_none()
            && !self.connection.has_connected.swap(true, Ordering::Relaxed)
        {
            let mut requests = self.connection.requests.lock();
            self.record_answer(requests.outstanding.find_first_send_time());
            requests.wait_start_time = Instant::now();
        }
        let known_history = *self.dialer.siblings.history.lock();
        let destination =
            Destination { is_any_server_accepted: self.dialer.is_any_server_accepted, ..Destination::new(address) };
        let handshake = async {
            if let Some(proxy_address) = proxy_address {
                let proxy = Destination { tunnel_address: Some(address), ..Destination::new(proxy_address) };
                authenticate_server(&mut stream, credential, proxy, connect_time, known_history).await?;
            }
            authenticate_server(&mut stream, credential, destination, connect_time, known_history).await
        };
        let handshake = timeout(HANDSHAKE_TIMEOUT, handshake).await;
        let stamp = handshake.map_err(|_| Error::Io(format!("no handshake within {HANDSHAKE_TIMEOUT:?}")))??;
        {
            let mut history = self.dialer.siblings.history.lock();
            *history = stamp.max(*history);
        }
        crate::dial::record_handshake(connect_time.elapsed());
        self.dialer.siblings.is_credential_verified.store(true, Ordering::Relaxed);
        let routes = &self.dialer.siblings.tunnel_routes;
        let is_echo_useful = !self.dialer.is_any_server_accepted && !self.dialer.is_host_congested();
        if is_echo_useful && routes.is_echo_needed(address, connect_time.elapsed()) {
            let echo = timeout(HANDSHAKE_TIMEOUT, exchange_echo(&mut stream)).await;
            // After a timeout no tunnel has passed either, and the next connection at least serves small requests.
            if proxy_address.is_none() {
                routes.clear_suspicion(address);
            }
            echo.map_err(|_| {
                Error::Io(format!("no large packet passed within {HANDSHAKE_TIMEOUT:?}; check the MTU"))
            })??;
        }
        Ok(stream)
    }

    async fn receive_replies(&self, mut reader: FrameReader<'_>, stream: &TcpStream) -> Result<Infallible> {
        let mut unacknowledged_bytes = 0;
        // The handshake is the answer for which the first request has waited.
        self.record_answer(self.connection.requests.lock().outstanding.find_first_send_time());
        let mut partial_frame_time = None;
        loop {
            let (mut next_frame, now) = (reader.take_frame()?, Instant::now());
            let request_id = next_frame.as_ref().map(|frame| frame.request_id);
            let mut is_silence_kept = self.connection.requests.lock().record_arrival(now, request_id);
            partial_frame_time = partial_frame_time.or(Some(now)).filter(|_| next_frame.is_none());
            self.record_answer(partial_frame_time);
            while let Some(frame) = next_frame {
                unacknowledged_bytes += frame.payload_bytes;
                self.complete_request(frame, stream)?;
                next_frame = reader.take_frame()?;
                if let Some(frame) = next_frame.as_ref().filter(|_| is_silence_kept) {
                    is_silence_kept = self.connection.requests.lock().record_arrival(now, Some(frame.request_id));
                }
            }
            self.connection.has_partial_frame.store(reader.has_unreturned_bytes(), Ordering::Relaxed);
            // The server counts a paced reply against its link until it is acknowledged.
            if unacknowledged_bytes >= UNSCHEDULED_BYTES_MAX {
                unacknowledged_bytes = 0;
                acknowledge_received_bytes(stream);
            }
            reader.receive_bytes().await?;
        }
    }

    fn record_answer(&self, start_time: Option<Instant>) {
        let delay_milliseconds = start_time.map_or(0, |time| time.elapsed().as_millis() as u64);
        let longest = &self.dialer.longest_answer_delay_milliseconds;
        // The test keeps the cache line shared between threads.
        if delay_milliseconds > longest.load(Ordering::Relaxed) {
            longest.fetch_max(delay_milliseconds, Ordering::Relaxed);
        }
    }

    fn complete_request(&self, frame: Frame<'_>, stream: &TcpStream) -> Result<()> {
        let result: Result<Response> = match frame.kind {
            FrameKind::Reply => decode(frame.message)?,
            FrameKind::Progress | FrameKind::Congestion => {
                if frame.kind == FrameKind::Congestion {
                    *self.dialer.siblings.congestion_time.lock() = Some(Instant::now());
                }
                self.dialer.is_progress_reported.store(true, Ordering::Relaxed);
                return Ok(());
            }
            FrameKind::WriteBacklog => {
                *self.dialer.write_backlog_time.lock() = Some(Instant::now());
                return Ok(());
            }
            FrameKind::ReadBacklog => {
                self.connection.requests.lock().read_backlog.record_report(Instant::now(), decode(frame.message)?);
                return Ok(());
            }
            FrameKind::Probe => {
                self.connection.outbox.push_frame(EncodedFrame::new(FrameKind::Probe, 0, &(), Payload::new())?, ());
                return Ok(());
            }
            FrameKind::Grant => {
                self.record_answer(self.connection.requests.lock().outstanding.get_send_time(frame.request_id));
                return self.connection.handle_grant(frame.request_id, decode(frame.message)?, stream);
            }
            FrameKind::Refusal => {
                let error = decode(frame.message)?;
                // The server is authenticated, and sends this before it reads any request.
                if let Error::PermissionDenied(reason) = &error {
                    self.connection.fail_requests(Failure::Refused(reason.clone()));
                }
                return Err(error);
            }
            kind => return Err(Error::Malformed(format!("expected a reply, but received a {kind:?} frame"))),
        };
        let mut requests = self.connection.requests.lock();
        self.record_answer(requests.outstanding.get_send_time(frame.request_id).filter(|_| result.is_ok()));
        let sender = requests.outstanding.remove_request(frame.request_id);
        drop(requests);
        let sender =
            sender.ok_or_else(|| Error::Malformed(format!("reply to unknown request {}", frame.request_id)))?;
        if !sender.is_closed() {
            let reply =
                result.map(|response| Reply { response, payload: self.dialer.siblings.pool.copy_bytes(frame.payload) });
            // The request can still be cancelled after the check.
            let _ = sender.send(reply);
        }
        Ok(())
    }
}

impl Drop for ConnectionTask {
    fn drop(&mut self) {
        self.connection.close_locally();
    }
}

/// The reply to a request. Dropping it cancels the request if that is still queued, and releases the payload even if
/// the peer has stopped reading.
#[must_use = "dropping the future cancels the request"]
pub struct ReplyFuture {
    receiver: oneshot::Receiver<Result<Reply>>,
    request_id: u64,
    connection: Arc<Connection>,
    offer: Option<PayloadOffer>,
    has_payload: bool,
    is_fetch: bool,
    is_complete: bool,
    /// Keeps the connection open.
    _connector: Connector,
}

impl Future for ReplyFuture {
    type Output = Result<Reply>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let result = ready!(Pin::new(&mut self.receiver).poll(context));
        self.is_complete = true;
        let result = result.expect("a request's sender is dropped unused only when its future is dropped");
        if let Some(offer) = self.offer.as_ref().filter(|_| result.is_err()) {
            offer.release_claim(self.request_id);
            if offer.get_times().is_some() {
                return Poll::Ready(Err(Error::Aborted));
            }
        }
        Poll::Ready(result)
    }
}

impl Drop for ReplyFuture {
    fn drop(&mut self) {
        if self.is_complete {
            return;
        }
        let (outbox, request_id) = (&self.connection.outbox, self.request_id);
        let mut requests = self.connection.requests.lock();
        if let Some(offer) = &self.offer {
            offer.release_claim(request_id);
            self.receiver.close();
            self.connection.offer_cancelled.notify_one();
        }
        let is_server_waiting = match outbox.cancel_frame(request_id) {
            Some(FrameKind::Payload | FrameKind::Cancellation) => true,
            None | Some(FrameKind::Renewal) => {
                self.is_fetch || requests.outstanding.take_announced_payload(request_id).is_some()
            }
            Some(_) => return drop(requests.outstanding.remove_request(request_id)),
        };
        if is_server_waiting {
            let frame = EncodedFrame::new(FrameKind::Cancellation, request_id, &(), Payload::new());
            outbox.push_frame(frame.expect("an empty frame is within the limits"), ());
        } else if self.has_payload {
            outbox.release_batch();
        }
    }
}
