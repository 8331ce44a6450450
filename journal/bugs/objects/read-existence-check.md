# Reads took one validated epoch for an interval

**Found by** a model, in a test.

**Symptom.** Zeros, a size of 0 or a false `NotFound` from reads during or after a rollback. Zeros after a pool was restored from a copy.

**Cause.** A deleted array looks unwritten to its groups, so a read without data looks up the name. It skipped that at or below the
handle's `validated_epoch`, but a rollback revives arrays, so existence at one epoch says nothing about lower ones. Also,
`resolve_replacement` kept an outdated `NotFound` if the name had returned to the handle's own array.

**Fix.** A read without data always looks up the name: at its epoch, or in the latest state. If a rollback has revived the array since
a latest read's lookup, the read restarts above it. The outdated `NotFound` repeats the read.

**Cost.** One more request for a read that finds only holes, and for the size of an empty array or file.

**Tests.** The cases `snapshot_reads_zeros_after_rollback`, `latest_read_zeros_during_rollback`, `read_not_found_during_rollback` and
`restored_pool_serves_lost_array_as_zeros`. The first and the last are deterministic.
