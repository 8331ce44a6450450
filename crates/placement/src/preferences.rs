//! The preference lists of all groups, and the layouts that follow from them and the servers' states.

use std::cmp::Reverse;
use std::sync::{Arc, Mutex, OnceLock};

use epochstore_protocol::{
    GroupId, INDEX_REPLICA_COUNT, MEMBER_COUNT_MAX, PARITY_COUNT_MIN, PlacementTable, PoolMap, SERVER_COUNT_MIN,
    ServerEntry, ServerId, TableRow,
};

use crate::domain_tolerance::is_extension_incomplete;
use crate::domains::FaultDomains;
use crate::extension::ExtensionState;
use crate::initial::Ring;
use crate::layout::GroupLayout;
use crate::shares::TOLERANT_DOMAIN_LIMIT;
use crate::slow_servers::choose_replicas;
use crate::spares::{SpareList, choose_first_spares};
use crate::substitutes::{SubstituteOrder, add_substitutes, choose_substitutes, list_light_members};

/// The last lists of an extended pool without a table in this process. The replay of a large extension takes tens of milliseconds, and
/// most new maps have the same table or one with a few more servers. The cache changes no result.
static LAST_EXTENDED_TABLE: Mutex<Option<Arc<PreferenceTable>>> = Mutex::new(None);

/// The preference lists. They do not depend on the servers' states.
#[derive(Debug)]
pub(crate) struct PreferenceTable {
    domains: Arc<FaultDomains>,
    /// The servers in the order in which they become spares. Those from `ring_server_count` on follow them.
    ring: Ring,
    ring_server_count: usize,
    /// Per group that `table` has no row for, the members when all servers are up. Without a table, the servers that
    /// extensions displaced follow them, latest first.
    rows: Vec<Vec<ServerId>>,
    table: Option<Arc<PlacementTable>>,
    domain_member_count_max: usize,
    /// Present in a pool that was extended before disk format 6, until it has a table.
    extension: Option<ExtensionState>,
    /// Per group. A pool whose servers are all up never computes them.
    first_spares: OnceLock<Vec<SpareList>>,
    substitute_order: OnceLock<SubstituteOrder>,
}

/// A [`TableRow`] that borrows its lists.
#[derive(Clone, Copy)]
pub(crate) struct RowView<'a> {
    pub members: &'a [ServerId],
    pub replicas: &'a [ServerId],
    pub spares: &'a [(ServerId, ServerId)],
}

impl RowView<'_> {
    pub(crate) fn to_row(self) -> TableRow {
        TableRow { members: self.members.to_vec(), replicas: self.replicas.to_vec(), spares: self.spares.to_vec() }
    }

    /// Iterates over the members in the order in which they become index replicas.
    fn iter_ranked_members(self) -> impl Iterator<Item = ServerId> {
        let others = self.members.iter().filter(move |member| !self.replicas.contains(member));
        self.replicas.iter().chain(others).copied()
    }
}

