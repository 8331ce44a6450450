//! Authenticated UDP messages between control threads. They never queue behind bulk data.
//!
//! Every datagram carries its sender's versions, leader hint, time floor and delay samples, so the probes repair
//! whatever the announcements miss.

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{DelaySamples, FailureKind, OutageMessage, Ping};
use epochstore_protocol::{
    ClockReading, Incarnation, MapVersion, PoolMap, Result, ServerId, Threshold, WIRE_FORMAT_VERSION, decode,
    define_threshold, encode, get_monotonic_time,
};
use epochstore_transport::{confirm_address, is_send_buffer_congested, resolve_host, send_reserved_datagram};
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::access_lease::{self, LeaseGrant};
use crate::detector::{self, Report};
use crate::format::has_pool_state;
use crate::node::Node;
use crate::raft::note_unlisted_server;
use crate::repeated_message::Piece;
use crate::speed::{self, SpeedMessage};
use crate::view::{LeaderHint, Update, Versions};

/// A larger update is left out, so that a datagram fits into one Ethernet frame. The receiver fetches it over TCP.
const DATAGRAM_BYTES_MAX: Threshold<usize> = define_threshold!(1400, 0..=150);
const RECEIVE_BUFFER_BYTES: usize = 2048;
/// The least interval of the answers to the leader's pings that use the reserve of the send buffer.
const RESERVED_ANSWER_INTERVAL: Duration = Duration::from_millis(500);
const MISMATCH_WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
pub(crate) struct Datagram {
    /// The first field in every wire format.
    format_version: u16,
    sender: String,
    /// `None` until the sender's process has registered and has the pool time.
    incarnation: Option<Incarnation>,
    versions: Versions,
    leader: Option<LeaderHint>,
    time_floor: Duration,
    delay_samples: DelaySamples,
    body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Ignored unless the receiver advertises `target`. `origin` is set if the sender relays the probe of another server.
    Ping { nonce: u64, target: String, origin: Option<SocketAddr> },
    /// Echoes a `Ping`, and passes the sender's access lease on.
    Acknowledgment { nonce: u64, origin: Option<SocketAddr>, grant: Option<LeaseGrant> },
    /// Asks the receiver to ping `target` and to pass the acknowledgment on.
    Relay { nonce: u64, target: String },
    /// The sender has a new map, catalog or leader.
    Announcement(Update),
    /// Tells the leader that a server appears to have failed, or a voter that the leader does.
    Report(Report),
    /// The sender runs, but one of its probes was not answered.
    Heartbeat(ServerId),
    /// Asks for a `ClockReply`.
    ClockRequest { nonce: u64 },
    /// Answers a `ClockRequest`.
    ClockReply { nonce: u64, reading: ClockReading },
    /// Concerns the speed of a server.
    Speed(SpeedMessage),
    /// Asks any server for an `Acknowledgment`, whose datagram names the leader.
    LeaderQuery,
    /// Measures the outages of a link.
    Outage(OutageMessage),
    /// A part of a message that crosses a lossy link.
    Piece(Piece),
}

pub(crate) struct DatagramSocket {
    socket: UdpSocket,
    is_ipv4: bool,
    /// By the nonce of each live `Probe`.
    probes: Mutex<HashMap<u64, ProbeState>>,
    reserved_answer_time: Mutex<Option<Instant>>,
}

/// What happens to a datagram while a late link keeps the send buffer full.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// It is dropped.
    Normal,
    /// It uses a reserve. The few datagrams per second that keep a late server in service do.
    Reserved,
}

struct ProbeState {
    creation_time: Duration,
    acknowledgment_count: watch::Sender<u32>,
    /// By the sender's address.
    answers: HashMap<String, ProbeAnswer>,
}

/// The state of a registered server at its last acknowledgment of a probe.
#[derive(Clone, Copy)]
pub(crate) struct ProbeAnswer {
    pub map_version: MapVersion,
    pub has_same_revocations: bool,
}

