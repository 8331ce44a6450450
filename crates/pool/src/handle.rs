//! The public handle, which starts the control thread and passes calls to it.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{
    Catalog, CatalogUsage, Error, GroupConfiguration, GroupId, HistoryStamp, MapVersion, PoolMap, PoolReply,
    PoolRequest, ReplicaSummary, Result, ServerInstance, SharedClock, SlowEvidence, UpdateAttempt, decode,
};
use epochstore_transport::{Credential, bind_datagram_socket};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};

use crate::directory::{NodeDirectory, read_move_count};
use crate::node::{Node, run_with_timeout};
use crate::raft::{LOG_FILE_NAME, Voter};
use crate::speed::{SpeedSource, monitor_speed};
use crate::{DirectoryHistory, Sender, StoredData, forwarding, registration, repeated_message};

/// Threads for file writes and name resolution. Each ends when it has been idle for `BLOCKING_THREAD_IDLE_TIMEOUT`.
/// Each hung device can keep three.
const BLOCKING_THREAD_COUNT_MAX: usize = 64;
const BLOCKING_THREAD_IDLE_TIMEOUT: Duration = Duration::from_millis(10);
/// How long a stopping node waits for a file write.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the record of a clean stop may take. Without it, the stop counts as a crash.
const CLEAN_STOP_TIMEOUT: Duration = Duration::from_secs(3);

/// The parameters of a [`PoolNode`].
pub struct PoolNodeOptions {
    /// Holds the server's identity, its last map and any Raft state. It is created if need be. The caller ensures that
    /// no other process uses it.
    pub directory: PathBuf,
    /// Identifies the data directory around `directory`. It tells another server's whole directory, which is refused,
    /// from one misplaced file, which is damage.
    pub directory_id: u64,
    /// Whether all other files of the data directory had `directory_id`. If not, files were misplaced one by one.
    pub is_directory_consistent: bool,
    /// What the server's data directories contain.
    pub stored_data: StoredData,
    /// The pool's server credential.
    pub credential: Credential,
    /// The UDP address for probes, with the same port as the TCP listener.
    pub bind_address: SocketAddr,
    /// `host:port`, which identifies the server in the pool map.
    pub advertised_address: String,
    /// Addresses of servers through which a server without a stored map finds the pool.
    pub seeds: Vec<String>,
    /// Returns how long a pending write to the server's disks has made no progress. It must not block.
    pub get_disk_stall: Box<dyn Fn() -> Duration + Send + Sync>,
}

impl PoolNodeOptions {
    /// Returns a value that is highest for a server's current files, if `directory` has a map. Like [`PoolNode::start`], it
    /// fails if a file cannot be read, and with `Error::InvalidArgument` if the directory is another server's. It writes nothing.
    pub fn read_file_version(&self) -> Result<Option<(MapVersion, bool, u64)>> {
        crate::files::check_readability(&self.directory)?;
        let move_count = read_move_count(&self.directory)?;
        // A move writes the voter's log last. If a crash came before that, the previous directory is still complete.
        let has_log = self.directory.join(LOG_FILE_NAME).exists();
        Ok(registration::load_publication(self)?.map.map(|map| (map.version, has_log, move_count)))
    }

    /// Returns the lineage of the map in `directory`, and that map, which lists this server. It writes nothing.
    pub fn read_stored_map(&self) -> Result<Option<(u64, Arc<PoolMap>)>> {
        let publication = registration::load_publication(self)?;
        Ok(publication.map.map(|map| (publication.stamp.lineage, map)))
    }
}

/// One server's part of the pool service. Its methods work on any runtime. Dropping the last clone stops it.
#[derive(Clone)]
pub struct PoolNode {
    pub(crate) node: Arc<Node>,
    control: Arc<ControlThread>,
}

struct ControlThread {
    runtime: Handle,
    /// Dropping the sender ends the thread.
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl PoolNode {
    /// Reads the directory and starts the control thread. Call it once the TCP listener is bound.
    ///
    /// From then on, peers need `handle_peer`, and `Format` needs `execute`, also before the registration.
    pub fn start(options: PoolNodeOptions) -> Result<Self> {
        let directory = NodeDirectory::open(&options.directory, options.directory_id)?;
        let publication = registration::load_publication(&options)?;
        let bind_address = options.bind_address;
        let convert_socket_error = move |error| Error::Io(format!("UDP socket {bind_address}: {error}"));
        let socket = bind_datagram_socket(bind_address).map_err(convert_socket_error)?;
        let receiver = socket.try_clone().map_err(convert_socket_error)?;

        let convert_thread_error = |error| Error::Io(format!("cannot start the control thread: {error}"));
        let (started_sender, started) = std::sync::mpsc::channel();
        let (stop_sender, stop_receiver) = oneshot::channel::<()>();
        // The runtime lives only on its thread, because the caller's runtime must not drop another one.
        let run_thread = move || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder.enable_all().thread_name("pool-blocking").max_blocking_threads(BLOCKING_THREAD_COUNT_MAX);
            let runtime = match builder.thread_keep_alive(BLOCKING_THREAD_IDLE_TIMEOUT).build() {
                Ok(runtime) => runtime,
                Err(error) => return drop(started_sender.send(Err(convert_thread_error(error)))),
            };
            let start_node = async {
                let receiver = tokio::net::UdpSocket::from_std(receiver).map_err(convert_socket_error)?;
                let node = Arc::new(Node::new(options, directory, publication, socket));
                Voter::restore(&node)?;
                node.spawn_tasks(receiver);
                Ok((node, Handle::current()))
            };
            if started_sender.send(runtime.block_on(start_node)).is_ok() {
                let _ = runtime.block_on(stop_receiver);
            }
            runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
        };
        let thread = std::thread::Builder::new().name("pool-control".into()).spawn(run_thread);
        let thread = thread.map_err(convert_thread_error)?;
        let (node, runtime) =
            started.recv().map_err(|_| Error::Io("the control thread ended at its start".into()))??;
        Ok(Self { node, control: Arc::new(ControlThread { runtime, running: Some((stop_sender, thread)) }) })
    }

