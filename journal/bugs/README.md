# Bugs

One entry per bug: its cause, the fixes tried, and its tests. Models found these, in tests or by reading.

## backups

- [archive-version](backups/archive-version.md): Release 0.6.0 imported archives that it could not read.
- [backup-exhausts-snapshots](backups/backup-exhausts-snapshots.md): A read-only backup failed above 455 checkpoints.
- [concurrent-restores](backups/concurrent-restores.md): Concurrent restores failed each other.
- [crossing-boxes](backups/crossing-boxes.md): A backup of crossing boxes could not be restored.
- [damaged-small-files](backups/damaged-small-files.md): One damaged file blocked all backups of a directory.
- [foreign-files](backups/foreign-files.md): Exports and pruning deleted users' files.
- [manifest-copies](backups/manifest-copies.md): A verified checkpoint could not be opened.
- [misreported-backups](backups/misreported-backups.md): Backups stored or reported stale values.
- [prune-keeps-damaged-backup](backups/prune-keeps-damaged-backup.md): Pruning kept only a damaged backup.
- [refused-archives](backups/refused-archives.md): Exports failed on ordinary file systems, and lost their source.
- [repeated-transfers](backups/repeated-transfers.md): Late and repeated parts of transfers failed, copied twice or kept their source.
- [unsynced-archives](backups/unsynced-archives.md): Archives were reported or relied on before they were durable.

## checkpoints

- [abort-starved-by-rollbacks](checkpoints/abort-starved-by-rollbacks.md): Repeated rollbacks kept an abort from returning.
- [attempt-deletion-destroys-next-array](checkpoints/attempt-deletion-destroys-next-array.md): The deletion of an attempt removed the next attempt's arrays.
- [cancelled-put-of-other-copy](checkpoints/cancelled-put-of-other-copy.md): A commit succeeded without a cancelled put.
- [checkpoint-retains-next-attempt](checkpoints/checkpoint-retains-next-attempt.md): A checkpoint kept the data of the next attempt.
- [commit-memory](checkpoints/commit-memory.md): A commit's memory followed its writers' metadata.
- [conditional-checkpoint-changes](checkpoints/conditional-checkpoint-changes.md): Pins, deletions and retention acted on an old listing.
- [coverage-comparison](checkpoints/coverage-comparison.md): A commit was compared with the wrong checkpoints.
- [delayed-import-pin](checkpoints/delayed-import-pin.md): A delayed import pinned its checkpoint again.
- [delayed-retention](checkpoints/delayed-retention.md): A delayed deletion overrode a later decision.
- [deleted-attempt-commits](checkpoints/deleted-attempt-commits.md): An attempt committed after its deletion.
- [deleted-checkpoint-listed](checkpoints/deleted-checkpoint-listed.md): A deleted checkpoint was listed as unreadable.
- [early-fence](checkpoints/early-fence.md): An early expiry fence made unapplied commits ambiguous.
- [failed-diff-keeps-lease](checkpoints/failed-diff-keeps-lease.md): A failed `checkpoint diff` kept its lease.
- [first-unit-stored-raw](checkpoints/first-unit-stored-raw.md): A small checkpoint stored a part of its fields raw.
- [forgotten-call-failures](checkpoints/forgotten-call-failures.md): A call that failed before it was queued did not fail the commit or the wait for gets.
- [index-shard-claims](checkpoints/index-shard-claims.md): A reader waited for a paused reader.
- [killed-keep](checkpoints/killed-keep.md): A killed `checkpoint keep` showed a count that a delayed deletion ignored; open for read-only credentials.
- [late-close](checkpoints/late-close.md): A live rank's close that took 5 s lost the checkpoint.
- [late-space-of-killed-job](checkpoints/late-space-of-killed-job.md): Three checkpoints took a whole small target.
- [open-of-deleted-checkpoint](checkpoints/open-of-deleted-checkpoint.md): An open succeeded for a checkpoint that retention had just deleted.
- [overwritten-strings](checkpoints/overwritten-strings.md): Overwritten strings were kept.
- [own-commit-stops-next-attempt](checkpoints/own-commit-stops-next-attempt.md): A job's own commit stopped its next attempt.
- [owner-flush-lost-in-restore](checkpoints/owner-flush-lost-in-restore.md): A commit succeeded without the owner's flushed puts.
- [paused-owner](checkpoints/paused-owner.md): A paused owner blocked lookups of variables.
- [paused-takeover](checkpoints/paused-takeover.md): A job that is paused in `begin_checkpoint` delayed other clients for 8 s.
- [refused-define](checkpoints/refused-define.md): A refused define had effects.
- [refused-leases](checkpoints/refused-leases.md): Readers were silently unprotected, and blocked exports.
- [repeated-import-is-not-latest](checkpoints/repeated-import-is-not-latest.md): A repeated import seemed to return the run to its checkpoint.
- [repeated-slab](checkpoints/repeated-slab.md): A get left elements unread after a repeated put.
- [resumed-retention](checkpoints/resumed-retention.md): Resumed retention deleted the last checkpoint.
- [retention-counts-unreadable](checkpoints/retention-counts-unreadable.md): Retention deleted the last readable checkpoint.
- [rollback-forgets-imports](checkpoints/rollback-forgets-imports.md): A rollback forgot that an import had finished.
- [scattered-restart](checkpoints/scattered-restart.md): A restart of tiny scattered patches takes quadratic time (open).
- [shared-commit-hangs](checkpoints/shared-commit-hangs.md): Shared commits hung or were refused in six ways.
- [stored-size-of-freed-units](checkpoints/stored-size-of-freed-units.md): The stored size counted freed units.
- [unavailable-beginning](checkpoints/unavailable-beginning.md): A beginning that reported no change had fenced the running job.
- [unfenced-aborted-attempt](checkpoints/unfenced-aborted-attempt.md): An aborted attempt wrote into its successor.
- [unfinished-writers](checkpoints/unfinished-writers.md): A missing rank counted as finished.
- [unstarted-worker](checkpoints/unstarted-worker.md): A worker that dies before its first call was not detected.
- [worker-death-between-blocks](checkpoints/worker-death-between-blocks.md): A counted worker could die between two blocks unnoticed.
- [writer-count-of-processes](checkpoints/writer-count-of-processes.md): The writer count took one process for two, or for none.

## files

