//! The state that the control thread's tasks share, and the dispatch of peers' requests.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::timeouts::LEADER_TIMEOUT;
use epochstore_protocol::{Error, GroupConfiguration, GroupId, ReplicaSummary, Result, decode, get_monotonic_time};
use epochstore_transport::Connector;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use crate::access_lease::{AccessLease, maintain_lease, run_polls};
use crate::coalescer::Coalescer;
use crate::datagram::{self, DatagramSocket};
use crate::detector::{self, Detector};
use crate::directory::NodeDirectory;
use crate::message::{LeaderResponse, PeerRequest, call_peer, encode_reply};
use crate::raft::{Voter, VoterSlot, describe_server, describe_stored_state};
use crate::relay::{self, Relay};
use crate::repeated_message::MessageReceiver;
use crate::speed::{self, SpeedMonitor};
use crate::stored_position::StoredPosition;
use crate::timekeeping::{self, Timekeeper};
use crate::view::{Origin, Publication, Versions, View};
use crate::{PoolNodeOptions, dissemination, format, registration};

/// Lower bound of the lifetime of the connections of `call_server`.
const CONNECTOR_LIFETIME_MIN: Duration = Duration::from_secs(5);

type ListConfigurations = dyn Fn() -> Vec<(GroupId, GroupConfiguration)> + Send + Sync;

pub(crate) struct Node {
    pub options: PoolNodeOptions,
    /// Distinguishes this process from others that advertise its address.
    pub process_token: u64,
    pub directory: NodeDirectory,
    pub view: Arc<View>,
    /// For traffic among the voters.
    pub connector: Connector,
    /// For `call_server`. It is dropped when idle, so that the leader keeps no connection per server.
    call_connector: Mutex<Weak<Connector>>,
    pub socket: DatagramSocket,
    pub message_receiver: MessageReceiver,
    pub detector: Detector,
    pub speed: SpeedMonitor,
    /// Returns the memory of this server's indexes, once it has a data plane.
    pub get_index_bytes: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
    pub stored_position: StoredPosition,
    /// The unregistered servers with newer versions that this unregistered server's map lacks. See `raft::survey`.
    pub unlisted_servers: Mutex<BTreeSet<String>>,
    /// The index replicas that this process has recovered.
    pub stored_replicas: OnceLock<Vec<ReplicaSummary>>,
    /// Returns the configurations that this server's groups know to be recorded, once it has a data plane. It may block.
    pub list_recorded_configurations: OnceLock<Box<ListConfigurations>>,
    pub timekeeper: Timekeeper,
    pub access_lease: RwLock<AccessLease>,
    pub voter: VoterSlot,
    /// That of the identity file, once this process has written it. Locked while the file is replaced.
    pub stored_origin: tokio::sync::Mutex<Option<Origin>>,
    /// The last peer that announced a newer map or catalog.
    pub newer_peer: watch::Sender<(String, Versions)>,
    pub relay: Relay,
    pub map_fetches: Coalescer,
    failure: watch::Sender<Option<Error>>,
}

impl Node {
    pub fn new(
        options: PoolNodeOptions,
        directory: NodeDirectory,
        publication: Publication,
        socket: std::net::UdpSocket,
    ) -> Self {
        Self {
            process_token: rand::random(),
            stored_position: StoredPosition::new(&publication, &options.advertised_address),
            unlisted_servers: Mutex::default(),
            view: Arc::new(View::new(publication)),
            connector: Connector::new(options.credential.clone()),
            call_connector: Mutex::default(),
            socket: DatagramSocket::new(socket),
            message_receiver: MessageReceiver::default(),
            detector: Detector::default(),
            speed: SpeedMonitor::default(),
            get_index_bytes: OnceLock::new(),
            stored_replicas: OnceLock::new(),
            list_recorded_configurations: OnceLock::new(),
            timekeeper: Timekeeper::default(),
            access_lease: RwLock::default(),
            voter: VoterSlot::default(),
            stored_origin: tokio::sync::Mutex::default(),
            newer_peer: watch::Sender::default(),
            relay: Relay::default(),
            map_fetches: Coalescer::default(),
            failure: watch::Sender::default(),
            options,
            directory,
        }
    }

    pub fn spawn_tasks(self: &Arc<Self>, receiver: tokio::net::UdpSocket) {
        self.spawn_critical_task(maintain_lease(self.clone(), get_monotonic_time()));
        self.spawn_critical_task(run_polls(self.clone()));
        self.spawn_critical_task(datagram::receive_datagrams(self.clone(), receiver));
        self.spawn_critical_task(dissemination::announce_changes(self.clone()));
        self.spawn_critical_task(dissemination::fetch_updates(self.clone()));
        self.spawn_critical_task(registration::maintain_registration(self.clone()));
        self.spawn_critical_task(detector::probe_servers(self.clone()));
        self.spawn_critical_task(detector::monitor_outages(self.clone()));
        self.spawn_critical_task(detector::monitor_lateness(self.clone()));
        self.spawn_critical_task(timekeeping::run_rounds(self.clone()));
        self.spawn_critical_task(timekeeping::announce_floors(self.clone()));
    }

