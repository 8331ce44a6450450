# A restored pool accepted writes to an array that it lacked

**Found by** a model, in a test.

**Symptom.** After all servers were restored from a copy, a running client read zeros from a later array, and its write was acknowledged.

**Cause.** Groups recognize a missing array only by its tombstone, and the copy has none.

**Fix.** A leader that receives a handle from before its own process started logs `InvalidateHandles` first, so the client must look up
the name again. [Reads](../objects/read-existence-check.md) without data always look it up.

**Rejected.** A client's comparison of map versions: a restored pool repeats them. Invalidation at every failover: writes in flight
would store their data twice.

**Cost.** After a server starts, the first write of an older handle to its groups is repeated. The check relies on the pool time at the
restart exceeding the lost epochs, so it misses a restore with clocks that are set back.

**Tests.** The case `restored_pool_serves_lost_array_as_zeros`.
