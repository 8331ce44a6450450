# Commits got `OutcomeUnknown` from a healthy group

**Found** by a model, in a test.

**Symptom.** A write at a full quota whose leader was paused, and the commits of a client that was paused for 130 s after a
failover.

**Cause.** After a lost reply, only an admitted repetition gave a verdict. `NoSpace` is not recorded, and `Expired` also stands
for a dropped result.

**Fix.** The client then sends `Abort`, which returns the first result or logs a refusal. For expired ids, a group keeps the
4,096 newest successful results that no client has completed, and the generation from which that list is complete. A later id
that it lacks was never applied, so the client repeats the write.

**Rejected.** Taking a new leader's `NoSpace` for a verdict: the old one can lead again, with the request in its queue. A longer
window keeps garbage longer, and only moves the limit.

**Cost.** Up to 96 KiB per index replica, outside `index_memory`. After 4,096 newer such results, as when a large job ends, the
outcome is still unknown: bounded memory cannot answer after every pause.

**Tests.** `an_abort_gives_a_lasting_verdict_at_a_full_quota`, `an_abort_finds_an_expired_result_after_a_failover`,
`no_space_after_a_lost_request_is_definite`, `an_expired_result_resolves_a_lost_request_or_reply`, and the cases
`failover_at_quota_makes_outcome_unknown` and `paused_commit_outcome_unknown`.
