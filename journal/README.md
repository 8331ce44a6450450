# Journal

One entry per design decision: the problem, the options, the measurements and the wrong guesses. Figures are those of the
time of writing, and each entry says how busy its machine was. [docs/operations/performance.md](../docs/operations/performance.md) has the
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
- [writer-streams](writer-streams.md): checkpoints as one stream per rank, with a manifest that the commit merges.
- [long-units](long-units.md): units of 8 MiB for long streams, and what else a server spends on a stored byte.
- [device-shares](device-shares.md): reads yield to waiting writes, and are shared by class, container and host.
- [projection](projection.md): the projection as a program, and its errors at other sizes.
- [main-job-concurrency](main-job-concurrency.md): 40,000 ranks on 512 servers failed behind late machines.
- [main-job-time](main-job-time.md): where the time of 40,000 ranks goes, with ranks and servers on separate machines.
- [long-tail](long-tail.md): why starved machines collapse, the ranks' first touches, and a late contact.
- [unequal-racks](unequal-racks.md): a benchmark for one host in which racks have unequal and changing rates.
- [unequal-racks-measurements](unequal-racks-measurements.md): every run of the work on the long tail on one host, against its targets.
- [release-7-speed](release-7-speed.md): 0.7.0 beside 0.6.0 on one host, against the same targets, and what the fixes cost.
- [standing-substitutes](standing-substitutes.md): every group has substitutes, and rebuild waits while the pool has load.
- [moving-fragments](moving-fragments.md): a writer also offers an overdue fragment to a substitute, and sends it to the first that grants it.
- [few-maps](few-maps.md): one policy for late and slow servers, with one map per fault domain.
- [read-backlogs](read-backlogs.md): hedges by the backlogs that holders report, and late lookups.
- [narrow-tiles](narrow-tiles.md): small pieces are cut where a restart cuts.
- [commit-rounds](commit-rounds.md): the round trips of a beginning and a commit beside a late rack.
- [waiting-ranks](waiting-ranks.md): what wakes a waiting rank, and which reactions to delay added load.
- [scale-model](scale-model.md): a benchmark with the main job's proportions, host links and real fields.
- [stream-format](stream-format.md): the block index of compressed streams, tiles against rows, and the choice of effort.
- [checkpoint-archives](checkpoint-archives.md): exports and imports of stored streams, by parts that need no coordinator.
- [container-backups](container-backups.md): incremental backups of objects and values, and what in them depends on the pool.
- [fused-encoding](fused-encoding.md): checksums and parities in one pass.
- [block-codec](block-codec.md): predictors and bit packing that match entropy coders, and the compression settings.
- [checkpoint-fixed-costs](checkpoint-fixed-costs.md): defines, schemas, tickets and round trips that do not depend on a checkpoint's bytes.
- [checkpoint-timeline](checkpoint-timeline.md): how a slow checkpoint names its ranks and servers.
- [shared-commit](shared-commit.md): the commit that completes while the model computes.
- [close-records](close-records.md): the evidence that a checkpoint's writers have finished, and its cost.
- [tile-placement](tile-placement.md): placement by tile against placement by writer, on six workloads and two pool sizes.
- [flow-control](flow-control.md): windows granted in receipts, payloads that wait in the kernel, and progress frames.
- [server-ingest](server-ingest.md): the server's cost per fragment, with and without a disk.
- [trimmed-reads](trimmed-reads.md): selecting bytes at the holder with end-to-end checksums, also for decoding.
- [holder-cache](holder-cache.md): sharing device reads between ranks, and fair queuing of reads.
- [overload](overload.md): why 40,000 ranks first collapsed the pool, and five runs at that size.
- [receiver-grants](receiver-grants.md): scheduling the payloads on a server's link, and what that costs where the processor is the limit.
- [congestion-budgets](congestion-budgets.md): 40,000 ranks with 8 MiB each, and the reactions to delay that collapsed the slowest machines.
- [link-stalls](link-stalls.md): why grants overflowed queues on a stalling network; fewer packets; a window per client host.
- [link-hierarchy](link-hierarchy.md): shares by class, container and host; overlapping slow senders; a schedule that no thread waits for.
- [slow-disks](slow-disks.md): the cache's growth for late readers, and short batches beside reads.
- [first-groups](first-groups.md): dealing the groups of streams in turn.
- [bounded-commit](bounded-commit.md): bounded flush records, deferred directories, and the commit of 40,000 ranks.
- [analyst-reads](analyst-reads.md): piece tables by variable, shared layouts, samples of meshes, and one cache budget.
- [batched-gathers](batched-gathers.md): one request per holder for gets across many streams.
- [index-shards](index-shards.md): readers divide the building of deferred directories.
- [rank-processes](rank-processes.md): timelines and profiles of checkpoints and restarts, and the growing get buffer.
- [rank-measurements](rank-measurements.md): every target for one process per rank, with its measured value.
- [release-4-measurements](release-4-measurements.md): the fourth release on limited links, one disk and models' shapes, against its targets.
- [release-7-checks](release-7-checks.md): what the last history check, audit, upgrades and new simulator seeds found in 0.7.0.
- [release-6-checks](release-6-checks.md): what the last history check and new simulator seeds found in 0.6.0.
- [release-3-measurements](release-3-measurements.md): the third release on one machine.
- [release-2-measurements](release-2-measurements.md): the second release on one machine.
- [release-2-scaling](release-2-scaling.md): the second release on up to 256 server machines.

