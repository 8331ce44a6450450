# Checkpoints of named variables

## Problem

Users think in steps and variables. The layer must make a commit atomic over all ranks, read unwritten regions as the fill
value, refuse an old job's late writes, and free a deleted checkpoint without copying. These options were decided by
counterexample; none of the rejected ones was built. [release-2-measurements](release-2-measurements.md) has the layer's throughput.

## Where an attempt's data goes

| option | result |
|---|---|
| One array per variable, punched at each begin | A commit cannot overlap the next attempt, and an aborted attempt must be undone. Kept only for incremental variables, which need it. |
| New arrays per attempt, deleted by retention | Every later snapshot also contains the older attempts' arrays, so deleting the oldest snapshot frees nothing until all that followed it are gone too. |
| **New arrays per attempt, deleted right after the commit's snapshot** | One snapshot alone holds each checkpoint. The tombstones also refuse late writes. |

## What makes a checkpoint complete

The first design was one run-state value, updated by compare-and-swap after the snapshot. A container rollback broke it:
the restored value shows a committed attempt as open, and the next job would delete that attempt's snapshot. Its counter
for attempt ids would also go back below the write fence, and refuse every later job.

So a checkpoint is complete exactly if its snapshot exists, and an attempt's id is an epoch. That left one race: an old
job takes its snapshot just after a new job has deleted the attempt's arrays, which records an empty checkpoint. A commit
therefore takes an expiring snapshot, checks inside it that the attempt is not marked as abandoned, and only then copies it
to the permanent name. Reclamation sets that mark before it deletes anything.

## Ranks that die with queued puts

A put returns after the copy. If its process then dies, nothing tells the committer, and the hole would read as the fill
value in a "complete" checkpoint. Asking for a rank count would make puts collective in effect. Instead a handle stores a
key before its first put returns and removes it at a successful flush, and the commit refuses while any key exists. The
cost is two small commits per handle and checkpoint, spread over 16 dkeys.

The first version reused one key per handle. A removal whose outcome was unknown could then arrive after the next
registration and cancel it, so every registration now has a new key.

## Readers and retention

A reader copies the checkpoint's snapshot to an expiring one. Retention skips such checkpoints, but correctness does not
depend on that check: if it loses the race, the reader's own snapshot still pins the epoch. Ranks that attach to a reader's
handle take no snapshot, because 40,000 of them would be 40,000 entries in the pool service's log.

## What a review found

A model that had not written the layer read it for races, cancellation and limits. The faults were found by reading. Each
row but the last has a test in `crates/cli/tests/commands/checkpoints.rs`; the tests were not run against the old code.

| fault | fix |
|---|---|
| A put that was cancelled, or failed while it registered, left a hole, and the commit succeeded. | Any put that ends without success after its argument checks fails every later flush. |
| A put that was between its check for a closed handle and the queue could miss a concurrent commit. | The put holds the registration lock throughout, and the check is made under it. |
| A cancelled commit stopped halfway, and a spawned one raced with the next beginning. | The commit is a task, and announces itself before `start_commit` returns. |
| An old job that began between a new job's first write and its raising of the fence drew a higher token, so both ran. | The beginning is a compare-and-swap on the id of the last job. |
| A beginning with an unknown base fenced the running job before it failed. | The base is looked up first. |
| A checkpoint that overlapped an older attempt had that attempt's incremental arrays in its snapshot, and passed them on although it was aborted. | Its record marks it as overlapping, and such a base has no incremental arrays. |
| While an older attempt held the fence down, a late definition in a committed attempt was never reclaimed. | The record stays until the fence has passed it. |
| After a rollback, a running job skipped the restoration of the incremental arrays. | A changed epoch of the job's own last beginning clears what it knows. |
| A put or a coverage check over 2^20 chunks failed. With default chunks that is a 16 TiB variable. | Both are cut into requests of 65,536 pieces. |
| A connection to a paused server could hold a slice of a zero-copy buffer after the flush had returned. | The write waits for the last reference, up to the session's timeout. |

Known and left: a job whose first beginning loses a race with another job's gets `Fenced` and has to call again, and one
get still covers at most 2^20 chunks.
