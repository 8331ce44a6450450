//! The receiving half of a connection.
//!
//! One system call reads a batch of frames. If the batch ends inside a large frame, the next call reads only slightly
//! past that frame's end. The reader then returns its buffer before it lets other connections run, so that they all use
//! the same one, which stays in the CPU cache.
//!
//! On a server, buffers are charged to a [`Budget`]. When it is short, a frame stays in the kernel until all of it has
//! arrived and then gets a buffer that just fits, so a peer that pauses mid-frame takes no budget. Small frames such as
//! commits and lookups never need any.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use epochstore_protocol::{PAYLOAD_BYTES_MAX, Result};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::ReadHalf;
use tokio::sync::OwnedSemaphorePermit;

use crate::budget::Budget;
use crate::buffer_pool::{Buffer, BufferPool};
use crate::frame::{Frame, HEADER_BYTES, Header};
use crate::socket::{convert_io_error, wait_for_received_bytes};

/// The size of one read. The data is still in the L2 cache when its frames are handled.
const BATCH_BYTES: usize = 192 << 10;
/// Fits a batch and the rest of a 256 KiB fragment that starts at its end.
const BATCH_BUFFER_BYTES: usize = 512 << 10;
/// While a server's readers hold this much, further ones get smaller buffers. Each keeps its buffer while it waits for
/// the disk or for the rest of a frame, so the memory grows with the client count. See `journal/separate-machines.md`.
const UNCONTENDED_BYTES_MAX: usize = 16 * BATCH_BUFFER_BYTES;
const CONTENDED_BUFFER_BYTES: usize = 32 << 10;
/// The size of a buffer that needs no budget, and of the read past the end of a large frame.
const SMALL_BUFFER_BYTES: usize = 2 << 10;

pub(crate) struct FrameReader<'a> {
    stream: ReadHalf<'a>,
    pool: &'a Arc<BufferPool>,
    budget: Option<&'a Budget>,
    buffer: Buffer,
    permit: Option<OwnedSemaphorePermit>,
    /// `buffer[start..end]` is received and not yet returned.
    start: usize,
    end: usize,
    /// The header at `start`, once it is complete.
    header: Option<Header>,
    unyielded_bytes: usize,
}

impl<'a> FrameReader<'a> {
    pub(crate) fn new(stream: ReadHalf<'a>, pool: &'a Arc<BufferPool>, budget: Option<&'a Budget>) -> Self {
        let buffer = Buffer::default();
        Self { stream, pool, budget, buffer, permit: None, start: 0, end: 0, header: None, unyielded_bytes: 0 }
    }

    /// Returns the next frame if all of it has been received.
    pub(crate) fn take_frame(&mut self) -> Result<Option<Frame<'_>>> {
        let received = &self.buffer[self.start..self.end];
        if self.header.is_none() {
            self.header = received.first_chunk().map(Header::parse_bytes).transpose()?;
        }
        let Some(header) = self.header.take_if(|header| header.get_frame_bytes() <= received.len()) else {
            return Ok(None);
        };
        self.start += header.get_frame_bytes();
        header.parse_body(&received[HEADER_BYTES..header.get_frame_bytes()]).map(Some)
    }

    /// Receives more bytes. Call it after [`FrameReader::take_frame`] has returned `None`.
    pub(crate) async fn receive_bytes(&mut self) -> Result<()> {
        if self.unyielded_bytes >= BATCH_BYTES && self.end - self.start <= SMALL_BUFFER_BYTES {
            self.unyielded_bytes = 0;
            self.replace_buffer(Buffer::from(vec![0; self.end - self.start]), None);
            // A connection that always has data must not delay the others, nor its own replies.
            tokio::task::yield_now().await;
        }
        loop {
            self.wait_until_readable().await?;
            let limit = self.reserve_space().await?;
            let mut space = ReadBuf::new(&mut self.buffer[self.end..limit]);
            // Unlike `try_read`, `poll_read` clears the readiness after a short read, which saves a system call.
            let poll = poll_fn(|context| Poll::Ready(Pin::new(&mut self.stream).poll_read(context, &mut space))).await;
            match (poll, space.filled().len()) {
                (Poll::Pending, _) => {}
                (Poll::Ready(Err(error)), _) => return Err(convert_io_error(error)),
                (Poll::Ready(Ok(())), 0) => return Err(convert_io_error(io::ErrorKind::UnexpectedEof.into())),
                (Poll::Ready(Ok(())), byte_count) => {
                    self.end += byte_count;
                    self.unyielded_bytes += byte_count;
                    return Ok(());
                }
            }
        }
    }

    async fn wait_until_readable(&mut self) -> Result<()> {
        if self.start == self.end {
            self.replace_buffer(Buffer::default(), None);
        }
        let readable = poll_fn(|context| self.stream.as_ref().poll_read_ready(context).map_err(convert_io_error));
        match self.budget.zip(self.permit.as_ref()) {
            Some((budget, permit)) => budget.wait_for_peer(|| permit.num_permits(), readable).await,
            None => readable.await,
        }
    }

    /// Makes the current frame fit in the buffer, and returns the index up to which to read.
    async fn reserve_space(&mut self) -> Result<usize> {
        let frame_bytes = self.header.map_or(HEADER_BYTES, |header| header.get_frame_bytes());
        if frame_bytes > self.buffer.len() {
            self.grow_buffer(frame_bytes).await?;
        } else if self.end - self.start <= SMALL_BUFFER_BYTES || self.start + frame_bytes > self.buffer.len() {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        Ok((self.start + frame_bytes + SMALL_BUFFER_BYTES).max(BATCH_BYTES).min(self.buffer.len()))
    }

    async fn grow_buffer(&mut self, frame_bytes: usize) -> Result<()> {
        let is_contended = self.budget.is_some_and(|budget| budget.get_used_amount() >= UNCONTENDED_BYTES_MAX);
        let preferred_bytes = frame_bytes.max(if is_contended { CONTENDED_BUFFER_BYTES } else { BATCH_BUFFER_BYTES });
        let (length, permit) = match self.budget {
            None => (preferred_bytes, None),
            Some(budget) => match budget.try_acquire_spare_permit(preferred_bytes) {
                Some(permit) => (preferred_bytes, Some(permit)),
                None if frame_bytes <= SMALL_BUFFER_BYTES => (SMALL_BUFFER_BYTES, None),
                None => {
                    // Readers that kept one permit while they waited for another could deadlock.
                    self.replace_buffer(Buffer::from(vec![0; self.end - self.start]), None);
                    if self.end <= SMALL_BUFFER_BYTES {
                        let missing_bytes = (frame_bytes - self.end).min(PAYLOAD_BYTES_MAX);
                        wait_for_received_bytes(self.stream.as_ref(), missing_bytes).await.map_err(convert_io_error)?;
                    }
                    (frame_bytes, Some(budget.acquire_permit(frame_bytes).await))
                }
            },
        };
        self.replace_buffer(self.pool.take_buffer(length), permit);
        Ok(())
    }

    /// Moves the unreturned bytes to the front of `buffer`.
    fn replace_buffer(&mut self, mut buffer: Buffer, permit: Option<OwnedSemaphorePermit>) {
        let length = self.end - self.start;
        buffer[..length].copy_from_slice(&self.buffer[self.start..self.end]);
        (self.buffer, self.permit, self.start, self.end) = (buffer, permit, 0, length);
    }
}
