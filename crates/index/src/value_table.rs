//! Single values: for each key, its versions in ascending epoch order.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use epochstore_protocol::{Epoch, ObjectId, Span, ValueKey};
use serde::{Deserialize, Serialize};

use crate::expiry::{Expiry, PunchScope, Subject};
use crate::stripe::ExtentRef;

/// A range of an extent. It is the whole extent until a rewrite cuts or moves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueSlice {
    pub extent: ExtentRef,
    pub range: Span,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredData {
    Inline(Bytes),
    Striped(Vec<ValueSlice>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredValue {
    pub data: StoredData,
    pub checksum: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Version {
    pub epoch: Epoch,
    /// `None` is a tombstone.
    pub value: Option<StoredValue>,
}

impl Version {
    pub fn get_slices(&self) -> &[ValueSlice] {
        match &self.value {
            Some(StoredValue { data: StoredData::Striped(slices), .. }) => slices,
            _ => &[],
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ValueTable {
    pub versions: BTreeMap<ValueKey, VecDeque<Version>>,
    /// The key that references each live extent of a value. Only a rollback lets several versions share an extent.
    #[serde(skip)]
    pub extent_keys: BTreeMap<ExtentRef, ValueKey>,
    #[serde(skip)]
    pub version_count: u64,
    #[serde(skip)]
    pub version_memory_bytes: usize,
    /// The count of the versions without a value.
    #[serde(skip)]
    pub tombstone_count: usize,
}

/// Returns the lowest key of `object` with a dkey of at least `dkey`.
pub fn make_first_key(object: ObjectId, dkey: Bytes) -> ValueKey {
    ValueKey { object, dkey, akey: Bytes::new() }
}

/// Returns the value that a read at `epoch` sees, with the epoch of its write.
pub fn select_visible(versions: &VecDeque<Version>, epoch: Epoch) -> Option<(Epoch, &StoredValue)> {
    let version = match versions.back() {
        Some(latest) if latest.epoch <= epoch => latest,
        _ => &versions[versions.partition_point(|version| version.epoch <= epoch).checked_sub(1)?],
    };
    Some((version.epoch, version.value.as_ref()?))
}

/// Returns the expiry of the version at `index`. It has one if it ends another version or is a tombstone.
pub fn make_version_expiry(key: &ValueKey, versions: &VecDeque<Version>, index: usize) -> Option<Expiry> {
    let version = versions.get(index).filter(|version| index > 0 || version.value.is_none())?;
    Some((version.epoch, Subject::Version(Box::new(key.clone()))))
}

impl ValueTable {
    pub fn find_visible(&self, key: &ValueKey, epoch: Epoch) -> Option<(Epoch, &StoredValue)> {
        select_visible(self.versions.get(key)?, epoch)
    }

    pub fn iter_scope(&self, scope: &PunchScope) -> impl Iterator<Item = (&ValueKey, &VecDeque<Version>)> {
        let (object, dkey) = match scope {
            PunchScope::Container => (None, None),
            PunchScope::Object(object) | PunchScope::Chunks(object, _) => (Some(*object), None),
            PunchScope::Dkey(object, dkey) => (Some(*object), Some(dkey)),
        };
        let first_key = make_first_key(object.unwrap_or_default(), dkey.cloned().unwrap_or_default());
        let has_values = !matches!(scope, PunchScope::Chunks(..));
        self.versions.range(first_key..).take_while(move |(key, _)| {
            has_values && object.is_none_or(|object| key.object == object) && dkey.is_none_or(|dkey| key.dkey == dkey)
        })
    }
}
