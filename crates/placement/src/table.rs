//! The preference lists of all groups, and the layouts that follow from them and the servers' states.

use std::cmp::Reverse;
use std::sync::{Arc, Mutex, OnceLock};

use epochstore_protocol::{GroupId, INDEX_REPLICA_COUNT, MEMBER_COUNT_MAX, PoolMap, ServerEntry, ServerId};

use crate::domains::FaultDomains;
use crate::extension::ExtensionState;
use crate::initial::Ring;
use crate::layout::GroupLayout;
use crate::slow_servers::{add_substitutes, choose_replicas};
use crate::spares::{SpareList, choose_first_spares};

/// The last table of an extended pool in this process. The replay of a large extension takes tens of milliseconds, and
/// most new maps have the same table or one with a few more servers. The cache changes no result.
static LAST_EXTENDED_TABLE: Mutex<Option<Arc<PreferenceTable>>> = Mutex::new(None);

/// The preference lists. They do not depend on the servers' states.
#[derive(Debug)]
pub(crate) struct PreferenceTable {
    domains: FaultDomains,
    ring: Ring,
    initial_server_count: usize,
    /// Per group, the members when all servers are up, then the servers that extensions displaced, latest first.
    rows: Vec<Vec<ServerId>>,
    extension: Option<ExtensionState>,
    /// Per group. A pool whose servers are all up never computes them.
    first_spares: OnceLock<Vec<SpareList>>,
}

impl PreferenceTable {
    pub(crate) fn get_or_compute(map: &PoolMap) -> Arc<Self> {
        let (domains, group_count) = (FaultDomains::new(map), usize::from(map.parameters.group_count));
        let initial_server_count = map.servers.len().min(map.parameters.initial_server_count as usize);
        let ring = Ring::new(&domains, initial_server_count);
        // Added servers change no list before they start, so no data moves twice.
        let server_count = map.servers.iter().rposition(ServerEntry::has_started).map_or(0, |index| index + 1);
        if server_count <= initial_server_count {
            let rows = ring.compute_members(group_count);
            return Arc::new(Self {
                domains,
                ring,
                initial_server_count,
                rows,
                extension: None,
                first_spares: OnceLock::new(),
            });
        }
        // The lock is never waited for, because a forked process can inherit it in the locked state.
        let cached_table = LAST_EXTENDED_TABLE.try_lock().ok().and_then(|table| table.clone());
        let mut state = None;
        if let Some(table) = &cached_table
            && (table.initial_server_count, table.rows.len()) == (initial_server_count, group_count)
            && domains.starts_with(&table.domains)
            && let Some(cached_state) = table.extension.as_ref().filter(|state| state.server_count <= server_count)
        {
            if cached_state.server_count == server_count && table.domains == domains {
                return table.clone();
            }
            state = Some(cached_state.clone());
        }
        let mut state = state.unwrap_or_else(|| ExtensionState::new(&ring, group_count, initial_server_count));
        state.add_servers(&domains, server_count);
        let mut rows = state.rows.clone();
        if state.get_domain_member_count_max() > 1 {
            rows.iter_mut().for_each(|row| interleave_domains(row, &domains));
        }
        let table = Arc::new(Self {
            domains,
            ring,
            initial_server_count,
            rows,
            extension: Some(state),
            first_spares: OnceLock::new(),
        });
        if let Ok(mut cached_table) = LAST_EXTENDED_TABLE.try_lock() {
            *cached_table = Some(table.clone());
        }
        table
    }

    pub(crate) fn get_domains(&self) -> &FaultDomains {
        &self.domains
    }

    /// Returns `false` only if `server` is certainly no index replica of `group`. Much cheaper than the layout.
    pub(crate) fn may_replicate(&self, group: GroupId, server: ServerId, map: &PoolMap) -> bool {
        let is_preferred = |member: ServerId| map.servers[member.0 as usize].state.is_up() && !map.is_slow(member);
        let mut up_members = self.split_row(group).0.iter().filter(|&&member| member == server || is_preferred(member));
        (0..INDEX_REPLICA_COUNT).any(|_| up_members.next().is_none_or(|&member| member == server))
    }

