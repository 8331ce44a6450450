# Checkpoints on 1,000 server processes

## Problem and roofline

With 1,000 servers on one disk, an 8 GiB checkpoint gives each server 9 MiB. A group commit costs the disk about 70
microseconds beside its bytes, for the write, the inode and the flush (2,000 commits of a snapshot take 140 ms). At
3.4 GiB/s the bytes take 2.7 s, so 80% of the limit leaves room for about 10,000 commits. The first version made 40,000,
and 100,000 on a host that was short of CPU time.

All figures are from a separate 32-core machine. Its disk slows to 0.4 GiB/s after about 13 GiB of new blocks; the runs
that met this took 10 to 22 s, and only their counts are quoted.

## The client's window

Batches can be only as large as what is in flight, and 16 clients with 64 MiB each gave a server 1 MiB. The bound is now
2 MiB per server, up to 256 MiB.

| case | window | seconds | `fdatasync` calls |
|---|---|---|---|
| 512 servers, 40,000 ranks, single runs | 64 MiB | 5.65 | 25,700, 25,000 |
| | 256 MiB | 3.66 | 12,400 |
| 1,000 servers, single runs | 64 MiB | | 41,200 |
| | 256 MiB | 4.99 | 26,300, 24,800 |
| | 512 MiB | 5.91 | 23,600 |
| the same with 4 MiB of staging at least, not 2 MiB | 64 MiB | | 39,300 |
| | 256 MiB | 5.00, 4.24 | 21,100, 22,200 |
| | 512 MiB | | 19,900 |

The 512-server rows had the larger staging too. It saves about 15% of the commits, with no clear gain in time, and costs
each server another huge page, so it was not kept.

## Waiting for larger batches

A small batch waited a quarter of the last commit's duration, up to 25 ms. Three alternating runs with 1,000 servers, on a
busy host whose limit for new files was 1.9 to 2.8 GiB/s:

| variant | checkpoint, s | `fdatasync` calls | snapshot of the idle pool, ms |
|---|---|---|---|
| no wait | 8.3, 7.8, 9.1 | 34,500, 26,700, 28,100 | 154, 262, 290 |
| wait | 12.7, 8.1, 7.9 | 24,600, 23,700, 22,900 | 420, 349, 395 |

I expected half the commits, and a faster snapshot. It saved 15% of them and no time, and I removed it. A version capped at
5 ms, for batches with several callers, came back for its gain on 36 servers.

## Result

`bench/measure_pool.py --servers 1000`, three runs, without any wait. The limit for new files was 2.64 (2.30-3.38) GiB/s.

| | measured | target |
|---|---|---|
| checkpoint | 6.1 (5.2-6.3) s, 56% of the limit | 80%: **missed** |
| `fdatasync` calls | 25,700-27,500 | |
| start of the pool | 4.0 (3.4-4.6) s | 20 s |
| changes of the pool map during a checkpoint | none, in all 13 runs that counted them | none |

With 512 servers and 40,000 ranks (`bench/run_suite.py ranks-40000`, with the 5 ms wait), three runs gave 1.87 (1.78-2.14) GiB/s,
63% of the limit, also a miss, with 17,500 commits and a snapshot of 75 to 90 ms.

With 1,000 servers the commits alone take about 1.9 s of the disk. They do not fall in proportion to the window, which suggests that many
carry only index records, at the end of the checkpoint; I did not count those separately. The processes also use 55 to 80
CPU seconds, against 17 on 36 servers, largely in the kernel's flush path, in clearing their first huge pages, and in
wakeups. All of this comes from sharing one disk and 32 cores. Ending batches at 2 MiB boundaries was not tried, because the
average batch has 350 KiB.

## The next size

These are single runs on an idle 32-core EPYC, with the servers in memory and without link-time optimization. `bench/run pool --bytes 2GiB` ran on e9755162:

| servers | start, s | snapshot of the idle pool, ms | checkpoint, s | changes of the map during it | a median idle server: CPU; MiB |
|---|---|---|---|---|---|
| 512 | 1.7 | 71 | 2.4 | 0 | 0.25%; 2.6 |
| 1,000 | 3.0 | 165 | 2.8 | 0 | 0.22%; 3.1 |
| 2,048 | 11.4 | 482 | 4.0 | 0 | 0.20%; 4.5 |

Failure detection costs a server the same at each size. The start and the snapshot grow faster than the pool, 6.9 and 6.8 times for four times the servers. All servers share 32 cores here, and the cause was not examined.

`fixed_costs --variable-count 40` ran on c51e8b87, with the ranks in waves:

| ranks | servers | begin, s | commit, s | its process's CPU s |
|---|---|---|---|---|
| 40,000 | 512 | 0.03 | 0.76 | 0.69 |
| 40,000 | 2,048 | 0.04 | 3.4 | 1.9 |
| 250,000 | 2,048 | 0.07 | 6.8 | 4.8 |

So the committing process spends about 0.8 ms per server and 14 microseconds per rank, on one thread. Three sizes cannot show that both terms are linear. The commit breaks first: at the next size it takes longer than the projected transfer of the fields.
Dividing the merge among threads was not built. Connections were not measured at that size.
