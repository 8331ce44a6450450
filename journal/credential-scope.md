# Keeping credentials within their role

## The problem

Authorization looked only at a request's type and container. Each of these was reproduced on real servers, except the
relay, which was found by reading.

| effect | cause |
|---|---|
| A read-only credential made restart open its snapshot, and retention delete the real checkpoints | the name was the only mark of a checkpoint |
| One container's snapshots kept every run from opening a checkpoint | one bound of 8 MiB for the whole catalog |
| A revoked credential deleted a snapshot during a restart | a server starts with an empty revocation list |
| A write was acknowledged and not applied | another container's writer had used its commit id |
| A snapshot at epoch 2^64 - 2 stopped writers | clients write above every snapshot that they list |
| A process on a stopped server's port could take over a connection | the proof was valid at every server |

## Snapshot kinds

| option | result |
|---|---|
| Count only permanent snapshots as checkpoints | Stops imitation by readers, but not by writers, and a reader can still take a pin's name first. |
| A `kind` field, with one namespace per kind | `Snapshot` is stored in the catalog and in retry results, without field tags, so five types need a second layout. Reads by name become ambiguous. |
| The pool service forms these names from typed requests, and refuses them elsewhere | Chosen. The catalog keeps its layout, and `--snapshot checkpoint-...` keeps working. |

In an older catalog, a permanent snapshot with such a name came from a writer and stays a checkpoint. An expiring one is an
ordinary snapshot, which a real pin of that name replaces.

Ownership by credential was the first plan for leases. It protects nothing where all analysts share one pool file, so a
lease has a secret. Owners are the one new stored table, behind a header in the Raft snapshot. Older log entries have no
caller and replay under the older rules: with the new bounds, a replay would drop snapshots that were acknowledged.

## The catalog

One total per container with a lower threshold for readers is simpler, but then a run with many checkpoints refuses every
reader. Six classes with separate bounds have no such coupling. Their sum, 16 MiB, follows from the 32 MiB message that
carries a Raft snapshot. Usage is summed per request, not kept in counters. A request already copies its container's
snapshots, so both are linear: a test that by mistake filled one share with about 14,000 short names took 65 s on a loaded host.

The same review found that a deletion logged a name of any length, that one credential could evict everyone's retry
results or take all 4,096 provisional pins, and that the errors for a missing and a forbidden container differed.

## Commit ids

Adding the container to the keys of results, intents and decisions changes stored group state and six messages. Instead the
receiving server replaces the client id by an HMAC of it and the container under the root key. An unkeyed hash would leave
a search for a collision with any of 40,000 visible ids, about 2^49 steps. The cost is one HMAC per commit, which was
not measured. Stripe ids needed nothing: the index and the fragment store are keyed by container. The leader also limits
one container to half of the deduplication table. That count is not replicated, so a new leader starts it afresh.

## Snapshot epochs

A limit by the clock, the same as for `Close`, would accept an epoch a year ahead that no group has logged, and failover takes a
log below the newest snapshot for an old disk. So an epoch above the pool's time must be one that a group has reached. For
a read-only credential the server also closes it everywhere. Leases are exempt, because `get` holds one at the epoch of a
read, and failover ignores them.

## The handshake

| bind the proof to | result |
|---|---|
| the server's address | A relay can accept, release the port, and forward to the real server once it has restarted. |
| both socket addresses | Breaks every client behind address translation, such as one in a container. |
| both addresses, or else the server's address and a listener older than the connection | Chosen. It compares durations, not clocks. |

The client makes the comparison, because a relay could delay a message to the server until the listener is old enough.

A holder of a credential can still impersonate a server to other holders of the same one. Removing that needs a public key
in every pool file, which existing files lack, and a signature for each of the 20 million connections of a large job.
