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
- [writer-streams](writer-streams.md): checkpoints as one stream per rank, with a manifest that the commit merges.
- [tile-placement](tile-placement.md): placement by tile against placement by writer, on six workloads and two pool sizes.
- [flow-control](flow-control.md): windows granted in receipts, payloads that wait in the kernel, and progress frames.
- [server-ingest](server-ingest.md): the server's cost per fragment, with and without a disk.
- [trimmed-reads](trimmed-reads.md): selecting bytes at the holder with end-to-end checksums, also for decoding.
- [holder-cache](holder-cache.md): sharing device reads between ranks, and fair queuing of reads.
- [overload](overload.md): why 40,000 ranks first collapsed the pool, and five runs at that size.
- [receiver-grants](receiver-grants.md): scheduling the payloads on a server's link, and what that costs where the processor is the limit.
- [congestion-budgets](congestion-budgets.md): 40,000 ranks with 8 MiB each, and the reactions to delay that collapsed the slowest machines.
- [link-stalls](link-stalls.md): why grants overflowed queues on a stalling network; fewer packets; a window per client host.
- [slow-disks](slow-disks.md): the cache's growth for late readers, and short batches beside reads.
- [first-groups](first-groups.md): dealing the groups of streams in turn.
- [bounded-commit](bounded-commit.md): bounded flush records, deferred directories, and the commit of 40,000 ranks.
- [analyst-reads](analyst-reads.md): piece tables by variable, shared layouts, samples of meshes, and one cache budget.
- [batched-gathers](batched-gathers.md): one request per holder for gets across many streams.
- [index-shards](index-shards.md): readers divide the building of deferred directories.
- [rank-processes](rank-processes.md): timelines and profiles of checkpoints and restarts, and the growing get buffer.
- [rank-measurements](rank-measurements.md): every target for one process per rank, with its measured value.
- [release-4-measurements](release-4-measurements.md): the fourth release on limited links, one disk and models' shapes, against its targets.
- [release-3-measurements](release-3-measurements.md): the third release on one machine.
- [release-2-measurements](release-2-measurements.md): the second release on one machine.
- [release-2-scaling](release-2-scaling.md): the second release on up to 256 server machines.

## Clients

- [client-write-path](client-write-path.md): admission, packing and system calls per fragment.
- [client-failure-handling](client-failure-handling.md): telling a failed server from overload and from a suspended client.
- [hedged-reads](hedged-reads.md): when a read decodes around a late or slow holder, and the budget.
- [slow-members](slow-members.md): how the pool decides that a server is slow; substitutes and readmission.
- [coding-and-checksums](coding-and-checksums.md): the fragment format, and the verification of decoded bytes.
- [transport](transport.md): batching, receive buffers and stalled peers.
- [deep-packing](deep-packing.md): packs in flight, groups per array, and packed cross-group commits.
- [inline-writes](inline-writes.md): tiny writes as stripes without holders, and their bounds.
- [array-read-ahead](array-read-ahead.md): reading ahead without weakening reads of the latest state.
- [retries-and-hosts](retries-and-hosts.md): one timeout per call, releasing zero-copy buffers, name lookups and floating-point traps.
- [write-buffer](write-buffer.md): one write buffer, zero-copy puts in any layout, and the cost of first touches.
- [read-pipeline](read-pipeline.md): one executor and budget for the read-ahead of arrays, files and checkpoints.
- [checkpoint-read-ahead](checkpoint-read-ahead.md): one window for all selections, and what it may evict.

## Groups and the index

- [group-log](group-log.md): requests as log entries, retransmission, and the cost of a commit.
- [group-failover](group-failover.md): sealing, adopting and installing a log in few round trips.
- [linked-failover](linked-failover.md): a failover that copies no index, and why its fourth replica is a witness.
- [cross-group-commit](cross-group-commit.md): a two-phase commit in which nobody waits for a client.
- [expiry-fence](expiry-fence.md): when results and uncommitted fragments can be dropped, under clock skew.
- [version-index](version-index.md): lookups whose cost does not depend on hidden versions.
- [index-size](index-size.md): the memory and the stalls of a hundred retained checkpoints, and the archive of packed sections.
- [admission-control](admission-control.md): refusing commits by index memory and log space.

## The pool

- [placement](placement.md): an even load with about one group per server.
- [pool-service](pool-service.md): Raft, voter replacement, and voters with old disks.
- [pool-leader-load](pool-leader-load.md): merging lookups along a tree, so that the leader does not hear from every server.
- [partition-resumption](partition-resumption.md): where the time went after a partition, and a client that kept an old map.
- [failure-detection](failure-detection.md): probes, one-way partitions, overload, and the spread of maps.
- [pool-time](pool-time.md): one time for epochs and lifetimes that no single clock or client can move.
- [pool-service-recovery](pool-service-recovery.md): recovering the pool service without a quorum.
- [exclusion-check](exclusion-check.md): checking `pool exclude` against the redundancy that the data has.
- [credential-scope](credential-scope.md): snapshot kinds, catalog shares, commit id scoping and handshake binding.
- [shared-pool-administration](shared-pool-administration.md): audit records, the credential register and checkpoint sizes.
- [container-quota](container-quota.md): a quota without a request on the write's path.
- [upgrades](upgrades.md): a new server writes nothing until the pool moves to its release.
- [shared-pool-cost](shared-pool-cost.md): the cost of a checkpoint beside other containers and kept checkpoints.

## Storage

