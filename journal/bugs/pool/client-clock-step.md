# A step of a client's monotonic clock moved the epochs ahead

**Found by** a model, by reading.

**Symptom.** After a forward step of less than 30 minutes, a snapshot or a write through a stale array handle moved the groups' epochs
ahead by the step. Order and visibility were not affected.

**Cause.** Both closed an epoch at the session's extrapolation of the pool time.

**Fix.** They first ask a server for the pool time.

**Cost.** One round trip for each snapshot, including a checkpoint's, and for each repeated write through a stale handle.

**Tests.** `client: snapshot_ignores_a_clock_step` and `validation_of_a_stale_handle_ignores_a_clock_step`.
