# Baseline

Later versions are measured against commit `12f6900`, the first with `bench/run_suite.py`. The tag `baseline` is on the
commit that adds this file. All figures are from an otherwise idle 32-core virtual machine, with 36 servers.

| case | runs | GiB/s | limit | client + server CPU s/GiB |
|---|---|---|---|---|
| standard, first checkpoint | 3 | 3.17, 2.80, 2.34 | 3.88, 3.48, 2.80 | 1.39 + 2.05 |
| standard, second checkpoint with readers | 3 | 0.55, 1.02, 0.51 | as above | 1.93 + 3.00 |
| standard, restart | 3 | 2.89, 2.32, 1.66 | 4.50, 4.66, 4.20 | 2.34 + 3.04 |
| Ceph, the same three phases | 1 | 0.51, 0.37, 1.18 | 3.59, 3.59, 4.41 | |
| steady state, checkpoints 6 to 8, keeping one snapshot | 1 | 0.57 | | 1.63 + 4.56 |
| aligned 64 KiB pieces | 1 | 1.30 | | 4.38 + 6.11 |
| unaligned 64 KiB pieces | 1 | 1.65 | | 3.62 + 5.47 |
| restart in 64 KiB pieces | 2 | 0.40, 0.41 | | 12 + 17 |
| server killed at 40% | 1 | 2.26 | | 1.40 + 2.05 |
| server paused at 40% | 1 | 2.01 | | 1.41 + 2.02 |
| one rank, queue depth 256 | 1 | 1.17 | | 0.83 + 3.14 |
| 8,000 client processes | 1 | 1.51 | | 7.35 + 7.71 |

## Commit `cb27f6e` against the baseline

Case `healthy`, alternating on one otherwise idle virtual machine, with the newer `run_suite.py` for both binaries. Other
cases ran between these runs. The disk's limit for new files fell steadily over the 11 minutes.

| order | version | checkpoint GiB/s | limit | share | client + server CPU s/GiB | restart GiB/s | read limit |
|---|---|---|---|---|---|---|---|
| 1 | `12f6900` | 2.64 | 3.94 | 67% | 1.69 + 2.28 | 2.56 | 4.43 |
| 2 | `cb27f6e` | 2.75 | 3.92 | 70% | 1.33 + 1.61 | 2.95 | 4.53 |
| 3 | `12f6900` | 2.31 | 3.02 | 76% | 1.32 + 1.93 | 2.45 | 4.47 |
| 4 | `cb27f6e` | 2.27 | 2.80 | 81% | 1.32 + 1.61 | 2.91 | 4.33 |
| 5 | `12f6900` | 2.06 | 2.27 | 91% | 1.31 + 1.92 | 2.60 | 4.47 |
| 6 | `cb27f6e` | 1.95 | 2.17 | 90% | 1.13 + 1.41 | 3.09 | 4.51 |

The checkpoint rate did not change measurably (medians 2.31 and 2.27), as in an earlier comparison (2.73 and 2.66). The
share follows the disk rather than the version: the slower the disk, the higher the share, so the 90% of the last run
does not meet the target. Server CPU fell by 17% and the restart is 15% faster, both outside the baseline's range.

Ceph ran last, so that its block files could not affect the runs above. It wrote the same trace at 0.87, 0.92 and
1.03 GiB/s. **The earlier claim of five times Ceph was wrong for this machine**: it rested on the single run of 0.51 on
another one. The ratio of the medians is 2.46, and that of the two adjacent runs is 2.2. We suspected that Ceph's 26 GB
of files put the disk into its slow tier, but fio overwrote 9 GiB of those files at 3.9 GiB/s right after the replays.
Why the earlier run was slower is unknown. Two biases remain: Ceph overwrites allocated blocks while a new pool
allocates them (fio, after the files were deleted: 3.67 against 2.52 GiB/s), and the virtual CPUs waited for the host's
for 139 s in total during the 189 s that included Ceph's runs, against at most 29 s in the other periods.

## Commit `6fcd3ff` against the baseline

Three alternating pairs, spread over 25 minutes on one machine, with `6fcd3ff` first in each pair.

| GiB/s, and the limit | pair 1 | pair 2 | pair 3 |
|---|---|---|---|
| `healthy`: `6fcd3ff` | 3.10, 4.04 | 1.62, 1.97 | 1.86, 2.09 |
| `12f6900` | 2.94, 3.87 | 1.57, 2.10 | 1.72, 2.04 |
| its restart: `6fcd3ff` | 2.54, 4.66 | 2.32, 3.61 | 2.98, 4.37 |
| `12f6900` | 2.65, 4.65 | 2.04, 3.57 | 2.50, 4.34 |
| `unaligned`: `6fcd3ff` | 2.45, 3.78 | 1.36, 2.10 | 1.57, 2.06 |
| `12f6900` | 2.21, 3.62 | 1.32, 2.08 | 1.54, 2.06 |

The write rates differ by less than the disk drifts. What is clear is the CPU time (18% less on servers for `healthy`, 42%
for `unaligned`), and a restart in 64 KiB pieces that is twice as fast. A machine's first restart is slow, at twice the CPU
time or more, probably for first touches of memory; pair 1 of `6fcd3ff` was that one.

On a second machine Ceph alternated with `6fcd3ff`, and wrote 0.52, 0.34 and 0.36 GiB/s against 3.27, 2.90 and 2.57. This time each
of its runs followed the creation of its block files and a replay of ours. I do not know why it reached 0.92 above, so
both ratios are published.
