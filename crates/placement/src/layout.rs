//! The servers of one group, and the choice of a stripe's holders among them.

use std::borrow::Cow;
use std::sync::Arc;

use epochstore_protocol::{MEMBER_COUNT_MAX, PARITY_COUNT_MIN, Redundancy, ServerId, StripeId};
use smallvec::SmallVec;

use crate::domains::FaultDomains;
use crate::hash::choose_index;

pub(crate) type HolderList = SmallVec<[ServerId; MEMBER_COUNT_MAX]>;

/// The servers of one group under one pool map. All are up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupLayout {
    /// The distinct servers that may hold the group's fragments: up to 18 regular members, and then any substitutes.
    pub members: Vec<ServerId>,
    /// Up to four members that hold the group's index, the leader first.
    pub replicas: Vec<ServerId>,
    /// `None` if each server is a fault domain of its own, as far as the layout knows.
    pub(crate) domains: Option<Arc<FaultDomains>>,
    /// The members with under half of the regular members' mean weight.
    pub(crate) light_members: Vec<ServerId>,
    pub(crate) substitution: Option<Substitution>,
}

/// The part of a layout that exists only if the group has substitutes, or a member that needs them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Substitution {
    pub regular_member_count: usize,
    /// The substitutes that get new fragments. None is light.
    pub substitutes: Vec<ServerId>,
    /// The members that get no new fragments.
    pub avoided_members: Vec<ServerId>,
    /// The servers in slots that are or have been avoided or stopped for maintenance, so that no fragment returns to
    /// them from a substitute.
    pub substituted_members: Vec<ServerId>,
    /// The most regular members in one fault domain. No stripe gets more holders in one.
    pub domain_holder_count_max: usize,
    pub stripe_width_max: usize,
}

impl GroupLayout {
    /// Returns a layout without substitutes.
    pub fn new(members: Vec<ServerId>, replicas: Vec<ServerId>) -> Self {
        Self { members, replicas, domains: None, light_members: Vec::new(), substitution: None }
    }

    /// Returns the leader, or `None` if no server is up.
    pub fn get_leader(&self) -> Option<ServerId> {
        self.replicas.first().copied()
    }

    /// Returns the members that are no substitutes.
    pub fn get_regular_members(&self) -> &[ServerId] {
        self.substitution
            .as_ref()
            .map_or(&self.members, |substitution| &self.members[..substitution.regular_member_count])
    }

    /// Returns the members that are no regular ones.
    pub fn get_substitutes(&self) -> &[ServerId] {
        &self.members[self.get_regular_members().len()..]
    }

    /// Returns the most fragments that a new stripe can have.
    pub fn get_stripe_width_max(&self) -> usize {
        self.substitution.as_ref().map_or(self.members.len(), |substitution| substitution.stripe_width_max)
    }

