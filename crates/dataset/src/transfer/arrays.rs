//! Copies the written boxes of an array, so that unwritten elements stay unwritten.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_archive::{Loads, PlanItem, Record};
use epochstore_client::{Array, Coordinates, Epoch, Error, ReadPosition, Result, Selection};
use epochstore_protocol::{Threshold, define_threshold};
use futures::FutureExt;

use crate::Hyperslab;

/// Upper bound of a record, unless it has one element.
const SLAB_BYTES_MAX: Threshold<u64> = define_threshold!(4 << 20, 200..=4000);
/// Upper bound of the boxes of one write, which a server applies without serving other requests.
const BOX_COUNT_MAX: Threshold<usize> = define_threshold!(1024, 2..=8);

/// The start and the count of a box.
pub(super) type StoredBox = (Coordinates, Coordinates);

/// Returns an item for each chunk of `array` that has elements at `epoch`. Aggregation changes the written boxes, but
/// neither their bounds nor their size, so the items are the same in every part.
pub(super) async fn plan_array(
    array: &Array,
    epoch: Epoch,
    build_record: impl Fn(Vec<StoredBox>, Bytes) -> Record + Send + Sync + 'static,
) -> Result<Vec<PlanItem>> {
    let (definition, build_record) = (array.get_definition(), Arc::new(build_record));
    let (element_bytes, mut chunks) = (u64::from(definition.get_element_bytes()), BTreeMap::new());
    let add_box = |written: Selection| {
        let indexes = written.start.iter().zip(definition.get_chunk_shape()).map(|(start, length)| start / length);
        let (bounds, element_count) = chunks.entry(Coordinates::from_iter(indexes)).or_insert((written.clone(), 0));
        *element_count += written.get_element_count();
        for (dimension, (start, count)) in bounds.start.iter_mut().zip(&mut bounds.count).enumerate() {
            let end = (*start + *count).max(written.start[dimension] + written.count[dimension]);
            *start = written.start[dimension].min(*start);
            *count = end - *start;
        }
    };
    array.visit_written_boxes(epoch, add_box).await?;
    let iter_slabs = move |bounds: &Selection| {
        let is_bounded =
            move |part: &Hyperslab| !SLAB_BYTES_MAX.is_exceeded_by(part.get_element_count() * element_bytes);
        Hyperslab::from(bounds.clone()).iter_slabs(is_bounded).map(|slab| slab.part.get_bounds())
    };
    let plan_chunk = |(bounds, element_count): (Selection, u64)| {
        let (array, build_record, record_count) = (array.clone(), build_record.clone(), iter_slabs(&bounds).count());
        let slab_bytes = (bounds.get_element_count() * element_bytes).div_ceil(record_count as u64);
        let build_loads = move |records: std::ops::Range<u64>| -> Loads {
            let (array, build_record) = (array.clone(), build_record.clone());
            let slabs = iter_slabs(&bounds).take(records.end as usize).skip(records.start as usize);
            Box::new(slabs.map(move |slab| {
                let (array, build_record) = (array.clone(), build_record.clone());
                async move {
                        Ok(load_boxes(&array, slab, epoch).await.map(|(boxes, bytes)| build_record(boxes, bytes))?)
                    }
                    .boxed()
            }))
        };
        PlanItem {
            record_count: record_count as u64,
            byte_count: Some(element_count * element_bytes),
            // The fetched bytes are copied once.
            memory_bytes: 2 * slab_bytes,
            build_loads: Box::new(build_loads),
        }
    };
    Ok(chunks.into_values().map(plan_chunk).collect())
}

async fn load_boxes(array: &Array, slab: Selection, epoch: Epoch) -> Result<(Vec<StoredBox>, Bytes)> {
    let position = ReadPosition::Epoch(epoch);
    let mut boxes = array.find_written(std::slice::from_ref(&slab), &position).await?.written;
    let element_count: u64 = boxes.iter().map(Selection::get_element_count).sum();
    if element_count == slab.get_element_count() {
        boxes = vec![slab];
    }
    let mut buffer = vec![0; element_count as usize * array.get_definition().get_element_bytes() as usize];
    if !boxes.is_empty() {
        array.read_into(&boxes, &position, &mut buffer, &[0]).await?;
    }
    Ok((boxes.into_iter().map(|Selection { start, count }| (start, count)).collect(), buffer.into()))
}

pub(super) async fn store_boxes(array: &Array, boxes: Vec<StoredBox>, mut elements: Bytes) -> Result<()> {
    let boxes = Vec::from_iter(boxes.into_iter().map(|(start, count)| Selection { start, count }));
    for boxes in boxes.chunks(BOX_COUNT_MAX.get_value_for(boxes.len())) {
        let element_count = boxes.iter().map(Selection::get_element_count).fold(0, u64::saturating_add);
        let byte_count = element_count.saturating_mul(array.get_definition().get_element_bytes().into());
        if byte_count > elements.len() as u64 {
            let name = array.get_name();
            return Err(Error::Malformed(format!("a record of array {name:?} has fewer bytes than its boxes")));
        }
        array.write_many(boxes, elements.split_to(byte_count as usize)).await?;
    }
    Ok(())
}
