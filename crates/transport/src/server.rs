//! Accepts connections, authenticates them, and passes authorized requests to a [`Service`].
//!
//! Servers and clients have separate budgets, and clients cannot take all file descriptors, so no amount of client
//! traffic blocks replication or the pool service.

mod connection;
mod credential_monitor;
mod deliveries;
mod liveness;
mod peer_class;
mod proxy;
mod service;

use std::convert::Infallible;
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ed25519_dalek::SigningKey;
use epochstore_protocol::{Error, Result, Role};
use foldhash::fast::FixedState;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::connection::Connection;
use self::credential_monitor::CredentialMonitor;
use self::deliveries::Deliveries;
use self::liveness::watch_liveness;
use self::peer_class::PeerClass;
pub use self::service::Service;
use crate::budget::Budget;
use crate::buffer_pool::BufferPool;
use crate::credential::{Credential, Identity};
use crate::descriptors::{OPEN_SOCKETS, SocketPermit, get_open_file_limit};
use crate::frame::FrameKind;
use crate::handshake::{Endpoint, HANDSHAKE_TIMEOUT, authenticate_client};
use crate::link::{Link, TrafficClass};
use crate::reader::FrameReader;
use crate::responder::ReplyChannel;
use crate::retransmission::RetransmissionBounds;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a refused connection stays open so that its peer can read the reason.
const REFUSAL_LINGER_DURATION: Duration = Duration::from_millis(500);

/// Serves a `listener` from [`bind_listener`](crate::bind_listener) with the pool's server credential. It never returns;
/// dropping the future closes every connection.
pub async fn serve<S: Service>(listener: TcpListener, credential: Credential, service: Arc<S>) {
    let open_file_limit = get_open_file_limit();
    let server = Arc::new(Server {
        signing_key: credential.secret.derive_signing_key(),
        credential,
        service,
        listen_time: Instant::now(),
        pool: BufferPool::new(),
        handshakes: Budget::new("budget for handshakes", open_file_limit / 2),
        // A sixteenth of the descriptors is reserved for files, and another for peers, handshakes and refusals.
        socket_count_max: open_file_limit - open_file_limit / 16,
        clients: PeerClass::new(open_file_limit - open_file_limit / 8, TrafficClass::Client),
        servers: PeerClass::new(open_file_limit, TrafficClass::Maintenance),
        link: Arc::default(),
        credential_monitor: CredentialMonitor::default(),
        retransmission_bounds: RetransmissionBounds::default(),
    });
    server.service.attach_link(server.link.clone());
    tokio::select! {
        _ = server.accept_connections(listener) => {}
        _ = server.link.ingress.run_background_work() => {}
        _ = server.link.egress.run_background_work() => {}
        _ = server.handshakes.evict_stalled_connections() => {}
        _ = server.clients.evict_stalled_connections() => {}
        _ = server.servers.evict_stalled_connections() => {}
    }
}

struct Server<S> {
    credential: Credential,
    signing_key: SigningKey,
    service: Arc<S>,
    listen_time: Instant,
    pool: Arc<BufferPool>,
    handshakes: Budget,
    socket_count_max: usize,
    clients: PeerClass,
    servers: PeerClass,
    link: Arc<Link>,
    credential_monitor: CredentialMonitor,
    retransmission_bounds: RetransmissionBounds,
}

/// Closes a connection's outbox. Queued replies reference the channel, so they must be removed to free it.
struct ChannelGuard(Arc<ReplyChannel>);

impl Drop for ChannelGuard {
    fn drop(&mut self) {
        self.0.outbox.close_queue();
    }
}

