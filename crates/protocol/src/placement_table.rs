//! The part of a pool map that records the pool service's placement decisions.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Error, GroupId, INDEX_REPLICA_COUNT, MEMBER_COUNT_MAX, MaintenanceWindow, MapVersion, Result, ServerId};

/// A server's share of the groups relative to other servers, in hundredths. The default is 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u32")]
pub struct Weight(u32);

impl Weight {
    const HUNDREDTHS_MAX: u32 = 100_000;

    /// Returns the weight times 100, which is at least 1.
    pub fn get_hundredths(self) -> u32 {
        self.0
    }

    /// Returns the weight as an administrator writes it.
    pub fn to_number(self) -> f64 {
        f64::from(self.0) / 100.0
    }
}

impl Default for Weight {
    fn default() -> Self {
        Self(100)
    }
}

impl TryFrom<u32> for Weight {
    type Error = Error;

    fn try_from(hundredths: u32) -> Result<Self> {
        match hundredths {
            1..=Self::HUNDREDTHS_MAX => Ok(Self(hundredths)),
            _ => Err(create_weight_error(Self(hundredths))),
        }
    }
}

impl FromStr for Weight {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let hundredths = text.parse::<f64>().ok().map(|number| (number * 100.0).round() as u32);
        hundredths.and_then(|hundredths| hundredths.try_into().ok()).ok_or_else(|| create_weight_error(text))
    }
}

impl fmt::Display for Weight {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_number().fmt(formatter)
    }
}

fn create_weight_error(weight: impl fmt::Display) -> Error {
    Error::InvalidArgument(format!(
        "weight={weight}; expected a number from 0.01 to {} (to empty a server, drain it)",
        Weight(Weight::HUNDREDTHS_MAX)
    ))
}

/// The servers of one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableRow {
    /// The members while all are up, in the order in which stripes use them.
    pub members: Vec<ServerId>,
    /// The members that hold the index while all are up, the leader first.
    pub replicas: Vec<ServerId>,
    /// Pairs of a member, and the server that has its slot while it is not up.
    pub spares: Vec<(ServerId, ServerId)>,
}

impl TableRow {
    fn is_valid(&self, server_count: usize) -> bool {
        let is_distinct = |list: &[ServerId]| (0..list.len()).all(|index| !list[..index].contains(&list[index]));
        let spares = self.spares.iter().map(|(_, spare)| spare);
        (1..=MEMBER_COUNT_MAX).contains(&self.members.len())
            && self.replicas.len() == self.members.len().min(INDEX_REPLICA_COUNT)
            && self.spares.len() <= self.members.len()
            && is_distinct(&self.members)
            && is_distinct(&self.replicas)
            && self.replicas.iter().all(|replica| self.members.contains(replica))
            && self.members.iter().chain(spares).all(|server| (server.0 as usize) < server_count)
    }
}

/// The most servers that a row has in one fault domain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DomainLimits {
    /// Among its members.
    pub member_count_max: u8,
    /// Among its index replicas.
    pub replica_count_max: u8,
}

/// New rows, as the pool service's leader logs them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableChange {
    /// The version of the map that they were computed for.
    pub map_version: MapVersion,
    /// The new limits.
    pub domain_limits: DomainLimits,
    /// The rows that change.
    pub rows: Vec<(GroupId, TableRow)>,
}

/// The weights and the rows that have changed since the pool's creation, each with the map version of its last change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementTable {
    /// The first map version with this table. A table in an older map is unrelated to it.
    first_version: MapVersion,
    domain_limits: DomainLimits,
    rows: BTreeMap<GroupId, (MapVersion, Arc<TableRow>)>,
    weights: BTreeMap<ServerId, (MapVersion, Weight)>,
    /// Every delta has it.
    pub maintenance_window: Option<MaintenanceWindow>,
}

impl PlacementTable {
    /// Returns a table without entries for the map of `first_version`.
    pub fn new(first_version: MapVersion) -> Self {
        Self { first_version, ..Self::default() }
    }

    /// Returns the limits per fault domain.
    pub fn get_domain_limits(&self) -> DomainLimits {
        self.domain_limits
    }

    /// Returns the row of `group`, or `None` if that is still the row of the pool's creation.
    pub fn get_row(&self, group: GroupId) -> Option<&TableRow> {
        self.rows.get(&group).map(|(_, row)| &**row)
    }

    /// Returns the weight of `server`.
    pub fn get_weight(&self, server: ServerId) -> Weight {
        self.weights.get(&server).map(|(_, weight)| *weight).unwrap_or_default()
    }

    /// Makes the next delta replace any table of a map before `version`.
    pub fn restart_history(&mut self, version: MapVersion) {
        self.first_version = version;
    }

    pub(crate) fn set_weight(&mut self, version: MapVersion, server: ServerId, weight: Weight) {
        self.weights.insert(server, (version, weight));
    }

    pub(crate) fn apply_change(&mut self, version: MapVersion, change: &TableChange) {
        self.domain_limits = change.domain_limits;
        self.rows.extend(change.rows.iter().map(|(group, row)| (*group, (version, Arc::new(row.clone())))));
    }

    /// Returns the entries that a map of `base_version` lacks.
    pub(crate) fn compute_delta(&self, base_version: MapVersion) -> Self {
        let is_missing = |version: MapVersion| version.max(self.first_version) > base_version;
        let rows = self.rows.iter().filter(|(_, (version, _))| is_missing(*version));
        let weights = self.weights.iter().filter(|(_, (version, _))| is_missing(*version));
        Self {
            rows: rows.map(|(group, entry)| (*group, entry.clone())).collect(),
            weights: weights.map(|(server, entry)| (*server, *entry)).collect(),
            maintenance_window: self.maintenance_window.clone(),
            ..*self
        }
    }

    /// Returns the table after `delta`. It shares the memory of `table` if no entry has changed.
    pub(crate) fn apply_delta(table: Option<&Arc<Self>>, delta: &Self) -> Arc<Self> {
        let Some(mut table) = table.filter(|table| table.first_version == delta.first_version).cloned() else {
            return Arc::new(delta.clone());
        };
        if !delta.rows.is_empty()
            || !delta.weights.is_empty()
            || delta.domain_limits != table.domain_limits
            || delta.maintenance_window != table.maintenance_window
        {
            let table = Arc::make_mut(&mut table);
            table.domain_limits = delta.domain_limits;
            table.maintenance_window.clone_from(&delta.maintenance_window);
            table.rows.extend(delta.rows.clone());
            table.weights.extend(delta.weights.clone());
        }
        table
    }

    pub(crate) fn validate_rows(&self, group_count: u16, server_count: usize) -> Result<()> {
        let last_server = self.maintenance_window.as_ref().and_then(|window| window.servers.last());
        if let Some(server) = last_server.filter(|server| server.0 as usize >= server_count) {
            return Err(Error::Malformed(format!(
                "server {server} is in maintenance in a map with server_count={server_count}"
            )));
        }
        match self.rows.iter().find(|(group, (_, row))| group.0 >= group_count || !row.is_valid(server_count)) {
            Some((group, (_, row))) => Err(Error::Malformed(format!(
                "group {group} has {row:?} in a map with group_count={group_count} and server_count={server_count}"
            ))),
            None => Ok(()),
        }
    }
}