impl DatagramSocket {
    pub fn new(socket: UdpSocket) -> Self {
        let is_ipv4 = socket.local_addr().is_ok_and(|address| address.is_ipv4());
        Self { socket, is_ipv4, probes: Mutex::default(), reserved_answer_time: Mutex::default() }
    }

    /// Returns `None` if this socket cannot reach `address`. A dual-stack socket reaches an IPv4 host under its mapped address.
    fn convert_destination(&self, address: SocketAddr) -> Option<SocketAddr> {
        match address {
            SocketAddr::V4(address) if !self.is_ipv4 => Some((address.ip().to_ipv6_mapped(), address.port()).into()),
            SocketAddr::V6(_) if self.is_ipv4 => None,
            _ => Some(address),
        }
    }

    /// Returns whether a local queue towards some host threatens the datagrams to all others. Measurements of speed and
    /// outages then pause: they are most of the traffic, and would take this server's own drops for a fault of its link.
    pub fn is_congested(&self) -> bool {
        is_send_buffer_congested(&self.socket)
    }

    fn choose_answer_priority(&self, is_for_leader: bool) -> Priority {
        let mut answer_time = self.reserved_answer_time.lock();
        if !is_for_leader || answer_time.is_some_and(|time| time.elapsed() < RESERVED_ANSWER_INTERVAL) {
            return Priority::Normal;
        }
        *answer_time = Some(Instant::now());
        Priority::Reserved
    }

    /// A datagram that cannot be sent counts as lost.
    fn send_bytes(&self, bytes: &[u8], address: SocketAddr, priority: Priority) {
        let result = match priority {
            Priority::Normal => self.socket.send_to(bytes, address),
            Priority::Reserved => send_reserved_datagram(&self.socket, bytes, address),
        };
        if let Err(error) = result {
            tracing::debug!(%address, %error, "cannot send a datagram");
        }
    }
}

/// Counts the acknowledgments of the pings that share one nonce.
pub(crate) struct Probe<'a> {
    node: &'a Arc<Node>,
    nonce: u64,
    acknowledgment_count: watch::Receiver<u32>,
}

impl<'a> Probe<'a> {
    pub fn new(node: &'a Arc<Node>) -> Self {
        let (sender, acknowledgment_count) = watch::channel(0);
        let nonce = rand::random();
        let state =
            ProbeState { creation_time: get_monotonic_time(), acknowledgment_count: sender, answers: HashMap::new() };
        node.socket.probes.lock().insert(nonce, state);
        Self { node, nonce, acknowledgment_count }
    }

    pub fn send_ping(&self, target: &str) {
        send_ping_to_address(self.node, self.nonce, target, None);
    }

    pub fn send_reserved_ping(&self, target: &str) {
        let body = Body::Ping { nonce: self.nonce, target: target.into(), origin: None };
        send_with_priority(self.node, [target], body, Priority::Reserved);
    }

    pub fn send_indirect_ping(&self, relay: &str, target: &str) {
        send_ping_to_address(self.node, self.nonce, target, Some(relay));
    }

    pub fn get_nonce(&self) -> u64 {
        self.nonce
    }

    pub fn get_acknowledgment_count(&self) -> u32 {
        *self.acknowledgment_count.borrow()
    }

    pub fn get_answer(&self, address: &str) -> Option<ProbeAnswer> {
        self.node.socket.probes.lock().get(&self.nonce)?.answers.get(address).copied()
    }

    pub async fn wait_for_acknowledgment(&self) {
        let mut receiver = self.acknowledgment_count.clone();
        receiver.wait_for(|&count| count > 0).await.expect("the sender is registered until self is dropped");
    }
}

impl Drop for Probe<'_> {
    fn drop(&mut self) {
        self.node.socket.probes.lock().remove(&self.nonce);
    }
}

