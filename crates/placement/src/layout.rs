//! The servers of one group, and the choice of a stripe's holders among them.

use epochstore_protocol::{ServerId, StripeId};

use crate::hash::choose_index;

/// The servers of one group under one pool map. All are `Up`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupLayout {
    /// Up to 18 distinct servers that hold the group's fragments.
    pub members: Vec<ServerId>,
    /// Up to four members that hold the group's index, the leader first.
    pub replicas: Vec<ServerId>,
}

impl GroupLayout {
    /// Returns the leader, or `None` if no server is up.
    pub fn get_leader(&self) -> Option<ServerId> {
        self.replicas.first().copied()
    }

    /// Returns the holder of each fragment index below `width`, or all members if there are fewer. The holders are
    /// consecutive members, and the first one rotates with `stripe`.
    pub fn choose_holders(&self, stripe: StripeId, width: usize) -> impl Iterator<Item = ServerId> {
        let first_slot = choose_index([stripe.client, u64::from(stripe.sequence)], self.members.len());
        let (wrapped, leading) = self.members.split_at(first_slot);
        leading.iter().chain(wrapped).copied().take(width)
    }

    /// Returns the first member in the stripe's rotation that is not in `holders`.
    pub fn choose_replacement(&self, stripe: StripeId, holders: &[ServerId]) -> Option<ServerId> {
        self.choose_holders(stripe, self.members.len()).find(|member| !holders.contains(member))
    }
}
