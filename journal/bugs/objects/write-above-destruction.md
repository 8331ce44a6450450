# A write was acknowledged above the destruction of its array

**Found by** a model, in a test.

**Symptom.** A write with a higher epoch than a concurrent `put` or deletion was in no later snapshot.

**Cause.** An intent that destroys an array did not block writes to it, and a prepared write did not block the destruction. The rollback of
single arrays had the same gap: a write to the restored array could get `NotFound` from a group that still had the tombstone.

**Fix.** They block each other (`GroupIndex::find_array_conflicts`). The rule applies only to the new `Commit` and `Prepare` log entries, so
the acknowledged writes in earlier logs replay as before.

**Rejected.** A check before the log would miss the entries in flight.

**Cost.** Writes retry while their array is being deleted. A deletion that races with a cross-group write to it can take 250 ms longer per
conflict. The wire and disk formats change.

**Tests.** `a_write_gets_no_epoch_while_the_destruction_of_its_array_is_prepared`,
`a_write_that_was_prepared_before_a_destruction_cannot_commit_above_it`, and the case `write_above_replacement_is_lost`.
