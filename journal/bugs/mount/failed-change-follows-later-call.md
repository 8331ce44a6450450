# A failed change took effect after the program had checked it

**Found by** a model's review of the documented limits.

**Symptom.** A write failed with `EIO`, `fstat` showed the file without it, and its bytes appeared afterwards.

**Cause.** The commit was still in the network. Only a later commit of that mount in the same group made the leader refuse it.

**Fix.** The mount's session keeps the ids of commits without a verdict. The next call on that file or directory sends their aborts, and waits for the verdicts.

**Limit.** Until that call, the change can take effect (`mount_timed_out_write_takes_effect`). A deadline in the commit was rejected without being built: the leader
may have logged the commit in time, and a paused pool's time lags when it resumes. A fence for the whole mount would make one group's outage fail unrelated files.

**Tests.** `mount_failed_write_follows_later_call`.
