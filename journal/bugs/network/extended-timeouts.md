# Calls that had to fail took up to seven timeouts, and `connect` took none

**Found by** models, in tests.

**Symptom.** With a timeout of 10 s, a read of an unserved group failed after 30 s, or 72 s while another server kept restarting. A revoked client
timed out instead of getting `PermissionDenied`. `connect` failed at once during a restart of the pool.

**Cause.** Any answer that took over 1 s tripled the session's timeout, also the leader's refusal after 2 s, and each new map restarted it. The map poller
discarded its `PermissionDenied`, so calls kept trying a failed server of the old map. The first fetch of the map did not retry refused connections.

**Fix.** Both extensions are gone. A connect, grant, successful reply or part of a reply that comes after a wait of 1 s is progress, and that wait is
queue time. The timeout counts from the start of the first failed attempt. Attempts that are not refused deduct queue time, up to three timeouts,
because a silent server cannot be told from a starved connection there. Queue time also postpones the replacement of a silent connection. A denied map fetch ends the retries. `connect` retries once a second until its timeout,
except in `status`. Python's threads then took one timeout each, in turn, which `descriptor_exhaustion_fails_devices` showed. They now wait only for a connection
with the same options, and share its failure.

**Rejected.** No deduction at all: on a saturated link a few of many connections stay silent by chance.

**Cost.** A program needs its timeout to learn that a pool is stopped. A session in which nothing advances for one timeout now fails even if earlier answers were late.

**Not enough.** In `slow_shared_link_fails_ranks`, 80 of 400 writers failed without the postponed replacement, and 47 with it (one run each).
That needed [fewer grants to the host](congested-host.md).

**Tests.** `session: timeouts::`, which replaces two tests that required the extensions, and the cases `unserved_group_triples_timeout`,
`new_maps_extend_failing_call`, `revoked_client_times_out` and `connect_during_restart`.
