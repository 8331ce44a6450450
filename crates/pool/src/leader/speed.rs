//! Moves a server into and out of the slow state, and out of `Returning`, so that each group changes one index replica
//! at a time.
//!
//! A group adds a replica without a pause if its leader and two more replicas have the whole index. So an index role
//! moves only while no other one is being copied, and a returning server is a backup before it leads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::speed::{choose_next_state, is_slow_state_allowed};
use epochstore_placement::Placement;
use epochstore_protocol::timeouts::LEADER_TIMEOUT;
use epochstore_protocol::{MapVersion, PoolMap, Result, ServerId, ServerInstance, ServerState, SlowCause};

use super::Leader;
use super::redundancy::fetch_group_statuses;
use crate::MembershipChange;
use crate::node::{Node, run_with_timeout};

const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

impl Leader {
    /// The server repeats its report until the map agrees, so one can be dropped at any step.
    pub(crate) async fn handle_speed_report(
        &self,
        node: &Arc<Node>,
        server: ServerId,
        changed_version: MapVersion,
        cause: Option<SlowCause>,
    ) {
        // A change stops groups until they have reached the pool service and their clients have the new map. Under
        // congestion, that can take longer than a client's timeout.
        let delays = &node.detector.delays;
        let is_admitted = |map: Arc<PoolMap>| {
            let unit = delays.get_units(&map).get_unit(server);
            cause.is_some() && self.suspects.lock().admit_congested_verdict(delays.get_time(), unit)
        };
        if delays.is_pool_congested() && !self.get_map().is_ok_and(is_admitted)
            || cause.is_none() && self.is_still_late(node, server).await
        {
            return;
        }
        let Ok(_exclusive) = self.speed_lock.try_lock() else { return };
        if let Err(error) =
            run_with_timeout(LEADER_TIMEOUT, self.change_speed(node, server, changed_version, cause)).await
        {
            tracing::debug!(%server, %error, "cannot change the speed of a server");
        }
    }

    async fn change_speed(
        &self,
        node: &Node,
        server: ServerId,
        changed_version: MapVersion,
        cause: Option<SlowCause>,
    ) -> Result<()> {
        let (is_slow, map) = (cause.is_some(), self.get_map()?);
        let entry =
            map.get_server(server).filter(|entry| entry.changed_version == changed_version && entry.state.is_up());
        let units = node.detector.delays.get_units(&map);
        let Some(entry) =
            entry.filter(|_| cause.is_none_or(|cause| is_slow_state_allowed(&map, &units, server, cause)))
        else {
            return Ok(());
        };
        let Some(mut state) = choose_next_state(entry.state, is_slow) else { return Ok(()) };
        if !is_slow || entry.state.is_slow() {
            if !are_replicas_complete(node, &map, server).await {
                return Ok(());
            }
        } else if shares_group_with_slow_replica(&map, server) {
            // Writers must not wait for the other server's roles to be copied.
            state = ServerState::SlowBackup;
        }
        tracing::warn!(%server, ?state, "changing the speed of a server");
        let instance = ServerInstance { server, incarnation: entry.incarnation };
        let create_change = if is_slow { MembershipChange::MarkSlow } else { MembershipChange::SetSpeed };
        self.change_membership(create_change(instance, state)).await
    }
}

/// Returns the placement in which the slow servers that satisfy `is_restored` are backups.
fn restore_backups(map: &PoolMap, is_restored: impl Fn(ServerId) -> bool) -> Placement {
    let mut restored = map.clone();
    for (server, _) in map.iter_servers().filter(|&(server, entry)| entry.state.is_slow() && is_restored(server)) {
        restored.servers[server.0 as usize].state = ServerState::SlowBackup;
    }
    Placement::new(Arc::new(restored))
}

fn shares_group_with_slow_replica(map: &Arc<PoolMap>, server: ServerId) -> bool {
    let restored = restore_backups(map, |_| true);
    let groups = Placement::new(map.clone()).list_replicated_groups(server);
    groups.into_iter().any(|group| restored.get_layout(group).replicas.iter().any(|&replica| map.is_slow(replica)))
}

/// Returns whether every group of which `server` is or would be a backup is served, and has no witness.
async fn are_replicas_complete(node: &Node, map: &Arc<PoolMap>, server: ServerId) -> bool {
    let groups = restore_backups(map, |other| other == server).list_replicated_groups(server);
    let placement = Placement::new(map.clone());
    let leaders: BTreeSet<_> = groups.iter().filter_map(|&group| placement.get_layout(group).get_leader()).collect();
    let statuses =
        fetch_group_statuses(&node.create_connector(), map, |leader| leaders.contains(&leader), STATUS_TIMEOUT).await;
    groups.iter().all(|&group| statuses.iter().any(|status| status.group == group && !status.has_witness))
}
