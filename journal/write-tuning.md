# Tuning the write path: window, packing, fragment size, chunks, groups

Figures are from idle 32-core virtual machines with 36 servers, one machine per series (A to C). The disk drifts by 20%
within a series and more between them, so compare only within one, and distrust differences in GiB/s under 5%. CPU is
client + server seconds per GiB, averaged where there are several runs. The sweeps did not read their data back; the runs
in [release-2-measurements](release-2-measurements.md) do. "64 KiB" means unaligned pieces, and "tiny" 1 GiB in pieces of 8 bytes to 64 KiB.

## The in-flight budget

| series B, fixed budget per process | 16 MiB | 64 MiB | 256 MiB |
|---|---|---|---|
| standard, 16 processes: GiB/s | 2.26, 2.32 | 2.63, 2.46 | 2.49, 2.50 |
| the same: CPU | 1.25 + 2.17 | 1.25 + 1.78 | 1.40 + 1.95 |
| one rank, queue depth 256: GiB/s | | 1.47 | 1.95 |

No constant suits both. A single client needs the large budget to make the servers' batches large (1,300 instead of 3,500
flushes per GiB). Sixteen clients with it would queue 4 GiB, over a second, in front of every commit. So the budget is
now 150 ms of the session's own rate, between the pool-sized minimum and 256 MiB. Alone, in series C, that took one rank
from 1.59, 1.47 to 1.85, 1.77 GiB/s, and its servers from 2.3 to 1.8 CPU s/GiB.

My first guess for one rank was its thread, which was indeed saturated at 1.32 GiB/s. But 1, 2 and 4 I/O threads gave
only 1.45, 1.47 and 1.50: the budget was the next limit. The replay now uses up to two if cores are spare.

## Packing

| 64 KiB | GiB/s | CPU |
|---|---|---|
| B: no packing | 1.77 | 3.66 + 5.18 |
| B: packing | 1.80 | 2.86 + 3.81 |
| B: packing, 12 MiB budget | 1.59 | 2.38 + 4.30 |
| C: a stripe is charged its own size | 1.84, 1.83 | 3.26 + 3.61 |
| C: **charged at least 1 MiB** | 1.99, 1.92 | 2.32 + 3.10 |
| C: charged at least 2 MiB | 1.82, 1.76 | 2.19 + 3.15 |

Writes are packed only while they queue, so the budget decides how much is packed. Too small a budget starves the disk
(`roofline.md`). The minimum charge packs small writes without shrinking the budget for large ones. On tiny pieces it
gave 0.74, 0.78 against 0.68, 0.68 GiB/s, and 1.46 against 1.61 device bytes per byte.

## Minimum fragment size

| 64 KiB | 4 KiB | larger |
|---|---|---|
| A, 8 KiB (2 GiB in all): GiB/s | 1.29, 1.32, 1.34 | 1.24, 1.31, 1.31 |
| A: CPU | 3.19 + 4.07 | 3.12 + 3.92 |
| B, 16 KiB: GiB/s | 1.80 | 1.65 |
| B: CPU | 2.86 + 3.81 | 2.99 + 4.04 |

Narrower stripes store 1.25 or 1.5 bytes per byte, which aggregation must later undo, and saved no CPU. 4 KiB stays.

## Chunk size and group count

| standard | GiB/s | CPU |
|---|---|---|
| C: 4 MiB chunks | 2.14 | 1.43 + 1.79 |
| C: **16 MiB** | 2.17 | 1.25 + 1.59 |
| C: 64 MiB | 2.23 | 1.18 + 1.47 |
| B: 16 MiB, 144 groups | 2.63, 2.46 | 1.25 + 1.78 |
| B: 256 MiB | 2.56, 2.61 | 1.11 + 1.44 |
| B: 36 groups | 2.52, 2.38 | 1.27 + 1.70 |

A piece that crosses a chunk boundary needs two stripes and a two-phase commit, so larger chunks save up to 16% of the
CPU, but no time. They would put an array of a few chunks on few servers, which matters when each has its own disk and
this machine cannot show. 16 MiB stays. With 36 groups instead of 144, 64 KiB pieces ran at 1.89, 1.96 against 1.99, 1.92
GiB/s with 14% less server CPU, and tiny ones at 0.83, 0.78 against 0.74, 0.78. That is too little to give up room for growth.

## Smaller changes, each alone (series C)

| change | with | without | kept |
|---|---|---|---|
| a batch under 1 MiB waits a quarter of a commit: standard, GiB/s | 2.94, 2.72, 2.72 | 2.65, 2.54, 2.52 | yes |
| the same: 64 KiB | 1.99, 1.92 | 1.83, 1.70 | |
| non-temporal stores into the staging buffer: server CPU | 1.88, 1.55, 1.54 | 1.68, 1.74, 1.61 | yes |
| touching a row's pages before its checksums, to overlap TLB misses: client CPU | 1.47, 1.27, 1.26 | 1.27, 1.37, 1.26 | no |

The first run "with" was the machine's first, and paid for first touches of memory. The last two changes were switched
together, but one runs only in servers and the other only in clients. The batch delay was measured with a bound of 25 ms,
which slowed snapshots on 1,000 servers; it is now 5 ms, a quarter of a typical commit here. Sending each stripe right
after encoding it, while it is in the cache, gained nothing either (A: 1.34, 1.49, 1.48 against 1.36, 1.43, 1.43).

## Steady state

With snapshot rotation, checkpoints ran at 1.56 GiB/s, some taking three times as long as others, and the pool wrote 1.16
bytes per byte. A deleted checkpoint's segments are never empty: the index records that were committed in the same
batches live until their group's next checkpoint. So every segment waited for two compaction passes 5 s apart, while the
next checkpoints allocated new files. Segments with under 2% live bytes are now compacted within 100 ms.
That gave 2.93, 2.98 and 2.92 GiB/s, with no write slower than about 1 s. The 1.56 was one run on another machine, so
the size of the gain is uncertain. Device bytes stayed at 1.17 per byte, against 1.13 in a new pool; I did not find out why.

## What it added up to

On the standard trace, nothing in time: baseline 2.84, 2.73, 2.37 against 2.79, 2.66, 2.57 GiB/s, alternating, for 17% less
server CPU. That includes the batch delay, so its apparent gain on this trace is doubtful. The other cases were not
alternated with the baseline, whose single runs (`baseline.md`) were on a machine with a busier host: 64 KiB pieces went
from 1.3 and 1.65 to 2.4 GiB/s, one rank from 1.17 to 2.67 (at queue depth 1,024 instead of 256), and 8,000 processes from
1.51 to 2.13.

`commit-pacing.md` and `memory-traffic.md` continue from here. Keeping tiny writes in the commit was not tried.
