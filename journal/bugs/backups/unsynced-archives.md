# Archives were reported or relied on before they were durable

Found by a model's tests of archives with failing disks and power losses.

**Symptom.** After a power loss, a complete archive was gone: below new directories, after a failed last `fsync`, or after a killed `create` that the next one trusted. `prune`
deleted durable backups in favour of a copy in the page cache.

**Cause.** Only the direct parent was synced. The error of the last sync was taken for a race with another part. A visible manifest counted as a durable one.

**Fix.** All ancestors on the file system are synced. Only a failed rename can be a race, and every part syncs afterwards. A backup syncs all archives that it needs before its
manifest, and `prune` all that it keeps before its first deletion.

**Cost.** One `fsync` per file of those archives.

**Tests.** Cases `archive_ancestors_are_not_synced`, `archive_below_search_only_directory`, `failed_manifest_sync_reports_success`, `backup_trusts_unsynced_manifest` and
`prune_trusts_unsynced_copy`.
