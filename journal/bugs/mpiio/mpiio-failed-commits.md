# A failed MPI-IO commit was reported to the wrong call

**Found** by a model, in a test. After a read or a size query had returned the failure, other ranks read old bytes after a
barrier. With two files, a sync aborted the job.

**Cause.** Any call cleared the failure, and the reduction of a sync was itself an ordering call.

**Fix.** Only a write, sync or close of the handle clears it. A sync commits all files and returns any failure on every rank;
reporting only its own would order the ranks after a lost write.

**Cost.** A sync can fail although its own file is durable.

**Tests.** stale_read_after_reported_error, mpiio_sync_aborts_with_two_files.
