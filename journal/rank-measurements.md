# Checkpoint and restart targets against measurements

[release-3-measurements.md](release-3-measurements.md) has the method and the hardware. Values are the median (range). Sources:

- **A**: commit `8e4b5c0`, default release profile, with a rank program and an E3SM replay from outside this repository. Adjacent
  cases shared one fio measurement. fio's rate on new files fell from 3.1-4.7 GiB/s in the first round to 2.0-2.7 in the others.
- **B**: commit `4e0690d`, the same profile, with `bench/run_ranks.py` and `bench replay`, on another machine. In the first round
  the virtual CPUs waited 600 s in all for the host. It has most single runs, and the slowest of the discarded and attribute runs.
- A journal entry: an earlier commit, not measured again.

A and B were not profiled. Their bottlenecks are inferred from CPU and phase times and from earlier entries.

## Checkpoints

| case | target | measured | runs, source | result | bottleneck |
|---|---|---|---|---|---|
| `large` | 85% of the limit | 82% (70-85) | 3, A | **missed** | ranks copy into new pages at the start |
| `small` | 85% | 76% (74-80) | 3, A | **missed** | the same |
| `large-512` | 75% | 67% (60-75) | 3, A | **missed** | 0.5 to 0.6 s outside the puts; one disk for 512 servers |
| `small-512` | 75% | 61% (60-74) | 3, A | **missed** | the same |
| `variables`, slower of two checkpoints | 3 s | 2.83 (2.75-2.88) s | 3, A | met | |
| the same with three attributes | 3 s | 4.36 (4.36-10.29) s | 3, B | **missed** | 100 CPU s on 32 cores |
| its busiest server's requests | 3 times the median | 5.5 (5.4-7.5) | 3, B | **missed** | not determined |
| discarded, zero-copy, 36 servers: 62.5 KiB; 1 MiB | 80% of `tcp_limit` | 83% (80-84); 88% (66-94) | 3, B | met | processor |
| the same, 512 servers | 60% | 82% and 68%; 79% (78-85) | 2; 3, B | met | processor |
| discarded, copying puts, 36 servers, 1 MiB | the added cost of one copy | 58%; 1.4 more client CPU s/GiB | 1, B | undecided: a bare copy was not timed | the copy and its page faults |
| plain arrays, 512 processes, 64 KiB, discarded | 60% | 2.05 GiB/s at depth 64 and 4.91 at 1,024: 19% and 45% of B's 11 GiB/s | 1, [deep-packing](deep-packing.md) | **missed** | few pieces per stripe |
| device bytes per byte: `large`; `small`; `small-512` | 1.15 | 1.132; 1.133; 1.143 | 3; 1; 1, B | met | |
| the same, `large-512` | 1.15 | 1.153 | 1, B | **missed** by 0.003 | not determined |
| sockets of a rank that writes 3 GB to 512 servers | 150 | not measured for a rank that only writes; 516 if it also commits. Ranks of 16 MiB have at most 60. | 1, B; 3, A | **missed** for the committing rank | a commit contacts every group |
| that rank's idle memory | 16 MiB | 8.1 MiB | 1, B | met | |
| server killed at 40% of `large` | healthy + 0.5 s | + 0.02 (-0.07 to 0.03) s | 3, B | met | |
| later checkpoints with retention, 1.9 GiB each | 85% on reused files | 56% | 1, B | **missed** | probably the slow start, in a checkpoint of 0.8 s |
| Fortran, one process on a loaded host | 90% of C | puts 100% to 101%; gets 87% to 100% | 7, [non-blocking-gets](non-blocking-gets.md) | met for puts; **missed** for blocking 64 KiB gets | within the noise of 20% |
| Python, the same | 90% of C | puts 92% to 103%; gets 83% to 190% | 7, the same | the same | 9 µs per call |
| standard trace with `bench replay` | 90% | 80% (77-89) | 3, B | **missed** | [memory traffic](memory-traffic.md) |

## Restarts

