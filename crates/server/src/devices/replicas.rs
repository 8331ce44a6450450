//! Moves each index replica to the device that hosts its group, at a start and when a device fails or is slow.
//!
//! A replica is removed from its source only once it is durable on its destination, so an interruption leaves two copies
//! and the next start keeps the more advanced one. The replicas of a returning device join those that replaced them, and
//! the group protocol removes whichever are obsolete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use epochstore_group::{DecodedReplica, find_newest_replica};
use epochstore_protocol::{Error, GroupId, RecoveredReplica, ReplicaKey, ReplicaWrite, UsageLevel};

use super::{Devices, Failure, TargetSelector};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

type Writes = Vec<(ReplicaKey, ReplicaWrite)>;

/// Returns the index of the active target that hosts `group`, by the rule of `HostOptions::target_index`.
pub(crate) fn locate_host(group: GroupId, target_count: usize) -> usize {
    usize::from(group.0) % target_count
}

/// Takes the replicas of each open device, and returns those of each active one.
pub(super) fn distribute_replicas(
    devices: &Devices,
    recovered: Vec<Vec<RecoveredReplica>>,
) -> Result<Vec<Vec<RecoveredReplica>>, Failure> {
    let (mut additions, mut removals) = (vec![Writes::new(); recovered.len()], vec![Writes::new(); recovered.len()]);
    let mut copies_by_key = BTreeMap::<ReplicaKey, (Vec<usize>, Vec<RecoveredReplica>)>::new();
    for (device_index, replicas) in recovered.into_iter().enumerate() {
        for replica in replicas {
            copies_by_key.entry(replica.key).or_default().extend([(device_index, replica)]);
        }
    }
    let mut hosted = vec![Vec::new(); devices.active.len()];
    for (key, (device_indexes, mut copies)) in copies_by_key {
        let (host_index, newest_index) = (locate_host(key.group, hosted.len()), find_newest_replica(&copies));
        let replica = copies.swap_remove(newest_index);
        if device_indexes[newest_index] != host_index {
            additions[host_index].push((key, ReplicaWrite::Checkpoint(replica.checkpoint.clone().into())));
            let appends = replica.records.iter().map(|record| (key, ReplicaWrite::Append(record.clone())));
            additions[host_index].extend(appends);
        }
        for device_index in device_indexes.into_iter().filter(|&device_index| device_index != host_index) {
            removals[device_index].push((key, ReplicaWrite::Remove));
        }
        hosted[host_index].push(replica);
    }
    write_durably(devices, additions)?;
    write_durably(devices, removals)?;
    Ok(hosted)
}

fn write_durably(devices: &Devices, writes_by_device: Vec<Writes>) -> Result<(), Failure> {
    let batches = devices.iter_open().zip(writes_by_device).filter(|(_, writes)| !writes.is_empty());
    let completions = Vec::from_iter(batches.map(|(device, writes)| {
        let (sender, receiver) = mpsc::channel();
        device.target.write_replicas(writes, move || _ = sender.send(()));
        (device, receiver)
    }));
    for (device, receiver) in completions {
        while receiver.recv_timeout(POLL_INTERVAL).is_err() {
            let describe_shortage = || Error::NoSpace("the file system has no room for the index replicas".to_owned());
            if let Some(error) =
                device.target.get_failure().or(device.target.is_waiting_for_space().then(describe_shortage))
            {
                return Err(device.attribute_error(error));
            }
        }
    }
    Ok(())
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
    move_count: u64,
}

impl ReplicaStore {
    pub(crate) fn new(selector: Arc<TargetSelector>, home_index: usize, recovered: &[DecodedReplica]) -> Self {
        let keys = recovered.iter().map(|replica| replica.key).collect();
        Self {
            selector,
            home_index,
            current_index: home_index,
            keys,
            superseded_copies: BTreeSet::new(),
            move_count: 0,
        }
    }

    pub(crate) fn get_log_level(&self) -> UsageLevel {
        self.selector.get_targets()[self.current_index].get_log_level()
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
    /// replicas next, and call [`Self::finish_move`] once they are durable.
    pub(crate) fn begin_move(&mut self) -> Option<u64> {
        let old_index = self.current_index;
        self.current_index = self.selector.choose_log_index(self.home_index, old_index);
        (self.current_index != old_index).then(|| {
            self.superseded_copies.extend(std::mem::take(&mut self.keys).into_iter().map(|key| (old_index, key)));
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
