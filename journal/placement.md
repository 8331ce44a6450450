# Placement

## Problem

A checkpoint ends when the slowest server has stored its share, so the busiest server's load is the checkpoint time.
A snapshot logs an entry in every group, so there cannot be many groups: about one per server in a large pool. With so
few groups, placement by independent hashing cannot average out. The layout must also spread a failed server's work
over many peers, respect fault domains, move little on any change, and be cheap enough that every server evaluates it
for all groups on every map.

## Options

Minimum and maximum slots per server, with the default group count. Rendezvous hashing was run for comparison with the
same counts. All servers are up and have no named fault domain.

| servers | groups | members: rendezvous | members: chosen | leaders: rendezvous | leaders: chosen |
|---|---|---|---|---|---|
| 20 | 140 | 120-130 | 126 | 3-12 | 7 |
| 36 | 144 | 55-85 | 72 | 1-8 | 4 |
| 512 | 512 | 8-32 | 18 | 0-5 | 1 |
| 1,000 | 1,000 | 7-34 | 18 | 0-5 | 1 |
| 5 extended to 36 | 130 | 51-76 | 64-66 | 1-8 | 3-4 |
| 36 extended to 72 | 144 | 23-49 | 35-37 | 0-5 | 1-3 |
| 512 extended to 1,000 | 512 | 1-21 | 8-10 | 0-4 | 0-1 |

With rendezvous hashing the busiest of 1,000 servers holds 1.9 times the mean, and would set a checkpoint time 1.9 times
as long. It also costs a million hashes for all groups.

Considered on paper only:

- **Consecutive windows of one permutation.** Balanced, but with one group per server each server has 34 peers.
- **A new permutation for each pass over the servers.** Balanced and declustered for members, but even leaders and
  replicas then need four perfect matchings, and fault domains break at each seam between two permutations.
- **A cyclic design with jittered offsets.** Every slot is a bijection, so all roles are even. But 18 equal fault
  domains leave no room for jitter, and then a server has 17 peers.

## Choice

A cyclic design with evenly spaced offsets on a ring that is sorted by fault domain, plus a pseudo-random rotation of
short cells per slot (`crates/placement/src/initial.rs`). The spacing gives the domain bound, the cyclic shift the
balance, and the rotation the peers. Neither disturbs the others.

| servers | fewest peers | largest spread in a run of 3 to 100 groups | busiest server after one failure | all groups, from a new map |
|---|---|---|---|---|
| 20 | 19 | 1 slot | 133 slots (mean 132.6) | 36 us |
| 36 | 34 | 2 | 77 (mean 74.1) | 21 us |
| 512 | 218 | 3 | 19 (mean 18.04) | 70 us |
| 1,000 | 250 | 3 | 19 (mean 18.02) | 98 us |

Times are the best of 20 calls of `list_replicated_groups` on a shared machine. Extensions are replayed on each map:
809 us for 5 to 36 servers, 520 us for 512 to 1,000. That is cheap enough that no table is cached across maps.

**Failures** only filter a fixed preference list, so one state change replaces at most one member. Spares come from the
ring of initial servers first. A sequence modulo the current server count would be simpler, but every extension would
then move the data of servers that are down or excluded.

**Extension** takes slots greedily from the most loaded servers. An added server is down until it registers, so the
servers that it displaces stay next on the list. Otherwise its slots would pass to unrelated spares first, and the data
would move twice.

**Group count** is the first multiple of the server count from 128 on (later 64: `commit-pacing.md`). It was chosen from the snapshot targets by
counting messages, not by measurement. One group per server means that the 18 replacements of a failed server carry
5.6% more load; two would halve that and double the cost of a snapshot.

## What failed

The first extension always demoted the fourth replica, which kept the order of the others. Servers that are never
fourth could then never be relieved: growing from 5 servers, replica counts at 21 servers differed by 9 around a mean
of 24. Demoting the most loaded backup keeps the difference at 4 or less at every step to 40 servers.

## An extension that equals a new pool

The greedy extension kept the domain limit of the pool's creation, and ignored domains for replicas. Five racks of four that
grew to nine still had four members in one rack, where a new pool has two. Where the old limit was tight, the balance failed instead.

Each added server now restores two invariants for members, then replicas, then leaders: the domain limit of a new pool of that
shape, and the most even load under it. The new server takes each slot from a most loaded server, in whichever of eight groups
becomes most even by it. If no such server can be replaced directly, a breadth-first search finds a chain of replacements.

Member slots per server, and the most members and replicas of one group in one rack:

| extension | before | after | new pool: members, replicas in a rack | member slots moved, of which to new servers |
|---|---|---|---|---|
| 5 to 9 racks of 4 | 39-41; 4, 3 | 40; 2, 1 | 2, 1 | 641, 640 |
| 9 to 18 racks of 2 | 35-37; 2, 2 | 36; 1, 1 | 1, 1 | 648, 648 |
| 16 to 18 racks of 32 | 10-17; 2, 2 | 16; 1, 1 | 1, 1 | 1,233, 1,024 |
| 3 to 9 racks of 56 | 5-7; 6, 3 | 6; 2, 1 | 2, 1 | 2,076, 2,016 |
| 3 racks, from 2 to 12 each | 9-66; 12, 3 | 33; 6, 2 | 6, 2 | 990, 990 |
| 9 racks, from 56 to 112 each | 3-14; 2, 2 | 9; 2, 1 | 2, 1 | 4,536, 4,536 |
| 512 to 1,024 servers without racks | 8-10 | 9 | | 4,608, 4,608 |

- **Exact balance needs moves between old servers**, which the first design excluded. The last step to 1,024 servers must relieve
  exactly the two servers that still have three replicas, and they are rarely in the new server's nine groups. The extra moves are up to
  2.3% of all member slots above, and up to 20% of the replica slots (18 hosts that each get a second server).
  So a displaced server no longer stands in exactly for one that has not started. The lists now ignore added servers until they start.
- **A limit of one or two never rises.** A new pool of nine racks, one of them larger, has three members in that rack. An
  extension to that shape keeps two, and loses balance instead of the tolerance of a rack.
- **The replay costs more:** 10 to 130 ms for a doubling to 1,000 servers instead of 2 to 5, and about 2 s instead of 0.3 for 64 to 1,024
  servers with 4,096 groups (loaded host). A process therefore keeps its last table, and continues from it. A client pays once.
- **Pools that were extended before get other layouts.** The index records holders and the pool service records replicas, so the data
  stays readable, and rebuild copies it: 2% after 36 to 37 servers, 21% after 16 to 18 racks, 50% to 77% after a doubling. Correcting
  only the old result would copy less at the upgrade. But that correction would be computed anew at every later extension, and could
  move all its slots again. It was not built. Keeping the old function for old pools would leave them without the tolerance.
- **Voters** stayed in the first racks, and three in one rack cancel the members' spread. The leader now replaces a voter whose
  domain has two more than another.
- A wrong first version gave up on a domain when its least loaded server could not get a leadership, which left some servers with
  two groups to lead and others with none.

## Limits

The group count is fixed at creation. A pool that grows beyond its group count has servers that lead no group, and one slot is
a larger step of load: 512 servers extended to 1,000 have 9 or 10.
