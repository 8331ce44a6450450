//! Refuses an administrator's exclusion of servers that stored data still needs.
//!
//! The pool map does not show whether the data of an earlier exclusion, failure or replaced disk has been rebuilt, so
//! the groups' leaders are asked. For a group that does not answer, only the servers that `unused` has logged are rebuilt.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_protocol::{
    Error, GroupId, GroupStatus, PARITY_COUNT_MIN, PoolMap, PoolReply, PoolRequest, Request, Response, Result,
    ServerEntry, ServerId, ServerState, ServerStatus,
};
use epochstore_transport::{Connector, Payload};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};

use super::Leader;
use super::table::run_computation;
use super::update_order::OrderedUpdate;
use crate::node::Node;
use crate::state::ServerChange;
use crate::{PoolState, Sender};

/// How long the groups get to finish a failover. Together with one `STATUS_TIMEOUT` it fits in `LEADER_TIMEOUT`.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Upper bound of the status requests in flight.
const REQUEST_COUNT_MAX: usize = 128;

impl Leader {
    pub(super) async fn exclude_servers(
        &self,
        node: &Arc<Node>,
        sender: Sender,
        servers: Vec<ServerId>,
        order: Option<&OrderedUpdate>,
    ) -> Result<PoolReply> {
        let commit_exclusion =
            |servers, change| self.commit_request(sender, PoolRequest::Exclude(servers), None, order, change);
        let (connector, deadline) = (node.create_connector(), Instant::now() + SETTLE_TIMEOUT);
        loop {
            let map = self.get_map()?;
            if self.omit_unused_servers(&map, &servers).is_empty() {
                break;
            }
            let start_time = Instant::now();
            let reports = fetch_server_statuses(&connector, &map, |_| true, STATUS_TIMEOUT).await;
            let mut unconfirmed_servers = list_unconfirmed_servers(&map, &reports, start_time.elapsed());
            unconfirmed_servers.retain(|server| !servers.contains(server));
            let mut groups = list_served_groups(&map, reports);
            // Like `Down` servers they may return, so they matter only if a reachable holder is removed too.
            let is_removed = |holder: &ServerId| servers.contains(holder) && is_reachable(&map, *holder);
            for group in groups.iter_mut().filter(|group| group.holders.iter().any(is_removed)) {
                group.unverified_holder_count += group.holders.intersection(&unconfirmed_servers).count() as u32;
            }
            let is_complete =
                groups.len() == usize::from(map.parameters.group_count) && self.get_map()?.version == map.version;
            let placement = Placement::new(map.clone());
            let verdict = groups.iter().try_for_each(|group| {
                check_group(&map, &servers, group, find_domain_fragment_count(&placement, &servers, group))
            });
            if is_complete && verdict.is_ok() {
                let (unused, used) = servers.iter().partition::<Vec<_>, _>(|&&server| is_unused(&map, &groups, server));
                // The state machine counts every server as a loss of every group.
                let is_domain = used.len() > PARITY_COUNT_MIN && is_one_domain(&map, &used);
                let is_survived = is_domain && can_new_stripes_survive(&map, &used).await?;
                commit_exclusion(used.clone(), is_survived.then_some(ServerChange::ExcludeDomain(map.version, used)))
                    .await?;
                return commit_exclusion(unused.clone(), Some(ServerChange::ExcludeUnused(unused))).await;
            }
            if Instant::now() >= deadline {
                verdict?;
                let (latest_map, unused_servers) =
                    (self.get_map()?, self.machine.read_state(PoolState::list_unused_servers));
                let servers = self.omit_unused_servers(&latest_map, &servers);
                check_unreported_groups(&latest_map, &servers, &unused_servers, &unconfirmed_servers).map_err(
                    |error| {
                        // A drain may have ended, which `unused` then logs although some leaders are slow.
                        let is_draining = |&server: &ServerId| {
                            map.get_server(server).is_some_and(|entry| entry.state == ServerState::Draining)
                        };
                        let group = find_unreported_group(&map, &groups).filter(|_| servers.iter().all(is_draining));
                        group.map_or(error, |group| create_retried_refusal(group, "it has not reported its holders"))
                    },
                )?;
                // Otherwise the exclusion of a `Down` server is what lets the pool replace a further failed one.
                if self.machine.read_state(PoolState::is_automatic_exclusion_allowed) {
                    check_down_servers(&map, &servers, &groups)?;
                }
                break;
            }
            sleep(RETRY_DELAY).await;
        }
        commit_exclusion(servers, None).await
    }

