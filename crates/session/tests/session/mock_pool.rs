//! An in-process pool with scripted faults. All servers share one map, one commit log and one table of fragments.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_placement::Placement;
use epochstore_protocol::*;
use epochstore_session::{Session, SessionOptions, Write, WriteOperation};
use epochstore_stripe::verify_fragment;
use epochstore_transport::{Credential, PayloadQueue, PoolFile, Responder, Service, serve};
use parking_lot::{Mutex, MutexGuard};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;
use tokio::task::JoinHandle;

pub const CONTAINER: ContainerId = ContainerId(1);
pub const OBJECT: ObjectId = ObjectId(7);
/// Commits that write to this object are refused.
pub const DESTROYED_OBJECT: ObjectId = ObjectId(8);
pub const GROUP_COUNT: u16 = 16;
pub const SERVER_TIME: Duration = Duration::from_secs(1_000_000);

/// What a leader does with the next commit request.
pub enum CommitFault {
    /// Answers with the error, and applies nothing.
    Refuse(Error),
    /// Applies the commit, and answers that the outcome is unknown.
    LoseReply,
    /// Applies the commit, and never answers.
    HoldReply,
    /// Changes the state first, then handles the commit normally.
    Before(fn(&mut PoolState)),
}

pub struct PoolState {
    pub placement: Arc<Placement>,
    pub fragments: BTreeMap<(ServerId, FragmentId), Bytes>,
    pub store_count: usize,
    pub store_error: Option<Error>,
    /// These servers refuse every fragment.
    pub full_servers: Vec<ServerId>,
    pub refused_store_count: usize,
    /// Whether only the regular members of a group answer its stores.
    pub are_substitute_stores_held: bool,
    /// The grant in each receipt.
    pub window_bytes: u32,
    /// While this is set, receipts are not sent.
    pub held_receipts: Option<Vec<(Responder, Response)>>,
    /// Whether each server takes one large fragment at a time.
    pub are_stores_serialized: bool,
    /// Each connection takes this long per fragment.
    pub store_delay: Duration,
    /// This server takes that long per fragment instead.
    pub slow_server: Option<(ServerId, Duration)>,
    pub fetch_count: usize,
    /// These servers take that long for each gather, however many they have.
    pub gather_delays: BTreeMap<ServerId, Duration>,
    /// Each of these servers answers its next fetch as if the connection had failed.
    pub disconnecting_servers: BTreeSet<ServerId>,
    /// This server answers everything but fetches, as with a long queue or a hung disk.
    pub fetch_holding_server: Option<ServerId>,
    pub map_request_count: usize,
    /// The server and the timeout of each `WaitForMap`, in the order of arrival.
    pub map_polls: Vec<(ServerId, Duration)>,
    /// Whether no `GetMap` is answered.
    pub are_map_fetches_held: bool,
    /// This server stops reading the connection on which its next group request arrives.
    pub stalled_connection_server: Option<ServerId>,
    /// The total size of the replies to gathers.
    pub gathered_bytes: usize,
    pub gather_batch_count: usize,
    pub commit_faults: VecDeque<CommitFault>,
    pub commit_attempts: Vec<Commit>,
    /// The applied commits with their first epochs.
    pub commits: Vec<(Epoch, Commit)>,
    pub fence: Generation,
    /// Whether an `Abort` gets a verdict on a commit below `fence`.
    pub has_expired_results: bool,
    /// Whether a report marks its server down.
    pub is_detection_enabled: bool,
    /// A server that answers clients, but cannot reach the pool service, and the count of requests that it has refused.
    pub isolated_contact: Option<(ServerId, u32)>,
    /// Servers that keep this map, and hold the requests that need other servers.
    pub minority: Option<(Vec<ServerId>, Arc<PoolMap>)>,
    /// Its leader refuses each request after more than a second.
    pub unserved_group: Option<GroupId>,
    /// Every request for a ticket fails after a delay.
    pub is_pool_service_overloaded: bool,
    /// It answers no pool service request, but all others.
    pub late_contact: Option<ServerId>,
    pub is_credential_revoked: bool,
    pub unreachable_reports: Vec<(ServerId, bool)>,
    pub bad_fragment_reports: Vec<FragmentId>,
    /// The servers that were killed or are paused.
    failed_servers: BTreeSet<ServerId>,
    last_epoch: Epoch,
    held_responders: Vec<Responder>,
}

