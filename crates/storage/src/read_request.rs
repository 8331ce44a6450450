//! A queued read, and the ways in which its caller receives the outcome.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use epochstore_protocol::{ContainerId, Error, Result, Span, Threshold, define_threshold};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::read_cache::{BufferLease, CacheKey};
use crate::segments::SegmentPin;

/// Copying fewer bytes is cheaper than keeping a page busy.
const RETAINED_BYTES_MIN: Threshold<usize> = define_threshold!(32 << 10, 0..=8192);

/// The bytes of a read, which may still be in the target's buffer.
pub struct ReadBytes(Storage);

enum Storage {
    Leased { lease: BufferLease, may_retain: bool },
    Owned(Vec<u8>),
}

impl ReadBytes {
    /// Returns bytes that the receiver may keep. They are a copy if the target is short of buffers.
    pub fn into_bytes(self) -> Bytes {
        match self.0 {
            Storage::Leased { lease, may_retain: true } if RETAINED_BYTES_MIN.is_reached_by(lease.as_ref().len()) => {
                Bytes::from_owner(lease)
            }
            _ => self.into_vec().into(),
        }
    }

    fn into_vec(self) -> Vec<u8> {
        match self.0 {
            Storage::Leased { lease, .. } => lease.as_ref().to_vec(),
            Storage::Owned(bytes) => bytes,
        }
    }
}

impl AsRef<[u8]> for ReadBytes {
    fn as_ref(&self) -> &[u8] {
        match &self.0 {
            Storage::Leased { lease, .. } => lease.as_ref(),
            Storage::Owned(bytes) => bytes,
        }
    }
}

/// Whose share of the device a read uses. The default is that of the server's own reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReadClient {
    /// `None` for maintenance.
    pub container: Option<ContainerId>,
    /// Equal for the connections of one host.
    pub host_id: u64,
    /// Unique among the open connections.
    pub connection_id: usize,
}

/// Receives the outcome of [`Target::submit_read`](crate::Target::submit_read). The methods run on the caller's thread
/// or on the reader thread, so they must be short. Exactly one of the two `handle_` methods is called.
pub trait ReadReceiver: Send + 'static {
    /// Identifies the client. Containers get equal shares of the reads, as do their hosts and those hosts' connections.
    fn get_client(&self) -> ReadClient {
        ReadClient::default()
    }

    /// Called every few seconds for one queued read of each client, while the device completes others.
    fn report_progress(&self) {}

    /// Called at most once, just before the device is read. If it returns false, the read is refused.
    fn try_reserve_memory(&mut self, byte_count: usize) -> bool;

    /// Nothing was read. [`Target::read_fragment`](crate::Target::read_fragment) would return `byte_count` bytes.
    fn handle_refusal(self, byte_count: usize);

    /// Takes the concatenated ranges, or the error.
    fn handle_result(self, result: Result<ReadBytes>);
}

/// A [`ReadReceiver`] that a request shares with its [`AbortHandle`]. The first outcome takes it.
trait SharedReceiver: Send + Sync {
    fn report_progress(&self);
    fn try_reserve_memory(&self, byte_count: usize) -> bool;
    fn handle_refusal(&self, byte_count: usize);
    fn handle_result(&self, result: Result<ReadBytes>);
}

impl<R: ReadReceiver> SharedReceiver for Mutex<Option<R>> {
    fn report_progress(&self) {
        self.lock().iter().for_each(R::report_progress);
    }

    fn try_reserve_memory(&self, byte_count: usize) -> bool {
        self.lock().as_mut().is_some_and(|receiver| receiver.try_reserve_memory(byte_count))
    }

    fn handle_refusal(&self, byte_count: usize) {
        let Some(receiver) = self.lock().take() else { return };
        receiver.handle_refusal(byte_count);
    }

    fn handle_result(&self, result: Result<ReadBytes>) {
        let Some(receiver) = self.lock().take() else { return };
        receiver.handle_result(result);
    }
}

/// Fails a read whose request the reader thread owns. The request keeps its pin and its buffer until the device is done.
pub struct AbortHandle(Weak<dyn SharedReceiver>);

impl AbortHandle {
    pub fn is_unfinished(&self) -> bool {
        self.0.strong_count() > 0
    }

    pub fn abort_read(self, error: Error) {
        if let Some(receiver) = self.0.upgrade() {
            receiver.handle_result(Err(error));
        }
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

    fn handle_result(self, result: Result<ReadBytes>) {
        (self.0)(result.map(|bytes| bytes.into_vec().into()));
    }
}

/// A read of one segment.
pub struct ReadRequest {
    pub pin: SegmentPin,
    /// At least one. Ascending and disjoint, within [`READ_BYTES_MAX`](crate::reader::READ_BYTES_MAX).
    pub spans: SmallVec<[Span; 2]>,
    /// What to read from the device. It covers `spans`.
    pub bounds: Span,
    pub cache_use: Option<CacheUse>,
    pub client: ReadClient,
    /// The request's share of the target's bound on queued reads.
    pub permit: Option<OwnedSemaphorePermit>,
    receiver: Arc<dyn SharedReceiver>,
}

/// Lets a read use and fill the cache.
#[derive(Clone, Copy)]
pub struct CacheUse {
    pub key: CacheKey,
    pub consumed_bytes: u32,
}

impl ReadRequest {
    pub fn new(pin: SegmentPin, spans: SmallVec<[Span; 2]>, receiver: impl ReadReceiver) -> Self {
        let (bounds, client) = (compute_bounds(&spans), receiver.get_client());
        let receiver = Arc::new(Mutex::new(Some(receiver)));
        Self { pin, spans, bounds, cache_use: None, client, permit: None, receiver }
    }

    pub fn get_abort_handle(&self) -> AbortHandle {
        AbortHandle(Arc::downgrade(&self.receiver))
    }

    /// Returns the range from the first byte of the result to its last.
    pub fn get_required_bounds(&self) -> Span {
        compute_bounds(&self.spans)
    }

    pub fn report_progress(&self) {
        self.receiver.report_progress();
    }

    /// Returns the request if its receiver has memory for the result, and refuses it otherwise.
    pub fn admit_read(self) -> Option<Self> {
        let byte_count = count_span_bytes(&self.spans);
        if self.receiver.try_reserve_memory(byte_count) {
            return Some(self);
        }
        self.receiver.handle_refusal(byte_count);
        None
    }

    /// Completes the request from a lease of [`Self::get_required_bounds`].
    pub fn deliver_bytes(self, lease: BufferLease, may_retain: bool) {
        match self.spans[..] {
            [_] => self.complete(Ok(ReadBytes(Storage::Leased { lease, may_retain }))),
            _ => {
                let offset = self.spans[0].start as usize;
                self.deliver_copy(lease.as_ref(), offset);
            }
        }
    }

    /// Completes the request from `bytes`, which start at `offset` in the segment.
    pub fn deliver_copy(self, bytes: &[u8], offset: usize) {
        let pieces: SmallVec<[&[u8]; 2]> =
            self.spans.iter().map(|span| &bytes[span.start as usize - offset..][..span.length as usize]).collect();
        self.complete(Ok(ReadBytes(Storage::Owned(pieces.concat()))));
    }

    /// Releases the pin first, so that the receiver's effects find the segment reusable.
    pub fn complete(self, result: Result<ReadBytes>) {
        drop(self.pin);
        self.receiver.handle_result(result);
    }
}

fn compute_bounds(spans: &[Span]) -> Span {
    Span::from_bounds(spans[0].start, spans[spans.len() - 1].get_end())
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
