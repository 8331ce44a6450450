# The order of the pool service's updates

An update can arrive long after its caller has timed out or died, and then [undo later calls](bugs/pool/late-update-undoes-later-one.md).
The options were compared by reasoning, not by measurement.

| option | verdict |
|---|---|
| A deadline in each update | A killed or interrupted caller leaves its request valid while the user already repeats the call. Timeouts also stretch with queues. |
| A stored version per name | Deleted names need tombstones in the catalog, and every stored record changes. |
| A ticket per transmission, and the highest admitted ticket per subject in the leader's memory | Chosen. It needs no clock and no stored state. |

The leader refuses an update if it has admitted one with a higher ticket and another effect on the same server, container, container name, snapshot name or
checkpoint. A caller that still waits draws a new ticket and repeats. A new leader refuses its predecessors' tickets. An update that fails for another
cause is admitted too, so a repetition that ends with `NotFound` does not leave the first request able to undo what follows.

Equal effects do not conflict. Otherwise only about ln(n) of n ranks that create one container would pass in each round.

A client whose round trip exceeded the interval of others' conflicting updates never passed (case `renewals_starve_slow_client`, found by a model's review).
Its second refusal now reserves the subject until its next attempt, for four times the interval between those refusals and [at most 2.5 s](bugs/pool/dead-client-keeps-reservation.md). Conflicting updates
are refused and repeated meanwhile, so the order still holds. A single refusal reserves nothing, because it is usually that of an abandoned update.

**Cost.** One more round trip for each such update. The commit of a checkpoint, its retention and leases draw no ticket: they have conditions or fences, or expire.
A credential's registration and revocation need none, because nothing undoes a revocation.

**Not covered.** `pool recover` does not pass through the leader. `pool extend` has no subject, because no later call removes an address from the map.
