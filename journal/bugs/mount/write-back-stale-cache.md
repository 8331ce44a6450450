# A write-back mount's cached bytes never expired

**Found by** a model's check of recorded reads and writes.

**Symptom.** An open descriptor returned overwritten bytes for as long as the test ran, also on a mount that was cut off from the pool.

**Cause.** The periodic refresh dropped the cache only if it succeeded and found other attributes. An overwrite within 2 s of the last stored time changes none,
and neither does one by an attached handle.

**Fix.** Each cached read first empties the cache if that was last done 2 s ago. Doing so in the periodic task was rejected, because a read can overtake it after a pause of the mount.

**Cost.** A reader fetches its windows again every 2 s.

**Tests.** `write_back_reader_stays_stale`, `write_back_cache_never_expires`, `write_back_cache_outlives_partition` and `write_back_reader_misses_rank_write`.
