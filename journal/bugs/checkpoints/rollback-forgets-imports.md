# A rollback forgot that an import had finished

**Found by** a model's test of archives.

**Symptom.** After a rollback to before an import, its repetition added the checkpoint again, and retention deleted another. After a rollback to the
imported checkpoint, the next import demanded `--take-over`.

**Cause.** A rollback keeps checkpoints, but reverted the records that map archives to them. A checkpoint's snapshot also has its own attempt's record as open.

**Fix.** A rollback stores the imports' newer records again. An open record of a complete checkpoint is no unfinished import, unless it is the last beginning's.

**Open.** A repeated `checkpoint copy` of a step within one run, with `--take-over`, selects its own result and copies that. `--id` avoids it.

**Tests.** Cases `repeated_import_after_rollback_duplicates` and `rollback_reopens_finished_import`.
