# Checkpoints as per-writer streams

## Problem

With one process per rank, the second release reached 15% to 58% of the disk limit in a checkpoint and 3% to 21% in a
restart. Each piece was its own stripe of 18 fragments with its own commit, each define, attribute and lookup was a request
to one of 16 groups, and each extent was an index entry on four replicas. 4,096 ranks with 400 variables did not finish in
200 s. A climate model's 17 MB took 2.5 GiB of server memory.

## Design

A rank's pieces must share both the stripe and the commit, and so a group. [tile-placement](tile-placement.md) compares the
two ways to choose that group. This entry is about the one that was kept: the writer chooses.

| question | options | choice |
|---|---|---|
| Where is the index of pieces? | in the groups' version index, as entries with a selection and a table of shared run lists; in the data | In the data. Servers then hold one entry per 4 MiB for any decomposition, and the index, rebuild, aggregation and the log needed no change: a unit is an ordinary striped value. The price is that bytes overwritten within one attempt are not freed before the checkpoint. |
| How does a reader find streams? | ask every group; one manifest with every bounding box; a manifest and pages | Pages. By arithmetic, 40,000 entries are about 2 MB, and 40,000 readers of that would move 80 GB from a few groups. |
| How many groups does a rank use? | one; a new one per unit; a cycle | A cycle of seven, 64 MiB at a time. Each group costs 18 connections, and seven keep a rank near 150 sockets. |
| When is a schema stored? | in every stream; once, conditionally; blindly under its digest | Under its digest, in the commit of the flush record. The first version put it in the stream, which made the commit read stripes. A conditional put saves nothing when all ranks flush at once. |

### Order between ranks

Initializing a variable on one rank and overwriting parts on others worked before, and had to keep working under any clock
skew, although the two ranks now share no log. These were reasoned through, and only the last was built:

- Group epochs: wrong under skew.
- Refusing overlaps at the commit: breaks working programs.
- One sequencer group: every rank would call it.
- Grid quorums, writing a row of groups and reading a column: 46 more connections per rank in a pool of 512.
- Tickets from the pool service's leader, merged along the existing relay tree. They need no disk write, and the leader
  hears from at most eight servers.

A first idea was one ticket at a stream's registration. It is wrong: a rank that registered early and overwrites after
another rank's flush would lose. The ticket must be drawn after the put. Drawing it only at the flush is correct, but lets
an unflushed initialization win over puts made minutes later, which used to work by timing. So tickets are also drawn 50 ms
after a put. The last one travels in the flush record, so that the last unit does not wait for it.

### Coverage

The commit must refuse a variable that has become incomplete, without work per rank and variable. Element counts are wrong
when an overlap hides a gap, and an exact union needs every run list at one process. An additive fingerprint answers the
common case with one addition per region. It also identifies ranks that wrote the same elements, which the directory then
drops, and lets a reader on the writers' irregular decomposition pick its one stream although all bounding boxes overlap.

### Defining on one rank

A durable define takes about 2 ms, so 400 of them would be 0.8 s. Publishing them in the background would make other ranks
wait for a process that may be suspended. Instead a define returns when its request is in the kernel, and a durable marker
makes a rank that misses a name look again.

### Rounds of a commit

The first version kept the old sequence: a two-phase fence, a snapshot and a two-phase removal, which is five log entries in
every group, and two more at the beginning. None of them needs to be atomic across groups, and the removal itself closes the
snapshot's epoch. After a job that ended cleanly, a beginning fences only the 17 groups that hold the attempts' records and
the array directory.

## Faults found on the way

- Beside an older open attempt the fence cannot pass a committed one, so a late flush was acknowledged and lost. The
  independent audit found it; a marker in each group now refuses it.
- A rollback removes an open attempt's record, so the next job took the short fence while old ranks were alive. The model
  check found it.

## Measurements

[rank-measurements](rank-measurements.md) has the final figures. These are single runs of the first complete version
(9892ae0) on an idle 32-core machine, in seconds:

| case | put and flush | commit | restart |
|---|---|---|---|
| `large` | 3.01 | 0.09 | 6.55 |
| `small` | 2.64 | 0.05 | 6.86 |
| `large-512` | 3.08 | 0.83 | 8.46 |
| `small-512` | 3.68 | 0.88 | 3.67 |

`variables` took 2.5 to 2.9 s in all, and 2.0 s to restart. Three changes followed from these runs. The commit went from
five log entries per group to two, because of its 0.8 s on 512 servers. Put buffers moved to huge pages, because `large`
spent 61 CPU seconds in its ranks. Neither was timed alone. Restarts on another decomposition led to
[trimmed-reads](trimmed-reads.md) and [holder-cache](holder-cache.md).
