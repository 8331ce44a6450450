//! Chooses the target of a new fragment, and finds that of a stored one.
//!
//! No table records the choice: the targets' inventories are searched, starting at the *home* target that the stripe id
//! hashes to. New fragments are distributed in proportion to free space, and as many as that allows stay at home. So with
//! equal devices a client's store and a read each lock the inventory of one target only.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize, Ordering};
use std::time::Instant;

use epochstore_placement::locate_target;
use epochstore_protocol::{FragmentId, ReplicaKey, StripeId, StripeScope};
use epochstore_storage::{Access, STORED_FRAGMENT_BYTES_MAX, Target};
use foldhash::quality::FixedState;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::watch;

use super::Device;
use super::condition::{DeviceCondition, DeviceHealth, WritePreference};

/// How long a measurement of the free space is used.
const WEIGHT_LIFETIME_MILLISECONDS: u64 = 20;
/// Index replicas take this multiple of their size from a target's available bytes, because of their reserve.
const LOG_SPACE_FACTOR: u64 = 3;

pub(crate) struct TargetSelector {
    /// The active targets, and then the draining ones.
    targets: Vec<Target>,
    /// The count of fragments of the largest size that each active target has room for.
    weights: Vec<AtomicU64>,
    /// The [`WritePreference`] of each target, which stores read without a lock.
    preferences: Vec<AtomicU8>,
    conditions: watch::Sender<Vec<DeviceCondition>>,
    /// The target on which the start has left the index replicas of each group host.
    pub(super) initial_log_indexes: Vec<AtomicUsize>,
    /// For each group host, the copies of its replicas that the start has kept on unverified targets, with their index.
    pub(super) initial_retained_copies: Mutex<Vec<Vec<(usize, ReplicaKey)>>>,
    start_time: Instant,
    /// Milliseconds after `start_time`.
    weight_deadline: AtomicU64,
}

impl TargetSelector {
    pub(super) fn new(active: &[Device], draining: &[Device]) -> Self {
        let targets: Vec<_> = active.iter().chain(draining).map(|device| device.target.clone()).collect();
        Self {
            weights: active.iter().map(|device| measure_weight(&device.target).into()).collect(),
            preferences: targets.iter().map(|_| (WritePreference::Preferred as u8).into()).collect(),
            conditions: watch::Sender::new(vec![DeviceCondition::default(); targets.len()]),
            initial_log_indexes: (0..active.len()).map(AtomicUsize::new).collect(),
            initial_retained_copies: Mutex::new(vec![Vec::new(); active.len()]),
            targets,
            start_time: Instant::now(),
            weight_deadline: 0.into(),
        }
    }

    /// Returns the active and the draining targets.
    pub(crate) fn get_targets(&self) -> &[Target] {
        &self.targets
    }

    /// Returns the index of the active target for a client's fragment of `stripe`.
    ///
    /// A retry may get another target. Both copies have the same bytes, and deletions apply to all targets.
    pub(crate) fn choose_index(&self, stripe: StripeId) -> usize {
        if self.weights.len() == 1 {
            return 0;
        }
        self.refresh_weights();
        let mut weights: SmallVec<[u64; 32]> =
            self.weights.iter().map(|weight| weight.load(Ordering::Relaxed)).collect();
        keep_preferred_targets(&mut weights, |index, lowest| {
            self.preferences[index].load(Ordering::Relaxed) >= lowest as u8
        });
        choose_weighted_index(stripe, &weights)
    }

    /// Returns the index of the active target for index replicas or the pool service's files. Among equally suitable
    /// ones, it prefers `home_index`, then `current_index`, and then the first after `home_index`. If none has room for
    /// the replicas of `current_index`, they stay there.
    pub(super) fn choose_log_index(&self, home_index: usize, current_index: usize) -> usize {
        let (conditions, active_count) = (self.conditions.borrow(), self.weights.len());
        let others = (1..active_count).map(|offset| (home_index + offset) % active_count);
        let usable =
            [home_index, current_index].into_iter().chain(others).filter(|&index| self.targets[index].is_writable());
        let current = self.targets[current_index].get_status();
        let get_rank = |&index: &usize| {
            let is_current = index == current_index;
            let has_room =
                if is_current { current.full_target_count == 0 } else { self.has_log_space(index, current.log_bytes) };
            Reverse((conditions[index].get_preference(), has_room, has_room || is_current))
        };
        usable.min_by_key(get_rank).unwrap_or(current_index)
    }

