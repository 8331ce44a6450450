//! Replaces a silent connection without discarding replies that are only late.
//!
//! Silence cannot tell a queue from a lost reset or a broken link. So a second connection is opened first. Behind a queue, its
//! handshake cannot overtake the bytes of the first.

use std::time::Duration;

use epochstore_protocol::Error;
use epochstore_protocol::timeouts::RECONNECT_TIMEOUT;

use super::{ConnectionTask, Connector, is_network_simulated};
use crate::descriptors::OPEN_SOCKETS;

impl Connector {
    /// If the connection to `address` has been silent for `silence_min`, closes it once a second connection has opened or
    /// failed during that silence. `silence_min` is at least `RECONNECT_TIMEOUT`.
    pub fn request_replacement(&self, address: &str, silence_min: Duration) {
        if self.get_unresponsive_time(address) < Some(silence_min) {
            return;
        }
        if is_network_simulated() {
            self.close_connection(address);
        } else if let Some(connection) = self.0.connections.read().get(address) {
            connection.replacement_requested.notify_one();
        }
    }
}

impl ConnectionTask {
    /// Returns the error that ends an open connection. The next one takes the route that the second has found.
    pub(super) async fn wait_for_replacement(&self) -> Error {
        let connection = &*self.connection;
        loop {
            connection.replacement_requested.notified().await;
            let Some(silence) = connection.get_unresponsive_time().filter(|&time| time >= RECONNECT_TIMEOUT) else {
                continue;
            };
            let (_permit, wait_start_time) = (OPEN_SOCKETS.add_socket(), connection.requests.lock().wait_start_time);
            self.dialer.siblings.tunnel_routes.record_close(&connection.address, silence);
            // Boxed, so that an idle connection does not keep the handshake's state.
            let result = Box::pin(self.open_stream_or_tunnel()).await;
            if connection.requests.lock().wait_start_time == wait_start_time {
                let cause = result.map_or_else(|error| format!("failed: {error}"), |_| "was answered".to_owned());
                let error = Error::Io(format!("the connection was silent for {silence:?}, and a new one {cause}"));
                // This precedes the task's end, which would suspect the link that has just been tested.
                connection.fail_requests(self.classify_error(error.clone()));
                return error;
            }
        }
    }
}
