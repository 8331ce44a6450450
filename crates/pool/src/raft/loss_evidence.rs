//! Finds the changes that a surviving log lacks in the index replicas, which outlive a server's `pool/` directory.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochstore_protocol::{
    Catalog, CatalogVersion, ConfigurationId, ConfigurationSwap, ContainerId, CredentialId, CredentialRecord, Error,
    GroupConfiguration, GroupId, MapVersion, ReplicaSummary, Result, ServerId, ServerInstance,
};
use serde::{Deserialize, Serialize};

use super::state_machine::replay_log;
use super::survey::get_trusted_replicas;
use crate::node::Node;
use crate::state::is_retained;

pub(super) type ReplicasByServer = BTreeMap<ServerId, Vec<ReplicaSummary>>;

/// What one server stores.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredState {
    /// The index replicas at the start of the process.
    pub(super) replicas: Vec<ReplicaSummary>,
    /// What the groups of a running server have learned since from the pool service.
    pub(super) recorded_configurations: Vec<(GroupId, GroupConfiguration)>,
    pub(super) log: Option<LogSummary>,
}

/// The state at the end of a voter's log.
#[derive(Serialize, Deserialize)]
pub(super) struct LogSummary {
    pub catalog_version: CatalogVersion,
    pub last_container: ContainerId,
    pub map_version: MapVersion,
    configurations: Vec<GroupConfiguration>,
    /// The registered credentials that are not revoked.
    credentials: Vec<CredentialRecord>,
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
pub(crate) async fn describe_stored_state(node: &Arc<Node>) -> Result<StoredState> {
    let owned_node = node.clone();
    let list_configurations =
        move || owned_node.list_recorded_configurations.get().map_or_else(Vec::new, |list| list());
    let recorded_configurations = tokio::task::spawn_blocking(list_configurations)
        .await
        .map_err(|error| Error::Unavailable(format!("cannot list the groups' configurations: {error}")))?;
    let state = node.voter.get_voter().map(|voter| replay_log(node, &voter.store)).transpose()?;
    let log = state.map(|(state, publication)| LogSummary {
        catalog_version: state.get_catalog().version,
        last_container: state.get_catalog().last_container,
        map_version: publication.get_versions().map,
        configurations: state.list_configurations().to_vec(),
        credentials: Vec::from_iter(
            state
                .get_catalog()
                .credentials
                .values()
                .filter(|record| !is_retained(record, &[], state.get_catalog()))
                .cloned(),
        ),
    });
    Ok(StoredState { replicas: get_trusted_replicas(node).to_vec(), recorded_configurations, log })
}

impl LogSummary {
    /// Takes each group's highest configuration among `recorded`, all of which were committed. Returns those that the log lacks.
    pub fn adopt_configurations(
        &mut self,
        recorded: Vec<(GroupId, GroupConfiguration)>,
    ) -> BTreeMap<GroupId, GroupConfiguration> {
        let mut adopted = BTreeMap::new();
        for (group, configuration) in recorded {
            if let Some(own) = self.configurations.get_mut(usize::from(group.0)).filter(|own| own.id < configuration.id)
            {
                own.clone_from(&configuration);
                adopted.insert(group, configuration);
            }
        }
        adopted
    }

    /// Returns the credentials of the log and of the servers' `newest` catalog that `RetainCredentials` unregisters.
    pub fn list_unretained_credentials(&self, newest: &Catalog, retained: &[CredentialId]) -> Vec<CredentialRecord> {
        let only_logged = self.credentials.iter().filter(|record| !newest.credentials.contains_key(&record.claims.id));
        newest
            .credentials
            .values()
            .chain(only_logged)
            .filter(|record| !is_retained(record, retained, newest))
            .cloned()
            .collect()
    }

    /// Returns a group whose configuration follows from a map that the log lacks.
    pub fn find_later_configuration(&self) -> Option<usize> {
        self.configurations.iter().position(|configuration| configuration.id.map_version > self.map_version)
    }

