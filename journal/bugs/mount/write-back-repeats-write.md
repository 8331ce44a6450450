# A queued write was stored a second time, at a later offset

**Found by** a model's test of the write-back option. No release had it.

**Symptom.** An aligned write of 1.5 MiB with zeros at both ends overwrote 1 MiB beyond its end. So did a long write during which the mount stopped queueing.

**Cause.** The [fix for torn writes](write-back-torn-write.md) skipped the identification of a queued request of exactly 1 MiB, or of at most 64 KiB. A later request of the
same call was then identified, found no record, and was taken for the first: the mount copied the whole buffer to its offset. The only check was that the buffer starts with the request's bytes.

**Fix.** Only a request that is provably a whole call is not identified: one below 256 bytes, one with the length of its `write`, or one of a `writev` with too few buffers to fill 256 pages.
A call whose vectors cannot be read is recorded too.

**Cost.** One read of `/proc` per queued write of at least 256 bytes, and a copy of each long aligned one. In three alternating runs of development builds on a loaded host, a write of 8 KiB took 180 to 269 µs
instead of 132 to 158, and one of 16 MiB 55 to 62 ms instead of 44 to 55. Those of 100 bytes and of 1 MiB did not change.

**Tests.** `write_back_repeats_aligned_write`, `write_back_shifts_write_at_low_space`, `write_back_tears_vector_write`.
