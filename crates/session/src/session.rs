//! The session's shared state and its construction.

use std::fmt;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_protocol::{CatalogVersion, Epoch, Generation, PoolMap, Result, SharedClock};
use epochstore_transport::{Connector, Credential, PoolFile, raise_open_file_limit, refresh_address};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};

use crate::SessionOptions;
use crate::budget::Budgets;
use crate::clock::ServerClock;
use crate::connections::DataConnections;
use crate::hedge::HedgeHistory;
use crate::ids::IdAllocator;
use crate::maps::MapCache;
use crate::memory::MemoryBound;
use crate::memory_limits::read_requested_bound;
use crate::report::ReportLimits;
use crate::waits::WaitLog;
use crate::watchdog::Watchdog;
use crate::write::{OpenPacks, UnknownCommits};

/// A connection to a pool. Clones share their connections, map and memory bounds.
#[derive(Clone)]
pub struct Session {
    pub(crate) shared: Arc<Shared>,
}

pub(crate) struct Shared {
    pub options: SessionOptions,
    credential: Credential,
    pub runtime: Handle,
    pub data_connections: DataConnections,
    /// Carries map and pool service requests, which must not wait behind fragments in a socket buffer.
    pub control_connector: Connector,
    /// Notifies all waiters on each watchdog tick and each new map.
    pub events: Notify,
    pub maps: MapCache,
    pub watchdog: Watchdog,
    pub waits: WaitLog,
    pub report_limits: ReportLimits,
    pub clock: ServerClock,
    pub ids: IdAllocator,
    pub budgets: Budgets,
    pub memory: Option<&'static MemoryBound>,
    pub open_packs: OpenPacks,
    pub unknown_commits: UnknownCommits,
    pub hedge_history: HedgeHistory,
}

impl Session {
    /// Returns a value that has increased by the first reply after an accepted loss.
    pub fn get_restored_version(&self) -> Option<CatalogVersion> {
        self.shared.control_connector.get_history_stamp()?.restored_version
    }

    /// Fetches the pool map from one of the seeds in `pool_file`. Other servers are dialled on first use, and each
    /// needs a file descriptor, so this raises the process's soft limit of open files.
    pub async fn connect(pool_file: PoolFile, options: SessionOptions) -> Result<Self> {
        raise_open_file_limit();
        read_requested_bound()?;
        MemoryBound::get_for_process().update_capacity();
        let session = Self::new(pool_file.credential, pool_file.servers, options, None);
        session.fetch_first_map().await?;
        let Shared { options, budgets, .. } = &*session.shared;
        let server_count = session.get_placement().get_map().servers.len();
        budgets.in_flight.raise_capacity(options.compute_in_flight_bytes(server_count));
        Ok(session)
    }