- [storage-write-path](storage-write-path.md): group commit, segment reuse and buffers, against the disk's limit.
- [storage-replica-log](storage-replica-log.md): one log or two for fragments and index records.
- [storage-reads-and-reclamation](storage-reads-and-reclamation.md): merged reads and segment compaction.
- [storage-recovery](storage-recovery.md): fast restarts, the fragment index, and the detection of lost records.
- [idle-servers](idle-servers.md): returning free memory after a burst of work, and the wakeups of voters.
- [log-space](log-space.md): the bound of the log, its reserve, and when images replace it.
- [read-errors](read-errors.md): unreadable against corrupt blocks, and the reader's lost wakeup.
- [device-failure](device-failure.md): failing a device, first by a restart and then in the running process.

## Background work

- [rebuild](rebuild.md): finding and repairing missing fragments while clients write.
- [distributed-rebuild](distributed-rebuild.md): orders to all members, the executor's window, and the risk of waiting for a reboot.
- [scrub](scrub.md): a byte budget per device that avoids checkpoints.
- [aggregation-policy](aggregation-policy.md): what aggregation drops, copies and merges.
- [aggregation-at-scale](aggregation-at-scale.md): that policy on real servers with 10 million extents.
- [garbage-collection](garbage-collection.md): how holders find and delete unreferenced fragments.
- [aggregation-during-bursts](aggregation-during-bursts.md): why checkpoints in small pieces slowed down.
- [merging-in-any-dimension](merging-in-any-dimension.md): stepped puts to arrays that are placed by key.

## Interfaces

- [array-api](array-api.md): default chunk shapes, array names and read retries.
- [rollback-races](rollback-races.md): why a rollback cannot leave an array without a name.
- [checkpoint-layer](checkpoint-layer.md): atomic checkpoints of named variables, fencing and retention.
- [block-checkpoints](block-checkpoints.md): unaligned 3-D blocks, and the cost of the C interface.
- [c-and-fortran](c-and-fortran.md): the choices behind those two bindings.
- [python-binding](python-binding.md): indexing, `fork`, xarray, Zarr and NetCDF.
- [local-cluster-and-cli](local-cluster-and-cli.md): process identity, start time, `put` and `get`.
- [commit-and-retention-rules](commit-and-retention-rules.md): what fails a commit, what retention deletes, and the base of incremental variables.
- [non-blocking-gets](non-blocking-gets.md): their design, a rank's idle memory, and Fortran and Python against C.
- [fortran-array-arguments](fortran-array-arguments.md): which dummy arguments gfortran passes correctly.
- [python-conversions-and-signals](python-conversions-and-signals.md): checked conversions and their cost, and calls from signal handlers.
- [zarr-conditional-writes](zarr-conditional-writes.md): connecting Zarr's read to its write, so that no update is lost.
- [exact-netcdf-conversion](exact-netcdf-conversion.md): imports and exports that are exact or refused.
- [xarray-whole-runs](xarray-whole-runs.md): stacking checkpoints lazily, and three designs for point series under Dask.
- [array-replacement](array-replacement.md): an atomic `put` of any size, and reclaiming a killed one.
- [files](files.md): the namespace, sizes without a hot key, and the mount's caching.
- [mpi-io](mpi-io.md): interception, committing writes before messages, and merging short runs.
- [mpi-io-write-order](mpi-io-write-order.md): which MPI calls commit queued writes, and what ordered collective writes cost.
- [ior](ior.md): 256 ranks against the disk limit, the reduction of collective writes, and a new pool's first write.
- [public-errors](public-errors.md): why applications have their own error enum, and why most variants keep a message.
- [file-consistency](file-consistency.md): reads at one epoch, ordered blocks, truncation and appends.
- [mount](mount.md): committing each write, keeping the kernel's zero padding out of reads, and signals.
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
- [killed-pool-fixtures](killed-pool-fixtures.md): upgrades of pools that 0.4.0 left in a crash.
- [regression-seeds](regression-seeds.md): the simulator's failed seeds, its changed checks, and four fixes that had no test.
- [file-damage](file-damage.md): damage to any file, full file systems, and fuzzing.
- [separate-machines](separate-machines.md): replay from many hosts, 256 servers, power loss, and the operations page.
- [simulating-production-clients](simulating-production-clients.md): one paused runtime per simulated process, and the faults that it found.
- [tiny-thresholds](tiny-thresholds.md): seeded tiny values for the sizes that select a method, and the differential test of checkpoints.
- [test-duration](test-duration.md): one build for all Rust tests, and suites side by side.
- [checkpoint-review](checkpoint-review.md): a model-labelled review of the fixes to checkpoints.
- [file-review](file-review.md): the same for files, the mount and MPI-IO.
- [grants-review](grants-review.md): the same for grants and the commit's merge.
- [data-path-review](data-path-review.md): the same for the write buffer, the read path and the detectors.

## Bugs

Models found these, as testers or by reading.

