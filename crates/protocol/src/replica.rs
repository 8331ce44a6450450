//! Configurations of index replicas, and the records that a target stores for them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{GroupId, MapVersion, Rope, ServerInstance};

/// Count of a group's index replicas, while that many servers are up.
pub const INDEX_REPLICA_COUNT: usize = 4;
/// Upper bound of an encoded log entry, and so of one part of a commit. It keeps every message between replicas below
/// the transport's limit.
pub const LOG_ENTRY_BYTES_MAX: usize = 16 << 20;

/// Identifies one attempt to install a group's index on a set of replicas.
///
/// A map version has one leader instance per group, so ids are unique. The default precedes every configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConfigurationId {
    /// The map under which the leader started the attempt.
    pub map_version: MapVersion,
    /// Ascending within that leader instance.
    pub attempt: u32,
}

/// The replicas that hold a group's log. The default, with no replicas, is a group that has never served.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupConfiguration {
    /// The id.
    pub id: ConfigurationId,
    /// The leader, then its backups.
    pub replicas: Vec<ServerInstance>,
}

/// Names the durable state of one index replica on a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaKey {
    /// The group.
    pub group: GroupId,
    /// The configuration.
    pub configuration: ConfigurationId,
}

/// A change to a replica's durable state. A target makes changes durable in submission order, each atomically.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplicaWrite {
    /// Creates the replica, or replaces its checkpoint and all its records.
    Checkpoint(Rope),
    /// Replaces the checkpoint and the records so far with a checkpoint that has the same meaning. It takes effect at
    /// any later time or never, so no write waits for it.
    Compact(Rope),
    /// Adds a record after the checkpoint.
    Append(Bytes),
    /// Deletes the replica.
    Remove,
}

impl ReplicaWrite {
    /// Returns the count of bytes that it stores.
    pub fn get_length(&self) -> usize {
        match self {
            Self::Checkpoint(image) | Self::Compact(image) => image.get_length(),
            Self::Append(record) => record.len(),
            Self::Remove => 0,
        }
    }
}

/// A replica's durable state after a restart. A replica with any corrupt or missing part is not recovered at all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveredReplica {
    /// The replica.
    pub key: ReplicaKey,
    /// The last checkpoint.
    pub checkpoint: Bytes,
    /// The records after it, in order.
    pub records: Vec<Bytes>,
}
