# The MPI wait succeeded after a failed beginning or commit

**Found** by a model that ran the manual's C example after a takeover. It printed nothing, and exited with 0 without a checkpoint. A wait after a test that had
returned the commit's failure succeeded too.

**Cause.** Both failures stored the handle 0, which the wait defines as a success.

**Fix.** They store the negated error code, which every later test and wait returns, and which `epochstore_close` ignores. Keeping the failed handle open would
keep the message too, but programs do not close it.

**Tests.** `mpi_wait_succeeds_after_failed_beginning` and `mpi_wait_succeeds_after_failed_test`.
