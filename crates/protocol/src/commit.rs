//! Writes, as clients send them to a group's leader.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ChunkRegion, CommitId, ContainerId, Epoch, Error, GroupId, NewStripe, ObjectId, Redundancy, Result, Span, StripeId,
    StripeLocation, compute_crc32c, encode,
};

/// Upper bound of the length of a dkey or an akey.
pub const KEY_BYTES_MAX: usize = 4096;
/// Upper bound of the length of a value that is stored in the index.
pub const INLINE_VALUE_BYTES_MAX: usize = 2048;
/// Upper bound of the payload of an [`InlineStripe`].
pub const INLINE_STRIPE_BYTES_MAX: usize = 8 << 10;

/// A stripe without fragments. Its payload is stored in the group's log and index, until aggregation rewrites it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InlineStripe {
    /// The stripe.
    pub id: StripeId,
    /// Its bytes.
    pub payload: Bytes,
    /// Binds `payload` to `id`. The writer computes it; leaders and readers verify it.
    pub checksum: u32,
}

impl InlineStripe {
    /// Returns a stripe with its checksum.
    pub fn new(id: StripeId, payload: Bytes) -> Self {
        Self { id, checksum: Self::compute_checksum(id, &payload), payload }
    }

    /// Returns the payload, or `Error::Corrupt` if it does not match the checksum.
    pub fn verify_payload(&self) -> Result<&Bytes> {
        if self.checksum == Self::compute_checksum(self.id, &self.payload) {
            return Ok(&self.payload);
        }
        Err(Error::Corrupt(format!("the payload of inline stripe {} does not match its checksum", self.id)))
    }

    /// Returns a location with no holders.
    pub fn get_location(&self) -> StripeLocation {
        let shape = Redundancy::DEFAULT.limit_data_count(1).create_shape(self.payload.len() as u32);
        StripeLocation { id: self.id, shape, holders: Vec::new() }
    }

    fn compute_checksum(id: StripeId, payload: &[u8]) -> u32 {
        compute_crc32c(&encode(&(id, compute_crc32c(payload))))
    }
}

/// A box of an array, stored dense and row-major in one stripe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The box.
    pub region: ChunkRegion,
    /// The stripe.
    pub stripe: StripeId,
    /// Offset of the box's first byte in the stripe's payload.
    pub offset: u32,
    /// Result of [`Extent::compute_checksum`]. The writer computes it; leaders and readers verify it.
    pub checksum: u32,
}

impl Extent {
    /// Returns an extent with its checksum.
    pub fn new(container: ContainerId, object: ObjectId, region: ChunkRegion, stripe: StripeId, offset: u32) -> Self {
        let mut extent = Self { region, stripe, offset, checksum: 0 };
        extent.checksum = extent.compute_checksum(container, object);
        extent
    }

    /// Returns the checksum that binds the key and the box to the stored bytes.
    pub fn compute_checksum(&self, container: ContainerId, object: ObjectId) -> u32 {
        let mut buffer = [0; 192];
        let descriptor = (container, object, &self.region, self.stripe, self.offset);
        // Only a box with too many dimensions overflows the buffer, and validation refuses that.
        postcard::to_slice(&descriptor, &mut buffer).map_or(0, |bytes| compute_crc32c(bytes))
    }
}

/// A byte range of a stripe's payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeSlice {
    /// The stripe.
    pub stripe: StripeId,
    /// The byte range.
    pub range: Span,
}

/// Where a single value's bytes are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ValueData {
    /// In the index, up to [`INLINE_VALUE_BYTES_MAX`].
    Inline(Bytes),
    /// The concatenation of these slices.
    Striped(Vec<StripeSlice>),
}

/// A single value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    /// The bytes.
    pub data: ValueData,
    /// End-to-end checksum of the key and the bytes. Servers store it without interpreting it.
    pub checksum: u32,
}

/// The key of a single value. `object` and `dkey` select the group.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ValueKey {
    /// The object.
    pub object: ObjectId,
    /// The distribution key.
    pub dkey: Bytes,
    /// The attribute key.
    pub akey: Bytes,
}

