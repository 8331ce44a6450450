# Fewer and larger group commits

## Problem

On one shared disk a checkpoint made 4,300 commits on 36 servers, half of them with index records only, and 25,000 on
1,000 servers. A small test program put a commit at 71 µs on new files and 41 µs on reused ones. I took the commits for
the main loss against fio. **That was wrong**; `memory-traffic.md` has the larger cause.

A log of every commit explained their count. The clients' windows move in waves, because a stripe waits for the slowest
of 18 holders, so each server alternates between 8 MiB batches and 250 ms with index records only. The kernel also merges
flushes, so that all writers finish at the same instant.

Figures are GiB/s on idle 32-core virtual machines, one machine per series, with a new pool for each run and no read-back.
The disk slows by a third during a series. Series A ran its variants in a fixed order, which favours the first by a few
percent; the others shuffled them.

## Waiting longer

A small batch waits for a quarter of a commit, at most 5 ms (`write-tuning.md`).

| 36 servers | GiB/s | commits |
|---|---|---|
| A, 64 KiB: that rule | 2.23, 2.43, 2.44, 2.03 | 3,600 |
| A: every batch waits for half a commit | 2.11, 2.18, 2.05, 1.89 | 3,300 |
| A: for a whole commit | 1.99, 2.01, 1.89, 1.63 | 2,800 |
| B, 64 KiB: that rule without its 5 ms bound | 2.46, 2.03, 1.93, 1.72 | 3,800 |
| B: no wait | 2.04, 2.09, 1.88, 1.83 | 4,300 |
| B, standard: that rule without its bound | 2.51, 2.22, 2.21, 2.34 | 4,200 |
| B: a whole commit, 16 MiB batches, 128 MiB segments | 2.17, 2.43, 2.10, 2.23 | 2,600 |

Writers that finish together also wait together, and the disk then has no work.

## Waiting for a short device queue

To keep the disk busy and batches large, a batch waited while `/sys/dev/block/*/inflight` showed other writes, for up to
400 ms. Commit `29ef01a` has this.

| case | without | with | commits |
|---|---|---|---|
| A, 64 KiB, from 6 writes in the queue | 2.21, 2.33, 2.07, 1.95 | 2.02, 2.02, 1.92, 1.68 | 3,400 to 6,100 |
| C, 1,000 servers, from 64 writes | 1.73, 1.49, 1.48, 1.42 | 1.58, 1.46, 1.31, 1.52 | 25,200 to 22,200 |
| the same from 16 | | 1.65, 1.53, 1.43, 1.50 | to 20,200 |
| C, 512 servers, from 16 | 1.66, 1.58, 1.57 | 1.54, 1.57, 1.66 | 18,300 to 14,900 |

On 36 servers a short queue made commits fast and therefore small, and their flushes no longer merged. Two earlier
series on 1,000 servers had suggested 5%, which this one did not confirm, so the code was removed. A fifth of that
checkpoint is its tail: the last commits, their two-phase rounds, the ranks' second pieces and the snapshot follow each
other, and each step costs nearly every server a commit. No pacing shortens that chain.

Writing 16 KiB of zeros behind every batch, to spare the next small commit an inode write, gained nothing either (B, 1,000
servers: 1.47, 1.31 against 1.50, 1.34).

## Kept: one staging page for a slow target

On a virtual machine that returns free memory to its host, the first touch of a huge page took about 11 ms. That was 28% of
the CPU time of 1,000 servers, each of which touched two or three pages to stage 2 MiB. The writer and the callers now share
a page. In the runs below a target also touched that page when it started, and kept it.

| 1,000 servers, server CPU s/GiB | before | after |
|---|---|---|
| such a machine, shared with compilers, single runs | 19.0, 15.1, 14.9 | 6.4, 10.2, 8.4 |
| C, a machine that keeps its memory, medians of four | 7.3 | 7.1 |

The first row's "after" also let data threads sleep for up to 50 ms instead of 8. Alone, that saved about 10% of the CPU
time in series C and slowed the snapshot, so it was not kept. Nor was the permanent page: it took an idle server's resident
memory, the shared binary included, from 17.9 to 21.8 MiB together with other growth, against a target of 20. So the first row
overstates the gain of what remains, by one first touch per server.

## Kept: less work in the writer thread

With 64 KiB pieces, searches of the fragment index took 5% of the servers' samples, and each fragment needed two. The first, for
a stored copy's generation, is now skipped unless some copy has a higher generation than the new one. Zeros now come from a static
block instead of a new mapping per write. Neither change was timed alone, so no gain is claimed for either.

## Kept: fewer groups

A pack holds writes for one group, so fewer groups make larger packs, and a log record holds more commits.

| D, 64 KiB, 36 servers | GiB/s, mean of six | client + server CPU s/GiB |
|---|---|---|
| 144 groups | 1.68 | 2.27 + 2.97 |
| **72** | 1.71 | 2.20 + 2.68 |
| 36 | 1.73 | 2.16 + 2.47 |

With 36 groups, extending the pool to 40 servers would leave the busiest 5% above the mean, against 2% with 72, and every
added server would lead no group. A new pool now has at least 64 groups.
