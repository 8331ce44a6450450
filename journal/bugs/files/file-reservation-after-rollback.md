# Writes after a rollback lay outside the file

**Found by.** A model, by reading, and in a test for attached handles.

**Symptom.** After a rollback, an open handle's acknowledged write beyond the first chunk did not count in the size, and
reappeared after a truncation and an extension.

**Cause.** The handle cached the record's `reserved_bytes`, which the rollback had lowered. Groups refused the write as
stale, but its validation checked only that the record existed.

**Fix.** Writes use an array of the reserved length, whose validation fails if the record reserves less. The handle then
reserves again and repeats the write. A condition on the record in every commit was rejected, because all ranks would pass
through one group.

**Cost.** The first write after a rollback can send its data twice. An export reads the record once more.

**Tests.** `check_rollback` in `two_clients_see_consistent_files`; the cases `rollback_hides_mount_writes` and
`attached_write_after_rollback_is_lost`.
