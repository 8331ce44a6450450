# `--accept-loss` ignored a failover that a working quorum lacked

**Found by** reading the recovery, and reproduced in a model's test of it.

**Symptom.** The voters restarted with state that had the newest map, but not the failovers after it. The affected groups asked for `--accept-loss`.
They then continued from the log of the server that had failed, although four current replicas were intact: 72 of 300 reads returned overwritten values.

**Cause.** With a quorum, the command only recorded the consent. It examined the index replicas only when it replaced the pool service.

**Fix.** It now fetches them first, and repeats the missing swaps with the ordinary compare-and-swap, so a concurrent failover wins. It takes a configuration that a running
server knows to be recorded. Otherwise it changes only a group whose recorded configuration has fewer than two logs and no member that has kept running, and only if a higher
one has further records. The choice is that of a reconstruction. Servers of another history do not count.

**Rejected.** Reconstructing every group. Servers report the replicas of their start, so a healthy group of a running pool could be moved to an unfinished failover.

**Open.** If two servers return with superseded logs, their group adopts those at the start, before any command: 14 of 300 reads returned overwritten values.
The voters' survey compares only the highest map version and container id of each server's replicas, and would need each group's configuration. That was not tried.

**Tests.** The case `accepted_loss_keeps_failover_of_old_voters`, and the expected failure `old_voters_adopt_two_superseded_logs`.
