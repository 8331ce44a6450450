# Longer units for long streams

## Problem

A server took about 13 GB/s on 16 cores, which bounds a checkpoint of incompressible bytes. In a profile of stores of 256 KiB, the kernel's copy
had 26% of the samples, the checksum 5%, and sending grants and receipts 10%. The rest is flat: no function of the server has 2%. Each copy evicts the
state of the next connection from the caches, so the cost is per fragment, and only in part per message.

## Options

`server_ingest` on 16 of the 32 virtual cores of an idle EPYC (Zen 3), without link-time optimization. Three runs of each, with the variants in turn. The
host took processor time during the first run of the first three rows.

| | GB/s | CPU s/GB |
|---|---|---|
| fragments of 256 KiB, window of 64 MiB | 10.3, 13.1, 13.6 | 1.02 to 1.10 |
| four such fragments per announcement, grant and target | 9.9, 10.1, 9.8 | 0.92 to 0.97 |
| 512 KiB, window of 64 MiB | 7.8, 11.7, 12.6 | 0.87 to 0.91 |
| **512 KiB, window of 128 MiB** | 14.6, 14.9, 14.9 | 0.85 to 0.88 |
| 512 KiB, window of 256 MiB | 14.6, 15.2, 15.6 | 0.87 to 0.91 |
| the same, with two fragments per announcement, grant and target | 13.6, 13.2, 14.0 | 0.87 to 0.90 |
| the bare loop: 256 KiB; 512 KiB | 9.0, 18.9, 17.7; 26.8, 24.7, 22.4 | 0.81 to 0.89; 0.41 to 0.51 |

The final code, with link-time optimization, took 14.8, 14.6 and 13.8 GB/s, against 13.8, 13.6 and 12.1 with 256 KiB. The last pair was disturbed. On two cores of a loaded Xeon, 512 KiB took 0.33 to 0.40 CPU s/GB against 0.48 to 0.51.

- **Several fragments per grant** save little processor time and lose rate, presumably because a connection reads them one after another.
- **Two units in one stripe** would need no other unit length, and could follow the backlog. But the [packed index](index-size.md) holds only values that consist of whole stripes.
- **Fragments of 1 MiB** exceed the bounds of the stored formats, and were [no faster](link-hierarchy.md#open).

## Decision

After a stream's first 16 units, a stored unit has 8 MiB. Logical units stay at 4 MiB, so the put's buffers, the block index and the search for overwrites are unchanged.
The link's window holds 256 transfers. The bound of stalled partial payloads stays at 64 MiB: the window grows that far only while payloads arrive within 10 ms.

- A long unit keeps the reservation of its first half, so `put_buffer_bytes` still holds. An open stream can then retain 8 MiB, so small buffers and memory bounds keep short units.
- A fragment of 512 KiB cannot grow. If its group loses a member during the write, the unit is cut into two stripes.
- A batch still has 16 units, so a rank stays in one group for 128 MiB.

Whole jobs on 20 servers with one target each, in three alternating runs on that host:

| | 4 MiB | 8 MiB |
|---|---|---|
| 24 ranks of 274 MB on 12 hosts, links of 1 Gbit/s: checkpoint, s | 10.1, 10.6, 10.8 | 9.8, 10.6, 10.2 |
| its servers' CPU s; its ranks' | 43, 31, 36; 13.7 to 14.2 | 22, 28, 27; 12.5 to 14.5 |
| restart on 18 ranks, s; a rank's peak, MiB | 10.4 to 10.7; 50 | 10.6; 62 |
| the same with two servers down | 16.6 to 17.1; 99 to 112 | **17.1 to 17.7; 120 to 148** |
| 12 ranks of 1.1 GB, writes discarded: s; servers' CPU s | 2.0 to 2.4; 18.9 to 20.1 | 2.0 to 2.3; 18.4 to 20.4 |

The last row shows no gain. The others reach under half of their links' rate, in both directions and with both lengths, so the emulation of the links is their likely limit.

## What failed

The first trial intermittently read live data as zeros. Readers of a raw stream took the indexes of freed logical units for those of stored ones, which are
equal only while all units have one length. `long_units.rs` reproduces that in every run, and also checks the removed bytes and a transfer through an archive.

`server_ingest --read` then fell from 11 to under 4 GB/s, with idle servers, while whole restarts kept their time. Each of its 8,000 connections had
a buffer pool of its own, which a rank does not have, and which releases its pages after a second without use.

## What is left

With fragments of 512 KiB and parts of the work disabled, in shorter runs on a host on which the unchanged server took 11.8 to 14.2 GB/s:

| the server | GB/s | CPU s/GB |
|---|---|---|
| does everything | 11.8, 13.6, 14.2 | 0.84 to 0.90 |
| computes no checksum | 13.6, 14.2, 14.7 | 0.73 to 0.75 |
| receives into a cached buffer, checks it, and stages nothing | 13.4, 17.0, 16.9 | 0.66 to 0.70 |
| also stages it with non-temporal stores | 11.7, 12.4, 12.4 | 1.14 to 1.16 |
| drops the payload in the kernel | 22.1, 22.0, 28.3 | 0.32 to 0.37 |

So the copy of uncached bytes now costs 0.4, the checksum 0.1, and all the rest 0.35. I expected the non-temporal stores to gain, by keeping the caches warm.
The senders use 75% to 85% of the other 16 cores, and the same memory, so this host cannot show much more. The bare loop is cheap with 512 KiB presumably because its senders
are saturated, so that it reads each packet while that is cached.

No gain came from batches of 8 MiB, segments of 256 MiB, eight concurrent payloads per target, more frequent polls of the I/O driver, no wakeup coalescing, or 1,500 connections.
