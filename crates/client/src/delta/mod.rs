//! Copies the difference between two states of a container to a container of any pool, for backups.
//!
//! A delta has values and boxes of array objects, so it covers named arrays and files alike. Its batches describe the
//! later state and no operation, so they can be applied more than once, and in any order but that a chunk's punches go first.

mod chunks;
mod overlaps;
mod reader;
mod writer;

use epochstore_protocol::ObjectId;

pub use self::chunks::PendingChunks;
pub use self::reader::{DeltaBatch, DeltaExclusions, DeltaReader, DeltaSlice, PendingBatch};
pub use self::writer::DeltaWriter;
use crate::object::RESERVED_OBJECT_MIN;
use crate::{Container, Object};

/// Part of the stored format.
pub(crate) const RESTORE_OBJECT: ObjectId = ObjectId(RESERVED_OBJECT_MIN.0 + 3);

impl Container {
    /// Returns the reserved object in which the restore of a backup records its progress. No delta includes it.
    pub fn open_restore_object(&self) -> Object {
        Object { container: self.clone(), id: RESTORE_OBJECT }
    }
}
