# An accepted loss chose a superseded index log

**Found by.** A model, in a test.

**Symptom.** After `pool recover --accept-loss`, acknowledged values were absent or unavailable although all four
current replicas were intact.

**Cause.** The recovery recorded the configuration of the longest log. That of a superseded replica can end with
uncommitted records.

**Fix.** Configurations below the surviving Raft log's rank last. Next to last is one of which at least as many members
hold only a successor as still hold it.

**Rejected.** The highest id: a failover with a wrong predecessor leaves an old log under a new id.

**Cost and limits.** If the Raft log lacks the successor and too few old members are in it, the longest log still wins.

**Tests.** Case accepted_loss_chooses_superseded_log, and `a_longer_log_is_chosen_unless_it_was_superseded`.
