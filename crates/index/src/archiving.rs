//! Moves values between a container's value table and its archive. No read's result changes.
//!
//! The archive supports only reads, relocations and retention. A rollback or a swap first moves the values that it
//! concerns back to the table.

use std::ops::Bound;

use bytes::Bytes;
use epochstore_protocol::{ContainerId, Epoch, ObjectId, Span, StripeId, Threshold, ValueKey, define_threshold};

use crate::bounds::Bounds;
use crate::container::Container;
use crate::expiry::{Expiry, Subject};
use crate::records::{ArchiveCursor, ArchiveStep};
use crate::section::{AKEY_BYTES_MAX, ArchivedStripe, ArchivedValue};
use crate::stripe::StoredExtent;
use crate::value_table::{StoredData, StoredValue, ValueSlice, Version, make_first_key};

/// A step ends with the value that reaches this many stripes, which bounds the time to apply it, and to free it again.
const SECTION_STRIPE_COUNT_MAX: Threshold<usize> = define_threshold!(16_384, 1..=3);
/// Fewer stripes stay in the table, because each section lengthens the searches for its generations.
const SECTION_STRIPE_COUNT_MIN: Threshold<usize> = define_threshold!(16, 1..=2);
/// Upper bound of the keys in one step, and of the expiries that a search examines before it pauses.
const EXAMINED_COUNT_MAX: usize = 32_768;

impl Container {
    /// Continues the search at `cursor`. Every expiry that is added later is above the horizon, and so after the cursor,
    /// except those of unarchived values: for them the search restarts once a whole section has been emptied. For
    /// values that were too narrow, it restarts once the rewrites have ended.
    pub fn plan_archiving(&self, container: ContainerId, cursor: &mut ArchiveCursor) -> Option<ArchiveStep> {
        let (emptied_count, widened_count) = (self.archive.counters.emptied_count, self.widened_count);
        if cursor.emptied_count != emptied_count || (cursor.widened_count != widened_count && !self.has_rewrite_work())
        {
            *cursor = ArchiveCursor { emptied_count, widened_count, ..ArchiveCursor::default() };
        }
        cursor.is_finished = false;
        let mut examined_count = 0;
        while examined_count < EXAMINED_COUNT_MAX {
            let start = cursor.after.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
            let first = self.expiries.range((start, Bound::Unbounded)).next();
            let Some(first) = first.filter(|expiry| expiry.0 <= self.retention.horizon) else {
                cursor.is_finished = true;
                return None;
            };
            let (mut last, mut key_count, mut stripe_count) = (first, 0, 0);
            for (expiry, key) in self.iter_dkey_expiries(first) {
                (last, key_count) = (expiry, key_count + 1);
                stripe_count += self.find_archivable(key, first.0).map_or(0, |version| version.get_slices().len());
                if SECTION_STRIPE_COUNT_MAX.is_reached_by(stripe_count) {
                    break;
                }
            }
            cursor.after = Some(last.clone());
            examined_count += key_count.max(1) as usize;
            if let Subject::Version(first_key) = &first.1
                && SECTION_STRIPE_COUNT_MIN.is_reached_by(stripe_count)
            {
                return Some(ArchiveStep { container, end: first.0, first_key: ValueKey::clone(first_key), key_count });
            }
        }
        None
    }

    /// Archives those of the step's keys that are still archivable.
    pub fn apply_archiving(&mut self, step: &ArchiveStep) {
        let first = (step.end, Subject::Version(Box::new(step.first_key.clone())));
        let keys = self.iter_dkey_expiries(&first).take(step.key_count as usize);
        let values = Vec::from_iter(keys.filter_map(|(_, key)| self.copy_archivable(key, step.end)));
        if values.is_empty() {
            return;
        }
        self.archive.add_section(&values);
        self.expiries.insert((step.end, Subject::Sections));
        for value in &values {
            self.remove_version(&value.key, value.end);
            self.remove_version(&value.key, value.epoch);
        }
        // The stripe table has lost its references, but the fragments stay: the section references them now.
        let moved_count = self.stripes.take_freed().len();
        assert_eq!(moved_count, values.iter().map(|value| value.stripes.len()).sum(), "only archived stripes left");
    }

    /// Moves the value of which `stripe` is a part to the table, if it is archived.
    pub fn unarchive_stripe(&mut self, stripe: StripeId) {
        // An unreadable value is left to its sweep, which may already have passed the key's expiry.
        let is_readable = |value: ArchivedValue| self.is_interval_readable(value.epoch, value.end);
        if self.archive.find_stripe_value(stripe).is_some_and(is_readable)
            && let Some(value) = self.archive.take_stripe_value(stripe)
        {
            self.remove_unused_section_expiry(value.end);
            self.insert_archived_value(value);
        }
    }

