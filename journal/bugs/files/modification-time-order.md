# Modification times did not follow the order of commits

**Found by.** A model, in a test.

**Symptom.** A directory gained a name and kept its time. A shared file's time decreased.

**Cause.** Since [times survive a rollback](modification-times.md), the client chooses them before an unconditional
commit.

**Fix.** A directory has the time of its last commit, or that commit's epoch if a later put has overtaken it. A sync puts a
later time on the condition that the stored one is unchanged, and puts none if another client has stored one since it began.
Using commit epochs alone was rejected, because a rollback would change every time.

**Cost and limit.** Concurrent syncs of a file take up to three attempts. A time can still decrease by the delay of one
commit: if an append or truncation races with a sync, or changes of one directory race. Conditions there would serialize
creations, and let syncs starve appends.

**Tests.** `overtaken_commit_advances_the_time`; the cases `directory_time_misses_delayed_creation` and
`file_time_decreases_at_concurrent_sync`.