    /// Returns those of `servers` whose exclusion can be a new loss.
    fn omit_unused_servers(&self, map: &PoolMap, servers: &[ServerId]) -> Vec<ServerId> {
        let unused_servers = self.machine.read_state(PoolState::list_unused_servers);
        servers
            .iter()
            .copied()
            .filter(|server| !unused_servers.contains(server) && !is_excluded(map, *server))
            .collect()
    }
}

/// Returns the status of each group that is served under `map` by a server that satisfies `is_asked`.
pub(super) async fn fetch_group_statuses(
    connector: &Connector,
    map: &PoolMap,
    is_asked: impl Fn(ServerId) -> bool,
    timeout: Duration,
) -> Vec<GroupStatus> {
    let is_asked = |server| is_asked(server) && map.get_server(server).is_some_and(|entry| entry.state.is_up());
    list_served_groups(map, fetch_server_statuses(connector, map, is_asked, timeout).await)
}

/// Returns the answers of the reachable servers that satisfy `is_asked`.
async fn fetch_server_statuses(
    connector: &Connector,
    map: &PoolMap,
    is_asked: impl Fn(ServerId) -> bool,
    timeout: Duration,
) -> Vec<ServerStatus> {
    let deadline = Instant::now() + timeout;
    let fetch_status = async |entry: &ServerEntry| {
        let reply = connector.send_request(&entry.address, &Request::GetStatus, Payload::new());
        match timeout_at(deadline, reply).await.map(|reply| reply.map(|reply| reply.response)) {
            Ok(Ok(Response::Status(status))) => vec![*status],
            _ => Vec::new(),
        }
    };
    let servers = map.iter_servers().filter(|&(server, entry)| entry.is_reachable() && is_asked(server));
    let requests: Vec<_> = servers.map(|(_, entry)| fetch_status(entry)).collect();
    stream::iter(requests).buffer_unordered(REQUEST_COUNT_MAX).concat().await
}

fn list_served_groups(map: &PoolMap, reports: Vec<ServerStatus>) -> Vec<GroupStatus> {
    reports.into_iter().filter(|report| report.map_version == map.version).flat_map(|report| report.groups).collect()
}

/// Returns the servers whose losses the groups' leaders cannot know yet: they are reachable in `map`, but have not
/// answered, or have not reported a failed device.
fn list_unconfirmed_servers(map: &PoolMap, reports: &[ServerStatus], query_duration: Duration) -> BTreeSet<ServerId> {
    let reachable = map.iter_servers().filter(|(_, entry)| entry.is_reachable()).map(|(server, _)| server);
    let confirmed = reports.iter().filter(|report| report.inventory_report_age.is_none_or(|age| age > query_duration));
    &BTreeSet::from_iter(reachable) - &confirmed.map(|report| report.instance.server).collect()
}

fn is_reachable(map: &PoolMap, server: ServerId) -> bool {
    map.get_server(server).is_some_and(ServerEntry::is_reachable)
}

fn is_excluded(map: &PoolMap, server: ServerId) -> bool {
    map.get_server(server).is_some_and(|entry| entry.state == ServerState::Excluded)
}

pub(super) fn is_one_domain(map: &PoolMap, servers: &[ServerId]) -> bool {
    let names = servers.iter().map(|&server| map.get_server(server).map_or("", |entry| &entry.fault_domain));
    let names = BTreeSet::from_iter(names);
    names.len() == 1 && !names.contains("")
}

/// Returns whether the stripes that commit under `map` after the groups' reports survive the loss of `servers`.
async fn can_new_stripes_survive(map: &Arc<PoolMap>, servers: &[ServerId]) -> Result<bool> {
    let (placement, servers) = (Placement::new(map.clone()), servers.to_vec());
    run_computation(move || {
        (0..placement.get_map().parameters.group_count).all(|group| {
            placement.get_layout(GroupId(group)).count_holders_max(|member| servers.contains(member))
                <= PARITY_COUNT_MIN
        })
    })
    .await
}

/// Returns whether `server` is drained or rebuilt, and receives no new fragments.
fn is_unused(map: &PoolMap, groups: &[GroupStatus], server: ServerId) -> bool {
    map.get_server(server).is_some_and(|entry| matches!(entry.state, ServerState::Draining | ServerState::Down))
        && groups.iter().all(|group| !group.holders.contains(&server))
}

