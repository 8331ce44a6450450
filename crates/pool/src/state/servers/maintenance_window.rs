//! The rules for the map's maintenance window.
//!
//! | phase | a running server is | ends by |
//! |---|---|---|
//! | active | `Slow` | `EndMaintenance`, or the pool time |
//! | ending | `SlowBackup` | the leader, once the servers have their indexes; they become `Recovered` |

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{Error, MaintenanceWindow, MapVersion, Result, ServerId, ServerState};

use super::ServerTable;

impl ServerTable {
    /// Begins a window for those of `servers` that are up, or moves the end of their window. The map must have a table.
    pub fn begin_maintenance(&mut self, servers: &[ServerId], now: Duration, duration: Duration) -> Result<()> {
        MaintenanceWindow::validate_duration(duration)?;
        self.resolve_servers(servers)?;
        let window_servers = match self.find_window(servers)? {
            Some(window) if window.is_ending => return Err(self.create_ending_error()),
            Some(window) => window.servers.clone(),
            // A server that has failed earlier remains a failure: its spares have fragments.
            None => servers.iter().copied().filter(|&server| self.map.keeps_slots(server)).collect(),
        };
        if window_servers.is_empty() {
            return Err(Error::InvalidArgument("none of the servers for the maintenance is up".into()));
        } else if self.map.table.is_none() {
            return Err(Error::Unavailable("the pool map has no table yet".into()));
        }
        let end_time = now.saturating_add(duration);
        let window = MaintenanceWindow { servers: window_servers, end_time, is_ending: false };
        self.replace_window(Some(window), self.map.get_next_version());
        Ok(())
    }

    /// Ends the window of `servers`, if they have one.
    pub fn end_maintenance(&mut self, servers: &[ServerId]) -> Result<()> {
        self.resolve_servers(servers)?;
        if self.find_window(servers)?.is_some() {
            self.expire_maintenance(Duration::MAX);
        }
        Ok(())
    }

    /// Ends the window if its end time is at or before `now`. Its servers that are `Down` count as failed from now on.
    pub fn expire_maintenance(&mut self, now: Duration) {
        let window = self.map.get_maintenance_window().filter(|window| !window.is_ending && window.end_time <= now);
        let Some(mut window) = window.cloned() else { return };
        window.servers.retain(|&server| !self.map.is_stopped_for_maintenance(server));
        self.replace_window(Some(MaintenanceWindow { is_ending: true, ..window }), self.map.get_next_version());
    }

    /// Removes a window that is ending.
    pub fn finish_maintenance(&mut self) {
        if self.map.get_maintenance_window().is_some_and(|window| window.is_ending) {
            self.replace_window(None, self.map.get_next_version());
        }
    }

    /// Removes servers that are being drained or excluded from the window, so that their data moves.
    pub(super) fn remove_from_window(&mut self, indexes: &BTreeSet<usize>, version: MapVersion) {
        let Some(mut window) = self.map.get_maintenance_window().cloned() else { return };
        window.servers.retain(|server| !indexes.contains(&(server.0 as usize)));
        if self.map.get_maintenance_window() != Some(&window) {
            self.replace_window(Some(window), version);
        }
    }

    /// Returns the state that the window prescribes for `server` while it runs, if it includes the server.
    pub(super) fn get_window_state(&self, server: ServerId) -> Option<ServerState> {
        let window = self.map.get_maintenance_window().filter(|window| window.servers.contains(&server))?;
        Some(if window.is_ending { ServerState::SlowBackup } else { ServerState::Slow })
    }

    /// Returns the window of `servers`, or an error if other servers have one.
    fn find_window(&self, servers: &[ServerId]) -> Result<Option<&MaintenanceWindow>> {
        match self.map.get_maintenance_window() {
            Some(window) if window.servers.iter().all(|server| servers.contains(server)) => Ok(Some(window)),
            Some(window) if window.is_ending => Err(self.create_ending_error()),
            Some(_) => Err(Error::InvalidArgument(format!(
                "{} is in maintenance, and only one fault domain can be",
                self.map.describe_maintained_domain().unwrap_or_default()
            ))),
            None => Ok(None),
        }
    }

    /// Clients repeat the request until their timeout.
    fn create_ending_error(&self) -> Error {
        let domain = self.map.describe_maintained_domain().unwrap_or_default();
        Error::Unavailable(format!("{domain} is still returning from its maintenance"))
    }

    /// The entries of all affected servers get `version`, by which the leaders of their groups notice the change.
    fn replace_window(&mut self, window: Option<MaintenanceWindow>, version: MapVersion) {
        let window = window.filter(|window| !window.servers.is_empty());
        let windows = self.map.get_maintenance_window().into_iter().chain(&window);
        let servers = BTreeSet::from_iter(windows.flat_map(|window| &window.servers).copied());
        if let Some(table) = &mut Arc::make_mut(&mut self.map).table {
            Arc::make_mut(table).maintenance_window = window;
        }
        for server in servers {
            // Its substitutes remain members, so the fragments that they have received stay.
            let state = self.get_window_state(server).unwrap_or(ServerState::Recovered);
            let entry = self.change_entry(server.0 as usize, version);
            if entry.state.is_up() {
                entry.state = state;
            }
        }
    }
}
