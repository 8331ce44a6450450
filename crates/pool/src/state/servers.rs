//! The rules for changes to the pool map.

mod maintenance_window;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{
    DownCounts, Error, FailureUnit, GROUP_COUNT_MAX, Incarnation, MapVersion, NewServer, PARITY_COUNT_MIN, PoolId,
    PoolMap, PoolParameters, Result, SERVER_COUNT_MAX, SERVER_COUNT_MIN, ServerEntry, ServerId, ServerInstance,
    ServerState, TableChange, UP_COUNT_MIN, Weight,
};
use serde::{Deserialize, Serialize};

/// Upper bound of the length of an address or a fault domain name.
const LABEL_BYTES_MAX: usize = 255;
/// How many map versions and incarnations a recovery takes for used by the log entries that were lost.
const LOST_VERSION_COUNT: u32 = 100_000;

/// A change of a server's liveness or speed, decided by the pool service's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    /// Gives a new process the incarnation after `previous`, if that is still the current one. The comparison keeps a
    /// delayed request of a dead process from displacing its successor.
    Register {
        /// The server and the incarnation that the map has for it.
        previous: ServerInstance,
        /// Drawn at random by the process, which recognizes its registration by it.
        process_token: u64,
    },
    /// `MarkDown` in logs from before disk format 5, whose pause ignored fault domains.
    MarkDownWithinFraction(ServerInstance),
    /// Returns a live instance that is `Down` to the pool, with the same incarnation.
    Readmit(ServerInstance),
    /// Moves an instance that is up to `Slow` or `SlowBackup`, unless too many are slow, or a slow one to `Recovered`,
    /// or a returning one to `Up`.
    SetSpeed(ServerInstance, ServerState),
    /// Makes an instance that has just registered or been readmitted a backup, until `SetSpeed` lets it lead.
    DeferLeadership(ServerInstance),
    /// Marks a failed instance `Down`, unless automatic exclusion is paused.
    MarkDown(ServerInstance),
    /// Moves an instance that is up to `Slow` or `SlowBackup`. The leader has checked the count of slow servers.
    MarkSlow(ServerInstance, ServerState),
}

/// A change that the pool service's leader has checked against the groups' reports or layouts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ServerChange {
    /// No group has data on these servers, which are not up. Each is skipped unless it still has this `changed_version`.
    MarkUnused(Vec<(ServerId, MapVersion)>),
    /// Extends the pool, reintegrates servers, and drains those that they replace.
    Replace { additions: Vec<NewServer>, reintegrated: Vec<ServerId>, replaced: Vec<ServerId> },
    /// Changes rows of the placement table, or creates it.
    ChangeTable(TableChange),
    /// Excludes servers of one fault domain, whose loss all groups survive under this map version.
    ExcludeDomain(MapVersion, Vec<ServerId>),
    /// Excludes any number of servers, on which no group has reported a fragment or a replica.
    ExcludeUnused(Vec<ServerId>),
    /// Ends the maintenance window, unless it lasts beyond this pool time.
    ExpireMaintenance(Duration),
    /// Removes a maintenance window that is ending.
    FinishMaintenance,
    /// Like `ChangeTable`, and makes `Recovered` servers `Up`, so that the fragments on their substitutes move.
    Rebalance { change: TableChange, reinstated: Vec<ServerId> },
}

/// What the pool service knows about a server beyond its map entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ServerRecord {
    /// The state that the administrator chose: the entry has it whenever the server is alive. Never `Down`.
    assigned_state: ServerState,
    process_token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "(Arc<PoolMap>, Vec<ServerRecord>)")]
pub(super) struct ServerTable {
    map: Arc<PoolMap>,
    /// Parallel to `map.servers`.
    records: Vec<ServerRecord>,
    /// The servers that have not been up since their `MarkUnused`. See `StoredHistory`.
    #[serde(skip)]
    pub unused_servers: BTreeSet<ServerId>,
}

impl TryFrom<(Arc<PoolMap>, Vec<ServerRecord>)> for ServerTable {
    type Error = Error;

    fn try_from((map, records): (Arc<PoolMap>, Vec<ServerRecord>)) -> Result<Self> {
        let (server_count, record_count) = (map.servers.len(), records.len());
        if server_count != record_count {
            return Err(Error::Malformed(format!(
                "server_count={server_count} differs from record_count={record_count}"
            )));
        }
        Ok(Self { map, records, unused_servers: BTreeSet::new() })
    }
}

