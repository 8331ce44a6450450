//! Logs which drained, down or excluded servers no group needs any more, so that they do not count as losses while a
//! group cannot report.
//!
//! A server that is not up gets no new data. The groups' reports therefore need not be simultaneous.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_protocol::{GroupId, GroupStatus, MapVersion, PoolMap, Result, ServerId};
use tokio::time::sleep;

use super::Leader;
use super::redundancy::fetch_group_statuses;
use super::table::run_computation;
use crate::PoolState;
use crate::node::Node;
use crate::raft::Operation;
use crate::state::ServerChange;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);

/// The groups that may still need each server, by the server and the `changed_version` of its entry.
#[derive(Default)]
struct PendingGroups(BTreeMap<(ServerId, MapVersion), BTreeSet<GroupId>>);

impl PendingGroups {
    /// A server whose entry has changed starts again, because it may have been up meanwhile.
    fn update_servers(&mut self, map: &PoolMap, unused_servers: &BTreeSet<ServerId>) {
        let mut previous = std::mem::take(&mut self.0);
        for (server, entry) in map.iter_servers() {
            if entry.has_started() && !entry.state.is_up() && !unused_servers.contains(&server) {
                let key = (server, entry.changed_version);
                let list_groups = || (0..map.parameters.group_count).map(GroupId).collect();
                self.0.insert(key, previous.remove(&key).unwrap_or_else(list_groups));
            }
        }
    }

    fn record_status(&mut self, status: &GroupStatus) {
        // All holders are unverified until the group has logged its members, and so refuses former members' receipts.
        for ((server, _), groups) in &mut self.0 {
            if status.unverified_holder_count == 0 && !status.holders.contains(server) {
                groups.remove(&status.group);
            }
        }
    }

    fn list_first_groups(&self) -> BTreeSet<GroupId> {
        self.0.values().filter_map(BTreeSet::first).copied().collect()
    }

    async fn query_groups(&mut self, node: &Node, map: &Arc<PoolMap>, groups: BTreeSet<GroupId>) -> Result<()> {
        let placement = Placement::new(map.clone());
        let list_leaders =
            move || BTreeSet::from_iter(groups.iter().filter_map(|&group| placement.get_layout(group).get_leader()));
        let leaders = run_computation(list_leaders).await?;
        let is_asked = |server| leaders.contains(&server);
        let statuses = fetch_group_statuses(&node.create_connector(), map, is_asked, STATUS_TIMEOUT).await;
        statuses.iter().for_each(|status| self.record_status(status));
        Ok(())
    }
}

impl Leader {
    pub(super) async fn track_unused_servers(&self, node: &Node) {
        let mut pending = PendingGroups::default();
        loop {
            sleep(CHECK_INTERVAL).await;
            if let Err(error) = self.record_unused_servers(node, &mut pending).await {
                tracing::debug!(%error, "cannot record the unused servers");
            }
        }
    }

    async fn record_unused_servers(&self, node: &Node, pending: &mut PendingGroups) -> Result<()> {
        let map = self.get_map()?;
        pending.update_servers(&map, &self.machine.read_state(PoolState::list_unused_servers));
        if pending.0.is_empty() {
            return Ok(());
        }
        // During a long rebuild, one group per server shows that the others need not be asked.
        let first_groups = pending.list_first_groups();
        pending.query_groups(node, &map, first_groups.clone()).await?;
        if pending.list_first_groups() != first_groups {
            pending.query_groups(node, &map, pending.0.values().flatten().copied().collect()).await?;
        }
        let servers = Vec::from_iter(pending.0.iter().filter(|(_, groups)| groups.is_empty()).map(|(key, _)| *key));
        if !servers.is_empty() {
            self.commit_operation(Operation::ChangeServers(ServerChange::MarkUnused(servers))).await?;
        }
        Ok(())
    }
}
