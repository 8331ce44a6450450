# A worker that dies before its first call is not detected (open)

**Found** by a model, as a tester. A run's first checkpoint committed, with zeros for that worker's part.

**Cause.** Coverage is required only if the latest checkpoint had it.

**Open.** Without `writer_count`, the pool gets the same requests as from a correct program with a partly written variable, so it cannot refuse one
and accept the other. The case `unstarted_worker_commits_zeros` is expected to fail.
