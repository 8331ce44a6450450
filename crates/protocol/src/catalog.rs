//! Containers, snapshots and revoked credentials.

mod container_map;
mod encoded_options;
mod snapshot_kind;
mod snapshot_times;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use container_map::ContainerMap;
pub use snapshot_kind::*;

use crate::{
    CatalogVersion, Claims, Compression, ContainerId, CredentialId, CredentialRecord, Epoch, Quota, Redundancy,
};

/// Upper bound of the length of a container, snapshot or array name.
pub const NAME_BYTES_MAX: usize = 1024;
/// What a container or snapshot takes in the catalog besides its name.
pub const CATALOG_ENTRY_OVERHEAD_BYTES: u64 = 64;
/// How long unpinned epochs stay readable by default.
pub const DEFAULT_HISTORY_WINDOW: Duration = Duration::from_secs(10);

/// The settings of a container.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "encoded_options::EncodedOptions", into = "encoded_options::EncodedOptions")]
pub struct ContainerOptions {
    /// The widest stripe.
    pub redundancy: Redundancy,
    /// How long overwritten versions stay readable without a snapshot, unless space or memory is short.
    pub history_window: Duration,
    /// A write with fewer bytes than this is stored as copies, one more than the parities, and aggregation encodes it later, as in DAOS.
    ///
    /// A replicated write takes 3 messages instead of 18, and its degraded reads need no decoding. It is off (zero) by
    /// default because such a write takes three times its size in disk bandwidth, and is then read and written again.
    /// Turn it on if small writes are limited by processor time rather than by disks, or are soon overwritten.
    /// `journal/replicate-then-encode.md` has the measurements.
    pub replicate_below_bytes: u32,
    /// How the values of checkpoints are compressed, unless a variable has a setting of its own.
    pub compression: Compression,
}

impl ContainerOptions {
    /// Returns the redundancy with which a client stores a write of `byte_count` bytes.
    pub fn choose_redundancy(&self, byte_count: usize) -> Redundancy {
        if byte_count < self.replicate_below_bytes as usize {
            self.redundancy.limit_data_count(1)
        } else {
            self.redundancy
        }
    }
}

impl Default for ContainerOptions {
    fn default() -> Self {
        Self {
            redundancy: Redundancy::default(),
            history_window: DEFAULT_HISTORY_WINDOW,
            replicate_below_bytes: 0,
            compression: Compression::default(),
        }
    }
}

/// How short a server is of space or index memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum RetentionPressure {
    /// Every history window holds.
    #[default]
    None,
    /// History windows up to the default end early. A longer one was chosen on purpose, so it still holds.
    Moderate,
    /// Every history window ends early.
    Severe,
}

impl RetentionPressure {
    /// Returns whether the horizon of a container with `options` may ignore its history window.
    pub fn overrides_history_window(self, options: ContainerOptions) -> bool {
        self >= if options.history_window > DEFAULT_HISTORY_WINDOW { Self::Severe } else { Self::Moderate }
    }
}

/// A named, pinned epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "snapshot_times::EncodedSnapshot", into = "snapshot_times::EncodedSnapshot")]
pub struct Snapshot {
    /// Unique in its container.
    pub name: String,
    /// The pinned epoch.
    pub epoch: Epoch,
    /// The pool time, which counts from 1970, after which the snapshot is deleted.
    pub expiry_time: Option<Duration>,
    /// The median of the servers' wall clocks at its creation, since 1970. `None` before disk format 6.
    pub creation_time_seconds: Option<u64>,
    /// Whether an administrator named it, so that no container's credential can delete it. False before disk format 6.
    pub is_protected: bool,
}

/// The epochs of a container that must stay readable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// The catalog version that last changed `horizon` or `pins`.
    pub version: CatalogVersion,
    /// Every epoch at or above this is readable. It never decreases, and no new epoch is pinned below it.
    pub horizon: Epoch,
    /// The pinned epochs, ascending and distinct.
    pub pins: Vec<Epoch>,
}

impl Retention {
    /// Returns whether a read at `epoch` is still possible.
    pub fn is_readable(&self, epoch: Epoch) -> bool {
        epoch >= self.horizon || self.pins.binary_search(&epoch).is_ok()
    }
}

/// A container, as the pool service records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContainerRecord {
    /// The id.
    pub id: ContainerId,
    /// Unique in the pool.
    pub name: String,
    /// The settings.
    pub options: ContainerOptions,
    /// The snapshots, in creation order. The versions of a record share them.
    pub snapshots: Vec<Arc<Snapshot>>,
    /// The horizon and pins.
    pub retention: Retention,
}

