# A job skips a deleted checkpoint whose commit had an unknown outcome

**Found** by a model, in a test. With paused servers, the commit of step 2 reported `OutcomeUnknown`, but the step was complete. After its deletion,
step 3 committed `[1, 0, 3]` instead of being refused.

**Cause.** `Lineage` does not record a commit with an unknown outcome, so step 1 counts as the job's last checkpoint.

**Fix.** Such a commit becomes the [job's position](../../job-position.md). If its checkpoint does not exist, the next base is unknown.

**Test.** `unknown_commit_outcome_moves_position` on a pool, and `seeded_sequences_match_the_model` without I/O.