fn send_ping_to_address(node: &Arc<Node>, nonce: u64, target: &str, relay: Option<&str>) {
    match relay {
        Some(relay) => send_datagram(node, relay, Body::Relay { nonce, target: target.into() }),
        None => send_datagram(node, target, Body::Ping { nonce, target: target.into(), origin: None }),
    }
}

/// `map` must list the servers of `ping`.
pub(crate) fn send_ping(node: &Arc<Node>, map: &PoolMap, nonce: u64, ping: Ping) {
    let get_address = |server: ServerId| map.servers[server.0 as usize].address.as_str();
    send_ping_to_address(node, nonce, get_address(ping.target), ping.relay.map(get_address));
}

fn seal_body(node: &Node, body: Body) -> Vec<u8> {
    let mut datagram = Datagram {
        format_version: WIRE_FORMAT_VERSION,
        sender: node.get_address().into(),
        incarnation: node.view.get_instance().map(|instance| instance.incarnation),
        versions: node.view.get_versions(),
        leader: node.view.get_leader().filter(|_| has_pool_state(node)),
        time_floor: node.timekeeper.clock.get_floor(),
        delay_samples: node.detector.delays.list_samples(),
        body,
    };
    let mut bytes = encode(&datagram);
    if let Body::Announcement(update) = &mut datagram.body
        && DATAGRAM_BYTES_MAX.is_exceeded_by(bytes.len())
    {
        *update = Update::default();
        bytes = encode(&datagram);
    }
    node.options.credential.seal_datagram(&bytes)
}

pub(crate) fn send_datagram(node: &Arc<Node>, address: &str, body: Body) {
    send_to_all(node, [address], body);
}

/// Never waits: a host name is resolved in the background.
pub(crate) fn send_to_all<'a>(node: &Arc<Node>, addresses: impl IntoIterator<Item = &'a str>, body: Body) {
    send_with_priority(node, addresses, body, Priority::Normal);
}

pub(crate) fn send_with_priority<'a>(
    node: &Arc<Node>,
    addresses: impl IntoIterator<Item = &'a str>,
    body: Body,
    priority: Priority,
) {
    let is_measurement_answer =
        matches!(body, Body::Speed(SpeedMessage::Answer { .. }) | Body::Outage(OutageMessage::Answer { .. }));
    if is_measurement_answer && node.socket.is_congested() {
        return;
    }
    let bytes = seal_body(node, body);
    for address in addresses {
        if resolve_and_send(node, address, &bytes, priority).now_or_never().is_none() {
            let (node, address, bytes) = (node.clone(), address.to_owned(), bytes.clone());
            tokio::spawn(async move { resolve_and_send(&node, &address, &bytes, priority).await });
        }
    }
}

/// A datagram to a host that cannot be resolved counts as lost.
async fn resolve_and_send(node: &Node, address: &str, bytes: &[u8], priority: Priority) {
    let host = resolve_host(address).await.unwrap_or_default();
    let convert = |&address: &SocketAddr| node.socket.convert_destination(address);
    // Until one of a name's addresses has answered, any of them may be the only one that works.
    let is_known = host.is_first_current && host.addresses.first().and_then(convert).is_some();
    for destination in host.addresses.iter().filter_map(convert).take(if is_known { 1 } else { usize::MAX }) {
        node.socket.send_bytes(bytes, destination, priority);
    }
}

pub(crate) async fn receive_datagrams(node: Arc<Node>, socket: tokio::net::UdpSocket) -> Result<()> {
    let mut buffer = [0; RECEIVE_BUFFER_BYTES];
    let mut last_warning_time: Option<Instant> = None;
    loop {
        // An error concerns one earlier datagram, not the socket.
        let Ok((length, source)) = socket.recv_from(&mut buffer).await else { continue };
        let Some(bytes) = node.options.credential.open_datagram(&buffer[..length]) else { continue };
        let Ok((format_version, _)) = postcard::take_from_bytes::<u16>(bytes) else { continue };
        if format_version != WIRE_FORMAT_VERSION {
            if last_warning_time.is_none_or(|time| time.elapsed() >= MISMATCH_WARNING_INTERVAL) {
                last_warning_time = Some(Instant::now());
                tracing::warn!(
                    %source,
                    received_wire_format = format_version,
                    own_wire_format = WIRE_FORMAT_VERSION,
                    "version mismatch: ignoring a server of another release"
                );
            }
        } else if let Ok(datagram) = decode(bytes) {
            handle_datagram(&node, source, datagram);
        }
    }
}

