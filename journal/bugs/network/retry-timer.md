# A long or suspended call failed at its first conflict

**Found by** a model, in a test.

**Symptom.** A write that outlasted the timeout, or whose process was suspended for that long, failed with "arrays are deleted faster
than this write can validate its handles" after one deletion of any other array.

**Cause.** `RetryTimer` measured elapsed time from before the first attempt, so it refused even the first repetition. Rollbacks,
creations, deletions, replacements and file transactions use the same timer.

**Fix.** The timeout starts at the first failure, and runs on the session's active time, which excludes suspensions. A read's timer also
uses that clock, but starts with the read, because a failed fetch has already waited. `wait` and `format` keep elapsed time, which their
callers specify.

**Rejected.** Only starting at the first failure: a suspension during the second attempt would still end the call.

**Cost.** None.

**Tests.** The cases `long_write_fails_after_deletion`, `suspended_write_fails_after_deletion`, `suspended_put_fails_after_deletion` and
`suspended_incremental_put_fails`.