    /// Returns whether the target of `index` can take `log_bytes` of index replicas without becoming full.
    pub(super) fn has_log_space(&self, index: usize, log_bytes: u64) -> bool {
        let status = self.targets[index].get_status();
        status.full_target_count == 0
            && status.available_bytes > LOG_SPACE_FACTOR * log_bytes + 2 * STORED_FRAGMENT_BYTES_MAX as u64
    }

    /// Returns whether the active target of `index` was full at the last measurement, and another one was not.
    pub(super) fn is_fuller_than_another(&self, index: usize) -> bool {
        if self.weights.len() == 1 {
            return false;
        }
        self.refresh_weights();
        let has_room = |weight: &AtomicU64| weight.load(Ordering::Relaxed) > 0;
        !has_room(&self.weights[index]) && self.weights.iter().any(has_room)
    }

    /// Returns the condition of each of [`Self::get_targets`].
    pub(crate) fn list_conditions(&self) -> Vec<DeviceCondition> {
        self.conditions.borrow().clone()
    }

    pub(crate) fn watch_conditions(&self) -> watch::Receiver<Vec<DeviceCondition>> {
        self.conditions.subscribe()
    }

    pub(crate) fn set_slow(&self, index: usize, is_slow: bool) {
        self.update_condition(index, |condition| condition.is_slow = is_slow);
    }

    pub(super) fn set_unverified(&self, index: usize, is_unverified: bool) {
        self.update_condition(index, |condition| condition.is_unverified = is_unverified);
    }

    fn update_condition(&self, index: usize, update: impl FnOnce(&mut DeviceCondition)) {
        self.conditions.send_modify(|conditions| {
            update(&mut conditions[index]);
            self.preferences[index].store(conditions[index].get_preference() as u8, Ordering::Relaxed);
        });
    }

    pub(super) fn set_health(&self, index: usize, health: DeviceHealth) {
        self.conditions.send_modify(|conditions| {
            let (condition, access) = (&mut conditions[index], health.get_access());
            let was_detached = std::mem::replace(&mut condition.health, health).get_access() == Access::Detached;
            condition.inventory_change_count += u64::from(was_detached != (access == Access::Detached));
            // The stores that the next line fails are retried on another target.
            self.preferences[index].store(condition.get_preference() as u8, Ordering::Relaxed);
            self.targets[index].set_access(access);
        });
    }

    /// Has the leaders compare this server with their indexes again, because a target has lost single fragments.
    pub(super) fn record_fragment_loss(&self, index: usize) {
        self.conditions.send_modify(|conditions| conditions[index].inventory_change_count += 1);
    }

    /// Returns the active target for a fragment that may replace a corrupt copy: the one that reads would use.
    pub(crate) fn choose_repair_target(&self, scope: StripeScope, fragment: FragmentId) -> &Target {
        let holder_index = self
            .find_index(scope, fragment)
            .filter(|&index| index < self.weights.len() && self.targets[index].is_writable());
        &self.targets[holder_index.unwrap_or_else(|| self.choose_index(fragment.stripe))]
    }

    /// Returns the target that has `fragment`. If none has, it returns one that says so.
    pub(crate) fn find_target(&self, scope: StripeScope, fragment: FragmentId) -> &Target {
        &self.targets[if self.targets.len() == 1 { 0 } else { self.find_index(scope, fragment).unwrap_or(0) }]
    }

    /// Like [`Self::find_target`], but a fragment on a detached target is `Unavailable`. A client that got
    /// `FragmentNotFound` would report it as corrupt.
    pub(crate) fn find_client_target(&self, scope: StripeScope, fragment: FragmentId) -> Target {
        if let Some(index) = if self.targets.len() == 1 { Some(0) } else { self.find_index(scope, fragment) } {
            return self.targets[index].clone();
        }
        let closed = self.targets.iter().filter(|target| !target.is_open());
        let mut detached = closed.map(|target| target.clone().include_detached_fragments());
        detached.find(|target| target.contains_fragment(scope, fragment)).unwrap_or_else(|| self.targets[0].clone())
    }

    /// Returns a suspended or read-only target only if no writable one has `fragment` too.
    fn find_index(&self, scope: StripeScope, fragment: FragmentId) -> Option<usize> {
        let (home_index, active_count) = (locate_target(fragment.stripe, self.weights.len()), self.weights.len());
        let indexes = (home_index..active_count).chain(0..home_index).chain(active_count..self.targets.len());
        let mut holders = indexes.filter(|&index| self.targets[index].contains_fragment(scope, fragment)).peekable();
        let first_index = *holders.peek()?;
        holders.find(|&index| self.targets[index].is_writable()).or(Some(first_index))
    }

