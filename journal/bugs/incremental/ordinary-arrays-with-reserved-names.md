# A container's first checkpoint deleted arrays named `incremental/...`

**Found by** a model's test of the operator's commands.

**Symptom.** `checkpoint import`, `checkpoint copy` and `begin_checkpoint` succeeded in an ordinary container, and its array `incremental/monday` was gone.

**Cause.** An attempt deletes the arrays with that prefix that its base lacks. Arrays named `attempt/ID/...` stayed, but backups of a run omit them.

**Fix.** A job's first beginning and an import refuse a container that has had no beginning and has such an array. That costs a job one read. In a run,
[only an attempt writes them](foreign-array-changes.md).

**Limit.** A write to such a name that is concurrent with the container's very first beginning can pass both checks.

**Tests.** `test_first_beginning_keeps_an_array_with_a_reserved_name`, and the case `import_deletes_plain_arrays`.
