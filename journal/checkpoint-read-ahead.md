# One read-ahead window for a checkpoint

## Problem

Each selection had its own window, and a get that missed discarded the oldest one. With 7 shapes or 96 patches they evicted each
other's reads just before those were needed.

## Design

A selection proposes only its next variable, and one window takes the proposals in the order of the definitions. One selection's
second get also activates the others, so only the first variable of each shape is read without it. Nothing that is expected is evicted.

One run each on a loaded host, with 36 restarted servers. The runs before the change were profiled.

| blocking gets (started gets) | before: bytes per byte | s | after: bytes per byte | s |
|---|---|---|---|---|
| 200 staggered variables, 2.7 GiB, from 2 to 3 ranks | 2.14 | 3.6 (2.0) | 1.001 | 1.5 (2.0) |
| 40 variables, 96 patches per reader | 4.53 | 8.7 (0.63) | 1.000 | 0.58 (0.62) |

## Other orders

The predictor has no I/O, so its tests replay sequences of gets. Each cell has the share of gets that were read ahead, and the
fetched bytes per byte.

| variant | patches, alphabetical variables | shuffled variables | 8 threads at different speeds |
|---|---|---|---|
| each served get permits 16 KiB of evictions, besides 1/32 of all bytes | 78%; 1.13 | 72%; 1.11 | 69%; 1.13 |
| only the 1/32, and a quarter of the window kept for the current variable | 98%; 1.03 | 97%; 1.03 | |
| also a bounded share for the selections that lag | 98%; 1.03 | 97%; 1.03 | 72%; 1.07 |
| **equal shares for all, while any lags** | 98%; 1.02 | 97%; 1.03 | 98%; 1.00 |

I blamed the slow threads for filling the window, but the fastest does so too. Single large selections of shuffled variables remain
unpredictable (32%; 1.02), and need started gets.

## A smaller window did not help

To touch less memory, the window was limited to 16 MiB or half of what it had served. The first table was measured with that limit.
125 ranks that read 63 MiB each on an idle machine then peaked at 37 MiB instead of 69, and used 2.6 to 2.8 CPU s/GiB instead of 3.0 to
3.3. But they took 3.00, 2.71 and 2.83 s instead of 2.83, 2.51 and 2.60 s, so the limit was removed.

[read-pipeline](read-pipeline.md) has the executor and the budget that this shares with arrays and files.
