# A backup omits an array named `incremental/...` after `set_retention` (open)

**Found by** a model's test of [reserved names](ordinary-arrays-with-reserved-names.md).

**Symptom.** A container has an ordinary array `incremental/monday`, a retention count, and no checkpoint. Its backup and restore succeed, and the array is missing.

**Cause.** `Run::has_records` takes any record of the run object for a run, and backups of a run omit the reserved names. Writes to those names are refused only after the first beginning.

**Fix.** None was tried. `has_records` could ignore the retention count, if a restore accepts that record among the ordinary values.

**Test.** The expected failure `retention_setting_hides_array_from_backup`.
