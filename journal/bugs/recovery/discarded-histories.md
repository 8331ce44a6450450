# Clients and servers mixed two histories of a pool

**Found** by a model, in a test.

**Symptom.** After a restore of all servers, a running client read zeros from an array that no longer existed, and its writes were
acknowledged. A server that was left over from before a restore or a second format replaced the running pool's map or catalog, which
stopped the pool or deleted a container.

**Cause.** Versions were compared by number only, and both histories issue the same numbers.

**Fix.** Each leader begins a branch with a random id (`pool/src/state/history.rs`). A server applies a map or catalog only if the sender's
branches contain its own version. A client learns the current branch in each handshake and presents it in the next, and a server that
lacks it refuses the connection.

**Rejected.** A digest of the map: after equally many restarts, both histories have equal maps. A check in `GetMap`: a client with an
equal version sends none.

**Limits.** A client passes the check if the copy was taken from *running* servers under the same leader, and so does state that is over 4,096
leaders old. A leftover process that still runs can announce its leader, so a restore must stop every server.

**Tests.** The cases `restored_pool_serves_lost_array_as_zeros`, `added_server_stops_restored_pool`,
`paused_server_deletes_restored_container` and `earlier_format_server_deletes_container`.
