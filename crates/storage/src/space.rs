//! Space policy: which fragments are admitted, how large a new segment is, and how eagerly space is reclaimed.
//!
//! Two limits apply, the configured capacity and the file system's free space, which other servers may share. Each has
//! a reserve: a fixed part, and room to write every replica again. Client fragments leave all of it and maintenance
//! fragments half of it. Replica records and compaction are never refused here, because deleting data needs both.
//! Instead, group leaders refuse the commits that grow their state once [`Space::get_log_level`] says so.

use epochstore_protocol::{FRAGMENT_BYTES_MAX, RetentionPressure, UsageLevel};

use crate::disk::FileSystemSpace;
use crate::format::SEGMENT_BYTES_MIN;
use crate::options::{Priority, Tuning};

/// The lowest capacity that leaves room for data beside the reserve.
pub const CAPACITY_BYTES_MIN: u64 = 2 * RESERVE_BYTES_MIN;
const RESERVE_BYTES_MIN: u64 = 4 * SEGMENT_BYTES_MIN as u64;
const RESERVE_DIVISOR: u64 = 32;
const FILE_SYSTEM_RESERVE_BYTES_MIN: u64 = 32 << 20;
const FILE_SYSTEM_RESERVE_BYTES_MAX: u64 = 2 << 30;
/// The part of a file system's reserve that never becomes free segments, because the pool service's files need it.
const UNALLOCATED_BYTES_MIN: u64 = FILE_SYSTEM_RESERVE_BYTES_MIN / 2;
/// Upper bound of the estimated count of targets on one file system.
const SHARING_TARGET_COUNT_MAX: u64 = 32;
/// A file system with room for this many times a target's data is not short because of a pool, however full it is.
const FILE_SYSTEM_SHARE_DIVISOR: u64 = 256;
/// A pool that keeps two checkpoints and is 70% full while it writes a third must have freed the oldest by then.
const SHORT_AVAILABLE_PERCENT: u64 = 40;
const HIGH_PRESSURE_AVAILABLE_PERCENT: u64 = 15;
/// A new segment is at most this fraction of a limit, so that space is freed in small steps.
const SEGMENT_LIMIT_DIVISOR: u64 = 64;
/// The smallest segment that the largest fragments fill to 7/8. Only three fit into the next smaller one, which is 3/4.
const DENSE_SEGMENT_BYTES: u64 = 8 * FRAGMENT_BYTES_MAX as u64;
// Compaction needs room for two segments in the reserve.
const _: () = assert!(2 * DENSE_SEGMENT_BYTES <= RESERVE_BYTES_MIN);

/// How urgently dead bytes must be reclaimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    Low,
    High,
    /// Client fragments are about to be refused.
    Critical,
}

impl Pressure {
    /// Returns the live share below which a segment is compacted.
    pub fn get_live_percent_max(self) -> u64 {
        match self {
            Self::Low => 40,
            Self::High => 70,
            Self::Critical => 90,
        }
    }

    /// Returns by how much the compaction delay is shortened.
    pub fn get_delay_divisor(self) -> u32 {
        match self {
            Self::Low => 1,
            Self::High => 10,
            Self::Critical => 200,
        }
    }
}

/// A target's space at one instant.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub capacity_bytes: Option<u64>,
    pub file_system: FileSystemSpace,
    /// Segments in use.
    pub used_bytes: u64,
    /// Admitted fragments and replica records that are not written yet.
    pub queued_bytes: u64,
    /// The part of `used_bytes` that the head has left, or that compaction frees under critical pressure.
    pub reclaimable_bytes: u64,
    /// Free segments.
    pub free_bytes: u64,
    /// Live and queued replica records.
    pub replica_bytes: u64,
}

/// The state of the capacity or of the file system.
struct Limit {
    remaining_bytes: u64,
    fixed_reserve_bytes: u64,
    replica_reserve_bytes: u64,
}

