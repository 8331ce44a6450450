//! Puts of an incremental variable, whose array continues across attempts and is placed by key.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Array, Reservation, Result, Selection};
use epochstore_protocol::{Threshold, define_threshold};

use super::queue::{ArrayBounds, WriteQueue, reserve_write};
use super::{Output, PutData};
use crate::Hyperslab;
use crate::geometry::{SLAB_BYTES_MAX, Slab, Strides, count_chunks};

/// Upper bound of the extents of one write, which a server applies in a few ms without serving other requests.
const EXTENT_COUNT_MAX: Threshold<u64> = define_threshold!(1024, 2..=8);
/// What the descriptors of one extent take while its write is queued.
const EXTENT_MEMORY_BYTES: usize = 256;
/// A deferred slab is smaller than a copied one by this factor.
const DEFERRED_SLAB_DIVISOR: u64 = 4;

/// Consecutive boxes of a put that are written together.
#[derive(Default)]
struct WritePlan {
    selections: Vec<Selection>,
    byte_count: u64,
    piece_count: u64,
}

pub(crate) struct ArrayWriter<'a> {
    array: &'a Array,
    queue: &'a Arc<WriteQueue>,
    element_bytes: usize,
}

impl<'a> ArrayWriter<'a> {
    pub(crate) fn new(array: &'a Array, output: &'a Output) -> Self {
        Self { array, queue: &output.queue, element_bytes: array.get_definition().get_element_bytes() as usize }
    }

    /// Copies the elements chunk by chunk, so that the client has nothing to copy again. If `shared` is the buffer,
    /// the copies are deferred.
    pub(crate) async fn queue_elements(
        &self,
        hyperslab: &Hyperslab,
        (buffer, shared): PutData<'_>,
        strides: &Strides,
    ) -> Result<()> {
        let count_bytes = |part: &Hyperslab| part.get_element_count().saturating_mul(self.element_bytes as u64);
        // Several deferred copies must fit in their budget, so that one is gathered while the others are sent.
        let weight = if shared.is_some() { DEFERRED_SLAB_DIVISOR } else { 1 };
        for slab in
            hyperslab.iter_slabs(|part| !SLAB_BYTES_MAX.is_exceeded_by(count_bytes(part).saturating_mul(weight)))
        {
            let strides = strides.move_to(&slab.origin);
            let mut remaining =
                slab.part.iter_dense_slabs().flat_map(|dense| dense.split_at_chunks(self.get_chunk_shape())).peekable();
            while remaining.peek().is_some() {
                let pieces: Vec<Slab> = remaining.by_ref().take(EXTENT_COUNT_MAX.get_value() as usize).collect();
                let byte_count = pieces.iter().map(|piece| count_bytes(&piece.part) as usize).sum();
                let selections = Vec::from_iter(pieces.iter().map(|piece| piece.part.get_bounds()));
                let (descriptor_bytes, strides) = (pieces.len() * EXTENT_MEMORY_BYTES, strides.clone());
                let gather = move |buffer: &[u8], mut output: &mut [u8]| {
                    for Slab { origin, part } in &pieces {
                        strides.move_to(origin).gather(&part.count, buffer, &mut output);
                    }
                };
                if let Some(shared) = shared.cloned() {
                    let reservation = reserve_write(self.queue, 2 * descriptor_bytes).await;
                    self.start_deferred_write(
                        selections,
                        byte_count,
                        move |output| gather(&shared, output),
                        reservation,
                    )?;
                } else {
                    let reservation = reserve_write(self.queue, byte_count + descriptor_bytes).await;
                    let data = self.queue.get_budget().create_copy(byte_count, |output| gather(buffer, output)).await;
                    self.start_write(selections, data, reservation)?;
                }
            }
        }
        Ok(())
    }

