# Postponed rewrites exhausted a quota or a small holder

**Found by** a model's test of two teams in one pool, before any release.

**Symptom.** While another job loaded the pool, a container whose live data took half of its quota got `NoSpace` after 60 overwrites.

**Cause.** Rewrites wait for up to 60 s [under load](../../aggregation-during-bursts.md). Only a shortage on the group's leader ended that.

**Fix.** A container with under 40% of its quota left is rewritten at once, and under 15% without yielding. A holder that is short of space reports that to its groups' leaders while it receives
fragments, and so does the leader that has found a refused write to fit the quota. For 15 s after a report, a leader postpones neither rewrites nor balancing moves.

**Rejected.** A bound on a group's dead bytes. A leader does not know its holders' capacities.

**Cost.** A new request, which such a holder sends once per group every 3 s. A pool that is over 60% full postpones nothing, as before.

**Tests.** The cases `other_job_postpones_quota_reclamation` and `postponed_rewrites_fill_small_holder`.
