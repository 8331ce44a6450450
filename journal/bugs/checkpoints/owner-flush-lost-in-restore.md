# A commit succeeded without the owner's flushed puts

**Found** by a model that restored a simultaneous copy of running servers under a live job. The checkpoint had `[1, 1, 0, 0]` for `[1, 1, 2, 2]`.

**Cause.** A handshake refuses a client that has seen a discarded leader of the pool service. Such a copy continues the same leader's history, so the client passes.
The commit compared the count of flush records only for attached handles.

**Fix.** It also compares the owner's count. That needs no request.

**Test.** `running_copy_commits_attempt_without_puts`.
