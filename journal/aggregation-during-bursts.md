# Aggregation during bursts of small writes

## Problem

Checkpoints in overlapping pieces of about 4 KiB fell to a quarter of their rate after some seconds. The guess was that lookups and
insertions slow down as versions accumulate. But the rate fell just as far from the second checkpoint on with a history window of zero,
where no old version accumulates (0.31, then 0.18 to 0.21 GiB/s), and stayed at 0.48 to 0.59 in a run that ended within the window.
So the cause is aggregation: it reads every small piece again, and the disk's rate of reads is the same 100,000 per second as the
rate of writes.

## Options

- **A longer pause in the throttle.** Not tried: the throttle admits one plan per second and server whatever the pause, and at 2,048 pieces
  per plan that is most of the write rate.
- **No rewrites while a container is written.** Rejected: a writer that never pauses would fill the index.
- **Postpone rewrites during a burst,** for at most 60 s, and only while the index is under a quarter of its limit and nothing is short.
  Built. Retention is not postponed, so a checkpoint that is deleted meanwhile is never copied. `epochstore wait` can take that much
  longer beside such a writer.

## Measurements

Six checkpoints of 384 MiB in pieces of 2 to 8 KiB, two kept, 8,000 ranks, 36 servers, GiB/s, one run each:

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| default history window, which the run does not outlast | 0.56 | 0.62 | 0.63 | 0.63 | 0.60 | 0.63 |
| window of zero, before this and `deep-packing.md` | 0.45 | 0.38 | 0.31 | 0.32 | 0.30 | 0.34 |
| window of zero, on the same machine | 0.54 | 0.64 | 0.63 | 0.69 | 0.66 | 0.67 |
| window of zero, and no bound of small packs in flight | 0.37 | 0.53 | 0.61 | 0.62 | 0.43 | 0.53 |

The target of 1 GiB/s is **missed**. A piece still costs about one fragment, and 130 microseconds of CPU time in a flat profile. Fragments of at
least 16 or 32 KiB saved up to a quarter of that, but wrote 3 device bytes per byte and were no faster.

## Bursts of large writes

In checkpoints of 10,000 ranks on 128 servers, the servers sent each other up to 0.8 GB/s during the last seconds, also without a new map. It began about one history window after the first stripes,
and the pool had 7% to 14% more stripes than ranks, so the likely cause is the rewrite of small stripes. The runs did not record the rewritten bytes. A group gets only a few
writes per second there, far below the rate of a burst.

A burst therefore also begins when the leader has a heavy load or waiting clients. The leader itself is idle in the tail, so the burst lasts while the group's writes are at most 2 s apart.
With 40,000 ranks a tail had longer gaps, so a load also counts after its end for twice its duration, up to 30 s. A fixed 30 s would delay `wait` after every small job.
The same bounds apply, and a shortage of [a quota or any holder](bugs/limits/postponed-rewrites-exhaust-space.md) ends the wait. Its gain has not been measured on separate machines.
