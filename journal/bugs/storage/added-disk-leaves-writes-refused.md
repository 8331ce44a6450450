# A full pool refused writes after it got empty disks

**Found by.** A model, in a test.

**Symptom.** Commits failed with `has exhausted its log space` while each server had an empty disk.

**Cause.** Index replicas left a failed or slow disk, but not a full one.

**Fix.** They also leave a full disk for one that has room for them. A start does not move them back to a disk without
room.

**Rejected.** Moving fragments between active disks, which races with reads and deletions.

**Cost and limits.** The move writes the replicas of one group host again. The full disk still causes retention
pressure.

**Tests.** Case added_disk_leaves_writes_refused, which includes a restart.
