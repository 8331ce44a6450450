# After a restart of the pool, groups waited for a slow replica

**Found by** the job with 40,000 ranks, which failed across a restart of all servers.

**Cause.** Adoption waited for every replica that the map lists as reachable. A late server is marked slow where it cannot be marked down, so it was worse than a dead one.

**Fix.** With two logs, adoption skips a slow replica that has not answered for 2 s. The checks of the reported position and of the newest snapshot then apply, as for a down one.
Skipping it at once was rejected: a slow server usually answers in time, and its log may be the only current one beside old disks. The case's checkpoint took 3 s instead of 23 s or more.

**Cost.** A slow replica that is silent now counts as a failed one in the failure model of old disks.

**Tests.** `late_slow_replica_blocks_restart` and `a_restart_does_not_wait_for_a_silent_slow_replica`.
