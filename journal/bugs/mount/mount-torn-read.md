# A long read on a mount mixed two writes

**Found** by a model, in a test. One `pread` of 4 MiB returned parts of two atomic writes.

**Cause.** Each FUSE request of 256 pages had its own epoch.

**Fix.** The mount identifies the call as it does a write. The first request finds the epoch and the end of the whole range, and all
requests read at that epoch. They still use the bytes that were read ahead.

**Rejected.** A copy of the whole range takes up to 2 GiB per caller, and a budget for it could be held by a call that the kernel has ended.

**Cost,** not measured. A request above 64 KiB reads `/proc` once, or three times in a longer call, which also makes one more lookup.

**Open.** Unidentified reads keep one epoch per request. A read whose epoch is reclaimed had [a later fix](mount-read-reclaimed-epoch.md).

**Tests.** The case `mount_long_read_is_torn`. `test_long_read_returns_current_bytes_holes_and_size` covers holes, vectors and the file's end.
