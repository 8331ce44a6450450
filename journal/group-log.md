# The group log: requests as entries, one encoding, probes instead of retransmission

## Problem

Every write ends in one commit record on four replicas. A 120 TB checkpoint of 1 MiB pieces in 15 s is 8 million commits
per second, or about 16,000 per server, and each server applies four times that. Commits must be validated in log order
against members, the expiry fence and earlier results, while many records are in flight.

## Where validation happens

Three designs were compared on paper; only the third was built.

1. *Validate before appending, against the applied state.* Wrong with pipelining: a retry can be validated while its first
   attempt is in flight, and a put-if-absent can be validated twice.
2. *Apply speculatively at the leader, and hold the replies until the record commits.* Correct, and refusals need no
   entry. But rebuild and garbage collection read the leader's state, and every such reader would have to know which
   facts are speculative. One mistake there deletes a referenced copy.
3. *Log the request, and validate when it is applied, on every replica.* Refusals cost an entry, and backups repeat the
   checks. In exchange every operation has one form (append an entry with a waiter), and all that a leader says or shows
   is committed.

One check moved out of the apply step. The leader knows the members at the end of its own log, so it compares receipts
when it appends and logs one flag in place of 18 incarnations. It still logs a commit that fails the comparison, because
the deduplication check must come first: the first attempt may be just ahead in the pipeline.

Backups apply records on arrival. They answer nothing, and a failover adopts a whole log, so they need neither a commit
index nor a queue of unapplied records, and there is no "committed" message. The leader does have unapplied records, and
its checkpoint must contain them: it may already have counted its own disk for them. A checkpoint of the applied state
followed by separate appends would lose an acknowledged commit in a crash between the two.

## Retransmission

A timer cannot tell a lost record from a slow disk, and during a checkpoint disks are slow. So the timer sends a probe,
which backups answer from memory with what they have received, and only the rest is sent again. With one replica's disk
delayed by 3 s, the test sees less than four times the record's size on the network (three copies are the minimum) and no
report to the pool service. The same probes confirm leadership for latest reads.

The first draft probed all three backups every 100 ms. By arithmetic that is 60,000 messages per second for 1,000 groups
that wait on one saturated disk, so it became 250 ms and lagging backups only. This was not measured.

## Costs

`cargo run --release -p epochstore-group --example protocol_costs`: 36 hosts and 144 groups on one core of an AMD EPYC, no
I/O, one 16+2 stripe per part, 8,000 clients. CPU time is summed over all replicas and includes the index and checkpoints.
Range of three runs **on a shared machine with a load average near 77 on 32 cores**, so the times are upper bounds.

| commits in flight | groups per commit | CPU per commit | messages per commit | disk bytes per commit |
|---|---|---|---|---|
| 100 | 1 | 28.5-39.9 us | 6.00 | 438 |
| 8,000 | 1 | 18.1-21.4 us | 0.11 | 678 |
| 100 | 2 | 81.5-126.6 us | 26.73 | 1,066 |
| 8,000 | 2 | 68.9-76.8 us | 4.37 | 1,579 |

The run with 8,000 in flight is eight times longer (1.6 million commits), so it reaches checkpoints; that is the
difference in disk bytes. At about 20 us, 16,000 commits per second cost a server a third of a core.

A profile of the whole example shows about 30% in glibc's allocator (decoding a commit on a backup makes several small
vectors) and 7% in the deduplication table's B-tree. A borrowed decoding and a hash table are the next steps if this ever
limits a run. Neither was tried.

## Do the tests see a broken rule?

The seeded history check passed 3,000 seeds (2,375,074 committed parts). That says little unless it can fail, so each rule
was removed in turn.

| rule removed | detected by |
|---|---|
| `Close` before a read | history check, seed 0 |
| deduplication | history check, seed 0 |
| acknowledge only durable records | **nothing at first**; history check, seed 9, after the change below |
| confirm leadership for a latest read | history check, seed 0, and a directed test |
| reads wait for overlapping intents | history check, seed 0, and a directed test |
| log a decision before acknowledging it | history check, seed 7 |
| two restarted replicas are needed; wait for those that are up | directed tests only |
| the leader's checkpoint has its unapplied records | directed tests only |
| tell the leader about a seal | history check and a directed test |
| delay writes behind a pending write fence | a directed test only |
| a sealed backup refuses records | **nothing at first**; a new directed test |
| a participant records the decision | **nothing at first**; a new test that replays every message |

The three misses were faults of the tests. Simulated disks were as fast as the network, so an early acknowledgment never
overtook its write; two seeds in five now have 30 ms disks. The deposed-leader test passed for the wrong reason: its backups
had already removed the old replica, so the seal was never needed.

The history check of this table has since been replaced by the simulator (`simulator.md`).

## Cutting the cost of a commit

`protocol_costs 8` (an eighth of the commits), now by thread CPU time, because wall time doubled on a machine with a load
average above 100. Versions ran side by side. Microseconds per commit over four replicas, 8,000 in flight, three runs:

| change, cumulative | one group | two groups | kept |
|---|---|---|---|
| none | 17.7-22.3 | 55.1-65.8 | |
| deduplication table as a hash table | 17.5-18.9 | 53.9-60.2 | yes; the ranges overlap |
| holder lists in a hash table | 18.1-20.3 | 53.2-58.4 | no: no gain, although the lookup was 5% of the profile |
| backups apply each entry as they decode it | 14.2-15.6 | 45.7-57.7 | yes |

Five later runs of the first and the final code, at a load average near 200: 23.4-25.1 against 17.4-19.7 for one group,
and 71.1-77.2 against 66.4-73.4 for two. With 100 in flight, where a record has one entry, no change exceeded the noise.

Decoding a whole record first kept hundreds of small vectors alive, which overflows glibc's per-thread cache. The price
of not doing so is that a malformed record leaves a backup half applied, so the backup now discards its replica and the
leader installs it again.

## Reads from backups

A backup that has applied a recorded snapshot's `Close` seems able to answer reads at it. It is not: backups apply
uncommitted records, and a deposed participant can send them an abort of a write that its successor committed (hole 2 in
`cross-group-commit.md`). Backups therefore [learn what is committed](read-backlogs.md#lookups) first.
