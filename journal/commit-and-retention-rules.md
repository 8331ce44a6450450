# Commit and retention rules

## Problem

Programs written as users write them lost checkpoints under default settings, while the store below returned every byte
correctly. Each fault had a reproducer. A commit succeeded after a killed worker, a rollback or a missing block, and
retention then deleted the last complete checkpoint. A job that started again from step 0 evicted steps 9000 and 9100.
These are decisions about correctness: costs are counted in requests, and none was timed.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| A worker dies inside a synchronous put. | It registers like any other put: two more small writes per put. | Registering only puts of several writes. A put of one write is atomic, but its absence is still a hole. |
| A rollback during an attempt. | A rollback writes every restored value at a new epoch, so the commit compares the epoch of one marker. | Raising the write fence in a rollback, which would end the whole job and not one attempt. |
| Removal in a full pool. | Removal punches that marker first, and so needs only deletions. | The earlier order, which stored an "abandoned" status first and therefore needed space. |
| Unwritten elements. | Look up the extents in the commit's snapshot, and those of the latest checkpoint only after finding a gap. | Summing the counts that ranks report, which overlapping puts falsify. Storing a flag per variable, which old checkpoints lack. |
| A rollback restores the retention setting. | The rollback writes the current settings again in the same conditional commit. | Moving the setting to the catalog, which needs a migration. A second write after the rollback, which a crash can omit. |
| `_FillValue` and the fill value. | Either declares it. Opening a variable reads one more value. | Refusing the attribute without `fill_value`, which breaks the NetCDF order of define, then set attributes. |
| Background failures. | One registry per process, with an `atexit` handler. | One per binding. A nonzero exit status, since `_exit` in a handler skips the host program's other handlers. |

A Rust `main` drops its runtime before `atexit` handlers run, so dropping a run's last handle waits for its commits too.

## Incremental variables

The first guess for the default base was the latest checkpoint with a lower step. That is wrong for a job that restarts from
step 10 of 10, 20 and 30, and writes step 25 or 40. Continuing from the checkpoint that the job opened is wrong if it opened
that one only to compare. Where the two disagree, the definition of an incremental variable is refused.

Carrying every incremental array through every snapshot kept a dropped variable for ever. Removing it at the next beginning,
once no retained checkpoint defines it, frees it N checkpoints late. Forgetting it whenever the base omits it breaks
programs that write a variable in every second checkpoint. So a commit removes the arrays that it omits and records which
ancestor has them.

The coverage rule first applied to incremental variables too. An existing test then failed: a restart from an older base
rightly has fewer elements than the latest checkpoint. A variable that inherits its array is now exempt.
