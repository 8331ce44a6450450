//! Transfer of a replica's image in bounded chunks, one at a time.

use bytes::Bytes;
use epochstore_protocol::Rope;
use serde::{Deserialize, Serialize};

/// A part of an image. An empty chunk asks only for the receiver's progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ImageChunk {
    pub total_bytes: u64,
    offset: u64,
    bytes: Bytes,
}

impl ImageChunk {
    /// Returns at most `chunk_bytes` of `image`, from `offset`.
    pub fn new(image: &Rope, offset: u64, chunk_bytes: usize) -> Self {
        let start = usize::try_from(offset).unwrap_or(usize::MAX).min(image.get_length());
        let bytes = image.read_chunk(start, chunk_bytes.max(1));
        Self { total_bytes: image.get_length() as u64, offset: start as u64, bytes }
    }
}

/// The chunks of one image that have arrived. It grows only by bytes that were received, never by a claimed length.
#[derive(Default)]
pub(crate) struct ImageBuffer(Vec<ImageChunk>);

/// The effect of a chunk on an [`ImageBuffer`].
pub(crate) enum TransferStep {
    /// It was a duplicate, or out of order.
    Ignored,
    Advanced,
    Complete(Rope),
}

impl ImageBuffer {
    pub fn get_received_bytes(&self) -> u64 {
        self.0.last().map_or(0, |chunk| chunk.offset + chunk.bytes.len() as u64)
    }

    pub fn get_chunks(&self) -> &[ImageChunk] {
        &self.0
    }

    /// Returns the whole image if `chunk` is its last one, and follows others.
    pub fn join_last_chunk(&self, chunk: &ImageChunk) -> Option<Rope> {
        let is_last =
            chunk.offset == self.get_received_bytes() && chunk.offset + chunk.bytes.len() as u64 >= chunk.total_bytes;
        (is_last && !self.0.is_empty()).then(|| self.0.iter().chain([chunk]).map(|chunk| chunk.bytes.clone()).collect())
    }

    pub fn add_chunk(&mut self, chunk: &ImageChunk) -> TransferStep {
        if chunk.offset != self.get_received_bytes() || chunk.bytes.is_empty() {
            return TransferStep::Ignored;
        }
        self.0.push(chunk.clone());
        if self.get_received_bytes() < chunk.total_bytes {
            return TransferStep::Advanced;
        }
        TransferStep::Complete(self.0.drain(..).map(|chunk| chunk.bytes).collect())
    }
}