## Clients

- [process-memory-bound](process-memory-bound.md): one bound for all buffers of a rank, without deadlocks between its budgets.
- [client-write-path](client-write-path.md): admission, packing and system calls per fragment.
- [client-failure-handling](client-failure-handling.md): telling a failed server from overload and from a suspended client.
- [hedged-reads](hedged-reads.md): when a read decodes around a late or slow holder, and the budget.
- [slow-members](slow-members.md): how the pool decides that a server is slow; substitutes and readmission.
- [three-parities](three-parities.md): 15+3 within the old formats, and what the index and the voters limit.
- [coding-and-checksums](coding-and-checksums.md): the fragment format, and the verification of decoded bytes.
- [transport](transport.md): batching, receive buffers and stalled peers.
- [deep-packing](deep-packing.md): packs in flight, groups per array, and packed cross-group commits.
- [inline-writes](inline-writes.md): tiny writes as stripes without holders, and their bounds.
- [array-read-ahead](array-read-ahead.md): reading ahead without weakening reads of the latest state.
- [retries-and-hosts](retries-and-hosts.md): one timeout per call, releasing zero-copy buffers, name lookups and floating-point traps.
- [write-buffer](write-buffer.md): one write buffer, zero-copy puts in any layout, and the cost of first touches.
- [read-pipeline](read-pipeline.md): one executor and budget for the read-ahead of arrays, files and checkpoints.
- [collective-get](collective-get.md): which rank fetches a piece, and an exchange without rounds.
- [degraded-restart](degraded-restart.md): hedges at a restart's start, and stripes with a lost fragment.
- [checkpoint-read-ahead](checkpoint-read-ahead.md): one window for all selections, and what it may evict.
- [one-timeout-rule](one-timeout-rule.md): one timer decides when a call fails, and a sweep of late and starved hosts.
- [restart-overload](restart-overload.md): where the bytes of a large restart go, and what a starved machine still does.

## Groups and the index

- [group-log](group-log.md): requests as log entries, retransmission, and the cost of a commit.
- [group-failover](group-failover.md): sealing, adopting and installing a log in few round trips.
- [linked-failover](linked-failover.md): a failover that copies no index, and why its fourth replica is a witness.
- [cross-group-commit](cross-group-commit.md): a two-phase commit in which nobody waits for a client.
- [expiry-fence](expiry-fence.md): when results and uncommitted fragments can be dropped, under clock skew.
- [version-index](version-index.md): lookups whose cost does not depend on hidden versions.
- [index-size](index-size.md): the memory and the stalls of a hundred retained checkpoints, and the archive of packed sections.
- [admission-control](admission-control.md): refusing commits by index memory and log space.
- [origins](origins.md): two failures, a drain or a restart copy no index before the group serves.

## The pool

