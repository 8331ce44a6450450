# Placement by tile against placement by writer

A rank's pieces can share a stripe and a commit only if they share a group. That group can follow from the **writer** or from
the **tile** of the domain. Both were built and measured, and placement by writer stays.

- On blocks and particles the two are close. Tiles balance small jobs better, and restart up to 17% cheaper in server CPU.
- On interleaved records, mixed shapes and scattered ranges, a rank touches every tile. With 512 servers, tiles then take
  about twice the checkpoint time, 3 to 5 times its CPU and 15 to 20 times the sockets, and restart 1.5 to 2.8 times slower.

The prototype is commit `f3514bd`, which `d0058b8` reverts. No release reads its format.

## The prototype

`EPOCHSTORE_TILE_COUNT` cuts every shape into that many tiles, as cubic as possible, and tile `i` belongs to group `i`. A rank
cuts its puts at tile borders and appends the parts of all variables to one stream per group. A stream's record shares the
commit of its last unit. There is no two-phase commit, no ticket and no directory in the manifest. A reader computes its groups
and reads their records once. Defines, piece tables, gathers and read-ahead are the same code for both placements.

It lacks the order of overlapping puts, the coverage rule and a working memory bound, so it does not pay for them. Readers
filter a group's records themselves, where a product would ask the group's index.

The first version was unfair to tiles in three ways:

| defect | cost | correction |
|---|---|---|
| Fewer tiles than groups took evenly spaced groups. | busiest of 36 servers at 1.6 to 2.0 times the mean | consecutive groups: 1.0 |
| Each stream above 256 KiB cleared a huge page. | 4.7 s of client CPU for 0.4 GiB, scattered over 18 tiles | the first 2 MiB are on the heap: 1.3 s |
| A dense region matched every stepped get that spanned it. | client CPU of the records' restart with 72 tiles: 6.0 times that by writer | `c8f3e89`: 1.9 times; it serves both placements |

## Method

`bench/compare_placements.py` of the prototype alternates the placements in one binary and one pool, on 32 cores and one
disk. Each run writes about 2 GiB with one process per rank, reads it on another rank count and verifies every element. The
servers are not restarted in between. `bench/README.md` defines the workloads.

| workload | writers, readers | variables | mean piece |
|---|---|---|---|
| large; small (blocks) | 125, 64 | 16; 268 | 1 MiB; 64,000 bytes |
| records, particles, scattered | 120, 70 | 64 | 280,000 bytes |
| mixed | 120, 70 | 105 | 264 to 287,000 bytes |

The tables give the seconds of every run, and medians of the other figures. CPU is in seconds, device bytes are per byte of
data, sockets are the mean per rank, and "busiest" is the largest count of device bytes among the servers over their mean.

## 36 servers

The machine ran nothing else. The pool has 72 groups, of which two cover all servers, so few tiles suffice. These runs precede
`c8f3e89`, which overstates the restarts of records and mixed with 72 tiles. Every checkpoint above 1.2 s was among the last
three of its pool's eight, which were all by tile. Most used no more CPU, so the likely cause is the virtual disk, and they
are not counted against tiles.

Checkpoint:

