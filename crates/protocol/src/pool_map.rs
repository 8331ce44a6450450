//! The versioned list of servers.

use std::fmt;
use std::sync::Arc;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Error, GROUP_COUNT_MAX, Incarnation, MapVersion, PlacementTable, PoolId, Result, ServerId, ServerInstance,
    TableChange, Weight,
};

/// The smallest pool that can be created.
pub const SERVER_COUNT_MIN: usize = 5;
/// Upper bound of the entries in a pool map.
pub const SERVER_COUNT_MAX: usize = 16_384;
/// Set in the encoded `group_count` of a map whose table follows its servers. Other maps have the encoding of disk format 1.
const TABLE_FLAG: u16 = 1 << 15;
const _: () = assert!(GROUP_COUNT_MAX < TABLE_FLAG as usize);

/// Whether a server takes part in the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServerState {
    /// A member of groups.
    Up,
    /// Failed or not yet started. It is readmitted automatically.
    Down,
    /// A member of no group, but still a source of its fragments and index replicas.
    Draining,
    /// Removed by an administrator.
    Excluded,
    /// A member whose fragments count and stay. Substitutes take its new fragments, and it has no index role.
    Slow,
    /// Like `Slow`, but a backup of its groups, while its index roles wait to move away or are copied back.
    SlowBackup,
    /// `Up` after being slow. Its substitutes remain members, so that their fragments need not move.
    Recovered,
    /// Like `Up`, but no leader, while its groups copy their large indexes to it after its start or readmission.
    Returning,
}

impl ServerState {
    /// Returns whether the server is a member of groups.
    pub fn is_up(self) -> bool {
        matches!(self, Self::Up | Self::Returning) || self.has_substitutes()
    }

    /// Returns whether new fragments and relayed requests avoid the server.
    pub fn is_slow(self) -> bool {
        matches!(self, Self::Slow | Self::SlowBackup)
    }

    /// Returns whether the server leads a group only if all the group's replicas are in such a state.
    pub fn avoids_leadership(self) -> bool {
        self.is_slow() || self == Self::Returning
    }

    /// Returns whether the server's groups have substitutes among their members.
    pub fn has_substitutes(self) -> bool {
        self.is_slow() || self == Self::Recovered
    }
}

/// One server in the pool map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerEntry {
    /// `host:port`, for TCP and UDP.
    pub address: String,
    /// Servers with the same non-empty name can fail together. An empty name is a fault domain of its own.
    pub fault_domain: String,
    /// The state.
    pub state: ServerState,
    /// The latest registered process lifetime.
    pub incarnation: Incarnation,
    /// The map version that last changed this entry.
    pub changed_version: MapVersion,
}

impl ServerEntry {
    /// Returns whether the server is expected to answer requests.
    pub fn is_reachable(&self) -> bool {
        self.state.is_up() || self.state == ServerState::Draining
    }

    /// Returns whether the server has ever registered, so that it may hold data.
    pub fn has_started(&self) -> bool {
        self.incarnation != Incarnation::default()
    }
}

/// The parameters that are fixed at pool creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolParameters {
    /// The pool.
    pub pool: PoolId,
    /// Count of redundancy groups.
    pub group_count: u16,
    /// Count of servers at creation. Later entries are extensions.
    pub initial_server_count: u32,
}

/// The servers of a pool at one version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PoolMap {
    /// The fixed parameters.
    pub parameters: PoolParameters,
    /// The version.
    pub version: MapVersion,
    /// The servers, by id.
    pub servers: Vec<ServerEntry>,
    /// `None` until the pool service first changes the placement.
    pub table: Option<Arc<PlacementTable>>,
}

impl Serialize for PoolMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Some(table) = &self.table else {
            return (self.parameters, self.version, &self.servers).serialize(serializer);
        };
        let parameters = PoolParameters { group_count: self.parameters.group_count | TABLE_FLAG, ..self.parameters };
        (parameters, self.version, &self.servers, table).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PoolMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, MapVisitor)
    }
}

struct MapVisitor;

impl<'de> Visitor<'de> for MapVisitor {
    type Value = PoolMap;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a pool map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<PoolMap, A::Error> {
        let create_error = || de::Error::custom("the pool map is truncated");
        let mut map = PoolMap::new(fields.next_element()?.ok_or_else(create_error)?);
        map.version = fields.next_element()?.ok_or_else(create_error)?;
        map.servers = fields.next_element()?.ok_or_else(create_error)?;
        if map.parameters.group_count & TABLE_FLAG != 0 {
            map.parameters.group_count ^= TABLE_FLAG;
            let table: PlacementTable = fields.next_element()?.ok_or_else(create_error)?;
            table.validate_rows(map.parameters.group_count, map.servers.len()).map_err(de::Error::custom)?;
            map.table = Some(Arc::new(table));
        }
        Ok(map)
    }
}

