# One damaged file blocked all backups of a directory

Found by a model's tests of backups.

**Symptom.** Without the directory's `header`, nothing could be restored. A damaged header or manifest of one backup failed `list`, `prune` and `create --full`. `list` showed a backup
with missing files as `complete`.

**Cause.** The set's id was read only from that header, and the listing stopped at its first error, or looked only for manifests.

**Fix.** The id comes from the backups if the header is unreadable. `create` writes the header again if the container has a snapshot with that id, which proves that the backups are
its own. A backup has a state `damaged`, in which `prune` keeps it but does not count it.

**Tests.** Cases `damaged_set_header_blocks_all_backups`, `damaged_old_backup_blocks_prune` and `backup_list_misreports_lost_files`.