impl PoolState {
    pub fn change_server(&mut self, server: ServerId, change: impl FnOnce(&mut ServerEntry)) {
        let mut map = PoolMap::clone(self.placement.get_map());
        map.version.0 += 1;
        change(&mut map.servers[server.0 as usize]);
        map.servers[server.0 as usize].changed_version = map.version;
        self.placement = Arc::new(Placement::new(Arc::new(map)));
    }

    pub fn count_held_receipts(&self) -> usize {
        self.held_receipts.as_ref().map_or(0, Vec::len)
    }

    pub fn release_receipts(&mut self) {
        self.held_receipts.take().into_iter().flatten().for_each(|(responder, receipt)| responder.send(Ok(receipt)));
    }

    pub fn mark_down(&mut self, server: ServerId) {
        self.change_server(server, |entry| entry.state = ServerState::Down);
    }

    fn handle_request(&mut self, server: ServerId, request: Request, payload: &[u8], responder: Responder) {
        let minority = self.minority.clone().filter(|(servers, _)| servers.contains(&server));
        let map = minority.as_ref().map_or(self.placement.get_map(), |(_, map)| map).clone();
        let result = match request {
            Request::Group { .. } | Request::Pool(_) | Request::PoolUpdate(..) if minority.is_some() => {
                return self.held_responders.push(responder);
            }
            Request::GetMap { minimum_version, .. } if minimum_version > map.version || self.are_map_fetches_held => {
                return self.held_responders.push(responder);
            }
            Request::Fragment { map_version, .. } | Request::Group { map_version, .. } if map_version < map.version => {
                Err(Error::StaleMap { current: map.version })
            }
            Request::Pool(PoolRequest::DrawTicket) if self.is_pool_service_overloaded => {
                return drop(tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(1100)).await;
                    responder.send(Err(Error::Unavailable("the pool service did not answer".into())));
                }));
            }
            Request::Group { group, .. } if self.unserved_group == Some(group) => {
                return drop(tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(1100)).await;
                    responder.send(Err(Error::GroupNotReady { group, reason: "it has no index".into() }));
                }));
            }
            Request::GetMap { known_version, .. } | Request::WaitForMap { known_version, .. } => {
                self.map_request_count += 1;
                Ok(Response::Map {
                    host_addresses: Vec::new(),
                    delta: map.compute_delta(known_version),
                    clock: Epoch::from_unix_time(SERVER_TIME),
                    wall_time: SERVER_TIME,
                })
            }
            Request::Fragment { request: FragmentRequest::Store(..), .. } if self.full_servers.contains(&server) => {
                self.refused_store_count += 1;
                Err(Error::NoSpace(format!("server {server} is full")))
            }
            Request::Fragment { request: FragmentRequest::Store(..), scope, .. }
                if self.are_substitute_stores_held
                    && self.placement.get_layout(scope.group).get_substitutes().contains(&server) =>
            {
                return self.held_responders.push(responder);
            }
            Request::Fragment { request: FragmentRequest::Store(copy, _), .. } => {
                verify_fragment(copy.fragment, payload).unwrap();
                self.store_count += 1;
                self.fragments.insert((server, copy.fragment), Bytes::copy_from_slice(payload));
                let (holder, window_bytes) = (map.get_instance(server).unwrap(), self.window_bytes);
                let receipt = Response::Receipt { holder, window_bytes, target_count: 2 };
                if let Some(held_receipts) = &mut self.held_receipts {
                    return held_receipts.push((responder, receipt));
                }
                self.store_error.clone().map_or(Ok(receipt), Err)
            }
            Request::Fragment { request: FragmentRequest::Fetch { fragment, ranges }, .. } => {
                self.fetch_count += 1;
                if self.fetch_holding_server == Some(server) {
                    return self.held_responders.push(responder);
                }
                if self.disconnecting_servers.remove(&server) {
                    let (address, reason) = (server.to_string(), "no TCP connection".into());
                    return responder.send(Err(Error::Disconnected { address, reason, was_sent: false }));
                }
                let Some(stored) = self.fragments.get(&(server, fragment)) else {
                    return responder.send(Err(Error::FragmentNotFound));
                };
                let pieces: Vec<_> =
                    ranges.iter().map(|span| &stored[span.start as usize..span.get_end() as usize]).collect();
                return responder.send_payload(Response::Done, pieces.concat().into());
            }
            Request::Fragment { request: FragmentRequest::Gather(request), .. } => {
                match self.gather_bytes(server, request) {
                    Ok(reply) => return responder.send_payload(Response::Done, reply),
                    Err(error) => Err(error),
                }
            }
            Request::Fragment { request: FragmentRequest::GatherBatch(requests), .. } => {
                let mut payload = Vec::new();
                let results = Vec::from_iter(requests.into_iter().map(|(_, request)| {
                    let start = payload.len() as u32;
                    payload.extend_from_slice(&self.gather_bytes(server, request)?);
                    Ok(Span::from_bounds(start, payload.len() as u32))
                }));
                self.gather_batch_count += 1;
                return responder.send_payload(Response::Gathered(results), payload.into());
            }
            Request::Group { group, request: GroupRequest::Commit(commit), .. } => {
                assert_eq!(self.placement.get_layout(group).get_leader(), Some(server));
                return self.handle_commit(commit, responder);
            }
            Request::Group { request: GroupRequest::Abort { id, .. }, .. } => {
                let applied = self.commits.iter().find(|(_, applied)| applied.id == id);
                match id.generation < self.fence && !self.has_expired_results {
                    true => Err(Error::Expired { fence: self.fence }),
                    false => applied.map(|(epoch, _)| Response::Group(GroupReply::Epoch(*epoch))).ok_or(Error::Aborted),
                }
            }
            Request::Group { .. } => Ok(Response::Group(GroupReply::Epoch(self.last_epoch))),
            Request::ReportBadFragment { fragment, .. } => {
                self.bad_fragment_reports.push(fragment);
                Ok(Response::Done)
            }
            Request::Pool(_) | Request::PoolUpdate(..)
                if self.isolated_contact.is_some_and(|(isolated, _)| isolated == server) =>
            {
                self.isolated_contact.as_mut().unwrap().1 += 1;
                Err(Error::Unavailable("the pool service has no leader".into()))
            }
            Request::Pool(request) | Request::PoolUpdate(request, _) => {
                if let PoolRequest::ReportUnreachable { instance, is_refused } = request {
                    self.handle_report(instance.server, is_refused);
                }
                Ok(Response::Pool(PoolReply::Done))
            }
            request => panic!("unexpected {request:?}"),
        };
        responder.send(result);
    }

    fn gather_bytes(&mut self, server: ServerId, request: GatherRequest) -> Result<Bytes> {
        let stored = self.fragments.get(&(server, request.fragment)).ok_or(Error::FragmentNotFound)?;
        let gather = epochstore_stripe::HolderGather::new(request).unwrap();
        let reply = gather.build_reply(&stored[gather.get_stored_range().start as usize..]);
        self.gathered_bytes += reply.len();
        Ok(reply)
    }

    fn handle_report(&mut self, server: ServerId, is_refused: bool) {
        self.unreachable_reports.push((server, is_refused));
        let is_up = self.placement.get_map().get_server(server).unwrap().is_reachable();
        if self.is_detection_enabled && is_up && self.failed_servers.contains(&server) {
            self.mark_down(server);
        }
    }

    fn handle_commit(&mut self, commit: Commit, responder: Responder) {
        self.commit_attempts.push(commit.clone());
        let result = match self.commit_faults.pop_front() {
            None => self.apply_commit(commit),
            Some(CommitFault::Refuse(error)) => Err(error),
            Some(CommitFault::LoseReply) => self.apply_commit(commit).and(Err(Error::OutcomeUnknown("lost".into()))),
            Some(CommitFault::HoldReply) => {
                self.apply_commit(commit).unwrap();
                return self.held_responders.push(responder);
            }
            Some(CommitFault::Before(change)) => {
                change(self);
                self.apply_commit(commit)
            }
        };
        responder.send(result.map(|epoch| Response::Group(GroupReply::Epoch(epoch))));
    }

    fn apply_commit(&mut self, commit: Commit) -> Result<Epoch> {
        if commit.id.generation < self.fence {
            return Err(Error::Expired { fence: self.fence });
        }
        if let Some((epoch, _)) = self.commits.iter().find(|(_, applied)| applied.id == commit.id) {
            return Ok(*epoch);
        }
        commit.parts.iter().try_for_each(|part| self.check_part(part))?;
        let epoch = self.last_epoch.max(commit.minimum_epoch).compute_successor(commit.parts[0].group, SERVER_TIME);
        self.last_epoch = epoch.add_ticks(commit.parts[0].writes.len() as u32 - 1);
        self.commits.push((epoch, commit));
        Ok(epoch)
    }

    fn check_part(&self, part: &CommitPart) -> Result<()> {
        let (map, members) = (self.placement.get_map(), &self.placement.get_layout(part.group).members);
        for stripe in &part.stripes {
            if stripe.id.generation < self.fence {
                return Err(Error::Expired { fence: self.fence });
            }
            let holders: BTreeSet<_> = stripe.receipts.iter().map(|receipt| receipt.server).collect();
            assert_eq!(holders.len(), stripe.shape.get_width());
            for (index, receipt) in (0..).zip(&stripe.receipts) {
                assert!(self.fragments.contains_key(&(receipt.server, FragmentId { stripe: stripe.id, index })));
                if !members.contains(&receipt.server) || map.get_instance(receipt.server) != Some(*receipt) {
                    return Err(Error::StaleMap { current: map.version });
                }
            }
        }
        match part
            .writes
            .iter()
            .flatten()
            .any(|write| matches!(write, Mutation::WriteExtents { object: DESTROYED_OBJECT, .. }))
        {
            true => Err(Error::NotFound("the array was deleted".into())),
            false => Ok(()),
        }
    }
}

