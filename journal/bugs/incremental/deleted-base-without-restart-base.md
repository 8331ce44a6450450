# A job skipped a deleted base after an aborted or ambiguous first attempt

**Found** by a model, in a test. A restarted job aborted its first attempt, or committed it with an ambiguous base. It then went back
to a step whose base retention had deleted, and committed `[0, 0, 3]` instead of `[1, 2, 3]`.

**Cause.** The [search for a deleted ancestor](deleted-base-after-restart.md) started only from the certain base of a committed attempt.

**Fix.** It also starts from the base of an uncommitted attempt, and from a commit with a possible parent that the job does not know.

**Cost.** Such a job needs the ancestors in between, like any other restarted job.

**Tests.** Cases `aborted_restart_skips_deleted_base` and `ambiguous_restart_skips_deleted_base`.
