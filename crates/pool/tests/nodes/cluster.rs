//! A pool of nodes in this process, and the faults that tests inject into it.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use epochstore_pool::{PoolNode, PoolNodeOptions};
use epochstore_protocol::{
    Claims, ContainerOptions, ContainerRecord, CredentialId, Error, NewServer, PoolMap, PoolReply, PoolRequest,
    Request, Response, Result, ServerInstance, ServerState, ServerStatus, ServiceStatus,
};
use epochstore_transport::{Credential, Responder, Service, bind_listener, serve};
use futures::FutureExt;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

const WAIT_TIMEOUT: Duration = Duration::from_secs(40);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const SMALL_REQUEST_BYTES_MAX: usize = 900;

#[derive(Default)]
pub struct Faults {
    /// Blocks the control thread, as SIGSTOP would.
    pub is_paused: AtomicBool,
    /// Leaves TCP requests unanswered, as a hung data thread would.
    pub is_ignoring_requests: AtomicBool,
    /// Stops reading a connection at its first request above `SMALL_REQUEST_BYTES_MAX`, as after an MTU mismatch.
    pub is_dropping_large_requests: AtomicBool,
    pub disk_stall_start: Mutex<Option<Instant>>,
}

struct PeerService {
    node: PoolNode,
    faults: Arc<Faults>,
    handlers: Mutex<JoinSet<()>>,
}

impl PeerService {
    /// Returns what a server answers while it serves no group.
    fn build_status(&self) -> Result<ServerStatus> {
        let registration = tokio::task::unconstrained(self.node.wait_for_registration()).now_or_never();
        Ok(ServerStatus {
            instance: registration.ok_or_else(|| Error::Unavailable("this server has not registered".into()))??,
            metrics_address: String::new(),
            map_version: self.node.watch_map().borrow().as_ref().map(|map| map.version).unwrap_or_default(),
            storage: Default::default(),
            target_spaces: Vec::new(),
            devices: Vec::new(),
            inventory_report_age: None,
            index_memory_bytes: 0,
            index_memory_limit_bytes: 0,
            clock_offset_seconds: 0,
            slow_evidence: None,
            maintenance: Default::default(),
            groups: Vec::new(),
        })
    }
}

impl Service for PeerService {
    async fn handle_request(&self, _: &Claims, request: Request, _: &[u8], responder: Responder) {
        if matches!(request, Request::GetStatus) {
            return responder.send(self.build_status().map(|status| Response::Status(Box::new(status))));
        }
        let Request::PoolPeer(message) = request else { panic!("a pool node sent {request:?}") };
        while self.faults.is_ignoring_requests.load(Ordering::Relaxed)
            || message.len() > SMALL_REQUEST_BYTES_MAX && self.faults.is_dropping_large_requests.load(Ordering::Relaxed)
        {
            sleep(POLL_INTERVAL).await;
        }
        let (node, mut handlers) = (self.node.clone(), self.handlers.lock());
        while handlers.try_join_next().is_some() {}
        handlers.spawn(async move { responder.send(node.handle_peer(message).await.map(Response::PoolPeer)) });
    }

    fn is_revoked(&self, _: CredentialId) -> bool {
        false
    }
}

struct RunningServer {
    service: Arc<PeerService>,
    listener_task: JoinHandle<()>,
}

impl Drop for RunningServer {
    fn drop(&mut self) {
        self.service.faults.is_paused.store(false, Ordering::Relaxed);
        self.listener_task.abort();
    }
}

pub struct Cluster {
    servers: Vec<Option<RunningServer>>,
    addresses: Vec<SocketAddr>,
    credential: Credential,
    directory: TempDir,
}

