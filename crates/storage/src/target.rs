//! The public interface of a target.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochstore_protocol::timeouts::COMPACTION_TIMEOUT;
use epochstore_protocol::{
    ContainerId, CopyId, DeviceCounters, Error, FragmentId, Generation, RecoveredReplica, ReplicaKey, ReplicaWrite,
    Result, RetentionPressure, SlowCause, Span, StorageStatus, StripeScope, UsageLevel, compute_crc32c,
    describe_io_error,
};
use smallvec::SmallVec;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

use crate::damage_file::DamageFile;
use crate::disk::{Disk, FileId};
use crate::format::{DirectoryOwner, Record, SEGMENT_BYTES_MIN, STORED_FRAGMENT_BYTES_MAX, is_segment_size_valid};
use crate::log::Log;
use crate::options::{Priority, TargetOptions, Tuning};
use crate::read_cache::CacheKey;
use crate::read_request::{CacheUse, PendingRead, ReadReceiver, ReadRequest, count_span_bytes};
use crate::read_scheduler::MERGE_GAP_BYTES_MAX;
use crate::reader::Reader;
use crate::recovery::recover_target;
use crate::replica_queue::{ReplicaQueue, ReplicaRequest};
use crate::scrub;
use crate::segments::SegmentPin;
use crate::shared::Shared;
use crate::space::CAPACITY_BYTES_MIN;
use crate::staging::{FragmentWrite, copy_uncached, get_staging_charge};
use crate::writer::Writer;

/// Upper bound of the queued fragment reads. They take no buffer until they start, and a longer queue merges better.
const QUEUED_READ_COUNT_MAX: usize = 1 << 15;
/// Upper bound of the copies that a listing reads under one hold of the inventory's lock.
const LISTED_COPY_COUNT_MAX: usize = 8192;

/// One directory of fragments and index replicas.
///
/// Callbacks run on the target's threads, so they must be short. No async runtime is needed. Dropping the last clone
/// completes the queued writes and unlocks the directory.
#[derive(Clone)]
pub struct Target {
    pub(crate) shared: Arc<Shared>,
    directory_id: u64,
    was_consistent: bool,
    had_owner_file: bool,
    pub(crate) includes_detached_fragments: bool,
    read_budget: Arc<Semaphore>,
    _writer: Arc<WriterHandle>,
}

/// Stops the writer thread when the last [`Target`] is dropped.
struct WriterHandle {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

impl Drop for WriterHandle {
    fn drop(&mut self) {
        self.shared.signal_writer(|queues| queues.is_closing = true);
        // A callback may own the last clone. The lock is then released when the thread drops the directory.
        if let Some(writer) = self.thread.take().filter(|writer| writer.thread().id() != thread::current().id()) {
            // The writer has reported its own panic.
            let _ = writer.join();
            self.shared.disk.unlock();
        }
    }
}

impl Target {
    /// Creates or recovers a target, and returns its intact replicas in ascending order. This blocks on the disk.
    ///
    /// It refuses a directory that is in use, belongs to another pool, has a later format version, or holds
    /// only foreign files. Damage is never an error, but a failed read is. Deleted fragments may reappear. A directory
    /// with a log that names no owner is [read-only](Self::is_read_only) at first.
    pub fn open(options: TargetOptions) -> Result<(Self, Vec<RecoveredReplica>)> {
        Self::open_with_tuning(options, Tuning::default())
    }

    /// Like [`Self::open`], for tests and benchmarks.
    pub fn open_with_tuning(options: TargetOptions, tuning: Tuning) -> Result<(Self, Vec<RecoveredReplica>)> {
        validate_options(&options, &tuning)?;
        let disk = Arc::new(Disk::open(&options.directory)?);
        Self::start(Arc::clone(&disk), &options, tuning).inspect_err(|_| disk.unlock())
    }

