# Three lost disks beside a witness lose a group's index, also with three parities

**Found by** a model's review of three parities, and then reproduced on real processes.

**Symptom.** A drain replaces one index replica of a busy group. Before the new one is backfilled, the other three lose their disks. `pool recover --accept-loss` then loses the group's part
of every container, although the drained server still runs and no stripe lacks more than its three parities.

**Cause.** A [linked failover](../../linked-failover.md) supersedes the former replica's log at once, and its host removes it. Until the backfill, the state before the link is on three servers.

**Fix.** The former replica keeps its log as an [origin](../../origins.md) until the backfill has ended, and the witness continues it. If that replica has lost its disk too, no protocol helps:
that is a fourth failure.

**The first fix** installed images instead of adding a witness, if all former replicas ran and the index had a stripe with three parities. It missed crashes and inline data, and the group did not serve during the copy.

| longest write during a drain of one replica, 3,000,000 extents, dev profile, four shared cores | three drains |
|---|---|
| with a witness | 0.02, 0.02, 0.02 s |
| with images | 5.24, 5.20, 4.62 s |

**Tests.** The cases `three_parities_survive_three_replicas_after_drain` and `three_parities_survive_three_replicas_after_failover`, and
`a_returning_replica_supplies_the_state_if_three_survivors_are_lost`.
