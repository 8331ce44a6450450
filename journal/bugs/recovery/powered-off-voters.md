# `pool recover` left the pool stopped if the lost hosts were powered off

**Found by** a model's test of the documented procedure.

**Cause.** With fewer than five voters, every server of the map was a candidate. The leader waited 5 s for silent ones, during which the live learners discarded their state, and then penalized all alike.
The command also waited 20 s for each silent address in the pool file.

**Fix.** Candidates that answer no ping come last, and before them those that are down or excluded. A learner waits 0.5 s for the others, and those that catch up become voters even if others do not.
The command probes the addresses in parallel, and asks one at a time to recover.

**Tests.** `recover_with_powered_off_voters`, `recover_recruits_silent_retired_servers` and `recover_with_silent_addresses_first`.
