# An open reader got older values after its snapshot's deletion had accepted old disks

**Found by** a model, by reading.

**Symptom.** Beyond two failures, a group waits if its logs end below a snapshot, and advises deleting that. It then served the snapshot's epoch from the old logs.

**Cause.** Only `pool recover --accept-loss` made a group refuse its [gap](../../restore.md). Other groups had the epoch, so it passed for intact.

**Fix.** A leader remembers the highest snapshot that it has seen while it waits. If the log that it adopts ends below that, it refuses the gap, as after an accepted loss.

That missed a snapshot that was deleted before the attempt began. The pool service therefore keeps the highest epoch of all snapshots that every group had logged, and returns it with
the log positions. A lease is no evidence, because its epoch need not be logged in every group. Nor can a reader refuse every gap, because a commit that spans a plain restart has its epoch in one.

**Cost.** One number in the pool service's snapshots and in a reply. Snapshots that an earlier release has deleted do not count.

**Tests.** `a_snapshot_whose_deletion_accepts_old_disks_becomes_unreadable`, and `a_snapshot_that_is_deleted_before_old_disks_start_becomes_unreadable`.