- [cancelled-write-keeps-time](files/cancelled-write-keeps-time.md): A cancelled write changed a file without its modification time.
- [concurrent-renames](files/concurrent-renames.md): Concurrent renames to one name blocked each other.
- [delayed-append-keeps-time](files/delayed-append-keeps-time.md): A delayed append left the modification time unchanged.
- [failed-write-modification-time](files/failed-write-modification-time.md): Writes before a failed one did not advance the modification time.
- [file-reservation-after-rollback](files/file-reservation-after-rollback.md): Writes after a rollback lay outside the file.
- [interrupted-write-keeps-time](files/interrupted-write-keeps-time.md): An interrupted large write changed a file without its modification time.
- [killed-writer-keeps-time](files/killed-writer-keeps-time.md): A killed writer's last bytes kept an earlier copy's time.
- [long-append-starves](files/long-append-starves.md): A long append starved beside short ones.
- [map-during-file-move](files/map-during-file-move.md): A start could prefer the pool service's old directory.
- [modification-time-order](files/modification-time-order.md): Modification times did not follow the order of commits.
- [modification-times](files/modification-times.md): Modification times were replaced.
- [opposite-renames](files/opposite-renames.md): Opposite renames of piped files timed out.
- [rename-and-queued-writes](files/rename-and-queued-writes.md): A rename skipped queued writes, or hid their failure.
- [repeated-truncations](files/repeated-truncations.md): Many truncations in one batch took quadratic time.
- [restored-directory-time](files/restored-directory-time.md): A restored directory's time did not advance.
- [sequential-file-writes](files/sequential-file-writes.md): Sequential writes left holes.
- [stale-file-reads](files/stale-file-reads.md): File reads missed acknowledged writes.

## fsspec

- [exhausted-iterator](fsspec/exhausted-iterator.md): A copy from an iterator of paths found no source.
- [fsspec-block-cache-update](fsspec/fsspec-block-cache-update.md): `blockcache::` raised `AttributeError` for mode `r+b`.
- [fsspec-cached-append](fsspec/fsspec-cached-append.md): Modes `a` and `r+` through an fsspec cache erased other writers' appends.
- [fsspec-cached-exclusive-creation](fsspec/fsspec-cached-exclusive-creation.md): Mode `x` through an fsspec cache replaced a file.
- [fsspec-cached-read-undoes-write](fsspec/fsspec-cached-read-undoes-write.md): A read through `filecache::` undoes an open write (external).
- [fsspec-compressed-close](fsspec/fsspec-compressed-close.md): Closing a compressed file of `fsspec.open(...).open()` hides a failed write (external).
- [fsspec-identity-by-name](fsspec/fsspec-identity-by-name.md): Copies and caches of fsspec objects followed names.
- [fsspec-interrupted-close](fsspec/fsspec-interrupted-close.md): After Ctrl-C in an outage, closing an fsspec file waits for timeouts (open).
- [fsspec-lost-writes](fsspec/fsspec-lost-writes.md): fsspec files lost queued writes.
- [fsspec-partial-files](fsspec/fsspec-partial-files.md): fsspec showed files before they were complete.
- [fsspec-path-lists](fsspec/fsspec-path-lists.md): fsspec calls with lists and patterns selected the wrong files.
- [fsspec-repeated-text-read](fsspec/fsspec-repeated-text-read.md): A repeated read of a text file skipped characters.
- [fsspec-shared-text-file](fsspec/fsspec-shared-text-file.md): Threads that shared an fsspec text file lost lines.
- [fsspec-stale-line-loop](fsspec/fsspec-stale-line-loop.md): A loop over a binary file returned overwritten lines.
- [fsspec-stale-readline](fsspec/fsspec-stale-readline.md): A binary `readline` returned overwritten bytes.
- [fsspec-text-buffer](fsspec/fsspec-text-buffer.md): An fsspec file in text mode returns stale bytes (external).
- [fsspec-torn-line](fsspec/fsspec-torn-line.md): A long line of an fsspec file mixed two writes.
- [mapper-key-patterns](fsspec/mapper-key-patterns.md): A mapper's missing key was a pattern.

## incremental

- [aborted-restart-refuses-first-step](incremental/aborted-restart-refuses-first-step.md): A job that aborted its restart and deleted all checkpoints could not start with a partial write.
- [accepted-loss-breaks-incremental](incremental/accepted-loss-breaks-incremental.md): After an accepted loss, incremental checkpoints were unreadable.
- [attached-reader-position](incremental/attached-reader-position.md): A restart through an attached reader did not move the job's position.
- [copied-run-position](incremental/copied-run-position.md): A forked or pickled run continued another branch.
- [default-base](incremental/default-base.md): An attempt's base was guessed, refused or deleted.
- [deleted-ancestor](incremental/deleted-ancestor.md): A repeated step skipped its deleted base.
- [deleted-base-after-restart](incremental/deleted-base-after-restart.md): A restarted job that goes back can continue from no base.
- [deleted-base-without-restart-base](incremental/deleted-base-without-restart-base.md): A job skipped a deleted base after an aborted or ambiguous first attempt.
- [deleted-new-incremental-array-loses-puts](incremental/deleted-new-incremental-array-loses-puts.md): The deletion of a new incremental array lost puts.
- [deleted-possible-base-refuses-repeated-step](incremental/deleted-possible-base-refuses-repeated-step.md): A repeated step is refused because of a deleted possible base.
- [deleted-restart-checkpoint](incremental/deleted-restart-checkpoint.md): A checkpoint did not record that its base had been deleted.
- [deleted-successor-as-parent](incremental/deleted-successor-as-parent.md): A deleted successor was recorded as a checkpoint's parent.
- [deleted-unknown-commit-is-skipped](incremental/deleted-unknown-commit-is-skipped.md): A job skips a deleted checkpoint whose commit had an unknown outcome.
- [first-attempt-skips-deleted-base](incremental/first-attempt-skips-deleted-base.md): A new job that repeated the oldest retained step committed zeros.
- [foreign-array-changes](incremental/foreign-array-changes.md): A rollback of a run's arrays changed the next checkpoint.
- [imported-ancestor-order](incremental/imported-ancestor-order.md): An imported checkpoint's ancestor outranked newer checkpoints.
- [incomplete-history](incremental/incomplete-history.md): An incremental variable restarted as zeros.
- [incremental-operation-size](incremental/incremental-operation-size.md): Operations on incremental variables exceeded a request's limits.
- [inherited-array-identity](incremental/inherited-array-identity.md): An inherited variable lost values under the same name.
- [missing-parent-refuses-base](incremental/missing-parent-refuses-base.md): Going back was refused although nothing was deleted.
- [named-branch-keeps-old-ancestors](incremental/named-branch-keeps-old-ancestors.md): A job kept its ancestors after it named a base on another branch.
- [ordinary-arrays-with-reserved-names](incremental/ordinary-arrays-with-reserved-names.md): A container's first checkpoint deleted arrays named `incremental/...`.
- [possible-base-counts-as-ancestor](incremental/possible-base-counts-as-ancestor.md): One of several possible bases counted as an ancestor.
- [possible-base-hides-plain-variable](incremental/possible-base-hides-plain-variable.md): A repeated step ignores a possible base's non-incremental variable.
- [repeated-step-continues-other-branch](incremental/repeated-step-continues-other-branch.md): A repeated step continued from an abandoned branch.
- [retention-setting-hides-array](incremental/retention-setting-hides-array.md): A backup omits an array named `incremental/...` after `set_retention` (open).
- [rollback-leaks-incremental-arrays](incremental/rollback-leaks-incremental-arrays.md): A restored incremental array outlives its checkpoints (open).
- [uncounted-rewrite](incremental/uncounted-rewrite.md): Without a writer count, a rewritten incremental variable was refused.
- [unknown-commit-after-restart-is-refused](incremental/unknown-commit-after-restart-is-refused.md): A restarted job cannot continue from a first commit with an unknown outcome.
- [unknown-commit-refuses-next-step](incremental/unknown-commit-refuses-next-step.md): The step after a commit with an unknown outcome was refused.
- [upgraded-run-refuses-first-step](incremental/upgraded-run-refuses-first-step.md): A run that 0.4.0 began could not repeat its first step.
- [upgraded-run-skips-deleted-base](incremental/upgraded-run-skips-deleted-base.md): A new job skipped a deleted base in a run that 0.4.0 began.

