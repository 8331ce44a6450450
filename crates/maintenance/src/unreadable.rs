//! Tells a client which of a container's objects have bytes in stripes that lack more fragments than they have parities.

use std::collections::BTreeSet;

use epochstore_index::HolderList;
use epochstore_protocol::{
    Epoch, GroupId, GroupReply, MapVersion, PoolMap, Result, ServerId, UnreadableSearch, decode, encode,
};

use crate::Maintenance;
use crate::damage::DamageTable;
use crate::plan::count_unreadable_fragments;

/// Upper bound of the stripes whose references one request examines. The group's commits wait meanwhile.
const SEARCHED_STRIPE_COUNT_MAX: usize = 128;

impl Maintenance {
    /// Handles `GroupRequest::FindUnreadable`. Within the failure model it examines only the holder lists.
    pub fn find_unreadable_objects(&self, group: GroupId, search: &UnreadableSearch) -> Result<GroupReply> {
        let UnreadableSearch { container, ref epochs, trusted_version, ref cursor } = *search;
        self.context.read_group(group, |view| view.check_container_not_lost(group, container))??;
        let cursor = cursor.as_deref().map(decode).transpose()?.unwrap_or_default();
        let (placement, led_group) = (self.context.get_placement(), self.context.get_group(group));
        let is_unreadable = |holders: &[ServerId], parity_count: u8, damaged_holders: &[ServerId]| {
            count_unreadable_fragments(placement.get_map(), holders, damaged_holders) > parity_count.into()
        };
        // The versions of the latest state end at `Epoch::MAX`, which also stands for that state.
        let count_epochs_below = |end: Epoch| epochs.partition_point(|&epoch| epoch < end || end == Epoch::MAX) as u32;
        self.context.read_group(group, |view| {
            let (locked_table, empty_table) =
                (led_group.as_ref().map(|group| group.damage.lock()), DamageTable::default());
            let damage = locked_table.as_deref().unwrap_or(&empty_table);
            let is_unknown = |holder| is_inventory_unknown(placement.get_map(), damage, holder, trusted_version);
            let may_be_unreadable = |holders: &[ServerId], parity_count: u8, damaged_holders: &[ServerId]| {
                let unknown_holders = holders.iter().copied().filter(|&holder| is_unknown(holder));
                is_unreadable(
                    holders,
                    parity_count,
                    &Vec::from_iter(unknown_holders.chain(damaged_holders.iter().copied())),
                )
            };
            let suspects = damage.list_possibly_damaged_holders();
            let is_selected = |list: &HolderList| may_be_unreadable(&list.holders, list.parity_count, &suspects);
            let page = view.index.list_stripes(container, cursor, SEARCHED_STRIPE_COUNT_MAX, is_selected);
            let mut objects = BTreeSet::new();
            for stripe in &page.stripes {
                let damaged_holders = damage.get_damaged_holders((container, stripe.id));
                if is_unreadable(&stripe.holders, stripe.shape.parity_count, &damaged_holders) {
                    view.index.visit_stripe_references(container, stripe.id, |object, visible| {
                        objects.insert((object, count_epochs_below(visible.start), count_epochs_below(visible.end)));
                    });
                } else if may_be_unreadable(&stripe.holders, stripe.shape.parity_count, &damaged_holders) {
                    return GroupReply::VerificationPending { compared_stripe_count: damage.compared_stripe_count };
                }
            }
            objects.retain(|(_, start, end)| start < end);
            GroupReply::Unreadable { objects, cursor: page.cursor.map(|cursor| encode(&cursor).into()) }
        })
    }
}

/// Returns whether the absence of damage records says nothing about `holder`. See [`UnreadableSearch::trusted_version`].
fn is_inventory_unknown(map: &PoolMap, damage: &DamageTable, holder: ServerId, trusted_version: MapVersion) -> bool {
    let is_verified = map.get_instance(holder).is_some_and(|instance| damage.is_verified(instance));
    let is_trusted = map.get_server(holder).is_some_and(|entry| entry.changed_version <= trusted_version);
    !is_verified && (!is_trusted || damage.is_outdated(holder))
}