struct MockServer {
    server: ServerId,
    state: Arc<Mutex<PoolState>>,
    is_paused: watch::Receiver<bool>,
    queue: PayloadQueue,
}

impl Service for MockServer {
    async fn handle_request(&self, _: &Claims, request: Request, payload: &[u8], responder: Responder) {
        let _ = self.is_paused.clone().wait_for(|is_paused| !is_paused).await;
        if matches!(request, Request::Group { .. })
            && self.state.lock().stalled_connection_server.take_if(|server| *server == self.server).is_some()
        {
            std::future::pending::<()>().await;
        }
        if matches!(request, Request::Pool(_) | Request::PoolUpdate(..))
            && self.state.lock().late_contact == Some(self.server)
        {
            return drop(tokio::spawn(async move {
                let _responder = responder;
                std::future::pending::<()>().await;
            }));
        }
        if let Request::WaitForMap { known_version, timeout } = request {
            let (server, state, start_time) = (self.server, self.state.clone(), tokio::time::Instant::now());
            let mut is_paused = self.is_paused.clone();
            state.lock().map_polls.push((server, timeout));
            tokio::spawn(async move {
                while state.lock().placement.get_map().version <= known_version && start_time.elapsed() < timeout {
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
                let _ = is_paused.wait_for(|is_paused| !is_paused).await;
                state.lock().handle_request(server, request, &[], responder);
            });
            return;
        }
        let gather_delay = self.state.lock().gather_delays.get(&self.server).copied();
        if let (Request::Fragment { request: FragmentRequest::Gather(_), .. }, Some(delay)) = (&request, gather_delay) {
            let (server, state) = (self.server, self.state.clone());
            return drop(tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                state.lock().handle_request(server, request, &[], responder);
            }));
        }
        let slow_server = self.state.lock().slow_server.filter(|(server, _)| *server == self.server);
        let store_delay = slow_server.map_or_else(|| self.state.lock().store_delay, |(_, delay)| delay);
        if !payload.is_empty() && !store_delay.is_zero() {
            tokio::time::sleep(store_delay).await;
        }
        self.state.lock().handle_request(self.server, request, payload, responder);
    }

    fn get_payload_queue(&self, request: &Request) -> Option<&PayloadQueue> {
        (matches!(request, Request::Fragment { .. }) && self.state.lock().are_stores_serialized).then_some(&self.queue)
    }

    fn is_revoked(&self, _: CredentialId) -> bool {
        self.state.lock().is_credential_revoked
    }
}

