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

## Limits

The group count and the member limit per fault domain are fixed at creation. A pool that grows beyond its group count
has servers that lead no group, and one that grows unevenly across domains is balanced only inside each domain.
