# Read-ahead for arrays

## Problem

A blocking read is a lookup, a fetch and a device read, one after another. Eight ranks that read 64 KiB at a time reached a fraction
of their rate with 4 MiB. A read of the latest state must still see every acknowledged write.

## Options

| option | outcome |
|---|---|
| Cache array bytes by offset | Rejected: wrong for the latest state, unless servers invalidate it, and then a writer waits for a reader. |
| Cache array bytes, and ask the leader for its last epoch on each read | Rejected: the same round trips as a lookup, and any write to the group discards everything. |
| **Cache a lookup with its epoch, and the bytes of its stripes** | Built. Stripes are immutable, so any read can use the bytes. Only a read at that epoch uses the lookup. |

A window is at most a quarter of what its sequence has read, and two are outstanding, so a sequence that stops wastes at most half of
its bytes. A window expires after 2 s, so an idle process holds none. A window that fails or finds no memory is ignored.

## Measurements

Eight processes that each read 128 MiB in order, 36 servers, GiB/s, one run on an idle 32-core machine:

| read length | 4 MiB | 64 KiB | 47,008 bytes |
|---|---|---|---|
| at a snapshot, before (another machine) | 2.21 | 0.51 | 0.37 |
| the latest state, before (that machine) | 2.59 | 0.39 | 0.27 |
| at a snapshot | 2.43 | 2.44 | 2.45 |
| the latest state | 2.60 | 0.79 | 0.61 |

The latest state **misses** the target of 70%. Each read waits about 0.5 ms for its lookup, of which 0.3 ms is the leader's
confirmation by three backups. A lease would remove that, but makes correctness depend on clocks. The client could instead ask the backups
itself, in parallel with the lookup. That is a new protocol step, and was not built.
