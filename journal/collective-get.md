# Collective gets

## Problem

On another decomposition, three or four readers need each writer's piece. Each sends its own gathers, which cost a server as much as whole
fragments: 1.6 to 2.6 times the processor time of the same decomposition. Each decodes the blocks on its boundaries again. A device reads a
fragment again if the cache has dropped it meanwhile, and a part of a lost fragment needs that part of 16 others.

## Decisions

**The exchange replaces only the fetch.** Every rank plans its own gets, and requests each step's logical spans from an owner. So overlaps,
fill values, halos and lists need no second implementation. The alternative, owners that get boxes and redistribute them, would need
every reader's selection on every owner, and would not know the writers' pieces.

**Gets are collected, and one call exchanges all.** A collective call per variable would cost 400 rounds, each as slow as its slowest rank,
with nothing read ahead. Deferring the existing non-blocking gets also spares Fortran a second set of generic procedures.

**Owners push, and receivers accept any order.** Delivery in the order of the steps would need either rounds of all ranks or unbounded
queues, because two owners' bounded buffers can wait for each other's receivers. The order matters only where puts overlap. A step that
arrives late therefore saves and restores the common elements of later ones. For hyperslabs that is a computed intersection.
A bound on the count of steps alone was not enough, because the copies are quadratic in the depth of the overlap. With 400 puts of 4 MiB, each shifted by a row,
two ranks took 49 s and 400 MB each, against 0.7 s and 95 MB independently. A get is now independent if the overlaps of all pairs exceed four times its steps' elements.

**Streams are divided in proportion to the needs.** The first three rows are calculated for 40,000 writers and 27,000 readers in square grids.
The last is from the unit test of the same ratio, with 2,500 writers.

| owner of a piece | busiest rank over the mean | groups per rank |
|---|---|---|
| the rank that needs most of the stream | 2.7: one rank in twenty gets four streams | up to 28 |
| a rank chosen by hash | over 4, and no part stays local | over 40 |
| contiguous ranges in proportion to the needs | 1 | about 23, as for independent gets |
| **the same part of each cycle of groups, among ranks' four largest needs** | 1.10 | at most 15 |

Needs within a factor of two are ranked by a hash, since all ranks of a transposition would otherwise offer the same four streams.

**The library has the protocol, and the helper only the transport.** A loop in the library with callbacks would leave the other ranks
waiting after a panic. Now any failure is a status, and the failed rank keeps receiving until the phase's barrier. The status is shared
before a phase advances: otherwise the lowest rank would report a missing part instead of its cause.

**A waiting rank sleeps**, for up to 4 ms, because a rank and its background thread share one core.

**A get of a whole variable stays independent.** Usually every rank makes it, and one owner would send it to 512 ranks.

## The cost

Exchanged parts are decoded. In the calculation above, 27% of all bytes cross between rows of ranks, which are on different hosts. If MPI
shares the links on which the hosts receive from the pool, incompressible data then needs 1.27 times as long on them. So independent gets remain
the better choice there. Sending stored blocks instead would keep the compression, but decode the boundaries twice; it was not built.

## Results

[The figures](../docs/operations/performance.md#restarts-of-an-mpi-job) show the gain where expected: compressed fields need 30% fewer bytes from the pool, and half
the servers' processor time. Incompressible data halves its requests, but not the servers' time, which at 2 s per GiB is in the bytes on that host.

A rank's processor time rises by 0.5 to 1.3 s per GiB. It was not profiled. The runs copied each message twice through shared memory, each message has a
new buffer, and a receive spins until its sender polls again. Polling also takes about 3% of a core while a rank waits for slow links.

The cloud model CM1 ran a supercell for 150 steps on four ranks. After a restart at step 100 on three ranks with collective gets, all 40 fields
were bit-identical at step 150, and so were those of a run from three ranks to two with independent gets. The checkpoints were compressed 5.0 times.