/// Refuses to make data of `group` unreadable, or to keep out a `Down` server whose return would make it readable.
fn check_group(
    map: &PoolMap,
    servers: &[ServerId],
    group: &GroupStatus,
    fragment_count_max: Option<usize>,
) -> Result<()> {
    let holders = group.holders.iter().copied();
    let removed: Vec<_> =
        holders.clone().filter(|&holder| servers.contains(&holder) && !is_excluded(map, holder)).collect();
    let missing_count = usize::from(group.missing_fragment_count_max);
    let reachable_count = removed.iter().filter(|&&server| is_reachable(map, server)).count();
    let excluded_count = holders.filter(|&holder| is_excluded(map, holder)).count();
    let loss_count = match reachable_count {
        // Other `Down` holders may still return with their data.
        0 => missing_count.min(removed.len() + excluded_count + group.damaged_holder_count as usize),
        _ => missing_count + reachable_count.min(fragment_count_max.unwrap_or(reachable_count)),
    };
    if removed.is_empty() || loss_count + group.unverified_holder_count as usize <= PARITY_COUNT_MIN {
        return Ok(());
    }
    if reachable_count == 0 && loss_count <= PARITY_COUNT_MIN {
        // A failure starts this verification in the groups that get a new leader.
        return Err(create_retried_refusal(group.group, "it has not verified its holders yet"));
    }
    Err(Error::InvalidArgument(format!(
        "servers {:?} hold data of group {}, which survives only {PARITY_COUNT_MIN} losses and has \
         {missing_count} missing fragments and {} unverified holders; exclude fewer servers, or run `epochstore wait` \
         until the rebuild has finished",
        removed.iter().map(|server| server.0).collect::<Vec<_>>(),
        group.group,
        group.unverified_holder_count
    )))
}

/// Returns a bound of the losses that `servers` are for one stripe of `group`, if they are of one tolerated fault domain.
/// With substitutes, that has more holders of the group than of any one stripe.
fn find_domain_fragment_count(placement: &Placement, servers: &[ServerId], group: &GroupStatus) -> Option<usize> {
    let is_bounded = group.concentrated_stripe_count == 0 && is_one_domain(placement.get_map(), servers);
    is_bounded
        .then(|| placement.count_members_per_domain(group.group))
        .filter(|count| (1..=PARITY_COUNT_MIN).contains(count))
}

/// Clients repeat the request until their timeout.
fn create_retried_refusal(group: GroupId, cause: &str) -> Error {
    Error::GroupNotReady { group, reason: format!("{cause}, so it may need the servers that are to be excluded") }
}

/// Keeps `Down` servers while a group is not served: it may wait for them, and their exclusion cannot help it.
fn check_down_servers(map: &PoolMap, servers: &[ServerId], groups: &[GroupStatus]) -> Result<()> {
    let mut entries = servers.iter().filter_map(|&server| map.get_server(server));
    let is_any_down = entries.any(|entry| entry.has_started() && entry.state == ServerState::Down);
    match find_unreported_group(map, groups) {
        Some(group) if is_any_down => Err(create_retried_refusal(group, "it has not reported its holders")),
        _ => Ok(()),
    }
}

pub(super) fn find_unreported_group(map: &PoolMap, groups: &[GroupStatus]) -> Option<GroupId> {
    let served_groups = BTreeSet::from_iter(groups.iter().map(|status| status.group));
    (0..map.parameters.group_count).map(GroupId).find(|group| !served_groups.contains(group))
}