impl ServerTable {
    pub fn new(pool: PoolId, servers: &[NewServer], group_count: u16) -> Result<Self> {
        if servers.len() < SERVER_COUNT_MIN {
            let server_count = servers.len();
            return Err(Error::InvalidArgument(format!(
                "a pool needs at least {SERVER_COUNT_MIN} servers, got {server_count}"
            )));
        }
        if !(1..=GROUP_COUNT_MAX).contains(&usize::from(group_count)) {
            return Err(Error::InvalidArgument(format!("group_count={group_count}; expected 1 to {GROUP_COUNT_MAX}")));
        }
        let parameters = PoolParameters { pool, group_count, initial_server_count: servers.len() as u32 };
        let mut table = Self::try_from((Arc::new(PoolMap::new(parameters)), Vec::new()))?;
        table.extend_pool(servers)?;
        Ok(table)
    }

    pub fn get_map(&self) -> &Arc<PoolMap> {
        &self.map
    }

    /// Continues from the entries of `newest`, above every map version and incarnation that lost log entries can have issued.
    pub fn replace_map(&mut self, newest: &PoolMap) {
        self.unused_servers.clear();
        let version = MapVersion(self.map.version.max(newest.version).0.saturating_add(LOST_VERSION_COUNT.into()));
        let map = Arc::make_mut(&mut self.map);
        if newest.version >= map.version {
            map.table.clone_from(&newest.table);
        }
        map.table.iter_mut().for_each(|table| Arc::make_mut(table).restart_history(version));
        map.version = version;
        map.servers.splice(..newest.servers.len().min(map.servers.len()), newest.servers.iter().cloned());
        self.records.resize(map.servers.len(), ServerRecord { assigned_state: ServerState::Up, process_token: None });
        for (entry, record) in map.servers.iter_mut().zip(&mut self.records) {
            entry.changed_version = version;
            if entry.has_started() {
                entry.incarnation.0 = entry.incarnation.0.saturating_add(LOST_VERSION_COUNT);
            }
            record.assigned_state = match entry.state {
                ServerState::Down if record.assigned_state == ServerState::Draining => ServerState::Draining,
                state @ (ServerState::Draining | ServerState::Excluded) => state,
                _ => ServerState::Up,
            };
        }
    }

    /// Accepts only a repetition of the `Format` that created the pool.
    pub fn verify_same_format(&self, servers: &[NewServer], group_count: u16) -> Result<()> {
        let parameters = self.map.parameters;
        let is_same = parameters.group_count == group_count
            && parameters.initial_server_count as usize == servers.len()
            && servers
                .iter()
                .zip(&self.map.servers)
                .all(|(server, entry)| server.address == entry.address && server.fault_domain == entry.fault_domain);
        if is_same {
            return Ok(());
        }
        Err(Error::AlreadyExists(format!(
            "pool {} was formatted with other servers or another group_count ({} servers, group_count={})",
            parameters.pool, parameters.initial_server_count, parameters.group_count
        )))
    }

    /// Skips servers that are already in the pool, so that the request can be repeated.
    pub fn extend_pool(&mut self, servers: &[NewServer]) -> Result<()> {
        let mut addresses = BTreeSet::new();
        let mut additions = Vec::new();
        for server in servers {
            validate_server(server)?;
            let address = &server.address;
            if !addresses.insert(address) {
                return Err(Error::InvalidArgument(format!("address {address} is listed twice")));
            }
            match self.map.find_server(address) {
                None => additions.push(server),
                Some((id, entry)) if entry.state == ServerState::Excluded => {
                    return Err(Error::AlreadyExists(format!("{address} is excluded server {id}; reintegrate it")));
                }
                Some((id, entry)) if entry.fault_domain != server.fault_domain => {
                    let domain = &entry.fault_domain;
                    return Err(Error::AlreadyExists(format!("{address} is server {id} in fault domain {domain:?}")));
                }
                Some(_) => {}
            }
        }
        let server_count = self.records.len() + additions.len();
        if server_count > SERVER_COUNT_MAX {
            return Err(Error::InvalidArgument(format!(
                "the pool would have {server_count} servers; the limit is {SERVER_COUNT_MAX}"
            )));
        }
        let version = self.map.get_next_version();
        for NewServer { address, fault_domain } in additions {
            let map = Arc::make_mut(&mut self.map);
            map.version = version;
            map.servers.push(ServerEntry {
                address: address.clone(),
                fault_domain: fault_domain.clone(),
                state: ServerState::Down,
                incarnation: Incarnation::default(),
                changed_version: version,
            });
            self.records.push(ServerRecord { assigned_state: ServerState::Up, process_token: None });
        }
        Ok(())
    }