| workload | placement | seconds | client CPU | server CPU | device bytes | sockets | busiest |
|---|---|---|---|---|---|---|---|
| large | writer | 1.08, 0.85, 0.84 | 5.6 | 5.4 | 1.14 | 22 | 1.2 |
| | 8 tiles | 0.93, 0.90, 0.85 | 5.6 | 5.2 | 1.13 | 28 | 1.0 |
| | 2 tiles | 1.81 | 5.0 | 5.0 | 1.14 | 26 | 1.0 |
| | 72 tiles | 5.53 | 9.7 | 8.2 | 1.14 | 37 | 1.0 |
| small | writer | 1.04, 0.97, 0.94 | 4.8 | 5.4 | 1.14 | 22 | 1.2 |
| | 8 tiles | 0.93, 1.01, 0.95 | 5.5 | 5.2 | 1.14 | 28 | 1.0 |
| | 2 tiles | 0.94 | 5.3 | 5.0 | 1.14 | 26 | 1.0 |
| | 72 tiles | 0.95 | 6.2 | 5.9 | 1.14 | 35 | 1.0 |
| records | writer | 1.12, 0.89, 0.87 | 4.4 | 5.1 | 1.13 | 22 | 1.1 |
| | 8 tiles | 0.95, 0.96, 1.67 | 9.7 | 5.6 | 1.13 | 40 | 1.0 |
| | 2 tiles | 0.97 | 6.2 | 5.4 | 1.13 | 40 | 1.0 |
| | 72 tiles | 1.02 | 10.8 | 8.0 | 1.15 | 40 | 1.0 |
| particles | writer | 1.17, 0.97, 0.93 | 4.1 | 5.5 | 1.14 | 22 | 1.3 |
| | 8 tiles | 0.89, 1.01, 3.02 | 4.5 | 5.3 | 1.14 | 23 | 1.0 |
| | 2 tiles | 4.83 | 5.1 | 6.7 | 1.13 | 24 | 1.0 |
| | 72 tiles | 1.13 | 5.3 | 6.0 | 1.14 | 28 | 1.0 |
| mixed | writer | 1.01, 0.89, 0.91 | 4.5 | 5.3 | 1.14 | 22 | 1.2 |
| | 8 tiles | 0.94, 0.91, 3.81 | 6.2 | 5.5 | 1.14 | 40 | 1.0 |
| | 2 tiles | 4.51 | 5.9 | 7.0 | 1.14 | 40 | 1.0 |
| | 72 tiles | 1.16 | 10.3 | 9.5 | 1.23 | 40 | 1.0 |
| scattered | writer | 1.10, 0.94, 1.02 | 4.7 | 5.3 | 1.14 | 22 | 1.2 |
| | 8 tiles | 0.99, 0.96, 3.09 | 8.0 | 5.2 | 1.14 | 40 | 1.0 |
| | 2 tiles | 5.65 | 6.6 | 7.1 | 1.14 | 40 | 1.0 |
| | 72 tiles | 1.11 | 10.6 | 8.9 | 1.19 | 40 | 1.0 |

Restart:

| workload | placement | seconds | client CPU | server CPU | device bytes | sockets | busiest |
|---|---|---|---|---|---|---|---|
| large | writer | 0.99, 0.84, 0.84 | 6.5 | 5.0 | 1.02 | 39 | 1.2 |
| | 8 tiles | 0.83, 0.81, 0.83 | 6.4 | 4.7 | 1.02 | 30 | 1.0 |
| | 2 tiles | 0.82 | 6.2 | 4.9 | 1.02 | 26 | 1.0 |
| | 72 tiles | 0.84 | 7.0 | 5.4 | 1.03 | 38 | 1.0 |
| small | writer | 0.80, 0.89, 0.81 | 8.2 | 5.7 | 1.02 | 39 | 1.2 |
| | 8 tiles | 0.82, 0.79, 0.86 | 8.1 | 5.3 | 1.02 | 30 | 1.0 |
| | 2 tiles | 0.81 | 7.6 | 5.3 | 1.01 | 27 | 1.1 |
| | 72 tiles | 0.86 | 8.8 | 5.7 | 1.02 | 38 | 1.0 |
| records | writer | 0.86, 0.81, 0.86 | 8.6 | 6.7 | 1.01 | 40 | 1.2 |
| | 8 tiles | 0.91, 0.90, 1.02 | 11.2 | 8.3 | 1.03 | 40 | 1.0 |
| | 2 tiles | 0.79 | 9.0 | 6.7 | 1.02 | 40 | 1.0 |
| | 72 tiles | 3.21 | 51.9 | 24.7 | 1.33 | 40 | 1.0 |
| particles | writer | 0.84, 0.82, 0.79 | 4.6 | 3.3 | 1.04 | 30 | 1.3 |
| | 8 tiles | 0.79, 0.75, 0.78 | 4.3 | 3.0 | 1.03 | 23 | 1.0 |
| | 2 tiles | 0.88 | 4.7 | 3.7 | 1.03 | 22 | 1.0 |
| | 72 tiles | 0.79 | 4.7 | 3.7 | 1.03 | 30 | 1.0 |
| mixed | writer | 0.90, 0.88, 0.84 | 8.2 | 6.5 | 1.07 | 40 | 1.2 |
| | 8 tiles | 1.02, 1.01, 1.02 | 11.1 | 9.2 | 1.07 | 40 | 1.0 |
| | 2 tiles | 0.97 | 9.3 | 7.6 | 1.06 | 40 | 1.0 |
| | 72 tiles | 2.33 | 34.1 | 22.3 | 1.17 | 40 | 1.0 |
| scattered | writer | 1.43, 1.36, 1.32 | 18.0 | 13.9 | 1.13 | 40 | 1.2 |
| | 8 tiles | 1.49, 1.44, 1.52 | 19.6 | 14.9 | 1.13 | 40 | 1.0 |
| | 2 tiles | 1.41 | 18.3 | 13.5 | 1.20 | 40 | 1.0 |
| | 72 tiles | 2.48 | 28.1 | 29.8 | 1.22 | 40 | 1.0 |

