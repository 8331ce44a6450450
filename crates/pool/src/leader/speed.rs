//! Commits the changes of the `SpeedPolicy`: into and out of the slow state, and out of `Returning`.
//!
//! A group adds a replica without a pause if its leader and two more replicas have the whole index. So with large indexes,
//! an index role moves only while no other one is being copied, and a returning server is a backup before it leads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::speed::{PolicyContext, SlowMark, choose_next_state};
use epochstore_membership::{FailureKind, RESPONSE_TIMEOUT_MIN};
use epochstore_placement::Placement;
use epochstore_protocol::timeouts::LEADER_TIMEOUT;
use epochstore_protocol::{GroupId, MapVersion, PoolMap, Result, ServerId, ServerState, SlowCause};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::Leader;
use super::membership::has_large_indexes;
use super::redundancy::fetch_group_statuses;
use super::table::run_computation;
use crate::detector::is_answering_within;
use crate::node::{Node, run_with_timeout};
use crate::{MembershipChange, PoolState};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The least interval between attempts at the changes that wait for the groups' indexes.
const ROLE_CHANGE_INTERVAL: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// Each set that is checked alone costs the layouts of all groups.
const CHECKED_SET_COUNT_MAX: usize = 32;

type StateChanges = Vec<(ServerId, ServerState)>;

impl Leader {
    /// The server repeats its report until the map agrees, so one can be dropped at any step.
    pub(crate) fn handle_speed_report(
        &self,
        node: &Node,
        server: ServerId,
        changed_version: MapVersion,
        cause: Option<SlowCause>,
    ) {
        let Ok(map) = self.get_map() else { return };
        self.speed_policy.lock().record_report(node.detector.delays.get_time(), &map, server, changed_version, cause);
        self.speed_requested.notify_one();
    }

    /// Notes that `late_servers` answer late. The monitor repeats its verdict in each round.
    pub(crate) fn handle_late_servers(&self, node: &Node, late_servers: &[ServerId]) {
        let Ok(map) = self.get_map() else { return };
        for &server in late_servers {
            self.speed_policy.lock().record_late_server(node.detector.delays.get_time(), &map, server);
        }
        self.speed_requested.notify_one();
    }

