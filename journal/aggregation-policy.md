# What aggregation drops, copies and merges

Figures are from `cargo run --release --example index_benchmark -- CASE`, on one core of a shared machine with a load
average between 70 and 380, so times are pessimistic and vary by 2x. Counts are exact.

## Problem

Small overlapping writes must end at 1.25 stored bytes per live byte, in at most twice the entries that the data needs.
A normal checkpoint must never be copied. An idle pool must go quiet, so "is there work" has to be cheap and exact.

## Decisions

**Finding garbage.** Scanning a container for each new horizon costs what snapshots retain, not what is dropped. Every
ended piece is in one set ordered by its end epoch instead. A new horizon or a removed pin selects one range of that
set, and a step examines 2,048 entries of it. The order is logical, so every replica does the same work.

**A budget per container, not a threshold per stripe.** 16+2 alone costs 1.125, which leaves about 10% for dead bytes
and narrow stripes. "Rewrite when half is dead" cannot reach that. A threshold per stripe that can would also rewrite
the narrow stripes that every checkpoint leaves at chunk boundaries. So a container may waste 5%, and beyond that the
worst of three tiers goes first. In the test of five rotating 1 GiB checkpoints no plan is made at all.

**Merging follows the array, not the stripes.** Rewriting wasteful stripes merges only the neighbours that happen to be
in one plan. A chunk therefore also gets a pass in row order after enough small writes. Its cursor is in the log, which
is why a plan can be empty.

**A swap names bytes, not versions.** It says that a box of an old extent equals a box of a new one, which no later
write, rollback or retention can make false. The alternative, listing pieces and refusing the swap if one has changed,
would never succeed on a hot range. Neither alternative above was built.

## A quadratic cost that the benchmark found

Each swap measured the live bytes of its source extents again, and each plan computed the whole cover of an extent to
use 4,096 boxes of it. Swaps now subtract what they move, plans take only the largest pieces, and pieces that share an
epoch need no union. The three changes were made together. Time to aggregate one large extent under many small ones
(`scattered`):

| small extents | before | after |
|---|---|---|
| 1-D, 15,000 | 0.13 to 0.18 s | 0.08 to 0.12 s |
| 1-D, 60,000 | 1.7 to 2.1 s | 0.5 to 1.0 s |
| 3-D, 15,000 | 3.9 to 4.6 s | 0.6 to 0.7 s |
| 3-D, 60,000 | stopped after more than 20 s | 3.8 to 9.3 s |

The 3-D case still grows faster than linearly. Applying 60,000 one-element extents in random order to an empty chunk
took 49 to 316 ms in 1-D and 221 to 608 ms in 3-D.

## Results

Writes of 1 byte to 16 KiB at Zipf offsets in one 256 MiB chunk, with up to three snapshots deleted out of order. A
contiguous run of written bytes needs one entry, and is counted once for the snapshot and once for the latest state.

| | 1 million writes (`zipf-1m`) | 10 million (`zipf-10m`) |
|---|---|---|
| entries / runs, one older snapshot | 127,714 / 83,370 | 99,981 / 156 |
| entries / runs, snapshot of the latest state | 37,743 / 37,171 | 3,713 / 46 |
| stored / live bytes in those two states | 1.181, 1.147 | 1.175, 1.170 |
| bytes copied per byte written | 1.46 | 3.58 |
| time in writes; in aggregation | 12 s; 27 s | 109 s; 360 s |
| one retention step, or one plan with its swap: median, p99, maximum | 5, 82, 131 ms | 3, 60, 255 ms |

From 2 to 10 million writes the index stayed between 480,000 and 577,000 entries, and between 169 and 179 MiB resident.

Against the count of runs, the 2x target is met while the array is sparse and missed once it is dense. Pieces of 32 KiB
or more are not copied to be merged, so 256 MiB ends as 3,713 entries, about what writing it in 64 KiB pieces needs.
With an older snapshot, the latest state alternates between bytes that it shares with the snapshot and its own. Each
alternation needs an entry unless the shared bytes are stored twice. That lower bound was not computed.

A swap of 4,096 parts on a hot range redirects every retained version of those bytes, which is the likely cause of the
slow steps. Smaller plans would shorten them, but give narrow stripes for tiny extents. That trade-off is unmeasured.

`aggregation-at-scale.md` continues with real servers, and replaces the 32 KiB limit and the guess about slow steps.
