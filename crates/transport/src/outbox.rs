//! The sending half of a connection.
//!
//! Any thread queues frames, and only the first frame of a batch wakes the connection's task. The task passes a whole
//! batch to one `sendmsg`. Frames without a payload have their own queue, which is always served first.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};

use epochstore_protocol::{Result, Threshold, define_threshold};
use parking_lot::Mutex;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot};

use crate::frame::{EncodedFrame, FrameKind};
use crate::socket::convert_io_error;

/// A batch ends with the frame that reaches this size. Nothing can overtake a frame that is in a batch.
const BATCH_BYTES: Threshold<usize> = define_threshold!(256 << 10, 1..=512);
const BATCH_FRAME_COUNT_MAX: usize = 256;
/// The kernel's `IOV_MAX`.
const SLICE_COUNT_MAX: Threshold<usize> = define_threshold!(1024, 1..=3);
/// An empty queue keeps at most this capacity, so that idle connections stay small.
const IDLE_QUEUE_CAPACITY: usize = 16;

/// A frame, and an attachment that is dropped when the frame has been sent or discarded.
type Entry<T> = (EncodedFrame, T);

pub(crate) struct Outbox<T> {
    state: Mutex<OutboxState<T>>,
    release_request: Notify,
    sent_bytes: AtomicU64,
}

struct OutboxState<T> {
    control: VecDeque<Entry<T>>,
    bulk: VecDeque<Entry<T>>,
    control_bytes: usize,
    waker: Option<Waker>,
    /// Whether every queued frame has been passed to the kernel, and the tasks that wait for that.
    is_drained: bool,
    drain_waiters: Vec<oneshot::Sender<()>>,
    is_closed: bool,
}

impl<T> Outbox<T> {
    pub(crate) fn new() -> Self {
        let (control, bulk) = (VecDeque::new(), VecDeque::new());
        let state = OutboxState {
            control,
            bulk,
            control_bytes: 0,
            waker: None,
            is_drained: true,
            drain_waiters: Vec::new(),
            is_closed: false,
        };
        Self { state: Mutex::new(state), release_request: Notify::new(), sent_bytes: AtomicU64::new(0) }
    }

    /// Queues `frame`, or discards it if the outbox is closed.
    pub(crate) fn push_frame(&self, frame: EncodedFrame, attachment: T) {
        let mut state = self.state.lock();
        if state.is_closed {
            return;
        }
        if frame.payload.is_empty() {
            state.control_bytes += frame.frame_bytes;
            state.control.push_back((frame, attachment));
        } else {
            state.bulk.push_back((frame, attachment));
        }
        state.is_drained = false;
        let waker = state.waker.take();
        drop(state);
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    /// Returns once the kernel has all queued frames. That never happens after the outbox has been closed.
    pub(crate) async fn wait_until_drained(&self) {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if state.is_drained && !state.is_closed {
                return;
            }
            state.drain_waiters.retain(|waiter| !waiter.is_closed());
            state.drain_waiters.push(sender);
        }
        // The sender is dropped as the signal.
        let _ = receiver.await;
    }

    /// Returns the size of the queued frames that have no payload.
    pub(crate) fn get_control_bytes(&self) -> usize {
        self.state.lock().control_bytes
    }

    /// Returns how many bytes the kernel has accepted.
    pub(crate) fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    /// Removes a frame unless sending it has begun, and returns its kind.
    pub(crate) fn cancel_frame(&self, request_id: u64) -> Option<FrameKind> {
        let state = &mut *self.state.lock();
        // Timeouts cancel the oldest requests, so the search is usually short.
        let remove = |queue: &mut VecDeque<Entry<T>>| {
            queue.remove(queue.iter().position(|(frame, _)| frame.request_id == request_id)?)
        };
        if let Some((frame, _)) = remove(&mut state.control) {
            state.control_bytes -= frame.frame_bytes;
            return Some(frame.kind);
        }
        remove(&mut state.bulk).map(|(frame, _)| frame.kind)
    }

    /// Makes the task drop the payloads of its current batch without waiting for the peer. It copies the unsent bytes,
    /// because a frame cannot be cut short without closing the connection, which other requests share.
    pub(crate) fn release_batch(&self) {
        self.release_request.notify_one();
    }

