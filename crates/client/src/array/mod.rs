//! Arrays of 1 to 8 dimensions.
//!
//! An array is tiled into chunks, and each chunk belongs to one group. An operation cuts its selections at chunk
//! boundaries into pieces, each of which is one box for the group's index however many rows it has.

mod definition;
mod fetch;
mod lookup;
mod owned;
mod pieces;
mod plan;
mod prediction;
mod read;
mod read_ahead;
mod regions;
mod selection;
mod sharing;
mod write;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use epochstore_protocol::{ContainerId, Epoch, GroupId, GroupRequest, ObjectId, PoolId, ValueKey};
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};

pub use self::definition::{ArrayDefinition, DEFAULT_CHUNK_BYTES};
pub use self::owned::OwnedArray;
use self::pieces::{ChunkPiece, cut_selections};
pub use self::read::{CachedRead, ReadSummary, Segment};
pub use self::read_ahead::ReadAhead;
pub(crate) use self::regions::LocatedRegion;
pub use self::regions::RegionContents;
pub use self::selection::{Coordinates, Selection};
pub(crate) use self::sharing::SharedFetches;
pub(crate) use self::write::ArrayWrite;
use crate::directory::{ArrayRecord, DirectoryEntry, build_name_key};
use crate::{Container, Error, Result, Versioned};

/// An open array. It stays bound to the array that it was opened as, also if the name is later given to another.
#[derive(Clone, Debug)]
pub struct Array {
    shared: Arc<SharedArray>,
}

#[derive(Debug)]
struct SharedArray {
    container: Container,
    name: String,
    record: Arc<ArrayRecord>,
    /// The value on which an array without a name depends.
    owner: Option<ValueKey>,
    owner_predicate: Option<owned::OwnerPredicate>,
    /// The epoch at which the name was put.
    creation_epoch: Epoch,
    /// The highest epoch at which the array is known to exist.
    validated_epoch: AtomicU64,
    read_ahead: ReadAhead,
}

/// What another process needs to use an array through [`Container::attach_array`]. It contains no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayHandle {
    pool: PoolId,
    container: ContainerId,
    name: String,
    record: Arc<ArrayRecord>,
    creation_epoch: Epoch,
    validated_epoch: Epoch,
}

impl Container {
    /// Opens an array from a handle that another process obtained, without any request.
    pub fn attach_array(&self, handle: ArrayHandle) -> Result<Array> {
        if (handle.pool, handle.container) != (self.get_pool().get_id(), self.get_id()) {
            return Err(Error::InvalidArgument(format!(
                "the handle of array {:?} belongs to container {} of pool {}, not to container {:?}",
                handle.name,
                handle.container,
                handle.pool,
                self.get_name()
            )));
        }
        let entry = Versioned { epoch: handle.creation_epoch, value: handle.record };
        Ok(Array::new(self, &handle.name, entry, handle.validated_epoch))
    }
}

impl Array {
    pub(crate) fn new(container: &Container, name: &str, entry: DirectoryEntry, validated_epoch: Epoch) -> Self {
        container.get_session().observe_epoch(validated_epoch);
        let shared = SharedArray {
            container: container.clone(),
            name: name.into(),
            record: entry.value,
            owner: None,
            owner_predicate: None,
            creation_epoch: entry.epoch,
            validated_epoch: AtomicU64::new(validated_epoch.0),
            read_ahead: ReadAhead::new_conservative(),
        };
        Self { shared: Arc::new(shared) }
    }

    /// Returns the container.
    pub fn get_container(&self) -> &Container {
        &self.shared.container
    }

    /// Returns the name.
    pub fn get_name(&self) -> &str {
        &self.shared.name
    }

    /// Returns the immutable definition.
    pub fn get_definition(&self) -> &ArrayDefinition {
        &self.shared.record.definition
    }

    /// Returns the epoch at which the array got its name.
    pub fn get_creation_epoch(&self) -> Epoch {
        self.shared.creation_epoch
    }