/// Returns the highest parity count of `records`, and at least that of the default redundancy.
pub fn find_parity_count_max<'a>(records: impl IntoIterator<Item = &'a Arc<ContainerRecord>>) -> usize {
    records
        .into_iter()
        .map(|record| record.options.redundancy.parity_count.into())
        .fold(crate::PARITY_COUNT_MIN, usize::max)
}

/// The pool service's state that every server caches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The version.
    pub version: CatalogVersion,
    /// The highest container id that was ever assigned.
    pub last_container: ContainerId,
    /// The existing containers.
    pub containers: ContainerMap<Arc<ContainerRecord>>,
    /// Credentials that servers refuse.
    pub revoked_credentials: BTreeSet<CredentialId>,
    /// The quotas of the containers that have one. They are stored separately, because disk format 3 has none.
    #[serde(skip)]
    pub quotas: Arc<BTreeMap<ContainerId, Quota>>,
    /// The registered credentials. They are stored separately too.
    #[serde(skip)]
    pub credentials: Arc<BTreeMap<CredentialId, CredentialRecord>>,
}

impl Catalog {
    /// Returns whether the register has exactly this credential. Servers accept no other.
    pub fn is_registered(&self, claims: &Claims, issuer: Option<CredentialId>) -> bool {
        self.credentials.get(&claims.id).is_some_and(|record| (&record.claims, record.issuer) == (claims, issuer))
    }

    /// Returns whether `container` existed and was deleted. An id above `last_container` may be newer than this copy.
    pub fn is_deleted(&self, container: ContainerId) -> bool {
        container <= self.last_container && !self.containers.contains_key(&container)
    }
}

/// A part of the catalog with bounds of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogClass {
    /// Container records.
    Containers,
    /// Checkpoints, their pins and their candidates.
    Checkpoints,
    /// Snapshots that writers named.
    Snapshots,
    /// Leases of credentials that may write, such as a restarting job's.
    Leases,
    /// Snapshots that read-only credentials named.
    ReadOnlySnapshots,
    /// Leases of read-only credentials.
    ReadOnlyLeases,
}

impl CatalogClass {
    /// Every class.
    pub const ALL: [Self; 6] = [
        Self::Containers,
        Self::Checkpoints,
        Self::Snapshots,
        Self::Leases,
        Self::ReadOnlySnapshots,
        Self::ReadOnlyLeases,
    ];
}

/// How much of one bound of the catalog is used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogUsage {
    /// The entries that count.
    pub class: CatalogClass,
    /// The name of the container whose share this is. `None` for the whole pool.
    pub container: Option<String>,
    /// The size of the entries.
    pub used_bytes: u64,
    /// An entry that would exceed this is refused.
    pub limit_bytes: u64,
}

impl CatalogUsage {
    /// Returns whether an entry with the longest name would be refused.
    pub fn is_full(&self) -> bool {
        self.limit_bytes.saturating_sub(self.used_bytes) < 2 * NAME_BYTES_MAX as u64 + CATALOG_ENTRY_OVERHEAD_BYTES
    }
}

impl fmt::Display for CatalogUsage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let entries = match self.class {
            CatalogClass::Containers => "containers",
            CatalogClass::Checkpoints => "checkpoints and pins",
            CatalogClass::Snapshots => "named snapshots",
            CatalogClass::Leases => "reader leases",
            CatalogClass::ReadOnlySnapshots => "snapshots of read-only credentials",
            CatalogClass::ReadOnlyLeases => "reader leases of read-only credentials",
        };
        let scope = self.container.as_ref().map_or("the pool".to_owned(), |name| format!("container {name:?}"));
        write!(formatter, "{entries} in {scope:.200} use {} of {} catalog bytes", self.used_bytes, self.limit_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_severe_pressure_overrides_a_long_history_window() {
        let long = ContainerOptions { history_window: Duration::from_secs(3600), ..Default::default() };
        let list_overrides = |options| {
            [RetentionPressure::None, RetentionPressure::Moderate, RetentionPressure::Severe]
                .map(|level| level.overrides_history_window(options))
        };
        assert_eq!(list_overrides(ContainerOptions::default()), [false, true, true]);
        assert_eq!(list_overrides(long), [false, false, true]);
    }
}
