# Failover: seals in memory, a guessed predecessor, whole-state installs

## Problem

Writes must resume within 0.5 s of a crash, and detection and the map change use most of that. The textbook sequence is:
ask the pool service for the recorded configuration, seal its replicas durably, fetch the best log, install it, record the
new configuration. That is five round trips, two of them with a disk write. And any restarted server may have an old disk.

## What was changed from the textbook, and why

**A durable seal is useless, so seals stay in memory.** An old disk can lose the seal record, so safety cannot rest on it.
It rests on this instead: a replica acknowledges only in the process lifetime that its configuration names. A restart is
then a seal that no disk can undo, and the disk write leaves the critical path.

**One sealed survivor is enough.** A commit needs every replica, so one that has not restarted both has every committed
record and blocks further ones. Asking all replicas matters only when all that answer have restarted.

**The predecessor can be a guess.** The compare-and-swap checks it anyway. A surviving replica uses the configuration it
last saw recorded, seals itself, and installs its own log: one round trip with a disk write, then the swap. With 1 ms per
message and per disk write, a commit completes within 10 ms of the map change, whichever replica died (a test asserts it).

**A leader that steps down drops its unapplied records** from memory. They had no effect yet, so a successor may adopt them
from a backup or not. Their clients get `OutcomeUnknown` and retry the same id.

## Holes in the first design

All were found by reasoning while the code was written. `group-log.md` lists which tests fail without the fixes.

1. *A delayed install can revive a removed replica.* After a successor is recorded, a backup removes the old replica and
   with it the seal. A duplicate of the old install would create it again, unsealed, and a paused old leader could commit.
   Fix: the seal is one ascending number per group (`minimum_open`) that outlives the replicas.
2. *An idle leader can miss its own deposition.* It is marked down and readmitted while cut off, receives only the last map,
   and sees no change. Meanwhile another server has recorded a configuration. Its next commit would fail safely, but until
   then the recorded replicas are maintained by nobody and can fail one by one. Fix: a host that stores a sealed replica
   tells the leader under its map, with backoff, until the replica is replaced.
3. *The source can restart between seal and fetch*, and come back with a shorter log than it reported. Fix: answers and
   chunks are bound to the instance, not the server.
4. *Old replicas on servers that were down are never removed.* Fix: the same backoff loop asks the pool service, batched per
   host. It runs only while such a replica exists, so an idle pool stays silent.
5. *A dead backup that the pool service cannot mark down* leaves requests waiting without an explanation. Fix: after 10 s
   without progress the leader starts a new attempt, which answers them and names the server.

Not fixed: two old disks that return while both other replicas are down and marked so. That is four failures in one group,
and it cannot be told from a power loss in which two servers never return, which must recover by itself.
It is now detected wherever a snapshot would be lost; see `simulator.md`.

## Costs

From `examples/protocol_costs.rs`, three runs on a shared machine (load average near 77 on 32 cores). "Critical path" sums
the slowest host's CPU time over the seven rounds, and excludes network, disk and Raft.

| event | CPU, all hosts | critical path | messages | disk bytes | pool requests |
|---|---|---|---|---|---|
| first activation, 1,000 servers and groups | 55-75 ms | 1.2-5.8 ms | 12,000 | 340 KB | 2,000 |
| 1 of 36 servers dies, 1,400 stripes per group | 51-70 ms | 5.6-6.8 ms | 528 | 7.7 MB | 15 |
| 1 of 36 servers dies, 11,100 stripes per group | 482-532 ms | 41-51 ms | 528 | 54.7 MB | 15 |

An install carries the whole state, also to the three replicas that have nearly all of it. That keeps one code path for
failover, return and first activation, and no replica ever truncates a log. The cost is linear: about 4 us of critical
path per stripe in a group, so by extrapolation it alone reaches 0.5 s near 120,000 stripes per group. One retained 120 TB
checkpoint of 1 MiB pieces on 512 groups is about twice that. The remedy is to let a survivor continue its stored state
under the new id and receive only the missing records, which needs a way to link stored replicas. It was not built at first.

Linking alone would not shorten a failover, because the replacement backup has nothing and the swap waits for it. The
group would have to serve on its three survivors and add the fourth in the background. `linked-failover.md` continues this.
