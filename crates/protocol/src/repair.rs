//! The orders with which a group's leader distributes its rebuild.

use serde::{Deserialize, Serialize};

use crate::{Error, Generation, Result, ServerId, ServerInstance, StripeLocation};

/// A fragment to store on a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FragmentMove {
    /// The fragment index.
    pub index: u8,
    /// A member that holds no other fragment of the stripe. If it is the recorded holder, the repair is in place and
    /// needs no log entry.
    pub destination: ServerId,
}

/// Tells a server to copy or decode fragments of one stripe, and to store them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairOrder {
    /// The stripe.
    pub stripe: StripeLocation,
    /// The fragments that their holders are expected to supply, in ascending order.
    pub source_indexes: Vec<u8>,
    /// The fragments to store, in ascending order.
    pub moves: Vec<FragmentMove>,
    /// The group's expiry fence, which is the lowest generation for the new copies.
    pub expiry_fence: Generation,
    /// Whether the order only balances the pool, so that a server under client load refuses it.
    pub requires_idle_server: bool,
}

impl RepairOrder {
    /// Checks an order that came from a peer.
    pub fn validate(&self) -> Result<()> {
        let StripeLocation { shape, holders, .. } = &self.stripe;
        shape.validate()?;
        let are_valid = |indexes: &[u8]| {
            indexes.is_sorted_by(|a, b| a < b) && indexes.last().is_some_and(|&last| usize::from(last) < holders.len())
        };
        if holders.len() == shape.get_width()
            && self.source_indexes.len() >= shape.data_count.into()
            && are_valid(&self.source_indexes)
            && are_valid(&Vec::from_iter(self.moves.iter().map(|item| item.index)))
        {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!("the holders or fragment indexes do not match the shape in {self:?}")))
    }

    /// Returns whether every fragment to store has a source, so that nothing is decoded.
    pub fn is_copy(&self) -> bool {
        self.moves.iter().all(|item| self.source_indexes.contains(&item.index))
    }

    /// Returns whether the stripe has no redundancy left.
    pub fn is_critical(&self) -> bool {
        self.source_indexes.len() <= self.stripe.shape.data_count.into()
    }
}

/// A durable copy of one [`FragmentMove`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairReceipt {
    /// The instance that has it.
    pub holder: ServerInstance,
    /// The generation of the copy.
    pub generation: Generation,
}

/// The answer to a [`RepairOrder`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepairReply {
    /// The server has more urgent or too much work, and has done nothing.
    Deferred,
    /// The order has ended.
    Executed {
        /// One receipt per move.
        receipts: Result<Vec<RepairReceipt>>,
        /// The sources that had no intact copy.
        damaged_indexes: Vec<u8>,
    },
    /// The server has enough decoding queued to fill its link, and has done nothing. Another source may be idle.
    Busy,
    /// The order requires an idle server, and this one is under client load. It has done nothing.
    NotIdle,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{StripeId, StripeShape};

    #[test]
    fn an_order_with_indexes_that_do_not_match_its_shape_is_refused() {
        let id = StripeId { generation: Generation(1), client: 2, sequence: 3 };
        let shape = StripeShape { payload_bytes: 1000, data_count: 2, parity_count: 2 };
        let valid_order = RepairOrder {
            requires_idle_server: false,
            stripe: StripeLocation { id, shape, holders: (0..4).map(ServerId).collect() },
            source_indexes: vec![0, 1, 3],
            moves: vec![FragmentMove { index: 2, destination: ServerId(9) }],
            expiry_fence: Generation(0),
        };
        assert_eq!(valid_order.validate(), Ok(()));
        let changes: [fn(&mut RepairOrder); 7] = [
            |order| order.stripe.shape.data_count = 0,
            |order| order.stripe.holders.push(ServerId(5)),
            |order| order.source_indexes = vec![0],
            |order| order.source_indexes = vec![1, 1],
            |order| order.source_indexes = vec![0, 4],
            |order| order.moves.clear(),
            |order| order.moves[0].index = 4,
        ];
        for apply_change in changes {
            let mut order = valid_order.clone();
            apply_change(&mut order);
            assert!(order.validate().is_err(), "{order:?}");
        }
    }
}
