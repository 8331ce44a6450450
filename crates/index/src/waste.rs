//! Decides which stripes are worth rewriting.
//!
//! A stripe's *excess* is what it stores beyond the cost of its live bytes in a full-width stripe, whether because it
//! is narrow or because bytes died. A container may have a budget of excess, so that the few narrow stripes of a normal
//! checkpoint cause no copying. Beyond the budget, the worst tier is rewritten first, oldest stripes first, and a
//! better tier only if rewriting all worse ones would not be enough. While the container is being written, only the
//! worst tier is rewritten, because the next writes would make part of any other copy useless.
//!
//! Inline stripes are rewritten before all others and whatever the budget, because they take index memory. Large
//! narrow stripes of one value are widened whatever the budget too, and one at a time, because only then can they be archived.
//! So are narrow rewrites that are too full to be combined.
//!
//! At rest a 16+2 container therefore stores at most 1.125 * (1 + 1/32 + 1/20) = 1.22 bytes per live byte. Archived
//! stripes earn budget but are in no tier: they have no dead bytes. If the width grows, they are widened last, while their
//! own excess is above the budget.

use std::collections::BTreeSet;

use epochstore_protocol::{
    DATA_FRAGMENT_COUNT_MAX, Epoch, FRAGMENT_BYTES_MAX, MEMBER_COUNT_MAX, Redundancy, StripeShape,
};
use serde::{Deserialize, Serialize};

use crate::rewrite::is_full_rewrite;
use crate::stripe::{Origin, Stripe, compute_stored_bytes};

/// A stripe is in the first tier for which its excess is above its ideal size divided by this, or in none.
const TIER_DIVISORS: [u64; 3] = [1, 4, 32];
/// The budget is the container's ideal size divided by this.
const BUDGET_DIVISOR: u64 = 20;
const BUDGET_BYTES_MIN: u64 = 8 << 10;
/// Approximate cost of a fragment's header and of its entry at the holder. It makes tiny stripes worth combining.
const FRAGMENT_OVERHEAD_BYTES: u64 = 64;

#[derive(Clone, Debug, Default)]
struct Tier {
    /// The epoch and slot of each stripe.
    stripes: BTreeSet<(Epoch, u32)>,
    excess_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WasteTracker {
    /// That of a full-width stripe.
    redundancy: Redundancy,
    #[serde(skip)]
    tiers: [Tier; TIER_DIVISORS.len()],
    #[serde(skip)]
    inline_tier: Tier,
    #[serde(skip)]
    narrow_value_tier: Tier,
    #[serde(skip)]
    pub live_bytes: u64,
    #[serde(skip)]
    pub stored_bytes: u64,
}

impl Default for WasteTracker {
    fn default() -> Self {
        Self::new(Redundancy::DEFAULT)
    }
}

pub fn clamp_data_count(data_count: u8) -> u8 {
    data_count.clamp(1, DATA_FRAGMENT_COUNT_MAX as u8)
}

/// Returns whether only the count of members, and not its payload, can have limited the width of a stripe with `shape`.
pub fn has_large_fragments(shape: StripeShape) -> bool {
    shape.payload_bytes >= FRAGMENT_BYTES_MAX / 4 * u32::from(shape.data_count)
}

fn is_intact_full_rewrite(stripe: &Stripe) -> bool {
    stripe.origin == Origin::FullRewrite && stripe.live_bytes == stripe.payload_bytes
}

impl WasteTracker {
    pub fn new(redundancy: Redundancy) -> Self {
        Self {
            redundancy: redundancy.limit_width(MEMBER_COUNT_MAX),
            tiers: Default::default(),
            inline_tier: Tier::default(),
            narrow_value_tier: Tier::default(),
            live_bytes: 0,
            stored_bytes: 0,
        }
    }

    pub fn get_redundancy(&self) -> Redundancy {
        self.redundancy
    }

    pub fn get_data_count_max(&self) -> u8 {
        self.redundancy.data_count
    }

    pub fn add_stripe(&mut self, slot: u32, stripe: &Stripe) {
        self.live_bytes += u64::from(stripe.live_bytes);
        self.stored_bytes += stripe.get_stored_bytes();
        if let Some((tier, excess_bytes)) = self.classify_stripe(stripe) {
            tier.stripes.insert((stripe.epoch, slot));
            tier.excess_bytes += excess_bytes;
        }
    }

    /// `stripe` must be unchanged since it was added.
    pub fn remove_stripe(&mut self, slot: u32, stripe: &Stripe) {
        self.live_bytes -= u64::from(stripe.live_bytes);
        self.stored_bytes -= stripe.get_stored_bytes();
        if let Some((tier, excess_bytes)) = self.classify_stripe(stripe) {
            tier.stripes.remove(&(stripe.epoch, slot));
            tier.excess_bytes -= excess_bytes;
        }
    }

    /// Returns the slots of the stripes to rewrite whose epoch is at most `horizon`, in order of priority.
    pub fn iter_candidates(&self, horizon: Epoch, is_at_rest: bool, archived_bytes: u64) -> impl Iterator<Item = u32> {
        self.iter_active_tiers(is_at_rest, archived_bytes)
            .flat_map(move |tier| tier.stripes.range(..=(horizon, u32::MAX)))
            .map(|&(_, slot)| slot)
    }

