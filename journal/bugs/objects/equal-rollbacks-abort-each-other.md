# Concurrent rollbacks aborted each other beside late servers

**Found by** a recorded history with a late rack, and reproduced by a model's test of rollbacks.

**Symptom.** With three of eight servers 0.3 s late, eight concurrent `roll_back` calls timed out with "the commit depends on 1 undecided cross-group commits".

**Cause.** Two rollbacks of one container block each other: in the group of the lock lease, on which each has a condition, and in all groups if they destroy a staging array. With equal priority, each had the other
aborted after 250 ms. Once a commit took longer than that, and than the clients' backoff, neither finished.

**Fix.** Of two rollbacks with one priority, the lower commit id goes first. It has the other aborted, and the other waits for it in the leader. When an intent ends, the leader logs the waiting entries in that order,
so all groups prepare the same rollback next. A coordinator announces an abort at once, and a participant remembers the last 64. No log entry or message is new.

This tie-break had been [rejected](concurrent-rollbacks.md), because an abort replaces the id. But only the loser is aborted, and an id begins with its generation, so its next one is no older.

**First attempt.** The loser went back to its client. The retries then took the groups in different orders, and each turn began with aborts: the eight calls took up to 30 s.

**Second attempt.** With the waiting entries, 2 of 12 runs finished almost no rollback for 25 s. By the code, an aborted attempt went on sending `Prepare` until it had all votes or timed out.
Its id was older than that of every repetition, so it had those aborted, and they did the same to the next.

**Third attempt.** With prompt aborts, 4 of 10 runs still stalled. By the code, a repetition took the intent between the end of the blocking one and the oldest entry's return to the log.
A new `Prepare` now waits behind a deferred entry that precedes it. In 20 runs the eight calls then took 14 to 23 s, at even intervals.

**Cost.** A rollback waits for up to 8 s, instead of 250 ms, behind an older one that is active and cannot finish. Each turn takes about six delays of a late server, and counts towards the waiting calls' timeouts.
Deletions and conditional writes of equal priority still rely on random backoff.

**Tests.** `the_older_of_two_conflicting_rollbacks_passes_in_one_attempt`, and the case `concurrent_rollbacks_time_out`.
