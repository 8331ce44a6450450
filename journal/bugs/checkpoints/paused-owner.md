# A paused owner blocked lookups of variables

Found by a model, in a test, and by reading.

**Symptom.** Ranks waited 30 s and failed while the process that began the attempt was stopped after a define. A
suspended rank failed on its resumption.

**Cause.** The owner's defines returned before they were durable, so ranks polled until the owner removed a marker.

**Fix.** The defines are durable on return. The marker and the polling are deleted.

**Rejected.** Reading flushed schemas first still blocks on undefined names and on `_FillValue`.

**Cost.** After the export, the owner waits for one small write per call that defines variables, [unless all ranks define](../../checkpoint-fixed-costs.md).

**Tests.** Cases `paused_owner_blocks_variable_lookup` and `suspended_lookup_fails_after_resume`.
