# A change of the leader gave snapshots their elapsed lifetime back

**Found** by a model, in a test.

**Symptom.** In an idle pool, each restart of the pool service's leader postponed an expiry by the time since the last change.

**Cause.** A new leader continues from the lifetimes at the last log entry, and an idle leader wrote none.

**Fix.** While any pin can expire, the leader logs its time every 10 s. A change of the leader postpones an expiry by at most that and the outage.

**Rejected.** Keeping the absolute expiry times: readers cannot renew their leases during an outage, and the pool time can step.

**Cost.** One Raft entry per 10 s while a lease or expiring snapshot exists.

**Test.** The case `leader_restart_postpones_snapshot_expiry`.
