# The mount dropped an append that repeated a short one

**Found by.** A model, by reading, and then reproduced.

**Symptom.** An append of 8 MiB ended after 2 MiB on an unreadable page. After an `lseek`, the thread appended from the same buffer, and
6 MiB were acknowledged and not stored.

**Cause.** The arguments and the offset matched the first call, and [only the file position](mount-replaced-descriptor.md) showed
that a call had returned.

**Fix.** A call's identity includes `syscw` of `/proc/PID/task/TID/io`, which the kernel increments when a write call returns.

**Rejected.** Comparing the bytes, which appends twice if another thread changes the buffer during the call.

**Cost and limit.** One more read of `/proc` per request. Without `CONFIG_TASK_IO_ACCOUNTING`, the position still decides.

**Tests.** The case `mount_repeated_short_append_is_lost`.
