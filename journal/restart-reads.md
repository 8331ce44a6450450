# Restart: the count of device reads

## Problem and roofline

A restart of the standard trace reads 8 GiB as about 140,000 fragments of 62 KiB on average. The virtual disk serves one
queue, at 3 to 5 GiB/s plus about 10 microseconds per request. Unmerged, the requests alone take 1.4 s beside 2 s for the
bytes, which caps a restart near 60% of `bench/disk_limit.sh`. The target of 85% allows about 30,000 requests. One
fragment in nine is parity that nobody reads, so even perfect merging leaves about 16,000.

The first version made 123,000 requests (from `/proc/diskstats`, on a shared machine). A server can merge only what it has
queued, and the clients' fetch budgets of 128 MiB kept a quarter of the checkpoint outstanding, at random places.

## Changes

`bench/run_suite.py healthy`, 36 servers, on a separate 32-core machine, three alternating runs. Its host was busy: the
read limit was 2.9 and 3.2 GiB/s, against 3.7 to 4.2 at other times.

| variant | GiB/s | device reads | server CPU s/GiB |
|---|---|---|---|
| before | 1.91, 1.68, 1.51 | not counted | 3.52, 3.67, 4.25 |
| merging when a read starts, up to 2 MiB and across 32 KiB gaps; the allocator keeps freed memory | 1.77, 1.78, 1.91 | 82,000 | 3.26, 3.28, 2.89 |
| also a fetch budget of 512 MiB | 2.09, 2.48, 2.58 | 30,000-34,000 | 2.48, 1.99, 1.96 |

The server's changes alone save CPU time, but their gain in rate is within the noise. The fetch budget is what counts.
Single runs on a quieter host, before the server's changes, agree:

| variant | GiB/s (limit 3.7 to 4.2) |
|---|---|
| default of the time | 2.38, 2.47 |
| fetch budget of 512 MiB | 2.72 |
| servers with four times the reply budget and window, and gaps of 48 KiB | 2.47 |
| both | 2.72 |
| both, and writes packed up to 8 MiB, which makes fragments larger | 2.79 |

I expected the servers' reply budget to matter as much as the client's. It did not, so it stays at 256 MiB. It is also the
bound on a holder's queued fetches and finished replies: the transport reserves a reply's bytes before the disk is read.

**This gain depends on the scale.** Merging needs a large share of a server's data to be requested at once, and here 16
processes with 512 MiB each can ask for everything. A restart of 120 TB cannot, and will issue about one request per
fragment. It needs disks that reach their bandwidth with 64 KiB reads, as NVMe does and this virtual disk does not.

## Reserving a reply when its read starts

Sampling the disk every millisecond showed a full device queue from the first read to the last, so only bytes and requests
count. A holder reserved a reply's memory when the fetch arrived, which let it queue only 128 MiB, and made it stop reading
the connection, lookups included. A queued fetch needs no memory, though. It now reserves when its device read starts. If
that fails, because the client reads slowly, the fetch leaves the queue, waits for memory and queues again, so the bounds on
memory are the same. A fetch also no longer has a task of its own.

| variant, alternating on a machine shared with builds | GiB/s | device reads | server CPU s/GiB |
|---|---|---|---|
| before | 3.35, 3.80 | 33,100, 29,000 | 1.43, 1.45 |
| **reserving at the start of the read** | 4.32, 4.12 | 25,600, 24,100 | 1.26, 1.44 |
| also 4 reads in flight instead of 64, and gaps of 48 KiB | 3.63, 3.81 | 19,600, 20,100 | 1.33, 1.40 |

I expected fewer reads in flight to win, because the queue then builds and merges more. It does merge more, but the rate fell.
Four times the reply budget and window gave the same 25,200 reads as the change, for four times the memory.

## Smaller changes

From here on the data was written once, and the servers were restarted for each run of each variant, alternately. The disk's
rate moved between 3.4 and 6.2 GiB/s from second to second, so a difference in rate under 10% means little.

| change, each alone | case | without | with | kept |
|---|---|---|---|---|
| handling completions after 8 submissions, because `io_uring_enter` blocks while the device's queue is full | standard, GiB/s | 3.98, 3.75, 4.12 | 4.12, 5.02, 4.49 | yes |
| charging the sources for a known failure to the decode budget, which was unused | two down, device reads | 39,600, 37,500, 41,100 | 27,600, 34,700, 28,000 | yes |
| | the same, GiB/s | 3.02, 2.85, 2.57 | 3.04, 2.62, 2.98 | |
| waiting for a stripe's fetches one at a time, without a future for each | standard, client CPU s/GiB, 22 runs | 1.77 (1.40-1.91) | 1.62 (1.32-1.69) | yes |
| | the same, mean GiB/s | 3.71 | 3.67 | |
| | 64 KiB pieces, client CPU s/GiB | 5.83, 5.09, 5.10 | 4.52, 4.54, 4.12 | |
| replies as slices of up to 8 read buffers | standard, server CPU s/GiB | 1.12, 1.11, 1.03 | 1.24, 1.02, 1.18 | no |
| the client's reply buffers from huge pages (with the slices) | standard, client CPU s/GiB | 1.72, 1.79 | 4.53, 4.29 | no |
| the same from `MADV_POPULATE_WRITE` | standard, client CPU s/GiB | 1.57, 1.46, 1.55 | 1.52, 1.43, 1.89 | no |
| reads aligned to 512 bytes instead of 4 KiB | 64 KiB pieces, device bytes per byte | 1.66 | 1.46 | no |
| | the same, GiB/s | 1.06, 1.12, 1.18 | 0.99, 1.09, 1.02 | |

