//! Hierarchical fair queueing. No I/O.
//!
//! Each node divides its share among the children that have items, in proportion to their weights. A child's *tag* is the
//! virtual time at which its next item would end, and the lowest is served first. So on every level a small item overtakes
//! large ones, and a child with few items does not wait behind the queues of others.

use std::collections::{BTreeMap, BTreeSet};

/// One step of the path from the root to a queue.
#[derive(Clone, Copy)]
pub struct Branch {
    /// Unique among the children of a node.
    pub id: u64,
    pub weight: u64,
}

/// A node. Only those at the end of a path have `items`, and only the others have `children`.
pub struct FairQueue<T> {
    /// With their costs. The least is served first.
    items: BTreeMap<T, u64>,
    children: BTreeMap<u64, Child<T>>,
    /// The rank and the id of each child.
    order: BTreeSet<(Rank, u64)>,
    virtual_time: u64,
    next_sequence: u64,
}

/// The tag, and then the sequence number of the child's latest service, or zero. So equal children are served in turn.
type Rank = (u64, u64);

struct Child<T> {
    queue: FairQueue<T>,
    weight: u64,
    start_tag: u64,
    rank: Rank,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            items: BTreeMap::new(),
            children: BTreeMap::new(),
            order: BTreeSet::new(),
            virtual_time: 0,
            next_sequence: 0,
        }
    }
}

impl<T: Ord + Copy> FairQueue<T> {
    /// Returns the next item and its cost.
    pub fn get_first(&self) -> Option<(T, u64)> {
        match self.order.first() {
            Some((_, id)) => self.children[id].queue.get_first(),
            None => self.items.first_key_value().map(|(item, cost)| (*item, *cost)),
        }
    }

    /// All paths must have the same length.
    pub fn add_item(&mut self, path: &[Branch], item: T, cost: u64) {
        let [Branch { id, weight }, rest @ ..] = path else {
            self.items.insert(item, cost);
            return;
        };
        let create_child =
            || Child { queue: Self::default(), weight: *weight, start_tag: self.virtual_time, rank: (0, 0) };
        let child = self.children.entry(*id).or_insert_with(create_child);
        child.queue.add_item(rest, item, cost);
        self.rank_child(*id);
    }

    /// Removes an item, which need not be the next, and charges its path. Returns its cost.
    pub fn remove_item(&mut self, path: &[Branch], item: T) -> u64 {
        let [Branch { id, .. }, rest @ ..] = path else { return self.items.remove(&item).expect("the item is queued") };
        let child_count = self.children.len() as u64;
        let child = self.children.get_mut(id).expect("the item is queued");
        let cost = child.queue.remove_item(rest, item);
        let weighted_cost = cost.div_ceil(child.weight);
        if self.order.first().is_some_and(|(_, first_id)| first_id == id) {
            // With start tags alone, a sequence of new children would stop the time, and starve the others.
            self.virtual_time = child.start_tag.max(self.virtual_time + weighted_cost / child_count);
        }
        self.order.remove(&(child.rank, *id));
        self.next_sequence += 1;
        (child.start_tag, child.rank.1) = (child.start_tag + weighted_cost, self.next_sequence);
        self.rank_child(*id);
        cost
    }

    fn rank_child(&mut self, id: u64) {
        let child = self.children.get_mut(&id).expect("the caller has found the child");
        self.order.remove(&(child.rank, id));
        match child.queue.get_first() {
            Some((_, cost)) => {
                child.rank.0 = child.start_tag + cost.div_ceil(child.weight);
                self.order.insert((child.rank, id));
            }
            None => drop(self.children.remove(&id)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first branch of id 1 has three times the weight.
    fn build_path(ids: [u64; 2]) -> [Branch; 2] {
        [Branch { id: ids[0], weight: 1 + 2 * u64::from(ids[0] == 1) }, Branch { id: ids[1], weight: 1 }]
    }

    fn add_items(queue: &mut FairQueue<([u64; 2], u32)>, ids: [u64; 2], count: u32, cost: u64) {
        (0..count).for_each(|index| queue.add_item(&build_path(ids), (ids, index), cost));
    }

    fn take_item(queue: &mut FairQueue<([u64; 2], u32)>) -> Option<[u64; 2]> {
        let (item, _) = queue.get_first()?;
        queue.remove_item(&build_path(item.0), item);
        Some(item.0)
    }

    #[test]
    fn shares_follow_the_weights_and_not_the_count_of_queues_or_the_order_of_arrival() {
        let mut queue = FairQueue::default();
        add_items(&mut queue, [1, 0], 1000, 300);
        (0..100).for_each(|_| assert_eq!(take_item(&mut queue), Some([1, 0])));
        add_items(&mut queue, [1, 1], 1000, 300);
        (0..50).for_each(|id| add_items(&mut queue, [0, id], 10, 300));
        let served = Vec::from_iter((0..400).filter_map(|_| take_item(&mut queue)));
        for (prefix, expected_count) in [(&[0][..], 100), (&[1, 0], 150), (&[1, 1], 150), (&[0, 7], 2)] {
            let count = served.iter().filter(|ids| ids.starts_with(prefix)).count();
            assert!(count.abs_diff(expected_count) <= 1, "{prefix:?} was served {count} times");
        }
        assert_eq!(std::iter::from_fn(|| take_item(&mut queue)).count(), 2000);
        assert!(queue.children.is_empty() && queue.order.is_empty());
    }

    #[test]
    fn small_items_overtake_but_a_sequence_of_new_queues_starves_no_other() {
        let mut queue = FairQueue::default();
        add_items(&mut queue, [0, 0], 1, 1000);
        let count_until_served = (1..1000).position(|id| {
            add_items(&mut queue, [0, id], 1, 100);
            take_item(&mut queue) == Some([0, 0])
        });
        assert!(matches!(count_until_served, Some(9..=20)), "count_until_served={count_until_served:?}");
    }
}
