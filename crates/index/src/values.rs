//! Applies writes, punches and retention to single values, and keeps their stripes' references in step.

use std::collections::VecDeque;

use epochstore_protocol::{Epoch, Span, StripeSlice, Value, ValueData, ValueKey};

use crate::bounds::Bounds;
use crate::container::{Container, StripeSlots};
use crate::expiry::PunchScope;
use crate::stripe::{ExtentRef, StoredExtent};
use crate::value_table::{StoredData, StoredValue, ValueSlice, Version, make_version_expiry, select_visible};

impl Container {
    /// Returns `value` as a reader needs it, and appends the slots of its stripes to `slots`.
    pub fn export_value(&self, value: &StoredValue, slots: &mut Vec<u32>) -> Value {
        let data = match &value.data {
            StoredData::Inline(bytes) => ValueData::Inline(bytes.clone()),
            StoredData::Striped(slices) => {
                slots.extend(slices.iter().map(|slice| slice.extent.slot));
                let export_slice = |&ValueSlice { extent, range }: &ValueSlice| {
                    let stored = self.stripes.get_extent(extent);
                    let start = stored.offset + (range.start - stored.bounds[0].start);
                    StripeSlice { stripe: self.stripes.get_stripe(extent.slot).id, range: Span { start, ..range } }
                };
                ValueData::Striped(slices.iter().map(export_slice).collect())
            }
        };
        Value { data, checksum: value.checksum }
    }

    pub fn put_value(&mut self, key: &ValueKey, value: &Value, slots: &StripeSlots, epoch: Epoch) {
        let data = match &value.data {
            ValueData::Inline(bytes) => StoredData::Inline(bytes.clone()),
            ValueData::Striped(slices) if slices.iter().all(|slice| slots.contains_key(&slice.stripe)) => {
                let import_slice = |slice: &StripeSlice| {
                    let range = Span { start: 0, length: slice.range.length };
                    let stored = StoredExtent::new(Bounds::Linear(range), slice.range.start, 0, None);
                    ValueSlice { extent: self.stripes.add_extent(slots[&slice.stripe], stored), range }
                };
                StoredData::Striped(slices.iter().map(import_slice).collect())
            }
            ValueData::Striped(_) => return,
        };
        self.write_value(key, epoch, StoredValue { data, checksum: value.checksum });
    }

    /// Hides at `epoch` the values of `scope` that are visible at it.
    pub fn hide_values(&mut self, scope: &PunchScope, epoch: Epoch) {
        let visible = self.values.iter_scope(scope).filter(|(_, versions)| select_visible(versions, epoch).is_some());
        let keys: Vec<_> = visible.map(|(key, _)| key.clone()).collect();
        keys.iter().for_each(|key| self.set_version(key, epoch, None));
    }

    /// Writes at `epoch` the values of `scope` that are visible at the lower `restored_epoch`.
    pub fn restore_values(&mut self, scope: &PunchScope, restored_epoch: Epoch, epoch: Epoch) {
        let values: Vec<_> = (self.values.iter_scope(scope))
            .filter_map(|(key, versions)| Some((key.clone(), select_visible(versions, restored_epoch)?.1.clone())))
            .collect();
        values.into_iter().for_each(|(key, value)| self.write_value(&key, epoch, value));
    }

    /// Adds the version of `key` at `epoch`, or replaces it.
    pub fn set_version(&mut self, key: &ValueKey, epoch: Epoch, value: Option<StoredValue>) {
        let version = Version { epoch, value };
        for slice in version.get_slices() {
            self.stripes.add_reference(slice.extent, epoch);
            self.values.extent_keys.entry(slice.extent).or_insert_with(|| key.clone());
        }
        self.remove_version(key, epoch);
        let versions = self.values.versions.entry(key.clone()).or_insert_with(|| VecDeque::with_capacity(1));
        let index = versions.partition_point(|version| version.epoch < epoch);
        self.values.version_memory_bytes += version.estimate_memory_bytes(key);
        self.values.tombstone_count += usize::from(version.value.is_none());
        versions.insert(index, version);
        self.values.version_count += 1;
        self.expiries
            .extend([index, index + 1].into_iter().filter_map(|index| make_version_expiry(key, versions, index)));
    }

