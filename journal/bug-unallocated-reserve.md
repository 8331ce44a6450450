# A full file system stopped a pool or a start

**Found by.** A model, as a tester.

**Symptom.** A pool did not serve after a restart on file systems that another process had filled, or after it had
reached a quota or the last inode. A server with a full added disk never joined.

**Cause.** The reserve was only computed from `statvfs`, not allocated, except for one spare file that client fragments
could take. A start waited for space without a bound.

**Fix.** Twice the log stays allocated as free segments. A refused allocation makes the file system count as full until
the spare file is back, and that file takes no fragments. A disk that cannot store the replicas that a start moves
is suspended.

**Rejected.** Releasing one large file when needed: the other process would take its blocks.

**Cost and limits.** The files are larger by twice the log, within the existing reserve.

**Tests.** Cases restart_on_full_file_system, no_free_inodes_stops_pool, disk_quota_stops_pool and
full_added_disk_blocks_start.
