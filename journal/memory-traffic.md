# Memory traffic slows the virtual disk

## Problem

In the middle of a checkpoint the disk always had requests queued, yet wrote only about 88% of what fio writes, and 70% to
78% with 64 KiB pieces. Cutting the commits from 4,200 to 2,600 did not change that (`commit-pacing.md`).

All figures are from idle 32-core virtual machines, one machine per table, with the variants in changing order.

## Cause

A small program wrote as fio does, and changed one property at a time. Medians and ranges of seven runs, in GiB/s:

| variant | new files | reused files |
|---|---|---|
| 20 writers of 4 MiB, as fio | 3.22 (2.99-3.69) | 3.94 (3.56-4.35) |
| blocks 40 KiB shorter, so unaligned | 3.21 (2.78-3.56) | 4.18 (3.38-4.48) |
| 36 writers of unaligned, freshly filled 8 MiB in 32 MiB files, as servers do | 3.10 (2.89-3.72) | 3.95 (3.52-4.34) |
| as fio, beside 12 spinning threads | 3.17 (2.52-3.59) | 3.83 (3.57-4.24) |
| as fio, beside 40 threads that wake every 0.3 ms | 3.12 (2.83-3.20) | 3.98 (3.80-4.34) |
| **as fio, beside 8 threads that copy 1 MiB between sleeps of 0.3 ms** | **2.11 (1.90-2.71)** | **2.76 (2.63-3.12)** |

Neither our write pattern nor busy cores matter much, but copying does. The likely reason is that this disk is itself a
copy, by a thread of the host, which shares memory bandwidth with the guest. fio has that bandwidth to itself. Clients and
servers on the same machine must read every byte, copy it into a socket and out of it, and copy it into a staging page.
The earlier guess that unaligned writes cost 10% (`storage-write-path.md`) did not hold.

## Attempts to move fewer bytes

Standard trace on 36 servers, means of seven runs. fio's limit averaged 3.15 GiB/s.

| variant | GiB/s | client + server CPU s/GiB | kept |
|---|---|---|---|
| before | 2.53 | 1.27 + 1.59 | |
| a connection finishes its frame and returns its buffer before it yields | 2.69 | 1.19 + 1.41 | yes |
| also: a payload stays in the socket until a staging page has room | 2.59 | 1.18 + 1.42 | no |
| also: the client sends each large stripe before it encodes the next | 2.56 | 1.19 + 1.40 | no |
| also: a window of 24 MiB, to keep socket buffers in the cache | 2.47 | 1.23 + 1.59 | no |

Before, 16 connections each held a half-filled buffer of their own, which left the cache between two turns. The second row
includes the shared staging pages. Without the change to the buffers, those gave 2.47 against 2.45 and 2.32 against 2.21
GiB/s in two other series. The gain in rate is within the disk's drift; the servers' CPU time is the clearer result.

Two larger changes were built as prototypes and not kept. Means of six and five runs:

| variant | standard | CPU | 64 KiB pieces | CPU |
|---|---|---|---|---|
| without either | 2.56 | 1.29 + 1.53 | 1.79 | 2.15 + 2.85 |
| `vmsplice` and `splice` instead of the copy into the socket | 2.60 | 1.41 + 1.66 | 1.81 | 2.37 + 2.94 |
| mimalloc in all processes, preloaded | 2.57 | 1.25 + 1.57 | 1.76 | 2.08 + 2.85 |

I expected `splice` to save a quarter of the client's CPU time. It cost more than the copy, presumably for pinning 4 KiB
pages. It would also let the kernel read an application's buffer after a cancelled write has returned it. glibc's
allocator had 9% of the samples with small pieces, but replacing it gained nothing.

## Restart

Staging parity fragments in pages of their own, so that a restart's reads merge across them, cut the device reads from
24,600 to 19,400. The rate stayed the same (3.08, 3.15, 3.16, 3.29 against 3.13, 3.31, 3.17, 3.09 GiB/s), so it was not kept. A
restart copies every byte four times, so memory traffic is the likely limit there too.

## New connections

With 8,000 client processes, accepted sockets now inherit their options, and a client's proof shares a segment with its first
request. That removes five system calls and one wakeup per connection, but no gain was measurable: 1.64, 1.87, 1.54 against
1.63, 1.58, 1.58 GiB/s, at 7.5 + 7.0 against 6.8 + 6.7 CPU s/GiB.

## Not built

Receiving straight into the staging page would save one copy, but of bytes that are now in the cache, and the memory
traffic would stay the same. Deriving the log's checksum from the block checksums would save 2.5% of the servers' samples.
