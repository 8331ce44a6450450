# A forked or pickled run continued another branch

**Found by** a model's test of the clients.

**Symptom.** A job restarted from step 100 although step 200 existed, and wrote step 300 in a forked child. That inherited the values of step 200.

**Cause.** A copy attached as a new job, whose position is the latest checkpoint.

**Fix.** A copy carries the position. Python records it before a fork, because a child cannot take its parent's locks. During an attempt
the position depends on an outcome that the copy never learns, so its base is unknown.

**Cost.** A parent that has a position, and forks one child per checkpoint, must name the base from the second child on, or write every element. Nothing
tells the first child's checkpoint from another branch's. Giving every copy an unknown base would also refuse the first child.

**Tests.** `test_pickled_run_keeps_the_position`, `test_run_that_is_pickled_during_an_attempt_has_an_unknown_base`, and the case `forked_run_loses_position`.
