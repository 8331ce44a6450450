# A commit succeeded without the owner's flushed puts

**Found** by a model that restored a simultaneous copy of running servers under a live job. The checkpoint had `[1, 1, 0, 0]` for `[1, 1, 2, 2]`.

**Cause.** A handshake refuses a client that has seen a discarded leader of the pool service. Such a copy continues the same leader's history, so the client passes.
The commit compared the count of flush records only for attached handles.

**Fix.** It also compares the owner's count. That needs no request.

**Limit.** Writes that are acknowledged before such a restore, and flushed after it, leave no record to count (`running_copy_drops_unflushed_put`). Failing every
stream that spans a start of the whole pool would also fail it after a plain restart.

**Test.** `running_copy_commits_attempt_without_puts`.
