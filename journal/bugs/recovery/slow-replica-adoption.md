# After a restart of the pool, groups waited for a slow replica

**Found by** the job with 40,000 ranks, which failed across a restart of all servers.

**Cause.** Adoption waited for every replica that the map lists as reachable. A late server is marked slow where it cannot be marked down, so it was worse than a dead one.

**Fix.** With three logs, adoption skips a slow replica that has not answered for 2 s. The checks of the reported position and of the newest snapshot then apply, as for a down one.
Skipping it at once was rejected: a slow server usually answers in time, and its log may be the only current one beside old disks. The case's checkpoint took 3 s instead of 23 s or more.

**The first version gave a wrong answer**, which a model found by reading. It needed only two logs, so two old disks beside a down replica passed over the intact, slow fourth, and reads returned
the values before the last unreported writes. The failure model has two old disks, so one of three logs is current.

**Cost.** With a down replica, or two slow ones, a restart waits for the first answer of a slow one.

**Tests.** `late_slow_replica_blocks_restart`, `two_old_disks_do_not_replace_a_slow_replica_while_the_third_is_down` and `a_restart_does_not_wait_for_a_silent_slow_replica`.