impl PreferenceTable {
    pub(crate) fn get_or_compute(map: &PoolMap) -> Arc<Self> {
        let (domains, group_count) = (Arc::new(FaultDomains::new(map)), usize::from(map.parameters.group_count));
        let initial_server_count = map.servers.len().min(map.parameters.initial_server_count as usize);
        let ring = Ring::new(&domains, initial_server_count);
        if let Some(table) = &map.table {
            // A server joins the ring with its first slot, so only a change of the table changes the spares.
            let rows = (0..map.parameters.group_count).filter_map(|group| table.get_row(GroupId(group)));
            let members = rows.flat_map(|row| &row.members);
            let ring_server_count =
                members.fold(initial_server_count, |count, member| count.max(member.0 as usize + 1));
            return Arc::new(Self {
                rows: ring.compute_members(group_count),
                ring: if ring_server_count == initial_server_count {
                    ring
                } else {
                    Ring::new(&domains, ring_server_count)
                },
                ring_server_count,
                domains,
                table: Some(table.clone()),
                domain_member_count_max: table.get_domain_limits().member_count_max.into(),
                extension: None,
                first_spares: OnceLock::new(),
                substitute_order: OnceLock::new(),
            });
        }
        // Added servers change no list before they start, so no data moves twice.
        let server_count = map.servers.iter().rposition(ServerEntry::has_started).map_or(0, |index| index + 1);
        if server_count <= initial_server_count {
            let rows = ring.compute_members(group_count);
            return Arc::new(Self {
                domains,
                domain_member_count_max: ring.get_domain_member_count_max(),
                ring,
                ring_server_count: initial_server_count,
                rows,
                table: None,
                extension: None,
                first_spares: OnceLock::new(),
                substitute_order: OnceLock::new(),
            });
        }
        // The lock is never waited for, because a forked process can inherit it in the locked state.
        let cached_table = LAST_EXTENDED_TABLE.try_lock().ok().and_then(|table| table.clone());
        let mut state = None;
        if let Some(table) = &cached_table
            && (table.ring_server_count, table.rows.len()) == (initial_server_count, group_count)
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
            rows.iter_mut().for_each(|row| interleave_domains(row, INDEX_REPLICA_COUNT, &domains));
        }
        let table = Arc::new(Self {
            domains,
            ring,
            ring_server_count: initial_server_count,
            rows,
            table: None,
            domain_member_count_max: state.get_domain_member_count_max(),
            extension: Some(state),
            first_spares: OnceLock::new(),
            substitute_order: OnceLock::new(),
        });
        if let Ok(mut cached_table) = LAST_EXTENDED_TABLE.try_lock() {
            *cached_table = Some(table.clone());
        }
        table
    }

    pub(crate) fn get_domains(&self) -> &FaultDomains {
        &self.domains
    }

    pub(crate) fn get_domain_member_count_max(&self) -> usize {
        self.domain_member_count_max
    }

    /// Returns whether the lists come from the replay of an extension.
    pub(crate) fn is_replayed(&self) -> bool {
        self.extension.is_some()
    }

    pub(crate) fn get_row(&self, group: GroupId) -> RowView<'_> {
        if let Some(TableRow { members, replicas, spares }) = self.table.as_ref().and_then(|table| table.get_row(group))
        {
            return RowView { members, replicas, spares };
        }
        let members = self.split_row(group).0;
        RowView { members, replicas: &members[..members.len().min(INDEX_REPLICA_COUNT)], spares: &[] }
    }

    /// Returns `false` only if `server` is certainly no index replica of `group`. Much cheaper than the layout.
    pub(crate) fn may_replicate(&self, group: GroupId, server: ServerId, map: &PoolMap) -> bool {
        let is_preferred = |member: ServerId| map.servers[member.0 as usize].state.is_up() && !map.is_slow(member);
        let ranked = self.get_row(group).iter_ranked_members();
        let mut up_members = ranked.filter(|&member| member == server || is_preferred(member));
        (0..INDEX_REPLICA_COUNT).any(|_| up_members.next().is_none_or(|member| member == server))
    }

    pub(crate) fn compute_layout(&self, group: GroupId, map: &PoolMap) -> GroupLayout {
        let is_up = |server: &ServerId| map.servers[server.0 as usize].state.is_up();
        let (row, members) = (self.get_row(group), self.list_slot_servers(group, map));
        let spares = members.iter().copied().filter(|member| !row.members.contains(member));
        let ranked = row.iter_ranked_members().chain(spares).filter(is_up).collect();
        let mut layout = GroupLayout::new(members, choose_replicas(map, ranked));
        layout.domains = Some(self.domains.clone());
        let order = self.substitute_order.get_or_init(|| SubstituteOrder::new(&self.domains));
        let substitutes = choose_substitutes(map, &self.domains, row.members, order.iter_servers(group));
        add_substitutes(&mut layout, map, &self.domains, substitutes, self.iter_spares(group, &[]));
        layout.light_members = list_light_members(&layout.members, layout.get_regular_members(), map);
        layout
    }

    /// Returns the regular members of `group`, and in their slots the servers that are stopped for maintenance.
    pub(crate) fn list_slot_servers(&self, group: GroupId, map: &PoolMap) -> Vec<ServerId> {
        self.fill_slots(group, map).into_iter().flatten().collect()
    }

    /// Returns the server in the slot of each member of the row. Servers that a short row does not have yet follow.
    /// A server that is stopped for maintenance counts as up.
    pub(crate) fn fill_slots(&self, group: GroupId, map: &PoolMap) -> Vec<Option<ServerId>> {
        let is_up = |server: ServerId| map.keeps_slots(server);
        let row = self.get_row(group);
        let mut slots = Vec::from_iter(row.members.iter().map(|&member| is_up(member).then_some(member)));
        if self.table.is_some() {
            slots.resize(slots.len().max(map.servers.len().min(MEMBER_COUNT_MAX)), None);
        }
        if !slots.contains(&None) {
            return slots;
        }
        let mut members = Vec::from_iter(slots.iter().flatten().copied());
        // A short row exceeds a tolerant limit only to stay writable. The rest of the extension will make room.
        let is_growth_limited = row.members.len() < slots.len()
            && self.domain_member_count_max <= TOLERANT_DOMAIN_LIMIT
            && self.domains.count_in_largest_domain(row.members) <= TOLERANT_DOMAIN_LIMIT
            && is_extension_incomplete(map);
        // The recorded spares may exceed the limit together, but not beside a member that has returned since.
        let is_limit_enforced = is_growth_limited || row.spares.iter().any(|&(member, _)| is_up(member));
        let recorded_limit = self.domain_member_count_max.max(PARITY_COUNT_MIN);
        for &(member, spare) in row.spares {
            if let Some(slot) = row.members.iter().position(|&other| other == member)
                && slots[slot].is_none()
                && is_up(spare)
                && !members.contains(&spare)
                && (!is_limit_enforced || self.domains.count_in_domain(&members, spare) < recorded_limit)
            {
                slots[slot] = Some(spare);
                members.push(spare);
            }
        }
        let filled_count = members.len();
        if is_growth_limited {
            self.add_spares(group, &mut members, SERVER_COUNT_MIN.min(slots.len()), MEMBER_COUNT_MAX, is_up);
            self.add_spares(group, &mut members, slots.len(), TOLERANT_DOMAIN_LIMIT, is_up);
        } else if filled_count < slots.len() {
            self.add_spares(group, &mut members, slots.len(), MEMBER_COUNT_MAX, is_up);
        }
        let vacant_slots = slots.iter_mut().filter(|slot| slot.is_none());
        vacant_slots.zip(&members[filled_count..]).for_each(|(slot, &spare)| *slot = Some(spare));
        slots
    }

    /// Fills `members` up to `width`. The limit per fault domain rises only when no spare satisfies it, and at most to
    /// `domain_limit_max`.
    fn add_spares(
        &self,
        group: GroupId,
        members: &mut Vec<ServerId>,
        width: usize,
        domain_limit_max: usize,
        is_up: impl Fn(ServerId) -> bool,
    ) {
        let first_spares = &self.first_spares.get_or_init(|| self.choose_first_spares())[usize::from(group.0)];
        for domain_member_count_max in self.domain_member_count_max.min(domain_limit_max)..=domain_limit_max {
            let mut has_rejected_spare = false;
            for spare in self.iter_spares(group, first_spares) {
                if members.len() >= width {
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

    fn choose_first_spares(&self) -> Vec<SpareList> {
        let (ring, domains, group_count) = (&self.ring, &self.domains, self.rows.len());
        if self.table.is_none() {
            let rows = ring.compute_members(group_count);
            return choose_first_spares(ring, domains, rows, ring.get_domain_member_count_max(), |_| true);
        }
        let rows = Vec::from_iter((0..group_count as u16).map(|group| self.get_row(GroupId(group)).members.to_vec()));
        // A removed server has no slot. With fewer slots than servers, others have none too.
        let mut has_slot =
            vec![rows.iter().map(Vec::len).sum::<usize>() < self.ring_server_count; self.ring_server_count];
        rows.iter().flatten().for_each(|member| has_slot[member.0 as usize] = true);
        choose_first_spares(ring, domains, rows, self.domain_member_count_max, |server| has_slot[server.0 as usize])
    }

    /// Iterates over the rest of the preference list. It contains every server, some of them twice. Substitutes
    /// need no `first_spares`, because a stripe rotates among many of them.
    fn iter_spares<'a>(&'a self, group: GroupId, first_spares: &'a [ServerId]) -> impl Iterator<Item = ServerId> + 'a {
        let first_added = self.ring_server_count;
        let added_count = self.domains.get_server_count() - first_added;
        let start = usize::from(group.0);
        let added = (0..added_count).map(move |index| ServerId((first_added + (start + index) % added_count) as u32));
        self.split_row(group).1.iter().chain(first_spares).copied().chain(self.ring.iter_spares(start)).chain(added)
    }

    /// Returns a group's computed members and its displaced servers.
    fn split_row(&self, group: GroupId) -> (&[ServerId], &[ServerId]) {
        let row = &self.rows[usize::from(group.0)];
        row.split_at(row.len().min(MEMBER_COUNT_MAX))
    }
}

/// Orders the members from `first_slot` on so that a fault domain recurs as late as possible. A narrow stripe is stored
/// on consecutive members.
pub(crate) fn interleave_domains(row: &mut [ServerId], first_slot: usize, domains: &FaultDomains) {
    let member_count = row.len().min(MEMBER_COUNT_MAX);
    for slot in first_slot..member_count {
        let get_cost = |&other: &usize| {
            let domain = domains.get_domain(row[other]);
            let last_slot = row[..slot].iter().rposition(|&member| domains.get_domain(member) == domain);
            (Reverse(domains.count_in_domain(&row[slot..member_count], row[other])), last_slot)
        };
        let chosen_slot = (slot..member_count).min_by_key(get_cost).unwrap_or(slot);
        row[slot..=chosen_slot].rotate_right(1);
    }
}
