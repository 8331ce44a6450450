//! The receiving half of a connection.
//!
//! One system call reads a batch of frames. If the batch ends inside a large frame, the next call reads only slightly
//! past that frame's end. The reader then returns its buffer before it lets other connections run, so that they all use
//! the same one, which stays in the CPU cache.
//!
//! On a server, a *bulk* payload stays in the kernel until all of it has arrived and its destination admits it. So a
//! peer that pauses mid-frame, or waits for a disk, holds no buffer. Only after a run of small frames does a server read
//! whole batches. Its buffers are charged to a [`Budget`]; small frames such as commits and lookups never need any.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use epochstore_protocol::{PAYLOAD_BYTES_MAX, Result, Threshold, define_threshold};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::ReadHalf;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::budget::Budget;
use crate::buffer_pool::{Buffer, BufferPool};
use crate::frame::{Frame, HEADER_BYTES, Header};
use crate::socket::{convert_io_error, count_received_bytes, wait_for_received_bytes};
use crate::unread_payload::UnreadPayload;

/// The size of one read. The data is still in the L2 cache when its frames are handled.
const BATCH_BYTES: usize = 192 << 10;
/// Fits a batch and the rest of a 256 KiB fragment that starts at its end.
const BATCH_BUFFER_BYTES: usize = 512 << 10;
/// While a server's readers hold this much, further ones get smaller buffers. Each keeps its buffer while it waits for
/// the disk or for the rest of a frame, so the memory grows with the client count. See `journal/separate-machines.md`.
const UNCONTENDED_BYTES_MAX: Threshold<usize> = define_threshold!(16 * BATCH_BUFFER_BYTES, 0..=65_536);
const CONTENDED_BUFFER_BYTES: usize = 32 << 10;
/// The size of a buffer that needs no budget, and of the read past the end of a large frame.
const SMALL_BUFFER_BYTES: usize = 2 << 10;

/// A payload of this size is worth system calls of its own.
const BULK_PAYLOAD_BYTES_MIN: Threshold<usize> = define_threshold!(32 << 10, 2049..=4096);
/// A client that lacks this much of a frame wakes once for all of it, instead of once per packet. After the timeout it
/// reads what has arrived, so that a slow server does not appear unresponsive.
const COALESCED_BYTES_MIN: usize = 16 << 10;
const COALESCING_TIMEOUT: Duration = Duration::from_millis(50);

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
    /// The length of the frames since the last bulk payload.
    small_frame_bytes: usize,
    last_read_bytes: usize,
}

impl<'a> FrameReader<'a> {
    pub(crate) fn new(stream: ReadHalf<'a>, pool: &'a Arc<BufferPool>, budget: Option<&'a Budget>) -> Self {
        let buffer = Buffer::default();
        Self {
            stream,
            pool,
            budget,
            buffer,
            permit: None,
            start: 0,
            end: 0,
            header: None,
            unyielded_bytes: 0,
            small_frame_bytes: 0,
            last_read_bytes: 0,
        }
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
        self.small_frame_bytes =
            if is_bulk(&header) { 0 } else { self.small_frame_bytes.saturating_add(header.get_frame_bytes()) };
        header.parse_body(&received[HEADER_BYTES..header.get_frame_bytes()]).map(Some)
    }

    /// Returns whether the next frame's message has been received, and it has a bulk payload which is still in the kernel.
    pub(crate) fn has_bulk_frame(&self) -> bool {
        let received_bytes = self.end - self.start;
        self.header.is_some_and(|header| {
            is_bulk(&header) && (HEADER_BYTES + header.message_bytes..=SMALL_BUFFER_BYTES).contains(&received_bytes)
        })
    }

