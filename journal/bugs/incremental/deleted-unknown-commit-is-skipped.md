# A job skips a deleted checkpoint whose commit had an unknown outcome (open)

**Found** by a model, as a tester. With paused servers, the commit of step 2 reported `OutcomeUnknown`, but the step was complete. After its deletion,
step 3 committed `[1, 0, 3]` instead of being refused.

**Cause.** `Lineage` does not record a commit with an unknown outcome, so step 1 counts as the job's last checkpoint.

**Fix.** None was tried.

**Test.** None. The reproduction must pause all servers between the promotion's log write and its reply, so it depends on the host's speed.
