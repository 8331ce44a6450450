# A failed queue's other writes took effect after later calls

**Found by** a model's review of [the fence for failed changes](failed-change-follows-later-call.md), with an outage, slow links and delayed requests.

**Symptom.** With `--write-back`, writes from before a queue's failure replaced later ones of the same mount whose `close` had succeeded. Others appeared after a read had missed them.

**Cause.** The first failure ends only the writes that depend on it. The others continued, and the file's new queue did not wait for them. A block also has one commit per chunk,
and the first failure cancelled the others. Those had no result, so the session did not keep their ids for the fence.

**Fix.** The fence first waits for the writes of all handles of the file. The session keeps a commit's id when its future is dropped. A fence clears only its own file's record.

Cancelling the remaining writes was rejected: the wait is needed anyway, because a cancellation is not immediate.

**Cost.** The first call on a file after a lost write waits until the other writes have ended, which can take the mount's timeout.

**Tests.** `write_back_failed_queue_undoes_later_write` and `write_back_lost_write_follows_later_call`.
