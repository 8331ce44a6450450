# A full file system stopped a pool or a start

**Found by.** A model, in a test.

**Symptom.** A pool did not serve after a restart on file systems that another process had filled, or after it had
reached a quota or the last inode. A server with a full added disk never joined.

**Cause.** The reserve was only computed from `statvfs`, not allocated, except for one spare file that client fragments
could take. A start waited for space without a bound.

**Fix.** Twice the log, or room to compact a segment, stays allocated as free segments. A refused allocation makes the
file system count as full until that reserve is complete again. A disk that cannot store the replicas that a start moves
is suspended like a hung one.

**Rejected.** Releasing one large file when needed: the other process would take its blocks. A reserve for the log
alone: compaction used it up, and one of four runs under a quota stopped.

**Cost and limits.** The files are larger by twice the log or up to 32 MiB, within the existing reserve. A pool that
0.4.0 has left on full file systems has no such reserve yet.

**Tests.** Cases restart_on_full_file_system, no_free_inodes_stops_pool, disk_quota_stops_pool and
full_added_disk_blocks_start.
