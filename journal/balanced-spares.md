# Spares chosen by load

## Problem

The busiest server sets the checkpoint time. A group's spares followed one stride around the ring, and skipped members and full fault domains. After one of ten
domains of 40 servers failed, the busiest server had 1.20 times the mean count of slots.

## Options

| option | outcome |
|---|---|
| assign the vacant slots greedily under each map | Not built. One more failure, or a return, would change other groups' spares, and so move their data. |
| a list for each group and failed domain | Not built. Two failures in one group could displace each other's spare. |
| two first spares per group, balanced in advance | Chosen. The lists depend on no server's state, so a failure still replaces one member per group. |

Each group gets the servers that are a spare of the fewest groups, among those whose domain has room. A pool whose servers are all up never computes them.

Slots of the busiest server above the mean, rounded up, for the worst failed domain:

| servers; domains | 36; none | 40; 10 | 72; 9 | 160; 10 | 512; 32 | 512; 16 | 1,000; 40 |
|---|---|---|---|---|---|---|---|
| stride | 2 | 8 | 2 | 2 | 1 | 1 | 3 |
| by load | 1 | 0 | 2 | 0 | 1 | 0 | 1 |

With nine domains no domain has room, so nothing changes. Servers that an extension added are no first spares. The substitutes of slow servers keep their order,
so that an upgrade moves none of their fragments. Checkpoint times were not measured for this change alone.

## Cost of the computation

Every process computes the first spares for each degraded map. The first version counted a candidate's domain in the group's row, so a group without room
scanned all servers twice. It now skips a full group, and keeps the counts by domain. The layouts are the same. Milliseconds for two servers' replicated groups
after one domain has failed, in the dev profile, as the best of seven:

| servers; domains | 512; 16 | 1,000; 10 | 1,000; 19 | 999; 9 |
|---|---|---|---|---|
| stride | 0.2 | 0.2 | 0.3 | 0.6 |
| by load, first version | 0.2 | 1.1 | 19 | 45 |
| by load | 0.3 | 0.9 | 1.1 | 0.7 |

With 999 servers on one host, that was 40 CPU seconds during a rack's failover.

## Upgrade

Pools of up to 18 servers have no spares, so the stored fixtures do not cover this change. Three pools of 24 servers were written by 0.5.0 with two servers
down: before their rebuild, after it, and after their exclusion. After a kill of all servers, each opened with all its data, the last two with a third server down.
All data was also readable after the fragments had moved and two more servers were killed.
