//! Appends bytes to a stream, and queues each unit as soon as it is full.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Result, STREAM_UNIT_BYTES, Stream};
use epochstore_protocol::{Threshold, define_threshold};
use epochstore_stripe::Buffer;
use tokio::sync::OwnedSemaphorePermit;

use super::queue::WriteQueue;

/// Shorter shared data is copied, because the encoder would copy most of it anyway.
const SHARED_BYTES_MIN: Threshold<usize> = define_threshold!(32 << 10, 1..=200);

/// The start of a stream is copied to the heap, so that a short stream does not take a whole unit's buffer.
const SHORT_STREAM_BYTES_MAX: Threshold<u64> = define_threshold!(256 << 10, 0..=500);

pub(super) struct UnitWriter {
    pub(super) stream: Stream,
    queue: Arc<WriteQueue>,
    length: u64,
    /// The unfinished unit.
    parts: Vec<Part>,
    copies: Option<CopyBuffer>,
}

enum Part {
    Short(Vec<u8>),
    Copied(Range<usize>),
    Shared(Bytes),
}

struct CopyBuffer {
    buffer: Buffer,
    used_bytes: usize,
    permit: OwnedSemaphorePermit,
}

impl UnitWriter {
    pub(super) fn new(stream: Stream, queue: Arc<WriteQueue>) -> Self {
        Self { stream, queue, length: 0, parts: Vec::new(), copies: None }
    }

    pub(super) fn get_length(&self) -> u64 {
        self.length
    }

    pub(super) async fn append_copy(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let (part, rest) = bytes.split_at(bytes.len().min(self.get_free_bytes()));
            self.append_within_unit(part.len(), |output| output.copy_from_slice(part)).await?;
            bytes = rest;
        }
        Ok(())
    }

    /// Appends the `byte_count` bytes that `fill` writes.
    pub(super) async fn append_with(&mut self, byte_count: usize, fill: impl FnOnce(&mut [u8])) -> Result<()> {
        if byte_count <= self.get_free_bytes() {
            return self.append_within_unit(byte_count, fill).await;
        }
        let mut bytes = vec![0; byte_count];
        fill(&mut bytes);
        self.append_copy(&bytes).await
    }

    /// Appends `data` without a copy. It is released once its units have been written, or this writer is dropped.
    pub(super) async fn append_shared(&mut self, mut data: Bytes) -> Result<()> {
        if !SHARED_BYTES_MIN.is_reached_by(data.len()) {
            return self.append_copy(&data).await;
        }
        while !data.is_empty() {
            let byte_count = data.len().min(self.get_free_bytes());
            self.parts.push(Part::Shared(data.split_to(byte_count)));
            self.advance(byte_count).await?;
        }
        Ok(())
    }

    /// Queues the unfinished unit. Unless it is full, nothing may be appended afterwards.
    pub(super) async fn queue_unit(&mut self) -> Result<()> {
        if self.parts.is_empty() {
            return Ok(());
        }
        let (copies, permit) = match self.copies.take() {
            Some(CopyBuffer { buffer, permit, .. }) => (buffer.freeze(), permit),
            None => (Bytes::new(), self.queue.reserve_bytes(0).await),
        };
        let (stream, parts) = (self.stream.clone(), std::mem::take(&mut self.parts));
        let index = (self.length - 1) / Stream::UNIT_BYTES.get_value() as u64;
        self.queue.start_write(None, async move |tracker| {
            let _permit = permit;
            let parts = parts.into_iter().map(|part| match part {
                Part::Short(bytes) => bytes.into(),
                Part::Copied(range) => copies.slice(range),
                Part::Shared(data) => tracker.track_data(data),
            });
            let parts = Vec::from_iter(parts);
            stream.write_unit(index, parts).await
        })
    }

    fn get_free_bytes(&self) -> usize {
        let unit_bytes = Stream::UNIT_BYTES.get_value();
        unit_bytes - (self.length % unit_bytes as u64) as usize
    }

    async fn append_within_unit(&mut self, byte_count: usize, fill: impl FnOnce(&mut [u8])) -> Result<()> {
        if !SHORT_STREAM_BYTES_MAX.is_exceeded_by(self.length + byte_count as u64) {
            if !matches!(self.parts.last(), Some(Part::Short(_))) {
                self.parts.push(Part::Short(Vec::new()));
            }
            let Some(Part::Short(bytes)) = self.parts.last_mut() else { unreachable!("the part was just added") };
            let start = bytes.len();
            bytes.resize(start + byte_count, 0);
            fill(&mut bytes[start..]);
            return self.advance(byte_count).await;
        }
        let copies = match &mut self.copies {
            Some(copies) => copies,
            empty => {
                let permit = self.queue.reserve_bytes(STREAM_UNIT_BYTES).await;
                empty.insert(CopyBuffer { buffer: Buffer::allocate(STREAM_UNIT_BYTES), used_bytes: 0, permit })
            }
        };
        let range = copies.used_bytes..copies.used_bytes + byte_count;
        fill(&mut copies.buffer.as_mut()[range.clone()]);
        copies.used_bytes = range.end;
        match self.parts.last_mut() {
            Some(Part::Copied(last)) => last.end = range.end,
            _ => self.parts.push(Part::Copied(range)),
        }
        self.advance(byte_count).await
    }

    async fn advance(&mut self, byte_count: usize) -> Result<()> {
        let is_full = byte_count == self.get_free_bytes();
        self.length += byte_count as u64;
        if is_full { self.queue_unit().await } else { Ok(()) }
    }
}
