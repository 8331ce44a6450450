# The cost of a checkpoint beside other containers and kept checkpoints

## Problem

`bench/checkpoint_cost.py` showed that 1,000 idle containers, with one checkpoint each, multiplied the servers' CPU time
for a 4 KiB checkpoint by eight. Reading the code gave three causes:

| cause | change |
|---|---|
| Each catalog version, of which a checkpoint makes three, had every group plan retention for all its containers. | A leader examines only active containers: those whose index or retention changed, or that still have work. A new leader or a change of members activates all. |
| Each new snapshot parsed every snapshot name in the pool, on every voter, to check the catalog's bounds. | A voter keeps upper bounds, and counts only when one reaches its limit. The results are those of counting, so the bounds are not stored. Exact counters would need an update in every path that removes a snapshot. |
| Each version sent the container's whole record to every server, over TCP once it outgrew a datagram. | A server that is at most 32 versions behind gets edits. A commit and a horizon advance take under 200 bytes with 500 kept checkpoints. |

## Measurements

Milliseconds of server CPU per checkpoint, for 100 checkpoints on 5 servers in a memory file system. These are debug builds
on an overloaded machine, so only the ratios count. Each number is one run. The changes were measured only together.

| pool | before | after |
|---|---|---|
| new | 105, 97 | 119, 100, 102 |
| 1,000 kept checkpoints in the run | 184, 145 | 157, 149, 154 |
| a new run beside that one | | 123 |
| a new run beside that one and 1,000 other containers | 809, 790 | 170, 143 |

The first run after the change still had two more scans over all containers, in the horizon requests and in aggregation.

The guess that whole records explained the cost of kept checkpoints was wrong: edits gave no gain in CPU time above the noise
on 5 servers.

## The remaining factor of 1.4

Each profile was flat, so I subtracted the profile of a new pool from the others.

| cause | change |
|---|---|
| Each version allocated and freed every snapshot name of the record, on every server. | The versions of a record share their snapshots. |
| Each version copied the map of all containers, and each group host scanned it for changes. | The map has shared pages of 64 ids, and a host examines only the changed pages. A persistent tree would be a new dependency for this one map. |
| The check for memory pressure counted the entries of all containers four times a second. | The index keeps the sum. |
| Aggregation examined all containers after each retention step. | It examines the leader's active containers. |
| The expiry of a pin copied every record. | It copies those that change. |

On a loaded host the benchmark's ratios ranged from 0.7 to 2.2, because the load changed between its phases. So three pools wrote
their checkpoints at the same time. These are milliseconds of server CPU per checkpoint, in three rounds of 50, with release builds.

| pool | before | ratio | after | ratio |
|---|---|---|---|---|
| new | 113, 103, 107 | | 101, 106, 102 | |
| 1,000 kept checkpoints in the run | 137, 124, 130 | 1.21 | 113, 115, 114 | 1.11 |
| 1,000 other containers | 125, 114, 123 | 1.13 | 109, 112, 112 | 1.08 |

## What remains

With the run grow a copy of one pointer and one pin per snapshot for each version, the client's listings of its snapshots, and the
pins in each logged retention step. With the containers grow two background scans, for staging arrays and for new holders, and
the search for a container by name.
