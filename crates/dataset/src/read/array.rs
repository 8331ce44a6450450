//! Gets of a variable that is stored as an array: an incremental one, or any in a checkpoint of disk format 1 or 2.

use epochstore_client::{Array, Error, ReadPosition, Result, Selection};
use epochstore_protocol::{Threshold, define_threshold};

use super::fetch::GetMemory;
use crate::geometry::{
    ByteCursor, PIECE_COUNT_MAX, Pattern, SLAB_BYTES_MAX, Slab, Strides, Union, count_chunks, measure_union,
};
use crate::{Hyperslab, VariableDefinition};

/// Upper bound of the chunks that a count looks up. With default chunks, that is 2 PiB or more.
const CHUNK_COUNT_MAX: u64 = 1 << 28;
/// A stepped slab is read whole if it has at most this many bytes per selected element or this ratio of excess.
const EXCESS_BYTES_MAX: Threshold<u64> = define_threshold!(16 << 10, 0..=16);
const EXCESS_RATIO_MAX: u64 = 4;
/// Upper bound of the slabs in one read.
const SLAB_COUNT_MAX: Threshold<usize> = define_threshold!(16_384, 2..=8);

pub(crate) struct ArrayReader<'a> {
    pub(crate) array: &'a Array,
    pub(crate) definition: &'a VariableDefinition,
    pub(crate) position: ReadPosition,
}

