# The server's cost per fragment

## Problem

A 15 s checkpoint needs 19 GB/s from each server. The test machines' disk gives 3 to 5 GiB/s, which hides every processor
cost. So the `discarding-device` feature drops segment writes after the delay of a 6 GB/s device, and the `server_ingest`
example drives one server from 8,000 connections beside a bare receive-and-checksum loop.

Figures are from 32-core virtual machines that ran nothing else, in three series, A to C, without cross-crate LTO. Their
memory was touched beforehand. Each figure is one run unless several are listed. In the second half of C the host took
processor time away, and `tcp_limit` fell from 10.1 to 7 or 8 GiB/s.

## Changes

| change | effect |
|---|---|
| Payloads wait in the kernel, a new connection's receive buffer fits a fragment, and servers grant windows | A, 512 servers, 8 GiB on the disk: puts 4.26 to 3.83 s, server page faults 671,000 to 344,000. On 36 servers, A against B: 721,000 to 29,000 faults, 20.8 to 12.6 server CPU s. Not measured apart. |
| A byte semaphore replaces the mutex in front of staging | Not measured alone. Each store needed a task wakeup in sequence once a queue had formed. |
| The kernel copies straight into the staging buffer, outside the target's lock | B, one server: 14.8 to 16.3 GB/s. **Nothing on 36 servers**: 2.52 against 2.55 s. |
| The log's checksum is derived from the block checksums | A profile promised 5%. C's 15.7 to 16.4 GB/s against B's 16.3 show no gain. |
| Two network threads per target, and a thread for each group driver | Not measured alone. |
| New segments grow fourfold instead of twofold | 512 servers, B against C: 30,100 to 25,800 device requests, 1.152 to 1.142 bytes per byte. |

## Results

| one server on 16 cores, 8,000 connections, GB/s | server | bare loop |
|---|---|---|
| C: 256 KiB fragments, 8 targets | 15.7, 16.4, 16.1 | 18.6, 18.6, 18.2 |
| C: 16 targets; 4 targets, so 8 threads | 15.9; 12.8 | |
| 64 KiB fragments, B; disturbed C | 9.7; 5.3 | 16.2; 13.7 |

That is 87% of the bare loop, against a target of 90%. With 64 KiB the profile is flat: wakeups lead with 14% of the
server's samples, and each fragment costs three more system calls than in the bare loop.

| 512 processes of 48 MiB, zero copy, writes discarded | begin to commit, s | share of `tcp_limit` |
|---|---|---|
| B: 36 servers, 1 MiB pieces | 2.75, 2.63 | 87%, 91% |
| B: 512 servers | 2.97, 2.81 | 81%, 86% |
| disturbed C: 36 servers, 1 MiB and 62.5 KiB pieces | 4.56, 4.62 | 71%, 69% |
| disturbed C: 512 servers | 4.75, 5.01 | 68%, 64% |

| 8 GiB on the disk, copying puts | begin to commit, s | share of the limit | device bytes per byte |
|---|---|---|---|
| B: `small` | 2.83 | 67% | 1.134 |
| disturbed C: `large`; `small`; `small` with a server killed after 1.2 s | 4.79; 4.98; 5.07 | | 1.134; 1.133; 1.139 |
| C: `large-512`; `small-512` | 3.88; 4.06 | 56%; 51% | 1.142; 1.140 |
| C: the 15th to 19th checkpoints of 1.9 GiB, one kept | 0.83 to 0.93 | 51% to 57% of reused files | 1.135 |

These miss 85% and 75%. On 36 servers the disk runs at 80% to 100% of fio in the middle of a checkpoint, but at 40% for
the first half second, while 512 ranks copy their data into fresh pages and leave the servers little processor time. On 512
servers the begin and the commit take over 0.5 s, and the disk is also underused at both ends of the puts. With the default
history window, 19 checkpoints of 41 GiB in all left 19 GB of files, so segments are reused once the window has passed.

## Tried in B and not kept

| variant | puts, s | without |
|---|---|---|
| discarded, 36 servers: Reno instead of BBR | 2.39 | 2.55, 2.44 |
| 512 KiB instead of 128 KiB unsent in the kernel | 2.67 | |
| no wakeup coalescing | 2.44 | |
| disk, 36 servers: 16 MiB of staging and 32 MiB segments from the start | 2.81 | 2.62 |
| 16 MiB batches in 128 MiB segments, which halves the device requests | 2.80 | |
| 2 MiB batches | 2.95 | |
| disk, 512 servers: 16 MiB of staging and 32 MiB segments, which halves the requests | 3.69 | 3.57 first, 4.26 last |
| a batch under 4 MiB waits for half a commit | 3.98 | |

I expected fewer device requests to shorten the checkpoint on 512 servers. As in `commit-pacing.md`, any gain is smaller than
the disk's drift within a series.

## Reads, and the profile with grants

`server_ingest --read` fetches whole fragments. The modelled device transfers only the first block of a read, because the kernel
would spend processor time on zeros that a real device does not. These are single runs on 4 cores with 2 targets and 2,000
connections, at a load average of 150 on 32 cores. They rank the costs, and do not show whether the target is met.

| | GB/s | server CPU s per GB |
|---|---|---|
| stores: bare loop; server | 6.3; 2.9 | 0.24; 0.62 |
| fetches: bare loop | 8.0 | 0.31 |
| fetches before the two changes below | 3.4, 3.4 | 0.58, 0.59 |
| after; after, with the profiler | 3.9; 2.7 | 0.64; 0.65 |

A device's one reader thread copied most replies, which bounds a device by one core's copy rate. There were two causes:

- A fetch that had waited for reply memory took the path of background reads, which always copies. With more connections than the
  reply budget has fragments, that is nearly every fetch. It now returns to the ordinary queue.
- Unsent replies could occupy only 32 MiB of a target's pages. A fast device now gets about 60 ms of its rate.

Neither shows a gain here: the copies still cost half as much as the kernel's send copy. Two targets at this rate still
have more unsent replies than that bound, because they share a budget of 256 MiB. Eight have 32 MiB each; that was not measured.

| share of the server's samples during stores | |
|---|---|
| the kernel's copy into staging | 15% |
| checksums | 6% |
| combining the block checksums bit by bit, since replaced by tables | 3% |
| the link schedule | 3% |
| waiting for locks | below 1% |

I expected the server-wide locks to matter, and they do not on 4 cores. Sending grants and receipts takes 21% of the network threads,
as much as reading the payloads. On loopback that includes the delivery to the client and its wakeup.

A device still has one write and flush in flight. Recovery relies on only the last batch being torn, and the writer thread has 12% of
the samples. Whether that bounds a real NVMe device needs one to measure.
