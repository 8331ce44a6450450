//! The state that callers, the writer thread and read callbacks share. No code holds two of its locks at once.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use epochstore_protocol::{Error, Result};
use parking_lot::{Condvar, Mutex};
use tokio::sync::{Notify, Semaphore, watch};

use crate::access_state::AccessState;
use crate::damage_file::DamageRequest;
use crate::disk::{Disk, FileSystemSpace};
use crate::format::DirectoryOwner;
use crate::inventory::{Inventory, RecordRelocation};
use crate::options::Tuning;
use crate::read_only::WritePermission;
use crate::reader::Reader;
use crate::replica_queue::ReplicaRequest;
use crate::space::Space;
use crate::staging::{STAGING_BYTES_MIN, Staging, StoreCallbacks};

/// How long a measurement of the file system's free space is used. Other processes change it.
const FILE_SYSTEM_SPACE_LIFETIME: Duration = Duration::from_millis(50);

/// Work for the writer thread.
#[derive(Default)]
pub struct Queues {
    pub staging: Staging,
    pub store_callbacks: StoreCallbacks,
    /// Bounded by the callers, whose protocol limits the entries that are not yet durable.
    pub replica_requests: VecDeque<ReplicaRequest>,
    pub damage_requests: Vec<DamageRequest>,
    pub relocations: Vec<RecordRelocation>,
    /// Whether anything changed since the writer last looked.
    pub is_signaled: bool,
    /// With fewer [`Shared::staged_bytes`], the waiting writer could not start a batch.
    pub wakeup_staged_bytes: u64,
    /// Whether the writer must exit once the queues are empty.
    pub is_closing: bool,
    /// Set by the writer when it exits. Nothing is queued afterwards.
    pub stop_reason: Option<Error>,
}

/// Everything about an open target but the writer thread's private state.
pub struct Shared {
    pub tuning: Tuning,
    pub disk: Arc<Disk>,
    pub reader: Reader,
    pub access: AccessState,
    pub write_permission: WritePermission,
    /// The writer stores it before its next batch.
    pub owner: Mutex<Option<DirectoryOwner>>,
    pub inventory: Mutex<Inventory>,
    pub queues: Mutex<Queues>,
    pub work_queued: Condvar,
    /// The bytes that may still be staged. Stores wait for them in order, and one batch's end admits all that fit.
    pub staging_budget: Semaphore,
    /// The length of the fragments that are staged or being written.
    pub staged_bytes: AtomicU64,
    /// The length of the replica records that are not in a batch yet.
    pub queued_record_bytes: AtomicU64,
    /// Wakes the stores that wait for compaction.
    pub space_changed: Notify,
    /// Asks the writer to store the superblock again and to leave the head segment. The scrub sets it.
    pub is_renewal_requested: AtomicBool,
    /// Whether the file system refuses new segments. A quota or a lack of inodes does not show in its free space.
    pub is_allocation_refused: AtomicBool,
    /// Since when the writer has had work without completing any, or its oldest operation has run.
    pub busy_since: Mutex<Option<Instant>>,
    pub commit_latency_microseconds: AtomicU64,
    pub commit_observer: OnceLock<Box<dyn Fn(Duration) + Send + Sync>>,
    /// How long the commit in progress is expected to take, or zero if there are few callers.
    pub expected_commit_microseconds: AtomicU64,
    pub failure: watch::Sender<Option<Error>>,
    capacity_bytes: Option<u64>,
    file_system: Mutex<(Instant, FileSystemSpace)>,
}

impl Shared {
    pub fn new(
        disk: Arc<Disk>,
        reader: Reader,
        inventory: Inventory,
        write_permission: WritePermission,
        capacity_bytes: Option<u64>,
        tuning: Tuning,
    ) -> Result<Self> {
        Ok(Self {
            file_system: Mutex::new((Instant::now(), disk.measure_space()?)),
            tuning,
            disk,
            reader,
            access: AccessState::default(),
            write_permission,
            owner: Mutex::default(),
            inventory: Mutex::new(inventory),
            queues: Mutex::default(),
            work_queued: Condvar::new(),
            staging_budget: Semaphore::new(STAGING_BYTES_MIN),
            staged_bytes: AtomicU64::new(0),
            queued_record_bytes: AtomicU64::new(0),
            space_changed: Notify::new(),
            is_renewal_requested: AtomicBool::new(false),
            is_allocation_refused: AtomicBool::new(false),
            busy_since: Mutex::new(None),
            commit_latency_microseconds: AtomicU64::new(0),
            commit_observer: OnceLock::new(),
            expected_commit_microseconds: AtomicU64::new(0),
            failure: watch::Sender::new(None),
            capacity_bytes,
        })
    }

    /// Changes the queues and wakes the writer.
    pub fn signal_writer<T>(&self, update: impl FnOnce(&mut Queues) -> T) -> T {
        let mut queues = self.queues.lock();
        let result = update(&mut queues);
        queues.is_signaled = true;
        drop(queues);
        self.work_queued.notify_one();
        result
    }

    /// Like [`Self::signal_writer`] for the contents of a batch, but wakes the writer only if it can start one.
    pub fn queue_writes<T>(&self, update: impl FnOnce(&mut Queues) -> T) -> T {
        let mut queues = self.queues.lock();
        let result = update(&mut queues);
        if self.staged_bytes.load(Ordering::Relaxed) >= queues.wakeup_staged_bytes {
            queues.is_signaled = true;
            drop(queues);
            self.work_queued.notify_one();
        }
        result
    }

    pub fn get_space(&self) -> Space {
        let mut space = self.get_nominal_space();
        if self.is_allocation_refused.load(Ordering::Relaxed) {
            space.file_system.total_bytes -= std::mem::take(&mut space.file_system.available_bytes);
        }
        space
    }

    /// Returns the space as the file system reports it.
    pub fn get_nominal_space(&self) -> Space {
        let staged_bytes = self.staged_bytes.load(Ordering::Relaxed);
        let queued_record_bytes = self.queued_record_bytes.load(Ordering::Relaxed);
        let file_system = self.get_file_system_space(FILE_SYSTEM_SPACE_LIFETIME);
        let inventory = self.inventory.lock();
        Space {
            capacity_bytes: self.capacity_bytes,
            file_system,
            used_bytes: inventory.segments.used_bytes,
            queued_bytes: staged_bytes + queued_record_bytes,
            reclaimable_bytes: inventory.segments.reclaimable_bytes,
            free_bytes: inventory.segments.free_bytes,
            replica_bytes: inventory.replica_bytes + queued_record_bytes,
        }
    }

    /// Returns a measurement that is at most `age_max` old, or the last successful one.
    pub fn get_file_system_space(&self, age_max: Duration) -> FileSystemSpace {
        let mut cached = self.file_system.lock();
        if cached.0.elapsed() >= age_max && self.access.is_open() {
            *cached = (Instant::now(), self.disk.measure_space().unwrap_or(cached.1));
        }
        cached.1
    }
}
