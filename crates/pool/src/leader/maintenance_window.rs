//! Admits a maintenance window, and ends it. Each step follows from the current map alone, so a new leader just continues.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_protocol::{
    DownCounts, Error, GroupId, GroupStatus, MaintenanceWindow, PARITY_COUNT_MIN, PoolMap, Result, ServerId,
    ServerState, VOTER_COUNT,
};
use tokio::time::{Instant, sleep};

use super::Leader;
use super::redundancy::{fetch_group_statuses, find_unreported_group, is_one_domain};
use super::table::run_computation;
use crate::node::Node;
use crate::raft::Operation;
use crate::state::ServerChange;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the servers of an ending window wait for their indexes before they lead. A group without one then pauses to copy it.
const RETURN_TIMEOUT: Duration = Duration::from_secs(120);

impl Leader {
    /// Refuses a new window unless the pool serves all data while `servers` are stopped. The caller holds `exclusion_lock`.
    pub(super) async fn check_maintenance(&self, node: &Node, servers: &[ServerId], duration: Duration) -> Result<()> {
        MaintenanceWindow::validate_duration(duration)?;
        let map = self.get_map()?;
        // The state machine prolongs that window, or refuses another one.
        if map.get_maintenance_window().is_some() {
            return Ok(());
        }
        let domain = check_remaining_pool(&map, servers)?;
        let groups = fetch_group_statuses(&node.create_connector(), &map, |_| true, STATUS_TIMEOUT).await;
        if let Some(group) = find_unreported_group(&map, &groups) {
            return Err(create_retried_refusal(group, "it has not reported its holders"));
        }
        let (placement, servers) = (Placement::new(map), BTreeSet::from_iter(servers.iter().copied()));
        let catalog = self.machine.read_state(|state| state.get_catalog().clone());
        let parity_counts = catalog.containers.values().map(|record| record.options.redundancy.parity_count.into());
        let parity_count_min = parity_counts.min().unwrap_or(PARITY_COUNT_MIN);
        let check = move |group: &GroupStatus| check_group(&placement, (&domain, &servers), parity_count_min, group);
        run_computation(move || groups.iter().try_for_each(check)).await?
    }

    /// Refuses to exclude a holder whose fragments the stripes need while the window's servers are stopped.
    pub(super) fn check_exclusion_during_maintenance(&self, servers: &[ServerId]) -> Result<()> {
        let (map, unused_servers) = (self.get_map()?, self.machine.read_state(crate::PoolState::list_unused_servers));
        let is_needed = |server: &&ServerId| {
            map.get_server(**server).is_some_and(|entry| entry.is_reachable())
                && !map.is_in_maintenance(**server)
                && !unused_servers.contains(server)
        };
        match map.describe_maintained_domain().zip(servers.iter().find(is_needed)) {
            Some((domain, server)) => Err(Error::InvalidArgument(format!(
                "server {server} holds data, and {domain} is in maintenance; drain the server, or end the maintenance"
            ))),
            None => Ok(()),
        }
    }

