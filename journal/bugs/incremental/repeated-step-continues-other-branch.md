# A repeated step continued from an abandoned branch

**Found by** a model, in a test. A run had steps 10 and 20. A job committed 25 with the base 10, then 40, and repeated 25. That continued from 20.

**Cause.** A job that had committed was assumed to descend from every older checkpoint. The search of its ancestors looked only for deleted ones.

**Fix.** The base is ambiguous unless the job knows it as an ancestor, or the search reaches it.

**Rejected.** Continuing from step 10 would silently differ from the documented default.

**Cost.** Such a step must name its base.

**Tests.** The case `repeated_step_continues_other_branch`, and `test_checkpoint_that_a_named_base_bypassed_is_no_default_base`.
