//! The reader thread: keeps many merged reads in flight with io_uring.
//!
//! It shares nothing with the writer thread, so reads do not queue behind `fdatasync`. After an idle period it exits,
//! which releases its buffers and its ring. Where io_uring is denied, the same thread calls `pread`.

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::rc::Rc;
use std::sync::{Arc, atomic::Ordering};
use std::{mem, slice, thread};

use bytes::Bytes;
use epochstore_protocol::{Error, Result, Span};
use io_uring::{IoUring, opcode, types};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use smallvec::{SmallVec, smallvec};

use crate::buffer::{BUFFER_RETENTION, BufferDemand, HUGE_PAGE_BYTES, IoBuffer};
use crate::disk::{Disk, DiskFile, FileId};
use crate::format::{STORED_FRAGMENT_BYTES_MAX, align_down, align_up};
use crate::read_request::{PendingRead, ReadRequest};
use crate::read_scheduler::{MergedRead, ReadScheduler};
use crate::segments::SegmentPin;
use crate::worker_queue::{WorkerAction, WorkerQueue};

/// Upper bound of the distance from a request's first byte to its last.
pub const READ_BYTES_MAX: u32 = STORED_FRAGMENT_BYTES_MAX as u32;
const QUEUE_DEPTH: usize = 64;
/// Submitting blocks while the device's queue is full, so completions are handled after this many reads have started.
const SUBMISSION_READ_COUNT_MAX: usize = 8;
const BUFFER_COUNT_MAX: usize = 4;

struct ReaderState {
    disk: Arc<Disk>,
    is_io_uring_enabled: bool,
    queue: WorkerQueue<ReadRequest>,
    wakeup: OwnedFd,
}

/// Submits reads. Callers bound how many they have outstanding.
pub struct Reader(Arc<ReaderState>);

impl Reader {
    pub fn new(disk: Arc<Disk>, is_io_uring_enabled: bool) -> Result<Self> {
        let wakeup = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)
            .map_err(|error| Error::Io(format!("cannot create an eventfd: {error}")))?;
        Ok(Self(Arc::new(ReaderState { disk, is_io_uring_enabled, queue: WorkerQueue::new(), wakeup })))
    }

    pub fn submit_reads(&self, requests: impl IntoIterator<Item = ReadRequest>) {
        match self.0.queue.push_items(requests) {
            WorkerAction::None => {}
            // This fails only if the counter is saturated, and then the thread wakes anyway.
            WorkerAction::Wake => _ = rustix::io::write(&self.0.wakeup, &1u64.to_ne_bytes()),
            WorkerAction::Start => {
                let (state, builder) = (Arc::clone(&self.0), thread::Builder::new().name("storage-reader".to_owned()));
                if let Err(error) = builder.spawn(|| ReaderThread::new(state).run()) {
                    let error = Error::Io(format!("cannot start the storage reader thread: {error}"));
                    self.0.queue.cancel_start().into_iter().for_each(|request| request.complete(Err(error.clone())));
                }
            }
        }
    }

    /// Reads all `spans` concurrently. Each is at most [`READ_BYTES_MAX`] long.
    pub async fn read_spans(&self, spans: impl IntoIterator<Item = (SegmentPin, Span)>) -> Vec<Result<Bytes>> {
        let (requests, reads): (Vec<_>, Vec<_>) =
            spans.into_iter().map(|(pin, span)| PendingRead::prepare(pin, smallvec![span])).unzip();
        self.submit_reads(requests);
        let mut results = Vec::with_capacity(reads.len());
        for read in reads {
            results.push(read.wait_for_bytes().await);
        }
        results
    }
}

/// A range of a huge page that only its holder, or the kernel on its behalf, accesses.
struct BufferLease {
    buffer: Rc<IoBuffer>,
    start: usize,
}

impl BufferLease {
    fn get_pointer(&self) -> *mut u8 {
        self.buffer.get_pointer().wrapping_add(self.start)
    }
}

/// Hands out consecutive ranges of a few huge pages. A page starts over once all its leases have ended.
struct BufferArena {
    /// Each page with the count of its bytes that were handed out.
    buffers: Vec<(Rc<IoBuffer>, usize)>,
    demand: BufferDemand,
}

impl BufferArena {
    fn new() -> Self {
        Self { buffers: Vec::new(), demand: BufferDemand::new() }
    }

