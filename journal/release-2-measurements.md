# Single-machine measurements of the second release

These figures describe the second release. [docs/operations/performance.md](../docs/operations/performance.md) has the current ones.

## Method

```sh
bench/run_suite.py                    # every case; bench/README.md describes them
bench/run_suite.py healthy aligned unaligned --variant new --variant 'baseline --binary PATH'
bench/run_suite.py healthy unaligned --ceph
bench/run_suite.py targets-1 targets-2 targets-4 --skip-limit --data-directory /dev/shm
bench/measure_pool.py [--servers 1000]
```

Runs use 16+2 coding, flush before they acknowledge, and read back and verify their data. Unless a row says otherwise, 8,000
ranks in 16 processes write 8 GiB in pieces of 64 KiB to 4 MiB, at queue depth 1, to 36 servers with default settings.
A checkpoint lasts from the barrier to the return of its snapshot. Figures are the median (range) of three runs, of the
code of commit `6fcd3ff`. Later code only releases an idle target's last staging page. The `baseline` version is commit
`12f6900`, and ran alternately.

The **limit** is what fio writes durably, divided by 1.125, or what it reads: the mean of one measurement before and one
after each replay. The share of the limit is computed for each run, and is more comparable between rows than the rate.

Hardware: two otherwise idle virtual machines with 32 AMD EPYC cores, 125 GiB of memory, one virtual disk with ext4, and
loopback TCP. Three properties of it affect the figures:

- The write limit drifted between 1.3 and 4.2 GiB/s. The faster the disk, the lower the share tends to be.
- **The disk falls to 0.4 GiB/s once about 13 GiB of new blocks are in use**, for fio too. So the second 8 GiB checkpoint of
  `standard`, which keeps the first, took 14.7 s instead of 3.4 s in its one run.
- Other tenants of the host took CPU time during one run of each row marked \*, and during two of those marked \*\*.

## Checkpoints and restarts

| case | user GiB/s | share of the limit | `baseline` GiB/s | target | result |
|---|---|---|---|---|---|
| `healthy`: new pool | 1.86 (1.62-3.10) | 82% (77-89) | 1.72 (1.57-2.94) | 90% | **miss** |
| the same, alternating with Ceph at 0.36 (0.34-0.52) | 2.90 (2.57-3.27) | 78% (77-80) | | 2.5 times Ceph | met: 8 times, but see below |
| `steady`\*: 3 GiB each, one snapshot kept, no history window | 2.53 (1.35-2.78) | 68% (66-78) | | 90% | **miss** |
| `steady-default`: 2 GiB each, default history window; one run | 1.89 | 56% | | 90% | **miss** |
| `aligned`: 4 GiB in 64 KiB pieces | 1.54 (1.44-2.53) | 72% (70-75) | 1.72 (1.35-2.37) | 80% | **miss** |
| `unaligned`: the same with 65,544 bytes | 1.57 (1.36-2.45) | 65% (65-76) | 1.54 (1.32-2.21) | 80% | **miss** |
| the same, with Ceph at 0.10; one run | 1.68 | | | 10 times Ceph | met: 17 times |
| `processes`\*\*: 8,000 client processes | 1.07 (0.93-1.67) | 67% (32-75) | | 70% | **miss**; 75% in the undisturbed run |
| `ranks-40000`\*\*: 512 servers, pieces up to 512 KiB | 1.11 (0.96-1.69) | 72% (54-77) | | 80% | **miss** |
| `servers-1000`\*\* | 1.08 (1.06-1.54) | 68% (49-70) | | 80% | **miss** |
| `killed`\* at 40% | 1.48 (1.16-3.00) | 83% (73-88) | | healthy + 1 s | met: + 0.0 s (-0.3 to 1.1) |
| `paused`\* at 40% | 1.78 (1.24-2.44) | 82% (70-89) | | healthy + 4 s | met: + 0.2 s (-0.7 to 0.6) |
| `readers`\*: a 4 GiB checkpoint beside them | 1.79 (1.03-2.11) | 70% (63-86) | | -15% beyond their share of the disk | met: -11% at worst; -18% with that share |
| the readers' p99 | | | | 500 ms | met narrowly: 480 (345-550) ms |
| `one-rank`\*: queue depth 1,024 | 1.73 (1.13-2.50) | 78% (74-86) | | 2 GiB/s if the disk allows | met at a limit of 3.4, **missed** at 2.2 |
| `targets-1`, `-2`, `-4`: 5 servers with a core per target, 3+2, tmpfs | 2.14, 3.17, 3.26 | | | scales with cores | **miss**: 1.5 times on four times the cores |
| restart of `healthy` on another tiling | 2.54 (2.32-2.98) | 64% (55-68) | 2.50 (2.04-2.65) | 85% | **miss** |
| `two-down`\*: the same with two servers killed | 2.61 (1.92-2.92) | 65% (59-74) | | 70% | **miss** |
| restart of `unaligned` | 0.87 (0.87-0.88) | 21% (20-25) | 0.42 (0.41-0.42) | | |

Checkpoint rates lie inside the baseline's range, although `healthy` was faster in each of the three pairs, by 3% to 8%.

Ceph 16.2 has 20 OSDs, and restarted `healthy` at 1.33 (1.21-1.37) GiB/s. Its rate depends on the machine, perhaps because
its 26 GB of block files reach the disk's slow tier: on another one it wrote 0.92 GiB/s, and an earlier epochstore 2.46 times that.

