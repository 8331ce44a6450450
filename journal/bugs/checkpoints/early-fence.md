# An early expiry fence made unapplied commits ambiguous

**Found by** a model, in a test.

**Symptom.** After a failover, a client's pause of 3 s and an `epochstore wait`, 27 of 96 puts failed with `OutcomeUnknown`.

**Cause.** A sweep moves the fence early, to free copies. That also refused commit ids, with the error that means "the result may have been dropped".

**Fix.** The early fence is separate, and refuses only stripes and copies. The client keeps its commit id and stores its data again.

**Cost.** A new log entry, and version 3 of the replica image.

**Tests.** `an_early_fence_refuses_the_stripes_of_a_commit_but_not_its_id_also_after_a_failover`, and the case `wait_makes_commit_outcome_unknown`.
