# The placement table

## Problem

The busiest server sets the checkpoint time. Layouts were a function of the pool's creation, its extensions and the servers' states, and that function decayed.
An excluded server kept its slots for good, and fixed lists of spares filled them. After 4, 8 or 16 of 16 racks were replaced, one server had 3.6, 6.9 or 13 times the
mean load by calculation; 36 real servers showed 1.88, and `status` said `healthy`. With 18 racks, a rack's last server inherited all of its slots, and filled up.
Larger servers could not get more.

## Options

Only the chosen design was built.

| option | outcome |
|---|---|
| weighted rendezvous hashing | With one group per server, the busiest of 1,000 has 1.9 times the mean ([placement](placement.md)). |
| replay removals as extensions are replayed | Every client would pay for the pool's whole history, and the function could never change. |
| a table in which a down server loses its slots | A server that returns would get other slots, and lose the fragments that it still has. |
| a table over the assigned servers, with recorded spares for the down ones | Chosen. A return needs no change of the table. |

## Design

- The map has only the rows that differ from the pool's creation. A pool that never changes has no table, and its map keeps the old encoding and digest, so old logs,
  snapshots and identity files need no conversion. A flag in the encoded `group_count` announces a table.
- The leader computes rows and logs them, so the algorithm is not part of the stored format. A change follows from the current map alone, and applies only to that version.
- Targets come from giving each slot to the server with the lowest load per weight, under the limit per fault domain. Slots then move in the order of their cost: those that
  nothing is stored in, those with fragments, those with an index. Chains of replacements reach the servers that no direct move does.
- One change replaces at most one index replica per group, or else moves leaderships among replicas. So a failover links logs and copies no index while the group waits.
  The next change waits up to 30 s for all witnesses. A drain itself still removes all its servers at once.
- Spares move 3 s after a failure, before the rebuild starts at 5 s, and only above 1.05 times the share. Each map version costs every client a round trip.

## Results

Seeded histories of extensions, replacements, drains, exclusions, weights of 1 to 2 and up to five down servers, in the dev profile on a loaded host. The ratio is the highest
load over its share, among the servers that are more than one slot of the smallest server above it; 1.00 means that there was none. Index replicas and leaders had 1.00 throughout.

| servers; per rack | events | members | longest computation | most changes for one event | events at which the tolerance of a rack prevented the balance |
|---|---|---|---|---|---|
| 20; none | 600 | 1.04 | 3 ms | 3 | 0 |
| 40; 4 | 600 | 1.05 | 3 ms | 4 | 351 |
| 48; 8 | 600 | 1.07 | 4 ms | 5 | 19 |
| 72; 4 | 600 | 1.00 | 6 ms | 4 | 0 |
| 512; 32 | 100 | 1.00 | 19 ms | 5 | 1 |
| 512; 16 | 100 | 1.00 | 21 ms | 4 | 0 |
| 2,048; 32 | 30 | 1.00 | 63 ms | 3 | 0 |

The last column's events are left out of the ratio, and so are those at which a server was a member of every group. With ten racks, one rack of twice the weight would need three members in some groups.
The 1.07 is two events with three servers down. Replacing all 9, 18 or 16 racks one by one moved at most 3% more slots per step than the changes of the loads require.

On real processes, 36 replaced servers store 1.00 times the mean instead of 1.88. A pool of 18 racks of four had all racks replaced, three at a time, by racks of two servers
of weight 2, while one client wrote and verified 633 checkpoints of 8 MiB. The pool service's leader was killed during the first drain, and two servers during the last. No call failed, the slowest
checkpoint took 2.0 s, and the final imbalance was 1.000 (one run, on a loaded host). 300 seeds of the simulator with table changes under faults had no violation.

## What failed

- Spares first used the limit per fault domain that would balance whole rows. With all other slots fixed, a vacancy then often had only the failed server's own rack to go to: 1.26
  among 72 servers. The limit of the spares now rises by one if the result is above the bound, but never from two to three.
- The first definition of an imbalance in `status` was any load above the optimum. Spares alone miss that by one slot in small pools, so it is now 1.05 times the optimum.
- The exclusion of a running domain first checked only the holders that the groups reported. An empty pool of four racks accepted it, and a write that committed between the reports
  and the new map would have lost three or more fragments. About 40 timed attempts did not hit that interval. The check now also counts each group's members.
- The check of a weight first covered only fragments. A weight of 10 on one of 20 servers took it from half of its `index_memory` to 256%, and the pool refused writes until the weight was lowered.
  The check now estimates the index memory too. Removals are not checked for it: they spread their indexes over all servers, and an operator may have to remove a server in any case.

## Limits

- Arbitrary pools, weights and states (5,000 seeds of 20 events) gave no panic, and every table converged. With down servers, a change [could replace three index replicas](bugs/pool/change-replaces-several-replicas.md) of a group.
- In five of those events, a pool with a limit of three members per domain had survived a domain's loss by chance, and no longer did. Four had down servers, and the fifth had seven groups. [That is fixed](bugs/pool/domain-limit-never-falls.md).
- A server that is reintegrated after its drain gets other slots, so its data moves again.
- The substitutes of slow servers follow the order of all servers, so an extension, or the first table of an extended pool, changes them.
- Whether data fits is checked by the administrator's client, from the stored bytes at that time. An extension is not checked, because its servers have not started.
