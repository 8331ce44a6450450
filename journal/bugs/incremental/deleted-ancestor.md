# A repeated step skipped its deleted base

Found by a model, in a test.

**Symptom.** With retention 2, a job committed steps 1 to 4 and repeated step 3. Its incremental variable continued from
zeros, or from a pinned step 1. So did an attempt that was repeated after the deletion of its base.

**Cause.** The default base was chosen among the surviving checkpoints, and the job remembered only its last commit.

**Fix.** The job remembers all its commits and bases, and the base is ambiguous if a deleted one would have been chosen. It
is also ambiguous if the job goes back beyond the checkpoint from which it restarted, in a run that has reached its retention
count. [Stored parents](deleted-base-after-restart.md) have replaced that rule.

**Rejected.** Storing every ancestor with each checkpoint makes that last rule exact, but the record grows with the run.

**Cost.** 16 bytes per commit in the job, and one concurrent read per beginning. The last rule can ask for a base although
the default is right.

**Tests.** Case `repeated_earlier_step_loses_base`; `test_incremental_variables.py`.
