# Needless reads in a restart

All figures are single runs of `bench/run restart` in a development build, on four cores of a loaded host.

## Hedges at the start

A restart on limited links and devices took 14.1 s with blocking gets, and 11.6 s with started ones. The first received 1.14 bytes per
byte, and the second 1.01. Every rank's first get is small and finds a queue, while the rank knows only the latency of its metadata reads. The budget
allowed one hedge of any size in advance, and that of a partial read costs up to a stripe.

A hedge may now exceed the budget only by 512 KiB. The blocking restart then took 11.8 s, with 1.01 bytes per byte. That is 80% of the links;
the devices read 1.12 bytes per byte, and so allow 89%. The job was `scale-model` with a quarter of its ranks and rates.

That alone made a session that has read little wait for the pool's detection of a paused holder, in a partial read of more than 32 KiB. With one of 18
servers paused, the slowest of a new session's 24 gets of 200 KiB or 1 MiB took 1.0 to 2.2 s in four trials, against 0.07 to 0.9 s in 0.5.0.

So a read that the bound refuses now sends the holder a request that needs no disk, which tells a queue from a pause. If it has no answer after 0.1 s, the
hedge starts. An answer also ends the silence of a server whose disk hangs, so a holder is probed only every 6 s, and such a read waits about 3 s as before.
A probe on a separate connection would not end the silence, but would add a handshake to each rank's first reads.

## Stripes with a lost fragment

Decoding a fragment needs the same range of 16 others. Batches end anywhere in a stripe, so both neighbours fetched most of it. A dense read of such
a stripe now fetches it whole, and the stream keeps it for the next read. Healthy reads are unchanged. Aligning batches instead would not work for
compressed streams, whose pieces and blocks cross units. A stripe with three down holders is not shared: a read of its other fragments
took 1 s instead of 0.01 s, because it first tried the whole.

| two of 18 servers down; 36 writers, 25 readers | received bytes per byte: before; after | time over a healthy restart's: before; after |
|---|---|---|
| blocking gets | 1.73; 1.47 | 2.4; 2.0 |
| collective gets | 1.33; 1.00 and 1.27 | 1.9; 1.8 |
| blocking gets of compressed fields | 0.46 after, against 0.45 healthy | 1.4 after |
| collective gets of those | 0.32 after, against 0.30 healthy | 1.9 after |

The collective run with 1.00 shared its cores with 256 other ranks, and took 35 s. The goal of 1.5 times is missed, and the probable cause is the rebuild: in the run with 1.27 the devices
read the checkpoint twice, and with 6 s more before the restart, the rebuild had nearly ended and the factor was 1.05. It starts while the pool is idle, and
may then have 128 MiB per target in flight, which is four times this pool's data. A larger checkpoint was not measured.

Independent gets of sparse selections stay costly, because the lost fragment's selected offsets differ from those of its sources.

## Larger batches

Each batch divides one fragment of each of its streams. By calculation, batches of 8 MiB add a fifth to the requests of a compressed restart on another
decomposition. They now grow to 16 MiB with the reader's window. The gain of that alone was not measured.
