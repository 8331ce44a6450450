# An interrupted large write changed a file without its modification time

**Found** by a model, in a test. After Ctrl-C in an fsspec write of 300 MiB and a close, the file had new contents and its old time.

**Cause.** Cancelling a write above 16 MiB fails the handle, but the write may still commit. The sync returned that failure before it
[updated the time](cancelled-write-keeps-time.md).

**Fix.** After a cancellation, the sync updates the time and then returns the failure.

**Cost.** During an outage, such a sync can wait for one more timeout.

**Replaced.** [The time now precedes the write](../../file-write-times.md).

**Tests.** Case `interrupted_write_keeps_modification_time`.
