//! Moves each index replica to the device that hosts its group, at a start and when a device fails, is slow or is full.
//!
//! A replica is removed from its source only once it is durable on its destination, so an interruption leaves two copies
//! and the next start keeps the more advanced one. The replicas of a returning device join those that replaced them, and
//! the group protocol removes whichever are obsolete.
//!
//! An unverified device may be another server's. Its replicas are copied to a verified device, and the
//! originals stay unchanged until the verification has succeeded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use epochstore_group::{DecodedReplica, find_newest_replica};
use epochstore_protocol::{GroupId, RecoveredReplica, ReplicaKey, ReplicaWrite, UsageLevel};
use futures::future::join_all;
use tokio::sync::oneshot;

use super::{Devices, TargetSelector};

type Writes = Vec<(ReplicaKey, ReplicaWrite)>;

/// Returns the index of the active target that hosts `group`, by the rule of `HostOptions::target_index`.
pub(crate) fn locate_host(group: GroupId, target_count: usize) -> usize {
    usize::from(group.0) % target_count
}

/// The writes to each open device that leave every replica only on the device that hosts its group.
pub(crate) struct ReplicaMoves {
    additions: Vec<Writes>,
    removals: Vec<Writes>,
}

impl ReplicaMoves {
    /// The sources keep their copies if a destination fails. Its groups then move as after any failure.
    pub(crate) async fn execute_moves(self, devices: &Devices) {
        if write_durably(devices, self.additions).await {
            write_durably(devices, self.removals).await;
        }
    }
}

/// Takes the replicas of each open device, and returns those of each active one. It writes nothing.
pub(super) fn distribute_replicas(
    devices: &Devices,
    recovered: Vec<Vec<RecoveredReplica>>,
) -> (Vec<Vec<RecoveredReplica>>, ReplicaMoves) {
    let (mut additions, mut removals) = (vec![Writes::new(); recovered.len()], vec![Writes::new(); recovered.len()]);
    let mut copies_by_key = BTreeMap::<ReplicaKey, (Vec<usize>, Vec<RecoveredReplica>)>::new();
    for (device_index, replicas) in recovered.into_iter().enumerate() {
        for replica in replicas {
            copies_by_key.entry(replica.key).or_default().extend([(device_index, replica)]);
        }
    }
    let mut hosted = vec![Vec::new(); devices.active.len()];
    // For each hosted replica, the device of its newest copy, and those of all copies.
    let mut locations = vec![Vec::new(); hosted.len()];
    for (key, (device_indexes, mut copies)) in copies_by_key {
        let (host_index, newest_index) = (locate_host(key.group, hosted.len()), find_newest_replica(&copies));
        hosted[host_index].push(copies.swap_remove(newest_index));
        locations[host_index].push((device_indexes[newest_index], device_indexes));
    }
    let mut added_bytes = vec![0; additions.len()];
    for (host_index, (replicas, locations)) in hosted.iter().zip(locations).enumerate() {
        let mut bytes_by_device = vec![0; additions.len()];
        for (replica, (source_index, _)) in replicas.iter().zip(&locations) {
            let record_bytes: usize = replica.records.iter().map(|record| record.len()).sum();
            bytes_by_device[*source_index] += (replica.checkpoint.len() + record_bytes) as u64;
        }
        let log_index = choose_initial_log_index(devices, host_index, &bytes_by_device, &added_bytes);
        added_bytes[log_index] += bytes_by_device.iter().sum::<u64>() - bytes_by_device[log_index];
        devices.selector.initial_log_indexes[host_index].store(log_index, Ordering::Relaxed);
        for (RecoveredReplica { key, checkpoint, records, .. }, (source_index, device_indexes)) in
            replicas.iter().zip(locations)
        {
            if source_index != log_index {
                additions[log_index].push((*key, ReplicaWrite::Checkpoint(checkpoint.clone().into())));
                additions[log_index].extend(records.iter().map(|record| (*key, ReplicaWrite::Append(record.clone()))));
            }
            for device_index in device_indexes.into_iter().filter(|&device_index| device_index != log_index) {
                if devices.selector.get_targets()[device_index].is_read_only() {
                    devices.selector.initial_retained_copies.lock()[host_index].push((device_index, *key));
                } else {
                    removals[device_index].push((*key, ReplicaWrite::Remove));
                }
            }
        }
    }
    (hosted, ReplicaMoves { additions, removals })
}

