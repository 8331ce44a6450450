//! Finds the changes that a surviving log lacks in the index replicas, which outlive a server's `pool/` directory.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use epochstore_protocol::{
    CatalogVersion, ContainerId, GroupConfiguration, GroupId, MapVersion, ReplicaSummary, Result,
};
use serde::{Deserialize, Serialize};

use super::state_machine::replay_log;
use crate::node::Node;

/// What one server stores.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredState {
    /// The index replicas at the start of the process.
    pub(super) replicas: Vec<ReplicaSummary>,
    pub(super) log: Option<LogSummary>,
}

/// The state at the end of a voter's log.
#[derive(Serialize, Deserialize)]
pub(super) struct LogSummary {
    pub catalog_version: CatalogVersion,
    pub last_container: ContainerId,
    pub map_version: MapVersion,
    configurations: Vec<GroupConfiguration>,
}

/// The highest map version and container id in some index replicas. The pool service has committed both.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct ReplicaBounds {
    map_version: MapVersion,
    last_container: ContainerId,
}

impl ReplicaBounds {
    pub fn from_replicas(replicas: &[ReplicaSummary]) -> Self {
        let get_bounds = |replica: &ReplicaSummary| Self {
            map_version: replica.configuration.id.map_version,
            last_container: replica.last_container,
        };
        replicas.iter().map(get_bounds).fold(Self::default(), Self::merge_bounds)
    }

    fn merge_bounds(self, other: Self) -> Self {
        Self {
            map_version: self.map_version.max(other.map_version),
            last_container: self.last_container.max(other.last_container),
        }
    }

    /// Describes a committed change that a state with `map_version` and `last_container` lacks.
    pub fn find_missing_change(self, map_version: MapVersion, last_container: ContainerId) -> Option<String> {
        if self.map_version > map_version {
            return Some(format!("a group's failover at map_version={}", self.map_version));
        }
        (self.last_container > last_container).then(|| format!("the container with id {}", self.last_container))
    }
}

/// Answers `DescribeStoredState`.
pub(crate) fn describe_stored_state(node: &Node) -> Result<StoredState> {
    let state = node.voter.get_voter().map(|voter| replay_log(node, &voter.store)).transpose()?;
    let log = state.map(|(state, publication)| LogSummary {
        catalog_version: state.get_catalog().version,
        last_container: state.get_catalog().last_container,
        map_version: publication.get_versions().map,
        configurations: state.list_configurations().to_vec(),
    });
    Ok(StoredState { replicas: node.stored_replicas.get().cloned().unwrap_or_default(), log })
}

impl LogSummary {
    /// Returns a group that has logged records under a configuration that the log lacks. An unfinished failover leaves
    /// such a configuration too, but without further records. `replicas` must be current.
    pub fn find_unrecorded_failover(&self, replicas: &[ReplicaSummary]) -> Option<GroupId> {
        let compare_ids = |replica: &ReplicaSummary| {
            Some(replica.configuration.id.cmp(&self.configurations.get(usize::from(replica.group.0))?.id))
        };
        let recorded =
            find_longest_logs(replicas.iter().filter(|replica| compare_ids(replica) == Some(Ordering::Equal)));
        let has_served = |replica: &&ReplicaSummary| {
            compare_ids(replica) == Some(Ordering::Greater)
                && replica.log_position > recorded.get(&replica.group).map_or(0, |longest| longest.log_position)
        };
        replicas.iter().find(has_served).map(|replica| replica.group)
    }
}

pub(super) fn find_longest_logs<'a>(
    replicas: impl IntoIterator<Item = &'a ReplicaSummary>,
) -> BTreeMap<GroupId, &'a ReplicaSummary> {
    let mut replicas = Vec::from_iter(replicas);
    let mut copy_counts = BTreeMap::new();
    replicas.iter().for_each(|replica| *copy_counts.entry((replica.group, replica.configuration.id)).or_insert(0) += 1);
    // A failover adopts a configuration only if it has two logs.
    replicas.sort_by_key(|replica| {
        let id = replica.configuration.id;
        (replica.log_position, copy_counts[&(replica.group, id)] > 1, id)
    });
    replicas.into_iter().map(|replica| (replica.group, replica)).collect()
}
