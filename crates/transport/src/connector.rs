//! The client side: one multiplexed connection per address.
//!
//! Queueing a request never waits. Each connection dials, authenticates, sends and receives in its own task, so a host
//! that never answers delays only the requests that are addressed to it.

mod requests;
mod simulated;

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{
    Error, HistoryStamp, MESSAGE_BYTES_MAX, PAYLOAD_BYTES_MAX, Request, Response, Result, decode,
};
use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

use self::requests::{OutstandingRequests, ReplySender};
use self::simulated::SIMULATED_NETWORK;
pub use self::simulated::{SimulatedConnection, SimulatedNetwork, set_simulated_network};
use crate::buffer_pool::BufferPool;
use crate::credential::Credential;
use crate::descriptors::{LASTING_SOCKETS, OPEN_SOCKETS};
use crate::dial::connect_stream;
use crate::frame::{EncodedFrame, Frame, FrameKind, Payload};
use crate::handshake::{HANDSHAKE_TIMEOUT, authenticate_server};
use crate::link::{GRANT_AGE_MAX, UNSCHEDULED_BYTES_MAX, WRITE_BACKLOG_LIFETIME};
use crate::outbox::Outbox;
use crate::reader::FrameReader;
use crate::resolver::{refresh_address, resolve_address};
use crate::socket::{acknowledge_received_bytes, bound_retransmission_timeout, convert_io_error, measure_receive_age};

/// Long enough for the kernel to back off. Redialling sooner keeps a congested link full of SYNs whose answers come too late.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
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
    pool: Arc<BufferPool>,
    /// Whether any server has accepted the credential.
    is_credential_verified: AtomicBool,
    /// The highest stamp in any handshake.
    history: Arc<Mutex<Option<HistoryStamp>>>,
    is_progress_reported: AtomicBool,
    write_backlog_time: Mutex<Option<Instant>>,
    longest_answer_delay_milliseconds: AtomicU64,
}

struct Connection {
    address: String,
    outbox: Outbox<()>,
    requests: Mutex<RequestTable>,
    is_closed: AtomicBool,
    closed: Notify,
}

struct RequestTable {
    outstanding: OutstandingRequests,
    /// The later of the last received byte and the time at which `outstanding` became non-empty.
    wait_start_time: Instant,
    last_request_time: Instant,
    failure: Option<Failure>,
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
    /// Returns a connector that spawns its tasks on the current tokio runtime.
    pub fn new(credential: Credential) -> Self {
        Self::with_history(credential, Arc::default())
    }

    /// Returns the newest state of the pool that a server has reported in a handshake.
    pub fn get_history_stamp(&self) -> Option<HistoryStamp> {
        *self.0.dialer.history.lock()
    }

    /// Returns a connector with connections of its own. Both refuse a pool that lacks the history that either has seen.
    pub fn create_sibling(&self) -> Self {
        Self::with_history(self.0.dialer.credential.clone(), self.0.dialer.history.clone())
    }