/// The entries of a pool map that changed after `base_version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapDelta {
    /// The fixed parameters.
    pub parameters: PoolParameters,
    /// The delta applies to maps of this version or later. Zero means that it is a whole map.
    pub base_version: MapVersion,
    /// The resulting version.
    pub version: MapVersion,
    /// The changed entries, in ascending order.
    pub servers: Vec<(ServerId, ServerEntry)>,
    /// The changed entries of the table, if the resulting map has one.
    pub table: Option<Box<PlacementTable>>,
}

impl PoolMap {
    /// Returns the map that precedes version 1.
    pub fn new(parameters: PoolParameters) -> Self {
        Self { parameters, version: MapVersion(0), servers: Vec::new(), table: None }
    }

    /// Returns a server's entry.
    pub fn get_server(&self, server: ServerId) -> Option<&ServerEntry> {
        self.servers.get(server.0 as usize)
    }

    /// Returns whether `server` is slow. It still serves its fragments, at a fraction of its peers' rate.
    pub fn is_slow(&self, server: ServerId) -> bool {
        self.get_server(server).is_some_and(|entry| entry.state.is_slow())
    }

    /// Returns the server that advertises `address`.
    pub fn find_server(&self, address: &str) -> Option<(ServerId, &ServerEntry)> {
        self.iter_servers().find(|(_, entry)| entry.address == address)
    }

    /// Returns a server's current instance.
    pub fn get_instance(&self, server: ServerId) -> Option<ServerInstance> {
        self.get_server(server).map(|entry| ServerInstance { server, incarnation: entry.incarnation })
    }

    /// Iterates over the servers with their ids.
    pub fn iter_servers(&self) -> impl Iterator<Item = (ServerId, &ServerEntry)> {
        (0..).map(ServerId).zip(&self.servers)
    }

    /// Returns the weight of `server`.
    pub fn get_weight(&self, server: ServerId) -> Weight {
        self.table.as_ref().map(|table| table.get_weight(server)).unwrap_or_default()
    }

    /// Applies `change` as the next version. Fails if it was computed for another version than this one.
    pub fn change_table(&mut self, change: &TableChange) -> Result<()> {
        if change.map_version != self.version {
            return Err(Error::Unavailable(format!(
                "the placement table's change is for map_version={}, but the pool is at {}",
                change.map_version, self.version
            )));
        }
        let version = self.get_next_version();
        let mut table = self.table.as_deref().cloned().unwrap_or_else(|| PlacementTable::new(version));
        table.apply_change(version, change);
        table.validate_rows(self.parameters.group_count, self.servers.len())?;
        (self.version, self.table) = (version, Some(Arc::new(table)));
        Ok(())
    }

    /// Gives `servers` a weight in the next version, unless they have it. The map must have a table.
    pub fn set_weight(&mut self, servers: &[ServerId], weight: Weight) -> Result<()> {
        let version = self.get_next_version();
        let table = self.table.as_mut().ok_or_else(|| Error::Unavailable("the pool map has no table yet".into()))?;
        for &server in servers {
            if table.get_weight(server) != weight {
                Arc::make_mut(table).set_weight(version, server, weight);
                self.version = version;
            }
        }
        Ok(())
    }

    /// Returns the version that the next change creates.
    pub fn get_next_version(&self) -> MapVersion {
        MapVersion(self.version.0.saturating_add(1))
    }

    /// Returns what a holder of `base_version` lacks.
    pub fn compute_delta(&self, base_version: MapVersion) -> MapDelta {
        let changed = self.iter_servers().filter(|(_, entry)| entry.changed_version > base_version);
        let servers = changed.map(|(server, entry)| (server, entry.clone())).collect();
        let table = self.table.as_ref().map(|table| Box::new(table.compute_delta(base_version)));
        MapDelta { parameters: self.parameters, base_version, version: self.version, servers, table }
    }

    /// Returns the map after `delta`, or `None` if `delta` is not newer.
    pub fn apply_delta(&self, delta: &MapDelta) -> Result<Option<Self>> {
        if delta.version <= self.version {
            return Ok(None);
        }
        if delta.parameters != self.parameters || delta.base_version > self.version {
            return Err(Error::Malformed(format!(
                "map delta from version {} with {:?} does not apply to version {} with {:?}",
                delta.base_version, delta.parameters, self.version, self.parameters
            )));
        }
        let mut servers = self.servers.clone();
        for (server, entry) in &delta.servers {
            match server.0 as usize {
                index if index < servers.len() => servers[index] = entry.clone(),
                index if index == servers.len() && index < SERVER_COUNT_MAX => servers.push(entry.clone()),
                _ => return Err(Error::Malformed(format!("map delta skips the entries before server {server}"))),
            }
        }
        delta.table.iter().try_for_each(|table| table.validate_rows(self.parameters.group_count, servers.len()))?;
        let table = delta.table.as_ref().map(|table| PlacementTable::apply_delta(self.table.as_ref(), table));
        Ok(Some(Self { parameters: self.parameters, version: delta.version, servers, table }))
    }
}
