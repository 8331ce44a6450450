# Backups stored or reported stale values

Found by a model's tests of backups.

**Symptom.** A backup stored the compression setting from the time at which its handle was opened. The progress lines counted only the checkpoints that had started.

**Cause.** The handle caches its options, and each archive added its size at its own start.

**Fix.** A backup fetches the options, and the commands announce their whole size first. For `create` that is an estimate from the stored sizes.

**Tests.** Cases `backup_stores_stale_compression` and `backup_progress_omits_checkpoints`.