    pub(crate) fn compute_layout(&self, group: GroupId, map: &PoolMap) -> GroupLayout {
        let is_up = |server: ServerId| map.servers[server.0 as usize].state.is_up();
        let preferred = self.split_row(group).0;
        let mut ranked: Vec<_> = preferred.iter().copied().filter(|&server| is_up(server)).collect();
        let survivor_count = ranked.len();
        if survivor_count < preferred.len() {
            self.add_spares(group, &mut ranked, is_up);
        }
        let mut spares = ranked[survivor_count..].iter().copied();
        let members = preferred.iter().filter_map(|&server| if is_up(server) { Some(server) } else { spares.next() });
        let mut layout = GroupLayout::new(members.collect(), choose_replicas(map, ranked));
        add_substitutes(&mut layout, map, &self.domains, self.iter_spares(group, &[]));
        layout
    }

    /// Fills `members` up to the group's width. The limit per fault domain rises only when no spare satisfies it.
    fn add_spares(&self, group: GroupId, members: &mut Vec<ServerId>, is_up: impl Fn(ServerId) -> bool) {
        let width = self.split_row(group).0.len();
        let choose_spares =
            || choose_first_spares(&self.ring, &self.domains, self.rows.len(), self.initial_server_count);
        let first_spares = &self.first_spares.get_or_init(choose_spares)[usize::from(group.0)];
        let extended_limit = self.extension.as_ref().map(ExtensionState::get_domain_member_count_max);
        for domain_member_count_max in extended_limit.unwrap_or(self.ring.get_domain_member_count_max()).. {
            let mut has_rejected_spare = false;
            for spare in self.iter_spares(group, first_spares) {
                if members.len() == width {
                    return;
                }
                if is_up(spare) && !members.contains(&spare) {
                    if self.domains.count_in_domain(members, spare) < domain_member_count_max {
                        members.push(spare);
                    } else {
                        has_rejected_spare = true;
                    }
                }
            }
            if !has_rejected_spare {
                return;
            }
        }
    }

    /// Iterates over the rest of the preference list. It contains every server, some of them twice. Substitutes
    /// need no `first_spares`, because a stripe rotates among many of them.
    fn iter_spares<'a>(&'a self, group: GroupId, first_spares: &'a [ServerId]) -> impl Iterator<Item = ServerId> + 'a {
        let first_added = self.initial_server_count;
        let added_count = self.domains.get_server_count() - first_added;
        let start = usize::from(group.0);
        let added = (0..added_count).map(move |index| ServerId((first_added + (start + index) % added_count) as u32));
        self.split_row(group).1.iter().chain(first_spares).copied().chain(self.ring.iter_spares(start)).chain(added)
    }

    /// Returns a group's preferred members and its displaced servers.
    fn split_row(&self, group: GroupId) -> (&[ServerId], &[ServerId]) {
        let row = &self.rows[usize::from(group.0)];
        row.split_at(row.len().min(MEMBER_COUNT_MAX))
    }
}

/// Orders the members that are no index replicas so that a fault domain recurs as late as possible. A narrow stripe is
/// stored on consecutive members, and the fifth member succeeds a failed replica.
fn interleave_domains(row: &mut [ServerId], domains: &FaultDomains) {
    let member_count = row.len().min(MEMBER_COUNT_MAX);
    for slot in INDEX_REPLICA_COUNT..member_count {
        let get_cost = |&other: &usize| {
            let domain = domains.get_domain(row[other]);
            let last_slot = row[..slot].iter().rposition(|&member| domains.get_domain(member) == domain);
            (Reverse(domains.count_in_domain(&row[slot..member_count], row[other])), last_slot)
        };
        let chosen_slot = (slot..member_count).min_by_key(get_cost).unwrap_or(slot);
        row[slot..=chosen_slot].rotate_right(1);
    }
}
