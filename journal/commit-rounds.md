# The rounds of a beginning and a commit

## Problem

At full size, commits took 4.4, 24.7 and 17.8 s beside starved machines, against a target of 2 s with the beginning and the defines.
Every round through all groups waits for the latest machine, and each machine has replicas of an eighth of the groups.

The table counts the consecutive messages that a late machine sends. A logged round or a read of the latest state has two: a late leader
sends to its backups and to the client. A new connection adds about two. The counts are from reading the code.

| step | goes to | before | now |
|---|---|---|---|
| beginning: list the incremental arrays | 16 groups | 4 | 2 |
| a job's first: list reserved names; raise fences | 16 groups; 17 | 4; about 6 | 2; the same |
| beginning: draw the serial, read the records, store one, read the base | 1 to 3 groups each, and the pool service | 2 to 6 each, if one is late | the same |
| a rank's first define: its registration | its stream's first group | 2, for an eighth of the ranks | the same |
| a rank's flush: the stripe, beside the ticket; its commit; the record with the close | 18 holders; then that group twice | 2; 2; 2 | the same |
| commit: connect, once per process | all servers | 2 | during the writes |
| raise the fence, and read the states | all groups | 2 + 2 | 2 + 1 |
| read the schemas | usually one group | 3 | 2 |
| store the manifest | up to 103 groups and their holders | 4 | the same |
| record the candidate | the pool service | | |
| remove the attempt's object | all groups | 2 | 2 |
| search for unreadable stripes | all leaders | 1, twice after any new map | overlapped; again only after a failure |
| promote: the contact closes the epoch | all groups | 2, and 2 to connect | overlapped |
| remove the record, beside retention | 2 groups; one, and the pool service | up to 6, if one is late | the same |

## The wait for comparisons

The search trusted only holders whose map entry was unchanged since the beginning. Twelve machines had been marked down or slow during that
job. After any failover, the new leader therefore compared its whole index with them before it answered. Their processes had never ended, and a leader
that stays in office does not compare such a server again either. The client now names the highest map version that covers no restart.
That this caused the 18 and 25 s is an inference: those logs did not time the steps, as `EPOCHSTORE_LOG_COMMIT_TIMES=1` now does.

## The promotion

A server cannot trust a client's word that an epoch is closed: failover takes a log that ends below a snapshot for an old disk. So the contact
asks every group itself. It now starts 30 ms after it has recorded the candidate, and the promotion joins that round. A group that
the client's removal has not reached by then logs one more entry. The contact repeats the round after a failure, an accepted loss or a change of the service's leader.

## The relay

Every new map aborted all relayed requests, so that 512 servers asked the leader directly. Now only a change of the parent's entry or of the leader does.
A parent that is silent for 0.2 s, instead of 0.5 s, races with the leader instead of being abandoned. If the leader answers within 0.2 s, the
parent is skipped for 2 s. A late answer of the leader ends that, so its overload does not remove the tree. This change was not timed alone.

## Measurements

64 servers in 32 racks, 128 groups, 128 ranks with 400 small variables, dev builds and 0.6.0's release build. The late rack's TCP packets wait 0.3 s,
which causes no verdict. Everything ran on 4 cores of a host with a load of 130 to 500, so only the delays mean much. The changes were not timed apart.

| seconds per commit | 0.6.0 | before | now |
|---|---|---|---|
| a late rack, a process's first commit; load 140 | 5.0, 5.0, 4.5 | 6.9, 5.2, 5.1 | 4.0, 4.2, 4.1 |
| its second | 3.7, 3.7, 5.6 | 5.3, 5.0, 4.3 | 3.1, 3.0, 2.6 |
| no fault; load 140 | 0.12, 0.11 | 0.15, 0.12, 0.24, 0.19 | 0.22, 0.16, 0.21, 0.16 |
| a rack is paused as the commit starts; load 240 to 500 | | 3.3 | 3.0, 3.4 |
| three racks were down and returned, one is late, and one dies; load 240 to 500 | | 5.1 | 3.6 |

The first three rows precede the changes of the beginning and the early connections. A later series with them, at a load of about 200, took 4.4 to 7.3 s beside the
late rack, and has no counterpart. Beginnings took 0.6 to 11 s in it, and 0.03 to 6.1 s in the earlier series. They depend on where the run's few groups lie, so no gain of theirs is shown.
A paused rack costs its detection: 2.4 to 2.6 s of the first round.

A commit of 40,000 records on 128 servers took 0.7 to 0.8 CPU s before these changes, in the dev profile. No function has 5% of its profile, and allocation has about 16%. It was left as it is.

## Queues

Replica records go first in a device's batch, and have their own connections, which need no grants. A rank's commit uses the connection of its registration. So they wait
only for packets that are already on the link, and for the processor. This is from reading the code.

## Not built

| option | why not |
|---|---|
| A define does not wait for its registration. | The writer count is a minimum, so a rank that died after a define could go unnoticed. |
| A late registration races with one in another group. | Starved machines answer promptly before the load begins. With a quarter of the groups late, the last of 40,000 ranks needs eight tries. |
| A new stream avoids groups with a replica that is slow in the map. | The same map takes that server's index roles. |
| The states are read beside the fence. | A read of the latest state can overtake a commit that is not yet durable. |
| A job's first beginning raises its fences in separate commits, and overlaps its two listings. | It saves about six messages by counting. It was part of the measured build from the fourth row on, showed no gain within the noise, and was not kept. |
| Retention and the record's removal follow the commit's return. | Programs see both as soon as it returns. |

## What stands in the way

A commit still has three logged rounds through all groups or many, and a stripe: about ten messages of a late machine. The target needs those to
take under 0.1 s each, or a verdict before the commit. A rack that stops during the commit costs more than 2 s by its detection alone.
