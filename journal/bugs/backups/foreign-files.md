# Exports and pruning deleted users' files

Found by a model's test of backups, and by a comparison with other systems' bugs.

**Symptom.** An export replaced a user's `manifest`, and deleted `data-2027.csv.partial-download`. `backup prune` and `create` deleted any directory named `checkpoint-DIGITS` or
`backup-DIGITS`. `prune` also deleted the checkpoint that parts had exported for the next backup, and without locks that of a concurrent backup.

**Cause.** Names, or prefixes of names, were taken as proof of ownership, and the removal was recursive.

**Fix.** Only an open `Archive` can be removed, and only by the names that its header implies. A directory without a header may have only partial files, and files whose prefix has
this archive's id. `prune` takes a checkpoint if its header has the id of its name and the run of a listed one, and is not later than every listed one.

**Rejected.** Removing only checkpoints that a backup lists: the manual lets a user abandon a backup by deleting its directory, and its checkpoints would then stay forever.

**Cost.** An archive with a damaged header is no longer pruned.

**Tests.** Cases `export_replaces_foreign_files`, `export_replaces_foreign_manifest`, `prune_deletes_foreign_directories`, `prune_deletes_exported_parts` and
`prune_without_lock_removes_new_backup`.
