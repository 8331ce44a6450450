//! The preference lists of all groups, and the layouts that follow from them and the servers' states.

use epochstore_protocol::{GroupId, INDEX_REPLICA_COUNT, MEMBER_COUNT_MAX, PoolMap, ServerId};

use crate::domains::FaultDomains;
use crate::extension::Extension;
use crate::initial::Ring;
use crate::layout::GroupLayout;
use crate::slow_servers::{add_substitutes, choose_replicas};

/// The preference lists. They do not depend on the servers' states.
#[derive(Debug)]
pub(crate) struct PreferenceTable {
    domains: FaultDomains,
    ring: Ring,
    initial_server_count: usize,
    /// Per group, the members when all servers are up, then the servers that extensions displaced, latest first.
    rows: Vec<Vec<ServerId>>,
}

impl PreferenceTable {
    pub(crate) fn new(map: &PoolMap) -> Self {
        let domains = FaultDomains::new(map);
        let initial_server_count = map.servers.len().min(map.parameters.initial_server_count as usize);
        let ring = Ring::new(&domains, initial_server_count);
        let mut rows = ring.compute_members(usize::from(map.parameters.group_count));
        if initial_server_count < map.servers.len() {
            let mut extension = Extension::new(&mut rows, &domains, ring.get_domain_member_count_max());
            map.iter_servers().skip(initial_server_count).for_each(|(server, _)| extension.add_server(server));
        }
        Self { domains, ring, initial_server_count, rows }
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
        self.add_spares(group, &mut ranked, is_up);
        let mut spares = ranked[survivor_count..].iter().copied();
        let members = preferred.iter().filter_map(|&server| if is_up(server) { Some(server) } else { spares.next() });
        let mut layout = GroupLayout::new(members.collect(), choose_replicas(map, ranked));
        add_substitutes(&mut layout, map, &self.domains, self.iter_spares(group));
        layout
    }

    /// Fills `members` up to the group's width. The limit per fault domain rises only when no spare satisfies it.
    fn add_spares(&self, group: GroupId, members: &mut Vec<ServerId>, is_up: impl Fn(ServerId) -> bool) {
        let width = self.split_row(group).0.len();
        for domain_member_count_max in self.ring.get_domain_member_count_max().. {
            let mut has_rejected_spare = false;
            for spare in self.iter_spares(group) {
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

    /// Iterates over the rest of the preference list. It contains every server, some of them twice.
    fn iter_spares(&self, group: GroupId) -> impl Iterator<Item = ServerId> {
        let first_added = self.initial_server_count;
        let added_count = self.domains.get_server_count() - first_added;
        let start = usize::from(group.0);
        let added = (0..added_count).map(move |index| ServerId((first_added + (start + index) % added_count) as u32));
        self.split_row(group).1.iter().copied().chain(self.ring.iter_spares(start)).chain(added)
    }

    /// Returns a group's preferred members and its displaced servers.
    fn split_row(&self, group: GroupId) -> (&[ServerId], &[ServerId]) {
        let row = &self.rows[usize::from(group.0)];
        row.split_at(row.len().min(MEMBER_COUNT_MAX))
    }
}
