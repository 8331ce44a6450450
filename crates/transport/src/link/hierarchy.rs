//! The order of the waiting transfers: fair queueing by traffic class, container, host and connection. No I/O.
//!
//! Each level divides its share among the children that have a waiting transfer. A child's *tag* is the virtual time at
//! which its next transfer would end, so a small transfer overtakes large ones on every level. Among hosts, the one with
//! the fewest bytes in flight goes first. So a server's grants spread over the hosts' links, and avoid the busy ones.

use std::collections::BTreeSet;

use epochstore_protocol::ContainerId;
use foldhash::HashMap;

use super::transfer::{TrafficClass, TransferId};

const ROOT_INDEX: usize = 0;

/// A waiting transfer with its tag among those of its leaf.
pub(super) type QueueEntry = (u64, TransferId);

/// Names the node of one host in one container and class. It is valid while it has a reference.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Leaf(usize);

pub(super) struct Hierarchy {
    nodes: Vec<Node>,
    free_indexes: Vec<usize>,
    /// By the index of the parent and the node's id.
    indexes: HashMap<(usize, u64), usize>,
    queued_leaf_count: usize,
}

#[derive(Default)]
struct Node {
    parent_index: usize,
    /// The class, container or host.
    id: u64,
    weight: u64,
    /// The children, or the flows and transfers of a leaf.
    reference_count: usize,
    /// In the parent's virtual time.
    start_tag: u64,
    /// The node's element of its parent's `children`, while it has a waiting transfer.
    rank: Option<Rank>,
    virtual_time: u64,
    children: BTreeSet<Rank>,
    /// Zero except in a leaf.
    in_flight_bytes: usize,
    /// A leaf's entries by disk index, and their count.
    queues: Vec<BTreeSet<QueueEntry>>,
    entry_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    in_flight_bytes: usize,
    tag: u64,
    index: usize,
}

impl Default for Hierarchy {
    fn default() -> Self {
        Self {
            nodes: vec![Node::default()],
            free_indexes: Vec::new(),
            indexes: HashMap::default(),
            queued_leaf_count: 0,
        }
    }
}

impl Hierarchy {
    /// Returns a leaf with a new reference.
    pub fn acquire_leaf(&mut self, class: TrafficClass, container: Option<ContainerId>, host_id: u64) -> Leaf {
        let container_id = container.map_or(u64::MAX, |container| container.0.into());
        let path = [(class as u64, class.get_weight()), (container_id, 1), (host_id, 1)];
        let index = path.into_iter().fold(ROOT_INDEX, |parent_index, (id, weight)| {
            *self.indexes.entry((parent_index, id)).or_insert_with(|| {
                self.nodes[parent_index].reference_count += 1;
                let index = self.free_indexes.pop().unwrap_or(self.nodes.len());
                self.nodes.resize_with(self.nodes.len().max(index + 1), Node::default);
                self.nodes[index] = Node { parent_index, id, weight, ..Node::default() };
                index
            })
        });
        self.retain_leaf(Leaf(index))
    }

    pub fn retain_leaf(&mut self, leaf: Leaf) -> Leaf {
        self.nodes[leaf.0].reference_count += 1;
        leaf
    }

    pub fn release_leaf(&mut self, Leaf(mut index): Leaf) {
        loop {
            let node = &mut self.nodes[index];
            node.reference_count -= 1;
            if node.reference_count > 0 || index == ROOT_INDEX {
                return;
            }
            assert!(node.rank.is_none() && node.in_flight_bytes == 0, "a node without references has no transfers");
            self.indexes.remove(&(node.parent_index, node.id));
            self.free_indexes.push(index);
            index = std::mem::take(node).parent_index;
        }
    }

    /// Returns the virtual time in which the tags of a leaf's entries count.
    pub fn get_virtual_time(&self, leaf: Leaf) -> u64 {
        self.nodes[leaf.0].virtual_time
    }

    pub fn advance_virtual_time(&mut self, leaf: Leaf, start_tag: u64) {
        let node = &mut self.nodes[leaf.0];
        node.virtual_time = node.virtual_time.max(start_tag);
    }

