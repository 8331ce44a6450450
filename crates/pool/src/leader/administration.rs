//! Executes an administrator's changes of the pool map one at a time, each after its checks.
//!
//! The leader checks before the log, because the logs of earlier releases may contain changes that it would refuse.

use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{
    Error, PoolMap, PoolReply, PoolRequest, Result, SERVER_COUNT_MIN, ServerId, ServerState, VOTER_COUNT,
};
use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep};

use super::update_order::OrderedUpdate;
use super::{Leader, list_voter_servers};
use crate::detector::is_answering_pings;
use crate::node::Node;
use crate::raft::{LoggedAttempt, Operation};
use crate::state::make_unformatted_error;
use crate::{PoolState, Sender};

/// How long a removal waits for the registration of servers that have just been added.
const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Leader {
    pub(super) async fn change_servers(
        &self,
        node: &Arc<Node>,
        sender: Sender,
        request: PoolRequest,
        attempt: Option<LoggedAttempt>,
        order: Option<&OrderedUpdate>,
    ) -> Result<PoolReply> {
        let exclusive = self.exclusion_lock.lock().await;
        // This precedes the checks, so that a late attempt cannot succeed after the caller has seen a refusal.
        if let Some(attempt) = attempt {
            self.commit_operation(Operation::BeginAttempt(attempt)).await?;
        }
        // A change that timed out may still be in the log. This empty one is applied after it, and checks the caller.
        self.commit_on_quorum(Operation::ExecuteAs(sender.caller, PoolRequest::Exclude(Vec::new()))).await?;
        if self.machine.read_state(|state| state.former_poll_sets.is_none()) {
            self.commit_on_quorum(Operation::TrackPollSets).await?;
        }
        let replacement = match &request {
            PoolRequest::Extend(servers) => self.check_extension(servers.clone(), Vec::new()).await?,
            PoolRequest::Reintegrate(servers) => self.check_extension(Vec::new(), servers.clone()).await?,
            PoolRequest::Drain(servers) => self.wait_for_remaining_servers(servers).await.map(|()| None)?,
            PoolRequest::BeginMaintenance(servers, duration) => {
                self.check_maintenance(node, servers, *duration).await.map(|()| None)?
            }
            PoolRequest::Exclude(servers) => {
                self.check_exclusion_during_maintenance(servers)?;
                self.wait_for_remaining_servers(servers).await?;
                self.wait_for_voter_replacement(node, servers, ServerState::Draining).await?;
                let reply = self.exclude_servers(node, sender, servers.clone(), order).await?;
                drop(exclusive);
                return self.wait_for_voter_replacement(node, servers, ServerState::Excluded).await.map(|()| reply);
            }
            _ => None,
        };
        // Without a table, an added server would take its slots as in a pool of an earlier disk format. The table
        // also stores weights and the maintenance window.
        if matches!(request, PoolRequest::Extend(_) | PoolRequest::SetWeight(..) | PoolRequest::BeginMaintenance(..)) {
            self.create_table().await?;
        }
        if let PoolRequest::Reintegrate(servers) = &request {
            let map = self.build_assigned_map()?;
            if servers.iter().filter_map(|server| map.get_server(*server)).any(|entry| entry.state != ServerState::Up) {
                self.remove_unassigned_servers().await?;
            }
        }
        self.commit_request(sender, request, None, order, replacement).await
    }

    pub(super) fn build_assigned_map(&self) -> Result<PoolMap> {
        self.machine.read_state(PoolState::build_assigned_map).ok_or_else(make_unformatted_error)
    }

    async fn wait_for_remaining_servers(&self, servers: &[ServerId]) -> Result<()> {
        let deadline = Instant::now() + REGISTRATION_TIMEOUT;
        loop {
            match check_remaining_servers(&self.build_assigned_map()?, servers) {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                verdict => return verdict,
            }
        }
    }

    /// Returns once none of the running `servers` in `state` is a voter, because the administrator stops them next.
    async fn wait_for_voter_replacement(
        &self,
        node: &Arc<Node>,
        servers: &[ServerId],
        state: ServerState,
    ) -> Result<()> {
        loop {
            let map = self.read_latest_map().await?;
            let metrics = self.raft.server_metrics().borrow_watched().clone();
            let memberships = [metrics.membership_config, metrics.committed_membership_config];
            let voters = memberships.map(|membership| list_voter_servers(&membership, |_| true)).concat();
            let awaited =
                Vec::from_iter(map.iter_servers().filter(|(server, entry)| {
                    entry.state == state && voters.contains(server) && servers.contains(server)
                }));
            let pings = Vec::from_iter(awaited.iter().map(|(_, entry)| is_answering_pings(node, &entry.address)));
            if !join_all(pings).await.contains(&true) {
                return Ok(());
            }
            let up_count = map.servers.iter().filter(|entry| entry.state.is_up()).count();
            match state {
                _ if up_count >= VOTER_COUNT => sleep(POLL_INTERVAL).await,
                ServerState::Excluded => return Ok(()),
                _ => {
                    return Err(Error::InvalidArgument(format!(
                        "servers {:?} are voters of the pool service, whose replacement needs {VOTER_COUNT} servers that \
                         are up, and {up_count} are; start the down servers, or extend the pool",
                        Vec::from_iter(awaited.iter().map(|(server, _)| server.0))
                    )));
                }
            }
        }
    }
}

/// Refuses a removal that the state machine would accept only because it counts addresses at which no server has started.
fn check_remaining_servers(assigned_map: &PoolMap, servers: &[ServerId]) -> Result<()> {
    let (removed, others) = assigned_map.iter_servers().partition::<Vec<_>, _>(|(server, _)| servers.contains(server));
    let remaining = others.iter().filter(|(_, entry)| entry.state == ServerState::Up);
    let started_count = remaining.clone().filter(|(_, entry)| entry.has_started()).count();
    let unstarted = Vec::from_iter(remaining.filter(|(_, entry)| !entry.has_started()).map(|(server, _)| server.0));
    if started_count >= SERVER_COUNT_MIN
        || unstarted.is_empty()
        || removed.iter().all(|(_, entry)| !entry.has_started() || entry.state == ServerState::Excluded)
    {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!(
        "the removal would leave {started_count} servers, and a pool needs {SERVER_COUNT_MIN}; servers {unstarted:?} \
         count once they have started"
    )))
}