    /// Discards the queued and all later frames. Returns the request ids of the queued ones.
    pub(crate) fn close_queue(&self) -> Vec<u64> {
        let state = &mut *self.state.lock();
        state.is_closed = true;
        state.control_bytes = 0;
        let entries = std::mem::take(&mut state.control).into_iter().chain(std::mem::take(&mut state.bulk));
        entries.map(|(frame, _)| frame.request_id).collect()
    }

    /// Sends frames until the outbox is closed or an error occurs. When the socket is full, it awaits
    /// `wait_until_writable()`. `record_batch` sees the frames in the order of sending.
    pub(crate) async fn send_frames<F>(
        &self,
        stream: &TcpStream,
        record_batch: impl Fn(&[Entry<T>]),
        wait_until_writable: impl Fn() -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        while let Some(batch) = poll_fn(|context| self.poll_batch(context)).await {
            record_batch(&batch);
            let mut slices = Vec::with_capacity(batch.iter().map(|(frame, _)| 1 + frame.payload.len()).sum());
            slices.extend(batch.iter().flat_map(|(frame, _)| frame.iter_parts()).map(IoSlice::new));
            let mut unsent = &mut slices[..];
            tokio::select! {
                biased;
                result = send_all_slices(stream, &self.sent_bytes, &mut unsent, &wait_until_writable) => result?,
                () = self.release_request.notified() => {}
            }
            if !unsent.is_empty() {
                let copy = unsent.iter().map(|slice| &**slice).collect::<Vec<_>>().concat();
                drop(batch);
                send_all_slices(stream, &self.sent_bytes, &mut &mut [IoSlice::new(&copy)][..], &wait_until_writable)
                    .await?;
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    /// Waits for space in the socket. New frames also wake the task, so that it can account for their memory.
    pub(crate) async fn wait_until_writable(&self, stream: &TcpStream) -> Result<()> {
        poll_fn(|context| {
            self.state.lock().waker = Some(context.waker().clone());
            stream.poll_write_ready(context).map_err(convert_io_error)
        })
        .await
    }

    pub(crate) fn poll_batch(&self, context: &mut Context<'_>) -> Poll<Option<Vec<Entry<T>>>> {
        let state = &mut *self.state.lock();
        let frame_count = (state.control.len() + state.bulk.len()).min(BATCH_FRAME_COUNT_MAX);
        if state.is_closed {
            return Poll::Ready(None);
        }
        if frame_count == 0 {
            state.is_drained = true;
            state.drain_waiters.clear();
            state.control.shrink_to(IDLE_QUEUE_CAPACITY);
            state.bulk.shrink_to(IDLE_QUEUE_CAPACITY);
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let mut batch = Vec::with_capacity(frame_count);
        let mut batch_bytes = 0;
        while batch.len() < frame_count && !BATCH_BYTES.is_reached_by(batch_bytes) {
            let control = state.control.pop_front().inspect(|(frame, _)| state.control_bytes -= frame.frame_bytes);
            let Some(entry) = control.or_else(|| state.bulk.pop_front()) else { break };
            batch_bytes += entry.0.frame_bytes;
            batch.push(entry);
        }
        Poll::Ready(Some(batch))
    }
}

/// Advances `unsent` until it is empty. If the future is dropped, `unsent` holds exactly the remaining bytes.
async fn send_all_slices<F: Future<Output = Result<()>>>(
    stream: &TcpStream,
    sent_bytes: &AtomicU64,
    unsent: &mut &mut [IoSlice<'_>],
    wait_until_writable: impl Fn() -> F,
) -> Result<()> {
    while !unsent.is_empty() {
        match send_slices(stream, &unsent[..SLICE_COUNT_MAX.limit_size(unsent.len())]) {
            Ok(byte_count) => {
                sent_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
                IoSlice::advance_slices(unsent, byte_count);
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => wait_until_writable().await?,
            Err(error) => return Err(convert_io_error(error)),
        }
    }
    Ok(())
}

/// `writev` would raise SIGPIPE, which terminates C and Fortran programs that link the client.
fn send_slices(stream: &TcpStream, slices: &[IoSlice<'_>]) -> io::Result<usize> {
    stream.try_io(Interest::WRITABLE, || {
        Ok(sendmsg(stream, slices, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)?)
    })
}
