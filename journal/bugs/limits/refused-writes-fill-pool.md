# Writes beyond a quota filled the pool

**Found** by a model, in a test.

**Symptom.** Repeated writes of 32 MiB under a quota of 16 MiB stored 1,385 MiB, and another container's checkpoints failed.

**Cause.** Only the commit was checked. Its fragments stayed for about two minutes.

**Fix.** Each store request has the size of its whole write, and the holder checks that against its catalog before it takes the
payload.

**Rejected.** Deletion by the client breaks I8. A request before each write adds a round trip. An early expiry fence makes other
containers' slow writes store their data again.

**Cost.** Up to 10 bytes per fragment request. Writes that race for the last of a quota leave their fragments once. A modified
client can state a wrong size.

**Tests.** `write_beyond_a_quota_stores_no_fragment`, and the case `refused_writes_fill_shared_pool`.
