//! One server of a [`Cluster`](super::Cluster): its process and the disk of its index replicas.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochstore_group::GroupHost;
use epochstore_placement::Placement;
use epochstore_protocol::{PoolClock, RecoveredReplica, ReplicaKey, ReplicaWrite, ServerInstance};
use rand::Rng;

/// The durable index replicas of a server.
pub type Disk = BTreeMap<ReplicaKey, RecoveredReplica>;

/// A server, whether or not its process runs.
#[derive(Default)]
pub struct Server {
    /// The state machine of the running process.
    pub host: Option<GroupHost>,
    /// The running process.
    pub instance: Option<ServerInstance>,
    /// The newest map that the running process has received.
    pub placement: Option<Arc<Placement>>,
    /// What survives a crash.
    pub disk: Disk,
    /// How far the wall clock is ahead, or behind if negative. It never reads before 1970.
    pub wall_clock_offset_seconds: i64,
    /// Added to the pool time that the group host sees, whose safety must not depend on it.
    pub clock_skew: Duration,
    /// The server neither reaches the pool service nor receives maps.
    pub is_cut_from_pool: bool,
    /// Added to the latency of each disk write.
    pub disk_delay: Duration,
    /// The process handles no event and no timer before this time.
    pub resume_time: Duration,
    pub(crate) clock: PoolClock,
    pub(super) next_clock_round_time: Duration,
    pub(crate) unsynced: VecDeque<(u64, Vec<(ReplicaKey, ReplicaWrite)>)>,
    pub(super) last_sync_time: Duration,
    /// When the current batch of events ends.
    pub(super) flush_time: Option<Duration>,
}

impl Server {
    pub(super) fn get_deadline(&self) -> Option<Duration> {
        let deadline = self.host.as_ref()?.get_deadline().into_iter().chain(self.flush_time).min()?;
        Some(deadline.max(self.resume_time))
    }

    /// Makes the writes up to `sequence` durable.
    pub(super) fn sync_writes(&mut self, sequence: u64) {
        while let Some((_, writes)) = self.unsynced.pop_front_if(|(pending, _)| *pending <= sequence) {
            self.apply_writes(writes);
        }
    }

    /// Ends the process, and loses a random suffix of its unsynced writes.
    pub(super) fn end_process(&mut self, rng: &mut impl Rng) {
        (self.host, self.instance, self.placement, self.flush_time) = (None, None, None, None);
        self.resume_time = Duration::ZERO;
        self.clock = PoolClock::default();
        let mut writes: Vec<_> = self.unsynced.drain(..).flat_map(|(_, writes)| writes).collect();
        writes.truncate(rng.random_range(0..=writes.len()));
        self.apply_writes(writes);
    }

    fn apply_writes(&mut self, writes: Vec<(ReplicaKey, ReplicaWrite)>) {
        for (key, write) in writes {
            match write {
                ReplicaWrite::Checkpoint(image) | ReplicaWrite::Compact(image) => {
                    let checkpoint = image.into_bytes();
                    self.disk.insert(key, RecoveredReplica { key, checkpoint, records: Vec::new() });
                }
                ReplicaWrite::Append(record) => {
                    self.disk.get_mut(&key).expect("a checkpoint precedes each append").records.push(record);
                }
                ReplicaWrite::Remove => _ = self.disk.remove(&key),
            }
        }
    }
}
