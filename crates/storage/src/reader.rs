//! The reader thread: keeps many merged reads in flight with io_uring.
//!
//! The writer thread only tells it what it needs of the device (`device_share`). After an idle period it exits,
//! which releases its buffers and its ring. Where io_uring is denied, the same thread calls `pread`.

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::rc::Rc;
use std::sync::{Arc, Once, atomic::Ordering};
use std::time::{Duration, Instant};
use std::{mem, slice, thread};

use bytes::Bytes;
use epochstore_protocol::timeouts::PROGRESS_INTERVAL;
use epochstore_protocol::{Error, Result, Span};
use io_uring::{IoUring, opcode, types};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use smallvec::{SmallVec, smallvec};

use crate::buffer::{BUFFER_RETENTION, BufferDemand, HUGE_PAGE_BYTES, IoBuffer};
use crate::device_share::{DeviceShare, ReadDemand, ReadLimits, ReadPermission, SMALL_READ_BYTES_MAX, WriteDemand};
use crate::disk::{Disk, DiskFile, FileId, tolerate_damage};
use crate::format::{STORED_FRAGMENT_BYTES_MAX, align_down, align_up};
use crate::read_cache::{BufferLease, ReadCache};
use crate::read_monitor::ReadMonitor;
use crate::read_request::{CacheUse, PendingRead, ReadRequest};
use crate::read_scheduler::{MergedRead, ReadScheduler};
use crate::segments::SegmentPin;
use crate::worker_queue::{WorkerAction, WorkerQueue};

/// Upper bound of the distance from a request's first byte to its last.
pub const READ_BYTES_MAX: u32 = STORED_FRAGMENT_BYTES_MAX as u32;
const QUEUE_DEPTH: usize = 64;
/// Submitting blocks while the device's queue is full, so completions are handled after this many reads have started.
const SUBMISSION_READ_COUNT_MAX: usize = 8;
/// The cache may always keep what the device delivers in about a second.
const CACHE_DEMAND_FACTOR: usize = 5;
/// A shorter rest of a page does not limit the next read, because a full fragment would not fit.
const PAGE_REST_BYTES_MIN: usize = 264 << 10;
/// A cached read that spans at least this fraction of its fragment reads all of it, for the fragment's other readers.
const WHOLE_FRAGMENT_DIVISOR: u32 = 4;

struct ReaderState {
    disk: Arc<Disk>,
    is_io_uring_enabled: bool,
    queue: WorkerQueue<ReadRequest>,
    wakeup: OwnedFd,
    cache: Mutex<ReadCache>,
    monitor: Mutex<ReadMonitor>,
    share: Mutex<DeviceShare>,
}

impl ReaderState {
    /// Completes `request` from the cache, or returns it with the bounds that the device should read.
    fn serve_from_cache(&self, mut request: ReadRequest) -> Option<ReadRequest> {
        let Some(CacheUse { key, consumed_bytes }) = request.cache_use else { return Some(request) };
        let (mut cache, required) = (self.cache.lock(), request.get_required_bounds());
        let Some(lease) = cache.look_up_span(key, required, consumed_bytes, Instant::now()) else {
            if required.length >= key.fragment.length / WHOLE_FRAGMENT_DIVISOR || cache.contains_entry(key) {
                request.bounds = key.fragment;
            }
            return Some(request);
        };
        let may_retain = cache.may_retain_lease();
        drop(cache);
        request.admit_read()?.deliver_bytes(lease, may_retain);
        None
    }
}

/// Submits reads. Callers bound how many they have outstanding.
pub struct Reader(Arc<ReaderState>);

