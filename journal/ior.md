# IOR against the disk limit

The targets are for 256 ranks on one shared file: 80% of the disk limit with 4 MiB transfers, 70% with interleaved ones of 47,008
bytes, and 70% for their reads. A job's first write should be within 10% of later ones, and reads through a mount should reach 1.5 GiB/s.

All runs were on idle 32-core virtual machines, with builds that had no link-time optimization, and with unoptimized `cli`, `pool`
and `maintenance` crates. Waiting ranks slept for 1 ms instead of spinning. These runs did not verify their data; smaller ones did.

## 256 ranks

36 servers, 4 GiB, in GiB/s. After the series, fio wrote new files at 3.91, for a limit of 3.48, and read at 4.64. On another machine it
wrote at 3.97 and, minutes later, at 2.24, so the shares of the writes are uncertain.

| case | write | share | read | share |
|---|---|---|---|---|
| 4 MiB | 2.00, 2.20, 2.22 | 63%, missed | 2.71, 2.91, 2.86 | 62%, missed |
| 47,008 bytes | 2.33, 2.20, 1.97 | 63%, missed | 2.32, 2.80, 2.78 | 60%, missed |
| through a mount: one file; one run on each machine | 0.82, 0.83 | | 2.16, 2.66 | met |
| a file per rank | 0.74, 0.83 | | 2.46, 2.69 | met |

A write's open takes a tenth of its time. Small transfers cost nothing measurable. With a file per rank on a mount, the last create
returned after 4.8 to 5.3 s, probably because the kernel runs a directory's creates one at a time while data saturates the disk.

| change, each alone | result | kept |
|---|---|---|
| ranks connect while rank 0 opens the file, with one more broadcast | 0.167 and 0.161 s per open with 64 ranks, against 0.167 | no |
| the same without that broadcast | 0.08 to 0.12 s. The relays' bursts arrived in the same build, so this was not timed alone. | yes |
| send 4 MiB writes without a copy, and wait for each commit | 2.61, 2.44, 2.26, and a third less client CPU time. No clear gain with 64 ranks. | no: a lone writer would lose its pipeline, and a handle does not know how many ranks write |
| start a strided read-ahead at 2 MiB instead of 8 | reads at 2.49, 2.70, 2.70 | no |

## Collective writes

[Their order](mpi-io-write-order.md#collective-writes) needs one reduction per call. No prediction can replace it: a rank that leaves the
predicted range needs the others to commit, and they may already have written further. Its operation does not commute, so the MPI library
cannot offload it. Messages along a tree of consecutive ranks need 2 sends per rank instead of up to 8.

| 47,008 bytes, GiB/s | |
|---|---|
| `MPI_Allreduce` | 0.82, 0.96, 0.98 |
| a tree of degree 16 (chosen) | 1.58, 1.66, 1.65 |
| degree 256 | 1.44 |

The first figure of each row is from builds that differ in little else.

## The first write

64 ranks, 18 servers, 2 GiB per write, MiB/s. The guess was that the ranks' first touches and connections make it slow. That was wrong:
the gap remained without a copy, and a second job does not have it.

| | first write | second write | ratio |
|---|---|---|---|
| the first job of a new pool | 2,000, 1,971, 2,049 | 2,749, 2,417, 2,528 | 73% to 82% |
| the next job | 2,783, 2,457, 2,315 | 2,866, 2,560, 2,463 | 94% to 97% |

So about 0.2 s is spent once per pool. The servers' small first segments and their buffers' first touches are the suspects, and were not
separated.
