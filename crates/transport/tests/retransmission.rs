//! The bound of TCP's retransmission backoff.

use std::os::fd::AsRawFd;

use epochstore_transport::{bind_listener, configure_stream};
use tokio::net::TcpStream;

/// Returns `None` before Linux 6.15.
fn get_timeout_max_milliseconds(socket: &impl AsRawFd) -> Option<libc::c_int> {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let mut value: libc::c_int = 0;
    let (pointer, mut length) = ((&raw mut value).cast(), size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the descriptor is open while `socket` is borrowed, and `pointer` refers to `length` writable bytes.
    let status =
        unsafe { libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, pointer, &raw mut length) };
    (status == 0).then_some(value)
}

#[tokio::test]
async fn backoff_is_bounded_on_both_sides_before_the_handshake() {
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let expected = get_timeout_max_milliseconds(&client).and(Some(3000));
    configure_stream(&client).unwrap();
    let (server, _) = listener.accept().await.unwrap();
    assert_eq!([&client, &server].map(get_timeout_max_milliseconds), [expected; 2]);
}
