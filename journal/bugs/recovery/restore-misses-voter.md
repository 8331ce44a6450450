# After a restore that missed one voter, the groups stayed unserved

**Found by** a model, in a test. `pool recover --accept-loss` succeeded, and did not help.

**Cause.** That voter led with its newer log, whose group configurations had at most one replica each. The restored servers
took their own replicas for superseded ones, which they delete.

**Fix.** The restored voters do not start if most voters have [copied files](flush-lost-in-restore.md) that lack a committed map, and
only a minority of the servers have newer index replicas. Their warning names those servers. `--accept-loss` then reconstructs the
configurations, and no longer prefers a recorded one that has a single log.

**Cost and limits.** Three old copies of voters also need the command if the later failovers involved only a minority of the servers. If
the missed voter and two restored ones run for 5 s before the other voters start, they still form the quorum, because two old disks are
a tolerated fault. The restore must then be repeated. The command keeps the missed voter's catalog, so containers and snapshots that
were deleted after the backup stay deleted. With two missed voters, a test also saw stripes that lacked over two fragments.

**Open regression**, found in a test. With few groups, three old copies of voters block the start although all other servers are current:
`find_unrestored_minority` counts a server without newer index replicas as restored. No fix has been tried. The expected failure is `three_old_voters_block_start`.

**Tests.** The case `missed_voter_leaves_groups_unserved`, and `the_single_log_of_a_server_that_a_restore_missed_is_not_chosen`.
The expected failure `missed_voter_starts_before_restored_majority` shows the limit.
