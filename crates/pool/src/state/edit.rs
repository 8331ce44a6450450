//! One change of a container's snapshots, horizon or quota, in a size that does not depend on the count of its snapshots.

use std::ops::Range;
use std::sync::Arc;

use epochstore_protocol::{
    CatalogVersion, ContainerId, ContainerRecord, Epoch, Quota, Snapshot, Threshold, define_threshold,
};
use serde::{Deserialize, Serialize};

use super::caller::Owner;

/// A change that inserts more snapshots travels as the whole record.
const INSERTED_COUNT_MAX: Threshold<usize> = define_threshold!(4, 0..=0);

/// Turns the catalog of the version before `version` into that of `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecordEdit {
    pub version: CatalogVersion,
    pub(super) container: ContainerId,
    horizon: Epoch,
    pub(super) quota: Option<Quota>,
    /// The indexes of the snapshots that `inserted` replaces.
    replaced: Range<usize>,
    inserted: Vec<Arc<Snapshot>>,
    /// The owner of the snapshot that the edit appends, if that expires.
    pub(super) last_owner: Option<Owner>,
}

impl RecordEdit {
    /// Returns `None` if the records differ in more than an edit describes.
    pub(super) fn compare_records(
        version: CatalogVersion,
        old: &ContainerRecord,
        new: &ContainerRecord,
        quota: Option<Quota>,
    ) -> Option<Self> {
        let is_equal = |(left, right): &(&Arc<Snapshot>, &Arc<Snapshot>)| Arc::ptr_eq(left, right) || left == right;
        let start = old.snapshots.iter().zip(&new.snapshots).take_while(is_equal).count();
        let (old_tail, new_tail) = (&old.snapshots[start..], &new.snapshots[start..]);
        let suffix_length = old_tail.iter().rev().zip(new_tail.iter().rev()).take_while(is_equal).count();
        let inserted = &new_tail[..new_tail.len() - suffix_length];
        (!INSERTED_COUNT_MAX.is_exceeded_by(inserted.len()) && (&old.name, old.options) == (&new.name, new.options))
            .then(|| Self {
                version,
                container: new.id,
                horizon: new.retention.horizon,
                quota,
                replaced: start..old.snapshots.len() - suffix_length,
                inserted: inserted.to_vec(),
                last_owner: None,
            })
    }

    /// Returns the edited record, whose pins are still the old ones, or `None` if the edit does not fit `old`.
    pub(super) fn edit_record(&self, old: &ContainerRecord) -> Option<ContainerRecord> {
        old.snapshots.get(self.replaced.clone())?;
        let mut record = old.clone();
        record.snapshots.splice(self.replaced.clone(), self.inserted.iter().cloned());
        record.retention.horizon = self.horizon;
        Some(record)
    }
}
