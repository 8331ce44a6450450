//! The index memory of a server, which its hosts share.

use std::sync::atomic::{AtomicU64, Ordering};

use epochstore_protocol::{RetentionPressure, UsageLevel};

use crate::state::GroupState;

/// The reserve above the limit is this fraction of it.
const RESERVE_DIVISOR: u64 = 4;
/// The last part of the limit, in which the memory is scarce, is this fraction of it.
const SCARCE_DIVISOR: u64 = 4;
/// Inline stripes may take the lowest of these shares of the memory limit and of a target's available space, and this size.
const INLINE_MEMORY_DIVISOR: u64 = 16;
const INLINE_SPACE_DIVISOR: u64 = 128;
const INLINE_BYTES_MAX: u64 = 64 << 20;
/// Applies until the available space is known.
const INLINE_BYTES_INITIAL: u64 = 256 << 10;
/// The memory of one entry in a target's fragment index, with its share of the segment table.
const FRAGMENT_ENTRY_BYTES: u64 = 16;
/// The memory of one client record or result in a deduplication table.
const OUTCOME_BYTES: u64 = 64;

impl GroupState {
    pub fn estimate_memory_bytes(&self) -> u64 {
        // The count comes from an image, which may be damaged.
        let outcome_count = u32::try_from(self.outcomes.get_size()).unwrap_or(u32::MAX);
        self.index.get_memory_bytes() as u64 + u64::from(outcome_count) * OUTCOME_BYTES
    }
}

/// The estimated memory of a server's index replicas and fragment indexes, and its limit.
#[derive(Debug)]
pub struct MemoryBudget {
    limit_bytes: u64,
    replica_bytes: AtomicU64,
    pending_bytes: AtomicU64,
    fragment_count: AtomicU64,
    /// The part of `replica_bytes` that the payloads of inline stripes take.
    inline_bytes: AtomicU64,
    /// The part of `replica_bytes` that records the deletions of containers with a share.
    deletion_bytes: AtomicU64,
    available_space_bytes: AtomicU64,
}

impl MemoryBudget {
    /// Returns an unused budget.
    pub fn new(limit_bytes: u64) -> Self {
        Self {
            limit_bytes,
            replica_bytes: AtomicU64::new(0),
            pending_bytes: AtomicU64::new(0),
            fragment_count: AtomicU64::new(0),
            inline_bytes: AtomicU64::new(0),
            deletion_bytes: AtomicU64::new(0),
            available_space_bytes: AtomicU64::new(INLINE_BYTES_INITIAL * INLINE_SPACE_DIVISOR),
        }
    }

    /// Returns the usage from which commits of new data are refused.
    pub fn get_limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// Returns the estimated usage.
    pub fn get_used_bytes(&self) -> u64 {
        self.replica_bytes.load(Ordering::Relaxed) + self.fragment_count.load(Ordering::Relaxed) * FRAGMENT_ENTRY_BYTES
    }

    /// Returns the usage that admission counts. No share refuses a deletion, so what those add beyond the start of the
    /// scarce part must not refuse other containers. It is bounded by the entries that the shares have admitted.
    fn get_counted_bytes(&self) -> u64 {
        let used_bytes = self.get_used_bytes();
        let excess_bytes = used_bytes.saturating_sub(self.limit_bytes - self.limit_bytes / SCARCE_DIVISOR);
        used_bytes - excess_bytes.min(self.deletion_bytes.load(Ordering::Relaxed))
    }

    /// Returns the part of the estimated usage that the index replicas have.
    pub fn get_replica_bytes(&self) -> u64 {
        self.replica_bytes.load(Ordering::Relaxed)
    }

    /// Records how many fragments the server's targets store.
    pub fn set_fragment_count(&self, fragment_count: u64) {
        self.fragment_count.store(fragment_count, Ordering::Relaxed);
    }

    /// Records the available bytes of the server's fullest target.
    pub fn set_available_space(&self, available_bytes: u64) {
        self.available_space_bytes.store(available_bytes, Ordering::Relaxed);
    }

    pub(crate) fn get_available_space(&self) -> u64 {
        self.available_space_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether another inline stripe is admitted. The bound is far below every limit, so that inline stripes
    /// never cause the refusal of a write that stores fragments.
    pub(crate) fn has_inline_capacity(&self) -> bool {
        let bytes_max = (self.limit_bytes / INLINE_MEMORY_DIVISOR)
            .min(INLINE_BYTES_MAX)
            .min(self.get_available_space() / INLINE_SPACE_DIVISOR);
        self.inline_bytes.load(Ordering::Relaxed) + self.get_pending_bytes() < bytes_max
            && self.get_retention_pressure() == RetentionPressure::None
    }

    /// Returns which history windows must end early, so that overwritten versions do not cause refusals.
    pub fn get_retention_pressure(&self) -> RetentionPressure {
        match self.get_used_bytes() {
            used_bytes if used_bytes >= self.limit_bytes / 8 * 7 => RetentionPressure::Severe,
            used_bytes if used_bytes >= self.limit_bytes / 2 => RetentionPressure::Moderate,
            _ => RetentionPressure::None,
        }
    }

    /// Returns what is left of the limit and the reserve.
    pub(crate) fn get_unused_bytes(&self) -> u64 {
        self.limit_bytes.saturating_add(self.limit_bytes / RESERVE_DIVISOR).saturating_sub(self.get_counted_bytes())
    }

    /// Returns what is left below the middle of the scarce part. No single update of a large container with a quota passes that.
    pub(crate) fn get_unreserved_bytes(&self) -> u64 {
        (self.limit_bytes - self.limit_bytes / SCARCE_DIVISOR / 2).saturating_sub(self.get_used_bytes())
    }

    /// Returns what is left of the scarce part of the limit.
    pub(crate) fn get_scarce_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(self.get_counted_bytes()).min(self.limit_bytes / SCARCE_DIVISOR)
    }

    pub(crate) fn get_level(&self) -> UsageLevel {
        if self.get_used_bytes() < self.limit_bytes - self.limit_bytes / SCARCE_DIVISOR {
            UsageLevel::Available
        } else if self.get_counted_bytes() < self.limit_bytes {
            UsageLevel::Scarce
        } else if self.get_unused_bytes() > 0 {
            UsageLevel::Exhausted
        } else {
            UsageLevel::ReserveExhausted
        }
    }

    /// Returns the memory that the entries in flight in the server's led groups will take.
    pub(crate) fn get_pending_bytes(&self) -> u64 {
        self.pending_bytes.load(Ordering::Relaxed)
    }

    /// Replaces a group's share, `charge`, with `current`.
    pub(crate) fn update_charge(&self, charge: &mut MemoryCharge, current: MemoryCharge) {
        let previous = std::mem::replace(charge, current);
        // A wrapping addition subtracts if the share has shrunk.
        self.replica_bytes.fetch_add(current.replica_bytes.wrapping_sub(previous.replica_bytes), Ordering::Relaxed);
        self.inline_bytes.fetch_add(current.inline_bytes.wrapping_sub(previous.inline_bytes), Ordering::Relaxed);
        self.deletion_bytes.fetch_add(current.deletion_bytes.wrapping_sub(previous.deletion_bytes), Ordering::Relaxed);
        self.pending_bytes.fetch_add(current.pending_bytes.wrapping_sub(previous.pending_bytes), Ordering::Relaxed);
    }
}

/// One group's share of a [`MemoryBudget`].
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct MemoryCharge {
    pub replica_bytes: u64,
    pub inline_bytes: u64,
    pub deletion_bytes: u64,
    pub pending_bytes: u64,
}