struct ServerHandle {
    task: JoinHandle<()>,
    is_paused: watch::Sender<bool>,
    /// Bound but not listening, so that no other process gets a killed server's port.
    _reservation: TcpSocket,
}

pub struct MockPool {
    pub pool_file: PoolFile,
    pub root_credential: Credential,
    state: Arc<Mutex<PoolState>>,
    servers: Vec<ServerHandle>,
}

fn bind_socket(address: SocketAddr) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseport(true).unwrap();
    socket.bind(address).unwrap();
    socket
}

impl MockPool {
    pub fn start(server_count: u32) -> Self {
        let root_credential = Credential::generate_pool();
        let reservations: Vec<_> = (0..server_count).map(|_| bind_socket("127.0.0.1:0".parse().unwrap())).collect();
        let addresses: Vec<_> = reservations.iter().map(|socket| socket.local_addr().unwrap().to_string()).collect();
        let make_entry = |address: &String| ServerEntry {
            address: address.clone(),
            fault_domain: String::new(),
            state: ServerState::Up,
            incarnation: Incarnation(1),
            changed_version: MapVersion(1),
        };
        let pool = root_credential.claims.pool;
        let parameters = PoolParameters { pool, group_count: GROUP_COUNT, initial_server_count: server_count };
        let map = PoolMap {
            parameters,
            version: MapVersion(1),
            servers: addresses.iter().map(make_entry).collect(),
            table: None,
        };
        let state = Arc::new(Mutex::new(PoolState {
            has_expired_results: false,
            placement: Arc::new(Placement::new(Arc::new(map))),
            fragments: BTreeMap::new(),
            store_count: 0,
            store_error: None,
            full_servers: Vec::new(),
            refused_store_count: 0,
            are_substitute_stores_held: false,
            window_bytes: u32::MAX,
            held_receipts: None,
            are_stores_serialized: false,
            store_delay: Duration::ZERO,
            slow_server: None,
            fetch_count: 0,
            gather_delays: BTreeMap::new(),
            disconnecting_servers: BTreeSet::new(),
            fetch_holding_server: None,
            map_request_count: 0,
            map_polls: Vec::new(),
            are_map_fetches_held: false,
            stalled_connection_server: None,
            gathered_bytes: 0,
            gather_batch_count: 0,
            commit_faults: VecDeque::new(),
            commit_attempts: Vec::new(),
            commits: Vec::new(),
            fence: Generation(0),
            is_detection_enabled: true,
            isolated_contact: None,
            late_contact: None,
            minority: None,
            unserved_group: None,
            is_pool_service_overloaded: false,
            is_credential_revoked: false,
            unreachable_reports: Vec::new(),
            bad_fragment_reports: Vec::new(),
            failed_servers: BTreeSet::new(),
            last_epoch: Epoch::ZERO,
            held_responders: Vec::new(),
        }));
        let start_server = |(server, reservation): (u32, TcpSocket)| {
            let listener = bind_socket(reservation.local_addr().unwrap()).listen(128).unwrap();
            let is_paused = watch::Sender::new(false);
            let service = MockServer {
                server: ServerId(server),
                state: state.clone(),
                is_paused: is_paused.subscribe(),
                queue: PayloadQueue::new(1),
            };
            let task = tokio::spawn(serve(listener, root_credential.clone(), Arc::new(service)));
            ServerHandle { task, is_paused, _reservation: reservation }
        };
        let servers = (0..).zip(reservations).map(start_server).collect();
        let credential = root_credential.derive(Role::Administrator, None).unwrap();
        Self { pool_file: PoolFile { servers: addresses, credential }, root_credential, state, servers }
    }

