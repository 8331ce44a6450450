# Deletions of absent keys exhausted the servers' memory

**Found by** a model, in a test.

**Symptom.** Batches of 200,000 `punch_akey` in an empty container aborted servers, and again at each restart.

**Cause.** Admission took every punch for a removal, which no memory bound applies to, and the index stored a tombstone of about 600 bytes
for a key without a value. The memory in flight was estimated from encoded sizes, a thirtieth of that.

**Fix.** Such a key gets a tombstone only if a pending intent could still give it a value. An entry of an old log [keeps them](../objects/legacy-punch-replay.md).
A commit with over 1,024 punches of absent things in a group is admitted like data. A large removal waits for other commits
in flight, whose decoded size now counts. With the reserve used, a container's removals wait until its earlier punches of dkeys and
objects are aggregated.

**Rejected.** A limit on all large deletions: deleting existing keys must work in a full pool.

**Cost.** One lookup per punch. A request is still decoded before its admission, at up to 20 times its 32 MiB.

**Tests.** `deletions_of_absent_keys_leave_nothing_and_are_bounded`, and the case `missing_key_deletions_abort_servers`.
