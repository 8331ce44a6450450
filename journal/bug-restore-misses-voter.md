# After a restore that misses one voter, the groups stay unserved (open)

**Found by** a model, as a tester. `pool recover --accept-loss` then succeeds, and does not help.

**Cause,** from reading. That voter leads with its newer log. The quorum runs, so the command does not reconstruct the groups'
configurations, which have at most one log each. No fix has been tried.

**Test.** The expected failure `missed_voter_leaves_groups_unserved`.
