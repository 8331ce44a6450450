# The mount waited for itself

**Found by.** A model, in a test and by reading.

**Symptom.** With a mapped file, the mount hung for good after many concurrent closes, at SIGTERM, or in `ftruncate` after a
store. Populating a writable shared mapping never returned.

**Cause.** Invalidations and copies of a caller's buffer wait for page requests. They took all blocking threads, which those
requests need, or outlived the threads that answer them. During a truncation the kernel holds back the write-back for which
an invalidation waits. It repeats a refused read for a populating call without a limit.

**Fix.** Such calls use at most 128 threads, and the mount serves requests until they have ended. A truncation does not
invalidate the inode's own pages, and fails with `ETXTBSY` before its commit if it waits 5 s for another notification. A
populating call gets the `SIGBUS` of an access; only admitting its pages would discard stores without a signal.

**Limit.** After SIGKILL, an invalidation that waits for a page still keeps the mount's connection open. The case
`mount_survives_kill` reaches that wait, which is killable on Linux 7.3. See also [mount-exit](mount-exit.md).

**Cost.** Without passthrough, `stat` of a file waits for this host's truncation of it.

**Tests.** The cases `mount_many_closes_deadlock`, `mount_survives_termination`,
`mount_survives_termination_in_mapped_write`, `mount_truncation_of_dirty_mapping_hangs` and
`mount_populated_writable_mapping_hangs`.
