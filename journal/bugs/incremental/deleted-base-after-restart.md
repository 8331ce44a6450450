# A restarted job that goes back can continue from no base

**Found** by a model, in a test. An incremental variable committed `[0, 0, 3]` instead of `[1, 2, 3]`.

**Cause.** Going back beyond the restart's checkpoint counted as ambiguous only while the retention count was reached, which is false after
explicit deletions or a raised count.

**Fix.** Each checkpoint stores its parent and the lowest step of its ancestors. The job follows the parents from its restart
checkpoint to the true base, and asks for a base if one of them is deleted. No ancestor precedes the lowest step, so the run can
always start again there.

**Rejected.** Refusing every step before the restart's checkpoint also refuses the run's first step, and bases that exist.

**Cost.** One small write per commit, concurrent with the manifest's, under a new key of disk format 5. Going back reads one value
per ancestor. Older checkpoints have no parent, so a job that goes back beyond one must name the base.

**Tests.** Case `restarted_job_skips_deleted_base`; `test_restarted_job_*` and `test_deleted_base_between_two_named_bases_is_detected`.
