# Operations on incremental variables exceeded a request's limits

Found by a model, in a test.

**Symptom.** With 512 groups, a job with 450 incremental variables could never restart. A get of 20,480 columns was
refused.

**Cause.** All arrays were restored in one commit, and gets were split by boxes instead of chunks.

**Fix.** Both are split by the limited quantity. An interrupted restoration is repeated by the next beginning.

**Rejected.** Higher limits only move the failure.

**Cost.** A restart takes one commit per 128 arrays at 512 groups.

**Tests.** Cases `restart_with_many_incremental_variables` and `incremental_get_of_many_columns`.