    /// Drops what the version of `key` at `epoch` hides from every readable epoch, and that version itself if it is a
    /// tombstone with nothing left to hide. `epoch` is at most the horizon.
    pub fn expire_version(&mut self, key: &ValueKey, epoch: Epoch) {
        while let Some(versions) = self.values.versions.get(key)
            && let Ok(index) = versions.binary_search_by_key(&epoch, |version| version.epoch)
        {
            let previous = index.checked_sub(1).map(|index| &versions[index]);
            let dropped_epoch = match previous {
                Some(previous) if !self.is_interval_readable(previous.epoch, epoch) => previous.epoch,
                _ if versions[index].value.is_none() && previous.is_none_or(|previous| previous.value.is_none()) => {
                    epoch
                }
                _ => return,
            };
            self.remove_version(key, dropped_epoch);
        }
    }

    /// Returns the versions that reference a value's `extent`, and their key.
    pub fn find_versions_of_extent(&self, extent: ExtentRef) -> Option<(&ValueKey, Vec<&Version>)> {
        let (key, versions) = self.values.versions.get_key_value(self.values.extent_keys.get(&extent)?)?;
        let epoch_max = self.stripes.get_stripe(extent.slot).epoch;
        let candidates = versions.iter().take_while(|version| version.epoch <= epoch_max);
        Some((
            key,
            candidates.filter(|version| version.get_slices().iter().any(|slice| slice.extent == extent)).collect(),
        ))
    }

    /// Returns the ranges of a value's `extent` that are live. All versions that share it reference the same ones.
    pub fn find_live_ranges(&self, extent: ExtentRef) -> Vec<Span> {
        let version = self.find_versions_of_extent(extent).and_then(|(_, versions)| versions.first().copied());
        let slices = version.map_or(&[][..], Version::get_slices);
        slices.iter().filter(|slice| slice.extent == extent).map(|slice| slice.range).collect()
    }

    /// Adds a version. If a punch at a higher epoch is already applied, it hides the version in turn.
    fn write_value(&mut self, key: &ValueKey, epoch: Epoch, value: StoredValue) {
        self.set_version(key, epoch, Some(value));
        let scopes =
            [PunchScope::Container, PunchScope::Object(key.object), PunchScope::Dkey(key.object, key.dkey.clone())];
        if let Some(punch_epoch) = self.find_next_punch(scopes, epoch)
            && self.values.find_visible(key, punch_epoch).is_some_and(|(visible_epoch, _)| visible_epoch == epoch)
        {
            self.set_version(key, punch_epoch, None);
        }
    }

    pub fn remove_version(&mut self, key: &ValueKey, epoch: Epoch) {
        let Some(versions) = self.values.versions.get_mut(key) else { return };
        let Ok(index) = versions.binary_search_by_key(&epoch, |version| version.epoch) else { return };
        for expiry in [index, index + 1].into_iter().filter_map(|index| make_version_expiry(key, versions, index)) {
            self.expiries.remove(&expiry);
        }
        self.values.version_memory_bytes -= versions[index].estimate_memory_bytes(key);
        self.values.tombstone_count -= usize::from(versions[index].value.is_none());
        let removed = versions.remove(index);
        self.values.version_count -= 1;
        self.expiries.extend(make_version_expiry(key, versions, index));
        if versions.is_empty() {
            self.values.versions.remove(key);
        } else if versions.len() < versions.capacity() / 4 {
            versions.shrink_to_fit();
        }
        for slice in removed.iter().flat_map(Version::get_slices) {
            if !self.stripes.remove_reference(slice.extent) {
                self.values.extent_keys.remove(&slice.extent);
            }
        }
    }
}
