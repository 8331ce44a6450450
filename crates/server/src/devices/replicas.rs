//! Moves each index replica to the device that hosts its group, after the set of devices has changed.
//!
//! A replica is removed from its source only once it is durable on its destination, so an interruption leaves two copies
//! and the next start keeps the more advanced one. The replicas of a returning device join those that replaced them, and
//! the group protocol removes whichever are obsolete.

use std::collections::BTreeMap;

use epochstore_group::find_newest_replica;
use epochstore_protocol::{RecoveredReplica, ReplicaKey, ReplicaWrite};
use futures::future::join_all;
use tokio::sync::oneshot;

use super::{Devices, Failure};
use crate::group_hosts::locate_host;

type Writes = Vec<(ReplicaKey, ReplicaWrite)>;

/// Takes the replicas of each open device, and returns those of each active one.
pub(super) async fn distribute_replicas(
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
            additions[host_index].push((key, ReplicaWrite::Checkpoint(replica.checkpoint.clone())));
            let appends = replica.records.iter().map(|record| (key, ReplicaWrite::Append(record.clone())));
            additions[host_index].extend(appends);
        }
        for device_index in device_indexes.into_iter().filter(|&device_index| device_index != host_index) {
            removals[device_index].push((key, ReplicaWrite::Remove));
        }
        hosted[host_index].push(replica);
    }
    write_durably(devices, additions).await?;
    write_durably(devices, removals).await?;
    Ok(hosted)
}

async fn write_durably(devices: &Devices, writes_by_device: Vec<Writes>) -> Result<(), Failure> {
    let batches = devices.iter_open().zip(writes_by_device).filter(|(_, writes)| !writes.is_empty());
    let completions = batches.map(async |(device, writes)| {
        let (sender, receiver) = oneshot::channel();
        device.target.write_replicas(writes, move || _ = sender.send(()));
        tokio::select! {
            Ok(()) = receiver => Ok(()),
            error = device.target.wait_for_failure() => Err(device.attribute_error(error)),
        }
    });
    join_all(completions).await.into_iter().collect()
}
