//! The entries that retention examines, in the order of the epochs at which they ended.

use bytes::Bytes;
use epochstore_protocol::{Epoch, ObjectId, ValueKey};
use serde::{Deserialize, Serialize};

use crate::bounds::Bounds;
use crate::piece::Footprint;

/// What a punch or a rollback hides besides single boxes and keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PunchScope {
    Container,
    Object(ObjectId),
    Dkey(ObjectId, Bytes),
    /// The chunks from this index on.
    Chunks(ObjectId, u64),
}

/// Something that ends at an epoch. The rare variants are boxed to keep the common one small.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    ExtentPiece {
        chunk_slot: u32,
        start: Epoch,
        write_epoch: Epoch,
        bounds: Bounds,
    },
    /// The version of this key before the one at the epoch.
    Version(Box<ValueKey>),
    Punch(Box<PunchScope>),
    /// The tombstone of a destroyed object.
    Tombstone(Box<ObjectId>),
    /// The sections of the archive that end at the epoch. It sorts last, so it is also the upper bound of an epoch.
    Sections,
}

pub type Expiry = (Epoch, Subject);

pub fn make_piece_expiry(chunk_slot: u32, footprint: &Footprint) -> Expiry {
    let Footprint { bounds, start, end, write_epoch } = footprint.clone();
    (end, Subject::ExtentPiece { chunk_slot, start, write_epoch, bounds })
}

/// The expiries above `after`, up to and including those at `last_epoch`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep {
    pub after: Expiry,
    pub last_epoch: Epoch,
}