/// Returns the first verified device from `home_index` on that has room for a host's replicas, or else the one that has
/// most of them. `bytes_by_device` is their size on each open device, and
/// `added_bytes` is what the moves of other hosts add to each.
fn choose_initial_log_index(
    devices: &Devices,
    home_index: usize,
    bytes_by_device: &[u64],
    added_bytes: &[u64],
) -> usize {
    let total_bytes: u64 = bytes_by_device.iter().sum();
    let count_excess_bytes = |index: usize| {
        let missing_bytes = total_bytes - bytes_by_device[index];
        if devices.selector.has_log_space(index, added_bytes[index] + missing_bytes) { 0 } else { missing_bytes }
    };
    let indexes = (home_index..devices.active.len()).chain(0..home_index);
    let verified_indexes = indexes.filter(|&index| !devices.active[index].target.is_read_only());
    verified_indexes.min_by_key(|&index| count_excess_bytes(index)).expect("a start needs a verified active device")
}

/// Returns false if a device goes out of service first. One that is full does so like one that hangs.
async fn write_durably(devices: &Devices, writes_by_device: Vec<Writes>) -> bool {
    let batches = devices.iter_open().zip(writes_by_device).filter(|(_, writes)| !writes.is_empty());
    let completions = batches.map(async |(device, writes)| {
        let ((sender, receiver), mut conditions) = (oneshot::channel(), devices.selector.watch_conditions());
        device.target.write_replicas(writes, move || _ = sender.send(()));
        tokio::select! {
            Ok(()) = receiver => true,
            _ = conditions.wait_for(|_| !device.target.is_open()) => false,
        }
    });
    !join_all(completions).await.contains(&false)
}

/// The stored replicas of one group host, which follow the most suitable device.
pub(crate) struct ReplicaStore {
    selector: Arc<TargetSelector>,
    home_index: usize,
    current_index: usize,
    /// The replicas that were written to the current device since the last move, or recovered from it.
    keys: BTreeSet<ReplicaKey>,
    /// The copies that moves have left behind, with the index of their device.
    superseded_copies: BTreeSet<(usize, ReplicaKey)>,
    /// The copies on unverified devices. They become superseded once their device has an owner.
    retained_copies: Vec<(usize, ReplicaKey)>,
    move_count: u64,
}

impl ReplicaStore {
    pub(crate) fn new(selector: Arc<TargetSelector>, home_index: usize, recovered: &[DecodedReplica]) -> Self {
        let keys = recovered.iter().map(|replica| replica.key).collect();
        let retained_copies = std::mem::take(&mut selector.initial_retained_copies.lock()[home_index]);
        Self {
            current_index: selector.initial_log_indexes[home_index].load(Ordering::Relaxed),
            selector,
            home_index,
            keys,
            superseded_copies: BTreeSet::new(),
            retained_copies,
            move_count: 0,
        }
    }

    pub(crate) fn get_log_level(&self) -> UsageLevel {
        self.selector.get_targets()[self.current_index].get_admission_level()
    }

    /// Returns whether the current device is full and another one is not, so that [`Self::begin_move`] may find a better one.
    pub(crate) fn is_on_fuller_device(&self) -> bool {
        self.selector.is_fuller_than_another(self.current_index)
    }

    pub(crate) fn write_replicas(&mut self, writes: Writes, on_durable: impl FnOnce() + Send + 'static) {
        for (key, write) in &writes {
            match write {
                ReplicaWrite::Remove => self.keys.remove(key),
                _ => self.keys.insert(*key),
            };
        }
        self.selector.get_targets()[self.current_index].write_replicas(writes, on_durable);
    }

    /// Switches to a more suitable device if there is one, and returns the id of that move. The caller must write all
    /// replicas next, and call [`Self::finish_move`] once they are durable. A move may also keep the device, and only
    /// supersede retained copies.
    pub(crate) fn begin_move(&mut self) -> Option<u64> {
        let old_index = self.current_index;
        self.current_index = self.selector.choose_log_index(self.home_index, old_index);
        let is_device_changed = self.current_index != old_index;
        if is_device_changed {
            self.superseded_copies.extend(std::mem::take(&mut self.keys).into_iter().map(|key| (old_index, key)));
        }
        let targets = self.selector.get_targets();
        let verified_copies =
            Vec::from_iter(self.retained_copies.extract_if(.., |(index, _)| targets[*index].get_owner().is_some()));
        (is_device_changed || !verified_copies.is_empty()).then(|| {
            self.superseded_copies.extend(verified_copies);
            self.move_count += 1;
            self.move_count
        })
    }

    /// Removes the superseded copies, unless a later move still needs them. A hung device does that when it resumes.
    pub(crate) fn finish_move(&mut self, move_id: u64) {
        if move_id != self.move_count {
            return;
        }
        for (index, key) in std::mem::take(&mut self.superseded_copies) {
            if index != self.current_index || !self.keys.contains(&key) {
                self.selector.get_targets()[index].write_replicas(vec![(key, ReplicaWrite::Remove)], || ());
            }
        }
    }
}