    pub(super) async fn end_maintenance_windows(&self, node: &Node) {
        loop {
            let has_window = |map: &Arc<PoolMap>| map.get_maintenance_window().map(drop);
            node.view.wait_for_state(|state| state.publication.map.as_ref().and_then(has_window)).await;
            if let Err(error) = self.advance_window(node).await {
                tracing::debug!(%error, "cannot end the maintenance window");
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn advance_window(&self, node: &Node) -> Result<()> {
        let change = match self.get_map()?.get_maintenance_window() {
            Some(window) if window.is_ending => {
                self.wait_for_indexes(node).await.map(|()| ServerChange::FinishMaintenance)
            }
            Some(window) if window.end_time <= self.clock.get_time() => {
                Ok(ServerChange::ExpireMaintenance(window.end_time))
            }
            _ => return Ok(()),
        };
        let change = change?;
        // A request that `check_maintenance` has passed on because of this window must not find it removed.
        let _exclusive = self.exclusion_lock.lock().await;
        tracing::info!(?change, "ending the maintenance window");
        self.commit_operation(Operation::ChangeServers(change)).await.map(drop)
    }

    /// Returns once every group is served and has no witness, or after `RETURN_TIMEOUT`.
    async fn wait_for_indexes(&self, node: &Node) -> Result<()> {
        let (connector, deadline) = (node.create_connector(), Instant::now() + RETURN_TIMEOUT);
        loop {
            let map = self.get_map()?;
            let groups = fetch_group_statuses(&connector, &map, |_| true, STATUS_TIMEOUT).await;
            let is_complete = find_unreported_group(&map, &groups).is_none() && groups.iter().all(|it| !it.has_witness);
            if is_complete || Instant::now() >= deadline {
                return Ok(());
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}

/// Checks what the map alone shows, and returns the name of the domain of `servers`.
fn check_remaining_pool(map: &PoolMap, servers: &[ServerId]) -> Result<String> {
    let Some(&first_server) = servers.first().filter(|_| servers.len() == 1 || is_one_domain(map, servers)) else {
        return Err(Error::InvalidArgument("the servers of a maintenance must be of one fault domain".into()));
    };
    let domain = map.describe_domain(first_server);
    let others = map.iter_servers().filter(|(server, _)| !servers.contains(server));
    let remaining_count = others.filter(|(_, entry)| entry.state.is_up() && !entry.state.is_slow()).count();
    if remaining_count < VOTER_COUNT {
        return Err(Error::InvalidArgument(format!(
            "without {domain}, {remaining_count} servers are up and not slow, and the pool service needs {VOTER_COUNT} voters"
        )));
    }
    if !DownCounts::new(map, servers).is_within_limit() {
        let down = map.iter_servers().filter(|(_, entry)| entry.state == ServerState::Down && entry.has_started());
        return Err(Error::InvalidArgument(format!(
            "with {domain} stopped and {} servers down, automatic exclusion would pause; start or exclude the down servers",
            down.count()
        )));
    }
    Ok(domain)
}

/// `parity_count_min` is the least parity count of the pool's containers.
fn check_group(
    placement: &Placement,
    (domain, servers): (&str, &BTreeSet<ServerId>),
    parity_count_min: usize,
    status: &GroupStatus,
) -> Result<()> {
    let GroupStatus { group, degraded_stripe_count, misplaced_stripe_count, .. } = *status;
    let layout = placement.get_layout(group);
    // Stripes that only move from substitutes to other members can wait for as long as a job runs.
    let is_only_unbalanced =
        status.concentrated_stripe_count == 0 && status.holders.iter().all(|holder| layout.members.contains(holder));
    if degraded_stripe_count > 0 || misplaced_stripe_count > 0 && !is_only_unbalanced {
        return Err(Error::InvalidArgument(format!(
            "group {group} has {degraded_stripe_count} degraded and {misplaced_stripe_count} misplaced stripes, so \
             {domain} cannot stop yet; start the down servers, or run `epochstore wait` until the rebuild has finished"
        )));
    }
    // Stripes that are written until the window begins can be on any member. Unless one is slow, substitutes add
    // no third holder to a fault domain.
    let has_slow_member = layout.members.iter().any(|&member| layout.is_avoided(member));
    let members = if has_slow_member { &layout.members } else { layout.get_regular_members() };
    let holders = status.holders.iter().chain(members);
    let holder_count = BTreeSet::from_iter(holders.filter(|holder| servers.contains(holder))).len();
    let tolerates_any_domain = status.tolerances.values().all(|tolerance| tolerance.domain_count > 0)
        && placement.count_members_per_domain(group) <= parity_count_min;
    if !tolerates_any_domain && holder_count > parity_count_min {
        return Err(Error::InvalidArgument(format!(
            "{domain} has {holder_count} holders of group {group}, whose data would be unreadable without them; the \
             pool has too few fault domains"
        )));
    }
    if status.unverified_holder_count > 0 {
        return Err(create_retried_refusal(group, "it has not verified its holders yet"));
    }
    Ok(())
}

/// Clients repeat the request until their timeout.
fn create_retried_refusal(group: GroupId, cause: &str) -> Error {
    Error::GroupNotReady { group, reason: format!("{cause}, so it may need the servers that are to stop") }
}
