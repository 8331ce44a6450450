# Close records

**Problem.** A commit inferred that its writers had finished: from a flush, or from silence. Fault cases committed checkpoints without
a worker that never started, without the overwrite of a rank that died after a flush, and without a rank whose records a
rollback of all disks had removed. Four stored states (`Unclosed`, `InBlock`, `Idle`, `SharedProcess`) each marked one suspicion,
so a lost state meant success.

**Decision.** One positive, immutable record replaces them. A close stores a writer id and the count of the flush records that it
covers. The counts must add up to the flush records in the pool, and the distinct ids to the writer count. A shared attempt without a
count must write everything. A Python put outside a block closes without an id, so it is durable but finishes no writer.

| option | why it was rejected |
|---|---|
| A mandatory writer count | Dask's process count is unknown, and a serial program needs none. |
| Failing an unclosed rank at once | A flush, a barrier and then the close is a natural order, and would race with the commit. So a close passes the fence for the client's timeout. |
| Waiting for closes before the fence | It adds a read of every group to every commit. |
| Counting Python copies | A process pool makes one per task, which hides a missing process. |
| Accepting an unreached count if every element is written | It loses overwrites although the program has stated its writers. Restricting it to Python processes that have put outside a block would keep such programs of 0.5.0 working, but a worker that is killed before its overwrite sends the same calls: 0.5.0 committed `[0, 0]` for `[0, 5]`. |

**Limit.** Without an exact count, a worker that would only have overwritten elements sends the same calls as an idle one
(`uncounted_worker_dies_before_overwrite`). The same holds for a process that has closed once and dies before it writes again
(`worker_dies_after_its_block`): 5 of 133 attempts committed that way, when workers with several blocks were killed at random times.
Such a program is now [refused](bugs/checkpoints/worker-death-between-blocks.md) whenever it does write again. That approach does not carry over to the other limits:

| limit | a correct program with the same records | what a refusal would break |
|---|---|---|
| No count, and a worker dies before its overwrite. | Dask with an idle worker, or a serial program that forks for another purpose. | Requiring a count refuses both. Refusing overlaps refuses halos, and still misses attributes and new variables. |
| A count omits a writer, and a restore loses all its traces while the owner is suspended (`restore_beside_suspended_owner_drops_writer`). | An exact count after a plain restart. | Refusing every start loses the attempts of MPI jobs in a power loss. Refusing surplus writers breaks a job that exports the MPI helper's handle, whose count it cannot set. |

Extent lookups return no epochs, so writers without a count [record their puts](bugs/incremental/uncounted-rewrite.md) of incremental variables.

**Corrections.** A counted rank without puts stored nothing at its flush, so its close after a barrier raced with the commit. It now
flushes an empty stream. Full coverage also hid the faults of older cases: three passed on a build that ignored open, failed and
unclosed writers. A case that expects another refusal must set a writer count or check the message.

**Cost.** A close adds one value to the batch of its rank's last flush record, or [one commit](bugs/checkpoints/owner-flush-lost-in-restore.md) if the attempt has a writer count. The commit reads it with the flush records.
Without a count, fingerprints prove an exact tiling at no cost. Only overlapping puts need their union.

One run had 40,000 handles in one process, 5 servers, the dev profile and three cores of a busy host. With a writer count, the whole
commit took 0.53 CPU s. `check_coverage` in a new process then computed the unions that a commit without a count needs:

| variable | CPU time | added peak memory |
|---|---|---|
| 40,000 boxes that tile it | 0.04 ms | none |
| 40,000 boxes with halos | 0.19 s | 41 MiB |
| 10 million scattered points, 1% of them shared | 6.3 s | 453 MiB |

One rank's 40 million overlapping points took 689 MiB in the owner without a count, and 41 MiB with one. Such lists now fill a
[bitmap](bugs/checkpoints/commit-memory.md).