Page faults are a quarter of a client's time, because a read that spans stripes holds the first until the last arrives. Huge
pages looked like the obvious cure and were the worst result. Their first touch is expensive in this virtual machine.
Opening the segment for every read is 2 to 3% of a server's time, and stays.

## The changes together

`bench/run_suite.py`, alternating, without link-time optimization, on a machine shared with builds (load average 35 to 45).
The read limit was 3.5 to 4.8 GiB/s. The rule of `rebuild.md` about queued fetches came later.

| case | | before | after |
|---|---|---|---|
| `healthy` | share of the limit | 73%, 82%, 82% | 74%, 96%, 71%: no gain that these runs can show, and a **miss** of 85% |
| | client + server CPU s/GiB, median | 1.89 + 1.62 | 1.74 + 1.44 |
| `two-down` | share of the limit | 62%, 58%, 64% | 68%, 51%, 73%: a **miss** of 70% |
| | device bytes per byte | 1.19, 1.20, 1.20 | 1.11, 1.28, 1.09 |
| `readers`, four runs of its trace | p99, ms | 591, 639, 438, 689 | 594, 589, 406, 526 |

The counts allow about 87% for `healthy`: 23,000 requests and 1.02 bytes per byte. About 8,000 of the requests are the second
pieces of 600 ranks, which are asked for after the sweep has passed their neighbours.

## 64 KiB pieces

A piece lies in about five fragments on five servers, and the trace asks for a random eighth of the data at a time, so few
reads have a neighbour. 260,000 requests take 2.6 s and 6.6 GiB take 1.5 s, which is the whole restart: it runs at the limit
of this layout on this disk. No scheduling changed that. Single runs:

| variant | GiB/s | device reads | device bytes per byte |
|---|---|---|---|
| 64 reads in flight | 1.10 | 254,000 | 1.70 |
| 6 and 2 in flight | 1.06 and 0.97 | 249,000 and 251,000 | 1.72 and 1.75 |
| 4 in flight, gaps of 64 KiB | 1.00 | 173,000 | 2.56 |
| written with `fragment_bytes_min` of 16 KiB | 1.48 | 193,000 | 1.33 |
| written with 32 KiB | 2.07 | 115,000 | 1.11 |
| written and read in the order of the arrays | 2.77 (2.27 before these changes) | 34,000 | 1.14 |

Larger fragments cost space, since a lone 64 KiB write becomes 4+2 or 2+2. A third of the servers' CPU time in the random case is
the kernel's contention for the 256 request slots that 36 servers share.

## Not built

- **Read-ahead with a cache.** A fragment's neighbours belong to other ranks and are read at unrelated times, so the cache
  would have to hold about half of the server's share. That works only for a small benchmark.
- **Admitting a client's fetches in the order of their writes**, so that all clients sweep the logs together with small
  budgets. Lookups do not return epochs, and the first budgetful would still be in random order.
- **Keeping the gaps of merged reads.** In random order its hit rate follows the cache's share of the data, so it has the same flaw.

Storing parity apart from the data was built, and gained nothing (`memory-traffic.md`).

## Rebuild

Rebuild has the same limit: it reads 16 whole fragments of every second stripe, 4.2 GiB in about 65,000 fragments.
Raising a server's bytes in flight from 16 to 64 MiB took it from 2.24, 2.09 and 2.18 s to 1.94, 1.99 and 2.03 s, in
alternating runs of `bench/measure_pool.py`. The second variant also had the zeros of `snapshots.md`, so the gain is not
fully isolated. The bytes alone would take 1.1 s. Fewer than half of a server's fragments are needed, so few can merge,
and about 2,500 group commits store the results.

## Results

Three runs with all of the above. The read limit was 4.26 (4.18-4.34) GiB/s.

| case | measured | target |
|---|---|---|
| restart | 3.09 (3.01-3.22) GiB/s, 73%, in 32,000 reads of 1.03 bytes per byte | 85%: **missed** |
| rebuild | 1.99 (1.94-2.03) s, 55% of what its bytes allow | 70%: **missed** |

Of a restart's 2.6 s, the bytes explain 1.9 s and the requests 0.3 s. The rest was not attributed.

Three more runs, with a read limit of 4.43 (4.42-4.45) GiB/s. The "before" figures are single runs at a limit of 3.7 to 4.2,
and the write path changed in between too.

| case | before | GiB/s | share of the limit | device bytes per byte |
|---|---|---|---|---|
| two servers down | 1.70 | 2.45 (1.33-2.51) | 55%: **missed** (70%) | 1.19 (1.18-1.60) |
| unaligned 64 KiB pieces | 0.44 | 0.82 (0.74-0.87) | 19%: **missed** | 1.72 |
| 512 servers, 40,000 ranks | | 2.30 (1.42-2.62) | 52% | 1.10 (1.10-1.18) |

With two servers down, the stripes without redundancy are rebuilt at once, which is deliberate and competes for the disk. The
worst run of the first and the last row was the first on a new machine; it was not analysed. The 64 KiB case is limited by
requests: each piece lies in many small fragments, only an eighth of the data is requested at any time, and the disk still gets
256,000 reads. Larger fragments, from packing at write time, are the remedy.
