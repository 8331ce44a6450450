# Deep packing of small writes to arrays

## Problem

A stripe is up to 18 messages, receipts and index entries at holders, however small it is. Writes shared a stripe only while they queued
for a budget that admits 64 stripes, and a pool of 36 servers has 72 groups, so a pack had few pieces. The restart then paid again: a
64 KiB piece lay in about five fragments, and the disk serves about 100,000 reads per second.

With N writes outstanding over G groups and K packs in flight, a pack has about N / (K + G / 2) pieces. So K and G are the levers.

All figures are GiB/s of `bench replay` on idle 32-core machines with 36 servers, **one run each**, with client + server CPU s/GiB in
brackets. Compare only within a table; differences under 10% mean little.

| case | trace and replay |
|---|---|
| 64 KiB | 2 GiB in 65,544-byte pieces, 8,000 ranks in 16 processes |
| mixed | the same in pieces of 24 bytes to 300 KiB |
| depth 64, depth 1,024 | 8 and 16 GiB in 65,544-byte pieces, 512 processes with that queue depth, writes discarded |

## K and G, before servers granted windows

| | 64 KiB: write | restart | depth 64 | depth 1,024 |
|---|---|---|---|---|
| K unbounded, G = 72 | 2.17, 2.44 | 1.19, 1.21 | 2.13, 2.24 | 3.31 (3.2 + 5.8) |
| K = 18 | 1.91 | 1.53 | | |
| K = 9 | 1.62 | 1.47 | 1.95 | 4.40 (2.4 + 4.4) |
| K = 9, G = 36 | 1.91 | 1.86 | 2.26 | 4.69 (2.1 + 4.1) |
| K = 9, G = 12 | 2.17 | 1.82 | 3.07 | 5.51 (2.0 + 3.3) |

I expected a small K to win everywhere. It starves a real disk, because ranks at queue depth 1 then wait in the client. A smaller G costs
nothing here.

An array now uses one group per server, which its object id records. That is exactly as balanced as all groups, in every role. G = 12
is faster on one machine, but it would put the lookups, aggregation and rebuild of a container on a third of the servers, which one
machine cannot show. Fewer groups in the pool would need no new kind of id, but would leave no leader for a server that is added later.

## With G = 36, packs up to 4 MiB, and windows

| | 64 KiB: write | restart | mixed: write | restart | depth 64 | depth 1,024 |
|---|---|---|---|---|---|---|
| K unbounded | 2.18 | 1.49 | 1.80 | 1.05 | | 4.77 |
| **K = 24** | 2.39, 2.22 | 1.72, 2.04 | 1.66 | 1.63 | 2.05 (4.2 + 10.1) | 4.91 (2.0 + 4.0) |
| K = 12 | 2.00 | 2.25 | | | | |
| K = 4 | | | | | 2.05 | 4.73 |
| K = 24, fragments of at least 32 KiB (16 KiB at depth 64) | 1.92 | 2.39 | | | 2.47 | |

With 512 senders the windows are tighter than any K, so K now serves the restart. Narrower stripes stay off: they cost parity bytes,
which aggregation later rewrites.

## Writes that cross a chunk

Writes with the same set of up to 8 groups share one two-phase commit. Giving them one epoch would have needed no change in the groups,
but two writes never share an epoch. So every part has equally many writes, and a participant closes all their epochs when it applies
the decision. Only 0.4% of the pieces above cross a chunk, so no time was measured; in the test, 100 writes at a corner of four chunks
take 4 stripes instead of 400.

## Reading a part of a pack

A read of under half a stripe now uses gathers, whose device reads the holder keeps for the fragment's other readers. Alone, with K = 9:

| restart | whole blocks | gathers |
|---|---|---|
| 64 KiB, G = 72: GiB/s; device bytes per byte | 1.47; 1.33 | 1.61; 1.17 |
| 64 KiB, G = 36 | 1.86; 1.29 | 2.25; 1.10 |
| mixed, G = 72 | 0.97; 2.10 | 1.50; 1.31 |

The part of this gain that comes from the cache depends on the scale: these reads are in random order, and a server has only 57 MiB.

## Windows and system calls

At depth 64 the packs have about two pieces, and granted windows made the case slower than before: 2.14 against 2.71. A window of 64 KiB
admitted two small fragments, because each counted as 16 KiB more, and it reopened for one stripe at a time. My explanation, which no count
of system calls checked, is that few fragments then shared one.

| cumulative | depth 64 | depth 1,024 |
|---|---|---|
| as above | 2.14 (4.1 + 9.8) | 5.05 |
| a fragment counts about its own bytes in a window | 2.67 (3.2 + 8.0) | |
| **a full window reopens when a quarter is outstanding** (kept for fragments under 64 KiB) | 2.84 (3.0 + 7.3) | 5.20 |
| windows four times as large (not kept) | 2.74 | |

## Together

One machine, before any of this and after it. The holders' cache and the windows were added in between too.

| | write: before | after | restart: before | after |
|---|---|---|---|---|
| standard trace, two runs | 3.13, 2.92 | 3.21, 2.96 | 3.25, 3.31 | 3.13, 3.08 |
| 65,544-byte pieces | 2.25 | 2.29 | 1.42 | 2.13 |
| 47,008-byte pieces | 2.29, 2.31 | 2.04 | 0.97, 0.99 | 1.49 |
| mixed | 2.11 | 1.97 | 0.80 | 1.68 |
| depth 64 | 2.71 | 2.84 | | |
| depth 1,024 | 3.91 | 5.20 | | |

The limits were not measured in this series. Such machines usually read 4.3 GiB/s and move 11 GiB/s over TCP, so the targets of 80% for
these restarts and of 60% for the deep queue are **missed**. At depth 64, only fewer groups or narrower stripes have helped much.

Three runs of the final code on another machine gave 2.65, 2.78 and 2.75 at depth 64, and 4.21, 4.53 and 4.58 at depth 1,024.
