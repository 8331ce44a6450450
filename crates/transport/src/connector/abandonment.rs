//! Resets a connection whose payloads have gone to other servers, if it would otherwise go on loading a slow one.
//!
//! Bytes in its socket would occupy the slow link for seconds, and delay the commits that cross it. An unfinished handshake
//! or an unanswered cancellation would cause retransmissions, which keep an overloaded machine from recovering.

use std::time::Duration;

use epochstore_protocol::Error;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until};

use super::Connection;
use crate::link::UNSCHEDULED_BYTES_MAX;
use crate::socket::count_unacknowledged_bytes;

/// A server that finishes its handshake, or answers the cancellations, within this time keeps the connection.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// Sets whether closing `stream` discards its bytes, and sends a reset.
pub(super) fn set_reset_on_close(stream: &TcpStream, is_reset: bool) {
    // This fails only on a socket that has ended.
    let _ = SockRef::from(stream).set_linger(is_reset.then_some(Duration::ZERO));
}

impl Connection {
    /// Returns the error that ends a connect or handshake that began at `start_time`.
    pub(super) async fn wait_for_abandoned_connect(&self, start_time: Instant) -> Error {
        loop {
            self.offer_cancelled.notified().await;
            // Boxed, so that an idle connection does not keep its state.
            Box::pin(sleep_until(start_time + ABANDONMENT_TIMEOUT)).await;
            if self.are_all_cancelled() && self.outbox.get_control_bytes() == 0 {
                return Error::Io("the connect was ended, because its requests were cancelled".to_owned());
            }
        }
    }

    /// Returns the error that ends an open connection.
    pub(super) async fn wait_for_abandonment(&self, stream: &TcpStream) -> Error {
        let has_payload =
            || self.are_all_cancelled() && count_unacknowledged_bytes(stream) > UNSCHEDULED_BYTES_MAX as u64;
        loop {
            self.offer_cancelled.notified().await;
            if has_payload() {
                break;
            }
            Box::pin(sleep_until(Instant::now() + ABANDONMENT_TIMEOUT)).await;
            if has_payload() || self.are_all_cancelled() && self.get_unresponsive_time() >= Some(ABANDONMENT_TIMEOUT) {
                break;
            }
        }
        set_reset_on_close(stream, true);
        Error::Io("the connection was reset, because its requests were cancelled".to_owned())
    }

    fn are_all_cancelled(&self) -> bool {
        self.requests.lock().outstanding.are_all_cancelled()
    }
}
