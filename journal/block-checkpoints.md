# Checkpoints of 3-D blocks, and the cost of the C interface

All runs used 36 local servers (20 for the extents), 16+2, and a release build without LTO. Other builds and tests shared
the 32-core machine, at a load average of 105 to 220, so rates move by 1.5x between runs. CPU seconds per GiB and device
bytes are steadier. Cases were run alternately, and every element was verified.

## Problem

The targets are 80% of the 1-D rate for unaligned 3-D blocks, for both checkpoint and restart. `array-api.md` had measured
about 70% and 19-27%. `epochstore bench blocks` now measures it through the dataset layer: 8,000 ranks in 16 processes
write a 1025^3 variable of 4 GiB as blocks of 51^3, and 17^3 ranks read it back. The first run of the old code gave
0.29 GiB/s for the restart, with 2.6 device bytes per byte and 26 CPU s/GiB. Two 1-D runs gave 0.72 and 0.95 GiB/s, at 7-8.

## Changes, each removed alone

Ranges of three runs. The switches were temporary.

| variant | checkpoint GiB/s | client CPU s/GiB | restart GiB/s | client + server CPU s/GiB | device bytes per byte read |
|---|---|---|---|---|---|
| all three changes | 0.85-1.18 | 2.52-2.70 | 1.10-1.20 | 7.7-8.1 | 1.18-1.23 |
| no shared fetches | 1.05-1.13 | 2.65-2.68 | 0.68-0.72 | 15.6-16.3 | 1.96-2.09 |
| chunks of up to 16 MiB | 0.92-1.39 | 2.90-3.18 | 0.75-0.97 | 12.0-12.6 | 1.28-1.30 |
| two copies per put | 0.92-1.17 | 2.93-3.38 | 1.00-1.30 | 8.0-8.5 | 1.17-1.18 |

**Shared fetches** halve the restart's CPU. A checksum block of 16 KiB holds more than a plane of a stored block, so all
readers that cut across that plane need the same bytes. A read now joins the fetches in flight in its process. It needs
no delay and no cache, since a restart's reads are concurrent anyway.

**Larger chunks** mean fewer and larger stripes per block, and so fewer fetches. One earlier run each gave 13.0, 11.6 and 9.1
CPU s/GiB for the restart with limits of 16, 64 and 256 MiB. A large chunk puts more of a variable on one group's 18
servers, so the default grows only while there is a chunk per server, and stops at 128 MiB because parallel readers use
chunks as units of work. That bound on imbalance is reasoned, not measured on a large pool.

**One copy.** A put gathered the block densely, and the client gathered it again per chunk. The put now gathers per chunk.
That saves about 0.5 CPU s/GiB. Neither this nor the chunk size changed the checkpoint rate by more than the noise.

## Result

`bench blocks` with its defaults, and with `--dimensions 1`. Median and range of four runs, in GiB/s.

| | 1-D | 3-D | ratio of medians | ratio in each pair |
|---|---|---|---|---|
| checkpoint | 0.91 (0.79-1.12) | 0.89 (0.61-1.04) | 98% | 88%, 66%, 127%, 93% |
| restart | 1.36 (1.26-1.70) | 1.03 (0.97-1.09) | 76% | 76%, 72%, 81%, 64% |

The restart misses its target. Its client takes 3.2-3.4 CPU s/GiB against 2.1-2.3, presumably to scatter rows of about
100 bytes; that was not profiled. **Sharing does nothing for one rank per process**, which is how MPI jobs usually run.
The row without it suggests about half the 1-D rate there. Two remedies were not built. The MPI helper could read whole
planes and redistribute them, as two-phase MPI-IO does. Or an extent could be stored as bricks of one checksum block each,
which changes the stored format and the index's merging.

## C against Rust

One process writes 2 GiB in pieces of 4 MiB and reads it in pieces of 64 MiB: `crates/ffi/tests/measure_puts.c`, against
`bench replay --queue-depth 64` on a one-rank trace of the same pieces. The replay copies in neither direction. GiB/s:

| | run 1 | run 2 | run 3 | median against Rust |
|---|---|---|---|---|
| Rust write | 0.63 | 0.86 | 0.98 | |
| C put, copying | 0.72 | 0.75 | 0.96 | 87% |
| C put, zero-copy | 0.92 | 0.94 | 0.96 | 109% |
| Rust read | 1.03 | 1.33 | 1.25 | |
| C get, after each kind of put | 1.13, 1.00 | 1.13, 1.19 | 1.34, 1.15 | 91% |

These ratios are within the noise of each other. An earlier series, at a load average near 200, gave 0.10 to 0.69 GiB/s
for every kind of write and could not rank them. The copy costs 0.1-0.45 CPU s/GiB.

The guess was that page faults would dominate the copy, so copies use the stripe crate's buffer pool. For 4 MiB pieces it
made no measurable difference: 7.8-8.0 CPU seconds per run with it, 6.9-8.5 without. It was kept because it is no extra
code and does not depend on the application's allocator.

## 60,000 one-element extents

`measure_puts RUN extents 1` and `3`, scattered over 256^3 elements of 8 bytes; three runs each.

| | put returns | put and flush |
|---|---|---|
| 1-D | 23-38 ms | 266-378 ms |
| 3-D | 23-63 ms | 519-687 ms |

The put was under 50 ms in five of six runs. With the flush it misses by 5 to 14 times, and nothing was changed for it. A
profile of the servers in 3-D is led by the R-tree: 14% in volumes for choosing a subtree, 11% in overlap tests and 6% in
envelopes, then a long tail. Tuning those cannot give 10x. It would take one index entry for a whole list of points.
