//! Stored replicas that are decoded before their process has an incarnation.
//!
//! Groups wait for a server from the moment that it registers, so it replays its logs first.

use epochstore_index::GroupIndex;
use epochstore_protocol::{RecoveredReplica, ReplicaKey, ReplicaSummary, Result, Rope, ServerInstance};

use crate::api::HostOptions;
use crate::entry::{Entry, decode_prefix, split_record};
use crate::replica::Replica;

/// The state that a stored replica's image and records yield, or the reason why they yield none.
pub struct DecodedReplica {
    /// The key under which it is stored.
    pub key: ReplicaKey,
    pub(crate) result: Result<Replica>,
    has_served: bool,
}

impl DecodedReplica {
    /// Decodes the image of `recovered`, and applies the records that are known to be committed.
    pub fn new(recovered: &RecoveredReplica) -> Self {
        Self {
            key: recovered.key,
            has_served: has_served(recovered),
            result: Replica::recover(recovered, &create_replay_options()),
        }
    }

    /// Returns the servers that have a replica under the same configuration, or none if this one is invalid.
    pub fn list_replica_servers(&self) -> &[ServerInstance] {
        self.result.as_ref().map_or(&[], |replica| &replica.configuration.replicas)
    }

    /// Applies the last records too, which may be uncommitted.
    pub fn apply_all_records(self) -> Self {
        let apply_records =
            |mut replica: Replica| replica.apply_records(replica.get_end(), &create_replay_options()).map(|()| replica);
        Self { result: self.result.and_then(apply_records), ..self }
    }

    /// Returns `None` if the replica is invalid.
    pub fn get_index(&self) -> Option<&GroupIndex> {
        self.result.as_ref().ok().map(|replica| &replica.state.index)
    }

    /// Returns this replica's image with `index` instead of its own. Benchmarks build large states with it.
    pub fn replace_index(self, index: GroupIndex) -> Result<Rope> {
        let mut replica = self.apply_all_records().result?;
        replica.state.index = index;
        Ok(replica.encode_image(&[]))
    }

    /// Returns `None` if the replica is invalid.
    pub fn summarize_log(&self) -> Option<ReplicaSummary> {
        let replica = self.result.as_ref().ok()?;
        let unapplied =
            replica.iter_unapplied_entries().filter_map(|entry| Some(entry.ok()?.get_part()?.update.get_container()));
        Some(ReplicaSummary {
            group: self.key.group,
            has_served: self.has_served,
            configuration: replica.configuration.clone(),
            log_position: replica.get_end().0,
            last_container: replica
                .state
                .index
                .list_containers()
                .into_iter()
                .chain(unapplied)
                .max()
                .unwrap_or_default(),
        })
    }
}

/// Returns whether a record follows the image and the last link. Only a leader whose configuration is recorded sends one.
fn has_served(recovered: &RecoveredReplica) -> bool {
    let decode_first_entry = |record| decode_prefix::<Entry>(split_record(record).ok()?.1).ok().map(|(entry, _)| entry);
    let mut entries = recovered.records.iter().rev().filter_map(|record| decode_first_entry(record));
    entries.find(|entry| !matches!(entry, Entry::Backfill(_))).is_some_and(|entry| !matches!(entry, Entry::Link(_)))
}

/// The state that a log yields does not depend on who replays it.
fn create_replay_options() -> HostOptions {
    HostOptions::new(ServerInstance { server: Default::default(), incarnation: Default::default() }, 0, 1)
}

/// Returns the index of the most advanced among `copies` of one replica, which an interrupted move between a server's
/// targets leaves. They are decoded only if there are several.
pub fn find_newest_replica(copies: &[RecoveredReplica]) -> usize {
    if copies.len() < 2 {
        return 0;
    }
    let measure_progress = |&index: &usize| {
        let replica = DecodedReplica::new(&copies[index]).result.ok()?;
        Some((replica.configuration.id, replica.get_end(), !replica.is_witness()))
    };
    (0..copies.len()).max_by_key(measure_progress).unwrap_or(0)
}