    pub fn add_entry(&mut self, Leaf(mut index): Leaf, disk_index: usize, entry: QueueEntry, byte_count: usize) {
        let node = &mut self.nodes[index];
        node.queues.resize_with(node.queues.len().max(disk_index + 1), BTreeSet::new);
        assert!(node.queues[disk_index].insert(entry), "{entry:?} is queued already");
        node.entry_count += 1;
        self.queued_leaf_count += usize::from(node.entry_count == 1);
        while index != ROOT_INDEX && self.nodes[index].rank.is_none() {
            self.rank_node(index, byte_count);
            index = self.nodes[index].parent_index;
        }
    }

    pub fn remove_entry(&mut self, Leaf(mut index): Leaf, disk_index: usize, entry: QueueEntry) {
        let node = &mut self.nodes[index];
        assert!(node.queues[disk_index].remove(&entry), "{entry:?} is not queued");
        node.entry_count -= 1;
        self.queued_leaf_count -= usize::from(node.entry_count == 0);
        while index != ROOT_INDEX && self.nodes[index].entry_count == 0 && self.nodes[index].children.is_empty() {
            self.set_rank(index, None);
            index = self.nodes[index].parent_index;
        }
    }

    pub fn get_queued_leaf_count(&self) -> usize {
        self.queued_leaf_count
    }

    /// Returns the first entry whose host and disk have room.
    pub fn find_entry(
        &self,
        has_host_room: impl Fn(u64) -> bool,
        has_disk_room: impl Fn(usize) -> bool,
    ) -> Option<QueueEntry> {
        let iter_children = |index: usize| self.nodes[index].children.iter().map(|rank| rank.index);
        iter_children(ROOT_INDEX).flat_map(iter_children).flat_map(iter_children).find_map(|index| {
            let leaf = &self.nodes[index];
            let queues = leaf.queues.iter().enumerate().filter(|&(disk_index, _)| has_disk_room(disk_index));
            queues.filter_map(|(_, queue)| queue.first().copied()).min().filter(|_| has_host_room(leaf.id))
        })
    }

    /// Charges a transfer to its leaf and the ancestors, whose next transfers are taken to be as large.
    pub fn record_grant(&mut self, Leaf(mut index): Leaf, byte_count: usize) {
        self.nodes[index].in_flight_bytes += byte_count;
        while index != ROOT_INDEX {
            let Node { parent_index, weight, start_tag, rank, .. } = self.nodes[index];
            let (cost, parent) = ((byte_count as u64).div_ceil(weight), &mut self.nodes[parent_index]);
            // With start tags alone, a sequence of new children would stop the time, and starve the others.
            let child_count = parent.children.len() + usize::from(rank.is_none());
            parent.virtual_time = start_tag.max(parent.virtual_time + cost / child_count as u64);
            self.nodes[index].start_tag += cost;
            if rank.is_some() {
                self.rank_node(index, byte_count);
            }
            index = parent_index;
        }
    }

    pub fn record_release(&mut self, Leaf(index): Leaf, byte_count: usize) {
        let node = &mut self.nodes[index];
        node.in_flight_bytes -= byte_count;
        let rank = node.rank.map(|rank| Rank { in_flight_bytes: node.in_flight_bytes, ..rank });
        self.set_rank(index, rank);
    }

    /// A node saves no share for later while it is idle or has no room.
    fn rank_node(&mut self, index: usize, next_bytes: usize) {
        let virtual_time = self.nodes[self.nodes[index].parent_index].virtual_time;
        let node = &mut self.nodes[index];
        node.start_tag = node.start_tag.max(virtual_time);
        let tag = node.start_tag + (next_bytes as u64).div_ceil(node.weight);
        let rank = Rank { in_flight_bytes: node.in_flight_bytes, tag, index };
        self.set_rank(index, Some(rank));
    }

    fn set_rank(&mut self, index: usize, rank: Option<Rank>) {
        let node = &mut self.nodes[index];
        let (old_rank, parent_index) = (std::mem::replace(&mut node.rank, rank), node.parent_index);
        let children = &mut self.nodes[parent_index].children;
        old_rank.map(|old_rank| children.remove(&old_rank));
        children.extend(rank);
    }

    #[cfg(test)]
    pub fn count_nodes(&self) -> usize {
        self.indexes.len()
    }
}
