# One container's snapshots stopped the others

**Found** by a model, in a test.

**Symptom.** After `copy_snapshot` at a write's epoch, a restart without one server left groups unserved. 4,000 concurrent
copies delayed another container's checkpoints by 7 to 13 s.

**Cause.** Failover takes a log below the newest snapshot for an old disk, but servers closed only the epochs of read-only
credentials' snapshots. All updates shared one queue, the Raft log.

**Fix.** The receiving server closes the epoch of every snapshot, checkpoint and pin that does not share one with an earlier
one. It runs eight updates per container and kind at a time. A timeout fails those that wait, so none starts long after its
client has given up. A client counts verdicts on its other updates as progress.

**Rejected.** Dropping the comparison with snapshots, which detects old disks within the 2 s between position reports.

**Cost.** A snapshot or commit takes one more round to all groups, without a disk write. The bound is per server, so a container
that bursts through every server of a large pool still delays others.

**Tests.** `ids_epochs_and_names_do_not_cross_containers`, `a_full_queue_delays_only_its_container_and_fails_with_a_timeout`,
and the cases `unclosed_snapshot_blocks_restart` and `many_snapshots_stall_pool_service`.
