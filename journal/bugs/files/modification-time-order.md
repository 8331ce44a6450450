# Modification times did not follow the order of commits

**Found by.** A model, in a test.

**Symptom.** A directory gained a name and kept its time. A shared file's time decreased.

**Cause.** Since [times survive a rollback](modification-times.md), the client chooses them before an unconditional
commit.

**Fix.** A directory has the time of its last commit, or that commit's epoch if a later put has overtaken it. A sync puts a
later time on the condition that the stored one is unchanged, and puts none if another client has stored one since it began.
Using commit epochs alone was rejected, because a rollback would change every time.

An append or a truncation [always stores a later time](delayed-append-keeps-time.md), and has that condition in its first three attempts. So syncs cannot starve it.
Before, one that the network had delayed lowered the time by that delay (`file_time_decreases_at_delayed_append`).

**Cost and limit.** Concurrent syncs of a file take up to three attempts. A directory's time can still decrease by the delay of one commit if its
changes race. Two changes of a shard put one key without a condition, so the earlier time can replace the later.

| rejected, without being built | reason |
|---|---|
| a condition on the shard's change key | It serializes the creations of a file per rank. A loser cannot skip its put, because a directory's removal relies on it. |
| the commit's epoch as the time | A rollback replaces the epochs, so it would change every directory's time. |
| a mutation that stores its own epoch in the value | It would work, but needs a new kind of log entry for a difference of milliseconds. |

**Tests.** `overtaken_commit_advances_the_time`; the cases `directory_time_misses_delayed_creation` and
`file_time_decreases_at_concurrent_sync`.