fn handle_datagram(node: &Arc<Node>, source: SocketAddr, datagram: Datagram) {
    let Datagram { sender, incarnation, versions, leader, time_floor, delay_samples, body, .. } = datagram;
    if !delay_samples.is_empty() {
        let server = node.view.get_map().and_then(|map| Some(map.find_server(&sender)?.0));
        node.detector.delays.merge_samples(server, delay_samples);
    }
    node.timekeeper.raise_floor(time_floor);
    if let Some(leader) = leader {
        node.detector.record_leader_hint();
        node.view.offer_leader(leader);
    }
    let is_update_accepted = incarnation.is_some() || !note_unlisted_server(node, &sender, versions);
    let send_acknowledgment = |address, nonce, origin| {
        let grant = access_lease::create_grant(node);
        let is_for_leader = address == source && node.view.get_leader().is_some_and(|leader| leader.address == sender);
        let priority = node.socket.choose_answer_priority(is_for_leader);
        node.socket.send_bytes(&seal_body(node, Body::Acknowledgment { nonce, origin, grant }), address, priority);
    };
    match body {
        Body::Ping { nonce, target, origin } if target == node.get_address() => {
            send_acknowledgment(source, nonce, origin)
        }
        Body::Ping { .. } => {}
        Body::LeaderQuery => send_acknowledgment(source, 0, None),
        Body::Acknowledgment { nonce, origin: Some(origin), .. } => send_acknowledgment(origin, nonce, None),
        Body::Acknowledgment { nonce, origin: None, grant } => {
            confirm_address(&sender, source);
            if let Some(probe) = node.socket.probes.lock().get_mut(&nonce) {
                if let Some(grant) = grant {
                    let has_same_revocations = access_lease::handle_grant(node, probe.creation_time, grant);
                    probe
                        .answers
                        .insert(sender.clone(), ProbeAnswer { map_version: versions.map, has_same_revocations });
                }
                probe.acknowledgment_count.send_modify(|count| *count = count.saturating_add(1));
            } else {
                detector::record_round_acknowledgment(node, &sender, nonce);
            }
            detector::check_incarnation(node, &sender, incarnation);
        }
        Body::Relay { nonce, target } => {
            send_datagram(node, &target, Body::Ping { nonce, target: target.clone(), origin: Some(source) });
        }
        Body::Announcement(update) if is_update_accepted => node.view.offer_update(update, &sender),
        Body::Announcement(_) => {}
        Body::Report(Report { reporter, suspect, failure_kind: FailureKind::Late, .. }) if reporter == suspect => {
            detector::receive_own_report(node, suspect);
        }
        Body::Report(report) => detector::receive_report(node, report),
        Body::Heartbeat(server) => detector::receive_heartbeat(node, server),
        Body::Outage(message) => detector::handle_outage_message(node, &sender, message),
        Body::Piece(piece) => node.message_receiver.handle_piece(piece),
        Body::Speed(message) => speed::handle_message(node, &node.socket.socket, &sender, message),
        Body::ClockRequest { nonce } => {
            let reading = node.timekeeper.clock.update_clock(|clock, now| clock.get_reading(now));
            node.socket.send_bytes(&seal_body(node, Body::ClockReply { nonce, reading }), source, Priority::Normal);
        }
        Body::ClockReply { nonce, reading } => node.timekeeper.record_reading(&sender, nonce, reading),
    }
    if is_update_accepted && versions.has_newer_part(node.view.get_versions()) {
        node.newer_peer.send_replace((sender, versions));
    }
}
