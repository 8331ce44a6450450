# A rename skipped queued writes, or hid their failure

**Found by.** A model, in a test.

**Symptom.** A marker file was durable while the data written before it was lost in a crash. A C program whose queued write
had failed exited with 0 after it had repeated a directory's rename.

**Cause.** In Rust and C, a file's rename committed only that file. The C rename used a sync, which counts a failure as
reported. A sync also cleared its flag before it waited, so a concurrent rename, or the exit after a cancelled sync, skipped
the file.

**Fix.** A rename waits for all queued writes. It fails for a failed write until a write, sync or close of that file has
returned the failure. Writes count as unsynced until their sync has ended. Ignoring other files' failures was rejected,
because the marker would announce lost data.

**Cost.** A rename waits for unrelated files, and sends their partly filled blocks.

**Tests.** `check_rename_commits_other_files` in `two_clients_see_consistent_files`; `test_rename_through_other_file_system`
in `files.c`; the cases `directory_rename_hides_write_failure` and, for Python, `rename_skips_other_queued_writes`.
