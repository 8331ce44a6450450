//! Delays the acknowledgment of a change until every voter has it, except those that the log marks as down or lagging.
//!
//! With a majority alone, two old disks leave one copy, and a restart without that voter cannot notice its absence. See
//! `raft::recovery`, which counts only the unmarked voters.

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_protocol::timeouts::LEADER_TIMEOUT;
use epochstore_protocol::{Result, ServerId};
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Leader, list_voter_servers};
use crate::node::Node;
use crate::raft::{LogId, Operation, convert_raft_error};

/// A voter that lacks a committed change for this long is marked as lagging. A silent server is marked down sooner.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(2);
const _: () = assert!(2 * REPLICATION_TIMEOUT.as_millis() < LEADER_TIMEOUT.as_millis());
/// The same for a slow voter, which would otherwise delay every change until it is replaced.
const SLOW_REPLICATION_TIMEOUT: Duration = Duration::from_millis(100);
/// The mark is removed once a voter has the entries that were committed this long ago.
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(250);

impl Leader {
    /// Returns once each voter has the committed entry `log_id`, or is marked.
    pub(super) async fn wait_for_replication(&self, log_id: LogId) -> Result<()> {
        let start_time = Instant::now();
        let mut metrics = self.raft.metrics();
        loop {
            let (map, lagging_voters) = (self.get_map()?, self.get_lagging_voters());
            let mut servers = self.list_voters_without(Some(log_id));
            servers.retain(|server| {
                !lagging_voters.contains(server) && map.get_server(*server).is_some_and(|entry| entry.is_reachable())
            });
            let is_avoided = |server: &ServerId| map.is_slow(*server) && !map.is_in_maintenance(*server);
            let is_any_fast = !servers.iter().all(is_avoided);
            let deadline = start_time + if is_any_fast { REPLICATION_TIMEOUT } else { SLOW_REPLICATION_TIMEOUT };
            if servers.is_empty() {
                return Ok(());
            } else if Instant::now() >= deadline {
                // Hundreds of changes can wait for the same voter, and one mark serves them all.
                let _exclusive = self.lagging_lock.lock().await;
                let servers = &servers - &self.get_lagging_voters();
                if servers.is_empty() {
                    return Ok(());
                }
                tracing::warn!(?servers, "marking pool service voters as lagging");
                return self.commit_on_quorum(Operation::MarkVoters { servers, is_lagging: true }).await.map(drop);
            }
            timeout_at(deadline, metrics.changed()).await.unwrap_or(Ok(())).map_err(convert_raft_error)?;
        }
    }

    /// Removes the marks of voters that have caught up or were replaced. A voter may still lack the last entries, but a
    /// server that knows of the removal also refuses a log without them.
    pub(super) async fn unmark_voters(&self, node: &Node) {
        loop {
            node.view.wait_for_state(|state| state.publication.get_history().lagging_voters.first().copied()).await;
            let last_applied = self.raft.metrics().borrow_watched().last_applied;
            sleep(CATCH_UP_INTERVAL).await;
            let servers = &self.get_lagging_voters() - &self.list_voters_without(last_applied);
            if !servers.is_empty()
                && let Err(error) = self.commit_on_quorum(Operation::MarkVoters { servers, is_lagging: false }).await
            {
                tracing::debug!(%error, "cannot unmark lagging voters");
            }
        }
    }

    fn get_lagging_voters(&self) -> BTreeSet<ServerId> {
        self.machine.read_state(|state| state.get_versioned_catalog().get_history().lagging_voters.clone())
    }

    fn list_voters_without(&self, log_id: Option<LogId>) -> BTreeSet<ServerId> {
        let matched = self.raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        let is_behind = |id| matched.get(&id).copied().flatten() < log_id;
        list_voter_servers(&self.get_membership(), is_behind).into_iter().collect()
    }
}