## limits

- [absent-key-deletions](limits/absent-key-deletions.md): Deletions of absent keys exhausted the servers' memory.
- [crossing-boxes](limits/crossing-boxes.md): Crossing boxes took quadratic memory.
- [deleted-data-fills-quota](limits/deleted-data-fills-quota.md): Deleted data filled a quota.
- [false-limit-refusals](limits/false-limit-refusals.md): Limits refused calls that were within them.
- [full-quota-stops-aggregation](limits/full-quota-stops-aggregation.md): A full quota stopped aggregation.
- [killed-snapshot-fills-quota](limits/killed-snapshot-fills-quota.md): A killed snapshot creation kept a quota full for 30 s.
- [linear-name-searches](limits/linear-name-searches.md): Reading each variable's attributes took quadratic time.
- [oversized-write-ends-window](limits/oversized-write-ends-window.md): A write that could not fit its quota ended the history window.
- [overwritten-column](limits/overwritten-column.md): Aggregation of a half-overwritten narrow array aborted servers.
- [overwritten-region-fills-quota](limits/overwritten-region-fills-quota.md): Old versions of an often overwritten region filled a quota.
- [postponed-rewrites-exhaust-space](limits/postponed-rewrites-exhaust-space.md): Postponed rewrites exhausted a quota or a small holder.
- [quota-own-intents](limits/quota-own-intents.md): A quota counted a write against itself.
- [read-cache-ignores-memory](limits/read-cache-ignores-memory.md): The capacity of a read cache ignored the server's memory.
- [refused-writes-fill-pool](limits/refused-writes-fill-pool.md): Writes beyond a quota filled the pool.
- [rollback-copies-index](limits/rollback-copies-index.md): A rollback doubled the index memory.
- [snapshots-stop-other-containers](limits/snapshots-stop-other-containers.md): One container's snapshots stopped the others.
- [stale-quota-usage](limits/stale-quota-usage.md): A quota refused a write that fitted after a small deletion.
- [thread-limit-panic](limits/thread-limit-panic.md): A transfer panicked at the thread limit.
- [updates-fill-shared-index](limits/updates-fill-shared-index.md): A container with a quota exhausted the index memory or the log space with other updates.
- [values-fill-shared-index](limits/values-fill-shared-index.md): A container with a quota exhausted the index memory.

## mount

- [child-consumes-lost-write](mount/child-consumes-lost-write.md): A child's exit counted as the report of a lost write.
- [failed-change-follows-later-call](mount/failed-change-follows-later-call.md): A failed change took effect after the program had checked it.
- [local-locks-on-two-mounts](mount/local-locks-on-two-mounts.md): Two mounts granted one exclusive lock.
- [mount-call-identity](mount/mount-call-identity.md): The mount took a request for a part of another call.
- [mount-core-signal](mount/mount-core-signal.md): SIGQUIT or SIGABRT left a mount's process unkillable.
- [mount-deadlocks](mount/mount-deadlocks.md): The mount waited for itself.
- [mount-exit](mount/mount-exit.md): The mount outlasted SIGTERM and SIGKILL while it waited for its own request.
- [mount-exit-modification-time](mount/mount-exit-modification-time.md): Writes during a mount's exit kept the old modification time.
- [mount-exit-short-count](mount/mount-exit-short-count.md): When a mount ends, a stored write can return a short count.
- [mount-exit-truncates-files](mount/mount-exit-truncates-files.md): An exiting mount refused writes but still truncated files.
- [mount-forced-unmount](mount/mount-forced-unmount.md): A forced unmount stored a part of a write twice.
- [mount-handled-signals](mount/mount-handled-signals.md): Handled signals ended calls that cannot be repeated.
- [mount-interrupted-change](mount/mount-interrupted-change.md): A change took effect after `EINTR`.
- [mount-kernel-size](mount/mount-kernel-size.md): The kernel used an outdated size of a mounted file.
- [mount-lookup-history](mount/mount-lookup-history.md): A thread's lookup history outlived its call.
- [mount-mapping-error](mount/mount-mapping-error.md): Another process took a mapping's error.
- [mount-opens](mount/mount-opens.md): Opens on a mount raced with removals.
- [mount-path-descriptor](mount/mount-path-descriptor.md): An `O_PATH` descriptor could not be reopened after another host's rename.
- [mount-permissions](mount/mount-permissions.md): Permissions were decided from cached attributes.
- [mount-read-reclaimed-epoch](mount/mount-read-reclaimed-epoch.md): A read on a mount that outlasted the history window was torn.
- [mount-rename-below-moved-directory](mount/mount-rename-below-moved-directory.md): A rename below a moved directory always failed.
- [mount-renames](mount/mount-renames.md): The kernel decided renames and removals from outdated lookups.
- [mount-repeated-append](mount/mount-repeated-append.md): The mount dropped an append that repeated a short one.
- [mount-replaced-descriptor](mount/mount-replaced-descriptor.md): An append was stored twice after `dup2`.
- [mount-size-after-rename](mount/mount-size-after-rename.md): The mount could not lower the kernel's size of a renamed file.
- [mount-torn-read](mount/mount-torn-read.md): A long read on a mount mixed two writes.
- [mount-truncation-set-id-bits](mount/mount-truncation-set-id-bits.md): A truncation kept set-ID bits that another host had set.
- [mount-two-moved-directories](mount/mount-two-moved-directories.md): A rename failed after another host had moved both of its directories.
- [mount-unidentified-append](mount/mount-unidentified-append.md): Another host's append could fall inside an unidentified one.
- [mount-untraceable-callers](mount/mount-untraceable-callers.md): The mount refused or ignored valid calls of untraceable callers.
- [permissions-in-other-pid-namespace](mount/permissions-in-other-pid-namespace.md): A caller in another PID namespace kept a removed permission.
- [snapshot-page-fault-signal](mount/snapshot-page-fault-signal.md): A signal failed a page fault on a snapshot mount.
- [write-back-failed-queue-writes](mount/write-back-failed-queue-writes.md): A failed queue's other writes replaced later ones.
- [write-back-full-quota](mount/write-back-full-quota.md): gfortran missed the first write that exceeded a quota.
- [write-back-lost-writes](mount/write-back-lost-writes.md): A sync, a directory's rename and the exit succeeded after a lost write.
- [write-back-old-time](mount/write-back-old-time.md): `stat` showed the old time after a queued write.
- [write-back-reader-failure](mount/write-back-reader-failure.md): Readers got a queued write's failure.
- [write-back-repeats-write](mount/write-back-repeats-write.md): A queued write was stored a second time, at a later offset.
- [write-back-stale-cache](mount/write-back-stale-cache.md): Cached bytes never expired.
- [write-back-torn-write](mount/write-back-torn-write.md): A queued write of 1 MiB was torn.