    fn lease_range(&mut self, length: usize) -> Option<BufferLease> {
        for index in 0..BUFFER_COUNT_MAX {
            if index == self.buffers.len() {
                if self.demand.record_transfer(0) < 2 * index * HUGE_PAGE_BYTES {
                    break;
                }
                self.buffers.push((Rc::new(IoBuffer::new(HUGE_PAGE_BYTES)), 0));
            }
            let (buffer, leased_bytes) = &mut self.buffers[index];
            let start = if Rc::strong_count(buffer) == 1 { 0 } else { *leased_bytes };
            if start + length <= HUGE_PAGE_BYTES {
                *leased_bytes = start + length;
                self.demand.record_transfer(length);
                return Some(BufferLease { buffer: Rc::clone(buffer), start });
            }
        }
        None
    }
}

struct StartedRead {
    read: MergedRead,
    file: DiskFile,
    /// Has `read.get_length()` bytes.
    lease: BufferLease,
}

impl StartedRead {
    /// Completes the requests. Unless the ring has read all that they need, it reads with `pread` first, which is also
    /// how an error of the ring gets retried. If that fails, each request is read alone, so that an unreadable block
    /// fails only the requests that need it.
    fn finish(self, disk: &Disk, ring_read_bytes: usize) {
        let (offset, length) = (self.read.get_offset(), self.read.get_length());
        // SAFETY: the lease covers `length` bytes that no other lease covers, and the kernel has finished with them.
        let buffer = unsafe { slice::from_raw_parts_mut(self.lease.get_pointer(), length) };
        disk.counters.read_bytes.fetch_add(ring_read_bytes as u64, Ordering::Relaxed);
        let outcome = if offset + ring_read_bytes >= self.read.bounds.get_end() as usize {
            Ok(ring_read_bytes)
        } else {
            disk.read_blocks(&self.file, offset as u64, buffer)
        };
        for request in self.read.requests {
            let (start, end) =
                (align_down(request.get_bounds().start as usize), request.get_bounds().get_end() as usize);
            let read_end = match outcome {
                Ok(read_bytes) => Ok(offset + read_bytes),
                Err(_) => {
                    let blocks = &mut buffer[start - offset..align_up(end) - offset];
                    disk.read_blocks(&self.file, start as u64, blocks).map(|read_bytes| start + read_bytes)
                }
            };
            let result = read_end.and_then(|read_end| {
                if end > read_end {
                    let path = disk.path.join(self.file.id.get_name());
                    return Err(Error::Corrupt(format!("{} ends before offset {end}", path.display())));
                }
                let pieces: SmallVec<[&[u8]; 2]> = request
                    .spans
                    .iter()
                    .map(|span| &buffer[span.start as usize - offset..][..span.length as usize])
                    .collect();
                Ok(pieces.concat().into())
            });
            request.complete(result);
        }
    }
}

struct ReaderThread {
    state: Arc<ReaderState>,
    ring: Option<IoUring>,
    arena: BufferArena,
    scheduler: ReadScheduler,
    /// The next read, while it waits for a buffer.
    blocked_read: Option<MergedRead>,
    /// Indexed by the ring's user data.
    in_flight: Vec<Option<StartedRead>>,
    unused_indexes: Vec<usize>,
}

impl ReaderThread {
    fn new(state: Arc<ReaderState>) -> Self {
        Self {
            ring: state.is_io_uring_enabled.then(create_ring).flatten(),
            state,
            arena: BufferArena::new(),
            scheduler: ReadScheduler::default(),
            blocked_read: None,
            in_flight: (0..QUEUE_DEPTH).map(|_| None).collect(),
            unused_indexes: (0..QUEUE_DEPTH).collect(),
        }
    }

    fn run(mut self) {
        loop {
            self.state.queue.take_items().into_iter().for_each(|request| self.scheduler.add_request(request));
            if self.start_reads() | self.finish_reads() {
                continue;
            }
            let is_reading = self.unused_indexes.len() < QUEUE_DEPTH;
            if !self.scheduler.is_empty() || self.blocked_read.is_some() {
                // A new request could not start before a completion, so it need not wake this thread.
                debug_assert!(is_reading, "only reads in flight exhaust the ring or the buffers");
                self.wait_for_event();
            } else if !self.state.queue.wait_for_items(|| self.wait_for_event() || is_reading) {
                return;
            }
        }
    }

