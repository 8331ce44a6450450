# An open reader got older values after its snapshot's deletion had accepted old disks

**Found by** a model, by reading.

**Symptom.** Beyond two failures, a group waits if its logs end below a snapshot, and advises deleting that. It then served the snapshot's epoch from the old logs.

**Cause.** Only `pool recover --accept-loss` made a group refuse its [gap](../../restore.md). Other groups had the epoch, so it passed for intact.

**Fix.** A leader remembers the highest snapshot that it has seen while it waits. If the log that it adopts ends below that, it refuses the gap, as after an accepted loss.

**Open.** If the snapshot is deleted before the leader's attempt has seen it, nothing shows that the disks are old. That is a case of
[old disks that lack only unreported writes](old-index-replicas.md). A lease is no evidence, because its epoch need not be logged in every group. Nor can a reader refuse
every gap, because a commit that spans a plain restart has its epoch in one. A durable maximum of all snapshots' epochs in the pool service would close it, and was not built.

**Tests.** `a_snapshot_whose_deletion_accepts_old_disks_becomes_unreadable`, and the expected failure `a_snapshot_that_is_deleted_before_old_disks_start_becomes_unreadable`.