    /// Runs a task whose error or panic ends the process.
    pub fn spawn_critical_task(&self, task: impl Future<Output = Result<()>> + Send + 'static) {
        let failure = self.failure.clone();
        let task = tokio::spawn(task);
        tokio::spawn(async move {
            let error = match task.await {
                Ok(Err(error)) => error,
                Err(error) if error.is_panic() => Error::Unavailable(format!("a pool node task failed: {error}")),
                _ => return,
            };
            tracing::error!(%error, "the pool node has failed");
            failure.send_modify(|failure| *failure = failure.take().or(Some(error)));
        });
    }

    pub async fn wait_for_failure(&self) -> Error {
        let mut receiver = self.failure.subscribe();
        let failure = receiver.wait_for(Option::is_some).await.ok().and_then(|failure| failure.clone());
        failure.expect("the sender is a field of self")
    }

    pub fn get_address(&self) -> &str {
        &self.options.advertised_address
    }

    /// Returns a connector whose connections close when it is dropped, for peers that are contacted rarely.
    pub fn create_connector(&self) -> Connector {
        Connector::new(self.options.credential.clone())
    }

    /// Like `call_peer`, but a request to this server does not use the network.
    pub async fn call_server<T: DeserializeOwned>(
        self: &Arc<Self>,
        address: &str,
        request: PeerRequest,
        timeout: Duration,
    ) -> Result<T> {
        if address == self.get_address() {
            return decode(&run_with_timeout(timeout, self.handle_request(request)).await?);
        }
        call_peer(&self.acquire_call_connector(), address, &request, timeout).await
    }

    fn acquire_call_connector(&self) -> Arc<Connector> {
        let mut current = self.call_connector.lock();
        current.upgrade().unwrap_or_else(|| {
            let connector = Arc::new(self.create_connector());
            *current = Arc::downgrade(&connector);
            let retained = connector.clone();
            tokio::spawn(tokio::time::sleep(CONNECTOR_LIFETIME_MIN).map(move |()| drop(retained)));
            connector
        })
    }

    /// The future is boxed because a handler can call this server again.
    pub fn handle_request<'a>(self: &'a Arc<Self>, request: PeerRequest) -> BoxFuture<'a, Result<Bytes>> {
        let handle = async move {
            Ok(match request {
                PeerRequest::PingInstance(instance) if self.view.get_instance() != Some(instance) => {
                    return Err(Error::Unavailable(format!("server {} is not {instance:?}", self.get_address())));
                }
                PeerRequest::Ping | PeerRequest::PingInstance(_) => encode_reply(&()),
                PeerRequest::PingPadded(ping) => encode_reply(&detector::answer_padded_ping(self, &ping)),
                PeerRequest::CheckLargePackets(sender) => {
                    detector::start_large_packet_check(self, sender);
                    encode_reply(&())
                }
                PeerRequest::GetUpdate(known) => encode_reply(&self.view.get_state().publication.compute_update(known)),
                PeerRequest::GetProcessToken => encode_reply(&self.process_token),
                PeerRequest::MeasureDisk => encode_reply(&detector::measure_disk(self).await?),
                PeerRequest::Inspect { address } => encode_reply(&format::handle_inspect(self, &address)?),
                PeerRequest::Bootstrap(server) => encode_reply(&Voter::bootstrap_service(self, server).await?),
                PeerRequest::Load(request) => speed::handle_load_request(self, request).await?,
                PeerRequest::Survey => encode_reply(&describe_server(self)),
                PeerRequest::DescribeStoredState => encode_reply(&describe_stored_state(self).await?),
                PeerRequest::ForceStart => {
                    encode_reply(&self.voter.get_voter().map_or((), |voter| voter.force_start()))
                }
                PeerRequest::GetStoredMembers(_) => {
                    return Err(Error::ConditionFailed(format!("server {} is converted", self.get_address())));
                }
                PeerRequest::Recover(plan) => encode_reply(&Voter::recover_service(self, *plan).await?),
                PeerRequest::Join { leader_log, member_ids } => {
                    encode_reply(&Voter::join_service(self, leader_log, &member_ids).await?)
                }
                PeerRequest::Voter(id, request) => {
                    let voter = self.voter.get_voter().filter(|voter| voter.id == id);
                    let voter =
                        voter.ok_or_else(|| Error::NotFound(format!("voter {id} on {}", self.get_address())))?;
                    voter.handle_request(request).await?
                }
                PeerRequest::Leader { known, request } => {
                    let leader = self.voter.get_voter().and_then(|voter| voter.get_leader()).ok_or_else(|| {
                        Error::Unavailable(format!("server {} does not lead the pool service", self.get_address()))
                    })?;
                    let result = run_with_timeout(LEADER_TIMEOUT, leader.handle_request(self, request)).await;
                    let update = self.view.get_state().publication.compute_update(known);
                    encode_reply(&LeaderResponse { result, update })
                }
                PeerRequest::Relay { child, known, request } => {
                    let update = relay::relay_request(self, child, known, request);
                    encode_reply(&run_with_timeout(LEADER_TIMEOUT, update).await?)
                }
            })
        };
        handle.boxed()
    }
}

pub(crate) async fn run_with_timeout<T>(timeout: Duration, operation: impl Future<Output = Result<T>>) -> Result<T> {
    let result = tokio::time::timeout(timeout, operation).await;
    result.map_err(|_| Error::Unavailable(format!("the pool service did not answer within {timeout:?}")))?
}
