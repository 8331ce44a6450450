//! Computes the changes of the placement table, which only the pool service's leader needs.
//!
//! The rows are balanced over the servers that the administrator has assigned, whether they are up or not. A server that
//! is down thus keeps its slots, and gets them back when it returns. Only the spares that have them meanwhile are balanced
//! over the servers that are up. See `journal/placement-table.md`.

use std::sync::Arc;

use epochstore_protocol::{
    DomainLimits, GroupId, INDEX_REPLICA_COUNT, MEMBER_COUNT_MAX, PoolMap, ServerId, ServerState, TableChange, TableRow,
};

use crate::Placement;
use crate::balancer::{Balancer, MoveCost};
use crate::domain_tolerance::{defer_surplus_servers, has_had_tolerance, has_joined, is_removed};
use crate::preferences::{PreferenceTable, interleave_domains};
use crate::shares::{Shares, TOLERANT_DOMAIN_LIMIT, list_weights};

/// Returns the table with which `map`, which has none, keeps its layouts.
pub fn create_first_table(map: &PoolMap) -> TableChange {
    let preferences = PreferenceTable::get_or_compute(map);
    let rows = list_rows(map, &preferences);
    create_change(map, get_domain_limits(map, &preferences, &rows), rows)
}

/// Returns the next change that the table of `map` needs, if there is one. `is_assigned` tells whether a server is
/// neither drained nor excluded. `parity_count` is the highest of any container: groups that survive the loss of a fault
/// domain with that many parities continue to do so, at any imbalance.
///
/// A change replaces at most one index replica of a group, or else makes a backup its leader, so that a failover needs no
/// copy of the index. It does neither in a group that does not satisfy `is_ready`.
pub fn plan_table_change(
    map: &Arc<PoolMap>,
    parity_count: usize,
    is_assigned: impl Fn(ServerId) -> bool,
    is_ready: impl Fn(GroupId) -> bool,
) -> Option<TableChange> {
    let placement = Placement::new(map.clone());
    let preferences = placement.get_table();
    let mut weights = list_weights(map, |server| is_assigned(server) && has_joined(map, server));
    let has_had_tolerance = has_had_tolerance(map, preferences);
    if has_had_tolerance && map.iter_servers().any(|(server, _)| is_assigned(server) && !has_joined(map, server)) {
        defer_surplus_servers(map, preferences, &mut weights);
    }
    let old_rows = list_rows(map, preferences);
    let old_limits = get_domain_limits(map, preferences, &old_rows);
    let shares = Shares::new(&weights, preferences.get_domains(), old_rows.len(), MEMBER_COUNT_MAX);
    if shares.width == 0 {
        return None;
    }
    let groups = (0..map.parameters.group_count).map(GroupId);
    let mut step = Step {
        shares,
        active_replicas: groups.clone().map(|group| placement.get_layout(group).replicas.clone()).collect(),
        is_ready: groups.map(&is_ready).collect(),
        limits: old_limits,
        rows: old_rows.clone(),
    };
    step.remove_unassigned_servers();
    step.balance_members(has_had_tolerance, parity_count);
    step.balance_replicas(map, &old_rows);
    if step.rows == old_rows {
        step.balance_leaders();
    }
    let Step { limits, mut rows, .. } = step;
    for row in &mut rows {
        row.spares.retain(|(member, spare)| row.members.contains(member) && !row.members.contains(spare));
    }
    keep_active_replicas(&placement, limits, &mut rows, is_ready);
    // A pool that is still starting needs no spares.
    if shares.iter_servers().all(|server| map.servers[server.0 as usize].has_started()) {
        balance_spares(map, limits, parity_count, &mut rows);
    }
    (rows != old_rows || preferences.is_replayed() || map.table.is_some() && limits != old_limits)
        .then(|| create_change(map, limits, rows))
}

/// Returns whether `change` keeps the members and the index replicas of every row of `map`.
pub fn changes_only_spares(map: &PoolMap, change: &TableChange) -> bool {
    let preferences = PreferenceTable::get_or_compute(map);
    !preferences.is_replayed()
        && change.rows.iter().all(|(group, row)| {
            let old_row = preferences.get_row(*group);
            old_row.members == row.members && old_row.replicas == row.replicas
        })
}