- [abort-starved-by-rollbacks](bug-abort-starved-by-rollbacks.md): Repeated rollbacks kept an abort from returning.
- [aborted-restart-refuses-first-step](bug-aborted-restart-refuses-first-step.md): A job that aborted its restart and deleted all checkpoints could not start with a partial write.
- [absent-key-deletions](bug-absent-key-deletions.md): Deletions of absent keys exhausted the servers' memory.
- [accepted-loss-breaks-incremental](bug-accepted-loss-breaks-incremental.md): After an accepted loss, incremental checkpoints were unreadable.
- [accepted-loss-chooses-superseded-log](bug-accepted-loss-chooses-superseded-log.md): An accepted loss chose a superseded index log.
- [accepted-loss-keeps-snapshots](bug-accepted-loss-keeps-snapshots.md): Snapshots returned older values after an accepted loss.
- [accepted-loss-running-clients](bug-accepted-loss-running-clients.md): Clients that ran across an accepted loss got or committed older values.
- [added-disk-leaves-writes-refused](bug-added-disk-leaves-writes-refused.md): A full pool refused writes after it got empty disks.
- [added-server-blocks-restored-start](bug-added-server-blocks-restored-start.md): A server that was added after a backup keeps the restored pool stopped (open).
- [adjacent-drains-stop-writes](bug-adjacent-drains-stop-writes.md): Draining a disk on consecutive servers stopped all writes.
- [array-list-during-deletion](bug-array-list-during-deletion.md): `array list` failed while an array was deleted.
- [attempt-deletion-destroys-next-array](bug-attempt-deletion-destroys-next-array.md): The deletion of an attempt removed the next attempt's arrays.
- [audit-deducts-absent-wait](bug-audit-deducts-absent-wait.md): The audit excused a commit that had not waited for its worker.
- [avoidable-unknown-outcomes](bug-avoidable-unknown-outcomes.md): Commits got `OutcomeUnknown` from a healthy group.
- [bad-sector-at-start](bug-bad-sector-at-start.md): One unreadable block made a server exit at every start.
- [bad-sectors-suspend-disk](bug-bad-sectors-suspend-disk.md): A few bad sectors took a server down.
- [block-identity](bug-block-identity.md): A `with` block was identified only by its thread.
- [calls-during-exit](bug-calls-during-exit.md): Calls failed in exit handlers.
- [cancelled-write-keeps-time](bug-cancelled-write-keeps-time.md): A cancelled write changed a file without its modification time.
- [checker-misses-lost-stripes](bug-checker-misses-lost-stripes.md): The checker could miss two deliberate bugs.
- [checkpoint-retains-next-attempt](bug-checkpoint-retains-next-attempt.md): A checkpoint kept the data of the next attempt.
- [client-clock-step](bug-client-clock-step.md): A step of a client's monotonic clock moved the epochs ahead.
- [client-hangs](bug-client-hangs.md): Two hangs in the Rust API.
- [client-link-fault](bug-client-link-fault.md): One broken link between a client and a server failed the client's calls.
- [client-mtu-fault-to-two-servers](bug-client-mtu-fault-to-two-servers.md): Calls time out if a client's links to two servers drop only large packets.
- [client-mtu-fault](bug-client-mtu-fault.md): A client's link that dropped only large packets failed its calls.
- [closed-standard-streams](bug-closed-standard-streams.md): `put` took a closed stdin for an empty input.
- [compaction-spare-segment](bug-compaction-spare-segment.md): Compaction filled the spare segment.
- [concurrent-renames](bug-concurrent-renames.md): Concurrent renames to one name blocked each other.
- [concurrent-rollbacks](bug-concurrent-rollbacks.md): Rollbacks of a container and of arrays aborted each other.
- [conditional-checkpoint-changes](bug-conditional-checkpoint-changes.md): Pins, deletions and retention acted on an old listing.
- [copied-configuration-evicts-server](bug-copied-configuration-evicts-server.md): A copied configuration ended a healthy server.
- [corruption-alert](bug-corruption-alert.md): The corruption alert named the wrong server.
- [coverage-comparison](bug-coverage-comparison.md): A commit was compared with the wrong checkpoints.
- [credential-expiry-clock](bug-credential-expiry-clock.md): A credential's expiry came from its creator's clock.
- [credential-of-lost-container](bug-credential-of-lost-container.md): A lost container's credential could reach a new one.
- [crossing-boxes](bug-crossing-boxes.md): Crossing boxes took quadratic memory.
- [damaged-log-tail](bug-damaged-log-tail.md): Damage to the end of a log rolled back acknowledged writes.
- [default-base](bug-default-base.md): An attempt's base was guessed, refused or deleted.
- [deleted-ancestor](bug-deleted-ancestor.md): A repeated step skipped its deleted base.
- [deleted-attempt-commits](bug-deleted-attempt-commits.md): An attempt committed after its deletion.
- [deleted-base-after-restart](bug-deleted-base-after-restart.md): A restarted job that goes back can continue from no base.
- [deleted-base-without-restart-base](bug-deleted-base-without-restart-base.md): A job skipped a deleted base after an aborted or ambiguous first attempt.
- [deleted-container-as-missing-key](bug-deleted-container-as-missing-key.md): Python's mappings reported a deleted container as a missing key.
- [deleted-data-fills-quota](bug-deleted-data-fills-quota.md): Deleted data filled a quota.
- [deleted-new-incremental-array-loses-puts](bug-deleted-new-incremental-array-loses-puts.md): The deletion of a new incremental array lost puts.
- [deleted-possible-base-refuses-repeated-step](bug-deleted-possible-base-refuses-repeated-step.md): A repeated step is refused because of a deleted possible base (open).
- [deleted-restart-checkpoint](bug-deleted-restart-checkpoint.md): A checkpoint did not record that its base had been deleted.
- [deleted-successor-as-parent](bug-deleted-successor-as-parent.md): A deleted successor was recorded as a checkpoint's parent.
- [deleted-unknown-commit-is-skipped](bug-deleted-unknown-commit-is-skipped.md): A job skips a deleted checkpoint whose commit had an unknown outcome (open).
- [denied-update-was-applied](bug-denied-update-was-applied.md): An applied update was reported as denied.
- [directory-owner](bug-directory-owner.md): Servers used and erased directories that were not theirs.
- [discarded-disk-blocks-start](bug-discarded-disk-blocks-start.md): A disk from after a restored backup blocked the pool's start.
- [discarded-histories](bug-discarded-histories.md): Clients and servers mixed two histories of a pool.
- [disk-of-discarded-history](bug-disk-of-discarded-history.md): A disk from after a restored backup replaced the index.
- [diverged-membership](bug-diverged-membership.md): The membership of a discarded history blocked the pool's start.
- [diverged-voter](bug-diverged-voter.md): A voter of a discarded history was elected.
- [drain-trusts-old-copy](bug-drain-trusts-old-copy.md): A drain trusted corrupt copies on its destination.
- [duplicate-fragments](bug-duplicate-fragments.md): A disk that returned left two copies of its fragments.
- [early-fence](bug-early-fence.md): An early expiry fence made unapplied commits ambiguous.
- [embedded-python-signals](bug-embedded-python-signals.md): Ctrl-C did not interrupt an interpreter embedded in a second thread.
- [epochs-ahead-of-clocks](bug-epochs-ahead-of-clocks.md): Epochs were up to a year ahead of the clocks.
- [exclusion-after-crash](bug-exclusion-after-crash.md): `pool exclude` ignored a server that had just failed.
- [extended-timeouts](bug-extended-timeouts.md): Calls that had to fail took up to seven timeouts, and `connect` took none.
- [failed-disk-fills-server](bug-failed-disk-fills-server.md): One failed disk stopped all writes, and a full server stopped rebuild.
- [failed-write-modification-time](bug-failed-write-modification-time.md): Writes before a failed one do not advance the modification time (partly open).
- [false-limit-refusals](bug-false-limit-refusals.md): Limits refused calls that were within them.
- [file-reservation-after-rollback](bug-file-reservation-after-rollback.md): Writes after a rollback lay outside the file.
- [first-attempt-skips-deleted-base](bug-first-attempt-skips-deleted-base.md): A new job that repeated the oldest retained step committed zeros.
- [flush-lost-in-restore](bug-flush-lost-in-restore.md): An attempt committed without a flush that a restore had removed.
- [forgotten-damage](bug-forgotten-damage.md): Known damage was forgotten before its repair.
- [forgotten-log-positions](bug-forgotten-log-positions.md): An accepted loss ended the detection of old disks for idle groups.
- [fortran-application-flags](bug-fortran-application-flags.md): The Fortran module crashed with two compiler flags.
- [fortran-deferred-length-section](bug-fortran-deferred-length-section.md): gfortran passes other elements for a section of a `character(:)` array (open).
- [fortran-descriptors](bug-fortran-descriptors.md): Fortran calls transferred the wrong elements.
- [fortran-get-overwrites-halo](bug-fortran-get-overwrites-halo.md): A Fortran get overwrote elements outside its selection.
- [fortran-name-with-nul](bug-fortran-name-with-nul.md): A NUL truncated a Fortran name.
- [fortran-valid-arrays-refused](bug-fortran-valid-arrays-refused.md): The Fortran module refused valid arrays.
- [fsspec-block-cache-update](bug-fsspec-block-cache-update.md): `blockcache::` raised `AttributeError` for mode `r+b`.
- [fsspec-cached-append](bug-fsspec-cached-append.md): Modes `a` and `r+` through an fsspec cache erased other writers' appends.
- [fsspec-cached-exclusive-creation](bug-fsspec-cached-exclusive-creation.md): Mode `x` through an fsspec cache replaced a file.
- [fsspec-cached-read-undoes-write](bug-fsspec-cached-read-undoes-write.md): A read through `filecache::` undoes an open write (open).
- [fsspec-compressed-close](bug-fsspec-compressed-close.md): Closing a compressed file of `fsspec.open(...).open()` hides a failed write (open).
- [fsspec-identity-by-name](bug-fsspec-identity-by-name.md): Copies and caches of fsspec objects followed names.
- [fsspec-interrupted-close](bug-fsspec-interrupted-close.md): After Ctrl-C in an outage, closing an fsspec file waits for timeouts (open).
- [fsspec-lost-writes](bug-fsspec-lost-writes.md): fsspec files lost queued writes.
- [fsspec-partial-files](bug-fsspec-partial-files.md): fsspec showed files before they were complete.
- [fsspec-path-lists](bug-fsspec-path-lists.md): fsspec calls with lists and patterns selected the wrong files.
- [fsspec-shared-text-file](bug-fsspec-shared-text-file.md): Threads that shared an fsspec text file lost lines.
- [fsspec-stale-line-loop](bug-fsspec-stale-line-loop.md): A loop over a binary file returned overwritten lines.
- [fsspec-stale-readline](bug-fsspec-stale-readline.md): A binary `readline` returned overwritten bytes.
- [fsspec-text-buffer](bug-fsspec-text-buffer.md): An fsspec file in text mode returns stale bytes (open).
- [fsspec-torn-line](bug-fsspec-torn-line.md): A long line of an fsspec file mixed two writes.
- [full-quota-stops-aggregation](bug-full-quota-stops-aggregation.md): A full quota stopped aggregation.
- [get-abandons-lease](bug-get-abandons-lease.md): A long get gave up its lease.
- [half-applied-commit](bug-half-applied-commit.md): A latest read saw half of a cross-group commit.
- [handles-after-restore](bug-handles-after-restore.md): A restored pool accepted writes to an array that it lacked.
- [hung-devices-test](bug-hung-devices-test.md): The test of hung devices required unreadable stripes that rebuild can prevent.
- [import-needs-base](bug-import-needs-base.md): An import asked for a base.
- [incomplete-drain](bug-incomplete-drain.md): A disk was called removable while it had the only copies.
- [incomplete-history](bug-incomplete-history.md): An incremental variable restarted as zeros.
- [incremental-operation-size](bug-incremental-operation-size.md): Operations on incremental variables exceeded a request's limits.
- [index-shard-claims](bug-index-shard-claims.md): A reader waited for a paused reader.
- [inherited-array-identity](bug-inherited-array-identity.md): An inherited variable lost values under the same name.
- [interrupted-write-keeps-time](bug-interrupted-write-keeps-time.md): An interrupted large write changed a file without its modification time.
- [key-file-retired-servers](bug-key-file-retired-servers.md): No administrator could be created after the original servers were retired.
- [killed-snapshot-fills-quota](bug-killed-snapshot-fills-quota.md): A killed snapshot creation keeps a quota full for 30 s (open).
- [late-answer-hidden](bug-late-answer-hidden.md): A later request hid a late answer.
- [late-pool-updates](bug-late-pool-updates.md): A paused server's late update undid a later one.
- [legacy-punch-replay](bug-legacy-punch-replay.md): The replay of a format 4 log could drop an acknowledged write.
- [lossy-servers](bug-lossy-servers.md): Lossy servers of a small pool stalled checkpoints.
- [lowest-python-versions](bug-lowest-python-versions.md): The package accepted versions of its dependencies that do not work.
- [map-during-file-move](bug-map-during-file-move.md): A start could prefer the pool service's old directory.
- [mapper-key-patterns](bug-mapper-key-patterns.md): A mapper's missing key was a pattern.
- [misplaced-segments-refused](bug-misplaced-segments-refused.md): A server refused its directory whose only segment was misplaced.
- [missing-parent-refuses-base](bug-missing-parent-refuses-base.md): Going back was refused although nothing was deleted.
- [missing-run-marker](bug-missing-run-marker.md): A start on full file systems hid a later restore.
- [modification-time-order](bug-modification-time-order.md): Modification times did not follow the order of commits.
- [modification-times](bug-modification-times.md): Modification times were replaced.
- [mount-call-identity](bug-mount-call-identity.md): The mount took a request for a part of another call.
- [mount-core-signal](bug-mount-core-signal.md): SIGQUIT or SIGABRT left a mount's process unkillable.
- [mount-deadlocks](bug-mount-deadlocks.md): The mount waited for itself.
- [mount-exit-modification-time](bug-mount-exit-modification-time.md): Writes during a mount's exit kept the old modification time.
- [mount-exit-short-count](bug-mount-exit-short-count.md): When a mount ends, a stored write can return a short count.
- [mount-exit-truncates-files](bug-mount-exit-truncates-files.md): An exiting mount refuses writes but still truncates files (open).
- [mount-exit](bug-mount-exit.md): The mount outlasted SIGTERM and SIGKILL while it waited for its own request.
- [mount-forced-unmount](bug-mount-forced-unmount.md): A forced unmount stored a part of a write twice.
- [mount-handled-signals](bug-mount-handled-signals.md): Handled signals ended calls that cannot be repeated.
- [mount-interrupted-change](bug-mount-interrupted-change.md): A change took effect after `EINTR` (K20).
- [mount-kernel-size](bug-mount-kernel-size.md): The kernel used an outdated size of a mounted file.
- [mount-lookup-history](bug-mount-lookup-history.md): A thread's lookup history outlived its call.
- [mount-mapping-error](bug-mount-mapping-error.md): Another process took a mapping's error.
- [mount-opens](bug-mount-opens.md): Opens on a mount raced with removals.
- [mount-permissions](bug-mount-permissions.md): Permissions were decided from cached attributes.
- [mount-read-reclaimed-epoch](bug-mount-read-reclaimed-epoch.md): A read on a mount that outlasted the history window was torn.
- [mount-rename-below-moved-directory](bug-mount-rename-below-moved-directory.md): A rename below a moved directory always failed.
- [mount-renames](bug-mount-renames.md): The kernel decided renames and removals from outdated lookups.
- [mount-repeated-append](bug-mount-repeated-append.md): The mount dropped an append that repeated a short one.
- [mount-replaced-descriptor](bug-mount-replaced-descriptor.md): An append was stored twice after `dup2`.
- [mount-size-after-rename](bug-mount-size-after-rename.md): The mount could not lower the kernel's size of a renamed file.
- [mount-torn-read](bug-mount-torn-read.md): A long read on a mount mixed two writes.
- [mount-truncation-set-id-bits](bug-mount-truncation-set-id-bits.md): A truncation kept set-ID bits that another host had set.
- [mount-untraceable-callers](bug-mount-untraceable-callers.md): The mount refused or ignored valid calls of untraceable callers.
- [moved-data-directory](bug-moved-data-directory.md): A server writes to a data directory that was moved away.
- [mpiio-collective-order](bug-mpiio-collective-order.md): Collective accesses took effect out of order.
- [mpiio-failed-commits](bug-mpiio-failed-commits.md): A failed MPI-IO commit was reported to the wrong call.
- [mpiio-known-size](bug-mpiio-known-size.md): A short MPI-IO read zeroed the rest of its buffer.
- [mpiio-overwritten-request](bug-mpiio-overwritten-request.md): An earlier collective write silently replaced a non-blocking one.
- [mpiio-path-resolution](bug-mpiio-path-resolution.md): MPI-IO used another file than the mount showed.
- [mpiio-preallocate](bug-mpiio-preallocate.md): `MPI_File_preallocate` truncated concurrent writes.
- [mpiio-write-after-wait](bug-mpiio-write-after-wait.md): A write after a completed wait aborted an MPI job.
- [named-branch-keeps-old-ancestors](bug-named-branch-keeps-old-ancestors.md): A job kept its ancestors after it named a base on another branch.
- [narrow-checkpoints](bug-narrow-checkpoints.md): Retained checkpoints stayed narrow, or stayed out of the archive.
- [narrow-rewrites](bug-narrow-rewrites.md): Rewritten stripes stayed narrow.
- [netcdf-boolean-enum](bug-netcdf-boolean-enum.md): An import stored the missing elements of an enum as true.
- [netcdf-complex-compound](bug-netcdf-complex-compound.md): An export lost a compound type with the members `r` and `i`.
- [netcdf-concurrent-files](bug-netcdf-concurrent-files.md): NetCDF transfers missed concurrent changes of files.
- [netcdf-stale-descriptions](bug-netcdf-stale-descriptions.md): A NetCDF manifest was trusted too much, and an export record too little.
- [old-index-replicas](bug-old-index-replicas.md): Old index replicas rolled a group back.
- [old-voters](bug-old-voters.md): Old voters started a pool service.
- [opposite-renames](bug-opposite-renames.md): Opposite renames of piped files timed out.
- [overloaded-case-runner](bug-overloaded-case-runner.md): The fault cases overloaded their host.
- [oversized-write-ends-window](bug-oversized-write-ends-window.md): A write that could not fit its quota ended the history window.
- [overwritten-column](bug-overwritten-column.md): Aggregation of a half-overwritten narrow array aborted servers.
- [overwritten-region-fills-quota](bug-overwritten-region-fills-quota.md): Old versions of an often overwritten region filled a quota.
- [overwritten-strings](bug-overwritten-strings.md): Overwritten strings were kept.
- [own-commit-stops-next-attempt](bug-own-commit-stops-next-attempt.md): A job's own commit stopped its next attempt.
- [partial-link-faults](bug-partial-link-faults.md): Link faults that the tunnel did not bypass.
- [paused-exclusion](bug-paused-exclusion.md): A pause of automatic exclusion began within one fault domain, and could not be ended.
- [paused-jobs-delay-others](bug-paused-jobs-delay-others.md): A suspended job delayed other clients for a minute.
- [paused-owner](bug-paused-owner.md): A paused owner blocked lookups of variables.
- [paused-takeover](bug-paused-takeover.md): A job that is paused in `begin_checkpoint` can delay other clients for 8 s (open).
- [pnetcdf-symbolic-binding](bug-pnetcdf-symbolic-binding.md): PnetCDF's Fortran calls bypassed the redirection.
- [pool-files-on-foreign-disk](bug-pool-files-on-foreign-disk.md): Pool files that an upgrade stored on another server's disk identified it wrongly.
- [possible-base-counts-as-ancestor](bug-possible-base-counts-as-ancestor.md): One of several possible bases counted as an ancestor.
- [possible-base-hides-plain-variable](bug-possible-base-hides-plain-variable.md): A repeated step ignores a possible base's non-incremental variable (open).
- [postponed-snapshot-expiry](bug-postponed-snapshot-expiry.md): A change of the leader gave snapshots their elapsed lifetime back.
- [provisional-record-on-full-disk](bug-provisional-record-on-full-disk.md): A full disk failed because its provisional-use record could not be replaced.
- [punch-handle-check](bug-punch-handle-check.md): A punch through a stale handle was acknowledged without effect.
- [pytest-timeout](bug-pytest-timeout.md): The timeout of the Python tests asserted a speed.
- [python-blocked-threads](bug-python-blocked-threads.md): Blocked Python threads starved the client's own threads.
- [python-blocks-of-threads](bug-python-blocks-of-threads.md): One thread's `with` block changed the calls of others.
- [python-error-read-as-absence](bug-python-error-read-as-absence.md): Python mappings took failures for missing items.
- [python-type-conversions](bug-python-type-conversions.md): Four implicit conversions changed or refused values.
- [python-writer-interrupts](bug-python-writer-interrupts.md): Ctrl-C let a checkpoint commit wrong values.
- [quota-own-intents](bug-quota-own-intents.md): A quota counted a write against itself.
- [rank-crash-after-refused-commit](bug-rank-crash-after-refused-commit.md): An MPI rank crashed once after a refused commit (open).
- [read-existence-check](bug-read-existence-check.md): Reads took one validated epoch for an interval.
- [rebuilt-arrays-stay-narrow](bug-rebuilt-arrays-stay-narrow.md): Arrays that a rebuild has narrowed are not widened (open).
- [rebuilt-server-refuses-own-disk](bug-rebuilt-server-refuses-own-disk.md): At an upgrade, a rebuilt server can refuse its own disk.
- [recovery-with-retired-seeds](bug-recovery-with-retired-seeds.md): `pool recover` knew only retired servers.
- [refused-define](bug-refused-define.md): A refused define had effects.
- [refused-disks-are-adopted](bug-refused-disks-are-adopted.md): Two servers adopt each other's disks after refusing them (open).
- [refused-writes-fill-pool](bug-refused-writes-fill-pool.md): Writes beyond a quota filled the pool.
- [removed-disk-stops-writes](bug-removed-disk-stops-writes.md): Draining or unlisting a disk stopped all writes.
- [rename-and-queued-writes](bug-rename-and-queued-writes.md): A rename skipped queued writes, or hid their failure.
- [renamed-cluster](bug-renamed-cluster.md): `cluster stop` missed the servers of a renamed directory.
- [repeated-punches](bug-repeated-punches.md): Repeated punches of one dkey stopped the pool.
- [repeated-slab](bug-repeated-slab.md): A get left elements unread after a repeated put.
- [repeated-step-continues-other-branch](bug-repeated-step-continues-other-branch.md): A repeated step continued from an abandoned branch.
- [repeated-truncations](bug-repeated-truncations.md): Many truncations in one batch took quadratic time.
- [replaced-data-directory](bug-replaced-data-directory.md): Writes went to a data directory that had been replaced.
- [replaced-log-file](bug-replaced-log-file.md): Writes went to a file that had been replaced.
- [replacement-results](bug-replacement-results.md): Wrong results of replacements and creations.
- [replica-on-foreign-disk](bug-replica-on-foreign-disk.md): At an upgrade, a server stored index replicas on a foreign disk before it refused it.
- [reserve-starves-raft-log](bug-reserve-starves-raft-log.md): The allocated reserve left no space for the pool service.
- [restarted-timers](bug-restarted-timers.md): Repeated restarts postponed rebuild, scrub and garbage collection for ever.
- [restore-hides-credentials](bug-restore-hides-credentials.md): After a restore, later credentials work but are not listed (open).
- [restore-misses-voter](bug-restore-misses-voter.md): After a restore that missed one voter, the groups stayed unserved.
- [restore-over-files](bug-restore-over-files.md): A backup that is copied over one server's files stops the pool (open).
- [resumed-retention](bug-resumed-retention.md): Resumed retention deleted the last checkpoint.
- [retry-timer](bug-retry-timer.md): A long or suspended call failed at its first conflict.
- [reused-container-ids](bug-reused-container-ids.md): Container ids were reused.
- [revocation-in-wrong-pool](bug-revocation-in-wrong-pool.md): `credential revoke FILE` succeeded in the wrong pool.
- [rollback-copies-index](bug-rollback-copies-index.md): A rollback doubled the index memory.
- [rollback-leaks-incremental-arrays](bug-rollback-leaks-incremental-arrays.md): A restored incremental array outlives its checkpoints (open).
- [rollback-restores-staging](bug-rollback-restores-staging.md): A rollback restored half of an unfinished replacement.
- [rollback-starvation](bug-rollback-starvation.md): Deletions starved a rollback.
- [scrub-count-too-early](bug-scrub-count-too-early.md): `pool scrub` printed too few corrupt fragments.
- [scrub-waits-for-down-server](bug-scrub-waits-for-down-server.md): `pool scrub` waited for a paused server for ever.
- [second-election](bug-second-election.md): A cold start sometimes had no leader for 7 s.
- [second-failed-disk](bug-second-failed-disk.md): A second server with a failed disk stopped all writes.
- [sequential-file-writes](bug-sequential-file-writes.md): Sequential writes left holes.
- [sequential-stop](bug-sequential-stop.md): A pool that was stopped server by server needed the last three to start.
- [server-impersonation](bug-server-impersonation.md): A holder of a credential could impersonate a server.
- [server-mtu-fault](bug-server-mtu-fault.md): A server whose link dropped only large packets stopped all writes.
- [server-removal](bug-server-removal.md): Accepted changes of the pool map ended a quorum or a tolerance.
- [shared-attribute-list](bug-shared-attribute-list.md): A list attribute was shared with the reader's cache.
- [shared-dask-keys](bug-shared-dask-keys.md): Different datasets shared their Dask tasks.
- [signal-handler-reentry](bug-signal-handler-reentry.md): `exit` and `rename` in a signal handler hung.
- [silent-loss-in-recovery](bug-silent-loss-in-recovery.md): `pool recover` lost changes silently.
- [silent-rack](bug-silent-rack.md): A silent rack failed checkpoints and new clients.
- [skipped-sync-undetected](bug-skipped-sync-undetected.md): `check_detects_a_skipped_sync` could miss its deliberate bug.
- [snapshot-read-through-later-handle](bug-snapshot-read-through-later-handle.md): A later array's handle read zeros at a snapshot.
- [snapshots-stop-other-containers](bug-snapshots-stop-other-containers.md): One container's snapshots stopped the others.
- [split-after-recovery](bug-split-after-recovery.md): Running servers kept a history that `pool recover` had discarded.
- [stale-file-reads](bug-stale-file-reads.md): File reads missed acknowledged writes.
- [stale-handle-starvation](bug-stale-handle-starvation.md): Deletions of other arrays starved a long write.
- [stale-quota-usage](bug-stale-quota-usage.md): A quota refused a write that fitted after a small deletion.
- [status-tolerance](bug-status-tolerance.md): `status` tolerated more failures than the pool did.
- [suspended-put](bug-suspended-put.md): A suspended put was taken for a dead one.
- [suspension-refuses-reads](bug-suspension-refuses-reads.md): A stall of writes made data unreadable.
- [swapped-disks-without-replicas](bug-swapped-disks-without-replicas.md): An upgrade adopted another server's disk that had no index replica.
- [traceless-recovery](bug-traceless-recovery.md): `pool recover` undoes a change of which no server has a trace (open).
- [two-wrong-clocks](bug-two-wrong-clocks.md): Two wrong clocks expired a valid credential.
- [unallocated-reserve](bug-unallocated-reserve.md): A full file system stopped a pool or a start.
- [unavailable-beginning](bug-unavailable-beginning.md): A beginning that reported no change had fenced the running job.
- [undetectable-conflicts](bug-undetectable-conflicts.md): Five wrong results that come from missing information (open).
- [unfenced-aborted-attempt](bug-unfenced-aborted-attempt.md): An aborted attempt wrote into its successor.
- [unfinished-writers](bug-unfinished-writers.md): A missing rank counted as finished.
- [unknown-commit-after-restart-is-refused](bug-unknown-commit-after-restart-is-refused.md): A restarted job cannot continue from a first commit with an unknown outcome (open).
- [unknown-commit-refuses-next-step](bug-unknown-commit-refuses-next-step.md): The step after a commit with an unknown outcome was refused.
- [unlisted-credentials](bug-unlisted-credentials.md): Working credentials were not listed.
- [unmonitored-disk](bug-unmonitored-disk.md): Unreadable and hung disks counted as redundancy.
- [unsafe-membership-changes](bug-unsafe-membership-changes.md): `pool exclude` and `pool extend` ended the promised redundancy.
- [unstarted-worker](bug-unstarted-worker.md): A worker that dies before its first call is not detected (open).
- [upgraded-full-disk](bug-upgraded-full-disk.md): A pool that was upgraded on full file systems does not start a second time (open).
- [upgraded-run-refuses-first-step](bug-upgraded-run-refuses-first-step.md): A run that 0.4.0 began could not repeat its first step.
- [upgraded-run-skips-deleted-base](bug-upgraded-run-skips-deleted-base.md): A new job skipped a deleted base in a run that 0.4.0 began.
- [values-fill-shared-index](bug-values-fill-shared-index.md): A container with a quota exhausted the index memory.
- [write-above-destruction](bug-write-above-destruction.md): A write was acknowledged above the destruction of its array.
- [writer-count-of-processes](bug-writer-count-of-processes.md): The writer count took one process for two, or for none.
- [wrong-server](bug-wrong-server.md): Another process answered in a server's place.
- [xarray-assignments-starved-append](bug-xarray-assignments-starved-append.md): Assignments starved an xarray append.
- [xarray-character-variable](bug-xarray-character-variable.md): A run with an `S1` variable did not open in xarray.
- [xarray-copies-share-lease](bug-xarray-copies-share-lease.md): Unpickled xarray datasets can lose their lease.
- [xarray-failed-append](bug-xarray-failed-append.md): A failed xarray append left records of fill values.
- [xarray-leases](bug-xarray-leases.md): Retention deleted the checkpoints of open datasets.
- [xarray-masked-as-nan](bug-xarray-masked-as-nan.md): Elements that xarray had masked were stored as NaN.
- [xarray-paused-dask-worker](bug-xarray-paused-dask-worker.md): A paused Dask worker delays other appends and resizes.
- [xarray-revert-misaligned-variables](bug-xarray-revert-misaligned-variables.md): A reverted xarray append misaligned a new variable.
- [xarray-starved-dask-append](bug-xarray-starved-dask-append.md): Other writers starved a Dask append.
- [xarray-vectorized-point](bug-xarray-vectorized-point.md): One element of a pointwise xarray selection could not be read.
- [zarr-abandoned-writes](bug-zarr-abandoned-writes.md): A Zarr assignment kept writing after it had raised.
- [zarr-deletion-removed-restored-chunks](bug-zarr-deletion-removed-restored-chunks.md): An unfinished Zarr deletion removed the chunks of a restored array.
- [zarr-deletion-without-space](bug-zarr-deletion-without-space.md): Zarr could not free space in a full pool.
- [zarr-early-mapper](bug-zarr-early-mapper.md): A mapper that preceded the import of Zarr lost appends.
- [zarr-first-url-call](bug-zarr-first-url-call.md): A process's first `open_array` of a URL failed beside a concurrent creation.
- [zarr-handle-keeps-dask-keys](bug-zarr-handle-keeps-dask-keys.md): A Zarr handle keeps its Dask keys after a write (open).
- [zarr-hierarchy-creation](bug-zarr-hierarchy-creation.md): `zarr.create_hierarchy` was unconditional.
- [zarr-hierarchy-overwrite](bug-zarr-hierarchy-overwrite.md): A Zarr hierarchy could not overwrite an array with an implicit group.
- [zarr-multi-key-updates](bug-zarr-multi-key-updates.md): Zarr operations were sequences of independent commits.
- [zarr-on-mount](bug-zarr-on-mount.md): Zarr on a mount loses concurrent writes to one chunk (open).
- [zarr-pickled-shards](bug-zarr-pickled-shards.md): An unpickled sharded Zarr array of bytes refused writes.
- [zarr-prefix-listing](bug-zarr-prefix-listing.md): A Zarr array's size included other arrays.
- [zarr-reload-changed-handle](bug-zarr-reload-changed-handle.md): Reloading Zarr metadata changed the handle, and some writes bypassed it.
- [zarr-rollback-of-unfinished-deletion](bug-zarr-rollback-of-unfinished-deletion.md): A rollback made a live Zarr array garbage of an unfinished deletion.
- [zarr-snapshot-after-restore](bug-zarr-snapshot-after-restore.md): A pickled Zarr store of a discarded snapshot read the backup's values.
- [zarr-starved-consolidation](bug-zarr-starved-consolidation.md): An appender starves a consolidation that outlasts the history window (open).
- [zarr-torn-shard-read](bug-zarr-torn-shard-read.md): A read of a Zarr shard mixed two versions.
- [zarr-unfinished-deletion](bug-zarr-unfinished-deletion.md): An unfinished Zarr deletion affected later arrays.
- [zarr-url-conflicts](bug-zarr-url-conflicts.md): Zarr at a URL lost concurrent updates.
- [zarr-url-consolidation](bug-zarr-url-consolidation.md): A consolidation by URL erased concurrent attribute changes.
- [zarr-url-dask-keys](bug-zarr-url-dask-keys.md): Datasets of one Zarr URL shared their Dask keys.
- [zarr-url-overwrite](bug-zarr-url-overwrite.md): Zarr could not overwrite some files at a URL.
