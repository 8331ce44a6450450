//! Socket options.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use epochstore_protocol::{Error, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// The kernel accepts no more data while this much is unsent. The rest waits in the outbox, where a commit can
/// overtake it.
const KERNEL_UNSENT_BYTES_MAX: u32 = 128 << 10;
/// What the kernel buffers for a new connection, so that its first fragment can arrive whole.
const INITIAL_RECEIVE_BYTES: usize = 512 << 10;
/// Keepalive probes free the connections of hosts that lost power.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(120);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// All ranks of a job connect at the same instant. The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;

/// Binds a listener with a backlog for thousands of simultaneous connects. Its connections inherit the options of
/// [`configure_stream`]. Call it inside a tokio runtime.
pub fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        set_options(SockRef::from(&socket))?;
        // A low watermark enlarges the receive buffer for good. Unlike `SO_RCVBUF`, it leaves its autotuning on.
        set_receive_low_watermark(&socket, INITIAL_RECEIVE_BYTES)?;
        set_receive_low_watermark(&socket, 1)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().map_err(|error| Error::Io(format!("cannot listen on {address}: {error}")))
}

/// Sets the socket options of every connection.
pub fn configure_stream(stream: &TcpStream) -> Result<()> {
    set_options(SockRef::from(stream)).map_err(convert_io_error)
}

fn set_options(socket: SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME).with_interval(KEEPALIVE_INTERVAL);
    // These options only improve latency and cleanup, and some sandboxed kernels lack them.
    for result in [socket.set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES_MAX), socket.set_tcp_keepalive(&keepalive)] {
        if let Err(error) = result {
            tracing::debug!(%error, "cannot set a TCP option");
        }
    }
    Ok(())
}

/// Waits until the kernel holds `byte_count` received bytes, can buffer no more, or has seen the end of the stream.
pub(crate) async fn wait_for_received_bytes(stream: &TcpStream, byte_count: usize) -> io::Result<()> {
    if count_received_bytes(stream) >= byte_count as u64 {
        return stream.readable().await;
    }
    set_receive_low_watermark(stream, byte_count)?;
    let check_readable = || match poll(&mut [PollFd::new(stream, PollFlags::IN)], Some(&Timespec::default())) {
        Ok(0) => Err(io::ErrorKind::WouldBlock.into()),
        // After an interrupted `poll` the caller reads early, which is harmless.
        _ => Ok(()),
    };
    stream.async_io(Interest::READABLE, check_readable).await?;
    set_receive_low_watermark(stream, 1)
}

/// Returns how many unread bytes the kernel holds.
pub(crate) fn count_received_bytes(stream: &TcpStream) -> u64 {
    rustix::io::ioctl_fionread(stream).unwrap_or(0)
}

fn set_receive_low_watermark(stream: &impl AsRawFd, byte_count: usize) -> io::Result<()> {
    let value = libc::c_int::try_from(byte_count).unwrap_or(libc::c_int::MAX);
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the descriptor is open while `stream` is borrowed, and `pointer` refers to `length` readable bytes.
    match unsafe { libc::setsockopt(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, pointer, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub(crate) fn convert_io_error(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::UnexpectedEof => Error::Io("the peer closed the connection".to_owned()),
        _ => Error::Io(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_accepted_connection_inherits_the_options() {
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        let socket = SockRef::from(&stream);
        assert!(socket.tcp_nodelay().unwrap() && socket.keepalive().unwrap());
        assert_eq!(socket.tcp_keepalive_time().unwrap(), KEEPALIVE_IDLE_TIME);
        assert_eq!(socket.tcp_notsent_lowat().unwrap(), KERNEL_UNSENT_BYTES_MAX);
    }
}
