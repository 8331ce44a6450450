# Storage: the write path

The roofline is `bench/disk_limit.sh`: 20 writers of 4 MiB blocks with `fdatasync`. The `throughput` example of
`epochstore-storage` gives each of N processes a server's share of a checkpoint, as fragments of 4 to 256 KiB plus index records.
The machine has 32 cores and one virtio disk with ext4 (no journal). **It was shared with compilers and tests throughout**, and
the limit itself moved between 2.2 and 4.2 GiB/s on new files and between 2.8 and 6.1 on reused ones. Differences under about 15%
mean little. Each cell lists all runs, and the variants of a table alternated.

## Result

| 8 GiB | New files, GiB/s | Reused, GiB/s | CPU s/GiB, new | CPU s/GiB, reused | Bytes written per byte |
|---|---|---|---|---|---|
| Limit, just before | 3.43, 3.06 | 4.94, 3.97 | | | |
| 36 processes | 2.49, 2.70 | 3.41, 3.47 | 0.52, 0.58 | 0.22, 0.23 | 1.005 |
| 1,000 processes | 2.19, 2.00 | 2.41, 2.34 | 3.12, 4.10 | 1.54, 1.71 | 1.009-1.012 |

That is 69% to 88% of the limit with 36 processes and 49% to 65% with 1,000, so **the targets of 90% and 80% are not shown**.
Fragments of 4 KiB reached 2.44 and 3.05 GiB/s at 1.04 bytes per byte (one run, 36 processes). The byte counts exclude the file
system's inode writes.

## Variants with 36 processes and 4 GiB

The commit "Experiment: storage writes by io_uring, appends and small pages" has the first three variants.

| Variant | New files, GiB/s | Reused, GiB/s |
|---|---|---|
| Base: writer thread, `fallocate`, huge pages, batches up to 8 MiB, segments growing slowly from 4 MiB | 2.22, 2.42, 2.75 | 3.08, 3.35, 3.89 |
| Ordinary 4 KiB pages | 1.17, 1.01 | 1.29, 1.23 |
| Linked write and `fdatasync` through io_uring | 2.11, 2.19, 2.55 | 3.44, 3.00, 3.31 |
| Appends instead of `fallocate` | 2.54, 2.82, 2.54 | 3.10, 3.35, 3.38 |
| Segments of 4 MiB | 1.73, 2.05, 2.01 | 2.80, 3.08, 2.98 |
| Segments of 32 MiB | 2.53, 2.12, 2.28 | 3.40, 3.01, 3.48 |
| Batches up to 2 MiB | 2.15, 1.87, 2.18 | 3.05, 2.94, 2.95 |
| Batches up to 4 MiB | 2.05, 2.35 | 3.01, 2.88 |

- **Huge pages** are the one large gain: 2.2 to 2.5 times.
- **io_uring** gains nothing for writes. It saves one system call per 4 MiB, and hands `fdatasync` to a kernel worker thread anyway.
  The variant submits from the writer thread; submitting from the network thread was not built. The writer thread stays.
- **Appends** were no faster overall, and slower in one run with 1,000 processes (1.75 against 2.11). `fallocate` stays, because
  `ENOSPC` then comes before a batch is written, where it is not fatal, and because a fixed size reveals truncation.
- **Segments** of 4 MiB cost about 10% to 20%: each cuts a batch short and takes four or five small operations. But 1,000 nearly empty
  servers with 32 MiB each would take 32 GB, and twice that after a restart. The first segment after a start therefore has 4 MiB
  and each new one doubles, up to 32 MiB.
- **Smaller batches** cut the record latency (p99 of 70 ms with 2 MiB, against 110 to 170 ms) and cost about 10% of the throughput.

## Buffers cost more than I thought

With 1,000 processes the first version spent 11 CPU s/GiB on a new pool. `perf` put 82% of the run in the kernel clearing huge pages:
a first touch is very slow in this virtual machine, and each process filled a fixed 16 MiB budget to move 8 MiB. The budget now follows
the transfer rate, 200 ms of traffic between 2 and 16 MiB, and the reader's buffers grow by the same measure.

| 1,000 processes, 8 GiB | New files, GiB/s | CPU s/GiB | Reused, GiB/s |
|---|---|---|---|
| Fixed budget | 2.02, 1.57, 1.47 | 9.2, 9.2, 10.4 | 2.86, 2.51, 2.23 |
| Budget by rate | 2.25, 1.69, 1.73 | 1.2, 2.1, 2.8 | 2.81, 1.95, 2.18 |

It makes batches smaller (0.6 to 0.8 MiB), which may cost some throughput on reused files.

## Where the rest goes

I changed fio's pattern towards ours, one property at a time, on reused files. The first four rows are one series, the last two another.

| fio | GiB/s |
|---|---|
| 4 MiB blocks | 4.93, 4.54, 4.61 |
| 20 MiB blocks, so five times the buffer memory | 4.70, 4.82, 5.51 |
| 3,900 KiB blocks, so not aligned to huge pages | 4.39, 4.05, 4.29 |
| 1 MiB blocks | 3.76, 3.16, 2.89 |
| 4 MiB blocks | 2.50, 2.77, 4.40, 3.96, 3.70, 4.27 |
| 4 MiB blocks, refilled by the CPU before each write | 2.66, 2.43, 3.57, 3.70, 3.91, 3.68 |

My guess that our larger buffer footprint was the cause was wrong. Unaligned writes cost fio about 10%, and freshly written buffers
perhaps 5%; real data cannot avoid the latter. Blocks of 1 MiB cost 30%, which matches the gap between 36 and 1,000 processes. Two
things remain to try on a quiet machine: ending full batches at 2 MiB boundaries, and a minimum budget of 4 MiB.
