# The allocated reserve left no space for the pool service

**Found by** a model, in a test of [the allocated reserve](unallocated-reserve.md), which caused it.

**Symptom.** On small file systems that the pool had filled, voters exited with `No space left on device` after about 1,700 snapshots.

**Cause.** Nearly all of the file system's reserve became free segments. The Raft log depends on that reserve, and cannot use segments.

**Fix.** The allocation leaves 16 MiB of the file system free.

**Cost and limits.** A full target on a small file system has up to 16 MiB less allocated for compaction. Another process can take the 16 MiB.

**Tests.** The case `reserve_leaves_no_space_for_raft_log`.
