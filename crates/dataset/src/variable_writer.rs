//! Puts of one variable. None is collective, and none waits for another rank.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Array, Error, ReadPosition, Result, Selection};
use epochstore_stripe::Buffer;

use crate::attributes::load_fill_attributes;
use crate::hyperslab::{PIECE_COUNT_MAX, SLAB_BYTES_MAX, Slab, convert_scalar_selection, count_chunks};
use crate::memory::Strides;
use crate::strings::{store_strings, validate_strings};
use crate::{CheckpointWriter, Hyperslab, MemoryLayout, VariableDefinition};

/// Consecutive boxes of a put that are written together.
#[derive(Default)]
struct WritePlan {
    selections: Vec<Selection>,
    byte_count: u64,
    piece_count: u64,
}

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

    /// Returns the fill value of the definition, or else the one that any rank has set as the attribute `_FillValue`.
    pub async fn load_fill_value(&self) -> Result<Option<Vec<u8>>> {
        if self.definition.fill_value.is_some() {
            return Ok(self.definition.fill_value.clone());
        }
        let (shared, names) = (&self.checkpoint.shared, [self.name.clone()]);
        let attributes = load_fill_attributes(&shared.object, shared.attempt, &names, &ReadPosition::Latest).await?;
        Ok(self.definition.resolve_fill_value(attributes.iter().flatten().next()))
    }

    /// Returns a handle whose puts return only when they are durable, so that they need no flush.
    pub fn make_synchronous(self) -> Self {
        Self { is_synchronous: true, ..self }
    }

    /// Copies a hyperslab's elements from `buffer` and queues them. It waits only while the copies of earlier puts
    /// fill the memory bound. A later put, flush or commit reports a failure.
    pub async fn put(&self, hyperslab: &Hyperslab, buffer: &[u8], layout: &MemoryLayout) -> Result<()> {
        self.definition.check_call(&self.name, false)?;
        hyperslab.validate(&self.name, &self.definition.shape)?;
        if hyperslab.get_element_count() == 0 {
            return Ok(());
        }
        let strides = layout.resolve(&hyperslab.count, self.definition.get_element_bytes(), buffer.len())?;
        self.run_put(self.queue_elements(hyperslab, buffer, &strides)).await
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
        let copy_part = |byte_count| {
            let part = rest.split_off(..byte_count).expect("the sizes were checked");
            create_copy(byte_count, |output| output.copy_from_slice(part))
        };
        self.put_boxes(selections, buffer.len(), true, copy_part).await
    }

    /// Like [`Self::put_many`], without the copy. `data` is released by the time the next flush returns.
    pub async fn put_shared(&self, selections: &[Selection], mut data: Bytes) -> Result<()> {
        self.put_boxes(selections, data.len(), false, |byte_count| data.split_to(byte_count)).await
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
        validate_strings(texts)?;
        if texts.is_empty() {
            return Ok(());
        }
        self.run_put(async {
            let shared = &self.checkpoint.shared;
            let references = store_strings(&shared.object, shared.attempt, texts).await?;
            let strides = Strides::new_dense(&hyperslab.count, self.definition.get_element_bytes());
            self.queue_elements(hyperslab, &references, &strides).await
        })
        .await
    }

    async fn run_put(&self, start_writes: impl Future<Output = Result<()>>) -> Result<()> {
        self.checkpoint.shared.queue.run_put(self.is_synchronous, start_writes).await
    }

    /// Copies the elements chunk by chunk, so that the client has nothing to copy again.
    async fn queue_elements(&self, hyperslab: &Hyperslab, buffer: &[u8], strides: &Strides) -> Result<()> {
        let queue = &self.checkpoint.shared.queue;
        for slab in hyperslab.iter_slabs(|part| self.fits_one_write(part)) {
            let byte_count = slab.part.get_element_count() as usize * self.definition.get_element_bytes();
            let permit = queue.reserve_bytes(byte_count).await;
            let dense_parts = slab.part.iter_slabs(Hyperslab::is_dense);
            let pieces: Vec<Slab> =
                dense_parts.flat_map(|dense| dense.split_at_chunks(self.get_chunk_shape())).collect();
            let strides = strides.move_to(&slab.origin);
            let data = create_copy(byte_count, |mut output| {
                for Slab { origin, part } in &pieces {
                    strides.move_to(origin).gather(&part.count, buffer, &mut output);
                }
            });
            queue.start_write(
                &self.array,
                pieces.iter().map(|piece| piece.part.get_bounds()).collect(),
                data,
                permit,
            )?;
        }
        Ok(())
    }

    /// `take_data` returns the next bytes of the buffer.
    async fn put_boxes(
        &self,
        selections: &[Selection],
        buffer_bytes: usize,
        is_copied: bool,
        mut take_data: impl FnMut(usize) -> Bytes,
    ) -> Result<()> {
        self.validate_boxes(selections, buffer_bytes)?;
        if buffer_bytes == 0 {
            return Ok(());
        }
        self.run_put(async {
            let queue = &self.checkpoint.shared.queue;
            for WritePlan { selections, byte_count, .. } in self.plan_writes(selections) {
                let permit = queue.reserve_bytes(if is_copied { byte_count as usize } else { 0 }).await;
                queue.start_write(&self.array, selections, take_data(byte_count as usize), permit)?;
            }
            Ok(())
        })
        .await
    }

    fn validate_boxes(&self, selections: &[Selection], buffer_bytes: usize) -> Result<()> {
        self.definition.check_call(&self.name, false)?;
        let mut element_count = 0u64;
        for selection in selections {
            Hyperslab::from(selection.clone()).validate(&self.name, &self.definition.shape)?;
            element_count = element_count.saturating_add(selection.get_element_count());
        }
        match element_count.saturating_mul(self.definition.get_element_bytes() as u64) {
            selected_bytes if selected_bytes == buffer_bytes as u64 => Ok(()),
            selected_bytes => Err(Error::InvalidArgument(format!(
                "variable {:?}: {selected_bytes} bytes are selected, but the buffer has {buffer_bytes}",
                self.name
            ))),
        }
    }

    /// Groups small boxes and cuts large ones into writes of bounded size, which keeps the order of their bytes.
    fn plan_writes(&self, selections: &[Selection]) -> Vec<WritePlan> {
        let measure_box = |selection: &Selection| {
            let byte_count = selection.get_element_count() * self.definition.get_element_bytes() as u64;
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
        for selection in selections.iter().filter(|selection| selection.get_element_count() > 0) {
            let selection = convert_scalar_selection(selection.clone());
            if is_bounded(measure_box(&selection)) {
                add_box(selection);
            } else {
                let slabs = Hyperslab::from(selection).iter_slabs(|part| self.fits_one_write(part)).collect::<Vec<_>>();
                slabs.iter().for_each(|slab| add_box(slab.part.get_bounds()));
            }
        }
        writes
    }

    fn fits_one_write(&self, hyperslab: &Hyperslab) -> bool {
        let byte_count = hyperslab.get_element_count().saturating_mul(self.definition.get_element_bytes() as u64);
        let mut piece_count = 0u64;
        hyperslab.iter_slabs(Hyperslab::is_dense).all(|dense| {
            piece_count = piece_count.saturating_add(count_chunks(&dense.part.get_bounds(), self.get_chunk_shape()));
            is_bounded((byte_count, piece_count))
        })
    }

    fn get_chunk_shape(&self) -> &[u64] {
        self.array.get_definition().get_chunk_shape()
    }
}

fn is_bounded((byte_count, piece_count): (u64, u64)) -> bool {
    byte_count <= SLAB_BYTES_MAX && piece_count <= PIECE_COUNT_MAX
}

/// Returns `byte_count` bytes that `fill` has written. The buffer is pooled, since page faults cost more than the copy.
fn create_copy(byte_count: usize, fill: impl FnOnce(&mut [u8])) -> Bytes {
    let mut buffer = Buffer::allocate(byte_count);
    fill(&mut buffer.as_mut()[..byte_count]);
    buffer.freeze().slice(..byte_count)
}
