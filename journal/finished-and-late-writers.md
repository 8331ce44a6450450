# Finished, missing and late writers

## Problem

Three programs, each with a control, got a wrong checkpoint without an error.

1. A worker was killed inside its `with` block after a flush, which a fork or another thread can cause. Its stream had a
   flush record, so the commit succeeded, and retention deleted the complete checkpoint.
2. A rank that dies before its first call has no state in the pool at all.
3. While an older attempt was open, a commit closed each group with a `closed` value instead of the write fence. A rollback
   or a deletion removed that value, and a late put was acknowledged and lost. The simulator exempted that combination.

These are decisions about correctness. Costs are counted in requests, and none was timed.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| A flush inside a block | The record's commit also stores an `InBlock` value, which the end of the block removes. A block without an inner flush sends nothing more. | A "finished" state from every rank: one more round trip, and programs that only flush would fail. A new registration in each inner flush: the block would end with an empty stream, a ticket and a record. |
| `flush`, a barrier, and then every rank leaves its block | The commit waits up to 5 s for `InBlock` values to go, and their removal passes the fence. | Failing at once, which makes that correct program depend on a race. |
| Counting writers | One flag in a handle's first flush record. A handle without a stream stores one small value, and only if the attempt has a count. | Writer ids and a set in the commit: 8 bytes per record instead of one. Counting processes: one worker of a process pool may run all tasks. |
| Closing an overlapping attempt | Its first record's commit puts a marker in every group, states require the marker's epoch, and the commit removes it. A rollback removes the marker or gives it a new epoch, so every removal closes the attempt. That one commit spans all groups. | Having a rollback copy the `closed` values: it races with the commit, and deletions have the same fault. Revoked tokens in the index: a new mutation and a new image format. |

In C, Fortran and Rust a rank that dies between a flush and its next put still counts as finished, since a program may end
with a flush. The MPI helper's reduction, and otherwise the coverage rule, detect it.