impl Space {
    /// A failover stores a replica's new image before it removes the old one, and the loss of two of six servers gives
    /// the others half as many replicas again. So the replicas must be able to triple.
    fn iter_limits(&self) -> impl Iterator<Item = Limit> {
        // The other targets on the file system need that room too. Their count is unknown, so all its files count as theirs.
        let file_system_used_bytes = self.file_system.total_bytes.saturating_sub(self.file_system.available_bytes);
        let target_count =
            (file_system_used_bytes / (self.used_bytes + self.free_bytes).max(1)).clamp(1, SHARING_TARGET_COUNT_MAX);
        let file_system = Limit {
            remaining_bytes: (self.file_system.available_bytes + self.free_bytes).saturating_sub(self.queued_bytes),
            fixed_reserve_bytes: self.get_file_system_reserve(),
            replica_reserve_bytes: (target_count + 1) * self.replica_bytes,
        };
        let capacity = self.capacity_bytes.map(|capacity| Limit {
            remaining_bytes: capacity.saturating_sub(self.used_bytes + self.queued_bytes),
            fixed_reserve_bytes: (capacity / RESERVE_DIVISOR).max(RESERVE_BYTES_MIN),
            replica_reserve_bytes: 2 * self.replica_bytes,
        });
        capacity.into_iter().chain([file_system])
    }

    /// Returns how many more bytes of fragments with `priority` are admitted.
    pub fn get_available_bytes(&self, priority: Priority) -> u64 {
        let divisor = if priority == Priority::Client { 1 } else { 2 };
        let get_available = |limit: Limit| {
            limit.remaining_bytes.saturating_sub((limit.fixed_reserve_bytes + limit.replica_reserve_bytes) / divisor)
        };
        self.iter_limits().map(get_available).min().unwrap_or(0)
    }

    /// Returns which commits the replicas on this target can store.
    ///
    /// Commits may use a quarter of the fixed reserve, so that every admitted fragment can be committed. Dead records
    /// count only if compaction is so far behind that it would run out of segments.
    pub fn get_log_level(&self) -> UsageLevel {
        let get_level = |limit: Limit| {
            let (remaining, eighth) = (limit.remaining_bytes, limit.fixed_reserve_bytes / 8);
            let obtainable = remaining + self.reclaimable_bytes;
            if remaining < 2 * eighth || obtainable < 3 * eighth + limit.replica_reserve_bytes / 2 {
                UsageLevel::ReserveExhausted
            } else if remaining < 3 * eighth || obtainable < 6 * eighth + limit.replica_reserve_bytes {
                UsageLevel::Exhausted
            } else {
                UsageLevel::Available
            }
        };
        self.iter_limits().map(get_level).max().unwrap_or_default()
    }

    /// Like [`Self::get_log_level`], but `Scarce` once the replicas and their reserve have a third of the space that
    /// fragments leave. A log doubles before its next image, and then still leaves a third.
    pub fn get_admission_level(&self) -> UsageLevel {
        let is_scarce = |limit: Limit| {
            let available_bytes =
                limit.remaining_bytes.saturating_sub(limit.fixed_reserve_bytes + limit.replica_reserve_bytes);
            available_bytes < 2 * (self.replica_bytes + limit.replica_reserve_bytes)
        };
        let level_min = if self.iter_limits().any(is_scarce) { UsageLevel::Scarce } else { UsageLevel::Available };
        self.get_log_level().max(level_min)
    }

    /// Returns the part of the reserve that is kept as free segments, besides the spare file. A restart stores a new image
    /// of every replica before it removes the old one. In a full file system, or at an invisible quota,
    /// compaction must still be able to empty a segment.
    pub fn get_allocated_reserve(&self) -> u64 {
        let compaction_bytes = (self.used_bytes / 4).min(FILE_SYSTEM_RESERVE_BYTES_MIN);
        (2 * self.replica_bytes).max(compaction_bytes).saturating_sub(SEGMENT_BYTES_MIN.into())
    }

