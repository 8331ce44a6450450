# A write-back mount forgot lost writes

**Found by** a model's test of outages.

**Symptom.** After a lost write, `fsync` through another descriptor succeeded, the file's directory could be renamed, and the mount exited with status 0.
An idle process's lost write failed every rename on the mount.

**Cause.** The loss was recorded by the sync or close that saw it. Any other call that saw it first replaced the failed queue, or marked it as reported.
Renames used the library's rule for one process, although the mount serves all.

**Fix.** The task of the failed commit records the file, before any caller can see the failure. Syncs, renames and the exit wait for the queues and then read that record.
A write that is queued after the exit has begun fails. `copy_file_range` checks its descriptors' queues.

Ignoring a loss in all unrelated renames was rejected: a program that flushes its data and renames a flag would publish it. So renames still fail in a process that has
the file open, until the loss is reported. That needs the caller's `/proc/PID/fdinfo`. A child's close of an inherited descriptor counts as the report.

**Tests.** `write_back_fsync_hides_lost_write`, `write_back_renames_incomplete_directory`, `write_back_exit_hides_lost_write`,
`write_back_lost_write_blocks_all_renames` and `write_back_rename_announces_lost_write`.
