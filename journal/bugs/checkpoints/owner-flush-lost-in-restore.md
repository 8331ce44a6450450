# A commit succeeded without the owner's flushed puts

**Found** by a model that restored a simultaneous copy of running servers under a live job. The checkpoint had `[1, 1, 0, 0]` for `[1, 1, 2, 2]`.

**Cause.** A handshake refuses a client that has seen a discarded leader of the pool service. Such a copy continues the same leader's history, so the client passes.
The commit compared the count of flush records only for attached handles.

**Fix.** It also compares the owner's count. That needs no request.

**Unflushed puts.** Writes that were acknowledged before such a restore, and flushed after it, leave no record to count. An incremental variable then committed old values.
Each handle now keeps the epoch of its last commit in each group. If the whole pool has started since, its flush asks each of those groups whether that epoch is in its own
[gap](../../restore.md), before and after it stores its record. A commit's epoch names its coordinator, so the answer is exact, and a plain restart fails nothing.

| option | why it was rejected |
|---|---|
| Fail every stream that spans a start of the whole pool | The main job must survive a plain restart. |
| Read at the handle's highest epoch, with no new request | Another group whose clock is ahead has that epoch outside its gap. |
| Look up the stream's units | Extent lookups of incremental arrays return no epochs. |

**Cost.** A map entry per group and handle, and one request per entry after a start of the whole pool. One appended request type.

**Limit.** If the restore falls between a rank's last unit and its record, the close is stored before the rank learns of the loss. Its close returns the error, and it stores that failure.
A shared commit that this close completes races with the report, although it needs several more round trips. No test has shown that.

**Tests.** `running_copy_commits_attempt_without_puts`, `running_copy_drops_unflushed_put` and `running_copy_drops_rank_units`.