    pub fn drain_servers(&mut self, servers: &[ServerId]) -> Result<()> {
        let mut indexes = self.resolve_servers(servers)?;
        indexes.retain(|&index| self.records[index].assigned_state == ServerState::Up);
        self.verify_remaining_servers(&indexes)?;
        self.assign_state(&indexes, ServerState::Draining);
        Ok(())
    }

    pub fn exclude_servers(&mut self, servers: &[ServerId]) -> Result<()> {
        let mut indexes = self.resolve_servers(servers)?;
        indexes.retain(|&index| self.records[index].assigned_state != ServerState::Excluded);
        self.verify_remaining_servers(&indexes)?;
        // Excluding only servers that are already down makes nothing unreadable, so other failures do not count then.
        let is_any_reachable = indexes.iter().any(|&index| {
            self.map.servers[index].is_reachable() && !self.unused_servers.contains(&ServerId(index as u32))
        });
        let is_lost = |(index, entry): &(usize, &ServerEntry)| {
            entry.has_started()
                && !self.unused_servers.contains(&ServerId(*index as u32))
                && (indexes.contains(index) || is_any_reachable && entry.state == ServerState::Down)
        };
        let lost: Vec<_> = self.map.servers.iter().enumerate().filter(is_lost).map(|(index, _)| index).collect();
        if lost.len() > PARITY_COUNT_MIN {
            return Err(Error::InvalidArgument(format!(
                "servers {lost:?} would be excluded or down at once, but stripes survive only \
                 {PARITY_COUNT_MIN} losses; exclude fewer at a time, and wait for the rebuild in between"
            )));
        }
        self.assign_state(&indexes, ServerState::Excluded);
        Ok(())
    }

    /// Like [`Self::exclude_servers`], for servers that hold no data and so cause no losses.
    pub fn exclude_unused_servers(&mut self, servers: &[ServerId]) -> Result<()> {
        let indexes = self.resolve_servers(servers)?;
        // A server that has come up since the groups reported may have received fragments.
        if indexes.iter().any(|&index| self.map.servers[index].state.is_up()) {
            return self.exclude_servers(servers);
        }
        self.verify_remaining_servers(&indexes)?;
        self.assign_state(&indexes, ServerState::Excluded);
        Ok(())
    }

    pub fn reintegrate_servers(&mut self, servers: &[ServerId]) -> Result<()> {
        let indexes = self.resolve_servers(servers)?;
        self.assign_state(&indexes, ServerState::Up);
        Ok(())
    }

    pub fn set_weight(&mut self, servers: &[ServerId], weight: Weight) -> Result<()> {
        self.resolve_servers(servers)?;
        Arc::make_mut(&mut self.map).set_weight(servers, weight)
    }