/// Returns the `Recovered` servers if `change` takes a slot from a server that is not removed. They must become `Up`
/// with it, or that server would be a substitute and keep the fragments that the change is to move.
pub fn list_reinstated_servers(map: &PoolMap, change: &TableChange) -> Vec<ServerId> {
    let preferences = PreferenceTable::get_or_compute(map);
    let displaces_server = change.rows.iter().any(|(group, row)| {
        preferences.get_row(*group).members.iter().any(|&old| !row.members.contains(&old) && !is_removed(map, old))
    });
    let servers = map.iter_servers().filter(|(_, entry)| displaces_server && entry.state == ServerState::Recovered);
    servers.map(|(server, _)| server).collect()
}

/// Returns `map` after all changes that its table needs.
pub fn compute_final_map(map: PoolMap, parity_count: usize, is_assigned: impl Fn(ServerId) -> bool) -> Arc<PoolMap> {
    let mut map = Arc::new(map);
    while let Some(change) = plan_table_change(&map, parity_count, &is_assigned, |_| true) {
        Arc::make_mut(&mut map).change_table(&change).expect("a planned change is valid");
    }
    map
}

/// Returns the rows of `map`, each with the spares that it uses now. Recording those keeps them through a change.
fn list_rows(map: &PoolMap, preferences: &PreferenceTable) -> Vec<TableRow> {
    let create_row = |group| {
        let mut row = preferences.get_row(group).to_row();
        let slots = row.members.iter().zip(preferences.fill_slots(group, map));
        row.spares = slots.filter_map(|(&member, server)| Some((member, server.filter(|&it| it != member)?))).collect();
        row
    };
    (0..map.parameters.group_count).map(GroupId).map(create_row).collect()
}

fn get_domain_limits(map: &PoolMap, preferences: &PreferenceTable, rows: &[TableRow]) -> DomainLimits {
    map.table.as_ref().map(|table| table.get_domain_limits()).unwrap_or_else(|| {
        let replica_counts = rows.iter().map(|row| preferences.get_domains().count_in_largest_domain(&row.replicas));
        DomainLimits {
            member_count_max: preferences.get_domain_member_count_max() as u8,
            replica_count_max: replica_counts.max().unwrap_or(1) as u8,
        }
    })
}

/// Returns the change that gives the table of `map` these `rows`.
fn create_change(map: &PoolMap, domain_limits: DomainLimits, rows: Vec<TableRow>) -> TableChange {
    let mut change = TableChange { map_version: map.version, domain_limits, rows: Vec::new() };
    // The rows that a new table omits are those of the pool's creation.
    let recorded = PreferenceTable::get_or_compute(&apply_change(map, &change));
    let rows = (0..).map(GroupId).zip(rows);
    change.rows = rows.filter(|(group, row)| *row != recorded.get_row(*group).to_row()).collect();
    change
}

fn apply_change(map: &PoolMap, change: &TableChange) -> PoolMap {
    let mut map = map.clone();
    map.change_table(change).expect("a planned change is valid");
    map
}

/// The rows while one change is computed.
struct Step<'a> {
    /// Of the members.
    shares: Shares<'a>,
    /// Per group, the index replicas of its current layout.
    active_replicas: Vec<Vec<ServerId>>,
    /// Per group, whether one of those can still be replaced.
    is_ready: Vec<bool>,
    limits: DomainLimits,
    rows: Vec<TableRow>,
}

