# Restarts and analysts on slow disks

## Problem

On separate machines with disks capped at 20 MiB/s, a restart on another rank count reached 27% to 42% of the disks' rate, and
the p99 of a get during a checkpoint was 6 s. The holder's cache kept one second of the device's rate, at least 32 MiB, for 5 s.
But a slower disk puts a fragment's readers further apart. A read also waited behind a batch of 4 MiB, or 200 ms.

`--device-limits` gives each server of one host a modelled disk: one queue for reads and writes, with limited bytes and
operations per second. Unless stated, figures are single runs with 18 such servers at 20 MiB/s, at a load average of 50 to 330. Nothing
here was measured on separate machines.

## The cache grows for expected readers

While readers are expected, the cache grows up to a sixth of the server's memory, and keeps fragments for 60 s. First touches of
huge pages are expensive (`holder-cache.md`), so it grows by 33 MiB/s, and by one page for each fragment that it evicted too
early. A gather for decoding also makes it keep consumed fragments, because other readers will decode from them.

| restart | growth | device bytes per byte | share of the disks' rate |
|---|---|---|---|
| 27 to 20 ranks of 206 MiB | without | 1.40 | 70% |
| | with | 1.02 | 95% |
| 144 to 100 ranks of 35 MiB | without | 1.04 | 89% |
| | with | 1.04 | 90% |
| 729 to 600 ranks of 5 MiB, pieces of 62.5 KiB | with | 1.05 | 80%; 85% without connecting |

I expected the small ranks to reproduce the 40% too. They did not: all of a rank's reads are queued together, and merge. These
runs already had paced replies and the budget of `hedged-reads.md`, so needless hedges may have been the larger cause.

Readers that drift further apart than the cache's bound still read a fragment again. Serving first the fragments whose readers
are all queued would pull them together, but would delay analysts, whose fragments never are. That was not built.

## Short batches beside reads

For 10 s after a read, a batch has the fragments of 40 ms, at least 1 MiB. A fixed bound would hurt a disk with 15 operations per
second, or a shared one, where a short batch takes as long as a long one. So the writer measures its rate with both sizes, and
uses short batches while they reach 75% of it.

Eight analysts read boxes of 16 x 16 x 16 elements of random variables, while 64 ranks write 400 variables:

| | get: p50; p90; p99, s | checkpoint, s |
|---|---|---|
| long batches | 0.25; 0.42; 0.53 | 5.97 |
| short batches | 0.08; 0.19; 0.32 | 6.29, beside 1.8 times the gets |
| long batches, 100 ranks, busier host | 0.20; 0.41; 0.58 | 9.69 |
| short batches, the same | 0.16; 0.33; 0.59 | 9.14 |

Short batches were first used without reads too, for the replica records, if they reached 97% of the rate. Checkpoints gained
nothing (12.4, 6.6, 12.1 and 5.9 s against 12.9, 5.8, 11.7 and 5.8 s), and one run on a shared disk was slower (3.8 against 3.2 s).
So a replica record still waits for up to two long batches.

Sixteen ranks that read a quarter of the previous checkpoint have a p99 of 0.89 s. Such a get waits for its whole batch of
read-ahead, and the devices read 1.6 bytes per byte, probably because read-ahead passes the last variable that is needed.

A read can wait longer than a client's timeout in such a disk's queue, so clients with queued reads get a progress frame every 2 s.

## Readers yield to a checkpoint

Ranks that read a quarter of the previous checkpoint still had a p99 of seconds, with a median of 0.2 ms. The disk's queue was not the
cause: one get waited for a whole window of read-ahead, at a few MB/s. A window that follows the latency would also shrink in a
restart, which needs long queues to merge reads. So a server at which 16 or more writers wait tells its readers, and those keep two gets ahead.

| 8 writers per modelled disk, 9 per reader; two checkpoints each | get: p50; p99, s | readers, s | checkpoint, s | without readers |
|---|---|---|---|---|
| before; 36 servers, idle 8-core machine | 0.0002; 6.5 and 1.9 | 9.9, 9.4 | 13.9, 14.1 | 9.7 |
| after; 18 servers, load average 240 | 0.03; 0.57 and 0.50 | 6.3, 6.4 | 11.2, 11.2 | 8.9 |

The rows also differ in other changes to the read-ahead's size. A window that began before the checkpoint still completes at the
shared rate. Arrays and files do not react to the report.

## One slow disk, and one shared disk

With 36 modelled disks and 125 to 90 ranks, a restart took 3.56 s (79%; the busiest disk has 1.19 times the mean). It took 4.96 s
with one disk at a quarter of the rate, and 4.88 s with one at 15 operations per second.

On one shared disk, 8 to 12 full-size ranks restarted in 2.47, 2.07 and 2.08 s with the cache's growth, and in 2.47, 2.20 and
2.13 s without, alternately. One pair with 125 to 90 ranks
took 2.6 s with it and 1.5 s without, at a load average of 330 and with equal device bytes; that was not repeated.
