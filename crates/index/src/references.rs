//! Finds the objects that need a stripe, and the epochs at which they do.

use std::ops::Range;

use epochstore_protocol::{ContainerId, Epoch, ObjectId, StripeId};

use crate::GroupIndex;
use crate::stripe::ExtentRef;

impl GroupIndex {
    /// Calls `visit` with the object of each version that has bytes in `stripe`, and the epochs at which it is visible.
    /// Those of the latest state end at [`Epoch::MAX`]. A stripe that only an intent holds has no version.
    pub fn visit_stripe_references(
        &self,
        container: ContainerId,
        stripe: StripeId,
        mut visit: impl FnMut(ObjectId, Range<Epoch>),
    ) {
        let Some(container) = self.containers.get(&container) else { return };
        let Some(slot) = container.stripes.find_slot(stripe) else {
            if let Some(value) = container.archive.find_stripe_value(stripe) {
                visit(value.key.object, value.epoch..value.end);
            }
            return;
        };
        let extents = (0..).zip(container.stripes.get_stripe(slot).extents.iter());
        for (index, stored) in extents.filter(|(_, stored)| stored.reference_count > 0) {
            let extent = ExtentRef { slot, index };
            if !stored.is_value {
                let object = container.chunks.slab[stored.chunk_slot].key.object;
                for piece in container.find_pieces_of_extent(extent).0 {
                    visit(object, piece.footprint.start..piece.footprint.end);
                }
            } else if let Some((key, versions)) = container.find_versions_of_extent(extent) {
                let all_versions = &container.values.versions[key];
                for version in versions {
                    let next = all_versions.get(all_versions.partition_point(|other| other.epoch <= version.epoch));
                    visit(key.object, version.epoch..next.map_or(Epoch::MAX, |next| next.epoch));
                }
            }
        }
    }
}
