# A checkpoint did not record that its base had been deleted

**Found** by a model, in a test. A job opened step 10, deleted it, and committed step 20 without an incremental variable of step
10. Step 30 of a later job wrote one element of that variable, and committed zeros for the others, even with a named base.
So did a lower step directly after the deletion.

**Cause.** The history of a deleted checkpoint was empty instead of unknown, and only the job's memory kept the ambiguity. The
deleted base of an aborted attempt did not count as a possible ancestor.

**Fix.** The stored history marks either as an unreadable ancestor, unless the job's last commit descends from it and so names its
variables.

**Rejected.** Refusing the definition at a lower step, as at a higher one, would stop a run that starts again and writes every element.
The commit refuses a partial write instead.

**Cost.** Its variables' names are unknown, so each new incremental variable of a descendant must be written completely once.

**Tests.** Cases `deleted_restart_checkpoint_commits_zeros` and `deleted_checkpoint_lower_step_commits_zeros`;
`test_successor_records_the_deletion_of_the_restart_checkpoint`.
