# Lossy servers of a small pool stalled checkpoints

**Found by** a model, in a test.

**Symptom.** With 30% packet loss on two servers of eight, or on one of six while two were down, 32 MiB were not written in 80 s.

**Cause.** A pool of under ten servers allowed one slow server, and none with under five up. A group of four members avoided none of them.

**Fix.** Two servers with packet loss may be slow in any pool. The leader decides that, and logs the entry that ignores the bound, so old logs replay unchanged.
A stripe avoids slow members as long as three others remain.

**Rejected.** Marking a lossy server down, which would be a third failure.

**Cost.** With four servers up and one of them slow, new stripes are three copies.

**Index replicas.** There the lossy server was still one of the four index replicas that every commit needs, and checkpoints took 15 to 71 s.
Leaving the one slow member of four out of them gave 2 to 7 s, and was withdrawn. A restart needs two logs, so three replicas do not survive a
power loss from which two servers never return, and a slow server must not count as a failure. The simulator's seed 73 found that.

Letting it trail the commits, while it still counts as a log, was rejected on paper. It is then permanently an old disk: after a power loss, one more
old disk and two late servers would lose acknowledged writes, and that start cannot be told from one whose two missing servers never return.

So every commit still waits for it, and the delivery is faster instead. TCP needs both a packet and its acknowledgment, which succeeds 49% of the time, and backs
off from 50 ms to 1 s for each. Group messages may already be duplicated or reordered. Those of up to 16 kB to and from a slow server are therefore also sent over UDP, in
four copies per piece. The checkpoints then took 2 to 4 s in three runs, against 15 and 20 s just before. The protocol is unchanged, and TCP remains the fallback.
The cost is five times the bytes of those messages, only in groups that have no other replica. Bursts of loss defeat the copies, which leave together.

**Tests.** The cases `two_lossy_servers_fail_checkpoint` and `lossy_server_with_two_down_stalls`, and `slow_server_keeps_its_roles_if_too_few_others_are_up`.