impl Step<'_> {
    fn get_index_cost(&self, group: usize) -> MoveCost {
        if self.is_ready[group] { MoveCost::Index } else { MoveCost::Deferred }
    }

    /// Gives their slots to the servers that have them in the current layouts.
    fn remove_unassigned_servers(&mut self) {
        for (row, active_replicas) in self.rows.iter_mut().zip(&self.active_replicas) {
            let find_spare = |member| row.spares.iter().find(|(other, _)| *other == member).map(|(_, spare)| *spare);
            let servers = row.members.iter().map(|&member| [Some(member), find_spare(member)].into_iter().flatten());
            row.members = servers.filter_map(|mut servers| servers.find(|&it| self.shares.has_weight(it))).collect();
            // A short row gains the servers that its layout already has.
            for &replica in active_replicas {
                if row.members.len() < self.shares.width
                    && self.shares.has_weight(replica)
                    && !row.members.contains(&replica)
                {
                    row.members.push(replica);
                }
            }
            row.replicas.retain(|&replica| self.shares.has_weight(replica));
            complete_replicas(row, active_replicas);
        }
    }

    /// A recorded limit that survives the loss of a fault domain stays even while the rows cannot satisfy it.
    fn balance_members(&mut self, has_had_tolerance: bool, parity_count: usize) {
        let old_limit = usize::from(self.limits.member_count_max);
        let recorded_limit_max = match has_had_tolerance {
            true => TOLERANT_DOMAIN_LIMIT,
            false if old_limit <= parity_count => parity_count,
            false => MEMBER_COUNT_MAX,
        };
        let limit = self.shares.choose_member_limit(recorded_limit_max.min(old_limit), parity_count);
        self.limits.member_count_max = limit.min(recorded_limit_max) as u8;
        let get_cost = |group: usize, server| {
            let row = &self.rows[group];
            if row.replicas.contains(&server) || self.active_replicas[group].contains(&server) {
                self.get_index_cost(group)
            } else if row.spares.iter().any(|(_, spare)| *spare == server) {
                MoveCost::Free
            } else {
                MoveCost::Data
            }
        };
        let members = self.rows.iter().map(|row| row.members.clone()).collect();
        let members = Balancer::new(self.shares, limit, None, members, get_cost).balance_rows(0);
        for (group, (row, mut members)) in self.rows.iter_mut().zip(members).enumerate() {
            let is_removed = |server: &ServerId| row.members.contains(server) && !members.contains(server);
            self.is_ready[group] &= !row.replicas.iter().chain(&self.active_replicas[group]).any(is_removed);
            let additions = Vec::from_iter(members.iter().copied().filter(|member| !row.members.contains(member)));
            if limit > TOLERANT_DOMAIN_LIMIT && !additions.is_empty() {
                interleave_domains(&mut members, 1, self.shares.domains);
            }
            row.members = members;
            row.replicas.retain(|replica| row.members.contains(replica));
            complete_replicas(row, &[&self.active_replicas[group][..], &additions].concat());
        }
    }

    /// A pool whose members do not change keeps its limit, so that an upgrade alone copies no index.
    ///
    /// A server that is down or slow gains no index replica, which [`keep_active_replicas`] could take away again forever.
    fn balance_replicas(&mut self, map: &PoolMap, old_rows: &[TableRow]) {
        let has_new_members = self.rows.iter().zip(old_rows).any(|(row, old_row)| row.members != old_row.members);
        let shares = Shares { width: self.shares.width.min(INDEX_REPLICA_COUNT), ..self.shares };
        if has_new_members {
            self.limits.replica_count_max = shares.choose_domain_limit(self.limits.replica_count_max.into()) as u8;
        }
        let get_cost = |group: usize, server| {
            let is_stored = self.active_replicas[group].contains(&server) || old_rows[group].replicas.contains(&server);
            if is_stored { self.get_index_cost(group) } else { MoveCost::Free }
        };
        let list_candidates = |row: &TableRow| {
            let is_active = |state: ServerState| state.is_up() && state != ServerState::Slow;
            let members = row.members.iter().copied();
            members
                .filter(|member| is_active(map.servers[member.0 as usize].state) || row.replicas.contains(member))
                .collect()
        };
        let (candidates, replicas): (Vec<Vec<_>>, _) =
            self.rows.iter().map(|row| (list_candidates(row), row.replicas.clone())).unzip();
        let balancer =
            Balancer::new(shares, self.limits.replica_count_max.into(), Some(&candidates), replicas, get_cost);
        for (row, replicas) in self.rows.iter_mut().zip(balancer.balance_rows(0)) {
            // A new replica is the last, so it does not lead.
            row.replicas.retain(|replica| replicas.contains(replica));
            complete_replicas(row, &replicas);
        }
    }

    fn balance_leaders(&mut self) {
        let list_candidates = |(row, active_replicas): (&TableRow, &Vec<ServerId>)| {
            row.replicas.iter().copied().filter(|replica| active_replicas.contains(replica)).collect()
        };
        let candidates = Vec::from_iter(self.rows.iter().zip(&self.active_replicas).map(list_candidates));
        let leaders = self.rows.iter().map(|row| row.replicas[..1].to_vec()).collect();
        let get_cost = |group, _| self.get_index_cost(group);
        let balancer = Balancer::new(Shares { width: 1, ..self.shares }, 1, Some(&candidates), leaders, get_cost);
        for (row, leader) in self.rows.iter_mut().zip(balancer.balance_rows(0)) {
            row.replicas.sort_by_key(|replica| !leader.contains(replica));
        }
    }
}