    /// Returns the layout for stripes with `parity_count` parities. It avoids no member if the others are too few for one.
    pub fn adapt_to_parity_count(&self, parity_count: u8) -> Cow<'_, Self> {
        let mut layout = Cow::Borrowed(self);
        if self.get_stripe_width_max() <= parity_count.into()
            && let Some(substitution) = &mut layout.to_mut().substitution
        {
            substitution.avoided_members.clear();
            substitution.stripe_width_max = substitution.regular_member_count;
        }
        layout
    }

    /// Returns the widest new stripe of a container with `redundancy`. It has a data fragment even if that does not fit.
    pub fn limit_redundancy(&self, redundancy: Redundancy) -> Redundancy {
        redundancy.limit_width(self.adapt_to_parity_count(redundancy.parity_count).get_stripe_width_max())
    }

    /// Returns whether `server` is a member that gets no new fragments, because it is slow.
    pub fn is_avoided(&self, server: ServerId) -> bool {
        self.substitution.as_ref().is_some_and(|substitution| substitution.avoided_members.contains(&server))
    }

    /// Returns the holder of each fragment index below `width`, or below [`Self::get_stripe_width_max`] if that is
    /// lower. The holders are consecutive regular members, and the first one rotates with `stripe`. The substitute of
    /// an avoided member rotates too, which spreads that member's load.
    pub fn choose_holders(&self, stripe: StripeId, width: usize) -> impl Iterator<Item = ServerId> + use<> {
        let mut holders: HolderList = self.rotate_regular_members(stripe).take(width).collect();
        let mut index = 0;
        while index < holders.len() {
            if self.is_avoided(holders[index]) {
                let Some(substitute) = self.choose_substitute(stripe, &holders) else {
                    holders.remove(index);
                    continue;
                };
                holders[index] = substitute;
            }
            index += 1;
        }
        // Only the slots of servers that are stopped for maintenance remain.
        while holders.len() < width.min(self.get_stripe_width_max())
            && let Some(substitute) = self.choose_substitute(stripe, &holders)
        {
            holders.push(substitute);
        }
        holders.into_iter()
    }

    /// Returns a member for one more fragment of a stripe whose other fragments are on `holders`. It is an avoided
    /// member only if no other one keeps the spread over fault domains.
    pub fn choose_replacement(&self, stripe: StripeId, holders: &[ServerId]) -> Option<ServerId> {
        let mut candidates = self.iter_candidates(stripe, holders);
        candidates.clone().find(|&member| !self.is_avoided(member)).or_else(|| candidates.next())
    }

    /// Returns the member to which a writer moves the waiting fragment `index` of a stripe on `holders`. That is none of
    /// `holders`, not avoided, not light, and not one that `is_excluded`. It is in the fault domain of the present holder,
    /// which may share the cause of its delay, only if no other domain has room.
    ///
    /// It keeps the group's limit per fault domain. `is_excluded` must keep the stripe's own spread, which can be better.
    pub fn choose_alternative(
        &self,
        stripe: StripeId,
        holders: &[ServerId],
        index: usize,
        is_excluded: impl Fn(ServerId) -> bool,
    ) -> Option<ServerId> {
        let mut others = HolderList::from_slice(holders);
        let holder = others.remove(index);
        let is_usable = |member: ServerId| {
            member != holder
                && !self.is_avoided(member)
                && !self.light_members.contains(&member)
                && !self.crowds_small_domain(member)
                && !is_excluded(member)
        };
        let is_preferred = |member: ServerId| self.count_in_domain(&[holder], member) == 0 && is_usable(member);
        let preferred = self.iter_included_candidates(stripe, &others, is_preferred).next();
        preferred.or_else(|| self.iter_included_candidates(stripe, &others, is_usable).next())
    }

    /// Returns whether `member` is a substitute that would give a tolerated fault domain too many holders, in a group that
    /// does not tolerate every domain. The checks before a stop or an exclusion can then only count the group's holders.
    fn crowds_small_domain(&self, member: ServerId) -> bool {
        self.substitution.as_ref().is_some_and(|substitution| substitution.domain_holder_count_max > PARITY_COUNT_MIN)
            && self.get_substitutes().contains(&member)
            && self.count_in_domain(self.get_regular_members(), member) <= PARITY_COUNT_MIN
            && self.count_in_domain(&self.members, member) > PARITY_COUNT_MIN
    }

    /// Returns how many of `servers` are in the fault domain of `server`.
    fn count_in_domain(&self, servers: &[ServerId], server: ServerId) -> usize {
        self.domains
            .as_ref()
            .map_or_else(|| servers.contains(&server).into(), |domains| domains.count_in_domain(servers, server))
    }

    /// Returns the most fragments that a new stripe can have on the servers that satisfy `is_counted`.
    pub fn count_holders_max(&self, is_counted: impl Fn(&ServerId) -> bool) -> usize {
        let mut holders = HolderList::new();
        for &member in self.members.iter().filter(|member| is_counted(member)) {
            if self.has_room_in_domain(member, &holders) {
                holders.push(member);
            }
        }
        holders.len()
    }

    /// Iterates over the members that have room beside `holders`, the regular ones first. Some may be avoided.
    pub fn iter_candidates(&self, stripe: StripeId, holders: &[ServerId]) -> impl Iterator<Item = ServerId> + Clone {
        self.iter_included_candidates(stripe, holders, |_| true)
    }

    /// Like [`Self::iter_candidates`], but only those that satisfy `is_included`. Unlike a filter on that result, it
    /// spreads the load of the omitted substitutes over all others.
    ///
    /// Stripes that begin on the same member get the same order, because the index stores each distinct list of holders.
    pub fn iter_included_candidates(
        &self,
        stripe: StripeId,
        holders: &[ServerId],
        is_included: impl Fn(ServerId) -> bool + Copy,
    ) -> impl Iterator<Item = ServerId> + Clone {
        let is_candidate = move |&member: &ServerId| {
            !holders.contains(&member) && is_included(member) && self.has_room_in_domain(member, holders)
        };
        let list_substitutes = move |substitution: &Substitution| {
            let mut substitutes = HolderList::from_iter(substitution.substitutes.iter().copied().filter(is_candidate));
            substitutes.sort_by_key(|&substitute| self.is_avoided(substitute));
            let usable_count = substitutes.partition_point(|&substitute| !self.is_avoided(substitute));
            let slot_count = substitution.regular_member_count.max(1);
            // The offset varies by group which substitutes get one slot more than the others.
            let offset = choose_index([self.members[0].0.into(), substitution.substitutes[0].0.into()], usable_count);
            let rotation = (self.choose_first_slot(stripe) * usable_count + offset) / slot_count;
            substitutes[..usable_count].rotate_left(rotation);
            substitutes
        };
        let substitutes = self.substitution.iter().filter(|it| !it.substitutes.is_empty()).flat_map(list_substitutes);
        self.rotate_regular_members(stripe).filter(is_candidate).chain(substitutes)
    }

    /// Returns a member that can take the place of one of the avoided `holders`, none of which will get a fragment.
    fn choose_substitute(&self, stripe: StripeId, holders: &[ServerId]) -> Option<ServerId> {
        let retained: HolderList = holders.iter().copied().filter(|&holder| !self.is_avoided(holder)).collect();
        self.choose_replacement(stripe, &retained).filter(|&member| !self.is_avoided(member))
    }

    pub(crate) fn rotate_regular_members(&self, stripe: StripeId) -> impl Iterator<Item = ServerId> + Clone {
        let (wrapped, leading) = self.get_regular_members().split_at(self.choose_first_slot(stripe));
        leading.iter().chain(wrapped).copied()
    }

    fn choose_first_slot(&self, stripe: StripeId) -> usize {
        choose_index([stripe.client, u64::from(stripe.sequence)], self.get_regular_members().len())
    }

    /// The regular members satisfy the limit together, so a stripe with fewer holders always has room for one of them.
    pub(crate) fn has_room_in_domain(&self, member: ServerId, holders: &[ServerId]) -> bool {
        self.substitution.as_ref().is_none_or(|it| self.count_in_domain(holders, member) < it.domain_holder_count_max)
    }
}