    /// One caller measures, and the others continue with the previous weights.
    fn refresh_weights(&self) {
        let now = self.start_time.elapsed().as_millis() as u64;
        let advance_deadline = |deadline| (now >= deadline).then_some(now + WEIGHT_LIFETIME_MILLISECONDS);
        if self.weight_deadline.fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance_deadline).is_ok() {
            for (weight, target) in self.weights.iter().zip(&self.targets) {
                weight.store(measure_weight(target), Ordering::Relaxed);
            }
        }
    }
}

fn measure_weight(target: &Target) -> u64 {
    target.get_status().available_bytes / STORED_FRAGMENT_BYTES_MAX as u64
}

/// Clears the weights of all but the most preferred targets that have room. If none has, a usable one must refuse the store.
fn keep_preferred_targets(weights: &mut [u64], has_preference: impl Fn(usize, WritePreference) -> bool) {
    let has_room = |lowest| (0..weights.len()).any(|index| weights[index] > 0 && has_preference(index, lowest));
    let lowest = [WritePreference::Preferred, WritePreference::Avoided].into_iter().find(|&lowest| has_room(lowest));
    for (index, weight) in weights.iter_mut().enumerate() {
        *weight = match lowest {
            Some(lowest) => *weight * u64::from(has_preference(index, lowest)),
            None => has_preference(index, WritePreference::Avoided).into(),
        };
    }
}

/// Returns each index with a probability proportional to its weight. A home below the mean weight passes its deficit on
/// to the indexes above the mean, by their surplus.
fn choose_weighted_index(stripe: StripeId, weights: &[u64]) -> usize {
    let (home_index, count) = (locate_target(stripe, weights.len()), weights.len() as u64);
    let draw_below = |seed, bound: u64| FixedState::with_seed(seed).hash_one(stripe) % bound.max(1);
    // Weights are multiplied by `count`, which makes `total` their mean.
    let total: u64 = weights.iter().sum();
    if draw_below(0, total) < weights[home_index] * count {
        return home_index;
    }
    let surpluses = weights.iter().map(|weight| (weight * count).saturating_sub(total));
    let (drawn, mut sum) = (draw_below(1, surpluses.clone().sum()), 0);
    let is_reached = |surplus| {
        sum += surplus;
        drawn < sum
    };
    surpluses.into_iter().position(is_reached).unwrap_or(home_index)
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::Generation;

    use super::*;

    const STRIPE_COUNT: u32 = 40_000;

    fn iter_stripes() -> impl Iterator<Item = StripeId> {
        (0..STRIPE_COUNT).map(|sequence| StripeId { generation: Generation(7), client: 8, sequence })
    }

    #[test]
    fn shares_are_proportional_to_weights() {
        for weights in [[1, 1, 2, 4], [0, 5, 0, 15], [30_000_000, 1_000_000, 9_000_000, 0]] {
            let mut counts = [0u64; 4];
            iter_stripes().for_each(|stripe| counts[choose_weighted_index(stripe, &weights)] += 1);
            for (count, weight) in counts.into_iter().zip(weights) {
                let expected = u64::from(STRIPE_COUNT) * weight / weights.iter().sum::<u64>();
                assert!(count.abs_diff(expected) <= expected / 8, "weights={weights:?} counts={counts:?}");
            }
        }
    }

    #[test]
    fn slow_target_gets_fragments_only_if_the_others_are_full_and_a_failed_one_never() {
        let preferences = [WritePreference::Avoided, WritePreference::Preferred, WritePreference::Unusable];
        for (mut weights, expected) in [([5, 7, 9], [0, 7, 0]), ([5, 0, 9], [5, 0, 0]), ([0, 0, 9], [1, 1, 0])] {
            keep_preferred_targets(&mut weights, |index, lowest| preferences[index] >= lowest);
            assert_eq!(weights, expected);
        }
    }

    #[test]
    fn equal_weights_keep_every_stripe_at_home() {
        for weights in [[0; 3], [1000; 3]] {
            assert!(iter_stripes().all(|stripe| choose_weighted_index(stripe, &weights) == locate_target(stripe, 3)));
        }
    }
}
