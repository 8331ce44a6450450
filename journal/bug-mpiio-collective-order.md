# Collective accesses took effect out of order

**Found** by a model, as a tester. An earlier collective write replaced a later one, and a merged read missed the rank's own
write.

**Cause.** A collective write left the collective queues of other handles uncommitted. A non-blocking one was complete on
return. An aggregator used its read-ahead for other ranks.

**Fix.** A collective write commits all other handles. A non-blocking one commits its part and starts an `MPI_Ibarrier`, which
the wait and test calls poll. After blocking collective writes it starts the barrier first, and writes when that has ended. A
merged read syncs first.

**Rejected.** Waiting for other ranks at the start of a non-blocking call can deadlock. So can a second barrier after the
deferred write, because only the wait and test calls would start it. Returning the barrier's request loses the count of the status.

**Cost.** One commit per alternation between files and per non-blocking collective write. Merged reads have no read-ahead.

**Tests.** mpiio_collective_writes_reorder_across_files, mpiio_nonblocking_collective_writes_reorder,
mpiio_nonblocking_write_precedes_blocking, mpiio_collective_read_misses_own_write, and mpiio/tests/ordering.c.
