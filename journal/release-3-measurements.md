# Measurements of the third release

These figures describe the third release, and [rank-measurements.md](rank-measurements.md) compares them with their targets.
[docs/operations/performance.md](../docs/operations/performance.md) has the current ones.

## Method

```sh
bench/run_ranks.py large small large-512 small-512 variables
bench/run_ranks.py large --servers-down 2           # or --kill-at 0.4
bench/run_ranks.py steady --variables 9 --keep 1 --checkpoints 8
bench/run_ranks.py --discard-writes 6 --zero-copy --ranks 512 --variables 48 --piece-bytes 1061208
bench/run_suite.py healthy
```

[bench/README.md](../bench/README.md) describes these programs. The first table is from a separate C program with the same
cases, and the E3SM table from one that needs E3SM's data; neither is in this repository.

Pools use default settings and 16+2 coding, and flush before they acknowledge. A checkpoint lasts from its begin to the return
of its commit. A restart lasts from the connect to the last get, on restarted servers, and its data is verified. Figures are
the median (range) of three runs unless another count is given.

The **limit** is what fio writes durably, divided by 1.125, or what it reads: the mean of a measurement before and one after.

Hardware: otherwise idle virtual machines with 32 AMD EPYC cores, one virtual disk, and loopback TCP. All servers and ranks
share them. fio wrote 2.0 to 4.5 GiB/s to new files and read 4.1 to 4.8. The faster the disk, the lower the share tends to be.
Other tenants of the host took CPU time during one run of each row marked \*.

## Checkpoints with one process per rank

These use the C interface with copying puts and blocking gets. The first four cases have 7.6 to 8.1 GiB.

| case | servers | ranks x variables x piece | restart ranks | checkpoint, s | share of the limit | restart, s | share of the limit |
|---|---|---|---|---|---|---|---|
| `large` | 36 | 216 x 36 x 1 MiB | 125 | 4.3 (3.3-4.7) | 82% (70-85) | 3.6 (3.0-4.2) | 52% (43-57) |
| `small` | 36 | 512 x 250 x 62.5 KiB | 343 | 4.8 (3.4-4.9) | 76% (74-80) | 3.2 (3.0-3.6) | 55% (50-56) |
| `large-512` | 512 | 512 x 16 x 1 MiB | 343 | 5.8 (4.3-5.9) | 67% (60-75) | 4.2 (3.8-4.6) | 45% (43-47) |
| `small-512` | 512 | 1,000 x 128 x 62.5 KiB | 1,000 | 4.9 (4.5-5.8) | 61% (60-74) | 4.0 (3.5-4.5) | 45% (40-48) |
| `variables`, no attributes | 512 | 4,096 x 400 x 64 bytes | 4,096 | 2.8 (2.7-2.9) | | 2.1 (2.1-2.3) | |

| | `large` | `small`, one run\* | `large-512`, one run\* | `small-512`, one run |
|---|---|---|---|---|
| device bytes written per byte | 1.13 | 1.13 | 1.15 | 1.14 |
| device bytes read per byte | 1.02 | 1.06 | 1.10 | 1.19 |
| checkpoint, client + server CPU s/GiB | 2.3 + 1.5 | 2.6 + 1.8 | 2.7 + 5.3 | 3.2 + 5.5 |
| restart, client + server CPU s/GiB | 3.0 + 2.4 | 5.4 + 3.7 | 4.6 + 4.9 | 4.5 + 3.4 |
| restart with two servers down, share of the healthy rate\* | 87% (84-87) | 83% | | |

| case | measured |
|---|---|
| `large` with a server killed at 40%\* | 0.02 s (-0.07 to 0.03) longer than without |
| `variables` with three attributes per variable from every rank\* | 4.4 (4.4-10.3) s |
| the fifth to eighth checkpoints of 1.9 GiB, 3 s apart, one retained; one run\* | 0.77 to 0.89 s: 56% of the limit on reused files |
| a rank's private memory 3 s after a commit, with 36 and 512 servers; one run each | 2 and 8 MiB |
| a rank's sockets in `large-512` | at most 60 during the puts; 516 in the rank that commits |

### E3SM

