//! How a process that outlives a start of the whole pool learns whether that start was from a backup.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{Epoch, GroupId, GroupRequest, MAP_WAIT_TIMEOUT_MAX, MapVersion, Request};
use epochstore_session::Session;
use epochstore_transport::{Connector, Payload};
use futures::TryFutureExt;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::support::run_requests;
use crate::{Error, Pool, Result};

/// The delay between two requests of a [`HistoryMonitor`] is the sum of the delays since its last success divided by this,
/// within the two bounds.
const REQUEST_DELAY_DIVISOR: u32 = 64;
const REQUEST_DELAY_MIN: Duration = Duration::from_millis(50);
const REQUEST_DELAY_MAX: Duration = Duration::from_secs(1);
/// How long a server has to answer, beyond the time for which it holds the request.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// The count of the servers that [`HistoryMonitor::has_discarded_history`] asks at most.
const ASKED_SERVER_COUNT_MAX: usize = 8;

/// The epochs of a handle's acknowledged writes. A copy of running servers continues the history that the client knows, so
/// no handshake shows that its restore has lost some.
#[derive(Debug, Default)]
pub struct WriteLog(Mutex<LoggedEpochs>);

#[derive(Debug, Default)]
struct LoggedEpochs {
    /// The pool's last start at the time of the writes in `last_epochs`.
    cold_start_branch: Option<u64>,
    /// A group's log that has a commit has all its earlier ones.
    last_epochs: BTreeMap<GroupId, Epoch>,
    /// Those that may precede the last start.
    unverified_epochs: Vec<Epoch>,
}

/// Stays connected to one server, and so sees each start of the pool while its process is otherwise idle. It has a connection
/// of its own, because servers refuse every request of a session that has seen a discarded history.
pub struct HistoryMonitor {
    session: Session,
    connector: Arc<Mutex<Connector>>,
    _task: AbortOnDropHandle<()>,
}

impl LoggedEpochs {
    fn record_branch(&mut self, cold_start_branch: Option<u64>) {
        if std::mem::replace(&mut self.cold_start_branch, cold_start_branch) != cold_start_branch {
            self.unverified_epochs.extend(std::mem::take(&mut self.last_epochs).into_values());
        }
    }
}

impl WriteLog {
    /// Records the `epoch` of a write that began when the pool's last start was `initial_branch`.
    pub(crate) fn record_write(&self, session: &Session, initial_branch: Option<u64>, epoch: Epoch) {
        let mut epochs = self.0.lock();
        epochs.record_branch(session.get_cold_start_branch());
        if epochs.cold_start_branch == initial_branch {
            let last_epoch = epochs.last_epochs.entry(epoch.get_group()).or_default();
            *last_epoch = epoch.max(*last_epoch);
        } else {
            epochs.unverified_epochs.push(epoch);
        }
    }

    /// Returns whether the pool still has every recorded write. It sends requests only once per start of the whole pool.
    pub async fn are_writes_intact(&self, pool: &Pool) -> Result<bool> {
        let session = pool.get_session();
        let unverified_epochs = {
            let mut epochs = self.0.lock();
            epochs.record_branch(session.get_cold_start_branch());
            epochs.unverified_epochs.clone()
        };
        let verify_epoch =
            |&epoch: &Epoch| session.call_group(epoch.get_group(), GroupRequest::VerifyCommitEpoch(epoch)).err_into();
        match run_requests(unverified_epochs.iter().map(verify_epoch).collect()).await {
            Ok(_) => {}
            Err(Error::EpochReclaimed { .. }) => return Ok(false),
            Err(error) => return Err(error),
        }
        self.0.lock().unverified_epochs.retain(|epoch| !unverified_epochs.contains(epoch));
        Ok(true)
    }
}

impl HistoryMonitor {
    /// Starts the task, which ends when the result is dropped.
    pub fn start(pool: &Pool) -> Self {
        let session = pool.get_session().clone();
        let _runtime_guard = session.get_runtime().enter();
        let connector = Arc::new(Mutex::new(create_connector(&session)));
        let task = session.get_runtime().spawn(follow_history(session.clone(), connector.clone()));
        Self { session: session.clone(), connector, _task: AbortOnDropHandle::new(task) }
    }

    /// Returns whether the monitor has seen a history that the pool no longer has. One server that refuses it may only lag.
    pub async fn has_discarded_history(&self) -> bool {
        let (connector, mut is_refused) = (self.connector.lock().clone(), false);
        let addresses = list_addresses(&self.session);
        for address in addresses.iter().step_by(addresses.len().div_ceil(ASKED_SERVER_COUNT_MAX).max(1)) {
            match send_probe(&connector, address, Duration::ZERO).await {
                Ok(()) => return false,
                Err(error) => is_refused |= error.is_history_refusal(),
            }
        }
        is_refused
    }
}

fn create_connector(session: &Session) -> Connector {
    Connector::for_any_server(session.get_credential().clone())
}

fn list_addresses(session: &Session) -> Vec<String> {
    let placement = session.get_placement();
    let entries = placement.get_map().servers.iter().filter(|entry| entry.is_reachable());
    entries.map(|entry| entry.address.to_string()).collect()
}

/// Each handshake updates the history that `shared_connector` knows.
async fn follow_history(session: Session, shared_connector: Arc<Mutex<Connector>>) {
    let (mut server_index, mut failure_duration) = (session.get_seen_epoch().get_group().0.into(), Duration::ZERO);
    loop {
        let (connector, addresses) = (shared_connector.lock().clone(), list_addresses(&session));
        let Some(index) = usize::checked_rem(server_index, addresses.len()) else { return };
        match send_probe(&connector, &addresses[index], MAP_WAIT_TIMEOUT_MAX).await {
            Ok(()) => failure_duration = Duration::ZERO,
            Err(_) => server_index += 1,
        }
        // A server that is starting accepts a connector without a history, and reports none.
        if connector.get_history_stamp().is_none() {
            *shared_connector.lock() = create_connector(&session);
        }
        let delay = (failure_duration / REQUEST_DELAY_DIVISOR).clamp(REQUEST_DELAY_MIN, REQUEST_DELAY_MAX);
        sleep(delay).await;
        failure_duration += delay;
    }
}

/// Sends a request that the server holds for `hold_duration`, and whose reply has no map.
async fn send_probe(connector: &Connector, address: &str, hold_duration: Duration) -> epochstore_protocol::Result<()> {
    let request = Request::WaitForMap { known_version: MapVersion(u64::MAX), timeout: hold_duration };
    match timeout(hold_duration + REPLY_TIMEOUT, connector.send_request(address, &request, Payload::new())).await {
        Ok(reply) => reply.map(drop),
        Err(_) => Err(epochstore_protocol::Error::Unavailable(format!("server {address} is silent"))),
    }
}
