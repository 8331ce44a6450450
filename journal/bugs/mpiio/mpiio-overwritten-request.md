# An earlier collective write silently replaced a non-blocking one

**Found by** a model, in a test.

**Symptom.** Rank 0 wrote bytes in one collective call, and rank 1 in a later non-blocking one. The closed file had rank 0's.

**Cause.** A rank commits its part when it starts a request. A slower rank's earlier part was queued or not yet written.

**Fix.** The request's barrier [gathers the written ranges](mpiio-write-after-wait.md). If another rank's earlier write that was not known to be committed
overlaps a rank's range, the rank reads its part back at completion. It compares it with a copy, to which it applies its own
later writes. A difference is reported like a failed commit. Only overlapping writes of different ranks without a sync can cause one,
and MPI leaves their result undefined. Blocking collective transfers first complete the pending requests.

**Rejected.** The right order needs a second round, which deadlocks if a rank blocks in another MPI call before its wait.
Rewriting the part without that round can replace a later write. Failing on overlapping ranges alone refuses interleaved views.

**Cost.** A copy of each non-blocking collective write that starts while another is pending, and a read if their ranges overlap.

**Tests.** mpiio_nonblocking_write_precedes_blocking, mpiio_pending_collective_writes_reordered, and
`test_overwritten_requests` and `test_interleaved_requests` in mpiio/tests/ordering.c.