    pub(crate) fn start(
        disk: Arc<Disk>,
        options: &TargetOptions,
        tuning: Tuning,
    ) -> Result<(Self, Vec<RecoveredReplica>)> {
        let reader = Reader::new(Arc::clone(&disk), tuning.is_io_uring_enabled)?;
        let had_owner_file = disk.path.join(FileId::Owner.get_name()).exists();
        // `open` may be called inside a tokio task, whose cooperative budget must not suspend recovery.
        let recovered = pollster::block_on(tokio::task::unconstrained(recover_target(&disk, &reader, options)))?;
        let shared = Arc::new(Shared::new(
            disk,
            reader,
            recovered.inventory,
            recovered.write_permission,
            options.capacity_bytes,
            tuning,
        )?);
        let directory_id = recovered.log.superblock.superblock.identity.directory_id;
        shared.owner.lock().clone_from(&recovered.log.superblock.superblock.owner);
        let log = Log::new(Arc::clone(&shared), recovered.log);
        let damage_file = DamageFile::load(&shared.disk, directory_id, &mut shared.inventory.lock())?;
        let writer = Writer::new(Arc::clone(&shared), log, ReplicaQueue::new(recovered.states), damage_file);
        let thread = thread::Builder::new()
            .name("storage-writer".to_owned())
            .spawn(|| writer.run())
            .map_err(|error| Error::Io(format!("cannot start the storage writer thread: {error}")))?;
        let target = Self {
            _writer: Arc::new(WriterHandle { shared: Arc::clone(&shared), thread: Some(thread) }),
            read_budget: Arc::new(Semaphore::new(QUEUED_READ_COUNT_MAX)),
            directory_id,
            was_consistent: recovered.was_consistent,
            had_owner_file,
            includes_detached_fragments: false,
            shared,
        };
        Ok((target, recovered.replicas))
    }

    /// Waits for buffer space, copies `bytes` and returns. `on_durable` then gets the outcome exactly once: `Ok` when
    /// the fragment is durable and readable, `NoSpace`, `InvalidArgument`, or the target's failure. While compaction has
    /// work left, a client's fragment gets `ReclaimingSpace` instead of `NoSpace`.
    ///
    /// A fragment that is already stored is replaced, and keeps the higher generation.
    pub async fn store_fragment(
        &self,
        scope: StripeScope,
        copy: CopyId,
        bytes: &[u8],
        priority: Priority,
        on_durable: impl FnOnce(Result<()>) + Send + 'static,
    ) {
        let fill = |output: &mut [u8]| {
            copy_uncached(output, bytes);
            Ok(compute_crc32c(bytes))
        };
        self.fill_fragment(scope, copy, bytes.len(), priority, fill, on_durable).await;
    }

    /// Like [`Self::store_fragment`], but `fill` writes the `length` bytes into the buffer that the device reads, and
    /// returns their CRC-32C. It must not block. If it fails, nothing is stored and `on_durable` gets its error.
    pub async fn fill_fragment(
        &self,
        scope: StripeScope,
        copy: CopyId,
        length: usize,
        priority: Priority,
        fill: impl FnOnce(&mut [u8]) -> Result<u32>,
        on_durable: impl FnOnce(Result<()>) + Send + 'static,
    ) {
        let permit = match self.admit_fragment(length, priority).await {
            Ok(permit) => permit,
            Err(error) => return on_durable(Err(error)),
        };
        self.shared.staged_bytes.fetch_add(length as u64, Ordering::Relaxed);
        let mut staged = self.shared.queues.lock().staging.borrow_buffer(length);
        let range = staged.get_end()..staged.get_end() + length;
        let result = fill(&mut staged.buffer[range.clone()]);
        let on_durable = Box::new(on_durable);
        let refusal = self.shared.queue_writes(|queues| {
            let admission = queues.stop_reason.clone().map_or_else(|| self.shared.check_access(), Err);
            let refusal = match admission.and(result) {
                Ok(checksum) => {
                    let callback_id = queues.store_callbacks.add_callback(on_durable);
                    staged.fragments.push_back((FragmentWrite { scope, copy, checksum, callback_id }, range));
                    None
                }
                Err(error) => Some((on_durable, error)),
            };
            queues.staging.return_buffer(staged);
            refusal
        });
        // The writer returns the charge of a staged fragment to the budget.
        let Some((on_durable, error)) = refusal else { return permit.forget() };
        self.shared.staged_bytes.fetch_sub(length as u64, Ordering::Relaxed);
        on_durable(Err(error));
    }

