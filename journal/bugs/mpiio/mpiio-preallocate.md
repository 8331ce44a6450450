# `MPI_File_preallocate` truncated concurrent writes

**Found** by a model, in a test. Half of the files lacked another rank's closed write.

**Cause.** The call read the size, and then set it.

**Fix.** `epochstore_extend_file` decides inside the transaction, and never punches. It saves a request.

**Tests.** mpiio_preallocate_truncates, and crates/ffi/tests/files.c.
