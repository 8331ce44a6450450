# Collective accesses took effect out of order

**Found** by a model, in a test. An earlier collective write replaced a later one, and a merged read missed the rank's own
write.

**Cause.** A collective write left the collective queues of other handles uncommitted. A non-blocking one was complete on
return. An aggregator used its read-ahead for other ranks.

**Fix.** A collective write commits all other handles. A non-blocking one commits its part and starts an `MPI_Ibarrier`, which
the wait and test calls poll. A merged read syncs first.

**Rejected.** Waiting for other ranks at the start of a non-blocking call can deadlock. Deferring the write until a barrier had
committed the earlier ones fixed mpiio_nonblocking_write_precedes_blocking. But a test showed that it then replaced later writes
(mpiio_deferred_write_replaces_later_write, mpiio_deferred_write_breaks_program_order), and a second barrier can deadlock, so it was undone.
[The loss is now detected](mpiio-overwritten-request.md). Returning the barrier's request loses the count of the status.

**Cost.** One commit per alternation between files and per non-blocking collective write. Merged reads have no read-ahead.

**Tests.** mpiio_collective_writes_reorder_across_files, mpiio_nonblocking_collective_writes_reorder,
mpiio_collective_read_misses_own_write, and mpiio/tests/ordering.c.