impl Cluster {
    /// Starts servers that are not formatted. Server 0 is the only seed.
    pub fn start_unformatted(server_count: usize) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let mut cluster = Self {
            servers: Vec::new(),
            addresses: Vec::new(),
            credential: Credential::generate_pool(),
            directory: tempfile::tempdir().unwrap(),
        };
        for _ in 0..server_count {
            cluster.add_server();
        }
        cluster
    }

    pub async fn start(server_count: usize) -> Self {
        let cluster = Self::start_unformatted(server_count);
        assert_eq!(cluster.execute(0, cluster.make_format()).await, Ok(PoolReply::Done));
        cluster.wait_for_registrations().await;
        cluster
    }

    /// Each server has a loopback address of its own, so no other socket takes its port while it is stopped.
    pub fn add_server(&mut self) -> NewServer {
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let address = std::net::TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap();
        self.addresses.push(address);
        self.servers.push(None);
        self.start_server(self.servers.len() - 1);
        NewServer { address: address.to_string(), fault_domain: String::new() }
    }

    pub fn make_format(&self) -> PoolRequest {
        let make_server =
            |address: &SocketAddr| NewServer { address: address.to_string(), fault_domain: String::new() };
        PoolRequest::Format { servers: self.addresses.iter().map(make_server).collect(), group_count: 16 }
    }

    pub fn make_options(&self, index: usize, faults: Arc<Faults>) -> PoolNodeOptions {
        PoolNodeOptions {
            directory: self.get_directory(index),
            directory_id: 0,
            is_directory_consistent: true,
            stored_data: Default::default(),
            credential: self.credential.clone(),
            bind_address: self.addresses[index],
            advertised_address: self.addresses[index].to_string(),
            seeds: vec![self.addresses[0].to_string()],
            get_disk_stall: Box::new(move || {
                while faults.is_paused.load(Ordering::Relaxed) {
                    std::thread::sleep(POLL_INTERVAL);
                }
                faults.disk_stall_start.lock().map_or(Duration::ZERO, |time| time.elapsed())
            }),
        }
    }

    pub fn start_server(&mut self, index: usize) {
        let faults = Arc::<Faults>::default();
        let listener = bind_listener(self.addresses[index]).unwrap();
        let node = PoolNode::start(self.make_options(index, faults.clone())).unwrap();
        let service = Arc::new(PeerService { node, faults, handlers: Mutex::default() });
        let listener_task = tokio::spawn(serve(listener, self.credential.clone(), service.clone()));
        self.servers[index] = Some(RunningServer { service, listener_task });
    }

    /// Stops the servers at once, without a word to their peers.
    pub async fn kill_servers(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let indexes: Vec<_> = indexes.into_iter().collect();
        indexes.iter().for_each(|&index| self.servers[index] = None);
        for index in indexes {
            wait_until("the socket is closed", || std::net::UdpSocket::bind(self.addresses[index]).is_ok()).await;
        }
        // The log writer ends after the socket.
        sleep(POLL_INTERVAL).await;
    }

    pub fn get_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("server-{index}"))
    }

    /// Returns a copy of a server's directory.
    pub fn save_disk(&self, index: usize) -> TempDir {
        let copy = tempfile::tempdir().unwrap();
        copy_files(&self.get_directory(index), copy.path());
        copy
    }

    /// Replaces a stopped server's directory by a copy, or by nothing.
    pub fn replace_disk(&self, index: usize, copy: Option<&TempDir>) {
        fs::remove_dir_all(self.get_directory(index)).unwrap();
        copy.into_iter().for_each(|copy| copy_files(copy.path(), &self.get_directory(index)));
    }

    pub fn has_raft_state(&self, index: usize) -> bool {
        self.get_directory(index).join("raft-log").exists()
    }

    pub fn get_node(&self, index: usize) -> &PoolNode {
        &self.servers[index].as_ref().unwrap().service.node
    }

    pub fn get_faults(&self, index: usize) -> &Faults {
        &self.servers[index].as_ref().unwrap().service.faults
    }

    pub fn list_running(&self) -> Vec<usize> {
        (0..self.servers.len()).filter(|&index| self.servers[index].is_some()).collect()
    }

    pub fn get_map(&self, index: usize) -> Arc<PoolMap> {
        self.get_node(index).watch_map().borrow().clone().unwrap()
    }

    pub fn get_latest_map(&self) -> Arc<PoolMap> {
        self.list_running().into_iter().map(|index| self.get_map(index)).max_by_key(|map| map.version).unwrap()
    }

    pub async fn get_instance(&self, index: usize) -> ServerInstance {
        let registration = timeout(WAIT_TIMEOUT, self.get_node(index).wait_for_registration()).await;
        registration.unwrap_or_else(|_| panic!("server {index} did not register")).unwrap()
    }

    /// Waits until every running server is registered, and all know that.
    pub async fn wait_for_registrations(&self) {
        for index in self.list_running() {
            self.get_instance(index).await;
        }
        let version = self.get_latest_map().version;
        let is_current = |index| self.get_map(index).version >= version;
        wait_until("all servers have the map", || self.list_running().into_iter().all(is_current)).await;
    }

    /// Waits until all other running servers see `server` in `state`.
    pub async fn wait_for_state(&self, server: usize, state: ServerState) {
        let has_state = |index| index == server || self.get_map(index).servers[server].state == state;
        wait_until(&format!("server {server} is {state:?}"), || self.list_running().into_iter().all(has_state)).await;
    }

    /// Repeats the request while the pool service is unavailable, as a client does.
    pub async fn execute(&self, index: usize, request: PoolRequest) -> Result<PoolReply> {
        let start_time = Instant::now();
        loop {
            match self.get_node(index).execute_request(request.clone()).await {
                Err(Error::Unavailable(_)) if start_time.elapsed() < WAIT_TIMEOUT => sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    pub async fn create_container(&self, name: &str) -> Arc<ContainerRecord> {
        let options = ContainerOptions::default();
        let request = PoolRequest::CreateContainer { token: rand::random(), name: name.into(), options };
        match self.execute(self.list_running()[0], request).await {
            Ok(PoolReply::Container(record)) => record,
            reply => panic!("CreateContainer returned {reply:?}"),
        }
    }

    pub async fn list_container_names(&self) -> Vec<String> {
        match self.execute(self.list_running()[0], PoolRequest::ListContainers).await {
            Ok(PoolReply::Containers(records)) => records.iter().map(|record| record.name.clone()).collect(),
            reply => panic!("ListContainers returned {reply:?}"),
        }
    }

    /// Returns the voters, with the leader first.
    pub async fn list_voters(&self) -> Vec<usize> {
        let reply = self.execute(self.list_running()[0], PoolRequest::GetServiceStatus).await;
        let Ok(PoolReply::Service(ServiceStatus { leader, mut voters, .. })) = reply else {
            panic!("GetServiceStatus returned {reply:?}");
        };
        voters.sort_by_key(|&voter| voter != leader);
        voters.into_iter().map(|voter| voter.0 as usize).collect()
    }

    /// Waits until there are five voters, none among `removed`.
    pub async fn wait_for_voters(&self, removed: &[usize]) -> Vec<usize> {
        let start_time = Instant::now();
        loop {
            let voters = self.list_voters().await;
            if voters.len() == 5 && voters.iter().all(|voter| !removed.contains(voter)) {
                return voters;
            }
            assert!(start_time.elapsed() < WAIT_TIMEOUT, "voters={voters:?}, removed={removed:?}");
            sleep(POLL_INTERVAL * 10).await;
        }
    }
}

pub async fn wait_until(description: &str, mut is_satisfied: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !is_satisfied() {
        assert!(start_time.elapsed() < WAIT_TIMEOUT, "timed out waiting until {description}");
        sleep(POLL_INTERVAL).await;
    }
}

fn copy_files(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for name in ["identity", "raft-log"].into_iter().filter(|name| source.join(name).exists()) {
        fs::copy(source.join(name), destination.join(name)).unwrap();
    }
}
