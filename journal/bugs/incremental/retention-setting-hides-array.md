# A backup omitted an array named `incremental/...` after `set_retention`

**Found by** a model's test of [reserved names](ordinary-arrays-with-reserved-names.md).

**Symptom.** A container had an ordinary array `incremental/monday`, a retention count, and no checkpoint. Its backup and restore succeeded, and the array was missing.

**Cause.** `Run::has_records` took any record of the run object for a run, and backups of a run omit the reserved names. Writes to those names are refused only after the first beginning.

**Fix.** `has_records` ignores the retention count. Every delta omits the run object, so the count still comes only from the backup's description, at the end of a restore. A container with a count and checkpoints remains a run even without other records. A delta does not continue a base of the other kind, so the next backup of an affected set is full and has the array.

**Test.** `retention_setting_hides_array_from_backup`, and `retention_setting_survives_backup_chain` for the count across incremental backups.