    pub async fn connect(&self, options: SessionOptions) -> Session {
        Session::connect(self.pool_file.clone(), options).await.unwrap()
    }

    pub fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock()
    }

    pub async fn kill_server(&mut self, server: ServerId) {
        self.lock_state().failed_servers.insert(server);
        let task = &mut self.servers[server.0 as usize].task;
        task.abort();
        assert!(task.await.unwrap_err().is_cancelled());
    }

    /// Replaces `server` with a listener that answers no handshake, like a stopped process. A paused mock server answers them.
    pub async fn silence_server(&mut self, server: ServerId) -> TcpListener {
        self.kill_server(server).await;
        bind_socket(self.pool_file.servers[server.0 as usize].parse().unwrap()).listen(128).unwrap()
    }

    pub fn pause_server(&self, server: ServerId) {
        self.lock_state().failed_servers.insert(server);
        self.servers[server.0 as usize].is_paused.send_replace(true);
    }

    pub fn resume_server(&self, server: ServerId) {
        self.lock_state().failed_servers.remove(&server);
        self.servers[server.0 as usize].is_paused.send_replace(false);
    }

    /// Returns the layout of the group that holds a chunk of [`OBJECT`].
    pub fn get_chunk_layout(&self, chunk: u64) -> epochstore_placement::GroupLayout {
        let group = epochstore_placement::locate_chunk(GROUP_COUNT, CONTAINER, OBJECT, chunk);
        self.lock_state().placement.get_layout(group).clone()
    }

    pub async fn wait_until(&self, condition: impl Fn(&PoolState) -> bool) {
        let poll_state = async {
            while !condition(&self.lock_state()) {
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(20), poll_state).await.expect("the condition must become true");
    }

    /// Returns the bytes of the one-dimensional extents that were committed at `epoch`, by chunk and offset.
    pub async fn read_write(&self, session: &Session, epoch: Epoch) -> Vec<u8> {
        let mut pieces = BTreeMap::new();
        let commits = self.lock_state().commits.clone();
        for (first_epoch, part) in
            commits.iter().flat_map(|(epoch, commit)| commit.parts.iter().map(move |part| (epoch, part)))
        {
            let writes = (0..).zip(&part.writes).filter(|(index, _)| first_epoch.add_ticks(*index) == epoch);
            for mutation in writes.flat_map(|(_, mutations)| mutations) {
                let Mutation::WriteExtents { object, extents, .. } = mutation else { continue };
                for extent in extents {
                    assert_eq!(extent.checksum, extent.compute_checksum(CONTAINER, *object));
                    let range = Span { start: extent.offset, length: extent.region.bounds.get_byte_count() as u32 };
                    let bytes = read_slice(session, part, StripeSlice { stripe: extent.stripe, range }).await;
                    pieces.insert(extent.region.clone(), bytes);
                }
            }
        }
        pieces.into_values().flatten().collect()
    }
}

