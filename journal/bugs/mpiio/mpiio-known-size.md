# A short MPI-IO read zeroed the rest of its buffer

**Found** by a model, in a test. It showed after another rank had truncated the file.

**Cause.** The handle kept a lower bound of the size.

**Fix.** That bound is deleted; resetting it at a sync would miss barriers. As the cost, a read of up to 16 MiB goes through a
copy, and a longer one probes its last byte first.

**Test.** mpiio_read_zeroes_buffer_after_own_truncation.
