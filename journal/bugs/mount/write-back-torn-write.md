# A queued write of 1 MiB was torn

**Found by** a model's test of the write-back option.

**Symptom.** Another host saw a record of 1 MiB without its last 16 bytes for up to 2 s.

**Cause.** The kernel sends two requests for an unaligned buffer, and a block of the queue ended between them.

**Fix.** If a call has further requests, the mount identifies the call, copies it whole, and queues it in parts of 1 MiB.
Holding the block back after a full request was rejected, because a sync, a read or the timer would still send it.

A first version skipped requests of at most 64 KiB and of exactly 1 MiB, to keep them fast. That still divided a `writev` of over 256 short buffers, and [stored wrong bytes](write-back-repeats-write.md).
That entry has the cost.

**Tests.** `write_back_tears_short_write`, `write_back_tears_vector_write`.