## 512 servers

These runs include `c8f3e89`. The machine was also compiling, and each run overlaps the reclamation of the previous one's
container. Times and device bytes are therefore noisy, and compare only within these two tables.

The tile count comes from one run each of 0.3 GiB of small blocks. Fewer tiles leave servers unevenly loaded, and more cut
the blocks finer:

| | writer | 27 tiles | 64 tiles | 512 tiles |
|---|---|---|---|---|
| CPU of the checkpoint; of the restart | 12.1; 9.5 | 14.4; 7.0 | 15.3; 10.3 | 26.2; 20.8 |
| busiest server of the checkpoint | 2.6 | 2.1 | 1.5 | 1.2 |

Checkpoint:

| workload | placement | seconds | client CPU | server CPU | device bytes | sockets | busiest |
|---|---|---|---|---|---|---|---|
| large | writer | 2.40, 2.05, 1.98 | 6.2 | 16.9 | 1.19 | 25 | 2.7 |
| | 64 tiles | 2.78, 2.39, 2.19 | 8.3 | 21.4 | 1.20 | 70 | 1.4 |
| small | writer | 2.50, 1.70, 2.01 | 6.7 | 16.7 | 1.20 | 25 | 2.8 |
| | 64 tiles | 2.50, 1.68, 2.21 | 7.8 | 16.9 | 1.20 | 56 | 1.6 |
| records | writer | 2.52, 2.51, 1.70 | 5.1 | 16.6 | 1.17 | 26 | 2.8 |
| | 64 tiles | 8.05, 3.97, 5.86 | 21.6 | 90.7 | 1.39 | 513 | 1.7 |
| particles | writer | 1.77, 1.70, 2.20 | 5.0 | 15.0 | 1.17 | 26 | 3.8 |
| | 64 tiles | 2.23, 1.77, 1.44 | 5.5 | 16.7 | 1.17 | 36 | 1.4 |
| mixed | writer | 2.56, 2.06, 1.92 | 6.3 | 18.3 | 1.18 | 26 | 3.1 |
| | 64 tiles | 5.46, 4.53, 3.07 | 16.9 | 63.5 | 1.46 | 399 | 1.6 |
| scattered | writer | 2.54, 2.68, 2.01 | 8.1 | 22.1 | 1.20 | 26 | 2.4 |
| | 64 tiles | 5.67, 4.71, 3.61 | 20.0 | 71.2 | 1.36 | 495 | 1.6 |

Restart:

