# An attempt committed without a flush that a restore had removed

**Found by** a model, as a tester.

**Symptom.** An attempt stayed open while the pool was copied and later restored from the copy. Its commit succeeded, and the puts
that it had flushed in between read as the fill value.

**Cause.** The commit merges the flush records that the pool has, and the restored pool served a client of the discarded history.

**Fix.** Servers [refuse a client that has used a discarded history](bug-discarded-histories.md).

**Rejected.** A handle that reads its previous record at each flush and commit. It costs a read, and detects only clients that are refused anyway.

**Still open.** If only ranks that have since exited used the discarded history, neither the pool nor a running process has evidence of
them. The state equals that after a plain restart without those ranks, so only `writer_count` or the coverage check can refuse the commit.
The alternative would fail every exported attempt that spans a restart of all servers.

**Tests.** The case `restored_pool_commits_attempt_without_puts`. `restored_pool_drops_finished_rank_flush` shows what is open.
