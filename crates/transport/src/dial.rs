//! Opens TCP connections that recover from packet loss sooner than the kernel's exponential backoff does.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use epochstore_protocol::{Backoff, Error, Result, Role};
use futures::stream::{FuturesUnordered, StreamExt};
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::resolver::{ResolvedHost, confirm_address, refresh_address, resolve_host};
use crate::socket::{convert_io_error, delay_acknowledgments, is_retransmission_late, set_options};

/// Long enough for the kernel to back off. Redialling sooner keeps a congested link full of SYNs whose answers come too late.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// The kernel repeats a lost SYN only after 1 s. A second attempt starts after the minimum, and is replaced at
/// intervals that double up to the maximum. That at most doubles the SYNs of a connect that takes several seconds.
const ATTEMPT_INTERVAL_MIN: Duration = Duration::from_millis(250);
const ATTEMPT_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// A name's next address is tried after this long without an answer from the earlier ones.
const ADDRESS_INTERVAL: Duration = Duration::from_millis(150);
/// A name is looked up after this long without an answer from its hinted addresses. It outlasts two lost SYNs, so that
/// congestion does not send all ranks to the name server.
const HINT_TIMEOUT: Duration = Duration::from_millis(3500);
/// A server's connection fails, and the next message replaces it, once sent bytes are unacknowledged for this long.
/// Notifications have no replies, so nothing else would notice.
pub(crate) const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(6);

/// Fits the smallest MTU of IPv6. The handshake announces it, so it limits both directions.
const SMALL_SEGMENT_BYTES: u32 = 1220;

/// The size of a connection's packets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PacketSize {
    /// The MTU of the route.
    Full,
    /// Passes a link that silently drops packets of its configured MTU.
    Small,
}

/// How many of the process's connects may make further attempts at once. If more are late, the cause is congestion.
static RACE_BUDGET: Semaphore = Semaphore::const_new(2);

/// The intervals are multiplied by the duration of the process's last handshake divided by this, if that is longer.
const CALM_HANDSHAKE_MILLISECONDS: u64 = 50;
static LAST_HANDSHAKE_MILLISECONDS: AtomicU64 = AtomicU64::new(0);
static HANDSHAKE_COUNT: AtomicU64 = AtomicU64::new(0);

pub(crate) fn has_small_packets(stream: &TcpStream) -> bool {
    SockRef::from(stream).tcp_mss().is_ok_and(|bytes| bytes <= SMALL_SEGMENT_BYTES)
}

/// Records how long it took to connect and authenticate.
pub(crate) fn record_handshake(duration: Duration) {
    LAST_HANDSHAKE_MILLISECONDS.store(duration.as_millis() as u64, Ordering::Relaxed);
    HANDSHAKE_COUNT.fetch_add(1, Ordering::Relaxed);
}

/// Returns from 1 to 8 for how late the process's last handshake was.
pub fn get_congestion_factor() -> u32 {
    (LAST_HANDSHAKE_MILLISECONDS.load(Ordering::Relaxed) / CALM_HANDSHAKE_MILLISECONDS).clamp(1, 8) as u32
}

/// Connects on behalf of a process whose credential has `role`. Also returns the time before the first attempt.
pub(crate) async fn connect_address(address: &str, role: Role, size: PacketSize) -> Result<(TcpStream, Instant)> {
    let host = resolve_host(address).await.map_err(convert_io_error)?;
    let connect_time = Instant::now();
    let connect = timeout(CONNECT_TIMEOUT, connect_host(address, &host, role, size)).await;
    let connect = connect.map_err(|_| Error::Io(format!("no TCP connection within {CONNECT_TIMEOUT:?}")))?;
    let stream = connect.map_err(convert_io_error)?;
    // A connect to a closed local port in the ephemeral range can reach its own socket.
    if stream.local_addr().ok() == stream.peer_addr().ok() {
        return Err(convert_io_error(io::ErrorKind::ConnectionRefused.into()));
    }
    if let Ok(peer_address) = stream.peer_addr() {
        confirm_address(address, peer_address);
    }
    Ok((stream, connect_time))
}

/// Returns whether no process listens at `address`. A server need not listen on all addresses of its name, so only the
/// one that has answered counts, or else all must refuse.
pub async fn is_connection_refused(address: &str) -> bool {
    let Ok(host) = resolve_host(address).await else { return false };
    let address_count = if host.has_first_answered { 1 } else { host.addresses.len() };
    let connect = connect_any_address(&host.addresses[..address_count], PacketSize::Full).await;
    connect.is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
}

/// Returns whether the path of `stream` works again, while the kernel still waits long for its next retransmission.
pub(crate) async fn has_path_recovered(stream: &TcpStream) -> bool {
    let Some(address) = stream.peer_addr().ok().filter(|_| is_retransmission_late(stream)) else { return false };
    let attempts =
        race_attempts(&RACE_BUDGET, get_congestion_factor, || true, || connect_socket(address, PacketSize::Full));
    matches!(timeout(CONNECT_TIMEOUT, attempts).await, Ok(Ok(_))) && is_retransmission_late(stream)
}

/// Falls back from hinted addresses to those of a lookup.
async fn connect_host(address: &str, host: &ResolvedHost, role: Role, size: PacketSize) -> io::Result<TcpStream> {
    let mut connect = pin!(connect_stream(&host.addresses, role, size));
    if !host.is_hinted {
        return connect.await;
    }
    let connect_after_lookup = pin!(async {
        refresh_address(address);
        connect_stream(&resolve_host(address).await?.addresses, role, size).await
    });
    match timeout(HINT_TIMEOUT * get_congestion_factor(), &mut connect).await {
        Ok(Ok(stream)) => Ok(stream),
        Ok(Err(_)) => connect_after_lookup.await,
        Err(_) => tokio::select! {
            Ok(stream) = connect => Ok(stream),
            result = connect_after_lookup => result,
        },
    }
}