## mpiio

- [mpiio-collective-order](mpiio/mpiio-collective-order.md): Collective accesses took effect out of order.
- [mpiio-failed-commits](mpiio/mpiio-failed-commits.md): A failed MPI-IO commit was reported to the wrong call.
- [mpiio-known-size](mpiio/mpiio-known-size.md): A short MPI-IO read zeroed the rest of its buffer.
- [mpiio-overwritten-request](mpiio/mpiio-overwritten-request.md): An earlier collective write silently replaced a non-blocking one.
- [mpiio-path-resolution](mpiio/mpiio-path-resolution.md): MPI-IO used another file than the mount showed.
- [mpiio-preallocate](mpiio/mpiio-preallocate.md): `MPI_File_preallocate` truncated concurrent writes.
- [mpiio-write-after-wait](mpiio/mpiio-write-after-wait.md): A write after a completed wait aborted an MPI job.
- [pnetcdf-symbolic-binding](mpiio/pnetcdf-symbolic-binding.md): PnetCDF's Fortran calls bypassed the redirection.

## native

- [calls-during-exit](native/calls-during-exit.md): Calls failed in exit handlers.
- [fortran-application-flags](native/fortran-application-flags.md): The Fortran module crashed with two compiler flags.
- [fortran-deferred-length-section](native/fortran-deferred-length-section.md): gfortran passes other elements for a section of a `character(:)` array (external).
- [fortran-descriptors](native/fortran-descriptors.md): Fortran calls transferred the wrong elements.
- [fortran-get-overwrites-halo](native/fortran-get-overwrites-halo.md): A Fortran get overwrote elements outside its selection.
- [fortran-name-with-nul](native/fortran-name-with-nul.md): A NUL truncated a Fortran name.
- [fortran-valid-arrays-refused](native/fortran-valid-arrays-refused.md): The Fortran module refused valid arrays.
- [mpi-wait-after-failure](native/mpi-wait-after-failure.md): The MPI wait succeeded after a failed beginning or commit.
- [rank-crash-after-refused-commit](native/rank-crash-after-refused-commit.md): An MPI rank crashed once after a refused commit (open).
- [signal-handler-reentry](native/signal-handler-reentry.md): `exit` and `rename` in a signal handler hung.
- [static-zstd-symbols](native/static-zstd-symbols.md): The static library replaced the application's zstd.
- [valgrind-crash](native/valgrind-crash.md): Every program crashed under Valgrind.

## network

- [bounded-backoff](network/bounded-backoff.md): Retransmissions kept an overloaded machine collapsed.
- [cached-location-waits](network/cached-location-waits.md): A reader waited for down holders whose fragments had moved.
- [client-hangs](network/client-hangs.md): Two hangs in the Rust API.
- [client-link-fault](network/client-link-fault.md): One broken link between a client and a server failed the client's calls.
- [client-mtu-fault](network/client-mtu-fault.md): A client's link that dropped only large packets failed its calls.
- [client-mtu-fault-to-two-servers](network/client-mtu-fault-to-two-servers.md): Calls time out if a client's links to two servers drop only large packets.
- [congested-host](network/congested-host.md): Hundreds of writers behind one slow link timed out.
- [delay-samples-never-expire](network/delay-samples-never-expire.md): Beside late racks, the detector's timeouts stayed high.
- [extended-timeouts](network/extended-timeouts.md): Calls that had to fail took up to seven timeouts, and `connect` took none.
- [held-servers-block-verdicts](network/held-servers-block-verdicts.md): Late servers blocked the verdicts on lossy ones.
- [late-answer-hidden](network/late-answer-hidden.md): A later request hid a late answer.
- [late-contact](network/late-contact.md): A contact that answered only polls failed a flush.
- [late-down-holders](network/late-down-holders.md): A read gave down holders one second to answer.
- [late-holder-delays-verification](network/late-holder-delays-verification.md): One late server stalled every commit of an incremental variable.
- [late-holder-unreadable](network/late-holder-unreadable.md): A read failed if it needed a server that was over 8 s late.
- [late-map-fetch](network/late-map-fetch.md): A late or idle client never got a map.
- [late-rack](network/late-rack.md): A rack whose packets are seconds late failed a checkpoint.
- [late-votes](network/late-votes.md): A commit across groups never finished beside a late index replica.
- [loss-evicts-readers](network/loss-evicts-readers.md): Packet loss made servers close their readers' connections.
- [lossy-servers](network/lossy-servers.md): Lossy servers of a small pool stalled checkpoints.
- [lost-acknowledgments](network/lost-acknowledgments.md): A writer behind a slow link timed out while its server's kernel backed off.
- [map-check-asks-contact](network/map-check-asks-contact.md): A map check asked the contact whose map it doubted.
- [no-tunnel-to-slow-server](network/no-tunnel-to-slow-server.md): A client's broken link to a slow server failed reads.
- [partial-link-faults](network/partial-link-faults.md): Link faults that the tunnel did not bypass.
- [queued-datagrams](network/queued-datagrams.md): A local queue made healthy servers exclude themselves.
- [repeated-connects-count-as-queue](network/repeated-connects-count-as-queue.md): A read beside paused holders failed only after four timeouts.
- [restart-decodes-without-bound](network/restart-decodes-without-bound.md): A busy restart decoded around running holders without a bound.
- [retry-timer](network/retry-timer.md): A long or suspended call failed at its first conflict.
- [server-mtu-fault](network/server-mtu-fault.md): A server whose link dropped only large packets stopped all writes.
- [silent-rack](network/silent-rack.md): A silent rack failed checkpoints and new clients.
- [suddenly-late-server](network/suddenly-late-server.md): A suddenly late server stayed down.
- [wrong-server](network/wrong-server.md): Another process answered in a server's place.

