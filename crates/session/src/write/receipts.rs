//! Tracks which fragments of a stripe have a receipt that a leader will accept. No I/O.

use epochstore_placement::{FragmentState, GroupLayout};
use epochstore_protocol::{
    Incarnation, MEMBER_COUNT_MAX, MapVersion, NewStripe, PoolMap, ServerId, ServerInstance, StripeId, StripeShape,
};
use smallvec::SmallVec;

/// The holder of each fragment of one encoding, and whether it has confirmed the fragment.
#[derive(Debug)]
pub struct ReceiptTable {
    /// The stripe.
    pub id: StripeId,
    /// Its shape.
    pub shape: StripeShape,
    /// Distinct members under `map_version`, by fragment index.
    holders: SmallVec<[ServerInstance; MEMBER_COUNT_MAX]>,
    /// One bit per fragment index.
    missing_receipts: u32,
    map_version: MapVersion,
}

impl ReceiptTable {
    /// `layout` must allow stripes as wide as `shape`.
    pub fn new(id: StripeId, shape: StripeShape, map: &PoolMap, layout: &GroupLayout) -> Self {
        let holders = layout.choose_holders(id, shape.get_width()).map(|server| get_instance(map, server)).collect();
        Self { id, shape, holders, missing_receipts: (1 << shape.get_width()) - 1, map_version: map.version }
    }

    /// Replaces the holders that are no longer well placed, and discards the receipts of those and of restarted ones.
    /// It also replaces the slow holders that have given no receipt. Returns false if the group has become too small for this shape.
    pub fn apply_map(&mut self, map: &PoolMap, layout: &GroupLayout) -> bool {
        if map.version == self.map_version {
            return true;
        }
        #[cfg(feature = "fault-injection")]
        if self.is_complete() && crate::injection::is_receipt_check_skipped() {
            return true;
        }
        let layout = layout.adapt_to_parity_count(self.shape.parity_count);
        let servers: SmallVec<[_; MEMBER_COUNT_MAX]> = self.holders.iter().map(|holder| holder.server).collect();
        let get_state = |index: usize| match self.missing_receipts & 1 << index {
            0 => FragmentState::Stored,
            _ => FragmentState::Missing,
        };
        for (index, server) in layout.plan_holders(self.id, &servers, get_state).into_iter().enumerate() {
            let Some(server) = server else { return false };
            let holder = get_instance(map, server);
            if std::mem::replace(&mut self.holders[index], holder) != holder {
                self.missing_receipts |= 1 << index;
            }
        }
        self.map_version = map.version;
        true
    }

    /// Returns the instance that must store fragment `index`.
    pub fn get_holder(&self, index: u8) -> ServerInstance {
        self.holders[usize::from(index)]
    }

    /// Returns false, and records nothing, if `receipt` is not from the fragment's holder.
    pub fn record_receipt(&mut self, index: u8, receipt: ServerInstance) -> bool {
        let is_valid = receipt == self.get_holder(index);
        if is_valid {
            self.missing_receipts &= !(1 << index);
        }
        is_valid
    }

    /// Makes `substitute` the holder of the missing fragment `index`. It must have room beside the other holders.
    pub fn replace_holder(&mut self, index: u8, substitute: ServerInstance) {
        self.holders[usize::from(index)] = substitute;
    }

    /// Returns the count of fragments without a receipt.
    pub fn count_missing(&self) -> usize {
        self.missing_receipts.count_ones() as usize
    }

    /// Returns whether every fragment has a receipt.
    pub fn is_complete(&self) -> bool {
        self.missing_receipts == 0
    }

    /// Iterates over the fragments without a receipt.
    pub fn iter_missing_indexes(&self) -> impl Iterator<Item = u8> + use<> {
        let missing_receipts = self.missing_receipts;
        (0..self.holders.len() as u8).filter(move |index| missing_receipts & 1 << index != 0)
    }

    /// Returns the stripe as a commit names it.
    ///
    /// # Panics
    /// Unless the table is complete.
    pub fn to_new_stripe(&self) -> NewStripe {
        assert!(self.is_complete(), "stripe {} lacks receipts", self.id);
        NewStripe { id: self.id, shape: self.shape, receipts: self.holders.to_vec() }
    }
}

fn get_instance(map: &PoolMap, server: ServerId) -> ServerInstance {
    map.get_instance(server).unwrap_or(ServerInstance { server, incarnation: Incarnation(0) })
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{Generation, PoolId, PoolParameters, ServerEntry, ServerState};

    use super::*;

    fn make_map(version: u64, restarted_server: Option<u32>) -> PoolMap {
        let make_entry = |server| ServerEntry {
            address: String::new(),
            fault_domain: String::new(),
            state: ServerState::Up,
            incarnation: Incarnation(1 + u32::from(restarted_server == Some(server))),
            changed_version: MapVersion(1),
        };
        let parameters = PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: 5 };
        PoolMap { parameters, version: MapVersion(version), servers: (0..5).map(make_entry).collect(), table: None }
    }

    fn make_layout(members: &[u32]) -> GroupLayout {
        GroupLayout::new(members.iter().copied().map(ServerId).collect(), Vec::new())
    }

    fn make_complete_table() -> ReceiptTable {
        let id = StripeId { generation: Generation(1), client: 2, sequence: 3 };
        let shape = StripeShape { payload_bytes: 100, data_count: 2, parity_count: 2 };
        let mut table = ReceiptTable::new(id, shape, &make_map(1, None), &make_layout(&[0, 1, 2, 3]));
        (0..4).for_each(|index| assert!(table.record_receipt(index, table.get_holder(index))));
        table
    }

    #[test]
    fn only_replaced_and_restarted_holders_need_their_fragment_again() {
        let mut table = make_complete_table();
        assert!(table.apply_map(&make_map(2, Some(0)), &make_layout(&[0, 1, 4, 3])));
        let mut holders: Vec<_> = table.iter_missing_indexes().map(|index| table.get_holder(index).server.0).collect();
        holders.sort_unstable();
        assert_eq!(holders, [0, 4]);
    }

    #[test]
    fn a_receipt_from_an_earlier_incarnation_is_refused() {
        let mut table = make_complete_table();
        let old_holder = table.get_holder(1);
        assert!(table.apply_map(&make_map(2, Some(old_holder.server.0)), &make_layout(&[0, 1, 2, 3])));
        assert!(!table.record_receipt(1, old_holder));
        assert!(!table.is_complete());
    }

    #[test]
    fn a_group_without_a_replacement_needs_another_shape() {
        assert!(!make_complete_table().apply_map(&make_map(2, None), &make_layout(&[0, 1, 3])));
    }
}