impl<S: Service> Server<S> {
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
        let accept_time = Instant::now();
        // It precedes the handshake, so it misses no loss. The set polls it only after a wakeup, which avoids a shared lock.
        let mut accepted_loss = FuturesUnordered::from_iter([self.service.wait_for_accepted_loss()]);
        // Boxed, so that an idle connection does not keep the handshake's state.
        let result = match Box::pin(self.run_handshake(&mut stream, permit)).await {
            Ok((identity, Some(address))) => {
                let tunnel = self.serve_tunnel(&mut stream, identity, &address);
                Box::pin(self.credential_monitor.run_while_valid(identity, &*self.service, tunnel)).await
            }
            Ok((identity, None)) => {
                // The loss is polled first, so that no reply from after it reaches the client.
                tokio::select! {
                    biased;
                    _ = accepted_loss.next(), if identity.claims.role != Role::Server => Ok(()),
                    result = self.serve_connection(&mut stream, peer, identity, accept_time.elapsed()) => result,
                }
            }
            Err(error) => Err(error),
        };
        if matches!(result, Err(Error::Io(_))) {
            // The end of a job closes all its connections at once. A reset is never acknowledged or retransmitted.
            // This fails only on a socket that has ended.
            let _ = SockRef::from(&stream).set_linger(Some(Duration::ZERO));
        }
        match result {
            Ok(()) | Err(Error::Io(_)) => tracing::debug!(%peer, ?result, "connection ended"),
            Err(error) => tracing::warn!(%peer, %error, "closed a connection"),
        }
    }

    async fn run_handshake(
        &self,
        stream: &mut TcpStream,
        _permit: OwnedSemaphorePermit,
    ) -> Result<(Identity, Option<String>)> {
        self.retransmission_bounds.prepare_handshake(stream);
        let endpoint = Endpoint::new(stream, self.service.get_advertised_address(), self.listen_time)?;
        let handshake = self.handshakes.wait_for_peer(
            || 1,
            authenticate_client(stream, &self.credential, &self.signing_key, endpoint, &*self.service),
        );
        let timeout_error = |_| Error::Unavailable(format!("no handshake within {HANDSHAKE_TIMEOUT:?}"));
        timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(timeout_error)?
    }

    async fn serve_connection(
        &self,
        stream: &mut TcpStream,
        peer: SocketAddr,
        identity: Identity,
        handshake_duration: Duration,
    ) -> Result<()> {
        let class = if identity.claims.role == Role::Server { &self.servers } else { &self.clients };
        let guard = ChannelGuard(ReplyChannel::new(
            identity.claims,
            class.reply_budget.clone(),
            class.read_queue.clone(),
            self.link.clone(),
            class.traffic_class,
            FixedState::default().hash_one(peer.ip()),
        ));
        let (channel, outbox) = (&guard.0, &guard.0.outbox);
        let (read_half, write_half) = stream.split();
        let stream = write_half.as_ref();
        let connection = Connection::new(&*self.service, class, identity, channel, stream);
        let deliveries = Deliveries::new(channel, stream);
        // While paced replies are unacknowledged, `deliveries` accounts for the stall.
        let get_stalled_bytes = || if deliveries.is_waiting() { 0 } else { channel.get_evictable_bytes() };
        let wait_until_writable =
            || class.reply_budget.wait_for_peer(get_stalled_bytes, outbox.wait_until_writable(stream));
        let mut writer = pin!(outbox.send_frames(stream, |batch| deliveries.record_batch(batch), wait_until_writable));
        // The set polls it only after a wakeup, which avoids a lock that all connections share.
        let mut liveness =
            FuturesUnordered::from_iter([watch_liveness(channel, stream, &class.reply_budget, get_stalled_bytes)]);
        let reader = FrameReader::new(read_half, &self.pool, Some(&class.receive_budget));
        let requests = pin!(connection.receive_requests(reader));
        // The reader is polled first, so that the replies to a batch of requests leave in one system call.
        let Err(error) = tokio::select! {
            biased;
            never = self.retransmission_bounds.maintain_bounds(stream, handshake_duration) => match never {},
            result = self.credential_monitor.run_while_valid(identity, &*self.service, requests) => result,
            result = &mut writer => return result,
            Some(result) = liveness.next() => result,
            result = deliveries.watch_socket(&class.reply_budget) => result,
        };
        if !matches!(error, Error::Io(_)) {
            channel.send_control_frame(FrameKind::Refusal, 0, &error);
            // `error` is the cause to report, whether or not the refusal is delivered.
            let _ = timeout(REFUSAL_LINGER_DURATION, writer).await;
        }
        Err(error)
    }
}