pub async fn read_slice(session: &Session, part: &CommitPart, slice: StripeSlice) -> Vec<u8> {
    let location = locate_stripe(part.stripes.iter().find(|stripe| stripe.id == slice.stripe).unwrap());
    let scope = StripeScope { container: CONTAINER, group: part.group };
    session.read_stripe(scope, &location, &[slice.range]).await.unwrap()[0].concat()
}

pub fn locate_stripe(stripe: &NewStripe) -> StripeLocation {
    let holders = stripe.receipts.iter().map(|receipt| receipt.server).collect();
    StripeLocation { id: stripe.id, shape: stripe.shape, holders }
}

pub fn make_data(seed: u64, length: usize) -> Bytes {
    (0..length as u64).map(|offset| ((offset + (seed << 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

pub fn make_extents(object: ObjectId, extents: impl IntoIterator<Item = (u64, u32, Bytes)>) -> WriteOperation {
    let make_extent = |(chunk, offset, data): (u64, u32, Bytes)| {
        (ChunkRegion { chunk, bounds: ChunkBox::from_byte_range(offset, data.len() as u32) }, data)
    };
    WriteOperation::Extents {
        object,
        validated_epoch: Epoch::ZERO,
        extents: extents.into_iter().map(make_extent).collect(),
    }
}

pub fn make_write(operations: Vec<WriteOperation>) -> Write {
    Write {
        container: CONTAINER,
        redundancy: Redundancy::default(),
        fence_token: None,
        is_idempotent: false,
        operations,
    }
}

/// Writes `data` to the start of a chunk of [`OBJECT`].
pub async fn write_chunk(session: &Session, chunk: u64, data: &Bytes) -> Result<Epoch> {
    session.write(make_write(vec![make_extents(OBJECT, [(chunk, 0, data.clone())])])).await
}

pub fn make_timeout_options() -> SessionOptions {
    SessionOptions { timeout: Duration::from_secs(1), ..SessionOptions::default() }
}