impl ArrayReader<'_> {
    /// Measures which elements of the variable `name` were written. With `stops_at_gap`, the count may be too low.
    pub(crate) async fn measure_coverage(&self, name: &str, stops_at_gap: bool) -> Result<Union> {
        let chunks = self.select_chunks();
        if !stops_at_gap && chunks.get_element_count() > CHUNK_COUNT_MAX {
            return Err(Error::InvalidArgument(format!(
                "variable {name:?} has {:?} chunks; a coverage check allows {CHUNK_COUNT_MAX}",
                chunks.count
            )));
        }
        let mut total = Union::default();
        for region in self.iter_lookup_regions() {
            let written = self.array.find_written(std::slice::from_ref(&region), &self.position).await?.written;
            let element_count = written.iter().map(Selection::get_element_count).fold(0, u64::saturating_add);
            total.element_count = total.element_count.saturating_add(element_count);
            if total.gap.is_none() && element_count < region.get_element_count() {
                let patterns = Vec::from_iter(written.into_iter().map(|written| Pattern::Slab(written.into())));
                total.gap = measure_union(&patterns, self.array.get_definition().get_shape(), region).gap;
                if stops_at_gap {
                    break;
                }
            }
        }
        Ok(total)
    }

    /// Returns the indexes of all chunks.
    fn select_chunks(&self) -> Hyperslab {
        let definition = self.array.get_definition();
        let lengths = definition.get_shape().iter().zip(definition.get_chunk_shape());
        let grid: Vec<_> = lengths.map(|(length, &chunk_length)| length.div_ceil(chunk_length)).collect();
        Selection::new(&vec![0; grid.len()], &grid).into()
    }

    /// Cuts the array into boxes of as many chunks as one lookup allows.
    fn iter_lookup_regions(&self) -> impl Iterator<Item = Selection> + Send {
        let definition = self.array.get_definition();
        let (shape, chunk_shape) = (definition.get_shape(), definition.get_chunk_shape());
        self.select_chunks().iter_slabs(|part| !PIECE_COUNT_MAX.is_exceeded_by(part.get_element_count())).map(
            move |slab| {
                let mut region = slab.part.get_bounds();
                for (dimension, (start, count)) in region.start.iter_mut().zip(&mut region.count).enumerate() {
                    *start *= chunk_shape[dimension];
                    *count = count.saturating_mul(chunk_shape[dimension]).min(shape[dimension] - *start);
                }
                region
            },
        )
    }

    /// Reads a valid, non-empty hyperslab into `buffer`, where it has the layout `strides`.
    pub(crate) async fn read_hyperslab(
        &self,
        hyperslab: &Hyperslab,
        strides: Strides,
        buffer: &mut [u8],
    ) -> Result<()> {
        let element_bytes = self.definition.get_element_bytes();
        if hyperslab.is_dense()
            && let Some(range) = strides.find_contiguous_range(&hyperslab.count)
        {
            return self.read_boxes(&[hyperslab.get_bounds()], &mut buffer[range]).await;
        }
        let count_bytes = |part: &Hyperslab| part.get_bounds().get_element_count().saturating_mul(element_bytes as u64);
        let is_efficient = |part: &Hyperslab| {
            let bytes_per_element = EXCESS_RATIO_MAX * element_bytes as u64;
            let is_row = part.count.iter().rev().skip(1).all(|&count| count == 1);
            let allowed_bytes = if is_row {
                EXCESS_BYTES_MAX.get_value_for(count_bytes(part) / part.get_element_count()).max(bytes_per_element)
            } else {
                bytes_per_element
            };
            count_bytes(part) <= SLAB_BYTES_MAX.get_value().min(part.get_element_count().saturating_mul(allowed_bytes))
        };
        let (mut slabs, mut byte_count) = (Vec::new(), 0);
        let mut remaining = hyperslab.iter_slabs(is_efficient).peekable();
        while let Some(slab) = remaining.next() {
            byte_count += count_bytes(&slab.part);
            slabs.push(slab);
            if SLAB_BYTES_MAX.is_reached_by(byte_count)
                || SLAB_COUNT_MAX.is_reached_by(slabs.len())
                || remaining.peek().is_none()
            {
                self.read_slabs(&std::mem::take(&mut slabs), std::mem::take(&mut byte_count), &strides, buffer).await?;
            }
        }
        Ok(())
    }

    /// Reads the bounds of `slabs`, which have `byte_count` bytes, and moves the selected elements into `buffer`.
    async fn read_slabs(&self, slabs: &[Slab], byte_count: u64, strides: &Strides, buffer: &mut [u8]) -> Result<()> {
        let element_bytes = self.definition.get_element_bytes();
        let boxes: Vec<_> = slabs.iter().map(|slab| slab.part.get_bounds()).collect();
        let _charge = GetMemory::charge_bytes(self.array.get_container().get_pool(), byte_count as usize).await?;
        let (mut fetched, mut selected) = (vec![0; byte_count as usize], Vec::new());
        self.read_boxes(&boxes, &mut fetched).await?;
        let mut rest = &fetched[..];
        for (Slab { origin, part }, bounds) in slabs.iter().zip(&boxes) {
            let mut elements =
                rest.split_off(..bounds.get_element_count() as usize * element_bytes).expect("the sizes add up");
            if !part.is_dense() {
                selected.resize(part.get_element_count() as usize * element_bytes, 0);
                Strides::new_dense(&bounds.count, element_bytes).apply_step(&part.step).gather(
                    &part.count,
                    elements,
                    &mut &mut selected[..],
                );
                elements = &selected;
            }
            strides.move_to(origin).scatter(&part.count, &mut ByteCursor::from_slice(elements), buffer);
        }
        Ok(())
    }

    pub(crate) async fn read_boxes(&self, boxes: &[Selection], mut buffer: &mut [u8]) -> Result<()> {
        let chunk_shape = self.array.get_definition().get_chunk_shape();
        let is_bounded =
            |part: &Hyperslab| !PIECE_COUNT_MAX.is_exceeded_by(count_chunks(&part.get_bounds(), chunk_shape));
        let mut parts = Vec::with_capacity(boxes.len());
        for selection in boxes.iter().filter(|selection| selection.get_element_count() > 0) {
            parts.extend(Hyperslab::from(selection.clone()).iter_slabs(is_bounded).map(|slab| slab.part.get_bounds()));
        }
        let mut remaining = &parts[..];
        while !remaining.is_empty() {
            let mut chunk_count = 0;
            let is_in_batch = |part: &&Selection| {
                chunk_count += count_chunks(part, chunk_shape);
                !PIECE_COUNT_MAX.is_exceeded_by(chunk_count)
            };
            let boxes;
            (boxes, remaining) = remaining.split_at(remaining.iter().take_while(is_in_batch).count().max(1));
            let element_count: u64 = boxes.iter().map(Selection::get_element_count).sum();
            let byte_count = element_count as usize * self.definition.get_element_bytes();
            let output = buffer.split_off_mut(..byte_count).expect("the buffer has the size of the boxes");
            self.array.read_into(boxes, &self.position, output, self.definition.get_fill_pattern()).await?;
        }
        Ok(())
    }
}
