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

**A close beside the record.** If the restore fell between a rank's last unit and its record, the close in the record's batch was stored before the rank learned of the loss.
A shared commit then raced with the rank's report. A model's test delayed the record and the report in a proxy, and the commit succeeded with the previous step's values.
A close that the writer count includes now follows the record and the second check. A later restore that loses a put also loses the record, which the close counts.
That costs each rank one more small commit per checkpoint, as a flush before its close already did.
With a round trip of 0.5 s, a close took 1.6 s instead of 1.1 s. For 40,000 handles with one element each, a flush before each close, which stands in for
this change, raised the CPU time of six servers from 34 to 45 s, or by 0.27 ms per rank. That was one run each, with debug assertions on a loaded host.

| option | why it was rejected, by reading |
|---|---|
| Check for a new start just before the request | The handshake that reveals it is part of sending the request. |
| Let the commit distrust a close that names an earlier start | It cannot tell one that a plain restart has kept, whose rank may have exited. |
| Make the record conditional on the group's last start | A new condition changes the log's format. |

**Puts outside a block.** The first version of that test still failed after the fix, without any race. Each such Python put has its own record and close, which a restore loses together,
and the final close made no check. A process's handles now share their epochs. A counted close that does not count the last record reads it, checks the epochs, and has a condition on it.
The commit checks those of its own process. Ending with an empty stream instead was rejected: its registration can fail a commit that another handle's close has let start.

**Tests.** `running_copy_commits_attempt_without_puts`, `running_copy_drops_unflushed_put`, `running_copy_drops_rank_units`, `shared_commit_precedes_loss_report`
and `restore_drops_closed_puts_of_worker`.
