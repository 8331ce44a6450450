# `--accept-loss` ignored a failover that a working quorum lacked

**Found by** reading the recovery, and reproduced in a model's test of it.

**Symptom.** The voters restarted with state that had the newest map, but not the failovers after it. The affected groups asked for `--accept-loss`.
They then continued from the log of the server that had failed, although four current replicas were intact: 72 of 300 reads returned overwritten values.

**Cause.** With a quorum, the command only recorded the consent. It examined the index replicas only when it replaced the pool service.

**Fix.** It now fetches them first, and repeats the missing swaps with the ordinary compare-and-swap, so a concurrent failover wins. It takes a configuration that a running
server knows to be recorded. Otherwise it changes only a group whose recorded configuration has fewer than two logs and no member that has kept running, and only if a higher
one has further records. The choice is that of a reconstruction. Servers of another history do not count.

**Rejected.** Reconstructing every group. Servers report the replicas of their start, so a healthy group of a running pool could be moved to an unfinished failover.

**Two superseded logs.** If two servers returned with those, their group adopted them at the start, before any command: 14 of 300 reads returned overwritten values.
A leader sends records only once its configuration is recorded, so a stored record after a replica's image and last link proves the swap. Each registration now lists such
configurations, and the pool service repeats the missing swaps before it admits that server. That applies only to a configuration from before a cold start, with no accepted loss since,
and not to a directory of another history. A failover needs all its new replicas registered, so it cannot overtake a server of its group that has the proof.

Comparing log lengths in the voters' survey was rejected: after a power loss in a failover, an unrecorded configuration can have the longest remaining log, and that pool must start.

**Cost and limits.** A registration has about 40 bytes more per replica, and 2 KiB per directory. There is no proof while all members of the later configuration are down, or if each has
compacted its log after its last record.

**Open.** With old voters, both failed servers, and none of the four current replicas, a read returns the overwritten value. All disks that answer equal those after a power loss before the swap.
Only the absence of four servers tells the two apart. A group could wait while enough servers to hold a later configuration have not registered since the cold start. That was not built:
an intact pool would then need `--accept-loss` for each group with two logs, whenever four of its servers are missing at a start.

**Tests.** The cases `accepted_loss_keeps_failover_of_old_voters` and `old_voters_adopt_two_superseded_logs`, and the expected failure `unproven_failover_serves_old_values`.