| CPU s/GiB | clients | servers | `baseline`: clients + servers | device bytes per byte |
|---|---|---|---|---|
| `healthy` (target: 1.5 in all and 0.8 on servers, a **miss**) | 1.36 (1.19-1.49) | 1.61 (1.42-1.79) | 1.37 + 1.97 | 1.13 |
| `unaligned` | 2.29 (2.29-2.71) | 2.90 (2.81-3.26) | 3.21 + 4.98 | 1.15 |
| `steady`\* | 1.24 (1.21-1.83) | 2.06 (1.87-3.79) | | 1.18 |
| `processes`\*\* | 9.5 (7.5-10.8) | 9.2 (7.0-9.7) | | 1.14 |
| `ranks-40000`\*\* | 2.8 (2.0-3.2) | 8.8 (5.0-11.8) | | 1.14 |
| `servers-1000`\*\* | 2.4 (1.9-2.5) | 10.7 (6.8-11.9) | | 1.15 |

### Irregular traces

These have no limit of their own. `healthy` ran at 2.57 GiB/s before them and `standard` at 2.34 after them.

| case | user GiB/s | client + server CPU s/GiB | device bytes per byte |
|---|---|---|---|
| `deep-queue`: the standard trace at queue depth 8 | 2.30 (2.02-2.56) | 1.15 + 1.39 | 1.13 |
| `mixed-sizes`: 8 bytes to 64 MiB | 2.30 (2.06-2.54) | 0.97 + 1.28 | 1.13 |
| `hot-array` | 2.05 (2.03-2.50) | 1.12 + 1.34 | 1.13 |
| `many-arrays`: 5,000 arrays | 2.23 (2.05-2.34) | 1.36 + 1.71 | 1.13 |
| `uneven-ranks`: one rank writes a tenth of the pieces | 0.98 (0.98-1.04) | 1.32 + 3.37 | 1.16 |
| `tiny-pieces`: 8 bytes to 64 KiB, 110,000 writes per second | 0.74 (0.74-0.75) | 9.16 + 14.19 | 1.46 |

## Snapshots, rebuild and idle pools

Other tenants disturbed two of these three runs.

| case | measured | target | result |
|---|---|---|---|
| snapshot, 36 servers | 9.6 (8.0-16.8) ms | 10 ms | met |
| snapshot, 1,000 servers | 289 (155-293) ms | 100 ms | **miss** |
| start of 1,000 servers | 4.5 (3.7-5.0) s | 20 s | met |
| idle server among 1,000 | 0.17% (0.11-0.20) of a core | 0.2% | met, but the busiest, at 0.45% (0.23-0.65), **misses** |
| idle server after a checkpoint, among 36; one run of the later code | 20.0 MiB resident, of which 3.1 are private | 20 MiB | at the bound; the largest has 21.3 |
| rebuild of one server: 4.2 GiB read, 0.26 written | 2.3 (1.6-2.3) s, 60% (59-66) of the disk | 70% | **miss** |

## The checkpoint layer and the C interface

The first two rows are from `epochstore bench blocks`, alternating on new pools, on a third machine of the same kind. The
others are from `crates/ffi/tests/measure_puts.c` on the first release, on a heavily loaded machine without link-time
optimization, so their times are pessimistic.

| case | measured | target | result |
|---|---|---|---|
| 3-D blocks against 1-D pieces: checkpoint | 1.29 (1.28-1.41) against 1.41 (1.22-1.73) GiB/s | 80% | met: 91% (82-105) |
| the same: restart on 4,913 ranks | 2.13 (2.07-2.58) against 2.67 (2.37-2.91) GiB/s | 80% | met: 89% (78-90) |
| C against Rust, 4 MiB pieces: copying put; zero-copy put; read | 87%; 109%; 91% | 90% | **miss** for the copying put |
| a put of 60,000 one-element extents | 23-63 ms; 266-687 ms with its flush | 50 ms | **miss** |

## Bottlenecks

| case | what limits it |
|---|---|
| large pieces | Memory traffic. The disk always has work, but it slows when other cores copy memory, to about 90% of fio's rate. Opening the arrays and the last commits add a fixed 0.1 to 0.2 s. |
| steady state | That fixed time in 1 s checkpoints, compaction, and the disk's slow tier if the history window keeps more than 13 GiB. |
| 64 KiB pieces | Twice the CPU work, and 1.3 MiB per flush: only 500 MiB are outstanding, and each write waits for two flushes in sequence. |
| 8,000 processes | The processor: about 150,000 new connections and their handshakes, and no two writes share a system call. |
| CPU per GiB | Three checksum passes, parity and three copies take about 1.3 s/GiB alone, from cold memory. The rest is messages. |
| several targets | Probably this machine's memory bandwidth, which the clients and tmpfs share; CPU time per byte rises 1.8 times. |
| uneven ranks | The busiest rank's latency: two flushes per write. |
| tiny pieces | About 16 messages per write. A process has too few ranks per group to pack many writes. |
| 512 and 1,000 servers | All share one disk: 18,000 and 25,000 flushes per checkpoint, and two per server for a snapshot. |
| restart and rebuild | The disk's time per request, with 25,000 and 36,000 requests, and probably memory traffic. With two servers down, the rebuild competes for the disk. |
| restart in 64 KiB pieces | The request rate: 57,000 device reads per GiB, and 1.65 device bytes per byte. |

[journal/roofline.md](roofline.md) derives the limits, and [journal/memory-traffic.md](memory-traffic.md)
measures the effect of copies.