| case | target | measured | runs, source | result | bottleneck |
|---|---|---|---|---|---|
| `large` | 80% of the limit | 52% (43-57) | 3, A | **missed** | 5.4 CPU s/GiB, page faults, a short device queue |
| `large-512` | 70% | 45% (43-47) | 3, A | **missed** | 9.5 CPU s/GiB |
| `small-512` | 75% | 45% (40-48) | 3, A | **missed** | 7.9 CPU s/GiB |
| `small` | 50% | 55% (50-56) | 3, A | met | 9.0 CPU s/GiB |
| two servers down: `large`; `small` | 75% of healthy | 87% (84-87); 83%. Not measured on 512 servers. | 3; 1, B | met on 36 servers | decoding |
| device bytes per byte: `large`; `small`; `large-512`; `small-512` | 1.3; 2 for `small` | 1.015; 1.056; 1.104; 1.187 | 3; 1; 1; 1, B | met | |
| `variables` | 3 s | 2.13 (2.09-2.28) s | 3, A | met | |
| replay of 65,544-byte; 47,008-byte pieces | 80% | 46%; 42% | 1, B | **missed** | device reads per second |
| median latency of a 4 KiB write | half of 1.9 ms | 1.19 and 1.24 ms | 2, [inline-writes](inline-writes.md) | **missed** | two round trips and a flush |
| the same, read | a third of 1.1 ms | 0.55 and 0.60 ms; 0.26 and 0.27 at a snapshot | 2, the same | **missed** for the latest state | two round trips |
| sequential gets of 64 KiB; 47,008 bytes | 70% of 4 MiB | 100%; 101% at a snapshot. 30%; 23% for the latest state. | 1, [array-read-ahead](array-read-ahead.md) | **missed** for the latest state | a lookup per read |
| E3SM write; read | half of PnetCDF's time | 0.35 (0.22-0.503); 0.11 (0.10-0.11) | 3, A | met | |
| its added server memory; disk | 150 MiB each | 61 MiB; none beyond the new pool's 123 MiB | 3, A | met | |
| E3SM with the 512-rank map | check the growth | not measured | | | |
| stepped and cyclic puts | 3 times a dense put; merged | time not measured; one index entry after merging | an index test, [merging](merging-in-any-dimension.md) | merging met | |
| another job's 1 MiB checkpoint beside such puts | 0.3 s | not measured on an idle host; 0.41 and 0.52 s on a loaded one (0.15 to 0.25 alone) | 2, the same entry, development build | **missed** there | commits of many extents |
| the same beside a bulk reader | 0.3 s | p99 not measured; median 0.36 s on a loaded host (0.23 alone) | 1, [holder-cache](holder-cache.md) | **missed** there | the device queue |
| overlapping pieces around 4 KiB, six checkpoints | 1 GiB/s, and flat | 0.56 to 0.63 GiB/s | 1, [aggregation-during-bursts](aggregation-during-bursts.md) | **missed**, but flat | 130 µs of CPU time per piece |
| pieces of 24 bytes to 300 KiB: write | 60% | 46% | 1, B | **missed** | CPU time per piece |
| their restart in 4 MiB reads | 40% | 53% | 1, B | met | |

## Against the second release

Commit `101a3bc` ran alternately, three times. The host took much CPU time from its second run of the rank cases.

| case | `101a3bc` | now |
|---|---|---|
| `large`: checkpoint, s | 6.2 (4.5-7.4), 51% (43-63) | 4.3 (3.3-4.7), 82% |
| `large`: restart, s | 10.1 (7.9-17.4), 20% (11-22) | 3.6 (3.0-4.2), 52% |
| `large-512`: checkpoint, s | 9.2 (8.4-15.0), 25% (23-51) | 5.8 (4.3-5.9), 67% |
| `large-512`: restart, s | 16.5 (15.7-18.6), 11% (10-12) | 4.2 (3.8-4.6), 45% |
| standard trace: write, GiB/s | 2.60 (2.37-2.88), 85% (73-87) | 2.40 (2.32-2.93), 80% |
| standard trace: read, GiB/s | 3.08 (3.05-3.21) | 3.29 (3.12-3.36) |

The standard trace's write gained nothing: its median is lower, and inside the old range. Ceph and DAOS were not run again.
