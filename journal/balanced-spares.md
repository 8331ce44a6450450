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