    /// Queues the non-empty `selections`. Their bytes are copied unless `shared` is the buffer.
    pub(crate) async fn queue_boxes(&self, selections: Vec<Selection>, (buffer, shared): PutData<'_>) -> Result<()> {
        let mut range = 0..0;
        for WritePlan { selections, byte_count, .. } in self.plan_writes(selections) {
            range = range.end..range.end + byte_count as usize;
            let reservation = reserve_write(self.queue, if shared.is_some() { 0 } else { range.len() }).await;
            let data = match shared {
                Some(shared) => shared.slice(range.clone()),
                None => {
                    let fill = |output: &mut [u8]| output.copy_from_slice(&buffer[range.clone()]);
                    self.queue.get_budget().create_copy(range.len(), fill).await
                }
            };
            self.start_write(selections, data, reservation)?;
        }
        Ok(())
    }

    fn start_write(&self, selections: Vec<Selection>, data: Bytes, reservation: Reservation) -> Result<()> {
        let array = self.array.clone();
        self.queue.start_write(Some(compute_bounds(&array, &selections)), async move |tracker| {
            let _reservation = reservation;
            array.write_many(&selections, tracker.track_data(data)).await.map(drop)
        })
    }

    /// Like [`Self::start_write`], for the `byte_count` bytes that `fill` writes.
    fn start_deferred_write(
        &self,
        selections: Vec<Selection>,
        byte_count: usize,
        fill: impl FnOnce(&mut [u8]) + Send + 'static,
        reservation: Reservation,
    ) -> Result<()> {
        let (array, budget) = (self.array.clone(), self.queue.get_budget().clone());
        self.queue.start_write(Some(compute_bounds(&array, &selections)), async move |_| {
            let _reservation = reservation;
            let _deferred_reservation = budget.reserve_deferred_bytes(byte_count).await;
            array.write_many(&selections, budget.create_copy(byte_count, fill).await).await.map(drop)
        })
    }

    /// Groups small boxes and cuts large ones into writes of bounded size, which keeps the order of their bytes.
    fn plan_writes(&self, selections: Vec<Selection>) -> Vec<WritePlan> {
        let measure_box = |selection: &Selection| {
            let byte_count = selection.get_element_count().saturating_mul(self.element_bytes as u64);
            (byte_count, count_chunks(selection, self.get_chunk_shape()))
        };
        let mut writes: Vec<WritePlan> = Vec::new();
        let mut add_box = |selection: Selection| {
            let (byte_count, piece_count) = measure_box(&selection);
            if !writes
                .last()
                .is_some_and(|last| is_bounded((last.byte_count + byte_count, last.piece_count + piece_count)))
            {
                writes.push(WritePlan::default());
            }
            let write = writes.last_mut().expect("a write was just added if there was none");
            write.selections.push(selection);
            write.byte_count += byte_count;
            write.piece_count += piece_count;
        };
        for selection in selections {
            if is_bounded(measure_box(&selection)) {
                add_box(selection);
            } else {
                let slabs = Hyperslab::from(selection)
                    .iter_slabs(|part| is_bounded(measure_box(&part.get_bounds())))
                    .collect::<Vec<_>>();
                slabs.iter().for_each(|slab| add_box(slab.part.get_bounds()));
            }
        }
        writes
    }

    fn get_chunk_shape(&self) -> &[u64] {
        self.array.get_definition().get_chunk_shape()
    }
}

/// Returns the smallest box that contains all of the valid, non-empty `selections`.
fn compute_bounds(array: &Array, selections: &[Selection]) -> ArrayBounds {
    let mut bounds = selections[0].clone();
    for selection in &selections[1..] {
        for (dimension, (start, count)) in bounds.start.iter_mut().zip(&mut bounds.count).enumerate() {
            let end = (*start + *count).max(selection.start[dimension] + selection.count[dimension]);
            *start = selection.start[dimension].min(*start);
            *count = end - *start;
        }
    }
    ArrayBounds(array.get_object(), bounds)
}

fn is_bounded((byte_count, piece_count): (u64, u64)) -> bool {
    !SLAB_BYTES_MAX.is_exceeded_by(byte_count) && !EXTENT_COUNT_MAX.is_exceeded_by(piece_count)
}
