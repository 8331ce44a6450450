# A container's first checkpoint deleted arrays named `incremental/...`

**Found by** a model's test of the operator's commands.

**Symptom.** `checkpoint import`, `checkpoint copy` and `begin_checkpoint` succeeded in an ordinary container, and its array `incremental/monday` was gone.

**Cause.** An attempt deletes the arrays with that prefix that its base lacks. Arrays named `attempt/ID/...` stayed, but backups of a run omit them.

**Fix.** A job's first beginning and an import refuse a container that has had no beginning and has such an array. That costs a job one read. In a run,
[only an attempt writes them](foreign-array-changes.md).

**A race.** An array that was created between the first beginning's check and its first write was still deleted. Now that beginning raises the directory's fence to 1 and
checks again, and an ordinary creation, replacement or rollback of such a name carries the token 0. So the second check sees the array, or its creation is refused. That costs one
commit and one listing per container. A beginning that this check refuses leaves the fence, so the container's reserved names can no longer be created or replaced.

**Tests.** `test_first_beginning_keeps_an_array_with_a_reserved_name`, and the cases `import_deletes_plain_arrays` and `first_beginning_deletes_concurrent_array`.