    /// Returns the frame of [`Self::has_bulk_frame`], with only the start of its payload.
    pub(crate) fn peek_bulk_frame(&self) -> Result<Frame<'_>> {
        let header = self.header.expect("a bulk frame has a header");
        header.parse_body(&self.buffer[self.start + HEADER_BYTES..self.end])
    }

    /// Returns the buffer, and waits until the kernel has the rest of the current frame or can take no more of it.
    pub(crate) async fn wait_for_frame(&mut self) -> Result<()> {
        self.release_buffer().await;
        wait_for_received_bytes(self.stream.as_ref(), self.count_missing_bytes()).await.map_err(convert_io_error)
    }

    /// Returns how much of the current frame has not been received, up to what the kernel is asked to hold.
    fn count_missing_bytes(&self) -> usize {
        let frame_bytes = self.header.map_or(HEADER_BYTES, |header| header.get_frame_bytes());
        (frame_bytes - (self.end - self.start)).min(PAYLOAD_BYTES_MAX)
    }

    /// Returns the payload of the frame of [`Self::has_bulk_frame`], if the kernel has all of it.
    pub(crate) fn take_unread_payload(&mut self) -> Option<UnreadPayload<'_>> {
        let (stream, received) = (self.stream.as_ref(), &self.buffer[self.start..self.end]);
        let arrived_bytes = received.len() + count_received_bytes(stream) as usize;
        let header = self.header.take_if(|header| header.get_frame_bytes() <= arrived_bytes)?;
        (self.start, self.small_frame_bytes) = (self.end, 0);
        self.unyielded_bytes += header.payload_bytes;
        Some(UnreadPayload::new(stream, &received[HEADER_BYTES + header.message_bytes..], header.payload_bytes))
    }

    /// Receives more bytes. Call it after [`FrameReader::take_frame`] has returned `None`.
    pub(crate) async fn receive_bytes(&mut self) -> Result<()> {
        if self.unyielded_bytes >= BATCH_BYTES && self.end - self.start <= SMALL_BUFFER_BYTES {
            self.release_buffer().await;
        }
        let missing_bytes = self.count_missing_bytes();
        if self.budget.is_none() && missing_bytes >= COALESCED_BYTES_MIN {
            let arrival = timeout(COALESCING_TIMEOUT, wait_for_received_bytes(self.stream.as_ref(), missing_bytes));
            // Boxed, so that an idle connection does not keep its state.
            Box::pin(arrival).await.unwrap_or(Ok(())).map_err(convert_io_error)?;
        }
        loop {
            self.wait_until_readable().await?;
            if self.receive_available_bytes().await? {
                return Ok(());
            }
        }
    }

    /// Returns whether bytes have arrived that no frame has returned.
    pub(crate) fn has_unreturned_bytes(&self) -> bool {
        self.start < self.end
    }

    /// Receives bytes without waiting for the peer, and returns whether there were any.
    pub(crate) async fn receive_available_bytes(&mut self) -> Result<bool> {
        let limit = self.reserve_space().await?;
        let mut space = ReadBuf::new(&mut self.buffer[self.end..limit]);
        // Unlike `try_read`, `poll_read` clears the readiness after a short read, which saves a system call.
        let read = poll_fn(|context| Poll::Ready(Pin::new(&mut self.stream).poll_read(context, &mut space)));
        match (tokio::task::unconstrained(read).await, space.filled().len()) {
            (Poll::Pending, _) => Ok(false),
            (Poll::Ready(Err(error)), _) => Err(convert_io_error(error)),
            (Poll::Ready(Ok(())), 0) => Err(convert_io_error(io::ErrorKind::UnexpectedEof.into())),
            (Poll::Ready(Ok(())), byte_count) => {
                self.end += byte_count;
                self.last_read_bytes = byte_count;
                self.unyielded_bytes += byte_count;
                Ok(true)
            }
        }
    }

    /// Keeps only the unreturned bytes, and yields after each batch.
    async fn release_buffer(&mut self) {
        self.replace_buffer(Buffer::from(vec![0; self.end - self.start]), None);
        if self.unyielded_bytes >= BATCH_BYTES {
            self.unyielded_bytes = 0;
            // A connection that always has data must not delay the others, nor its own replies.
            tokio::task::yield_now().await;
        }
    }

    /// Returns whether reads go far past the current frame. On a server they would take bulk payloads out of the kernel.
    fn is_reading_batches(&self) -> bool {
        self.budget.is_none() || self.small_frame_bytes >= SMALL_BUFFER_BYTES
    }

    /// Returns whether a client should read into a pooled buffer. The pool's timer would wake a writer that gets only grants.
    fn is_client_busy(&self) -> bool {
        self.budget.is_none() && self.last_read_bytes >= SMALL_BUFFER_BYTES / 2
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
        if frame_bytes > self.buffer.len() || self.buffer.len() <= SMALL_BUFFER_BYTES && self.is_client_busy() {
            self.grow_buffer(frame_bytes).await?;
        } else if self.end - self.start <= SMALL_BUFFER_BYTES || self.start + frame_bytes > self.buffer.len() {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        let known_bytes = self.header.map_or(0, |header| header.get_frame_bytes());
        let batch_bytes =
            if self.is_reading_batches() && !self.header.as_ref().is_some_and(is_bulk) { BATCH_BYTES } else { 0 };
        Ok((self.start + known_bytes + SMALL_BUFFER_BYTES).max(batch_bytes).min(self.buffer.len()))
    }

    async fn grow_buffer(&mut self, frame_bytes: usize) -> Result<()> {
        let is_contended =
            self.budget.is_some_and(|budget| UNCONTENDED_BYTES_MAX.is_reached_by(budget.get_used_amount()));
        let preferred_bytes = (frame_bytes + SMALL_BUFFER_BYTES).max(if is_contended {
            CONTENDED_BUFFER_BYTES
        } else {
            BATCH_BUFFER_BYTES
        });
        let (length, permit) = match self.budget {
            None if frame_bytes <= SMALL_BUFFER_BYTES && !self.is_client_busy() => (SMALL_BUFFER_BYTES, None),
            None => (preferred_bytes, None),
            Some(_) if frame_bytes <= SMALL_BUFFER_BYTES && !self.is_reading_batches() => (SMALL_BUFFER_BYTES, None),
            Some(budget) => match budget.try_acquire_spare_permit(preferred_bytes) {
                Some(permit) => (preferred_bytes, Some(permit)),
                None if frame_bytes <= SMALL_BUFFER_BYTES => (SMALL_BUFFER_BYTES, None),
                None => {
                    // Readers that kept one permit while they waited for another could deadlock.
                    self.release_buffer().await;
                    // The caller has waited for a bulk payload already, and the kernel cannot hold a huge message.
                    if self.end <= SMALL_BUFFER_BYTES && frame_bytes <= PAYLOAD_BYTES_MAX && !self.has_bulk_frame() {
                        self.wait_for_frame().await?;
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

fn is_bulk(header: &Header) -> bool {
    BULK_PAYLOAD_BYTES_MIN.is_reached_by(header.payload_bytes)
}