## objects

- [array-list-during-deletion](objects/array-list-during-deletion.md): `array list` failed while an array was deleted.
- [avoidable-unknown-outcomes](objects/avoidable-unknown-outcomes.md): Commits got `OutcomeUnknown` from a healthy group.
- [backup-relies-on-uncommitted-abort](objects/backup-relies-on-uncommitted-abort.md): A backup answered reads after an abort that was not committed.
- [closed-standard-streams](objects/closed-standard-streams.md): `put` took a closed stdin for an empty input.
- [concurrent-rollbacks](objects/concurrent-rollbacks.md): Rollbacks of a container and of arrays aborted each other.
- [equal-rollbacks-abort-each-other](objects/equal-rollbacks-abort-each-other.md): Concurrent rollbacks aborted each other beside late servers.
- [get-abandons-lease](objects/get-abandons-lease.md): A long get gave up its lease.
- [half-applied-commit](objects/half-applied-commit.md): A latest read saw half of a cross-group commit.
- [legacy-punch-replay](objects/legacy-punch-replay.md): The replay of a format 4 log could drop an acknowledged write.
- [punch-handle-check](objects/punch-handle-check.md): A punch through a stale handle was acknowledged without effect.
- [read-existence-check](objects/read-existence-check.md): Reads took one validated epoch for an interval.
- [refused-rollback-outcome](objects/refused-rollback-outcome.md): A refused rollback reported an unknown outcome.
- [repeated-punches](objects/repeated-punches.md): Repeated punches of one dkey stopped the pool.
- [replacement-results](objects/replacement-results.md): Wrong results of replacements and creations.
- [rollback-restores-staging](objects/rollback-restores-staging.md): A rollback restored half of an unfinished replacement.
- [rollback-starvation](objects/rollback-starvation.md): Deletions starved a rollback.
- [snapshot-read-through-later-handle](objects/snapshot-read-through-later-handle.md): A later array's handle read zeros at a snapshot.
- [stale-handle-starvation](objects/stale-handle-starvation.md): Deletions of other arrays starved a long write.
- [suspended-put](objects/suspended-put.md): A suspended put was taken for a dead one.
- [suspension-refuses-reads](objects/suspension-refuses-reads.md): A stall of writes made data unreadable.
- [write-above-destruction](objects/write-above-destruction.md): A write was acknowledged above the destruction of its array.

## pool

- [adjacent-drains-stop-writes](pool/adjacent-drains-stop-writes.md): Draining a disk on consecutive servers stopped all writes.
- [cancelled-rounds](pool/cancelled-rounds.md): After one stall, no flush got a ticket again.
- [change-replaces-several-replicas](pool/change-replaces-several-replicas.md): Beside down servers, one change of the table replaced several index replicas.
- [client-clock-step](pool/client-clock-step.md): A step of a client's monotonic clock moved the epochs ahead.
- [copied-configuration-evicts-server](pool/copied-configuration-evicts-server.md): A copied configuration ended a healthy server.
- [dead-client-keeps-reservation](pool/dead-client-keeps-reservation.md): A killed client's reservation delayed updates.
- [domain-limit-never-falls](pool/domain-limit-never-falls.md): A limit of three members per rack never fell back to two.
- [drain-ends-three-parity-tolerance](pool/drain-ends-three-parity-tolerance.md): A drain ended the rack tolerance of three parities.
- [drained-rack-awaits-move](pool/drained-rack-awaits-move.md): `status` announced a move into a drained rack.
- [election-storm](pool/election-storm.md): The pool service's leadership changed four times per second.
- [epochs-ahead-of-clocks](pool/epochs-ahead-of-clocks.md): Epochs were up to a year ahead of the clocks.
- [exclusion-after-crash](pool/exclusion-after-crash.md): `pool exclude` ignored a server that had just failed.
- [host-list-domain](pool/host-list-domain.md): A fault domain after a host list applied only to its last entry.
- [late-majority-of-voters](pool/late-majority-of-voters.md): Three late voters stop the pool service (open).
- [late-pool-updates](pool/late-pool-updates.md): A paused server's late update undid a later one.
- [late-update-undoes-later-one](pool/late-update-undoes-later-one.md): A timed-out update undid later acknowledged calls.
- [late-verdicts-beyond-parities](pool/late-verdicts-beyond-parities.md): Late servers were marked down beyond the parities.
- [light-substitute-fills](pool/light-substitute-fills.md): A light server filled up as the substitute of another.
- [log-retransmission-pace](pool/log-retransmission-pace.md): A backup caught up at one retransmission per 250 ms.
- [lost-campaign](pool/lost-campaign.md): A lost election left the pool without a leader for 12 s.
- [map-without-branch](pool/map-without-branch.md): A relay passed on maps without their branch of the history.
- [moves-concentrate-stripes](pool/moves-concentrate-stripes.md): A moved fragment could end its stripe's tolerance of a rack's loss.
- [paused-exclusion](pool/paused-exclusion.md): A pause of automatic exclusion began within one fault domain, and could not be ended.
- [paused-jobs-delay-others](pool/paused-jobs-delay-others.md): A suspended job delayed other clients for a minute.
- [postponed-snapshot-expiry](pool/postponed-snapshot-expiry.md): A change of the leader gave snapshots their elapsed lifetime back.
- [reintegration-moves-nothing](pool/reintegration-moves-nothing.md): A reintegrated server got no fragments back.
- [renamed-cluster](pool/renamed-cluster.md): `cluster stop` missed the servers of a renamed directory.
- [restart-under-load](pool/restart-under-load.md): A restart of all servers failed a running job.
- [restarted-timers](pool/restarted-timers.md): Repeated restarts postponed rebuild, scrub and garbage collection for ever.
- [rollback-without-audit-record](pool/rollback-without-audit-record.md): A rollback had no audit record.
- [server-removal](pool/server-removal.md): Accepted changes of the pool map ended a quorum or a tolerance.
- [status-tolerance](pool/status-tolerance.md): `status` tolerated more failures than the pool did.
- [substitutes-keep-fragments](pool/substitutes-keep-fragments.md): After a maintenance window or a slow server, data no longer returned to its racks.
- [substitutes-not-vacated](pool/substitutes-not-vacated.md): Fragments can stay on substitutes.
- [three-fragments-in-a-rack-count-as-imbalance](pool/three-fragments-in-a-rack-count-as-imbalance.md): With 15+3, a maintenance was accepted while stripes had three fragments in one rack.
- [two-wrong-clocks](pool/two-wrong-clocks.md): Two wrong clocks expired a valid credential.
- [unsafe-membership-changes](pool/unsafe-membership-changes.md): `pool exclude` and `pool extend` ended the promised redundancy.
- [window-overstates-tolerance](pool/window-overstates-tolerance.md): `status` overstated the tolerances and the remaining time of a maintenance window.