One history record of the F case (16 MiB), written by 16 ranks and read by 12, on 20 servers that are not restarted in between.
PnetCDF uses one local file through ROMIO. The write adds 61 MiB of server memory, and the pool occupies 123 MiB of disk.

| seconds | epochstore | PnetCDF |
|---|---|---|
| write | 0.30 (0.27-0.65) | 1.21 (0.84-1.29) |
| read | 0.09 (0.09-0.13) | 0.86 (0.81-1.17) |

### Without a disk

512 ranks write 48 MiB each, and the servers discard segment writes after the delay of a 6 GB/s device. The limit is
`bench/tcp_limit.c`: coding, checksums and loopback TCP alone, at 10.6 to 11.4 GiB/s, and 7.9 in the disturbed run.

| servers | piece | put | GiB/s | share of the limit |
|---|---|---|---|---|
| 36\* | 1 MiB | zero-copy | 9.6 (5.2-10.6) | 88% (66-94) |
| 36\* | 62.5 KiB | zero-copy | 9.2 (6.3-9.4) | 83% (80-84) |
| 512\* | 1 MiB | zero-copy | 8.9 (6.1-9.3) | 79% (78-85) |
| 512\*, two runs | 62.5 KiB | zero-copy | 6.5 and 7.6 | 82% and 68% |
| 36, one run | 1 MiB | copying | 6.5 | 58% |

In the `server_ingest` example, one server with 16 cores and 8 targets receives 16.1 (15.7-16.4) GB/s in 256 KiB fragments
from 8,000 connections: 87% of a bare receive-and-checksum loop. With 64 KiB it receives 9.7 and 5.3 GB/s in two runs\*.

## Plain arrays

`epochstore bench replay` with 8,000 ranks in 16 processes at queue depth 1, on 36 servers that are not restarted before the reads.

| pieces | runs | write, GiB/s | share of the limit | read, GiB/s | share of the limit |
|---|---|---|---|---|---|
| 8 GiB of 64 KiB to 4 MiB (`healthy`)\* | 3 | 2.40 (2.32-2.93) | 80% (77-89) | 3.29 (3.12-3.36) | 73% (69-73) |
| 2 GiB of 65,544 bytes\* | 1 | 2.31 | 62% | 2.11 | 46% |
| 2 GiB of 47,008 bytes\* | 1 | 2.15 | 57% | 1.91 | 42% |
| 2 GiB of 24 bytes to 300 KiB, read in 4 MiB\* | 1 | 1.71 | 46% | 2.45 | 53% |
| six checkpoints of 384 MiB, of 2 to 8 KiB | 1 | 0.56 to 0.63 | | | |

| one or two runs | at a snapshot | latest state |
|---|---|---|
| 8 processes read sequentially in 4 MiB; 64 KiB; 47,008 bytes, GiB/s | 2.43; 2.44; 2.45 | 2.60; 0.79; 0.61 |
| median latency of a 4 KiB read before aggregation, ms | 0.26 to 0.27 | 0.55 to 0.60 |
| median latency of a 4 KiB write, ms | | 1.19 to 1.24 |

## Files

Ranges of three runs on 20 servers, without link-time optimization. `measure_shared_file` is in `crates/ffi/tests`.

| GiB/s | write | read |
|---|---|---|
| 256 processes, one file, 47,008 bytes: `measure_shared_file 256 47008 1 600 1073741824` | 2.73-2.99 | 2.91-3.02 |
| the same with 4 MiB: `measure_shared_file 256 4194304 8 1 268435456` | 2.72-2.76 | 2.97-3.10 |

## Bottlenecks

| case | what limits it |
|---|---|
| checkpoint on 36 servers | The disk, except in the first half second, while the ranks copy their data into new pages. A short checkpoint loses a larger share. |
| checkpoint on 512 servers | The begin and the commit take over 0.5 s, and the disk is underused at both ends of the puts. |
| restart | Probably the processor: 5 to 10 CPU s/GiB on shared cores, including the page faults of new buffers. |
| `variables` | The processor: about 100 CPU s with attributes, on 32 cores. |
| small pieces of plain arrays | The disk's 100,000 reads per second, and 130 µs of CPU time per write of about 4 KiB. |
| reads of the latest state | A lookup per read, which the leader confirms with its backups. |

[journal/roofline.md](roofline.md) derives the limits.
