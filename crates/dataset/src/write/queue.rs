//! The write buffer of one checkpoint handle.

use std::sync::Arc;

use epochstore_client::{
    Error, LONG_UNIT_BYTES, ObjectId, Pool, Reservation, STREAM_UNIT_BYTES, Selection, UnitLengths, WriteBudget,
    WriteBuffer, WriteRegion,
};
use epochstore_protocol::{Threshold, define_threshold};

use crate::geometry::do_boxes_overlap;

/// Every write is charged at least this much, which bounds the count of writes in flight.
const WRITE_BYTES_MIN: usize = 64 << 10;
/// A stream has this many units before its long ones, so that a short one loads the servers evenly. See `journal/long-units.md`.
pub(super) const SHORT_UNIT_COUNT: Threshold<u64> = define_threshold!(16, 0..=3);
/// A smaller buffer, or half of a smaller memory bound, would have too few long units in flight.
const LONG_UNIT_BUFFER_BYTES_MIN: usize = 4 * LONG_UNIT_BYTES;

pub(crate) type WriteQueue = WriteBuffer<ArrayBounds>;
pub(super) type FailureGuard = epochstore_client::FailureGuard<ArrayBounds>;

/// The array and the bounding box of a write to an incremental variable.
pub(crate) struct ArrayBounds(pub(super) ObjectId, pub(super) Selection);

impl WriteRegion for ArrayBounds {
    fn must_follow(&self, earlier: &Self) -> bool {
        self.0 == earlier.0 && do_boxes_overlap(&self.1, &earlier.1)
    }
}

pub(super) fn create_queue(step: i64, pool: &Pool) -> Arc<WriteQueue> {
    let session = pool.get_session();
    let copy_bytes_max = session.get_options().put_buffer_bytes;
    let has_long_units = copy_bytes_max.min(session.get_memory_bound_bytes() / 2) >= LONG_UNIT_BUFFER_BYTES_MIN;
    let unit_bytes = if has_long_units { LONG_UNIT_BYTES } else { STREAM_UNIT_BYTES };
    let message = format!("a put of step {step} was interrupted; abort the attempt");
    WriteBuffer::new(WriteBudget::with_retained_bytes(copy_bytes_max, unit_bytes), Error::OutcomeUnknown(message))
}

/// Returns the lengths of the stored units of the queue's streams.
pub(super) fn choose_unit_lengths(queue: &WriteQueue) -> UnitLengths {
    match queue.get_budget().get_retained_bytes() {
        LONG_UNIT_BYTES => UnitLengths::with_long_units(SHORT_UNIT_COUNT.get_value() as u32),
        _ => UnitLengths::default(),
    }
}

/// Waits until a write with `copy_bytes` may be queued. A stream's unfinished unit may hold its share indefinitely.
pub(super) async fn reserve_write(queue: &WriteQueue, copy_bytes: usize) -> Reservation {
    let budget = queue.get_budget();
    budget.reserve_bytes(copy_bytes.clamp(WRITE_BYTES_MIN, budget.get_bytes_max() - budget.get_retained_bytes())).await
}
