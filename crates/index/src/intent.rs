//! Pending parts of cross-group commits, and the test whether one can affect a read.

use std::collections::{BTreeMap, BTreeSet};

use epochstore_protocol::{ChunkRegion, Epoch, Mutation, ObjectId, Query, ValueKey};
use serde::{Deserialize, Serialize};

use crate::bounds::Bounds;
use crate::update::IndexUpdate;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub proposal: Epoch,
    pub update: IndexUpdate,
    /// The slot of each stripe of `update`, or `None` if its id already existed.
    pub slots: Vec<Option<u32>>,
}

/// Which of two updates that block each other goes first, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UpdatePriority {
    /// Any other update.
    Ordinary,
    /// Destroys an array.
    Destruction,
    /// Rolls back arrays, and may destroy those that have replaced them.
    Rollback,
    /// Rolls back the container.
    ContainerRollback,
}

impl Intent {
    /// Returns whether [`IndexUpdate::blocks_update`] or [`IndexUpdate::guards_written_array`] can hold for it.
    pub fn is_guard(&self) -> bool {
        self.update.get_priority() > UpdatePriority::Ordinary
            || self.update.iter_mutations().any(|mutation| matches!(mutation, Mutation::Require { .. }))
    }
}

impl IndexUpdate {
    /// Returns the highest priority of its mutations.
    pub fn get_priority(&self) -> UpdatePriority {
        let priorities = self.iter_mutations().map(|mutation| match mutation {
            Mutation::Rollback { object: None, .. } => UpdatePriority::ContainerRollback,
            Mutation::Rollback { .. } => UpdatePriority::Rollback,
            Mutation::DestroyObject(_) => UpdatePriority::Destruction,
            _ => UpdatePriority::Ordinary,
        });
        priorities.max().unwrap_or(UpdatePriority::Ordinary)
    }

    /// Returns whether a new intent of one of the two updates would block the other.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let is_blocking = |held: &Self, update| held.blocks_update(update) || held.guards_written_array(update);
        is_blocking(self, other) || is_blocking(other, self)
    }

    /// Returns whether this update destroys or restores an array that `update` writes to. Neither may be checked while the
    /// other is an intent, because the order of their epochs decides whether the write must be refused.
    pub(crate) fn guards_written_array(&self, update: &Self) -> bool {
        if self.container != update.container {
            return false;
        }
        let guarded_objects = BTreeSet::from_iter(self.iter_mutations().filter_map(|mutation| match mutation {
            Mutation::DestroyObject(object) | Mutation::Rollback { object: Some(object), .. } => Some(object),
            _ => None,
        }));
        update.iter_mutations().any(
            |mutation| matches!(mutation, Mutation::WriteExtents { object, .. } if guarded_objects.contains(object)),
        )
    }

    /// Returns whether `update` must wait for the epoch of this intent, which may turn out to be above or below its own.
    pub(crate) fn blocks_update(&self, update: &Self) -> bool {
        let is_blocking = |held: &Mutation| match held {
            Mutation::Require { key, .. } => {
                let scope = QueryScope::Keys([key].into());
                update.iter_mutations().any(|mutation| scope.overlaps(mutation))
            }
            Mutation::Rollback { object, .. } => {
                // A rollback of the container may remove the name of an array that `update` writes to.
                let is_extent_write = |mutation: &Mutation| matches!(mutation, Mutation::WriteExtents { .. });
                update.destroys_object(*object) || (object.is_none() && update.iter_mutations().any(is_extent_write))
            }
            _ => false,
        };
        self.container == update.container && self.iter_mutations().any(is_blocking)
    }
}

/// A superset of what a query reads.
pub enum QueryScope<'a> {
    Container,
    Object(ObjectId),
    /// The bounding box in each chunk of an object.
    Regions(ObjectId, BTreeMap<u64, Bounds>),
    Chunks(ObjectId),
    Keys(BTreeSet<&'a ValueKey>),
    DkeyPrefix(ObjectId, &'a [u8]),
}

impl<'a> QueryScope<'a> {
    pub fn new(query: &'a Query) -> Self {
        match query {
            Query::Extents { object, regions } | Query::EpochOfExtents(object, regions) => {
                let mut chunks = BTreeMap::<u64, Bounds>::new();
                for ChunkRegion { chunk, bounds } in regions {
                    chunks.entry(*chunk).or_insert_with(|| bounds.into()).include(&bounds.0);
                }
                Self::Regions(*object, chunks)
            }
            Query::Values(keys) | Query::EpochOfValues(keys) => Self::Keys(keys.iter().collect()),
            Query::ListKeys { object, dkey_prefix, .. } => Self::DkeyPrefix(*object, dkey_prefix),
            Query::ListValues { object, dkey, .. } => Self::DkeyPrefix(*object, dkey),
            Query::ListChunks { object, .. } | Query::LastWrite(object) => Self::Chunks(*object),
            Query::EpochOnly(Some(object)) => Self::Object(*object),
            Query::Changes { .. } | Query::EpochOnly(None) => Self::Container,
        }
    }

    pub fn overlaps(&self, mutation: &Mutation) -> bool {
        match mutation {
            Mutation::WriteExtents { object, extents, .. } => {
                self.overlaps_regions(*object, extents.iter().map(|extent| &extent.region))
            }
            Mutation::PunchExtents { object, regions } => self.overlaps_regions(*object, regions.iter()),
            Mutation::PutValue { key, .. } | Mutation::PunchValue(key) => match self {
                Self::Keys(keys) => keys.contains(key),
                _ => self.overlaps_dkey(key.object, &key.dkey),
            },
            Mutation::PunchDkey { object, dkey } => self.overlaps_dkey(*object, dkey),
            Mutation::PunchObject(object)
            | Mutation::PunchChunks { object, .. }
            | Mutation::DestroyObject(object)
            | Mutation::LegacyRollback { object: Some(object), .. }
            | Mutation::Rollback { object: Some(object), .. } => self.overlaps_object(*object),
            Mutation::Rollback { object: None, .. } | Mutation::LegacyRollback { object: None, .. } => true,
            Mutation::Require { .. } | Mutation::RaiseWriteFence(_) | Mutation::AddInlineStripe(_) => false,
        }
    }

    fn overlaps_regions<'r>(&self, object: ObjectId, mut regions: impl Iterator<Item = &'r ChunkRegion>) -> bool {
        match self {
            Self::Regions(own_object, chunks) => {
                *own_object == object
                    && regions.any(|region| chunks.get(&region.chunk).is_some_and(|own| own.overlaps(&region.bounds.0)))
            }
            Self::Container | Self::Object(_) | Self::Chunks(_) => self.overlaps_object(object),
            Self::Keys(_) | Self::DkeyPrefix(..) => false,
        }
    }

    fn overlaps_dkey(&self, object: ObjectId, dkey: &[u8]) -> bool {
        match self {
            Self::Container | Self::Object(_) => self.overlaps_object(object),
            Self::Keys(keys) => keys.iter().any(|key| key.object == object && key.dkey == dkey),
            Self::DkeyPrefix(own_object, prefix) => *own_object == object && dkey.starts_with(prefix),
            Self::Regions(..) | Self::Chunks(_) => false,
        }
    }

    fn overlaps_object(&self, object: ObjectId) -> bool {
        match self {
            Self::Container => true,
            Self::Keys(keys) => keys.iter().any(|key| key.object == object),
            Self::Object(own_object)
            | Self::Regions(own_object, _)
            | Self::Chunks(own_object)
            | Self::DkeyPrefix(own_object, _) => *own_object == object,
        }
    }
}
