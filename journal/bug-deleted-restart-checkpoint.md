# A checkpoint did not record that its base had been deleted

**Found** by a model, as a tester. A job opened step 10, deleted it, and committed step 20 without an incremental variable of step
10. Step 30 of a later job wrote one element of that variable, and committed zeros for the others, even with a named base.

**Cause.** The history of a deleted checkpoint was empty instead of unknown, and only the job's memory kept the ambiguity. The
deleted base of an aborted attempt did not count as a possible ancestor.

**Fix.** The stored history marks either as an unreadable ancestor, unless the job's last commit descends from it and so names its
variables.

**Cost.** Its variables' names are unknown, so each new incremental variable of a descendant must be written completely once.

**Tests.** Case `deleted_restart_checkpoint_commits_zeros`; `test_successor_records_the_deletion_of_the_restart_checkpoint`.
