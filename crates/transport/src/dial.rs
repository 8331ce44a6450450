//! Opens TCP connections that recover from packet loss sooner than the kernel's exponential backoff does.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use epochstore_protocol::{Backoff, Error, Result, Role};
use socket2::SockRef;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::resolver::resolve_address;
use crate::socket::{convert_io_error, delay_acknowledgments, set_options};

/// Long enough for the kernel to back off. Redialling sooner keeps a congested link full of SYNs whose answers come too late.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// The kernel repeats a lost SYN only after 1 s. A second attempt starts after the minimum, and is replaced at
/// intervals that double up to the maximum. That at most doubles the SYNs of a connect that takes several seconds.
const ATTEMPT_INTERVAL_MIN: Duration = Duration::from_millis(250);
const ATTEMPT_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// A server's connection fails, and the next message replaces it, once sent bytes are unacknowledged for this long.
/// Notifications have no replies, so nothing else would notice.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(6);

/// How many of the process's connects may make further attempts at once. If more are late, the cause is congestion.
static RACE_BUDGET: Semaphore = Semaphore::const_new(2);

/// The intervals are multiplied by the duration of the process's last handshake divided by this, if that is longer.
const CALM_HANDSHAKE_MILLISECONDS: u64 = 50;
static LAST_HANDSHAKE_MILLISECONDS: AtomicU64 = AtomicU64::new(0);

/// Records how long it took to connect and authenticate.
pub(crate) fn record_handshake(duration: Duration) {
    LAST_HANDSHAKE_MILLISECONDS.store(duration.as_millis() as u64, Ordering::Relaxed);
}

pub(crate) fn get_congestion_factor() -> u32 {
    (LAST_HANDSHAKE_MILLISECONDS.load(Ordering::Relaxed) / CALM_HANDSHAKE_MILLISECONDS).clamp(1, 8) as u32
}

/// Connects on behalf of a process whose credential has `role`. Also returns the time before the first attempt.
pub(crate) async fn connect_address(address: &str, role: Role) -> Result<(TcpStream, Instant)> {
    let socket_addresses = resolve_address(address).await.map_err(convert_io_error)?;
    let connect_time = Instant::now();
    let connect = timeout(CONNECT_TIMEOUT, connect_stream(&socket_addresses, role)).await;
    let connect = connect.map_err(|_| Error::Io(format!("no TCP connection within {CONNECT_TIMEOUT:?}")))?;
    let stream = connect.map_err(convert_io_error)?;
    // A connect to a closed local port in the ephemeral range can reach its own socket.
    if stream.local_addr().ok() == stream.peer_addr().ok() {
        return Err(convert_io_error(io::ErrorKind::ConnectionRefused.into()));
    }
    Ok((stream, connect_time))
}

async fn connect_stream(addresses: &[SocketAddr], role: Role) -> io::Result<TcpStream> {
    let stream = race_attempts(&RACE_BUDGET, get_congestion_factor, || connect_first_address(addresses)).await?;
    if role == Role::Server
        && let Err(error) = SockRef::from(&stream).set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))
    {
        tracing::debug!(%error, "cannot set TCP_USER_TIMEOUT");
    }
    Ok(stream)
}

/// Tries `addresses` in order. The options are set before the handshake, which initializes the congestion control.
async fn connect_first_address(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    for &address in addresses {
        let connect = async {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            set_options(SockRef::from(&socket))?;
            delay_acknowledgments(&socket);
            // The kernel resets that option when the connection is established.
            socket.connect(address).await.inspect(delay_acknowledgments)
        };
        match connect.await {
            Ok(stream) => return Ok(stream),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

/// Returns the first result of any attempt. The first attempt is never abandoned, since it may be in a long queue.
async fn race_attempts<Attempt: Future>(
    budget: &Semaphore,
    get_factor: fn() -> u32,
    start_attempt: impl Fn() -> Attempt,
) -> Attempt::Output {
    let first_attempt = pin!(start_attempt());
    let further_attempts = async {
        let mut backoff = Backoff::new(ATTEMPT_INTERVAL_MIN, ATTEMPT_INTERVAL_MAX);
        sleep(ATTEMPT_INTERVAL_MIN).await;
        sleep(ATTEMPT_INTERVAL_MIN * (get_factor() - 1)).await;
        let _permit = budget.acquire().await;
        loop {
            if let Ok(result) = timeout(backoff.take_mean_delay() * get_factor(), start_attempt()).await {
                return result;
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
        let connects = futures::future::join_all((0..18).map(|_| race_attempts(&budget, || 1, start_attempt)));
        timeout(Duration::from_millis(3500), connects).await.unwrap_err();
        assert_eq!(attempt_count.get(), 18 + 2 * 5);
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
