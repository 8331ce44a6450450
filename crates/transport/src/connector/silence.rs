//! Ends the silence of a connection that sleeps in TCP's backoff.
//!
//! If this host's acknowledgments are lost, the server's kernel backs off, and nothing repeats them. A probe frame carries
//! the acknowledgment, and is repeated until it arrives.
//!
//! If this host's kernel backs off after a partition has healed, the connection is replaced. Linux 6.15 bounds that backoff itself.

use std::convert::Infallible;
use std::time::Duration;

use epochstore_protocol::timeouts::PROGRESS_INTERVAL_MAX;
use epochstore_protocol::{Error, Result};
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::{Connection, Connector};
use crate::dial::has_path_recovered;
use crate::frame::{EncodedFrame, FrameKind, Payload};
use crate::socket::{count_packets_in_flight, is_backoff_bounded};

/// After this long without an answer, a retransmission timeout can have exceeded 3 s.
const SILENCE_DURATION: Duration = Duration::from_secs(3);

impl Connector {
    /// Examines the connection to `address` if it has long been silent. Connections have no timers, so that an idle
    /// process has no wakeups: call this at least once a second while requests wait.
    pub fn check_silence(&self, address: &str) {
        // A connection that waits in a server's queue gets a report within `PROGRESS_INTERVAL_MAX`, and so sends no probe.
        let silence_min = if is_backoff_bounded() { PROGRESS_INTERVAL_MAX } else { SILENCE_DURATION };
        if self.get_unresponsive_time(address) >= Some(silence_min)
            && let Some(connection) = self.0.connections.read().get(address)
        {
            connection.silence.notify_one();
        }
    }
}

impl Connection {
    /// Fails once a new connection would be faster than this one.
    pub(super) async fn watch_silence(&self, stream: &TcpStream) -> Result<Infallible> {
        let mut probe_time: Option<Instant> = None;
        loop {
            self.silence.notified().await;
            if count_packets_in_flight(stream) > 0 {
                if !is_backoff_bounded() && Box::pin(has_path_recovered(stream)).await {
                    return Err(Error::Io("the connection was replaced after an outage of its path".to_owned()));
                }
            } else if probe_time.is_none_or(|time| time.elapsed() >= SILENCE_DURATION) {
                // The server's kernel may be the one that backs off. An outage then also stops this frame.
                probe_time = Some(Instant::now());
                self.outbox.push_frame(EncodedFrame::new(FrameKind::Probe, 0, &(), Payload::new())?, ());
            }
        }
    }
}
