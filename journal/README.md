# Journal

One entry per design decision: the problem, the options, the measurements and the wrong guesses. Figures are those of the
time of writing, and each entry says how busy its machine was. [docs/performance.md](../docs/performance.md) has the
current ones.

## Checkpoint time

- [baseline](baseline.md): the commit and the figures that later versions are measured against.
- [roofline](roofline.md): the limits that the disk, memory and messages set on one machine.
- [write-tuning](write-tuning.md): sweeps of the in-flight window, packing, fragment size, chunk size and group count.
- [wakeup-coalescing](wakeup-coalescing.md): the cost of waking server threads, and how a short sleep reduces it.
- [commit-pacing](commit-pacing.md): attempts at fewer commits, the staging pages, and the default group count.
- [memory-traffic](memory-traffic.md): why copies slow the virtual disk, and the attempts to avoid them.
- [replicate-then-encode](replicate-then-encode.md): a stripe per write, compared with three copies that are encoded later.
- [restart-reads](restart-reads.md): the count of device reads in a restart and a rebuild.
- [large-pools](large-pools.md): group commits when 1,000 servers share a disk.
- [snapshots](snapshots.md): overlapping the steps of a snapshot, and cheaper small commits.
- [replay-verification](replay-verification.md): how the trace replay verifies every byte without setting the result.

## Clients

- [client-write-path](client-write-path.md): admission, packing and system calls per fragment.
- [client-failure-handling](client-failure-handling.md): telling a failed server from overload and from a suspended client.
- [hedged-reads](hedged-reads.md): when a read decodes around a silent holder.
- [slow-members](slow-members.md): writing narrower stripes around a slow server, or waiting for it.
- [coding-and-checksums](coding-and-checksums.md): the fragment format, and the verification of decoded bytes.
- [transport](transport.md): batching, receive buffers and stalled peers.

## Groups and the index

- [group-log](group-log.md): requests as log entries, retransmission, and the cost of a commit.
- [group-failover](group-failover.md): sealing, adopting and installing a log in few round trips.
- [linked-failover](linked-failover.md): a failover that copies no index, and why its fourth replica is a witness.
- [cross-group-commit](cross-group-commit.md): a two-phase commit in which nobody waits for a client.
- [expiry-fence](expiry-fence.md): when results and uncommitted fragments can be dropped, under clock skew.
- [version-index](version-index.md): lookups whose cost does not depend on hidden versions.

## The pool

- [placement](placement.md): an even load with about one group per server.
- [pool-service](pool-service.md): Raft, voter replacement, and voters with old disks.
- [pool-leader-load](pool-leader-load.md): merging lookups along a tree, so that the leader does not hear from every server.
- [partition-resumption](partition-resumption.md): where the time went after a partition, and a client that kept an old map.
- [failure-detection](failure-detection.md): probes, one-way partitions, overload, and the spread of maps.

## Storage

- [storage-write-path](storage-write-path.md): group commit, segment reuse and buffers, against the disk's limit.
- [storage-replica-log](storage-replica-log.md): one log or two for fragments and index records.
- [storage-reads-and-reclamation](storage-reads-and-reclamation.md): merged reads and segment compaction.
- [storage-recovery](storage-recovery.md): fast restarts, the fragment index, and the detection of lost records.
- [idle-servers](idle-servers.md): returning free memory after a burst of work, and the wakeups of voters.

## Background work

- [rebuild](rebuild.md): finding and repairing missing fragments while clients write.
- [aggregation-policy](aggregation-policy.md): what aggregation drops, copies and merges.
- [aggregation-at-scale](aggregation-at-scale.md): that policy on real servers with 10 million extents.
- [garbage-collection](garbage-collection.md): how holders find and delete unreferenced fragments.

## Interfaces

- [array-api](array-api.md): default chunk shapes, array names and read retries.
- [rollback-races](rollback-races.md): why a rollback cannot leave an array without a name.
- [checkpoint-layer](checkpoint-layer.md): atomic checkpoints of named variables, fencing and retention.
- [block-checkpoints](block-checkpoints.md): unaligned 3-D blocks, and the cost of the C interface.
- [c-and-fortran](c-and-fortran.md): the choices behind those two bindings.
- [python-binding](python-binding.md): indexing, `fork`, xarray, Zarr and NetCDF.
- [local-cluster-and-cli](local-cluster-and-cli.md): process identity, start time, `put` and `get`.

## Correctness

- [simulator](simulator.md): deterministic simulation, model checks, and the protocol faults that they found.
- [history-checker](history-checker.md): checking what real clients observe while real servers fail.
- [independent-check](independent-check.md): every promise, a separately written checker, and what it found.
- [file-damage](file-damage.md): damage to any file, full file systems, and fuzzing.
- [separate-machines](separate-machines.md): replay from many hosts, 256 servers, power loss, and the operations page.
