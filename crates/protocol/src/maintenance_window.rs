//! The planned stop of one fault domain. See `journal/maintenance-windows.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Error, PoolMap, Result, ServerId, ServerState};

/// Upper bound of one request's duration. Redundancy is reduced during a window, so a forgotten one must end.
const MAINTENANCE_DURATION_MAX: Duration = Duration::from_secs(7 * 24 * 3600);

/// Servers that may stop without a rebuild. They are `Slow` while they run, and keep their slots while they are `Down`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaintenanceWindow {
    /// The servers, all of one fault domain.
    pub servers: BTreeSet<ServerId>,
    /// The pool time at which the window expires.
    pub end_time: Duration,
    /// Whether it has ended or expired. Its running servers are then `SlowBackup` until they have their indexes again.
    pub is_ending: bool,
}

impl MaintenanceWindow {
    /// Refuses a `duration` of zero, or above the limit.
    pub fn validate_duration(duration: Duration) -> Result<()> {
        if duration.is_zero() || duration > MAINTENANCE_DURATION_MAX {
            return Err(Error::InvalidArgument(format!(
                "maintenance duration={duration:?}; expected more than zero and at most {MAINTENANCE_DURATION_MAX:?}"
            )));
        }
        Ok(())
    }
}

impl PoolMap {
    /// Returns the maintenance window, if there is one.
    pub fn get_maintenance_window(&self) -> Option<&MaintenanceWindow> {
        self.table.as_ref()?.maintenance_window.as_ref()
    }

    /// Returns whether the maintenance window includes `server`.
    pub fn is_in_maintenance(&self, server: ServerId) -> bool {
        self.get_maintenance_window().is_some_and(|window| window.servers.contains(&server))
    }

    /// Returns whether `server` may stop at any moment, because it is in a maintenance window that is not ending.
    pub fn may_stop(&self, server: ServerId) -> bool {
        self.get_maintenance_window().is_some_and(|window| !window.is_ending && window.servers.contains(&server))
    }

    /// Returns whether `server` is `Down` during its maintenance window, so that its fragments are not rebuilt.
    pub fn is_stopped_for_maintenance(&self, server: ServerId) -> bool {
        self.is_in_maintenance(server) && self.get_server(server).is_some_and(|entry| entry.state == ServerState::Down)
    }

    /// Returns whether no spare takes the slots of `server`, because it is up or stopped for maintenance.
    pub fn keeps_slots(&self, server: ServerId) -> bool {
        self.get_server(server).is_some_and(|entry| entry.state.is_up()) || self.is_stopped_for_maintenance(server)
    }

    /// Names the fault domain of `server` for a message. A server without one is a domain of its own.
    pub fn describe_domain(&self, server: ServerId) -> String {
        match self.get_server(server).filter(|entry| !entry.fault_domain.is_empty()) {
            Some(entry) => format!("fault domain {:?}", entry.fault_domain),
            None => format!("server {server}"),
        }
    }

    /// Like [`Self::describe_domain`], for the servers of the maintenance window.
    pub fn describe_maintained_domain(&self) -> Option<String> {
        Some(self.describe_domain(*self.get_maintenance_window()?.servers.first()?))
    }
}
