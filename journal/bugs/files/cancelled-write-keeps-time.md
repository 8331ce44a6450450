# A cancelled write changed a file without its modification time

**Found** by a model, by reading. After a cancelled write of which a part was queued, a sync made the new contents durable and kept the
old modification time. The handle's own reads were current.

**Cause.** Only a write call that returned counted as a modification.

**Fix.** A cancellation has its own count, which the next sync reads. It is separate from `write_count`, so a cancelled write does not
fail the rename of another file.

**Cost.** None.

**Replaced.** [The time now precedes the write](../../file-write-times.md).

**Tests.** `sync_after_cancelled_write_updates_modification_time`.