    /// Moves the values of one object, or of all objects, that are visible at `epoch` to the table.
    pub fn unarchive_visible(&mut self, object: Option<ObjectId>, epoch: Epoch) {
        let (first_key, last_object) =
            (make_first_key(object.unwrap_or_default(), Bytes::new()), object.unwrap_or(ObjectId(u128::MAX)));
        for key in Vec::from_iter(self.archive.iter_differing_keys(&first_key, last_object, [epoch, Epoch::MAX])) {
            if let Some(value) = self.archive.find_value(&key, epoch) {
                self.unarchive_stripe(value.stripes[0].location.id);
            }
        }
    }

    /// Adds the two versions and the stripes that `value` had before it was archived.
    pub fn insert_archived_value(&mut self, value: ArchivedValue) {
        let insert_stripe = |ArchivedStripe { location, range_start, origin }| {
            // Only a damaged image has a stripe both in the table and in a section.
            let slot = self.stripes.hold_stripe(&location, origin)?;
            let range = Span { start: range_start, length: location.shape.payload_bytes };
            let extent = self.stripes.add_extent(slot, StoredExtent::new(Bounds::Linear(range), 0, 0, None));
            Some(ValueSlice { extent, range })
        };
        let slices = Vec::from_iter(value.stripes.into_iter().filter_map(insert_stripe));
        let stored = StoredValue { data: StoredData::Striped(slices.clone()), checksum: value.checksum };
        self.set_version(&value.key, value.epoch, Some(stored));
        self.set_version(&value.key, value.end, None);
        slices.iter().for_each(|slice| self.stripes.release_stripe(slice.extent.slot));
    }

    /// Frees the unreadable values of one section that ends at `end`. Returns the count of its rows, or `None` if
    /// every such section is readable.
    pub fn expire_section(&mut self, end: Epoch) -> Option<usize> {
        // `end` is at most the horizon, so only a pin can be readable below it, and the last one sees the most.
        let pins = &self.retention.pins;
        let last_pin = pins[..pins.partition_point(|&pin| pin < end)].last().copied();
        let (row_count, freed) = self.archive.expire_section(end, last_pin)?;
        self.stripes.freed.extend(freed);
        self.remove_unused_section_expiry(end);
        Some(row_count)
    }

    fn remove_unused_section_expiry(&mut self, end: Epoch) {
        if self.archive.iter_ids(end).next().is_none() {
            self.expiries.remove(&(end, Subject::Sections));
        }
    }

    /// Returns the expiries from `first` on that are versions of its dkey at its epoch, each with its key.
    fn iter_dkey_expiries<'a>(&'a self, first: &'a Expiry) -> impl Iterator<Item = (&'a Expiry, &'a ValueKey)> {
        self.expiries.range(first..).take(EXAMINED_COUNT_MAX).map_while(|expiry| match (&first.1, &expiry.1) {
            (Subject::Version(first_key), Subject::Version(key)) => {
                let is_same = (expiry.0, key.object, &key.dkey) == (first.0, first_key.object, &first_key.dkey);
                is_same.then_some((expiry, &**key))
            }
            _ => None,
        })
    }

    /// Returns the only value of `key`, if a punch ended it at `end`, a pin retains it, and it consists of whole stripes.
    fn find_archivable(&self, key: &ValueKey, end: Epoch) -> Option<&Version> {
        let versions = self.values.versions.get(key).filter(|versions| versions.len() == 2)?;
        let (version, tombstone) = (&versions[0], &versions[1]);
        let is_whole_stripe = |slice: &ValueSlice| {
            let stripe = self.stripes.get_stripe(slice.extent.slot);
            matches!(&stripe.extents[..], [extent] if extent.reference_count == 1)
                && slice.range.length == stripe.payload_bytes
                && !self.stripes.waste.is_worth_widening(stripe)
        };
        let is_retained = end <= self.retention.horizon && self.is_interval_readable(version.epoch, end);
        let has_whole_stripes = !version.get_slices().is_empty() && version.get_slices().iter().all(is_whole_stripe);
        let is_punched = tombstone.epoch == end && tombstone.value.is_none();
        (is_punched && is_retained && has_whole_stripes && key.akey.len() <= AKEY_BYTES_MAX).then_some(version)
    }

    fn copy_archivable(&self, key: &ValueKey, end: Epoch) -> Option<ArchivedValue> {
        let version = self.find_archivable(key, end)?;
        let copy_stripe = |slice: &ValueSlice| ArchivedStripe {
            location: self.stripes.get_location(slice.extent.slot),
            range_start: slice.range.start,
            origin: self.stripes.get_stripe(slice.extent.slot).origin,
        };
        let (checksum, stripes) =
            (version.value.as_ref()?.checksum, version.get_slices().iter().map(copy_stripe).collect());
        Some(ArchivedValue { key: key.clone(), epoch: version.epoch, end, checksum, stripes })
    }
}
