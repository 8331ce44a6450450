# A restarted job that goes back can continue from no base

**Found** by a model, as a tester. An incremental variable committed `[0, 0, 3]` instead of `[1, 2, 3]`.

**Cause.** Going back beyond the restart's checkpoint counts as ambiguous only while the retention count is reached, which is false after
explicit deletions or a raised count.

**Open.** No fix was tried. The case `restarted_job_skips_deleted_base` is expected to fail.
