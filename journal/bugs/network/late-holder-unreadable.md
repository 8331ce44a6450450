# A read failed if it needed a server that was over 8 s late

**Found by** the cases `late_rack_beside_excluded_server` and `late_server_beside_heavy_rack`, and a sweep of delays.

**Symptom.** `DataUnreadable`, with "may lack a revocation" or "the connection was closed locally" for running servers.

**Cause.** Several short timers discarded work that was only late. Each alone fails the read, which is why an attempt on the lease alone failed.

| timer | discarded | now |
|---|---|---|
| A probe ends after at most 10 s, and a request to the pool service after 8 s. | the grant of the access lease | From an age of 5 s, a server sends two pings per second whose answers count for 20 s. |
| The send buffer holds about 250 datagrams, and a local queue keeps it full. | most pings and answers, in gaps as long as the delay | Those pings, and two answers per second to the leader, may double the buffer. |
| A connection that was silent for 12 s was closed. | a reply in the queue, whose repetition lengthened that queue | A second connection is opened first. It cannot overtake a queue. |
| Down holders had one timeout from the first attempt. | a connect and a handshake that advanced | They are kept for as long as the read runs. |
| A server's new connection failed after 6 s without an acknowledgment. | its handshake | The connect's round trip raises that bound. |
| A server's fetch of a map or catalog had 1 s. | every fetch of a server that was over 1 s late | One further fetch continues for 60 s. |

A grant still counts from the creation of its ping, so [revocations](../../access-lease.md) are unaffected.

**Cost.** Replacing a connection takes one more handshake, and 0.5 s more through a tunnel. A read whose down holders are silent gets no new lookup for 20 s, instead of 12 s.

**Limit.** The lease and the handshake last 20 s, so round trips above about 18 s still fail.

**Tests.** The two cases, and `late_racks_fail_no_call` with `CASE_RACK_COUNT=3 CASE_DELAY_SECONDS=10 CASE_VOTER_COUNT=0`, which failed before with expired leases.