/// Fills the replicas of `row` with its members, of which those in `preferred` come first.
fn complete_replicas(row: &mut TableRow, preferred: &[ServerId]) {
    for server in preferred.iter().chain(&row.members) {
        if row.replicas.len() < INDEX_REPLICA_COUNT && row.members.contains(server) && !row.replicas.contains(server) {
            row.replicas.push(*server);
        }
    }
}

/// The members that act for down or slow replicas follow the order of the row, which a change can alter. A row whose layout
/// would thus gain too many replicas, or a leader without the index, names its active replicas instead.
fn keep_active_replicas(
    old: &Placement,
    limits: DomainLimits,
    rows: &mut [TableRow],
    is_ready: impl Fn(GroupId) -> bool,
) {
    let new =
        Placement::new(Arc::new(apply_change(old.get_map(), &create_change(old.get_map(), limits, rows.to_vec()))));
    for (group, row) in (0..).map(GroupId).zip(rows) {
        let [active, planned] = [old, &new].map(|placement| &placement.get_layout(group).replicas);
        let added_count = planned.iter().filter(|replica| !active.contains(replica)).count();
        if added_count > usize::from(is_ready(group)) || planned.first().is_some_and(|leader| !active.contains(leader))
        {
            row.replicas.clear();
            complete_replicas(row, &[&active[..], planned].concat());
        }
    }
}

/// Moves spares from the servers that are above the tolerated level. A lower imbalance is not worth a map version.
fn balance_spares(map: &PoolMap, limits: DomainLimits, parity_count: usize, rows: &mut Vec<TableRow>) {
    let keeps_slots = |server: ServerId| map.keeps_slots(server);
    if rows.iter().all(|row| row.members.iter().copied().all(keeps_slots)) {
        return;
    }
    let placement = Placement::new(Arc::new(apply_change(map, &create_change(map, limits, rows.clone()))));
    let preferences = placement.get_table();
    *rows = list_rows(placement.get_map(), preferences);
    let weights = list_weights(map, keeps_slots);
    let shares = Shares::new(&weights, preferences.get_domains(), rows.len(), MEMBER_COUNT_MAX);
    let get_cost = |group: usize, server| {
        let group_id = GroupId(group as u16);
        let recorded_row = map.table.as_ref().and_then(|table| table.get_row(group_id));
        if !rows[group].spares.iter().any(|(_, spare)| *spare == server)
            || placement.get_layout(group_id).replicas.contains(&server)
        {
            MoveCost::Fixed
        } else if recorded_row.is_some_and(|row| row.spares.iter().any(|(_, spare)| *spare == server)) {
            MoveCost::Data
        } else {
            MoveCost::Free
        }
    };
    let members = placement.list_slot_rows();
    // Layouts can survive the loss of a fault domain under a higher limit too, if servers of a large one are down.
    let member_count_max = members.iter().map(|row| shares.domains.count_in_largest_domain(row)).max().unwrap_or(0);
    let tolerant_limit = [TOLERANT_DOMAIN_LIMIT, parity_count].into_iter().find(|&limit| member_count_max <= limit);
    let limit = shares.choose_domain_limit(limits.member_count_max.into()).max(limits.member_count_max.into());
    let limit = limit.min(tolerant_limit.unwrap_or(limit));
    let tolerated_level = shares.compute_tolerated_level();
    let balance_rows =
        |limit| Balancer::new(shares, limit, None, members.clone(), get_cost).balance_rows(tolerated_level);
    let mut balanced = balance_rows(limit);
    // With the other slots fixed, the limit that would do for whole rows can leave the spares no choice.
    if limit != TOLERANT_DOMAIN_LIMIT
        && Some(limit) != tolerant_limit
        && shares.compute_highest_level(&shares.count_loads(&balanced)) > tolerated_level
    {
        balanced = balance_rows(limit + 1);
    }
    for ((row, members), balanced) in rows.iter_mut().zip(members).zip(balanced) {
        for (_, spare) in &mut row.spares {
            *spare = members.iter().position(|member| member == spare).map_or(*spare, |slot| balanced[slot]);
        }
    }
}
