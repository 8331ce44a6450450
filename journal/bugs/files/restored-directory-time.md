# A restored directory's time did not advance

**Found by** a model's test of backups after a clock fault.

**Symptom.** New files left a restored directory's modification time unchanged.

**Cause.** The highest put time among the shards gives the time, and the restored values had those of a pool whose time was a day ahead.

**Fix.** A put time above its own commit's epoch marks such a copy. It is ignored once another value has a later wall time. Rewriting the put times in the restore was rejected,
because it would not repair restored containers, and a resumed restore would need the same offset.

**Tests.** `restored_directory_time_is_frozen`.
