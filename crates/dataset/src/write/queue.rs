//! The write buffer of one checkpoint handle.

use std::sync::Arc;

use epochstore_client::{
    Error, ObjectId, Reservation, STREAM_UNIT_BYTES, Selection, WriteBudget, WriteBuffer, WriteRegion,
};

use crate::geometry::do_boxes_overlap;

/// Every write is charged at least this much, which bounds the count of writes in flight.
const WRITE_BYTES_MIN: usize = 64 << 10;

pub(crate) type WriteQueue = WriteBuffer<ArrayBounds>;
pub(super) type FailureGuard = epochstore_client::FailureGuard<ArrayBounds>;

/// The array and the bounding box of a write to an incremental variable.
pub(crate) struct ArrayBounds(pub(super) ObjectId, pub(super) Selection);

impl WriteRegion for ArrayBounds {
    fn must_follow(&self, earlier: &Self) -> bool {
        self.0 == earlier.0 && do_boxes_overlap(&self.1, &earlier.1)
    }
}

pub(super) fn create_queue(step: i64, copy_bytes_max: usize) -> Arc<WriteQueue> {
    let message = format!("a put of step {step} was interrupted; abort the attempt");
    WriteBuffer::new(WriteBudget::new(copy_bytes_max), Error::OutcomeUnknown(message))
}

/// Waits until a write with `copy_bytes` may be queued. A stream's unfinished unit may hold its share indefinitely.
pub(super) async fn reserve_write(queue: &WriteQueue, copy_bytes: usize) -> Reservation {
    let budget = queue.get_budget();
    budget.reserve_bytes(copy_bytes.clamp(WRITE_BYTES_MIN, budget.get_bytes_max() - STREAM_UNIT_BYTES)).await
}
