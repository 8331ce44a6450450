//! A queued read, and the ways in which its caller receives the outcome.

use bytes::Bytes;
use epochstore_protocol::{Error, Result, Span};
use smallvec::SmallVec;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::segments::SegmentPin;

/// Receives the outcome of [`Target::submit_read`](crate::Target::submit_read). The methods run on the caller's thread
/// or on the reader thread, so they must be short. Exactly one of the two `handle_` methods is called.
pub trait ReadReceiver: Send + 'static {
    /// Called at most once, just before the device is read. If it returns false, the read is refused.
    fn try_reserve_memory(&mut self, byte_count: usize) -> bool;

    /// Nothing was read. [`Target::read_fragment`](crate::Target::read_fragment) would return `byte_count` bytes.
    fn handle_refusal(self, byte_count: usize);

    /// Takes the concatenated ranges, or the error.
    fn handle_result(self, result: Result<Bytes>);
}

/// [`ReadReceiver`] as a trait object.
trait BoxedReceiver: Send {
    fn try_reserve_memory(&mut self, byte_count: usize) -> bool;
    fn handle_refusal(self: Box<Self>, byte_count: usize);
    fn handle_result(self: Box<Self>, result: Result<Bytes>);
}

impl<R: ReadReceiver> BoxedReceiver for R {
    fn try_reserve_memory(&mut self, byte_count: usize) -> bool {
        R::try_reserve_memory(self, byte_count)
    }

    fn handle_refusal(self: Box<Self>, byte_count: usize) {
        R::handle_refusal(*self, byte_count);
    }

    fn handle_result(self: Box<Self>, result: Result<Bytes>) {
        R::handle_result(*self, result);
    }
}

/// A receiver whose caller has bounded the memory already.
pub struct ReadCallback<F>(pub F);

impl<F: FnOnce(Result<Bytes>) + Send + 'static> ReadReceiver for ReadCallback<F> {
    fn try_reserve_memory(&mut self, _: usize) -> bool {
        true
    }

    fn handle_refusal(self, _: usize) {
        unreachable!("a callback's reservation always succeeds");
    }

    fn handle_result(self, result: Result<Bytes>) {
        (self.0)(result);
    }
}

/// A read of one segment.
pub struct ReadRequest {
    pub pin: SegmentPin,
    /// At least one. Ascending and disjoint, within [`READ_BYTES_MAX`](crate::reader::READ_BYTES_MAX).
    pub spans: SmallVec<[Span; 2]>,
    /// The request's share of the target's bound on queued reads.
    pub permit: Option<OwnedSemaphorePermit>,
    receiver: Box<dyn BoxedReceiver>,
}

impl ReadRequest {
    pub fn new(pin: SegmentPin, spans: SmallVec<[Span; 2]>, receiver: impl ReadReceiver) -> Self {
        Self { pin, spans, permit: None, receiver: Box::new(receiver) }
    }

    pub fn get_bounds(&self) -> Span {
        Span::from_bounds(self.spans[0].start, self.spans[self.spans.len() - 1].get_end())
    }

    /// Returns the request if its receiver has memory for the result, and refuses it otherwise.
    pub fn admit_read(mut self) -> Option<Self> {
        let byte_count = count_span_bytes(&self.spans);
        if self.receiver.try_reserve_memory(byte_count) {
            return Some(self);
        }
        self.receiver.handle_refusal(byte_count);
        None
    }

    /// Releases the pin first, so that the receiver's effects find the segment reusable.
    pub fn complete(self, result: Result<Bytes>) {
        drop(self.pin);
        self.receiver.handle_result(result);
    }
}

pub fn count_span_bytes(spans: &[Span]) -> usize {
    spans.iter().map(|span| span.length as usize).sum()
}

/// The outcome of a read that was submitted.
pub struct PendingRead(oneshot::Receiver<Result<Bytes>>);

impl PendingRead {
    /// Returns a request and the handle that receives its outcome.
    pub fn prepare(pin: SegmentPin, spans: SmallVec<[Span; 2]>) -> (ReadRequest, Self) {
        let (sender, receiver) = oneshot::channel();
        // The caller may have been cancelled.
        (ReadRequest::new(pin, spans, ReadCallback(move |result| drop(sender.send(result)))), Self(receiver))
    }

    pub async fn wait_for_bytes(self) -> Result<Bytes> {
        self.0.await.unwrap_or_else(|_| Err(Error::Io("the storage reader thread failed".to_owned())))
    }
}
