//! Puts of one variable. None is collective, and none waits for another rank.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Array, Error, Result, Selection};

use crate::hyperslab::{SLAB_BYTES_MAX, convert_scalar_selection};
use crate::strings::store_strings;
use crate::{CheckpointWriter, Hyperslab, MemoryLayout, VariableDefinition};

/// Upper bound of the boxes in one write, which keeps its commit within the message limit.
const SELECTION_COUNT_MAX: usize = 65_536;

/// A variable of a checkpoint that is being written. Where puts through one handle overlap, the later one wins.
#[derive(Clone)]
pub struct VariableWriter {
    pub(crate) checkpoint: CheckpointWriter,
    pub(crate) name: Arc<str>,
    pub(crate) definition: Arc<VariableDefinition>,
    pub(crate) array: Array,
    pub(crate) is_synchronous: bool,
}

impl VariableWriter {
    /// Returns the name.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns the definition.
    pub fn get_definition(&self) -> &VariableDefinition {
        &self.definition
    }

    /// Returns a handle whose puts return only when they are durable, so that they need no flush.
    pub fn make_synchronous(self) -> Self {
        Self { is_synchronous: true, ..self }
    }

    /// Copies a hyperslab's elements from `buffer` and queues them. It waits only while the copies of earlier puts
    /// fill the memory bound. A later put, flush or commit reports a failure.
    pub async fn put(&self, hyperslab: &Hyperslab, buffer: &[u8], layout: &MemoryLayout) -> Result<()> {
        self.definition.check_call(&self.name, false)?;
        self.put_elements(hyperslab, buffer, layout).await
    }

    /// Like [`Self::put`], but without the copy if the elements are one box and contiguous in `buffer`.
    pub async fn put_zero_copy(&self, hyperslab: &Hyperslab, buffer: Bytes, layout: &MemoryLayout) -> Result<()> {
        hyperslab.validate(&self.name, &self.definition.shape)?;
        if hyperslab.get_element_count() > 0 && hyperslab.is_dense() {
            let strides = layout.resolve(&hyperslab.count, self.definition.get_element_bytes(), buffer.len())?;
            if let Some(range) = strides.find_contiguous_range(&hyperslab.count) {
                return self
                    .put_shared(&[Selection::new(&hyperslab.start, &hyperslab.count)], buffer.slice(range))
                    .await;
            }
        }
        self.put(hyperslab, &buffer, layout).await
    }

    /// Like [`Self::put`], for any number of boxes. `buffer` is the concatenation of their row-major elements.
    pub async fn put_many(&self, selections: &[Selection], buffer: &[u8]) -> Result<()> {
        let mut rest = buffer;
        for (selections, byte_count) in self.split_selections(selections, buffer.len())? {
            let part = rest.split_off(..byte_count).expect("the sizes were checked");
            if byte_count as u64 > SLAB_BYTES_MAX {
                // Only a single box can be this large.
                self.put_elements(&selections[0].clone().into(), part, &MemoryLayout::Dense).await?;
            } else {
                self.submit_write(selections, byte_count, || Bytes::copy_from_slice(part)).await?;
            }
        }
        self.finish_put().await
    }

    /// Like [`Self::put_many`], without the copy. `data` is released by the time the next flush returns.
    pub async fn put_shared(&self, selections: &[Selection], mut data: Bytes) -> Result<()> {
        for (selections, byte_count) in self.split_selections(selections, data.len())? {
            self.submit_write(selections, 0, || data.split_to(byte_count)).await?;
        }
        self.finish_put().await
    }

    /// Puts a hyperslab of a string variable, from `texts` in row-major order.
    pub async fn put_strings(&self, hyperslab: &Hyperslab, texts: &[impl AsRef<str>]) -> Result<()> {
        self.definition.check_call(&self.name, true)?;
        hyperslab.validate(&self.name, &self.definition.shape)?;
        if texts.len() as u64 != hyperslab.get_element_count() {
            return Err(Error::InvalidArgument(format!(
                "variable {:?}: count={:?} does not match {} strings",
                self.name,
                hyperslab.count,
                texts.len()
            )));
        }
        let shared = &self.checkpoint.shared;
        let references = store_strings(&shared.object, shared.attempt, texts).await?;
        self.put_elements(hyperslab, &references, &MemoryLayout::Dense).await
    }

    async fn put_elements(&self, hyperslab: &Hyperslab, buffer: &[u8], layout: &MemoryLayout) -> Result<()> {
        hyperslab.validate(&self.name, &self.definition.shape)?;
        if hyperslab.get_element_count() == 0 {
            return Ok(());
        }
        let element_bytes = self.definition.get_element_bytes();
        let strides = layout.resolve(&hyperslab.count, element_bytes, buffer.len())?;
        let is_small = |part: &Hyperslab| {
            part.get_element_count() <= SLAB_BYTES_MAX / element_bytes as u64
                && part.iter_slabs(Hyperslab::is_dense).nth(SELECTION_COUNT_MAX).is_none()
        };
        for slab in hyperslab.iter_slabs(is_small) {
            let selections = slab.part.iter_slabs(Hyperslab::is_dense).map(|dense| dense.part.get_bounds()).collect();
            let byte_count = slab.part.get_element_count() as usize * element_bytes;
            let gather = || {
                let mut data = Vec::with_capacity(byte_count);
                strides.move_to(&slab.origin).gather(&slab.part.count, buffer, &mut data);
                data.into()
            };
            self.submit_write(selections, byte_count, gather).await?;
        }
        self.finish_put().await
    }

    /// Checks `selections`, and groups the non-empty ones into writes of bounded size, each with its byte count.
    fn split_selections(&self, selections: &[Selection], buffer_bytes: usize) -> Result<Vec<(Vec<Selection>, usize)>> {
        self.definition.check_call(&self.name, false)?;
        let mut writes: Vec<(Vec<Selection>, usize)> = Vec::new();
        for selection in selections {
            Hyperslab::from(selection.clone()).validate(&self.name, &self.definition.shape)?;
            let byte_count =
                (selection.get_element_count() as usize).saturating_mul(self.definition.get_element_bytes());
            let selection = convert_scalar_selection(selection.clone());
            match writes.last_mut() {
                _ if byte_count == 0 => {}
                Some((boxes, sum))
                    if boxes.len() < SELECTION_COUNT_MAX && sum.saturating_add(byte_count) as u64 <= SLAB_BYTES_MAX =>
                {
                    boxes.push(selection);
                    *sum += byte_count;
                }
                _ => writes.push((vec![selection], byte_count)),
            }
        }
        match writes.iter().fold(0usize, |sum, write| sum.saturating_add(write.1)) {
            selected_bytes if selected_bytes == buffer_bytes => Ok(writes),
            selected_bytes => Err(Error::InvalidArgument(format!(
                "variable {:?}: {selected_bytes} bytes are selected, but the buffer has {buffer_bytes}",
                self.name
            ))),
        }
    }

    async fn submit_write(
        &self,
        selections: Vec<Selection>,
        copy_bytes: usize,
        get_data: impl FnOnce() -> Bytes,
    ) -> Result<()> {
        self.checkpoint.check_open()?;
        let queue = &self.checkpoint.shared.queue;
        let permit = queue.reserve_bytes(copy_bytes).await;
        match self.is_synchronous {
            true => queue.start_write(&self.array, selections, get_data(), permit),
            false => queue.enqueue_put(&self.array, selections, get_data(), permit).await,
        }
    }

    async fn finish_put(&self) -> Result<()> {
        if self.is_synchronous { self.checkpoint.shared.queue.wait_for_writes().await } else { Ok(()) }
    }
}