    fn with_history(credential: Credential, history: Arc<Mutex<Option<HistoryStamp>>>) -> Self {
        let dialer = Dialer {
            history,
            credential,
            pool: BufferPool::new(),
            is_credential_verified: AtomicBool::new(false),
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

    /// Queues a request at once, from any thread. A payload leaves when the server grants it, unless it is small or
    /// within a standing window. Requests without a payload overtake those with one.
    ///
    /// The future has no timeout, and dropping it cancels a request that is still queued. A connection failure gives
    /// `Error::Disconnected`. A refused handshake gives `Error::PermissionDenied`, unless another server has accepted
    /// the credential before: then that one address is at fault, and the error is `Error::Disconnected` too.
    pub fn send_request(&self, address: &str, request: &Request, payload: Payload) -> ReplyFuture {
        let (sender, receiver) = oneshot::channel();
        let request_id = self.0.next_request_id.fetch_add(1, Ordering::Relaxed);
        let connection = self.get_or_open_connection(address);
        let has_payload = !payload.is_empty();
        connection.queue_request(request_id, request, payload, sender);
        let is_fetch = matches!(
            request,
            Request::Fragment { request, .. } if request.is_read()
        );
        let _connector = self.clone();
        ReplyFuture { receiver, request_id, connection, has_payload, is_fetch, is_complete: false, _connector }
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
        let connections = self.0.connections.read();
        let requests = connections.get(address)?.requests.lock();
        (requests.outstanding.count_requests() > 0).then(|| requests.wait_start_time.elapsed())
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

    /// Returns a lower bound of the longest time that any answer since the last call has taken to begin.
    pub fn take_longest_answer_delay(&self) -> Duration {
        Duration::from_millis(self.0.dialer.longest_answer_delay_milliseconds.swap(0, Ordering::Relaxed))
    }

    /// Returns whether a server that answered a recent read has many writers waiting.
    pub fn has_write_backlog(&self) -> bool {
        self.0.dialer.write_backlog_time.lock().is_some_and(|time| time.elapsed() < WRITE_BACKLOG_LIFETIME)
    }

    /// Closes the connection to `address`, which fails its outstanding requests.
    pub fn close_connection(&self, address: &str) {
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
    fn new(address: &str) -> Self {
        let requests = RequestTable {
            outstanding: OutstandingRequests::default(),
            wait_start_time: Instant::now(),
            last_request_time: Instant::now(),
            failure: None,
        };
        Self {
            address: address.to_owned(),
            outbox: Outbox::new(),
            requests: Mutex::new(requests),
            is_closed: AtomicBool::new(false),
            closed: Notify::new(),
        }
    }

    fn queue_request(&self, request_id: u64, request: &Request, mut payload: Payload, sender: ReplySender) {
        let payload_bytes = payload.iter().map(Bytes::len).sum();
        // The simulator's connections carry whole requests. Concurrent callers may together exceed the standing window.
        let is_announced = (1..=PAYLOAD_BYTES_MAX).contains(&payload_bytes)
            && SIMULATED_NETWORK.get().is_none()
            && self.requests.lock().outstanding.is_grant_needed(payload_bytes);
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
        requests.last_request_time = Instant::now();
        if requests.outstanding.count_requests() == 0 {
            requests.wait_start_time = requests.last_request_time;
        }
        if is_announced {
            requests.outstanding.add_announcement(request_id, sender, payload);
        } else {
            requests.outstanding.add_request(request_id, sender, payload_bytes);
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

    fn handle_grant(&self, request_id: u64, standing_window_bytes: usize, stream: &TcpStream) -> Result<()> {
        // The lock is held until the frame is queued, so that a cancellation finds the payload in one of the two.
        let mut requests = self.requests.lock();
        requests.outstanding.set_standing_window(standing_window_bytes);
        let is_expired = || measure_receive_age(stream) > GRANT_AGE_MAX;
        if requests.outstanding.try_renew_grant(request_id, is_expired) {
            self.outbox.push_frame(EncodedFrame::new(FrameKind::Renewal, request_id, &(), Payload::new())?, ());
        } else if let Some(payload) = requests.outstanding.take_announced_payload(request_id) {
            self.outbox.push_frame(EncodedFrame::new(FrameKind::Payload, request_id, &(), payload)?, ());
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
            Err(error) = self.exchange_frames() => self.connection.fail_requests(self.classify_error(error)),
            () = self.connection.closed.notified() => {}
        }
    }

    fn classify_error(&self, error: Error) -> Failure {
        let is_verified = self.dialer.is_credential_verified.load(Ordering::Relaxed);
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
        let _permits = (OPEN_SOCKETS.add_socket(), LASTING_SOCKETS.add_socket());
        // Boxed, so that an idle connection does not keep the handshake's state.
        let mut stream = Box::pin(self.open_stream()).await?;
        let (read_half, write_half) = stream.split();
        let (outbox, stream) = (&self.connection.outbox, write_half.as_ref());
        tokio::select! {
            biased;
            Err(error) = self.receive_replies(FrameReader::new(read_half, &self.dialer.pool, None), stream) => Err(error),
            result = outbox.send_frames(stream, |_| (), || async { stream.writable().await.map_err(convert_io_error) }) => result,
        }
    }

    async fn open_stream(&self) -> Result<TcpStream> {
        let socket_addresses = resolve_address(&self.connection.address).await.map_err(convert_io_error)?;
        let connect_time = std::time::Instant::now();
        let connect =
            timeout(CONNECT_TIMEOUT, connect_stream(&socket_addresses, self.dialer.credential.claims.role)).await;
        if !matches!(connect, Ok(Ok(_))) {
            refresh_address(&self.connection.address);
        }
        let connect = connect.map_err(|_| Error::Io(format!("no TCP connection within {CONNECT_TIMEOUT:?}")))?;
        let mut stream = connect.map_err(convert_io_error)?;
        // A connect to a closed local port in the ephemeral range can reach its own socket.
        if stream.local_addr().ok() == stream.peer_addr().ok() {
            return Err(convert_io_error(std::io::ErrorKind::ConnectionRefused.into()));
        }
        let known_history = *self.dialer.history.lock();
        let handshake = authenticate_server(
            &mut stream,
            &self.dialer.credential,
            &self.connection.address,
            connect_time,
            known_history,
        );
        let handshake = timeout(HANDSHAKE_TIMEOUT, handshake).await;
        let stamp = handshake.map_err(|_| Error::Io(format!("no handshake within {HANDSHAKE_TIMEOUT:?}")))??;
        let mut history = self.dialer.history.lock();
        *history = stamp.max(*history);
        crate::dial::record_handshake(connect_time.elapsed());
        bound_retransmission_timeout(&stream, connect_time.elapsed());
        self.dialer.is_credential_verified.store(true, Ordering::Relaxed);
        Ok(stream)
    }

    async fn receive_replies(&self, mut reader: FrameReader<'_>, stream: &TcpStream) -> Result<Infallible> {
        let mut unacknowledged_bytes = 0;
        // The handshake is the answer for which the first request has waited.
        let first_request_id = self.connection.requests.lock().outstanding.find_first_request_id();
        self.record_answer(first_request_id);
        loop {
            let mut next_frame = reader.take_frame()?;
            self.record_answer(next_frame.as_ref().map(|frame| frame.request_id));
            while let Some(frame) = next_frame {
                unacknowledged_bytes += frame.payload_bytes;
                self.complete_request(frame, stream)?;
                next_frame = reader.take_frame()?;
            }
            // The server counts a paced reply against its link until it is acknowledged.
            if unacknowledged_bytes >= UNSCHEDULED_BYTES_MAX {
                unacknowledged_bytes = 0;
                acknowledge_received_bytes(stream);
            }
            reader.receive_bytes().await?;
        }
    }

    fn record_answer(&self, request_id: Option<u64>) {
        let (requests, now) = (&mut *self.connection.requests.lock(), Instant::now());
        // An answer without a known request may be a prompt one to the last, while the server holds earlier ones.
        let send_time =
            request_id.and_then(|id| requests.outstanding.get_send_time(id)).unwrap_or(requests.last_request_time);
        let start_time = std::mem::replace(&mut requests.wait_start_time, now).max(send_time);
        let delay_milliseconds = (now - start_time).as_millis() as u64;
        if delay_milliseconds > 0 && requests.outstanding.count_requests() > 0 {
            self.dialer.longest_answer_delay_milliseconds.fetch_max(delay_milliseconds, Ordering::Relaxed);
        }
    }

    fn complete_request(&self, frame: Frame<'_>, stream: &TcpStream) -> Result<()> {
        let result: Result<Response> = match frame.kind {
            FrameKind::Reply => decode(frame.message)?,
            FrameKind::Progress => {
                self.dialer.is_progress_reported.store(true, Ordering::Relaxed);
                return Ok(());
            }
            FrameKind::WriteBacklog => {
                *self.dialer.write_backlog_time.lock() = Some(Instant::now());
                return Ok(());
            }
            FrameKind::Probe => {
                self.connection.outbox.push_frame(EncodedFrame::new(FrameKind::Probe, 0, &(), Payload::new())?, ());
                return Ok(());
            }
            FrameKind::Grant => return self.connection.handle_grant(frame.request_id, decode(frame.message)?, stream),
            FrameKind::Refusal => return Err(decode(frame.message)?),
            kind => return Err(Error::Malformed(format!("expected a reply, but received a {kind:?} frame"))),
        };
        let sender = self.connection.requests.lock().outstanding.remove_request(frame.request_id);
        let sender =
            sender.ok_or_else(|| Error::Malformed(format!("reply to unknown request {}", frame.request_id)))?;
        if !sender.is_closed() {
            let reply = result.map(|response| Reply { response, payload: self.dialer.pool.copy_bytes(frame.payload) });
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
        Poll::Ready(result.expect("a request's sender is dropped unused only when its future is dropped"))
    }
}

impl Drop for ReplyFuture {
    fn drop(&mut self) {
        if self.is_complete {
            return;
        }
        let (outbox, request_id) = (&self.connection.outbox, self.request_id);
        let mut requests = self.connection.requests.lock();
        let is_server_waiting = match outbox.cancel_frame(request_id) {
            Some(FrameKind::Payload) => true,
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
