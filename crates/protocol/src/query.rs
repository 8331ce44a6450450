//! Reads of a group's index.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ChunkBox, ChunkRegion, Epoch, Extent, InlineStripe, ObjectId, StripeLocation, Value, ValueKey};

/// Upper bound of the entries in one query result. A larger lookup gets `Error::ResultTooLarge` and is split.
pub const RESULT_ENTRY_COUNT_MAX: usize = 65_536;

/// The epoch at which a leader answers a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadEpoch {
    /// The group's last epoch, or `minimum` if that is higher. The leader first confirms that it still leads, and
    /// applies the decided cross-group commits that overlap the query.
    Latest {
        /// An epoch that a server issued.
        minimum: Epoch,
    },
    /// An epoch known to be at or below one that a server issued.
    Issued(Epoch),
    /// An epoch from an application. It gets `Error::EpochInFuture` if it is far ahead of the group.
    Unverified(Epoch),
}

/// A question about one container in one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Finds the visible extents in boxes of an array. Answered by [`QueryResult::Extents`].
    Extents {
        /// The array's object.
        object: ObjectId,
        /// The boxes.
        regions: Vec<ChunkRegion>,
    },
    /// Answered by [`QueryResult::Values`].
    Values(Vec<ValueKey>),
    /// Lists visible values in ascending (dkey, akey) order. Answered by [`QueryResult::Keys`].
    ListKeys {
        /// The object.
        object: ObjectId,
        /// Only dkeys that start with this are listed.
        dkey_prefix: Bytes,
        /// Only keys above this (dkey, akey) are listed.
        after: Option<(Bytes, Bytes)>,
    },
    /// Lists the chunks of an array that have visible bytes, in descending order. Answered by [`QueryResult::Chunks`].
    ListChunks {
        /// The array's object.
        object: ObjectId,
        /// Only chunks below this index are listed.
        before: Option<u64>,
        /// Upper bound of the result's length.
        limit: u32,
    },
    /// Lists what differs between `base` and the query's epoch, in ascending object order, by comparing metadata.
    /// Answered by [`QueryResult::Changes`].
    Changes {
        /// A readable epoch at or below the query's. With [`Epoch::ZERO`], the query lists all contents.
        base: Epoch,
        /// The `cursor` of the previous result.
        cursor: Option<Bytes>,
    },
    /// Reads nothing, but gets the epoch that a read of all of an object, or of the container, would get. Answered by
    /// [`QueryResult::Empty`].
    EpochOnly(Option<ObjectId>),
    /// Like `EpochOnly`, for these boxes of an array.
    EpochOfExtents(ObjectId, Vec<ChunkRegion>),
    /// Lists the visible values of one dkey in ascending akey order. Answered by [`QueryResult::ValuePage`].
    ListValues {
        /// The object.
        object: ObjectId,
        /// The dkey.
        dkey: Bytes,
        /// Only akeys that start with this are listed.
        akey_prefix: Bytes,
        /// Only akeys above this are listed.
        after: Option<Bytes>,
    },
    /// Like `EpochOnly`, for these values.
    EpochOfValues(Vec<ValueKey>),
    /// Finds when an array was last written. Answered by [`QueryResult::WriteEpoch`].
    LastWrite(ObjectId),
}

/// A part of an extent that no later write or punch hides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VisibleExtent {
    /// Index of the queried region.
    pub region_index: u32,
    /// The stored extent.
    pub extent: Extent,
    /// The visible part, inside both the queried region and the extent. Parts of one region are disjoint.
    pub visible: ChunkBox,
}

/// A visible single value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionedValue {
    /// The epoch of its write.
    pub epoch: Epoch,
    /// The value.
    pub value: Value,
}

/// A difference between two epochs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Change {
    /// A box of an array was written.
    Region(ObjectId, ChunkRegion),
    /// A single value was put or punched.
    Value(ValueKey),
    /// What the base has in a box of an array is gone. The box is unwritten, but for the `Region`s that overlap it.
    HiddenRegion(ObjectId, ChunkRegion),
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryResult {
    /// Bytes that no entry covers are unwritten.
    Extents {
        /// The visible parts.
        extents: Vec<VisibleExtent>,
        /// Each referenced stripe that has fragments, once.
        stripes: Vec<StripeLocation>,
        /// Each other referenced stripe, once.
        inline_stripes: Vec<InlineStripe>,
    },
    /// One entry per queried key.
    Values {
        /// The values.
        values: Vec<Option<VersionedValue>>,
        /// Each referenced stripe, once.
        stripes: Vec<StripeLocation>,
    },
    /// One page of keys.
    Keys {
        /// The (dkey, akey) pairs.
        keys: Vec<(Bytes, Bytes)>,
        /// Whether another page follows.
        is_truncated: bool,
    },
    /// For each chunk, the bounding box of its visible bytes.
    Chunks(Vec<ChunkRegion>),
    /// One page of changes.
    Changes {
        /// The changes.
        changes: Vec<Change>,
        /// Present if another page follows.
        cursor: Option<Bytes>,
    },
    /// The query has no result.
    Empty,
    /// One page of values.
    ValuePage {
        /// Each value with its akey. [`Query::Values`] locates the stripes of those that are not inline.
        values: Vec<(Bytes, VersionedValue)>,
        /// Whether another page follows.
        is_truncated: bool,
    },
    /// At least the epoch of every visible write, and at most that of the last change. It is zero if there is no chunk.
    WriteEpoch(Epoch),
}
