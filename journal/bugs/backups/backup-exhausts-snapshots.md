# A read-only backup failed above 455 checkpoints

**Found** by a model's tests of shared pools and of backups.

**Symptom.** `backup create` failed with `NoSpace`, and left 455 snapshots for 7 days, which filled the class of all read-only credentials.

**Cause.** It took a snapshot of every checkpoint before it copied any, and released none after an error.

**Fix.** When the catalog is full, it copies the checkpoints that it holds, releases each, and continues. Their archives do not depend on the backup's
header. A failure before the header releases the snapshots.

**Rejected.** A fixed batch size: the room depends on other users, and smaller backups would lose their protection from deletions.

**Cost.** Such a backup has the state at its last batch, and the class is full for a moment at each batch.

**Tests.** The cases `read_only_backup_of_long_run` and `read_only_backup_exhausts_snapshots`.
