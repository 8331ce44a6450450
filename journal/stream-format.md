# Compressed streams

## Problem

No store that sends raw bytes can write 120 TB in under 10.5 s on the target hardware, but a storm model's fields compress
four times. Compression breaks three things that streams relied on: an address gave its unit by division, ranks with one layout
shared a piece table, and holders gathered any bytes of a piece.

## Decisions

**Logical addresses stay, and a separate index maps them.** Stored lengths in the piece tables would give every rank its own
layout digest, so a map across 40,000 streams would load 40,000 tables.

| where the index is | why not, or its cost |
|---|---|
| in the flush record | 400 KB for 3 GB, so one process would merge 16 GB |
| beside each unit, in the servers' index | about 2 KB per unit, where an archived unit has 21 bytes |
| at the stream's end, with its root there too | two more dependent reads |
| **pages at the stream's end, and their lengths in the stream table** | under 100 bytes per stream; one more read, and one more lookup above 64 MiB |

These were computed, not built. A stream without an encoded block has no index, and a short index is in the stream table. So
incompressible data is read as before, also beside a few compressible coordinates. The spill and the piece table are raw and
at a known distance from their logical addresses, so no metadata needs the index.

**Stored units are full.** One stored unit per logical unit would need no packing, but its fragments would have a quarter of the
size, and messages are 65% of a server's work per fragment.

**A block never crosses a logical unit.** Puts then fill the same buffers as before, a raw unit is sent without another copy, and
the search for overwritten units is unchanged. A piece that crosses a boundary gets a few smaller groups.

**The encoder runs in the runtime's task of each unit**, so a put only copies. It yields after 256 KiB, because the same thread must
answer grants. Units are encoded in order, so one handle uses one core.

**Blocks are tiles.** The measurements are of a storm model's fields, in pieces of 52 x 52 columns, with 128 writers, 91 readers and 18
servers on links of 50 Mbit/s. All ran on four cores of a loaded host. Shares are of the links' limit for raw bytes. Each row is
one run unless it shows more. Stored bytes include parity, and vary by about 5% because the effort does.

| blocks | checkpoint | restart | stored bytes per byte | CPU s, servers included |
|---|---|---|---|---|
| release 0.5.0 | 0.96, 0.92 | 0.90, 0.92 | 1.126 | 35, 35 |
| whole rows, up to 64 KiB | 2.27 | 1.27 | 0.250 | 34 |
| tiles of up to 64 KiB | 2.95 | 2.07 | 0.243 | 33 |
| 24 KB | 2.73 | 1.93 | 0.257 | 33 |
| 16 KiB | 2.82 | 2.15 | 0.256 | 34 |
| **12 KiB** | 2.93, 3.01, 2.11 | 2.50, 2.48, 2.46 | 0.237, 0.242, 0.231 | 32, 30, 32 |
| 8 KiB | 2.97 | 2.47 | 0.242 | 29 |

The checkpoints with 2.27 and 2.11 ran at a load average above 200. Larger tiles were expected to compress better, and did not.
A tile has about a third as many planes as rows, because a read of one level decodes all its planes. That weight was not tuned.
Small pieces now have [narrower tiles](narrow-tiles.md).

**The effort follows the stored units in flight.** Bit packing reaches 95% of the entropy coder's ratio on these fields, so it is the
default, and the entropy coder runs only while two units are in flight. Its thresholds were reasoned, not compared with others.

## What failed

The unfinished stored unit first inherited the reservation of its logical unit, so that every byte was within the handle's bound.
With the smallest buffer, a put of an incremental variable then waited for the whole budget, and the stream's next unit waited behind it
for ever. A test of zero-copy puts found that. The unfinished unit now has no reservation.

## Not built

- Units of 16 MiB. Streams record their unit lengths, and readers follow them, but a fragment has at most 512 KiB.

## Analysts' reads

Without a cache, a loop over levels decodes each block once per plane, and exceeds the goal of 1.5 times the time of `none`. So a connection caches
decoded blocks, in a budget of `get_buffer_bytes`, for reads that select at most half of their blocks' bytes. It admits them from a
group's second such read on, so that a restart keeps none. Entries belong to one checkpoint handle, so a fault case that opens or attaches a handle
still reaches the servers.

The table has times over those of `none`, for storm fields of 48 x 384 x 512 from 80 writers, on 8 servers in memory. Each figure is a ratio
of the medians of three or five alternating repetitions. The load average was 170 to 350 on 32 cores, which lengthens round trips, so an
idle host may have higher ratios without the cache. The cache does not affect volumes, whose spread is noise.

| gets | without the cache | with it |
|---|---|---|
| 48 consecutive levels | 2.36, 1.61 | 0.78, 0.89 |
| 64 consecutive sections of whole rows | 1.68, 1.40 | 0.23, 0.36 |
| 64 consecutive sections across rows | 2.04, 1.75 | 0.70, 0.82 |
| 200 consecutive points | 1.34, 1.52 | 0.84, 0.65 |
| one level of each of 4 variables | 1.62, 1.56 | 1.50, 1.43 |
| 40 random sections | 1.88, 1.42 | 1.14, 1.41 |
| 200 random columns | 1.16, 1.22 | 1.03, 1.19 |
| 200 random points | 1.16, 1.82 | 1.15, 1.70 |
| 4 volumes | 0.45, 2.06 | 1.32, 1.55 |

A loop gains nothing if the blocks of one of its gets exceed the cache.