## python

- [block-identity](python/block-identity.md): A `with` block was identified only by its thread.
- [deleted-container-as-missing-key](python/deleted-container-as-missing-key.md): Python's mappings reported a deleted container as a missing key.
- [embedded-python-signals](python/embedded-python-signals.md): Ctrl-C did not interrupt an interpreter embedded in a second thread.
- [misclassified-call-failures](python/misclassified-call-failures.md): Failed calls were classified by their exception's class alone.
- [python-blocked-threads](python/python-blocked-threads.md): Blocked Python threads starved the client's own threads.
- [python-blocks-of-threads](python/python-blocks-of-threads.md): One thread's `with` block changed the calls of others.
- [python-error-read-as-absence](python/python-error-read-as-absence.md): Python mappings took failures for missing items.
- [python-type-conversions](python/python-type-conversions.md): Four implicit conversions changed or refused values.
- [python-writer-interrupts](python/python-writer-interrupts.md): Ctrl-C let a checkpoint commit wrong values.
- [shared-attribute-list](python/shared-attribute-list.md): A list attribute was shared with the reader's cache.

## recovery

- [abandoned-images](recovery/abandoned-images.md): Each interrupted failover kept a copy of the index.
- [accepted-loss-chooses-superseded-log](recovery/accepted-loss-chooses-superseded-log.md): An accepted loss chose a superseded index log.
- [accepted-loss-keeps-snapshots](recovery/accepted-loss-keeps-snapshots.md): Snapshots returned older values after an accepted loss.
- [accepted-loss-running-clients](recovery/accepted-loss-running-clients.md): Clients that ran across an accepted loss got or committed older values.
- [added-server-blocks-restored-start](recovery/added-server-blocks-restored-start.md): A server that was added after a backup keeps the restored pool stopped (open).
- [candidate-in-restart-gap](recovery/candidate-in-restart-gap.md): A commit across a restart of the pool chose an unreadable epoch.
- [deletion-accepts-old-disks](recovery/deletion-accepts-old-disks.md): An open reader got older values after its snapshot's deletion had accepted old disks.
- [discarded-disk-blocks-start](recovery/discarded-disk-blocks-start.md): A disk from after a restored backup blocked the pool's start.
- [discarded-histories](recovery/discarded-histories.md): Clients and servers mixed two histories of a pool.
- [disk-of-discarded-history](recovery/disk-of-discarded-history.md): A disk from after a restored backup replaced the index.
- [diverged-membership](recovery/diverged-membership.md): The membership of a discarded history blocked the pool's start.
- [diverged-voter](recovery/diverged-voter.md): A voter of a discarded history was elected.
- [drain-trusts-old-copy](recovery/drain-trusts-old-copy.md): A drain trusted corrupt copies on its destination.
- [drained-servers-block-start](recovery/drained-servers-block-start.md): A start needed the drained servers.
- [drained-start-omits-voter](recovery/drained-start-omits-voter.md): A start without the drained servers lost an acknowledged change.
- [dropped-restart-gaps](recovery/dropped-restart-gaps.md): After 4,096 restarts, a discarded epoch returned the backup's values.
- [failed-substitute](recovery/failed-substitute.md): A failure beside a failed substitute copied the index.
- [flush-lost-in-restore](recovery/flush-lost-in-restore.md): An attempt committed without a flush that a restore had removed.
- [forgotten-log-positions](recovery/forgotten-log-positions.md): An accepted loss ended the detection of old disks for idle groups.
- [handles-after-restore](recovery/handles-after-restore.md): A restored pool accepted writes to an array that it lacked.
- [image-encoding-sorts-pieces](recovery/image-encoding-sorts-pieces.md): The encoding of an index spent most of its time in a sort.
- [large-index-blocks-network-thread](recovery/large-index-blocks-network-thread.md): A large index got healthy servers marked down, and a restart never ended.
- [last-index-replica](recovery/last-index-replica.md): A group with fewer than two logs stopped the pool for good.
- [late-recovery-request](recovery/late-recovery-request.md): A `pool recover` request ran after its command had ended.
- [missing-run-marker](recovery/missing-run-marker.md): A start on full file systems hid a later restore.
- [newer-catalog-version](recovery/newer-catalog-version.md): Old voters started beside a newer catalog, whose server then exited.
- [old-index-replicas](recovery/old-index-replicas.md): Old index replicas rolled a group back.
- [old-voters](recovery/old-voters.md): Old voters started a pool service.
- [powered-off-voters](recovery/powered-off-voters.md): `pool recover` left the pool stopped if the lost hosts were powered off.
- [quorum-lacks-failover](recovery/quorum-lacks-failover.md): `--accept-loss` ignored a failover that a working quorum lacked.
- [recovery-of-running-servers](recovery/recovery-of-running-servers.md): `pool recover` on running servers lost failovers, and with them acknowledged writes.
- [recovery-with-retired-seeds](recovery/recovery-with-retired-seeds.md): `pool recover` knew only retired servers.
- [restore-misses-voter](recovery/restore-misses-voter.md): After a restore that missed one voter, the groups stayed unserved.
- [restore-over-files](recovery/restore-over-files.md): A backup that is copied over one server's files stops the pool (open).
- [returning-voters-erased](recovery/returning-voters-erased.md): Three voters that returned after 20 s lost their state.
- [reused-container-ids](recovery/reused-container-ids.md): Container ids were reused.
- [second-election](recovery/second-election.md): A cold start sometimes had no leader for 7 s.
- [sequential-stop](recovery/sequential-stop.md): A pool that was stopped server by server needed the last three to start.
- [silent-loss-in-recovery](recovery/silent-loss-in-recovery.md): `pool recover` lost changes silently.
- [slow-replica-adoption](recovery/slow-replica-adoption.md): After a restart of the pool, groups waited for a slow replica.
- [snapshot-in-restart-gap](recovery/snapshot-in-restart-gap.md): A snapshot failed after a restart with a clock that was ahead.
- [split-after-recovery](recovery/split-after-recovery.md): Running servers kept a history that `pool recover` had discarded.
- [stopped-drained-servers](recovery/stopped-drained-servers.md): Stopped drained servers count towards the limit of down servers (open).
- [three-replicas-beside-witness](recovery/three-replicas-beside-witness.md): Three lost disks beside a witness lose a group's index, which is open.
- [traceless-recovery](recovery/traceless-recovery.md): `pool recover` undoes a change of which no server has a trace (external).

