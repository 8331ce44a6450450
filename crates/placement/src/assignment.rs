//! The preference lists while an extension changes them, with the groups and the load of each server.

use epochstore_protocol::{INDEX_REPLICA_COUNT, MEMBER_COUNT_MAX, ServerId};

/// A prefix of a group's preference list.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Member,
    Replica,
    Leader,
}

impl Role {
    /// From the widest to the narrowest.
    pub const ALL: [Self; 3] = [Self::Member, Self::Replica, Self::Leader];

    pub fn get_width(self) -> usize {
        [MEMBER_COUNT_MAX, INDEX_REPLICA_COUNT, 1][self as usize]
    }

    /// Returns the role that a server must have in a group before it can get this one.
    pub fn get_wider_role(self) -> Option<Self> {
        Some(Self::ALL[(self as usize).checked_sub(1)?])
    }
}

/// The slots of one role.
#[derive(Clone)]
struct RoleIndex {
    /// The groups of each server, in ascending order. Their count is its load.
    groups: Vec<Vec<u16>>,
    /// The count of servers with each load. The last entry is not zero.
    load_histogram: Vec<usize>,
}

impl RoleIndex {
    /// Adds `group` to the groups of `server`, or removes it if it is among them.
    fn toggle_group(&mut self, server: ServerId, group: usize) {
        let groups = &mut self.groups[server.0 as usize];
        self.load_histogram[groups.len()] -= 1;
        match groups.binary_search(&(group as u16)) {
            Ok(index) => _ = groups.remove(index),
            Err(index) => groups.insert(index, group as u16),
        }
        self.load_histogram.push(0);
        self.load_histogram[groups.len()] += 1;
        while self.load_histogram.pop_if(|count| *count == 0).is_some() {}
    }
}

pub(crate) struct Assignment<'a> {
    /// Per group, the members, then the displaced servers, latest first.
    rows: &'a mut [Vec<ServerId>],
    indexes: [RoleIndex; Role::ALL.len()],
    /// The group of each replacement since the owner last cleared this list.
    pub changed_groups: Vec<usize>,
}

impl<'a> Assignment<'a> {
    /// Indexes `rows`, in which all ids are and will be below `server_count`.
    pub fn new(rows: &'a mut [Vec<ServerId>], server_count: usize) -> Self {
        let index = RoleIndex { groups: vec![Vec::new(); server_count], load_histogram: vec![server_count] };
        let mut assignment = Self { rows, indexes: Role::ALL.map(|_| index.clone()), changed_groups: Vec::new() };
        for group in 0..assignment.rows.len() {
            (0..assignment.rows[group].len()).for_each(|slot| assignment.toggle_slot(group, slot));
        }
        assignment
    }

    pub fn get_group_count(&self) -> usize {
        self.rows.len()
    }

    pub fn get_servers(&self, role: Role, group: usize) -> &[ServerId] {
        let row = &self.rows[group];
        &row[..row.len().min(role.get_width())]
    }

    pub fn get_load(&self, role: Role, server: ServerId) -> usize {
        self.indexes[role as usize].groups[server.0 as usize].len()
    }

    pub fn get_load_max(&self, role: Role) -> usize {
        self.indexes[role as usize].load_histogram.len() - 1
    }

    /// Returns whether the loads of the first `server_count` servers, which have all slots, differ by at most one.
    pub fn is_balanced(&self, role: Role, server_count: usize) -> bool {
        self.indexes[role as usize].load_histogram.iter().rev().take(2).sum::<usize>() >= server_count
    }

    /// Iterates over the groups in which `server` could have `role`, cyclically from `first_group`.
    pub fn iter_eligible_groups(
        &self,
        role: Role,
        server: ServerId,
        first_group: usize,
    ) -> impl Iterator<Item = usize> {
        let first_group = first_group % self.rows.len();
        let groups = role.get_wider_role().map(|role| &self.indexes[role as usize].groups[server.0 as usize]);
        let (first_index, count) = match groups {
            Some(groups) => (groups.partition_point(|&group| usize::from(group) < first_group), groups.len()),
            None => (first_group, self.rows.len()),
        };
        (first_index..count).chain(0..first_index).map(move |index| groups.map_or(index, |groups| groups[index].into()))
    }

    /// Makes `server` the last member of every group. The groups must have fewer than `MEMBER_COUNT_MAX`.
    pub fn append_member(&mut self, server: ServerId) {
        for group in 0..self.rows.len() {
            self.rows[group].push(server);
            self.toggle_slot(group, self.rows[group].len() - 1);
        }
    }

    /// Gives `new` the slot of the member `old`, which takes the slot of `new` or else becomes the first spare.
    pub fn replace_server(&mut self, group: usize, old: ServerId, new: ServerId) {
        let find_slot = |server| self.get_servers(Role::Member, group).iter().position(|&other| other == server);
        let (slot, other_slot) = (find_slot(old).expect("the replaced server is a member"), find_slot(new));
        let slots = other_slot.into_iter().chain([slot]);
        slots.clone().for_each(|slot| self.toggle_slot(group, slot));
        let row = &mut self.rows[group];
        if let Some(other_slot) = other_slot {
            row.swap(slot, other_slot);
        } else {
            row.retain(|&spare| spare != new);
            row[slot] = new;
            row.insert(MEMBER_COUNT_MAX, old);
        }
        slots.for_each(|slot| self.toggle_slot(group, slot));
        self.changed_groups.push(group);
    }

    /// Adds the slot to the indexes of its roles, or removes it if they have it.
    fn toggle_slot(&mut self, group: usize, slot: usize) {
        for role in Role::ALL.into_iter().filter(|role| slot < role.get_width()) {
            self.indexes[role as usize].toggle_group(self.rows[group][slot], group);
        }
    }
}
