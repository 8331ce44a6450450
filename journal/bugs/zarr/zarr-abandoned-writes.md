# A Zarr assignment kept writing after it had raised

**Found** by a model in a test. After a conflict or Ctrl-C, a later acknowledged assignment was overwritten seconds later.

**Cause.** Zarr starts a task per chunk, and neither cancels nor awaits the others when one fails.

**Fix.** Each call has a flag that any exception sets, and each commit checks. The call waits for its commits in flight. After
Ctrl-C it waits at most 1 s, so that an outage cannot block the interrupt, and the process's later commits wait instead.
Cancelling the tasks was rejected, because that does not stop their threads. The cost is one registration per commit.

**Tests.** `test_failed_assignment_stores_no_further_chunk`, and the case `zarr_failed_write_overwrites_later`.
