# A new job skipped a deleted base in a run that 0.4.0 began

**Found by** a model, in a test. A job that had opened no checkpoint repeated the oldest retained step. Its incremental variable
committed `[0, 2, 0, 0]` instead of `[1, 2, 0, 0]`.

**Cause.** The [check for a deleted base](first-attempt-skips-deleted-base.md) required a lower step that is known to have existed.
The lowest step is unknown in a run that 0.4.0 began. It is also unknown after an unreadable ancestor, such as a restart checkpoint that was deleted
before the job's first attempt, so new runs had the same fault.

**Fix.** An unknown lowest step makes the base uncertain, and the commit refuses a partial write.

**Rejected.** Recording the lowest step since the upgrade passes the case, but misses the steps that 0.4.0 wrote and deleted.
Exempting step 0 misses negative steps.

**Cost.** A job that starts such a run again must write the run's incremental variables completely in its first step, even if nothing was deleted,
because 0.4.0 does not record deletions. A restarted job [already had to](upgraded-run-refuses-first-step.md). Deleting all checkpoints first avoids it.
This applies to every such start, also within one job. A complete write does not make the lowest step known: a repetition of that step
continues from the same unknown base, so accepting a partial one would commit the same zeros.

**Tests.** The case `upgraded_run_skips_deleted_base`, and `test_new_job_cannot_skip_the_deleted_restart_checkpoint_of_an_earlier_job`.