    pub(super) async fn maintain_speeds(&self, node: &Arc<Node>) {
        let mut role_change_time = Instant::now();
        loop {
            let has_requests = |map: Arc<PoolMap>| {
                self.speed_policy.lock().retain_current_requests(node.detector.delays.get_time(), &map)
            };
            if !self.get_map().is_ok_and(has_requests) {
                self.speed_requested.notified().await;
            }
            if let Err(error) = run_with_timeout(LEADER_TIMEOUT, self.change_speeds(node, &mut role_change_time)).await
            {
                tracing::debug!(%error, "cannot change the speed of servers");
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn change_speeds(&self, node: &Arc<Node>, role_change_time: &mut Instant) -> Result<()> {
        let (map, delays) = (self.get_map()?, &node.detector.delays);
        let (units, unused_servers) = (delays.get_units(&map), self.machine.read_state(PoolState::list_unused_servers));
        let context = PolicyContext {
            now: delays.get_time(),
            map: &map,
            units: &units,
            unused_servers: &unused_servers,
            is_congested: delays.is_pool_congested(),
            idle_duration: node.speed.get_idle_duration(),
        };
        let marks = self.speed_policy.lock().take_marks(context);
        if !marks.is_empty() {
            return self.commit_marks(node, map, marks).await;
        }
        let (slow_backups, returning_units) = {
            let policy = self.speed_policy.lock();
            (policy.list_slow_backups(&map), policy.list_returning_units(context))
        };
        if Instant::now() < *role_change_time || slow_backups.is_empty() && returning_units.is_empty() {
            return Ok(());
        }
        let result = self.change_roles(node, map, slow_backups, returning_units).await;
        *role_change_time = Instant::now() + ROLE_CHANGE_INTERVAL;
        result
    }

    async fn commit_marks(&self, node: &Node, map: Arc<PoolMap>, mut marks: Vec<SlowMark>) -> Result<()> {
        // Keeps a deposed leader, which may be the late one, from leaving verdicts in its log. A verdict on lateness has prompt
        // witnesses, and must not wait for a further round trip to late voters.
        if !marks.iter().all(|mark| self.speed_policy.lock().is_held_as_late(&map, mark.server)) {
            self.confirm_leadership().await?;
        }
        if has_large_indexes(node) {
            let map = map.clone();
            marks = run_computation(move || defer_shared_roles(&map, marks)).await?;
        }
        let mut changes = Vec::new();
        for SlowMark { server, state, .. } in marks {
            let Some(instance) = map.get_instance(server) else { continue };
            if state == ServerState::Down {
                tracing::warn!(%server, failure_kind = ?FailureKind::Late, "marking a server down");
                self.suspects.lock().record_exclusion(node.detector.delays.get_time(), instance, FailureKind::Late);
                changes.push(MembershipChange::MarkDown(instance));
                continue;
            } else if self.speed_policy.lock().is_held_as_late(&map, server) {
                tracing::warn!(%server, "marking a late server slow");
            } else {
                tracing::warn!(%server, ?state, "changing the speed of a server");
            }
            changes.push(MembershipChange::MarkSlow(instance, state));
        }
        self.commit_membership(changes).await
    }

    /// Commits those of the changes for which the groups are ready.
    async fn change_roles(
        &self,
        node: &Arc<Node>,
        map: Arc<PoolMap>,
        slow_backups: Vec<ServerId>,
        returning_units: Vec<Vec<ServerId>>,
    ) -> Result<()> {
        let get_entry = |server: ServerId| &map.servers[server.0 as usize];
        // A late server need not have evidence of that itself.
        let slow_servers = returning_units.iter().flatten().filter(|it| get_entry(**it).state == ServerState::Slow);
        let late_servers = join_all(slow_servers.map(async |&server| {
            (!is_answering_within(node, &get_entry(server).address, RESPONSE_TIMEOUT_MIN).await).then_some(server)
        }));
        let late_servers = Vec::from_iter(late_servers.await.into_iter().flatten());
        if !late_servers.is_empty() {
            self.handle_late_servers(node, &late_servers);
            return Ok(());
        }
        let is_copy_long = has_large_indexes(node);
        let choose_state = |server| match choose_next_state(get_entry(server).state, false)? {
            ServerState::SlowBackup if !is_copy_long => Some((server, ServerState::Recovered)),
            state => Some((server, state)),
        };
        let departures = slow_backups.into_iter().map(|server| vec![(server, ServerState::Slow)]);
        let returns = returning_units.into_iter().map(|unit| unit.into_iter().filter_map(choose_state).collect());
        let sets: Vec<StateChanges> = departures.chain(returns).collect();

        let (placement, all_changes) = (Arc::new(Placement::new(map.clone())), sets.concat());
        let old_placement = placement.clone();
        let leaders: BTreeSet<_> = run_computation(move || {
            let groups = list_changed_groups(&old_placement, &all_changes);
            groups.into_iter().filter_map(|(group, _)| old_placement.get_layout(group).get_leader()).collect()
        })
        .await?;
        let connector = node.create_connector();
        let statuses = fetch_group_statuses(&connector, &map, |leader| leaders.contains(&leader), STATUS_TIMEOUT).await;
        let ready_groups = BTreeSet::from_iter(statuses.iter().filter(|it| !it.has_witness).map(|it| it.group));
        let states = run_computation(move || select_changes(&placement, &ready_groups, &sets, is_copy_long)).await?;
        if states.is_empty() || self.get_map()?.version != map.version {
            return Ok(());
        }
        let changes = states.into_iter().filter_map(|(server, state)| {
            tracing::warn!(%server, ?state, "changing the speed of a server");
            if state != ServerState::Slow {
                self.speed_policy.lock().record_return(node.detector.delays.get_time(), server);
            }
            Some(MembershipChange::SetSpeed(map.get_instance(server)?, state))
        });
        self.commit_membership(changes.collect()).await
    }
}

fn apply_states(map: &PoolMap, states: impl IntoIterator<Item = (ServerId, ServerState)>) -> Placement {
    let mut map = map.clone();
    states.into_iter().for_each(|(server, state)| map.servers[server.0 as usize].state = state);
    Placement::new(Arc::new(map))
}

/// Makes a server `SlowBackup` first if it shares a group with a slow replica. Writers must not wait for that one's roles to
/// be copied.
fn defer_shared_roles(map: &PoolMap, mut marks: Vec<SlowMark>) -> Vec<SlowMark> {
    let slow_servers = map.iter_servers().map(|(server, _)| server).filter(|&server| map.is_slow(server));
    let mut slow_servers = BTreeSet::from_iter(slow_servers);
    let restored = apply_states(map, slow_servers.iter().map(|&server| (server, ServerState::SlowBackup)));
    let placement = apply_states(map, []);
    slow_servers.extend(marks.iter().filter(|mark| mark.is_failover).map(|mark| mark.server));
    for mark in marks.iter_mut().filter(|mark| !mark.is_failover) {
        let has_slow_replica = |group| restored.get_layout(group).replicas.iter().any(|it| slow_servers.contains(it));
        if placement.list_replicated_groups(mark.server).into_iter().any(has_slow_replica) {
            mark.state = ServerState::SlowBackup;
        }
        slow_servers.insert(mark.server);
    }
    marks
}

/// Returns the groups whose replicas or leader `states` change, each with its count of new replicas.
fn list_changed_groups(placement: &Placement, states: &[(ServerId, ServerState)]) -> Vec<(GroupId, usize)> {
    let next = apply_states(placement.get_map(), states.iter().copied());
    let groups = (0..placement.get_map().parameters.group_count).map(GroupId);
    let count_new_replicas = |group| {
        let (old, new) = (&placement.get_layout(group).replicas, &next.get_layout(group).replicas);
        (old != new).then(|| (group, new.iter().filter(|replica| !old.contains(replica)).count()))
    };
    groups.filter_map(count_new_replicas).collect()
}

/// Returns the changes of as many `sets` as change only `ready_groups`, by one replica each if `is_copy_long`. A set is
/// split only if it alone has several replicas of a group.
fn select_changes(
    placement: &Placement,
    ready_groups: &BTreeSet<GroupId>,
    sets: &[StateChanges],
    is_copy_long: bool,
) -> StateChanges {
    let check_changes = |states: &[(ServerId, ServerState)]| {
        let groups = list_changed_groups(placement, states);
        let is_ready = groups.iter().all(|(group, _)| ready_groups.contains(group));
        (is_ready, is_copy_long && groups.iter().any(|(_, new_count)| *new_count > 1))
    };
    if check_changes(&sets.concat()) == (true, false) {
        return sets.concat();
    }
    let mut selected = Vec::new();
    let first_index = rand::random_range(0..=sets.len().saturating_sub(1));
    for set in sets.iter().cycle().skip(first_index).take(sets.len().min(CHECKED_SET_COUNT_MAX)) {
        match check_changes(&[selected.as_slice(), set].concat()) {
            (true, false) => selected.extend(set),
            (true, true) if selected.is_empty() => {
                for &change in set.iter().take(CHECKED_SET_COUNT_MAX) {
                    selected.push(change);
                    if check_changes(&selected) != (true, false) {
                        selected.pop();
                    }
                }
            }
            _ => {}
        }
    }
    selected
}
