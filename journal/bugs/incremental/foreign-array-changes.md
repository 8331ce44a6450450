# A rollback of a run's arrays changed the next checkpoint

**Found by** a model's test of `roll_back_arrays`.

**Symptom.** A program restored every array of a snapshot. An open attempt, the next attempt or an unfinished import then committed old values, and verified.

**Cause.** A job assumes that only beginnings and rollbacks of the container change its incremental arrays. Any handle could write, punch, replace or roll back one.

**Fix.** In a container that has had a beginning, those calls refuse a run's arrays, unless the handle has a fence token, as an attempt's does. The check is in
the batch that all writes and punches use, and costs other names one comparison. Commits and beginnings already notice a deleted array.

**Rejected.** Ending the attempt instead: every such write would need a condition in the settings' group, and would still cost the job a checkpoint.

**Tests.** `test_only_an_attempt_changes_an_incremental_array`. Cases `array_rollback_corrupts_checkpoint` and `array_rollback_corrupts_import`.