    /// Waits until this process has a new incarnation in the map. That has no time limit, because it needs a formatted
    /// pool that lists this server. Both watches are current when it returns.
    pub async fn wait_for_registration(&self) -> Result<ServerInstance> {
        tokio::select! {
            biased;
            error = self.wait_for_failure() => Err(error),
            instance = self.node.view.wait_for_state(|state| state.instance) => Ok(instance),
        }
    }

    /// Returns a value that differs between pools that were formatted with the same key. Call it after the registration.
    pub fn get_lineage(&self) -> u64 {
        self.node.view.get_state().publication.stamp.lineage
    }

    /// Returns the origin of the current map, with the last `branch_count` branches of the pool's history.
    pub fn get_map_origin(&self, branch_count: usize) -> DirectoryHistory {
        let publication = &self.node.view.get_state().publication;
        DirectoryHistory {
            map_version: publication.get_versions().map,
            map_branch: publication.origin.map_branch,
            ancestors: publication.get_history().list_ancestors(branch_count),
        }
    }

    /// Returns whether the current map descends from an earlier result of [`Self::get_map_origin`].
    pub fn descends_from_map(&self, version: MapVersion, branch: u64) -> bool {
        self.node.view.get_state().publication.get_history().contains_map(version, branch)
    }

    /// Returns the pool time, which has started by the registration.
    pub fn get_clock(&self) -> &SharedClock {
        &self.node.timekeeper.clock
    }

    /// Starts to compare the speed of `source` with that of the other servers. Call it once, after the registration.
    pub fn monitor_speed(&self, source: Arc<dyn SpeedSource>) {
        let _runtime = self.control.runtime.enter();
        self.node.spawn_critical_task(monitor_speed(self.node.clone(), source));
    }

    /// Supplies the memory of this server's indexes. `get_bytes` must not block. Only the first call counts.
    pub fn report_index_memory(&self, get_bytes: impl Fn() -> u64 + Send + Sync + 'static) {
        self.node.get_index_bytes.get_or_init(|| Box::new(get_bytes));
    }

    /// Sends `message` as repeated datagrams, or not at all if it exceeds [`crate::REPEATED_MESSAGE_BYTES_MAX`]. It may be lost or arrive twice.
    pub fn send_repeated_message(&self, address: &str, message: &Bytes) {
        repeated_message::send_message(&self.node, address, message);
    }

    /// Supplies the receiver of [`Self::send_repeated_message`]. `handle_message` must not block. Only the first call counts.
    pub fn receive_repeated_messages(&self, handle_message: impl Fn(Bytes) + Send + Sync + 'static) {
        self.node.message_receiver.handle_message.get_or_init(|| Box::new(handle_message));
    }

    /// Supplies the index replicas that this process has recovered, for `pool recover`. Call it before `handle_peer`.
    pub fn report_stored_replicas(&self, replicas: Vec<ReplicaSummary>) {
        self.node.stored_replicas.get_or_init(|| replicas);
    }

    /// Supplies the configurations that this server's groups know to be recorded, for `pool recover`. `list_configurations`
    /// may block. Call it before any group runs.
    pub fn report_recorded_configurations(
        &self,
        list_configurations: impl Fn() -> Vec<(GroupId, GroupConfiguration)> + Send + Sync + 'static,
    ) {
        self.node.list_recorded_configurations.get_or_init(|| Box::new(list_configurations));
    }

    /// Returns why the device of `device_index`, or with `None` this whole server, is slow.
    pub fn get_slow_evidence(&self, device_index: Option<usize>) -> Option<SlowEvidence> {
        self.node.speed.get_evidence(device_index)
    }

    /// Makes the pool time of all servers continue from at least `time`.
    pub fn raise_time(&self, time: Duration) {
        tracing::info!(?time, "raising the pool time to that of stored state");
        self.node.timekeeper.raise_floor(time);
    }

    /// Returns the latest known map, which is `None` until the registration. Its version only ascends.
    pub fn watch_map(&self) -> watch::Receiver<Option<Arc<PoolMap>>> {
        self.node.view.watch_map()
    }

