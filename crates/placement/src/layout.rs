//! The servers of one group, and the choice of a stripe's holders among them.

use std::borrow::Cow;

use epochstore_protocol::{MEMBER_COUNT_MAX, Redundancy, ServerId, StripeId};
use smallvec::SmallVec;

use crate::hash::choose_index;

pub(crate) type HolderList = SmallVec<[ServerId; MEMBER_COUNT_MAX]>;

/// The servers of one group under one pool map. All are up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupLayout {
    /// The distinct servers that may hold the group's fragments: up to 18 regular members, and then any substitutes.
    pub members: Vec<ServerId>,
    /// Up to four members that hold the group's index, the leader first.
    pub replicas: Vec<ServerId>,
    pub(crate) substitution: Option<Substitution>,
}

/// The part of a layout that exists only while a regular member is slow, has recovered or is stopped for maintenance.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Substitution {
    pub regular_member_count: usize,
    /// The members that get no new fragments.
    pub avoided_members: Vec<ServerId>,
    /// The members that are or have been avoided, so that substitutes may hold fragments in their place.
    pub substituted_members: Vec<ServerId>,
    /// Each member, and each server that would be one if it were not stopped for maintenance, with its fault domain.
    pub domains: Vec<(ServerId, ServerId)>,
    /// The most regular members in one fault domain. No stripe gets more holders in one.
    pub domain_holder_count_max: usize,
    pub stripe_width_max: usize,
}

impl GroupLayout {
    /// Returns a layout without substitutes.
    pub fn new(members: Vec<ServerId>, replicas: Vec<ServerId>) -> Self {
        Self { members, replicas, substitution: None }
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

    /// Iterates over the members that have room beside `holders`, the regular ones first.
    pub(crate) fn iter_candidates(
        &self,
        stripe: StripeId,
        holders: &[ServerId],
    ) -> impl Iterator<Item = ServerId> + Clone {
        let substitutes = self.get_substitutes();
        let first_index = choose_index([u64::from(stripe.sequence), stripe.client], substitutes.len());
        (self.rotate_regular_members(stripe).chain(rotate_servers(substitutes, first_index)))
            .filter(|member| !holders.contains(member) && self.has_room_in_domain(*member, holders))
    }

    /// Returns a member that can take the place of one of the avoided `holders`, none of which will get a fragment.
    fn choose_substitute(&self, stripe: StripeId, holders: &[ServerId]) -> Option<ServerId> {
        let retained: HolderList = holders.iter().copied().filter(|&holder| !self.is_avoided(holder)).collect();
        self.choose_replacement(stripe, &retained).filter(|&member| !self.is_avoided(member))
    }

    pub(crate) fn rotate_regular_members(&self, stripe: StripeId) -> impl Iterator<Item = ServerId> + Clone {
        let members = self.get_regular_members();
        rotate_servers(members, choose_index([stripe.client, u64::from(stripe.sequence)], members.len()))
    }

    /// The regular members satisfy the limit together, so a stripe with fewer holders always has room for one of them.
    pub(crate) fn has_room_in_domain(&self, member: ServerId, holders: &[ServerId]) -> bool {
        let Some(substitution) = &self.substitution else { return true };
        let domain = substitution.domains.iter().find(|(server, _)| *server == member).map(|(_, domain)| domain);
        let is_peer = |(server, other): &&(ServerId, ServerId)| Some(other) == domain && holders.contains(server);
        substitution.domains.iter().filter(is_peer).count() < substitution.domain_holder_count_max
    }
}

fn rotate_servers(servers: &[ServerId], first_index: usize) -> impl Iterator<Item = ServerId> + Clone {
    let (wrapped, leading) = servers.split_at(first_index);
    leading.iter().chain(wrapped).copied()
}
