# A late or idle client never got a map

**Found by** a model's review of timers, and its test of retired hosts.

**Symptom.** With a round trip of 4 s, a flush failed after its contact had exited, whatever its timeout. A client that was idle while all its servers were replaced and powered off never reached the new ones.

**Cause.** A new contact needs three round trips, and a fetch closed its connections after 10 s. It also asked only about nine servers in that time, all from the cached map.

**Fix.** While a connection advances, the fetch's timer stops and it dials nobody else. A server that refuses a map is asked for its own over the open connection, if the contact has not delivered it within 0.5 s.
The periodic check installs the map that it receives. From the fifth candidate on, every other one is a seed that the cached map does not expect to answer.

Asking all seeds after half of the timeout was rejected: every rank of a starved host would dial every server.

**Tests.** `late_client_cannot_fetch_map` and `idle_client_with_powered_off_servers`.