/// One change to a group's index. Mutations of one write share an epoch, and a later one hides an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mutation {
    /// Writes boxes of an array.
    WriteExtents {
        /// The array's object.
        object: ObjectId,
        /// An epoch at which the client saw that the array exists. If the group has since dropped the tombstone of a
        /// later [`Mutation::DestroyObject`] in this container, it answers `Error::StaleHandle`.
        validated_epoch: Epoch,
        /// The boxes.
        extents: Vec<Extent>,
    },
    /// Makes boxes of an array unwritten.
    PunchExtents {
        /// The array's object.
        object: ObjectId,
        /// The boxes.
        regions: Vec<ChunkRegion>,
    },
    /// Sets a single value.
    PutValue {
        /// The key.
        key: ValueKey,
        /// The value.
        value: Value,
    },
    /// Removes a single value.
    PunchValue(ValueKey),
    /// Removes every akey of a dkey.
    PunchDkey {
        /// The object.
        object: ObjectId,
        /// The distribution key.
        dkey: Bytes,
    },
    /// Removes every extent and value of an object.
    PunchObject(ObjectId),
    /// Punches an array's object and refuses later extents for it with `Error::NotFound`.
    DestroyObject(ObjectId),
    /// Refuses the whole commit with `Error::ConditionFailed` unless the key's latest value has the expected epoch.
    /// While a participant holds it in an intent, no other commit can change the key.
    Require {
        /// The key.
        key: ValueKey,
        /// `None` requires that the key has no value.
        expected_epoch: Option<Epoch>,
    },
    /// Refuses later commits to this container whose `fence_token` is below this token.
    RaiseWriteFence(u64),
    /// [`Mutation::Rollback`] as stored logs of earlier releases have it, which must replay with the same results. It
    /// neither invalidates array handles nor blocks other commits.
    LegacyRollback {
        /// One object, or the whole container.
        object: Option<ObjectId>,
        /// The epoch to restore.
        epoch: Epoch,
    },
    /// Makes the state at a pinned epoch the latest state again, without copying data. After a rollback of the whole
    /// container, extents with an earlier `validated_epoch` get `Error::StaleHandle`.
    Rollback {
        /// One object, or the whole container.
        object: Option<ObjectId>,
        /// The epoch to restore.
        epoch: Epoch,
    },
    /// Introduces a stripe that the later extents of this part can reference. A leader that lacks the memory or log
    /// space for it answers `Error::NoSpace`, and the client then stores fragments instead.
    AddInlineStripe(InlineStripe),
    /// Makes all chunks of an array from `first_chunk` on unwritten.
    PunchChunks {
        /// The array's object.
        object: ObjectId,
        /// The lowest chunk index.
        first_chunk: u64,
    },
}

/// The share of a commit that belongs to one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitPart {
    /// The group.
    pub group: GroupId,
    /// The stripes with fragments that this part introduces. Its mutations reference only these and its inline ones.
    pub stripes: Vec<NewStripe>,
    /// The writes; write `i` gets the commit's epoch plus `i` ticks. All parts of a commit have equally many.
    pub writes: Vec<Vec<Mutation>>,
}

/// An atomic update. It is sent to the leader of the first part's group, which coordinates any other parts.
///
/// A retry keeps `id` and may replace receipts or whole stripes. After a final refusal (`Aborted`, `ConditionFailed`,
/// `Fenced`, `StaleHandle`, `NotFound`) `id` can never commit, and its stripes must not be used again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// Identifies the commit across retries.
    pub id: CommitId,
    /// The client has finished with all its commit sequence numbers below this, so their results can be dropped.
    pub completed_below: u32,
    /// The container.
    pub container: ContainerId,
    /// The highest epoch that the client has seen. The commit gets a higher one.
    pub minimum_epoch: Epoch,
    /// Compared with the container's write fence, if present.
    pub fence_token: Option<u64>,
    /// One part per group.
    pub parts: Vec<CommitPart>,
}
