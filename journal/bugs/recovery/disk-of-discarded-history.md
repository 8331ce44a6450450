# A disk from after a restored backup replaced the index

**Found by.** A model, in a test.

**Symptom.** A pool was restored from a backup and took new writes. A disk that had been added after the backup was then
added again, and reads returned the discarded values.

**Cause.** Its pool, lineage and server were all right. A restored pool issues the same map versions again, so its
replicas had the keys of the current ones, and longer logs.

**Fix.** A directory's owner includes the version and branch of the map at its last registration. The server compares
those with the pool's history, and moves replicas between its disks only afterwards.

**Rejected.** Comparing with the stored map before the registration: that may be missing or older than the disk.

**Cost and limits.** After a disk is added or drained, the server's groups wait while it copies their replicas. A server
without `pool/` skips the check, because deleting that is how an operator accepts a lost history.

**Tests.** Case disk_added_after_backup_replaces_index.