    /// Returns the id of the object that holds the data.
    pub fn get_object(&self) -> ObjectId {
        self.shared.record.object
    }

    /// Returns a serializable handle, which one rank can broadcast so that the others need no request to open.
    pub fn export_handle(&self) -> ArrayHandle {
        let SharedArray { container, name, record, creation_epoch, .. } = &*self.shared;
        ArrayHandle {
            pool: container.get_pool().get_id(),
            container: container.get_id(),
            name: name.clone(),
            record: Arc::clone(record),
            creation_epoch: *creation_epoch,
            validated_epoch: self.get_validated_epoch(),
        }
    }

    pub(crate) fn get_record(&self) -> &ArrayRecord {
        &self.shared.record
    }

    /// Checks that the array exists in the latest state, and that this is known for an epoch of at least `minimum`.
    pub(crate) async fn validate_latest(&self, minimum: Epoch) -> Result<()> {
        self.validate_name_at(None).await?;
        if minimum > self.get_validated_epoch() {
            match self.close_name_group(minimum).and_then(|()| self.validate_name_at(Some(minimum))).await {
                // The latest state of the name's group is now above `minimum`.
                Err(Error::EpochReclaimed { .. }) => self.validate_name_at(None).await?,
                result => result?,
            };
        }
        Ok(())
    }

    /// Lets the session see `epoch`. It can be a time that no group has closed, which a restart of the pool would discard.
    async fn close_name_group(&self, epoch: Epoch) -> Result<()> {
        let container = self.get_container();
        if epoch > container.get_session().get_seen_epoch() {
            let key = self.shared.owner.clone().unwrap_or_else(|| build_name_key(self.get_name()));
            let group = container.locate_dkey(key.object, &key.dkey);
            container.get_pool().find_highest_epoch(&[group], GroupRequest::Close(epoch)).await?;
        }
        Ok(())
    }

    /// Checks that the array exists at `epoch`, or in the latest state. Returns an epoch since which it has existed
    /// without interruption. It says nothing about lower ones, because a rollback can restore a deleted array.
    async fn validate_name_at(&self, epoch: Option<Epoch>) -> Result<Epoch> {
        let found = self.find_existence(epoch).await?;
        let Some(put_epoch) = found.value else {
            return Err(Error::NotFound(format!("{} has been deleted as of epoch {}", self.describe(), found.epoch)));
        };
        self.shared.validated_epoch.fetch_max(found.epoch.0, Ordering::Relaxed);
        Ok(put_epoch)
    }

    /// Checks `selections` and cuts them into pieces. Also returns their size in bytes, which must be `expected_bytes`.
    fn cut_selections(
        &self,
        selections: &[Selection],
        expected_bytes: Option<usize>,
    ) -> Result<(Vec<ChunkPiece>, u64)> {
        let reject = |cause: String| Error::InvalidArgument(format!("{}: {cause}", self.describe()));
        let (pieces, byte_count) = match cut_selections(self.get_definition(), selections) {
            Err(Error::InvalidArgument(cause)) => return Err(reject(cause)),
            result => result?,
        };
        match expected_bytes {
            Some(length) if length as u64 != byte_count => {
                Err(reject(format!("{byte_count} bytes are selected, but the buffer has {length}")))
            }
            _ => Ok((pieces, byte_count)),
        }
    }

    /// Sorts `pieces` by the group that owns them, keeping their order within each group.
    fn partition_pieces(&self, pieces: Vec<ChunkPiece>) -> BTreeMap<GroupId, Vec<ChunkPiece>> {
        let mut pieces_by_group = BTreeMap::<_, Vec<_>>::new();
        for piece in pieces {
            let group = self.get_container().locate_chunk(self.get_object(), piece.region.chunk);
            pieces_by_group.entry(group).or_default().push(piece);
        }
        pieces_by_group
    }

    fn get_validated_epoch(&self) -> Epoch {
        Epoch(self.shared.validated_epoch.load(Ordering::Relaxed))
    }

    fn describe(&self) -> String {
        self.get_container().describe_array(self.get_name())
    }
}