/// Assumes that a group that did not report has data on every server that has ever started, except `unused_servers`.
fn check_unreported_groups(
    map: &PoolMap,
    servers: &[ServerId],
    unused_servers: &BTreeSet<ServerId>,
    unconfirmed_servers: &BTreeSet<ServerId>,
) -> Result<()> {
    let is_any_reachable = servers.iter().any(|&server| is_reachable(map, server));
    let lost = map.iter_servers().filter(|(server, entry)| {
        let has_failed = entry.state == ServerState::Down || unconfirmed_servers.contains(server);
        let is_absent = entry.state == ServerState::Excluded || is_any_reachable && has_failed;
        entry.has_started() && !unused_servers.contains(server) && (is_absent || servers.contains(server))
    });
    let lost: Vec<_> = lost.map(|(server, _)| server.0).collect();
    let is_new_loss = |&server: &ServerId| lost.contains(&server.0) && !is_excluded(map, server);
    if lost.len() <= PARITY_COUNT_MIN || !servers.iter().any(is_new_loss) {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!(
        "some groups are not served and may have data on servers {lost:?}, but data survives only \
         {PARITY_COUNT_MIN} losses; run `epochstore wait` first"
    )))
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{Incarnation, MapVersion, PoolId, PoolParameters};

    use super::*;

    /// Servers 0 and 1 are excluded, 2 is down, and 3 to 7 are up.
    fn build_map() -> PoolMap {
        let states = [ServerState::Excluded, ServerState::Excluded, ServerState::Down].into_iter();
        let servers = states.chain([ServerState::Up; 5]).map(|state| ServerEntry {
            address: String::new(),
            fault_domain: String::new(),
            state,
            incarnation: Incarnation(1),
            changed_version: MapVersion(1),
        });
        let parameters = PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: 8 };
        PoolMap { servers: servers.collect(), ..PoolMap::new(parameters) }
    }

    #[test]
    fn an_exclusion_follows_the_redundancy_that_a_group_reports() {
        for (holders, missing_count, unverified_count, servers, is_allowed) in [
            (3..7, 0, 0, 3..5, true),
            (3..7, 0, 0, 3..6, false),
            (3..7, 1, 0, 3..5, false),
            (3..7, 0, 1, 3..5, false),
            (1..7, 2, 0, 3..4, false),
            (1..7, 2, 0, 2..3, true),
            (1..7, 2, 0, 7..8, true),
            (0..7, 3, 0, 2..3, false),
            (0..7, 3, 0, 1..2, true),
        ] {
            let group = GroupStatus {
                holders: holders.map(ServerId).collect(),
                missing_fragment_count_max: missing_count,
                unverified_holder_count: unverified_count,
                ..GroupStatus::default()
            };
            let servers: Vec<_> = servers.map(ServerId).collect();
            assert_eq!(
                check_group(&build_map(), &servers, &group, None).is_ok(),
                is_allowed,
                "{servers:?} in {group:?}"
            );
        }
    }

    #[test]
    fn a_domain_with_substitutes_counts_as_the_fragments_of_one_stripe() {
        let (servers, mut map) = ([3, 4, 5].map(ServerId), build_map());
        map.servers.extend(vec![map.servers[7].clone(); 28]);
        (0..).zip(&mut map.servers[3..]).for_each(|(index, entry)| entry.fault_domain = format!("rack-{}", index / 3));
        map.parameters.initial_server_count = 36;
        let placement = Placement::new(Arc::new(map.clone()));
        for (concentrated_stripe_count, missing_fragment_count_max, is_allowed) in
            [(0, 0, true), (1, 0, false), (0, 1, false)]
        {
            let group = GroupStatus {
                holders: servers.into(),
                concentrated_stripe_count,
                missing_fragment_count_max,
                ..GroupStatus::default()
            };
            let fragment_count_max = find_domain_fragment_count(&placement, &servers, &group);
            assert_eq!(check_group(&map, &servers, &group, fragment_count_max).is_ok(), is_allowed, "{group:?}");
        }
    }

    #[test]
    fn a_down_server_is_kept_while_replaced_disks_may_make_it_the_third_loss() {
        for (missing_count, damaged_count, unverified_count, is_allowed) in
            [(3, 2, 0, false), (2, 1, 1, false), (1, 0, 2, false), (2, 1, 0, true), (2, 4, 0, true), (1, 0, 1, true)]
        {
            let group = GroupStatus {
                holders: (2..7).map(ServerId).collect(),
                missing_fragment_count_max: missing_count,
                damaged_holder_count: damaged_count,
                unverified_holder_count: unverified_count,
                ..GroupStatus::default()
            };
            assert_eq!(check_group(&build_map(), &[ServerId(2)], &group, None).is_ok(), is_allowed, "{group:?}");
            assert!(check_down_servers(&build_map(), &[ServerId(2)], &[group]).is_ok());
        }
        assert!(check_down_servers(&build_map(), &[ServerId(2)], &[]).is_err());
    }

    #[test]
    fn earlier_exclusions_count_while_a_group_does_not_report() {
        let check_exclusions = |unused: &[u32], unconfirmed: &[u32]| {
            let [unused, unconfirmed] = [unused, unconfirmed].map(|ids| ids.iter().copied().map(ServerId).collect());
            [1, 2, 3]
                .map(|server| check_unreported_groups(&build_map(), &[ServerId(server)], &unused, &unconfirmed).is_ok())
        };
        assert_eq!(check_exclusions(&[], &[]), [true, false, false]);
        assert_eq!(check_exclusions(&[0], &[]), [true, true, false]);
        assert_eq!(check_exclusions(&[0, 1], &[]), [true, true, true]);
        assert_eq!(check_exclusions(&[0, 1], &[4]), [true, true, false]);
    }
}