    /// Returns the lowest epoch, from `first_epoch` on, of a stripe to rewrite.
    pub fn find_candidate_epoch(&self, first_epoch: Epoch, is_at_rest: bool, archived_bytes: u64) -> Option<Epoch> {
        let firsts = self
            .iter_active_tiers(is_at_rest, archived_bytes)
            .filter_map(|tier| tier.stripes.range((first_epoch, 0)..).next());
        firsts.map(|&(epoch, _)| epoch).min()
    }

    /// Returns whether `stripe` is below the full width and in a tier. Logged archive steps replay through this.
    pub fn is_worth_widening(&self, stripe: &Stripe) -> bool {
        stripe.redundancy.data_count < self.redundancy.data_count
            && !is_intact_full_rewrite(stripe)
            && self.find_tier(stripe).is_some()
    }

    /// Returns whether a stripe with `shape` is below the full width, and in a tier even without dead bytes.
    pub fn is_narrow(&self, shape: StripeShape) -> bool {
        shape.data_count < self.redundancy.data_count && self.find_shape_tier(shape, shape.payload_bytes).is_some()
    }

    /// Returns the epoch and slot of the first stripe, from `first_epoch` on, that is widened alone.
    pub fn find_narrow_value(&self, first_epoch: Epoch) -> Option<(Epoch, u32)> {
        self.narrow_value_tier.stripes.range((first_epoch, 0)..).next().copied()
    }

    /// Returns whether stripes with these sums exceed the budget that they earn.
    pub fn exceeds_budget(&self, live_bytes: u64, stored_bytes: u64) -> bool {
        stored_bytes > self.get_ideal_bytes(live_bytes) + self.get_budget_bytes(live_bytes)
    }

    fn get_budget_bytes(&self, live_bytes: u64) -> u64 {
        (self.get_ideal_bytes(live_bytes) / BUDGET_DIVISOR).max(BUDGET_BYTES_MIN)
    }

    fn iter_active_tiers(&self, is_at_rest: bool, archived_bytes: u64) -> impl Iterator<Item = &Tier> {
        let budget_bytes = self.get_budget_bytes(self.live_bytes + archived_bytes);
        let sum_excess = |first: usize| self.tiers[first..].iter().map(|tier| tier.excess_bytes).sum::<u64>();
        let tier_count = if is_at_rest { self.tiers.len() } else { 1 };
        let indexes = (0..tier_count).take_while(move |&index| sum_excess(index) > budget_bytes);
        std::iter::once(&self.inline_tier).chain(indexes.map(|index| &self.tiers[index]))
    }

    /// Returns the bytes of the fragments of full-width stripes with `live_bytes`.
    pub fn get_ideal_bytes(&self, live_bytes: u64) -> u64 {
        live_bytes + live_bytes * u64::from(self.redundancy.parity_count) / u64::from(self.redundancy.data_count)
    }

    /// Returns the stripe's tier and excess.
    fn classify_stripe(&mut self, stripe: &Stripe) -> Option<(&mut Tier, u64)> {
        if stripe.is_held {
            return None;
        }
        if stripe.origin == Origin::InlineCommit {
            return Some((&mut self.inline_tier, 0));
        }
        let is_one_value =
            matches!(&stripe.extents[..], [extent] if extent.is_value) && stripe.live_bytes == stripe.payload_bytes;
        let can_widen_alone = has_large_fragments(stripe.get_shape()) && self.is_narrow(stripe.get_shape());
        if is_one_value && can_widen_alone {
            return Some((&mut self.narrow_value_tier, 0));
        }
        // The width may have grown since the rewrite.
        let is_final = stripe.redundancy.data_count >= self.redundancy.data_count
            || is_full_rewrite(stripe.payload_bytes, stripe.extents.len(), self.redundancy.data_count);
        if is_intact_full_rewrite(stripe) && is_final {
            return can_widen_alone.then_some((&mut self.narrow_value_tier, 0));
        }
        self.find_tier(stripe).map(|(index, excess_bytes)| (&mut self.tiers[index], excess_bytes))
    }

    /// Returns the index of the tier of a stripe with fragments, and its excess.
    fn find_tier(&self, stripe: &Stripe) -> Option<(usize, u64)> {
        self.find_shape_tier(stripe.get_shape(), stripe.live_bytes)
    }

    fn find_shape_tier(&self, shape: StripeShape, live_bytes: u32) -> Option<(usize, u64)> {
        let ideal_bytes = self.get_ideal_bytes(live_bytes.into());
        let overhead_bytes = FRAGMENT_OVERHEAD_BYTES * shape.get_width() as u64;
        let excess_bytes = (compute_stored_bytes(shape) + overhead_bytes).saturating_sub(ideal_bytes);
        let index = TIER_DIVISORS.iter().position(|divisor| excess_bytes * divisor > ideal_bytes)?;
        Some((index, excess_bytes))
    }
}