impl Reader {
    pub fn new(disk: Arc<Disk>, is_io_uring_enabled: bool) -> Result<Self> {
        let wakeup = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)
            .map_err(|error| Error::Io(format!("cannot create an eventfd: {error}")))?;
        let (queue, cache, monitor) = (WorkerQueue::new(), Mutex::new(ReadCache::new()), Mutex::default());
        let share = Mutex::new(DeviceShare::new());
        Ok(Self(Arc::new(ReaderState { disk, is_io_uring_enabled, queue, wakeup, cache, monitor, share })))
    }

    /// Called by the writer before and after its operations.
    pub fn record_write_demand(&self, demand: WriteDemand) {
        let total_written_bytes = self.0.disk.counters.write_bytes.load(Ordering::Relaxed);
        if self.0.share.lock().record_writes(demand, total_written_bytes, Instant::now()) {
            self.wake_thread();
        }
    }

    fn wake_thread(&self) {
        // This fails only if the counter is saturated, and then the thread wakes anyway.
        let _ = rustix::io::write(&self.0.wakeup, &1u64.to_ne_bytes());
    }

    /// Fails all unfinished and later reads with `refusal`, until the next call.
    pub fn set_refusal(&self, refusal: Option<Error>) {
        let handles = self.0.monitor.lock().set_refusal(refusal.clone());
        if let Some(error) = refusal {
            handles.into_iter().for_each(|handle| handle.abort_read(error.clone()));
        }
    }

    pub fn get_stall_duration(&self) -> Duration {
        self.0.monitor.lock().get_stall_duration()
    }

    pub fn get_failure(&self) -> Option<Error> {
        self.0.monitor.lock().get_failure()
    }

    pub fn clear_failure(&self) {
        self.0.monitor.lock().clear_failure();
    }

    pub fn check_refusal(&self) -> Result<()> {
        self.0.monitor.lock().check_refusal()
    }

    /// Repeats the reads that caused the last failure, on the calling thread, except those of deleted files.
    pub fn repeat_failed_reads(&self) -> Result<()> {
        let (disk, locations) = (&self.0.disk, self.0.monitor.lock().unreadable_locations.clone());
        for location in locations {
            if let Some(file) = tolerate_damage(disk.open_for_reading(FileId::Segment(location.slot)))? {
                let (start, end) =
                    (align_down(location.span.start as usize), align_up(location.span.get_end() as usize));
                disk.read_blocks(&file, start as u64, &mut IoBuffer::new(end - start))?;
            }
        }
        self.0.monitor.lock().unreadable_locations.clear();
        Ok(())
    }

    /// See [`ReadCache::set_memory_limit`].
    pub fn set_cache_limit(&self, byte_count: usize) {
        #[cfg(feature = "discarding-device")]
        let byte_count = crate::limited_device::read_cache_limit().unwrap_or(byte_count);
        self.0.cache.lock().set_memory_limit(byte_count);
    }

    /// Completes `request` on this thread if its bytes are cached.
    pub fn submit_cached_read(&self, request: ReadRequest) {
        if let Some(request) = self.0.serve_from_cache(request) {
            self.submit_reads([request]);
        }
    }

    pub fn submit_reads(&self, requests: impl IntoIterator<Item = ReadRequest>) {
        let register_read = |request: ReadRequest| {
            let Err(error) = self.0.monitor.lock().register_read(&request) else { return Some(request) };
            request.complete(Err(error));
            None
        };
        let requests = SmallVec::<[_; 1]>::from_iter(requests.into_iter().filter_map(register_read));
        match self.0.queue.push_items(requests) {
            WorkerAction::None => {}
            WorkerAction::Wake => self.wake_thread(),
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

struct StartedRead {
    read: MergedRead,
    file: Rc<DiskFile>,
    /// Has `read.get_length()` bytes.
    lease: BufferLease,
    #[cfg(feature = "discarding-device")]
    completion_time: Option<Instant>,
}

impl StartedRead {
    /// Completes the requests. Unless the ring has read all that they need, it reads with `pread` first, which is also
    /// how an error of the ring gets retried. If that fails, each request is read alone, so that an unreadable block
    /// fails only the requests that need it.
    fn finish(self, state: &ReaderState, ring_read_bytes: usize) {
        #[cfg(feature = "discarding-device")]
        self.completion_time.into_iter().for_each(crate::limited_device::sleep_until);
        state.disk.counters.read_bytes.fetch_add(ring_read_bytes as u64, Ordering::Relaxed);
        state.disk.speed.record_read(self.read.get_length());
        let offset = self.read.get_offset();
        let is_complete = offset + ring_read_bytes >= self.read.bounds.get_end() as usize
            || self.read_span(&state.disk, self.read.bounds).is_ok();
        if !is_complete {
            return self.finish_separately(state);
        }
        state.monitor.lock().record_result(self.read.slot, self.read.bounds, Ok(()));
        let slice_lease = |span: Span| self.lease.slice_range(span.start as usize - offset, span.length as usize);
        let mut cache = state.cache.lock();
        for request in &self.read.requests {
            if let Some(CacheUse { key, consumed_bytes }) = request.cache_use {
                let span = key.fragment.intersect(self.read.bounds).expect("the read covers the request");
                cache.insert_entry(key, span, &slice_lease(span), consumed_bytes);
            }
        }
        let may_retain = cache.may_retain_lease();
        drop(cache);
        for request in self.read.requests {
            let lease = slice_lease(request.get_required_bounds());
            request.deliver_bytes(lease, may_retain);
        }
    }

    fn finish_separately(mut self, state: &ReaderState) {
        for request in mem::take(&mut self.read.requests) {
            let bounds = request.get_required_bounds();
            let result = self.read_span(&state.disk, bounds);
            state.monitor.lock().record_result(self.read.slot, bounds, result.as_ref().copied());
            match result {
                // It gets a copy, because the next read may overwrite its first and last blocks.
                Ok(()) => request.deliver_copy(self.lease.as_ref(), self.read.get_offset()),
                Err(error) => request.complete(Err(error)),
            }
        }
    }

    /// Reads the blocks of `span` with `pread`.
    fn read_span(&self, disk: &Disk, span: Span) -> Result<()> {
        let (start, end) = (align_down(span.start as usize), span.get_end() as usize);
        let length = align_up(end) - start;
        let lease = self.lease.slice_range(start - self.read.get_offset(), length);
        // SAFETY: the lease is not shared yet, and the kernel has finished with it.
        let blocks = unsafe { slice::from_raw_parts_mut(lease.get_pointer(), length) };
        if start + disk.read_blocks(&self.file, start as u64, blocks)? < end {
            let path = disk.path.join(self.file.id.get_name());
            return Err(Error::Corrupt(format!("{} ends before offset {end}", path.display())));
        }
        Ok(())
    }
}

struct ReaderThread {
    state: Arc<ReaderState>,
    ring: Option<IoUring>,
    demand: BufferDemand,
    scheduler: ReadScheduler,
    /// Indexed by the ring's user data.
    in_flight: Vec<Option<StartedRead>>,
    unused_indexes: Vec<usize>,
    in_flight_bytes: usize,
    last_completion_time: Instant,
    /// Set while the next read waits for the writer: when to ask again at the latest.
    deferral_deadline: Option<Instant>,
}

impl ReaderThread {
    fn new(state: Arc<ReaderState>) -> Self {
        Self {
            ring: state.is_io_uring_enabled.then(create_ring).flatten(),
            state,
            demand: BufferDemand::new(),
            scheduler: ReadScheduler::default(),
            in_flight_bytes: 0,
            last_completion_time: Instant::now(),
            deferral_deadline: None,
            in_flight: (0..QUEUE_DEPTH).map(|_| None).collect(),
            unused_indexes: (0..QUEUE_DEPTH).collect(),
        }
    }

    fn run(mut self) {
        let mut report_time = None;
        loop {
            self.state.monitor.lock().busy_since.get_or_insert_with(Instant::now);
            self.state.queue.take_items().into_iter().for_each(|request| self.add_request(request));
            let has_progress = self.start_reads() | self.finish_reads();
            if self.scheduler.is_empty() {
                report_time = None;
            } else if has_progress && report_time.get_or_insert_with(Instant::now).elapsed() >= PROGRESS_INTERVAL {
                report_time = Some(Instant::now());
                self.scheduler.report_progress();
            }
            // Reads that wait for the writer say nothing about the device's speed.
            let has_backlog = !self.scheduler.is_empty() && self.deferral_deadline.is_none();
            self.state.disk.speed.record_read_backlog(has_backlog, self.in_flight_bytes);
            if has_progress {
                continue;
            }
            let is_reading = self.unused_indexes.len() < QUEUE_DEPTH;
            if !is_reading {
                self.state.monitor.lock().busy_since = None;
            }
            if !is_reading && self.scheduler.is_empty() {
                self.state.share.lock().record_idle_reader();
            }
            let is_active = is_reading || self.deferral_deadline.is_some();
            if has_backlog {
                // A new request could not start before a completion, so it need not wake this thread.
                debug_assert!(is_reading, "only reads in flight keep others from starting");
                self.wait_for_event();
            } else if !self.state.queue.wait_for_items(|| self.wait_for_event() || is_active || self.release_pages()) {
                return;
            }
        }
    }

    /// Returns whether unsent replies still use some.
    fn release_pages(&self) -> bool {
        self.state.monitor.lock().prune_handles();
        self.state.cache.lock().release_pages()
    }

    /// Queues `request`, unless the cache or a read in flight has its bytes.
    fn add_request(&mut self, request: ReadRequest) {
        // A read may have completed since the request was submitted.
        let Some(request) = self.state.serve_from_cache(request) else { return };
        let (slot, required) = (request.pin.get_slot(), request.get_required_bounds());
        let mut reads = self.in_flight.iter_mut().flatten().map(|started| &mut started.read);
        if request.cache_use.is_some()
            && let Some(read) =
                reads.find(|read| read.slot == slot && read.bounds.intersect(required) == Some(required))
        {
            read.requests.extend(request.admit_read());
        } else {
            self.scheduler.add_request(request);
        }
    }

    /// Starts a few reads unless enough are in flight or the writer needs the device. Returns whether it took any request.
    fn start_reads(&mut self) -> bool {
        let demand_bytes = self.demand.record_transfer(0);
        let expected_writes = self.state.share.lock().predict_writes(Instant::now());
        let ReadLimits { window_bytes, merged_bytes_max } = ReadLimits::compute(demand_bytes, expected_writes);
        let mut taken_count = 0;
        self.deferral_deadline = None;
        while taken_count < SUBMISSION_READ_COUNT_MAX
            && !self.unused_indexes.is_empty()
            && self.in_flight_bytes < window_bytes
            && let Some(permitted_bytes) = self.request_next_read()
        {
            taken_count += 1;
            let bytes_max = self.choose_read_bytes().min(merged_bytes_max).min(permitted_bytes);
            let Some(read) = self.scheduler.take_read(bytes_max) else { continue };
            self.state.share.lock().record_read(read.get_length(), window_bytes);
            let mut cache = self.state.cache.lock();
            cache.set_capacity(demand_bytes * CACHE_DEMAND_FACTOR);
            let lease = cache.lease_range(read.get_length(), Instant::now());
            drop(cache);
            self.demand.record_transfer(read.get_length());
            self.state.disk.counters.read_count.fetch_add(1, Ordering::Relaxed);
            match self.open_segment(read.slot) {
                Ok(file) => self.start_read(StartedRead {
                    #[cfg(feature = "discarding-device")]
                    completion_time: (self.state.disk.limited_device.as_ref())
                        .map(|device| device.schedule_transfer(read.get_length(), 1)),
                    read,
                    file,
                    lease,
                }),
                Err(error) => {
                    self.state.monitor.lock().record_result(read.slot, read.bounds, Err(&error));
                    read.requests.into_iter().for_each(|request| request.complete(Err(error.clone())));
                }
            }
        }
        taken_count > 0
    }

    /// Returns the length up to which the next read may merge, if there is one and it may start.
    fn request_next_read(&mut self) -> Option<usize> {
        let idle_since = (self.in_flight_bytes == 0).then_some(self.last_completion_time);
        let read = ReadDemand { byte_count: self.scheduler.get_next_read_bytes()?, idle_since };
        match self.state.share.lock().request_read(read, Instant::now()) {
            ReadPermission::Granted => Some(HUGE_PAGE_BYTES),
            ReadPermission::SmallOnly => Some(SMALL_READ_BYTES_MAX),
            ReadPermission::DeferredUntil(deadline) => {
                self.deferral_deadline = Some(deadline);
                None
            }
        }
    }

    /// Returns the length up to which the next read merges.
    fn choose_read_bytes(&self) -> usize {
        let unleased_bytes = self.state.cache.lock().get_unleased_bytes();
        if unleased_bytes >= PAGE_REST_BYTES_MIN { unleased_bytes } else { HUGE_PAGE_BYTES }
    }

    /// Reads in flight share a descriptor. Their pins keep the file from being deleted, which a cache of descriptors would not.
    fn open_segment(&self, slot: u32) -> Result<Rc<DiskFile>> {
        match self.in_flight.iter().flatten().find(|started| started.read.slot == slot) {
            Some(started) => Ok(Rc::clone(&started.file)),
            None => self.state.disk.open_for_reading(FileId::Segment(slot)).map(Rc::new),
        }
    }

    fn start_read(&mut self, started: StartedRead) {
        let Some(ring) = &mut self.ring else {
            started.finish(&self.state, 0);
            self.last_completion_time = Instant::now();
            return;
        };
        let index = self.unused_indexes.pop().expect("the caller checked for an unused index");
        let descriptor = types::Fd(started.file.file.as_raw_fd());
        let length = started.read.get_length() - self.state.disk.count_omitted_bytes(started.read.get_length());
        let entry = opcode::Read::new(descriptor, started.lease.get_pointer(), length as u32)
            .offset(started.read.get_offset() as u64)
            .build()
            .user_data(index as u64);
        self.in_flight_bytes += started.read.get_length();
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
            self.in_flight_bytes -= started.read.get_length();
            let omitted_bytes = self.state.disk.count_omitted_bytes(started.read.get_length());
            started.finish(&self.state, usize::try_from(completion.result()).unwrap_or(0) + omitted_bytes);
            self.unused_indexes.push(index);
            (self.last_completion_time, has_work) = (Instant::now(), true);
        }
        has_work
    }

    /// Blocks until a read completes, is submitted or may start, and returns false after a timeout.
    fn wait_for_event(&self) -> bool {
        // SAFETY: the ring outlives this function.
        let ring = self.ring.as_ref().map(|ring| unsafe { BorrowedFd::borrow_raw(ring.as_raw_fd()) });
        let mut descriptors: SmallVec<[PollFd<'_>; 2]> = smallvec![PollFd::new(&self.state.wakeup, PollFlags::IN)];
        descriptors.extend(ring.map(|ring| PollFd::from_borrowed_fd(ring, PollFlags::IN)));
        let timeout =
            self.deferral_deadline.map_or(BUFFER_RETENTION, |time| time.saturating_duration_since(Instant::now()));
        let result = poll(&mut descriptors, Timespec::try_from(timeout).ok().as_ref());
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
    static WARNING: Once = Once::new();
    // A seccomp policy may permit creating a ring but not using it.
    let ring = IoUring::new(QUEUE_DEPTH as u32)
        .and_then(|ring| ring.submit().map(|_| ring))
        .inspect_err(|error| {
            WARNING.call_once(|| {
                tracing::warn!(
                    %error,
                    "io_uring is unavailable, so each target reads one request at a time; permit it in the seccomp profile \
                     and in kernel.io_uring_disabled"
                );
            });
        })
        .ok()?;
    // A kernel worker only resubmits reads that found the device queue full, so one is enough. Old kernels refuse this.
    let _ = ring.submitter().register_iowq_max_workers(&mut [1, 1]);
    Some(ring)
}