- [placement](placement.md): an even load with about one group per server.
- [stripe-placement-rule](stripe-placement-rule.md): one rule for where a stripe's fragments belong, and a table that remembers the tolerance of a fault domain.
- [maintenance-windows](maintenance-windows.md): the stop of a rack without a stall and without a rebuild.
- [placement-table](placement-table.md): rows in the pool map, balanced by weight as the hardware changes.
- [pool-service](pool-service.md): Raft, voter replacement, and voters with old disks.
- [pool-leader-load](pool-leader-load.md): merging lookups along a tree, so that the leader does not hear from every server.
- [partition-resumption](partition-resumption.md): where the time went after a partition, and a client that kept an old map.
- [retransmission-bounds](retransmission-bounds.md): the bound of TCP's retransmission timeout follows the measured queue.
- [late-servers](late-servers.md): the voters measure servers that answer seconds late, against witnesses.
- [flapping-links](flapping-links.md): a server measures its own outages; a fault domain counts as one; substitution by writers.
- [membership-state-machines](membership-state-machines.md): investigations and clock rounds that the simulator runs.
- [failure-detection](failure-detection.md): probes, one-way partitions, overload, and the spread of maps.
- [pool-time](pool-time.md): one time for epochs and lifetimes that no single clock or client can move.
- [pool-service-recovery](pool-service-recovery.md): recovering the pool service without a quorum.
- [restore](restore.md): safety after a restore, without detecting it.
- [exclusion-check](exclusion-check.md): checking `pool exclude` against the redundancy that the data has.
- [stored-times](stored-times.md): checkpoints and files store the servers' wall time.
- [credential-register](credential-register.md): servers accept only registered credentials.
- [access-lease](access-lease.md): a revocation holds on servers that are cut off.
- [credential-scope](credential-scope.md): snapshot kinds, catalog shares, commit id scoping and handshake binding.
- [shared-pool-administration](shared-pool-administration.md): audit records, the credential register and checkpoint sizes.
- [retention-fence](retention-fence.md): deletions carry the epoch of their decision.
- [bounded-leases](bounded-leases.md): a reader has its lease, or is told.
- [update-order](update-order.md): tickets keep a late update of the pool service from undoing later calls.
- [container-quota](container-quota.md): a quota without a request on the write's path.
- [upgrades](upgrades.md): a new server writes nothing until the pool moves to its release.
- [directory-ownership](directory-ownership.md): a directory that names no server is read-only until its owner is proven.
- [shared-pool-cost](shared-pool-cost.md): the cost of a checkpoint beside other containers and kept checkpoints.

## Storage

- [storage-write-path](storage-write-path.md): group commit, segment reuse and buffers, against the disk's limit.
- [overlapped-commits](overlapped-commits.md): writes during `fdatasync`, and telling several torn batches from corruption.
- [storage-replica-log](storage-replica-log.md): one log or two for fragments and index records.
- [storage-reads-and-reclamation](storage-reads-and-reclamation.md): merged reads and segment compaction.
- [storage-recovery](storage-recovery.md): fast restarts, the fragment index, and the detection of lost records.
- [idle-servers](idle-servers.md): returning free memory after a burst of work, and the wakeups of voters.
- [log-space](log-space.md): the bound of the log, its reserve, and when images replace it.
- [read-errors](read-errors.md): unreadable against corrupt blocks, and the reader's lost wakeup.
- [device-failure](device-failure.md): failing a device, first by a restart and then in the running process.

## Background work

- [rebuild](rebuild.md): finding and repairing missing fragments while clients write.
- [rebuild-share](rebuild-share.md): a tenth of a saturated link or device, on any hardware.
- [balanced-spares](balanced-spares.md): replacements for failed members, chosen by load.
- [distributed-rebuild](distributed-rebuild.md): orders to all members, the executor's window, and the risk of waiting for a reboot.
- [scrub](scrub.md): a byte budget per device that avoids checkpoints.
- [aggregation-policy](aggregation-policy.md): what aggregation drops, copies and merges.
- [aggregation-at-scale](aggregation-at-scale.md): that policy on real servers with 10 million extents.
- [garbage-collection](garbage-collection.md): how holders find and delete unreferenced fragments.
- [aggregation-during-bursts](aggregation-during-bursts.md): why checkpoints in small pieces slowed down.
- [merging-in-any-dimension](merging-in-any-dimension.md): stepped puts to arrays that are placed by key.

## Interfaces

