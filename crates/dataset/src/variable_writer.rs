//! Puts of one variable. None is collective, and none waits for another rank.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Array, Error, Result, Selection};
use epochstore_protocol::Compression;

use crate::geometry::{OwnedBoxList, Strides, Target};
use crate::strings::{StringStore, validate_strings};
use crate::write::{ArrayWriter, OutputCall, PutData};
use crate::{BoxList, CheckpointWriter, Decomposition, Hyperslab, MemoryLayout, VariableDefinition};

/// A variable of a checkpoint that is being written. Where puts through one handle overlap, the later one wins.
#[derive(Clone)]
pub struct VariableWriter {
    pub(crate) checkpoint: CheckpointWriter,
    pub(crate) name: Arc<str>,
    pub(crate) definition: Arc<VariableDefinition>,
    /// Present if the variable is incremental.
    pub(crate) array: Option<Array>,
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
        let attribute = self.checkpoint.shared.declarations.find_fill_attribute(&self.name).await?;
        Ok(self.definition.resolve_fill_value(attribute.as_ref()))
    }

    /// Returns a handle whose puts return only when they are durable, so that they need no flush.
    pub fn make_synchronous(self) -> Self {
        Self { is_synchronous: true, ..self }
    }

    /// Copies a hyperslab's elements from `buffer` and queues them. It waits only while the copies of earlier puts
    /// fill the memory bound. A later put, flush or commit reports a failure.
    pub async fn put(&self, hyperslab: &Hyperslab, buffer: &[u8], layout: &MemoryLayout) -> Result<()> {
        self.run_put(|| self.put_hyperslab(hyperslab, (buffer, None), layout)).await
    }

    /// Like [`Self::put`], but `buffer` is read only when its elements are sent, in any layout. It is released by the
    /// time the next flush returns.
    pub async fn put_zero_copy(&self, hyperslab: &Hyperslab, buffer: Bytes, layout: &MemoryLayout) -> Result<()> {
        self.run_put(|| self.put_hyperslab(hyperslab, (&buffer, Some(&buffer)), layout)).await
    }

    /// Like [`Self::put`], for any number of boxes. `buffer` is the concatenation of their row-major elements.
    pub async fn put_many(&self, selections: &[Selection], buffer: &[u8]) -> Result<()> {
        self.put_decomposed(&self.prepare_selections(selections)?, buffer).await
    }

    /// Like [`Self::put_many`], without the copy of large boxes. `data` is released by the time the next flush returns.
    pub async fn put_shared(&self, selections: &[Selection], data: Bytes) -> Result<()> {
        self.put_decomposed_shared(&self.prepare_selections(selections)?, data).await
    }

    /// Returns the decomposition of `boxes`. A list that this handle has seen since its last flush is not prepared again.
    pub fn prepare_boxes(&self, boxes: BoxList<'_>) -> Result<Decomposition> {
        self.checkpoint.shared.decompositions.find_or_prepare(&self.name, &self.definition.shape, boxes)
    }

    /// Like [`Self::put_many`], for a prepared list.
    pub async fn put_decomposed(&self, decomposition: &Decomposition, buffer: &[u8]) -> Result<()> {
        self.run_put(|| self.put_boxes(decomposition, (buffer, None))).await
    }

    /// Like [`Self::put_shared`], for a prepared list.
    pub async fn put_decomposed_shared(&self, decomposition: &Decomposition, data: Bytes) -> Result<()> {
        self.run_put(|| self.put_boxes(decomposition, (&data, Some(&data)))).await
    }

    /// Puts a hyperslab of a string variable, from `texts` in row-major order.
    pub async fn put_strings(&self, hyperslab: &Hyperslab, texts: &[impl AsRef<str>]) -> Result<()> {
        self.run_put(|| self.put_texts(hyperslab, texts)).await
    }

    fn run_put<F: Future<Output = Result<()>>>(&self, put: impl FnOnce() -> F) -> impl Future<Output = Result<()>> {
        self.checkpoint.shared.output.run_call(put)
    }

    async fn put_texts(&self, hyperslab: &Hyperslab, texts: &[impl AsRef<str>]) -> Result<()> {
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
        let (output, element_bytes) = (&self.checkpoint.shared.output, self.definition.get_element_bytes());
        let mut call = output.begin_call().await?;
        let result = async {
            let store = StringStore::new(output.object.clone());
            let (references, blobs) = store.store_strings(texts).await?;
            let strides = Strides::new_dense(&hyperslab.count, element_bytes);
            self.queue_hyperslab(&mut call, hyperslab, &strides, (&references, None)).await?;
            let pattern = Target::from_hyperslab(hyperslab).get_pattern();
            let overwritten_ids =
                self.checkpoint.shared.blobs.lock().add_put(&self.name, &self.definition.shape, pattern, blobs);
            // The new references need not be durable, since no commit succeeds without their stream.
            store.remove_blobs(&overwritten_ids).await
        };
        let result = result.await;
        self.finish_put(call, result).await
    }

    fn prepare_selections(&self, selections: &[Selection]) -> Result<Decomposition> {
        self.prepare_boxes(OwnedBoxList::from_selections(&self.name, &self.definition.shape, selections)?.get_list())
    }

    async fn put_hyperslab(&self, hyperslab: &Hyperslab, data: PutData<'_>, layout: &MemoryLayout) -> Result<()> {
        self.definition.check_call(&self.name, false)?;
        hyperslab.validate(&self.name, &self.definition.shape)?;
        if hyperslab.get_element_count() == 0 {
            return Ok(());
        }
        let strides = layout.resolve(&hyperslab.count, self.definition.get_element_bytes(), data.0.len())?;
        let mut call = self.checkpoint.shared.output.begin_call().await?;
        let result = self.queue_hyperslab(&mut call, hyperslab, &strides, data).await;
        self.finish_put(call, result).await
    }

    async fn put_boxes(&self, decomposition: &Decomposition, data: PutData<'_>) -> Result<()> {
        self.definition.check_call(&self.name, false)?;
        decomposition.check_buffer(
            &self.name,
            &self.definition.shape,
            self.definition.get_element_bytes(),
            data.0.len(),
        )?;
        if data.0.is_empty() {
            return Ok(());
        }
        let mut call = self.checkpoint.shared.output.begin_call().await?;
        let result = self.queue_boxes(&mut call, decomposition, data).await;
        self.finish_put(call, result).await
    }

    async fn queue_hyperslab(
        &self,
        call: &mut OutputCall,
        hyperslab: &Hyperslab,
        strides: &Strides,
        data: PutData<'_>,
    ) -> Result<()> {
        let Some(writer) = self.get_array_writer() else {
            let target = Target::from_hyperslab(hyperslab);
            return call
                .get_stream()
                .append_piece((&self.name, &self.definition), &target, strides, data, self.choose_compression())
                .await;
        };
        self.checkpoint.shared.output.record_array_put(&self.name, [Target::from_hyperslab(hyperslab).get_pattern()]);
        match data.1.filter(|_| hyperslab.is_dense()).zip(strides.find_contiguous_range(&hyperslab.count)) {
            Some((shared, range)) => {
                let shared = shared.slice(range);
                writer.queue_boxes(vec![hyperslab.get_bounds()], (&shared, Some(&shared))).await
            }
            None => writer.queue_elements(hyperslab, data, strides).await,
        }
    }

    async fn queue_boxes(&self, call: &mut OutputCall, decomposition: &Decomposition, data: PutData<'_>) -> Result<()> {
        if let Some(writer) = self.get_array_writer() {
            let patterns = decomposition.get_targets().iter().map(Target::get_pattern);
            self.checkpoint.shared.output.record_array_put(&self.name, patterns);
            return writer.queue_boxes(decomposition.list_array_boxes(), data).await;
        }
        let layouts = decomposition.list_layouts(self.definition.get_element_bytes());
        for (target, (_, strides)) in decomposition.get_targets().iter().zip(&layouts) {
            call.get_stream()
                .append_piece((&self.name, &self.definition), target, strides, data, self.choose_compression())
                .await?;
        }
        Ok(())
    }

    async fn finish_put(&self, call: OutputCall, result: Result<()>) -> Result<()> {
        call.finish(result)?;
        if self.is_synchronous { self.checkpoint.shared.output.flush().await } else { Ok(()) }
    }

    fn choose_compression(&self) -> Compression {
        let container = self.checkpoint.shared.output.object.get_container();
        self.definition.compression.unwrap_or(container.get_options().compression)
    }

    fn get_array_writer(&self) -> Option<ArrayWriter<'_>> {
        self.array.as_ref().map(|array| ArrayWriter::new(array, &self.checkpoint.shared.output))
    }
}
