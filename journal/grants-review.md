# Review of receiver grants and of the commit's merge (model-labelled)

A model that wrote none of the code read commits 826537c, 6fe7e2f, 13521a9 and b335695. The findings describe those commits.

## Grants

The schedule ran on a lossless model with 1,400 senders of 256 KiB fragments.

| finding | evidence |
|---|---|
| A destination's bound omitted the bytes in flight. Behind a slow disk a whole window was granted at once, and the first transfer of each burst saw no queue. | With a link of 125 MB/s and a disk of 20 MB/s, the window reached 64 MiB and 118 MiB were unread. Charging the destination at the grant gave 750 KiB and 2.8 MiB. |
| A cancelled transfer kept its share of the flow's finish tag. | After 16 cancellations, a transfer of 16 KiB waited behind 22,400 others. |
| The base delay never aged while the link was busy. | With round trips of 10 ms, one sample of 0.1 ms lowered the rate from 842 to 51 MB/s. |
| Late grants had no bound. | A server that was cut off granted 37 MiB in 1 s and 350 MiB in 15 s. |

These come from reading alone:

- The reply budget is a first-in, first-out queue in front of the fair one, and its waiters get no progress frame.
- Two threads can together exceed the bound of a connection's announcements, and the server then closes the connection.
- The cancellation of a fetch whose disk read is pending has no effect.
- Announcements for a hung device wait until its blocked handlers return.
- The watchdog ignores the progress frames of the bypass connection.

The review found no panic, reference cycle, lost wakeup or lock-order fault, and no breach of P4 or of a revocation.

## Grants in the simulator

The simulator's network applies the production schedule to whole requests. The alternative, passing frames through the
connector, would also cover standing windows and cancellations, but needs a second model of the server's connection. Those remain
with the transport's tests. Simulated fragments are too small to fill a window, so each byte counts as 128.

320 seeds with limited links had no violation. The first 20 stored 1,857 fragments under a newer map than their announcement's,
and 2,197 of their grants expired. Other seeds draw no further random number, so the links do not change their runs.

## Seed 1000000686

The threshold's range was wrong. In production a backup keeps 32 reordered records and a leader pipelines 16, but the tiny values were
independent. With a buffer below the pipeline's depth, mere reordering loses records after the faults have ended. Each loss costs a
probe interval of 250 ms, against that seed's intent timeout of 100 ms; production has 8 s.

Raising the range to 2 or more would not suffice, because the pipeline keeps its default in a quarter of the seeds. The buffer is now
the pipeline's depth plus a threshold, which is still 32 in production. The seed passes, and the tiny seeds still run both sides.

## The merge

No wrong result was found. In 58 seeded runs, four threads overwrote strided selections through four handles with concurrent flushes,
under tiny and default thresholds. Every read equalled a NumPy model, before and after an export. Reading showed these costs:

- Only an export builds the deferred index, so ranks that each open such a checkpoint load every piece table.
- One spilled variable with a gap or a halo makes each commit read the sums of all spills.
- An export can wait for a whole timeout to store an index that is optional.
- A reader keeps a transient failure to load that index for its lifetime.
