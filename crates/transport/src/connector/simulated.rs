//! Connections without sockets, through which the simulator runs the production client.

use std::cell::Cell;
use std::future::poll_fn;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{Error, Request, Result, decode};
use tokio::sync::mpsc::UnboundedReceiver;

use super::{Connection, Reply};
use crate::frame::{FrameKind, HEADER_BYTES};

/// The replacement of one socket.
pub struct SimulatedConnection {
    /// Receives each request with its id and payload. The id of a notification is 0.
    pub send_request: Box<dyn Fn(u64, Request, Bytes) + Send + Sync>,
    /// Replies with the ids of their requests. An outer error ends the connection.
    pub replies: UnboundedReceiver<Result<(u64, Result<Reply>)>>,
    /// The server's reports of its read backlog.
    pub read_backlogs: UnboundedReceiver<Duration>,
}

/// Opens a connection to an address.
pub type SimulatedNetwork = fn(&str) -> Result<SimulatedConnection>;

thread_local! {
    pub(super) static SIMULATED_NETWORK: Cell<Option<SimulatedNetwork>> = const { Cell::new(None) };
}

/// Replaces TCP and the handshake for the connections that this thread opens. Only the simulator calls it.
pub fn set_simulated_network(network: Option<SimulatedNetwork>) {
    SIMULATED_NETWORK.set(network);
}

pub(crate) fn is_network_simulated() -> bool {
    SIMULATED_NETWORK.get().is_some()
}

impl SimulatedConnection {
    pub(super) async fn exchange_frames(mut self, connection: &Connection) -> Result<()> {
        loop {
            tokio::select! {
                biased;
                reply = self.replies.recv() => {
                    let (request_id, reply) = reply.ok_or_else(|| Error::Io("the simulation has ended".into()))??;
                    let mut requests = connection.requests.lock();
                    requests.record_arrival(tokio::time::Instant::now(), Some(request_id));
                    if let Some(sender) = requests.outstanding.remove_request(request_id) {
                        // The receiver is gone if the request was cancelled.
                        let _ = sender.send(reply);
                    }
                }
                Some(backlog) = self.read_backlogs.recv() => {
                    connection.requests.lock().read_backlog.record_report(tokio::time::Instant::now(), backlog);
                }
                Some(batch) = poll_fn(|context| connection.outbox.poll_batch(context)) => {
                    // A cancellation may always arrive too late, so the simulated server answers every request.
                    for (frame, ()) in batch.into_iter().filter(|(frame, ())| frame.kind != FrameKind::Cancellation) {
                        let request = decode(&frame.head[HEADER_BYTES..])?;
                        (self.send_request)(frame.request_id, request, frame.payload.concat().into());
                    }
                }
            }
        }
    }
}
