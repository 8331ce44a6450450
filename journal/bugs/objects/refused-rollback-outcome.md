# A refused rollback reported an unknown outcome

**Found by** a model's check of a recorded history.

**Symptom.** A failover interrupted a rollback, whose snapshot was deleted meanwhile. The call failed with `OutcomeUnknown` after 0.4 s.

**Cause.** The leader records `EpochReclaimed` as the commit's result, but the client did not count it among the final refusals.

**Fix.** It does. Nothing else returns that error for a commit, so it always is the recorded verdict.

**Test.** The case `refused_rollback_reports_unknown_outcome`.
