# A commit with bounded work

## Problem

One process merges the flush records of all ranks. In the third release, 40,000 ranks with 400 staggered fields took 13.5 s
and 700 MiB to commit, of a budget of 15 s. With 400 decompositions of 8 patches per rank, 512 ranks took 2.6 s.

Profiles at 2,000 and 256 ranks were flat: no function above 10%, and mostly copies, allocation and decoding of directory
entries. The count of entries was the cause, since each slab was its own region. The patches of 40,000 ranks are 128 million
boxes, so even 20 ns per box would take the whole target of 3 s.

## Design

| question | options | choice |
|---|---|---|
| How do columns get fewer regions? | coalescing; also sharing a horizontal tile between shapes | Coalescing, to one box per shape. Sharing would turn 7 directories into 3, and was not built. |
| What is a directory entry? | a stream's location and a full region; an index into a stream table and a box | The second, about 12 bytes. A box's fingerprint is recomputed. A reader pays one more round trip, so the table is sorted by position. |
| How is coverage checked without work per rank and variable? | servers add vectors of sums; ranks add to a value by compare-and-set; one weighted fingerprint per stream | The last. The first teaches servers about variables, and the second makes ranks contend. The commit assumes each variable's sum, first the whole shape and then that of the previous checkpoint, and one comparison confirms all. Otherwise it reads every stream's sums. |
| Who turns "rank to boxes" into "box to rank"? | the commit; the committing process afterwards; servers; the first reader that exports the checkpoint | The commit up to 32 MiB of footprints, and that reader beyond. |

The last row was reasoned, not measured. A background build takes over 100 CPU s from rank 0 at every checkpoint, while the
other ranks wait for it in their next collective, and it is lost when the job exits. Servers would need a shuffle between
groups. A restart is rare, so it pays instead. Its index is a cache in the latest state, because a snapshot cannot be extended.

## Measurements

Release builds without LTO, 64 servers unless stated, single runs. Other builds and tests kept the load average of the 32-core
host at 120 to 320, so elapsed times are pessimistic. Coalescing, compact entries and threads were one change of the format,
and were not timed apart.

| commit | seconds | CPU s | peak MiB |
|---|---|---|---|
| columns, 40,000 ranks | 0.85 | 0.68 | 76 |
| the same on 512 servers, with 512 copies of the manifest | 2.4 | 1.42 | 85 |
| the same with 103 copies and no inline pages, and other changes of the client | 1.2 | 0.85 | 88 |
| columns, 64 ranks on 512 servers: the cost of the rounds | 0.55 to 0.79 | 0.21 | 8 |
| patches, 512 ranks, built in the commit | 1.1 | 1.47 | 37 |
| patches, 8,000 ranks, deferred | 0.25 | 0.10 | 7 |
| the same with one patch missing, so that all sums are read | 2.0 | 1.02 | 9 |
| patches, 40,000 ranks, deferred | 0.78 | 0.24 | 34 |

Later, on an idle host and without further changes to their commit, the columns of 40,000 ranks took 0.79 s, 0.58 CPU s and
84 MiB on 512 servers, and 64 ranks took 0.35 s there (one run each).

| the deferred index of patches, built by an export | seconds | CPU s | peak MiB |
|---|---|---|---|
| 8,000 ranks, first version | 7.9 | 31 | 410 |
| 40,000 ranks | 97 | 137 | 1,398 |

These changes were timed alone, in three alternating runs on 18 servers:

| change | case | CPU s before | after |
|---|---|---|---|
| a bisection chooses its dimension from 64 samples | index of 2,000 ranks | 6.6 to 6.9 | 5.1 to 7.5 (six runs) |
| a decoded box no longer has the size of a full region | the same | 4.8 to 5.9 | 3.7 to 6.2 |
| ranks that spill get equal assignments | commit of 400 particle decompositions, 5,000 ranks | 1.27 to 1.48 | 0.06 to 0.07 |

The first two are within the noise, although the bisection was 36% of the profile.

## Wrong guesses

- A record that spills first kept every single-region footprint that fitted. With particles each rank lacks a few random
  variables, so no two assignments were equal and the work per rank and variable was back.
- All deferred variables first shared one cache key while there was no index. Once an index could appear later in a reader's
  life, that would have served one variable's streams for another.
- A model-labelled review found that the builder kept its cached absence of the index, and that a land mask defeated the
  weighted fingerprint at every commit.

## What is left

- The work for 128 million boxes was moved to the restart, not divided. [index-shards.md](index-shards.md) replaced that.
- Gaps or overlaps that change at every checkpoint cost about 5 CPU s at 40,000 ranks, by extrapolation, and more if a
  union is needed.
