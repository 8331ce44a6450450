# A failover that copies no index

## Problem

A failover cloned, encoded, sent, decoded and wrote a group's whole index on all four replicas before the group served. That
was projected at 1 s per retained checkpoint of 250,000 stripes, which alone uses up the allowance for a killed server.

## Keeping the survivors' logs

| option, compared on paper | result |
|---|---|
| Rename the stored replica | Before the swap, a competing failover still needs it under the old id. After the swap, a crash in between leaves no replica under the recorded id. |
| Two keys that share one lineage in the segment log | Works, but compaction and recovery need reference counts, and two attempts can append different parts at one index. |
| **A marker in the log, under the unchanged key** | No change in storage. The log stands for both configurations until its next record, which only a recorded leader sends. |

A marker takes no position, or logs with and without a failed attempt's marker would diverge. It is a new variant of a log
entry, so the disk format's version stays. Earlier releases cannot read a replica that has one.

Survivors differ in uncommitted records, so each keeps its last 32, and a leader that steps down now applies its own. Anything
unusual falls back to images: a longer difference, a second attempt on a linked log, or fewer than three survivors.

Below 1 MiB of log, images stay. They save the round trip of the comparison and need no backfill.

## The fourth replica

The first design served on the three survivors and added the fourth in a second failover. It breaks a promise. If all servers
lose power meanwhile and two never return, one restarted log remains, which cannot be told from an old disk, so the group never
serves again. Trusting that log would let a single old disk lose acknowledged writes.

So the fourth replica is in the configuration from the start, as a witness that stores the new records only. Every record is
again on four servers, the state before them is on three, and there is no second failover. Because that is as safe, the copy can
wait until the group is idle. That matters: encoding and decoding stall the hosts about as long as the whole old failover did.
Decoding on another thread would remove only the witness's share, and was not built.

## Two failures

With only two survivors the group copied its index while it did not serve: a write with 6 million extents exceeded a timeout of 1.5 s
(`double_failover_copies_index`). Linking those two, with two witnesses, took 0.4 s, and was withdrawn. The wrong guess was that it adds no exposure,
because the state is on two servers during a copy too. But until a copy is recorded, the failed servers' logs are still the group's. After a link
they are superseded, and acknowledged writes depend on two disks until the backfill. A power loss that reaches two replicas first, and from which
the other two never return, then lost the group's whole index. A test in `links.rs` now has that sequence.

A write that is acknowledged before any copy can only be safe if the failed replicas' logs stay usable. Commit eb87fb12 did that in three parts, and was withdrawn too.

| problem | solution | rejected |
|---|---|---|
| They may lack records before the link. | The witnesses start at a committed position, which each record's header now gives to the backups. | A fixed count of records, because large batches exceed the pipeline's depth. |
| They may have records beyond the link, which the new log has replaced. | Then the old leader is among them, and its images have only committed state. It replays its stored log up to the link. | Backups that apply only committed records, which changes every use of their state. |
| A returning one would remove its log. | An odd attempt number marks the configuration, so the pool service's answer has that flag. A second link ends it. | A new field in all stored configurations. A release message, which a host can miss. |

The write took 0.3 s. A seeded test of power losses passed 500 seeds, and so did scenario seeds 50,000 to 50,599, of which none needed the old logs.
On real processes, six trials with power losses, empty and old disks, a change of weights and an accepted loss lost nothing.

But a former leader can undo its last records only from its stored log, at a restart. The wrong guess was that this is rare. A paused leader finds the client's
request in its socket when it resumes, and logs it on itself and on a backup that was paused too. If both survivors then fail before the backfill, no old log is usable, and
the group waits for an operator. `survivors_fail_after_double_pause` failed five of five runs with the link, and none of five with the copy. The power-loss tests restart every
server, so they could not show it. [The third design](origins.md) never applies them.

## Measurements

`protocol_costs`, one group whose leader dies, three runs that alternate both methods. The critical path is CPU time only.

| stripes | images: critical path, disk bytes | links: critical path, disk bytes | later backfill: critical path, disk bytes |
|---|---|---|---|
| 25,000 | 19-35 ms, 8.2 MB | 0.5-0.8 ms, 12 KB | 27-35 ms, 2.1 MB |
| 250,000 | 227-269 ms, 75 MB | 0.5-0.9 ms, 12 KB | 200-310 ms, 19 MB |
| 1,000,000 | 1,151-1,858 ms, 298 MB | 4.9-7.5 ms, 12 KB | 1,064-1,348 ms, 74 MB |

The 5 ms of the largest case were not traced. The projection's 1 s came from a run in which each host failed over several groups.

`faults measure_resumption_with_a_large_index`: eight real servers on a memory file system, the longest write in the 3 s after
SIGKILL of the leader, in three alternating runs. The group stays busy, so these exclude the backfill.

| extents | before | after |
|---|---|---|
| 100,000 | 95, 144, 135 ms | 15, 25, 14 ms |
| 1,000,000 | 1,420, 2,030, 1,390 ms | 13, 21, 19 ms |

## Evidence of safety

Seeds 0 to 13,999 passed on the first attempt, with 140,000 links, 68,000 backfills and 235 logs that a witness continued. So did
seeds 14,000 to 33,999 on the final code. Five rules were then broken in turn, for 1,000 seeds each.

| broken rule | failing seeds |
|---|---|
| the marker is durable | 299 |
| a linked log remains the predecessor's | 246 |
| a leader that steps down applies its uncommitted records | 9 |
| a witness counts as a log | 8 |
| a longer witness continues the adopted log | 0 |

The last needs an old disk from after the link with both other survivors down, which those seeds did not reach. The directed test
`a_witness_supplies_the_records_that_an_old_disk_has_lost` covers it. The model checks have no links.

The [independent check](independent-check.md) then found that a failover compared the newest snapshot with the old log alone,
before the witness had continued it, and so refused a complete log. A directed test now tries every combination of faults.

## Not solved at first

A leader that returns has no replica, so its groups fetch and install images while they do not serve. A paused server that is
readmitted during a checkpoint therefore still costs a time that grows with the index. So does the loss of two replicas, or of a
survivor before the backfill. The first needs the old leader to serve until the returning one is backfilled, and the map alone
names the leader.
