# A queued write of 1 MiB was torn

**Found by** a model's test of the write-back option.

**Symptom.** Another host saw a record of 1 MiB without its last 16 bytes for up to 2 s.

**Cause.** The kernel sends two requests for an unaligned buffer, and a block of the queue ended between them.

**Fix.** If a first request above 64 KiB has another length than 1 MiB, the mount identifies the call, copies it whole, and queues it in parts of 1 MiB.
Holding the block back after a full request was rejected, because a sync, a read or the timer would still send it.

**Cost and limit.** One read of `/proc` for such a request, and a further copy of a long unaligned write. Shorter requests are not identified, since short writes are
the option's purpose. So a `writev` of over 256 short buffers can still be divided (`write_back_tears_vector_write`).

**Tests.** `write_back_tears_short_write`.
