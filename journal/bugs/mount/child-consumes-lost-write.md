# A child's exit counted as the report of a lost write

**Found by** a model's test of the write-back option.

**Symptom.** After a queued write was lost, a process ran a command, and could then rename a marker that announced the incomplete file.

**Cause.** The kernel sends a flush for each descriptor that the child has inherited, and discards the result. Any flush counted as a report.

**Fix.** No flush does. A process that has really closed the file no longer has it open, so its renames are not refused either way.

**Test.** `write_back_child_exit_admits_rename`.
