# Bounding the log

## Problem

Only fragments were admitted against space. Values of 2 KiB live in the replicated log, so they grew a server past its
capacity, or filled its file system, after which no group could log a failover. And a replica wrote a new image only after
its log had grown: a deleted container's records stayed live in a pool that refused the writes that would have grown it.

## Options

| option | result |
|---|---|
| The target refuses replica records | Not built. A backup that refuses a record stops its group, deletions included. |
| A fixed share of the capacity for the log | Not built. It wastes space under checkpoints, whose logs are tiny, and says nothing about a file system. |
| A reserve of one more log | The earlier rule for fragments. It covers a restart, but not a restart after servers were lost. |
| A reserve of two more logs, and admission at the leader | Chosen. With six servers on 96 MiB each, the log stopped at 16 MiB per server, and grew to 24 MiB when two were killed. |

Servers that share a file system all need their reserve at a restart of the pool. They cannot count each other reliably, so
a target divides the file system's used bytes by its own. Foreign files make that too high, so it is capped at 32. Six
servers on one 400 MiB file system stopped at 12 MiB each, and served after three restarts of all and the loss of two.

Fragments wait for compaction before they are refused, but a commit cannot wait. So the level counts as free what compaction
is about to free, and the unused part of the head.

An image is now also due when the index's memory size has fallen by a fixed share since the last one. That size is kept
incrementally, so the check is constant time. Fragments of a write that failed on a full pool kept it full for two minutes;
a refused store now starts a sweep with an early fence.

## What failed

The first version did not subtract a freed segment from the reclaimable bytes. The end-to-end test passed, because a second
condition stopped writes at the last two segments. A trace of the counters showed it. Five servers with a capacity of 64 MiB,
16 writers, one run each:

| version | values accepted | log per server | segment files | device writes per server |
|---|---|---|---|---|
| with the accounting error | 30,222 | 47 MiB | 60 MiB | 653 MiB |
| corrected | 10,646 | 16 MiB | 32 MiB | 75 MiB |

The cost of the reserve is the difference in the first column: a pool of only small values holds a third of what fits.

The sweep after a refused store first started after 5 s, which is how long a client retries. A test that stored fragments
until it got `NoSpace` never ended, because each sweep freed its own fragments in time. The delay is now 12 s.
