# Three lost disks beside a witness lose a group's index, also with three parities

**Fixed for planned changes, and open after a failure.** **Found by** a model's review of three parities, and then reproduced on real processes.

**Symptom.** A drain replaces one index replica of a busy group. Before the new one is backfilled, the other three lose their disks. `pool recover --accept-loss` then loses the group's part
of every container, although the drained server still runs and no stripe lacks more than its three parities.

**Cause.** A [linked failover](../../linked-failover.md) supersedes the former replica's log at once, and its host removes it. Until the backfill, the state before the link is on three servers.

**Fix.** A failover installs images instead of adding a witness if all former replicas run and the index has a stripe with three parities. The former log then
stays the group's until four others are durable. A group without such a stripe behaves as before, and so does a change of leader among the same four replicas.

**Cost.** The group does not serve during the copy, for any of its containers.

| longest write during a drain of one replica, 3,000,000 extents, dev profile, four shared cores | three drains |
|---|---|
| with a witness | 0.02, 0.02, 0.02 s |
| with images | 5.24, 5.20, 4.62 s |

That pause grows with the index. It follows every drain, window, extension, slow verdict and return of a server that changes one of the group's replicas, and calls with a shorter timeout fail.
The fix was first withdrawn for that reason, and then restored, because a pause loses no data.

**Still open.**

- After a crash or an automatic exclusion, the new replica is a witness, so that the failover's duration does not depend on the index. If the former replica has lost its disk, no protocol helps:
  three copies remain until a transfer ends, and their loss is a fourth failure. If its disk is intact, the loss is avoidable, but the link has superseded its log.
  The same holds for a planned change while one of the former replicas is down or has restarted.
- The group infers the redundancy from its stripes. If it has only inline values and inline stripes of a container with three parities, a planned change still adds a witness. This was found by reading.

**What remains to try.** The former replica keeps its log until the backfill has ended, and the witness continues it. A failover must then find a replica outside the recorded configuration.
That would cover a crash with an intact disk and inline data, and remove the pause.

**Tests.** The case `three_parities_survive_three_replicas_after_drain`. `three_parities_survive_three_replicas_after_failover` is expected to fail.
