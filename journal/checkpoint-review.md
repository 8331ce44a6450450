# Review of the checkpoint changes after fbaf202

A model-labelled review by a reader who wrote none of the change. It covered everything but files, the mount, MPI-IO and fsspec,
up to the commit that continues or refuses incremental variables. All runs were on a loaded host.

## Faults

| fault | how it was found | fix |
|---|---|---|
| A new job got only 5 s of retries while retention dropped a dead attempt's flushed data. With 512 servers, a host asks for the horizon only every 5.1 s. | reading | A holder that refuses stores asks its groups' leaders each second whether retention is behind. |
| A pause of over 60 s after a lost reply failed a flush or commit with `OutcomeUnknown`. | reading | An attempt's unconditional writes are idempotent, and are repeated under a new id. |
| The waits for a worker's block and for an earlier commit used the clock, so suspending the job failed them. | reading | They sum their delays. |
| A beginning failed if its default base was deleted at that moment. | reading | It chooses again. |
| An interrupted `checkpoint delete --id` could leave a permanent candidate that a repetition did not find. | reading; no test | The candidate goes first. |
| After a Zarr array was shrunk, rewritten and grown, the truncated values returned. | comparing about 40 calls with `MemoryStore`, in both formats | `resize` clears them in the remaining chunks. |
| Fortran refused an empty temporary, such as `cells(1:0)%salinity`, as an assumed size. Reals had worked. | a program built with both releases | The lower bound tells them apart. |
| `status` right after an exclusion could show the old map. | one failure of the new test | It waits for the newest map that a server reports. |
| With index memory full, a stepped put of an incremental variable had not returned `NoSpace` after 48 s. Its 200 writes each retry for 5 s in turn. | filling a limit of 8 MiB | The first failure must cancel the other writes in flight. |

A longer retry of every checkpoint write was rejected, because it delays every real `NoSpace`. So was asking only the holder's own
groups: a short stream is in one group, and has fragments on 18 servers.

gfortran 12 passes identical descriptors for an empty temporary and for `a(0:*)`. Such an array is now empty, so a put of it without
a count writes nothing. It passes `a(2:0)` exactly like `a(*)`, so that section is refused, as before.

## No fault found

- 182 random histories of two incremental variables, with new jobs, older restarts, deletions, aborts and background commits, against a
  model. One differed, as documented: a job that had opened both the default base and another checkpoint continued from the default.
- Runs of the real fbaf202 with an omitted incremental variable continue, or are refused if its source was deleted.
- Concurrent Zarr and xarray appends, 120 forks during commits, and component pointers of six Fortran types.
- No edit loosens a fault test. The audit accepts both coverage verdicts only where retention may have deleted the compared checkpoint.

## Judged and left

- **Index memory.** Twelve writers stopped at 8.3 MiB against a limit of 8. But restoring an incremental array that a snapshot keeps
  took 4.9 MiB to 12.3, since admission does not count what a deletion or rollback copies. That probably explains the earlier overshoot.
  Refusing either would stop restarts. By calculation it ends near twice the limit, which is a third of the memory by default.
- **A dead reader** holds its checkpoint for 10 minutes, and **a suspended `put`** fails after as long. Neither loses confirmed data, and
  no timeout can tell death from suspension.
- **A C, Fortran or Rust rank** that dies between a flush and its next put counts as finished. Programs that only flush look the same.
- **The writer count** counts handles. A worker with two separately unpickled copies can hide one that never started.
- **Conditional writes** are not repeated, so the states of an overlapping attempt can still end in `OutcomeUnknown` after such a pause.
- **Simulator seed 1000000686** aborts a cross-group commit for 8 s. Its tiny reorder buffer drops records, whose retransmission takes
  250 ms or more, and its intent timeout is 100 ms. It passes with either setting at its production size.
  [A later review](grants-review.md) corrected the threshold.