- [host-programs](host-programs.md): thread stacks, shared connections, names with several addresses, name lookups and old kernels.
- [array-api](array-api.md): default chunk shapes, array names and read retries.
- [rollback-races](rollback-races.md): why a rollback cannot leave an array without a name.
- [checkpoint-layer](checkpoint-layer.md): atomic checkpoints of named variables, fencing and retention.
- [block-checkpoints](block-checkpoints.md): unaligned 3-D blocks, and the cost of the C interface.
- [c-and-fortran](c-and-fortran.md): the choices behind those two bindings.
- [python-binding](python-binding.md): indexing, `fork`, xarray, Zarr and NetCDF.
- [local-cluster-and-cli](local-cluster-and-cli.md): process identity, start time, `put` and `get`.
- [commit-and-retention-rules](commit-and-retention-rules.md): what fails a commit, what retention deletes, and the base of incremental variables.
- [job-position](job-position.md): the default base of incremental variables, and a job's state machine.
- [non-blocking-gets](non-blocking-gets.md): their design, a rank's idle memory, and Fortran and Python against C.
- [fortran-array-arguments](fortran-array-arguments.md): which dummy arguments gfortran passes correctly.
- [python-conversions-and-signals](python-conversions-and-signals.md): checked conversions and their cost, and calls from signal handlers.
- [zarr-atomic-deletion](zarr-atomic-deletion.md): one deciding commit, in place of guessing which keys are garbage.
- [zarr-conditional-writes](zarr-conditional-writes.md): connecting Zarr's read to its write, so that no update is lost.
- [exact-netcdf-conversion](exact-netcdf-conversion.md): imports and exports that are exact or refused.
- [zarr-assignment-batches](zarr-assignment-batches.md): small chunks and their directories share commits.
- [netcdf-export-in-parts](netcdf-export-in-parts.md): one CDF-5 file from many hosts, without a coordinator.
- [xarray-whole-runs](xarray-whole-runs.md): stacking checkpoints lazily, and three designs for point series under Dask.
- [array-replacement](array-replacement.md): an atomic `put` of any size, and reclaiming a killed one.
- [files](files.md): the namespace, sizes without a hot key, and the mount's caching.
- [mpi-io](mpi-io.md): interception, committing writes before messages, and merging short runs.
- [mpi-io-write-order](mpi-io-write-order.md): which MPI calls commit queued writes, and what ordered collective writes cost.
- [ior](ior.md): 256 ranks against the disk limit, the reduction of collective writes, and a new pool's first write.
- [public-errors](public-errors.md): why applications have their own error enum, and why most variants keep a message.
- [file-consistency](file-consistency.md): reads at one epoch, ordered blocks, truncation and appends.
- [file-write-times](file-write-times.md): storing the modification time before a write, and why not in its commit.
- [mount-node-ids](mount-node-ids.md): other hosts' renames, `..` and the kernel's cache of names.
- [mount](mount.md): committing each write, keeping the kernel's zero padding out of reads, and signals.
- [mount-write-back](mount-write-back.md): close-to-open consistency, and lost writes that programs ignore.
- [file-metadata-requests](file-metadata-requests.md): the requests per small file on a default mount and through fsspec.
- [file-byte-cache](file-byte-cache.md): caching short reads without a leased epoch.
- [boxes-and-runs](boxes-and-runs.md): gets and coverage without work per element or per pair of boxes.
- [overwritten-units](overwritten-units.md): which equal streams a commit drops, and who frees overwritten units.
- [finished-and-late-writers](finished-and-late-writers.md): flushes inside a block, the writer count, and late puts.
- [variable-history](variable-history.md): how an incremental variable continues or is refused.
- [commit-candidates](commit-candidates.md): commits that survive pauses, retention at a beginning, and imports.
- [space-of-killed-jobs](space-of-killed-jobs.md): how a full pool frees a dead client's fragments for its successor.
- [python-fork](python-fork.md): forks that copy no held lock, and the exit status after a failed commit.

## Correctness

- [cost-of-fixes](cost-of-fixes.md): the times of 0.4.0 and 0.5.0.
- [simulator](simulator.md): deterministic simulation, model checks, and the protocol faults that they found.
- [history-checker](history-checker.md): checking what real clients observe while real servers fail.
- [independent-check](independent-check.md): every promise, a separately written checker, and what it found.
- [power-loss-cases](power-loss-cases.md): torn blocks and lost directory entries under real servers on one host.
- [killed-pool-fixtures](killed-pool-fixtures.md): upgrades of pools that 0.4.0 and 0.5.0 left in a crash.
- [regression-seeds](regression-seeds.md): the simulator's failed seeds, its changed checks, and four fixes that had no test.
- [file-damage](file-damage.md): damage to any file, full file systems, and fuzzing.
- [separate-machines](separate-machines.md): replay from many hosts, 256 servers, power loss, and the operations page.
- [simulating-production-clients](simulating-production-clients.md): one paused runtime per simulated process, and the faults that it found.
- [tiny-thresholds](tiny-thresholds.md): seeded tiny values for the sizes that select a method, and the differential test of checkpoints.
- [test-duration](test-duration.md): one queue for all tests, scheduled by measured cost.
- [test-harness](test-harness.md): one library for pools, links and faults, and one benchmark driver.
- [unreadable-data](unreadable-data.md): how a commit and an operator learn what has lost data.
- [checkpoint-review](checkpoint-review.md): a model-labelled review of the fixes to checkpoints.
- [file-review](file-review.md): the same for files, the mount and MPI-IO.
- [grants-review](grants-review.md): the same for grants and the commit's merge.
- [data-path-review](data-path-review.md): the same for the write buffer, the read path and the detectors.

## Bugs

[bugs/](bugs/README.md) has one entry per bug, by area.
