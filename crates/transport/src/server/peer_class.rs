//! The resources of either all clients or all peer servers.

use std::convert::Infallible;
use std::sync::Arc;

use epochstore_protocol::{Error, MESSAGE_BYTES_MAX, PAYLOAD_BYTES_MAX, Result};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::budget::Budget;
use crate::descriptors::{LASTING_SOCKETS, SocketPermit};
use crate::link::TrafficClass;
use crate::read_backlog::ReadQueue;

/// Bound of the receive buffers, and twice that of the stalled payloads in the kernel.
const RECEIVE_BUDGET_BYTES: usize = 128 << 20;
/// Bound of the fetched bytes that are being read or sent.
const REPLY_BUDGET_BYTES: usize = 256 << 20;
/// Bound of the fetches whose payload is not reserved yet.
const DEFERRED_FETCH_COUNT_MAX: usize = 1 << 15;

const _: () = assert!(2 * (MESSAGE_BYTES_MAX + 2 * PAYLOAD_BYTES_MAX) <= RECEIVE_BUDGET_BYTES);

pub(super) struct PeerClass {
    connection_count_max: usize,
    connections: Semaphore,
    pub traffic_class: TrafficClass,
    pub receive_budget: Budget,
    pub partial_payloads: Budget,
    pub reply_budget: Arc<Budget>,
    pub read_queue: Arc<Mutex<ReadQueue>>,
    pub deferrals: Arc<Semaphore>,
}

impl PeerClass {
    pub fn new(connection_count_max: usize, traffic_class: TrafficClass) -> Self {
        Self {
            connection_count_max,
            connections: Semaphore::new(connection_count_max),
            traffic_class,
            receive_budget: Budget::new("memory for partial frames", RECEIVE_BUDGET_BYTES),
            partial_payloads: Budget::new("kernel memory for partial payloads", RECEIVE_BUDGET_BYTES),
            reply_budget: Arc::new(Budget::new("memory for unsent replies", REPLY_BUDGET_BYTES)),
            read_queue: Arc::default(),
            deferrals: Arc::new(Semaphore::new(DEFERRED_FETCH_COUNT_MAX)),
        }
    }

    pub fn admit_connection(&self) -> Result<(SemaphorePermit<'_>, SocketPermit)> {
        let limit = self.connection_count_max;
        self.connections.try_acquire().ok().zip(LASTING_SOCKETS.try_add_socket(limit)).ok_or_else(|| {
            Error::Unavailable(format!("the server has reached its limit of {limit} connections; raise RLIMIT_NOFILE"))
        })
    }

    pub async fn evict_stalled_connections(&self) -> Infallible {
        tokio::select! {
            never = self.receive_budget.evict_stalled_connections() => never,
            never = self.partial_payloads.evict_stalled_connections() => never,
            never = self.reply_budget.evict_stalled_connections() => never,
        }
    }
}