    /// Returns a session that follows the map and clock of the server in which it runs. It performs no I/O until it is used.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn for_server(
        credential: Credential,
        options: SessionOptions,
        mut maps: watch::Receiver<Option<Arc<PoolMap>>>,
        clock: SharedClock,
    ) -> Self {
        let session = Self::new(credential, Vec::new(), options, Some(clock));
        if let Some(map) = maps.borrow_and_update().clone() {
            session.install_server_map(map);
        }
        session.shared.runtime.spawn(follow_maps(Arc::downgrade(&session.shared), maps));
        session
    }

    /// Resolves the names of new servers in advance, so that no failure probe or failover waits for a name server.
    fn install_server_map(&self, map: Arc<PoolMap>) {
        let placement = self.get_placement();
        for (server, entry) in map.iter_servers() {
            if placement.get_map().get_server(server).is_none_or(|old| old.incarnation != entry.incarnation) {
                refresh_address(&entry.address);
            }
        }
        self.install_map(map);
    }

    fn new(credential: Credential, seeds: Vec<String>, options: SessionOptions, clock: Option<SharedClock>) -> Self {
        let is_server = clock.is_some();
        let control_connector = Connector::for_any_server(credential.clone());
        let shared = Shared {
            runtime: Handle::current(),
            events: Notify::new(),
            maps: MapCache::new(credential.claims.pool, seeds),
            data_connections: DataConnections::new(&control_connector),
            control_connector,
            watchdog: Watchdog::default(),
            waits: WaitLog::default(),
            report_limits: ReportLimits::new(),
            clock: ServerClock::new(clock),
            ids: IdAllocator::new(),
            budgets: Budgets::new(&options, is_server),
            memory: (!is_server).then(MemoryBound::get_for_process),
            open_packs: OpenPacks::default(),
            unknown_commits: UnknownCommits::default(),
            hedge_history: HedgeHistory::default(),
            options,
            credential,
        };
        Self { shared: Arc::new(shared) }
    }

    /// Returns the credential.
    pub fn get_credential(&self) -> &Credential {
        &self.shared.credential
    }

    /// Returns the runtime of the session's background tasks. That of a caller may end earlier.
    pub fn get_runtime(&self) -> &Handle {
        &self.shared.runtime
    }

    /// Returns the settings.
    pub fn get_options(&self) -> &SessionOptions {
        &self.shared.options
    }

    /// Fails if `RLIMIT_AS` or `RLIMIT_DATA` leaves too little memory for a transfer, and otherwise fits the buffers below
    /// them. Call it before each put or get. It notices only a limit that existed when any session last connected.
    pub fn check_memory(&self) -> Result<()> {
        self.shared.memory.map_or(Ok(()), MemoryBound::check_memory)
    }

    /// Returns the option `get_buffer_bytes`, lowered to what the process's memory bound allows one reader.
    pub fn get_read_buffer_bytes(&self) -> usize {
        const BOUND_DIVISOR: usize = 6;
        self.shared.options.get_buffer_bytes.min(self.get_memory_bound_bytes() / BOUND_DIVISOR).max(1)
    }

    /// Returns how much the buffers of this process may take now.
    pub fn get_memory_bound_bytes(&self) -> usize {
        self.shared.memory.map_or(usize::MAX, MemoryBound::get_capacity)
    }

    /// Returns whether this session's reads compete with many waiting writers.
    pub fn has_write_backlog(&self) -> bool {
        self.shared.data_connections.main.has_write_backlog()
    }

    /// Returns the placement under the cached map. A server's session has an empty map of version 0, without groups,
    /// until the server has a map.
    pub fn get_placement(&self) -> Arc<Placement> {
        self.shared.maps.get_placement()
    }

    /// Starts to connect to every reachable server, for a caller that will send requests to all groups. It waits for nothing.
    pub fn open_connections(&self) {
        let placement = self.get_placement();
        for entry in placement.get_map().servers.iter().filter(|entry| entry.is_reachable()) {
            self.shared.data_connections.main.open_connection(&entry.address);
        }
    }

    /// Asks a server for the pool time if the local monotonic clock alone has advanced the estimate for long.
    pub async fn refresh_stale_clock(&self) -> Result<()> {
        if self.shared.clock.is_stale() {
            Box::pin(self.refresh_map()).await?;
        }
        Ok(())
    }

    /// Returns an estimate of the pool time.
    pub fn get_clock(&self) -> Epoch {
        Epoch::from_unix_time(self.shared.clock.get_time())
    }

    /// Returns an estimate of the median of the servers' wall clocks, which counts from 1970. It sends no request.
    pub fn get_wall_time(&self) -> Duration {
        self.shared.clock.get_wall_time()
    }

    /// Returns the generation for new ids and copies.
    pub fn get_generation(&self) -> Generation {
        self.shared.clock.get_generation(Duration::ZERO)
    }

    /// Makes the generations of later ids and copies at least `generation`.
    pub fn raise_generation(&self, generation: Generation) {
        self.shared.clock.raise_generation(generation);
    }

    /// Returns the highest epoch in any leader's reply to this session, or passed to [`Session::observe_epoch`].
    pub fn get_seen_epoch(&self) -> Epoch {
        self.shared.clock.get_seen_epoch()
    }

    /// Makes this session's later writes commit above `epoch`, which a server must have issued.
    pub fn observe_epoch(&self, epoch: Epoch) {
        self.shared.clock.observe_epoch(epoch);
    }
}

impl fmt::Debug for Session {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Session")
            .field("map_version", &self.shared.maps.get_version())
            .field("options", &self.shared.options)
            .finish_non_exhaustive()
    }
}

async fn follow_maps(shared: Weak<Shared>, mut maps: watch::Receiver<Option<Arc<PoolMap>>>) {
    while maps.changed().await.is_ok() {
        let Some(shared) = shared.upgrade() else { return };
        if let Some(map) = maps.borrow_and_update().clone() {
            Session { shared }.install_server_map(map);
        }
    }
}
