//! Framing, connections, authentication and authorization.
//!
//! A [`Connector`] multiplexes requests over one TCP connection per address, and [`serve`] passes them to a
//! [`Service`]. Both ends prove knowledge of the client's [`Credential`] when the connection opens, the server signs its
//! address, and every request then passes [`authorize`].
//!
//! Each connection is one task. It moves many frames per system call, never copies a payload that it sends, and owns
//! no buffer while it is idle. See `journal/transport.md` for measurements and `docs/operations/security.md` for the threat model.

mod authorization;
mod budget;
mod buffer_pool;
mod connector;
mod credential;
mod descriptors;
mod dial;
mod frame;
mod handshake;
mod link;
mod outbox;
mod payload_queue;
mod pool_file;
mod read_backlog;
mod reader;
mod resolver;
mod responder;
mod retransmission;
mod server;
mod signature;
mod socket;
#[cfg(test)]
mod tests;
mod thread;
mod timer;
mod unread_payload;

pub use authorization::{READ_ONLY_SNAPSHOT_LIFETIME_MAX, authorize, authorize_response};
pub use buffer_pool::limit_free_buffers;
pub use connector::{
    Connector, PayloadOffer, PayloadTimes, Reply, ReplyFuture, SimulatedConnection, SimulatedNetwork,
    set_simulated_network,
};
pub use credential::Credential;
pub use descriptors::raise_open_file_limit;
pub use dial::{get_congestion_factor, is_connection_refused};
pub use frame::Payload;
pub use link::{Link, LinkCounters, LinkSchedule, TrafficClass, TransferAttributes, TransferId};
pub use payload_queue::PayloadQueue;
pub use pool_file::{PoolFile, write_private_file};
pub use read_backlog::ReadBacklog;
pub use resolver::{
    ResolvedHost, add_address_hints, confirm_address, get_known_addresses, refresh_address, resolve_host,
};
pub use responder::{ReplyObserver, Responder};
pub use server::{Service, serve};
pub use socket::{
    LARGE_PACKET_BYTES, bind_datagram_socket, bind_listener, configure_stream, is_send_buffer_congested,
    send_reserved_datagram,
};
pub use thread::{create_thread_builder, get_thread_stack_bytes};
pub use timer::KernelTimer;
pub use unread_payload::UnreadPayload;