## security

- [credential-expiry-clock](security/credential-expiry-clock.md): A credential's expiry came from its creator's clock.
- [credential-of-lost-container](security/credential-of-lost-container.md): A lost container's credential could reach a new one.
- [deleted-container-fragments](security/deleted-container-fragments.md): The credential of a deleted container stored fragments.
- [denied-update-was-applied](security/denied-update-was-applied.md): An applied update was reported as denied.
- [key-file-retired-servers](security/key-file-retired-servers.md): No administrator could be created after the original servers were retired.
- [restore-hides-credentials](security/restore-hides-credentials.md): After a restore, later credentials worked but were not listed.
- [revocation-in-wrong-pool](security/revocation-in-wrong-pool.md): `credential revoke FILE` succeeded in the wrong pool.
- [revoked-connections](security/revoked-connections.md): A revoked credential kept its connections.
- [secret-in-errors](security/secret-in-errors.md): Errors printed a pool file's secret.
- [server-impersonation](security/server-impersonation.md): A holder of a credential could impersonate a server.
- [undetectable-conflicts](security/undetectable-conflicts.md): Wrong results that come from missing information (external).
- [unlisted-credentials](security/unlisted-credentials.md): Working credentials were not listed.

## storage

- [added-disk-leaves-writes-refused](storage/added-disk-leaves-writes-refused.md): A full pool refused writes after it got empty disks.
- [added-server-stops-writes](storage/added-server-stops-writes.md): A small added server, or a drain into nearly full servers, stopped all writes.
- [bad-sector-at-start](storage/bad-sector-at-start.md): One unreadable block made a server exit at every start.
- [bad-sectors-suspend-disk](storage/bad-sectors-suspend-disk.md): A few bad sectors took a server down.
- [compaction-spare-segment](storage/compaction-spare-segment.md): Compaction filled the spare segment.
- [corruption-alert](storage/corruption-alert.md): The corruption alert named the wrong server.
- [damaged-log-tail](storage/damaged-log-tail.md): Damage to the end of a log rolled back acknowledged writes.
- [damaged-owner-files](storage/damaged-owner-files.md): A server exited at every start after damage to its small files.
- [directory-owner](storage/directory-owner.md): Servers used and erased directories that were not theirs.
- [duplicate-fragments](storage/duplicate-fragments.md): A disk that returned left two copies of its fragments.
- [failed-disk-fills-server](storage/failed-disk-fills-server.md): One failed disk stopped all writes, and a full server stopped rebuild.
- [forgotten-damage](storage/forgotten-damage.md): Known damage was forgotten before its repair.
- [incomplete-drain](storage/incomplete-drain.md): A disk was called removable while it had the only copies.
- [misplaced-segments-refused](storage/misplaced-segments-refused.md): A server refused its directory whose only segment was misplaced.
- [moved-data-directory](storage/moved-data-directory.md): A server writes to a data directory that was moved away.
- [narrow-checkpoints](storage/narrow-checkpoints.md): Retained checkpoints stayed narrow, or stayed out of the archive.
- [narrow-rewrites](storage/narrow-rewrites.md): Rewritten stripes stayed narrow.
- [pool-files-on-foreign-disk](storage/pool-files-on-foreign-disk.md): Pool files that an upgrade stored on another server's disk identified it wrongly.
- [provisional-record-on-full-disk](storage/provisional-record-on-full-disk.md): A full disk failed because its provisional-use record could not be replaced.
- [read-error-converts-directory](storage/read-error-converts-directory.md): One failed read converted a directory before the upgrade.
- [rebuilt-arrays-stay-narrow](storage/rebuilt-arrays-stay-narrow.md): Arrays that a rebuild has narrowed are not widened (open).
- [rebuilt-server-refuses-own-disk](storage/rebuilt-server-refuses-own-disk.md): At an upgrade, a rebuilt server refused its own disk.
- [refused-disks-are-adopted](storage/refused-disks-are-adopted.md): Two servers adopted each other's disks after refusing them.
- [removed-disk-stops-writes](storage/removed-disk-stops-writes.md): Draining or unlisting a disk stopped all writes.
- [replaced-data-directory](storage/replaced-data-directory.md): Writes went to a data directory that had been replaced.
- [replaced-log-file](storage/replaced-log-file.md): Writes went to a file that had been replaced.
- [replica-on-foreign-disk](storage/replica-on-foreign-disk.md): At an upgrade, a server stored index replicas on a foreign disk before it refused it.
- [reserve-starves-raft-log](storage/reserve-starves-raft-log.md): The allocated reserve left no space for the pool service.
- [restored-tolerance-fills-servers](storage/restored-tolerance-fills-servers.md): A restored tolerance filled two reintegrated servers, and stopped all writes.
- [scrub-count-too-early](storage/scrub-count-too-early.md): `pool scrub` printed too few corrupt fragments.
- [scrub-waits-for-down-server](storage/scrub-waits-for-down-server.md): `pool scrub` waited for a paused server for ever.
- [second-failed-disk](storage/second-failed-disk.md): A second server with a failed disk stopped all writes.
- [slow-compaction-fails-write](storage/slow-compaction-fails-write.md): A slow compaction failed a write.
- [swapped-disks-without-replicas](storage/swapped-disks-without-replicas.md): An upgrade adopted another server's disk that had no index replica.
- [unallocated-reserve](storage/unallocated-reserve.md): A full file system stopped a pool or a start.
- [unmonitored-disk](storage/unmonitored-disk.md): Unreadable and hung disks counted as redundancy.
- [upgraded-full-disk](storage/upgraded-full-disk.md): A pool that was upgraded on full file systems did not start a second time.

## tests

- [abort-races-with-process-check](tests/abort-races-with-process-check.md): A case's abort raced with the check of dead processes.
- [audit-deducts-absent-wait](tests/audit-deducts-absent-wait.md): The audit excused a commit that had not waited for its worker.
- [audit-put-after-block](tests/audit-put-after-block.md): The audit did not know two rules of a commit.
- [checker-misses-lost-stripes](tests/checker-misses-lost-stripes.md): The checker could miss two deliberate bugs.
- [hung-devices-test](tests/hung-devices-test.md): The test of hung devices required unreadable stripes that rebuild can prevent.
- [lowest-python-versions](tests/lowest-python-versions.md): The package accepted versions of its dependencies that do not work.
- [overlap-coverage](tests/overlap-coverage.md): A test of power losses missed a situation on a busy host.
- [overloaded-case-runner](tests/overloaded-case-runner.md): The fault cases overloaded their host.
- [pytest-timeout](tests/pytest-timeout.md): The timeout of the Python tests asserted a speed.
- [races-under-load](tests/races-under-load.md): Tests failed on legitimate outcomes.
- [skipped-sync-undetected](tests/skipped-sync-undetected.md): `check_detects_a_skipped_sync` could miss its deliberate bug.
- [slow-server-extra-fragment](tests/slow-server-extra-fragment.md): A test counted one more fragment on a slow server.
- [wait-constant-limits-case](tests/wait-constant-limits-case.md): The timeout of one wait was also the timeout of the whole case.