    pub fn change_membership(&mut self, changes: &[MembershipChange]) {
        let version = self.map.get_next_version();
        for change in changes {
            let (MembershipChange::Register { previous: instance, .. }
            | MembershipChange::MarkDown(instance)
            | MembershipChange::MarkDownWithinFraction(instance)
            | MembershipChange::SetSpeed(instance, _)
            | MembershipChange::MarkSlow(instance, _)
            | MembershipChange::DeferLeadership(instance)
            | MembershipChange::Readmit(instance)) = *change;
            if self.map.get_instance(instance.server) != Some(instance) {
                continue;
            }
            let index = instance.server.0 as usize;
            let entry = &self.map.servers[index];
            let window_state = self.get_window_state(instance.server);
            let assigned_state = self.records[index].assigned_state;
            match *change {
                MembershipChange::SetSpeed(..) | MembershipChange::MarkSlow(..) if window_state.is_some() => {}
                MembershipChange::Register { process_token, .. } => {
                    if self.records[index].process_token.replace(process_token) != Some(process_token) {
                        let entry = self.change_entry(index, version);
                        entry.incarnation.0 = entry.incarnation.0.saturating_add(1);
                        // A new process has no evidence of slowness, and a restart moves no fragments.
                        let state = if entry.state.has_substitutes() { ServerState::Recovered } else { assigned_state };
                        entry.state = window_state.unwrap_or(state);
                    }
                }
                MembershipChange::MarkDownWithinFraction(_)
                    if !DownCounts::new(&self.map, &[instance.server]).is_within_fraction() => {}
                MembershipChange::MarkDown(_) | MembershipChange::MarkDownWithinFraction(_) => {
                    if entry.is_reachable() && self.can_mark_down(instance.server) {
                        self.change_entry(index, version).state = ServerState::Down;
                    }
                }
                MembershipChange::SetSpeed(_, state) => {
                    let is_allowed = entry.state.is_slow() && state.has_substitutes()
                        || (entry.state, state) == (ServerState::Returning, ServerState::Up)
                        || entry.state.is_up() && state.is_slow() && is_another_slow_server_allowed(&self.map);
                    if is_allowed && state != entry.state {
                        self.change_entry(index, version).state = state;
                    }
                }
                MembershipChange::MarkSlow(_, state) => {
                    if entry.state.is_up() && state.is_slow() && state != entry.state {
                        self.change_entry(index, version).state = state;
                    }
                }
                MembershipChange::DeferLeadership(_) => match entry.state {
                    ServerState::Up => self.change_entry(index, version).state = ServerState::Returning,
                    // `Returning` would end the membership of its substitutes.
                    ServerState::Recovered => self.change_entry(index, version).state = ServerState::SlowBackup,
                    _ => {}
                },
                MembershipChange::Readmit(_) => {
                    if entry.state == ServerState::Down && entry.has_started() {
                        self.change_entry(index, version).state = window_state.unwrap_or(assigned_state);
                    }
                }
            }
        }
        self.unmark_used_servers();
    }

    pub fn find_registration(&self, address: &str, process_token: u64) -> Option<ServerInstance> {
        let (server, entry) = self.map.find_server(address)?;
        let is_match = self.records[server.0 as usize].process_token == Some(process_token);
        is_match.then_some(ServerInstance { server, incarnation: entry.incarnation })
    }

    pub fn is_automatic_exclusion_allowed(&self) -> bool {
        self.has_spare_server() && DownCounts::new(&self.map, &[]).count_allowed_failures(FailureUnit::Server, 1) > 0
    }

    pub fn can_mark_down(&self, server: ServerId) -> bool {
        self.has_spare_server() && DownCounts::new(&self.map, &[server]).is_within_limit()
    }

    fn has_spare_server(&self) -> bool {
        self.map.servers.iter().filter(|entry| entry.is_reachable()).count() > UP_COUNT_MIN
    }

    /// Returns the map in which each server has the state that the administrator chose.
    pub fn build_assigned_map(&self) -> PoolMap {
        let mut map = PoolMap::clone(&self.map);
        map.servers.iter_mut().zip(&self.records).for_each(|(entry, record)| entry.state = record.assigned_state);
        map
    }

    pub fn apply_change(&mut self, change: &ServerChange) -> Result<()> {
        match change {
            ServerChange::MarkUnused(servers) => {
                let unchanged = servers.iter().filter(|(server, changed_version)| {
                    self.map.get_server(*server).is_some_and(|entry| entry.changed_version == *changed_version)
                });
                self.unused_servers.extend(unchanged.map(|(server, _)| server));
            }
            ServerChange::Replace { additions, reintegrated, replaced } => {
                let mut table = self.clone();
                table.extend_pool(additions)?;
                table.reintegrate_servers(reintegrated)?;
                table.assign_state(&table.resolve_servers(replaced)?, ServerState::Draining);
                *self = table;
            }
            ServerChange::ChangeTable(change) => Arc::make_mut(&mut self.map).change_table(change)?,
            ServerChange::Rebalance { change, reinstated } => {
                let indexes = self.resolve_servers(reinstated)?;
                Arc::make_mut(&mut self.map).change_table(change)?;
                for index in indexes {
                    if self.map.servers[index].state == ServerState::Recovered {
                        self.change_entry(index, self.map.version).state = ServerState::Up;
                    }
                }
            }
            ServerChange::ExcludeDomain(map_version, servers) => {
                if *map_version != self.map.version {
                    return Err(Error::Unavailable(format!("map_version={map_version} changed during the exclusion")));
                }
                let indexes = self.resolve_servers(servers)?;
                self.verify_remaining_servers(&indexes)?;
                self.assign_state(&indexes, ServerState::Excluded);
            }
            ServerChange::ExcludeUnused(servers) => self.exclude_unused_servers(servers)?,
            ServerChange::ExpireMaintenance(now) => self.expire_maintenance(*now),
            ServerChange::FinishMaintenance => self.finish_maintenance(),
        }
        Ok(())
    }

