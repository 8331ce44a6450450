# Ctrl-C let a checkpoint commit wrong values

Found by a model, in a test.

**Symptom.** A commit succeeded with zeros after an interrupted put of a Dask array. An interrupted commit stored later
contents of a zero-copy buffer.

**Cause.** Only native calls recorded an interruption, and a cancelled flush continues in the background.

**Fix.** An interrupt anywhere in a put fails the handle, as does an error between the boxes of a string put. An
interrupted flush or commit fails it if a zero-copy buffer is still referenced.

**Rejected.** Waiting for the buffers would make Ctrl-C hang during an outage.

**Cost.** Such an attempt must be repeated.

**Tests.** Cases `interrupted_conversion_commits_zeros` and `interrupted_commit_reads_reused_buffer`.
