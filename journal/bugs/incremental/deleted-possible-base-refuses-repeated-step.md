# A repeated step is refused because of a deleted possible base

**Found** by a model, in a test. With a retention of 3, a job opened steps 10 and 20, which had no incremental variables, and committed 30 and 40 with a new one.
Its repetition of step 30 got `InvalidArgument`, although the default base 20 existed. This is a regression of [an earlier fix](possible-base-counts-as-ancestor.md).

**Cause.** `may_have_incremental_variables` returns true for any deleted possible base, here 10, although the history of 20 covers it.

**Fix.** The refusal is now the rule: the default base is the [job's position](../../job-position.md), and a job that goes back names its base.

**Test.** The case `deleted_possible_base_refuses_repeated_step`.
