# A commit's candidate, pauses and takeovers

**Problem.** A commit froze the horizon with a provisional pin of 30 s, removed its data from the latest state, and then recorded
a candidate that expired after 300 s. Programs written as users write them showed two faults. Jobs that were suspended for 36 s
failed with `EpochReclaimed`, since nothing held their data. And a takeover left a killed commit's candidate, so the
next job lacked a whole checkpoint's space for five minutes.

| option | outcome |
|---|---|
| Take the provisional pin again | Too late for a commit: aggregation may have dropped the removed data. It is right for a named snapshot, which now does so. |
| A provisional pin that never expires | A killed commit would stop all aggregation in its container. |
| Close the epoch in a round of its own, and remove the data after the checkpoint is recorded | A third round through every group. |
| Have the takeover delete the candidate, and change nothing else | The commit could still record its checkpoint while the epoch was readable, after the new job had chosen its base. |
| **Record a permanent candidate before the removal, and promote it in one log entry** | Chosen, and the only one built. |

A commit now sends two updates to the pool service instead of four. Requests were counted, not timed.
Thirty jobs that committed in a loop, and ten that took snapshots, were suspended once for 130 s. None got an error.

The first draft overlooked that failover takes a log which ends below the newest snapshot for an old disk. A candidate's epoch is
not closed yet, so candidates are exempt, like leases.

A fenced committer can still record a candidate, and die before it deletes it. So every beginning looks for such candidates,
not only a job's first. That lookup and the one for retention run beside the read of the attempts' records, and add no round trip.

**Retention at a beginning.** A checkpoint that a reader had kept was deleted only by the next commit, which needed its space.
A beginning now applies the same rule. It does not count itself, since a failed attempt would then leave fewer than N checkpoints.

**Imports.** `import-netcdf` fenced a running model. Looking for an open attempt misses a job that computes, which is most of its time.
A heartbeat takes a suspended job for dead. An import beside the job would become its latest checkpoint, and so its restart point. So an
import refuses another job's run unless it is told to take over, and marks its own identity, so that a series of imports still works.
