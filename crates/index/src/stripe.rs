//! One stripe and the extents in it.

use std::ops::{Deref, DerefMut};

use epochstore_protocol::{Epoch, Redundancy, StripeId, StripeShape};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::bounds::Bounds;

/// Names an extent by its stripe's slot and its index in that stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExtentRef {
    pub slot: u32,
    pub index: u32,
}

impl ExtentRef {
    /// The extent of a tombstone. `Option` would make every piece 8 bytes larger.
    pub const NONE: Self = Self { slot: u32::MAX, index: 0 };
}

/// A box of an array as its writer described it, or a slice of a single value as a one-dimensional box.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredExtent {
    pub bounds: Bounds,
    pub offset: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
    /// Meaningful while pieces reference the extent.
    pub chunk_slot: u32,
    /// The count of pieces or value slices that reference it.
    #[serde(skip)]
    pub reference_count: u32,
    /// The bytes that some reference covers. Too high while the extent is in the container's `unmeasured_extents`.
    pub live_bytes: u32,
    pub is_value: bool,
}

impl StoredExtent {
    /// Returns a fully live extent of the chunk in `chunk_slot`, or of a single value if that is `None`.
    pub fn new(bounds: Bounds, offset: u32, checksum: u32, chunk_slot: Option<u32>) -> Self {
        let (live_bytes, is_value) = (bounds.get_byte_count() as u32, chunk_slot.is_none());
        Self { bounds, offset, checksum, chunk_slot: chunk_slot.unwrap_or(0), reference_count: 0, live_bytes, is_value }
    }
}

/// A vector that stores a single extent inline. `SmallVec` would take 8 more bytes.
#[derive(Clone, Debug)]
pub enum ExtentList {
    One(StoredExtent),
    Many(Vec<StoredExtent>),
}

impl ExtentList {
    pub fn push(&mut self, extent: StoredExtent) {
        match self {
            Self::One(first) => *self = Self::Many(vec![first.clone(), extent]),
            Self::Many(extents) if extents.is_empty() => *self = Self::One(extent),
            Self::Many(extents) => extents.push(extent),
        }
    }
}

impl Deref for ExtentList {
    type Target = [StoredExtent];

    fn deref(&self) -> &[StoredExtent] {
        match self {
            Self::One(extent) => std::slice::from_ref(extent),
            Self::Many(extents) => extents,
        }
    }
}

impl DerefMut for ExtentList {
    fn deref_mut(&mut self) -> &mut [StoredExtent] {
        match self {
            Self::One(extent) => std::slice::from_mut(extent),
            Self::Many(extents) => extents,
        }
    }
}

impl Serialize for ExtentList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self[..].serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ExtentList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let extents = smallvec::SmallVec::<[StoredExtent; 1]>::deserialize(deserializer)?;
        Ok(extents.into_inner().map_or_else(|extents| Self::Many(extents.into_vec()), |[extent]| Self::One(extent)))
    }
}

/// What produced a stripe, which decides whether another rewrite can improve it while all its bytes are live.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A commit.
    Commit,
    /// A rewrite that had little to copy. Only combining it with another stripe helps.
    PartialRewrite,
    /// A rewrite that reached half of a plan's limits. Nothing helps.
    FullRewrite,
    /// A commit that contained the payload. It is always rewritten.
    InlineCommit,
}

impl Origin {
    pub fn is_rewrite(self) -> bool {
        matches!(self, Self::PartialRewrite | Self::FullRewrite)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stripe {
    pub id: StripeId,
    /// At least the write epoch of everything that references it.
    pub epoch: Epoch,
    pub extents: ExtentList,
    pub payload_bytes: u32,
    pub redundancy: Redundancy,
    pub holder_list: u32,
    /// The sum over `extents`.
    #[serde(skip)]
    pub live_bytes: u32,
    /// Whether an intent, or the call that is adding its extents, keeps it although nothing may reference it.
    #[serde(skip)]
    pub is_held: bool,
    pub origin: Origin,
}

const _: () = assert!(size_of::<Option<Stripe>>() == 80);

impl Stripe {
    pub fn get_shape(&self) -> StripeShape {
        self.redundancy.create_shape(self.payload_bytes)
    }

    pub fn estimate_extent_memory_bytes(&self) -> usize {
        self.extents.iter().map(StoredExtent::estimate_memory_bytes).sum()
    }

    /// Returns the bytes of all fragments.
    pub fn get_stored_bytes(&self) -> u64 {
        if self.origin == Origin::InlineCommit { 0 } else { compute_stored_bytes(self.get_shape()) }
    }
}

/// Returns the bytes of all fragments of a stripe with `shape`.
pub fn compute_stored_bytes(shape: StripeShape) -> u64 {
    u64::from(shape.get_fragment_bytes()) * shape.get_width() as u64
}
