# The step after a commit with an unknown outcome was refused

**Found by** a model, in a test. The commit of step 2 took effect, but reported `OutcomeUnknown` because the servers were paused.
Step 3 could not define its incremental variable.

**Cause.** The [check for an abandoned branch](repeated-step-continues-other-branch.md) accepted only confirmed commits as ancestors. No release had it.

**Fix.** Only a checkpoint that is older than the job's last confirmed commit can have been bypassed.

**Rejected.** Recording the commit once it is listed would make a retry of step 2 continue from step 2 instead of step 1.

**Cost.** None.

**Test.** `unknown_commit_outcome_moves_position` on a pool, and `seeded_sequences_match_the_model` without I/O.
