# A repeated step ignores a possible base's non-incremental variable

**Found** by a model, in a test. Step 10 stored a variable as not incremental, and step 20, on another branch, lacked it. A job opened 10, committed 30 and 40 without the variable,
and repeated 30 with one element of it, now incremental. That committed `[0, 30]` instead of being refused.

**Cause.** `may_have_incremental_variables` ignores variables of kind `NotIncremental`, so `find_base` treats the default base as certain and drops the other possible base's history.

**Fix.** The default base is the [job's position](../../job-position.md), so a job that goes back names its base.

**Test.** The case `possible_base_hides_plain_variable`.
