//! The one rule for where a stripe's fragments belong. See `journal/stripe-placement-rule.md`.
//!
//! A fragment on a regular member is always well placed. One on a substitute is well placed if the stripe stays within
//! the group's limit per fault domain, and the [`SubstitutePolicy`] does not move it.
//!
//! [`GroupLayout::choose_holders`] satisfies both policies, and still does once the avoided members have recovered.

use epochstore_protocol::{Generation, MEMBER_COUNT_MAX, ServerId, StripeId};
use smallvec::SmallVec;

use crate::layout::{GroupLayout, HolderList};

/// What is known about the fragment on one holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FragmentState {
    /// The holder has it.
    Stored,
    /// It has to be stored, which an avoided member must not do.
    Missing,
    /// It stays where it is, because its holder is stopped for maintenance.
    Deferred,
}

/// Whether fragments stay on substitutes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SubstitutePolicy {
    /// They stay.
    #[default]
    Keep,
    /// They move to any regular member that has room and has never been avoided. That restores the balance of a group
    /// with a [reassigned slot](GroupLayout::has_reassigned_slot) or an
    /// [overloaded substitute](crate::Placement::has_overloaded_substitute).
    Vacate,
}

/// By fragment index, the server that should hold it, or `None` if no usable member can.
pub type HolderPlan = SmallVec<[Option<ServerId>; MEMBER_COUNT_MAX]>;

impl GroupLayout {
    /// Returns the well-placed holders that are closest to `holders`. `get_state` takes a fragment index.
    pub fn plan_holders(
        &self,
        stripe: StripeId,
        holders: &[ServerId],
        get_state: impl Fn(usize) -> FragmentState,
    ) -> HolderPlan {
        self.plan_holders_under(SubstitutePolicy::Keep, stripe, holders, get_state)
    }

    /// Like [`Self::plan_holders`], under any `policy`.
    pub fn plan_holders_under(
        &self,
        policy: SubstitutePolicy,
        stripe: StripeId,
        holders: &[ServerId],
        get_state: impl Fn(usize) -> FragmentState,
    ) -> HolderPlan {
        let regular_members = self.get_regular_members();
        let is_usable = |index: usize| get_state(index) == FragmentState::Stored || !self.is_avoided(holders[index]);
        let is_fixed = |index: usize| {
            get_state(index) == FragmentState::Deferred || regular_members.contains(&holders[index]) && is_usable(index)
        };
        let mut plan = HolderPlan::from_iter((0..holders.len()).map(|index| is_fixed(index).then_some(holders[index])));
        if !plan.contains(&None) {
            return plan;
        }
        let mut substitute_indexes = SmallVec::<[usize; MEMBER_COUNT_MAX]>::new();
        for (index, &holder) in holders.iter().enumerate() {
            if plan[index].is_none()
                && self.members.contains(&holder)
                && is_usable(index)
                && self.has_room_in_domain(holder, &list_other_holders(&plan, index))
            {
                plan[index] = Some(holder);
                substitute_indexes.push(index);
            }
        }
        if policy == SubstitutePolicy::Keep {
            substitute_indexes.clear();
        }
        // One stripe cannot name a server twice, even while its relocations are logged one by one.
        let is_free = |server: &ServerId| !holders.contains(server) && !self.is_avoided(*server);
        for index in 0..plan.len() {
            if plan[index].is_none() {
                let others = list_other_holders(&plan, index);
                // This order saves the move of a substitute's fragment to the same member.
                let preferred = (!substitute_indexes.is_empty()).then(|| self.find_unavoided_member(stripe, &others));
                plan[index] = preferred.flatten().or_else(|| self.iter_candidates(stripe, &others).find(is_free));
            }
        }
        // Each move can make room in a fault domain for another one.
        let find_move = |plan: &HolderPlan| {
            substitute_indexes
                .iter()
                .filter(|&&index| plan[index] == Some(holders[index]))
                .find_map(|&index| Some((index, self.find_unavoided_member(stripe, &list_other_holders(plan, index))?)))
        };
        while let Some((index, member)) = find_move(&plan) {
            plan[index] = Some(member);
        }
        plan
    }

    /// Returns whether [`Self::plan_holders_under`] moves a stored fragment.
    pub fn has_misplaced_fragment(
        &self,
        policy: SubstitutePolicy,
        holders: &[ServerId],
        get_state: impl Fn(usize) -> FragmentState,
    ) -> bool {
        // The stripe's id only orders the destinations.
        let plan = self.plan_holders_under(
            policy,
            StripeId { generation: Generation(0), client: 0, sequence: 0 },
            holders,
            &get_state,
        );
        (0..holders.len()).any(|index| get_state(index) == FragmentState::Stored && plan[index] != Some(holders[index]))
    }

    /// Returns whether substitutes may have fragments that a regular member has to take over since `earlier`: a regular
    /// member has become a substitute, or one that was avoided or stopped for maintenance has been reintegrated.
    pub fn has_reassigned_slot(&self, earlier: &Self) -> bool {
        let is_reintegrated = |member: &ServerId| earlier.is_substituted(*member) && !self.is_substituted(*member);
        self.get_substitutes().iter().any(|server| earlier.get_regular_members().contains(server))
            || self.get_regular_members().iter().any(is_reintegrated)
    }

    fn is_substituted(&self, server: ServerId) -> bool {
        self.substitution.as_ref().is_some_and(|substitution| substitution.substituted_members.contains(&server))
    }

    /// Returns a regular member that has never been avoided, and has room beside `holders`.
    fn find_unavoided_member(&self, stripe: StripeId, holders: &[ServerId]) -> Option<ServerId> {
        let substituted_members = &self.substitution.as_ref()?.substituted_members;
        self.rotate_regular_members(stripe).find(|member| {
            !holders.contains(member)
                && !substituted_members.contains(member)
                && self.has_room_in_domain(*member, holders)
        })
    }
}

fn list_other_holders(plan: &HolderPlan, index: usize) -> HolderList {
    plan.iter().enumerate().filter(|(other, _)| *other != index).filter_map(|(_, holder)| *holder).collect()
}
