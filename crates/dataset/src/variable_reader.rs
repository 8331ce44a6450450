//! Gets of one variable, on any decomposition.

use std::sync::Arc;

use epochstore_client::{Array, Error, Result, Selection};

use crate::hyperslab::{SLAB_BYTES_MAX, Slab, convert_scalar_selection};
use crate::memory::Strides;
use crate::record::open_run_object;
use crate::strings::{REFERENCE_BYTES, load_strings};
use crate::{CheckpointReader, Hyperslab, MemoryLayout, VariableDefinition};

/// A stepped slab is read whole if it has at most this many bytes per selected element or this ratio of excess.
const EXCESS_BYTES_MAX: u64 = 16 << 10;
const EXCESS_RATIO_MAX: u64 = 4;
/// Upper bound of the slabs in one read.
const SLAB_COUNT_MAX: usize = 16_384;

/// A variable of a complete checkpoint.
#[derive(Clone)]
pub struct VariableReader {
    pub(crate) checkpoint: CheckpointReader,
    pub(crate) name: Arc<str>,
    pub(crate) definition: Arc<VariableDefinition>,
    pub(crate) array: Array,
}

impl VariableReader {
    /// Returns the name.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns the definition.
    pub fn get_definition(&self) -> &VariableDefinition {
        &self.definition
    }

    /// Returns the shape of a chunk, which suits parallel readers as a unit of work.
    pub fn get_chunk_shape(&self) -> &[u64] {
        &self.array.get_definition().get_chunk_shape()[..self.definition.shape.len()]
    }

    /// Reads a hyperslab into `buffer`. Unwritten elements get the fill value, and other bytes stay as they are.
    pub async fn get(&self, hyperslab: &Hyperslab, buffer: &mut [u8], layout: &MemoryLayout) -> Result<()> {
        self.definition.check_call(&self.name, false)?;
        self.get_elements(hyperslab, buffer, layout).await
    }

    /// Reads any number of boxes into `buffer`, as the concatenation of their row-major elements.
    pub async fn get_many(&self, selections: &[Selection], buffer: &mut [u8]) -> Result<()> {
        self.definition.check_call(&self.name, false)?;
        selections.iter().try_for_each(|selection| {
            Hyperslab::from(selection.clone()).validate(&self.name, &self.definition.shape)
        })?;
        let selected = selections.iter().filter(|selection| selection.get_element_count() > 0);
        self.read_boxes(&selected.cloned().map(convert_scalar_selection).collect::<Vec<_>>(), buffer).await
    }

    /// Reads a hyperslab of a string variable, in row-major order.
    pub async fn get_strings(&self, hyperslab: &Hyperslab) -> Result<Vec<String>> {
        self.definition.check_call(&self.name, true)?;
        hyperslab.validate(&self.name, &self.definition.shape)?;
        let (mut references, string_count) = (Vec::new(), hyperslab.get_element_count());
        let byte_count = (string_count as usize).saturating_mul(REFERENCE_BYTES);
        references.try_reserve_exact(byte_count).map_err(|_| {
            Error::InvalidArgument(format!("variable {:?}: cannot allocate {string_count} strings", self.name))
        })?;
        references.resize(byte_count, 0);
        self.get_elements(hyperslab, &mut references, &MemoryLayout::Dense).await?;
        let (checkpoint, fill) = (&self.checkpoint, self.definition.fill_value.as_deref().unwrap_or_default());
        let object = open_run_object(&checkpoint.container);
        load_strings(&object, checkpoint.attempt, &checkpoint.get_position(), &references, fill).await
    }

    async fn get_elements(&self, hyperslab: &Hyperslab, buffer: &mut [u8], layout: &MemoryLayout) -> Result<()> {
        hyperslab.validate(&self.name, &self.definition.shape)?;
        if hyperslab.get_element_count() == 0 {
            return Ok(());
        }
        let element_bytes = self.definition.get_element_bytes();
        let strides = layout.resolve(&hyperslab.count, element_bytes, buffer.len())?;
        if hyperslab.is_dense()
            && let Some(range) = strides.find_contiguous_range(&hyperslab.count)
        {
            return self.read_boxes(&[hyperslab.get_bounds()], &mut buffer[range]).await;
        }
        let count_bytes = |part: &Hyperslab| part.get_bounds().get_element_count().saturating_mul(element_bytes as u64);
        let is_efficient = |part: &Hyperslab| {
            let bytes_per_element = EXCESS_RATIO_MAX * element_bytes as u64;
            let is_row = part.count.iter().rev().skip(1).all(|&count| count == 1);
            let allowed_bytes = if is_row { EXCESS_BYTES_MAX.max(bytes_per_element) } else { bytes_per_element };
            count_bytes(part) <= SLAB_BYTES_MAX.min(part.get_element_count().saturating_mul(allowed_bytes))
        };
        let (mut slabs, mut byte_count) = (Vec::new(), 0);
        let mut remaining = hyperslab.iter_slabs(is_efficient).peekable();
        while let Some(slab) = remaining.next() {
            byte_count += count_bytes(&slab.part);
            slabs.push(slab);
            if byte_count >= SLAB_BYTES_MAX || slabs.len() >= SLAB_COUNT_MAX || remaining.peek().is_none() {
                self.read_slabs(&std::mem::take(&mut slabs), std::mem::take(&mut byte_count), &strides, buffer).await?;
            }
        }
        Ok(())
    }

    /// Reads the bounds of `slabs`, which have `byte_count` bytes, and moves the selected elements into `buffer`.
    async fn read_slabs(&self, slabs: &[Slab], byte_count: u64, strides: &Strides, buffer: &mut [u8]) -> Result<()> {
        let element_bytes = self.definition.get_element_bytes();
        let boxes: Vec<_> = slabs.iter().map(|slab| slab.part.get_bounds()).collect();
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
            strides.move_to(origin).scatter(&part.count, elements, buffer);
        }
        Ok(())
    }

    async fn read_boxes(&self, boxes: &[Selection], buffer: &mut [u8]) -> Result<()> {
        let position = self.checkpoint.get_position();
        self.array.read_into(boxes, &position, buffer, self.definition.get_fill_pattern()).await.map(drop)
    }
}