## xarray

- [import-needs-base](xarray/import-needs-base.md): An import asked for a base.
- [netcdf-boolean-enum](xarray/netcdf-boolean-enum.md): An import stored the missing elements of an enum as true.
- [netcdf-complex-compound](xarray/netcdf-complex-compound.md): An export lost a compound type with the members `r` and `i`.
- [netcdf-concurrent-files](xarray/netcdf-concurrent-files.md): NetCDF transfers missed concurrent changes of files.
- [netcdf-export-hides-failed-sync](xarray/netcdf-export-hides-failed-sync.md): NetCDF exports hid a failed close or sync.
- [netcdf-stale-descriptions](xarray/netcdf-stale-descriptions.md): A NetCDF manifest was trusted too much, and an export record too little.
- [netcdf-terminated-export](xarray/netcdf-terminated-export.md): A terminated NetCDF export left its partial file.
- [shared-dask-keys](xarray/shared-dask-keys.md): Different datasets shared their Dask tasks.
- [stale-group-consolidation](xarray/stale-group-consolidation.md): A variable that was added to a nested group stayed invisible.
- [xarray-append-consolidation](xarray/xarray-append-consolidation.md): A failed xarray append had stored its records, and its repetition duplicated them.
- [xarray-assignments-starved-append](xarray/xarray-assignments-starved-append.md): Assignments starved an xarray append.
- [xarray-character-variable](xarray/xarray-character-variable.md): A run with an `S1` variable did not open in xarray.
- [xarray-copies-share-lease](xarray/xarray-copies-share-lease.md): Unpickled xarray datasets can lose their lease.
- [xarray-failed-append](xarray/xarray-failed-append.md): A failed xarray append left records of fill values.
- [xarray-leases](xarray/xarray-leases.md): Retention deleted the checkpoints of open datasets.
- [xarray-masked-as-nan](xarray/xarray-masked-as-nan.md): Elements that xarray had masked were stored as NaN.
- [xarray-paused-dask-worker](xarray/xarray-paused-dask-worker.md): A paused Dask worker delays other appends and resizes.
- [xarray-revert-misaligned-variables](xarray/xarray-revert-misaligned-variables.md): A reverted xarray append misaligned a new variable.
- [xarray-scalar-step](xarray/xarray-scalar-step.md): xarray refused a step from its own coordinate.
- [xarray-starved-dask-append](xarray/xarray-starved-dask-append.md): Other writers starved a Dask append.
- [xarray-vectorized-point](xarray/xarray-vectorized-point.md): One element of a pointwise xarray selection could not be read.

## zarr

- [zarr-abandoned-writes](zarr/zarr-abandoned-writes.md): A Zarr assignment kept writing after it had raised.
- [zarr-assignment-below-marker](zarr/zarr-assignment-below-marker.md): An assignment below an unfinished deletion was destroyed.
- [zarr-deleted-directory-accepts-files](zarr/zarr-deleted-directory-accepts-files.md): A deleted Zarr directory accepted files, and renames out of it.
- [zarr-deletion-destroys-moved-file](zarr/zarr-deletion-destroys-moved-file.md): A deletion destroyed a file that was moved in after it.
- [zarr-deletion-removed-restored-chunks](zarr/zarr-deletion-removed-restored-chunks.md): An unfinished Zarr deletion removed the chunks of a restored array.
- [zarr-deletion-without-space](zarr/zarr-deletion-without-space.md): Zarr could not free space in a full pool.
- [zarr-early-mapper](zarr/zarr-early-mapper.md): A mapper that preceded the import of Zarr lost appends.
- [zarr-first-url-call](zarr/zarr-first-url-call.md): A process's first `open_array` of a URL failed beside a concurrent creation.
- [zarr-handle-keeps-dask-keys](zarr/zarr-handle-keeps-dask-keys.md): A Zarr handle keeps its Dask keys after a write (external).
- [zarr-hierarchy-creation](zarr/zarr-hierarchy-creation.md): `zarr.create_hierarchy` was unconditional.
- [zarr-hierarchy-overwrite](zarr/zarr-hierarchy-overwrite.md): A Zarr hierarchy could not overwrite an array with an implicit group.
- [zarr-local-growth](zarr/zarr-local-growth.md): Growth through Zarr's local store shows the chunks of an interrupted resize.
- [zarr-multi-key-updates](zarr/zarr-multi-key-updates.md): Zarr operations were sequences of independent commits.
- [zarr-on-mount](zarr/zarr-on-mount.md): Zarr on a mount loses concurrent writes to one chunk (external).
- [zarr-pickled-shards](zarr/zarr-pickled-shards.md): An unpickled sharded Zarr array of bytes refused writes.
- [zarr-prefix-listing](zarr/zarr-prefix-listing.md): A Zarr array's size included other arrays.
- [zarr-reload-changed-handle](zarr/zarr-reload-changed-handle.md): Reloading Zarr metadata changed the handle, and some writes bypassed it.
- [zarr-rollback-of-unfinished-deletion](zarr/zarr-rollback-of-unfinished-deletion.md): A rollback made a live Zarr array garbage of an unfinished deletion.
- [zarr-snapshot-after-restore](zarr/zarr-snapshot-after-restore.md): A pickled Zarr store of a discarded snapshot read the backup's values.
- [zarr-starved-consolidation](zarr/zarr-starved-consolidation.md): An appender starves a consolidation that outlasts the history window (open).
- [zarr-torn-shard-read](zarr/zarr-torn-shard-read.md): A read of a Zarr shard mixed two versions.
- [zarr-unfinished-deletion](zarr/zarr-unfinished-deletion.md): An unfinished Zarr deletion affected later arrays.
- [zarr-url-conflicts](zarr/zarr-url-conflicts.md): Zarr at a URL lost concurrent updates.
- [zarr-url-consolidation](zarr/zarr-url-consolidation.md): A consolidation by URL erased concurrent attribute changes.
- [zarr-url-dask-keys](zarr/zarr-url-dask-keys.md): Datasets of one Zarr URL shared their Dask keys.
- [zarr-url-in-place-edit](zarr/zarr-url-in-place-edit.md): A Zarr write at a URL undid an edit in place.
- [zarr-url-overwrite](zarr/zarr-url-overwrite.md): Zarr could not overwrite some files at a URL.
