//! Tells a client which of a container's objects have bytes in stripes that lack more fragments than they have parities.

use std::collections::BTreeSet;

use epochstore_protocol::{
    Epoch, GroupId, GroupReply, PARITY_FRAGMENT_COUNT, Result, ServerId, UnreadableSearch, decode, encode,
};

use crate::Maintenance;
use crate::plan::count_unreadable_fragments;

/// Upper bound of the stripes whose references one request examines. The group's commits wait meanwhile.
const SEARCHED_STRIPE_COUNT_MAX: usize = 128;

impl Maintenance {
    /// Handles `GroupRequest::FindUnreadable`. Within the failure model it examines only the holder lists.
    pub fn find_unreadable_objects(&self, group: GroupId, search: &UnreadableSearch) -> Result<GroupReply> {
        let UnreadableSearch { container, ref epochs, ref cursor } = *search;
        let cursor = cursor.as_deref().map(decode).transpose()?.unwrap_or_default();
        let (placement, led_group) = (self.context.get_placement(), self.context.get_group(group));
        let is_unreadable = |holders: &[ServerId], damaged_holders: &[ServerId]| {
            count_unreadable_fragments(placement.get_map(), holders, damaged_holders) > PARITY_FRAGMENT_COUNT
        };
        // The versions of the latest state end at `Epoch::MAX`, which also stands for that state.
        let count_epochs_below = |end: Epoch| epochs.partition_point(|&epoch| epoch < end || end == Epoch::MAX) as u32;
        self.context.read_group(group, |view| {
            let damage = led_group.as_ref().map(|led_group| led_group.damage.lock());
            let suspects = damage.as_ref().map(|damage| damage.list_possibly_damaged_holders()).unwrap_or_default();
            let may_be_unreadable = |holders: &[ServerId]| is_unreadable(holders, &suspects);
            let page = view.index.list_stripes(container, cursor, SEARCHED_STRIPE_COUNT_MAX, may_be_unreadable);
            let mut objects = BTreeSet::new();
            for stripe in &page.stripes {
                let damaged_holders = damage.as_ref().map(|damage| damage.get_damaged_holders((container, stripe.id)));
                if is_unreadable(&stripe.holders, &damaged_holders.unwrap_or_default()) {
                    view.index.visit_stripe_references(container, stripe.id, |object, visible| {
                        objects.insert((object, count_epochs_below(visible.start), count_epochs_below(visible.end)));
                    });
                }
            }
            objects.retain(|(_, start, end)| start < end);
            GroupReply::Unreadable { objects, cursor: page.cursor.map(|cursor| encode(&cursor).into()) }
        })
    }
}
