# A voter of a discarded history was elected

**Found by** a model, in a test.

**Symptom.** A voter that had missed a restoration or an accepted loss returned while the service had no leader. It blocked the start,
or it overwrote the logs of the current voters, which exited.

**Cause.** Only the registration and view updates compared histories. Raft compares terms, and the discarded log had the highest.

**Fix.** A restarted voter starts Raft only once most voters have a catalog of its own history, also in a forced start. It exits if most have another.

**Rejected.** Comparing the logs' branches, because a deposed leader's uncommitted branch differs legitimately.

**Cost and limits.** One or two more round trips at a voter's start.

**Tests.** The cases `unrestored_voter_replaces_restored_pool`, `unrestored_voter_blocks_cold_start` and
`lost_voter_replaces_pool_after_accepted_loss`.
