//! The planned stop of one fault domain. All calls need an administrator credential.

use std::time::Duration;

use epochstore_protocol::{PoolMap, PoolRequest, ServerId};
use serde::{Deserialize, Serialize};

use crate::wait::{describe_first_count, find_serving_obstacle};
use crate::{Error, Pool, PoolStatus, Result};

/// A pool's maintenance window.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MaintenanceSummary {
    /// The fault domain of the servers, which is empty for a server without one.
    pub fault_domain: String,
    /// The servers that may stop.
    pub servers: Vec<ServerId>,
    /// Those of them that are `Down`.
    pub stopped_servers: Vec<ServerId>,
    /// The time until the window expires, if a server has told the pool time.
    pub remaining_seconds: Option<u64>,
    /// Whether the window has ended or expired, and its servers are receiving their indexes.
    pub is_ending: bool,
}

impl MaintenanceSummary {
    pub(crate) fn from_map(map: &PoolMap, pool_time: Option<Duration>) -> Option<Self> {
        let window = map.get_maintenance_window()?;
        let servers = Vec::from_iter(window.servers.iter().copied());
        let end_time = if window.is_ending { Duration::ZERO } else { window.end_time };
        Some(Self {
            fault_domain: map.get_server(*servers.first()?)?.fault_domain.clone(),
            stopped_servers: servers.iter().copied().filter(|&server| map.is_stopped_for_maintenance(server)).collect(),
            servers,
            remaining_seconds: pool_time.map(|time| end_time.saturating_sub(time).as_secs()),
            is_ending: window.is_ending,
        })
    }
}

impl Pool {
    /// Lets `servers`, which are of one fault domain, stop for `duration` without a rebuild. If they are in maintenance
    /// already, it ends `duration` from now. Returns once they have no role in the pool, and fails if that takes over `timeout`.
    pub async fn begin_maintenance(
        &self,
        servers: Vec<ServerId>,
        duration: Duration,
        timeout: Duration,
    ) -> Result<PoolStatus> {
        self.update_service(PoolRequest::BeginMaintenance(servers.clone(), duration)).await?;
        self.fetch_current_placement().await?;
        let find_obstacle = |status: &PoolStatus| find_stop_obstacle(status, get_active_window(status, &servers)?);
        let status = self.poll_status(timeout, find_obstacle).await.map_err(|error| match error {
            Error::Unavailable(reason) => {
                Error::Unavailable(format!("the maintenance has begun, but its servers must not stop yet: {reason}"))
            }
            other => other,
        })?;
        let window = get_active_window(&status, &servers).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "the maintenance of duration={duration:?} has ended before its servers could stop"
            ))
        })?;
        let mut others =
            status.servers.iter().filter(|it| servers.contains(&it.id) && !window.servers.contains(&it.id));
        match others.find(|server| server.state.is_up()) {
            Some(server) => Err(Error::InvalidArgument(format!(
                "the maintenance has its new end time, but began without server {}, which must not stop; end the \
                 maintenance and begin another one",
                server.id
            ))),
            None => Ok(status),
        }
    }

    /// Ends the maintenance of `servers`, if they have one. Those that are down then count as failed. Returns once the
    /// others have their roles again, and fails if that takes over `timeout`.
    pub async fn end_maintenance(&self, servers: Vec<ServerId>, timeout: Duration) -> Result<()> {
        self.update_service(PoolRequest::EndMaintenance(servers)).await?;
        self.fetch_current_placement().await?;
        let find_obstacle =
            |status: &PoolStatus| describe_ending_window(status).or_else(|| find_serving_obstacle(status));
        self.poll_status(timeout, find_obstacle).await.map(drop)
    }
}

pub(crate) fn describe_ending_window(status: &PoolStatus) -> Option<String> {
    let window = status.maintenance.as_ref().filter(|window| window.is_ending)?;
    Some(format!("{} servers are returning from their maintenance", window.servers.len()))
}

fn get_active_window<'a>(status: &'a PoolStatus, servers: &[ServerId]) -> Option<&'a MaintenanceSummary> {
    status
        .maintenance
        .as_ref()
        .filter(|window| !window.is_ending && window.servers.iter().all(|it| servers.contains(it)))
}

/// Describes what the pool still needs the servers of `window` for.
fn find_stop_obstacle(status: &PoolStatus, window: &MaintenanceSummary) -> Option<String> {
    let voter_count = status.service_voters.iter().filter(|voter| !window.servers.contains(voter)).count();
    let has_leader = status.service_leader.is_some_and(|leader| window.servers.contains(&leader));
    find_serving_obstacle(status).or_else(|| {
        describe_first_count([
            (has_leader.into(), "leader of the pool service has yet to move"),
            (epochstore_protocol::VOTER_COUNT.saturating_sub(voter_count) as u64, "voters have yet to move"),
            (status.unverified_holder_count, "indexes have yet to be copied, or fragment inventories verified"),
            (status.count_failure_degraded_stripes(), "stripes are degraded by a failure"),
        ])
    })
}