    /// Returns a group that has logged records under a configuration that the log lacks. An unfinished failover leaves
    /// such a configuration too, but without further records. `replicas` must include those of all restarted servers.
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

    /// Returns the failovers that this log lacks although its voters have a quorum: those among `recorded`, and those of
    /// groups that would otherwise continue from one log or none. `is_running` selects the processes that have not restarted.
    pub fn plan_missing_swaps(
        &self,
        recorded: Vec<(GroupId, GroupConfiguration)>,
        replicas: &ReplicasByServer,
        is_running: impl Fn(&ServerInstance) -> bool,
    ) -> Vec<ConfigurationSwap> {
        let mut successors = self.choose_configurations(replicas);
        let mut replicas_by_group = BTreeMap::<GroupId, Vec<_>>::new();
        for replica in replicas.values().flatten() {
            replicas_by_group.entry(replica.group).or_default().push(replica.clone());
        }
        successors.retain(|group, successor| {
            let (own, replicas) = (&self.configurations[usize::from(group.0)], &replicas_by_group[group]);
            // `replicas` omits those that a process has created since its start.
            !own.replicas.iter().any(&is_running)
                && replicas.iter().filter(|replica| replica.configuration.id == own.id).count() < 2
                && successor.id.map_version <= self.map_version
                && self.find_unrecorded_failover(replicas).is_some()
        });
        for (group, configuration) in recorded {
            if successors.get(&group).is_none_or(|successor| successor.id < configuration.id) {
                successors.insert(group, configuration);
            }
        }
        let create_swap = |(group, configuration): (GroupId, GroupConfiguration)| {
            let expected = self.configurations.get(usize::from(group.0))?.id;
            (expected < configuration.id).then_some(ConfigurationSwap { group, expected, configuration })
        };
        successors.into_iter().filter_map(create_swap).collect()
    }

    /// Returns the configuration from which each group continues after an accepted loss.
    pub fn choose_configurations(&self, replicas: &ReplicasByServer) -> BTreeMap<GroupId, GroupConfiguration> {
        let mut replicas_by_group = BTreeMap::<GroupId, Vec<_>>::new();
        for (&server, replicas) in replicas {
            replicas
                .iter()
                .for_each(|replica| replicas_by_group.entry(replica.group).or_default().push((server, replica)));
        }
        let choices = replicas_by_group.into_iter().filter_map(|(group, replicas)| {
            let recorded_id = self.configurations.get(usize::from(group.0))?.id;
            Some((group, choose_configuration(recorded_id, &replicas)?))
        });
        choices.collect()
    }
}

fn find_longest_logs<'a>(
    replicas: impl IntoIterator<Item = &'a ReplicaSummary>,
) -> BTreeMap<GroupId, &'a ReplicaSummary> {
    let mut replicas = Vec::from_iter(replicas);
    replicas.sort_by_key(|replica| replica.log_position);
    replicas.into_iter().map(|replica| (replica.group, replica)).collect()
}