    /// Returns the latest known catalog. Its version only ascends.
    pub fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        self.node.view.watch_catalog()
    }

    /// Returns once the catalog has every change that was committed before the call, or `Unavailable` after some seconds.
    pub async fn synchronize_catalog(&self) -> Result<()> {
        self.run_task(|node| async move { forwarding::synchronize_catalog(&node).await }).await
    }

    /// Stops this server's voter, and records that for the next start. The process must then exit.
    pub async fn stop_cleanly(&self) -> Result<()> {
        let stop_voter = |node: Arc<Node>| async move { node.voter.stop_voter(&node).await };
        run_with_timeout(CLEAN_STOP_TIMEOUT, self.run_task(stop_voter)).await
    }

    /// Fails with `Unavailable` if the catalog may lack a revocation that has been reported as complete.
    pub fn check_access_lease(&self) -> Result<()> {
        crate::access_lease::check_lease(&self.node)
    }

    /// Returns this server's stamp, or fails unless its catalog continues the one that a client has `known`.
    pub fn continue_history(&self, known: Option<HistoryStamp>) -> Result<HistoryStamp> {
        self.node.view.get_state().publication.get_history().continue_stamp(known)
    }

    /// Returns a future that completes when this server learns of an accepted loss after the call. That precedes the
    /// reply which lets one of its groups adopt a shorter log.
    pub fn wait_for_accepted_loss(&self) -> impl Future<Output = ()> + Send + '_ {
        let mut versions = self.node.view.watch_loss_version();
        async move { versions.changed().await.expect("the sender is a field of self") }
    }

    /// Returns a map of at least `version`, fetching it if need be, or `Unavailable` after a few seconds.
    pub async fn wait_for_map(&self, version: MapVersion) -> Result<Arc<PoolMap>> {
        let current = self.watch_map().borrow().clone();
        match current {
            Some(map) if map.version >= version => Ok(map),
            _ => self.run_task(move |node| async move { forwarding::fetch_map(&node, version).await }).await,
        }
    }

    /// Executes a request at the pool service's leader, within a bounded time. Both watches include its effect when it
    /// returns. After `Unavailable`, repeat the request with the same token.
    pub async fn execute_request(&self, request: PoolRequest) -> Result<PoolReply> {
        self.execute_request_as(Sender::SERVER, request, None).await
    }

    /// Like [`Self::execute_request`], for a request of `sender`.
    pub async fn execute_request_as(
        &self,
        sender: Sender,
        request: PoolRequest,
        attempt: Option<UpdateAttempt>,
    ) -> Result<PoolReply> {
        self.run_task(|node| async move { forwarding::execute_request(&node, sender, request, attempt).await }).await
    }

    /// Returns the usage of the catalog's bounds if this server leads the pool service, and otherwise nothing.
    pub fn list_catalog_usage(&self) -> Vec<CatalogUsage> {
        let leader = self.node.voter.get_voter().and_then(|voter| voter.get_leader());
        leader.map(|leader| leader.list_catalog_usage()).unwrap_or_default()
    }

    /// Answers `Request::PoolPeer`. That can take seconds, so the connection must keep reading requests meanwhile.
    pub async fn handle_peer(&self, message: Bytes) -> Result<Bytes> {
        self.run_task(|node| async move { node.handle_request(decode(&message)?).await }).await
    }

    /// Writes the identity and any Raft state again from memory, which repairs damage to their files.
    pub async fn rewrite_files(&self) -> Result<()> {
        self.wait_for_registration().await?;
        self.run_task(move |node| async move {
            // It goes first because its failure, on a full disk for example, does not stop the server.
            registration::store_identity(&node).await?;
            node.voter.rewrite_file().await
        })
        .await
    }

    /// Writes this node's files from memory to `directory`, which it empties first, and continues there. Writes that the
    /// previous directory's device has failed or holds up then complete.
    pub async fn move_files(&self, directory: PathBuf, directory_id: u64) -> Result<()> {
        self.run_task(move |node| async move { registration::move_files(&node, &directory, directory_id).await }).await
    }

    /// Waits until the device of `directory` has failed a write. The caller must then move the files, or exit.
    pub async fn wait_for_device_failure(&self, directory: &Path) -> Error {
        self.node.directory.wait_for_device_failure(directory).await
    }

    /// Waits for an error after which the process must exit.
    pub async fn wait_for_failure(&self) -> Error {
        self.node.wait_for_failure().await
    }

    async fn run_task<T: Send + 'static, Task: Future<Output = Result<T>> + Send + 'static>(
        &self,
        create_task: impl FnOnce(Arc<Node>) -> Task,
    ) -> Result<T> {
        let result = self.control.runtime.spawn(create_task(self.node.clone())).await;
        result.map_err(|error| Error::Unavailable(format!("the pool node's task ended: {error}")))?
    }
}

impl Drop for ControlThread {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.running.take() {
            drop(stop_sender);
            // A panic of the thread has been printed already.
            let _ = thread.join();
        }
    }
}
