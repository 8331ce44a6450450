# The access lease

## Problem

A server that is cut off receives the same messages with and without a revocation, and kept serving reads to the revoked credential
(`partitioned_server_serves_revoked_credential`). It must stop after some time, and `credential revoke` must outlast that time.

## Options

Only the last was built. The figures of the others are calculated.

| option | why not |
|---|---|
| `revoke` fails if any server is silent | The server still serves, and a large pool nearly always has a dead server. |
| Answers from any two peers renew a lease | Three servers behind one failed switch renew each other forever. |
| Answers from peers in two fault domains | The same for two racks. `revoke` could report that, but would then fail whenever three servers are dead. |
| Each server asks three voters every second | 3,000 requests a second on 1,000 servers, and a server that reaches only other peers stops. |
| Each server reads the catalog through the relay tree | Every renewal crosses up to four TCP hops on links that checkpoints saturate. |
| The leader starts a lease, and probes pass it on | Chosen. The relay tree remains as the fallback. |

## Design

Every second the pool service's leader confirms its leadership with a quorum, which gives it a lease of 20 s from the start of that
round. Each acknowledgment of a probe carries the sender's remaining time and the version of its last change of credentials. A receiver with the same
version counts that time from the creation of its probe. A lease thus never outlasts the one it came from, whichever servers are cut
off together, and it adds no datagram. A server whose lease is 10 s old reads the catalog itself. So does every open of a container.

From an age of 5 s, a server also pings the leader and a random peer once per second each, and accepts those answers [however late they are](bugs/network/late-holder-unreadable.md).

A request costs one reading of the clock. A refusal is `Unavailable`, which clients retry.

## Without the pool service

The first design stopped the whole pool 20 s after three voters failed, although reads and writes had never needed them: on 20 servers, 0 of 64
objects were usable (`pool_service_outage_stops_reads`). Now a voter whose lease is 5 s old, and any server at 15 s, pings all servers. If over half
answer with its own version of the credentials, its lease starts at the first ping. A revocation waits until half of the servers have stored it, so
every later poll meets one of them, and then for 21 s more.

With 200 server processes on 3 cores, no lease expired after three and then all five voters were killed, and 61 and 59 of 64 objects took writes.
Without the pool service no group can fail over.

## Changes of the polled servers

At first both sides counted the servers of their own map. With 6 of 11 cut off and one server added, 6 of 12 confirmed a revocation, while the
other six still had a majority of their 11 (`revocation_misses_former_majority`).

| option | why not |
|---|---|
| Count excluded servers too, and require half of every prefix of the server table | No revocation succeeds once half of the first hardware is retired. |
| Refuse `extend` and `exclude` unless half of the servers answer | The partition can begin between the check and the commit, and a pool that has lost most servers could not replace them. |
| The pool service keeps each earlier set until it has expired | Chosen. |

A poll does not count a server with a later map. So a set has expired once half of its members have a map without it, which the leader
learns by pings before it answers the command, and every 5 s after that. A revocation's reply lists the remaining sets, and it waits for half of each.
A set whose majority was destroyed never expires, because that is indistinguishable from a partition. Revocations then need `--stopped`.
The model in `former_sets.rs` checks 15,000 random changes.

## Cost

Serving stops after 20 s without both the pool service and half of the servers. A revocation fails while most servers are silent. It takes 21 s while the map has a server that does not answer, a retired one included.
A refused connection does not shorten that, because a firewall can send one.

## Results

`pool/src/access_lease/simulation.rs` runs the state machine with the detector's probe pattern and clock rates that differ by up to 4%.

| scenario | result |
|---|---|
| 200 seeds in which up to all but one server are cut off or paused | none accepts the credential after 21 s |
| 5 to 1,000 servers lose the leader with 1 to 31 others; 5 s election, 30% loss, up to 1 s per hop | no lease lapses |
| 1,000 healthy servers | only the leader asks the pool service |

The cases `partitioned_group_serves_revoked_credential`, `access_lease_fails_calls_under_congestion` and `expired_access_leases_fail_calls` use real processes.