async fn connect_stream(addresses: &[SocketAddr], role: Role, size: PacketSize) -> io::Result<TcpStream> {
    // If other servers answer, the cause is at this one, which the repeated attempts of all ranks would overload further.
    let handshake_count = HANDSHAKE_COUNT.load(Ordering::Relaxed);
    let is_repeated = || role == Role::Server || HANDSHAKE_COUNT.load(Ordering::Relaxed) == handshake_count;
    let stream =
        race_attempts(&RACE_BUDGET, get_congestion_factor, is_repeated, || connect_any_address(addresses, size))
            .await?;
    if role == Role::Server
        && let Err(error) = SockRef::from(&stream).set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))
    {
        tracing::debug!(%error, "cannot set TCP_USER_TIMEOUT");
    }
    Ok(stream)
}

/// Starts a connect to each of `addresses` in order, and returns the first that succeeds. If all fail, a refusal is
/// the error, since only that comes from the host.
async fn connect_any_address(addresses: &[SocketAddr], size: PacketSize) -> io::Result<TcpStream> {
    let (mut connects, mut remaining) = (FuturesUnordered::new(), addresses.iter());
    let mut failure = io::Error::from(io::ErrorKind::AddrNotAvailable);
    loop {
        connects.extend(remaining.next().map(|&address| connect_socket(address, size)));
        let result = match remaining.len() {
            0 => connects.next().await,
            _ => match timeout(ADDRESS_INTERVAL * get_congestion_factor(), connects.next()).await {
                Ok(result) => result,
                Err(_) => continue,
            },
        };
        match result {
            Some(Ok(stream)) => return Ok(stream),
            Some(Err(error)) if failure.kind() != io::ErrorKind::ConnectionRefused => failure = error,
            Some(Err(_)) => {}
            None => return Err(failure),
        }
    }
}

/// The options are set before the handshake, which initializes the congestion control.
async fn connect_socket(address: SocketAddr, size: PacketSize) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    set_options(SockRef::from(&socket))?;
    if size == PacketSize::Small
        && let Err(error) = SockRef::from(&socket).set_tcp_mss(SMALL_SEGMENT_BYTES)
    {
        tracing::debug!(%error, "cannot set TCP_MAXSEG");
    }
    delay_acknowledgments(&socket);
    // The kernel resets that option when the connection is established.
    socket.connect(address).await.inspect(delay_acknowledgments)
}

/// Returns the first result of any attempt. The first attempt is never abandoned, since it may be in a long queue.
/// Attempts after the second need `is_repeated()`.
async fn race_attempts<Attempt: Future>(
    budget: &Semaphore,
    get_factor: fn() -> u32,
    is_repeated: impl Fn() -> bool,
    start_attempt: impl Fn() -> Attempt,
) -> Attempt::Output {
    let first_attempt = pin!(start_attempt());
    let further_attempts = async {
        let mut backoff = Backoff::new(ATTEMPT_INTERVAL_MIN, ATTEMPT_INTERVAL_MAX);
        sleep(ATTEMPT_INTERVAL_MIN).await;
        sleep(ATTEMPT_INTERVAL_MIN * (get_factor() - 1)).await;
        let permit = budget.acquire().await;
        loop {
            if let Ok(result) = timeout(backoff.take_mean_delay() * get_factor(), start_attempt()).await {
                return result;
            }
            if !is_repeated() {
                drop(permit);
                return std::future::pending().await;
            }
        }
    };
    tokio::select! {
        biased;
        result = first_attempt => result,
        result = further_attempts => result,
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_late_connects_share_one_budget_of_further_attempts() {
        let (attempt_count, budget) = (Cell::new(0), Semaphore::new(2));
        let start_attempt = || {
            attempt_count.set(attempt_count.get() + 1);
            std::future::pending::<()>()
        };
        let connects = futures::future::join_all((0..18).map(|_| race_attempts(&budget, || 1, || true, start_attempt)));
        timeout(Duration::from_millis(3500), connects).await.unwrap_err();
        assert_eq!(attempt_count.get(), 18 + 2 * 5);
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_that_alone_is_late_gets_one_further_attempt() {
        let (attempt_count, budget) = (Cell::new(0), Semaphore::new(1));
        let start_attempt = || {
            attempt_count.set(attempt_count.get() + 1);
            std::future::pending::<()>()
        };
        timeout(CONNECT_TIMEOUT, race_attempts(&budget, || 1, || false, start_attempt)).await.unwrap_err();
        assert_eq!(attempt_count.get(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn lost_attempts_are_replaced_and_a_slow_first_attempt_is_kept() {
        for (successful_index, latency, expected_duration, expected_count) in
            [(0, 10, 10, 1), (1, 10, 260, 2), (4, 10, 2010, 5), (0, 3500, 3500, 6)]
        {
            let (attempt_count, start_time) = (Cell::new(0), Instant::now());
            race_attempts(
                &Semaphore::new(1),
                || 1,
                || true,
                || {
                    let is_successful = attempt_count.replace(attempt_count.get() + 1) == successful_index;
                    sleep(Duration::from_millis(if is_successful { latency } else { 60_000 }))
                },
            )
            .await;
            assert_eq!((start_time.elapsed().as_millis(), attempt_count.get()), (expected_duration, expected_count));
        }
    }
}