    /// Starts a few reads unless the ring or the buffers are exhausted, and returns whether it started any.
    fn start_reads(&mut self) -> bool {
        let mut started_count = 0;
        while started_count < SUBMISSION_READ_COUNT_MAX
            && !self.unused_indexes.is_empty()
            && let Some(read) = self.blocked_read.take().or_else(|| self.scheduler.take_read())
        {
            let Some(lease) = self.arena.lease_range(read.get_length()) else {
                self.blocked_read = Some(read);
                break;
            };
            started_count += 1;
            self.state.disk.counters.read_count.fetch_add(1, Ordering::Relaxed);
            // Opening costs little beside a read, and needs no cache of descriptors that would keep deleted files alive.
            match self.state.disk.open_for_reading(FileId::Segment(read.slot)) {
                Ok(file) => self.start_read(StartedRead { read, file, lease }),
                Err(error) => read.requests.into_iter().for_each(|request| request.complete(Err(error.clone()))),
            }
        }
        started_count > 0
    }

    fn start_read(&mut self, started: StartedRead) {
        let Some(ring) = &mut self.ring else { return started.finish(&self.state.disk, 0) };
        let index = self.unused_indexes.pop().expect("the caller checked for an unused index");
        let descriptor = types::Fd(started.file.file.as_raw_fd());
        let entry = opcode::Read::new(descriptor, started.lease.get_pointer(), started.read.get_length() as u32)
            .offset(started.read.get_offset() as u64)
            .build()
            .user_data(index as u64);
        self.in_flight[index] = Some(started);
        // SAFETY: `in_flight` keeps the file and the lease until the completion arrives.
        unsafe { ring.submission().push(&entry) }.expect("the ring has an entry for every index");
    }

    /// Submits the started reads, completes the finished ones, and returns whether it must be called again at once.
    fn finish_reads(&mut self) -> bool {
        let Some(ring) = &mut self.ring else { return false };
        if !ring.submission().is_empty() && ring.submit().is_err() {
            // The kernel is short of memory. The entries stay queued.
            thread::yield_now();
        }
        let mut has_work = !ring.submission().is_empty();
        for completion in ring.completion() {
            let index = completion.user_data() as usize;
            let started = self.in_flight[index].take().expect("a completion names a read in flight");
            started.finish(&self.state.disk, usize::try_from(completion.result()).unwrap_or(0));
            self.unused_indexes.push(index);
            has_work = true;
        }
        has_work
    }

    /// Blocks until a read completes or is submitted, and returns false after a timeout.
    fn wait_for_event(&self) -> bool {
        // SAFETY: the ring outlives this function.
        let ring = self.ring.as_ref().map(|ring| unsafe { BorrowedFd::borrow_raw(ring.as_raw_fd()) });
        let mut descriptors: SmallVec<[PollFd<'_>; 2]> = smallvec![PollFd::new(&self.state.wakeup, PollFlags::IN)];
        descriptors.extend(ring.map(|ring| PollFd::from_borrowed_fd(ring, PollFlags::IN)));
        let result = poll(&mut descriptors, Timespec::try_from(BUFFER_RETENTION).ok().as_ref());
        if !descriptors[0].revents().is_empty() {
            // This only resets the counter.
            let _ = rustix::io::read(&self.state.wakeup, &mut [0; 8]);
        }
        result != Ok(0)
    }
}

impl Drop for ReaderThread {
    /// After a panic in a callback the kernel may still fill leased buffers, so they must stay mapped.
    fn drop(&mut self) {
        self.in_flight.drain(..).flatten().for_each(mem::forget);
    }
}

fn create_ring() -> Option<IoUring> {
    // A seccomp policy may permit creating a ring but not using it.
    let ring = IoUring::new(QUEUE_DEPTH as u32)
        .and_then(|ring| ring.submit().map(|_| ring))
        .inspect_err(|error| tracing::debug!(%error, "io_uring is unavailable; reading with pread"))
        .ok()?;
    // A kernel worker only resubmits reads that found the device queue full, so one is enough. Old kernels refuse this.
    let _ = ring.submitter().register_iowq_max_workers(&mut [1, 1]);
    Some(ring)
}
