# Storage: one log or two for fragments and index records

A commit needs a small record on four replicas. If it shares the fragments' append and `fdatasync`, it waits for up to 8 MiB of
bulk data. If it has its own log, every server issues more flushes, and 1,000 servers on one disk are short of operations.

The `throughput` example of `epochstore-storage` measures both: `--separate-replica-log` gives the records their own files,
writer thread and `fdatasync`. It writes one 200-byte record per four fragments of 4 to 256 KiB, with 144,000 fragments in
flight. The machine (32 cores, one virtio disk, ext4) was shared with compilers and tests, and the runs alternated.

| Processes | Log | New files, GiB/s | Reused, GiB/s | Record p50 when reused, ms | `fdatasync` calls when reused |
|---|---|---|---|---|---|
| 36 (4 GiB) | shared | 2.22, 2.42, 2.75 | 3.08, 3.35, 3.89 | 32, 34, 33 | 1,551-1,626 |
| 36 (4 GiB) | separate | 2.12, 2.24, 2.53 | 2.72, 3.17, 3.29 | 60, 47, 43 | 1,746-1,849 |
| 1,000 (8 GiB) | shared | 2.19, 2.00 | 2.41, 2.34 | 312, 285 | 11,158-12,282 |
| 1,000 (8 GiB) | separate | 2.05, 1.97 | 2.28, 2.27 | 231, 296 | 14,709-15,390 |

I expected the separate log to cut the record latency by far. It did not, because the wait is in the device queue, behind the
other processes' data, and a second file does not avoid that queue. The shared log is at least as fast, needs one thread less,
and is the one that the server uses. On a server with its own disk the separate log might win, but there is little to win: one
process at 2.9 GiB/s had a record latency of 1.5 ms (p50) and 4.4 ms (p99) with the shared log. A lone record takes one write and
one `fdatasync`: 0.23 to 0.67 ms (p50), depending on the machine's other load.

Sharing has two costs. Long-lived records end up alone in otherwise dead segments, so compaction moves them like fragments.
And recovery reads them from all over the log; it submits all those reads at once, so that neighbours merge.