| workload | placement | seconds | client CPU | server CPU | device bytes | sockets | busiest |
|---|---|---|---|---|---|---|---|
| large | writer | 1.50, 0.82, 1.21 | 5.9 | 10.2 | 1.06 | 131 | 2.7 |
| | 64 tiles | 1.36, 1.01, 1.20 | 5.7 | 10.6 | 1.09 | 96 | 2.1 |
| small | writer | 1.74, 2.28, 1.51 | 7.6 | 11.1 | 1.21 | 132 | 2.9 |
| | 64 tiles | 1.80, 1.09, 1.12 | 7.4 | 9.2 | 1.09 | 96 | 1.8 |
| records | writer | 1.64, 1.78, 1.30 | 8.1 | 14.4 | 1.24 | 183 | 3.2 |
| | 64 tiles | 6.24, 4.05, 4.66 | 21.1 | 57.3 | 1.32 | 514 | 2.3 |
| particles | writer | 2.16, 0.95, 0.78 | 4.2 | 6.2 | 1.13 | 51 | 3.7 |
| | 64 tiles | 1.16, 0.78, 0.64 | 3.8 | 5.7 | 1.09 | 39 | 1.8 |
| mixed | writer | 2.72, 1.86, 1.44 | 9.8 | 17.9 | 1.27 | 286 | 3.1 |
| | 64 tiles | 4.97, 3.33, 2.88 | 19.6 | 42.5 | 1.34 | 467 | 2.6 |
| scattered | writer | 4.73, 4.63, 3.02 | 26.7 | 40.2 | 1.39 | 512 | 2.6 |
| | 64 tiles | 8.77, 7.11, 6.84 | 39.3 | 75.8 | 1.42 | 508 | 2.4 |

## 40,000 ranks of 3 GB on 512 servers

This section is computed, not measured. Each server receives 264 GB, which takes 44 s at 6 GB/s. It assumes 512 tiles, so
that all servers are equally loaded. The unit costs are:

- A connection with its first fragments: 1.3 ms of server CPU. With 64 tiles the records made 58,000 more, for 74 s more.
- A region in the commit's merge: 1.4 microseconds and 225 bytes. With 250 ranks and 2,000 variables, the commit took 0.85 s
  and 118 MiB if each variable had its own decomposition, and 0.17 s and 9 MiB if all shared one.

| | writer, any workload | tile, blocks or particles | tile, records, mixed or scattered |
|---|---|---|---|
| groups per rank | 7 | 1 to 8; 1.75 on average for blocks | 512 |
| sockets per rank | 126 | 18 to 144 | 512 |
| connections per server; their CPU | 9,800; 13 s | 2,500; 3 s | 40,000; 52 s |
| buffers per rank for full stripes | 4 MiB | 4 to 32 MiB | 2 GiB |
| commits per rank, with 256 MiB of buffers | 715 | 715 | about 5,700, in fragments of 32 KiB |
| streams | 40,000 | up to 70,000 | 20 million |
| busiest server | 1.03 | 1.00 | 1.00 |

## Decision

Placement by writer has one checkpoint cost for every decomposition, and no parameter to choose. Tiles need a count, whose
best value depends on the decomposition, which a definition does not reveal. Their worst case grows with ranks times servers,
and one interleaved variable is enough to connect every rank to every server.

Placement by writer loses in two ways, which remain:

- **Balance of small jobs.** A rank below 64 MiB uses one random group, so 120 such ranks load the busiest of 512 servers
  with 2.4 to 3.8 times the mean. One shared disk hides that. The excess is about 10 MB, or 2 ms at 6 GB/s. For 512 ranks of
  3 GB the computed ratio is 1.23. Consecutive groups for consecutive ranks would remove it for equal ranks, but a rank has no
  index, and process ids are no substitute because threads use them too.
- **The merge in one process.** Variables that share a decomposition cost 40,000 regions, or 0.06 s. If each of 400 variables
  has its own, with 8 ranges per rank, they cost 128 million: about 180 s and 29 GB. Tiles need no such merge.