    fn unmark_used_servers(&mut self) {
        self.unused_servers.retain(|&server| self.map.get_server(server).is_some_and(|entry| !entry.state.is_up()));
    }

    /// Issues a map version that changes no entry.
    pub fn advance_version(&mut self) {
        Arc::make_mut(&mut self.map).version = self.map.get_next_version();
    }

    fn change_entry(&mut self, index: usize, version: MapVersion) -> &mut ServerEntry {
        let map = Arc::make_mut(&mut self.map);
        map.version = version;
        map.servers[index].changed_version = version;
        &mut map.servers[index]
    }

    fn resolve_servers(&self, servers: &[ServerId]) -> Result<BTreeSet<usize>> {
        let server_count = self.records.len();
        let resolve_server = |server: &ServerId| match server.0 as usize {
            index if index < server_count => Ok(index),
            _ => Err(Error::NotFound(format!("server {server}; the pool's ids are below {server_count}"))),
        };
        servers.iter().map(resolve_server).collect()
    }

    /// Refuses to take `indexes` out of their groups if too few servers would remain.
    fn verify_remaining_servers(&self, indexes: &BTreeSet<usize>) -> Result<()> {
        let is_up = |index: &usize| self.map.servers[*index].state.is_up();
        let is_assigned = |index: &usize| self.records[*index].assigned_state == ServerState::Up;
        let others = (0..self.records.len()).filter(|index| !indexes.contains(index));
        let window = self.map.get_maintenance_window().filter(|window| !window.is_ending);
        let may_stop = |index: &usize| window.is_some_and(|window| window.servers.contains(&ServerId(*index as u32)));
        // Servers that are down or may stop count as remaining only if the request removes none that is up.
        let remaining_count = match indexes.iter().any(is_up) {
            true => others.filter(|index| is_up(index) && !may_stop(index)).count(),
            false => others.filter(is_assigned).count(),
        };
        if remaining_count < SERVER_COUNT_MIN && !indexes.is_empty() {
            let remedy = if window.is_some() { "end the maintenance or extend the pool" } else { "extend the pool" };
            return Err(Error::InvalidArgument(format!(
                "removing servers {indexes:?} would leave {remaining_count} servers, and a pool needs \
                 {SERVER_COUNT_MIN}; {remedy} first"
            )));
        }
        Ok(())
    }

    fn assign_state(&mut self, indexes: &BTreeSet<usize>, assigned_state: ServerState) {
        let version = self.map.get_next_version();
        if assigned_state != ServerState::Up {
            self.remove_from_window(indexes, version);
        }
        for &index in indexes {
            self.records[index].assigned_state = assigned_state;
            let entry = &self.map.servers[index];
            // An excluded server is not probed, so it returns as `Down` and asks for readmission if it is alive.
            let is_immediate = assigned_state == ServerState::Excluded || entry.is_reachable();
            let running_state = self.get_window_state(ServerId(index as u32)).unwrap_or(assigned_state);
            let state = if is_immediate { running_state } else { ServerState::Down };
            if state != entry.state {
                self.change_entry(index, version).state = state;
            }
        }
        self.unmark_used_servers();
    }
}

/// The rule of `SetSpeed` in logs from before disk format 6, which ignored fault domains.
fn is_another_slow_server_allowed(map: &PoolMap) -> bool {
    let up_count = map.servers.iter().filter(|entry| entry.state.is_up()).count();
    let slow_count = map.servers.iter().filter(|entry| entry.state.is_slow()).count();
    slow_count < (up_count / SERVER_COUNT_MIN).min(2).max(up_count / 16)
}

fn validate_server(NewServer { address, fault_domain }: &NewServer) -> Result<()> {
    if address.len() > LABEL_BYTES_MAX || fault_domain.len() > LABEL_BYTES_MAX {
        return Err(Error::InvalidArgument(format!(
            "address has {} bytes and fault_domain has {}; the limit for each is {LABEL_BYTES_MAX}",
            address.len(),
            fault_domain.len()
        )));
    }
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port != 0) => Ok(()),
        _ => Err(Error::InvalidArgument(format!("address {address:?} is not of the form host:port"))),
    }
}
