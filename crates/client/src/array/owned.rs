//! Arrays without a name, which exist for as long as a single value, their owner, does.
//!
//! A layer with a namespace of its own, such as files, creates one by putting the owner, and deletes it by removing the
//! owner in a batch with [`Batch::destroy_array`](crate::Batch::destroy_array).

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use epochstore_protocol::{Epoch, ObjectId, ValueKey};

use super::{Array, ArrayDefinition, ReadAhead, SharedArray};
use crate::directory::ArrayRecord;
use crate::object::RESERVED_OBJECT_MIN;
use crate::{Container, Object, ReadPosition, Result, Versioned};

/// Part of the stored format.
const FILE_TREE_OBJECT: ObjectId = ObjectId(RESERVED_OBJECT_MIN.0 + 1);

pub(super) type OwnerPredicate = fn(&[u8], &ArrayDefinition) -> bool;

/// Identifies an array without a name.
#[derive(Clone, Debug)]
pub struct OwnedArray {
    /// A random number, of which the low 126 bits select the array's object.
    pub id: u128,
    /// Stands for the name in error messages.
    pub label: String,
    /// Handles of one array may differ in the length of the first dimension, and in nothing else.
    pub definition: ArrayDefinition,
    /// The key of the owner.
    pub owner: ValueKey,
    /// An epoch at which the owner was seen to exist.
    pub validated_epoch: Epoch,
}

impl OwnedArray {
    /// Returns the object of the array with `id`.
    pub fn derive_object(id: u128) -> ObjectId {
        ObjectId(id | RESERVED_OBJECT_MIN.0 | 1 << 126)
    }
}

impl Container {
    /// Returns the reserved object that holds the container's directories and files.
    pub fn open_file_tree_object(&self) -> Object {
        Object { container: self.clone(), id: FILE_TREE_OBJECT }
    }

    /// Returns a handle of an array without a name, without any request.
    pub fn attach_owned_array(&self, array: OwnedArray) -> Array {
        self.build_owned_array(array, None)
    }

    /// Like [`Self::attach_owned_array`], but the array counts as deleted unless `owner_predicate` accepts the owner's
    /// value. It must accept the value at `validated_epoch`, and only a rollback may change that.
    pub fn attach_owned_array_if(&self, array: OwnedArray, owner_predicate: OwnerPredicate) -> Array {
        self.build_owned_array(array, Some(owner_predicate))
    }

    fn build_owned_array(&self, array: OwnedArray, owner_predicate: Option<OwnerPredicate>) -> Array {
        let OwnedArray { id, label, definition, owner, validated_epoch } = array;
        self.get_session().observe_epoch(validated_epoch);
        let shared = SharedArray {
            container: self.clone(),
            name: label,
            record: Arc::new(ArrayRecord { object: OwnedArray::derive_object(id), definition }),
            owner: Some(owner),
            owner_predicate,
            creation_epoch: Epoch::ZERO,
            validated_epoch: AtomicU64::new(validated_epoch.0),
            read_ahead: ReadAhead::new_conservative(),
        };
        Array { shared: Arc::new(shared) }
    }
}

impl Array {
    pub(crate) fn has_owner(&self) -> bool {
        self.shared.owner.is_some()
    }

    pub(crate) fn is_owned_by(&self, key: &ValueKey) -> bool {
        self.shared.owner.as_ref() == Some(key)
    }

    /// If the array has its owner or its name at `epoch`, or in the latest state, returns the epoch at which that was put.
    pub(super) async fn find_existence(&self, epoch: Option<Epoch>) -> Result<Versioned<Option<Epoch>>> {
        let container = self.get_container();
        let Some(owner) = &self.shared.owner else {
            let Versioned { epoch, value } = container.find_shared_entry(self.get_name(), epoch).await?;
            let entry = value.filter(|entry| entry.value.object == self.get_object());
            return Ok(Versioned { epoch, value: entry.map(|entry| entry.epoch) });
        };
        let object = Object { container: container.clone(), id: owner.object };
        let found =
            object.get(&owner.dkey, &owner.akey, &epoch.map_or(ReadPosition::Latest, ReadPosition::Epoch)).await?;
        let predicate = self.shared.owner_predicate;
        let owner =
            found.value.filter(|owner| predicate.is_none_or(|accepts| accepts(&owner.value, self.get_definition())));
        Ok(Versioned { epoch: found.epoch, value: owner.map(|owner| owner.epoch) })
    }
}
