# After a restore that missed one voter, the groups stayed unserved

**Found by** a model, in a test. `pool recover --accept-loss` succeeded, and did not help.

**Cause.** That voter led with its newer log, whose group configurations had at most one replica each. The restored servers
took their own replicas for superseded ones, which they delete.

**Fix.** The restored voters do not start if most voters have [copied files](flush-lost-in-restore.md) that lack a committed map, and
only a minority of the servers have newer index replicas. Their warning names those servers. `--accept-loss` then reconstructs the
configurations, and no longer prefers a recorded one that has a single log.

**Later corrections.** Servers were classified by their index replicas alone. Each now also reports the map and its own incarnation that it had stored at its start.
- With few groups, most servers have no replica and counted as restored, so three old voters blocked a pool whose other servers were current. A newer stored map now counts too.
- Two voters that had been down counted as restored, and with two old disks blocked a pool within the failure model. A server that the newest map marks down, in the
  incarnation that it has stored, no longer counts, and the old disks must be more than two.
- A stored map lags the log by up to 3 s, so a voter whose failure only the log recorded still counted as restored. `change_that_survives_on_one_voter_is_not_lost` showed that in 32 of 300 runs on a loaded host.
  A starting voter now also reports the servers that its log marks as down or lagging, and the test passed 200 of 200 runs.
- If the missed voter and two restored ones started first, they formed the quorum. They now wait if three servers lack a registration that the newest map has, which two old disks cannot explain.

**Cost and limits.** In a pool of five, the missed voter and two restored ones alone equal a pool with two old disks, and start after 5 s. The restore must then be repeated.
The same holds for copies of running servers if two servers failed or stopped before the others, because those two then equal failed servers with current disks.
A test showed that after a sequential stop, and, since the log's marks count, after two kills 1.2 s before the others. Copies of stopped servers were still detected.
The command keeps the missed voter's catalog, so containers and snapshots that
were deleted after the backup stay deleted. With two missed voters, a test also saw stripes that lacked over two fragments.

**Tests.** The cases `missed_voter_leaves_groups_unserved`, `missed_voter_starts_before_restored_majority` and `three_old_voters_block_start`,
`two_absent_voters_and_two_old_disks_are_no_incomplete_restore`, `voter_whose_failure_is_in_no_stored_map_has_no_old_disk` and `the_single_log_of_a_server_that_a_restore_missed_is_not_chosen`.