    async fn acquire_staging_permit(&self, length: usize) -> Result<SemaphorePermit<'_>> {
        loop {
            let suspension = self.shared.access.suspension.notified();
            self.shared.check_access()?;
            tokio::select! {
                biased;
                permit = self.shared.staging_budget.acquire_many(get_staging_charge(length) as u32) => {
                    return permit.map_err(|_| self.get_stop_reason());
                }
                () = suspension => {}
            }
        }
    }

    fn get_stop_reason(&self) -> Error {
        self.shared.queues.lock().stop_reason.clone().expect("the writer sets it before it closes the budget")
    }

    /// Waits for buffer and disk space.
    async fn admit_fragment(&self, length: usize, priority: Priority) -> Result<SemaphorePermit<'_>> {
        if !(1..=STORED_FRAGMENT_BYTES_MAX).contains(&length) {
            return Err(Error::InvalidArgument(format!(
                "a fragment must have 1 to {STORED_FRAGMENT_BYTES_MAX} bytes, got {length}"
            )));
        }
        if self.is_read_only() {
            return Err(Error::Unavailable(format!("the owner of {} is unverified", self.shared.disk.path.display())));
        }
        let mut first_attempt_at = None;
        loop {
            let permit = self.acquire_staging_permit(length).await?;
            let space_changed = pin!(self.shared.space_changed.notified());
            self.shared.check_access()?;
            let space = self.shared.get_space();
            let available_bytes = space.get_available_bytes(priority);
            if let Some(failure) = self.get_failure() {
                return Err(failure);
            }
            if available_bytes > length as u64 {
                return Ok(permit);
            }
            drop(permit);
            let is_settled = self.shared.inventory.lock().segments.settled_pressure >= Some(space.get_pressure());
            let is_final = is_settled && self.shared.staged_bytes.load(Ordering::Relaxed) == 0;
            if is_final || first_attempt_at.get_or_insert_with(Instant::now).elapsed() > COMPACTION_TIMEOUT {
                // In a full file system, compaction may lack the room to finish.
                let is_compacting = !is_settled && !self.shared.is_allocation_refused.load(Ordering::Relaxed);
                let is_temporary = is_compacting && priority == Priority::Client;
                let make_error = if is_temporary { Error::ReclaimingSpace } else { Error::NoSpace };
                return Err(make_error(format!(
                    "target {} has {available_bytes} bytes of disk space available for a fragment of {length} bytes; \
                     it uses {} bytes, of which {} are log space",
                    self.shared.disk.path.display(),
                    space.used_bytes,
                    space.replica_bytes
                )));
            }
            self.shared.signal_writer(|_| ());
            space_changed.await;
        }
    }

    /// Returns the concatenation of the ascending, disjoint `ranges` of a fragment, or all of it if there are none. The
    /// bytes are not verified: fragments carry their own checksums.
    pub async fn read_fragment(&self, scope: StripeScope, fragment: FragmentId, ranges: &[Span]) -> Result<Bytes> {
        let (pin, spans, _) = self.pin_ranges(scope, fragment, ranges)?;
        let mut reads = SmallVec::<[PendingRead; 2]>::new();
        for run in split_runs(&spans) {
            let (mut request, read) = PendingRead::prepare(pin.clone(), run.into());
            request.permit = Arc::clone(&self.read_budget).acquire_owned().await.ok();
            self.shared.reader.submit_reads([request]);
            reads.push(read);
        }
        drop(pin);
        let mut pieces = SmallVec::<[Bytes; 2]>::new();
        for read in reads {
            pieces.push(read.wait_for_bytes().await?);
        }
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// Like [`Self::read_fragment`], but needs no task, and asks `receiver` for memory only when the device is about to
    /// be read. It refuses the read if the queue is full, or unless `ranges` need exactly one device request.
    pub fn submit_read(&self, scope: StripeScope, fragment: FragmentId, ranges: &[Span], receiver: impl ReadReceiver) {
        let (pin, spans, _) = match self.pin_ranges(scope, fragment, ranges) {
            Ok(pinned) => pinned,
            Err(error) => return receiver.handle_result(Err(error)),
        };
        match Arc::clone(&self.read_budget).try_acquire_owned() {
            Ok(permit) if split_runs(&spans).count() == 1 => {
                let mut request = ReadRequest::new(pin, spans, receiver);
                request.permit = Some(permit);
                self.shared.reader.submit_reads([request]);
            }
            _ => receiver.handle_refusal(count_span_bytes(&spans)),
        }
    }

    /// Like [`Self::submit_read`] for one non-empty range, but waits while the queue is full, and shares the device's bytes
    /// with the other cached reads of the fragment. They stay cached for a few seconds at most, and are evicted first once
    /// the `consumed_bytes` of those reads add up to the fragment.
    pub async fn submit_cached_read(
        &self,
        scope: StripeScope,
        fragment: FragmentId,
        range: Span,
        consumed_bytes: u32,
        receiver: impl ReadReceiver,
    ) {
        // The reads that a hung device holds up keep their permits.
        let permit = if self.is_open() { Arc::clone(&self.read_budget).acquire_owned().await.ok() } else { None };
        match self.pin_ranges(scope, fragment, &[range]) {
            Ok((pin, spans, key)) => {
                let mut request = ReadRequest::new(pin, spans, receiver);
                (request.permit, request.cache_use) = (permit, Some(CacheUse { key, consumed_bytes }));
                self.shared.reader.submit_cached_read(request);
            }
            Err(error) => receiver.handle_result(Err(error)),
        }
    }

    /// Lets the read cache grow to `byte_count` while further readers of its fragments are expected.
    pub fn set_read_cache_limit(&self, byte_count: usize) {
        self.shared.reader.set_cache_limit(byte_count);
    }

    /// Returns the segment of a fragment, the spans of `ranges` in it, and its key in the cache.
    fn pin_ranges(
        &self,
        scope: StripeScope,
        fragment: FragmentId,
        ranges: &[Span],
    ) -> Result<(SegmentPin, SmallVec<[Span; 2]>, CacheKey)> {
        if self.are_fragments_hidden() {
            return Err(Error::FragmentNotFound);
        }
        let (pin, salt, stored) = {
            let inventory = self.shared.inventory.lock();
            let location = inventory.fragments.get_copy(scope, fragment).ok_or(Error::FragmentNotFound)?.location;
            (inventory.segments.pin_segment(location.slot), inventory.segments.used[&location.slot].salt, location.span)
        };
        self.shared.check_access().or_else(|_| self.shared.reader.check_refusal())?;
        if stored.length == 0 {
            return Err(Error::Corrupt(format!("{fragment:?} was missing from its segment file at compaction")));
        }
        Ok((pin, locate_ranges(stored, ranges)?, CacheKey { salt, fragment: stored }))
    }

    /// Deletes each fragment unless it is stored under a higher generation. A restart may undo this.
    pub fn delete_copies(&self, scope: StripeScope, copies: &[CopyId]) {
        if self.is_read_only() {
            return;
        }
        let mut inventory = self.shared.inventory.lock();
        copies.iter().for_each(|&copy| inventory.remove_record(Record::Fragment { scope, copy }));
        drop(inventory);
        self.start_reclamation();
    }

    /// Deletes all fragments of a container. A restart may undo this.
    pub fn delete_container(&self, container: ContainerId) {
        if self.is_read_only() {
            return;
        }
        let scopes = self.shared.inventory.lock().fragments.list_scopes();
        for scope in scopes.into_iter().filter(|scope| scope.container == container) {
            // The lock is released after each page.
            while self.shared.inventory.lock().remove_fragment_page(scope) {}
        }
        self.shared.inventory.lock().damaged_fragments.retain(|(scope, _)| scope.container != container);
        self.start_reclamation();
    }

    fn start_reclamation(&self) {
        self.shared.signal_writer(|_| ());
        self.shared.space_changed.notify_waiters();
    }

    /// Returns whether a durable copy of the fragment exists.
    pub fn contains_fragment(&self, scope: StripeScope, fragment: FragmentId) -> bool {
        self.find_copy(scope, fragment).is_some()
    }

    /// Returns the durable copy of the fragment, if there is one.
    pub fn find_copy(&self, scope: StripeScope, fragment: FragmentId) -> Option<CopyId> {
        let inventory = (!self.are_fragments_hidden()).then(|| self.shared.inventory.lock())?;
        Some(inventory.fragments.get_copy(scope, fragment)?.id)
    }

    /// Like [`Self::contains_fragment`], but a copy that is known to be damaged does not count.
    pub fn contains_intact_fragment(&self, scope: StripeScope, fragment: FragmentId) -> bool {
        let inventory = self.shared.inventory.lock();
        !self.are_fragments_hidden()
            && inventory.fragments.get_copy(scope, fragment).is_some_and(|copy| copy.location.span.length > 0)
            && !inventory.damaged_fragments.contains(&(scope, fragment))
    }

    /// Durably records that the stored copy of a fragment, if any, is damaged, until it is stored again or deleted.
    /// After an error, a restart may forget that.
    pub async fn record_damage(&self, scope: StripeScope, fragment: FragmentId) -> Result<()> {
        if !self.shared.inventory.lock().mark_damaged(scope, fragment) || self.is_read_only() {
            return Ok(());
        }
        let (sender, receiver) = oneshot::channel();
        self.shared.signal_writer(|queues| {
            queues.stop_reason.clone().map_or_else(|| self.shared.check_access(), Err)?;
            let callback_id = queues.store_callbacks.add_callback(Box::new(move |result| _ = sender.send(result)));
            queues.damage_requests.push(((scope, fragment), callback_id));
            Ok::<_, Error>(())
        })?;
        receiver.await.unwrap_or_else(|_| Err(Error::Io("the storage writer thread panicked".to_owned())))
    }

    /// Undoes [`Self::record_damage`] for a fragment that has passed a later check.
    pub fn clear_damage(&self, scope: StripeScope, fragment: FragmentId) {
        let was_damaged = self.shared.inventory.lock().damaged_fragments.remove(&(scope, fragment));
        if was_damaged {
            self.shared.signal_writer(|_| ());
        }
    }

    /// Returns how many fragments compaction has found missing from their files since the target was opened.
    pub fn get_lost_fragment_count(&self) -> u64 {
        self.shared.inventory.lock().lost_fragment_count
    }

    /// Returns the scopes with at least one fragment, in ascending order.
    pub fn list_scopes(&self) -> Vec<StripeScope> {
        if self.are_fragments_hidden() { Vec::new() } else { self.shared.inventory.lock().fragments.list_scopes() }
    }

    /// Returns the durable copies of a scope, in ascending order.
    pub fn list_copies(&self, scope: StripeScope) -> Vec<CopyId> {
        self.iter_copies(scope, Generation(0)).collect()
    }

    /// Like [`Self::list_copies`], from `first_generation` on. It reads the index in batches, so it returns each copy
    /// that exists throughout, and perhaps others.
    pub fn iter_copies(&self, scope: StripeScope, first_generation: Generation) -> impl Iterator<Item = CopyId> {
        let mut after = None;
        let read_batch = move || {
            let inventory = (!self.are_fragments_hidden()).then(|| self.shared.inventory.lock())?;
            let copies = Vec::from_iter(
                inventory.fragments.iter_copies(scope, first_generation, after).take(LISTED_COPY_COUNT_MAX),
            );
            after = Some(copies.last()?.fragment);
            Some(copies)
        };
        std::iter::from_fn(read_batch).flatten()
    }

    /// Queues replica writes, and calls `on_durable` once they and all earlier ones are durable. It is never called if
    /// the target fails first.
    ///
    /// This never blocks and is never refused for space, so the caller bounds its outstanding writes and follows
    /// [`Self::get_log_level`]. An `Append` to a replica that does not exist is ignored.
    pub fn write_replicas(&self, writes: Vec<(ReplicaKey, ReplicaWrite)>, on_durable: impl FnOnce() + Send + 'static) {
        let writes = writes.into_iter().map(|(key, write)| ReplicaRequest::Write(key, write));
        let writes = writes.inspect(|write| {
            self.shared.queued_record_bytes.fetch_add(write.get_record_bytes(), Ordering::Relaxed);
        });
        let mut requests = writes.chain([ReplicaRequest::Notify(Box::new(on_durable))]);
        self.shared.queue_writes(|queues| {
            if queues.stop_reason.is_none() {
                queues.replica_requests.extend(&mut requests);
            }
        });
    }

    /// Reads all replicas, and returns those whose stored bytes are damaged. A new checkpoint repairs one.
    /// It also starts to replace the superblock, the head, and each segment whose header or summary is damaged.
    pub async fn verify_replicas(&self) -> Vec<ReplicaKey> {
        if self.is_writable() { scrub::verify_replicas(&self.shared).await } else { Vec::new() }
    }

    /// Returns whether records still have to be moved out of segments that [`Self::verify_replicas`] found damaged.
    pub fn has_damaged_segments(&self) -> bool {
        self.is_open() && self.shared.inventory.lock().segments.damaged_count > 0
    }

    /// Returns the random id that the directory got when it was formatted.
    pub fn get_directory_id(&self) -> u64 {
        self.directory_id
    }

    /// Returns the server whose data the directory holds, if it names one.
    pub fn get_owner(&self) -> Option<DirectoryOwner> {
        self.shared.owner.lock().clone()
    }

    /// Returns whether the directory has named an owner, and has lost that name to damage. One of disk format 4 never had it.
    pub fn is_owner_damaged(&self) -> bool {
        self.had_owner_file && self.get_owner().is_none()
    }

    /// Sets the directory's owner. That becomes durable before any later write.
    pub fn assign_owner(&self, owner: &DirectoryOwner) {
        *self.shared.owner.lock() = Some(owner.clone());
        self.shared.signal_writer(|_| ());
    }

    /// Returns whether all intact files had the directory's id when the target was opened.
    pub fn was_directory_consistent(&self) -> bool {
        self.was_consistent
    }

    /// Returns the space and I/O counters. `available_bytes` is what client fragments may still use.
    pub fn get_status(&self) -> StorageStatus {
        let space = self.shared.get_space();
        let (available_bytes, log_level) = match self.is_read_only() {
            true => (0, UsageLevel::Available),
            false => (space.get_available_bytes(Priority::Client), space.get_log_level()),
        };
        let is_full = available_bytes <= STORED_FRAGMENT_BYTES_MAX as u64 || log_level > UsageLevel::Available;
        let counters = &self.shared.disk.counters;
        let inventory = self.shared.inventory.lock();
        StorageStatus {
            fragment_count: inventory.fragments.fragment_count,
            stored_bytes: inventory.fragments.stored_bytes,
            used_bytes: inventory.segments.used_bytes,
            available_bytes,
            log_bytes: space.replica_bytes,
            log_level,
            full_target_count: is_full.into(),
            device_write_bytes: counters.write_bytes.load(Ordering::Relaxed),
            device_read_bytes: counters.read_bytes.load(Ordering::Relaxed),
            device_read_count: counters.read_count.load(Ordering::Relaxed),
            sync_count: counters.sync_count.load(Ordering::Relaxed),
            commit_latency_microseconds: self.shared.commit_latency_microseconds.load(Ordering::Relaxed),
        }
    }

    /// Has the writer thread pass the duration of each group commit to `record_duration`. Only the first call counts.
    pub fn observe_commits(&self, record_duration: impl Fn(Duration) + Send + Sync + 'static) {
        self.shared.commit_observer.get_or_init(|| Box::new(record_duration));
    }

    /// Returns how urgently old versions should be dropped: moderately below 40% available, severely below 15%.
    pub fn get_retention_pressure(&self) -> RetentionPressure {
        if self.is_writable() { self.shared.get_space().get_retention_pressure() } else { RetentionPressure::None }
    }

    /// Returns which commits the groups with a replica on this target may still admit.
    pub fn get_log_level(&self) -> UsageLevel {
        self.shared.get_space().get_log_level()
    }

    /// Like [`Self::get_log_level`], but `Scarce` while containers with a quota must leave the log space to others.
    pub fn get_admission_level(&self) -> UsageLevel {
        self.shared.get_space().get_admission_level()
    }

    /// Returns how long the current write has made no progress, or zero if there is none.
    pub fn get_stall_duration(&self) -> Duration {
        self.shared.busy_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Returns the totals from which the speed of the device follows.
    pub fn get_device_counters(&self) -> DeviceCounters {
        self.shared.get_device_counters()
    }

    /// Returns whether a model sets the speed of the device, which other targets on its file system then do not affect.
    pub fn is_device_modelled(&self) -> bool {
        #[cfg(feature = "discarding-device")]
        return self.shared.disk.limited_device.is_some();
        #[cfg(not(feature = "discarding-device"))]
        false
    }

    /// Repeats the operation that `cause` concerns on a temporary file, until `on_transfer`, which gets the length of
    /// each, returns false. It blocks.
    pub fn run_probing_load(&self, cause: SlowCause, on_transfer: &mut dyn FnMut(usize) -> bool) -> Result<()> {
        let disk = &self.shared.disk;
        crate::speed::run_probing_load(disk, cause, on_transfer)
            .map_err(|error| describe_io_error("measure the device of", &disk.path, error))
    }

    /// Returns the expected duration of the commit in progress, or zero unless many callers share the commits.
    pub fn get_expected_commit_duration(&self) -> Duration {
        Duration::from_micros(self.shared.expected_commit_microseconds.load(Ordering::Relaxed))
    }

    /// Returns the failed write or `fdatasync` that stopped the target. Reads still work afterwards.
    pub fn get_failure(&self) -> Option<Error> {
        self.shared.failure.borrow().clone()
    }

    /// Waits until the target stops, and returns the cause.
    pub async fn wait_for_failure(&self) -> Error {
        let mut receiver = self.shared.failure.subscribe();
        let failure = receiver.wait_for(Option::is_some).await.ok().and_then(|failure| failure.clone());
        failure.expect("`self` keeps the sender alive")
    }
}

#[cfg(any(test, feature = "fault-injection"))]
impl Target {
    /// Acknowledges writes without `fdatasync`, so that a checker can show that it detects the loss after a power cut.
    pub fn set_sync_skipped(&self, is_skipped: bool) {
        self.shared.disk.faults.is_sync_skipped.store(is_skipped, Ordering::Relaxed);
    }

    /// Blocks every write, like a hung disk, until it is called with `false`. Dropping a stalled target blocks too.
    pub fn set_stalled(&self, is_stalled: bool) {
        self.shared.disk.faults.set_stalled(is_stalled);
    }
}

fn validate_options(options: &TargetOptions, tuning: &Tuning) -> Result<()> {
    let problem = if let Some(capacity_bytes) = options.capacity_bytes.filter(|&bytes| bytes < CAPACITY_BYTES_MIN) {
        format!("capacity_bytes={capacity_bytes} is below the minimum of {CAPACITY_BYTES_MIN} per target")
    } else if !is_segment_size_valid(tuning.segment_bytes_max.into()) || tuning.batch_bytes_max < SEGMENT_BYTES_MIN {
        format!("segment_bytes_max must be a power of two, and it and batch_bytes_max at least 2 MiB: {tuning:?}")
    } else {
        return Ok(());
    };
    Err(Error::InvalidArgument(problem))
}

/// Splits ascending `spans` into those that share a device request.
fn split_runs(spans: &[Span]) -> impl Iterator<Item = &[Span]> {
    spans.chunk_by(|left, right| right.start - left.get_end() <= MERGE_GAP_BYTES_MAX)
}

/// Converts ranges of a fragment to non-empty spans of its segment.
fn locate_ranges(stored: Span, ranges: &[Span]) -> Result<SmallVec<[Span; 2]>> {
    let whole = [Span::from_bounds(0, stored.length)];
    let mut spans = SmallVec::new();
    let mut previous_end = 0;
    for range in if ranges.is_empty() { &whole } else { ranges } {
        if range.start < previous_end || range.get_end() > stored.length {
            return Err(Error::InvalidArgument(format!(
                "{range:?} must start at or after {previous_end} and end inside the fragment's {} bytes",
                stored.length
            )));
        }
        previous_end = range.get_end();
        if range.length > 0 {
            spans.push(Span { start: stored.start + range.start, length: range.length });
        }
    }
    Ok(spans)
}
