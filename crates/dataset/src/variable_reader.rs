//! Gets of one variable, on any decomposition.

use std::sync::Arc;

use epochstore_client::{Array, Coordinates, Error, Result, Selection};

use crate::geometry::{OwnedBoxList, Strides};
use crate::read::{ArrayReader, Destination, StreamedCheckpoint};
use crate::strings::{REFERENCE_BYTES, StringStore};
use crate::{BoxList, CheckpointReader, Decomposition, Hyperslab, MemoryLayout, PendingGet, VariableDefinition};

/// A variable of a complete checkpoint.
#[derive(Clone)]
pub struct VariableReader {
    pub(crate) checkpoint: CheckpointReader,
    pub(crate) name: Arc<str>,
    pub(crate) definition: Arc<VariableDefinition>,
    pub(crate) chunk_shape: Coordinates,
    pub(crate) storage: Storage,
}

#[derive(Clone)]
pub(crate) enum Storage {
    /// With the variable's index in the manifest.
    Streams(Arc<StreamedCheckpoint>, u32),
    Array(Array),
}

/// A non-empty get whose arguments have been checked against the size of its buffer.
pub(crate) struct PreparedGet {
    pub(crate) decomposition: Decomposition,
    /// The shape and the layout of each target.
    targets: Vec<(Coordinates, Strides)>,
    /// `None` for a list of boxes.
    hyperslab: Option<Hyperslab>,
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
        &self.chunk_shape[..self.definition.shape.len()]
    }

    /// Reads a hyperslab into `buffer`. Unwritten elements get the fill value, and other bytes stay as they are.
    pub async fn get(&self, hyperslab: &Hyperslab, buffer: &mut [u8], layout: &MemoryLayout) -> Result<()> {
        self.definition.check_call(&self.name, false)?;
        self.checkpoint.container.get_pool().get_session().check_memory()?;
        self.get_elements(hyperslab, buffer, layout).await
    }

    /// Reads any number of boxes into `buffer`, as the concatenation of their row-major elements.
    pub async fn get_many(&self, selections: &[Selection], buffer: &mut [u8]) -> Result<()> {
        let boxes = OwnedBoxList::from_selections(&self.name, &self.definition.shape, selections)?;
        self.get_decomposed(&self.prepare_boxes(boxes.get_list())?, buffer).await
    }

    /// Returns the decomposition of `boxes`. A list that this checkpoint has seen recently is not prepared again.
    pub fn prepare_boxes(&self, boxes: BoxList<'_>) -> Result<Decomposition> {
        self.checkpoint.shared.decompositions.find_or_prepare(&self.name, &self.definition.shape, boxes)
    }

    /// Like [`Self::get_many`], for a prepared list.
    pub async fn get_decomposed(&self, decomposition: &Decomposition, buffer: &mut [u8]) -> Result<()> {
        let Some(request) = self.prepare_decomposed(decomposition, buffer.len())? else { return Ok(()) };
        self.run_get(&request, buffer).await
    }

    /// Starts [`Self::get`] in the background, where it shares requests with the checkpoint's other non-blocking gets.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn start_get<B: AsMut<[u8]> + Send + 'static>(
        &self,
        hyperslab: &Hyperslab,
        mut buffer: B,
        layout: &MemoryLayout,
    ) -> Result<PendingGet<B>> {
        let request = self
            .definition
            .check_call(&self.name, false)
            .and_then(|()| Ok(self.checkpoint.container.get_pool().get_session().check_memory()?))
            .and_then(|()| self.prepare_hyperslab(hyperslab, buffer.as_mut().len(), layout));
        self.checkpoint.shared.gets.start_get(self, request, buffer)
    }

    /// Like [`Self::start_get`], for a prepared list of boxes.
    pub fn start_get_decomposed<B: AsMut<[u8]> + Send + 'static>(
        &self,
        decomposition: &Decomposition,
        mut buffer: B,
    ) -> Result<PendingGet<B>> {
        let request = self.prepare_decomposed(decomposition, buffer.as_mut().len());
        self.checkpoint.shared.gets.start_get(self, request, buffer)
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
        let store = match &self.storage {
            Storage::Streams(streamed, _) => StringStore::new(streamed.index.object.clone()),
            Storage::Array(_) => StringStore::new_for_arrays(&checkpoint.container, checkpoint.attempt),
        };
        store.load_strings(&checkpoint.get_position(), &references, fill).await
    }

    async fn get_elements(&self, hyperslab: &Hyperslab, buffer: &mut [u8], layout: &MemoryLayout) -> Result<()> {
        let Some(request) = self.prepare_hyperslab(hyperslab, buffer.len(), layout)? else { return Ok(()) };
        self.run_get(&request, buffer).await
    }

    fn prepare_hyperslab(
        &self,
        hyperslab: &Hyperslab,
        buffer_bytes: usize,
        layout: &MemoryLayout,
    ) -> Result<Option<PreparedGet>> {
        hyperslab.validate(&self.name, &self.definition.shape)?;
        if hyperslab.get_element_count() == 0 {
            return Ok(None);
        }
        let strides = layout.resolve(&hyperslab.count, self.definition.get_element_bytes(), buffer_bytes)?;
        Ok(Some(PreparedGet {
            decomposition: Decomposition::from_hyperslab(&self.definition.shape, hyperslab),
            targets: vec![(hyperslab.count.clone(), strides)],
            hyperslab: Some(hyperslab.clone()),
        }))
    }

    fn prepare_decomposed(&self, decomposition: &Decomposition, buffer_bytes: usize) -> Result<Option<PreparedGet>> {
        self.definition.check_call(&self.name, false)?;
        self.checkpoint.container.get_pool().get_session().check_memory()?;
        let element_bytes = self.definition.get_element_bytes();
        decomposition.check_buffer(&self.name, &self.definition.shape, element_bytes, buffer_bytes)?;
        let targets = decomposition.list_layouts(element_bytes);
        Ok((buffer_bytes > 0).then(|| PreparedGet { decomposition: decomposition.clone(), targets, hyperslab: None }))
    }

    pub(crate) async fn run_get(&self, request: &PreparedGet, buffer: &mut [u8]) -> Result<()> {
        let PreparedGet { decomposition, targets, hyperslab } = request;
        match (&self.storage, hyperslab) {
            (Storage::Streams(checkpoint, variable), _) => {
                checkpoint.read_elements(*variable, decomposition, self.build_destination(request, buffer)).await
            }
            (Storage::Array(array), Some(hyperslab)) => {
                Box::pin(self.open_array(array).read_hyperslab(hyperslab, targets[0].1.clone(), buffer)).await
            }
            (Storage::Array(array), None) => {
                Box::pin(self.open_array(array).read_boxes(&decomposition.list_array_boxes(), buffer)).await
            }
        }
    }

    pub(crate) fn build_destination<'a>(&'a self, request: &'a PreparedGet, buffer: &'a mut [u8]) -> Destination<'a> {
        Destination { buffer, targets: &request.targets, fill_pattern: self.definition.get_fill_pattern() }
    }

    pub(crate) fn open_array<'a>(&'a self, array: &'a Array) -> ArrayReader<'a> {
        ArrayReader { array, definition: &self.definition, position: self.checkpoint.get_position() }
    }
}
