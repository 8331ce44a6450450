# Writes went to a data directory that had been replaced

**Found by.** A model, in a test.

**Symptom.** After `cp -a data new; mv data old; mv new data` on running servers, acknowledged writes were gone at the next start.

**Cause.** The [check for replaced files](replaced-log-file.md) was relative to the open directory, while a start opens the path.

**Fix.** After each `fdatasync`, and before the acknowledgment, the disk compares the path's device and inode with its own. If they
differ, the disk fails, and the error says to restore the original.

**Rejected.** Continuing in the new directory, which may lack any segment or belong to another server.

**Cost and limit.** Two more `stat` calls per `fdatasync`. A start from a copy that predates acknowledged writes is a start from old disks.

**Tests.** The case `replaced_directory_loses_writes`.
