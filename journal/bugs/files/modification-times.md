# Modification times were replaced

**Found by.** A model, in a test.

**Symptom.** After a rollback every file had the rollback's time. On a mount, a close that had timed out replaced the time of
a later `utime`.

**Cause.** The time was the epoch of a value, and a rollback gives all values its own epoch. The close continued in the
background, and `utime` did not wait for it.

**Fix.** Time and change keys contain the pool time of their put, in an appended variant. `utime` waits for the closes and
syncs of its inode that are storing a time.

**Cost.** About 10 bytes per value. The time is the client's estimate of the pool time just before the commit. A time that
format 4 or earlier stored is still only an epoch, so a rollback changes it.

**Tests.** `check_rollback` in `two_clients_see_consistent_files`; `format_4_values_keep_their_times`; the cases
`rollback_changes_modification_times` and `mount_late_close_replaces_explicit_time`.
