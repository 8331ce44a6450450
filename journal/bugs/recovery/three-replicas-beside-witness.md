# Three lost disks beside a witness lose a group's index, also with three parities

**Open.** **Found by** a model's review of three parities, and then reproduced on real processes.

**Symptom.** A drain replaces one index replica of a busy group. Before the new one is backfilled, the other three lose their disks. `pool recover --accept-loss` then loses the group's part
of every container, although the drained server still runs and no stripe lacks more than its three parities.

**Cause.** A [linked failover](../../linked-failover.md) supersedes the former replica's log at once, and its host removes it. Until the backfill, the state before the link is on three servers.

**After a failure, no fix exists.** If the former replica has lost its disk, three copies remain until a transfer ends, whatever the protocol. Their loss is a fourth failure.

**After a planned change, one attempt was withdrawn.** The failover installed images instead of a witness if all former replicas ran and the index had a stripe with three parities. The former log then
stays the group's until four others are durable, and the case passed. But the group does not serve during the copy:

| longest write during a drain of one replica, 3,000,000 extents, dev profile, four shared cores | three drains |
|---|---|
| with a witness | 0.02, 0.02, 0.02 s |
| with images | 5.24, 5.20, 4.62 s |

That pause grows with the index, and would follow every drain, window, extension, slow verdict and return of a server in such a pool. It would make calls time out in routine operation, to cover
the destruction of three particular disks within about 20 s and a transfer.

**What remains to try.** The former replica takes part in the comparison, so that its log ends at the link, and keeps it until the backfill has ended. A failover must then find a replica outside the recorded configuration.

**Test.** The case `three_parities_survive_three_replicas_after_drain`, which is expected to fail.
