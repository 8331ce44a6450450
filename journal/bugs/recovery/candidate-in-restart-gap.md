# A commit across a restart of the pool chose an unreadable epoch

**Found by** a model's check of a recorded history, and explained in a review.

**Symptom.** A commit, an import or a restore failed with `EpochReclaimed` or `ConditionFailed`. An import lost all its data.

**Cause.** The pool service raised a candidate to the horizon. That is a computed time, which can lie in the [gap](../../restore.md) of every group.
The client replaced such a candidate only if it had learned of the restart during that one request.

**Fix.** The new request `RecordCandidate` never chooses an epoch. If the horizon has passed the client's, the client closes a new one under a provisional pin,
as for a snapshot. That takes two more rounds, and happens only after a pause as long as the history window, or under space pressure.

**Rejected.** Replacing every candidate above the client's epoch, as the review proposed. The parts of an import share one candidate, so a slow part would
delete the only copy of the data.

**Simulator.** Its check of runs accepted every `EpochReclaimed`, and now requires an epoch that the catalog no longer keeps. Seed 7001053 was a fault of the checker:
it took a write across groups for proof that each of them was serving at its epoch, although only the deciding group was.

**Tests.** `candidate_below_the_horizon_is_refused`, and the case `import_spans_pool_restart`.
