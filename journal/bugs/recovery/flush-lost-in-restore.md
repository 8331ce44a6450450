# An attempt committed without a flush that a restore had removed

**Found by** a model, in a test.

**Symptom.** An attempt stayed open while the pool was copied and later restored from the copy. Its commit succeeded, and the puts
that it had flushed in between read as the fill value.

**Cause.** The commit merges the flush records that the pool has, and the restored pool served a client of the discarded history.

**Fix.** Servers [refuse a client that has used a discarded history](discarded-histories.md).

**Rejected.** A handle that reads its previous record at each flush and commit. It costs a read, and detects only clients that are refused anyway.

**Ranks that have exited.** If only they used the discarded history, the contents of the disks equal those after a plain restart. So in 0.5.0 each process writes
a *run marker* that contains its own creation time, which no copy retains. If most voters start from copies,
 their leader marks its branch, and handshakes report it. A commit fails if that happened since its beginning.
At first an uncopied voter with as long a log cancelled the mark, but it may have been down since the backup (`restore_beside_unchanged_voter_drops_flush`).
Refusing all earlier clients would stop idle ones needlessly. Failing every exported attempt
that spans a restart of all servers was rejected, because that is a tolerated fault.

**Cost and limits.** Two syncs after a start. Open attempts also fail after most voters' directories were copied to new disks. A rollback of whole block devices leaves no
evidence at all, so only `writer_count` or the coverage check can refuse such a commit.

**Since 0.6.0** the marker is [replaced](../../restore.md), and those limits are gone.

**Tests.** The cases `restored_pool_commits_attempt_without_puts` and `restored_pool_drops_finished_rank_flush`.
`device_rollback_drops_finished_rank_flush` keeps the files' creation times.