    /// Returns the most live bytes that compaction may copy out of one segment. It leaves half of the spare file to
    /// replica records. `allocated_bytes` is the room in the head and the spare file.
    pub fn get_relocatable_bytes(&self, allocated_bytes: u64) -> u64 {
        let segment_bytes = u64::from(SEGMENT_BYTES_MIN);
        let allocatable_bytes = self.file_system.available_bytes / segment_bytes * segment_bytes;
        (allocated_bytes + self.free_bytes + allocatable_bytes).saturating_sub(segment_bytes / 2)
    }

    /// Returns by how much the free segments may grow. The other files must fit in the capacity too.
    pub fn get_unallocated_bytes(&self) -> u64 {
        let capacity_bytes = self.capacity_bytes.unwrap_or(u64::MAX);
        capacity_bytes
            .saturating_sub(self.used_bytes + self.free_bytes + RESERVE_BYTES_MIN)
            .min(self.file_system.available_bytes.saturating_sub(UNALLOCATED_BYTES_MIN))
    }

    fn get_file_system_reserve(&self) -> u64 {
        (self.file_system.total_bytes / RESERVE_DIVISOR)
            .clamp(FILE_SYSTEM_RESERVE_BYTES_MIN, FILE_SYSTEM_RESERVE_BYTES_MAX)
    }

    /// Returns whether other servers on the file system may need this target's free segments.
    pub fn is_file_system_full(&self) -> bool {
        self.file_system.available_bytes < 2 * self.get_file_system_reserve()
    }

    /// Returns how urgently old versions should be dropped.
    pub fn get_retention_pressure(&self) -> RetentionPressure {
        if self.get_pressure() >= Pressure::High {
            RetentionPressure::Severe
        } else if self.is_available_below(SHORT_AVAILABLE_PERCENT) {
            RetentionPressure::Moderate
        } else {
            RetentionPressure::None
        }
    }

    pub fn get_pressure(&self) -> Pressure {
        if self.get_available_bytes(Priority::Client)
            < (self.used_bytes / RESERVE_DIVISOR).max(SEGMENT_BYTES_MIN.into())
        {
            Pressure::Critical
        } else if self.is_available_below(HIGH_PRESSURE_AVAILABLE_PERCENT) {
            Pressure::High
        } else {
            Pressure::Low
        }
    }

    fn is_available_below(&self, percent: u64) -> bool {
        let file_system_threshold = (self.file_system.total_bytes / 100 * percent)
            .min(self.used_bytes.saturating_mul(FILE_SYSTEM_SHARE_DIVISOR));
        self.file_system.available_bytes + self.free_bytes < file_system_threshold
            || self
                .capacity_bytes
                .is_some_and(|capacity| self.get_available_bytes(Priority::Client) < capacity / 100 * percent)
    }

    /// Returns the size of a new segment file, a power of two. Large segments are faster, so it quadruples that of
    /// the head. After a start there is no head, so a target that writes little stays small.
    pub fn choose_segment_bytes(&self, head_bytes: u32, tuning: &Tuning) -> u32 {
        // Compaction cannot reclaim the end of a segment that is too short for a fragment. So a small capacity gets dense
        // segments too, once they are a small part of both the capacity and the data.
        let get_capacity_limit = |capacity: u64| {
            let dense_bytes = DENSE_SEGMENT_BYTES.min(capacity / RESERVE_DIVISOR).min(self.used_bytes / 4);
            dense_bytes.max(capacity / SEGMENT_LIMIT_DIVISOR)
        };
        let bytes = (4 * u64::from(head_bytes))
            .max(tuning.segment_bytes_min.into())
            .min(tuning.segment_bytes_max.into())
            .min(self.capacity_bytes.map_or(u64::MAX, get_capacity_limit))
            .min(self.file_system.available_bytes / SEGMENT_LIMIT_DIVISOR)
            .max(SEGMENT_BYTES_MIN.into());
        1 << bytes.ilog2()
    }
}
