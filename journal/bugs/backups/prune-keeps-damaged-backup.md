# Pruning kept only a damaged backup

Found by a model's test of backups.

**Symptom.** One bit changed in the last backup, and `prune --keep 1` deleted the intact one before it.

**Cause.** It checked only the ends of the files that it kept.

**Fix.** It reads the archives that all kept backups need, unless every other backup needs them too. So one damaged record cannot leave the set without a restorable backup.

**Rejected.** Verifying the last backup always: a daily `prune --keep 14` would read a whole checkpoint that 13 others make dispensable.

**Cost.** `--keep 1` reads the last backup's own data.

**Test.** Case `prune_keeps_only_damaged_backup`.
