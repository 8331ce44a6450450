//! Chooses the target of a new fragment, and finds that of a stored one.
//!
//! No table records the choice: the targets' inventories are searched, starting at the *home* target that the stripe id
//! hashes to. New fragments are distributed in proportion to free space, and as many as that allows stay at home. So with
//! equal devices a client's store and a read each lock the inventory of one target only.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;

use epochstore_placement::locate_target;
use epochstore_protocol::{FragmentId, StripeId, StripeScope};
use epochstore_storage::{STORED_FRAGMENT_BYTES_MAX, Target};
use foldhash::quality::FixedState;
use smallvec::SmallVec;

use super::Devices;

/// How long a measurement of the free space is used.
const WEIGHT_LIFETIME_MILLISECONDS: u64 = 20;

pub(crate) struct TargetSelector {
    /// The active targets, and then the draining ones.
    targets: Vec<Target>,
    /// The count of fragments of the largest size that each active target has room for.
    weights: Vec<AtomicU64>,
    /// Whether each active target is slow.
    slow_flags: Vec<AtomicBool>,
    start_time: Instant,
    /// Milliseconds after `start_time`.
    weight_deadline: AtomicU64,
}

impl TargetSelector {
    pub(crate) fn new(devices: &Devices) -> Self {
        Self {
            targets: devices.iter_open().map(|device| device.target.clone()).collect(),
            weights: devices.active.iter().map(|device| measure_weight(&device.target).into()).collect(),
            slow_flags: devices.active.iter().map(|_| false.into()).collect(),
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
        avoid_slow_targets(&mut weights, |index| self.slow_flags[index].load(Ordering::Relaxed));
        choose_weighted_index(stripe, &weights)
    }

    pub(crate) fn set_slow(&self, index: usize, is_slow: bool) {
        self.slow_flags[index].store(is_slow, Ordering::Relaxed);
    }

    /// Returns the active target for a fragment that may replace a corrupt copy: the one that reads would use.
    pub(crate) fn choose_repair_target(&self, scope: StripeScope, fragment: FragmentId) -> &Target {
        let holder_index = self.find_index(scope, fragment).filter(|&index| index < self.weights.len());
        &self.targets[holder_index.unwrap_or_else(|| self.choose_index(fragment.stripe))]
    }

    /// Returns the target that has `fragment`. If none has, it returns one that says so.
    pub(crate) fn find_target(&self, scope: StripeScope, fragment: FragmentId) -> &Target {
        &self.targets[if self.targets.len() == 1 { 0 } else { self.find_index(scope, fragment).unwrap_or(0) }]
    }

    fn find_index(&self, scope: StripeScope, fragment: FragmentId) -> Option<usize> {
        let (home_index, active_count) = (locate_target(fragment.stripe, self.weights.len()), self.weights.len());
        let mut indexes = (home_index..active_count).chain(0..home_index).chain(active_count..self.targets.len());
        indexes.find(|&index| self.targets[index].contains_fragment(scope, fragment))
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

/// Clears the weights of slow targets, unless only those have room.
fn avoid_slow_targets(weights: &mut [u64], is_slow: impl Fn(usize) -> bool) {
    if (0..weights.len()).any(|index| weights[index] > 0 && !is_slow(index)) {
        (0..weights.len()).filter(|&index| is_slow(index)).for_each(|index| weights[index] = 0);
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
    fn slow_target_gets_fragments_only_if_the_others_are_full() {
        for (mut weights, expected) in [([5, 7, 0], [0, 7, 0]), ([5, 0, 0], [5, 0, 0])] {
            avoid_slow_targets(&mut weights, |index| index == 0);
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
