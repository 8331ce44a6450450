# A job skips a deleted checkpoint whose commit had an unknown outcome

**Found** by a model, as a tester. With paused servers, the commit of step 2 reported `OutcomeUnknown`, but the step was complete. After its deletion,
step 3 committed `[1, 0, 3]` instead of being refused.

**Cause.** `Lineage` does not record a commit with an unknown outcome, so step 1 counts as the job's last checkpoint.

**Fix.** Such a commit becomes the [job's position](../../job-position.md). If its checkpoint does not exist, the next base is unknown.

**Test.** `seeded_sequences_match_the_model`, without I/O. On a pool, the reproduction must pause all servers between the promotion's log write and its reply.
