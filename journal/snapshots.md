# Snapshot latency

## Problem and roofline

A snapshot ends every checkpoint. The targets are 10 ms on 36 servers and 100 ms on 1,000. It took three steps in a row: a
pool service commit that freezes the horizon, a `Close` entry on the four replicas of every group, and a commit that
records it. Each server makes two group commits for the entries: the first arrival starts one, and the others share the
next. On one shared disk, at about 70 microseconds each, that is 5 ms for 36 servers and 140 ms for 1,000.

## Changes

`bench/measure_pool.py` on a separate 32-core machine. Each figure is the median of nine snapshots of an idle pool. The last
two rows alternated; the first is three single snapshots on another instance of that machine.

| variant | 36 servers, ms | 1,000 servers, ms |
|---|---|---|
| before | 13, 13, 14 | 150, 160, 163 |
| freezing and closing concurrently | 9.8, 9.4, 11.1 | 144, 186, 170 |
| also zeros ahead of small batches | 8.4, 8.4, 8.3 | 156, 209, 155 |

**Overlap.** The freeze only has to hold from the moment at which the epoch is chosen until it is recorded, and the epoch is
chosen after both steps, as the maximum of the proposal, the frozen horizon and the groups' last epochs. If that exceeds the
proposal, a second round closes it, as before. The simulator's client does the same.

**Zeros.** The first write to a block that `fallocate` reserved changes the file's extents, so `fdatasync` must also write the
inode, and wait for that before the flush. After two small batches in a row, the log now writes 32 KiB of zeros ahead, and
the next commits overwrite them. That gains about 1.4 ms on 36 servers. I expected a third less time on 1,000 too, and saw
nothing. Reused segments get the zeros as well, although they gain nothing.

At the end of a checkpoint the snapshot took 8.5 to 10.0 ms on 36 servers, and 155 to 195 ms on 1,000. **The large pool misses
its target**, because 1,000 servers share one disk's flushes. Making a server wait for all four of its records made it slower;
see `large-pools.md`.

## Not built

`Close` needs no disk write if the first commit carries the proposed epoch and every new leader starts above it. But failover
detects old disks by the fact that every group has logged the newest snapshot's epoch, and that is worth more than 100 ms on a
single host.
