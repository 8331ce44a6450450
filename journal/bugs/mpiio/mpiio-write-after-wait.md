# A write after a completed wait aborted an MPI job

**Found by** a model, in a test of [the detection of overwritten requests](mpiio-overwritten-request.md).

**Symptom.** Two ranks wrote disjoint bytes with `MPI_File_iwrite_at_all` and waited. One then overwrote the other's, and the job aborted.

**Cause.** A rank read its part back if it overlapped the bounding range of all ranks' earlier writes, its own included. The faster
rank's later write preceded that read, and was taken for a loss.

**Fix.** The barrier gathers each rank's ranges. A rank compares its part with each earlier part of each other rank.

**Rejected.** A second barrier after the read deadlocks if a rank blocks in another call before its wait. A reduction of accumulated
ranges, as for blocking writes, exempts only ranks that stay within one segment.

**Second fix.** A range covers the gaps of a view, and those between a rank's queued blocking writes, so a part within it is still read
back, and a later write failed it (mpiio_write_precedes_read_back). The barrier now also gathers each rank's commit epoch. A rank that
completes its request commits above their maximum from then on. A differing byte is a loss only if it had that value at the maximum.
Gathering exact layouts was rejected: their lengths need a round of their own, which has the same deadlock.

**Open.** Nothing keeps that epoch readable, because it is known only at the wait. If the wait comes after the history window, a later
write still fails the request (mpiio_write_precedes_late_read_back). MPI leaves the result of that write undefined, and the failure is reported.
A later review built none of these:
- A query for the epoch of each differing byte needs no history. But aggregation gives adjacent extents the higher of their epochs, so it would hide real losses.
- A snapshot by the late rank would precede the maximum. One by each early rank, which knows it, puts a request of every rank on the pool service.
- Gathering a few strided spans instead of one range only exempts more layouts, and multiplies the bytes per rank.

**Cost.** A pending request receives and holds 40 bytes per rank, which is 1.6 MB with 40,000 ranks. It was a reduction of 16 bytes.

**Tests.** mpiio_write_after_wait_aborts_job, mpiio_write_precedes_read_back, and `test_write_after_wait` in mpiio/tests/ordering.c.