/// Returns the configuration of the longest among one group's `replicas` that was not superseded.
///
/// A superseded log can be the longest, because it can end with uncommitted records. A higher id alone does not supersede
/// it, because a failover that guessed the wrong predecessor leaves an old log under a new id. But a server keeps its
/// replica until it has the committed records under a successor.
fn choose_configuration(
    recorded_id: ConfigurationId,
    replicas: &[(ServerId, &ReplicaSummary)],
) -> Option<GroupConfiguration> {
    let mut holders = BTreeMap::<ConfigurationId, BTreeSet<ServerId>>::new();
    for (server, replica) in replicas {
        holders.entry(replica.configuration.id).or_default().insert(*server);
    }
    // A failover adopts a configuration only if it has two logs.
    let is_adoptable = |id| holders[&id].len() > 1;
    let is_superseded = |GroupConfiguration { id, replicas: members }: &GroupConfiguration| {
        let has_only_successor = |server| {
            !holders[id].contains(&server)
                && holders
                    .iter()
                    .any(|(other, servers)| other > id && is_adoptable(*other) && servers.contains(&server))
        };
        // A minority may have got new disks, and then the log of a wrong guess.
        members.iter().filter(|member| has_only_successor(member.server)).count() >= holders[id].len()
    };
    // A single log is never adopted. If two other members hold only a predecessor, a restore has missed its server.
    let is_rolled_back = |GroupConfiguration { id, replicas: members }: &GroupConfiguration| {
        let count_members = |servers: &BTreeSet<ServerId>| {
            servers
                .difference(&holders[id])
                .filter(|&&server| members.iter().any(|member| member.server == server))
                .count()
        };
        !is_adoptable(*id) && holders.range(..*id).any(|(_, servers)| count_members(servers) > 1)
    };
    let chosen = replicas.iter().map(|(_, replica)| replica).max_by_key(|replica| {
        let id = replica.configuration.id;
        let is_discarded = is_rolled_back(&replica.configuration);
        let is_obsolete = is_discarded || is_superseded(&replica.configuration);
        (id >= recorded_id && !is_discarded, !is_obsolete, replica.log_position, is_adoptable(id), id)
    });
    chosen.map(|replica| replica.configuration.clone())
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use epochstore_protocol::{Incarnation, ServerInstance};

    use super::*;

    fn make_configuration(attempt: u32, members: Range<u32>) -> GroupConfiguration {
        let replicas = members.map(|index| ServerInstance { server: ServerId(index), incarnation: Incarnation(1) });
        GroupConfiguration { id: ConfigurationId { map_version: MapVersion(1), attempt }, replicas: replicas.collect() }
    }

    #[test]
    fn the_single_log_of_a_server_that_a_restore_missed_is_not_chosen() {
        let [restored, missed] = [(1, 50), (2, 90)].map(|(attempt, log_position)| {
            let configuration = make_configuration(attempt, 0..4);
            ReplicaSummary {
                group: GroupId(0),
                configuration,
                has_served: true,
                log_position,
                last_container: ContainerId(1),
            }
        });
        let replicas = [0, 1, 2, 3].map(|index| (ServerId(index), if index == 0 { &missed } else { &restored }));
        for recorded in [&restored, &missed] {
            assert_eq!(choose_configuration(recorded.configuration.id, &replicas).unwrap().id.attempt, 1);
        }
    }

    #[test]
    fn a_longer_log_is_chosen_unless_it_was_superseded() {
        // Configuration 1 has servers 0 to 3, and a longer log than configuration 2.
        for (recorded_attempt, old_holders, new_holders, expected_attempt) in [
            (2, 0..3, 4..8, 2),
            (1, 0..2, 2..6, 2),
            (0, 0..1, 1..5, 2),
            (1, 0..4, 2..6, 1),
            (1, 0..3, 3..7, 1),
            (2, 0..4, 0..0, 1),
        ] {
            let mut replicas = ReplicasByServer::new();
            for (configuration, holders, log_position) in [
                (make_configuration(1, 0..4), old_holders, 90),
                (make_configuration(2, new_holders.clone()), new_holders, 50),
            ] {
                let replica = ReplicaSummary {
                    group: GroupId(0),
                    configuration,
                    has_served: true,
                    log_position,
                    last_container: ContainerId(1),
                };
                holders.for_each(|index| replicas.entry(ServerId(index)).or_default().push(replica.clone()));
            }
            let log = LogSummary {
                catalog_version: CatalogVersion::default(),
                last_container: ContainerId(1),
                map_version: MapVersion(1),
                configurations: vec![make_configuration(recorded_attempt, 0..0)],
                credentials: Vec::new(),
            };
            assert_eq!(log.choose_configurations(&replicas)[&GroupId(0)].id.attempt, expected_attempt, "{replicas:?}");
        }
    }
}
