# A rollback restored half of an unfinished replacement

**Found by** a model, in a test.

**Symptom.** After a snapshot and a rollback during one large `put`, the `put` succeeded with zeros in the middle of its data. A handle
that was opened after the `put` read the staged part as the latest state.

**Cause.** A container's rollback restored the staging array with the blocks that the snapshot had. The commit required only that a staging
entry existed.

**Fix.** The rollback's commit also deletes the snapshot's staging arrays. So no replacement survives a rollback, and staged data is
visible only below the array's first naming, which reads already handle.

**Rejected.** A write-once guard key fails the commit too, but leaves the staged data visible, so that every read of a byte array would
need a lookup of its name.

**Cost.** One listing per rollback. A state that a rollback of 0.4.0 produced keeps its staging arrays until they are reclaimed.

**Tests.** `rollback_deletes_a_replacement_that_its_snapshot_has_in_part`, and the cases `put_publishes_holes_after_rollback`,
`rollback_during_put_tears_array` and `rollback_exposes_staged_put`.
